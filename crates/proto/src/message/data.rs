//! Messages to and from a node's store and stager. Tensor bytes follow their message raw.

use bytes::Bytes;
use reshard_base::{Checksum, Hash, NodeId, encode};
use reshard_plan::{Demand, Gather};
use serde::{Deserialize, Serialize};

use super::{Basis, Bundles, Descent, Patch, PatchRelay, PatchRequest};
use crate::{
    Durability, ExtentId, HoldId, Located, NodeStats, PublishId, Seal, Selector, VersionInfo,
    chain::{Ancestor, Link, State},
    salvage::{Remains, RepairOrder},
};

/// A request to a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum DataRequest {
    /// Answered with `Stats`.
    Stats,
    /// Answered with `Layout`.
    Layout(Hash),
    /// Answered with `Answer`: the leader's encoded answer with this hash.
    Answer(Hash),
    /// Answered with `Voters`: their addresses, as the leader last gave them to this node.
    Voters,

    /// Offers this store an extent. If it needs bytes that the request doesn't carry, it answers `Admitted` when it
    /// has room, and reads a [`Body`](super::Body) and its bytes. It answers `Kept` once the extent is as safe as asked.
    /// `turn` counts the extents of the writer's host, and orders those that wait.
    Put { store: NodeId, turn: u32, seal: Seal, durability: Durability, base: Option<Descent> },
    /// Answered with `Done` if the node is this store and has all these extents, checked since it started.
    Confirm { store: NodeId, publish: PublishId, extents: Vec<(u32, Hash)>, durability: Durability },
    /// Has this store read its copy back, or make one. Answered with `Done`. `NotFound` means that every source
    /// answered and part of the extent is in none, and `Conflict` that a source which may have it didn't answer.
    /// Any other error is this store's own.
    Repair { store: NodeId, order: RepairOrder },
    /// Answered with `Lineage`: what the store has of this state and of those before it, newest first.
    Lineage(State),
    /// Answered with `Done`, then the delta, from any file that has it right.
    ReadDelta(Link),
    /// Answered with `Remains`.
    Survey { id: ExtentId, digest: Hash },
    /// Answered with `Done`, then one chunk of the extent, from any file that has it right.
    ReadChunk { seal: Seal, chunk: u32 },
    /// Answered with `Extent`, then its bytes.
    ReadExtent { id: ExtentId, digest: Hash },
    /// Has a store cut a parcel. Answered with `Parcel`, then its bytes.
    Cut { id: ExtentId, name: ParcelName, gather: Gather },
    /// Has a store cut patches. Answered with `Bundles`.
    Patches(PatchRequest),

    /// Asks a member of the cohort for patches. Answered with `Bundles`.
    RelayPatches(PatchRelay),
    /// Asks a member of the cohort for a parcel. Answered with `Parcel`, then its bytes.
    Relay(Relay),

    /// Adds a reader's view to its host's demand, until the connection closes. Answered with `Done`, and then with
    /// `Buffers` whenever the node has freed one.
    Register { model: String, view: Demand },
    /// Resolves and holds a version for a local reader, until `Release` or the connection's end.
    /// Answered with `Held`. While it waits, the node pulls ahead the patches from `basis`.
    Hold { model: String, selector: Selector, basis: Option<Basis> },
    /// Stages the held version for a registered view. Answered with `Staged`, then the buffer's
    /// descriptor. `known` is a demand that the reader has, and needn't be sent. With a `basis` it may be
    /// answered with `Patching` and any number of `Patches` first. `Done` in the place of `Staged` then says that
    /// they are all. `damaged` is the `buffer` of a spill file that the reader has failed to read.
    Stage { view: Hash, known: Option<Hash>, basis: Option<Basis>, damaged: Option<u64> },
    /// Answered with `Done` while the node's renewals of the hold reach the catalog.
    Ping,
    /// The reader has finished with the hold and the buffer. Answered with `Done`.
    Release,
}

/// A node's answer. See [`DataRequest`] for which goes with which.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "described with their requests")]
pub enum DataResponse {
    Done,
    Stats(NodeStats),
    Layout(Bytes),
    Answer(Bytes),
    Voters(Vec<String>),
    /// `delta` asks for the delta that was offered. Otherwise the store needs the whole extent.
    Admitted {
        delta: bool,
    },
    /// `is_delta` tells whether the store has a delta from the base that was offered.
    Kept {
        is_delta: bool,
    },
    Extent(Seal),
    Lineage(Vec<Ancestor>),
    Remains(Remains),
    /// `sum` is [`ParcelName::checksum`] of the parcel.
    Parcel {
        sum: u64,
    },
    Held {
        hold: HoldId,
        version: VersionInfo,
    },
    /// `buffer` numbers the shared buffer, so that a reader can keep its mapping. `live` lists the
    /// buffers that the node may hand out again. `order` names the order of the buffer's bytes.
    Staged {
        demand: Option<Demand>,
        order: Hash,
        buffer: u64,
        live: Vec<u64>,
        digests: Vec<Hash>,
        /// Each parcel's checksum, if the descriptor is of a spill file and not of memory.
        spilled: Option<Vec<u64>>,
        /// Whether no extent of the version is stored as a delta.
        is_dense: bool,
    },
    /// The buffers that the node may hand out again. A reader unmaps any other.
    Buffers(Vec<u64>),
    /// Patches follow, for a view whose plan has this `order`. Here and in `Staged`, `digests` are those of all the
    /// version's extents, as the catalog has them.
    Patching {
        order: Hash,
        digests: Vec<Hash>,
    },
    /// Some of a view's patches, each with its extent, in any order.
    Patches(Vec<(u32, Patch)>),
    Bundles(Bundles),
}

/// A request for a parcel, with all that a member of the cohort needs to read through to a store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Relay {
    /// The model.
    pub model: String,
    /// The publish's layout.
    pub layout: Hash,
    /// The publish.
    pub publish: PublishId,
    /// The parcel.
    pub name: ParcelName,
    /// Its extent.
    pub extent: Located,
}

/// Names a parcel by what it is cut from, never by a version number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ParcelName {
    /// The extent's digest.
    pub digest: Hash,
    /// The demand's hash.
    pub demand: Hash,
    /// The plan's byte order.
    pub order: Hash,
    /// The parcel's index in the plan.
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
        sum.update(&encode(self));
        sum
    }
}
