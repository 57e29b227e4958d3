//! Telling when a sync is in flight, so that background work can give way to it.

use std::time::Duration;

use parking_lot::Mutex;
use reshard_base::timing::REPAIR_YIELDS_AT_MOST;
use tokio::time::{Instant, sleep};

/// How long a source must have had no traffic to count as idle.
const LULL: Duration = Duration::from_millis(150);
/// How long it must have had none for a sync to count as over. A delta on a slow link is noted only once it has arrived.
const SYNC_ENDS_AFTER: Duration = Duration::from_millis(400);
/// How long copying goes on each time that it has given way for as long as it may. It has a fifth of the time then.
const COPYING_TURN: Duration = Duration::from_millis(REPAIR_YIELDS_AT_MOST.as_millis() as u64 / 4);

/// When a store or a stager has last had a part in a sync.
pub struct Traffic(Mutex<Burst>);

/// Traffic without a break.
#[derive(Clone, Copy)]
struct Burst {
    first: Instant,
    last: Instant,
}

impl Default for Traffic {
    fn default() -> Self {
        Self(Mutex::new(Burst { first: Instant::now(), last: Instant::now() }))
    }
}

impl Traffic {
    /// Notes traffic at this moment.
    pub fn note(&self) {
        let (mut burst, now) = (self.0.lock(), Instant::now());
        let first = if now - burst.last < SYNC_ENDS_AFTER { burst.first } else { now };
        *burst = Burst { first, last: now };
    }

    /// Holds back copying, which needs the same links, while a sync is in flight.
    pub async fn give_way(&self) {
        let period = (REPAIR_YIELDS_AT_MOST + COPYING_TURN).as_millis();
        loop {
            let Burst { first, last } = *self.0.lock();
            let waited = Duration::from_millis((first.elapsed().as_millis() % period) as u64);
            let wait = SYNC_ENDS_AFTER
                .saturating_sub(last.elapsed())
                .min(REPAIR_YIELDS_AT_MOST.saturating_sub(waited));
            if wait.is_zero() {
                return;
            }
            sleep(wait).await;
        }
    }

    /// How long there has been none.
    pub fn quiet_for(&self) -> Duration {
        self.0.lock().last.elapsed()
    }

    /// Whether there has been none for a moment.
    pub fn is_idle(&self) -> bool {
        self.quiet_for() >= LULL
    }

    /// Waits until it is idle, but no longer than this.
    pub async fn lull_or(&self, longest: Duration) {
        let end = Instant::now() + longest;
        while !self.is_idle() && Instant::now() < end {
            sleep((end - Instant::now()).min(LULL / 2)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many slices of 10 ms are copied beside a sync of this many milliseconds, and in the second after it.
    async fn slices_beside(sync_ms: u64) -> [u32; 2] {
        let (traffic, slices) = (Traffic::default(), std::cell::Cell::new(0));
        sleep(Duration::from_secs(1)).await;
        let sync = async {
            for _ in 0..sync_ms / 100 {
                traffic.note();
                sleep(Duration::from_millis(100)).await;
            }
            let beside = slices.take();
            sleep(Duration::from_secs(1)).await;
            [beside, slices.get()]
        };
        let copy = async {
            loop {
                traffic.give_way().await;
                slices.set(slices.get() + 1);
                sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! { biased; counts = sync => counts, never = copy => never }
    }

    #[tokio::test(start_paused = true)]
    async fn copying_stops_for_a_short_sync_and_gets_a_fifth_of_a_long_one() {
        assert_eq!([slices_beside(1500).await, slices_beside(10_000).await], [[0, 70], [200, 70]]);
    }
}
