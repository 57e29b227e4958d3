//! The catalog's types as format 1 stored them. They describe bytes that are on users' disks, so they never
//! change. Those that are still as they were are taken from format 3.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

use bytes::Bytes;
use reshard_base::NodeId;
use serde::Deserialize;

use super::format_3::{Durability, Error, ExtentId, Hash, Hold, Outcome, Peer, Settings, Store};
use reshard_wire::{HoldId, PublishId};

#[derive(Deserialize)]
pub(super) enum Command {
    RegisterStore { peer: Peer, host: String },
    OpenGroup { group: NewGroup, layout: Bytes },
    EndGroup { group: u64, reason: Error },
    Commit(Commit),
    Hold { id: HoldId, model: String, selector: Selector, by_node: bool },
    Release(Vec<HoldId>),
    Move { extent: ExtentId, from: NodeId, to: NodeId },
    Change { request: u64, change: Change },
}

#[derive(Deserialize)]
pub(super) enum Change {
    Pin { model: String, version: u64, name: String },
    Unpin { model: String, name: String },
    Remove { model: String, version: Option<u64> },
    Configure { model: String, retain: Option<u32>, durability: Option<Durability> },
    Drain { node: NodeId, draining: bool },
    RemoveNode(NodeId),
    Revoke(u64),
}

#[derive(Deserialize)]
pub(super) enum Selector {
    Latest,
    Number(u64),
    Pin(String),
    After(#[expect(dead_code, reason = "the number is stored, but decides nothing")] u64),
}

#[derive(Deserialize)]
pub(super) struct NewGroup {
    pub model: String,
    pub run: String,
    pub layout: Hash,
    pub bytes: u64,
    pub tokens: Vec<u64>,
    pub extents: Vec<Range<u32>>,
    pub turns: Vec<u32>,
}

#[derive(Deserialize)]
pub(super) struct Commit {
    pub publish: PublishId,
    pub options: PublishOptions,
    pub time_ms: u64,
    pub durability: Durability,
    pub extents: Vec<Placed>,
}

#[derive(Deserialize)]
pub(super) struct Placed {
    pub digest: Hash,
    pub holders: [NodeId; 2],
}

#[derive(Deserialize)]
pub(super) struct PublishOptions {
    pub version: Option<u64>,
    pub meta: Option<String>,
    pub pin: Option<String>,
}

#[derive(Deserialize)]
pub(super) struct Catalog {
    pub models: BTreeMap<String, Model>,
    pub groups: BTreeMap<u64, Group>,
    pub layouts: BTreeMap<Hash, Bytes>,
    pub holds: BTreeMap<HoldId, Hold>,
    pub stores: BTreeMap<NodeId, Store>,
    pub revoked: BTreeSet<u64>,
    pub published: BTreeMap<PublishId, (String, u64)>,
    pub last_group: u64,
    pub ended_groups: VecDeque<u64>,
    pub changes: VecDeque<(u64, Result<Outcome, Error>)>,
}

#[derive(Deserialize)]
pub(super) struct Model {
    pub name: String,
    pub settings: Settings,
    pub latest: u64,
    pub versions: BTreeMap<u64, Version>,
    pub pins: BTreeMap<String, u64>,
    pub group: Option<u64>,
    pub removed: bool,
}

#[derive(Deserialize)]
pub(super) struct Version {
    pub info: VersionInfo,
    pub extents: Vec<Placed>,
    pub holds: u64,
    pub removed: bool,
}

#[derive(Deserialize)]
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
}

#[derive(Deserialize)]
pub(super) struct Group {
    pub sealed: NewGroup,
    pub committed: u64,
    pub last_version: u64,
    pub ended: Option<Error>,
}
