//! Which of a model's versions are due to be archived, and how long retention keeps them for that.
//!
//! The archive keeps the versions that wait, and the newest that it has, from which the next deltas are made. It keeps
//! only a few, and none if the repair of an acknowledged copy needs the room. See `journal/archive.md`.

use reshard_wire::change::ArchiveChange;
use std::collections::{BTreeSet, VecDeque};

use reshard_base::{Error, Hash, Result, encode};
use serde::{Deserialize, Serialize};

use super::{Catalog, Model, Version, descent::MAX_REMOVALS};
use reshard_wire::{
    ArchiveSettings, ArchiveState, ArchiveStatus, ExtentId, FeatureLevel, Selector, Skipped, chain::State,
    limits::MAX_KEPT_FOR_ARCHIVE, message::ManifestName,
};

/// How many deleted versions are remembered as archived, and how many as skipped, for callers that ask late.
const OUTCOMES_KEPT: usize = 256;
/// Why a push fails for a version that no default restore would take.
const MARKED_REMOVED: &str = "the archive has it as removed, by another cluster or before a backup was restored; \
     `reshard revert` makes it the newest again, or after `job finish`, `reshard archive restore --version` in the next job";

/// A model's archive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archive {
    /// Where it is.
    pub settings: ArchiveSettings,
    /// See [`ManifestName::series`].
    pub series: u64,
    /// The versions that are due, or due again. Each is saved.
    pub waiting: BTreeSet<u64>,
    /// The archived version that is kept to make deltas from.
    base: Option<u64>,
    /// How many versions have been saved since one was due by its turn.
    saved_since_turn: u32,
    /// The archived versions that exist, and the last few others.
    pub(super) archived: BTreeSet<u64>,
    skipped: VecDeque<Skipped>,
    archived_count: u64,
    skipped_count: u64,
    uploaded_bytes: u64,
    /// The waiting versions that somebody has pushed. They wait until all that they rest on in the bucket was read back.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub unchecked: BTreeSet<u64>,
    /// See [`ArchiveStatus::removals`].
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub removals: BTreeSet<u64>,
    /// The versions whose push has found them marked as removed. They count as skipped, but repair can use them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    found_removed: BTreeSet<u64>,
    /// Whether the series began at feature level 2.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) knows_descent: bool,
    /// If a force or the restore of a backup has stopped it: the model's latest number then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stopped_at: Option<u64>,
}

impl Archive {
    /// Whether one of the next so many versions that are saved is due.
    pub(super) fn has_turn_within(&self, versions: usize) -> bool {
        self.settings.every > 0 && self.saved_since_turn as usize + versions >= self.settings.every as usize
    }

    /// How far a version has come, if it was ever due.
    pub fn state(&self, number: u64) -> Option<ArchiveState> {
        match number {
            _ if self.waiting.contains(&number) => Some(ArchiveState::Waiting),
            _ if self.archived.contains(&number) => Some(ArchiveState::Archived),
            _ => self.skipped.iter().any(|it| it.version == number).then_some(ArchiveState::Skipped),
        }
    }

    /// The highest number that has been archived.
    pub fn newest(&self) -> Option<u64> {
        self.archived.last().copied()
    }

    /// The name that a version's manifest has, or will have.
    pub fn name_of(&self, model: &str, version: &Version) -> ManifestName {
        name_in(&self.settings.url, model, (self.series, version.info.number), version)
    }

    /// Whether the series is known to have a version that exists, even if a mark there has it as removed.
    pub(super) fn has(&self, number: u64) -> bool {
        self.archived.contains(&number) || self.found_removed.contains(&number)
    }

    /// All that the catalog knows of it. The leader adds the rest.
    pub fn status(&self, model: &str) -> ArchiveStatus {
        ArchiveStatus {
            model: model.to_owned(),
            settings: self.settings.clone(),
            newest: self.newest(),
            waiting: self.waiting.iter().copied().collect(),
            removals: self.removals.iter().copied().collect(),
            is_stopped: self.stopped_at.is_some(),
            waited_ms: 0,
            trouble: self.stopped_at.map(|_| {
                "uploads have stopped, since this cluster was forced or restored from a backup; unless it is a \
                 trial, give `reshard configure` the --archive again".into()
            }),
            archived_count: self.archived_count,
            uploaded_bytes: self.uploaded_bytes,
            skipped_count: self.skipped_count,
            skipped: self.skipped.iter().cloned().collect(),
            unrecorded_pins: None,
            awaiting_pins: Vec::new(),
            forced_at: None,
        }
    }

