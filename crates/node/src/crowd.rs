//! Giving the heap back after a crowd of connections has left.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;

/// The heap is trimmed whenever this many fewer connections are open than were since the last time.
const TRIM_AFTER_FALL: usize = 128;
/// How long the trim waits, so that one serves all the connections that close together.
const TRIM_DELAY: Duration = Duration::from_millis(500);

/// The open connections of one listener.
#[derive(Default)]
pub(crate) struct Crowd(Mutex<Counts>);

#[derive(Default)]
struct Counts {
    open: usize,
    peak: usize,
    trim_is_due: bool,
}

/// Counts one connection until it is dropped.
pub(crate) struct Member(Arc<Crowd>, tokio::runtime::Handle);

impl Crowd {
    pub fn join(self: &Arc<Self>) -> Member {
        let mut counts = self.0.lock();
        counts.open += 1;
        counts.peak = counts.peak.max(counts.open);
        Member(self.clone(), tokio::runtime::Handle::current())
    }

    async fn trim(self: Arc<Self>) {
        tokio::time::sleep(TRIM_DELAY).await;
        {
            let mut counts = self.0.lock();
            (counts.peak, counts.trim_is_due) = (counts.open, false);
        }
        tokio::task::spawn_blocking(reshard_memory::trim_heap);
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        let Self(crowd, runtime) = self;
        let mut counts = crowd.0.lock();
        counts.open -= 1;
        if counts.peak - counts.open >= TRIM_AFTER_FALL && !counts.trim_is_due {
            counts.trim_is_due = true;
            drop(counts);
            runtime.spawn(crowd.clone().trim());
        }
    }
}
