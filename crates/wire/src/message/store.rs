//! What writers, the leader and other stores say to a store.

use std::time::Duration;

use reshard_base::{Hash, NodeId};
use serde::{Deserialize, Serialize};

use super::Descent;
use crate::{
    Durability, ExtentId, PublishId, Seal,
    chain::{Ancestor, Link, State},
    salvage::{Remains, RepairOrder},
};

/// A request to a store.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum StoreRequest {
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
    ReadBack { store: NodeId, parts: Vec<super::UnsavedPart>, pass: super::Pass },
    /// Answered with `Done` once the node has called the leader, and so has seen its present state.
    Witness,
    /// Has this store read its copy back, or make one. Answered with `Done`. `NotFound` means that every source
    /// answered and part of the extent is in none, and `Conflict` that a source which may have it didn't answer.
    /// Any other error is this store's own.
    Repair { store: NodeId, order: RepairOrder },
    /// Has this store upload a part of a version to its archive. Answered with `Uploaded`.
    Archive { store: NodeId, order: Box<super::ArchiveOrder> },
    /// Answered with `Room`: the bytes that this store could take after each round of deletions. It deletes nothing.
    Forecast { store: NodeId, deletions: Deletions },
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
}

/// See [`StoreRequest`] for which goes with which.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "described with their requests")]
pub enum StoreResponse {
    Done,
    Unproven,
    Unsound(Vec<ExtentId>),
    Uploaded(super::Uploaded),
    Room(Vec<u64>),
    /// `delta` asks for the delta that was offered. Otherwise the store needs the whole extent, which may be coded if it
    /// `takes_coded`.
    Admitted {
        delta: bool,
        takes_coded: bool,
    },
    /// `is_delta` tells whether the store has a delta from the base that was offered.
    Kept {
        is_delta: bool,
        /// What its file takes on the disk.
        file_bytes: u64,
    },
    Extent(Seal),
    /// The same, but its bytes follow coded.
    CodedExtent(Seal),
    Ancestry(Vec<Ancestor>),
    Remains(Remains),
    /// See [`Scraps`](crate::salvage::Scraps).
    Scraps {
        doubtful: Vec<std::ops::Range<u32>>,
    },
    Hops(Vec<Option<u32>>),
}

impl StoreRequest {
    /// The store that it is meant for, if no other will do. A wiped node has a new id at the old address.
    pub fn store(&self) -> Option<NodeId> {
        match self {
            Self::Put { store, .. }
            | Self::CatchUp { store, .. }
            | Self::Confirm { store, .. }
            | Self::ReadBack { store, .. }
            | Self::Forecast { store, .. }
            | Self::Repair { store, .. }
            | Self::Archive { store, .. } => Some(*store),
            _ => None,
        }
    }
}

/// Why a store is asked to confirm extents, which says what it must read back first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Occasion {
    /// It has just taken their deltas as a stand-in, and has nothing that they rest on.
    StandIn,
    /// Like `Commit`, while their other holder is absent. Nobody else can give their bases, so it also tries its disk.
    SoleHolder,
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
