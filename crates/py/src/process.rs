//! What belongs to one process: its threads, and all handles that it opened. A forked child starts afresh.

use std::{
    ptr,
    sync::{
        OnceLock,
        atomic::{AtomicPtr, Ordering},
    },
    thread::{self, ThreadId},
    time::Duration,
};

use pyo3::{prelude::*, sync::PyOnceLock};
use tokio::runtime::{Builder, Runtime};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    error::raise,
    logs::{self, Logs},
};

/// Work on fewer bytes than this stays on the control thread, so that a small rank costs one thread.
const BULK_BYTES: u64 = 32 << 20;
/// The most threads that move bytes. Several ranks usually share a host.
const MAX_BULK_THREADS: usize = 8;
/// How long an exit, or closing a store, waits for the catalog to hear of it. Leases cover the rest.
pub const GOODBYES_WITHIN: Duration = Duration::from_secs(3);

/// Null, or a leaked box. It isn't a lock, since a fork may happen while another thread has one.
static LATEST: AtomicPtr<Process> = AtomicPtr::new(ptr::null_mut());

pub struct Process {
    id: u32,
    /// One thread, for catalog calls, lease renewals and small transfers.
    pub control: Runtime,
    bulk: PyOnceLock<Runtime>,
    /// The parent of every handle's token.
    pub exiting: CancellationToken,
    /// The thread that runs the exit's handlers.
    exiting_thread: OnceLock<ThreadId>,
    /// What an exit waits for.
    pub goodbyes: TaskTracker,
    pub logs: Logs,
}

impl Process {
    pub fn current() -> Option<&'static Self> {
        // SAFETY: `LATEST` is null or points to a leaked box, which nothing changes.
        unsafe { LATEST.load(Ordering::Acquire).as_ref() }.filter(|process| process.is_current())
    }

    /// The GIL keeps two threads from starting at once.
    pub fn current_or_start(_: Python<'_>) -> PyResult<&'static Self> {
        if let Some(process) = Self::current() {
            return Ok(process);
        }
        let process: &'static Self = Box::leak(Box::new(Self {
            id: std::process::id(),
            control: runtime("reshard", 1)?,
            bulk: PyOnceLock::new(),
            exiting: CancellationToken::new(),
            exiting_thread: OnceLock::new(),
            goodbyes: TaskTracker::new(),
            logs: Logs::default(),
        }));
        LATEST.store(ptr::from_ref(process).cast_mut(), Ordering::Release);
        logs::collect();
        Ok(process)
    }

    /// False in a forked child, where the threads are gone and their locks may be held for ever.
    pub fn is_current(&self) -> bool {
        self.id == std::process::id()
    }

    /// Whether this thread runs an exit handler that comes after [`shut_down`].
    pub fn is_in_late_exit_handler(&self) -> bool {
        self.exiting_thread.get() == Some(&thread::current().id())
    }

    /// Where to run the tasks that move so many bytes.
    pub fn runtime_for(&self, py: Python<'_>, bytes: u64) -> PyResult<&Runtime> {
        if bytes < BULK_BYTES {
            return Ok(&self.control);
        }
        self.bulk.get_or_try_init(py, || {
            let cores = std::thread::available_parallelism().map_or(1, usize::from);
            runtime("reshard-bulk", cores.min(MAX_BULK_THREADS))
        })
    }
}

fn runtime(name: &str, threads: usize) -> PyResult<Runtime> {
    let built = Builder::new_multi_thread().worker_threads(threads).thread_name(name).enable_all().build();
    built.map_err(|error| raise(reshard_client::Error::from(error).context("starting the client's threads")))
}

/// Closes every handle, and gives the catalog a moment to hear of it.
#[pyfunction]
pub fn shut_down(py: Python<'_>) -> PyResult<()> {
    let Some(process) = Process::current() else { return Ok(()) };
    _ = process.exiting_thread.set(thread::current().id());
    process.exiting.cancel();
    process.goodbyes.close();
    let goodbyes = async { tokio::time::timeout(GOODBYES_WITHIN, process.goodbyes.wait()).await };
    if py.detach(|| process.control.block_on(goodbyes)).is_err() {
        tracing::warn!(
            "exiting before the catalog has answered: a publish that wasn't waited for may be lost"
        );
    }
    process.logs.wait_for_deliveries(py);
    process.logs.deliver(py)
}
