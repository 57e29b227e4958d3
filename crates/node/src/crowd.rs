//! Giving the heap back after a crowd of connections has left.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use reshard_base::timing::HOLD_LEASE;
use reshard_session::Session;
use tokio::time::{Instant, sleep};

/// The heap is trimmed whenever this many fewer connections are open than were since the last time.
const TRIM_AFTER_FALL: usize = 128;
/// How long the trim waits, so that one serves all the connections that close together.
const TRIM_DELAY: Duration = Duration::from_millis(500);

/// The open connections of one listener.
pub(crate) struct Crowd {
    counts: Mutex<Counts>,
    /// Its goodbyes release holds, and outlive the connections that had those holds.
    session: Arc<Session>,
}

#[derive(Default)]
struct Counts {
    open: usize,
    peak: usize,
    trim_is_due: bool,
}

/// Counts one connection until it is dropped.
pub(crate) struct Member(Arc<Crowd>, tokio::runtime::Handle);

impl Crowd {
    pub fn new(session: Arc<Session>) -> Arc<Self> {
        Arc::new(Self { counts: Mutex::default(), session })
    }

    pub fn join(self: &Arc<Self>) -> Member {
        let mut counts = self.counts.lock();
        counts.open += 1;
        counts.peak = counts.peak.max(counts.open);
        Member(self.clone(), tokio::runtime::Handle::current())
    }

    async fn trim(self: Arc<Self>) {
        // A busy leader takes seconds to answer the releases, and what they free after the trim would stay. On a node
        // that always has some under way, those of the crowd have ended or given up by the deadline.
        let deadline = Instant::now() + HOLD_LEASE;
        sleep(TRIM_DELAY).await;
        while !self.session.goodbyes.is_empty() && Instant::now() < deadline {
            sleep(TRIM_DELAY).await;
        }
        {
            let mut counts = self.counts.lock();
            (counts.peak, counts.trim_is_due) = (counts.open, false);
        }
        tokio::task::spawn_blocking(reshard_memory::trim_heap);
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        let Self(crowd, runtime) = self;
        let mut counts = crowd.counts.lock();
        counts.open -= 1;
        if counts.peak - counts.open >= TRIM_AFTER_FALL && !counts.trim_is_due {
            counts.trim_is_due = true;
            drop(counts);
            runtime.spawn(crowd.clone().trim());
        }
    }
}
