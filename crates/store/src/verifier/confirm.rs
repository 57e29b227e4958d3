//! A store's word that it has a version, which is the last thing before a commit.
//!
//! A delta rests on files that may be an hour old, and a disk can spoil those without telling the file system. So the
//! store reads each chain back from the disk, and rebuilds the extent, before the version is saved. That *proof* mostly
//! comes after the commit, in a [`super::pass`].

use std::sync::{Arc, atomic::Ordering::Relaxed};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use reshard_base::{Error, Hash, Result};
use reshard_wire::{
    Durability, ExtentId, PublishId,
    chain::State,
    message::{Occasion, Pass},
};
use tokio::time::Instant;

use super::{Check, Verifier};
use crate::{chain::Chain, chains::Part, fault::Fault, file::Wanted, health::Verdict};

/// How many chains are read back at a time for one model. Each takes a thread, and its part of the [`super::memory`].
pub(super) const CHAINS_AT_ONCE: usize = 4;

/// How a chain is proven.
#[derive(Clone, Copy)]
pub(super) struct Proof {
    pub check: Check,
    /// The oldest publish whose seal is checked. All from it up to the head have closed.
    pub seals_from: PublishId,
    /// Whether it waits for a read that is stuck, unless the disk hangs. Only an open publish can go to another store.
    pub is_patient: bool,
    /// The pass that it is a part of. That writes the chain's new base, if one is due.
    pub pass: Option<Pass>,
}

impl Verifier {
    /// Checks that it has these extents and all that they rest on, as durably as asked. Tells whether they are proven too.
    pub async fn confirm(
        self: &Arc<Self>,
        publish: PublishId,
        extents: &[(u32, Hash)],
        durability: Durability,
        occasion: Occasion,
    ) -> Result<bool> {
        self.chains.index.lock().note_confirmed(publish);
        if occasion == Occasion::StandIn {
            return self.confirm_deltas(publish, extents, durability).await.map(|()| false);
        }
        let now = Instant::now();
        let states = extents.iter().map(|&(index, digest)| State { id: ExtentId { publish, index }, digest });
        let states = Vec::from_iter(states);
        if occasion == Occasion::Revert {
            self.settle_all(states.clone(), durability).await?;
        }
        let mut chains = self.vouch_for_all(&states, durability)?;
        self.look_at(chains.iter().flat_map(Chain::copies).cloned().collect()).await?;
        if let (Occasion::SoleHolder, Some(chain)) = (occasion, chains.iter().find(|it| it.base.is_on_disk()))
        {
            self.touch(chain.base.clone()).await?;
        }
        let (since, is_new) = match occasion {
            Occasion::Commit | Occasion::SoleHolder | Occasion::StandIn => {
                // The readers come next, and the pass that follows the commit gives way to them.
                self.chains.traffic.note();
                chains.iter().for_each(|chain| chain.head().was_committed.store(true, Relaxed));
                return Ok(!self.vouch_for_all(&states, durability)?.iter().any(|it| self.awaits_proof(it)));
            }
            Occasion::Publish { closed_for } => (now.checked_sub(closed_for).unwrap_or(now), true),
            Occasion::Revert => (now, false),
        };
        // A whole extent that this publish has just written and synced rests on nothing.
        chains.retain(|chain| match self.trusts_disk.load(Relaxed) {
            false => !is_new || !chain.deltas.is_empty(),
            true => !is_new && chain.copies().any(|copy| !copy.is_on_disk()),
        });
        let heads = Vec::from_iter(chains.into_iter().map(|chain| chain.head().state()));
        let proof =
            Proof { check: Check::Since(since), seals_from: publish, is_patient: !is_new, pass: None };
        let proofs = stream::iter(heads.clone()).map(|state| self.prove(state, proof));
        proofs.buffer_unordered(CHAINS_AT_ONCE).try_collect::<()>().await?;
        heads.into_iter().filter(|_| is_new).for_each(|head| self.compactor.note_read_back(head));
        self.vouch_for_all(&states, durability).map(|_| true)
    }

    /// Has it confirm without reading anything back, for a disk that finds and mends its own damage.
    pub fn trust_disk(&self) {
        self.trusts_disk.store(true, Relaxed);
    }

