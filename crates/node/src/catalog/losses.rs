//! Watching, after a forced majority, for signs that the lost voters had more than the survivor.
//!
//! Until there is one, a model that the survivor never heard of is taken to be new, and starts from 1. So the stores
//! are asked before such a model gets a number. Their heartbeats can show a loss but never rule one out, since a
//! heartbeat that has waited for a leader may be older than the commits that were lost.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use reshard_base::{NodeId, Result, Stamp, timing::STORES_REPORT_WITHIN};
use reshard_proto::{
    Inventory, Peer,
    catalog::{Command, Fork},
    message::{CatalogRequest, DataRequest, DataResponse},
};
use reshard_session::expect;
use tokio::time::{Instant, sleep};

use super::{Consensus, passing::Routes};

/// The pause before the stores that didn't answer are asked again.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

pub(super) struct Losses {
    voter: Arc<dyn Consensus>,
    routes: Arc<Routes>,
    inquest: Mutex<Option<Inquest>>,
    /// When the last finished round of questions began. Whoever has the lock asks for all who wait.
    last_round: tokio::sync::Mutex<Option<Instant>>,
}

/// What this voter has heard as the leader, about one force.
struct Inquest {
    fork: Fork,
    since: Instant,
    /// The stores that have answered, and know of no loss.
    cleared: BTreeSet<NodeId>,
}

impl Losses {
    pub fn new(voter: Arc<dyn Consensus>, routes: Arc<Routes>) -> Self {
        Self { voter, routes, inquest: Default::default(), last_round: Default::default() }
    }

    /// `None` unless the catalog watches for losses.
    fn inquest(&self) -> Option<MappedMutexGuard<'_, Inquest>> {
        let fork = self.voter.read(|catalog| catalog.fork())?;
        Some(MutexGuard::map(self.inquest.lock(), |inquest| {
            inquest.take_if(|earlier| earlier.fork != fork);
            inquest.get_or_insert_with(|| Inquest { fork, since: Instant::now(), cleared: BTreeSet::new() })
        }))
    }

    /// Comes before the leader serves `request`, from a caller that has seen `seen`.
    pub async fn watch(&self, seen: Stamp, request: &CatalogRequest) -> Result<()> {
        let Some(fork) = self.inquest().map(|inquest| inquest.fork) else { return Ok(()) };
        let groups = match request {
            CatalogRequest::Heartbeat(beat) => beat.inventory.as_ref().map(Inventory::groups),
            _ => None,
        };
        self.weigh(fork, seen, groups.unwrap_or_default()).await?;
        let numbered = self.voter.read(|catalog| match request {
            CatalogRequest::Receipt(receipt) => {
                catalog.groups.get(&receipt.publish.group).map(|group| group.sealed.model.clone())
            }
            CatalogRequest::NextNumber { model } => Some(model.clone()),
            _ => None,
        });
        if let Some(model) = numbered {
            self.hear_all(&model).await;
        }
        Ok(())
    }

    /// Asks a store what it knows, unless it has said so. No commit rests on a store before this has succeeded.
    pub async fn hear(&self, store: &Peer) -> Result<()> {
        let unasked = self.inquest().filter(|inquest| !inquest.cleared.contains(&store.id)).map(|it| it.fork);
        let Some(fork) = unasked else { return Ok(()) };
        let answer = self.routes.ask(&store.address, DataRequest::Testify { store: store.id }).await?;
        let (seen, groups) = expect!(answer, DataResponse::Testimony { seen, groups } => (seen, groups))?;
        self.weigh(fork, seen, groups).await?;
        if let Some(mut inquest) = self.inquest().filter(|inquest| inquest.fork == fork) {
            inquest.cleared.insert(store.id);
        }
        Ok(())
    }

    /// Commits the sign of a loss, if a process's stamp or the writer groups of its extents are one.
    async fn weigh(&self, fork: Fork, seen: Stamp, groups: BTreeSet<u64>) -> Result<()> {
        if fork.is_passed_by(seen) || groups.into_iter().any(|group| fork.has_lost(group)) {
            tracing::warn!(
                "the lost voters had entries that the survivor lacked, so new models' numbers leap too"
            );
            self.voter.propose(Command::NoteLoss).await??;
        }
        Ok(())
    }

    /// Asks every store that could show that `model` is not as new as it seems. One is given up on only if it fails a
    /// question that is put after this call began, and after it has had time to start.
    async fn hear_all(&self, model: &str) {
        let Some(since) = self.inquest().map(|inquest| inquest.since) else { return };
        let last_chance = Instant::now().max(since + STORES_REPORT_WITHIN);
        while !self.unheard(model).is_empty() {
            let mut last_round = self.last_round.lock().await;
            if *last_round > Some(last_chance) {
                return;
            }
            let (began, stores) = (Instant::now(), self.unheard(model));
            if join_all(stores.iter().map(|store| self.hear(store))).await.iter().any(Result::is_err) {
                sleep(ASK_AGAIN_AFTER).await;
            }
            *last_round = Some(began).filter(|_| !stores.is_empty()).or(*last_round);
        }
    }

    /// The stores that have yet to answer, if the model's first number depends on them.
    fn unheard(&self, model: &str) -> Vec<Peer> {
        let Some(cleared) = self.inquest().map(|inquest| inquest.cleared.clone()) else { return Vec::new() };
        self.voter.read(|catalog| {
            let stores = catalog.stores.iter().filter(|(id, _)| !cleared.contains(id));
            let peers = stores.map(|(id, store)| Peer { id: *id, address: store.address.clone() });
            if catalog.is_taken_for_new(model) { peers.collect() } else { Vec::new() }
        })
    }
}
