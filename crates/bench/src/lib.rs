//! Workloads, and the `bench` and `plan` commands.
//!
//! A benchmark is a `job` that each machine works out for itself. Each machine runs its `share` of the hosts,
//! with one process for each node of the cluster and for each `rank`. The first machine leads the `run`.

mod args;
mod clock;
mod job;
mod planning;
mod rank;
mod run;
mod share;
mod text;
mod topology;
mod traffic;
mod workload;

use std::ffi::OsString;

pub use args::{BenchArgs, PlanArgs, WorkerArgs};
use reshard_base::{Error, Result};
use tokio::signal::unix::{SignalKind, signal};

/// Runs `reshard bench`. `program` is how to run the `reshard` command. Returns whether every read was right.
pub fn bench(args: BenchArgs, program: Vec<OsString>) -> Result<bool> {
    let job = job::Job::new(args, program)?;
    block_on(async {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        // Dropping the run ends its processes and removes its folders.
        tokio::select! {
            verdict = run::run(&job) => verdict,
            _ = interrupt.recv() => Err(Error::unavailable("interrupted")),
            _ = terminate.recv() => Err(Error::unavailable("terminated")),
        }
    })
}

/// Runs `reshard plan`.
pub fn plan(args: PlanArgs) -> Result<()> {
    text::print(&planning::Report::new(&args)?, args.json)
}

/// Checks the text of a workload file.
pub fn check_workload(text: &str) -> Result<()> {
    workload::Workload::parse(text).map(drop)
}

/// Runs `reshard bench-worker`: one rank.
pub fn worker(_: WorkerArgs) -> Result<()> {
    // As in Python, the client's tasks have a thread beside the caller's. Otherwise no upload would begin until
    // `publish` has compared everything.
    tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?.block_on(rank::run())
}

/// One thread is enough for a coordinator.
fn block_on<T>(task: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(task)
}