    fn make_due(&mut self, number: u64) {
        self.waiting.extend((!self.archived.contains(&number)).then_some(number));
    }

    /// Stops keeping a version.
    fn let_go(&mut self, version: u64, reason: &str) {
        self.base.take_if(|base| *base == version);
        if self.unchecked.remove(&version) {
            self.archived.remove(&version);
        }
        if self.waiting.remove(&version) && !self.archived.contains(&version) {
            self.skipped_count += 1;
            self.skipped.push_back(Skipped { version, reason: reason.to_owned() });
            self.skipped.drain(..self.skipped.len().saturating_sub(OUTCOMES_KEPT));
        }
    }

    fn kept(&self) -> impl Iterator<Item = u64> {
        self.waiting.iter().copied().chain(self.base)
    }
}

impl Model {
    /// Its archive, or an error that says how to get one.
    pub fn archive(&self) -> Result<&Archive> {
        self.archive.as_ref().ok_or_else(|| no_archive(&self.name))
    }

    /// The archived version from which this one's deltas are best made: the nearest that has the same layout.
    pub fn archive_base_for(&self, Version { info, .. }: &Version) -> Option<&Version> {
        let alike = self.archived().filter(|base| base.info.layout == info.layout);
        alike.min_by_key(|base| base.info.number.abs_diff(info.number))
    }

    /// The archived versions that exist, oldest first.
    fn archived(&self) -> impl DoubleEndedIterator<Item = &Version> {
        self.archive.iter().flat_map(|it| &it.archived).filter_map(|number| self.versions.get(number))
    }

    /// The versions that neither retention nor a pin would keep without the archive.
    pub fn kept_only_for_archive(&self) -> impl Iterator<Item = u64> {
        self.archive.iter().flat_map(Archive::kept).filter(|number| !self.keeps(*number))
    }

    pub(super) fn is_kept_for_archive(&self, number: u64) -> bool {
        self.archive.as_ref().is_some_and(|it| it.base == Some(number) || it.waiting.contains(&number))
    }

    /// Counts a version that has just been saved.
    pub(super) fn archive_in_turn(&mut self, number: u64) {
        let is_restored = self.is_restored(number);
        let Some(archive) = self.archive.as_mut().filter(|it| it.settings.every > 0 || is_restored) else {
            return;
        };
        archive.saved_since_turn += 1;
        if is_restored || archive.saved_since_turn >= archive.settings.every {
            archive.saved_since_turn = 0;
            archive.make_due(number);
        }
    }

    /// Gives a saved version a pin, which makes it due. Returns the version that had the pin.
    pub(super) fn insert_pin(&mut self, pin: String, number: u64) -> Option<u64> {
        self.archive.iter_mut().for_each(|archive| archive.make_due(number));
        if let (Some(past), Some(from)) = (&mut self.past, self.pins.get(&pin).filter(|it| *it != number)) {
            past.note_move(&pin, from);
        }
        let before = self.pins.insert(pin.clone(), number);
        self.record_move(&pin, before);
        before
    }

    pub(super) fn archive_now(&mut self, number: u64) -> Result<()> {
        self.resolve(&Selector::Number(number))?;
        self.check_saved(number)?;
        self.archive.as_mut().ok_or_else(|| no_archive(&self.name))?.make_due(number);
        Ok(())
    }

    /// [`Self::archive_now`], which doesn't trust that the bucket still has what it was given.
    pub(super) fn push_to_archive(&mut self, number: u64, level: FeatureLevel) -> Result<()> {
        self.archive_now(number)?;
        if let Some(archive) = self.archive.as_mut().filter(|_| level >= FeatureLevel::SECOND) {
            archive.waiting.insert(number);
            archive.unchecked.insert(number);
        }
        Ok(())
    }

