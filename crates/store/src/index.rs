//! Which copies a store has, which of them are in quarantine, and which extents it answers for.
//!
//! An extent is *listed* from when it is kept until the leader frees it, and only listed extents are in the inventory.
//! A copy stays for as long as a listed extent rests on it: see [`ancestry`].
//!
//! A file in quarantine stays where it is, untouched, so a restart finds it again. It counts for nothing, but gives
//! its good chunks to readers and to repair. It is freed once its replacement has been read back, or on the leader's word.

mod ancestry;
mod heirlooms;
mod leaving;
mod scope;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::Relaxed},
};

pub(super) use ancestry::Anchor;
use heirlooms::Heirlooms;
use leaving::Leaving;
use reshard_base::{Error, Result};
use reshard_wire::{Discard, ExtentId, Generation, Inventory, Ledger, PublishId, chain::State};
pub(super) use scope::Scope;

use super::{
    chain::Chain,
    copy::{ExtentCopy, Nameless},
    file::{ExtentFile, Found},
};

type Copies = BTreeMap<ExtentId, Arc<ExtentCopy>>;

pub(super) struct Index {
    /// The sound copies. An extent that was compacted is in both.
    wholes: Copies,
    deltas: Copies,
    damaged: BTreeMap<ExtentId, Vec<Arc<ExtentCopy>>>,
    nameless: Vec<Arc<Nameless>>,
    listed: BTreeSet<ExtentId>,
    /// The extents of live versions that the leader has had freed, for as long as they stay as ancestors.
    unlisted: BTreeSet<ExtentId>,
    /// The publishes that a leader has asked about, as it does before any commit relies on this store.
    confirmed: BTreeSet<PublishId>,
    heirlooms: Heirlooms,
    pub leaving: Leaving,
    /// The extents that work in progress rests on.
    anchors: Vec<(ExtentId, std::sync::Weak<()>)>,
    /// The writer groups that may publish again.
    open_groups: BTreeSet<u64>,
    /// The publishes that readers at far sites have, or are loading.
    far_bases: BTreeSet<PublishId>,
    /// Whether the store is too short of room to keep deltas for readers that skip.
    is_tight: bool,
    /// Whether any copy may have become needless since the last collection.
    may_have_garbage: bool,
    /// Where anything has changed since then. What is missing here is freed late, and never early.
    uncollected: Scope,
    /// Where anything has changed since the store last took stock.
    uncounted: Scope,
    /// How many extents upkeep has walked through.
    #[cfg(test)]
    pub walked: std::cell::Cell<usize>,
    /// Whether the folder may hide files.
    is_partial: bool,
    ledger: Ledger,
    damage_found: u64,
}

impl Index {
    /// Lists the files that were on the disk at the start. `process` is random, and names this start.
    pub fn new(files: Vec<Found>, is_partial: bool, process: u64) -> Self {
        let (wholes, deltas, damaged, nameless, listed, anchors) = Default::default();
        let ledger = Ledger::new(process);
        let mut index = Self {
            wholes,
            deltas,
            damaged,
            nameless,
            listed,
            unlisted: BTreeSet::new(),
            confirmed: BTreeSet::new(),
            heirlooms: Heirlooms::default(),
            leaving: Leaving::default(),
            anchors,
            open_groups: BTreeSet::new(),
            far_bases: BTreeSet::new(),
            is_tight: false,
            may_have_garbage: true,
            uncollected: Scope::All,
            uncounted: Scope::All,
            #[cfg(test)]
            walked: 0.into(),
            is_partial,
            ledger,
            damage_found: 0,
        };
        files.into_iter().for_each(|found| index.adopt(found));
        index
    }

    fn adopt(&mut self, found: Found) {
        match found {
            Found::Named { seal, link, file, flaw } => {
                let copy = ExtentCopy::of_file(seal, link, file, false);
                let id = copy.seal.id;
                self.listed.insert(id);
                self.heirlooms.add(id);
                flaw.as_ref().inspect(|why| self.report_damage(&id.to_string(), why));
                // A crash can leave an extent twice, and either may be the torn or damaged one.
                if flaw.is_some() || self.has_other_bytes(&copy) || self.kind_of(&copy).contains_key(&id) {
                    self.set_aside(copy);
                } else {
                    self.kind_of(&copy).insert(id, copy);
                }
            }
            Found::Nameless { claim, file, why, is_unread } => {
                self.report_damage("an extent file", &why);
                self.nameless.push(Nameless::new(file, claim, is_unread));
            }
        }
    }

