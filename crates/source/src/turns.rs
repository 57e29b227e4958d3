//! How many parcels may be on their way out at a time.
//!
//! The limit is there to keep the link's queue short in *time*. A turn ends only at a tick of the timer, so a fixed number
//! of them would cap a fast link at so many parcels a millisecond.

use std::{ops::RangeInclusive, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::Instant,
};

/// A fast link gets at most so many.
const MAX_TURNS: usize = 64;
/// A turn that ends sooner has found no queue, and one that ends later has found too long a one.
const FITTING: RangeInclusive<Duration> = Duration::from_millis(4)..=Duration::from_millis(8);

pub(crate) struct Turns {
    free: Semaphore,
    fewest: usize,
    count: Mutex<usize>,
}

/// One parcel's turn, which lasts until it is dropped.
pub(crate) struct Turn<'a> {
    turns: &'a Turns,
    permit: Option<SemaphorePermit<'a>>,
    began: Instant,
}

impl Turns {
    pub fn new(fewest: usize) -> Self {
        Self { free: Semaphore::new(fewest), fewest, count: Mutex::new(fewest) }
    }

    pub async fn take(&self) -> Turn<'_> {
        Turn { turns: self, permit: self.free.acquire().await.ok(), began: Instant::now() }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let (Turns { free, fewest, count }, took) = (self.turns, self.began.elapsed());
        let mut count = count.lock();
        if took < *FITTING.start() && free.available_permits() == 0 && *count < MAX_TURNS {
            *count += 1;
            free.add_permits(1);
        } else if let Some(permit) = self.permit.take_if(|_| took > *FITTING.end() && *count > *fewest) {
            *count -= 1;
            permit.forget();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, stream};

    use super::*;

    /// The number of turns after so many askers at a time have kept each for `ms`.
    async fn count_after(turns: &Turns, askers: usize, ms: u64) -> usize {
        let send = async |_| {
            let _turn = turns.take().await;
            tokio::time::sleep(Duration::from_millis(ms)).await;
        };
        stream::iter(0..500).for_each_concurrent(askers, send).await;
        turns.free.available_permits()
    }

    #[tokio::test(start_paused = true)]
    async fn turns_grow_while_all_are_taken_and_end_soon() {
        let turns = Turns::new(8);
        for (askers, ms, expected) in
            [(7, 1, 8), (100, 6, 8), (100, 1, MAX_TURNS), (100, 6, MAX_TURNS), (100, 20, 8)]
        {
            assert_eq!(count_after(&turns, askers, ms).await, expected, "{askers} askers, {ms} ms");
        }
    }
}
