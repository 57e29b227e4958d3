//! The one request with which a host asks any source for parcels, and the heads that precede their bytes.

use std::sync::Arc;

use bytes::Bytes;
use reshard_base::{Checksum, Error, Hash, Result, checksum, encode, wire};
use reshard_plan::{Gather, Stencil};
use serde::{Deserialize, Serialize};

use super::{Orders, Patch, Shapes};
use crate::{Located, PublishId, Seal};

/// The most packed bytes that the stencils of one parcel may take.
pub const MAX_STENCIL_BYTES: u64 = 64 << 20;

/// What a source is asked as. A source waits only for one of a lower tier, so waits can't form a cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Tier {
    /// A holder of the extent, which cuts it from its chain.
    Store,
    /// A reader host that keeps the extent for its site, and reads through to a store.
    Keeper,
    /// A reader host that takes the extent uncut from a store, and cuts it.
    Owner,
    /// A twin of the asker, which passes on a parcel that it pulls for itself.
    Relay,
}

/// Asks a source for parcels. Each order is answered with a [`Head`] and its bytes, as soon as they are ready.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ask {
    /// What the source is asked as.
    pub tier: Tier,
    /// Whether another source would give these parcels too, only later. A store that has other work declines, and a
    /// keeper passes no such request on to another.
    pub is_optional: bool,
    /// What is being pulled.
    pub goal: Goal,
    /// The parcels.
    pub orders: Orders,
    /// Whether the asker has the cores to decode whole bytes, and a link on which that gains anything.
    #[serde(rename = "c", default, skip_serializing_if = "std::ops::Not::not")]
    pub takes_coded: bool,
    /// Present if the source is at another site than the asker.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub crossing: Option<Crossing>,
}

/// What a store must know of an asker at another site.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Crossing {
    /// The asker's site.
    pub site: Option<Arc<str>>,
}

/// Names a transfer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Goal {
    /// The model.
    pub model: String,
    /// The hash of the publish's layout.
    pub layout: Hash,
    /// The publish.
    pub publish: PublishId,
    /// The publish that the asker has. Without one, all bytes come whole.
    pub base: Option<PublishId>,
    /// The model's size, which ranks the asker's calls, and those that are made for it.
    #[serde(rename = "b")]
    pub model_bytes: u64,
}

impl Goal {
    /// Whether its writers' deltas alone may lead from the base to the publish. Only a store can go back, or from an origin.
    pub fn leads_forward(&self) -> bool {
        self.base.is_none_or(|base| base <= self.publish && !base.is_origin())
    }
}

/// One parcel that is asked for.
#[derive(Clone, Debug)]
pub struct Order {
    /// Its extent, with the holders that an owner or a relay reads through to.
    pub extent: Arc<Located>,
    /// What is wanted of the extent.
    pub form: Form,
}

/// What is wanted of an extent. A relay has cut nothing, so it is given no gather and no stencils.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Form {
    /// All of it, for an owner: the deltas since the base if they are shorter, and otherwise its bytes.
    Uncut,
    /// The same, but never its bytes.
    Deltas,
    /// Some of its bytes, packed.
    Packed(ParcelName, #[serde(with = "wire::frozen")] Gather),
    /// A patch for each stencil.
    Patches(ParcelName, #[serde(with = "wire::frozen")] Arc<[Stencil]>),
    /// For each stencil, an encoded [`Fingerprint`](super::Fingerprint) in the place of its whole piece. Only a store or a keeper gives these.
    Fingerprints(ParcelName, #[serde(with = "wire::frozen")] Arc<[Stencil]>),
}

/// Describes the bytes that follow it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum Head {
    /// None follow: the source works, but can't give this parcel.
    Lacking,
    /// The packed bytes follow. `sum` is [`ParcelName::checksum`] of them.
    Packed { sum: u64 },
    /// Patches follow, end to end.
    Patches(PatchesHead),
    /// Deltas follow, oldest first. The seals are of the states that they lead to, unless they lead back to an earlier one.
    Hops(Vec<Hop>, Vec<Seal>),
    /// The whole extent follows.
    Extent(Seal),
}

/// Names a parcel by what it is cut from, never by a version number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ParcelName {
    /// The extent's digest.
    #[serde(rename = "d")]
    pub digest: Hash,
    /// The hash of the demand, or of the views if the parcel has patches.
    #[serde(rename = "w")]
    pub demand: Hash,
    /// Names the order of the bytes in all parcels of the transfer.
    #[serde(rename = "o")]
    pub order: Hash,
    /// The parcel's index in the transfer.
    #[serde(rename = "i")]
    pub index: u32,
}

