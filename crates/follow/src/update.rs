//! Bringing the replica to each version: stage, wait for a turn, apply.

use std::time::Duration;

use reshard_base::{Error, Result};
use reshard_client::{Point, Selector, Store, Tenure};
use tokio::time::{Instant, timeout};

use crate::{Follower, Update, engine::Applied, state::State};

/// A version that has failed is tried again after a pause that doubles between these. Another version is tried at once.
const RETRY_FIRST: Duration = Duration::from_millis(500);
const RETRY_LAST: Duration = Duration::from_secs(30);

impl Follower {
    pub(crate) async fn keep_updating(&self, store: &Store) -> Result<()> {
        let (mut pause, mut instead) = (RETRY_FIRST, None);
        loop {
            // If each of several servers took the newest, they might never have staged the same one.
            let version = instead.unwrap_or(self.until(State::target).await);
            let outcome = tokio::select! {
                outcome = self.update(store, version) => outcome,
                // An engine that has died or hangs must not keep its turn.
                error = self.until(|state| state.engine_error.clone()) => Err(Error::unavailable(error)),
            };
            self.note_outcome(version, &outcome);
            instead = self.engine.take_instead();
            if outcome.is_ok() || instead.is_some() {
                pause = RETRY_FIRST;
            } else {
                _ = timeout(pause, self.until(|state| (state.target() != Some(version)).then_some(()))).await;
                pause = RETRY_LAST.min(2 * pause);
            }
        }
    }

    /// Also returns the version's commit time.
    async fn update(&self, store: &Store, version: u64) -> Result<(Update, u64)> {
        let (model, cluster, began) = (&self.options.model, store.url().cluster_id(), Instant::now());
        let tracer = self.tracer();
        tracer.pass(version, Point::Asked);
        self.state.send_modify(|state| state.updating_to = Some(version));
        let held =
            store.hold_for(model, Selector::Number(version), Tenure::Lease, self.options.timeout).await?;
        let received_bytes = self.engine.stage(cluster, held.version()).await?.received_bytes;
        let staged = Instant::now();
        tracer.pass(version, Point::Staged);
        let start_by_ms = self.clear_to_load(store, version).await?;
        let (stage_s, queued_s) = ((staged - began).as_secs_f64(), staged.elapsed().as_secs_f64());
        self.state.send_modify(|state| state.is_applying = true);
        tracer.pass(version, Point::Paused);
        let Applied { pause_s, recomputed_tokens } =
            self.engine.apply(cluster, held.version(), start_by_ms).await?;
        tracer.count(version, received_bytes, recomputed_tokens);
        tracer.pass(version, Point::Loaded);
        Ok((
            Update { version, received_bytes, stage_s, queued_s, pause_s, recomputed_tokens },
            held.version().time_ms,
        ))
    }

    /// Waits for a turn, and then asks the catalog whether the version is still wanted. Returns when the turn ends.
    async fn clear_to_load(&self, store: &Store, version: u64) -> Result<Option<u64>> {
        // A replica without a version is unready, so its pause takes nothing from the fleet.
        let needs_turn = self.options.max_paused.is_some() && self.read(State::version).is_some();
        if needs_turn {
            self.state.send_modify(State::ask_for_a_turn);
        }
        let may_start = |state: &State| !needs_turn || state.may_start(Instant::now());
        loop {
            self.until(|state| may_start(state).then_some(())).await;
            self.look_at_model(store).await?;
            if let Some(objection) = self.read(|state| state.objection(version)) {
                return Err(Error::not_found(objection));
            }
            if self.read(may_start) {
                return Ok(self.read(State::start_by_ms));
            }
        }
    }

    fn note_outcome(&self, version: u64, outcome: &Result<(Update, u64)>) {
        let model = &self.options.model;
        if let Err(error) = outcome {
            self.tracer().remark(version, &format!("an attempt failed: {error}"));
        }
        self.state.send_modify(|state| {
            (state.attempt, state.failed) = (None, outcome.is_err().then_some(version));
            (state.is_applying, state.updating_to) = (false, None);
            let describe = |error| format!("version {version} of model {model:?} wasn't loaded: {error}");
            state.update_error = outcome.as_ref().err().map(describe);
            if let Ok((update, time_ms)) = outcome {
                state.note_load(*update, *time_ms, Instant::now());
            }
        });
    }
}
