//! Promise 1, judged by looking at the disks.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshard_base::NodeId;
use reshard_proto::{
    Durability, ExtentId, Placed, PublishId, Time,
    catalog::{Catalog, Command, Version},
};

use super::copies::{self, Replica};
use crate::world::{note, now, world};

/// Losses that are closer together count as a double failure: repair may be counting on the first copy.
const BETWEEN_LOSSES: Duration = Duration::from_secs(12);

struct Loss {
    time: Time,
    host: String,
    replica: Replica,
    /// When its store last listed it as sound all the same, having had no reason to read it.
    unnoticed_at: Time,
}

#[derive(Default)]
pub(super) struct Record {
    losses: BTreeMap<(ExtentId, NodeId), Loss>,
    /// The extents of which a fault has damaged or taken a file, those that are only ancestors included.
    spoiled: BTreeSet<(ExtentId, NodeId)>,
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
    let world = world();
    let (disk, host) = (&world.machines[machine].disk, &world.machines[machine].host);
    let (store, before) = (disk.borrow().id, copies::replicas(machine));
    let files_before = copies::sound_files(machine);
    fault();
    let files_after = copies::sound_files(machine);
    let spoiled = files_before.iter().filter(|(id, count)| files_after.get(id) < Some(count));
    world.judge.saving.borrow_mut().spoiled.extend(spoiled.map(|(id, _)| (*id, store)));
    let after = copies::replicas(machine);
    let lost = before.iter().filter(|(id, replica)| after.get(id) != Some(replica));
    for (&id, &replica) in lost {
        let loss = Loss { time: now(), host: host.clone(), replica, unnoticed_at: now() };
        world.judge.saving.borrow_mut().losses.insert((id, store), loss);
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
        if machine_of(*store).is_some_and(is_listed) {
            loss.unnoticed_at = now();
        }
    }
}

/// A running store has begun to list an extent as sound. A redo or a repair can bring that about after all ranks were done.
pub(super) fn became_sound(machine: usize, id: ExtentId) {
    let world = world();
    let record = &mut *world.judge.saving.borrow_mut();
    if record.closed.contains_key(&id.publish) {
        record.listed_since_close.insert((id, world.machines[machine].disk.borrow().id));
    }
}

/// What was only in memory isn't promised to survive a loss of all power.
pub fn excuse_memory() {
    let world = world();
    let record = &mut *world.judge.saving.borrow_mut();
    let in_memory = record.losses.iter().filter(|(_, loss)| loss.replica.durability == Durability::Memory);
    record.excused.extend(in_memory.map(|((extent, _), _)| extent.publish));
}

/// Whether one more store may lose its copies. If that is only because of `reckless`, all bets are off.
pub fn allow_loss(reckless: bool) -> bool {
    let world = world();
    let (log, mut record) = (world.log.borrow(), world.judge.saving.borrow_mut());
    let is_history = |((extent, _), loss): (&(ExtentId, _), &Loss)| {
        now() > loss.time + BETWEEN_LOSSES && log.catalog.outcome(extent.publish) != Ok(None)
    };
    let single = record.losses.iter().all(is_history)
        && log.catalog.extents().all(|(id, placed)| good_hosts(id, placed).len() == 2);
    record.all_excused |= reckless && !single;
    single || reckless
}

fn machine_of(store: NodeId) -> Option<usize> {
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
    (0..world().store_count()).any(has) || survives_without_header(id, placed)
}

fn survives_without_header(id: ExtentId, placed: &Placed) -> bool {
    (0..world().store_count()).any(|machine| copies::has_without_header(machine, id, placed.digest))
}

fn placed(catalog: &Catalog, id: ExtentId) -> Option<&Placed> {
    Some(&catalog.version_of(id.publish)?.extents[id.index as usize])
}

fn holders(catalog: &Catalog, id: ExtentId) -> Option<[NodeId; 2]> {
    placed(catalog, id).map(|placed| placed.holders)
}

pub(super) fn applied(before: &Catalog, command: &Command, after: &Catalog) {
    if let Command::Move { extent, from, .. } = *command
        && holders(before, extent) != holders(after, extent)
    {
        world().judge.saving.borrow_mut().moved.insert((extent, from), now());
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
        require!(Saving, is_good || was_good, "{store} freed {id}, though {holder} had no good copy");
    }
}

/// The store's host, if a fault has damaged what a delta rests on, and the store took the delta for sound once all ranks
/// were done.
fn host_with_inherited_loss(record: &Record, store: NodeId, id: ExtentId) -> Option<String> {
    let machine = machine_of(store).filter(|_| record.listed_since_close.contains(&(id, store)))?;
    let intact = copies::intact(machine);
    let is_spoiled = |ancestor| record.spoiled.contains(&(ancestor, store)) && !intact.contains(&ancestor);
    let is_hit = |ancestor| record.losses.contains_key(&(ancestor, store)) || is_spoiled(ancestor);
    copies::ancestors(machine, id).into_iter().any(is_hit).then(|| world().machines[machine].host.clone())
}

/// A copy may be missing only if it went after all ranks were done: that is the one crash to survive.
pub(super) fn committed(version: &Version, asked: Durability) {
    let (world, publish, durability) = (world(), version.info.publish, version.info.durability);
    let record = world.judge.saving.borrow();
    require!(Saving, durability >= asked, "{publish:?} is less durable than its model asks");
    for (index, placed) in (0..).zip(&version.extents) {
        let id = ExtentId { publish, index };
        let is_right =
            |replica: &Replica| replica.digest == placed.digest && replica.durability >= durability;
        let host = |holder: &NodeId| {
            let loss = record.losses.get(&(id, *holder));
            let late =
                loss.filter(|loss| loss.unnoticed_at >= record.closed[&publish] && is_right(&loss.replica));
            host_with(*holder, id, is_right)
                .or_else(|| late.map(|loss| loss.host.clone()))
                .or_else(|| host_with_inherited_loss(&record, *holder, id))
        };
        let hosts: BTreeSet<_> = placed.holders.iter().filter_map(host).collect();
        require!(Saving, hosts.len() == 2, "{id} was committed with copies on {hosts:?} only");
    }
}

pub(super) fn acknowledged(model: &str, number: u64, publish: PublishId) {
    let committed = super::committed(model, number).map(|version| version.info.publish);
    require!(Saving, committed == Some(publish), "{publish:?} was acknowledged as {number}: {committed:?}");
}

pub(super) fn check_survival() {
    let world = world();
    let (log, record) = (world.log.borrow(), world.judge.saving.borrow());
    for (id, placed) in log.catalog.extents() {
        let excused = record.all_excused || record.excused.contains(&id.publish);
        let survives = || !good_hosts(id, placed).is_empty() || survives_without_header(id, placed);
        require!(Saving, excused || survives(), "{id} has no good copy left");
    }
}
