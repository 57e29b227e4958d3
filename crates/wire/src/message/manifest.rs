//! Where a publish's bytes are.

use std::{collections::BTreeMap, ops::Deref, sync::Arc};

use reshard_base::{Hash, NodeId};
use serde::{Deserialize, Serialize};
use tinyvec::ArrayVec;

use crate::Place;

/// The most holders of one extent. No encoding depends on it.
const MAX_HOLDERS: usize = 4;

/// The stores that have an extent, by their ids or their positions in a list. A committed extent has at least two.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Holders<Id: Default = NodeId>(ArrayVec<[Id; MAX_HOLDERS]>);

impl<Id: Copy + Default + PartialEq> Holders<Id> {
    /// The same holders under other names.
    pub fn map<Other: Default>(self, rename: impl FnMut(Id) -> Other) -> Holders<Other> {
        Holders(self.into_iter().map(rename).collect())
    }

    /// With one more, unless the list is full.
    pub fn with(mut self, id: Id) -> Self {
        self.0.try_push(id);
        self
    }

    /// All but this one.
    pub fn without(self, gone: Id) -> Self {
        self.into_iter().filter(|id| *id != gone).collect()
    }

    /// With `to` in the place of `from`.
    pub fn replaced(self, from: Id, to: Id) -> Self {
        self.map(|id| if id == from { to } else { id })
    }
}

impl<Id: Default, const COUNT: usize> From<[Id; COUNT]> for Holders<Id> {
    fn from(ids: [Id; COUNT]) -> Self {
        const { assert!(COUNT <= MAX_HOLDERS) };
        Self(ids.into_iter().collect())
    }
}

impl<Id: Default> FromIterator<Id> for Holders<Id> {
    fn from_iter<Ids: IntoIterator<Item = Id>>(ids: Ids) -> Self {
        Self(ids.into_iter().collect())
    }
}

impl<Id: Default> Deref for Holders<Id> {
    type Target = [Id];

    fn deref(&self) -> &[Id] {
        &self.0
    }
}

impl<Id: Default> IntoIterator for Holders<Id> {
    type Item = Id;
    type IntoIter = tinyvec::ArrayVecIterator<[Id; MAX_HOLDERS]>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

/// A store that has taken a delta in the place of a holder that was away or slow. It has no base for the delta.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandIn<Id = NodeId> {
    /// The holder, whose chain may end some versions earlier.
    #[serde(rename = "h")]
    pub holder: Id,
    /// A second absent holder, of three.
    #[serde(rename = "2", default = "Option::default", skip_serializing_if = "Option::is_none")]
    pub second_holder: Option<Id>,
    /// The store that has the delta, on another host than each of the other holders. If two holders of three have the
    /// delta and no store is left to stand in, this is one of those two.
    #[serde(rename = "s")]
    pub store: Id,
}

impl<Id> StandIn<Id> {
    /// The same stores under other names.
    pub fn map<Other>(self, mut rename: impl FnMut(Id) -> Other) -> StandIn<Other> {
        StandIn {
            holder: rename(self.holder),
            store: rename(self.store),
            second_holder: self.second_holder.map(rename),
        }
    }

    /// For these absent holders, if there are any.
    pub fn new(store: Id, absent: impl IntoIterator<Item = Id>) -> Option<Self> {
        let mut absent = absent.into_iter();
        Some(Self { holder: absent.next()?, second_holder: absent.next(), store })
    }

    /// The holders that it stands in for.
    pub fn absent(self) -> impl Iterator<Item = Id> {
        [self.holder].into_iter().chain(self.second_holder)
    }
}

/// An extent's digest and its holders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placed {
    /// See [`Seal::digest`](crate::Seal::digest).
    #[serde(rename = "d")]
    pub digest: Hash,
    /// Stores on different hosts.
    #[serde(rename = "h")]
    pub holders: Holders,
    /// Whether the holders were given, or made, a delta from the model's previous version. It is only a hint.
    #[serde(rename = "c")]
    pub is_delta: bool,
    /// It is named until repair has brought its holder up to date, or has replaced that.
    #[serde(rename = "n", default, skip_serializing_if = "Option::is_none")]
    pub stand_in: Option<StandIn>,
}

impl Placed {
    /// Whether a store stands in for this one.
    pub fn is_absent(&self, holder: NodeId) -> bool {
        self.stand_in.is_some_and(|stand_in| stand_in.absent().any(|id| id == holder))
    }

    /// The holders that have the whole chain.
    pub fn whole_holders(&self) -> impl Iterator<Item = NodeId> {
        self.holders.into_iter().filter(|holder| !self.is_absent(*holder))
    }

    /// The stores that have taken this version's new bytes.
    pub fn takers(&self) -> Holders {
        self.whole_holders().chain(self.outsider()).take(MAX_HOLDERS).collect()
    }

    /// Every store that it names.
    pub fn stores(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.holders.into_iter().chain(self.outsider())
    }

