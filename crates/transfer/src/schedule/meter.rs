//! Whether a host's link has room, judged by the best that it has lately done.

use std::{collections::VecDeque, time::Duration};

use reshard_wire::Time;

/// The rate is taken over this long.
const SPAN: Duration = Duration::from_millis(400);
/// The link has room while it carries less than this share of its best rate.
const FULL_AT: f64 = 0.7;
/// The best rate counts half after this long, so that a link that has slowed for good isn't always called idle.
const HALF_LIFE: Duration = Duration::from_secs(600);

/// Counts what all of a host's pulls receive.
#[derive(Debug, Default)]
pub struct Meter {
    /// The arrivals of the last [`SPAN`], and their bytes together.
    recent: VecDeque<(Time, u64)>,
    bytes: u64,
    /// The most bytes of one span, and when it ended.
    best: (f64, Time),
}

impl Meter {
    /// Counts a parcel that has crossed the link.
    pub fn record(&mut self, now: Time, bytes: u64) {
        self.recent.push_back((now, bytes));
        self.bytes += bytes;
        self.expire(now);
        if self.bytes as f64 > self.best_at(now) {
            self.best = (self.bytes as f64, now);
        }
    }

    /// Whether another source could add to what the host receives.
    pub fn has_room(&mut self, now: Time) -> bool {
        self.expire(now);
        self.bytes as f64 <= FULL_AT * self.best_at(now)
    }

    /// The bytes a second that it has lately carried at best.
    pub fn best_rate(&self, now: Time) -> f64 {
        self.best_at(now) / SPAN.as_secs_f64()
    }

    fn best_at(&self, now: Time) -> f64 {
        self.best.0 * 0.5f64.powf(now.saturating_sub(self.best.1).div_duration_f64(HALF_LIFE))
    }

    fn expire(&mut self, now: Time) {
        while let Some((_, bytes)) = self.recent.pop_front_if(|(at, _)| *at + SPAN < now) {
            self.bytes -= bytes;
        }
    }
}
