//! What becomes of a version that was committed before its copies were read back: an entry saves it, or loses it.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use reshard_base::{Error, ErrorCode, Result};
use serde::{Deserialize, Serialize};

use super::{Catalog, Model, Version};
use crate::{
    PublishId, Selector, VersionState, limits::MAX_UNSAVED_VERSIONS, message::Trail,
    sizing::max_unsaved_bytes,
};

/// How many of a model's losses, and of its saves, are remembered, for callers that ask late.
const OUTCOMES_KEPT: usize = 256;

/// A version that was committed, and will never be saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// Its number.
    pub number: u64,
    /// The publish that made it.
    pub publish: PublishId,
    /// Why, for people.
    pub reason: String,
}

impl Loss {
    /// What a caller that waits for the version to be saved is told.
    pub fn error(&self, model: &str) -> Error {
        let Self { number, reason, .. } = self;
        Error::lost(format!("version {number} of model {model:?} was lost before it was saved: {reason}"))
    }
}

/// A model's versions that aren't saved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Saving {
    /// By number, those that still may be. Each has the pin that it will then get.
    unsaved: BTreeMap<u64, Option<String>>,
    /// The last versions that were saved after their commit. Retention may delete one in the very entry that saves it.
    #[serde(default)]
    saved: VecDeque<u64>,
    losses: VecDeque<Loss>,
    /// The last publish that has dropped out of `losses`.
    forgotten: Option<PublishId>,
    /// How many versions have ever failed their read-back. Those that a user removed don't count.
    #[serde(default)]
    pub failures: u64,
}

impl Saving {
    pub fn begin(&mut self, number: u64, pin: Option<String>) {
        self.unsaved.insert(number, pin);
    }

    /// The pin that a version will get.
    pub fn pin_for(&self, number: u64) -> Option<&String> {
        self.unsaved.get(&number)?.as_ref()
    }

    /// The newest version that will get this pin.
    pub fn heir_of(&self, pin: &str) -> Option<u64> {
        self.unsaved.iter().rfind(|(_, name)| name.as_deref() == Some(pin)).map(|(number, _)| *number)
    }

    /// Keeps the versions below `number` from taking a pin, since a later call has decided on it.
    pub fn cancel_pin(&mut self, pin: &str, number: u64) {
        self.unsaved.range_mut(..number).for_each(|(_, name)| _ = name.take_if(|name| name == pin));
    }
}

impl Model {
    /// The versions that are committed and have yet to be saved, oldest first.
    pub fn unsaved(&self) -> impl DoubleEndedIterator<Item = &Version> + ExactSizeIterator {
        self.saving.unsaved.keys().map(|number| &self.versions[number])
    }

    /// The last versions that were lost.
    pub fn losses(&self) -> impl DoubleEndedIterator<Item = &Loss> {
        self.saving.losses.iter()
    }

    /// The newest saved version that a new reader can get.
    pub fn newest_saved(&self) -> Option<u64> {
        self.visible().rfind(|it| it.info.state == VersionState::Saved).map(|it| it.info.number)
    }

    /// How many versions have ever been lost to a failed read-back.
    pub fn lost_count(&self) -> u64 {
        self.saving.failures
    }

    /// The latest version, if it is lost and the model is in use.
    pub fn last_lost(&self) -> Option<u64> {
        self.losses().map(|loss| loss.number).rfind(|number| *number == self.latest && !self.removed)
    }

    /// How far saving trails the commits, as a share of how far it may. From 1 on, a version is saved by its commit.
    pub fn trail_share(&self) -> f64 {
        let share = |it: &Version| {
            it.info.stored_bytes().unwrap_or(0) as f64 / max_unsaved_bytes(it.info.bytes, it.extents.len())
        };
        (self.unsaved().len() as f64 / MAX_UNSAVED_VERSIONS as f64).max(self.unsaved().map(share).sum())
    }

    /// Whether a version is unsaved, or the next one is. Stores may need its files to save that, even if it was removed.
    pub(super) fn is_needed_for_saving(&self, number: u64) -> bool {
        let mut later = self.versions.range(number + 1..).map(|(_, version)| version.info.state);
        self.check_saved(number).is_err()
            || later.find(|state| *state != VersionState::Lost) == Some(VersionState::Committed)
    }

    /// Whether a stand-in's delta in the next version may rest on this publish. The absent holder keeps its base only while
    /// that publish is a version, which retention ensures only for the version before.
    pub fn bears_stand_ins(&self, parent: PublishId) -> bool {
        let before = self.versions.values().rfind(|version| version.info.state != VersionState::Lost);
        before.is_some_and(|version| version.info.publish == parent)
    }

    /// This version, and those before it back to the first that isn't lost.
    pub(super) fn with_those_beneath(&self, number: u64) -> impl Iterator<Item = u64> {
        let parent = self.versions.range(..number).rfind(|(_, it)| it.info.state != VersionState::Lost);
        self.versions.range(parent.map_or(0, |(parent, _)| *parent)..=number).map(|(number, _)| *number)
    }

    /// Why a reader can't have this version, if that is because it is lost.
    pub(super) fn lost_to_readers(&self, number: u64) -> Option<Error> {
        let loss = self.losses().find(|loss| loss.number == number)?.error(&self.name);
        let hint = self.newest_saved().map(|saved| format!("; the newest saved version is {saved}"));
        Some(Error::not_found(loss.message + &hint.unwrap_or_default()).with_code(ErrorCode::VersionLost))
    }

