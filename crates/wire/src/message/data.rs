//! Messages to and from a node's store and stager. Tensor bytes follow their message raw.

use std::time::Duration;

use bytes::Bytes;
use reshard_base::{Hash, NodeId};
use reshard_plan::Demand;
use serde::{Deserialize, Serialize};

use super::{Ask, Basis, Descent, Head, Notice, ReaderReport, Roll, Shapes};
use crate::{
    Durability, ExtentId, HoldId, NodeStats, PublishId, Seal, Selector, Tenure, VersionInfo,
    chain::{Ancestor, Link, State},
    salvage::{Remains, RepairOrder},
};

/// Why a store is asked to confirm extents, which says what it must read back first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Occasion {
    /// It has just taken their deltas as a stand-in, and has nothing that they rest on.
    StandIn,
    /// Like `Commit`, while their other holder is absent. Nobody else can give their bases, so it also tries its disk.
    SoleHolder,
    /// They have just been stored. It reads their chains, but for the files that it has read since the ranks were done.
    /// They have just been stored, and may be saved after their commit. It only looks at their files.
    Commit,
    /// They have just been stored, and must be saved by their commit.
    /// It reads their chains, but for the files that it has read since the ranks were done.
    Publish {
        /// How long ago this leader first had the word of all ranks.
        closed_for: Duration,
    },
    /// They are of an earlier version, so it reads all their files.
    Revert,
}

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
    /// Answered with `Voters`: their addresses, as the leader last gave them to this node, and the fingerprint of the
    /// revocations that it knows.
    Voters,

    /// Offers this store an extent. If it needs bytes that the request doesn't carry, it answers `Admitted` when it
    /// has room, and reads a [`Body`](super::Body) and its bytes. It answers `Kept` once the extent is as safe as asked.
    /// `turn` counts the extents of the writer's host, and orders those that wait. A store whose disk is slow refuses,
    /// unless the writer `insists` because it has tried every store.
    Put { store: NodeId, turn: u32, insists: bool, seal: Seal, durability: Durability, base: Option<Descent> },
    /// Has this store fetch the deltas that lead to `state` from the stores at these addresses. Answered with `Done`, or
    /// with `NotFound` if it has nothing for them to rest on.
    CatchUp { store: NodeId, state: State, holders: Vec<String> },
    /// Answered with `Done` if the node is this store and has all these extents, checked as the `occasion` asks.
    /// `Unproven` says the same, but that a `ReadBack` must come before they are saved.
    Confirm {
        store: NodeId,
        publish: PublishId,
        extents: Vec<(u32, Hash)>,
        durability: Durability,
        occasion: Occasion,
    },
    /// Has this store read back what the extents of committed versions rest on. Answered with `Unsound`: those that failed.
    ReadBack { store: NodeId, parts: Vec<super::UnsavedPart> },
    /// Answered with `Done` once the node has called the leader, and so has seen its present state.
    Witness,
    /// Has this store read its copy back, or make one. Answered with `Done`. `NotFound` means that every source
    /// answered and part of the extent is in none, and `Conflict` that a source which may have it didn't answer.
    /// Any other error is this store's own.
    Repair { store: NodeId, order: RepairOrder },
    /// Has this store upload a part of a version to its archive. Answered with `Uploaded`.
    Archive { store: NodeId, order: Box<super::ArchiveOrder> },
    /// Answered with `Ancestry`: what the store has of this state and of those before it, newest first.
    Ancestry(State),
    /// Answered with `Done`, then the delta, from any file that has it right.
    ReadDelta(Link),
    /// Answered with `Scraps`, then what a damaged file gives in the delta's place. A file that has lost its name may be
    /// any extent's, so `skip` passes over that many likelier files. `NotFound` means that no file is left.
    ReadScraps { link: Link, skip: u32 },
    /// Answered with `Remains`.
    Survey { id: ExtentId, digest: Hash },
    /// Answered with `Done`, then one chunk of the extent, from any file that has it right.
    ReadChunk { seal: Seal, chunk: u32 },
    /// Like `ReadScraps`, for one chunk of a whole extent.
    ReadChunkScraps { seal: Seal, chunk: u32, skip: u32 },
    /// Answered with `Extent`, then its bytes.
    ReadExtent { id: ExtentId, digest: Hash },
    /// Answered with `Hops`: how many deltas lead to each of these states from `base`, if the store has them all.
    CountHops { base: PublishId, states: Vec<State> },

    /// Asks a store, a keeper, an owner or a relay for parcels. Answered with a `Parcel` and its bytes for each order, or
    /// with `Declined`.
    Ask(Ask),
    /// Answered with `Done`.
    Expect(Notice),
    /// Answered with `Keepers`: those that this node knows of a model, and its place.
    Keepers { model: String },

    /// Adds a reader's view to its host's demand, until the connection closes. Answered with `Done`, and then with
    /// `Buffers` whenever the node has freed one.
    Register { model: String, view: Demand },
    /// Resolves and holds a version for a local reader, until `Release` or the connection's end.
    /// Answered with `Held`. While it waits, the node pulls ahead for `waiter`. Readers that ask together share a hold,
    /// unless it `is_own`.
    Hold { model: String, selector: Selector, waiter: Option<Waiter>, is_own: bool },
    /// Raises the tenure of this connection's hold. Answered with `Done` once the catalog has that.
    Keep(Tenure),
    /// Renews a hold that an earlier process of this node took for a local reader, until the connection closes.
    /// Answered with `Done`, once the hold has `tenure`. A `Hold` of that number may follow, and then uses this hold, so the
    /// version may be a removed one.
    Adopt { model: String, number: u64, hold: HoldId, tenure: Tenure },
    /// Stages the held version for a registered view. Answered with `Staged`, then the buffer's
    /// descriptor. `known` is a demand that the reader has, and needn't be sent. With a `basis` it may be
    /// answered with `Patching` and any number of `Patches` first. `Done` in the place of `Staged` then says that
    /// they are all. `damaged` is the `buffer` of a spill file that the reader has failed to read.
    /// `relapse` says why it has no use for patches. `selector` is what its caller asked for: if the version can't be
    /// read and that has come to mean another, the answer is `NotFound`.
    Stage {
        view: Hash,
        known: Option<Hash>,
        basis: Option<Basis>,
        damaged: Option<u64>,
        relapse: Option<crate::Relapse>,
        selector: Option<Selector>,
    },
    /// Answered with `Done` while the node's renewals of the hold reach the catalog.
    Ping,
    /// The reader has finished with the hold and the buffer. Answered with `Done`.
    Release,
    /// Lists a local reader until the connection closes. It sends this again whenever it has changed or has heard of a
    /// roll call, and every few seconds. Each is answered with `Heard`, which also comes whenever that changes.
    Report(ReaderReport),
    /// Has the node ask the catalog whether a version exists. Answered with `HasVersion`.
    HasVersion { model: String, number: u64 },
    /// Answered with `Room`: the bytes that this store could take after each round of deletions. It deletes nothing.
    Forecast { store: NodeId, deletions: Deletions },
}

