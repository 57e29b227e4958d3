//! Whose waits an applied entry can end, so that a commit costs the same however many other models there are.

use reshard_catalog::{Catalog, Command};
use reshard_wire::{PublishId, change::Change};

/// The publishes, watchers and savers to look at once a command is applied. Each tick looks at all of them anyway.
#[derive(Debug)]
pub(super) enum Reach {
    /// This publish, and its model.
    Publish(PublishId, String),
    Models(Vec<String>),
    /// All, and this model's newest version may change.
    Rollback(String),
    All,
}

impl Reach {
    /// Only rollbacks, and the commands that every sync logs, are told apart.
    pub fn of(catalog: &Catalog, command: &Command) -> Self {
        match command {
            // A group's first commit may fence other groups.
            Command::Commit(commit) if commit.publish.sequence > 0 => {
                let group = catalog.groups.get(&commit.publish.group);
                group.map_or(Self::All, |group| Self::Publish(commit.publish, group.sealed.model.clone()))
            }
            Command::Save(publishes) => Self::Models(
                publishes.iter().filter_map(|it| Some(catalog.model_of(*it)?.to_owned())).collect(),
            ),
            Command::Hold { .. } | Command::Release(_) => Self::Models(Vec::new()),
            Command::Revert { model, .. }
            | Command::Promote { model, .. }
            | Command::Change { change: Change::Remove { model, .. }, .. } => Self::Rollback(model.clone()),
            _ => Self::All,
        }
    }
}
