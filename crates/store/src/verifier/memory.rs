//! The memory that the proofs of all models share.
//!
//! A proof has all of its chain's deltas, and perhaps a new base. It takes what it needs in one go, and then waits for
//! nothing that another proof may hold. One that needs more than there is runs alone, so any limit will do.

use std::sync::Arc;

use reshard_plan::MAX_EXTENT_BYTES;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::confirm::CHAINS_AT_ONCE;
use crate::chain::Chain;

/// What one pass needs to keep a disk busy: for each chain a base, its coded form, and as much again of deltas.
const MAX_BYTES: usize = CHAINS_AT_ONCE * 3 * MAX_EXTENT_BYTES;

pub(crate) struct ProofMemory {
    limit_bytes: usize,
    free_bytes: Arc<Semaphore>,
}

impl ProofMemory {
    /// It is beside the store's memory, and no larger.
    pub fn new(store_bytes: u64) -> Self {
        let limit_bytes = store_bytes.clamp(1, MAX_BYTES as u64) as usize;
        Self { limit_bytes, free_bytes: Semaphore::new(limit_bytes).into() }
    }

    /// Waits, in the order of asking, for the memory with which to prove this chain.
    pub fn take(&self, chain: &Chain, may_fold: bool) -> impl Future<Output = OwnedSemaphorePermit> + use<> {
        let deltas =
            chain.deltas.iter().filter_map(|delta| delta.link.as_ref()).map(|link| link.len as usize);
        let base_bytes = if may_fold { 2 * chain.head().seal.len as usize } else { 0 };
        let bytes = (deltas.sum::<usize>() + base_bytes).min(self.limit_bytes);
        let taken = self.free_bytes.clone().acquire_many_owned(bytes as u32);
        async { taken.await.expect("it is never closed") }
    }
}