    /// Takes a file that the folder didn't list at the start.
    pub fn adopt_late(&mut self, found: Found) {
        self.adopt(found);
        self.note_change_anywhere();
    }

    /// Notes that the folder has at last been listed to its end.
    pub fn note_listed(&mut self) {
        self.is_partial = false;
        self.note_change_anywhere();
    }

    /// Takes what a second try has `found` in a file that couldn't be read at the start. A spare gives `None`.
    pub fn adopt_again(&mut self, unread: &Arc<Nameless>, found: Option<Found>) {
        let is_news = !matches!(found, Some(Found::Nameless { is_unread: true, .. }));
        match self.nameless.iter().position(|nameless| Arc::ptr_eq(nameless, unread)) {
            Some(place) if is_news => {
                self.nameless.remove(place).file.disown();
                found.into_iter().for_each(|found| self.adopt(found));
                self.note_change_anywhere();
            }
            _ => found.iter().for_each(|found| found.file().disown()),
        }
    }

    /// How many damaged files this process has found.
    pub fn damage_found(&self) -> u64 {
        self.damage_found
    }

    /// The inventory, unless its generation is `known`. An extent is sound only if its whole chain is.
    pub fn inventory_since(&self, known: Option<Generation>) -> Option<Inventory> {
        let generation = self.ledger.generation();
        (known != Some(generation)).then(|| {
            let sound = self.rebuildable();
            let has_bad_file = |id: &ExtentId| {
                self.damaged.get(id).into_iter().flatten().any(|it| !self.has_other_bytes(it))
            };
            let is_damaged = |id: &ExtentId| !sound.contains_key(id) || has_bad_file(id);
            Inventory {
                generation,
                sound: self.listed().filter(|id| sound.contains_key(id)).collect(),
                in_memory: self
                    .listed()
                    .filter(|id| sound.get(id).is_some_and(|it| !it.is_on_disk()))
                    .collect(),
                damaged: self.listed().filter(is_damaged).collect(),
                nameless: !self.nameless.is_empty(),
                unlisted: self.unlisted.iter().copied().filter(|id| sound.contains_key(id)).collect(),
                asks_what_it_lacks: self.heirlooms.awaits_the_leader(),
                is_partial: self.is_partial,
            }
        })
    }

    /// Names this start of the store.
    pub fn process(&self) -> u64 {
        self.ledger.generation().process()
    }

    pub fn listed(&self) -> impl DoubleEndedIterator<Item = ExtentId> {
        self.listed.iter().copied()
    }

    pub fn listed_in(&self, scope: &Scope) -> impl DoubleEndedIterator<Item = ExtentId> {
        self.listed().filter(|id| scope.contains(id))
    }

    pub fn is_listed(&self, id: ExtentId) -> bool {
        self.listed.contains(&id)
    }

    /// Answers for an extent from now on.
    pub fn list(&mut self, id: ExtentId) {
        if self.listed.insert(id) {
            self.touch(id);
            self.ledger.note_change();
        }
    }

    /// The extent's sound copies, the whole one first.
    pub fn sound(&self, id: ExtentId) -> impl DoubleEndedIterator<Item = &Arc<ExtentCopy>> {
        self.wholes.get(&id).into_iter().chain(self.deltas.get(&id))
    }

    /// The sound delta that leads to a state.
    pub fn delta(&self, state: State) -> Option<&Arc<ExtentCopy>> {
        self.deltas.get(&state.id).filter(|copy| copy.digest == state.digest)
    }

    /// Each comes after those that it rests on.
    pub fn all_sound(&self) -> impl Iterator<Item = &Arc<ExtentCopy>> {
        self.wholes.values().chain(self.deltas.values())
    }

    /// The part of [`Self::all_sound`] that is in scope.
    pub fn sound_in(&self, scope: &Scope) -> impl Iterator<Item = &Arc<ExtentCopy>> {
        self.wholes.iter().chain(&self.deltas).filter(|(id, _)| scope.contains(id)).map(|(_, copy)| copy)
    }

    /// The states of which it has any copy.
    pub fn all_states(&self) -> BTreeSet<State> {
        self.all_sound().chain(self.damaged.values().flatten()).map(|copy| copy.state()).collect()
    }

    /// The copies of a state, those in quarantine included, best first.
    pub fn candidates(&self, state: State) -> impl Iterator<Item = &Arc<ExtentCopy>> {
        let damaged = self.damaged.get(&state.id).into_iter().flatten().rev();
        self.sound(state.id).chain(damaged).filter(move |copy| copy.digest == state.digest)
    }

