//! Noticing that a pooled connection leads to another host than its name does by now.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{net::lookup_host, time::Instant};

const LOOK_UP_EVERY: Duration = Duration::from_secs(5);

/// When each name was last looked up, and the last answer.
#[derive(Default)]
pub(crate) struct ResolvedNames(Mutex<BTreeMap<String, (Instant, Vec<SocketAddr>)>>);

impl ResolvedNames {
    /// Whether `name` is known not to lead to `peer`. Lookups run in the background, so a name server that fails or is
    /// slow costs no connection and no time.
    pub fn has_left(self: &Arc<Self>, name: &str, peer: SocketAddr) -> bool {
        if name.parse::<SocketAddr>().is_ok() {
            return false;
        }
        let mut known = self.0.lock();
        let (asked, answer) = known.entry(name.into()).or_insert_with(|| (Instant::now(), Vec::new()));
        if asked.elapsed() >= LOOK_UP_EVERY {
            *asked = Instant::now();
            tokio::spawn(self.clone().look_up(name.into()));
        }
        !answer.is_empty() && answer.iter().all(|address| address.ip() != peer.ip())
    }

    async fn look_up(self: Arc<Self>, name: String) {
        if let Ok(found) = lookup_host(name.clone()).await {
            self.0.lock().entry(name).and_modify(|(_, answer)| *answer = found.collect());
        }
    }
}
