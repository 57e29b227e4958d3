//! Making sure of a whole chain before anything counts on it: each copy is checked, and synced if it must be.

mod confirm;
mod memory;
mod pass;
mod presence;
mod scrub;
mod standing_in;
mod upgrade;

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use reshard_base::{Error, Result};
use reshard_wire::{Durability, chain::State};
use tokio::time::Instant;

use crate::{
    cache::Cache,
    chain::Chain,
    chains::{Chains, Part},
    compactor::Compactor,
    copy::ExtentCopy,
    fault::Fault,
    gates::Gates,
};

/// Which copies are read back, from their files or else from memory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Check {
    /// Those that this process has neither written nor read back.
    Unchecked,
    /// Also those that it hasn't since this moment, because they may have been lying around.
    Since(Instant),
}

impl Check {
    fn covers(self, copy: &ExtentCopy) -> bool {
        let is_old = matches!(self, Self::Since(moment) if *copy.proven.lock() <= moment);
        is_old || !copy.checked.load(Relaxed)
    }
}

/// Reads a store's files back: before a version is saved, before a delta comes on top, and now and then.
pub struct Verifier {
    chains: Arc<Chains>,
    cache: Arc<Cache>,
    compactor: Arc<Compactor>,
    /// Whether it confirms chains without reading them back.
    trusts_disk: AtomicBool,
    /// The chains that are being read back for a version.
    proofs: Gates<State>,
    pub(crate) memory: memory::ProofMemory,
    passes: pass::Passes,
    scrub_deadline: scrub::Deadline,
}

impl Part for Verifier {
    fn chains(&self) -> &Chains {
        &self.chains
    }
}

impl Verifier {
    pub(crate) fn new(chains: Arc<Chains>, cache: Arc<Cache>, compactor: Arc<Compactor>) -> Arc<Self> {
        let (trusts_disk, proofs, passes, scrub_deadline) = Default::default();
        let memory = memory::ProofMemory::new(cache.memory.limit());
        Arc::new(Self { chains, cache, compactor, trusts_disk, proofs, memory, passes, scrub_deadline })
    }

    /// Gives a state's chain once all of it is checked and as durable as asked.
    pub(crate) async fn settle(
        self: &Arc<Self>,
        state: State,
        durability: Durability,
        mut check: Check,
    ) -> Result<Chain, Fault> {
        // Damage or compaction may change the chain meanwhile, so it is looked up again after each pass.
        loop {
            let chain = self.chains.index.lock().chain(state).ok_or_else(|| self.chains.absent(state.id))?;
            if check == Check::Unchecked && chain.is_settled(durability) {
                return Ok(chain);
            }
            if self.on_disk(move |part| part.check_and_save(&chain, durability, check)).await? {
                check = Check::Unchecked;
            }
        }
    }

    /// Tells whether the chain was sound.
    fn check_and_save(&self, chain: &Chain, durability: Durability, check: Check) -> Result<bool, Fault> {
        let is_sound = self.verify_all(chain.copies(), check);
        chain.copies().for_each(|copy| copy.forget_cache());
        let is_sound = is_sound?;
        for copy in chain.due_on_disk(durability).filter(|copy| is_sound && !copy.is_on_disk()) {
            self.compactor.save_making_room(copy, 0)?;
            self.chains.index.lock().note_change(copy.seal.id);
        }
        self.chains.index.lock().free_replaced(chain.head().state());
        Ok(is_sound)
    }

    /// Tells whether the copies that `check` covers are sound, and leaves the deltas in the page cache. It reads all of them,
    /// so that one repair mends all the damage.
    fn verify_all<'a>(
        &self,
        copies: impl Iterator<Item = &'a Arc<ExtentCopy>>,
        check: Check,
    ) -> Result<bool, Fault> {
        let mut is_sound = true;
        for copy in copies.filter(|copy| check.covers(copy)) {
            match self.read_back(copy, |_, _| {}) {
                Err(Fault::Damaged(_)) => is_sound = false,
                result => result?,
            }
        }
        Ok(is_sound)
    }

    /// Reads a copy back, and leaves nothing in the page cache.
    pub(crate) fn verify(&self, copy: &Arc<ExtentCopy>) -> Result<(), Fault> {
        self.read_back(copy, |_, _| {}).inspect(|()| copy.forget_cache())
    }

    /// Checks a file that has just been written, and isn't in the index yet.
    pub(crate) fn read_back_or_free(&self, copy: &Arc<ExtentCopy>) -> Result<()> {
        self.verify(copy).map_err(|fault| {
            copy.free();
            let why = Error::from(fault).message;
            Error::unavailable(format!("store {} can't read back what it has written: {why}", self.chains.id))
        })
    }

    /// A file that an earlier process wrote is synced first. `visit` is lent each chunk of a whole extent's file.
    fn read_back(&self, copy: &Arc<ExtentCopy>, visit: impl FnMut(usize, &mut [u8])) -> Result<(), Fault> {
        let began = Instant::now();
        if !copy.is_on_disk() {
            return copy.check_memory(&self.chains.index).map(|()| *copy.proven.lock() = began);
        }
        if !copy.checked.load(Relaxed) {
            copy.with_file(&self.chains.index, |file| file.sync())?;
        }
        copy.with_file(&self.chains.index, |file| match &copy.link {
            Some(link) => file.verify_delta(link),
            None => file.verify_and_lend(&copy.seal, visit),
        })?;
        *copy.proven.lock() = began;
        copy.was_read_back.store(true, Relaxed);
        let mut index = self.chains.index.lock();
        if !copy.checked.swap(true, Relaxed) {
            index.note_check(copy.seal.id);
        }
        index.free_replaced(copy.state());
        Ok(())
    }
}
