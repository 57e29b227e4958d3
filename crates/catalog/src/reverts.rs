//! Committing an earlier version's extents under a new number.

use reshard_base::{Error, Result};

use super::{Catalog, Outcome, Version};
use reshard_wire::change::RequestId;
use reshard_wire::{PublishId, Selector};

impl Catalog {
    /// The version that `selector` means, if it is as durable as the model now asks of a commit.
    pub fn revertible(&self, name: &str, selector: &Selector) -> Result<&Version> {
        let model = self.model(name)?;
        let number = model.resolve(selector)?;
        self.if_durable(name, &model.versions[&number], &format!("version {number}"))
    }

    /// The same for a parked commit.
    pub fn promotable(&self, name: &str, publish: PublishId) -> Result<&Version> {
        self.if_durable(name, self.parked_commit(name, publish)?, &format!("parked commit {publish}"))
    }

    fn if_durable<'a>(&self, name: &str, version: &'a Version, what: &str) -> Result<&'a Version> {
        let (has, asked) = (version.info.durability, self.model(name)?.settings.durability);
        if has < asked {
            return Err(Error::conflict(format!(
                "{what} of model {name:?} has durability \"{has}\" and the model now asks for \"{asked}\", \
                 so nothing was committed; publish its contents again, or configure \"{has}\" for the revert"
            )));
        }
        Ok(version)
    }

    pub(super) fn revert(
        &mut self,
        request: RequestId,
        name: &str,
        old: u64,
        time_ms: u64,
    ) -> Result<Outcome> {
        let old = self.revertible(name, &Selector::Number(old)).cloned();
        self.once_if_confirmed(request, old, |catalog, old| {
            catalog.check_unfinished(name)?;
            catalog.commit_again(name, &old, time_ms).map(Outcome::Version)
        })
    }

    /// The leader has checked `old`, but versions, stores and settings can change while it asks the holders. That decides
    /// nothing: the caller asks again, and its selector may mean another version by then.
    pub(super) fn once_if_confirmed(
        &mut self,
        request: RequestId,
        old: Result<Version>,
        commit: impl FnOnce(&mut Self, Version) -> Result<Outcome>,
    ) -> Result<Outcome> {
        match old.ok().filter(|old| old.extents.iter().all(|placed| self.are_apart(placed.holders))) {
            Some(old) => self.once(request, |catalog| commit(catalog, old)),
            None => self.outcome_of(request).unwrap_or_else(|| {
                Err(Error::unavailable("the version changed while its holders confirmed it"))
            }),
        }
    }

    /// Makes the model's next version from the extents of `old`.
    pub(super) fn commit_again(&mut self, name: &str, old: &Version, time_ms: u64) -> Result<u64> {
        let number = self.models[name].default_number(self.numbering.floor(name));
        let kept_from = self.models[name].oldest_retained();
        let level = self.feature_level();
        let is_crowded = self.is_crowded(&old.extents);
        let model = self.models.get_mut(name).expect("a version has a model");
        model.revert(old, number, time_ms)?;
        if level >= reshard_wire::FeatureLevel::SECOND {
            // Otherwise a restore would bring back what was rolled back.
            _ = model.archive_now(number);
        }
        model.saving.crowded.extend(is_crowded.then_some(number));
        self.numbering.note(number);
        self.published.entry(old.info.publish).or_insert_with(|| (name.to_owned(), number));
        self.collect(name, self.models[name].unretained_since(kept_from));
        Ok(number)
    }
}
