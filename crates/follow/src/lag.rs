//! Where a version stands in its model's history.

use std::collections::VecDeque;

use reshard_wire::message::History;

/// How many of the versions that a replica has missed are counted.
pub const MAX_COUNTED: usize = 4096;

/// The catalog's last word on a model or a pin.
#[derive(Default)]
pub struct Lag {
    is_pinned: bool,
    history: History,
    /// The versions that this follower has seen wanted, in turn. That may reach further back than the catalog remembers.
    seen: VecDeque<u64>,
}

impl Lag {
    pub fn new(is_pinned: bool) -> Self {
        Self { is_pinned, ..Self::default() }
    }

    pub fn note(&mut self, history: History) {
        let mut seen = std::mem::take(&mut self.seen);
        self.history = history;
        if self.is_pinned {
            seen.extend(self.wanted().filter(|wanted| seen.back() != Some(wanted)));
        } else {
            seen.retain(|number| !self.is_withdrawn(*number, None));
            let unseen = seen.back().map_or(0, |last| last + 1)..;
            seen.extend(self.history.listed.range(unseen).map(|(number, _)| number));
        }
        seen.drain(..seen.len().saturating_sub(MAX_COUNTED));
        self.seen = seen;
    }

    /// The newest version, or the pin's.
    pub fn wanted(&self) -> Option<u64> {
        if self.is_pinned { self.history.pinned.last().copied() } else { self.newest() }
    }

    fn newest(&self) -> Option<u64> {
        self.history.listed.keys().next_back().copied()
    }

    /// Whether the version with this number and commit time was removed or lost, or is another cluster's.
    pub fn is_withdrawn(&self, number: u64, time_ms: Option<u64>) -> bool {
        let History { listed, retired, forgotten, .. } = &self.history;
        match listed.get(&number).or(retired.get(&number)) {
            Some(committed) => time_ms.is_some_and(|time_ms| time_ms != *committed),
            None => number > *forgotten || Some(number) > self.newest(),
        }
    }

    /// Whether the catalog still remembers committing the version with this number and commit time.
    pub fn vouches_for(&self, number: u64, time_ms: Option<u64>) -> bool {
        let History { listed, retired, .. } = &self.history;
        (listed.contains_key(&number) || retired.contains_key(&number)) && !self.is_withdrawn(number, time_ms)
    }

    /// How many versions, or moves of the pin, have come since this one. Numbers may leap, so they can't be subtracted.
    pub fn missed(&self, number: u64) -> usize {
        let History { listed, retired, pinned, .. } = &self.history;
        let is_later = |it: &&u64| if self.is_pinned { **it != number } else { **it > number };
        let remembered = match self.is_pinned {
            true => pinned.iter().rev().take_while(is_later).count(),
            false => [listed, retired].map(|it| it.keys().rev().take_while(is_later).count()).iter().sum(),
        };
        remembered.max(self.seen.iter().rev().take_while(is_later).count())
    }

    /// Why a staged version must not be loaded any more. A pin that has only moved on is no reason: it may always have.
    pub fn objection(&self, number: u64) -> Option<&'static str> {
        let mut since = self.history.pinned.iter().rev().take_while(|it| **it != number);
        if !self.history.listed.contains_key(&number) {
            Some("it was removed or lost meanwhile")
        } else if self.wanted().is_none() {
            Some("the pin was taken away meanwhile")
        } else {
            since.any(|later| *later < number).then_some("the pin has moved back meanwhile")
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lag(listed: &[u64], retired: &[u64], forgotten: u64, pinned: &[u64]) -> Lag {
        let timed = |numbers: &[u64]| numbers.iter().map(|number| (*number, 1000 + number)).collect();
        let mut lag = Lag::new(!pinned.is_empty());
        lag.note(History {
            listed: timed(listed),
            retired: timed(retired),
            forgotten,
            pinned: pinned.into(),
        });
        lag
    }

    #[test]
    fn a_version_is_withdrawn_unless_the_catalog_has_committed_it_or_may_have_forgotten_it() {
        let lag = lag(&[40, 60], &[30], 20, &[]);
        let withdrawn = [10, 30, 40, 50, 60, 70].map(|it| lag.is_withdrawn(it, Some(1000 + it)));
        assert_eq!(withdrawn, [false, false, false, true, false, true]);
        assert!(lag.is_withdrawn(30, Some(7)) && lag.is_withdrawn(60, Some(7)));
        assert_eq!([10, 30, 60].map(|it| lag.missed(it)), [3, 2, 0]);
    }

    #[test]
    fn a_follower_counts_what_a_catalog_without_a_past_has_dropped() {
        let mut lag = lag(&[1], &[], 1, &[]);
        for number in 2..=5 {
            lag.note(History { listed: [(number, 0)].into(), forgotten: number, ..History::default() });
        }
        assert_eq!(lag.missed(1), 4);
    }

    #[test]
    fn a_version_that_its_pin_has_left_backwards_stays_refused_when_the_pin_moves_on() {
        let lag = lag(&[1, 2, 3, 4], &[], 0, &[1, 2, 1, 3, 4]);
        assert_eq!([2, 3, 4].map(|it| lag.objection(it).is_some()), [true, false, false]);
        assert_eq!([1, 2, 4].map(|it| lag.missed(it)), [2, 3, 0]);
    }
}
