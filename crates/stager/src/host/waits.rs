//! How long this host's readers wait for each version, for the leader's timeline and for the metrics.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use parking_lot::Mutex;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use reshard_base::Result;
use reshard_transfer::pull::Tally;
use reshard_wire::{PublishId, StagingReport, StagingState};
use tokio::time::Instant;

/// How many versions are remembered. One that ends and is pushed out between two heartbeats goes unreported.
const WAITS_KEPT: usize = 16;
/// How many transfers of one version are counted.
const TRANSFERS_KEPT: usize = 64;

/// The wait of all readers of one version: from the first one's asking until one has what the last transfer brings. A
/// host has several transfers if its readers have different bases, or one asks again.
struct Wait {
    publish: PublishId,
    asked: Instant,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    state: StagingState,
    readers: usize,
    /// How long readers have waited, until the last time that none did.
    took: Duration,
    /// When readers began to wait again, if they did.
    resumed: Option<Instant>,
    /// Each transfer, with the bytes that it is to stage, and whether it has.
    transfers: Vec<(Tally, u64, bool)>,
    /// The state that the leader was last told, and the bytes that were needed by then.
    told: (StagingState, u64),
}

impl Progress {
    /// How long readers that first asked at `asked` have waited, if they still do.
    fn waited(&self, asked: Instant) -> Duration {
        self.took + self.resumed.unwrap_or(asked).elapsed()
    }

    fn needed_bytes(&self) -> u64 {
        self.transfers.iter().map(|(_, bytes, _)| bytes).sum()
    }
}

/// One reader that waits. The last to leave without the version abandons the wait.
struct Waiter(Arc<Wait>);

impl Drop for Waiter {
    fn drop(&mut self) {
        let mut progress = self.0.progress.lock();
        progress.readers -= 1;
        if progress.readers == 0 && progress.state == StagingState::Waiting {
            (progress.state, progress.took) = (StagingState::Abandoned, progress.waited(self.0.asked));
        }
    }
}

/// A staging's publish, the milliseconds since readers asked, and its report.
type Entry = (PublishId, u64, StagingReport);

pub struct Waits {
    recent: Mutex<VecDeque<Arc<Wait>>>,
    /// The waits that ended well.
    pub seconds: Histogram,
}

impl Waits {
    pub fn new() -> Self {
        Self { recent: Mutex::default(), seconds: Histogram::new(exponential_buckets(0.01, 2.0, 14)) }
    }

    /// Times one reader's wait for pulls of `needed_bytes` to `fill`.
    pub async fn time(
        &self,
        publish: PublishId,
        needed_bytes: u64,
        tally: &Tally,
        fill: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let waiter = self.join(publish, needed_bytes, tally);
        fill.await?;
        let mut progress = waiter.0.progress.lock();
        progress
            .transfers
            .iter_mut()
            .filter(|(it, ..)| it.is(tally))
            .for_each(|(.., is_done)| *is_done = true);
        let is_last = progress.readers == 1 || progress.transfers.iter().all(|(.., is_done)| *is_done);
        if progress.state != StagingState::Done && is_last {
            (progress.state, progress.took) = (StagingState::Done, progress.waited(waiter.0.asked));
            self.seconds.observe(progress.took.as_secs_f64());
        }
        Ok(())
    }

    fn join(&self, publish: PublishId, needed_bytes: u64, tally: &Tally) -> Waiter {
        let mut recent = self.recent.lock();
        recent
            .retain(|wait| wait.publish != publish || wait.progress.lock().state != StagingState::Abandoned);
        let wait = recent.iter().find(|wait| wait.publish == publish).cloned().unwrap_or_else(|| {
            let wait = Wait { publish, asked: Instant::now(), progress: Mutex::default() };
            recent.truncate(WAITS_KEPT - 1);
            recent.push_front_mut(Arc::new(wait)).clone()
        });
        let mut progress = wait.progress.lock();
        progress.readers += 1;
        if !progress.transfers.iter().any(|(it, ..)| it.is(tally))
            && progress.transfers.len() < TRANSFERS_KEPT
        {
            progress.transfers.push((tally.clone(), needed_bytes, false));
            if progress.state == StagingState::Done {
                (progress.state, progress.resumed) = (StagingState::Waiting, Some(Instant::now()));
            }
        }
        drop(progress);
        Waiter(wait)
    }

    /// The waits that go on, and those whose end the leader hasn't heard.
    pub fn news(&self) -> Vec<Entry> {
        let entry = |wait: &Arc<Wait>| {
            let progress = wait.progress.lock();
            let (state, needed_bytes) = (progress.state, progress.needed_bytes());
            let took = match state {
                StagingState::Waiting => progress.waited(wait.asked),
                _ if progress.told == (state, needed_bytes) => return None,
                _ => progress.took,
            };
            let tally = Tally::sum(progress.transfers.iter().map(|(tally, ..)| tally));
            let age = wait.asked.elapsed().as_millis() as u64;
            Some((wait.publish, age, tally.report(state, wait.asked, took, needed_bytes)))
        };
        self.recent.lock().iter().filter_map(entry).collect()
    }

    /// Notes that the leader has had these [`Self::news`].
    pub fn told(&self, news: &[Entry]) {
        for wait in self.recent.lock().iter() {
            if let Some((.., report)) = news.iter().find(|(publish, ..)| *publish == wait.publish) {
                wait.progress.lock().told = (report.state, report.needed_bytes);
            }
        }
    }
}
