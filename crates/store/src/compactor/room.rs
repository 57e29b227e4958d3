//! Keeping room for the next publishes, and saying why there is none. `journal/room.md` has the reasons.
//!
//! The deltas of deleted versions stay for as long as a later version rests on them, and only compaction frees them.
//! So room is a reason to compact: in the background while the next two publishes wouldn't fit, and at once for a write
//! that doesn't. The fold that gains most goes first, which lets chains grow as long as the disk allows.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use parking_lot::Mutex;
use reshard_base::{Error, ErrorKind, Result};
use reshard_wire::{
    Durability, PublishId, Standing,
    chain::{Link, State},
    message::Deletions,
    salvage::RepairOrder,
};

use super::{
    Compactor,
    fold::Fold,
    tally::{Count, Tally},
};
use crate::{arrival::Offer, chains::Part, copy::ExtentCopy, fault::Fault, index::Index, parity::file_bytes};

/// A store is short of room with less than one part in this many of its disk, or of its memory, left.
const SHORT_BELOW_ONE_IN: u64 = 8;
/// How many publishes compaction keeps room for. One arrives while the version that it replaces is still there.
const PUBLISHES_AHEAD: u64 = 2;
/// The most writer groups whose refusals are remembered.
const REFUSALS_KEPT: usize = 16;
/// How many new bases may turn out not to fit before a write is refused. Each costs the reading of a chain.
const FOLDS_TRIED_IN_VAIN: usize = 4;
const MIB: f64 = (1 << 20) as f64;

/// The use of the disk, or of the memory by copies that have no file.
#[derive(Clone, Copy, Default)]
pub(crate) struct Account {
    kept_bytes: u64,
    free_bytes: u64,
    /// What compaction could add to that.
    gain_bytes: u64,
    /// What should be free, for the deltas of the next publishes.
    wanted_bytes: u64,
}

impl Account {
    fn new(Count { kept_bytes, gain_bytes, last_delta_bytes, .. }: Count, free_bytes: u64) -> Self {
        // The next delta of a chain is taken to be as long as its last.
        Self { kept_bytes, free_bytes, gain_bytes, wanted_bytes: PUBLISHES_AHEAD * last_delta_bytes }
    }

    fn room_bytes(&self) -> u64 {
        self.free_bytes.saturating_add(self.gain_bytes)
    }

    fn capacity_bytes(&self) -> u64 {
        self.kept_bytes.saturating_add(self.free_bytes)
    }

    fn is_tight(&self) -> bool {
        self.free_bytes < self.wanted_bytes
    }

    fn is_short(&self) -> bool {
        self.room_bytes() < self.wanted_bytes.max(self.capacity_bytes() / SHORT_BELOW_ONE_IN)
    }
}

/// A publish that didn't fit.
struct Refusal {
    publish: PublishId,
    on_disk: bool,
    /// The least room that it needs, with what it had been given.
    needs_bytes: u64,
    reason: String,
}

#[derive(Default)]
pub(super) struct Room {
    /// The disk's account and the memory's, as they were last made. Heartbeats must not wait for a disk.
    accounts: Mutex<[Account; 2]>,
    tally: Mutex<Tally>,
    /// The bases from other stores that are being written.
    incoming_bytes: Mutex<u64>,
    /// By writer group.
    refusals: Mutex<BTreeMap<u64, Refusal>>,
}

impl Compactor {
    /// How it is doing, for the leader.
    pub fn standing(&self) -> Standing {
        let index = self.chains.index.lock();
        let [disk, memory] = *self.room.accounts.lock();
        let refusals = self.room.refusals.lock().values().map(|it| (it.publish, it.reason.clone())).collect();
        Standing {
            process: index.process(),
            unchecked_files: index.all_sound().filter(|copy| !copy.checked.load(Relaxed)).count() as u64,
            disk_failures: self.chains.files.health.failure_count(),
            capacity_bytes: disk.capacity_bytes(),
            room_bytes: disk.room_bytes(),
            memory_room_bytes: (memory.capacity_bytes() > 0).then(|| memory.room_bytes()),
            is_short: [disk, memory].iter().any(|account| account.kept_bytes > 0 && account.is_short()),
            refusals,
            freeing: index.leaving.publishes(),
            shrinkage: self.chains.files.shrinkage.recent(),
            ..Default::default()
        }
    }

