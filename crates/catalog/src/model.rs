//! One model's versions, pins and retention.

use std::{collections::BTreeMap, sync::Arc};

use reshard_base::{Error, Result};
use serde::{Deserialize, Serialize};

use super::{Commit, NewGroup, past::Past, pins::Pins, saving::Saving};
use reshard_wire::{
    Copies, Durability, FeatureLevel, Footprint, ModelSummary, Placed, PublishId, Selector, Settings,
    VersionInfo, VersionState, limits::MAX_VERSION,
};

/// A committed version. Its large parts are shared, so that a snapshot can start from a quick copy of the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// Its description. The pins are kept in the model.
    pub info: Arc<VersionInfo>,
    /// Its manifest.
    pub extents: Arc<[Placed]>,
    pub(super) holds: u64,
    /// Removed by a user: hidden from new readers, and deleted when the last hold goes.
    pub(super) removed: bool,
}

impl Version {
    /// Whether some extent's chain is whole on one holder only.
    pub fn has_stand_ins(&self) -> bool {
        self.extents.iter().any(|placed| placed.stand_in.is_some())
    }
}

/// A named series of versions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Model {
    pub(super) name: String,
    /// Its settings.
    pub settings: Settings,
    /// The highest number ever committed, or 0. Removing versions doesn't lower it.
    pub latest: u64,
    /// The versions that still exist.
    pub versions: BTreeMap<u64, Version>,
    pub(super) pins: Pins,
    /// Its open writer group.
    pub group: Option<u64>,
    /// Whether a user has removed it, and nobody has used the name since.
    pub removed: bool,
    #[serde(default)]
    pub(super) saving: Saving,
    /// Where its versions are archived.
    #[serde(default)]
    pub archive: Option<super::Archive>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) past: Option<Past>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) forebears: Option<super::descent::Forebears>,
}

impl Model {
    pub(super) fn new(name: &str) -> Self {
        Self {
            name: name.to_owned(),
            settings: Settings::default(),
            latest: 0,
            versions: BTreeMap::new(),
            pins: Pins::default(),
            group: None,
            removed: false,
            saving: Saving::default(),
            past: None,
            forebears: None,
            archive: None,
        }
    }

    /// The versions that a new reader can get, oldest first.
    pub fn visible(&self) -> impl DoubleEndedIterator<Item = &Version> {
        self.versions.values().filter(|version| !version.removed)
    }

    /// The newest version that a new reader can get. It is below [`Self::latest`] if that has been removed.
    pub fn newest(&self) -> Option<u64> {
        self.visible().next_back().map(|version| version.info.number)
    }

    /// Whether any pin names this version.
    pub fn is_pinned(&self, number: u64) -> bool {
        self.pins.on(number).next().is_some()
    }

    /// The number of the version that `selector` means now.
    pub fn resolve(&self, selector: &Selector) -> Result<u64> {
        let name = &self.name;
        let number = match selector {
            Selector::Number(number) => *number,
            Selector::Pin(pin) => self.pins.get(pin).ok_or_else(|| self.no_pin(pin))?,
            Selector::Changed(pin, from) => self.pinned_other_than(pin, *from).ok_or_else(|| {
                Error::not_found(format!("pin {pin:?} of model {name:?} names no version but {from} yet"))
            })?,
            Selector::Step(step) => self.of_step(*step)?,
            Selector::Latest if self.latest == 0 => {
                return Err(Error::not_found(format!("model {name:?} has no version yet")));
            }
            Selector::Latest => self.latest,
            Selector::After(after) => self.newest().filter(|newest| newest > after).ok_or_else(|| {
                Error::not_found(format!("model {name:?} has no version after {after} yet"))
            })?,
        };
        match self.versions.get(&number) {
            Some(version) if !version.removed => Ok(number),
            _ => Err(self.no_version(number)),
        }
    }

    /// The version that has this pin, unless that is `from`.
    pub fn pinned_other_than(&self, pin: &str, from: u64) -> Option<u64> {
        self.pins.get(pin).filter(|number| *number != from)
    }

