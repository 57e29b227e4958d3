//! One pass of reading, after which committed versions can be saved.
//!
//! The versions of an extent mostly share a chain. The newest goes first, and its proof covers those beneath it, so each
//! file is read once however many versions wait. That reading also counts as the files' scrub, and gives the bytes of a new
//! base if the chain is due for one.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use reshard_base::{
    Error, Result,
    timing::{SAVING_YIELDS_AT_MOST, SAVING_YIELDS_TO_FILLS_AT_MOST},
};
use reshard_wire::{
    Durability, ExtentId, PublishId,
    chain::State,
    message::{Pass, UnsavedPart},
};
use tokio::time::Instant;

use super::{
    Check, Verifier,
    confirm::{CHAINS_AT_ONCE, Proof},
};
use crate::{chain::Chain, fault::Fault};

/// A pass gives way to syncs for as long in all as it would take to read its files at this rate, and as long to fills.
const YIELDS_AT_BYTES_PER_SECOND: f64 = 400e6;
/// A pass stops giving way to syncs once the writers are this many publishes ahead of it, since they would soon wait for it.
const HURRIES_AT_PUBLISHES: u64 = 8;

/// The unsaved states of one extent, the newest first.
type States = Vec<(State, Durability)>;

/// How much longer a pass may give way. The syncs before a fill can't use up the fill's part.
#[derive(Clone, Copy)]
struct Allowance {
    for_syncs: Duration,
    for_fills: Duration,
}

/// The pass that began last, for each writer group that has one running. It covers all that is left of an earlier one, and
/// ends that, so that a caller who begins to wait waits for one pass.
#[derive(Default)]
pub(super) struct Passes(Mutex<BTreeMap<u64, Weak<u64>>>);

impl Passes {
    fn begin(&self, group: u64) -> Arc<u64> {
        let (mut running, own) = (self.0.lock(), Arc::new(group));
        running.retain(|_, pass| pass.strong_count() > 0);
        running.insert(group, Arc::downgrade(&own));
        own
    }

    fn check_running(&self, own: &Arc<u64>) -> Result<()> {
        match self.0.lock().get(own).and_then(Weak::upgrade) {
            Some(last) if !Arc::ptr_eq(&last, own) => Err(Error::unavailable("a later pass has taken over")),
            _ => Ok(()),
        }
    }
}

impl Verifier {
    /// Whether this writer group's versions are being read back.
    pub(crate) fn is_in_a_pass(&self, group: u64) -> bool {
        self.passes.0.lock().get(&group).is_some_and(|pass| pass.strong_count() > 0)
    }

    /// Reads back what these extents rest on, and gives those of which this store has no sound copy.
    pub async fn read_back_all(self: &Arc<Self>, parts: &[UnsavedPart], pass: Pass) -> Result<Vec<ExtentId>> {
        self.chains.check_fit()?;
        let mut by_index = BTreeMap::<u32, States>::new();
        for UnsavedPart { publish, extents, durability } in parts {
            for &(index, digest) in extents {
                let state = State { id: ExtentId { publish: *publish, index }, digest };
                by_index.entry(index).or_default().push((state, *durability));
            }
        }
        by_index.values_mut().for_each(|states| states.sort_by_key(|(state, _)| Reverse(state.id)));
        let publishes = || parts.iter().map(|part| part.publish);
        let Some((seals_from, newest)) = publishes().min().zip(publishes().max()) else {
            return Ok(Vec::new());
        };
        let proof =
            Proof { check: Check::Since(Instant::now()), seals_from, is_patient: true, pass: Some(pass) };
        let running = &self.passes.begin(newest.group);

        let bytes: u64 = by_index.values().map(|states| self.bytes_to_read(states)).sum();
        let allowance = Duration::from_secs_f64(bytes as f64 / YIELDS_AT_BYTES_PER_SECOND);
        let allowance = &Mutex::new(Allowance {
            for_syncs: allowance.min(SAVING_YIELDS_AT_MOST),
            for_fills: allowance.min(SAVING_YIELDS_TO_FILLS_AT_MOST),
        });
        let turns = stream::iter(Vec::from_iter(by_index.values().cloned())).then(|states| async move {
            self.give_way(&states, allowance).await;
            states
        });
        let proofs = turns.map(|states| async move {
            self.passes.check_running(running)?;
            self.prove_all(states, proof).await
        });
        proofs.buffer_unordered(CHAINS_AT_ONCE).boxed().try_collect::<()>().await?;
        parts.iter().for_each(|part| self.chains.index.lock().note_confirmed(part.publish));
        by_index.values().for_each(|states| self.compactor.note_read_back(states[0].0));
        let all = Vec::from_iter(by_index.into_values().flatten());
        self.unsound(&all).await
    }

