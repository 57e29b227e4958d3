//! The commands that take nodes out of the cluster: `drain`, `remove-node` and `force-majority`.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    time::Duration,
};

use reshard_base::{Error, ErrorKind, NodeId, Result};
use reshard_client::{ClusterStatus, NodeStatus, Store};
use reshard_net::Role;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    client::Client,
    output::{self, Format},
};

const POLL: Duration = Duration::from_millis(200);
/// How many polls in a row must find a store empty. A leader that starts afresh forgets the entries that are on their way.
const EMPTY_POLLS: u32 = 5;

#[derive(clap::Args)]
pub struct MemberArgs {
    /// The node's id, address or host, as `reshard status` lists them
    node: String,
    #[command(flatten)]
    client: Client,
}

#[derive(clap::Args)]
pub struct DrainArgs {
    /// Let the store take extents again
    #[arg(long)]
    undo: bool,
    #[command(flatten)]
    member: MemberArgs,
}

pub async fn drain(DrainArgs { undo, member: MemberArgs { node, client } }: DrainArgs) -> Result<()> {
    let store = client.connect().await?;
    store.url().access().require(Role::Admin)?;
    let first = store.status(client.timeout()).await?;
    let id = the_one(&node, &find_ids(&first, &node)?)?;
    let json = json!({ "node": id.to_string(), "draining": !undo });
    if undo {
        store.undrain(id, client.timeout()).await?;
        return client.format.announce(json, || format!("Node {id} takes extents again."));
    }
    match store.drain_spare(id, client.timeout()).await {
        Err(error) if error.kind == ErrorKind::NotFound => {
            let json = json!({ "node": id.to_string(), "draining": false });
            return client
                .format
                .announce(json, || format!("Node {id} has no store, so there is nothing to drain."));
        }
        drained => drained?,
    }

    let bar = output::progress("draining", 0, "{pos}/{len} extents");
    let emptied = async {
        let mut empty_polls = 0;
        loop {
            let status = store.status(client.timeout()).await?;
            let left = match status.nodes.iter().find(|node| node.id == id) {
                Some(node) if node.draining => node.extents,
                // It has come back without its store, which was forgotten once it was empty.
                Some(node) if !node.store && node.extents == 0 => 0,
                _ => {
                    return Err(Error::conflict(format!(
                        "node {id} was removed meanwhile, or its drain was undone"
                    )));
                }
            };
            let total = bar.length().unwrap_or(0).max(left);
            bar.set_length(total);
            bar.set_position(total - left);
            empty_polls = if left == 0 { empty_polls + 1 } else { 0 };
            if empty_polls == EMPTY_POLLS {
                return Result::<_>::Ok(());
            }
            sleep(POLL).await;
        }
    };
    timeout(client.bulk_timeout(), emptied).await.map_err(|_| {
        let left = bar.length().unwrap_or(0) - bar.position();
        Error::timeout(format!("{left} extents are still on node {id}; it goes on draining, so wait again"))
    })??;
    drop(bar);
    let (_, saved) = crate::inspect::once_saved(&store, &client, first.unsaved, |_| true, |_| true).await?;
    saved.map_err(|error| {
        let advice = if error.kind == ErrorKind::Timeout { "; wait again" } else { "" };
        Error { message: format!("node {id} is empty, but {}{advice}", error.message), ..error }
    })?;
    client.format.announce(json, || format!("Node {id} is drained, and can be removed."))
}

pub async fn remove_node(MemberArgs { node, client }: MemberArgs) -> Result<()> {
    let store = client.connect().await?;
    store.url().access().require(Role::Admin)?;
    let status = store.status(client.timeout()).await?;
    let found = find_ids(&status, &node)?;
    if !is_one_dead_node(&status, &found) {
        the_one(&node, &found)?;
    }
    for &id in found.keys() {
        remove(&store, id, &client).await?;
    }
    let ids = Vec::from_iter(found.keys().map(NodeId::to_string));
    let json = json!({ "node": ids[0], "other_ids": ids[1..] });
    client.format.announce(json, || format!("Removed node {}.", output::list(&ids)))
}

