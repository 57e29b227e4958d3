//! How background work gives way to live traffic without ever being starved by it.

use std::time::Duration;

use parking_lot::Mutex;
pub(super) use reshard_source::Traffic;
use tokio::time::Instant;

/// A guaranteed part of the time. After each piece of work, the next waits in proportion, and only for a busy store.
pub(super) struct Share {
    one_in: u32,
    longest_wait: Duration,
    next_turn: Mutex<Instant>,
}

impl Share {
    /// The work gets at least one part in `one_in` of the time.
    pub fn new(one_in: u32, longest_wait: Duration) -> Self {
        Self { one_in, longest_wait, next_turn: Mutex::new(Instant::now()) }
    }

    /// Waits for the turn of `work`, and runs it.
    pub async fn run<T>(&self, traffic: &Traffic, work: impl Future<Output = T>) -> T {
        let turn = *self.next_turn.lock();
        traffic.lull_or(turn.saturating_duration_since(Instant::now())).await;
        let began = Instant::now();
        let result = work.await;
        *self.next_turn.lock() =
            Instant::now() + (began.elapsed() * (self.one_in - 1)).min(self.longest_wait);
        result
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// How long 100 pieces of work of 10 ms each take.
    async fn time_work(busy: bool) -> Duration {
        let (traffic, share) = (Traffic::default(), Share::new(4, Duration::from_secs(2)));
        sleep(Duration::from_secs(1)).await;
        let began = Instant::now();
        for _ in 0..100 {
            if busy {
                traffic.note();
            }
            share.run(&traffic, async { sleep(Duration::from_millis(10)).await }).await;
        }
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn work_gets_its_share_of_a_busy_store_and_all_of_an_idle_one() {
        assert_eq!(time_work(true).await, Duration::from_millis(3970));
        assert_eq!(time_work(false).await, Duration::from_secs(1));
    }
}