    /// The room that it would have after each round of deletions, and the compaction that those allow.
    pub(crate) fn forecast(
        &self,
        Deletions { rounds, durability, base_len, transfer_len }: &Deletions,
    ) -> Result<Vec<u64>> {
        let (on_disk, mut dead) = (self.chains.at_least(*durability) == Durability::Disk, Vec::new());
        let room_after = |round: &Vec<PublishId>| {
            dead.extend(round);
            let index = self.chains.index.lock();
            let before_bytes = index.bytes_on_disk() + index.leaving.held_bytes();
            let mut rest = index.without(&dead);
            drop(index);
            let folds = Fold::for_room(&rest).filter(|fold| fold.is_on_disk() == on_disk);
            let chains = folds.map(|fold| fold.chain).collect();
            rest.suppose_folded(chains);
            let in_memory = copies(&rest, false).map(|copy| copy.bytes()).sum();
            let memory_bytes = self.cache.memory.limit().saturating_sub(in_memory);
            let with_deltas = copies(&rest, on_disk).filter(|copy| copy.link.is_some());
            let base_len = with_deltas.map(|copy| copy.seal.len).fold(*base_len, u32::max);
            if !on_disk {
                return Ok(memory_bytes.saturating_sub(base_len.into()));
            } else if memory_bytes < u64::from(*transfer_len) {
                return Ok(0);
            }
            let headroom_bytes = if base_len > 0 { file_bytes(base_len as usize) } else { 0 };
            self.chains
                .files
                .free_bytes_after(before_bytes.saturating_sub(rest.bytes_on_disk()), headroom_bytes)
        };
        rounds.iter().map(room_after).collect()
    }

    /// Whether the disk could keep so many more bytes for a while, and not be short of room.
    pub(super) fn can_spare(&self, bytes: u64) -> bool {
        let [disk, _] = *self.room.accounts.lock();
        let needed_bytes = bytes + disk.wanted_bytes + disk.capacity_bytes() / SHORT_BELOW_ONE_IN;
        self.chains.files.free_bytes().is_ok_and(|free_bytes| free_bytes >= needed_bytes)
    }

    /// After each heartbeat, folds chains until the next publishes fit.
    pub(crate) async fn keep_room(self: Arc<Self>) {
        let mut open_groups = self.chains.open_groups.subscribe();
        loop {
            match self.fold_if_tight().await {
                Ok(true) => continue,
                Err(Fault::Failed(error)) => tracing::warn!(%error, "can't make room, and will try again"),
                // Damage is counted and logged where it is found.
                Ok(false) | Err(_) => {}
            }
            if open_groups.changed().await.is_err() {
                return;
            }
        }
    }

    async fn fold_if_tight(self: &Arc<Self>) -> Result<bool, Fault> {
        let [disk, memory] = self.blocking(Self::take_stock).await?;
        self.chains.index.lock().set_tight(disk.is_tight() || memory.is_tight());
        let [on_disk, in_memory] = [disk, memory].map(|account| account.is_tight() && account.gain_bytes > 0);
        if !on_disk && !in_memory {
            return Ok(false);
        }
        self.share.run(&self.chains.traffic, self.fold(|index| best_fold(index, on_disk))).await
    }

    /// Comes before a delta that is to stay in memory. It must leave room for a base there or on the disk, or the store could
    /// never free anything again.
    pub(crate) async fn make_room_for_delta(self: &Arc<Self>, link: &Link) -> Result<()> {
        let fits_on_disk = self.room.accounts.lock()[0].free_bytes >= file_bytes(link.seal.len as usize);
        let base_bytes = if fits_on_disk { 0 } else { link.seal.len.into() };
        self.make_room_in_memory(base_bytes + 2 * u64::from(link.len)).await
    }

    /// Folds the chains in memory until so many bytes fit beside them.
    pub(crate) async fn make_room_in_memory(self: &Arc<Self>, needed_bytes: u64) -> Result<()> {
        while !self.fits_in_memory(needed_bytes) {
            self.chains.index.lock().set_tight(true);
            let has_folded =
                self.fold(|index| best_fold(index, false)).await? || self.fold_out_of_memory().await?;
            if !has_folded && !self.fits_in_memory(needed_bytes) {
                return Err(self.cache.memory.refusal(needed_bytes));
            }
        }
        Ok(())
    }

