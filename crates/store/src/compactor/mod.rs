//! Compaction: writing a recent state of a chain whole, so that what came before can go. [`fold`] picks the state.
//!
//! Mostly the pass that saves a chain's versions writes its new base, since it has just rebuilt that. The background task
//! takes what such a pass leaves, and the chains of a store that reads nothing back.

mod fold;
mod room;
mod stop;
pub(crate) mod tally;

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use reshard_base::{Error, Result};
use reshard_memory::Buffer;
use reshard_wire::{ExtentId, Seal, chain::State, message::Pass};
use tokio::sync::Notify;

use self::{
    fold::{Fold, due_in_pass, has_mark, is_full},
    room::Room,
};
use crate::{
    cache::Cache,
    chain::{Chain, MAX_CHAIN_LENGTH},
    chains::{Chains, Part},
    copy::ExtentCopy,
    fault::Fault,
    file::Wanted,
    index::Index,
    parity::file_bytes,
    share::Share,
};

/// Compaction gets one part in this many of a busy store's time.
const SHARE_ONE_IN: u32 = 3;
/// The longest that it gives way to live traffic, for each extent.
const YIELDS_AT_MOST: Duration = Duration::from_secs(1);

/// The newest head of each chain, by writer group and extent. An older one would only add a second base.
#[derive(Default)]
struct Heads(BTreeMap<(u64, u32), State>);

impl Heads {
    fn insert(&mut self, head: State) {
        let known = self.0.entry((head.id.publish.group, head.id.index)).or_insert(head);
        *known = head.max(*known);
    }

    fn remove(&mut self, head: State) {
        self.0.remove(&(head.id.publish.group, head.id.index));
    }

    fn take(&mut self) -> Vec<State> {
        std::mem::take(&mut self.0).into_values().collect()
    }
}

/// A base that a pass rebuilds on its way.
pub(crate) struct NewBase {
    /// The delta that leads to it.
    pub of: Arc<ExtentCopy>,
    pub bytes: Buffer,
}

pub(crate) struct Compactor {
    chains: Arc<Chains>,
    cache: Arc<Cache>,
    /// The heads of the chains that have a mark.
    due: Mutex<Heads>,
    wake: Notify,
    /// Those that a pass has left, or that couldn't be folded. They wait for their next delta, or for something to be freed.
    put_off: Mutex<Heads>,
    /// One chain is folded at a time, which bounds the memory and the reserve of disk that folding takes.
    turn: tokio::sync::Mutex<()>,
    /// The same among threads, since a write that finds the disk full folds on its own.
    disk_turn: Mutex<()>,
    /// Folds for length and for room take turns in it.
    share: Share,
    room: Room,
    /// The files that it has made, until the twins are told.
    new_bases: Mutex<Vec<ExtentId>>,
}

impl Part for Compactor {
    fn chains(&self) -> &Chains {
        &self.chains
    }
}

impl Compactor {
    pub fn new(chains: Arc<Chains>, cache: Arc<Cache>) -> Arc<Self> {
        let (due, wake, put_off, turn, disk_turn, room, new_bases) = Default::default();
        let share = Share::new(SHARE_ONE_IN, YIELDS_AT_MOST);
        Arc::new(Self { chains, cache, due, wake, put_off, turn, disk_turn, share, room, new_bases })
    }

    /// Takes a new delta's chain. If a pass `will_read` it, that pass sees to its marks.
    pub fn note_growth(&self, chain: &Chain, will_read: bool) {
        if will_read {
            self.resume();
        } else if has_mark(&chain.deltas) {
            self.note_due(chain);
        }
    }

    /// Takes a chain that has been read back. If it is still due, it is folded once its saving has freed the old versions.
    pub fn note_read_back(&self, head: State) {
        if self.chains.index.lock().chain(head).is_some_and(|chain| has_mark(&chain.deltas)) {
            self.put_off.lock().insert(head);
        }
    }

