//! The loops that keep a follower's state fresh: one each for the engine, the model and the rollout.

use std::{num::NonZeroU32, sync::atomic::Ordering::Relaxed, time::Duration};

use reshard_base::{
    ErrorKind, Result,
    timing::{FOLLOWER_REPORTS_EVERY, PEER_PATIENCE},
};
use reshard_client::{Selector, Store};
use reshard_proto::message::{FollowerReport, ReplicaProgress, RolloutOrder};
use tokio::time::{sleep, timeout};

use crate::Follower;

/// How often the model is looked at while there is no news. That shows an outage, and versions that are gone.
const LOOK_EVERY: Duration = Duration::from_secs(5);

/// The outer error ends the follower, since only an operator can mend it. The inner one may pass.
pub(crate) fn unless_fatal<T>(outcome: Result<T>) -> Result<Result<T, String>> {
    match outcome {
        Err(error) if matches!(error.kind, ErrorKind::InvalidArgument | ErrorKind::Denied) => Err(error),
        outcome => Ok(outcome.map_err(|error| error.message)),
    }
}

impl Follower {
    pub(crate) async fn watch_engine(&self) -> Result<()> {
        loop {
            let (stale, loads) = self.read(|state| (state.stale(), state.loads));
            let sighting = unless_fatal(self.engine.status(stale).await)?;
            self.state.send_modify(|state| {
                match &sighting {
                    Ok(it) if it.busy || state.is_applying || state.loads != loads => {}
                    Ok(it) => (state.engine_answers, state.replica.version) = (true, it.version),
                    Err(_) => (state.engine_answers, state.replica.version) = (false, None),
                }
                state.engine_error = sighting.err();
            });
            let has_news = self.until(|state| (state.stale() != stale).then_some(()));
            _ = timeout(FOLLOWER_REPORTS_EVERY, has_news).await;
        }
    }

    pub(crate) async fn watch_model(&self, store: &Store) -> Result<()> {
        let (model, pin) = (&self.options.model, self.options.pin.as_deref());
        loop {
            let look = async {
                let versions = self.candidates(store).await?;
                self.state.send_modify(|state| {
                    state.note_versions(&versions);
                    state.cluster_error = None;
                });
                let news = store.await_news(model, pin, versions.last().copied().unwrap_or(0));
                timeout(LOOK_EVERY, news).await.unwrap_or(Ok(()))
            };
            if let Err(error) = unless_fatal(look.await)? {
                self.outwait(error).await;
            }
        }
    }

    /// The model's versions, or the pin's one.
    async fn candidates(&self, store: &Store) -> Result<Vec<u64>> {
        let model = &self.options.model;
        let Some(pin) = self.options.pin.clone() else { return store.versions(model, PEER_PATIENCE).await };
        match store.info(model, Selector::Pin(pin), PEER_PATIENCE).await {
            Err(error) if error.kind == ErrorKind::NotFound => Ok(Vec::new()),
            info => Ok(vec![info?.version.number]),
        }
    }

    pub(crate) async fn watch_rollout(&self, store: &Store) -> Result<()> {
        let Some(limit) = self.options.max_paused else { return Ok(()) };
        loop {
            let (replica, heard) = self.read(|state| (state.replica, state.order));
            let order = tokio::select! {
                order = store.report_follower(self.report(limit, replica, heard)) => order,
                () = self.until(|state| (state.replica != replica).then_some(())) => continue,
            };
            match unless_fatal(order)? {
                Ok(order) => self.state.send_modify(|state| state.order = order),
                Err(error) => self.outwait(error).await,
            }
        }
    }

    pub(crate) fn report(
        &self,
        limit: NonZeroU32,
        replica: ReplicaProgress,
        heard: RolloutOrder,
    ) -> FollowerReport {
        let (model, pin) = (self.options.model.clone(), self.options.pin.clone());
        let sequence = self.reports.fetch_add(1, Relaxed);
        FollowerReport { model, pin, site: None, follower: self.id, sequence, limit, replica, heard }
    }

    /// The cluster's trouble is shown, and changes nothing else: the replica stays as ready as it was.
    pub(crate) async fn outwait(&self, error: String) {
        self.state.send_modify(|state| state.cluster_error = Some(error));
        sleep(FOLLOWER_REPORTS_EVERY).await;
    }
}
