//! Letting a store drain only if enough other hosts can take its extents.
//!
//! The catalog doesn't know who is up, and the last heartbeat may be from a process that has since been killed. So a store
//! counts only once it has spoken after the drain was asked for.

use std::collections::{BTreeMap, BTreeSet};

use reshard_base::{Error, NodeId, Result, timing::NODE_DEAD_AFTER};

use super::{Call, Pending, Step, nodes::Nodes, room::room_of};
use reshard_catalog::{Catalog, Command, Version};
use reshard_wire::{
    Durability, ExtentId, Time,
    change::{Change, RequestId},
    sizing::max_file_bytes,
};

#[derive(Debug)]
struct Drain {
    call: Call,
    request: RequestId,
    store: NodeId,
    asked: Time,
}

#[derive(Debug, Default)]
pub(super) struct Drains {
    waiting: Vec<Drain>,
}

impl Drains {
    pub fn begin(&mut self, step: &mut Step, nodes: &Nodes, call: Call, request: RequestId, store: NodeId) {
        self.waiting.push(Drain { call, request, store, asked: step.now });
        self.settle(step, nodes);
    }

    pub fn hangup(&mut self, call: Call) {
        self.waiting.retain(|drain| drain.call != call);
    }

    pub fn settle(&mut self, step: &mut Step, nodes: &Nodes) {
        self.waiting.retain(|drain| {
            // Drains take turns, since each of two could count on the other's store.
            if step.outbox.pending.values().any(|pending| matches!(pending, Pending::Drain(_))) {
                return true;
            }
            let Drain { call, request, store, .. } = *drain;
            let change = Change::DrainSpare(store);
            match drain.verdict(step, nodes) {
                None => return true,
                Some(Ok(())) => step.propose(Pending::Drain(call), Command::Change { request, change }),
                Some(Err(error)) => step.reply(call, Err(error)),
            }
            false
        });
    }
}

impl Drain {
    /// Whether it may go to the catalog, once that is known. The error is transient while a silent store may only be restarting.
    fn verdict(&self, step: &Step, nodes: &Nodes) -> Option<Result<()>> {
        let (id, stores) = (self.store, &step.catalog.stores);
        let copies = step.catalog.most_copies();
        let others = || stores.iter().filter(|(other, store)| **other != id && !store.draining);
        // The first store that fails the test, unless those that pass it are enough.
        let missed = |counts: &dyn Fn(NodeId) -> bool| {
            let hosts = others().filter(|(other, _)| counts(**other)).map(|(_, store)| &store.host);
            let is_needed = BTreeSet::from_iter(hosts).len() < copies.count();
            others().map(|(other, _)| *other).find(|other| is_needed && !counts(*other))
        };
        let takes_extents = stores.get(&id).is_some_and(|store| !store.draining) && !nodes.is_lost(step, id);
        // The catalog itself refuses a drain for which too few stores are registered.
        if !takes_extents || step.catalog.open_hosts(Some(id)) < copies.count() {
            return Some(Ok(()));
        }
        let explain = |other, state| {
            format!(
                "store {other} {state}, so without node {id} fewer than {} hosts would take extents; start it or add a \
                 store first",
                copies.word()
            )
        };
        if let Some(lost) = missed(&|other| !nodes.is_lost(step, other)) {
            return Some(Err(Error::conflict(explain(lost, "is down"))));
        }
        let Some(silent) = missed(&|other| nodes.has_stored_since(step, other, self.asked)) else {
            return Some(check_room(step, nodes, id));
        };
        (step.now > self.asked + NODE_DEAD_AFTER)
            .then(|| Err(Error::unavailable(explain(silent, "doesn't answer"))))
    }
}

/// The room that a store needs to take this extent from one that drains. It may be taking another at the same time.
pub(super) fn min_room_bytes(catalog: &Catalog, extent: ExtentId) -> u64 {
    let Some(version) = catalog.version_of(extent.publish) else { return 0 };
    let extent_bytes = version.info.bytes / version.extents.len() as u64;
    match publishes_bytes(catalog, version.info.durability, None) {
        0 => 0,
        spared => spared.saturating_add(max_file_bytes(2 * extent_bytes, 2)),
    }
}

/// The room that a drain's copies leave on each store: its share of one version of each open writer, of the size of the last.
fn publishes_bytes(catalog: &Catalog, durability: Durability, without: Option<NodeId>) -> u64 {
    let open = catalog.groups.values().filter(|group| group.ended.is_none()).map(|group| &group.sealed);
    let bytes =
        open.filter(|group| catalog.models[&group.model].settings.durability == durability).map(|group| {
            let model = &catalog.models[&group.model];
            let newest =
                model.visible().rfind(|it| it.info.reverted_to.is_none() && it.info.layout == group.layout);
            let bytes = newest.and_then(|version| version.info.stored_bytes()).unwrap_or(group.bytes);
            bytes.saturating_mul(model.settings.copies.count() as u64)
        });
    let stores = catalog.stores.iter().filter(|(id, store)| Some(**id) != without && !store.draining);
    bytes.fold(0, u64::saturating_add) / stores.count().max(1) as u64
}

/// About what the versions that are only in memory take on a store.
fn memory_bytes(catalog: &Catalog, id: NodeId) -> u64 {
    let versions = catalog.models.values().flat_map(|model| model.versions.values());
    let share = |Version { info, extents, .. }: &Version| {
        let held = extents.iter().filter(|placed| placed.holders.contains(&id)).count();
        info.stored_bytes().unwrap_or(0) / extents.len().max(1) as u64 * held as u64
    };
    versions
        .filter(|it| it.info.durability == Durability::Memory && it.info.reverted_to.is_none())
        .map(share)
        .sum()
}

/// Refuses a drain that could never end. A store that doesn't say how much it has may have any amount.
fn check_room(step: &Step, nodes: &Nodes, id: NodeId) -> Result<()> {
    let catalog = step.catalog;
    let all_holders = catalog.extents().map(|(_, placed)| placed.holders).filter(|it| it.contains(&id));
    let all_holders = BTreeMap::from_iter(all_holders.map(|it| (it.to_vec(), it)));
    let takes_any = |other: NodeId| {
        all_holders
            .values()
            .any(|it| catalog.can_move(*it, id, other) && !catalog.gives_up_a_rack(*it, id, other))
    };
    let others = catalog.stores.iter().filter(|(other, it)| {
        **other != id && !it.draining && !nodes.is_lost(step, **other) && takes_any(**other)
    });
    let disk_bytes = nodes.standing(step, id).map_or(0, |it| it.capacity_bytes.saturating_sub(it.room_bytes));
    for (durability, needed) in
        [(Durability::Disk, disk_bytes), (Durability::Memory, memory_bytes(catalog, id))]
    {
        let spared = publishes_bytes(catalog, durability, Some(id));
        let rooms =
            others.clone().map(|(other, _)| room_of(step, nodes, *other, durability).saturating_sub(spared));
        let room = rooms.fold(0, u64::saturating_add);
        if room < needed && !all_holders.is_empty() {
            return Err(Error::conflict(format!(
                "node {id} holds {needed} bytes, and the stores on hosts and in racks without the other copies have room for \
                 {room} beside the open writers' next versions; add a store there, or `unpin` or `rm` versions first"
            )));
        }
    }
    Ok(())
}
