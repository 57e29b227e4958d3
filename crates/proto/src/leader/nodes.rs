//! Who is alive, what each store has, and who shares a demand.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshard_base::{
    Error, Hash, NodeId, Result,
    timing::{COHORTS_SETTLE, INVENTORY_TRAILS, NODE_DEAD_AFTER, STORE_LOST_AFTER},
};

use super::{Pending, Step, cohorts::Cohorts};
use crate::{
    ExtentId, Inventory, Peer, PublishId, Time, Usage, WholeRead,
    catalog::{Change, Command},
    message::{Cohort, Guidance, Heartbeat},
    placement::{StoreEntry, Stores},
};

/// A store is asked for its inventory again after this long. It sends each change only once, and that heartbeat
/// may be overtaken by an older one, or reach a deposed leader.
const INVENTORY_LASTS: Duration = Duration::from_secs(15);
/// A node that is silent for this long is forgotten.
const FORGET_AFTER: Duration = Duration::from_secs(120);

/// What a store has of an extent, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Has {
    Sound,
    Damaged,
    /// Files without a header, of which one may be the extent.
    Nameless,
}

/// A store that repair may get some of an extent from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Source {
    pub store: NodeId,
    pub has: Has,
}

#[derive(Debug, Default)]
pub(super) struct Node {
    pub address: String,
    pub host: String,
    pub version: String,
    pub usage: Usage,
    pub unready: bool,
    pub scrub_overdue: bool,
    pub whole_reads: Vec<WholeRead>,
    /// Whether it runs as a store now. A store's folder may be started again without `--store`.
    pub store: bool,
    heard: Time,
    heard_as_store: Option<Time>,
    inventory: Option<Inventory>,
    inventory_heard: Time,
    cohorts: BTreeSet<Hash>,
    registering: bool,
}

#[derive(Debug)]
pub(super) struct Nodes {
    pub heard: BTreeMap<NodeId, Node>,
    started: Time,
    /// When the last few commits were applied.
    committed: BTreeMap<PublishId, Time>,
    cohorts: Cohorts,
}

impl Nodes {
    pub fn new(now: Time) -> Self {
        Self { heard: BTreeMap::new(), started: now, committed: BTreeMap::new(), cohorts: Cohorts::default() }
    }

    pub fn heartbeat(&mut self, step: &mut Step, beat: Heartbeat) -> Result<Guidance> {
        let catalog = step.catalog;
        let node = self.heard.entry(beat.peer.id).or_default();
        let cohorts: BTreeSet<Hash> = beat.cohorts.keys().copied().collect();
        if node.cohorts != cohorts || node.address != beat.peer.address {
            node.cohorts.union(&cohorts).for_each(|key| self.cohorts.forget(key));
        }
        (node.address, node.host) = (beat.peer.address.clone(), beat.host.clone());
        (node.heard, node.usage, node.cohorts) = (step.now, beat.usage, cohorts);
        (node.unready, node.store) = (beat.condition.unready, beat.store);
        node.version = beat.condition.version;
        node.scrub_overdue = beat.condition.scrub_overdue;
        node.whole_reads.clone_from(&beat.condition.whole_reads);
        if beat.store {
            node.heard_as_store = Some(step.now);
        }
        if beat.inventory.is_some() {
            (node.inventory, node.inventory_heard) = (beat.inventory, step.now);
        }
        let outdated = node.inventory.is_none() || step.now > node.inventory_heard + INVENTORY_LASTS;

        let registered = catalog.stores.get(&beat.peer.id);
        let current =
            registered.is_some_and(|store| store.address == node.address && store.host == node.host);
        if beat.store && !current && !std::mem::replace(&mut node.registering, true) {
            step.propose(
                Pending::Register(beat.peer.id),
                Command::RegisterStore { peer: beat.peer.clone(), host: beat.host },
            );
        }
        let publishes = node.inventory.as_ref().map(Inventory::publishes).unwrap_or_default();
        let is_open = |group: &u64| catalog.groups.get(group).is_some_and(|group| group.ended.is_none());
        Ok(Guidance {
            send_inventory: beat.store && outdated,
            free: publishes.iter().copied().filter(|publish| catalog.is_dead(*publish)).collect(),
            surplus: Default::default(),
            open_groups: publishes.iter().map(|publish| publish.group).filter(is_open).collect(),
            cohorts: self.changed_cohorts(step, beat.peer.id, beat.cohorts),
            revoked: (catalog.revoked.len() > beat.revoked).then(|| catalog.revoked.clone()),
        })
    }

    fn changed_cohorts(
        &mut self,
        step: &Step,
        id: NodeId,
        known: BTreeMap<Hash, Option<u64>>,
    ) -> BTreeMap<Hash, Cohort> {
        let settled = step.now > self.started + COHORTS_SETTLE;
        let mut changed = BTreeMap::new();
        for (key, epoch) in known.into_iter().filter(|(_, epoch)| settled || epoch.is_none()) {
            let hosts = self.heard.values().map(|node| (node.address.as_str(), &node.cohorts));
            let cohort = self.cohorts.list(key, &self.heard[&id].address, hosts, step.catalog.stores.len());
            if epoch != Some(cohort.epoch) {
                changed.insert(key, cohort.clone());
            }
        }
        changed
    }