    /// The model as `ls` shows it, with its `parked` commits.
    pub fn summary(&self, parked: Vec<VersionInfo>) -> ModelSummary {
        ModelSummary {
            name: self.name.clone(),
            latest: (self.latest > 0).then_some(self.latest),
            settings: self.settings,
            versions: self.visible().map(|version| self.info_without_meta(version)).collect(),
            parked,
            archive: self.archive.as_ref().map(|archive| archive.settings.clone()),
        }
    }

    /// What clients are told of a version.
    pub fn info(&self, version: &Version) -> VersionInfo {
        VersionInfo { meta: version.info.meta.clone(), ..self.info_without_meta(version) }
    }

    /// It doesn't copy the `meta` to drop it, which would make a listing copy the whole catalog.
    fn info_without_meta(&self, Version { info, .. }: &Version) -> VersionInfo {
        let pins = self.pins.on(info.number).cloned().collect();
        let archive = self.archive.as_ref().and_then(|archive| archive.state(info.number));
        VersionInfo {
            meta: None,
            run: info.run.clone(),
            pins,
            archive,
            state: if self.awaits_racks(info.number) { VersionState::Committed } else { info.state },
            lost_count: self.lost_count(),
            ..**info
        }
    }

    pub(super) fn no_version(&self, number: u64) -> Error {
        if let Some(lost) = self.lost_to_readers(number) {
            return lost;
        }
        let (name, latest) = (&self.name, self.latest);
        Error::not_found(match number > latest {
            true => format!("model {name:?} has no version {number} yet; its latest is {latest}"),
            false => format!(
                "version {number} of model {name:?} was deleted or never published; the latest is {latest}"
            ),
        })
    }

    /// Numbers up to `floor` may have been used by commits that were lost.
    pub(super) fn add(&mut self, group: &NewGroup, commit: Commit, floor: u64) -> Result<u64> {
        let (name, latest) = (&self.name, self.latest);
        let number = commit.options.version.unwrap_or(self.default_number(floor));
        if latest < number && number <= floor {
            return Err(Error::conflict(format!(
                "version {number} of model {name:?} may have named a commit that a forced majority has lost; \
                 numbers go on above {floor}"
            )));
        }
        if number <= latest || number > MAX_VERSION {
            return Err(Error::conflict(format!(
                "version {number} of model {name:?} is taken: numbers only grow, and the latest is {latest}"
            )));
        }
        if let Some(pin) = commit.options.pin.as_ref().filter(|_| !commit.options.move_pin) {
            self.check_pin_is_free(number, pin)?;
        }
        if let Some(descent) = commit.options.restored {
            self.note_restore(number, *descent);
        }
        match (commit.state, commit.options.pin) {
            (VersionState::Saved, pin) => {
                self.archive_in_turn(number);
                pin.map(|pin| self.set_pin(number, pin));
            }
            (_, pin) => self.saving.begin(number, pin),
        }
        let info = VersionInfo {
            number,
            meta: commit.options.meta,
            run: group.run.clone(),
            time_ms: commit.time_ms,
            pins: Vec::new(),
            bytes: group.bytes,
            durability: commit.durability,
            layout: group.layout,
            publish: commit.publish,
            step: commit.options.step,
            footprint: commit.footprint,
            reverted_to: None,
            state: commit.state,
            lost_count: 0,
            archive: None,
        };
        self.versions.insert(
            number,
            Version { info: info.into(), extents: commit.extents.into(), holds: 0, removed: false },
        );
        self.latest = number;
        Ok(number)
    }

    /// Makes the next version from the extents of an earlier one, or of a parked commit.
    pub(super) fn revert(&mut self, old: &Version, number: u64, time_ms: u64) -> Result<()> {
        if number > MAX_VERSION {
            return Err(Error::conflict(format!("model {:?} has used up its version numbers", self.name)));
        }
        // A parked commit has no number, so this version is the first with its contents.
        let first = if old.info.number == 0 { number } else { old.info.number };
        let (reverted_to, pins) = (old.info.reverted_to.or(Some(first)), Vec::new());
        // It adds nothing to the disks, and nobody has compared it with the version before.
        let footprint =
            old.info.footprint.map(|old| Footprint { elements: old.elements, ..Default::default() });
        let state = VersionState::Saved;
        let info = VersionInfo {
            number,
            time_ms,
            reverted_to,
            footprint,
            pins,
            state,
            ..VersionInfo::clone(&old.info)
        };
        self.versions.insert(
            number,
            Version { info: info.into(), extents: old.extents.clone(), holds: 0, removed: false },
        );
        self.archive_in_turn(number);
        self.latest = number;
        Ok(())
    }

