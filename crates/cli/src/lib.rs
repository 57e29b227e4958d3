//! The `reshard` command, as a library so that the Python wheel can offer it too.

mod archive;
mod client;
mod credential;
mod files;
mod follow;
mod format;
mod help;
mod init;
mod inspect;
mod job;
mod kubernetes;
mod logs;
mod manage;
mod members;
mod node;
mod notes;
mod output;
mod parked;
mod paths;
mod quota;
mod rescue;
mod restore;
mod runtime;
mod safetensors;
mod up;
mod upgrade;

use std::ffi::OsString;

use clap::{CommandFactory, FromArgMatches, Parser};
use reshard_base::{ErrorKind, Result};

/// `bench` saw a wrong or failed read.
const CHECK_FAILED: u8 = 1;
const USAGE: u8 = 2;
const INTERRUPTED: u8 = 130;
/// What a command that is no server logs.
const QUIET: &str = "warn,openraft=off";

/// Weight sync: sharded models from a trainer's ranks to inference workers, cut another way.
#[derive(Parser)]
#[command(name = "reshard", version, max_term_width = 110)]
enum Command {
    /// Run a local cluster in the foreground
    Up(up::UpArgs),
    /// Create a cluster and its credentials
    Init(init::InitArgs),
    /// Make a folder a store's or a voter's
    Format(format::FormatArgs),
    /// Disable a stopped node's folder, so that a copy can take its place
    Retire(format::RetireArgs),
    /// Print the id by which `retire` on another host names a folder
    FolderId(format::FolderIdArgs),
    /// Run one node
    Node(Box<node::NodeArgs>),
    /// Run a cluster inside one batch job
    #[command(subcommand)]
    Job(job::JobCommand),
    /// The steps that the Helm chart runs in pods
    #[command(subcommand)]
    Kubernetes(kubernetes::KubernetesCommand),
    /// List the models, or one model's versions
    Ls(inspect::LsArgs),
    /// Explain a version: its layout, its stores, and its slowest replicas and hosts
    Show(inspect::ShowArgs),
    /// Count each tensor's elements that differ between two versions
    Diff(inspect::DiffArgs),
    /// Show health, copies, holds and open publishes
    Status(inspect::StatusArgs),
    /// List a model's open readers, and how far behind each is
    Readers(inspect::ReadersArgs),
    /// Write a version's way from publish to each replica's first token, for Perfetto
    Trace(inspect::TraceArgs),
    /// Keep a replica of an inference engine at the newest version, or at a pin
    Follow(follow::FollowArgs),
    /// Delete a version or a whole model
    Rm(manage::RmArgs),
    /// Keep a version under a name
    Pin(manage::PinArgs),
    /// Remove a pin
    Unpin(manage::UnpinArgs),
    /// Commit an earlier version again, under a new number
    Revert(manage::RevertArgs),
    /// Publish again a version that the stores have lost and reader hosts still keep
    Rescue(rescue::RescueArgs),
    /// End the holds of readers that have fallen silent
    Release(manage::ReleaseArgs),
    /// End a model's writer groups, and free the room of a publish that is stuck
    Fence(manage::FenceArgs),
    /// Show or change a model's retention and durability
    Configure(manage::ConfigureArgs),
    /// Publish safetensors files as a version
    Import(safetensors::ImportArgs),
    /// Write a version as safetensors files
    Export(safetensors::ExportArgs),
    /// List, await or restore the versions in object storage
    #[command(subcommand)]
    Archive(archive::ArchiveCommand),
    /// Plan a workload without moving bytes
    Plan(reshard_bench::PlanArgs),
    /// Run a workload on a cluster of its own and check every byte
    Bench(Box<reshard_bench::BenchArgs>),
    #[command(hide = true)]
    BenchWorker(reshard_bench::WorkerArgs),
    /// Issue or revoke a credential, or print a status token
    #[command(subcommand)]
    Credential(credential::CredentialCommand),
    /// List or set limits on the bytes that a team's models keep
    Quota(quota::QuotaArgs),
    /// Show which release each node and client runs, or finish a rolling upgrade
    Upgrade(upgrade::UpgradeArgs),
    /// Move every copy off a store
    Drain(members::DrainArgs),
    /// Take a node out of the cluster
    RemoveNode(members::MemberArgs),
    /// Make a stopped voter the only one, after most voters are lost for good
    ForceMajority(members::ForceMajorityArgs),
    /// Found a new cluster from backups of an old one's folders
    Restore(restore::RestoreArgs),
    /// Make a commit that a forced majority has parked the newest version
    Promote(parked::ParkedArgs),
    /// Delete a commit that a forced majority has parked
    Discard(parked::ParkedArgs),
}

