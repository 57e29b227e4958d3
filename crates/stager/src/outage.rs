//! The stores that the leader has just called down, so that nothing in this process goes on waiting for them.

use std::time::Duration;

use parking_lot::Mutex;
use reshard_wire::{ClusterStatus, Located};
use tokio::{sync::Notify, time::Instant};

/// How long the leader's word counts. A store may be back at any time.
const NEWS_LASTS: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Outage {
    /// Their addresses, and when the leader said so.
    down: Mutex<Option<(Vec<String>, Instant)>>,
    news: Notify,
}

impl Outage {
    pub fn note(&self, status: ClusterStatus) {
        let down = status.nodes.into_iter().filter(|node| !node.alive && !node.awaited);
        *self.down.lock() = Some((down.map(|node| node.address).collect(), Instant::now()));
        self.news.notify_waiters();
    }

    /// Whether all of the extent's stores are down.
    pub fn hides(&self, extent: &Located) -> bool {
        self.down.lock().as_ref().is_some_and(|(down, at)| {
            at.elapsed() < NEWS_LASTS && extent.sources.iter().all(|source| down.contains(&source.address))
        })
    }

    pub async fn until_it_hides(&self, extent: &Located) {
        loop {
            let news = self.news.notified();
            if self.hides(extent) {
                return;
            }
            news.await;
        }
    }
}
