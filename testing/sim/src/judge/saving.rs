//! Promise 1 for saved versions, judged by looking at the disks. [`window`] judges those that are only committed.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshard_base::NodeId;
use reshard_catalog::{Catalog, Command, Version};
use reshard_wire::{Durability, ExtentId, Placed, PublishId, Time, VersionState};

use super::{
    copies::{self, Replica},
    joining, window,
};
use crate::world::{note, now, world};

/// Losses that are closer together count as a double failure: repair may be counting on the first copy.
const BETWEEN_LOSSES: Duration = Duration::from_secs(12);

struct Loss {
    time: Time,
    host: String,
    replica: Replica,
    /// When its store last listed it as sound all the same, having had no reason to read it.
    unnoticed_at: Time,
    is_silent: bool,
}

#[derive(Default)]
pub(super) struct Record {
    losses: BTreeMap<(ExtentId, NodeId), Loss>,
    /// The extents of which a fault has damaged or taken a file, those that are only ancestors included.
    /// Each has the time of that fault.
    spoiled: BTreeMap<(ExtentId, NodeId), Time>,
    /// The extents that a fault has left whole on no store, but of which their holders together have every file.
    split: BTreeSet<ExtentId>,
    /// The extents that one fault has taken from two stores, and left on a holder that a move may be about to replace.
    outlived_by_a_holder: BTreeMap<ExtentId, Time>,
    /// The copies of unsaved publishes whose loss was excused when their disk was replaced, with their hosts.
    excused_on_old_disks: BTreeMap<(ExtentId, NodeId), String>,
    /// The holders that had a good copy of an extent when it last moved.
    good_at_move: BTreeMap<ExtentId, Vec<NodeId>>,
    /// When the last rank first said that it was done.
    closed: BTreeMap<PublishId, Time>,
    /// The copies that their stores listed as sound at that moment, or have taken or mended since.
    listed_since_close: BTreeSet<(ExtentId, NodeId)>,
    closers: BTreeSet<(PublishId, u32)>,
    /// Publishes that have met more failures than they are promised to survive.
    excused: BTreeSet<PublishId>,
    all_excused: bool,
    /// When each copy that repair has moved last left its manifest.
    moved: BTreeMap<(ExtentId, NodeId), Time>,
}

/// Runs a fault, and notes the copies that it takes from the machine.
pub fn count_losses(machine: usize, fault: impl FnOnce()) {
    count(machine, false, fault);
}

/// [`count_losses`] for a fault that is beyond parity, and that a running store can find only by reading the files.
pub fn count_silent_losses(machine: usize, fault: impl FnOnce()) {
    count(machine, true, fault);
}

/// Comes before a disk is replaced, after which its files can no longer show what a delta rested on.
pub fn disk_goes(machine: usize) {
    let world = world();
    let (store, record) = (world.machines[machine].disk.borrow().id, &mut *world.judge.saving.borrow_mut());
    let catalog = &world.log.borrow().catalog;
    let is_undecided =
        |id: &ExtentId| catalog.outcome(id.publish) == Ok(None) || window::is_unsaved(catalog, id.publish);
    let copies = record.listed_since_close.iter().filter(|(id, at)| *at == store && is_undecided(id));
    let excused =
        copies.filter_map(|&(id, _)| Some(((id, store), host_with_inherited_loss(record, store, id)?)));
    let excused: Vec<_> = excused.collect();
    record.excused_on_old_disks.extend(excused);
}

fn count(machine: usize, is_silent: bool, fault: impl FnOnce()) {
    let world = world();
    let (disk, host) = (&world.machines[machine].disk, &world.machines[machine].host);
    let (store, before) = (disk.borrow().id, copies::replicas(machine));
    let (files_before, parts) = (copies::sound_files(machine), copies::parts(machine));
    let wholes = copies::sound_wholes(machine);
    fault();
    window::count(machine, store, parts, is_silent);
    let files_after = copies::sound_files(machine);
    let spoiled = files_before.iter().filter(|(id, count)| files_after.get(id) < Some(count));
    window::note_masked(machine, wholes);
    world.judge.saving.borrow_mut().spoiled.extend(spoiled.map(|(id, _)| ((*id, store), now())));
    let after = copies::replicas(machine);
    let lost = before.iter().filter(|(id, replica)| after.get(id) != Some(replica));
    for (&id, &replica) in lost {
        let loss = Loss { time: now(), host: host.clone(), replica, unnoticed_at: now(), is_silent };
        world.judge.saving.borrow_mut().losses.insert((id, store), loss);
        window::harm(machine, id);
    }
}

