//! Copying chains from other stores: for repair, and for a new holder that is offered a delta.

mod archived;
mod climb;
mod copying;
mod mend;
mod sources;

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use crate::{
    archiver::Archiver,
    cache::Cache,
    chains::{Chains, Part},
    compactor::Compactor,
    verifier::Verifier,
};

/// Gets what a store lacks, or has damaged, from other stores.
pub struct Repairer {
    chains: Arc<Chains>,
    cache: Arc<Cache>,
    compactor: Arc<Compactor>,
    verifier: Arc<Verifier>,
    archiver: Arc<Archiver>,
    copying: copying::Copying,
    repaired_bytes: AtomicU64,
}

impl Part for Repairer {
    fn chains(&self) -> &Chains {
        &self.chains
    }
}

impl Repairer {
    pub(crate) fn new(
        chains: Arc<Chains>,
        cache: Arc<Cache>,
        compactor: Arc<Compactor>,
        verifier: Arc<Verifier>,
        archiver: Arc<Archiver>,
    ) -> Arc<Self> {
        let (copying, repaired_bytes) = Default::default();
        Arc::new(Self { chains, cache, compactor, verifier, archiver, copying, repaired_bytes })
    }

    pub(crate) fn repaired_bytes(&self) -> u64 {
        self.repaired_bytes.load(Relaxed)
    }
}
