//! Bringing every extent back to a copy on each of its holders, emptying stores that are drained, and levelling the rest.
//!
//! A manifest changes only after the new copy is safe, so repair never lowers the number of copies.
//!
//! The versions of an extent share a chain of files. So they go to one store, one at a time, and the newest first.

mod order;
mod strikes;

use std::{
    cell::LazyCell,
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshard_base::{ErrorKind, NodeId, Result, metered::note_scan, timing::REPAIR_OVERDUE_AFTER};

pub(super) use self::order::order_copy;
use self::{order::Haste, strikes::Strikes};
use super::{
    Pending, Step,
    absences::{Absences, Remedy, Urge},
    draining,
    levelling::Levelling,
    nodes::{Has, Nodes, Source},
    predecessor::{self, Chain, ChainKey},
    thinning,
};
use reshard_catalog::{Command, Version};
use reshard_wire::{
    ExtentId, Holders, Placed, PublishId, Time, VersionState,
    change::{Change, RequestId},
    placement::{Fit, Racks, Shift},
};

/// How often manifests are compared with the stores' inventories.
const SCAN_EVERY: Duration = Duration::from_secs(1);
/// The most copies that one store makes at a time.
const COPIES_PER_STORE: usize = 2;
/// So many jobs that fetch only deltas count as one copy. They mostly wait for round trips.
const DELTA_JOBS_PER_COPY: usize = 8;
/// How long a store, or an extent, rests after a copy has failed.
const REST_AFTER_FAILURE: Duration = Duration::from_secs(3);
/// How long a store counts as full after it has refused a copy. It is asked again several times meanwhile.
const FULL_FOR: Duration = REST_AFTER_FAILURE.saturating_mul(4);
/// How long the same damaged files are left alone after they have failed to make up their extent.
const REST_AFTER_LOSS: Duration = Duration::from_secs(60);
/// The waiting copies are gone through after each one that ends, until this many have been looked at in one tick.
const LOOKS_PER_TICK: usize = 4096;
/// Passing over so many costs about as much as looking at one.
const SKIPS_PER_LOOK: usize = 32;
/// The most holders that one entry drops.
const DROPPED_AT_ONCE: usize = 4096;

#[derive(Debug)]
struct Job {
    from: NodeId,
    to: NodeId,
    sources: Vec<Source>,
    need: Need,
    began: Time,
    haste: Haste,
    /// Once a drain's copy is made: the other holders that have yet to read theirs back.
    unread: Option<Vec<NodeId>>,
}

impl Job {
    fn weight(&self) -> usize {
        if self.haste.lacks_only_deltas { 1 } else { DELTA_JOBS_PER_COPY }
    }
}

enum Plan {
    Start(Job),
    /// The store that should make the copy has no room for another.
    Wait,
}

/// Why a holder's copy must be made again. The most urgent reason comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    /// The holder answers again, and lacks only the deltas that stand-ins took.
    Gap,
    /// A store stands in for the holder, and the version can't wait for that any longer.
    Absent,
    /// The holder runs, and has no sound copy.
    Missing,
    /// The holder has been silent for too long.
    Lost,
    /// The holder is on the host of another copy.
    SameHost,
    /// The model asks for one more holder.
    TooFew,
    /// The holder is being drained.
    Draining,
    /// The holder is in the rack of another copy.
    SameRack,
    /// The holder has more chains than another store.
    Levelling,
}

/// Which copies get the stores' room first.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Turn {
    /// The first attempt at an unsaved version, on a chain that has defeated repair. It is short, and callers wait for it.
    Doomed,
    Usual,
    /// Any other on such a chain.
    Hopeless,
}

/// An attempt that found a chunk in none of the damaged files.
#[derive(Clone, Debug)]
struct Loss {
    sources: Vec<Source>,
    /// When the first attempt with these sources ended, and the last.
    since: Time,
    when: Time,
    /// When the last began.
    began: Time,
}

impl Loss {
    /// The versions of a chain name the same holders in any order.
    fn has_just_tried(&self, now: Time, sources: &[Source]) -> bool {
        self.sources.len() == sources.len()
            && sources.iter().all(|it| self.sources.contains(it))
            && now < self.when + REST_AFTER_LOSS
    }
}