pub fn rank_closes(publish: PublishId, rank: u32) {
    let world = world();
    let record = &mut *world.judge.saving.borrow_mut();
    if !record.closers.insert((publish, rank)) {
        return;
    }
    record.closed.insert(publish, now());
    record.listed_since_close.retain(|(id, _)| id.publish != publish);
    for (index, machine) in world.machines.iter().enumerate() {
        let Some(has) = copies::inventory(index) else { continue };
        let listed = has.sound.iter().filter(|id| id.publish == publish);
        record.listed_since_close.extend(listed.map(|id| (id, machine.disk.borrow().id)));
    }
    for ((id, store), loss) in record.losses.iter_mut().filter(|((id, _), _)| id.publish == publish) {
        let is_listed = |machine| copies::inventory(machine).is_some_and(|has| has.sound.contains(*id));
        if loss.is_silent && machine_of(*store).is_some_and(is_listed) {
            loss.unnoticed_at = now();
        }
    }
}

/// When the last rank first said that it was done.
pub(super) fn closed(publish: PublishId) -> Time {
    world().judge.saving.borrow().closed[&publish]
}

pub fn is_all_excused() -> bool {
    world().judge.saving.borrow().all_excused
}

pub(super) fn is_excused(publish: PublishId) -> bool {
    is_all_excused() || world().judge.saving.borrow().excused.contains(&publish)
}

/// A running store has begun to list an extent as sound. A redo or a repair can bring that about after all ranks were done.
pub(super) fn became_sound(machine: usize, id: ExtentId) {
    let world = world();
    let record = &mut *world.judge.saving.borrow_mut();
    if record.closed.contains_key(&id.publish) {
        let copy = (id, world.machines[machine].disk.borrow().id);
        record.listed_since_close.insert(copy);
        // Mending what a delta rests on doesn't read the delta, whose own silent damage stays unnoticed.
        record
            .losses
            .get_mut(&copy)
            .filter(|loss| loss.is_silent)
            .into_iter()
            .for_each(|loss| loss.unnoticed_at = now());
    }
}

/// What was only in memory isn't promised to survive a loss of all power.
pub fn excuse_memory() {
    let world = world();
    let record = &mut *world.judge.saving.borrow_mut();
    let in_memory = record.losses.iter().filter(|(_, loss)| loss.replica.durability == Durability::Memory);
    record.excused.extend(in_memory.map(|((extent, _), _)| extent.publish));
}

/// Comes after a fault that has hit two stores at once. What their files no longer give, even together, is excused.
pub fn note_split() {
    let world = world();
    let (log, record) = (world.log.borrow(), &mut *world.judge.saving.borrow_mut());
    let hit =
        Vec::from_iter(record.losses.iter().filter(|(_, loss)| loss.time == now()).map(|((id, _), _)| *id));
    for id in &hit {
        match placed(&log.catalog, *id) {
            Some(placed) if !good_hosts(*id, placed).is_empty() => {
                let is_hit_twice = hit.iter().filter(|other| *other == id).count() > 1;
                record.outlived_by_a_holder.extend(is_hit_twice.then(|| (*id, now())));
            }
            Some(placed) if is_with_both_holders(*id, placed) => {
                note("chain whole on no store", id);
                record.split.insert(*id);
            }
            _ => _ = record.excused.insert(id.publish),
        }
    }
}

fn is_with_both_holders(id: ExtentId, placed: &Placed) -> bool {
    copies::have_together(placed.holders.into_iter().filter_map(machine_of), id, placed.digest)
}

/// Whether one more store may lose its copies. If that is only because of `reckless`, all bets are off.
pub fn allow_loss(reckless: bool) -> bool {
    let single = notice_repair();
    world().judge.saving.borrow_mut().all_excused |= reckless && !single;
    single || reckless
}

/// Gives whether every loss so far has been made good. An unsaved version needs no two whole chains for that.
pub(super) fn notice_repair() -> bool {
    let world = world();
    let (catalog, record) = (&world.log.borrow().catalog, world.judge.saving.borrow());
    let is_history = |(extent, time): (ExtentId, Time)| {
        now() > time + BETWEEN_LOSSES && catalog.outcome(extent.publish) != Ok(None)
    };
    let redundant = LazyCell::new(joining::redundant);
    let is_safe = |(id, placed)| match state(catalog, id) {
        Some(VersionState::Saved) => good_hosts(id, placed).len() >= 2,
        _ => redundant.contains(&id),
    };
    let mut losses = record.losses.iter().map(|((id, _), loss)| (*id, loss.time)).chain(window::losses());
    let is_repaired = losses.all(is_history) && catalog.extents().all(is_safe);
    is_repaired.then(window::heal).is_some()
}

pub(super) fn state(catalog: &Catalog, id: ExtentId) -> Option<VersionState> {
    Some(catalog.version_of(id.publish)?.info.state)
}

pub fn machine_of(store: NodeId) -> Option<usize> {
    world().machines.iter().position(|machine| machine.disk.borrow().id == store)
}

