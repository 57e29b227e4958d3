//! The catalog's types as format 1 stored them. They describe bytes that are on users' disks, so they never
//! change. When a current type does, `upgrade` stops compiling until it says what old data means.
//!
//! The few types that are shared with the current format are pinned by the fixtures.

mod upgrade;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

use bytes::Bytes;
use reshard_base::{Error, Hash, NodeId, Result};
use serde::Deserialize;

use crate::{Durability, ExtentId, HoldId, Peer, PublishId};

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
    model: String,
    run: String,
    layout: Hash,
    bytes: u64,
    tokens: Vec<u64>,
    extents: Vec<Range<u32>>,
    turns: Vec<u32>,
}

#[derive(Deserialize)]
pub(super) struct Commit {
    publish: PublishId,
    options: PublishOptions,
    time_ms: u64,
    durability: Durability,
    extents: Vec<Placed>,
}

#[derive(Deserialize)]
struct Placed {
    digest: Hash,
    holders: [NodeId; 2],
}

#[derive(Deserialize)]
struct PublishOptions {
    version: Option<u64>,
    meta: Option<String>,
    pin: Option<String>,
}

#[derive(Deserialize)]
pub(super) struct Catalog {
    models: BTreeMap<String, Model>,
    groups: BTreeMap<u64, Group>,
    layouts: BTreeMap<Hash, Bytes>,
    holds: BTreeMap<HoldId, Hold>,
    stores: BTreeMap<NodeId, Store>,
    revoked: BTreeSet<u64>,
    published: BTreeMap<PublishId, (String, u64)>,
    last_group: u64,
    ended_groups: VecDeque<u64>,
    changes: VecDeque<(u64, Result<Outcome>)>,
}

#[derive(Deserialize)]
struct Model {
    name: String,
    settings: Settings,
    latest: u64,
    versions: BTreeMap<u64, Version>,
    pins: BTreeMap<String, u64>,
    group: Option<u64>,
    removed: bool,
}

#[derive(Deserialize)]
struct Settings {
    retain: u32,
    durability: Durability,
}

#[derive(Deserialize)]
struct Version {
    info: VersionInfo,
    extents: Vec<Placed>,
    holds: u64,
    removed: bool,
}

#[derive(Deserialize)]
struct VersionInfo {
    number: u64,
    meta: Option<String>,
    run: String,
    time_ms: u64,
    pins: Vec<String>,
    bytes: u64,
    durability: Durability,
    layout: Hash,
    publish: PublishId,
}

#[derive(Deserialize)]
struct Group {
    sealed: NewGroup,
    committed: u64,
    last_version: u64,
    ended: Option<Error>,
}

#[derive(Deserialize)]
struct Hold {
    model: String,
    version: u64,
    by_node: bool,
}

#[derive(Deserialize)]
struct Store {
    address: String,
    host: String,
    draining: bool,
}

#[derive(Deserialize)]
enum Outcome {
    Done,
    Group(u64),
    Version(u64),
    Settings(Settings),
}
