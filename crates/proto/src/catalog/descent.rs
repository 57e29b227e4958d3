//! Which archived versions a model's own versions supersede. See `journal/archive-descent.md`.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::{Archive, Model};
use crate::message::ArchiveDescent;

/// How many of its own earlier series a model remembers.
const SERIES_KEPT: usize = 64;

/// What came before a model's present series.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Forebears {
    /// The last version that was restored from an archive, or 0.
    restored: u64,
    /// That version's descent.
    descent: ArchiveDescent,
    /// The model's earlier series, each with the last number that this cluster can have put there.
    series: VecDeque<(u64, u64)>,
}

impl Model {
    /// Notes that the version which is being committed comes from an archive.
    pub(super) fn note_restore(
        &mut self,
        number: u64,
        ArchiveDescent { mut follows, copy_of }: ArchiveDescent,
    ) {
        let Forebears { restored, descent, .. } = self.forebears.get_or_insert_default();
        // An earlier restore may have been from another archive.
        for (series, last) in std::mem::take(&mut descent.follows) {
            if follows.len() < ArchiveDescent::MAX_SERIES {
                follows.entry(series).or_insert(last);
            }
        }
        // A restore over the model's own work is a rollback, which must supersede that work.
        let has_only_copies = self.latest == 0 || (self.latest == *restored && descent.copy_of.is_some());
        (*restored, *descent) =
            (number, ArchiveDescent { follows, copy_of: copy_of.filter(|_| has_only_copies) });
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
        let Forebears { restored, descent, series } = self.forebears.clone().unwrap_or_default();
        let mut descent = match (1..=number).contains(&restored) {
            true => ArchiveDescent { copy_of: descent.copy_of.filter(|_| number == restored), ..descent },
            false => self.archive.as_ref()?.knows_descent.then(ArchiveDescent::default)?,
        };
        for (series, last) in series {
            let known = descent.follows.entry(series).or_default();
            *known = last.min(number).max(*known);
        }
        Some(descent)
    }
}