#[derive(Debug, Default)]
pub(super) struct Repair {
    pub levelling: Levelling,
    pub absences: Absences,
    /// The copies of unsaved versions, and of those that are being pinned, that don't wait for their stores to count as lost.
    pub obstacles: BTreeSet<(reshard_wire::PublishId, NodeId)>,
    /// The stores that read slowly. They are asked last, and get no chain back.
    pub laggards: BTreeSet<NodeId>,
    next_scan: Time,
    /// Copies that the last scan missed. An inventory trails a commit, so one miss means nothing.
    missed: BTreeSet<(ExtentId, NodeId)>,
    /// The copies that must be made again, and haven't been begun since the last scan.
    wanted: BTreeSet<(Need, Reverse<ExtentId>, NodeId)>,
    /// Since when each extent has needed repair without a break, and its most urgent need.
    waiting: BTreeMap<ExtentId, (Time, Need)>,
    last_success: Time,
    running: BTreeMap<ExtentId, Job>,
    /// Whether a copy has ended since all of `wanted` was last gone through.
    has_new_room: bool,
    /// How many of its entries have been looked at in this tick, after copies that ended.
    looks: usize,
    resting_stores: BTreeMap<NodeId, Time>,
    resting_extents: BTreeMap<ExtentId, Time>,
    strikes: Strikes,
    /// The stores whose last copy failed for lack of room, and when.
    full_stores: BTreeMap<NodeId, Time>,
    losses: BTreeMap<ExtentId, Loss>,
    /// The loss that spares each chain's other versions a full attempt. It outlasts its own version, which it may end.
    defeats: BTreeMap<ChainKey, Loss>,
    /// Extents by store, to pick the emptiest.
    load: BTreeMap<NodeId, usize>,
}

impl Repair {
    pub fn running(&self) -> usize {
        self.running.len()
    }

    /// The store that each running copy goes to.
    pub fn targets(&self) -> impl Iterator<Item = NodeId> {
        self.running.values().map(|job| job.to)
    }

    /// How many copies levelling has yet to move.
    pub fn to_level(&self) -> usize {
        let waiting = self.wanted.iter().filter(|(need, ..)| *need == Need::Levelling).count();
        waiting + self.running.values().filter(|job| job.need == Need::Levelling).count()
    }

    /// Whether any copy is missing or misplaced. A holder that is only some deltas behind doesn't count.
    pub fn has_copies_to_make(&self) -> bool {
        self.waiting.values().any(|(_, need)| *need != Need::Gap)
    }

    pub fn is_copying(&self, extent: ExtentId) -> bool {
        self.running.contains_key(&extent)
    }

    /// The store that is copying this extent, if the version's safety needs that and every store that could has failed before.
    pub fn last_resort(&self, extent: ExtentId) -> Option<NodeId> {
        let Job { to, sources, need, .. } = self.running.get(&extent)?;
        let is_needed = !matches!(need, Need::Gap | Need::Draining | Need::Levelling);
        (is_needed && self.strikes.rank(*to, sources) > 0).then_some(*to)
    }

    /// How many extents have waited too long. Those that have lost no copy may take long while repair moves.
    pub fn overdue(&self, now: Time) -> usize {
        let counts_from = |&(since, need): &(Time, Need)| match need {
            Need::TooFew | Need::Draining | Need::SameRack => since.max(self.last_success),
            _ => since,
        };
        self.waiting.values().filter(|waiting| now > counts_from(waiting) + REPAIR_OVERDUE_AFTER).count()
    }

    /// Whether nothing that the running stores or an archive have can make up the extent.
    pub fn is_beyond_repair(&self, step: &Step, nodes: &Nodes, extent: ExtentId) -> bool {
        let Some(placed) = placement(step, extent) else { return true };
        nodes.have_all_reported(step, extent, placed.holders)
            && !self.may_mend(step, nodes, extent, placed.holders)
    }

    /// Whether any store has files of the extent that repair has yet to try, or an archive has the extent.
    pub fn may_mend(&self, step: &Step, nodes: &Nodes, extent: ExtentId, holders: Holders) -> bool {
        let sources = nodes.sources(step, extent, holders);
        (!sources.is_empty() || step.catalog.may_be_in_archive(extent.publish))
            && !self.has_failed(step, nodes, extent, &sources)
    }

