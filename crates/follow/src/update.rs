//! Bringing the replica to each version: stage, wait for a turn, apply.

use std::time::Duration;

use reshard_base::{Error, Result, timing::PATIENCE};
use reshard_client::{Selector, Store, Tenure};
use tokio::time::{Instant, timeout};

use crate::{Follower, Update, state::State};

/// A version that has failed is tried again after a pause that doubles between these. Another version is tried at once.
const RETRY_FIRST: Duration = Duration::from_millis(500);
const RETRY_LAST: Duration = Duration::from_secs(30);

impl Follower {
    pub(crate) async fn keep_updating(&self, store: &Store) -> Result<()> {
        let mut pause = RETRY_FIRST;
        for attempt in 0.. {
            let version = self.until(State::target).await;
            let outcome = tokio::select! {
                outcome = self.update(store, version, attempt) => outcome,
                // An engine that has died or hangs must not keep its turn.
                error = self.until(|state| state.engine_error.clone()) => Err(Error::unavailable(error)),
            };
            self.note_outcome(version, &outcome);
            if outcome.is_ok() {
                pause = RETRY_FIRST;
            } else {
                _ = timeout(pause, self.until(|state| (state.target() != Some(version)).then_some(()))).await;
                pause = RETRY_LAST.min(2 * pause);
            }
        }
        Ok(())
    }

    async fn update(&self, store: &Store, version: u64, attempt: u64) -> Result<Update> {
        let (model, began) = (&self.options.model, Instant::now());
        let held =
            store.hold_for(model, Selector::Number(version), Tenure::Lease, self.options.timeout).await?;
        let received_bytes = self.engine.stage(held.version()).await?.received_bytes;
        let staged = Instant::now();
        // A replica without a version is unready, so its pause takes nothing from the fleet.
        if self.options.max_paused.is_some() && self.state.borrow().replica.version.is_some() {
            self.state.send_modify(|state| state.replica.attempt = Some(attempt));
            self.until(|state| (state.order.turn == Some(attempt)).then_some(())).await;
            if store.versions(model, PATIENCE).await.is_ok_and(|versions| !versions.contains(&version)) {
                return Err(Error::not_found(
                    "it was removed or lost while this replica waited for its turn",
                ));
            }
        }
        let (stage_s, queued_s) = ((staged - began).as_secs_f64(), staged.elapsed().as_secs_f64());
        self.state.send_modify(|state| state.is_applying = true);
        let pause_s = self.engine.apply(held.version()).await?.pause_s;
        Ok(Update { version, received_bytes, stage_s, queued_s, pause_s })
    }

    fn note_outcome(&self, version: u64, outcome: &Result<Update>) {
        let model = &self.options.model;
        self.state.send_modify(|state| {
            (state.replica.attempt, state.replica.failed) = (None, outcome.is_err().then_some(version));
            state.is_applying = false;
            let describe = |error| format!("version {version} of model {model:?} wasn't loaded: {error}");
            state.update_error = outcome.as_ref().err().map(describe);
            if let Ok(update) = outcome {
                (state.replica.version, state.last_update) = (Some(version), Some(*update));
                state.loads += 1;
            }
        });
    }
}