/// Publishes that may be deleted to make room.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Deletions {
    /// Each round comes on top of those before it.
    pub rounds: Vec<Vec<PublishId>>,
    /// Whether the room is wanted on the disk or in memory.
    pub durability: Durability,
    /// The longest extent whose delta is to come. Room to compact that must stay free.
    pub base_len: u32,
    /// The longest extent or delta that is to come. It passes through memory on its way to the disk.
    pub transfer_len: u32,
}

/// A node's answer. See [`DataRequest`] for which goes with which.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "described with their requests")]
pub enum DataResponse {
    Done,
    Unproven,
    Unsound(Vec<ExtentId>),
    Uploaded(super::Uploaded),
    Stats(NodeStats),
    Layout(Bytes),
    Answer(Bytes),
    Voters(Vec<String>, u64),
    /// `delta` asks for the delta that was offered. Otherwise the store needs the whole extent.
    Admitted {
        delta: bool,
    },
    /// `is_delta` tells whether the store has a delta from the base that was offered.
    Kept {
        is_delta: bool,
        /// What its file takes on the disk.
        file_bytes: u64,
    },
    Extent(Seal),
    Ancestry(Vec<Ancestor>),
    Remains(Remains),
    /// See [`Scraps`](crate::salvage::Scraps).
    Scraps {
        doubtful: Vec<std::ops::Range<u32>>,
    },
    Hops(Vec<Option<u32>>),
    Keepers(super::Keepers, crate::Place),
    Declined,
    HasVersion(bool),
    /// `order` is the place of the order that it answers. If it `is_coded`, its bytes follow as entropy-coded blocks.
    Parcel {
        order: u32,
        head: Head,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_coded: bool,
    },
    /// `claim` counts the descriptors that follow. The reader keeps them for as long as it needs the hold, which then
    /// outlives the node.
    Held {
        hold: HoldId,
        version: VersionInfo,
        claim: u8,
    },
    /// `buffer` numbers the shared buffer, so that a reader can keep its mapping. `live` lists the
    /// buffers that the node may hand out again. `order` names the order of the buffer's bytes.
    Staged {
        demand: Option<Demand>,
        order: Hash,
        buffer: u64,
        live: Vec<u64>,
        digests: Vec<Hash>,
        /// What the parcels are sorted by, if the descriptor is of a spill file and not of memory.
        spilled: Option<reshard_plan::Seams>,
        /// The checksum of each parcel, if they are in memory. Release 0.5 sends none.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        sums: Vec<u64>,
        /// Whether no extent of the version is stored as a delta.
        is_dense: bool,
        /// Why it doesn't come as patches.
        reason: String,
    },
    /// The buffers that the node may hand out again. A reader unmaps any other.
    Buffers(Vec<u64>),
    /// Patches follow, for a view whose plan has this `order`. Here and in `Staged`, `digests` are those of all the
    /// version's extents, as the catalog has them.
    Patching {
        order: Hash,
        digests: Vec<Hash>,
    },
    /// Some of a view's patches follow, one for each of these extents, which come in any order. Each leads to the
    /// digest beside it. Those of an open publish may come before `Held`, and aren't sent again after it.
    Patches {
        extents: Vec<(u32, Hash)>,
        shapes: Shapes,
        /// The checksum of their bytes. A piece that comes whole has nothing else to be verified against.
        sum: u64,
    },
    /// The leader's last roll call, the sequence of the reader's last report that it has, and the node's host.
    Heard {
        roll: Roll,
        listed: u64,
        host: String,
    },
    Room(Vec<u64>),
}

/// A reader that will stage the version that it waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Waiter {
    /// The hash of its view.
    pub view: Hash,
    /// The state that it can be patched from.
    pub basis: Option<Basis>,
}