    /// Whether the store's present process has failed to copy too often for chance.
    pub fn keeps_failing(&self, nodes: &Nodes, store: NodeId) -> bool {
        self.strikes.last_of_several(store).is_some_and(|last| !nodes.has_started_since(store, last))
    }

    /// Whether the store's present process has just had no room for a copy, and has made none since.
    pub fn is_full(&self, step: &Step, nodes: &Nodes, store: NodeId) -> bool {
        let is_current = |when: &Time| step.now < *when + FULL_FOR && !nodes.has_started_since(store, *when);
        self.full_stores.get(&store).is_some_and(is_current)
    }

    /// A failure is proof only once each source has said that its disk worked all the while.
    fn has_failed(&self, step: &Step, nodes: &Nodes, extent: ExtentId, sources: &[Source]) -> bool {
        self.losses.get(&extent).is_some_and(|loss| {
            loss.sources == sources
                && sources.iter().all(|it| nodes.has_stored_since(step, it.store, loss.since))
        })
    }

    pub fn tick(&mut self, step: &mut Step, nodes: &Nodes, urge: impl Fn(PublishId) -> Urge) {
        self.looks = 0;
        let is_scan_due = step.now >= self.next_scan;
        if !is_scan_due && !self.absences.is_due(step.now) {
            if self.has_new_room {
                self.start_copies(step, nodes, None);
            }
            return;
        }
        self.resting_stores.retain(|id, until| {
            *until > step.now && !nodes.has_started_since(*id, *until - REST_AFTER_FAILURE)
        });
        if is_scan_due {
            self.next_scan = step.now + SCAN_EVERY;
            self.scan(step, nodes);
        }
        self.wanted.retain(|(need, ..)| *need > Need::Absent);
        let has_just_failed = |id| {
            let is_recent =
                |last: Time| step.now < last + 2 * REST_AFTER_FAILURE && !nodes.has_started_since(id, last);
            self.resting_stores.contains_key(&id) || self.strikes.last_of_several(id).is_some_and(is_recent)
        };
        for (remedy, extent, holder) in self.absences.review(step, nodes, urge, has_just_failed) {
            let need = if remedy == Remedy::Fill { Need::Gap } else { Need::Absent };
            self.wanted.insert((need, Reverse(extent), holder));
        }
        self.give_up_fills(step);
        if is_scan_due {
            self.note_waiting(step.now);
            self.level(step, nodes);
        }
        self.start_copies(step, nodes, None);
    }

    /// Stops waiting for holders that are to be replaced, since their chains can't be copied until they have answered.
    fn give_up_fills(&mut self, step: &mut Step) {
        let chain_on = |extent, store| (Chain::of(step.catalog, extent), store);
        let absent = self.wanted.iter().filter(|(need, ..)| *need == Need::Absent);
        let replaced = BTreeSet::from_iter(absent.map(|&(_, Reverse(extent), from)| chain_on(extent, from)));
        step.outbox.pending.retain(|_, pending| {
            let Pending::Repair(extent) = *pending else { return true };
            let Job { need, to, .. } = self.running[&extent];
            let is_given_up = need == Need::Gap && replaced.contains(&chain_on(extent, to));
            if is_given_up {
                self.running.remove(&extent);
            }
            !is_given_up
        });
    }

