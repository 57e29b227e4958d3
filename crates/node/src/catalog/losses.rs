//! Watching, after a forced majority, for signs that the lost voters had more than the survivor.
//!
//! Until there is one, a model that the survivor never heard of is taken to be new, and starts from 1.

use std::{collections::BTreeSet, time::Duration};

use parking_lot::Mutex;
use reshard_base::{NodeId, Result, Stamp, timing::STORES_REPORT_WITHIN};
use reshard_proto::{catalog::Command, message::CatalogRequest};
use tokio::time::{Instant, sleep};

use super::CatalogServer;

const POLL: Duration = Duration::from_millis(50);

/// What this voter has heard as the leader, while the catalog watches.
#[derive(Default)]
pub(super) struct Reports {
    since: Mutex<Option<Instant>>,
    stores: Mutex<BTreeSet<NodeId>>,
}

impl CatalogServer {
    /// Comes before the leader serves `request`, from a caller that has seen `seen`.
    pub(super) async fn watch_for_losses(&self, seen: Stamp, request: &CatalogRequest) -> Result<()> {
        let Some(fork) = self.voter.read(|catalog| catalog.fork()) else { return Ok(()) };
        let since = *self.reports.since.lock().get_or_insert_with(Instant::now);
        let report = match request {
            CatalogRequest::Heartbeat(beat) => {
                beat.inventory.as_ref().map(|has| (beat.peer.id, has.publishes()))
            }
            _ => None,
        };
        let mut publishes = report.iter().flat_map(|(_, publishes)| publishes);
        if fork.is_passed_by(seen) || publishes.any(|publish| fork.has_lost(publish.group)) {
            tracing::warn!(
                "the lost voters had entries that the survivor lacked, so new models' numbers leap too"
            );
            self.voter.propose(Command::NoteLoss).await??;
        }
        self.reports.stores.lock().extend(report.map(|(store, _)| store));
        if let CatalogRequest::Open(opening) = request {
            while since.elapsed() < STORES_REPORT_WITHIN && self.awaits_reports(&opening.model) {
                sleep(POLL).await;
            }
        }
        Ok(())
    }

    /// Whether a store that has not reported yet could show that `model` is not as new as it seems.
    fn awaits_reports(&self, model: &str) -> bool {
        let reported = self.reports.stores.lock().clone();
        self.voter.read(|catalog| {
            let is_new = catalog.fork().is_some() && !catalog.models.contains_key(model);
            is_new && catalog.stores.keys().any(|store| !reported.contains(store))
        })
    }
}
