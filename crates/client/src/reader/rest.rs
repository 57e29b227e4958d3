//! What is left to write after a spill file has failed in mid-write.
//!
//! The host has no memory for the view, and may have no disk any more. So the rest comes from the stores a few pieces at a
//! time, and each batch goes into the arrays before the next is pulled.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use reshard_base::Result;
use reshard_plan::{Sum, View};
use reshard_wire::{Relapse, Selector};

use super::{
    last_read::Meter,
    source::Source,
    whole::{Missing, WINDOW_BYTES, Whole},
};
use crate::memory::{ViewMemory, WriteError};

#[derive(Clone)]
pub(super) struct Rest {
    pub whole: Arc<Whole>,
    view: Arc<View>,
    missing: Missing,
    /// The bytes of the first missing pieces.
    pulled: Vec<Bytes>,
    /// The sums of the pieces that are written, if they are taken.
    pub sums: Option<Vec<Sum>>,
}

impl Rest {
    pub fn new(whole: Arc<Whole>, view: Arc<View>, missing: Missing, sums: Option<Vec<Sum>>) -> Self {
        Self { whole, view, missing, pulled: Vec::new(), sums }
    }

    pub fn is_empty(&self) -> bool {
        self.missing.is_empty()
    }

    /// Pulls the next batch, and tells whether the stores have given it. See [`Source::pull_batch`] for `patience`.
    pub async fn pull(&mut self, source: &Source, meter: &Meter, patience: Duration) -> Result<bool> {
        let (hold, mut bytes) = (&self.whole.hold, 0);
        let has_room = |piece: &&usize| {
            let has_room = bytes < WINDOW_BYTES;
            bytes += hold.bound.bytes_of([**piece]);
            has_room
        };
        let batch = Vec::from_iter(self.missing.iter().take_while(has_room).copied());
        let read = (hold, &Selector::Number(hold.version.number));
        let Some(pulled) = source.pull_batch(read, &batch, patience).await? else { return Ok(false) };
        meter.add(hold.bound.bytes_of(batch), Some(Relapse::SpillFailed));
        self.pulled = pulled;
        Ok(true)
    }

    /// Writes the batch that was pulled, and gives what is left then.
    pub fn write(&self, memory: &mut dyn ViewMemory) -> Result<Self, WriteError> {
        let mut left = self.clone();
        for (piece, bytes) in left.missing.drain(..self.pulled.len()).zip(left.pulled.drain(..)) {
            self.whole.copy_pulled(&self.view, (piece, &bytes), memory, left.sums.as_deref_mut())?;
        }
        Ok(left)
    }
}
