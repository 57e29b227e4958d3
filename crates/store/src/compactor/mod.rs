//! Compaction: writing a recent state of a chain whole, so that what came before can go. [`fold`] picks the state.

mod fold;
mod room;
mod stop;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use parking_lot::Mutex;
use reshard_base::{Error, Result};
use reshard_wire::{ExtentId, chain::State};
use tokio::sync::Notify;

use self::{
    fold::{Fold, has_mark},
    room::Room,
};
use crate::{
    cache::Cache,
    chain::{Chain, MAX_CHAIN_LENGTH},
    chains::{Chains, Part},
    copy::ExtentCopy,
    fault::Fault,
    file::Wanted,
    header::Header,
    index::Index,
    parity::file_bytes,
    share::Share,
};

/// Compaction gets one part in this many of a busy store's time.
const SHARE_ONE_IN: u32 = 3;
/// The longest that it gives way to live traffic, for each extent.
const YIELDS_AT_MOST: Duration = Duration::from_secs(1);

pub(crate) struct Compactor {
    chains: Arc<Chains>,
    cache: Arc<Cache>,
    /// The heads of the chains that have a mark.
    due: Mutex<BTreeSet<State>>,
    wake: Notify,
    /// Those that couldn't be folded. They wait for their next delta, or for something to be freed.
    stuck: Mutex<BTreeSet<State>>,
    /// One chain is folded at a time, which bounds the memory and the reserve of disk that folding takes.
    turn: tokio::sync::Mutex<()>,
    /// The same among threads, since a write that finds the disk full folds on its own.
    disk_turn: Mutex<()>,
    /// Folds for length and for room take turns in it.
    share: Share,
    room: Room,
}

impl Part for Compactor {
    fn chains(&self) -> &Chains {
        &self.chains
    }
}

impl Compactor {
    pub fn new(chains: Arc<Chains>, cache: Arc<Cache>) -> Arc<Self> {
        let (due, wake, stuck, turn, disk_turn, room) = Default::default();
        let share = Share::new(SHARE_ONE_IN, YIELDS_AT_MOST);
        Arc::new(Self { chains, cache, due, wake, stuck, turn, disk_turn, share, room })
    }

    pub fn note_growth(&self, chain: &Chain) {
        if has_mark(&chain.deltas) {
            self.note_due(chain);
        }
    }

    /// An earlier release may have left a chain that is too long, and no later delta may come to have that folded.
    pub fn note_repair(&self, chain: &Chain) {
        if chain.deltas.len() > MAX_CHAIN_LENGTH {
            self.note_due(chain);
        }
    }

    fn note_due(&self, chain: &Chain) {
        self.due.lock().insert(chain.head().state());
        self.wake.notify_one();
    }

    pub fn note_frees(&self) {
        let mut stuck = std::mem::take(&mut *self.stuck.lock());
        if !stuck.is_empty() {
            self.due.lock().append(&mut stuck);
            self.wake.notify_one();
        }
    }

    /// Folds the chains that are due, in the pauses between syncs or else in its share of the time.
    pub(crate) async fn keep_compacting(self: Arc<Self>) {
        let share = &self.share;
        loop {
            self.wake.notified().await;
            self.chains.traffic.lull_or(YIELDS_AT_MOST).await;
            let due = std::mem::take(&mut *self.due.lock());
            let mut failed: Option<(ExtentId, Error)> = None;
            for head in due.into_iter().rev() {
                let is_due = self.is_due(head);
                if !is_due && self.waits_for_frees(head) {
                    self.stuck.lock().insert(head);
                }
                // Damage is counted and logged where it is found.
                if is_due
                    && let Err(Fault::Failed(error)) =
                        share.run(&self.chains.traffic, self.compact(head)).await
                {
                    self.stuck.lock().insert(head);
                    failed = Some((head.id, error));
                }
            }
            if let Some((id, error)) = failed {
                tracing::warn!(%error, "can't compact the chain of {id}, and will try again");
            }
        }
    }

    /// Once a later delta has come and this one's version is freed, the later one speaks for the chain.
    fn is_due(&self, head: State) -> bool {
        let index = self.chains.index.lock();
        index.is_listed(head.id) && Fold::for_length(&index, head, MAX_CHAIN_LENGTH).is_some()
    }

    /// A store that is tight puts off a fold that would free nothing yet. No later delta may come to bring it up again.
    fn waits_for_frees(&self, head: State) -> bool {
        let index = self.chains.index.lock();
        index.is_tight() && index.is_listed(head.id)
    }

    /// Comes before any new delta on `head`. It fails if the chain is at its limit and can't be folded.
    pub(crate) async fn fold_if_full(self: &Arc<Self>, head: State) -> Result<(), Fault> {
        let length = self.chains.index.lock().chain(head).map_or(0, |chain| chain.deltas.len());
        if length < MAX_CHAIN_LENGTH {
            return Ok(());
        }
        self.compact(head).await
    }

