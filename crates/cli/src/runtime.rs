//! The threads that a command runs on, and the signals that end it.

use std::{
    sync::{LazyLock, atomic::Ordering::SeqCst},
    time::Duration,
};

use futures::TryFutureExt;
use libc::{SIGALRM, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGXCPU};
use reshard_base::{Context, Result};
use reshard_hf::Stop;
use tokio::signal::unix::{SignalKind, signal};

use crate::INTERRUPTED;

/// How long unfinished tasks get to drop what they own, such as half-written files.
const SHUTDOWN_TIME: Duration = Duration::from_secs(10);

/// The signal's handler sets this itself. Tokio tells of a signal later, and not while the command blocks.
pub static STOP: LazyLock<Stop> = LazyLock::new(Stop::default);

/// Runs a future on a runtime of its own. The future itself stays on the calling thread.
pub fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Runtime::new().context(|| "cannot start threads")?;
    let outcome = runtime.block_on(future);
    runtime.shutdown_timeout(SHUTDOWN_TIME);
    outcome
}

/// Runs a command until it ends or a signal ends it, and returns its exit code.
pub fn run(command: impl Future<Output = Result<()>>) -> Result<u8> {
    run_for_code(command.map_ok(|()| 0))
}

/// [`run`], for a command that gives its own exit code.
pub fn run_for_code(command: impl Future<Output = Result<u8>>) -> Result<u8> {
    block_on(async {
        let stop = stop_signal()?;
        note_stop_signals()?;
        let outcome = until_stopped(command, stop).await;
        if tokio::time::timeout(SHUTDOWN_TIME, reshard_objects::wait_for_aborts()).await.is_err() {
            tracing::warn!(
                "the bucket keeps the parts of an unfinished upload, until a lifecycle rule removes them"
            );
        }
        outcome
    })
}

async fn until_stopped(command: impl Future<Output = Result<u8>>, stop: impl Future) -> Result<u8> {
    tokio::pin!(command);
    tokio::select! {
        outcome = &mut command => match outcome {
            Err(_) if STOP.is_due() => Ok(INTERRUPTED),
            outcome => outcome,
        },
        _ = stop => if STOP.must_finish() { command.await } else { Ok(INTERRUPTED) },
    }
}

/// Has [`is_stopped`] tell of SIGINT and SIGTERM from now on.
pub fn note_stop_signals() -> Result<()> {
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, STOP.asked.clone()).context(|| "cannot catch signals")?;
    }
    Ok(())
}

pub fn is_stopped() -> bool {
    STOP.asked.load(SeqCst)
}

/// For a command that has made its change, or can no longer take it back.
pub fn finish_despite_signals() {
    STOP.pass_last_chance();
}

/// Catches SIGINT and SIGTERM from now on. The future resolves at the first.
pub fn stop_signal() -> Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Ignores the signals that a scheduler may send to all of a job's processes, to warn its command.
pub fn ignore_warnings() {
    let named = [SIGHUP, SIGINT, SIGQUIT, SIGUSR1, SIGUSR2, SIGALRM, SIGTERM, SIGXCPU];
    for signal in named.into_iter().chain(libc::SIGRTMIN()..=libc::SIGRTMAX()) {
        // SAFETY: this installs no handler, so no code runs at the signal.
        unsafe { libc::signal(signal, libc::SIG_IGN) };
    }
}

/// Runs a future on another thread, until it ends or the result is dropped.
pub fn spawn<T: Send + 'static>(future: impl Future<Output = T> + Send + 'static) -> impl Future<Output = T> {
    let task = tokio_util::task::AbortOnDropHandle::new(tokio::spawn(future));
    async { task.await.expect("a task ends early only by a panic") }
}