/// The host of `holder`, if it could give the extent from a copy that passes the test.
fn host_with(holder: NodeId, id: ExtentId, test: impl Fn(&Replica) -> bool) -> Option<String> {
    let machine = machine_of(holder)?;
    copies::replicas(machine).get(&id).is_some_and(test).then(|| world().machines[machine].host.clone())
}

/// The hosts on which a holder in the manifest has the right bytes.
pub fn good_hosts(id: ExtentId, placed: &Placed) -> BTreeSet<String> {
    let is_good = |replica: &Replica| replica.digest == placed.digest;
    placed.holders.iter().filter_map(|holder| host_with(*holder, id, is_good)).collect()
}

/// Whether any store has the right bytes, if only in a file without a header or in a copy that has moved.
pub fn is_recoverable(id: ExtentId, placed: &Placed) -> bool {
    let has = |machine| copies::replicas(machine).get(&id).is_some_and(|it| it.digest == placed.digest);
    (0..world().store_count()).any(has) || survives_without_header(id, placed) || survives_split(id, placed)
}

fn survives_split(id: ExtentId, placed: &Placed) -> bool {
    world().judge.saving.borrow().split.contains(&id) && is_with_both_holders(id, placed)
}

fn survives_without_header(id: ExtentId, placed: &Placed) -> bool {
    (0..world().store_count()).any(|machine| copies::has_without_header(machine, id, placed.digest))
}

fn placed(catalog: &Catalog, id: ExtentId) -> Option<&Placed> {
    Some(&catalog.version_of(id.publish)?.extents[id.index as usize])
}

fn holders(catalog: &Catalog, id: ExtentId) -> Option<reshard_wire::Holders> {
    placed(catalog, id).map(|placed| placed.holders)
}

pub(super) fn applied(before: &Catalog, command: &Command, after: &Catalog) {
    let departures = match command {
        Command::Move { extent, from, .. } => &[(*extent, *from)][..],
        Command::DropHolders(copies) => copies,
        _ => &[],
    };
    for &(extent, from) in departures.iter().filter(|(id, _)| placed(before, *id) != placed(after, *id)) {
        let is_good = |holder: &NodeId| host_with(*holder, extent, |_| true).is_some();
        let good = holders(after, extent).into_iter().flatten().filter(is_good).collect();
        let world = world();
        let mut record = world.judge.saving.borrow_mut();
        record.moved.insert((extent, from), now());
        record.good_at_move.insert(extent, good);
    }
}

/// Counts the repairs that had only files without a header to go by.
pub(super) fn repaired(machine: usize, id: ExtentId) {
    let world = world();
    let is_elsewhere = |other| other != machine && copies::replicas(other).contains_key(&id);
    if placed(&world.log.borrow().catalog, id).is_some_and(|placed| survives_without_header(id, placed))
        && !(0..world.store_count()).any(is_elsewhere)
    {
        note("nameless file recognised", (machine, id));
    }
}

/// A store frees a copy of a version that lives on. Each holder must have had a good one since the copy moved.
pub(super) fn discarded(machine: usize, id: ExtentId) {
    let world = world();
    let (log, record) = (world.log.borrow(), world.judge.saving.borrow());
    let (store, Some(holders)) = (world.machines[machine].disk.borrow().id, holders(&log.catalog, id)) else {
        return;
    };
    require!(Deletion, !holders.contains(&store), "{store} freed {id}, which it holds");
    let moved = record.moved.get(&(id, store)).copied().unwrap_or_default();
    for holder in holders {
        let is_good = host_with(holder, id, |_| true).is_some();
        let was_good = record.losses.get(&(id, holder)).is_some_and(|loss| loss.time >= moved);
        // A copy in the cache keeps the loss of a file below it from being counted as its own. So does a delta that
        // compaction is about to delete, if the fault hits the whole file that replaces it.
        let is_spoiled_below = record.spoiled.iter().any(|((file, at), time)| {
            *at == holder && file.index == id.index && *file <= id && *time >= moved
        });
        let was_good_at_move = record.good_at_move.get(&id).is_some_and(|good| good.contains(&holder));
        let was_good = was_good || was_good_at_move && is_spoiled_below;
        require!(Saving, is_good || was_good, "{store} freed {id}, though {holder} had no good copy");
    }
}

/// The store's host, if a fault has damaged what a delta rests on, and the store took the delta for sound once all ranks
/// were done. That excuses only a fault which came after that moment.
fn host_with_inherited_loss(record: &Record, store: NodeId, id: ExtentId) -> Option<String> {
    let machine = machine_of(store).filter(|_| record.listed_since_close.contains(&(id, store)))?;
    let intact = copies::intact(machine);
    let excuses = |time: &Time| *time >= record.closed[&id.publish];
    let is_hit = |ancestor| {
        let loss = record.losses.get(&(ancestor, store)).map(|loss| loss.time);
        !intact.contains(&ancestor) && loss.iter().chain(record.spoiled.get(&(ancestor, store))).any(excuses)
    };
    // A freed file of the same extent that was still on the disk has kept the fault from being counted as a loss.
    let was_hidden = !record.losses.contains_key(&(id, store)) && is_hit(id);
    let is_excused = was_hidden || copies::ancestors(machine, id).into_iter().any(is_hit);
    is_excused.then(|| world().machines[machine].host.clone())
}

