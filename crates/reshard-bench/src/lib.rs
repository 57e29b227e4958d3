//! Workloads, local clusters with faults, and the `bench` and `plan` commands.
#![allow(dead_code)]

mod args;

use std::ffi::OsString;

pub use args::{BenchArgs, PlanArgs, WorkerArgs};
use reshard_base::{Error, Result};

/// Runs `reshard bench`. `program` is how to run the `reshard` command. Returns whether every read was right.
pub fn bench(_args: BenchArgs, _program: Vec<OsString>) -> Result<bool> {
    Err(Error::unavailable("the benchmark is not in this build yet"))
}

/// Runs `reshard plan`.
pub fn plan(_args: PlanArgs) -> Result<()> {
    Err(Error::unavailable("the planner's report is not in this build yet"))
}

/// Runs `reshard bench-worker`.
pub fn worker(_args: WorkerArgs) -> Result<()> {
    Err(Error::unavailable("the benchmark is not in this build yet"))
}
