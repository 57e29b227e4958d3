//! `reshard job adopt`: what a job's script needs of the kernel, and can't ask for in a shell.

use std::{ffi::OsString, io, os::unix::process::CommandExt, path::PathBuf, process::Command};

use reshard_base::{Context, Result};
use rustix::process::{getpid, set_child_subreaper};

use crate::files::path_error;

#[derive(clap::Args)]
pub struct AdoptArgs {
    /// A program that reaps children which it didn't start, as a shell does
    program: PathBuf,
    /// Its arguments
    #[arg(last = true)]
    arguments: Vec<OsString>,
}

/// Returns only if it fails.
pub fn adopt(AdoptArgs { program, arguments }: AdoptArgs) -> Result<u8> {
    set_child_subreaper(Some(getpid())).map_err(io::Error::from).context(|| "cannot adopt orphans")?;
    Err(path_error("run", &program, Command::new(&program).args(arguments).exec()))
}
