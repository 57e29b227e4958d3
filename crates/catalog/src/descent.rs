//! Which archived versions a model's own versions supersede. See `journal/archive-descent.md`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use reshard_base::Hash;
use serde::{Deserialize, Serialize};

use super::{Archive, Model, archived_pins::PinLedger};
use reshard_wire::message::{ArchiveDescent, ArchiveOrigin};

/// How many of its own earlier series a model remembers.
const SERIES_KEPT: usize = 64;
/// How many removals a model remembers, and how many wait for a bucket. Those of the highest numbers stay.
pub(super) const MAX_REMOVALS: usize = 4096;

/// What came before a model's present series.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Forebears {
    /// The last version that was restored from an archive or began a series after a force, or 0. It is due once saved.
    restored: u64,
    /// What each restore has seen, unless the one before had seen the same. It holds from that version up to the next here.
    #[serde(default)]
    views: BTreeMap<u64, ArchiveView>,
    /// The model's earlier series, each with the last number that this cluster can have put there.
    pub series: VecDeque<(u64, u64)>,
    /// The versions that are only copies of archived ones. What they follow is in `views`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    copies: BTreeMap<u64, ArchiveDescent>,
    /// The removed versions that some series may have. Each new series marks them, since it may be in another bucket.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub removed: BTreeSet<u64>,
    /// The pins that the model has inherited, with its own changes.
    #[serde(default)]
    pub pins: PinLedger,
    /// The highest number that an earlier job has given to a version that was resumed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    last_number: Option<u64>,
    /// The series that the last force has stopped, once the model has gone on in another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub forced_series: Option<u64>,
}

/// The part of an [`ArchiveDescent`] that a version hands on to the next.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct ArchiveView {
    follows: BTreeMap<u64, u64>,
    job: Option<Hash>,
}

impl Forebears {
    fn view_at(&self, number: u64) -> Option<(&u64, &ArchiveView)> {
        self.views.range(..=number).next_back()
    }
}

impl Model {
    /// Notes that the version which is being committed comes from an archive. No earlier version's descent changes.
    pub(super) fn note_restore(&mut self, number: u64, mut new: ArchiveDescent) {
        let forebears = self.forebears.get_or_insert_default();
        forebears.restored = number;
        if new.origin.is_none() {
            return;
        }
        forebears.last_number = forebears.last_number.max(new.last_number.take());
        let is_resume = !std::mem::take(&mut new.keeps_job);
        if let Some(record) = new.pins.take() {
            forebears.pins.note_restore(record, is_resume);
        }
        // Any other restore is a rollback, which must supersede what the model had.
        let catches_up = |old: &ArchiveDescent| is_resume || (new.was_newest && new.source == old.source);
        let is_copy = self.latest == 0 || forebears.copies.get(&self.latest).is_some_and(catches_up);

        let before = forebears.view_at(number).map(|(_, view)| view.clone()).unwrap_or_default();
        let job = if is_resume { new.job } else { before.job };
        let mut view = ArchiveView { follows: std::mem::take(&mut new.follows), job };
        // An earlier restore may have been from another archive.
        for (series, last) in before.follows {
            if view.follows.len() < ArchiveDescent::MAX_SERIES {
                view.follows.entry(series).or_insert(last);
            }
        }
        let in_use =
            BTreeSet::from_iter(self.versions.keys().filter_map(|it| Some(*forebears.view_at(*it)?.0)));
        let Forebears { views, copies, removed, .. } = forebears;
        views.retain(|number, _| in_use.contains(number));
        copies.retain(|number, _| self.versions.contains_key(number) || removed.contains(number));
        if views.values().next_back() != Some(&view) {
            views.insert(number, view);
        }
        copies.extend(is_copy.then_some((number, new)));
    }

    /// The number of the next version, unless its writers give one. Numbers up to `floor` may have been lost.
    pub(super) fn default_number(&self, floor: u64) -> u64 {
        let inherited = self.forebears.as_ref().and_then(|it| it.last_number).unwrap_or(0);
        self.latest.max(floor).max(inherited).saturating_add(1)
    }

    /// A version's origin, if that isn't in the present series.
    pub fn origin_of(&self, number: u64) -> Option<ArchiveOrigin> {
        let Forebears { series, copies, .. } = self.forebears.as_ref()?;
        let copy = copies.get(&number);
        let earlier = series.iter().find(|(_, last)| number <= *last);
        copy.and_then(|it| it.origin).or(earlier.map(|&(series, _)| ArchiveOrigin { series, number }))
    }

    /// If a version is only a copy: its origin, and the id of the manifest that it was restored from.
    pub(super) fn original_of(&self, number: u64) -> Option<(ArchiveOrigin, Hash)> {
        let copy = self.forebears.as_ref()?.copies.get(&number)?;
        copy.origin.zip(copy.copy_of)
    }

    /// The model's earlier series, oldest first, each with the last number that this cluster can have put there.
    pub(super) fn ended_series(&self) -> impl DoubleEndedIterator<Item = (u64, u64)> {
        self.forebears.iter().flat_map(|it| it.series.iter().copied())
    }

    /// The origin of a removed version, unless the model still has another copy of that.
    pub fn origin_removed_with(&self, number: u64) -> Option<ArchiveOrigin> {
        let origin = self.origin_of(number);
        origin.filter(|_| self.visible().all(|it| self.origin_of(it.info.number) != origin))
    }

    /// Whether a version is only a copy of an archived one.
    pub(super) fn is_copy(&self, number: u64) -> bool {
        self.forebears.as_ref().is_some_and(|it| it.copies.contains_key(&number))
    }

    pub(super) fn is_restored(&self, number: u64) -> bool {
        self.forebears.as_ref().is_some_and(|it| it.restored == number)
    }

    /// Makes a version due whatever its turn, now or when it is saved.
    pub(super) fn archive_once_saved(&mut self, number: u64) {
        self.forebears.get_or_insert_default().restored = number;
        _ = self.archive_now(number);
    }

    pub(super) fn note_end_of_series(&mut self, ended: &Archive) {
        let series = &mut self.forebears.get_or_insert_default().series;
        series.push_back((ended.series, ended.stopped_at.unwrap_or(self.latest)));
        series.drain(..series.len().saturating_sub(SERIES_KEPT));
    }

    /// What a version's manifest says of its descent. A series from before feature level 2 may not know.
    pub fn descent_of(&self, number: u64) -> Option<ArchiveDescent> {
        let none = Forebears::default();
        let forebears = self.forebears.as_ref().unwrap_or(&none);
        let ArchiveView { mut follows, job } = match forebears.view_at(number) {
            Some((_, view)) => view.clone(),
            None => self.archive.as_ref()?.knows_descent.then(ArchiveView::default)?,
        };
        for &(series, last) in &forebears.series {
            let known = follows.entry(series).or_default();
            *known = last.min(number).max(*known);
        }
        let (copy, origin) =
            (forebears.copies.get(&number).cloned().unwrap_or_default(), self.origin_of(number));
        Some(ArchiveDescent { follows, job, origin, source: None, ..copy })
    }
}
