//! Slowing a trainer whose versions the stores can't save as fast as they come.
//!
//! Left alone, it would fill the trail and then stop for a whole pass. So the answers to its commits are spaced out, such
//! that the versions which come during one pass are few enough for the next. Readers get each version at its commit.

use std::time::Duration;

use reshard_base::timing::LEADER_TICK;
use reshard_catalog::{Model, trail_share};
use reshard_wire::Time;

use super::due::DUE_AT_SHARE;

/// The share of the trail that the versions which come during one pass may take. Two such lots leave a reserve.
const SHARE_PER_PASS: f64 = 0.375;
/// The same while the trail is in that reserve, as after a pass that took far longer than the last.
const SHARE_PER_PASS_IN_RESERVE: f64 = 0.25;
/// From here on the trail is in its reserve.
pub(super) const RESERVE_FROM_SHARE: f64 = 2.0 * SHARE_PER_PASS;

#[derive(Debug, Default)]
pub(super) struct Pace {
    /// How long the last pass took that every store answered.
    pub last_pass: Duration,
    /// When the last commit was answered, or could have been but for the leader's ticks.
    answered: Time,
    /// When an answer was last held back, and the gap that it had to keep.
    held: Option<(Time, Duration)>,
}

impl Pace {
    /// Whether the model's newest commit may be answered now, and notes it if so. A pass has been `reading` for so long.
    pub fn lets_answer(&mut self, now: Time, model: &Model, reading: Option<Duration>) -> bool {
        let gap = reading.map_or(Duration::ZERO, |reading| gap(model, reading.max(self.last_pass)));
        let is_time = now >= self.answered + gap;
        match is_time {
            true => self.answered = (self.answered + gap).max(now.saturating_sub(LEADER_TICK)),
            false => self.held = Some((now, gap)),
        }
        is_time
    }

    /// The gap between answers, if any was held back within the time of a pass.
    pub fn gap(&self, now: Time) -> Option<Duration> {
        self.held.filter(|(when, gap)| now <= *when + self.last_pass.max(*gap)).map(|(_, gap)| gap)
    }
}

fn gap(model: &Model, pass: Duration) -> Duration {
    if trail_share(model.unsaved().rev().skip(1)) < DUE_AT_SHARE {
        return Duration::ZERO;
    }
    let newest = trail_share(model.unsaved().rev().take(1));
    let share_per_pass = match model.trail_share() {
        ..=RESERVE_FROM_SHARE => SHARE_PER_PASS,
        ..1.0 => SHARE_PER_PASS_IN_RESERVE,
        // The next publish would be read back before its commit, beside the pass.
        _ => 0.0,
    };
    pass.mul_f64(newest / share_per_pass.max(newest))
}