    pub fn nameless(&self) -> Vec<Arc<Nameless>> {
        self.nameless.clone()
    }

    /// The bytes of the files that stay only until repair is done: those in quarantine, and those that may be a base.
    pub fn bytes_awaiting_repair(&self) -> u64 {
        let doubtful = self.heirlooms.below(Vec::new()).filter(|id| !self.is_listed(*id));
        let copies = self.damaged.values().flatten().chain(doubtful.flat_map(|id| self.sound(id)));
        let named = copies.filter_map(|copy| copy.file.get());
        named.chain(self.nameless.iter().map(|nameless| &nameless.file)).map(ExtentFile::bytes).sum()
    }

    /// The bytes of all the files that it keeps.
    pub fn bytes_on_disk(&self) -> u64 {
        let named =
            self.all_sound().chain(self.damaged.values().flatten()).filter_map(|copy| copy.file.get());
        named.chain(self.nameless.iter().map(|nameless| &nameless.file)).map(ExtentFile::bytes).sum()
    }

    /// Lets go of one copy's memory, if any can be spared. What a damaged file lacks goes last.
    pub fn evict_one(&self) -> bool {
        self.evict_whole()
            || self.deltas.values().any(|copy| copy.uncache_delta())
            || self.damaged.values().flatten().any(|copy| {
                let had_whole = copy.memory.lock().take().is_some();
                had_whole || copy.uncache_delta()
            })
    }

    /// Lets go of one whole extent that can be read again.
    pub fn evict_whole(&self) -> bool {
        self.all_sound().any(|copy| copy.uncache())
    }

    /// Adds a copy, unless one that is as good came first. A copy that was acknowledged is never replaced by
    /// other bytes, or by a less durable one.
    pub fn insert(&mut self, copy: Arc<ExtentCopy>) -> Result<()> {
        let id = copy.seal.id;
        if self.has_other_bytes(&copy) {
            copy.free();
            return Err(Error::conflict(format!("this store has other bytes as {id}")));
        }
        let is_durable = self.chain(copy.state()).is_some_and(|chain| chain.head().is_on_disk());
        if !copy.is_on_disk() && (is_durable || self.kind_of(&copy).contains_key(&id)) {
            return Ok(());
        }
        self.note_change(id);
        let state = copy.state();
        self.kind_of(&copy).insert(id, copy).inspect(|replaced| replaced.free());
        self.free_replaced(state);
        Ok(())
    }

    /// Adds a copy, and answers for its extent from now on.
    pub fn insert_listed(&mut self, copy: Arc<ExtentCopy>) -> Result<()> {
        let id = copy.seal.id;
        self.insert(copy).map(|()| self.list(id))
    }

    /// Frees a state's files in quarantine, if its chain has been read back from the disk. Those with other bytes under its id
    /// stay, since only the catalog knows which were committed.
    pub fn free_replaced(&mut self, state: State) {
        let is_replaced = |copy: &Arc<ExtentCopy>| copy.digest == state.digest;
        if self.damaged.get(&state.id).is_some_and(|copies| copies.iter().any(is_replaced))
            && self.chain(state).is_some_and(|chain| chain.is_read_back())
        {
            let (replaced, others): (Vec<_>, Vec<_>) =
                self.damaged.remove(&state.id).into_iter().flatten().partition(is_replaced);
            replaced.iter().for_each(|copy| copy.free());
            self.damaged.extend((!others.is_empty()).then_some((state.id, others)));
            self.note_change(state.id);
        }
    }

    /// The sound chains that would free a file in quarantine, if all of them were on the disk and read back.
    pub fn unproven_replacements(&self) -> Vec<Chain> {
        let chains = self.damaged.keys().filter_map(|id| self.chain(self.sound(*id).next()?.state()));
        chains.filter(|chain| !chain.is_read_back()).collect()
    }

    /// Takes a copy in which damage was found out of the count, and all that rests on it, so that it is repaired.
    pub fn quarantine(&mut self, copy: &Arc<ExtentCopy>, why: &str) {
        copy.file.get().inspect(|file| file.never_reuse());
        if self.kind_of(copy).get(&copy.seal.id).is_some_and(|sound| Arc::ptr_eq(sound, copy)) {
            self.report_damage(&copy.seal.id.to_string(), why);
            self.kind_of(copy).remove(&copy.seal.id);
            self.set_aside(copy.clone());
        }
    }

