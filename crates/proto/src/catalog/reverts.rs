//! Committing an earlier version's extents under a new number.

use reshard_base::{Error, Result};

use super::{Catalog, Outcome, RequestId, Version};
use crate::Selector;

impl Catalog {
    /// The version that `selector` means, if it is as durable as the model now asks of a commit.
    pub fn revertible(&self, name: &str, selector: &Selector) -> Result<&Version> {
        let model = self.model(name)?;
        let version = &model.versions[&model.resolve(selector)?];
        let (number, has, asked) = (version.info.number, version.info.durability, model.settings.durability);
        if has < asked {
            return Err(Error::conflict(format!(
                "version {number} of model {name:?} has durability \"{has}\" and the model now asks for \"{asked}\", \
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
        // The leader has checked this, but versions, stores and settings can change while it asks the holders. That
        // decides nothing: the caller asks again, and its selector may mean another version by then.
        let is_as_confirmed = self
            .revertible(name, &Selector::Number(old))
            .is_ok_and(|version| version.extents.iter().all(|placed| self.are_apart(placed.holders)));
        if !is_as_confirmed && self.outcome_of(request).is_none() {
            return Err(Error::unavailable(format!("version {old} changed while its holders confirmed it")));
        }
        self.once(request, |catalog| {
            let number = catalog.next_number(name);
            catalog.models.get_mut(name).expect("looked up above").revert(old, number, time_ms)?;
            catalog.numbering.note(number);
            catalog.collect(name, catalog.models[name].last_unretained());
            Ok(Outcome::Version(number))
        })
    }
}