    /// Reads the files that the scrub hasn't come to since the start. What is absent or damaged then isn't vouched for.
    async fn settle_all(self: &Arc<Self>, states: Vec<State>, durability: Durability) -> Result<()> {
        let settle = |state| async move {
            match self.settle(state, durability, Check::Unchecked).await {
                Err(Fault::Failed(error)) => Err(error),
                _ => Ok(()),
            }
        };
        self.chains.check_fit()?;
        stream::iter(states).map(settle).buffer_unordered(CHAINS_AT_ONCE).boxed().try_collect().await
    }

    fn vouch_for_all(&self, states: &[State], durability: Durability) -> Result<Vec<Chain>> {
        self.chains.check_fit()?;
        states.iter().map(|state| self.vouch_for(*state, durability)).collect()
    }

    /// The state's chain, if nothing that this store knows speaks against it.
    pub(super) fn vouch_for(&self, state: State, durability: Durability) -> Result<Chain> {
        let (id, held) = (state.id, self.chains.index.lock());
        let chain = held.chain(state).filter(|_| held.is_listed(id));
        let chain = Some(chain.ok_or_else(|| self.chains.absent(id))?).filter(|it| it.is_settled(durability));
        chain.ok_or_else(|| Error::unavailable(format!("store {} can't vouch for {id}", self.chains.id)))
    }

    /// Returns once the state has a chain that has passed, or has none left. What is wrong goes into quarantine.
    pub(super) async fn prove(self: &Arc<Self>, state: State, proof: Proof) -> Result<(), Fault> {
        // The leader may ask again before it has its answer. The second proof then finds the files read since the close.
        let _turn = self.proofs.enter(state, 1).await;
        // A damaged base may give way to the longer chain that it had replaced.
        loop {
            let Some(chain) = self.chains.index.lock().chain(state) else { return Ok(()) };
            let taken =
                self.memory.take(&chain, proof.pass.is_some_and(|it| self.compactor.may_fold_in(it, &chain)));
            let gives_up = |disk: &Verdict| disk.hangs || disk.is_slow && !proof.is_patient;
            let memory = self.chains.unless_disk(gives_up, taken.map(Ok)).await?;
            // The thread keeps the memory, even if nobody waits for it any more.
            let passes = move |part: &Self| {
                let _memory = memory;
                part.passes(&chain, proof)
            };
            let has_passed = match proof.is_patient {
                false => self.on_disk(passes).await?,
                true => self.on_disk_unless(|disk| disk.hangs, passes).await?,
            };
            if has_passed {
                return Ok(());
            }
        }
    }

    /// Whether the chain's files are right, and its newest deltas give the bytes that were sealed.
    fn passes(&self, chain: &Chain, proof: Proof) -> Result<bool, Fault> {
        let passed = self.read_back_and_rebuild(chain, proof);
        chain.copies().for_each(|copy| copy.forget_cache());
        match passed {
            Err(Fault::Damaged(_)) => Ok(false),
            passed => passed,
        }
    }

    fn read_back_and_rebuild(&self, chain: &Chain, proof: Proof) -> Result<bool, Fault> {
        let (head, base) = (chain.head(), &chain.base);
        // The deltas stay in the page cache for the rebuilding, so that the disk gives them only once.
        let are_sound = self.verify_all(chain.deltas.iter(), proof.check)?;
        if !are_sound || head.link.is_none() || head.was_rebuilt.load(Relaxed) {
            return Ok(self.verify_all(std::iter::once(base), proof.check)? && are_sound);
        }
        let due = proof.pass.and_then(|pass| self.compactor.base_due_in(pass, chain));
        let rebuilt = chain.read(&self.chains.index, Wanted::Again, |rebuilder| {
            rebuilder.prove_while(&self.chains.files, proof.seals_from, due, |visit| {
                if proof.check.covers(base) { self.read_back(base, visit) } else { Ok(()) }
            })
        })?;
        chain.copies().for_each(|copy| copy.scrub.lock().note_pass());
        rebuilt.into_iter().for_each(|base| self.compactor.keep_rebuilt(base));
        Ok(true)
    }
}