    fn scan(&mut self, step: &mut Step, nodes: &Nodes) {
        let catalog = step.catalog;
        self.resting_extents.retain(|_, until| *until > step.now);
        self.strikes.expire(step.now);
        let lost: BTreeSet<_> = catalog.stores.keys().filter(|id| nodes.is_lost(step, **id)).collect();
        let missed_before = std::mem::take(&mut self.missed);
        (self.wanted, self.load) = Default::default();
        let (racks, mut spare) = (nodes.racks(step, |_| true), Vec::new());
        for (extent, placed) in catalog.extents() {
            let copies = catalog.copies_of(extent.publish);
            if placed.holders.len() > copies
                && let Some(holder) = thinning::spare(step, nodes, &self.levelling, extent, placed.holders)
                && placed.held_by(placed.holders, holder).stand_in.is_none()
            {
                spare.extend((spare.len() < DROPPED_AT_ONCE).then_some((extent, holder)));
                placed.stores().for_each(|store| *self.load.entry(store).or_default() += 1);
                continue;
            }
            let misplaced = self.misplaced(step, (nodes, &racks), extent, placed, copies);
            self.wanted.extend(misplaced.map(|(need, holder)| (need, Reverse(extent), holder)));
            if let Some(stand_in) = placed.stand_in {
                self.absences.note(extent);
                self.load.entry(stand_in.store).or_default();
            }
            for holder in placed.holders {
                *self.load.entry(holder).or_default() += 1;
                let missed = !placed.is_absent(holder) && nodes.lacks(holder, extent);
                if missed {
                    self.missed.insert((extent, holder));
                }
                if lost.contains(&holder) || self.obstacles.contains(&(extent.publish, holder)) {
                    self.wanted.insert((Need::Lost, Reverse(extent), holder));
                } else if missed && missed_before.contains(&(extent, holder)) {
                    self.wanted.insert((Need::Missing, Reverse(extent), holder));
                } else if catalog.stores.get(&holder).is_some_and(|store| store.draining) {
                    self.wanted.insert((Need::Draining, Reverse(extent), holder));
                }
            }
        }
        if !spare.is_empty() {
            step.propose(Pending::Nothing, Command::DropHolders(spare));
        }
        self.forget_emptied(step, nodes);
    }

    /// What is wrong with the choice of an extent's holders, and with which. A further holder goes to the site of that one.
    fn misplaced(
        &self,
        step: &Step,
        (nodes, racks): (&Nodes, &Racks),
        extent: ExtentId,
        &Placed { holders, .. }: &Placed,
        copies: usize,
    ) -> Option<(Need, NodeId)> {
        // A store can come back on the host of another copy.
        if let Some([_, second]) = step.catalog.too_close(holders) {
            return Some((Need::SameHost, second));
        }
        if holders.len() < copies {
            return Some((Need::TooFew, holders[0]));
        }
        // Otherwise the holder that is away would stay, and the only copy in reach would move.
        let pair =
            racks.crowded(&holders).filter(|pair| pair.iter().all(|id| nodes.serves(step, *id, extent)))?;
        if let Some(disputed) = pair.into_iter().find(|id| nodes.is_disputed(*id)) {
            return Some((Need::SameRack, disputed));
        }
        // When a rack is back, levelling moves the copy there for less.
        if self.levelling.is_claimed(step, nodes, extent, pair) {
            return None;
        }
        Some((Need::SameRack, thinning::mover(step, &self.levelling, extent, pair)))
    }

    fn forget_emptied(&self, step: &mut Step, nodes: &Nodes) {
        let emptied = step
            .catalog
            .stores
            .keys()
            .filter(|id| !self.load.contains_key(id) && nodes.can_forget(step, **id));
        for id in emptied.collect::<Vec<_>>() {
            let request = id.0 ^ step.unix_ms;
            let removal = Command::Change {
                request: RequestId { number: request, after: Some(step.catalog.changes_made()) },
                change: Change::RemoveNode(*id),
            };
            step.propose(Pending::RemoveNode(*id, None), removal);
        }
    }

    /// Levelling puts nothing at risk, so it is never overdue.
    fn level(&mut self, step: &Step, nodes: &Nodes) {
        let shifted = self.levelling.scan(step, nodes).into_iter();
        let shifted = shifted.filter(|(extent, _)| !self.waiting.contains_key(extent));
        self.wanted.extend(shifted.map(|(extent, from)| (Need::Levelling, Reverse(extent), from)));
    }

    fn note_waiting(&mut self, now: Time) {
        let before = std::mem::take(&mut self.waiting);
        for &(need, Reverse(extent), _) in &self.wanted {
            let since = before.get(&extent).map_or(now, |(since, _)| *since);
            self.waiting.entry(extent).or_insert((since, need));
        }
        self.losses.retain(|extent, _| self.waiting.contains_key(extent));
        self.defeats.retain(|_, loss| now < loss.when + REST_AFTER_LOSS);
    }