    /// With other holders, of which `caught_up` is absent no longer.
    pub fn held_by(&self, holders: Holders, caught_up: NodeId) -> Self {
        let still = |it: StandIn| StandIn::new(it.store, it.absent().filter(|id| *id != caught_up));
        Self { holders, stand_in: self.stand_in.and_then(still), ..*self }
    }

    fn outsider(&self) -> Option<NodeId> {
        self.stand_in.map(|stand_in| stand_in.store).filter(|store| !self.holders.contains(store))
    }
}

/// A node and where to reach it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Peer {
    /// The node.
    pub id: NodeId,
    /// Its advertised `host:port`.
    pub address: String,
}

/// A publish's extents with their holders and digests: all of them for a version, some while it is open.
///
/// The leader gives one to each host, so clones share their lists, and compare equal without a look at them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Each holder, once.
    pub stores: Arc<Vec<ManifestStore>>,
    /// The extents.
    pub extents: Arc<Vec<ManifestEntry>>,
}

/// One store in a [`Manifest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestStore {
    /// The node.
    pub id: NodeId,
    /// Its advertised `host:port`.
    pub address: String,
    /// Where it is.
    #[serde(default, skip_serializing_if = "Place::is_unnamed")]
    pub place: Place,
}

/// One extent in a [`Manifest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestEntry {
    /// The extent's index in the layout.
    #[serde(rename = "i")]
    pub index: u32,
    /// See [`Seal::digest`](crate::Seal::digest).
    #[serde(rename = "d")]
    pub digest: Hash,
    /// Indices into [`Manifest::stores`].
    #[serde(rename = "h")]
    pub holders: Holders<u32>,
    /// See [`Placed::is_delta`].
    #[serde(rename = "c")]
    pub is_delta: bool,
    /// See [`Placed::stand_in`].
    #[serde(rename = "n", default, skip_serializing_if = "Option::is_none")]
    pub stand_in: Option<StandIn<u32>>,
}

/// Where to read one extent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Located {
    /// The extent's index in the layout.
    #[serde(rename = "i")]
    pub index: u32,
    /// See [`Seal::digest`](crate::Seal::digest).
    #[serde(rename = "d")]
    pub digest: Hash,
    /// Its holders, and its stand-in. Extents with the same ones share the list.
    #[serde(rename = "s")]
    pub sources: Arc<[Location]>,
    /// See [`Placed::is_delta`].
    #[serde(rename = "c")]
    pub is_delta: bool,
}

/// One source of an extent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// Its advertised `host:port`.
    #[serde(rename = "a")]
    pub address: String,
    /// Where it is.
    #[serde(rename = "p", default, skip_serializing_if = "Place::is_unnamed")]
    pub place: Place,
    /// What it has of the extent.
    #[serde(rename = "h", default, skip_serializing_if = "Stock::is_chain")]
    pub has: Stock,
}

/// What a source has of an extent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stock {
    /// All of it.
    #[default]
    Chain,
    /// This version's delta, as a stand-in.
    Delta,
    /// A chain that lacked this version's delta at the commit.
    Gap,
}

impl Stock {
    fn is_chain(&self) -> bool {
        *self == Self::Chain
    }
}

impl Located {
    /// Whether the site of `place` has none of its holders.
    pub fn is_far_from(&self, place: &Place) -> bool {
        self.sources.iter().all(|source| source.has == Stock::Delta || source.place.is_far_from(place))
    }

    /// The addresses to ask for its bytes, best first. Each whole copy is the first for an equal share of the extents.
    pub fn addresses(&self) -> impl Iterator<Item = &str> {
        self.addresses_for(false)
    }

    /// The same for an asker that `has_base`, to which a stand-in is as good as a holder.
    pub fn addresses_for(&self, has_base: bool) -> impl Iterator<Item = &str> {
        let serves = move |it: &&Location| it.has == Stock::Chain || has_base && it.has == Stock::Delta;
        let serving = self.sources.iter().filter(serves);
        let count = serving.clone().count();
        let in_turn = serving.cycle().skip(self.index as usize % count.max(1)).take(count);
        in_turn.chain(self.sources.iter().filter(|it| it.has == Stock::Gap)).map(|it| it.address.as_str())
    }
}

impl Manifest {
    /// Each extent with its sources.
    pub fn located(&self) -> impl Iterator<Item = Located> {
        let locate = |(at, has): (u32, Stock)| {
            let store = self.stores.get(at as usize)?;
            Some(Location { address: store.address.clone(), place: store.place.clone(), has })
        };
        let mut known = BTreeMap::<_, Arc<[Location]>>::new();
        self.extents.iter().map(move |&ManifestEntry { index, digest, holders, is_delta, stand_in }| {
            let list = || {
                let is_absent = |at| stand_in.is_some_and(|stand_in| stand_in.absent().any(|it| it == at));
                let holders =
                    holders.into_iter().map(|at| (at, if is_absent(at) { Stock::Gap } else { Stock::Chain }));
                holders.chain(stand_in.map(|it| (it.store, Stock::Delta))).filter_map(locate).collect()
            };
            let sources =
                if stand_in.is_some() { list() } else { known.entry(holders.0).or_insert_with(list).clone() };
            Located { index, digest, sources, is_delta }
        })
    }
}