    /// A base on the disk takes no memory, so it is worth writing for any delta that it frees. Tells whether it has.
    async fn fold_out_of_memory(self: &Arc<Self>) -> Result<bool, Fault> {
        let _turn = self.turn.lock().await;
        let frees_memory = |fold: &Fold| !fold.is_on_disk() && fold.freed_bytes > 0;
        let fold =
            Fold::all(&self.chains.index.lock()).filter(frees_memory).max_by_key(|fold| fold.freed_bytes);
        let Some(fold) = fold else { return Ok(false) };
        match self.blocking(move |part| part.fold_taking_turn(fold)).await {
            Err(Fault::Failed(error)) if error.kind == ErrorKind::Full => Ok(false),
            folded => folded.map(|()| true),
        }
    }

    /// Whether so many bytes fit beside the copies that have no file.
    pub(super) fn fits_in_memory(&self, needed_bytes: u64) -> bool {
        let fits = |used_bytes: u64| used_bytes.saturating_add(needed_bytes) <= self.cache.memory.limit();
        fits(self.cache.memory.used())
            || fits(copies(&self.chains.index.lock(), false).map(|copy| copy.bytes()).sum())
    }

    /// [`Self::save_making_room`] for a copy from another store. A base that replaces no damaged file must leave room for
    /// the next deltas of the chains that are here. Those would be handed to other stores too, and fill them in turn.
    /// If the sender `insists`, room for one publish is enough.
    pub(crate) fn save_copied(&self, copy: &ExtentCopy, credit_bytes: u64, insists: bool) -> Result<()> {
        if copy.link.is_some() || credit_bytes > 0 {
            return self.save_making_room(copy, credit_bytes);
        }
        let mut own_bytes = 0;
        let admit = |len| {
            let mut incoming_bytes = self.room.incoming_bytes.lock();
            let [disk, _] = self.take_stock()?;
            let wanted_bytes = if insists { disk.wanted_bytes / PUBLISHES_AHEAD } else { disk.wanted_bytes };
            if wanted_bytes > 0 && disk.room_bytes() < *incoming_bytes + len + wanted_bytes {
                let (kept, capacity) = (disk.kept_bytes, disk.capacity_bytes());
                return Err(Error::full(format!(
                    "another chain doesn't fit in the store's --disk: {kept} of {capacity} bytes are in use"
                )));
            }
            (*incoming_bytes, own_bytes) = (*incoming_bytes + len, len);
            Ok(())
        };
        let saved = match copy.save_if(&self.chains.files, 0, admit) {
            Err(error) if error.kind == ErrorKind::Full && own_bytes > 0 => self.save_making_room(copy, 0),
            saved => saved,
        };
        *self.room.incoming_bytes.lock() -= own_bytes;
        saved
    }

    /// Refuses a copy that would take the room of the next publishes.
    pub(crate) async fn check_room(self: &Arc<Self>, order: &RepairOrder) -> Result<()> {
        let has_it = || self.chains.index.lock().sound(order.id).next().is_some();
        if order.min_room_bytes == 0 || has_it() {
            return Ok(());
        }
        let [disk, memory] = self.blocking(Self::take_stock).await?;
        let (account, flag) = match order.durability {
            Durability::Disk => (disk, "--disk"),
            Durability::Memory => (memory, "--store-memory"),
        };
        if account.room_bytes() < order.min_room_bytes {
            return Err(Error::full(format!(
                "the rest of the store's {flag} is kept for the next publishes"
            )));
        }
        Ok(())
    }

    /// Writes a copy to the disk. If that is full, it folds chains until the copy fits or no fold frees any more.
    pub(crate) fn save_making_room(&self, copy: &ExtentCopy, credit_bytes: u64) -> Result<()> {
        let is_full = |saved: &Result<()>| saved.as_ref().is_err_and(|error| error.kind == ErrorKind::Full);
        let mut saved = copy.save(&self.chains.files, credit_bytes);
        if !is_full(&saved) {
            return saved;
        }
        let _turn = self.disk_turn.lock();
        self.chains.index.lock().set_tight(true);
        let mut too_large = BTreeSet::new();
        loop {
            saved = copy.save(&self.chains.files, credit_bytes);
            if !is_full(&saved) || !self.fold_for_a_write(&mut too_large) {
                return saved;
            }
        }
    }