    pub(super) fn check_saved(&self, number: u64) -> Result<()> {
        match self.saving.unsaved.contains_key(&number) {
            true => {
                Err(Error::conflict(format!("version {number} of model {:?} isn't saved yet", self.name)))
            }
            false => Ok(()),
        }
    }

    /// Gives an unsaved version its last state. Returns the pin that it was to get, or `None` if it wasn't unsaved.
    fn settle(&mut self, number: u64, state: VersionState) -> Option<Option<String>> {
        let pin = self.saving.unsaved.remove(&number)?;
        Arc::make_mut(&mut self.versions.get_mut(&number).expect("an unsaved version stays").info).state =
            state;
        (state == VersionState::Saved).then(|| self.archive_in_turn(number));
        let saved = &mut self.saving.saved;
        saved.extend((state == VersionState::Saved).then_some(number));
        saved.drain(..saved.len().saturating_sub(OUTCOMES_KEPT));
        Some(pin)
    }

    /// Hides a version from new readers and records why, unless it has been saved.
    pub(super) fn lose(&mut self, number: u64, reason: &str) {
        if self.settle(number, VersionState::Lost).is_none() {
            return;
        }
        let version = self.versions.get_mut(&number).expect("just settled");
        version.removed = true;
        let Saving { losses, forgotten, .. } = &mut self.saving;
        losses.push_back(Loss { number, publish: version.info.publish, reason: reason.to_owned() });
        if losses.len() > OUTCOMES_KEPT {
            *forgotten = losses.pop_front().map(|loss| loss.publish).max(*forgotten);
        }
    }
}

impl Catalog {
    /// Every version that has yet to be saved, with its model's name.
    pub fn unsaved(&self) -> impl Iterator<Item = (&str, &Version)> {
        self.models.iter().flat_map(|(name, model)| model.unsaved().map(|version| (name.as_str(), version)))
    }

    /// Whether a version has been saved, or why it never will be. With the `publish` that made it, the answer outlasts the
    /// version.
    pub fn is_saved(&self, name: &str, number: u64, publish: Option<PublishId>) -> Result<bool> {
        let model = self.model(name)?;
        if let Some(loss) = model.losses().find(|loss| loss.number == number) {
            return Err(loss.error(name));
        }
        if model.saving.saved.contains(&number) {
            return Ok(true);
        }
        let is_saved = model.check_saved(number).is_ok();
        let found = model.resolve(&Selector::Number(number));
        let (Some(publish), Err(_)) = (publish, &found) else { return found.map(|_| is_saved) };
        if Some(publish) <= model.saving.forgotten {
            return Err(Error::conflict(format!("version {number} is too old to tell whether it was saved")));
        }
        let group = self.group(publish.group)?;
        if group.sealed.model != name || publish.sequence >= group.committed {
            let reason = "a forced majority of the voters has dropped or parked its commit".into();
            return Err(Loss { number, publish, reason }.error(name));
        }
        Ok(true)
    }

    /// What has become of a group's versions.
    pub fn trail(&self, id: u64) -> Trail {
        let Some(group) = self.groups.get(&id) else { return Trail::default() };
        let model = &self.models[&group.sealed.model];
        let end = PublishId { group: id, sequence: group.committed };
        let mut losses = model.losses().rev().filter(|loss| loss.publish.group == id);
        let lost = losses.by_ref().take(MAX_UNSAVED_VERSIONS + 1).cloned().collect();
        let last_unlisted = losses.map(|loss| loss.publish).chain(model.saving.forgotten).max();
        let from = last_unlisted.filter(|it| it.group >= id).map_or(0, |it| it.min(end).sequence + 1);
        Trail { from, end, unsaved: model.saving.unsaved.keys().copied().collect(), lost }
    }

    pub(super) fn save(&mut self, publish: PublishId) {
        self.edit_unsaved(publish, |model, number| {
            let pin = model.settle(number, VersionState::Saved)??;
            model.saving.cancel_pin(&pin, number);
            model.insert_pin(pin, number)
        });
    }

    pub(super) fn lose(&mut self, publish: PublishId, reason: &str) {
        self.edit_unsaved(publish, |model, number| {
            model.saving.failures += u64::from(model.check_saved(number).is_err());
            model.lose(number, reason);
            None
        });
    }

    /// A save that is in doubt may have been acknowledged, so it counts. It frees nothing, and takes no pin away.
    pub(super) fn salvage_save(&mut self, publish: PublishId) {
        if let Some((name, number)) = self.name_of(publish).cloned()
            && let Some(model) = self.models.get_mut(&name)
            && let Some(Some(pin)) = model.settle(number, VersionState::Saved)
            && model.pins.get(&pin).is_none()
        {
            model.insert_pin(pin, number);
        }
    }

    /// `edit` returns the version that it has unpinned.
    fn edit_unsaved(&mut self, publish: PublishId, edit: impl FnOnce(&mut Model, u64) -> Option<u64>) {
        let Some((name, number)) = self.name_of(publish).cloned() else { return };
        let model = self.models.get_mut(&name).expect("models stay");
        let kept_from = model.oldest_retained();
        let unpinned = edit(model, number);
        let mut doubtful = model.unretained_since(kept_from);
        doubtful.extend(model.with_those_beneath(number).chain(unpinned));
        self.collect(&name, doubtful);
    }
}
