//! Where a publish's bytes are.

use std::ops::Deref;

use reshard_base::{Hash, NodeId};
use serde::{Deserialize, Serialize};
use tinyvec::ArrayVec;

use crate::Place;

/// The most holders of one extent: three copies, and a store that stands in for one. No encoding depends on it.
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
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Each holder, once.
    pub stores: Vec<ManifestStore>,
    /// The extents.
    pub extents: Vec<ManifestEntry>,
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
    /// Its holders.
    #[serde(rename = "s")]
    pub sources: Vec<Location>,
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
}

impl Located {
    /// Its sources' addresses, in the order in which to ask them. Each is the first for an equal share of the extents.
    pub fn addresses(&self) -> impl Iterator<Item = &str> {
        let count = self.sources.len();
        (0..count).map(move |turn| self.sources[(self.index as usize + turn) % count].address.as_str())
    }
}

impl Manifest {
    /// Each extent with its sources.
    pub fn located(&self) -> impl Iterator<Item = Located> {
        let locate = |at: u32| {
            let store = self.stores.get(at as usize)?;
            Some(Location { address: store.address.clone(), place: store.place.clone() })
        };
        self.extents.iter().map(move |entry| Located {
            index: entry.index,
            digest: entry.digest,
            sources: entry.holders.into_iter().filter_map(locate).collect(),
            is_delta: entry.is_delta,
        })
    }
}
