//! `reshard job node`: one host's part of a job's cluster.

use std::{
    env,
    ffi::OsString,
    fs,
    os::unix::net::UnixStream,
    path::{self, Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use clap::builder::FalseyValueParser;
use futures::FutureExt;
use reshard_base::{Context, Error, ErrorKind, NodeId, Result};
use reshard_net::{Role, Url};
use tokio::{process::Command, time::timeout};

use super::{
    Job, SECRET_VARIABLE,
    ending::{self, Ending},
    folder::Folder,
};
use crate::{exit_code, output, runtime, up::child_node};

/// How a node ends whose settings are wrong, or whose port is taken.
const REFUSALS: [ErrorKind; 2] = [ErrorKind::InvalidArgument, ErrorKind::Conflict];
const ARCHIVE_VARIABLE: &str = "RESHARD_JOB_ARCHIVE";
const SALVAGE_VARIABLE: &str = "RESHARD_JOB_SALVAGE";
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
    /// Ignore signals, and end when standard input does, or gives the line `delete` or `keep` for the folder
    #[arg(long)]
    until_input_ends: bool,
    /// Keep the folder at any end but the line `delete` [default: if $RESHARD_JOB_ARCHIVE is set]
    #[arg(long)]
    keep: bool,
    /// Start on the folder that this job has had on this host, and keep it likewise
    #[arg(long)]
    again: bool,
    /// With --again: the job is over, so a bare majority of its voters may go on. A folder's job.env sets this
    #[arg(long, env = SALVAGE_VARIABLE, value_parser = FalseyValueParser::new())]
    salvage: bool,
}

pub async fn node(args: NodeArgs, program: &[OsString]) -> Result<()> {
    let ending = if args.until_input_ends {
        runtime::ignore_warnings();
        ending::by_input()
    } else {
        ending::by_signal()?
    };
    let admin = args.job.admin()?;
    if args.index >= args.job.hosts.len() {
        return Err(Error::invalid(format!(
            "--index must be below {}, the number of hosts",
            args.job.hosts.len()
        )));
    }
    let folder = match args.again {
        true => Folder::find(&args.dir, &admin, args.index)?,
        false => Folder::make(&args.dir, &admin, args.index, &variables(&args, &admin)?)?,
    };
    let mut command = command(&args, &admin, &folder.path, program)?;
    let has_archive = env::var_os(ARCHIVE_VARIABLE).is_some_and(|it| !it.is_empty());
    // At the job's end no voter may be left to tell of an archive, so only one that all knew from the start is safe.
    command.args((!has_archive).then_some("--refuse-archives"));
    // A shell that has read a job.env may go on to start another job, whose nodes obey their input.
    command.args((args.salvage && args.again && !args.until_input_ends).then_some("--trust-log"));
    let is_needed = args.keep || args.again || has_archive;
    let is_kept =
        ending.map(|ending| if is_needed { ending != Ending::Delete } else { ending == Ending::Keep });
    let ending = keep_running(command, is_kept).await;
    // After an error the node has never run, so a new folder has nothing.
    let keeps = *ending.as_ref().unwrap_or(&args.again);
    if keeps {
        output::complain(folder.advice());
    } else {
        folder.delete()?;
    }
    ending?;
    remove_sockets(&admin, folder.node)
}

/// What it takes to start the node again, and to finish the job.
fn variables(args: &NodeArgs, admin: &Url) -> Result<Vec<(&'static str, String)>> {
    let mut all = vec![
        ("RESHARD_URL", admin.reveal()),
        (SALVAGE_VARIABLE, "1".into()),
        ("RESHARD_JOB_HOSTS", args.job.hosts.join(",")),
        ("RESHARD_JOB_DIR", path::absolute(&args.dir)?.to_string_lossy().into_owned()),
    ];
    all.extend(args.stores.map(|stores| ("RESHARD_JOB_STORES", stores.to_string())));
    let inherited = [SECRET_VARIABLE, ARCHIVE_VARIABLE, "RESHARD_JOB_MODELS", "RESHARD_HOST_ID"];
    all.extend(inherited.into_iter().filter_map(|name| Some((name, env::var(name).ok()?))));
    Ok(all)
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
    command.arg("--until-input-ends").stdin(Stdio::piped());
    command.env("RESHARD_URL", url.reveal()).env_remove("RESHARD_URL_FILE").env_remove(SECRET_VARIABLE);
    let defaults = [("RESHARD_LISTEN", format!("{everywhere}:{port}")), ("RESHARD_HOST_ID", address.clone())];
    // Pods may share a machine. As its rack, that gets both copies of an extent only if the job has no other machine.
    let machine = reshard_net::knows_its_machine()?.then(reshard_net::default_host_id).transpose()?;
    let defaults = defaults.into_iter().chain(machine.map(|id| ("RESHARD_RACK", id)));
    command.envs(defaults.filter(|(name, _)| env::var_os(name).is_none()));
    Ok(command)
}

/// `ending` gives whether the folder is kept, and so does this. It fails only if the node's first start does.
async fn keep_running(mut command: Command, mut ending: impl Future<Output = bool> + Unpin) -> Result<bool> {
    let mut is_first = true;
    loop {
        let status = match command.spawn().map(|mut child| (child.stdin.take(), child)) {
            Ok((input, mut child)) => tokio::select! {
                biased;
                is_kept = &mut ending => {
                    // What a clean stop would save may be about to be deleted.
                    if is_kept { drop(input) } else { _ = child.start_kill() }
                    _ = child.wait().await;
                    return Ok(is_kept);
                }
                status = child.wait() => status,
            },
            Err(error) if is_first => return Err(error).context(|| "cannot start the node"),
            Err(error) => Err(error),
        };
        let code = status.as_ref().ok().and_then(|status| status.code());
        let refusal = REFUSALS.into_iter().find(|kind| code == Some(exit_code(*kind).into()));
        if let Some(kind) = refusal.filter(|_| is_first) {
            return Err(Error::new(kind, "the node cannot start, for the cause that it has logged"));
        }
        is_first = false;
        if let Ok(ending) = timeout(RESTART_PAUSE, &mut ending).await {
            return Ok(ending);
        }
        let status = status.map_or_else(|error| error.to_string(), |status| status.to_string());
        output::complain(format_args!("The node ended ({status}), and starts again."));
    }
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
