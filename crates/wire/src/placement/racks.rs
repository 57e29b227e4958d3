//! The rule for an extent's copies: they stay at one site, and there they are in as many racks as can take them.
//!
//! Whoever picks a store for a copy takes one with the best [`Fit`]. Whoever judges the result asks [`Racks::crowded`].
//! Unlike the catalog's rule that copies are on different hosts, this one yields when no better store is up.

use std::collections::{BTreeMap, BTreeSet};

use reshard_base::NodeId;

use super::{StoreEntry, Stores};
use crate::Place;

/// How well a store suits one more copy of an extent. Less is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fit {
    /// Whether it is at another site, so that each sync would wait for the link there.
    pub is_far: bool,
    /// Whether another copy is in its rack.
    pub shares_a_rack: bool,
}

impl Fit {
    /// For a store at `place`, and a copy that belongs at the site of `near`.
    pub fn of<'a>(place: &Place, near: &Place, other_copies: impl IntoIterator<Item = &'a Place>) -> Self {
        let shares_a_rack = other_copies.into_iter().any(|other| share_a_rack(place, other));
        Self { is_far: place.site != near.site, shares_a_rack }
    }
}

/// Whether two hosts at these places may fail together. A host that names no rack is one of its own.
pub fn share_a_rack(one: &Place, other: &Place) -> bool {
    one.rack.is_some() && one == other
}

/// The numbers of a site, and of a rack.
type Rack = (usize, usize);

/// Each store's rack, and the racks that can take a copy now.
#[derive(Debug, Default)]
pub struct Racks {
    by_store: BTreeMap<NodeId, Rack>,
    open: BTreeSet<Rack>,
    /// The stores of the hosts that may be in any rack.
    disputed: BTreeSet<NodeId>,
    /// The racks of the others, be they open or not.
    certain: BTreeSet<Rack>,
}

impl Racks {
    /// A rack is open if it has a live store that `takes_copies`.
    pub fn new(stores: &Stores, takes_copies: impl Fn(NodeId) -> bool) -> Self {
        let (mut sites, mut named, mut hosts) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        let mut racks = Self::default();
        for (at, StoreEntry { peer, host, place, alive, .. }) in stores.0.iter().enumerate() {
            let rack = *hosts.entry(host).or_insert_with(|| {
                let rack = if place.rack.is_some() { *named.entry(place).or_insert(at) } else { at };
                (*sites.entry(&place.site).or_insert(at), rack)
            });
            racks.by_store.insert(peer.id, rack);
            racks.open.extend((*alive && takes_copies(peer.id)).then_some(rack));
        }
        racks
    }

    /// These stores' hosts count as no second rack, since their stores name different ones.
    pub fn disputing(mut self, disputed: &BTreeSet<NodeId>) -> Self {
        if !disputed.is_empty() {
            let others = self.by_store.iter().filter(|(id, _)| !disputed.contains(id));
            (self.certain, self.disputed) = (others.map(|(_, rack)| *rack).collect(), disputed.clone());
        }
        self
    }

    /// Whether the holders are [crowded](Self::crowded), and all would be lost with one rack.
    pub fn are_in_one(&self, holders: &[NodeId]) -> bool {
        holders.windows(2).all(|pair| self.by_store.get(&pair[0]) == self.by_store.get(&pair[1]))
            && self.crowded(holders).is_some()
    }

    /// Two of the holders that share a rack, although an open rack at their site has no copy.
    ///
    /// A disputed host may share the rack of any other holder. The catalog doesn't know that, and would acknowledge the
    /// version. So for such a pair a rack counts even while it isn't open.
    pub fn crowded(&self, holders: &[NodeId]) -> Option<[NodeId; 2]> {
        let rack = |id: &NodeId| self.by_store.get(id);
        let is_unused = |open| holders.iter().all(|id| rack(id) != Some(open) || self.disputed.contains(id));
        let mut pairs =
            holders.iter().enumerate().flat_map(|(at, id)| holders[..at].iter().map(|first| [*first, *id]));
        pairs.find(|[first, second]| {
            let (shared, racks) = match [first, second].map(|id| self.disputed.contains(id)) {
                [false, false] => (rack(first).filter(|it| rack(second) == Some(it)), &self.open),
                [is_first, _] => (rack(if is_first { second } else { first }), &self.certain),
            };
            shared.is_some_and(|&(site, _)| racks.range((site, 0)..(site + 1, 0)).any(is_unused))
        })
    }
}