/// Runs the command and returns its exit code.
///
/// `args` are the arguments after the program's name. `program` is how to run this command again, such
/// as `["/usr/bin/reshard"]` or `["python3", "-m", "reshard"]`: `up` and `bench` start processes with it.
/// It takes over SIGINT and SIGTERM, so the process should exit when it returns.
pub fn main(args: Vec<OsString>, program: Vec<OsString>) -> u8 {
    let command = paths::local_only(notes::added(help::grouped(Command::command())))
        .try_get_matches_from(["reshard".into()].into_iter().chain(args.clone()))
        .and_then(|matches| Command::from_arg_matches(&matches));
    let is_server = matches!(command, Ok(Command::Node(_) | Command::Up(_) | Command::Follow(_)));
    let outcome = match command {
        Ok(command) => run(command, program, args),
        Err(help) if !help.use_stderr() => output::print(&help.to_string()).map(|()| 0),
        Err(error) => {
            output::complain(error);
            Ok(USAGE)
        }
    };
    finish(outcome, is_server)
}

/// Runs another program's `work` with this command's logs, error messages and exit codes.
pub fn tool(work: impl FnOnce() -> Result<u8>) -> u8 {
    logs::start(QUIET, false);
    finish(work(), false)
}

fn finish(outcome: Result<u8>, is_server: bool) -> u8 {
    match &outcome {
        // A service manager starts a server again only once it has exited, so that doesn't wait for a reader.
        Err(error) if is_server => logs::say_last(&output::clean(format_args!("error: {error}"))),
        Err(error) => output::complain(format_args!("error: {error}")),
        Ok(_) => {}
    }
    logs::flush();
    outcome.unwrap_or_else(|error| exit_code(error.kind))
}

fn run(command: Command, program: Vec<OsString>, words: Vec<OsString>) -> Result<u8> {
    // The settings of a node or a follower choose the form of its logs.
    if !matches!(command, Command::Node(_) | Command::Follow(_)) {
        logs::start(QUIET, false);
    }
    match command {
        Command::Up(args) => up::up(args, &program).map(|()| 0),
        Command::Init(args) => init::init(args).map(|()| 0),
        Command::Format(args) => runtime::run(format::format(args)),
        Command::Retire(args) => format::retire(args).map(|()| 0),
        Command::FolderId(args) => format::folder_id(args).map(|()| 0),
        Command::Node(args) => node::node(*args, &[program, words].concat()).map(|()| 0),
        Command::Job(command) => job::job(command, &program),
        Command::Kubernetes(command) => runtime::run(kubernetes::kubernetes(command)),
        Command::ForceMajority(args) => members::force_majority(args).map(|()| 0),
        Command::Restore(args) => restore::restore(args).map(|()| 0),
        Command::Plan(args) => reshard_bench::plan(args).map(|()| 0),
        Command::Bench(args) => {
            reshard_bench::bench(*args, program).map(|right| if right { 0 } else { CHECK_FAILED })
        }
        Command::BenchWorker(args) => reshard_bench::worker(args).map(|()| 0),
        Command::Ls(args) => runtime::run(inspect::ls(args)),
        Command::Show(args) => runtime::run(inspect::show(args)),
        Command::Diff(args) => runtime::run(inspect::diff(args)),
        Command::Status(args) => runtime::run(inspect::status(args)),
        Command::Readers(args) => runtime::run(inspect::readers(args)),
        Command::Trace(args) => runtime::run(inspect::trace(args)),
        Command::Follow(args) => runtime::block_on(follow::follow(args)).map(|()| 0),
        Command::Rm(args) => runtime::run(manage::rm(args)),
        Command::Pin(args) => runtime::run(manage::pin(args)),
        Command::Unpin(args) => runtime::run(manage::unpin(args)),
        Command::Revert(args) => runtime::run(manage::revert(args)),
        Command::Rescue(args) => runtime::run(rescue::rescue(args)),
        Command::Fence(args) => runtime::run(manage::fence(args)),
        Command::Promote(args) => runtime::run(parked::promote(args)),
        Command::Discard(args) => runtime::run(parked::discard(args)),
        Command::Release(args) => runtime::run(manage::release(args)),
        Command::Configure(args) => runtime::run(manage::configure(args)),
        Command::Import(args) => runtime::run(safetensors::import(args)),
        Command::Export(args) => runtime::run(safetensors::export(args)),
        Command::Archive(command) => runtime::run(archive::archive(command)),
        Command::Credential(command) => runtime::run(credential::credential(command)),
        Command::Quota(args) => runtime::run(quota::quota(args)),
        Command::Upgrade(args) => runtime::run(upgrade::upgrade(args)),
        Command::Drain(args) => runtime::run(members::drain(args)),
        Command::RemoveNode(args) => runtime::run(members::remove_node(args)),
    }
}

fn exit_code(kind: ErrorKind) -> u8 {
    match kind {
        ErrorKind::InvalidArgument => USAGE,
        ErrorKind::NotFound => 3,
        ErrorKind::Conflict => 4,
        ErrorKind::Unavailable => 5,
        ErrorKind::Timeout => 6,
        ErrorKind::Denied => 7,
        ErrorKind::Full => 8,
        ErrorKind::Lost => 9,
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_two_flags_clash() {
        <super::Command as clap::CommandFactory>::command().debug_assert();
    }
}
