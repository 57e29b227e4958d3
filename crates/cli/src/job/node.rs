//! `reshard job node`: one host's part of a job's cluster.

use std::{
    ffi::OsString,
    fs,
    future::pending,
    io,
    os::unix::{fs::PermissionsExt, net::UnixStream},
    path::{Path, PathBuf},
    time::Duration,
};

use reshard_base::{Context, Error, ErrorKind, NodeId, Result};
use reshard_net::{Role, Url};
use reshard_node::Order;
use tokio::{process::Command, sync::oneshot, time::sleep};

use super::{Job, SECRET_VARIABLE};
use crate::{exit_code, files::path_error, output, runtime, up::child_node};

/// How a node ends whose settings are wrong, or whose port is taken.
const REFUSALS: [ErrorKind; 2] = [ErrorKind::InvalidArgument, ErrorKind::Conflict];
const RESTART_PAUSE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct NodeArgs {
    #[command(flatten)]
    job: Job,
    /// Which of the hosts this is, from 0
    #[arg(long)]
    index: usize,
    /// Only the first so many hosts store [default: all]
    #[arg(long, env = "RESHARD_JOB_STORES", value_parser = clap::value_parser!(u32).range(2..))]
    stores: Option<u32>,
    /// Where to make the node's folder, on a local disk
    #[arg(long, env = "RESHARD_JOB_DIR", default_value = "/var/tmp")]
    dir: PathBuf,
    /// End when standard input does, as well as at SIGTERM
    #[arg(long)]
    until_input_ends: bool,
}

pub async fn node(args: NodeArgs, program: &[OsString]) -> Result<()> {
    let (admin, signal) = (args.job.admin()?, runtime::stop_signal()?);
    if args.index >= args.job.hosts.len() {
        return Err(Error::invalid(format!(
            "--index must be below {}, the number of hosts",
            args.job.hosts.len()
        )));
    }
    let folder = tempfile::Builder::new()
        .prefix("reshard-job-")
        .permissions(fs::Permissions::from_mode(0o700))
        .tempdir_in(&args.dir)
        .map_err(|error| path_error("make a folder in", &args.dir, error))?;
    // Nobody has known this folder's name until now, so no disk can be late for it.
    let order = Order { founds: args.index == 0, ..Order::default() };
    let id = reshard_node::format(folder.path(), admin.cluster_id(), &order)?.id;
    let stop = async {
        tokio::select! {
            () = signal => {}
            () = end_of_input(args.until_input_ends) => {}
        }
    };
    keep_running(command(&args, &admin, folder.path(), program)?, stop).await?;
    folder.close().map_err(|error| path_error("delete the node's folder in", &args.dir, error))?;
    remove_sockets(&admin, id)
}

fn command(args: &NodeArgs, admin: &Url, folder: &Path, program: &[OsString]) -> Result<Command> {
    let address = &args.job.hosts[args.index];
    let (_, port) = address.rsplit_once(':').expect("the addresses were checked");
    let everywhere = if address.starts_with('[') { "[::]" } else { "0.0.0.0" };
    let votes = args.index < args.job.voters().len();
    let stores = args.stores.is_none_or(|stores| args.index < stores as usize);
    let url = admin.issue(if votes || stores { Role::Node } else { Role::Stager })?;

    let mut command = child_node(program);
    command.arg("node").arg("--dir").arg(folder).args(["--advertise", address]);
    command.args([format!("--voter={votes}"), format!("--store={stores}")]);
    command.env("RESHARD_URL", url.reveal()).env_remove("RESHARD_URL_FILE").env_remove(SECRET_VARIABLE);
    let defaults = [("RESHARD_LISTEN", format!("{everywhere}:{port}")), ("RESHARD_HOST_ID", address.clone())];
    command.envs(defaults.into_iter().filter(|(name, _)| std::env::var_os(name).is_none()));
    Ok(command)
}

async fn keep_running(mut command: Command, stop: impl Future<Output = ()>) -> Result<()> {
    tokio::pin!(stop);
    let mut is_first = true;
    loop {
        let mut child = command.spawn().context(|| "cannot start the node")?;
        let ended = async {
            let status = child.wait().await;
            // A scheduler's signal reaches the node too, and its exit is then no news.
            sleep(RESTART_PAUSE).await;
            status
        };
        let status = tokio::select! {
            biased;
            // What a clean stop would save is about to be deleted.
            () = &mut stop => return Ok(child.kill().await?),
            status = ended => status?,
        };
        let refusal = REFUSALS.into_iter().find(|kind| status.code() == Some(exit_code(*kind).into()));
        if let Some(kind) = refusal.filter(|_| is_first) {
            return Err(Error::new(kind, "the node cannot start, for the cause that it has logged"));
        }
        is_first = false;
        output::complain(format_args!("The node ended ({status}), and starts again."));
    }
}

async fn end_of_input(is_wanted: bool) {
    if !is_wanted {
        return pending().await;
    }
    let (sender, ended) = oneshot::channel();
    // The runtime would wait at its end for a read of its own.
    std::thread::spawn(|| sender.send(io::copy(&mut io::stdin(), &mut io::sink())));
    _ = ended.await;
}

/// A killed node leaves its socket, and its clients their records of holds.
fn remove_sockets(admin: &Url, id: NodeId) -> Result<()> {
    let sockets = [reshard_net::default_socket(admin)?, reshard_node::spare_socket(id)?];
    // Another of the job's nodes on this machine may have the default socket.
    let sockets = Vec::from_iter(sockets.into_iter().filter(|path| UnixStream::connect(path).is_err()));
    for path in fs::read_dir(reshard_net::runtime_dir()?)?.flatten().map(|entry| entry.path()) {
        if sockets.contains(&path) || sockets.contains(&path.with_extension("")) {
            // That node's end may remove the same files.
            _ = fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path));
        }
    }
    Ok(())
}
