//! How long this host's readers wait for each version, for the leader's timeline and for the metrics.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use parking_lot::Mutex;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use reshard_base::Result;
use reshard_proto::{PublishId, StagingReport, StagingState};
use tokio::time::Instant;

use crate::Tally;

/// How many versions are remembered. One that ends and is pushed out between two heartbeats goes unreported.
const WAITS_KEPT: usize = 16;

/// The wait of all readers of one version: from the first one's asking until one has it.
struct Wait {
    publish: PublishId,
    asked: Instant,
    needed_bytes: u64,
    tally: Tally,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    state: StagingState,
    readers: usize,
    took: Duration,
    /// The state that the leader was last told.
    told: StagingState,
}

/// One reader that waits. The last to leave without the version abandons the wait.
struct Waiter(Arc<Wait>);

impl Drop for Waiter {
    fn drop(&mut self) {
        let mut progress = self.0.progress.lock();
        progress.readers -= 1;
        if progress.readers == 0 && progress.state == StagingState::Waiting {
            (progress.state, progress.took) = (StagingState::Abandoned, self.0.asked.elapsed());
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
        if progress.state != StagingState::Done {
            (progress.state, progress.took) = (StagingState::Done, waiter.0.asked.elapsed());
            self.seconds.observe(progress.took.as_secs_f64());
        }
        Ok(())
    }

    fn join(&self, publish: PublishId, needed_bytes: u64, tally: &Tally) -> Waiter {
        let mut recent = self.recent.lock();
        recent
            .retain(|wait| wait.publish != publish || wait.progress.lock().state != StagingState::Abandoned);
        let wait = recent.iter().find(|wait| wait.publish == publish).cloned().unwrap_or_else(|| {
            let tally = tally.clone();
            let wait =
                Wait { publish, asked: Instant::now(), needed_bytes, tally, progress: Mutex::default() };
            recent.truncate(WAITS_KEPT - 1);
            recent.push_front_mut(Arc::new(wait)).clone()
        });
        wait.progress.lock().readers += 1;
        Waiter(wait)
    }

    /// The waits that go on, and those whose end the leader hasn't heard.
    pub fn news(&self) -> Vec<Entry> {
        let entry = |wait: &Arc<Wait>| {
            let (Progress { state, took, told, .. }, age) = (&*wait.progress.lock(), wait.asked.elapsed());
            let took = match state {
                StagingState::Waiting => age,
                _ if told == state => return None,
                _ => *took,
            };
            Some((
                wait.publish,
                age.as_millis() as u64,
                wait.tally.report(*state, wait.asked, took, wait.needed_bytes),
            ))
        };
        self.recent.lock().iter().filter_map(entry).collect()
    }

    /// Notes that the leader has had these [`Self::news`].
    pub fn told(&self, news: &[Entry]) {
        for wait in self.recent.lock().iter() {
            if let Some((.., report)) = news.iter().find(|(publish, ..)| *publish == wait.publish) {
                wait.progress.lock().told = report.state;
            }
        }
    }
}
