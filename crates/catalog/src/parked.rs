//! Commits that a forced majority had doubts about.
//!
//! One may be a model's last acknowledged version. It may as well be a publish that the lost voters refused, or went
//! past. Nothing that survives tells which, so it is kept with no number until an operator promotes or discards it.

use std::sync::Arc;

use reshard_base::{Error, Result};
use serde::{Deserialize, Serialize};

use super::{Catalog, Model, Outcome, Version};
use reshard_wire::change::RequestId;
use reshard_wire::{PublishId, VersionInfo};

/// A commit in doubt. Its files are kept and repaired like a version's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parked {
    /// Its model.
    pub model: String,
    /// What it would be. Its number is 0, and its description lists its pins.
    pub version: Version,
}

impl Catalog {
    /// The model's parked commit with this id.
    pub fn parked_commit(&self, model: &str, publish: PublishId) -> Result<&Version> {
        let parked = self.parked.get(&publish).filter(|parked| parked.model == model);
        parked.map(|parked| &parked.version).ok_or_else(|| {
            Error::not_found(format!(
                "model {model:?} has no parked commit {publish}; `reshard ls MODEL` lists those that it has"
            ))
        })
    }

    /// The model's parked commits, oldest first, without their `meta`.
    pub fn parked_in(&self, model: &str) -> Vec<VersionInfo> {
        let own = self.parked.values().filter(|parked| parked.model == model);
        let mut all = Vec::from_iter(own.map(|it| VersionInfo { meta: None, ..(*it.version.info).clone() }));
        all.sort_by_key(|info| info.time_ms);
        all
    }

    /// Parks what is version `number` in `supposed`. A revert to a parked commit only makes that one newer.
    pub(super) fn park(&mut self, supposed: &Self, name: &str, number: u64) {
        let Version { info, extents, .. } = &supposed.models[name].versions[&number];
        self.models.entry(name.to_owned()).or_insert_with(|| Model::new(name)).removed = false;
        self.layouts.entry(info.layout).or_insert_with(|| supposed.layouts[&info.layout].clone());
        let version = Version {
            info: VersionInfo { number: 0, ..(**info).clone() }.into(),
            extents: extents.clone(),
            holds: 0,
            removed: false,
        };
        let parked = self.parked.entry(info.publish).or_insert(Parked { model: name.to_owned(), version });
        Arc::make_mut(&mut parked.version.info).time_ms = info.time_ms;
    }

    pub(super) fn pin_parked(&mut self, publish: PublishId, pin: String) {
        let parked = self.parked.get_mut(&publish).filter(|parked| !parked.version.info.pins.contains(&pin));
        parked.into_iter().for_each(|parked| Arc::make_mut(&mut parked.version.info).pins.push(pin.clone()));
    }

    /// Makes a parked commit the model's next version, with those of its pins that no version has.
    pub(super) fn promote(
        &mut self,
        request: RequestId,
        name: &str,
        publish: PublishId,
        time_ms: u64,
    ) -> Result<Outcome> {
        self.once_if_confirmed(request, self.promotable(name, publish).cloned(), |catalog, old| {
            catalog.check_unfinished(name)?;
            let number = catalog.commit_again(name, &old, time_ms)?;
            catalog.parked.remove(&publish);
            let level = catalog.feature_level();
            let model = catalog.models.get_mut(name).expect("models stay");
            old.info.pins.iter().for_each(|pin| _ = model.pin(number, pin.clone(), level));
            Ok(Outcome::Version(number))
        })
    }

    pub(super) fn discard(&mut self, model: &str, publish: PublishId) -> Result<()> {
        let layout = self.parked_commit(model, publish)?.info.layout;
        self.parked.remove(&publish);
        self.drop_unused_layout(layout);
        Ok(())
    }

    /// Refuses to remove a whole model while an operator has yet to decide on one of its commits.
    pub(super) fn check_none_parked(&self, model: &str) -> Result<()> {
        match self.parked.iter().find(|(_, parked)| parked.model == model) {
            Some((publish, _)) => Err(Error::conflict(format!(
                "model {model:?} has the parked commit {publish}; `reshard discard` it first"
            ))),
            None => Ok(()),
        }
    }
}
