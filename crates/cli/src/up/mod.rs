//! `reshard up`: a local cluster in the foreground.

mod announcement;
mod folder;
mod ports;
mod process;
mod seats;

use std::{
    ffi::OsString,
    path::{Path, PathBuf},
    time::Duration,
};

use futures::future::join_all;
use reshard_base::{Error, Result};
use reshard_client::{ConnectOptions, Store};
use reshard_net::Role;
use reshard_wire::ClusterStatus;
use serde_json::json;
use tokio::time::{Instant, sleep};

pub use self::process::child_node;
use self::{announcement::Announcement, folder::Folder, process::Node, seats::Seats};
use crate::{
    init::{FewVoters, url_file},
    output::{self, Format},
    runtime,
};

const START_TIME: Duration = Duration::from_secs(120);
/// A starting store reads the header of each of its files. This allows for a spinning disk.
const START_TIME_PER_FILE: Duration = Duration::from_millis(20);
/// The longest that one question to a starting cluster may hide a node's death.
const PROBE_TIME: Duration = Duration::from_millis(500);
const PROBE_PAUSE: Duration = Duration::from_millis(20);
/// A stopping store writes to its disk the versions that it has only in memory, which can take minutes.
const STOP_TIME: Duration = Duration::from_secs(3600);
const STOP_NOTICE_AFTER: Duration = Duration::from_secs(3);
const WATCH_PAUSE: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct UpArgs {
    /// How many nodes; all store, and the first three vote [default: 3, or what the folder has]
    #[arg(long)]
    nodes: Option<usize>,
    /// The cluster's folder; the same one brings the same cluster back [default: ~/.local/share/reshard/up]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The first node's port, which the others follow [default: any free ports]
    #[arg(long)]
    port: Option<u16>,
    /// Have the first node serve the status page and metrics here; a port alone is on loopback
    #[arg(long, env = "RESHARD_HTTP", value_name = "[HOST:]PORT")]
    http: Option<String>,
    #[command(flatten)]
    few_voters: FewVoters,
    #[command(flatten)]
    format: Format,
}

pub fn up(args: UpArgs, program: &[OsString]) -> Result<()> {
    // Each node takes a few descriptors here, for its port and its process.
    reshard_net::raise_file_limit();
    let folder = Folder::open(args.dir, args.nodes, args.port, &args.few_voters)?;
    runtime::block_on(async {
        let stop = runtime::stop_signal()?;
        let seats = Seats::prepare(&folder)?;
        let _reserved = ports::reserve(&folder.ports).await?;
        let start = |index| {
            let http = args.http.as_deref().filter(|_| index == 0);
            Node::start(&folder, index, program, http)
        };
        let mut nodes = (0..folder.ports.len()).map(start).collect::<Result<Vec<_>>>()?;
        let outcome = tokio::select! {
            // Ctrl-C reaches the nodes too, and their exits are then no news.
            biased;
            () = stop => Ok(()),
            failure = serve(&folder, &mut nodes, args.format) => failure,
            failure = seats.format_lost_folders(&folder) => failure,
        };
        stop_all(&mut nodes).await?;
        outcome
    })
}

/// Kills the nodes that haven't stopped by another signal, or by [`STOP_TIME`].
async fn stop_all(nodes: &mut [Node]) -> Result<()> {
    let again = runtime::stop_signal()?;
    let patience = async {
        sleep(STOP_NOTICE_AFTER).await;
        output::complain("The nodes are still saving what they have only in memory. Ctrl-C kills them.");
        sleep(STOP_TIME - STOP_NOTICE_AFTER).await;
    };
    tokio::select! {
        _ = join_all(nodes.iter_mut().map(Node::stop)) => return Ok(()),
        () = again => {}
        () = patience => {}
    }
    join_all(nodes.iter_mut().map(Node::kill)).await;
    output::complain("The nodes were killed. Versions with memory durability may be lost.");
    Ok(())
}