    /// Whether [`Self::base_due_in`] may give one.
    pub fn may_fold_in(&self, pass: Pass, chain: &Chain) -> bool {
        due_in_pass(chain, pass).is_some()
    }

    /// The base that this pass is to write as it reads the chain back. The old one stays until the saving is logged, so
    /// a store with little room leaves the fold until then.
    pub fn base_due_in(&self, pass: Pass, chain: &Chain) -> Option<NewBase> {
        let of = due_in_pass(chain, pass)?;
        if !chain.head().is_on_disk() || !self.can_spare(file_bytes(of.seal.len as usize)) {
            return None;
        }
        [&self.due, &self.put_off].iter().for_each(|heads| heads.lock().remove(chain.head().state()));
        Some(NewBase { bytes: self.cache.reading.extent_buffer(&of.seal).ok()?, of })
    }

    /// Keeps a base that a pass has rebuilt. The chain is sound without it, so a failure only leaves the fold for later.
    pub fn keep_rebuilt(&self, NewBase { of, bytes }: NewBase) {
        let written = self.write_and_read_back(&of.seal, &bytes[..of.seal.len as usize], None, |_| Ok(0));
        if let Err(Fault::Failed(error)) = written.and_then(|base| self.keep_base(base)) {
            tracing::warn!(%error, "can't compact the chain of {}, and will try again", of.seal.id);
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

    /// Takes up the folds that were put off.
    pub fn resume(&self) {
        let put_off = self.put_off.lock().take();
        for head in put_off {
            self.due.lock().insert(head);
            self.wake.notify_one();
        }
    }

    /// Folds the chains that are due, in the pauses between syncs or else in its share of the time.
    pub(crate) async fn keep_compacting(self: Arc<Self>) {
        let share = &self.share;
        loop {
            self.wake.notified().await;
            self.chains.traffic.lull_or(YIELDS_AT_MOST).await;
            let mut failed: Option<(ExtentId, Error)> = None;
            // One at a time, since a pass may fold the others meanwhile.
            let next = || self.due.lock().0.pop_last();
            while let Some((_, head)) = next() {
                let is_due = self.is_due(head);
                if !is_due && self.waits_for_frees(head) {
                    self.put_off.lock().insert(head);
                }
                // Damage is counted and logged where it is found.
                if is_due
                    && let Err(Fault::Failed(error)) =
                        share.run(&self.chains.traffic, self.compact(head)).await
                {
                    self.put_off.lock().insert(head);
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
        index.is_listed(head.id) && Fold::for_length(&index, head).is_some()
    }

    /// A store that is tight puts off a fold that would free nothing yet. No later delta may come to bring it up again.
    fn waits_for_frees(&self, head: State) -> bool {
        let index = self.chains.index.lock();
        index.is_tight() && index.is_listed(head.id)
    }

    /// Comes before any new delta on `head`. It fails if the chain is at its limit and can't be folded.
    pub(crate) async fn fold_if_full(self: &Arc<Self>, head: State) -> Result<(), Fault> {
        let full = self.chains.index.lock().chain(head).filter(is_full);
        let Some(length) = full.map(|chain| chain.deltas.len()) else { return Ok(()) };
        self.compact(head).await.or_else(|fault| if length < MAX_CHAIN_LENGTH { Ok(()) } else { Err(fault) })
    }

    /// Keeps a chain within its limit when so many deltas come to rest on `head` at once.
    pub(crate) async fn make_way(self: &Arc<Self>, head: State, coming: usize) -> Result<(), Fault> {
        let pick = move |index: &Index| {
            let is_too_long = |fold: &Fold| fold.chain.deltas.len() > MAX_CHAIN_LENGTH.saturating_sub(coming);
            Fold::at(index, head).filter(is_too_long)
        };
        // Most deltas mustn't wait for another chain's fold.
        if pick(&self.chains.index.lock()).is_some() {
            self.fold(pick).await?;
        }
        Ok(())
    }

    /// Folds the chain that ends in `head`, if it is due.
    pub(crate) async fn compact(self: &Arc<Self>, head: State) -> Result<(), Fault> {
        self.fold(|index| Fold::for_length(index, head)).await.map(drop)
    }

    /// Makes the base that a twin has, in compaction's share of the time. One that frees less than it takes needs room to
    /// spare.
    pub(crate) async fn follow(self: &Arc<Self>, base: ExtentId, is_coded: bool) -> Result<(), Fault> {
        let pick = move |index: &Index| Fold::to_match(index, base, is_coded);
        let cost =
            |fold: Fold| (fold.freed_bytes >= fold.chain.base.bytes(), fold.chain.head().seal.len as usize);
        let Some((pays, len)) = pick(&self.chains.index.lock()).map(cost) else { return Ok(()) };
        if pays || self.blocking(move |part| part.can_spare(file_bytes(len))).await {
            self.chains.check_fit()?;
            self.share.run(&self.chains.traffic, self.fold(pick)).await?;
        }
        Ok(())
    }

    pub fn take_new_bases(&self) -> Vec<ExtentId> {
        std::mem::take(&mut self.new_bases.lock())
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
    fn fold_on_disk(&self, fold: Fold) -> Result<(), Fault> {
        if fold.is_done(&self.chains.index.lock()) {
            return Ok(());
        }
        let base = self.write_base(&fold)?;
        // A base that may overdraw must not be paid for with a file that another write takes over as a spare. And a
        // spare of the same state would be found again by a restart.
        if self.chains.files.overdraft_bytes() > 0 || fold.chain.deltas.is_empty() {
            fold.chain.base.file.get().inspect(|file| file.never_reuse());
        }
        drop(fold);
        self.keep_base(base)
    }

    /// A base that frees as much as it takes may use the headroom.
    ///
    /// A store has none if its `--disk` was lowered, or an earlier release filled it. It could never free anything again
    /// then, so the base may overdraw the budget. Any other store waits for the readers of its freed files.
    fn credit_for_base(&self, base_bytes: u64, freed_bytes: u64) -> Result<u64> {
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
        let (id, mut index) = (base.seal.id, self.chains.index.lock());
        // A stopping store has listed the copies to save, and this one wouldn't be among them.
        if base.is_on_disk() || self.chains.check_running().is_ok() {
            index.insert(base)?;
            self.new_bases.lock().push(id);
        }
        index.collect();
        Ok(())
    }

    /// Rebuilds a chain's head as a whole file. Only its bytes tell how long that is, and so what credit it gets.
    fn write_base(
        &self,
        &Fold { ref chain, freed_bytes, is_coded }: &Fold,
    ) -> Result<Arc<ExtentCopy>, Fault> {
        let seal = &chain.head().seal;
        let mut buffer = self.cache.reading.extent_buffer(seal)?;
        let bytes = &mut buffer[..seal.len as usize];
        chain.read(&self.chains.index, Wanted::Once, |rebuilder| rebuilder.fill(0, bytes))?;
        self.write_and_read_back(seal, bytes, is_coded, |base_bytes| {
            self.credit_for_base(base_bytes, freed_bytes)
        })
    }

    /// The old files go on a new base's word, so it counts only once the disk has given it back.
    fn write_and_read_back(
        &self,
        seal: &Seal,
        bytes: &[u8],
        is_coded: Option<bool>,
        credit: impl FnOnce(u64) -> Result<u64>,
    ) -> Result<Arc<ExtentCopy>, Fault> {
        is_coded.map_or_else(|| self.chains.files.check_form_is_known(bytes), |_| Ok(()))?;
        let file = self.chains.files.write_whole(seal, bytes, (is_coded, None), credit)?;
        if let Err(fault) = file.verify(seal) {
            file.never_reuse();
            file.free();
            return Err(Error::unavailable(Error::from(fault).message).into());
        }
        file.forget_cache();
        let base = ExtentCopy::of_file(seal.clone(), None, file, true);
        base.was_read_back.store(true, Relaxed);
        Ok(base)
    }
}
