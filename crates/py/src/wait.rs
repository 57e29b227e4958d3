//! Waiting without the GIL, in a way that Ctrl-C and asyncio can end.

use std::{cell::RefCell, pin::pin, time::Duration};

use pyo3::{exceptions::asyncio::CancelledError, prelude::*};
use reshard_client::Error;
use tokio::{
    runtime::Runtime,
    sync::{Mutex, MutexGuard},
    time::Instant,
};
use tokio_util::sync::CancellationToken;

use crate::{
    error::{raise, without_panics},
    process::Process,
};

/// How often a wait lets Python run its signal handlers.
const SIGNALS_EVERY: Duration = Duration::from_millis(100);

thread_local! {
    static CANCELLED: RefCell<CancellationToken> = RefCell::default();
}

/// Runs `work` on the calling thread, so that its copies never hold up a runtime. Tasks that it spawns go
/// to `runtime`. When this returns, `work` has been dropped and touches no array any more.
pub fn wait<T: Send>(
    py: Python<'_>,
    process: &Process,
    runtime: &Runtime,
    work: impl Future<Output = PyResult<T>> + Send,
) -> PyResult<T> {
    // Work that is interrupted may spawn a goodbye as it is dropped.
    let _context = runtime.enter();
    let cancelled = CANCELLED.with_borrow(Clone::clone);
    let work = async { without_panics(work).await.map_err(raise)? };
    let mut work = pin!(cancelled.run_until_cancelled(work));
    loop {
        let turn = async { tokio::time::timeout(SIGNALS_EVERY, &mut work).await };
        let outcome = py.detach(|| runtime.block_on(turn));
        if !process.exiting.is_cancelled() || process.is_in_late_exit_handler() {
            process.logs.deliver(py)?;
        }
        match outcome {
            Ok(outcome) => return outcome.unwrap_or_else(|| Err(CancelledError::new_err(()))),
            Err(_) => py.check_signals()?,
        }
    }
}

/// Takes a lock that another call may have, and gives what is left of `timeout`.
pub async fn take_turn<T: ?Sized>(
    lock: &Mutex<T>,
    timeout: Duration,
) -> reshard_client::Result<(MutexGuard<'_, T>, Duration)> {
    if let Ok(guard) = lock.try_lock() {
        return Ok((guard, timeout));
    }
    let began = Instant::now();
    let guard = tokio::time::timeout(timeout, lock.lock()).await.map_err(|_| {
        let limit = timeout.as_secs_f64();
        Error::timeout(format!("timed out after {limit:.1} s waiting for another thread's call to end"))
    })?;
    Ok((guard, timeout.saturating_sub(began.elapsed())))
}

/// Raises if the call that this thread makes has been cancelled. It is for waits in Python code.
#[pyfunction]
pub fn check_cancelled() -> PyResult<()> {
    if CANCELLED.with_borrow(CancellationToken::is_cancelled) {
        Err(CancelledError::new_err(()))
    } else {
        Ok(())
    }
}

/// Seconds that Python has checked. Infinity never comes.
pub fn seconds(timeout: f64) -> Duration {
    Duration::try_from_secs_f64(timeout).unwrap_or(reshard_client::FOREVER)
}

/// Ends the waits of one function call from another thread.
#[pyclass(frozen, module = "reshard._native")]
pub struct Canceller(CancellationToken);

#[pymethods]
impl Canceller {
    #[new]
    fn new() -> Self {
        Self(CancellationToken::new())
    }

    fn run<'py>(&self, function: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        let outer = CANCELLED.replace(self.0.clone());
        let result = function.call0();
        CANCELLED.set(outer);
        result
    }

    fn cancel(&self) {
        self.0.cancel();
    }
}
