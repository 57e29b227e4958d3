//! A replica's follower, which runs on the control thread and never needs the GIL.

use std::{num::NonZeroU32, sync::Arc};

use pyo3::prelude::*;
use reshard_client::{Error, Result, Store};
use reshard_follow::{self as follow, DEFAULT_MAX_BEHIND, DEFAULT_TIMEOUT, Options, Status, Update};
use tokio::sync::SetOnce;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{
    error::raise,
    handle::Handle,
    store::{Which, selector},
    wait::{seconds, wait},
};

/// The model, the engine, the pin, the name, `max_behind`, `max_paused`, the timeout, `assume` and `running`.
pub type Arguments = (
    String,
    String,
    Option<String>,
    Option<String>,
    Option<usize>,
    Option<NonZeroU32>,
    Option<f64>,
    Option<Which>,
    String,
);
type LastUpdate = (u64, u64, f64, f64, f64, u64);
type Fields = (Option<u64>, Option<u64>, usize, bool, Option<String>, Option<LastUpdate>);

#[pyclass(frozen, module = "reshard._native")]
pub struct Follower {
    /// Closing it, or its store, stops the follower.
    handle: Handle<(Arc<follow::Follower>, DropGuard)>,
    outcome: Arc<SetOnce<Result<()>>>,
}

impl Follower {
    pub fn start<T: Send + Sync + 'static>(
        parent: &Handle<T>,
        store: Store,
        given: Arguments,
    ) -> PyResult<Self> {
        let (model, engine, pin, name, max_behind, max_paused, timeout, assume, running) = given;
        let running = running.parse().map_err(raise)?;
        let assume = assume.map(|which| selector(Some(which)));
        let (max_behind, timeout) =
            (max_behind.unwrap_or(DEFAULT_MAX_BEHIND), timeout.map_or(DEFAULT_TIMEOUT, seconds));
        let options = Options { model, pin, engine, assume, name, max_behind, max_paused, running, timeout };
        let follower = Arc::new(follow::Follower::new(options).map_err(raise)?);
        let (stop, outcome) = (CancellationToken::new(), Arc::new(SetOnce::new()));
        let handle = parent.child("follower", (follower.clone(), stop.clone().drop_guard()));
        let ended = outcome.clone();
        let run = async move {
            _ = ended.set(follower.run(|| std::future::ready(Ok(store.clone())), stop.cancelled()).await);
        };
        parent.process.goodbyes.spawn_on(Box::pin(run), parent.process.control.handle());
        Ok(Self { handle, outcome })
    }
}

#[pymethods]
impl Follower {
    fn status(&self, py: Python<'_>) -> PyResult<Fields> {
        let status = async |it: Arc<(Arc<follow::Follower>, _)>| {
            self.outcome.get().cloned().unwrap_or(Ok(())).map(|()| it.0.status())
        };
        let Status { version, wanted, behind, ready, error, last_update } = self.handle.call(py, status)?;
        let fields = |it: Update| {
            (it.version, it.received_bytes, it.stage_s, it.queued_s, it.pause_s, it.recomputed_tokens)
        };
        Ok((version, wanted, behind, ready, error, last_update.map(fields)))
    }

    fn wait(&self, py: Python<'_>, version: Option<u64>, timeout: f64) -> PyResult<u64> {
        self.handle.call(py, async |it| {
            tokio::select! {
                biased;
                Err(error) = self.outcome.wait() => Err(error.clone()),
                version = it.0.ready(version) => Ok(version),
                () = tokio::time::sleep(seconds(timeout)) => {
                    Err(Error::timeout(format!("after {timeout:.1} s the replica is {}", it.0.summary())))
                }
            }
        })
    }

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        let process = self.handle.process;
        self.handle.close();
        if !process.is_current() {
            return Ok(());
        }
        wait(py, process, &process.control, async {
            _ = self.outcome.wait().await;
            Ok(())
        })
    }
}

#[pyfunction]
pub fn engine_token() -> PyResult<String> {
    follow::engine_token().map_err(raise)
}

#[pyfunction]
pub fn engine_proof(route: &str, fields: &str, challenge: &str) -> PyResult<String> {
    follow::proof(route, fields, challenge).map_err(raise)
}

/// Whether the call may be made, and the challenge if it needs a new proof.
#[pyfunction]
pub fn engine_admit(route: &str, fields: &str, proof: &str, port: u16) -> PyResult<(bool, Option<String>)> {
    Ok(match follow::admit(route, fields, proof, port).map_err(raise)? {
        follow::Admission::Granted => (true, None),
        follow::Admission::Forged => (false, None),
        follow::Admission::Stale(challenge) => (false, Some(challenge)),
    })
}
