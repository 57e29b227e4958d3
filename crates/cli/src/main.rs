//! The `reshard` binary.

use std::{env, process::ExitCode};

fn main() -> ExitCode {
    let mut args = env::args_os();
    let called_as = args.next().unwrap_or_else(|| "reshard".into());
    let program = env::current_exe().map_or(called_as, Into::into);
    ExitCode::from(reshard_cli::main(args.collect(), vec![program]))
}
