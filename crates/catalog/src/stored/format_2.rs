//! The catalog's types as format 2 stored them, and what they mean in format 3. They describe bytes that are on users'
//! disks, so they never change. Those that format 3 kept as they were are taken from it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use reshard_base::NodeId;
use serde::Deserialize;

use super::{
    format_3::{
        self as new, Durability, Error, ExtentId, Group, Hash, Hold, NewGroup, Numbering, Outcome, Peer,
        Placed, PublishOptions, Settings, Store,
    },
    upgrade::upgrade_values,
};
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
    NoteLoss,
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
    MovePin { model: String, version: u64, name: String },
}

#[derive(Deserialize)]
pub(super) enum Selector {
    Latest,
    Number(u64),
    Pin(String),
    After(u64),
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
pub(super) struct Catalog {
    pub models: BTreeMap<String, Model>,
    pub groups: BTreeMap<u64, Group>,
    pub layouts: BTreeMap<Hash, Bytes>,
    pub holds: BTreeMap<HoldId, Hold>,
    pub stores: BTreeMap<NodeId, Store>,
    pub revoked: BTreeSet<u64>,
    pub published: BTreeMap<PublishId, (String, u64)>,
    pub last_group: u64,
    pub numbering: Numbering,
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
    pub step: Option<i64>,
}

impl From<Command> for new::Command {
    fn from(command: Command) -> Self {
        match command {
            Command::RegisterStore { peer, host } => Self::RegisterStore { peer, host },
            Command::OpenGroup { group, layout } => Self::OpenGroup { group, layout },
            Command::EndGroup { group, reason } => Self::EndGroup { group, reason },
            Command::Commit(Commit { publish, options, time_ms, durability, extents }) => {
                Self::Commit(new::Commit { publish, options, time_ms, durability, extents, footprint: None })
            }
            Command::Hold { id, model, selector, by_node } => {
                Self::Hold { id, model, selector: selector.into(), by_node }
            }
            Command::Release(ids) => Self::Release(ids),
            Command::Move { extent, from, to } => Self::Move { extent, from, to },
            Command::Change { request, change } => Self::Change {
                request: new::RequestId { number: request, after: None },
                change: change.into(),
            },
            Command::NoteLoss => Self::NoteLoss,
        }
    }
}

impl From<Catalog> for new::Catalog {
    fn from(catalog: Catalog) -> Self {
        Self {
            models: upgrade_values(catalog.models),
            groups: catalog.groups,
            layouts: catalog.layouts,
            holds: catalog.holds,
            stores: catalog.stores,
            sites: BTreeMap::new(),
            displaced: Default::default(),
            revoked: catalog.revoked,
            warrants: BTreeMap::new(),
            published: catalog.published,
            last_group: catalog.last_group,
            numbering: catalog.numbering,
            ended_groups: catalog.ended_groups,
            changes: catalog.changes,
            changes_forgotten: 0,
        }
    }
}

impl From<Model> for new::Model {
    fn from(Model { name, settings, latest, versions, pins, group, removed }: Model) -> Self {
        Self { name, settings, latest, versions: upgrade_values(versions), pins, group, removed }
    }
}

impl From<Version> for new::Version {
    fn from(Version { info, extents, holds, removed }: Version) -> Self {
        let VersionInfo { number, meta, run, time_ms, pins, bytes, durability, layout, publish, step } = info;
        let info = new::VersionInfo {
            number,
            meta,
            run,
            time_ms,
            pins,
            bytes,
            durability,
            layout,
            publish,
            step,
            footprint: None,
            reverted_to: None,
        };
        Self { info, extents, holds, removed }
    }
}

impl From<Selector> for new::Selector {
    fn from(selector: Selector) -> Self {
        match selector {
            Selector::Latest => Self::Latest,
            Selector::Number(number) => Self::Number(number),
            Selector::Pin(name) => Self::Pin(name),
            Selector::After(number) => Self::After(number),
        }
    }
}

impl From<Change> for new::Change {
    fn from(change: Change) -> Self {
        match change {
            Change::Pin { model, version, name } => Self::Pin { model, version, name },
            Change::Unpin { model, name } => Self::Unpin { model, name },
            Change::Remove { model, version } => Self::Remove { model, version },
            Change::Configure { model, retain, durability } => Self::Configure { model, retain, durability },
            Change::Drain { node, draining } => Self::Drain { node, draining },
            Change::RemoveNode(node) => Self::RemoveNode(node),
            Change::Revoke(credential) => Self::Revoke(credential),
            Change::MovePin { model, version, name } => Self::MovePin { model, version, name },
        }
    }
}
