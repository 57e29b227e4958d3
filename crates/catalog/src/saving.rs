//! What becomes of a version that was committed before its copies were read back: an entry saves it, or loses it.

use reshard_wire::message::Loss;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use reshard_base::{Error, ErrorCode, Result, wire::is_default};
use serde::{Deserialize, Serialize};

use super::{Catalog, Model, Version, bids::Bids, orphans::Orphans};
use reshard_wire::{
    PublishId, Selector, VersionState, limits::MAX_UNSAVED_VERSIONS, message::Trail,
    sizing::max_unsaved_bytes,
};

/// How many of a model's losses, and of its saves, are remembered, for callers that ask late.
const OUTCOMES_KEPT: usize = 256;

/// A revert shares its original's publish, whose writer must not hear of the revert's loss.
fn maker_of(Version { info, .. }: &Version) -> PublishId {
    if info.reverted_to.is_some() { PublishId::default() } else { info.publish }
}

/// What these versions of one model take of the trail that it may have, by their number or by their bytes.
pub fn trail_share<'a>(versions: impl Iterator<Item = &'a Version>) -> f64 {
    let (mut count, mut by_bytes) = (0.0, 0.0);
    for Version { info, extents, .. } in versions {
        count += 1.0;
        by_bytes += info.stored_bytes().unwrap_or(0) as f64 / max_unsaved_bytes(info.bytes, extents.len());
    }
    f64::max(count / MAX_UNSAVED_VERSIONS as f64, by_bytes)
}

