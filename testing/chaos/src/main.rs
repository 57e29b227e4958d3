//! The `reshard-chaos` program.

fn main() -> std::process::ExitCode {
    reshard_chaos::main().into()
}
