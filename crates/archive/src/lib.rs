//! The stored form of an archive of versions in object storage: see `crates/FORMATS.md`.
//!
//! Each object is named by a hash of what it stands for, so no name ever gives other tensors, and sending one twice does
//! no harm. A version is in the archive once its [`Manifest`] is, and that is written last.

#![forbid(unsafe_code)]

mod archived;
mod entry;
mod extent;
mod listed_pins;
mod listing;
mod manifest;
mod names;
mod newest;
mod pins;
mod record;
mod resuming;

pub use archived::{Archived, Contents};
pub use entry::Entry;
pub use extent::Header;
pub use listed_pins::ListedPins;
pub use listing::{Archive, Choice, Listing};
pub use manifest::{Manifest, Origin, Pins};
use reshard_base::{Error, ErrorCode};
pub use resuming::{Restore, Resumption};

/// The number of the format that this release writes.
const FORMAT: u8 = 1;

/// The error for an object that is wrong, or missing though a manifest needs it. Asking again won't help.
fn damaged(flaw: &str) -> Error {
    Error::lost(format!("the archive is damaged: {flaw}")).with_code(ErrorCode::DamagedArchive)
}
