//! An extent that is ready to be sent.

use std::sync::Arc;

use reshard_plan::{Checksums, Summed};
use reshard_wire::Footprint;

use super::memory::WholeBytes;

/// How an extent's bytes differ from those that the snapshot had before.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Difference {
    /// The snapshot had none, or they were damaged.
    Unknown,
    /// Too much has changed for a delta, or deltas are off.
    Whole,
    /// `delta` has been proved to lead here from the bytes with the checksums `from`.
    Delta { from: Checksums, delta: Summed },
}

/// One extent of a publish, ready to be sent.
pub(super) struct Packed {
    pub index: u32,
    pub whole: Arc<dyn WholeBytes>,
    pub sums: Checksums,
    pub difference: Difference,
    /// It has no stored bytes yet.
    pub footprint: Footprint,
}
