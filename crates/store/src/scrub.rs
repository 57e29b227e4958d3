//! Reading every file back from the disk now and then, so that damage is repaired before it is needed.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{ExtentCopy, Store, fault::Fault, share::Share};

/// How long after it was written a copy is first scrubbed. Each later gap is twice the last.
const FIRST_AFTER: Duration = Duration::from_secs(30);
/// The longest gap between scrubs of one copy.
const MAX_GAP: Duration = Duration::from_secs(6 * 3600);
/// How fast the scrub reads an idle store, unless the store is too large for that.
const BYTES_PER_S: f64 = 64e6;
/// The scrub keeps one part in this many of its speed on a busy store.
const SHARE_ONE_IN: u32 = 3;
/// The longest that the scrub gives way to live traffic, for each copy.
const YIELDS_AT_MOST: Duration = Duration::from_secs(1);
/// How often it looks for copies that are due.
const POLL: Duration = Duration::from_secs(1);
/// The time that a copy may take on top of that for its bytes.
const ALLOWANCE_PER_COPY: Duration = Duration::from_millis(200);
/// How far the scrub may fall behind its guaranteed pace before it is overdue.
const OVERDUE_AFTER: Duration = Duration::from_secs(60);

/// When a copy is scrubbed next.
pub(super) struct Schedule {
    due: Instant,
    gap: Duration,
}

impl Schedule {
    /// A copy that was found on the disk is due at once.
    pub fn new(just_written: bool) -> Self {
        let wait = if just_written { FIRST_AFTER } else { Duration::ZERO };
        Self { due: Instant::now() + wait, gap: FIRST_AFTER }
    }

    fn advance(&mut self) {
        self.gap = (2 * self.gap).min(MAX_GAP);
        self.due = Instant::now() + self.gap;
    }
}

/// The moment at which a scrub that has work becomes overdue. Each copy that it reads puts that moment off.
#[derive(Default)]
pub(super) struct Deadline(Mutex<Option<Instant>>);

impl Deadline {
    pub fn has_passed(&self) -> bool {
        self.0.lock().is_some_and(|deadline| Instant::now() > deadline)
    }

    fn set_has_work(&self, has_work: bool) {
        let mut deadline = self.0.lock();
        *deadline = has_work.then(|| deadline.unwrap_or(Instant::now() + OVERDUE_AFTER));
    }

    /// Time that was saved isn't kept, so a disk that hangs shows as soon after a fast pass as after a slow one.
    fn extend(&self, by: Duration) {
        let mut deadline = self.0.lock();
        *deadline = deadline.map(|deadline| (deadline + by).min(Instant::now() + OVERDUE_AFTER));
    }
}

impl Store {
    pub(super) async fn scrub(self: Arc<Self>) {
        let share = Share::new(SHARE_ONE_IN, YIELDS_AT_MOST);
        loop {
            sleep(POLL).await;
            let is_due =
                |copy: &Arc<ExtentCopy>| copy.file.get().is_some() && copy.scrub.lock().due <= Instant::now();
            // Weak, so that a long pass doesn't keep deleted extents.
            let due: Vec<_> =
                self.copies().into_iter().filter(is_due).map(|copy| Arc::downgrade(&copy)).collect();
            self.scrub_deadline.set_has_work(!due.is_empty());
            let mut failure = None;
            for copy in due {
                let work = async { self.scrub_copy(copy.upgrade()?).await.err() };
                failure = share.run(&self.traffic, work).await.or(failure);
            }
            if let Some(error) = failure {
                tracing::warn!(%error, "the scrub can't check a file, and will try again");
            }
        }
    }

    async fn scrub_copy(self: &Arc<Self>, copy: Arc<ExtentCopy>) -> reshard_base::Result<()> {
        // Damage is counted and logged where it is found.
        if let Err(Fault::Failed(error)) = self.verify(&copy).await {
            return Err(error);
        }
        copy.scrub.lock().advance();
        let pause = Duration::from_secs_f64(f64::from(copy.seal.len) / self.scrub_bytes_per_s());
        drop(copy);
        self.scrub_deadline.extend(ALLOWANCE_PER_COPY + pause * (SHARE_ONE_IN + 1));
        sleep(pause).await;
        Ok(())
    }

    /// Even a store that is always busy is read through within the longest gap.
    fn scrub_bytes_per_s(&self) -> f64 {
        BYTES_PER_S.max(self.files.used() as f64 * f64::from(SHARE_ONE_IN) / MAX_GAP.as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_scrub_is_overdue_when_it_stalls_or_crawls_but_not_when_it_has_much_to_do() {
        let (deadline, second) = (Deadline::default(), Duration::from_secs(1));
        let is_overdue_after = async |copies: u32, each_takes: Duration| {
            for _ in 0..copies {
                deadline.set_has_work(true);
                sleep(each_takes).await;
                deadline.extend(second);
            }
            deadline.has_passed()
        };
        assert!(!is_overdue_after(1000, second / 2).await);
        assert!(is_overdue_after(1, 62 * second).await);
        assert!(!is_overdue_after(1000, second / 2).await);
        assert!(is_overdue_after(100, 2 * second).await);
        deadline.set_has_work(false);
        assert!(!deadline.has_passed());
    }
}
