//! The names of publishes, extents and holds, and the seal from which an extent's digest is made.
//!
//! The names are frozen. Messages and files share them on purpose, since a name must be the same wherever it stands.
//! A [`Seal`] may grow: what is hashed and stored of it is its [`record`](Seal::record).

use std::{cmp::Ordering, fmt};

use reshard_base::{Hash, checksum, encode};
use reshard_plan::{CHUNK_BYTES, Delta, Sum, chunk_checksum};
use serde::{Deserialize, Serialize};

/// The k-th publish of one writer group. Never reused, and known before the version's number is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PublishId {
    /// The group, numbered by the catalog.
    pub group: u64,
    /// k, from 0. As a signed number, that of an [origin](Self::origin) is negative.
    pub sequence: u64,
}

impl PublishId {
    /// Names the *origin* of a group that has changed the layout: the bytes of `version` in the group's own layout. The
    /// stores have it as the base of the group's chains. It is never committed, and comes before the group's publishes.
    pub fn origin(group: u64, version: Self) -> Self {
        Self { group, sequence: checksum(&encode(&(version.group, version.sequence))) | 1 << 63 }
    }

    /// Whether it names an [origin](Self::origin).
    pub fn is_origin(self) -> bool {
        self.sequence.cast_signed() < 0
    }
}

impl Ord for PublishId {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.group, self.sequence.cast_signed()).cmp(&(other.group, other.sequence.cast_signed()))
    }
}

impl PartialOrd for PublishId {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for PublishId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.is_origin() {
            true => write!(formatter, "{}.origin", self.group),
            false => write!(formatter, "{}.{}", self.group, self.sequence),
        }
    }
}

/// One extent of one publish.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "(u64, u64, u32)", into = "(u64, u64, u32)")]
pub struct ExtentId {
    /// The publish.
    pub publish: PublishId,
    /// The extent's index in the layout.
    pub index: u32,
}

impl From<(u64, u64, u32)> for ExtentId {
    fn from((group, sequence, index): (u64, u64, u32)) -> Self {
        Self { publish: PublishId { group, sequence }, index }
    }
}

impl From<ExtentId> for (u64, u64, u32) {
    fn from(ExtentId { publish, index }: ExtentId) -> Self {
        (publish.group, publish.sequence, index)
    }
}

impl fmt::Display for ExtentId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "extent {} of publish {}", self.index, self.publish)
    }
}

/// A reader's lease on a version. Its holder picks it, so asking twice takes one hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HoldId(pub u64);

impl HoldId {
    /// Names one of a holder's holds.
    pub fn new(holder: HolderId, serial: u32) -> Self {
        Self(u64::from(holder.0) << u32::BITS | u64::from(serial))
    }

    /// Who took it.
    pub fn holder(self) -> HolderId {
        HolderId((self.0 >> u32::BITS) as u32)
    }
}

/// Whoever takes and renews holds. A client picks its id at random. A node's follows from its host and its socket, so that
/// it can speak for the holds of the process that it has replaced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HolderId(pub u32);

/// What an extent's bytes must be. The writer makes it, and it is kept with every copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// Whose bytes.
    pub id: ExtentId,
    /// How many.
    pub len: u32,
    /// One checksum for each chunk.
    pub sums: Vec<u64>,
    /// The linear sum of all the bytes, if it is known. The digest leaves it out, since it follows from them.
    /// Files of releases up to 0.4.0 lack it. See `journal/sum-in-the-seal.md`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub linear_sum: Option<Sum>,
}

/// The frozen part of a [`Seal`]: its extent, its length and its checksums.
pub type SealRecord = (ExtentId, u32, Vec<u64>);

impl From<SealRecord> for Seal {
    fn from((id, len, sums): SealRecord) -> Self {
        Self { id, len, sums, linear_sum: None }
    }
}

impl Seal {
    /// Checksums an extent.
    pub fn of(id: ExtentId, bytes: &[u8]) -> Self {
        Self::from((id, bytes.len() as u32, bytes.chunks(CHUNK_BYTES).map(checksum).collect()))
    }

    /// The bytes of its [`SealRecord`], which every committed digest hashes and every extent's file holds.
    pub fn record(&self) -> Vec<u8> {
        encode(&(self.id, self.len, &self.sums))
    }

    /// The name under which the catalog commits these bytes.
    pub fn digest(&self) -> Hash {
        Hash::of(&self.record())
    }

    /// Patches one chunk of an earlier state with the deltas since, and tells whether that gives this seal's chunk.
    pub fn is_reached<'a>(
        &self,
        chunk: usize,
        bytes: &mut [u8],
        deltas: impl IntoIterator<Item = &'a Delta<'a>>,
    ) -> bool {
        deltas.into_iter().all(|delta| delta.patch(chunk, bytes).is_ok()) && self.matches(chunk, bytes)
    }

    /// Whether `bytes` are the extent's chunks from `first_chunk` on.
    pub fn matches(&self, first_chunk: usize, bytes: &[u8]) -> bool {
        (first_chunk..)
            .zip(bytes.chunks(CHUNK_BYTES))
            .all(|(k, chunk)| self.sums.get(k) == Some(&chunk_checksum(chunk)))
    }
}