    /// The versions from number `from` on that have the extents of this publish. Only a revert makes them more than one.
    pub(super) fn versions_of(
        &mut self,
        publish: PublishId,
        from: u64,
    ) -> impl Iterator<Item = &mut Version> {
        self.versions
            .range_mut(from..)
            .map(|(_, version)| version)
            .filter(move |version| version.info.publish == publish)
    }

    pub(super) fn hold(&mut self, selector: &Selector) -> Result<u64> {
        let number = self.resolve(selector)?;
        self.versions.get_mut(&number).expect("just resolved").holds += 1;
        Ok(number)
    }

    pub(super) fn release(&mut self, number: u64) {
        self.versions.get_mut(&number).expect("a held version exists").holds -= 1;
    }

    pub(super) fn pin(&mut self, number: u64, pin: String, level: FeatureLevel) -> Result<()> {
        self.resolve(&Selector::Number(number))?;
        self.check_pin_is_free(number, &pin)?;
        // The pin may be free only because of a move to this version, which it must not hurry.
        match self.unchecked_move(number, &pin) {
            Ok(Some(_)) => self.bid_for_pin(number, pin),
            _ => self.move_pin(number, pin, level).map(drop),
        }
    }

    /// Returns the versions that the pin kept. One that isn't acknowledged yet is kept, and gets the pin when it is.
    pub(super) fn move_pin(&mut self, number: u64, pin: String, level: FeatureLevel) -> Result<Vec<u64>> {
        self.resolve(&Selector::Number(number))?;
        if level >= FeatureLevel::SECOND && !self.is_acknowledged(number) {
            return self.bid_for_pin(number, pin).map(|()| Vec::new());
        }
        self.check_saved(number)?;
        let kept = self.kept_by(&pin);
        self.set_pin(number, pin);
        Ok(kept)
    }

    /// Returns the versions that the pin kept.
    pub(super) fn unpin(&mut self, pin: &str) -> Result<Vec<u64>> {
        let kept = self.kept_by(pin);
        self.saving.cancel_pin(pin, ..);
        self.past.iter_mut().for_each(|past| past.forget_pin(pin));
        self.pins.remove(pin).inspect(|from| self.record_move(pin, Some(*from)));
        if kept.is_empty() { Err(self.no_pin(pin)) } else { Ok(kept) }
    }

    pub(super) fn configure(
        &mut self,
        retain: Option<u32>,
        durability: Option<Durability>,
        copies: Option<Copies>,
    ) {
        self.removed = false;
        self.settings.retain = retain.unwrap_or(self.settings.retain);
        self.settings.durability = durability.unwrap_or(self.settings.durability);
        self.settings.copies = copies.unwrap_or(self.settings.copies);
    }

    /// Removes one version, or all, and returns their numbers.
    pub(super) fn remove(&mut self, only: Option<u64>, level: FeatureLevel) -> Result<Vec<u64>> {
        let doomed = match only {
            Some(number) => vec![self.resolve(&Selector::Number(number))?],
            None if self.removed => return Err(super::no_model(&self.name)),
            None => self.versions.keys().copied().collect(),
        };
        doomed.iter().try_for_each(|number| self.check_unpinned(*number))?;
        // The voters that a force has lost may have archived any version.
        let is_forced = level >= FeatureLevel::THIRD && self.latest_at_force().is_some();
        let withdrawn =
            only.filter(|number| is_forced || level >= FeatureLevel::SECOND && self.may_be_archived(*number));
        for number in &doomed {
            self.lose(*number, "it was removed");
            self.skip_archiving(*number, "it was removed");
            self.versions.get_mut(number).expect("just listed").removed = true;
        }
        if only.is_none() {
            self.past.iter_mut().for_each(|past| *past = Past::default());
            (self.removed, self.settings) = (true, Settings::default());
            // Whoever may remove a model may not end its archive.
            self.archive.take_if(|_| level < FeatureLevel::SECOND);
        }
        if let Some(number) = withdrawn {
            self.withdraw_from_archive(number);
        }
        Ok(only.map_or(doomed, |number| self.with_those_beneath(number).collect()))
    }