/// Returns only if the cluster fails to start.
async fn serve(folder: &Folder, nodes: &mut [Node], format: Format) -> Result<()> {
    wait_until_ready(folder, nodes).await?;
    let mut announcement = Announcement::new(&folder.admin)?;
    let json = json!({ "url": folder.admin.reveal(), "dir": folder.path, "nodes": nodes });
    format.print(json, || describe(folder, nodes))?;

    let mut running: Vec<&mut Node> = nodes.iter_mut().collect();
    loop {
        sleep(WATCH_PAUSE).await;
        running.retain_mut(|node| {
            let exit = node.exit();
            exit.inspect(|exit| output::complain(format_args!("{exit}. To start it again: {}", shell(node))))
                .is_none()
        });
        if let Err(error) = announcement.renew() {
            tracing::debug!("cannot tell clients of this cluster: {error}");
        }
    }
}

/// The time for the nodes in these folders to start. They share one disk.
fn start_time<'a>(dirs: impl Iterator<Item = &'a Path>) -> Duration {
    let files: usize = dirs.filter_map(|dir| dir.join("extents").read_dir().ok()).map(Iterator::count).sum();
    START_TIME + START_TIME_PER_FILE * files.try_into().unwrap_or(u32::MAX)
}

async fn wait_until_ready(folder: &Folder, nodes: &mut [Node]) -> Result<()> {
    let deadline = Instant::now() + start_time(nodes.iter().map(|node| node.dir.as_ref()));
    let options = ConnectOptions { url: Some(folder.admin.reveal()), no_node: true, ..Default::default() };
    loop {
        let status =
            async { Store::connect(options.clone(), PROBE_TIME).await?.status(PROBE_TIME).await }.await;
        if let Some(exit) = nodes.iter_mut().find_map(Node::exit) {
            return Err(exit.context("the cluster did not start"));
        }
        let obstacle = match status {
            Ok(status) => match nodes.iter().find(|node| !has_joined(&status, node)) {
                Some(node) => format!("the node at {} has not joined", node.address),
                None => {
                    let votes = |address: &str| status.voters.iter().any(|voter| voter.address == address);
                    nodes.iter_mut().for_each(|node| node.voter &= votes(&node.address));
                    return Ok(());
                }
            },
            Err(error) => error.message,
        };
        if Instant::now() >= deadline {
            return Err(Error::timeout(format!(
                "the cluster did not start: {obstacle}; see {:?}",
                folder.path
            )));
        }
        sleep(PROBE_PAUSE).await;
    }
}

/// A voter is ready only once it has caught up, for which it must be a member, or once the leader has told it that it
/// was removed. So one that is ready and no member will never vote.
fn has_joined(status: &ClusterStatus, node: &Node) -> bool {
    let mut here = status.nodes.iter().filter(|member| member.address == node.address && member.alive);
    let is_learner = |id| status.voters.iter().any(|voter| voter.id == id && !voter.voting);
    here.any(|member| member.store && member.ready && !is_learner(member.id))
}

fn shell(node: &Node) -> String {
    shell_words::join(&node.command)
}

fn describe(folder: &Folder, nodes: &[Node]) -> String {
    let rows = nodes.iter().map(|node| {
        let roles = if node.voter { "store, voter" } else { "store" };
        [node.address.clone(), roles.into(), node.pid.to_string(), node.log.display().to_string()]
    });
    let admin_file = url_file(&folder.path, Role::Admin).display().to_string();
    let page = nodes[0].http.as_ref().map(|address| {
        format!("The status page is at http://{address}/. `reshard credential token` prints its password.\n")
    });
    format!(
        "The cluster in {} is ready.\n\n{}\n{}Your clients on this machine find it by themselves. To name it:\n  \
         export RESHARD_URL=$(cat {})\nCtrl-C stops it, and the same folder brings it back.",
        output::escape(&folder.path.to_string_lossy()),
        output::headed(["NODE", "ROLES", "PID", "LOG"], rows),
        page.unwrap_or_default(),
        output::escape(&shell_words::quote(&admin_file))
    )
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn each_file_of_a_store_adds_to_the_time_for_its_start() {
        let (new, used) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        fs::create_dir(used.path().join("extents")).unwrap();
        (0..100).for_each(|name| fs::write(used.path().join(format!("extents/{name}.extent")), "").unwrap());
        assert_eq!(start_time([new.path()].into_iter()), START_TIME);
        assert_eq!(start_time([new.path(), used.path()].into_iter()), START_TIME + Duration::from_secs(2));
    }
}
