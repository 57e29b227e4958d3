//! `reshard format` and `reshard retire`: how an operator makes a folder a member, and disables one.

use std::{path::PathBuf, time::Duration};

use futures::future::join_all;
use reshard_base::{Context, Error, ErrorKind, Result};
use reshard_client::{ConnectOptions, NodeStatus, Store};
use reshard_net::{Endpoint, Role, Url};
use reshard_node::{FolderId, Formatted, Order, Source};
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use crate::{client::Client, output::Format};

/// How long a cluster has to say who has last copies. A new one has no leader yet. The leader that later hears from a
/// formatted store makes the same check, so nothing depends on the answer.
const ASK_FOR: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct FormatArgs {
    /// Nodes that are waiting; this takes the admin's URL
    #[arg(value_name = "HOST:PORT", required_unless_present = "dir", conflicts_with = "dir")]
    addresses: Vec<String>,
    /// A folder on this machine, whose node is stopped or waiting
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The folder is a backup, of any age; its node catches up from the others
    #[arg(long, conflicts_with = "moved")]
    restored: bool,
    /// The folder was copied after `reshard retire`, to the destination that was named there
    #[arg(long)]
    moved: bool,
    /// Replace a store even if it has the last copies of versions
    #[arg(long)]
    lose_data: bool,
    /// Give an empty folder the seat of this lost voter, which must not be running anywhere
    #[arg(long, value_name = "ID", conflicts_with_all = ["restored", "moved"])]
    voter_id: Option<String>,
    #[command(flatten)]
    client: Client,
}

pub async fn format(args: FormatArgs) -> Result<()> {
    let no_url = || Error::invalid("give the cluster's URL in --url-file or $RESHARD_URL");
    let url = args.client.url().ok_or_else(no_url)??;
    url.access().require(if args.dir.is_some() { Role::Node } else { Role::Admin })?;
    if args.voter_id.is_some() && args.addresses.len() > 1 {
        return Err(Error::invalid("--voter-id is one voter's, so give one address"));
    }
    args.addresses.iter().try_for_each(|it| Url::check_address(it).context(|| format!("node {it:?}")))?;
    let source = match (args.restored, args.moved) {
        (true, _) => Source::Restored,
        (_, true) => Source::Moved,
        _ => Source::New,
    };
    let voter_id = args.voter_id.as_deref().map(str::parse).transpose()?;
    let holders = if args.lose_data || source != Source::New { Vec::new() } else { last_holders(&url).await };
    let order_for = |may_be_replaced: &dyn Fn(&NodeStatus) -> bool| Order {
        source,
        voter_id,
        lose_data: args.lose_data,
        founds: false,
        last_holders: holders.iter().filter(|it| may_be_replaced(it)).map(|holder| holder.id).collect(),
    };

    let mut outcomes = Vec::new();
    if let Some(dir) = &args.dir {
        let order = order_for(&|holder| !(holder.alive && holder.ready));
        outcomes.push((dir.display().to_string(), reshard_node::format(dir, url.cluster_id(), &order)));
    }
    let (endpoint, deadline) = (Endpoint::new(&url)?, Instant::now() + args.client.timeout());
    let at = async |address: &String| {
        let order = order_for(&|holder| holder.address == *address);
        let outcome = format_once_it_listens(&endpoint, address, &order, deadline).await;
        (address.clone(), outcome.context(|| format!("cannot format {address}")))
    };
    outcomes.extend(join_all(args.addresses.iter().map(at)).await);
    report(outcomes, args.client.format)
}

/// The stores that have the only copy that is known of some extent.
async fn last_holders(url: &Url) -> Vec<NodeStatus> {
    let options = ConnectOptions { url: Some(url.reveal()), no_node: true, ..Default::default() };
    let status = timeout(ASK_FOR, async { Store::connect(options, ASK_FOR).await?.status(ASK_FOR).await });
    let nodes = status.await.ok().and_then(Result::ok).map(|status| status.nodes).unwrap_or_default();
    nodes.into_iter().filter(|node| node.last_copies > 0).collect()
}

/// A node that has just been started may not listen yet. An order can be repeated, unless it has completed a move.
async fn format_once_it_listens(
    endpoint: &Endpoint,
    address: &str,
    order: &Order,
    deadline: Instant,
) -> Result<Formatted> {
    loop {
        match reshard_node::format_at(endpoint, address, order).await {
            Err(error) if error.kind == ErrorKind::Unavailable && Instant::now() < deadline => {}
            outcome => return outcome,
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// Prints what was done, and fails with all that wasn't.
fn report(outcomes: Vec<(String, Result<Formatted>)>, format: Format) -> Result<()> {
    let done = Vec::from_iter(outcomes.iter().filter_map(|(place, it)| Some((place, *it.as_ref().ok()?))));
    let entry = |&(place, Formatted { id, has_changed }): &(&String, _)| json!({ "place": place, "node": id.to_string(), "changed": has_changed });
    let line = |&(place, Formatted { id, has_changed }): &(&String, _)| match has_changed {
        true => format!("Formatted {place:?} as node {id}."),
        false => format!("{place:?} is node {id} already."),
    };
    if !done.is_empty() {
        let json = json!({ "nodes": Vec::from_iter(done.iter().map(entry)) });
        format.announce(json, || Vec::from_iter(done.iter().map(line)).join("\n"))?;
    }
    let failures = outcomes.iter().filter_map(|(_, outcome)| outcome.clone().err());
    failures.reduce(|all, next| Error { message: format!("{all}\n{next}"), ..all }).map_or(Ok(()), Err)
}

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("destination").required(true)))]
pub struct RetireArgs {
    /// The folder of a store or a voter, which must be stopped
    #[arg(long)]
    dir: PathBuf,
    /// The existing folder that you will copy it into; no copy elsewhere can take its place
    #[arg(long, group = "destination", value_name = "FOLDER")]
    to: Option<PathBuf>,
    /// The same for a folder on another host, as `reshard folder-id` names it there
    #[arg(long, group = "destination", value_name = "ID")]
    to_id: Option<FolderId>,
    /// Call the move off; the copy must never have run, and never run
    #[arg(long, group = "destination")]
    undo: bool,
    #[command(flatten)]
    format: Format,
}

pub fn retire(RetireArgs { dir, to, to_id, undo, format }: RetireArgs) -> Result<()> {
    let id = match to.as_deref().map(FolderId::of).transpose()?.or(to_id) {
        Some(to) => reshard_node::retire(&dir, to)?,
        None => reshard_node::undo_retirement(&dir)?,
    };
    format.announce(json!({ "dir": dir.to_string_lossy(), "node": id.to_string() }), || match undo {
        true => format!("Node {id} can run in {dir:?} again."),
        false => format!(
            "Node {id} no longer runs in {dir:?}. Copy its files into the destination, and run `reshard format \
             --moved` there."
        ),
    })
}

#[derive(clap::Args)]
pub struct FolderIdArgs {
    /// The folder that a node is to move into
    folder: PathBuf,
    #[command(flatten)]
    format: Format,
}

pub fn folder_id(FolderIdArgs { folder, format }: FolderIdArgs) -> Result<()> {
    let id = FolderId::of(&folder)?.to_string();
    format.print(json!({ "id": id }), || id.clone())
}
