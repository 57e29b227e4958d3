//! `reshard chaos`: real clients and nodes under faults, and a check of their record against each promise.
//!
//! The `load` writes a `record` of every call. A `run` adds a cluster, faults, and surveys of the nodes'
//! `extents`. The `check` sees only the record, so it judges one machine's run and a real cluster's alike.

mod args;
mod check;
mod extents;
mod load;
mod models;
mod record;
mod report;
mod run;

use std::ffi::OsString;

pub use args::{ChaosArgs, WorkerArgs};
use reshard_base::{Error, Result};

/// Runs `reshard chaos`. `program` is how to run the `reshard` command. Returns whether every promise held.
pub fn chaos(args: ChaosArgs, program: Vec<OsString>) -> Result<bool> {
    let seed = args.seed.unwrap_or_else(|| reshard_base::random_u64() >> 32);
    let report = match (&args.out, &args.list_extents) {
        (Some(out), Some(node)) => return extents::write_listing(node, &args.survey, out).map(|()| true),
        (Some(out), None) if args.load => return load::alone(&args, seed, out, program).map(|()| true),
        _ if args.check.is_empty() => run::run(&args, seed, program)?,
        _ => check::judge(&record::read(&args.check)?, args.skew_ms.saturating_mul(record::MILLISECOND)),
    };
    report.print(args.json).map(|()| report.violation_count == 0)
}

/// Runs `reshard chaos-worker`: one client.
pub fn worker(args: WorkerArgs) -> Result<()> {
    let job = serde_json::from_str(&args.job).map_err(|error| Error::invalid(format!("the job: {error}")))?;
    runtime()?.block_on(load::work(job))
}

fn runtime() -> Result<tokio::runtime::Runtime> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?)
}
