//! Holds that this process takes and renews itself.

use std::sync::{Arc, Weak};

use reshard_base::{Result, random_u64};
use reshard_proto::{
    HoldId, Selector,
    limits::{HOLD_LEASE, HOLD_RENEWAL},
    message::{CatalogRequest, CatalogResponse, Resolved},
};
use tokio::time::{sleep, timeout};

use super::Engine;
use crate::expect;

#[derive(Default)]
pub(super) struct Leases {
    /// Several readers may renew one hold of their node's.
    held: Vec<HoldId>,
    renewing: bool,
}

/// Renews a hold until it is dropped.
pub(crate) struct Renewal {
    engine: Arc<Engine>,
    id: HoldId,
    /// Whether nobody else uses the hold, so that it can be released.
    own: bool,
}

impl Renewal {
    /// Renews a hold that this host's node took for several readers.
    pub fn adopt(engine: &Arc<Engine>, id: HoldId) -> Self {
        Self::new(engine, id, false)
    }

    fn new(engine: &Arc<Engine>, id: HoldId, own: bool) -> Self {
        let mut leases = engine.leases.lock();
        leases.held.push(id);
        if !std::mem::replace(&mut leases.renewing, true) {
            engine.runtime.spawn(renew(Arc::downgrade(engine)));
        }
        Self { engine: engine.clone(), id, own }
    }
}

impl Drop for Renewal {
    fn drop(&mut self) {
        let (engine, id) = (self.engine.clone(), self.id);
        let held = &mut self.engine.leases.lock().held;
        held.iter().position(|held| *held == id).map(|at| held.swap_remove(at));
        if self.own {
            // Past the lease there is nothing left to release.
            let release = async move { timeout(HOLD_LEASE, engine.call(&CatalogRequest::Release(id))).await };
            self.engine.farewells.spawn_on(release, &self.engine.runtime);
        }
    }
}

async fn renew(engine: Weak<Engine>) {
    loop {
        sleep(HOLD_RENEWAL).await;
        let Some(engine) = engine.upgrade() else { return };
        let held = engine.leases.lock().held.clone();
        if !held.is_empty() {
            // Giving up now and then lets newer holds join in.
            _ = timeout(HOLD_LEASE / 3, engine.call(&CatalogRequest::Renew(held))).await;
        }
    }
}

/// A resolved version, held until this is dropped.
pub struct Lease {
    /// The version and its manifest, as they were when it was resolved.
    pub resolved: Resolved,
    renewal: Renewal,
}

impl Lease {
    /// Resolves and holds in one step. [`Selector::After`] doesn't wait here.
    pub async fn take(engine: &Arc<Engine>, model: &str, selector: Selector) -> Result<Self> {
        // Made first, so that a call that is cancelled still releases.
        let renewal = Renewal::new(engine, HoldId(random_u64()), true);
        Ok(Self { resolved: engine.resolve(model, selector, renewal.id).await?, renewal })
    }

    /// The hold.
    pub fn id(&self) -> HoldId {
        self.renewal.id
    }
}

impl Engine {
    /// With a hold that exists, this gives its version's current manifest.
    pub(crate) async fn resolve(&self, model: &str, selector: Selector, hold: HoldId) -> Result<Resolved> {
        let request =
            CatalogRequest::Resolve { model: model.to_owned(), selector, hold, by_node: self.own.is_some() };
        expect!(self.call_alike(&request).await?, CatalogResponse::Resolved(resolved) => resolved)
    }
}