    fn check_unpinned(&self, number: u64) -> Result<()> {
        let Some(pin) = self.pins.on(number).chain(self.saving.pins_for(number)).next() else {
            return Ok(());
        };
        let obstacle = match self.pins.get(pin).filter(|now| *now != number) {
            // Unpinning could let the version that has the pin now be deleted.
            Some(now) => format!(
                "takes the pin {pin:?} from version {now} once it is read back; move that pin to version {now} first"
            ),
            None => format!("is pinned as {pin:?}; unpin it first"),
        };
        Err(Error::conflict(format!("version {number} of model {:?} {obstacle}", self.name)))
    }

    /// Whether retention or a pin keeps a version, so that it would stay without its holds and its archive.
    pub fn keeps(&self, number: u64) -> bool {
        let is_retained = number >= self.oldest_retained() && !self.versions[&number].removed;
        is_retained || self.is_needed_for_saving(number) || self.pins.on(number).next().is_some()
    }

    /// The versions after the newest saved one may all be lost, so that one stays however many they are.
    pub(super) fn oldest_retained(&self) -> u64 {
        let by_count = self.visible().nth_back(self.settings.retain as usize - 1);
        by_count.map_or(0, |version| version.info.number).min(self.newest_saved().unwrap_or(0))
    }

    /// The versions that retention has let go since [`Self::oldest_retained`] was `kept_from`.
    pub(super) fn unretained_since(&self, kept_from: u64) -> Vec<u64> {
        let passed = self.versions.range(kept_from..self.oldest_retained().max(kept_from));
        passed.map(|(number, _)| *number).collect()
    }

    /// Takes out those of the `doubtful` versions that are neither retained, pinned nor held. Each change names the
    /// versions that it may have let go, so that none has to look through all that are pinned.
    pub(super) fn take_unkept(&mut self, doubtful: impl IntoIterator<Item = u64>) -> Vec<Version> {
        let oldest_retained = self.oldest_retained();
        let take = |number: u64| {
            let version = self.versions.get(&number)?;
            let is_unkept = (version.removed || number < oldest_retained)
                && !self.is_needed_for_saving(number)
                && !self.is_kept_for_archive(number)
                && version.holds == 0
                && self.pins.on(number).next().is_none();
            let version = is_unkept.then(|| self.versions.remove(&number))??;
            self.saving.note_deleted(&version);
            self.past.iter_mut().for_each(|past| past.note_deleted(&version));
            Some(version)
        };
        let taken = doubtful.into_iter().filter_map(take).collect();
        self.settle_superseded();
        taken
    }

    /// Moving a pin could let the version that had it be deleted, so the caller must ask for that.
    fn check_pin_is_free(&self, number: u64, pin: &str) -> Result<()> {
        if let Some(other) = self.saving.heir_of(pin).or(self.pins.get(pin)).filter(|other| *other != number)
        {
            let is_moving =
                self.pins.get(pin) != Some(other) && matches!(self.unchecked_move(other, pin), Ok(Some(_)));
            let (name, place) = (&self.name, if is_moving { "moving to" } else { "on" });
            return Err(Error::conflict(format!(
                "pin {pin:?} is {place} version {other} of model {name:?}; ask to move it, or unpin it first"
            )));
        }
        Ok(())
    }

    /// Returns the version that had the pin. No version that is saved later takes it back.
    pub(super) fn set_pin(&mut self, number: u64, pin: String) -> Option<u64> {
        self.saving.bids.forget_refusal(number, &pin);
        self.saving.cancel_pin(&pin, ..);
        self.insert_pin(pin, number)
    }

    fn no_pin(&self, pin: &str) -> Error {
        let hint = if pin.starts_with("step") { "; a training step is written as step:60" } else { "" };
        Error::not_found(format!("model {:?} has no pin {pin:?}{hint}", self.name))
    }
}