/// A model's versions that aren't saved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Saving {
    /// By number, those that still may be. Each has the pin that it will then get.
    pub unsaved: BTreeMap<u64, Option<String>>,
    /// The other pins that versions will get.
    #[serde(default, rename = "claims", skip_serializing_if = "is_default")]
    pub bids: Bids,
    /// Those that have been read back, and wait for a rack.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub crowded: BTreeSet<u64>,
    /// The last ones that retention deleted while they were crowded. A later version decides what their writers are told.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    superseded: BTreeMap<u64, PublishId>,
    /// The bids of such versions. A later call for the pin decides too.
    #[serde(default, skip_serializing_if = "Orphans::is_empty")]
    pub orphans: Orphans,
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

    pub fn note_deleted(&mut self, version: &Version) {
        if self.crowded.remove(&version.info.number) {
            self.superseded.insert(version.info.number, maker_of(version));
            self.orphan_bids(version.info.number, maker_of(version));
        }
        self.take_pins(version.info.number);
        // One more than `losses` holds, so that their loss moves `forgotten` past those that are dropped here.
        if self.superseded.len() > OUTCOMES_KEPT + 1 {
            self.superseded.pop_first();
        }
    }

    /// Whether this version may have dropped out of `losses`.
    fn may_have_forgotten(&self, number: u64) -> bool {
        self.forgotten.is_some() && self.losses.iter().any(|loss| loss.number > number)
    }

    /// Records the loss of a version that is gone, unless it is known. The oldest are forgotten first.
    fn insert_loss(&mut self, loss: Loss) {
        if self.losses.iter().all(|known| known.number != loss.number) {
            let place = self.losses.iter().take_while(|known| known.number < loss.number).count();
            self.losses.insert(place, loss);
        }
    }

    /// Loses the versions whose pins neither they nor a later call will move.
    fn lose_failed_orphans(&mut self) {
        for (pin, orphan) in self.take_failed_orphans() {
            let (numbers, mut publish) = (orphan.numbers(), orphan.publish);
            self.superseded.retain(|number, _| !numbers.contains(number));
            // Of those that were merged, only the last is known to have had a bid. The others are too old to tell.
            if numbers.start() < numbers.end() {
                self.saved.retain(|number| !numbers.contains(number));
                self.forgotten = self.forgotten.max(Some(publish));
                publish = PublishId::default();
            }
            let reason = format!(
                "it never reached a second rack, and the later move of pin {pin:?} that replaced it has failed"
            );
            self.insert_loss(Loss { number: *numbers.end(), publish, reason });
        }
        self.forget_old_losses();
    }

    fn forget_old_losses(&mut self) {
        for loss in self.losses.drain(..self.losses.len().saturating_sub(OUTCOMES_KEPT)) {
            self.forgotten = self.forgotten.max(Some(loss.publish));
            // One that was lost while crowded is in both lists.
            self.saved.retain(|number| *number != loss.number);
        }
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
        trail_share(self.unsaved())
    }

    /// Whether a pin, the archive or a removed version's room waits for the unsaved versions, or their writer is gone.
    pub fn awaits_saving(&self) -> bool {
        let Some(oldest) = self.unsaved().next() else { return false };
        let beneath = self.with_those_beneath(oldest.info.number).next().unwrap_or(0);
        let is_awaited =
            |number: &u64| self.saving.pins_for(*number).next().is_some() || self.is_restored(*number);
        self.group != Some(oldest.info.publish.group)
            || self.saving.unsaved.keys().any(is_awaited)
            || self.archive.as_ref().is_some_and(|it| it.has_turn_within(self.saving.unsaved.len()))
            || self.versions.range(beneath..).any(|(_, version)| version.removed)
    }

    /// Whether a version is unsaved, or the next one is. Stores may need its files to save that, even if it was removed.
    /// It also goes for one that will get a pin, and for the last that is in enough racks.
    pub(super) fn is_needed_for_saving(&self, number: u64) -> bool {
        let mut later = self.versions.range(number + 1..).map(|(_, version)| version.info.state);
        self.check_saved(number).is_err()
            || self.saving.pins_for(number).next().is_some()
            || self.is_last_acknowledged(number)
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

    /// The versions that go once the unsaved ones are saved, unless a hold or the archive keeps them.
    pub fn kept_only_for_saving(&self) -> impl Iterator<Item = u64> {
        let oldest =
            self.visible().nth_back(self.settings.retain as usize - 1).map_or(0, |it| it.info.number);
        let unsaved = self.saving.unsaved.keys().flat_map(|number| self.with_those_beneath(*number));
        let saved =
            self.newest_saved().into_iter().flat_map(|from| self.versions.range(from..).map(|(it, _)| *it));
        BTreeSet::from_iter(unsaved.chain(saved)).into_iter().filter(move |number| {
            (*number < oldest || self.versions[number].removed)
                && !self.is_pinned(*number)
                && self.saving.pins_for(*number).next().is_none()
        })
    }

    /// Gives an unsaved version its last state. Tells whether it was unsaved.
    fn settle(&mut self, number: u64, state: VersionState) -> bool {
        let Some(pin) = self.saving.unsaved.remove(&number) else { return false };
        pin.into_iter().for_each(|pin| self.saving.bids.adopt(number, pin));
        Arc::make_mut(&mut self.versions.get_mut(&number).expect("an unsaved version stays").info).state =
            state;
        (state == VersionState::Saved).then(|| self.archive_in_turn(number));
        let saved = &mut self.saving.saved;
        saved.extend((state == VersionState::Saved).then_some(number));
        saved.drain(..saved.len().saturating_sub(OUTCOMES_KEPT));
        true
    }

    /// Hides a version from new readers and records why, unless it has been saved.
    pub(super) fn lose(&mut self, number: u64, reason: &str) {
        if !self.settle(number, VersionState::Lost) && !self.saving.crowded.remove(&number) {
            return;
        }
        self.saving.take_pins(number);
        let version = self.versions.get_mut(&number).expect("just settled");
        version.removed = true;
        self.saving.losses.push_back(Loss { number, publish: maker_of(version), reason: reason.to_owned() });
        self.saving.forget_old_losses();
    }

    /// A version that was deleted while crowded is acknowledged with a later one, and lost once no later one waits. One
    /// that had a bid is also lost if that fails.
    pub(super) fn settle_superseded(&mut self) {
        self.saving.lose_failed_orphans();
        if self.saving.superseded.is_empty() {
            return;
        }
        let acknowledged = self.acknowledged().next_back().map_or(0, |version| version.info.number);
        let saving = &mut self.saving;
        saving.superseded = saving.superseded.split_off(&acknowledged);
        for (number, publish) in saving.superseded.split_off(saving.crowded.last().unwrap_or(&0)) {
            let reason = "it never reached a second rack, and the versions that replaced it were removed";
            saving.insert_loss(Loss { number, publish, reason: reason.into() });
        }
        saving.forget_old_losses();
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
        Ok(self.is_read_back(name, number, publish)? && !self.models[name].awaits_racks(number))
    }

    /// [`Self::is_saved`], whichever racks the copies are in.
    pub fn is_read_back(&self, name: &str, number: u64, publish: Option<PublishId>) -> Result<bool> {
        let model = self.model(name)?;
        if let Some(loss) = model.losses().find(|loss| loss.number == number) {
            return Err(loss.error(name));
        }
        if model.saving.saved.contains(&number) || model.saving.superseded.contains_key(&number) {
            return Ok(true);
        }
        let is_saved = model.check_saved(number).is_ok();
        let found = model.resolve(&Selector::Number(number));
        let too_old = || Error::conflict(format!("version {number} is too old to tell whether it was saved"));
        // A pin or a revert takes `NotFound` for a version that was saved and then deleted.
        let publish = match (publish, found) {
            (_, Ok(_)) => return Ok(is_saved),
            (Some(publish), Err(_)) => publish,
            (None, Err(_)) if model.awaits_racks(number) => return Ok(true),
            (None, Err(_)) if model.saving.may_have_forgotten(number) => return Err(too_old()),
            (None, Err(absence)) => return Err(absence),
        };
        if Some(publish) <= model.saving.forgotten {
            return Err(too_old());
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
        let mut end = PublishId { group: id, sequence: group.committed };
        let mut losses = model.losses().rev().filter(|loss| loss.publish.group == id);
        let lost = losses.by_ref().take(MAX_UNSAVED_VERSIONS + 1).cloned().collect();
        let last_unlisted = losses.map(|loss| loss.publish).chain(model.saving.forgotten).max();
        let from = last_unlisted.filter(|it| it.group >= id).map_or(0, |it| it.min(end).sequence + 1);
        let Saving { unsaved, crowded, orphans, .. } = &model.saving;
        // No list has the crowded versions that were deleted.
        if !crowded.is_empty() || !orphans.is_empty() {
            let below = orphans.first().unwrap_or(u64::MAX);
            let newest = model.acknowledged().rfind(|it| it.info.number < below).map(|it| it.info.publish);
            end.sequence = newest.filter(|it| it.group == id).map_or(0, |it| it.sequence + 1);
        }
        Trail { from, end, unsaved: unsaved.keys().chain(crowded).copied().collect(), lost }
    }

    pub(super) fn save(&mut self, publish: PublishId) {
        let is_crowded = self.version_of(publish).is_some_and(|version| self.is_crowded(&version.extents));
        self.edit_unsaved(publish, |model, number| {
            if !model.settle(number, VersionState::Saved) {
                return Vec::new();
            }
            model.saving.crowded.extend(is_crowded.then_some(number));
            model.give_pins(number)
        });
    }

    pub(super) fn lose(&mut self, publish: PublishId, reason: &str) {
        self.edit_unsaved(publish, |model, number| {
            // Reverts share their original's publish.
            let crowded = model.crowded().filter(|it| it.info.publish == publish).map(|it| it.info.number);
            let lost = Vec::from_iter(crowded.chain(model.check_saved(number).is_err().then_some(number)));
            for number in &lost {
                model.saving.failures += 1;
                model.lose(*number, reason);
            }
            lost
        });
    }

    /// A save that is in doubt may have been acknowledged, so it counts. It frees nothing, and takes no pin away.
    pub(super) fn salvage_save(&mut self, publish: PublishId) {
        let is_crowded = self.version_of(publish).is_some_and(|version| self.is_crowded(&version.extents));
        if let Some((name, number)) = self.name_of(publish).cloned()
            && let Some(model) = self.models.get_mut(&name)
            && model.settle(number, VersionState::Saved)
        {
            model.saving.crowded.extend(is_crowded.then_some(number));
            model.settle_superseded();
            if is_crowded {
                model.give_pins(number);
                return;
            }
            for pin in model.saving.take_pins(number) {
                if model.pins.get(&pin).is_none() {
                    model.insert_pin(pin, number);
                }
            }
        }
    }

    /// `edit` returns the versions that it has unpinned or lost.
    fn edit_unsaved(&mut self, publish: PublishId, edit: impl FnOnce(&mut Model, u64) -> Vec<u64>) {
        let Some((name, number)) = self.name_of(publish).cloned() else { return };
        let model = self.models.get_mut(&name).expect("models stay");
        let kept_from = model.oldest_retained();
        let unpinned = edit(model, number);
        let mut doubtful = model.unretained_since(kept_from);
        doubtful.extend(model.with_those_beneath(number).chain(unpinned));
        self.collect(&name, doubtful);
    }
}
