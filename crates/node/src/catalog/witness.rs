//! Having a store see a sole voter's commit before it is acknowledged.
//!
//! A sole voter that is restored from a backup learns only from the stores that it has lost something. If it died
//! before their next heartbeat, it would give the commit's number again.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use reshard_base::Stamp;
use reshard_wire::message::StoreRequest;
use tokio::{sync::Mutex, time::timeout};

use super::{Consensus, passing::Routes};

/// How long the last witness has alone, before all stores are asked.
const LAST_WITNESS_WAIT: Duration = Duration::from_millis(200);
/// How long all stores have. The commit stands in any case, so its writers must be told in the end.
const ALL_STORES_WAIT: Duration = Duration::from_millis(800);

pub(super) struct Witness {
    voter: Arc<dyn Consensus>,
    routes: Arc<Routes>,
    address: String,
    /// The last state that stores were asked to see, and the one that did. Whoever has the lock asks for all who wait.
    last: Mutex<(Stamp, Option<String>)>,
}

impl Witness {
    pub fn new(voter: Arc<dyn Consensus>, routes: Arc<Routes>, address: String) -> Self {
        Self { voter, routes, address, last: Mutex::default() }
    }

    /// Returns once another node has seen the catalog as it is now, unless there are several voters.
    pub async fn show(&self) {
        let now = || self.voter.sighting(Stamp::default()).stamp;
        let needed = now();
        if !needed.alone {
            return;
        }
        let mut last = self.last.lock().await;
        if last.0.reign == needed.reign && last.0.entries >= needed.entries {
            return;
        }
        let shown = now();
        let mut witness = self.first_to_see(Vec::from_iter(last.1.clone()), LAST_WITNESS_WAIT).await;
        if witness.is_none() {
            let stores =
                self.voter.read(|catalog| catalog.stores.values().map(|it| it.address.clone()).collect());
            witness = self.first_to_see(stores, ALL_STORES_WAIT).await;
        }
        *last = (shown, witness);
    }

    async fn first_to_see(&self, stores: Vec<String>, limit: Duration) -> Option<String> {
        let ask =
            async |store: String| self.routes.ask(&store, StoreRequest::Witness).await.ok().map(|_| store);
        let asked: FuturesUnordered<_> =
            stores.into_iter().filter(|store| *store != self.address).map(ask).collect();
        timeout(limit, asked.filter_map(std::future::ready).next()).await.ok()?
    }
}
