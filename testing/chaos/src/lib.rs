//! `reshard-chaos`: real clients and nodes under faults, and a check of their record against each promise.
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

use std::{env, ffi::OsString};

use args::{ChaosArgs, WorkerArgs};
use clap::{Parser, Subcommand};
use reshard_base::{Error, Result};

const PROMISE_BROKEN: u8 = 1;

/// Break a cluster of its own under load, and check every promise
#[derive(Parser)]
#[command(name = "reshard-chaos", version, max_term_width = 110, args_conflicts_with_subcommands = true)]
struct Tool {
    #[command(subcommand)]
    child: Option<Child>,
    #[command(flatten)]
    args: ChaosArgs,
}

/// The processes that a run starts, so that they are of the same build.
#[derive(Subcommand)]
enum Child {
    #[command(hide = true)]
    Worker(WorkerArgs),
    #[command(hide = true, disable_help_flag = true)]
    Reshard {
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        words: Vec<OsString>,
    },
}

/// Runs the tool with this process's arguments, and returns its exit code.
pub fn main() -> u8 {
    let Tool { child, args } = Tool::parse();
    let program = vec![tool().remove(0), "reshard".into()];
    match child {
        Some(Child::Reshard { words }) => reshard_cli::main(words, program),
        Some(Child::Worker(args)) => reshard_cli::tool(|| worker(args).map(|()| 0)),
        None => reshard_cli::tool(|| chaos(args, program).map(|kept| if kept { 0 } else { PROMISE_BROKEN })),
    }
}

/// How to run this tool again.
fn tool() -> Vec<OsString> {
    vec![env::current_exe().expect("a process has a program").into()]
}

/// `program` is how to run the `reshard` command. Returns whether every promise held.
fn chaos(args: ChaosArgs, program: Vec<OsString>) -> Result<bool> {
    let seed = args.seed.unwrap_or_else(|| reshard_base::random_u64() >> 32);
    let report = match (&args.out, &args.list_extents) {
        (Some(out), Some(node)) => return extents::write_listing(node, &args.survey, out).map(|()| true),
        (Some(out), None) if args.load => return load::alone(&args, seed, out).map(|()| true),
        _ if args.check.is_empty() => run::run(&args, seed, program)?,
        _ => check::judge(&record::read(&args.check)?, args.skew_ms.saturating_mul(record::MILLISECOND)),
    };
    report.print(args.json).map(|()| report.violation_count == 0)
}

/// Runs one client.
fn worker(args: WorkerArgs) -> Result<()> {
    let job = serde_json::from_str(&args.job).map_err(|error| Error::invalid(format!("the job: {error}")))?;
    runtime()?.block_on(load::work(job))
}

fn runtime() -> Result<tokio::runtime::Runtime> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?)
}
