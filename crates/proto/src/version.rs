//! Versions, and where their bytes are.

use std::{fmt, str::FromStr};

use reshard_base::{Error, Hash, NodeId, Result, checksum, encode};
use reshard_plan::CHUNK_BYTES;
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_META_BYTES, MAX_VERSION, check_pin};

/// Which version a call means.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Selector {
    /// The newest.
    Latest,
    /// The one with this number.
    Number(u64),
    /// The one with this pin.
    Pin(String),
    /// The newest that exists above this number, once there is one.
    After(u64),
}

/// What a model's versions survive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Durability {
    /// Two copies in memory: the loss of one node.
    Memory,
    /// Two copies synced to disk: that, and every node losing power at once.
    #[default]
    Disk,
}

impl FromStr for Durability {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text {
            "disk" => Ok(Self::Disk),
            "memory" => Ok(Self::Memory),
            _ => Err(Error::invalid(format!("durability is \"disk\" or \"memory\", not {text:?}"))),
        }
    }
}

impl fmt::Display for Durability {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(if *self == Self::Disk { "disk" } else { "memory" })
    }
}

/// A model's settings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// How many of the newest versions are kept.
    pub retain: u32,
    /// What new versions survive.
    pub durability: Durability,
}

impl Default for Settings {
    fn default() -> Self {
        Self { retain: 4, durability: Durability::Disk }
    }
}

/// What a rank may say about the version that it publishes. Ranks that give a field must agree on it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishOptions {
    /// A number higher than any before. The default is the next one.
    pub version: Option<u64>,
    /// JSON to keep with the version.
    pub meta: Option<String>,
    /// A pin to set in the same commit.
    pub pin: Option<String>,
    /// The training step. If one rank gives it, all must give the same. It need not grow.
    pub step: Option<i64>,
    /// Whether `pin` may be taken from another version. It is enough that one rank says so.
    pub move_pin: bool,
}

impl PublishOptions {
    /// Checks the fields against their limits.
    pub fn check(&self) -> Result<()> {
        if let Some(number) = self.version.filter(|number| !(1..=MAX_VERSION).contains(number)) {
            return Err(Error::invalid(format!("a version number is 1 to {MAX_VERSION}, not {number}")));
        }
        if let Some(len) = self.meta.as_ref().map(String::len).filter(|len| *len > MAX_META_BYTES) {
            return Err(Error::invalid(format!("meta has {len} bytes, and the limit is {MAX_META_BYTES}")));
        }
        self.pin.as_deref().map_or(Ok(()), check_pin)
    }
}

/// The k-th publish of one writer group. Never reused, and known before the version's number is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PublishId {
    /// The group, numbered by the catalog.
    pub group: u64,
    /// k, from 0.
    pub sequence: u64,
}

/// One extent of one publish.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ExtentId {
    /// The publish.
    pub publish: PublishId,
    /// The extent's index in the layout.
    pub index: u32,
}

impl fmt::Display for ExtentId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "extent {} of publish {}.{}", self.index, self.publish.group, self.publish.sequence)
    }
}

/// A reader's lease on a version. The reader picks it at random, so asking twice takes one hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HoldId(pub u64);

/// What an extent's bytes must be. The writer makes it, and it is kept with every copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// Whose bytes.
    pub id: ExtentId,
    /// How many.
    pub len: u32,
    /// One checksum for each chunk.
    pub sums: Vec<u64>,
}

impl Seal {
    /// Checksums an extent.
    pub fn of(id: ExtentId, bytes: &[u8]) -> Self {
        Self { id, len: bytes.len() as u32, sums: bytes.chunks(CHUNK_BYTES).map(checksum).collect() }
    }

    /// The name under which the catalog commits these bytes.
    pub fn digest(&self) -> Hash {
        Hash::of(&encode(self))
    }

    /// Whether `bytes` are the extent's chunks from `first_chunk` on.
    pub fn matches(&self, first_chunk: usize, bytes: &[u8]) -> bool {
        (first_chunk..)
            .zip(bytes.chunks(CHUNK_BYTES))
            .all(|(k, chunk)| self.sums.get(k) == Some(&checksum(chunk)))
    }
}

/// An extent's digest and its two holders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placed {
    /// See [`Seal::digest`].
    pub digest: Hash,
    /// Stores on different hosts.
    pub holders: [NodeId; 2],
    /// Whether the holders were given, or made, a delta from the model's previous version. It is only a hint.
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
    pub index: u32,
    /// See [`Seal::digest`].
    pub digest: Hash,
    /// Indices into [`Manifest::stores`].
    pub holders: [u32; 2],
    /// See [`Placed::is_delta`].
    pub is_delta: bool,
}

/// Where to read one extent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Located {
    /// The extent's index in the layout.
    pub index: u32,
    /// See [`Seal::digest`].
    pub digest: Hash,
    /// Its holders' addresses.
    pub holders: [String; 2],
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
        })
    }
}

/// A committed version, without its manifest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionInfo {
    /// Its number.
    pub number: u64,
    /// The JSON that the writers gave.
    pub meta: Option<String>,
    /// The launch that published it.
    pub run: String,
    /// When it was committed, in Unix milliseconds on the leader's clock.
    pub time_ms: u64,
    /// Its pins.
    pub pins: Vec<String>,
    /// The size of one copy.
    pub bytes: u64,
    /// What it survives.
    pub durability: Durability,
    /// The hash of its layout.
    pub layout: Hash,
    /// The publish that made it.
    pub publish: PublishId,
    /// The training step that the writers gave.
    pub step: Option<i64>,
}
