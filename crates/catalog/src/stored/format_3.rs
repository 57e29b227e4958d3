//! The catalog's types as format 3 stored them. They describe bytes that are on users' disks, so their fields, variants
//! and order never change. Earlier formats take from here the types that they have in common with it.
//!
//! `Deserialize` reads those bytes. `Serialize` says what they mean now: it writes format 4, from which the types in memory
//! are read by name. So a field that is added in memory gets its default, and one that is removed is skipped, with no
//! change here. Anything else takes an attribute for serializing only, such as `rename(serialize)` or `serialize_with`.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

use bytes::Bytes;
use reshard_base::NodeId;
use serde::{Deserialize, Serialize};

use reshard_wire::{HoldId, PublishId};

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "reshard_base::Hash")]
pub(super) struct BareHash([u8; 16]);

pub(super) type Hash = BareHash;

impl From<BareHash> for reshard_base::Hash {
    fn from(BareHash(bytes): BareHash) -> Self {
        Self(bytes)
    }
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "reshard_wire::ExtentId")]
pub(super) struct ExtentId {
    publish: PublishId,
    index: u32,
}

impl From<ExtentId> for reshard_wire::ExtentId {
    fn from(ExtentId { publish, index }: ExtentId) -> Self {
        Self { publish, index }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) enum Command {
    RegisterStore {
        peer: Peer,
        host: String,
    },
    OpenGroup {
        group: NewGroup,
        layout: Bytes,
    },
    EndGroup {
        group: u64,
        reason: Error,
    },
    Commit(Commit),
    Hold {
        id: HoldId,
        model: String,
        selector: Selector,
        by_node: bool,
    },
    Release(Vec<HoldId>),
    Move {
        extent: ExtentId,
        from: NodeId,
        to: NodeId,
    },
    Change {
        request: RequestId,
        change: Change,
    },
    NoteLoss,
    Revert {
        request: RequestId,
        model: String,
        version: u64,
        time_ms: u64,
    },
    Refuse {
        request: RequestId,
        reason: Error,
    },
    Revoke {
        credential: u64,
        warrant: Bytes,
    },
    OpenStandby {
        group: NewGroup,
        layout: Bytes,
    },
    #[serde(rename(serialize = "Obsolete"))]
    NoteSite {
        store: NodeId,
        site: Site,
    },
    Displace(Vec<NodeId>),
}

#[derive(Serialize, Deserialize)]
pub(super) struct RequestId {
    pub number: u64,
    pub after: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Change {
    Pin { model: String, version: u64, name: String },
    Unpin { model: String, name: String },
    Remove { model: String, version: Option<u64> },
    Configure { model: String, retain: Option<u32>, durability: Option<Durability> },
    Drain { node: NodeId, draining: bool },
    RemoveNode(NodeId),
    Revoke(u64),
    MovePin { model: String, version: u64, name: String },
    DrainSpare(NodeId),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Selector {
    Latest,
    Number(u64),
    Pin(String),
    After(u64),
    Changed(String, u64),
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all(serialize = "lowercase"))]
pub(super) enum Durability {
    Memory,
    Disk,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Peer {
    pub id: NodeId,
    pub address: String,
}

#[derive(Serialize, Deserialize)]
pub(super) struct NewGroup {
    pub model: String,
    pub run: String,
    pub layout: Hash,
    pub bytes: u64,
    pub tokens: Vec<u64>,
    pub extents: Vec<Range<u32>>,
    pub turns: Vec<u32>,
    pub footing: Footing,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Footing {
    Together,
    Reopened,
    Apart,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Commit {
    pub publish: PublishId,
    pub options: PublishOptions,
    pub time_ms: u64,
    pub durability: Durability,
    pub extents: Vec<Placed>,
    pub footprint: Option<Footprint>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Footprint {
    pub stored_bytes: u64,
    pub elements: u64,
    pub compared: u64,
    pub changed: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct PublishOptions {
    pub version: Option<u64>,
    pub meta: Option<String>,
    pub pin: Option<String>,
    pub step: Option<i64>,
    pub move_pin: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Placed {
    #[serde(rename(serialize = "d"))]
    pub digest: Hash,
    #[serde(rename(serialize = "h"))]
    pub holders: [NodeId; 2],
    #[serde(rename(serialize = "c"))]
    pub is_delta: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Error {
    pub kind: ErrorKind,
    pub message: String,
}

#[derive(Serialize, Deserialize)]
pub(super) enum ErrorKind {
    InvalidArgument,
    NotFound,
    Conflict,
    Unavailable,
    Timeout,
    Denied,
    Full,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Catalog {
    pub models: BTreeMap<String, Model>,
    pub groups: BTreeMap<u64, Group>,
    pub layouts: BTreeMap<Hash, Bytes>,
    pub holds: BTreeMap<HoldId, Hold>,
    pub stores: BTreeMap<NodeId, Store>,
    pub sites: BTreeMap<NodeId, Site>,
    pub displaced: BTreeSet<NodeId>,
    pub revoked: BTreeSet<u64>,
    pub warrants: BTreeMap<u64, Bytes>,
    pub published: BTreeMap<PublishId, (String, u64)>,
    pub last_group: u64,
    pub numbering: Numbering,
    pub ended_groups: VecDeque<u64>,
    pub changes: VecDeque<(u64, Result<Outcome, Error>)>,
    pub changes_forgotten: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Model {
    pub name: String,
    pub settings: Settings,
    pub latest: u64,
    pub versions: BTreeMap<u64, Version>,
    pub pins: BTreeMap<String, u64>,
    pub group: Option<u64>,
    pub removed: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Settings {
    pub retain: u32,
    pub durability: Durability,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Version {
    pub info: VersionInfo,
    pub extents: Vec<Placed>,
    pub holds: u64,
    pub removed: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct VersionInfo {
    pub number: u64,
    pub meta: Option<String>,
    pub run: String,
    pub time_ms: u64,
    pub pins: Vec<String>,
    pub bytes: u64,
    pub durability: Durability,
    pub layout: Hash,
    pub publish: PublishId,
    pub step: Option<i64>,
    pub footprint: Option<Footprint>,
    pub reverted_to: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Group {
    pub sealed: NewGroup,
    pub committed: u64,
    pub last_version: u64,
    pub ended: Option<Error>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Hold {
    pub model: String,
    pub version: u64,
    pub by_node: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Store {
    pub address: String,
    pub host: String,
    pub draining: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Site {
    pub folder: String,
    pub mount: String,
    pub within: String,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Outcome {
    Done,
    Group(u64),
    Version(u64),
    Settings(Settings),
}

#[derive(Serialize, Deserialize)]
pub(super) struct Numbering {
    pub floor: Floor,
    pub own_floors: BTreeMap<String, u64>,
    pub highest: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Floor {
    None,
    At(u64),
    Watching(u64, Fork),
}

#[derive(Serialize, Deserialize)]
pub(super) struct Fork {
    pub end: Stamp,
    pub era: u64,
    pub groups: (u64, u64),
}

#[derive(Serialize, Deserialize)]
pub(super) struct Stamp {
    pub line: Line,
    pub entries: u64,
    pub alone: bool,
    pub reach: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Line {
    pub era: Era,
    pub branch: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Era {
    pub number: u64,
    pub forced_at_us: u64,
}
