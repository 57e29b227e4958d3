//! Which of a model's versions are due to be archived, and how long retention keeps them for that.
//!
//! The archive keeps the versions that wait, and the newest that it has, from which the next deltas are made. It keeps
//! only a few, and none if a publish needs the room. See `journal/archive.md`.

use std::collections::{BTreeSet, VecDeque};

use reshard_base::{Error, Hash, Result, encode};
use serde::{Deserialize, Serialize};

use super::{Catalog, Model, Version};
use crate::{
    ArchiveSettings, ArchiveState, ArchiveStatus, ExtentId, PublishId, Selector, Skipped,
    chain::State,
    limits::MAX_KEPT_FOR_ARCHIVE,
    message::{ArchivedExtent, ManifestName},
};

/// How many deleted versions are remembered as archived, and how many as skipped, for callers that ask late.
const OUTCOMES_KEPT: usize = 256;

/// A change to a model's archive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum ArchiveChange {
    /// Sets those of the [`ArchiveSettings`] that are given. A new URL begins the random `series`.
    Set { url: Option<String>, series: u64, every: Option<u32> },
    /// Archives nothing more. What is in the bucket stays.
    Stop,
}

/// A model's archive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archive {
    /// Where it is.
    pub settings: ArchiveSettings,
    /// See [`ManifestName::series`].
    pub series: u64,
    /// The versions that are due. Each is saved.
    pub waiting: BTreeSet<u64>,
    /// The archived version that is kept to make deltas from.
    base: Option<u64>,
    /// How many versions have been saved since one was due by its turn.
    saved_since_turn: u32,
    /// The archived versions that exist, and the last few others.
    archived: BTreeSet<u64>,
    skipped: VecDeque<Skipped>,
    archived_count: u64,
    skipped_count: u64,
    uploaded_bytes: u64,
}

impl Archive {
    /// How far a version has come, if it was ever due.
    pub fn state(&self, number: u64) -> Option<ArchiveState> {
        match number {
            _ if self.archived.contains(&number) => Some(ArchiveState::Archived),
            _ if self.waiting.contains(&number) => Some(ArchiveState::Waiting),
            _ => self.skipped.iter().any(|it| it.version == number).then_some(ArchiveState::Skipped),
        }
    }

    /// The name that a version's manifest has, or will have.
    pub fn name_of(&self, model: &str, Version { info, extents, .. }: &Version) -> ManifestName {
        let (series, number) = (self.series, info.number);
        let digests = Vec::from_iter(extents.iter().map(|placed| placed.digest.0));
        let id = Hash::of(&encode(&(series, number, info.time_ms, info.layout.0, digests)));
        ManifestName { url: self.settings.url.clone(), model: model.to_owned(), series, number, id }
    }

    /// All that the catalog knows of it. The leader adds the rest.
    pub fn status(&self, model: &str) -> ArchiveStatus {
        ArchiveStatus {
            model: model.to_owned(),
            settings: self.settings.clone(),
            newest: self.archived.last().copied(),
            waiting: self.waiting.iter().copied().collect(),
            waited_ms: 0,
            trouble: None,
            archived_count: self.archived_count,
            uploaded_bytes: self.uploaded_bytes,
            skipped_count: self.skipped_count,
            skipped: self.skipped.iter().cloned().collect(),
        }
    }

    fn make_due(&mut self, number: u64) {
        self.waiting.extend((!self.archived.contains(&number)).then_some(number));
    }