    /// Tries the fold that gains most, and tells whether the write is worth another try. A new base may shrink less than
    /// the old one did, and so be `too_large` where that of a lesser fold fits.
    fn fold_for_a_write(&self, too_large: &mut BTreeSet<State>) -> bool {
        let is_untried = |fold: &Fold| fold.is_on_disk() && !too_large.contains(&fold.chain.head().state());
        let fold = Fold::for_room(&self.chains.index.lock()).filter(is_untried).max_by_key(Fold::gain_bytes);
        let Some(fold) = fold else { return false };
        let state = fold.chain.head().state();
        match self.fold_on_disk(fold) {
            // A chain that turns out to be damaged is in quarantine now, and another may do.
            Ok(()) | Err(Fault::Damaged(_)) => true,
            Err(Fault::Failed(error)) if error.kind == ErrorKind::Full => {
                too_large.insert(state) && too_large.len() < FOLDS_TRIED_IN_VAIN
            }
            Err(_) => false,
        }
    }

    /// Adds to the error of a full store what takes its room and how to get some, and remembers it for the status.
    pub(crate) async fn refuse(self: &Arc<Self>, offer: &Offer, full: Error) -> Error {
        let (publish, len) = (offer.seal.id.publish, u64::from(offer.seal.len));
        let on_disk = offer.durability == Durability::Disk;
        let Ok([disk, memory]) = self.blocking(Self::take_stock).await else { return full };
        let (given_bytes, contents) = {
            let index = self.chains.index.lock();
            (bytes_of(&index, publish, on_disk), describe_contents(&index, on_disk))
        };
        let reason = format!(
            "{}. {contents}. To get room, lower `retain`, `unpin` or `rm` versions, close readers that hold old ones, \
             mend a bucket that `reshard status` shows versions waiting for, add a store, or raise the limit to what `reshard plan` prints",
            full.message
        );
        let needs_bytes = if on_disk { disk } else { memory }.room_bytes().saturating_add(given_bytes + len);
        let mut refusals = self.room.refusals.lock();
        refusals.insert(publish.group, Refusal { publish, on_disk, needs_bytes, reason: reason.clone() });
        if refusals.len() > REFUSALS_KEPT {
            refusals.pop_first();
        }
        Error::full(reason)
    }

    /// Makes the accounts of the disk and of the memory, and forgets the refusals that there is room for now.
    pub(crate) fn take_stock(&self) -> Result<[Account; 2]> {
        let gone = self.chains.index.lock().leaving.gone();
        let (free_bytes, open_groups) =
            (self.chains.files.free_bytes()?, self.chains.open_groups.borrow().clone());
        let mut index = self.chains.index.lock();
        let [on_disk, in_memory] = self.room.tally.lock().update(&mut index, open_groups);
        let disk = Account::new(on_disk, free_bytes);
        let mut memory =
            Account::new(in_memory, self.cache.memory.limit().saturating_sub(in_memory.kept_bytes));
        // Folding in memory needs room for its new base too.
        memory.wanted_bytes += in_memory.longest_base_bytes;
        // What a failed publish gives back is no news. It would take that again.
        self.room.refusals.lock().retain(|_, Refusal { publish, on_disk, needs_bytes, .. }| {
            let room_bytes = if *on_disk { disk } else { memory }.room_bytes();
            room_bytes.saturating_add(bytes_of(&index, *publish, *on_disk)) < *needs_bytes
        });
        *self.room.accounts.lock() = [disk, memory];
        index.leaving.note_counted(gone);
        Ok([disk, memory])
    }
}

fn best_fold(index: &Index, on_disk: bool) -> Option<Fold> {
    Fold::for_room(index).filter(|fold| fold.is_on_disk() == on_disk).max_by_key(Fold::gain_bytes)
}

fn copies(index: &Index, on_disk: bool) -> impl Iterator<Item = &Arc<ExtentCopy>> {
    index.all_sound().filter(move |copy| copy.is_on_disk() == on_disk)
}

fn bytes_of(index: &Index, publish: PublishId, on_disk: bool) -> u64 {
    copies(index, on_disk).filter(|copy| copy.seal.id.publish == publish).map(|copy| copy.bytes()).sum()
}

fn describe_contents(index: &Index, on_disk: bool) -> String {
    let mib = |is_delta: bool| {
        let of_kind = copies(index, on_disk).filter(|copy| copy.link.is_some() == is_delta);
        of_kind.map(|copy| copy.bytes()).sum::<u64>() as f64 / MIB
    };
    let versions = index.listed().map(|id| id.publish).collect::<BTreeSet<_>>().len();
    format!(
        "It has {:.1} MiB of whole extents and {:.1} MiB of deltas for {versions} versions that are retained, pinned, \
         held or being published, and {:.1} MiB of files that await repair",
        mib(false),
        mib(true),
        index.bytes_awaiting_repair() as f64 / MIB
    )
}
