//! Where a publish's bytes are.

use reshard_base::{Hash, NodeId};
use serde::{Deserialize, Serialize};

/// An extent's digest and its two holders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placed {
    /// See [`Seal::digest`](crate::Seal::digest).
    #[serde(rename = "d")]
    pub digest: Hash,
    /// Stores on different hosts.
    #[serde(rename = "h")]
    pub holders: [NodeId; 2],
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
    pub stores: Vec<Peer>,
    /// The extents.
    pub extents: Vec<ManifestEntry>,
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
    pub holders: [u32; 2],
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
    /// Its holders' addresses.
    #[serde(rename = "h")]
    pub holders: [String; 2],
    /// See [`Placed::is_delta`].
    #[serde(rename = "c")]
    pub is_delta: bool,
}

impl Manifest {
    /// Each extent with its holders' addresses.
    pub fn located(&self) -> impl Iterator<Item = Located> {
        let address =
            |at: u32| self.stores.get(at as usize).map(|peer| peer.address.clone()).unwrap_or_default();
        self.extents.iter().map(move |entry| Located {
            index: entry.index,
            digest: entry.digest,
            holders: entry.holders.map(address),
            is_delta: entry.is_delta,
        })
    }
}