impl ParcelName {
    /// Checksums the name with the bytes, so that right bytes in the wrong place fail too.
    pub fn checksum(&self, bytes: &[u8]) -> u64 {
        let mut sum = self.begin_checksum();
        sum.update(bytes);
        sum.finish()
    }

    /// [`Self::checksum`] for bytes that come in pieces.
    pub fn begin_checksum(&self) -> Checksum {
        let mut sum = Checksum::default();
        sum.update(&encode(&(self.digest, self.demand, self.order, self.index)));
        sum
    }
}

/// Describes a parcel of patches. Whoever cuts them makes it, and relays pass it on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PatchesHead {
    #[serde(rename = "p", with = "wire::frozen")]
    shapes: Shapes,
    /// Covers the parcel's name, the base and the shapes too.
    #[serde(rename = "s")]
    sum: u64,
}

impl PatchesHead {
    /// Describes patches that lie end to end in the parts of `body`.
    pub fn of(name: ParcelName, base: Option<PublishId>, shapes: Shapes, body: &[Bytes]) -> Self {
        let head = Self { shapes, sum: 0 };
        Self { sum: head.checksum(name, base, body), ..head }
    }

    /// How many bytes follow it.
    pub fn bytes(&self) -> u64 {
        self.shapes.bytes()
    }

    /// The patches in `body`, if it is undamaged and is what was ordered.
    pub fn split(&self, name: ParcelName, base: Option<PublishId>, body: &Bytes) -> Result<Vec<Patch>> {
        let patches = self
            .shapes
            .split(body)
            .filter(|_| self.sum == self.checksum(name, base, std::slice::from_ref(body)));
        patches.ok_or_else(|| Error::unavailable("the patches' checksum is wrong"))
    }

    fn checksum(&self, name: ParcelName, base: Option<PublishId>, body: &[Bytes]) -> u64 {
        let mut sum = Checksum::default();
        sum.update(&encode(&(name, base, &self.shapes)));
        body.iter().for_each(|part| sum.update(part));
        sum.finish()
    }
}

/// Describes one uncut delta.
///
/// A digest covers whole bytes, so nobody without the base can check a delta against it. And a damaged delta would give
/// cuts and sums that agree with each other. So its writer's checksum stays with it until it is cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hop {
    /// The digest of the state that it is applied to.
    #[serde(rename = "f")]
    pub from: Hash,
    /// The digest of the state that it leads to.
    #[serde(rename = "t")]
    pub to: Hash,
    /// Its length.
    #[serde(rename = "l")]
    pub len: u32,
    /// The writer's checksum, bound to both digests.
    proof: u64,
}

impl Hop {
    /// `sum` is the checksum that the delta's writer gave it.
    pub fn new(from: Hash, to: Hash, len: u32, sum: u64) -> Self {
        Self { from, to, len, proof: checksum(&encode(&(from, to, sum))) }
    }

    /// Whether these are the bytes that the writer sent for this hop.
    pub fn matches(&self, delta: &[u8]) -> bool {
        *self == Self::new(self.from, self.to, delta.len() as u32, checksum(delta))
    }
}

/// Tells a source which stencils a host will ask it for, so that it cuts each delta once for all askers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Notice {
    /// The model.
    pub model: String,
    /// The hash of the layout.
    pub layout: Hash,
    /// A random number that stands for the host. A notice replaces the last one with the same.
    pub asker: u64,
    /// The stencils of each extent. An extent may be listed several times.
    #[serde(with = "wire::frozen")]
    pub stencils: Vec<(u32, Arc<[Stencil]>)>,
}