    /// If a copy has just `freed` a store, this stops once that store is full again, and the next tick does the rest.
    fn start_copies(&mut self, step: &mut Step, nodes: &Nodes, freed: Option<NodeId>) {
        self.has_new_room = freed.is_some();
        self.looks += self.running.len() + self.wanted.len() / SKIPS_PER_LOOK;
        let catalog = step.catalog;
        let usable = catalog.stores.iter().filter(|(id, store)| {
            !store.draining && nodes.is_storing(step, **id) && !self.resting_stores.contains_key(id)
        });
        let mut room =
            BTreeMap::from_iter(usable.map(|(id, _)| (*id, COPIES_PER_STORE * DELTA_JOBS_PER_COPY)));
        for job in self.running.values() {
            room.entry(job.to).and_modify(|free| *free = free.saturating_sub(job.weight()));
        }
        let mut busy_chains: BTreeSet<_> =
            self.running.keys().filter_map(|extent| Chain::of(catalog, *extent)).collect();
        let mut wanted = std::mem::take(&mut self.wanted);
        let hopeless =
            BTreeSet::from_iter(self.losses.keys().filter_map(|extent| Chain::of(catalog, *extent)));
        let mut stays = |&(need, Reverse(extent), from): &(Need, Reverse<ExtentId>, NodeId), turn| {
            if freed.is_some_and(|id| room.get(&id) == Some(&0)) || room.values().all(|free| *free == 0) {
                return true;
            }
            self.looks += 1;
            let Some(chain) = Chain::of(catalog, extent) else { return false };
            let is_unsaved = |version: &Version| version.info.state == VersionState::Committed;
            let own_turn = if !hopeless.contains(&chain) {
                Turn::Usual
            } else if !self.losses.contains_key(&extent)
                && catalog.version_of(extent.publish).is_some_and(is_unsaved)
            {
                Turn::Doomed
            } else {
                Turn::Hopeless
            };
            if own_turn != turn || busy_chains.contains(&chain) || self.resting_extents.contains_key(&extent)
            {
                return true;
            }
            let Some(plan) = self.plan_copy(step, nodes, &room, need, extent, from) else { return true };
            // The chain's older versions wait too while its store has no room.
            busy_chains.insert(chain);
            let Plan::Start(job) = plan else { return true };
            room.entry(job.to).and_modify(|free| *free = free.saturating_sub(job.weight()));
            *self.load.entry(job.to).or_default() += 1;
            let returns_since =
                self.levelling.returns_since(catalog, extent).filter(|_| need == Need::Levelling);
            let since =
                self.waiting.get(&extent).map(|(since, _)| *since).or(returns_since).unwrap_or(step.now);
            // Saving reads the chain back once the gap is filled.
            let since = (need != Need::Gap).then_some(since);
            let mut sources = job.sources.clone();
            sources.sort_by_key(|source| (source.has, self.laggards.contains(&source.store)));
            order_copy(step, Pending::Repair(extent), job.to, extent, &sources, since, job.haste);
            self.running.insert(extent, job);
            false
        };
        wanted.retain(|copy| hopeless.is_empty() || stays(copy, Turn::Doomed));
        wanted.retain(|copy| stays(copy, Turn::Usual));
        wanted.retain(|copy| hopeless.is_empty() || stays(copy, Turn::Hopeless));
        self.wanted = wanted;
        // A tick's own pass over a long list would leave no looks for the copies that end.
        if freed.is_none() {
            self.looks = 0;
        }
    }

