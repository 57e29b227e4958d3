//! Which archived versions a model's own versions supersede. See `journal/archive-descent.md`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use super::{Archive, Model, archived_pins::PinLedger};
use crate::message::{ArchiveDescent, ArchiveOrigin};

/// How many of its own earlier series a model remembers.
const SERIES_KEPT: usize = 64;
/// How many removals a model remembers, and how many wait for a bucket. Those of the highest numbers stay.
pub(super) const MAX_REMOVALS: usize = 4096;

/// What came before a model's present series.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Forebears {
    /// The last version that was restored from an archive, or 0.
    restored: u64,
    /// That version's descent.
    descent: ArchiveDescent,
    /// The model's earlier series, each with the last number that this cluster can have put there.
    series: VecDeque<(u64, u64)>,
    /// The copies that were restored before the last. What they follow is in `descent`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    earlier_copies: BTreeMap<u64, ArchiveDescent>,
    /// The removed versions that some series may have. Each new series marks them, since it may be in another bucket.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub removed: BTreeSet<u64>,
    /// The pins that the model has inherited, with its own changes.
    #[serde(default)]
    pub pins: PinLedger,
}

impl Model {
    /// Notes that the version which is being committed comes from an archive.
    pub(super) fn note_restore(&mut self, number: u64, mut new: ArchiveDescent) {
        let Forebears { restored, descent, earlier_copies, removed, pins, .. } =
            self.forebears.get_or_insert_default();
        if let Some(record) = new.pins.take() {
            pins.note_restore(record, !new.keeps_job);
        }
        if std::mem::take(&mut new.keeps_job) {
            new.job = descent.job;
        }
        // An earlier restore may have been from another archive.
        for (series, last) in std::mem::take(&mut descent.follows) {
            if new.follows.len() < ArchiveDescent::MAX_SERIES {
                new.follows.entry(series).or_insert(last);
            }
        }
        // A restore over the model's own work is a rollback, which must supersede that work.
        let has_only_copies = self.latest == 0 || (self.latest == *restored && descent.copy_of.is_some());
        if !has_only_copies {
            new = ArchiveDescent { follows: new.follows, job: new.job, ..ArchiveDescent::default() };
        }
        let old = std::mem::replace(descent, new);
        if old.origin.is_some() {
            earlier_copies.insert(*restored, ArchiveDescent { was_newest: false, ..old });
            earlier_copies.retain(|number, _| self.versions.contains_key(number) || removed.contains(number));
        }
        *restored = number;
    }

    /// A version's origin, if that isn't in the present series.
    pub fn origin_of(&self, number: u64) -> Option<ArchiveOrigin> {
        let Forebears { restored, descent, earlier_copies, series, .. } = self.forebears.as_ref()?;
        let copy = if number == *restored { Some(descent) } else { earlier_copies.get(&number) };
        let earlier = series.iter().find(|(_, last)| number <= *last);
        copy.and_then(|it| it.origin).or(earlier.map(|&(series, _)| ArchiveOrigin { series, number }))
    }

    /// The origin of a removed version, unless the model still has another copy of that.
    pub fn origin_removed_with(&self, number: u64) -> Option<ArchiveOrigin> {
        let origin = self.origin_of(number);
        origin.filter(|_| self.visible().all(|it| self.origin_of(it.info.number) != origin))
    }

    /// Whether a version is only a copy of an archived one.
    pub(super) fn is_copy(&self, number: u64) -> bool {
        self.forebears.as_ref().is_some_and(|it| {
            (it.restored == number && it.descent.origin.is_some()) || it.earlier_copies.contains_key(&number)
        })
    }

    pub(super) fn is_restored(&self, number: u64) -> bool {
        self.forebears.as_ref().is_some_and(|it| it.restored == number)
    }

    pub(super) fn note_end_of_series(&mut self, ended: &Archive) {
        let series = &mut self.forebears.get_or_insert_default().series;
        series.push_back((ended.series, ended.stopped_at.unwrap_or(self.latest)));
        series.drain(..series.len().saturating_sub(SERIES_KEPT));
    }

    /// What a version's manifest says of its descent. A series from before feature level 2 may not know.
    pub fn descent_of(&self, number: u64) -> Option<ArchiveDescent> {
        let Forebears { restored, descent, series, mut earlier_copies, .. } =
            self.forebears.clone().unwrap_or_default();
        let mut descent = match earlier_copies.remove(&number) {
            Some(copy) => ArchiveDescent { follows: descent.follows, ..copy },
            None if number == restored => descent,
            None if (1..number).contains(&restored) => {
                ArchiveDescent { follows: descent.follows, job: descent.job, ..ArchiveDescent::default() }
            }
            None => self.archive.as_ref()?.knows_descent.then(ArchiveDescent::default)?,
        };
        for (series, last) in series {
            let known = descent.follows.entry(series).or_default();
            *known = last.min(number).max(*known);
        }
        Some(ArchiveDescent { origin: self.origin_of(number), ..descent })
    }
}
