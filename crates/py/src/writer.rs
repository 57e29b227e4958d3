//! Publishing.

use pyo3::prelude::*;
use reshard_client::{self as client, Error, LaunchId, PublishOptions};
use tokio::{sync::Mutex, time::Instant};

use crate::{
    arrays::Arrays,
    handle::Handle,
    snapshot::Snapshot,
    wait::{seconds, take_turn},
};

/// The checked arguments of `publish`, by their names.
#[derive(FromPyObject)]
#[pyo3(from_item_all)]
struct Options {
    version: Option<u64>,
    meta: Option<String>,
    pin: Option<String>,
    step: Option<i64>,
    move_pin: bool,
    /// The seconds that the call has spent on preparing, and on waiting for the last commit.
    #[pyo3(default)]
    spent: (f64, f64),
}

/// A new launch's id.
#[pyfunction]
pub fn draw_launch() -> String {
    LaunchId::draw(reshard_base::random_u64).to_string()
}

/// Empty while it is being closed. No call keeps the lock while it waits, since a signal's handler may close the
/// writer from inside that wait.
#[pyclass(frozen, module = "reshard._native")]
pub struct Writer(
    pub Handle<Mutex<Option<client::Writer<Snapshot>>>>,
    pub Handle<client::StepLog>,
    pub (client::ClaimId, bool),
);

#[pymethods]
impl Writer {
    fn publish(&self, py: Python<'_>, arrays: &Arrays, options: Options, timeout: f64) -> PyResult<Commit> {
        let Options { version, meta, pin, step, move_pin, spent } = options;
        let options = PublishOptions { version, meta, pin, step, move_pin, restored: None };
        let (locked, _owners) = arrays.lock(py)?;
        let commit = self.0.call(py, async |writer| {
            let (began, timeout) = (Instant::now(), seconds(timeout));
            loop {
                let (mut turn, left) = take_turn(&writer, timeout.saturating_sub(began.elapsed())).await?;
                let writer = turn.as_mut().ok_or_else(closed)?;
                if !writer.is_committing() {
                    writer.note_spent(seconds(spent.0), seconds(spent.1) + began.elapsed());
                    return writer.publish(locked.sources()?, options, left).await;
                }
                // Another thread has published since this one was ready.
                let ready = writer.ready(left);
                drop(turn);
                ready.await?;
            }
        })?;
        // A commit can be waited for after its writer and store are closed.
        Ok(Commit(Handle::lasting("commit", self.0.process, commit)))
    }

    fn ready(&self, py: Python<'_>, timeout: f64) -> PyResult<()> {
        self.0.call(py, async |writer| {
            let (turn, left) = take_turn(&writer, seconds(timeout)).await?;
            let ready = turn.as_ref().ok_or_else(closed)?.ready(left);
            drop(turn);
            ready.await
        })
    }

    fn claim(&self) -> (String, bool) {
        let (claim, has_taken_over) = self.2;
        (claim.to_string(), has_taken_over)
    }

    fn refuse_divergence(&self) {
        self.tell(client::Writer::refuse_divergence);
    }

    fn note_trained_are_finite(&self) {
        self.tell(client::Writer::note_trained_are_finite);
    }

    fn vouch(&self) {
        self.tell(client::Writer::vouch);
    }

    /// The call has an error already. If this step ends the launch, the next writer says so.
    fn note_failed_step(&self, step: i64) {
        let Ok(log) = self.1.get() else { return };
        self.visit(move |writer| match writer {
            Some(writer) => _ = writer.note_failed_step(step),
            None => log.note(step),
        });
    }

    fn note_lost_commit(&self) {
        self.tell(|writer| writer.note_lost_commit());
    }

    fn abandon(&self, reason: String, code: &str) {
        let cause = Error::conflict(reason).with_code(reshard_client::ErrorCode::named(code));
        self.tell(move |writer| writer.abandon_for(&cause));
    }

    fn stop(&self, reason: String) {
        self.tell(move |writer| writer.stop(&reason));
    }

    fn close(&self, py: Python<'_>, timeout: f64) -> PyResult<()> {
        if self.0.get().is_err() {
            return Ok(());
        }
        let closed = self.0.call(py, async |writer| {
            let (mut turn, left) = take_turn(&writer, seconds(timeout)).await?;
            let Some(writer) = turn.take() else { return Ok(()) };
            drop(turn);
            writer.close(left).await
        });
        self.0.close();
        closed
    }

    fn check_open(&self) -> PyResult<()> {
        self.0.get().map(drop)
    }
}

impl Writer {
    fn tell(&self, news: impl FnOnce(&mut client::Writer<Snapshot>) + Send + 'static) {
        self.visit(|writer| writer.map_or((), news));
    }

    /// `visitor` gets the writer unless it is closed. It never waits, so that it works in a call that was cancelled.
    fn visit(&self, visitor: impl FnOnce(Option<&mut client::Writer<Snapshot>>) + Send + 'static) {
        let Ok(writer) = self.0.get() else { return visitor(None) };
        if let Ok(mut writer) = writer.try_lock() {
            return visitor(writer.as_mut());
        }
        self.0.process.control.spawn(async move { visitor(writer.lock().await.as_mut()) });
    }
}

fn closed() -> Error {
    Error::invalid("this writer is closed")
}

#[pyclass(frozen, module = "reshard._native")]
pub struct Commit(Handle<client::Commit>);

#[pymethods]
impl Commit {
    fn wait(&self, py: Python<'_>, timeout: f64, saved: bool) -> PyResult<u64> {
        self.0.call(py, async |commit| match saved {
            true => commit.wait(seconds(timeout)).await,
            false => commit.wait_committed(seconds(timeout)).await,
        })
    }

    /// What a writer's `close` does about a commit. That is nothing in a forked child.
    fn finish(&self, py: Python<'_>, timeout: f64) -> PyResult<()> {
        if !self.0.process.is_current() {
            return Ok(());
        }
        self.0.call(py, async |commit| commit.finish(seconds(timeout)).await)
    }

    /// What a store's `close` does about it.
    fn finish_unless_given_up(&self, py: Python<'_>, timeout: f64) -> PyResult<()> {
        if self.is_accounted_for()? {
            return Ok(());
        }
        self.0.call(py, async |commit| commit.finish_unless_given_up(seconds(timeout)).await)
    }

    fn is_accounted_for(&self) -> PyResult<bool> {
        Ok(!self.0.process.is_current() || self.0.get()?.is_accounted_for())
    }
}