    /// Most copies of a long list must wait, so finding that out takes no walk over the stores.
    fn plan_copy(
        &self,
        step: &Step,
        nodes: &Nodes,
        room: &BTreeMap<NodeId, usize>,
        need: Need,
        extent: ExtentId,
        from: NodeId,
    ) -> Option<Plan> {
        let catalog = step.catalog;
        let placed = placement(step, extent)?;
        let kept = if need == Need::TooFew { placed.holders } else { placed.holders.without(from) };
        let fit = |id: &NodeId| {
            let fit = catalog.fit(*id, from, kept);
            Fit { shares_a_rack: fit.shares_a_rack || nodes.is_disputed(*id), ..fit }
        };
        let is_only_slow =
            need == Need::Lost && self.laggards.contains(&from) && nodes.serves(step, from, extent);
        let fits = |id: &NodeId| {
            note_scan(1);
            room.contains_key(id)
                && !self.obstacles.contains(&(extent.publish, *id))
                && placed.holders.contains(&from)
                && catalog.can_add(kept, *id)
                && (need == Need::TooFew || catalog.spares_stand_in(&placed, from, *id))
                && (need != Need::SameRack || *id != from && fit(id) == Fit::default())
                && (need != Need::Draining || !catalog.gives_up_a_rack(placed.holders, from, *id))
                && (!is_only_slow || fit(id).shares_a_rack <= fit(&from).shares_a_rack)
        };
        let sources = LazyCell::new(|| nodes.sources(step, extent, placed.holders));
        let rank = |id: &NodeId| if self.strikes.has_any(*id) { self.strikes.rank(*id, &sources) } else { 0 };
        let is_replaced = need == Need::Absent && room.keys().any(|id| *id != from && fits(id));
        let is_eligible = |id: &NodeId| fits(id) && !(is_replaced && *id == from);
        let merits = room.keys().filter(|id| is_eligible(id)).map(|id| (rank(id), fit(id)));
        // Mostly the first store has no fault, and the others needn't be looked at.
        let faultless = merits.clone().find(|merit| *merit == (0, Fit::default()));
        let (best_rank, best_fit) = faultless.or_else(|| merits.min())?;
        let is_best =
            |id: &NodeId| is_eligible(id) && rank(id) == best_rank && (*id == from || fit(id) == best_fit);
        let emptiest = || {
            let open = room.iter().filter(|(id, free)| **free > 0 && is_best(id));
            open.map(|(id, _)| *id).min_by_key(|id| {
                (nodes.has_disk_trouble(*id), nodes.is_short_of_room(step, *id), self.load.get(id))
            })
        };
        let to = match need {
            Need::Levelling => self
                .levelling
                .shift(catalog, extent)
                .map(|shift| shift.to)
                .filter(|to| fits(to) && !self.laggards.contains(to)),
            Need::Gap => Some(from).filter(fits),
            // A holder that runs gets its own copy back. Otherwise a store that has the chain takes its place, if any does.
            _ => [from]
                .into_iter()
                .chain(predecessor::other_holders(catalog, extent))
                .chain(
                    (need == Need::SameRack)
                        .then(|| sources.iter())
                        .into_iter()
                        .flatten()
                        .filter(|it| it.has == Has::Sound)
                        .map(|it| it.store),
                )
                .find(is_best)
                .or_else(emptiest),
        }?;
        if room[&to] == 0 {
            return Some(Plan::Wait);
        }
        let sources = sources.clone();
        let just_failed = |loss: &Loss| loss.sources == sources && step.now < loss.when + REST_AFTER_LOSS;
        if sources.is_empty() && !catalog.may_be_in_archive(extent.publish)
            || self.losses.get(&extent).is_some_and(just_failed)
        {
            return None;
        }
        let insists = need < Need::Draining && best_rank > 0;
        let lacks_only_deltas = need == Need::Gap
            || need == Need::Levelling && self.levelling.returns_since(catalog, extent).is_some();
        let min_room_bytes =
            if need == Need::Draining { draining::min_room_bytes(catalog, extent) } else { 0 };
        let defeat = Chain::of(catalog, extent).and_then(|chain| self.defeats.get(&chain.key()));
        let hopeless_for = defeat
            .filter(|loss| loss.has_just_tried(step.now, &sources))
            .map(|loss| step.now.saturating_sub(loss.began));
        Some(Plan::Start(Job {
            from,
            to,
            sources,
            need,
            began: step.now,
            unread: None,
            haste: Haste { insists, lacks_only_deltas, min_room_bytes, hopeless_for },
        }))
    }

    /// Has the next holder that a drain leaves read its copy back, while the drained store can still mend it. Says whether
    /// there was one.
    fn read_what_is_left(&mut self, step: &mut Step, nodes: &Nodes, extent: ExtentId) -> bool {
        let job = self.running.get_mut(&extent).expect("it has just answered");
        let Some(placed) = placement(step, extent).filter(|_| job.need == Need::Draining) else {
            return false;
        };
        let unread = job.unread.get_or_insert_with(|| placed.holders.without(job.from).to_vec());
        unread.retain(|id| nodes.is_storing(step, *id));
        let Some(holder) = unread.pop() else { return false };
        // Versions that share a chain cost one reading of it.
        let since = self.waiting.get(&extent).map_or(job.began, |(since, _)| *since);
        order_copy(
            step,
            Pending::Repair(extent),
            holder,
            extent,
            &job.sources,
            Some(since),
            Haste::default(),
        );
        true
    }

