//! The loops that keep a follower's state fresh: one each for the engine, the model and the rollout.

use std::{num::NonZeroU32, sync::atomic::Ordering::Relaxed, time::Duration};

use reshard_base::{
    ErrorKind, Result,
    timing::{FOLLOWER_REPORTS_EVERY, PEER_PATIENCE},
};
use reshard_client::Store;
use reshard_wire::message::{FollowerReport, ReplicaProgress, RolloutOrder};
use tokio::time::{Instant, sleep, timeout};

use crate::{Follower, state::State};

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
            let (verdict, asked_at) = (self.read(State::verdict), Instant::now());
            let sighting = unless_fatal(self.engine.status(verdict, false).await)?;
            sighting.iter().for_each(|sighting| self.trace_sighting(sighting));
            self.state.send_modify(|state| state.note_sighting(sighting, asked_at, Instant::now()));
            let has_news = self.until(|state| (state.verdict() != verdict).then_some(()));
            _ = timeout(FOLLOWER_REPORTS_EVERY, has_news).await;
        }
    }

    pub(crate) async fn watch_model(&self, store: &Store) -> Result<()> {
        let (model, pin) = (&self.options.model, self.options.pin.as_deref());
        loop {
            let look = async {
                self.look_at_model(store).await?;
                let (wanted, is_withdrawn) = self.read(|state| (state.wanted(), state.is_withdrawn()));
                // The look before a load may find another version wanted, and the engine may have one that is newer than this look.
                let is_outdated = |it: &State| (it.wanted(), it.is_withdrawn()) != (wanted, is_withdrawn);
                tokio::select! {
                    news = store.await_news(model, pin, wanted.unwrap_or(0)) => news,
                    () = self.until(|state| is_outdated(state).then_some(())) => Ok(()),
                    () = sleep(LOOK_EVERY) => Ok(()),
                }
            };
            if let Err(error) = unless_fatal(look.await)? {
                self.outwait(error).await;
            }
        }
    }

    /// Asks the catalog, one question at a time so that an older answer never replaces a newer one.
    pub(crate) async fn look_at_model(&self, store: &Store) -> Result<()> {
        let _alone = self.looking.lock().await;
        let history = store.history(&self.options.model, self.options.pin.as_deref(), PEER_PATIENCE).await?;
        self.state.send_modify(|state| state.note_history(history, Instant::now()));
        Ok(())
    }

    pub(crate) async fn watch_rollout(&self, store: &Store) -> Result<()> {
        let Some(limit) = self.options.max_paused else { return Ok(()) };
        loop {
            let asked_at = Instant::now();
            self.state.send_modify(|state| state.give_up_a_lapsed_turn(asked_at));
            let (replica, heard) = self.read(|state| (state.progress(), state.order));
            let order = tokio::select! {
                order = store.report_follower(self.report(limit, replica, heard)) => order,
                () = self.until(|state| (state.progress() != replica).then_some(())) => continue,
            };
            match unless_fatal(order)? {
                Ok(order) => self.state.send_modify(|it| (it.order, it.ordered_at) = (order, Some(asked_at))),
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
