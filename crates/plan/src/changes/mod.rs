//! What changed in an extent from one version to the next.
//!
//! An extent is a row of *lanes*: unsigned integers of 1, 2 or 4 bytes, which its [`Lanes`] describe. A *change*
//! is a lane's index and its *step*, which is the new value less the old, with no wrap-around. A [`ListCodec`]
//! turns a sorted list of changes into bytes, and a [`Delta`] holds such a list for each section of an extent.
//! `docs/formats.md` has the bytes, and `journal/delta-encoding.md` the reasons.

#![allow(clippy::needless_range_loop, reason = "`vectors` says why its users index, and don't zip")]

mod block;
mod delta;
mod encoder;
mod lanes;
mod list;
mod section;
#[cfg(test)]
mod tests;
pub(crate) mod vectors;

pub use delta::Delta;
pub use encoder::encode;
pub(crate) use encoder::{Encoder, Sample};
pub use lanes::Lanes;
pub use list::{Changes, ListCodec};

/// A delta has a list for each this many bytes of one width. Both states of a section fit a core's own cache,
/// and a lane's index in it fits 16 bits. It is part of the stored format.
pub(crate) const SECTION_BYTES: usize = 64 << 10;

const _: () = assert!(crate::CHUNK_BYTES.is_multiple_of(SECTION_BYTES) && SECTION_BYTES <= 1 << u16::BITS);

#[inline(always)]
fn ensure(sound: bool, flaw: &str) -> reshard_base::Result<()> {
    if sound { Ok(()) } else { Err(damaged(flaw)) }
}

#[cold]
fn damaged(flaw: &str) -> reshard_base::Error {
    crate::codec::damaged("a delta", flaw)
}
