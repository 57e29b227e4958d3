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

use crate::{
    store::Copy,
    world::{now, world},
};

/// Losses that are closer together count as a double failure: repair may be counting on the first copy.
const BETWEEN_LOSSES: Duration = Duration::from_secs(12);

struct Loss {
    time: Time,
    host: String,
    durability: Durability,
}

#[derive(Default)]
pub(super) struct Record {
    losses: BTreeMap<(ExtentId, NodeId), Loss>,
    /// When the last rank first said that it was done.
    closed: BTreeMap<PublishId, Time>,
    /// Publishes that have met more failures than they are promised to survive.
    excused: BTreeSet<PublishId>,
    all_excused: bool,
    /// When each copy that repair has moved last left its manifest.
    moved: BTreeMap<(ExtentId, NodeId), Time>,
}

/// A fault took this copy.
pub fn copy_lost(machine: usize, copy: &Copy) {
    let world = world();
    let machine = &world.machines[machine];
    let loss = Loss { time: now(), host: machine.host.clone(), durability: copy.durability };
    world.judge.saving.borrow_mut().losses.insert((copy.seal.id, machine.disk.borrow().id), loss);
}

pub fn rank_closes(publish: PublishId) {
    world().judge.saving.borrow_mut().closed.insert(publish, now());
}

/// What was only in memory isn't promised to survive a loss of all power.
pub fn excuse_memory() {
    let world = world();
    let record = &mut *world.judge.saving.borrow_mut();
    let in_memory = record.losses.iter().filter(|(_, loss)| loss.durability == Durability::Memory);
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

/// The host of `holder`, if its copy passes the test.
fn host_with(holder: NodeId, id: ExtentId, test: impl Fn(&Copy) -> bool) -> Option<String> {
    let world = world();
    let machine = world.machines.iter().find(|machine| machine.disk.borrow().id == holder)?;
    machine.disk.borrow().copies.get(&id).is_some_and(test).then(|| machine.host.clone())
}

/// The hosts on which a holder in the manifest has the right bytes.
pub fn good_hosts(id: ExtentId, placed: &Placed) -> BTreeSet<String> {
    let is_good = |copy: &Copy| copy.digest == placed.digest && copy.is_intact();
    placed.holders.iter().filter_map(|holder| host_with(*holder, id, is_good)).collect()
}

/// Whether any store has the right bytes, if only in a file without a header or in a copy that has moved.
pub fn is_recoverable(placed: &Placed) -> bool {
    world().machines.iter().any(|machine| {
        let disk = machine.disk.borrow();
        disk.copies
            .values()
            .chain(&disk.nameless)
            .any(|copy| copy.digest == placed.digest && copy.is_intact())
    })
}

fn survives_without_header(placed: &Placed) -> bool {
    let is_good = |copy: &Copy| copy.digest == placed.digest && copy.is_intact();
    world().machines.iter().any(|machine| machine.disk.borrow().nameless.iter().any(is_good))
}

fn holders(catalog: &Catalog, id: ExtentId) -> Option<[NodeId; 2]> {
    Some(catalog.version_of(id.publish)?.extents[id.index as usize].holders)
}

pub(super) fn applied(before: &Catalog, command: &Command, after: &Catalog) {
    if let Command::Move { extent, from, .. } = *command
        && holders(before, extent) != holders(after, extent)
    {
        world().judge.saving.borrow_mut().moved.insert((extent, from), now());
    }
}

/// A store frees a copy of a version that lives on. Each holder must have had a good one since the copy moved.
pub fn discarded(store: NodeId, id: ExtentId) {
    let world = world();
    let (log, record) = (world.log.borrow(), world.judge.saving.borrow());
    let Some(holders) = holders(&log.catalog, id) else { return };
    require!(Saving, !holders.contains(&store), "{store} freed {id}, which it holds");
    let moved = record.moved.get(&(id, store)).copied().unwrap_or_default();
    for holder in holders {
        let is_good = host_with(holder, id, Copy::is_intact).is_some();
        let was_good = record.losses.get(&(id, holder)).is_some_and(|loss| loss.time >= moved);
        require!(Saving, is_good || was_good, "{store} freed {id}, though {holder} had no good copy");
    }
}

/// A copy may be missing only if it went after all ranks were done: that is the one crash to survive.
pub(super) fn committed(version: &Version, asked: Durability) {
    let (world, publish, durability) = (world(), version.info.publish, version.info.durability);
    let record = world.judge.saving.borrow();
    require!(Saving, durability >= asked, "{publish:?} is less durable than its model asks");
    for (index, placed) in (0..).zip(&version.extents) {
        let id = ExtentId { publish, index };
        let host = |holder: &NodeId| {
            let loss = record.losses.get(&(id, *holder));
            let late =
                loss.filter(|loss| loss.time >= record.closed[&publish] && loss.durability >= durability);
            host_with(*holder, id, |copy| copy.digest == placed.digest && copy.durability >= durability)
                .or(late.map(|loss| loss.host.clone()))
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
        let survives = !good_hosts(id, placed).is_empty() || survives_without_header(placed);
        require!(Saving, excused || survives, "{id} has no good copy left");
    }
}
