//! Holds that this process takes and renews itself. One that lapses, because the catalog couldn't be reached for
//! a whole lease, is taken again as soon as it can be.

use std::sync::{Arc, OnceLock, Weak};

use futures::future::join_all;
use parking_lot::Mutex;
use reshard_base::{
    Error, ErrorKind, Result,
    timing::{HOLD_LEASE, HOLD_OVERDUE_AFTER, HOLD_RENEWAL, RENEWAL_ROUND},
};
use reshard_proto::{
    HoldId, Selector,
    message::{CatalogRequest, CatalogResponse, Resolved},
};
use tokio::time::{Instant, sleep_until, timeout};

use crate::Session;
use crate::expect;

#[derive(Default)]
pub(super) struct Leases {
    /// Several readers may renew one hold of their node's.
    held: Vec<Arc<Hold>>,
    renewing: bool,
}

struct Hold {
    id: HoldId,
    /// The model and the number to hold again after a lapse, once they are known.
    version: OnceLock<(String, u64)>,
    /// Set if the version was deleted during a lapse.
    loss: OnceLock<Error>,
    /// When the catalog last had it.
    confirmed: Mutex<Instant>,
}

/// Renews a hold until it is dropped.
pub struct Renewal {
    session: Arc<Session>,
    hold: Arc<Hold>,
    /// Whether nobody else uses the hold, so that it can be released.
    own: bool,
}

impl Renewal {
    /// Renews a hold that this host's node took for several readers.
    pub fn adopt(session: &Arc<Session>, id: HoldId) -> Self {
        Self::new(session, id, false)
    }

    fn new(session: &Arc<Session>, id: HoldId, own: bool) -> Self {
        let confirmed = Mutex::new(Instant::now());
        let hold = Arc::new(Hold { id, version: OnceLock::new(), loss: OnceLock::new(), confirmed });
        let mut leases = session.leases.lock();
        leases.held.push(hold.clone());
        if !std::mem::replace(&mut leases.renewing, true) {
            session.environment.spawn(renew_for_ever(Arc::downgrade(session)));
        }
        Self { session: session.clone(), hold, own }
    }

    /// Says which version to hold again if the hold lapses.
    pub fn set_version(&self, model: &str, number: u64) {
        self.hold.version.get_or_init(|| (model.to_owned(), number));
    }
}

impl Drop for Renewal {
    fn drop(&mut self) {
        let (session, id) = (self.session.clone(), self.hold.id);
        self.session.leases.lock().held.retain(|held| !Arc::ptr_eq(held, &self.hold));
        if self.own {
            // Past the lease there is nothing left to release.
            let release =
                async move { timeout(HOLD_LEASE, session.call(&CatalogRequest::Release(id))).await };
            self.session.spawn_goodbye(release);
        }
    }
}

async fn renew_for_ever(session: Weak<Session>) {
    let mut next = Instant::now() + HOLD_RENEWAL;
    loop {
        sleep_until(next).await;
        // Counted from the start of a round, so that a round that found no leader is followed by another at once.
        next = Instant::now() + HOLD_RENEWAL;
        let Some(session) = session.upgrade() else { return };
        _ = timeout(RENEWAL_ROUND, session.renew()).await;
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
    pub async fn take(session: &Arc<Session>, model: &str, selector: Selector) -> Result<Self> {
        // Made first, so that a call that is cancelled still releases.
        let renewal = Renewal::new(session, HoldId(session.environment.random_u64()), true);
        let resolved = session.resolve(model, selector, renewal.hold.id).await?;
        renewal.set_version(model, resolved.version.number);
        Ok(Self { resolved, renewal })
    }

    /// The hold.
    pub fn id(&self) -> HoldId {
        self.renewal.hold.id
    }

    /// Fails if the version was deleted while the hold had lapsed, or if renewals don't reach the catalog.
    pub fn check(&self) -> Result<()> {
        let hold = &self.renewal.hold;
        if let Some(loss) = hold.loss.get() {
            return Err(loss.clone());
        }
        if hold.confirmed.lock().elapsed() > HOLD_OVERDUE_AFTER {
            return Err(Error::unavailable("the renewals of this hold don't reach the catalog"));
        }
        Ok(())
    }
}

impl Session {
    async fn resolve(&self, model: &str, selector: Selector, hold: HoldId) -> Result<Resolved> {
        let request =
            CatalogRequest::Resolve { model: model.to_owned(), selector, hold, by_node: self.own.is_some() };
        expect!(self.call_alike(&request).await?, CatalogResponse::Resolved(resolved) => resolved)
    }

    /// The current manifest of a version that was held. If the hold has lapsed, this takes it again.
    pub async fn resolve_again(&self, model: &str, number: u64, hold: HoldId) -> Result<Resolved> {
        self.resolve(model, Selector::Number(number), hold).await.map_err(|error| match error.kind {
            ErrorKind::NotFound => Error::not_found(format!(
                "version {number} of model {model:?} is gone: either it was deleted while its hold had \
                 lapsed, after {} s without a renewal reaching the catalog, or a forced majority lost the \
                 version or its hold; hold another version",
                HOLD_LEASE.as_secs()
            )),
            _ => error,
        })
    }

    /// Renews all holds, and takes those that have lapsed again.
    async fn renew(&self) -> Result<()> {
        let mut held = self.leases.lock().held.clone();
        held.retain(|hold| hold.loss.get().is_none());
        if held.is_empty() {
            return Ok(());
        }
        let response = self.call(&CatalogRequest::Renew(held.iter().map(|hold| hold.id).collect())).await?;
        let lapsed = expect!(response, CatalogResponse::Lapsed(lapsed) => lapsed)?;
        for hold in held.iter().filter(|hold| !lapsed.contains(&hold.id)) {
            *hold.confirmed.lock() = Instant::now();
        }
        // A hold that was dropped meanwhile is missing because it was released.
        let mut held = self.leases.lock().held.clone();
        held.retain(|hold| lapsed.contains(&hold.id));
        join_all(held.iter().map(|hold| self.hold_again(hold))).await;
        Ok(())
    }

    async fn hold_again(&self, hold: &Hold) {
        // A hold without a version is still on its way to the catalog.
        let Some((model, number)) = hold.version.get() else { return };
        match self.resolve_again(model, *number, hold.id).await {
            Ok(_) => {
                tracing::info!("the hold on version {number} of model {model:?} had lapsed, and is back")
            }
            Err(error) if error.kind == ErrorKind::NotFound => {
                tracing::warn!("{error}");
                hold.loss.get_or_init(|| error);
            }
            Err(error) => self.note(&error),
        }
    }
}
