//! Bringing every extent back to two copies, and emptying stores that are drained.
//!
//! A manifest changes only after the new copy is safe, so repair never lowers the number of copies.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshard_base::{ErrorKind, NodeId, Result};

use super::{Action, Pending, Step, nodes::Nodes};
use crate::{
    ExtentId, Located, Peer, Time,
    catalog::{Change, Command},
};

/// How often manifests are compared with the stores' inventories.
const SCAN_EVERY: Duration = Duration::from_secs(1);
/// The most copies that one store makes at a time.
const COPIES_PER_STORE: usize = 2;
/// How long a store, or an extent, rests after a copy has failed.
const REST_AFTER_FAILURE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug)]
struct Job {
    from: NodeId,
    to: NodeId,
}

#[derive(Debug, Default)]
pub(super) struct Repair {
    next_scan: Time,
    /// Copies that the last scan missed. An inventory trails a commit, so one miss means nothing.
    missed: BTreeSet<(ExtentId, NodeId)>,
    /// For each extent, a holder whose copy must be made again.
    wanted: BTreeMap<ExtentId, NodeId>,
    running: BTreeMap<ExtentId, Job>,
    resting_stores: BTreeMap<NodeId, Time>,
    resting_extents: BTreeMap<ExtentId, Time>,
    /// Extents by store, to pick the emptiest.
    load: BTreeMap<NodeId, usize>,
}

impl Repair {
    pub fn running(&self) -> usize {
        self.running.len()
    }

    pub fn tick(&mut self, step: &mut Step, nodes: &Nodes) {
        if step.now >= self.next_scan {
            self.next_scan = step.now + SCAN_EVERY;
            self.scan(step, nodes);
            self.start_copies(step, nodes);
        }
    }

    fn scan(&mut self, step: &mut Step, nodes: &Nodes) {
        let catalog = step.catalog;
        self.resting_stores.retain(|_, until| *until > step.now);
        self.resting_extents.retain(|_, until| *until > step.now);
        let lost: BTreeSet<_> = catalog.stores.keys().filter(|id| nodes.is_lost(step, **id)).collect();
        let missed_before = std::mem::take(&mut self.missed);
        (self.wanted, self.load) = Default::default();
        for (extent, placed) in catalog.extents() {
            // A store can come back on the host of the other copy.
            if !catalog.are_apart(placed.holders) {
                self.wanted.insert(extent, placed.holders[1]);
            }
            for holder in placed.holders {
                *self.load.entry(holder).or_default() += 1;
                let missed = nodes.lacks(holder, extent) && self.missed.insert((extent, holder));
                if lost.contains(&holder) || (missed && missed_before.contains(&(extent, holder))) {
                    self.wanted.insert(extent, holder);
                } else if catalog.stores.get(&holder).is_some_and(|store| store.draining) {
                    self.wanted.entry(extent).or_insert(holder);
                }
            }
        }
        let emptied =
            lost.into_iter().filter(|id| !self.load.contains_key(id) && nodes.is_replaced(step, **id));
        for id in emptied.collect::<Vec<_>>() {
            let request = id.0 ^ step.unix_ms;
            let removal = Command::Change { request, change: Change::RemoveNode(*id) };
            step.propose(Pending::RemoveNode(*id, None), removal);
        }
    }

    fn start_copies(&mut self, step: &mut Step, nodes: &Nodes) {
        let catalog = step.catalog;
        let busy = |id: &NodeId| self.running.values().filter(|job| job.to == *id).count();
        let usable = catalog.stores.iter().filter(|(id, store)| {
            !store.draining && nodes.is_storing(step, **id) && !self.resting_stores.contains_key(id)
        });
        let mut room: BTreeMap<NodeId, usize> =
            usable.map(|(id, _)| (*id, COPIES_PER_STORE - busy(id))).collect();
        let mut wanted = std::mem::take(&mut self.wanted);
        wanted.retain(|&extent, &mut from| {
            let idle = !self.running.contains_key(&extent) && !self.resting_extents.contains_key(&extent);
            !(idle && self.start_copy(step, nodes, &mut room, extent, from).is_some())
        });
        self.wanted = wanted;
    }

    fn start_copy(
        &mut self,
        step: &mut Step,
        nodes: &Nodes,
        room: &mut BTreeMap<NodeId, usize>,
        extent: ExtentId,
        from: NodeId,
    ) -> Option<()> {
        let catalog = step.catalog;
        let version = catalog.version_of(extent.publish)?;
        let placed = version.extents[extent.index as usize];
        let kept = placed.holders[1 - placed.holders.iter().position(|holder| *holder == from)?];
        // A holder that runs gets its own copy back. Otherwise the emptiest store takes its place.
        let to = match room.get(&from).filter(|_| catalog.are_apart(placed.holders)) {
            Some(free) => (*free > 0).then_some(from)?,
            None => {
                let open = room.iter().filter(|(id, free)| **free > 0 && catalog.are_apart([kept, **id]));
                *open.map(|(id, _)| id).min_by_key(|id| self.load.get(id))?
            }
        };
        placed.holders.iter().find(|holder| nodes.serves(step, **holder, extent))?;
        *room.get_mut(&to)? -= 1;
        *self.load.entry(to).or_default() += 1;
        self.running.insert(extent, Job { from, to });
        let store = Peer { id: to, address: catalog.address(to) };
        let holders = [kept, from].map(|holder| catalog.address(holder));
        let located = Located { index: extent.index, digest: placed.digest, holders };
        let (publish, durability) = (extent.publish, version.info.durability);
        step.start(Pending::Repair(extent), |ticket| Action::Repair {
            ticket,
            store,
            publish,
            extent: located,
            durability,
        });
        Some(())
    }

    pub fn copied(&mut self, step: &mut Step, nodes: &Nodes, extent: ExtentId, result: Result<()>) {
        let Job { from, to } = self.running[&extent];
        let until = step.now + REST_AFTER_FAILURE;
        match result {
            Ok(()) if from != to => {
                return step.propose(Pending::Move(extent), Command::Move { extent, from, to });
            }
            Ok(()) => self.missed.retain(|missed| *missed != (extent, from)),
            // The sources had no good copy, which isn't the store's fault.
            Err(error) if error.kind == ErrorKind::NotFound => _ = self.resting_extents.insert(extent, until),
            Err(_) => _ = self.resting_stores.insert(to, until),
        }
        self.finished(step, nodes, extent);
    }

    pub fn finished(&mut self, step: &mut Step, nodes: &Nodes, extent: ExtentId) {
        self.running.remove(&extent);
        self.wanted.remove(&extent);
        self.start_copies(step, nodes);
    }
}
