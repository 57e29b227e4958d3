//! Telling when a store is at work that somebody waits for, so that other work can keep out of its way.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// How long after a request has been answered its bytes may still be on the link, and the next one on its way.
const DUTY_LINGERS: Duration = Duration::from_millis(60);

/// How many duties are open, and when the last one ended.
#[derive(Default)]
pub(crate) struct Duties(Mutex<(usize, Option<Instant>)>);

pub(crate) struct Duty<'a>(&'a Duties);

impl Duties {
    pub fn begin(&self) -> Duty<'_> {
        self.0.lock().0 += 1;
        Duty(self)
    }

    /// Whether other work would take the link, the disk or the cores from them.
    pub fn are_pressing(&self) -> bool {
        let (open, last_ended) = *self.0.lock();
        open > 0 || last_ended.is_some_and(|ended| ended.elapsed() < DUTY_LINGERS)
    }

    /// How long ago the last one ended, unless there has been none.
    pub fn idle_for(&self) -> Option<Duration> {
        let (open, last_ended) = *self.0.lock();
        if open > 0 { Some(Duration::ZERO) } else { last_ended.map(|ended| ended.elapsed()) }
    }

    /// Waits until none is pressing, but no longer than this.
    pub async fn end_or(&self, longest: Duration) {
        let end = Instant::now() + longest;
        while self.are_pressing() && Instant::now() < end {
            sleep_until(end.min(Instant::now() + DUTY_LINGERS)).await;
        }
    }
}

impl Drop for Duty<'_> {
    fn drop(&mut self) {
        let (open, last_ended) = &mut *self.0.0.lock();
        (*open, *last_ended) = (*open - 1, Some(Instant::now()));
    }
}
