//! A version that was staged whole.

use std::sync::Arc;

use reshard_base::{Error, ErrorKind, Result};
use reshard_memory::Mapping;
use reshard_plan::{ApplyPlan, Destinations, View};
use reshard_stager::{Loan, SpillFailure, Spilled};

use super::{
    base::Contents,
    plans::{Bound, Planned},
    source::Hold,
};

/// Where the bytes are.
pub(super) enum Buffer {
    Shared(Arc<Mapping>),
    Own(Loan),
    /// With the node's name for it.
    Spilled(Spilled, u64),
}

/// A buffer that has all of the view, among other bytes.
pub(super) struct Whole {
    pub contents: Contents,
    pub planned: Arc<Planned>,
    pub buffer: Buffer,
    /// Whether its writers sent all of it, so that no reader could have patched it.
    pub is_dense: bool,
    /// The node lends its buffer for as long as this lasts.
    pub hold: Arc<Hold>,
}

impl Whole {
    pub fn is_spilled(&self) -> bool {
        matches!(self.buffer, Buffer::Spilled(..))
    }

    /// Fills the destinations of `view`, for which `apply` was planned.
    pub fn copy(
        &self,
        view: &View,
        apply: &ApplyPlan,
        destinations: &mut Destinations<'_>,
    ) -> Result<(), SpillFailure> {
        let bytes: &[u8] = match &self.buffer {
            Buffer::Shared(mapping) => mapping,
            Buffer::Own(staging) => staging.buffer(),
            Buffer::Spilled(file, id) => {
                let copied = file.copy(&self.hold.bound.layout, view, destinations);
                return copied.inspect_err(|failure| self.note_failure(*id, &failure.error));
            }
        };
        apply.run(bytes, destinations).map_err(|error| SpillFailure { error, wrote: false })
    }

    /// Copies the view into a mirror's memory.
    pub fn repack(&self, bound: &Bound, mirror: &mut [u8]) -> Result<()> {
        let bytes: &[u8] = match &self.buffer {
            Buffer::Shared(mapping) => mapping,
            Buffer::Own(staging) => staging.buffer(),
            Buffer::Spilled(file, id) => {
                let copied = file.repack(&bound.layout, bound.own_plan(), mirror);
                return copied.inspect_err(|error| self.note_failure(*id, error));
            }
        };
        bound.own_plan().repack(&bound.layout, &self.planned.plan, bytes, mirror)
    }

    fn note_failure(&self, file: u64, error: &Error) {
        // Destinations that don't fit are no fault of the file.
        if error.kind != ErrorKind::InvalidArgument {
            *self.hold.bound.damaged_spill.lock() = Some(file);
        }
    }
}
