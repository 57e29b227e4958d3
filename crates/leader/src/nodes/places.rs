//! Giving each host one place, whatever each of its stores was started with.
//!
//! The catalog has a place for each store, and its rules for racks take those of one host to be equal. So every store is
//! registered with its host's place. `journal/one-place-for-a-host.md` has the reasons.

use std::collections::BTreeMap;

use reshard_base::NodeId;
use reshard_catalog::{Command, Store};
use reshard_wire::{Peer, Place, placement::Racks};

use super::{Nodes, Pending, Step};

impl Nodes {
    /// The place of the host that has these stores, unless those that aren't drained dispute it.
    fn place_of_host(&self, step: &Step, stores: &[NodeId]) -> Option<Place> {
        let registered = |id| step.catalog.stores.get(id);
        let is_open = |id| registered(id).is_none_or(|store| !store.draining);
        let has_open = stores.iter().any(is_open);
        let named = stores.iter().filter(|id| is_open(id) || !has_open).filter_map(|id| {
            let told = self.heard.get(id).filter(|node| node.store).map(|node| &node.place);
            told.or(registered(id).map(|store| &store.place))
        });
        Place::of_host(named)
    }

    /// The place with which a store that has just been heard is registered. A disputed host stays where it was.
    pub(super) fn place_for(&self, step: &Step, id: NodeId) -> Place {
        let node = &self.heard[&id];
        let on_host = || step.catalog.stores.iter().filter(|(_, store)| store.host == node.host);
        let stores = Vec::from_iter(on_host().map(|(other, _)| *other).chain([id]));
        let before = || on_host().find(|(_, store)| !store.draining).map(|(_, store)| store.place.clone());
        self.place_of_host(step, &stores).or_else(before).unwrap_or_else(|| node.place.clone())
    }

    /// Finds the hosts that are disputed, and registers the stores of the others again where their place has changed.
    pub(super) fn review_places(&mut self, step: &mut Step) {
        let mut hosts = BTreeMap::<_, Vec<_>>::new();
        for (id, store) in &step.catalog.stores {
            // A store that has moved is being registered on its new host.
            if self.heard.get(id).is_none_or(|node| node.host == store.host) {
                hosts.entry(&store.host).or_default().push(*id);
            }
        }
        self.disputed.clear();
        for stores in hosts.into_values() {
            match self.place_of_host(step, &stores) {
                Some(place) => stores.into_iter().for_each(|id| self.relocate(step, id, &place)),
                None => self.disputed.extend(stores),
            }
        }
    }

    /// The store may be down, so all else that the catalog knows of it stays. One that is being removed mustn't return.
    fn relocate(&mut self, step: &mut Step, id: NodeId, place: &Place) {
        let catalog = step.catalog;
        let Store { address, host, place: registered, .. } = &catalog.stores[&id];
        let removes_it = |pending: &Pending| matches!(pending, Pending::RemoveNode(node, _) if *node == id);
        if registered == place || step.outbox.pending.values().any(removes_it) || !self.registering.insert(id)
        {
            return;
        }
        let peer = Peer { id, address: address.clone() };
        step.propose(
            Pending::Register(id),
            Command::RegisterStore { peer, host: host.clone(), place: place.clone() },
        );
        if catalog.displaced.contains(&id) {
            step.propose(Pending::Nothing, Command::Displace(vec![id]));
        }
        if catalog.restarting.contains(&id) {
            step.propose(Pending::Nothing, Command::AnnounceRestart(id));
        }
    }

    /// Whether the stores of this one's host name different racks or sites, as of the last tick.
    pub fn is_disputed(&self, id: NodeId) -> bool {
        self.disputed.contains(&id)
    }

    /// The racks, of which those are open that have a live store which `takes_copies`.
    pub fn racks(&self, step: &Step, takes_copies: impl Fn(NodeId) -> bool) -> Racks {
        Racks::new(&self.stores(step), |id| !self.is_disputed(id) && takes_copies(id))
            .disputing(&self.disputed)
    }
}
