//! Limits on the bytes that some models keep between them.
//!
//! A publish is refused if its model is under a quota that would be exceeded once the version is saved. A version counts
//! at its whole size, however it is stored, while it is retained, pinned or held. `journal/quotas.md` has the reasons.

use std::collections::BTreeMap;

use reshard_base::{Error, ErrorCode, Result, Scope};

use super::{Catalog, Model, Version};
use reshard_wire::{FeatureLevel, PublishOptions, Quota, Tenure};

/// A version that is about to be committed.
#[derive(Clone, Copy)]
struct Coming<'a> {
    bytes: u64,
    /// The pin that it takes from whichever version has it.
    moved_pin: Option<&'a String>,
}

impl Catalog {
    /// The quotas that count only models of this scope.
    pub fn quotas_within(&self, scope: &Scope) -> Vec<Quota> {
        let describe = |(models, limit_bytes): (&Scope, &u64)| Quota {
            models: models.clone(),
            limit_bytes: *limit_bytes,
            used_bytes: self.counted_bytes_of(|name| models.has(name)),
        };
        self.quotas.iter().filter(|(models, _)| scope.contains(models)).map(describe).collect()
    }

    pub(super) fn set_quota(&mut self, models: Scope, limit_bytes: Option<u64>) -> Result<()> {
        match limit_bytes {
            Some(bytes) => _ = self.quotas.insert(models, bytes),
            None if self.quotas.remove(&models).is_some() => {}
            None => {
                return Err(Error::not_found(format!(
                    "there is no quota for just {models}; `reshard quota` lists the quotas"
                )));
            }
        }
        Ok(())
    }

    /// Refuses a version of so many bytes if it would take its model over a quota.
    pub(super) fn check_quotas(&self, name: &str, bytes: u64, options: &PublishOptions) -> Result<()> {
        let coming = Coming { bytes, moved_pin: options.pin.as_ref().filter(|_| options.move_pin) };
        self.check_room(name, bytes, || self.counted_bytes(&self.models[name], Some(coming)))
    }

    /// Refuses a writer whose versions can't fit even if they replace all of its model's, before it stores anything.
    ///
    /// A publish is on the disks before its commit is checked. So one version of each open writer must fit as well.
    pub(super) fn check_quotas_at_opening(&self, name: &str, bytes: u64) -> Result<()> {
        self.check_room(name, bytes, || bytes)?;
        let is_exceeded =
            |(models, limit): (&Scope, &u64)| self.bytes_in_flight(models, name, bytes) > *limit;
        if self.feature_level() >= FeatureLevel::SECOND && self.quotas_of(name).any(is_exceeded) {
            return Err(over_quota(format!(
                "a version of model {name:?} has {bytes} bytes, and with one version of each other open writer under its \
                 quota that is more than the quota; close or `fence` other writers, or have an admin raise it with \
                 `reshard quota`"
            )));
        }
        Ok(())
    }

    fn quotas_of(&self, name: &str) -> impl Iterator<Item = (&Scope, &u64)> {
        self.quotas.iter().filter(move |(models, _)| models.has(name))
    }

    /// One version for each open group of these models, with a new group of model `name`. A model's group counts together
    /// with those that are to replace it.
    fn bytes_in_flight(&self, models: &Scope, name: &str, bytes: u64) -> u64 {
        let mut by_model = BTreeMap::from([(name, (0, bytes))]);
        for (id, group) in
            self.groups.iter().filter(|(_, it)| it.ended.is_none() && models.has(&it.sealed.model))
        {
            let (present, successors) = by_model.entry(&group.sealed.model).or_default();
            let sum = if self.models[&group.sealed.model].group == Some(*id) { present } else { successors };
            *sum = group.sealed.bytes.saturating_add(*sum);
        }
        by_model
            .into_values()
            .map(|(present, successors)| present.max(successors))
            .fold(0, u64::saturating_add)
    }

    /// A quota may cover other teams' models, so the error tells only of this one.
    fn check_room(&self, name: &str, bytes: u64, own_bytes: impl Fn() -> u64) -> Result<()> {
        for (models, limit) in self.quotas_of(name) {
            let own_bytes = own_bytes();
            if self.counted_bytes_of(|it| it != name && models.has(it)).saturating_add(own_bytes) > *limit {
                return Err(over_quota(format!(
                    "a version of model {name:?} has {bytes} bytes, and with it the model would keep {own_bytes}, over the \
                     quota or what other models leave of it, so nothing was committed; `unpin` or `rm` versions, close \
                     holds, lower `retain`, or have an admin raise it with `reshard quota`, and then open a new writer"
                )));
            }
        }
        Ok(())
    }

    fn counted_bytes_of(&self, is_counted: impl Fn(&str) -> bool) -> u64 {
        let models = self.models.iter().filter(|(name, _)| is_counted(name));
        models.map(|(_, model)| self.counted_bytes(model, None)).fold(0, u64::saturating_add)
    }

    /// What the system keeps for its own sake, for a lease, for saving or for an archive, goes by itself and doesn't count.
    /// Nor does what exports and loads keep, up to the size of the newest version.
    fn counted_bytes(&self, model: &Model, coming: Option<Coming>) -> u64 {
        let retained = model.settings.retain as usize - usize::from(coming.is_some());
        let is_pinned = |number| {
            let mut pins = model.pins.on(number).chain(model.saving.pins_for(number));
            pins.any(|pin| {
                Some(pin) != coming.and_then(|it| it.moved_pin)
                    && model.saving.heir_of(pin).is_none_or(|heir| heir == number)
            })
        };
        let is_second = self.feature_level() >= FeatureLevel::SECOND;
        let is_held = |number, above: Tenure| {
            let mut lasting = self.holds.values().filter(|hold| hold.tenure > above);
            lasting.any(|hold| hold.version == number && hold.model == model.name)
        };
        let bytes_with_holds = |above: Tenure| {
            let counts = |&(newer, it): &(usize, &Version)| {
                newer < retained
                    || is_pinned(it.info.number)
                    || it.holds > 0 && is_held(it.info.number, above)
            };
            let visible = model.visible().rev().enumerate().filter(counts).map(|(_, it)| it);
            let hidden = model
                .versions
                .values()
                .filter(|it| it.removed && is_second && is_held(it.info.number, above));
            let kept = visible.chain(hidden).map(|it| it.info.bytes);
            kept.chain(coming.map(|it| it.bytes)).fold(0, u64::saturating_add)
        };
        let newest = coming.map(|it| it.bytes).or(model.visible().next_back().map(|it| it.info.bytes));
        let allowance = newest.filter(|_| is_second).unwrap_or(0);
        bytes_with_holds(Tenure::Lease).saturating_sub(allowance).max(bytes_with_holds(Tenure::Hour))
    }
}

fn over_quota(message: String) -> Error {
    Error::full(message).with_code(ErrorCode::OverQuota)
}