    /// Folds the chain that ends in `head`, if it is due.
    pub(crate) async fn compact(self: &Arc<Self>, head: State) -> Result<(), Fault> {
        self.fold(|index| Fold::for_length(index, head, MAX_CHAIN_LENGTH)).await.map(drop)
    }

    /// Carries out the fold that `pick` finds once its turn has come, and tells whether there was one.
    async fn fold(self: &Arc<Self>, pick: impl FnOnce(&Index) -> Option<Fold>) -> Result<bool, Fault> {
        let _turn = self.turn.lock().await;
        let Some(fold) = pick(&self.chains.index.lock()) else { return Ok(false) };
        let seal = fold.chain.head().seal.clone();
        // Repair and whole extents may have filled the memory. The base then goes to the disk, or nothing could be freed.
        // It comes back only with room for the next fold too.
        let needed_bytes = u64::from(seal.len) * (1 + u64::from(fold.chain.base.is_on_disk()));
        let in_memory = match !fold.is_on_disk() && self.fits_in_memory(needed_bytes) {
            true => self.cache.buffer_for(&seal).await.ok(),
            false => None,
        };
        self.blocking(move |part| {
            let Some(mut arrival) = in_memory else { return part.fold_taking_turn(fold) };
            fold.chain
                .read(&part.chains.index, Wanted::Once, |rebuilder| rebuilder.fill(0, &mut arrival.buffer))?;
            drop(fold);
            part.keep_base(ExtentCopy::of_whole(seal, arrival.buffer))
        })
        .await?;
        Ok(true)
    }

    fn fold_taking_turn(&self, fold: Fold) -> Result<(), Fault> {
        let _turn = self.disk_turn.lock();
        // Memory that it frees doesn't pay for a file.
        let freed_bytes = if fold.is_on_disk() { fold.freed_bytes } else { 0 };
        self.fold_on_disk(Fold { freed_bytes, ..fold })
    }

    /// The caller has the disk's turn.
    fn fold_on_disk(&self, Fold { chain, freed_bytes }: Fold) -> Result<(), Fault> {
        let now = self.chains.index.lock().chain(chain.head().state());
        if now.is_none_or(|now| now.deltas.is_empty()) {
            return Ok(());
        }
        let base = self.write_base(&chain, self.credit_for_base(&chain, freed_bytes)?)?;
        // A base that may overdraw must not be paid for with a file that another write takes over as a spare.
        if self.chains.files.overdraft_bytes() > 0 {
            chain.base.file.get().inspect(|file| file.never_reuse());
        }
        drop(chain);
        self.keep_base(base)
    }

    /// A base that frees as much as it takes may use the headroom.
    ///
    /// A store has none if its `--disk` was lowered, or an earlier release filled it. It could never free anything again
    /// then, so the base may overdraw the budget. Any other store waits for the readers of its freed files.
    fn credit_for_base(&self, chain: &Chain, freed_bytes: u64) -> Result<u64> {
        let base_bytes = file_bytes(chain.head().seal.len as usize);
        if freed_bytes < base_bytes {
            return Ok(0);
        }
        if let Err(full) = self.chains.files.check_headroom_for(base_bytes) {
            self.chains.index.lock().set_tight(true);
            let kept_bytes = self.chains.index.lock().bytes_on_disk();
            if self.chains.files.has_budget_for(kept_bytes + base_bytes) {
                self.chains.files.check_headroom_for(base_bytes).map_err(|_| full)?;
            }
        }
        Ok(freed_bytes + self.chains.files.overdraft_bytes())
    }

    fn keep_base(&self, base: Arc<ExtentCopy>) -> Result<(), Fault> {
        let mut index = self.chains.index.lock();
        // A stopping store has listed the copies to save, and this one wouldn't be among them.
        if base.is_on_disk() || self.chains.check_running().is_ok() {
            index.insert(base)?;
        }
        index.collect();
        Ok(())
    }

    /// Writes a chain's head as a whole file, and reads it back, since the old files go on its word.
    fn write_base(&self, chain: &Chain, credit_bytes: u64) -> Result<Arc<ExtentCopy>, Fault> {
        let seal = &chain.head().seal;
        let mut buffer = self.cache.reading.extent_buffer(seal)?;
        let bytes = &mut buffer[..seal.len as usize];
        chain.read(&self.chains.index, Wanted::Once, |rebuilder| rebuilder.fill(0, bytes))?;
        let file = self.chains.files.write(&Header::of_extent(seal), bytes, credit_bytes)?;
        if let Err(fault) = file.verify(seal) {
            file.never_reuse();
            file.free();
            return Err(Error::unavailable(Error::from(fault).message).into());
        }
        file.forget_cache();
        Ok(ExtentCopy::of_file(seal.clone(), None, file, true))
    }
}