    pub fn registered(&mut self, id: NodeId) {
        self.heard.entry(id).and_modify(|node| node.registering = false);
    }

    pub fn forget(&mut self, id: NodeId) {
        self.heard.remove(&id).iter().flat_map(|node| &node.cohorts).for_each(|key| self.cohorts.forget(key));
    }

    pub fn note_commit(&mut self, step: &Step, publish: PublishId) {
        self.committed.insert(publish, step.now);
    }

    pub fn tick(&mut self, step: &Step) {
        self.committed.retain(|_, when| step.now <= *when + INVENTORY_TRAILS);
        for node in self.heard.values_mut().filter(|node| step.now > node.heard + NODE_DEAD_AFTER) {
            for key in std::mem::take(&mut node.cohorts) {
                self.cohorts.forget(&key);
            }
        }
        self.heard.retain(|_, node| step.now <= node.heard + FORGET_AFTER);
    }

    /// A running store would register again at once.
    pub fn check_change(&self, step: &Step, change: &Change) -> Result<()> {
        match change {
            Change::RemoveNode(id) if self.is_storing(step, *id) => {
                Err(Error::conflict(format!("store {id} was running a moment ago; stop it, then try again")))
            }
            _ => Ok(()),
        }
    }

    /// How long this leader hasn't heard from the node as a store.
    fn silence(&self, step: &Step, id: NodeId) -> Duration {
        let heard = self.heard.get(&id).and_then(|node| node.heard_as_store);
        step.now.saturating_sub(heard.unwrap_or(self.started))
    }

    /// Whether this leader has heard from the node lately.
    pub fn is_alive(&self, step: &Step, id: NodeId) -> bool {
        self.heard.get(&id).is_some_and(|node| step.now <= node.heard + NODE_DEAD_AFTER)
    }

    /// Whether the node is alive, and runs as a store.
    pub fn is_storing(&self, step: &Step, id: NodeId) -> bool {
        self.is_alive(step, id) && self.heard[&id].store
    }

    /// Whether another store has taken this silent one's address, as after a wipe.
    pub fn is_replaced(&self, step: &Step, id: NodeId) -> bool {
        let stores = &step.catalog.stores;
        let successor = |address: &str| {
            stores.iter().any(|(other, store)| store.address == address && self.is_storing(step, *other))
        };
        self.silence(step, id) > NODE_DEAD_AFTER
            && stores.get(&id).is_some_and(|store| successor(&store.address))
    }

    /// Whether to give up on the store's copies.
    pub fn is_lost(&self, step: &Step, id: NodeId) -> bool {
        self.silence(step, id) > STORE_LOST_AFTER || self.is_replaced(step, id)
    }

    /// Whether the store's last inventory is without this extent.
    pub fn lacks(&self, id: NodeId, extent: ExtentId) -> bool {
        let inventory = self.heard.get(&id).and_then(|node| node.inventory.as_ref());
        inventory
            .filter(|_| !self.committed.contains_key(&extent.publish))
            .is_some_and(|has| !has.sound.contains(extent))
    }

    /// Whether this copy can be read now.
    pub fn serves(&self, step: &Step, id: NodeId, extent: ExtentId) -> bool {
        self.is_storing(step, id) && !self.lacks(id, extent)
    }

    /// The last inventory of a store that runs.
    pub fn inventory(&self, step: &Step, id: NodeId) -> Option<&Inventory> {
        self.heard.get(&id).filter(|_| self.is_storing(step, id))?.inventory.as_ref()
    }

    /// Whether this leader knows all that is left of an extent with these holders. A holder that is silent here may
    /// still be running with a damaged copy, so only its successor's word settles that.
    pub fn have_all_reported(&self, step: &Step, holders: [NodeId; 2]) -> bool {
        let is_gone =
            |id| if holders.contains(&id) { self.is_replaced(step, id) } else { self.is_lost(step, id) };
        step.catalog.stores.keys().all(|id| self.inventory(step, *id).is_some() || is_gone(*id))
    }

    /// The running stores that may have some of an extent, best first. A copy that has moved away counts too.
    pub fn sources(&self, step: &Step, extent: ExtentId, holders: [NodeId; 2]) -> Vec<Source> {
        let others = step.catalog.stores.keys().copied().filter(|id| !holders.contains(id));
        let source = |store| {
            let has = match self.inventory(step, store) {
                _ if holders.contains(&store) && self.serves(step, store, extent) => Has::Sound,
                Some(inventory) if inventory.sound.contains(extent) => Has::Sound,
                Some(inventory) if inventory.damaged.contains(extent) => Has::Damaged,
                Some(inventory) if inventory.nameless => Has::Nameless,
                _ => return None,
            };
            Some(Source { store, has })
        };
        let mut sources: Vec<_> = holders.into_iter().chain(others).filter_map(source).collect();
        sources.sort_by_key(|source| source.has);
        sources
    }

    /// The stores for writers. A new leader gives them time to report before it calls them dead.
    pub fn stores(&self, step: &Step) -> Stores {
        let open = step.catalog.stores.iter().filter(|(_, store)| !store.draining);
        let entries = open.map(|(id, store)| StoreEntry {
            peer: Peer { id: *id, address: store.address.clone() },
            host: store.host.clone(),
            alive: self.silence(step, *id) <= NODE_DEAD_AFTER,
        });
        Stores(entries.collect())
    }
}