    /// Even a skipped version's manifest may have gone up.
    pub(super) fn may_be_archived(&self, number: u64) -> bool {
        self.origin_of(number).is_some()
            || self.archive.as_ref().is_some_and(|archive| archive.state(number).is_some())
    }

    /// Tells the bucket of a removal. The newest version takes the removed one's place, unless a later one has already.
    pub(super) fn withdraw_from_archive(&mut self, number: u64) {
        let heir = self.newest_saved().filter(|_| !self.is_overtaken_in_archive(number));
        let note = |removals: &mut BTreeSet<u64>| {
            removals.insert(number);
            if removals.len() > MAX_REMOVALS {
                removals.pop_first();
            }
        };
        note(&mut self.forebears.get_or_insert_default().removed);
        let Some(archive) = &mut self.archive else { return };
        archive.waiting.extend(heir);
        note(&mut archive.removals);
    }

    /// Whether a later version that hasn't been removed is archived or due.
    fn is_overtaken_in_archive(&self, number: u64) -> bool {
        let mut later = self.visible().rev().map(|it| it.info.number).take_while(|it| *it > number);
        self.archive
            .as_ref()
            .is_some_and(|it| later.any(|later| it.waiting.contains(&later) || it.archived.contains(&later)))
    }

    pub(super) fn skip_archiving(&mut self, number: u64, reason: &str) {
        self.archive.iter_mut().for_each(|archive| archive.let_go(number, reason));
    }

    /// Skips the versions that are too many to keep, and returns them. The oldest is being uploaded, so that one stays:
    /// a slow bucket would otherwise never get a whole version. Pushed ones count apart, so that no other displaces them.
    pub(super) fn bound_archive(&mut self) -> Vec<u64> {
        let Some(Archive { waiting, unchecked, .. }) = &self.archive else { return Vec::new() };
        let unkept = waiting.iter().copied().filter(|number| !self.keeps(*number)).skip(1);
        let (mut pushed, mut surplus): (Vec<_>, Vec<_>) = unkept.partition(|it| unchecked.contains(it));
        for numbers in [&mut pushed, &mut surplus] {
            numbers.truncate((numbers.len() + 1).saturating_sub(MAX_KEPT_FOR_ARCHIVE));
        }
        surplus.extend(pushed);
        surplus.iter().for_each(|number| self.skip_archiving(*number, "the archive was too far behind"));
        surplus
    }
}

impl Catalog {
    /// Whether the model's present series has this version.
    pub fn has_archived(&self, model: &str, number: u64) -> bool {
        self.models
            .get(model)
            .and_then(|it| it.archive.as_ref())
            .is_some_and(|it| it.archived.contains(&number))
    }

    pub(super) fn configure_archive(&mut self, name: &str, change: ArchiveChange) -> Result<()> {
        let knows_descent = self.feature_level() >= FeatureLevel::SECOND;
        let ArchiveChange::Set { url, series, every } = change else {
            self.begin_records(name);
            return self.edit(name, |model| {
                let old = model.archive.take();
                old.iter().filter(|_| knows_descent).for_each(|old| model.note_end_of_series(old));
                Ok(Vec::from_iter(old.iter().flat_map(Archive::kept)))
            });
        };
        if let Some(url) = url.as_deref().map(ArchiveSettings::parse_url).transpose()? {
            let is_third = self.feature_level() >= FeatureLevel::THIRD;
            let first = if is_third { self.go_on_after_force(name)? } else { None };
            let model = self.models.entry(name.to_owned()).or_insert_with(|| Model::new(name));
            model.removed = false;
            let old = model.archive.clone().unwrap_or_default();
            if old.settings.url != url || old.stopped_at.is_some() {
                if knows_descent && model.archive.is_some() {
                    model.note_end_of_series(&old);
                }
                let settings = ArchiveSettings { url: url.to_owned(), ..old.settings };
                let waiting = old.waiting.into_iter().chain(model.pins.by_name().values().copied()).collect();
                let removals = model.forebears.as_ref().map(|it| it.removed.clone()).unwrap_or_default();
                model.archive = Some(Archive {
                    settings,
                    series,
                    waiting,
                    removals,
                    knows_descent,
                    ..Archive::default()
                });
                first.into_iter().for_each(|number| model.archive_once_saved(number));
                self.collect(name, old.base);
            }
        }
        let archive = self.models.get_mut(name).and_then(|model| model.archive.as_mut());
        let settings = &mut archive.ok_or_else(|| no_archive(name))?.settings;
        settings.every = every.unwrap_or(settings.every);
        Ok(())
    }

