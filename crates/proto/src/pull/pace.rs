//! How long pulls have been taking, to tell a slow source from a slow receiver.

use std::{collections::VecDeque, time::Duration};

use crate::Time;

/// How many finished pulls are remembered.
const SAMPLES: usize = 32;
/// How many pulls must have overtaken one before it counts as left behind.
const OVERTAKEN_BY: usize = 4;
/// A pull is late after this many times the usual.
const LATE_FACTOR: u32 = 4;
/// No pull is late sooner than this: a lost packet or a busy core costs as much.
const LATE_AT_LEAST: Duration = Duration::from_millis(400);

#[derive(Debug, Default)]
pub(super) struct Pace {
    /// When each began, and how long it took.
    finished: VecDeque<(Time, Duration)>,
}

impl Pace {
    pub fn record(&mut self, began: Time, now: Time) {
        self.finished.push_back((began, now - began));
        if self.finished.len() > SAMPLES {
            self.finished.pop_front();
        }
    }

    /// The age at which a pull is late. Unknown until a few have finished.
    pub fn late_after(&self) -> Option<Duration> {
        let mut took: Vec<_> = self.finished.iter().map(|(_, took)| *took).collect();
        took.sort_unstable();
        (took.len() >= OVERTAKEN_BY).then(|| (took[took.len() * 3 / 4] * LATE_FACTOR).max(LATE_AT_LEAST))
    }

    /// Whether pulls that began later have finished. If our own link has slowed, none has.
    pub fn has_overtaken(&self, began: Time) -> bool {
        self.finished.iter().filter(|(other, _)| *other > began).count() >= OVERTAKEN_BY
    }
}