/// The log says that the version is saved, so each holder has a whole chain, on a host of its own.
/// A copy may be missing only if it went after all ranks were done: that is the one crash to survive.
pub(super) fn saved(version: &Version) {
    let (world, publish, durability) = (world(), version.info.publish, version.info.durability);
    let record = world.judge.saving.borrow();
    for (index, placed) in (0..).zip(&*version.extents) {
        let id = ExtentId { publish, index };
        let is_right =
            |replica: &Replica| replica.digest == placed.digest && replica.durability >= durability;
        let host = |holder: &NodeId| {
            let loss = record.losses.get(&(id, *holder));
            // A store reads a delta back before the commit, but not a whole extent that it has just written.
            let is_whole = || machine_of(*holder).is_none_or(|it| copies::ancestors(it, id).is_empty());
            let when = |loss: &Loss| if is_whole() { loss.unnoticed_at } else { loss.time };
            let late = loss.filter(|loss| when(loss) >= record.closed[&publish] && is_right(&loss.replica));
            host_with(*holder, id, is_right)
                .or_else(|| late.map(|loss| loss.host.clone()))
                .or_else(|| host_with_inherited_loss(&record, *holder, id))
                .or_else(|| record.excused_on_old_disks.get(&(id, *holder)).cloned())
        };
        let hosts: BTreeSet<_> = placed.holders.iter().filter_map(host).collect();
        require!(
            Saving,
            hosts.len() >= placed.holders.len().max(2),
            "{id} was saved with copies on {hosts:?} only"
        );
    }
}

/// The holders of a revert's extents have their copies, unless a fault has hit the chain `since` the revert was asked for.
pub(super) fn reverted(version: &Version, since: Time) {
    let (world, publish, durability) = (world(), version.info.publish, version.info.durability);
    let record = world.judge.saving.borrow();
    require!(Saving, version.info.state == VersionState::Saved, "a revert to {publish:?} isn't saved");
    for (index, placed) in (0..).zip(version.extents.iter()) {
        let id = ExtentId { publish, index };
        let is_right =
            |replica: &Replica| replica.digest == placed.digest && replica.durability >= durability;
        let has_it = |holder: &NodeId| {
            let losses = record.losses.iter().map(|(copy, loss)| (copy, loss.time));
            let mut hits = losses.chain(record.spoiled.iter().map(|(copy, hit)| (copy, *hit)));
            host_with(*holder, id, is_right).is_some()
                || hits.any(|((file, at), time)| {
                    at == holder && file.index == index && *file <= id && time >= since
                })
        };
        require!(Saving, placed.holders.iter().all(has_it), "{id} was reverted to with under two copies");
    }
}

pub(super) fn acknowledged(model: &str, number: u64) {
    let state = super::committed(model, number).map(|version| version.info.state);
    require!(
        Saving,
        state == Some(VersionState::Saved),
        "version {number} was acknowledged, and is {state:?}"
    );
}

pub(super) fn numbered(model: &str, number: u64, publish: PublishId) {
    let committed = super::committed(model, number).map(|version| version.info.publish);
    require!(Saving, committed == Some(publish), "{publish:?} was said to be {number}: {committed:?}");
}

pub(super) fn saved_extents(catalog: &Catalog) -> impl Iterator<Item = (ExtentId, &Placed)> {
    catalog.extents().filter(|(id, _)| state(catalog, *id) == Some(VersionState::Saved))
}

pub(super) fn check_survival() {
    let world = world();
    let (log, record) = (world.log.borrow(), world.judge.saving.borrow());
    let unsaved = super::versions(&log.catalog).filter(|(_, it)| it.info.state == VersionState::Committed);
    unsaved.for_each(|(_, version)| window::check_survival(version));
    for (id, placed) in saved_extents(&log.catalog) {
        let has_moved_since_a_double_fault = || {
            let hit = record.outlived_by_a_holder.get(&id);
            hit.is_some_and(|hit| record.moved.iter().any(|((moved, _), when)| *moved == id && when >= hit))
        };
        let survives = || {
            !good_hosts(id, placed).is_empty()
                || survives_without_header(id, placed)
                || survives_split(id, placed)
                || has_moved_since_a_double_fault() && is_recoverable(id, placed)
        };
        require!(Saving, is_excused(id.publish) || survives(), "{id} has no good copy left");
    }
}
