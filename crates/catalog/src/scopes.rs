//! Which models an id or a hash stands for, so that a credential for some models can be checked against it.

use reshard_base::{Error, Hash, Result, Scope};

use super::Catalog;
use reshard_wire::{PublishId, message::Subject};

impl Catalog {
    /// Checks that `subject` belongs to the scope. An error never names what it does belong to.
    pub fn check_scope(&self, scope: &Scope, subject: &Subject) -> Result<()> {
        let is_inside = match subject {
            _ if !scope.is_limited() => true,
            Subject::Group(group) => scope.has(self.model_of_group(*group)?),
            // A hold that doesn't exist may be begun or released by anyone.
            Subject::Hold(id) => self.holds.get(id).is_none_or(|hold| scope.has(&hold.model)),
            // A layout's hash can be worked out from a guess, so another's layout looks like one that doesn't exist.
            Subject::Layout(hash) => {
                return self.uses_layout(scope, *hash).then_some(()).ok_or_else(|| no_layout(*hash));
            }
            _ => return subject.check_alone(scope),
        };
        is_inside.then_some(()).ok_or_else(|| scope.refuse(subject))
    }

    /// The model that a group has written to. The catalog knows it while the group is recent or has a version.
    fn model_of_group(&self, group: u64) -> Result<&str> {
        let publishes = PublishId { group, sequence: 0 }..=PublishId { group, sequence: i64::MAX as u64 };
        let parked = self.parked.range(publishes.clone()).next().map(|(_, parked)| &parked.model);
        match self.published.range(publishes).next().map(|(_, (model, _))| model).or(parked) {
            Some(model) => Ok(model),
            None => Ok(&self.group(group)?.sealed.model),
        }
    }

    /// Whether a version, a parked commit or an open group of one of the scope's models has the layout.
    pub(super) fn uses_layout(&self, scope: &Scope, layout: Hash) -> bool {
        let mut open = self.groups.values().filter(|group| group.ended.is_none());
        open.any(|group| group.sealed.layout == layout && scope.has(&group.sealed.model))
            || self.kept_in(scope).rev().any(|it| it.info.layout == layout)
    }
}

/// The error for a layout that the catalog doesn't have.
pub fn no_layout(hash: Hash) -> Error {
    Error::not_found(format!("layout {hash} went with the last version that used it"))
}
