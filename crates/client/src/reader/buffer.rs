//! Where a whole version is staged, and which of its pieces have been found damaged there.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use reshard_memory::Mapping;
use reshard_stager::{Guard, Loan, Spilled};

pub(super) enum Place {
    /// The node's memory.
    Shared(Arc<Mapping>, Guard),
    Own(Loan, Guard),
    Spilled(Spilled),
}

pub(super) struct Buffer {
    pub place: Place,
    /// The stager's name for it.
    pub id: u64,
    /// The pieces that it has failed to give, with their bytes once they have been pulled again.
    pub damaged: Mutex<BTreeMap<usize, Option<Bytes>>>,
}

impl Buffer {
    pub fn new(place: Place, id: u64) -> Self {
        Self { place, id, damaged: Mutex::default() }
    }

    pub fn in_memory(&self) -> Option<(&[u8], &Guard)> {
        match &self.place {
            Place::Shared(mapping, guard) => Some((mapping, guard)),
            Place::Own(staging, guard) => Some((staging.buffer(), guard)),
            Place::Spilled(_) => None,
        }
    }

    pub fn is_damaged(&self, piece: usize) -> bool {
        self.damaged.lock().contains_key(&piece)
    }

    /// The bytes that were pulled in the place of a damaged piece.
    pub fn pulled(&self, piece: usize) -> Option<Bytes> {
        self.damaged.lock().get(&piece).cloned().flatten()
    }
}
