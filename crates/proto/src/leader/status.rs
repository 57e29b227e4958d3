//! The leader's report for `reshard status`.

use std::collections::{BTreeMap, BTreeSet};

use reshard_base::Scope;

use super::{State, Step};
use crate::{ClusterStatus, GroupPhase, GroupStatus, HoldStatus, NodeStatus, catalog::Catalog};

impl State {
    /// Everything but the voters and the clients' addresses, which only the node knows. What is listed by model is
    /// left to [`ClusterStatus::narrow`], and only what that couldn't tell apart is limited to the scope here.
    pub(super) fn status(&self, step: &Step, scope: &Scope) -> ClusterStatus {
        let catalog = step.catalog;
        let (mut by_copies, mut unreadable) = ([0; 3], BTreeSet::new());
        let mut by_store = BTreeMap::<_, u64>::new();
        for (extent, placed) in catalog.extents_in(scope) {
            let copies = placed.holders.iter().filter(|id| self.nodes.serves(step, **id, extent)).count();
            // Two copies on one host survive no more than one does.
            let copies = if catalog.are_apart(placed.holders) { copies } else { copies.min(1) };
            by_copies[copies] += 1;
            if copies == 0 {
                unreadable.extend(catalog.name_of(extent.publish));
            }
            placed.holders.iter().for_each(|id| *by_store.entry(*id).or_default() += 1);
        }
        // An open publish may yet commit its extents, so a store that has some isn't drained.
        let open = catalog.groups.iter().filter(|(_, group)| scope.has(&group.sealed.model));
        let open = open.filter_map(|(id, _)| self.publishes.open_in(catalog, *id));
        for holder in open.flat_map(|publish| publish.extents.values()).flat_map(|placed| placed.holders) {
            *by_store.entry(holder).or_default() += 1;
        }
        let ids: BTreeSet<_> = catalog.stores.keys().chain(self.nodes.heard.keys()).collect();
        let nodes = ids.into_iter().filter_map(|id| {
            let (store, heard) = (catalog.stores.get(id), self.nodes.heard.get(id));
            let place = heard.map(|node| (&node.address, &node.host));
            let (address, host) = place.or(store.map(|store| (&store.address, &store.host)))?;
            let has_reported = self.nodes.inventory(step, *id).is_some();
            Some(NodeStatus {
                id: *id,
                address: address.clone(),
                host: host.clone(),
                version: heard.map(|node| node.version.clone()),
                store: store.is_some() && heard.is_none_or(|node| node.store),
                alive: self.nodes.is_alive(step, *id),
                ready: heard.is_some_and(|node| !node.unready && (!node.store || has_reported)),
                process: heard.map_or(0, |node| node.standing.process),
                unchecked_files: heard.map_or(0, |node| node.standing.unchecked_files),
                refusal: self.nodes.refusal(step, *id, scope),
                draining: store.is_some_and(|store| store.draining),
                whole_reads: heard.map(|node| node.whole_reads.clone()).unwrap_or_default(),
                scrub_overdue: heard.is_some_and(|node| node.scrub_overdue),
                disk_trouble: heard.and_then(|node| node.disk_trouble.clone()),
                extents: by_store.get(id).copied().unwrap_or(0),
                usage: heard.map(|node| node.usage).unwrap_or_default(),
            })
        });
        ClusterStatus {
            voters: Vec::new(),
            direct_reads: Vec::new(),
            nodes: nodes.collect(),
            extents: by_copies.iter().sum(),
            extents_with_one_copy: by_copies[1],
            extents_with_no_copy: by_copies[0],
            unreadable: unreadable.into_iter().cloned().collect(),
            repairs_running: self.repair.running() as u64,
            repairs_overdue: self.repair.overdue(step.now) as u64,
            copies_moving: (self.repair.to_level() + self.surplus.pending()) as u64,
            has_room_for_a_loss: self.has_room_for_a_loss(step),
            catalog_bytes: self.catalog_bytes.0,
            holds: self.holds(step),
            groups: self.groups(catalog).collect(),
            revoked: catalog.revoked.iter().copied().collect(),
        }
    }

    /// The groups that are opening, then those that are open.
    pub(super) fn groups(&self, catalog: &Catalog) -> impl Iterator<Item = GroupStatus> {
        let open = catalog.groups.iter().filter(|(_, group)| group.ended.is_none()).map(|(id, group)| {
            let world_size = group.sealed.tokens.len() as u32;
            let publish = self.publishes.open_in(catalog, *id);
            let awaited = |rank: &u32| publish.is_some_and(|publish| publish.awaits(*rank));
            GroupStatus {
                model: group.sealed.model.clone(),
                run: group.sealed.run.clone(),
                world_size,
                phase: if publish.is_some() { GroupPhase::Publishing } else { GroupPhase::Idle },
                waiting_for: (0..world_size).filter(awaited).collect(),
            }
        });
        self.openings.status().chain(open)
    }

    /// Whether the others could take all that the fullest store has, twice over, since hand-overs aren't even.
    fn has_room_for_a_loss(&self, step: &Step) -> bool {
        let open = step.catalog.stores.iter().filter(|(_, store)| !store.draining);
        let stores: Vec<_> = open.filter_map(|(id, _)| self.nodes.standing(step, *id)).collect();
        let room_bytes = stores.iter().fold(0, |sum: u64, store| sum.saturating_add(store.room_bytes));
        stores.iter().all(|store| {
            let kept_bytes = store.capacity_bytes.saturating_sub(store.room_bytes);
            (room_bytes - store.room_bytes) / 2 >= kept_bytes
        })
    }

    fn holds(&self, step: &Step) -> Vec<HoldStatus> {
        let mut versions = BTreeMap::new();
        for (id, hold) in &step.catalog.holds {
            let (model, version) = (&hold.model, hold.version);
            let none = || HoldStatus { model: model.clone(), version, holds: 0, without_node: 0, silent: 0 };
            let status = versions.entry((model, version)).or_insert_with(none);
            status.holds += 1;
            status.without_node += u64::from(!hold.by_node);
            status.silent += u64::from(self.holds.is_silent(step, *id));
        }
        versions.into_values().collect()
    }
}