    pub fn copied(&mut self, step: &mut Step, nodes: &mut Nodes, extent: ExtentId, result: Result<()>) {
        // The move is safe whatever became of another copy, and that holder's inventory tells of any damage.
        let result = if self.running[&extent].unread.is_some() { Ok(()) } else { result };
        if result.is_ok() && self.read_what_is_left(step, nodes, extent) {
            return;
        }
        let Job { from, to, ref sources, need, began, .. } = self.running[&extent];
        let until = step.now + REST_AFTER_FAILURE;
        let result = result.map_err(|error| error.kind);
        self.strikes.note(step.now, &self.running[&extent], result);
        match result {
            Err(ErrorKind::Full) => self.full_stores.insert(to, step.now),
            _ => self.full_stores.remove(&to),
        };
        match result {
            Ok(()) => {
                self.last_success = step.now;
                // The chain's other versions may rest on this one.
                let chain = Chain::of(step.catalog, extent);
                self.losses.retain(|other, _| Chain::of(step.catalog, *other) != chain);
                chain.and_then(|chain| self.defeats.remove(&chain.key()));
                let placed = placement(step, extent);
                let was_absent = placed.is_some_and(|placed| placed.is_absent(from));
                let newest = predecessor::newest_holders(step.catalog, extent).unwrap_or_default();
                let is_the_writers = placed.is_some_and(|it| it.holders.iter().all(|id| newest.contains(id)));
                let (shift, command) = match need {
                    Need::TooFew => (Shift { from: to, to }, Command::AddHolder { extent, store: to }),
                    _ => (Shift { from, to }, Command::Move { extent, from, to }),
                };
                let is_misplaced =
                    is_the_writers && matches!(need, Need::TooFew | Need::Draining | Need::SameRack);
                if is_misplaced || was_absent && from != to {
                    self.levelling.adopt(step, extent, shift);
                }
                if from != to && matches!(need, Need::Absent | Need::Lost) {
                    self.levelling.follow(step, nodes, extent);
                    if !self.laggards.contains(&from) || !nodes.is_storing(step, from) {
                        self.levelling.note_eviction(step.catalog, extent, shift);
                    }
                }
                if was_absent || from != to {
                    nodes.note_copy(step, extent, to, began);
                    self.levelling.note_copy(step, extent, to);
                    return step.propose(Pending::Move(extent), command);
                }
                self.missed.remove(&(extent, from));
            }
            // With a sound source the inventories were out of date, so the failure proves nothing.
            Err(ErrorKind::NotFound) if sources.iter().all(|source| source.has != Has::Sound) => {
                let same = self.losses.get(&extent).filter(|loss| loss.sources == *sources);
                let since = same.map_or(step.now, |loss| loss.since);
                let loss = Loss { sources: sources.clone(), since, when: step.now, began };
                if let Some(chain) = Chain::of(step.catalog, extent)
                    && !self
                        .defeats
                        .get(&chain.key())
                        .is_some_and(|first| first.has_just_tried(step.now, sources))
                {
                    self.defeats.insert(chain.key(), loss.clone());
                }
                self.losses.insert(extent, loss);
            }
            Err(ErrorKind::Conflict) if need == Need::Levelling && self.strikes.rank(to, sources) > 0 => {
                self.levelling.rest(step, nodes, to)
            }
            // The sources didn't give the extent, so the store may still copy others.
            Err(ErrorKind::NotFound | ErrorKind::Conflict) => _ = self.resting_extents.insert(extent, until),
            Err(_) if need == Need::Levelling => self.levelling.rest(step, nodes, to),
            Err(_) => _ = self.resting_stores.insert(to, until),
        }
        self.finished(step, nodes, extent);
    }

    pub fn finished(&mut self, step: &mut Step, nodes: &Nodes, extent: ExtentId) {
        let freed = self.running.remove(&extent).map(|job| job.to);
        self.wanted.retain(|(_, Reverse(wanted), _)| *wanted != extent);
        self.has_new_room = true;
        if self.looks < LOOKS_PER_TICK {
            self.start_copies(step, nodes, freed);
        }
    }
}

/// Where the manifest puts an extent, if its version exists.
pub(super) fn placement(step: &Step, extent: ExtentId) -> Option<Placed> {
    step.catalog.placed(extent)
}