    /// Stops keeping a version.
    fn let_go(&mut self, version: u64, reason: &str) {
        self.base.take_if(|base| *base == version);
        if self.waiting.remove(&version) {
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
        let Some(archive) = self.archive.as_mut().filter(|it| it.settings.every > 0) else { return };
        archive.saved_since_turn += 1;
        if archive.saved_since_turn >= archive.settings.every {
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
        self.pins.insert(pin, number)
    }

    pub(super) fn archive_now(&mut self, number: u64) -> Result<()> {
        self.resolve(&Selector::Number(number))?;
        self.check_saved(number)?;
        self.archive.as_mut().ok_or_else(|| no_archive(&self.name))?.make_due(number);
        Ok(())
    }

    pub(super) fn skip_archiving(&mut self, number: u64, reason: &str) {
        self.archive.iter_mut().for_each(|archive| archive.let_go(number, reason));
    }

    /// Skips the versions that are too many to keep, and returns them. The oldest is being uploaded, so that one stays:
    /// a slow bucket would otherwise never get a whole version.
    pub(super) fn bound_archive(&mut self) -> Vec<u64> {
        let waiting = self.archive.iter().flat_map(|archive| &archive.waiting).copied();
        let mut surplus = Vec::from_iter(waiting.filter(|number| !self.keeps(*number)).skip(1));
        surplus.truncate((surplus.len() + 1).saturating_sub(MAX_KEPT_FOR_ARCHIVE));
        surplus.iter().for_each(|number| self.skip_archiving(*number, "the archive was too far behind"));
        surplus
    }
}

impl Catalog {
    /// The archived version that has this publish's extents, or else the nearest on which their chains may rest.
    fn archived_at_or_before(&self, publish: PublishId) -> Option<(&Model, &Version)> {
        let (model, layout) = (&self.models[self.model_of(publish)?], self.version_of(publish)?.info.layout);
        let earlier = model.archived().filter(|it| it.info.layout == layout && it.info.publish <= publish);
        Some((model, earlier.max_by_key(|it| it.info.publish)?))
    }

    /// Whether an archive has the extents of this publish.
    pub fn is_archived(&self, publish: PublishId) -> bool {
        self.archived_at_or_before(publish).is_some_and(|(_, version)| version.info.publish == publish)
    }

    /// What repair can take from an archive: the extent itself, or an earlier state of its chain.
    pub fn archived_source(&self, ExtentId { publish, index }: ExtentId) -> Option<ArchivedExtent> {
        let (model, version) = self.archived_at_or_before(publish)?;
        let manifest = model.archive.as_ref()?.name_of(&model.name, version);
        Some(ArchivedExtent { manifest, state: version.state_of(index) })
    }

    pub(super) fn configure_archive(&mut self, name: &str, change: ArchiveChange) -> Result<()> {
        let ArchiveChange::Set { url, series, every } = change else {
            return self
                .edit(name, |model| Ok(Vec::from_iter(model.archive.take().iter().flat_map(Archive::kept))));
        };
        if let Some(url) = url.as_deref().map(ArchiveSettings::parse_url).transpose()? {
            let model = self.models.entry(name.to_owned()).or_insert_with(|| Model::new(name));
            model.removed = false;
            let old = model.archive.clone().unwrap_or_default();
            if old.settings.url != url {
                let settings = ArchiveSettings { url: url.to_owned(), ..old.settings };
                let waiting = old.waiting.into_iter().chain(model.pins.by_name().values().copied()).collect();
                model.archive = Some(Archive { settings, series, waiting, ..Archive::default() });
                self.collect(name, old.base);
            }
        }
        let archive = self.models.get_mut(name).and_then(|model| model.archive.as_mut());
        let settings = &mut archive.ok_or_else(|| no_archive(name))?.settings;
        settings.every = every.unwrap_or(settings.every);
        Ok(())
    }

    /// The version may have been skipped or deleted while its manifest went up. It is in the archive all the same.
    pub(super) fn note_archived(&mut self, name: &ManifestName, bytes: u64) {
        let Some(Model { archive: Some(archive), versions, .. }) = self.models.get_mut(&name.model) else {
            return;
        };
        let (number, old_base) = (name.number, archive.base);
        if archive.series != name.series || !archive.archived.insert(number) {
            return;
        }
        let remembered = archive.archived.iter().nth_back(OUTCOMES_KEPT).copied();
        archive.archived.retain(|it| Some(*it) > remembered || *it == number || versions.contains_key(it));
        archive.skipped.retain(|skipped| skipped.version != number);
        archive.base = old_base.max(archive.waiting.take(&number));
        archive.archived_count += 1;
        archive.uploaded_bytes = archive.uploaded_bytes.saturating_add(bytes);
        self.collect(&name.model, old_base.into_iter().chain([number]));
    }

    pub(super) fn skip_archiving(&mut self, name: &str, number: u64, reason: &str) -> Result<()> {
        self.edit(name, |model| {
            model.skip_archiving(number, reason);
            Ok([number])
        })
    }

    /// Deletes all that only these models' archives keep, for a publish that needs the room.
    pub(super) fn yield_archives(&mut self, models: Vec<String>) {
        for name in models {
            _ = self.edit(&name, |model| {
                let kept = Vec::from_iter(model.kept_only_for_archive());
                kept.iter().for_each(|number| model.skip_archiving(*number, "a publish needed its room"));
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

fn no_archive(model: &str) -> Error {
    Error::invalid(format!(
        "model {model:?} has no archive; give it one with `reshard configure --archive s3://BUCKET/PREFIX`"
    ))
}
