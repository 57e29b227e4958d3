//! Counting the readers that a wait is for.

use std::{cmp::Reverse, collections::BTreeMap};

use super::view::Listed;
use reshard_wire::{Among, message::name_pattern};

/// The readers that match a goal.
pub(super) struct Tally<'a> {
    version: u64,
    /// In the order of their names.
    pub matching: Vec<Listed<'a>>,
    /// If enough of them seem to have the version, the last roll call that enough of those have answered.
    pub answered: Option<u64>,
}

impl<'a> Tally<'a> {
    pub fn new(listed: &[Listed<'a>], (version, among): &(u64, Among)) -> Self {
        let pattern = among.pattern.as_deref().map(|text| name_pattern(text).expect("it was checked"));
        // How many more readers each name stands for.
        let mut places = BTreeMap::<&str, u64>::new();
        among.names.iter().flatten().for_each(|name| *places.entry(name).or_default() += 1);
        let matches = |reader: &&Listed| match (&among.names, &pattern) {
            (Some(_), _) => places.contains_key(reader.name),
            (None, pattern) => pattern.as_ref().is_none_or(|pattern| pattern.matches(reader.name)),
        };
        let is_of_the_kind = |reader: &&Listed| reader.is_followed || !among.only_followed;
        let matching = listed.iter().filter(is_of_the_kind).filter(matches).copied().collect();
        let tally = Self { version: *version, matching, answered: None };

        let mut have_it: Vec<_> = tally.confirmed(0).collect();
        have_it.sort_by_key(|reader| Reverse(reader.answered));
        have_it.retain(|reader| {
            places.get_mut(reader.name).is_none_or(|left| std::mem::replace(left, left.saturating_sub(1)) > 0)
        });
        let answered = match among.needed().checked_sub(1) {
            None => Some(u64::MAX),
            Some(last) => have_it.get(last as usize).map(|reader| reader.answered),
        };
        Self { answered, ..tally }
    }

    fn has_confirmed(&self, reader: &Listed, roll: u64) -> bool {
        reader.version == Some(self.version) && !reader.since(roll).is_silent
    }

    /// Those that have reported the version since they heard this roll call.
    pub fn confirmed(&self, roll: u64) -> impl Iterator<Item = &Listed<'a>> {
        self.matching.iter().filter(move |reader| self.has_confirmed(reader, roll))
    }

    /// The others. One that only seems to have the version is given as silent.
    pub fn behind(&self, roll: u64) -> impl Iterator<Item = Listed<'a>> {
        let others = self.matching.iter().filter(move |reader| !self.has_confirmed(reader, roll));
        others.map(move |it| if it.version == Some(self.version) { it.since(roll) } else { *it })
    }

    /// Whether all that seem to have the version have answered this roll call.
    pub fn have_all_answered(&self, roll: u64) -> bool {
        self.confirmed(0).all(|reader| reader.answered >= roll)
    }
}
