//! What data of format 1 means in format 2.

use std::collections::BTreeMap;

use super::{
    format_1 as old,
    format_2::{Catalog, Change, Command, Commit, Model, Selector, Version, VersionInfo},
    format_3::{Floor, Footing, Group, NewGroup, Numbering, Placed, PublishOptions},
};
use crate::numbering::OUTLIER;

impl From<old::Command> for Command {
    fn from(command: old::Command) -> Self {
        match command {
            old::Command::RegisterStore { peer, host } => Self::RegisterStore { peer, host },
            old::Command::OpenGroup { group, layout } => Self::OpenGroup { group: group.into(), layout },
            old::Command::EndGroup { group, reason } => Self::EndGroup { group, reason },
            old::Command::Commit(commit) => Self::Commit(commit.into()),
            old::Command::Hold { id, model, selector, by_node } => {
                Self::Hold { id, model, selector: selector.into(), by_node }
            }
            old::Command::Release(ids) => Self::Release(ids),
            old::Command::Move { extent, from, to } => Self::Move { extent, from, to },
            old::Command::Change { request, change } => Self::Change { request, change: change.into() },
        }
    }
}

impl From<old::Change> for Change {
    fn from(change: old::Change) -> Self {
        match change {
            old::Change::Pin { model, version, name } => Self::Pin { model, version, name },
            old::Change::Unpin { model, name } => Self::Unpin { model, name },
            old::Change::Remove { model, version } => Self::Remove { model, version },
            old::Change::Configure { model, retain, durability } => {
                Self::Configure { model, retain, durability }
            }
            old::Change::Drain { node, draining } => Self::Drain { node, draining },
            old::Change::RemoveNode(node) => Self::RemoveNode(node),
            old::Change::Revoke(credential) => Self::Revoke(credential),
        }
    }
}

impl From<old::Selector> for Selector {
    fn from(selector: old::Selector) -> Self {
        match selector {
            old::Selector::Latest => Self::Latest,
            old::Selector::Number(number) => Self::Number(number),
            old::Selector::Pin(pin) => Self::Pin(pin),
            // It was only sent once the latest was higher, and then meant the latest, even if that was removed.
            old::Selector::After(_) => Self::Latest,
        }
    }
}

impl From<old::NewGroup> for NewGroup {
    fn from(old::NewGroup { model, run, layout, bytes, tokens, extents, turns }: old::NewGroup) -> Self {
        Self { model, run, layout, bytes, tokens, extents, turns, footing: Footing::Together }
    }
}

impl From<old::Commit> for Commit {
    fn from(old::Commit { publish, options, time_ms, durability, extents }: old::Commit) -> Self {
        let extents = extents.into_iter().map(Into::into).collect();
        Self { publish, options: options.into(), time_ms, durability, extents }
    }
}

impl From<old::Placed> for Placed {
    fn from(old::Placed { digest, holders }: old::Placed) -> Self {
        Self { digest, holders, is_delta: false }
    }
}

impl From<old::PublishOptions> for PublishOptions {
    fn from(old::PublishOptions { version, meta, pin }: old::PublishOptions) -> Self {
        Self { version, meta, pin, step: None, move_pin: false }
    }
}

impl From<old::Catalog> for Catalog {
    fn from(catalog: old::Catalog) -> Self {
        let numbers = catalog.models.values().map(|model| model.latest);
        let highest = numbers.filter(|latest| *latest < OUTLIER).max().unwrap_or(0);
        Self {
            numbering: Numbering { floor: Floor::None, own_floors: BTreeMap::new(), highest },
            models: upgrade_values(catalog.models),
            groups: upgrade_values(catalog.groups),
            layouts: catalog.layouts,
            holds: catalog.holds,
            stores: catalog.stores,
            revoked: catalog.revoked,
            published: catalog.published,
            last_group: catalog.last_group,
            ended_groups: catalog.ended_groups,
            changes: catalog.changes,
        }
    }
}

impl From<old::Model> for Model {
    fn from(old::Model { name, settings, latest, versions, pins, group, removed }: old::Model) -> Self {
        Self { name, settings, latest, versions: upgrade_values(versions), pins, group, removed }
    }
}

impl From<old::Version> for Version {
    fn from(old::Version { info, extents, holds, removed }: old::Version) -> Self {
        Self { info: info.into(), extents: extents.into_iter().map(Into::into).collect(), holds, removed }
    }
}

impl From<old::VersionInfo> for VersionInfo {
    fn from(info: old::VersionInfo) -> Self {
        let old::VersionInfo { number, meta, run, time_ms, pins, bytes, durability, layout, publish } = info;
        Self { number, meta, run, time_ms, pins, bytes, durability, layout, publish, step: None }
    }
}

impl From<old::Group> for Group {
    fn from(old::Group { sealed, committed, last_version, ended }: old::Group) -> Self {
        Self { sealed: sealed.into(), committed, last_version, ended }
    }
}

pub(super) fn upgrade_values<Key: Ord, Old: Into<New>, New>(map: BTreeMap<Key, Old>) -> BTreeMap<Key, New> {
    map.into_iter().map(|(key, value)| (key, value.into())).collect()
}
