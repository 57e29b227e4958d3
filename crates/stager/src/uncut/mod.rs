//! What owners and keepers do alike: taking extents and their deltas uncut, and making parcels of whole ones.
//!
//! They differ in what they keep, and for how long. An owner's [depot](crate::depot) passes one publish through, at the pace of
//! its askers. A keeper's [keep](crate::keep) follows a chain from version to version.

mod batch;
mod cut;
mod intake;
mod receive;

pub use batch::pull_uncut;
pub(crate) use cut::cut_whole;
pub(crate) use intake::{Cache, Intake};
pub use receive::Uncut;
pub(crate) use receive::{bytes_of_deltas, read_whole};