async fn remove(store: &Store, id: NodeId, client: &Client) -> Result<()> {
    // The leader takes a node that has said goodbye for gone only after a few seconds of silence.
    let is_leaving = |node: &NodeStatus| node.id == id && node.alive && !node.ready;
    let began = Instant::now();
    let mut nodes = store.status(client.timeout()).await?.nodes;
    while began.elapsed() < client.timeout() && nodes.iter().any(is_leaving) {
        sleep(POLL).await;
        nodes = store.status(client.timeout()).await?.nodes;
    }
    let is_running = nodes.iter().any(|node| node.id == id && node.alive);
    match store.remove_node(id, client.timeout()).await {
        // It ended as a stager, and the catalog keeps nothing of those.
        Err(error) if error.kind == ErrorKind::NotFound && !is_running => Ok(()),
        removed => removed,
    }
}

/// The ids that a name may stand for, each with its address. There is at least one.
fn find_ids(status: &ClusterStatus, name: &str) -> Result<BTreeMap<NodeId, String>> {
    let nodes = status.nodes.iter().map(|node| (node.id, &node.address, node.host == name));
    let voters = status.voters.iter().map(|voter| (voter.id, &voter.address, false));
    let is_at =
        |address: &str| address == name || address.rsplit_once(':').is_some_and(|(host, _)| host == name);
    let found: BTreeMap<_, _> = (nodes.chain(voters))
        .filter(|&(id, address, on_host)| on_host || is_at(address) || id.to_string() == name)
        .map(|(id, address, _)| (id, address.clone()))
        .collect();
    if found.is_empty() {
        return Err(Error::not_found(format!("there is no node {name:?}; `reshard status` lists them")));
    }
    Ok(found)
}

fn the_one(name: &str, found: &BTreeMap<NodeId, String>) -> Result<NodeId> {
    match Vec::from_iter(found.keys())[..] {
        [&id] => Ok(id),
        ref ids => {
            Err(Error::invalid(format!("{name:?} could be any of {}; give the id", output::list(ids))))
        }
    }
}

/// Whether these all had one address, and none runs. A node gets a new id with each new disk.
fn is_one_dead_node(status: &ClusterStatus, found: &BTreeMap<NodeId, String>) -> bool {
    let may_run = |node: &NodeStatus| found.contains_key(&node.id) && node.alive;
    BTreeSet::from_iter(found.values()).len() == 1 && !status.nodes.iter().any(may_run)
}

#[derive(clap::Args)]
pub struct ForceMajorityArgs {
    /// The folder of the surviving voter, which must be stopped
    #[arg(long)]
    dir: PathBuf,
    /// Every other voter, by id or address; each loses its seat, and must be stopped or gone for good
    #[arg(long, value_delimiter = ',', value_name = "VOTER,...")]
    lost: Vec<String>,
    /// Only print where its log ends; of several survivors, force the one with the highest numbers, in their order
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    format: Format,
}

pub fn force_majority(args: ForceMajorityArgs) -> Result<()> {
    if !args.dir.is_dir() {
        return Err(Error::invalid(format!("{:?} is not a voter's folder", args.dir)));
    }
    let dir = args.dir.to_string_lossy();
    if args.dry_run {
        let log = reshard_node::survey(&args.dir)?.log;
        let log =
            log.ok_or_else(|| Error::not_found(format!("{:?} has no Raft log that can be read", args.dir)))?;
        if log.is_newly_forced {
            return Err(Error::conflict(format!(
                "{:?} was forced already and hasn't led since, so its log can't be ranked. If the other voters have gone \
                 on since that force, choose among them. If not, start this one",
                args.dir
            )));
        }
        let (term, entry) = log.end.unwrap_or_default();
        let committed = log.certain.saturating_sub(1);
        let json = json!({ "dir": dir, "term": term, "entry": entry, "committed": committed });
        return args.format.print(json, || format!("term {term} entry {entry} committed {committed}"));
    }
    reshard_node::force_majority(&args.dir, &args.lost)?;
    // Its numbers aren't settled until it has started, and has heard what the stores have seen.
    args.format.announce(json!({ "dir": dir }), || {
        "This voter is now the only one. Start it, then add other voters. `reshard status` then says above which number \
         its models go on, and whether any commit is parked. The archives are stopped, until you give `reshard configure` \
         each model's --archive again."
            .into()
    })
}
