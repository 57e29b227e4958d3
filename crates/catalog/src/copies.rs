//! How many copies each extent has, and which stores hold them.

use std::{collections::BTreeSet, sync::Arc};

use reshard_base::{Error, NodeId, Result};

use super::{Catalog, no_store};
use reshard_wire::{Copies, ExtentId, Holders, Place, Placed, PublishId, placement::Fit};

impl Catalog {
    /// What a model asks for.
    pub fn copies(&self, model: &str) -> Copies {
        self.models.get(model).map(|model| model.settings.copies).unwrap_or_default()
    }

    /// What the model of a version or a parked commit asks for.
    pub fn copies_of(&self, publish: PublishId) -> usize {
        self.model_of(publish).map(|model| self.copies(model)).unwrap_or_default().count()
    }

    /// The most that any model asks for.
    pub fn most_copies(&self) -> Copies {
        self.models.values().map(|model| model.settings.copies).max().unwrap_or_default()
    }

    /// How many hosts have a store that takes extents, not counting the store `without`.
    pub fn open_hosts(&self, without: Option<NodeId>) -> usize {
        let open = self.stores.iter().filter(|(id, store)| Some(**id) != without && !store.draining);
        BTreeSet::from_iter(open.map(|(_, store)| &store.host)).len()
    }

    /// Where the manifest puts an extent, if its version exists.
    pub fn placed(&self, extent: ExtentId) -> Option<Placed> {
        self.version_of(extent.publish)?.extents.get(extent.index as usize).copied()
    }

    /// How well `store` suits a copy beside the `others`, which belongs at the site of the store `near`.
    pub fn fit(&self, store: NodeId, near: NodeId, others: Holders) -> Fit {
        static UNKNOWN: Place = Place { site: None, rack: None };
        let place = |id| self.stores.get(&id).map_or(&UNKNOWN, |store| &store.place);
        Fit::of(place(store), place(near), others.into_iter().map(place))
    }

    /// Whether these are two or more registered stores, each on a host of its own.
    pub fn are_apart(&self, holders: impl Into<Holders>) -> bool {
        let holders = holders.into();
        holders.len() >= 2 && self.too_close(holders).is_none()
    }

    /// The first two holders that aren't known to be on different hosts.
    pub fn too_close(&self, holders: Holders) -> Option<[NodeId; 2]> {
        let mut pairs =
            holders.iter().enumerate().flat_map(|(at, id)| holders[..at].iter().map(|first| [*first, *id]));
        pairs.find(|[first, second]| !self.are_on_two_hosts(*first, *second))
    }

    /// Whether `from` is a holder, and `to` is on another host than each of the rest.
    pub fn can_move(&self, holders: Holders, from: NodeId, to: NodeId) -> bool {
        holders.contains(&from) && self.can_add(holders.without(from), to)
    }

    fn are_on_two_hosts(&self, first: NodeId, second: NodeId) -> bool {
        matches!([first, second].map(|id| self.stores.get(&id)), [Some(a), Some(b)] if a.host != b.host)
    }

    /// Whether `store` is on another host than each holder.
    pub fn can_add(&self, holders: Holders, store: NodeId) -> bool {
        holders.iter().all(|kept| self.are_on_two_hosts(*kept, store))
    }

    /// Whether a move leaves the extent's delta on two hosts, if it still has an absent holder then.
    pub fn spares_stand_in(&self, placed: &Placed, from: NodeId, to: NodeId) -> bool {
        let moved = placed.held_by(placed.holders.replaced(from, to), from);
        moved.stand_in.is_none() || moved.takers().iter().any(|other| self.are_on_two_hosts(*other, to))
    }

    pub(super) fn move_copy(&mut self, extent: ExtentId, from: NodeId, to: NodeId) -> Result<()> {
        self.edit_holders(extent, |catalog, placed| {
            let moved = placed.held_by(placed.holders.replaced(from, to), from);
            // A move that is repeated changes nothing.
            let is_apart = catalog.can_move(placed.holders, from, to) || catalog.are_apart(moved.holders);
            (is_apart && catalog.spares_stand_in(&placed, from, to)).then_some(moved)
        })
    }

    pub(super) fn add_holder(&mut self, extent: ExtentId, store: NodeId) -> Result<()> {
        self.edit_holders(extent, |catalog, placed| {
            let is_wanted = placed.holders.len() < catalog.copies_of(extent.publish);
            (is_wanted && catalog.can_add(placed.holders, store))
                .then(|| placed.held_by(placed.holders.with(store), store))
        })
    }

    pub(super) fn drop_holder(&mut self, extent: ExtentId, store: NodeId) {
        _ = self.edit_holders(extent, |catalog, placed| {
            let left = placed.held_by(placed.holders.without(store), store);
            let is_enough = left.holders.len() >= catalog.copies_of(extent.publish);
            (is_enough && left.stand_in.is_none() && catalog.are_apart(left.holders)).then_some(left)
        });
    }

    fn edit_holders(
        &mut self,
        extent: ExtentId,
        edit: impl FnOnce(&Self, Placed) -> Option<Placed>,
    ) -> Result<()> {
        let edited = self.placed(extent).and_then(|placed| edit(self, placed));
        let edited =
            edited.ok_or_else(|| Error::conflict(format!("{extent} has changed since its repair began")))?;
        let numbered = self.published.get(&extent.publish).map(|(name, oldest)| {
            self.models.get_mut(name).expect("models stay").versions_of(extent.publish, *oldest)
        });
        let parked = self.parked.get_mut(&extent.publish).map(|parked| &mut parked.version);
        for version in numbered.into_iter().flatten().chain(parked) {
            Arc::make_mut(&mut version.extents)[extent.index as usize] = edited;
        }
        Ok(())
    }

    pub(super) fn check_copies(&self, model: &str, count: u32) -> Result<Copies> {
        let (copies, hosts) = (Copies::new(count)?, self.open_hosts(None));
        if copies > self.copies(model) && hosts < copies.count() {
            return Err(Error::conflict(format!(
                "{count} copies need stores on {count} hosts, and the cluster has them on {hosts}; add a store first"
            )));
        }
        Ok(copies)
    }

    /// With too few hosts left, a drain would stop publishes, and its copies would have nowhere to go.
    pub(super) fn drain_spare(&mut self, node: NodeId) -> Result<()> {
        let (other_hosts, copies) = (self.open_hosts(Some(node)), self.most_copies());
        let store = self.stores.get_mut(&node).ok_or_else(|| no_store(node))?;
        if other_hosts < copies.count() && !store.draining {
            let or_else =
                if copies > Copies::TWO { ", or configure every model with two copies" } else { "" };
            return Err(Error::conflict(format!(
                "without node {node}, fewer than {} hosts would have a store that takes extents; add a store first{or_else}",
                copies.word()
            )));
        }
        store.draining = true;
        Ok(())
    }
}