    /// Keeps a copy that mustn't be counted on, for the bytes that it may still give.
    pub fn set_aside(&mut self, copy: Arc<ExtentCopy>) {
        copy.quarantined.store(true, Relaxed);
        copy.file.get().inspect(|file| file.never_reuse());
        self.note_change(copy.seal.id);
        let others = self.damaged.entry(copy.seal.id).or_default();
        others.retain(|other| other.is_on_disk());
        others.push(copy);
    }

    /// Notes that a leader may come to rely on this store's copy.
    pub fn note_repair(&mut self, id: ExtentId) {
        self.ledger.note_repair(id);
    }

    /// Notes that a publish has committed, or may be about to.
    pub fn note_confirmed(&mut self, publish: PublishId) {
        self.confirmed.insert(publish);
    }

    pub fn is_confirmed(&self, publish: PublishId) -> bool {
        self.confirmed.contains(&publish)
    }

    /// The listed extents of the publishes that a leader has asked this process about.
    pub fn confirmed(&self) -> impl DoubleEndedIterator<Item = ExtentId> {
        self.listed().filter(|id| self.confirmed.contains(&id.publish))
    }

    /// Notes that a file has passed its first check, which may make its ancestors needless.
    pub fn note_check(&mut self, id: ExtentId) {
        self.may_have_garbage = true;
        self.touch(id);
    }

    /// Notes that the inventory, and what is needed, may have changed with this extent.
    pub fn note_change(&mut self, id: ExtentId) {
        self.may_have_garbage = true;
        self.ledger.note_change();
        self.touch(id);
    }

    fn note_change_anywhere(&mut self) {
        self.may_have_garbage = true;
        self.ledger.note_change();
        self.touch_all();
    }

    /// Has the next collection, and the next count, look at this extent's chains.
    fn touch(&mut self, id: ExtentId) {
        self.uncollected.add(id);
        self.uncounted.add(id);
    }

    /// Has them look at everything.
    pub fn touch_all(&mut self) {
        (self.uncollected, self.uncounted) = (Scope::All, Scope::All);
    }

    /// Where anything has changed since the last call.
    pub fn take_uncounted(&mut self) -> Scope {
        self.sweep_anchors();
        self.uncounted.take()
    }

    /// Takes the leader's word for which of this store's extents have no sound copy here.
    pub fn note_lacking(&mut self, lacking: Vec<ExtentId>) {
        if self.heirlooms.note_lacking(lacking) {
            self.note_change_anywhere();
        }
    }

    pub fn note_far_bases(&mut self, mut bases: BTreeSet<PublishId>, lacks_some: bool) {
        bases.extend(self.far_bases.iter().filter(|_| lacks_some));
        self.may_have_garbage |= !self.far_bases.is_subset(&bases);
        if std::mem::replace(&mut self.far_bases, bases) != self.far_bases {
            self.uncollected = Scope::All;
        }
    }

    /// Frees dead publishes, and carries out the part of the leader's order that no repair has overtaken.
    pub fn free(&mut self, dead: Vec<PublishId>, order: Discard, open_groups: BTreeSet<u64>) {
        if std::mem::replace(&mut self.open_groups, open_groups) != self.open_groups {
            (self.may_have_garbage, self.uncollected) = (true, Scope::All);
        }
        dead.iter().for_each(|publish| self.leaving.add_publish(*publish));
        let order = self.ledger.admit(order);
        self.unlisted.extend(&order.extents);
        order.extents.iter().for_each(|id| self.touch(*id));
        let of_publish = |publish| ExtentId { publish, index: 0 }..=ExtentId { publish, index: u32::MAX };
        for extents in dead.into_iter().map(of_publish).chain(order.extents.iter().map(|id| *id..=*id)) {
            for id in Vec::from_iter(self.listed.extract_if(extents, |_| true)) {
                self.touch(id);
            }
            self.may_have_garbage = true;
            self.ledger.note_change();
        }
        self.confirmed.retain(|publish| self.listed.range(of_publish(*publish)).next().is_some());
        if order.nameless {
            self.nameless.drain(..).for_each(|nameless| nameless.file.free());
            self.note_change_anywhere();
        }
        self.collect();
    }

    fn kind_of(&mut self, copy: &ExtentCopy) -> &mut Copies {
        if copy.link.is_some() { &mut self.deltas } else { &mut self.wholes }
    }

    fn has_other_bytes(&self, copy: &ExtentCopy) -> bool {
        self.sound(copy.seal.id).any(|first| first.digest != copy.digest)
    }

    fn report_damage(&mut self, what: &str, why: &str) {
        tracing::warn!(why, "{what} is damaged, and is in quarantine until it is repaired");
        self.damage_found += 1;
    }
}
