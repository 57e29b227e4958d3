//! A reader's conversations with its own host's node, which answers them only on its Unix socket.

use reshard_base::{Hash, wire};
use reshard_plan::Demand;
use serde::{Deserialize, Serialize};

use super::{Basis, ReaderReport, Roll, Shapes};
use crate::{HoldId, Selector, Tenure, VersionInfo};

/// A reader's request to its own node.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum LocalRequest {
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
}

/// See [`LocalRequest`] for which goes with which.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "described with their requests")]
pub enum LocalResponse {
    Done,
    HasVersion(bool),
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
        /// The checksum of each parcel, if they are in memory.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        sums: Vec<u64>,
        /// Those of the parts of parcels that several views share, if they are in memory.
        #[serde(default)]
        cells: reshard_plan::CellSums,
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
        #[serde(with = "wire::frozen")]
        extents: Vec<(u32, Hash)>,
        #[serde(with = "wire::frozen")]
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
}

/// A reader that will stage the version that it waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Waiter {
    /// The hash of its view.
    pub view: Hash,
    /// The state that it can be patched from.
    pub basis: Option<Basis>,
}