    pub(super) fn note_marked_removed(&mut self, name: &ManifestName) {
        let archive = self.models.get_mut(&name.model).and_then(|model| model.archive.as_mut());
        archive.filter(|it| it.series == name.series).map(|it| it.removals.remove(&name.number));
    }

    pub(super) fn note_found_removed(&mut self, name: &ManifestName) {
        let Some(Model { archive: Some(archive), versions, .. }) = self.models.get_mut(&name.model) else {
            return;
        };
        if archive.series == name.series {
            archive.found_removed.insert(name.number);
            archive.found_removed.retain(|number| versions.contains_key(number));
            _ = self.skip_archiving(&name.model, name.number, MARKED_REMOVED);
        }
    }

    /// The version may have been skipped or deleted while its manifest went up. It is in the archive all the same.
    pub(super) fn note_archived(&mut self, name: &ManifestName, bytes: u64, is_checked: bool) {
        let Some(Model { archive: Some(archive), versions, .. }) = self.models.get_mut(&name.model) else {
            return;
        };
        let (number, old_base) = (name.number, archive.base);
        if archive.series != name.series || archive.state(number) == Some(ArchiveState::Archived) {
            return;
        }
        archive.archived_count += u64::from(archive.archived.insert(number));
        let remembered = archive.archived.iter().nth_back(OUTCOMES_KEPT).copied();
        archive.archived.retain(|it| Some(*it) > remembered || *it == number || versions.contains_key(it));
        archive.skipped.retain(|skipped| skipped.version != number);
        if is_checked || !archive.unchecked.contains(&number) {
            archive.unchecked.remove(&number);
            archive.base = old_base.max(archive.waiting.take(&number));
        }
        archive.uploaded_bytes = archive.uploaded_bytes.saturating_add(bytes);
        self.models.get_mut(&name.model).into_iter().for_each(|it| it.record_pins_after_upload(number));
        self.collect(&name.model, old_base.into_iter().chain([number]));
    }

    pub(super) fn skip_archiving(&mut self, name: &str, number: u64, reason: &str) -> Result<()> {
        self.edit(name, |model| {
            model.skip_archiving(number, reason);
            Ok([number])
        })
    }

    /// Deletes all that only these models' archives keep, for repair that needs the room.
    pub(super) fn yield_archives(&mut self, models: Vec<String>) {
        let reason = match self.feature_level() >= FeatureLevel::THIRD {
            true => "the repair of a lost copy needed its room",
            false => "a publish needed its room",
        };
        for name in models {
            _ = self.edit(&name, |model| {
                let kept = Vec::from_iter(model.kept_only_for_archive());
                kept.iter().for_each(|number| model.skip_archiving(*number, reason));
                Ok(kept)
            });
        }
    }
}

impl Version {
    /// The bytes that one of its extents has.
    pub fn state_of(&self, index: u32) -> State {
        State {
            id: ExtentId { publish: self.info.publish, index },
            digest: self.extents[index as usize].digest,
        }
    }
}

/// The name of a version's manifest, if it is in this series under this number.
pub(super) fn name_in(
    url: &str,
    model: &str,
    (series, number): (u64, u64),
    version: &Version,
) -> ManifestName {
    let Version { info, extents, .. } = version;
    let digests = Vec::from_iter(extents.iter().map(|placed| placed.digest.0));
    let id = Hash::of(&encode(&(series, number, info.time_ms, info.layout.0, digests)));
    ManifestName { url: url.to_owned(), model: model.to_owned(), series, number, id }
}

fn no_archive(model: &str) -> Error {
    Error::invalid(format!(
        "model {model:?} has no archive; give it one with `reshard configure --archive s3://BUCKET/PREFIX`"
    ))
}
