//! The catalog's types as format 3 stores them. Once it is released they never change: a field that is added to
//! a type in memory needs a format 4. Earlier formats take from here the types that they have in common with it.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use reshard_base::{Hash, NodeId};

use super::convert::{Stores, stored_as_they_are, stored_enum, stored_struct};
use crate::{
    ExtentId, HoldId, PublishId,
    catalog::{self, numbering, pins::Pins},
};

// Names are frozen themselves.
stored_as_they_are!(Hash, NodeId, BTreeSet<NodeId>, [NodeId; 2], PublishId, ExtentId, HoldId);

stored_enum!(Command for catalog::Command {
    RegisterStore { peer: Peer, host: String },
    OpenGroup { group: NewGroup, layout: Bytes },
    EndGroup { group: u64, reason: Error },
    Commit(commit: Commit),
    Hold { id: HoldId, model: String, selector: Selector, by_node: bool },
    Release(holds: Vec<HoldId>),
    Move { extent: ExtentId, from: NodeId, to: NodeId },
    Change { request: RequestId, change: Change },
    NoteLoss,
    Revert { request: RequestId, model: String, version: u64, time_ms: u64 },
    Refuse { request: RequestId, reason: Error },
    Revoke { credential: u64, warrant: Bytes },
    OpenStandby { group: NewGroup, layout: Bytes },
    NoteSite { store: NodeId, site: Site },
    Displace(stores: Vec<NodeId>),
});

stored_struct!(RequestId for catalog::RequestId { number: u64, after: Option<u64> });

stored_enum!(Change for catalog::Change {
    Pin { model: String, version: u64, name: String },
    Unpin { model: String, name: String },
    Remove { model: String, version: Option<u64> },
    Configure { model: String, retain: Option<u32>, durability: Option<Durability> },
    Drain { node: NodeId, draining: bool },
    RemoveNode(node: NodeId),
    Revoke(credential: u64),
    MovePin { model: String, version: u64, name: String },
    DrainSpare(node: NodeId),
});

stored_enum!(Selector for crate::Selector {
    Latest,
    Number(number: u64),
    Pin(name: String),
    After(number: u64),
    Changed(name: String, from: u64),
});

stored_enum!(Durability for crate::Durability {
    Memory,
    Disk,
});

stored_struct!(Peer for crate::Peer { id: NodeId, address: String });

stored_struct!(NewGroup for catalog::NewGroup {
    model: String,
    run: String,
    layout: Hash,
    bytes: u64,
    tokens: Vec<u64>,
    extents: Vec<Range<u32>>,
    turns: Vec<u32>,
    footing: Footing,
});

stored_enum!(Footing for crate::rejoin::Footing {
    Together,
    Reopened,
    Apart,
});

stored_struct!(Commit for catalog::Commit {
    publish: PublishId,
    options: PublishOptions,
    time_ms: u64,
    durability: Durability,
    extents: Vec<Placed>,
    footprint: Option<Footprint>,
});

stored_struct!(Footprint for crate::Footprint { stored_bytes: u64, elements: u64, compared: u64, changed: u64 });

stored_struct!(PublishOptions for crate::PublishOptions {
    version: Option<u64>,
    meta: Option<String>,
    pin: Option<String>,
    step: Option<i64>,
    move_pin: bool,
});

stored_struct!(Placed for crate::Placed { digest: Hash, holders: [NodeId; 2], is_delta: bool });

stored_struct!(Error for reshard_base::Error { kind: ErrorKind, message: String });

stored_enum!(ErrorKind for reshard_base::ErrorKind {
    InvalidArgument,
    NotFound,
    Conflict,
    Unavailable,
    Timeout,
    Denied,
    Full,
});

stored_struct!(Catalog for catalog::Catalog {
    models: BTreeMap<String, Model>,
    groups: BTreeMap<u64, Group>,
    layouts: BTreeMap<Hash, Bytes>,
    holds: BTreeMap<HoldId, Hold>,
    stores: BTreeMap<NodeId, Store>,
    sites: BTreeMap<NodeId, Site>,
    displaced: BTreeSet<NodeId>,
    revoked: BTreeSet<u64>,
    warrants: BTreeMap<u64, Bytes>,
    published: BTreeMap<PublishId, (String, u64)>,
    last_group: u64,
    numbering: Numbering,
    ended_groups: VecDeque<u64>,
    changes: VecDeque<(u64, Result<Outcome, Error>)>,
    changes_forgotten: u64,
});

stored_struct!(Model for catalog::Model {
    name: String,
    settings: Settings,
    latest: u64,
    versions: BTreeMap<u64, Version>,
    pins: BTreeMap<String, u64>,
    group: Option<u64>,
    removed: bool,
});

impl Stores<Pins> for BTreeMap<String, u64> {
    fn store(pins: &Pins) -> Self {
        pins.by_name().clone()
    }

    fn load(self) -> Pins {
        self.into()
    }
}

stored_struct!(Settings for crate::Settings { retain: u32, durability: Durability });

impl Stores<Arc<crate::VersionInfo>> for VersionInfo {
    fn store(live: &Arc<crate::VersionInfo>) -> Self {
        Self::store(&**live)
    }

    fn load(self) -> Arc<crate::VersionInfo> {
        Arc::new(Stores::load(self))
    }
}

stored_struct!(Version for catalog::Version {
    info: VersionInfo,
    extents: Vec<Placed>,
    holds: u64,
    removed: bool,
});

stored_struct!(VersionInfo for crate::VersionInfo {
    number: u64,
    meta: Option<String>,
    run: String,
    time_ms: u64,
    pins: Vec<String>,
    bytes: u64,
    durability: Durability,
    layout: Hash,
    publish: PublishId,
    step: Option<i64>,
    footprint: Option<Footprint>,
    reverted_to: Option<u64>,
});

stored_struct!(Group for catalog::Group {
    sealed: NewGroup,
    committed: u64,
    last_version: u64,
    ended: Option<Error>,
});

stored_struct!(Hold for catalog::Hold { model: String, version: u64, by_node: bool });

stored_struct!(Store for catalog::Store { address: String, host: String, draining: bool });

stored_struct!(Site for crate::Site { folder: String, mount: String, within: String });

stored_enum!(Outcome for catalog::Outcome {
    Done,
    Group(id: u64),
    Version(number: u64),
    Settings(settings: Settings),
});

stored_struct!(Numbering for numbering::Numbering {
    floor: Floor,
    own_floors: BTreeMap<String, u64>,
    highest: u64,
});

stored_enum!(Floor for numbering::Floor {
    None,
    At(floor: u64),
    Watching(floor: u64, fork: Fork),
});

stored_struct!(Fork for numbering::Fork { end: Stamp, era: u64, groups: (u64, u64) });

stored_struct!(Stamp for numbering::End { line: Line, entries: u64, alone: bool, reach: u64 });

stored_struct!(Line for reshard_base::Line { era: Era, branch: u64 });

stored_struct!(Era for reshard_base::Era { number: u64, forced_at_us: u64 });