    /// The state's chain, if it has one that is yet to be read back.
    fn unproven(&self, state: State) -> Option<Chain> {
        self.chains.index.lock().chain(state).filter(|chain| self.awaits_proof(chain))
    }

    /// A whole extent rests on nothing, and was written and synced by its own publish or later.
    pub(crate) fn awaits_proof(&self, chain: &Chain) -> bool {
        !self.trusts_disk.load(Relaxed) && !chain.deltas.is_empty() && !chain.head().was_rebuilt.load(Relaxed)
    }

    fn bytes_to_read(&self, states: &States) -> u64 {
        let newest = states.iter().find_map(|(state, _)| self.unproven(*state));
        newest.map_or(0, |chain| chain.copies().map(|copy| copy.bytes()).sum())
    }

    /// Waits for the end of a fill or a sync in flight, while some of the pass's `allowance` is left.
    async fn give_way(&self, states: &States, allowance: &Mutex<Allowance>) {
        let Some((State { id, .. }, _)) = states.iter().find(|(it, _)| self.unproven(*it).is_some()) else {
            return;
        };
        let publish =
            PublishId { sequence: id.publish.sequence.saturating_add(HURRIES_AT_PUBLISHES), ..id.publish };
        let left = *allowance.lock();
        if !self.chains.index.lock().is_listed(ExtentId { publish, ..*id }) {
            let began = Instant::now();
            self.chains.traffic.lull_or(left.for_syncs).await;
            allowance.lock().for_syncs = left.for_syncs.saturating_sub(began.elapsed());
        }
        // Even a pass in a hurry waits for this, since writers that fill get no further ahead.
        let began = Instant::now();
        self.chains.rebuilds.end_or(left.for_fills).await;
        allowance.lock().for_fills = left.for_fills.saturating_sub(began.elapsed());
    }

    async fn prove_all(self: &Arc<Self>, states: States, mut proof: Proof) -> Result<()> {
        for (state, durability) in states {
            // Only the newest state's chain is worth a new base.
            let proof = Proof { pass: proof.pass.take(), ..proof };
            let prove = async {
                if self.unproven(state).is_some() {
                    self.prove(state, proof).await?;
                }
                // A store that has restarted reads back even what needs no proof.
                self.settle(state, durability, Check::Unchecked).await
            };
            if let Err(Fault::Failed(error)) = prove.await {
                return Err(error);
            }
        }
        Ok(())
    }

    /// Takes a last look at the files, since the first may have been read long ago.
    async fn unsound(self: &Arc<Self>, states: &States) -> Result<Vec<ExtentId>> {
        let mut copies = BTreeMap::new();
        for chain in states.iter().filter_map(|(state, _)| self.chains.index.lock().chain(*state)) {
            copies.extend(chain.copies().map(|copy| (copy.seal.id, copy.clone())));
        }
        self.look_at(copies.into_values().collect()).await?;
        self.chains.check_fit()?;
        let fails = |(state, durability): &&(State, Durability)| {
            !self.vouch_for(*state, *durability).is_ok_and(|chain| !self.awaits_proof(&chain))
        };
        Ok(states.iter().filter(fails).map(|(state, _)| state.id).collect())
    }
}
