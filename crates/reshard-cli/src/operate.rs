//! The admin's commands: credentials, and taking nodes out of service.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    time::Duration,
};

use reshard_base::{Error, NodeId, Result};
use reshard_client::{NodeStatus, Store};
use reshard_net::Role;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use crate::{client::Client, files, output};

const POLL: Duration = Duration::from_millis(200);
/// How many polls in a row must find a store empty. An extent that was on its way shows only with its receipt.
const EMPTY_POLLS: u32 = 5;

#[derive(clap::Subcommand)]
pub enum CredentialCommand {
    /// Make a URL with a new credential, which can be revoked alone
    Issue {
        /// reader, writer, stager, node or admin
        role: Role,
        /// Write the URL to this file, which only you can read, rather than printing it
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
        #[command(flatten)]
        client: Client,
    },
    /// Print a token that opens only the status page and metrics, until this URL's credential is revoked
    Token {
        #[command(flatten)]
        client: Client,
    },
    /// Refuse a credential from now on, on open connections too
    Revoke {
        /// The id that `issue` gave, or a file with the URL
        #[arg(value_name = "ID|FILE")]
        credential: String,
        #[command(flatten)]
        client: Client,
    },
}

pub async fn credential(command: CredentialCommand) -> Result<()> {
    match command {
        CredentialCommand::Issue { role, out, client } => issue(role, out.as_deref(), &client).await,
        CredentialCommand::Token { client } => {
            let token = client.connect().await?.url().status_token();
            client.format.print(json!({ "token": token }), || token)
        }
        CredentialCommand::Revoke { credential, client } => revoke(&credential, &client).await,
    }
}

async fn issue(role: Role, out: Option<&Path>, client: &Client) -> Result<()> {
    let url = client.connect().await?.url().issue(role)?;
    let id = format!("{:016x}", url.credential_id());
    let mut json = json!({ "id": id, "role": role.to_string() });
    if let Some(path) = out {
        files::write_url(path, &url)?;
        json["url_file"] = json!(path.to_string_lossy());
        client.format.print(json, || format!("Wrote {role} credential {id} to {path:?}."))
    } else {
        json["url"] = json!(url.reveal());
        // Standard output has the URL alone, for a shell to capture.
        output::complain(format_args!("Issued {role} credential {id}."));
        client.format.print(json, || url.reveal())
    }
}

async fn revoke(credential: &str, client: &Client) -> Result<()> {
    let store = client.connect().await?;
    let id = if Path::new(credential).exists() {
        let url = files::read_url(Path::new(credential))?;
        if url.cluster_id() != store.url().cluster_id() {
            return Err(Error::invalid(format!("{credential:?} has another cluster's URL")));
        }
        url.credential_id()
    } else {
        // The cluster can't tell a mistyped id from a real one, so at least the length must be right.
        let id = u64::from_str_radix(credential, 16).ok().filter(|_| credential.len() == 16);
        id.ok_or_else(|| {
            Error::invalid(format!("{credential:?} is neither a file nor 16 hexadecimal digits"))
        })?
    };
    if id == store.url().credential_id() {
        return Err(Error::invalid("that is your own credential, and revoking it would lock you out"));
    }
    store.revoke(id, client.timeout()).await?;
    client.format.print(json!({ "id": format!("{id:016x}") }), || format!("Revoked credential {id:016x}."))
}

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
    let id = find_node(&store, &node, &client).await?;
    let json = json!({ "node": id.to_string(), "draining": !undo });
    if undo {
        store.undrain(id, client.timeout()).await?;
        return client.format.print(json, || format!("Node {id} takes extents again."));
    }
    store.drain(id, client.timeout()).await?;

    let bar = output::progress("draining", 0, "{pos}/{len} extents");
    let emptied = async {
        let mut empty_polls = 0;
        loop {
            let status = store.status(client.timeout()).await?;
            let left = status.nodes.iter().find(|node| node.id == id).map_or(0, |node| node.extents);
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
    client.format.print(json, || format!("Node {id} is drained, and can be removed."))
}

pub async fn remove_node(MemberArgs { node, client }: MemberArgs) -> Result<()> {
    let store = client.connect().await?;
    let id = find_node(&store, &node, &client).await?;
    // The leader takes a node that has said goodbye for gone only after a few seconds of silence.
    let is_leaving = |node: &NodeStatus| node.id == id && node.alive && !node.ready;
    let began = Instant::now();
    while began.elapsed() < client.timeout()
        && store.status(client.timeout()).await?.nodes.iter().any(is_leaving)
    {
        sleep(POLL).await;
    }
    store.remove_node(id, client.timeout()).await?;
    client.format.print(json!({ "node": id.to_string() }), || format!("Removed node {id}."))
}

async fn find_node(store: &Store, name: &str, client: &Client) -> Result<NodeId> {
    let status = store.status(client.timeout()).await?;
    let nodes = status.nodes.iter().map(|node| (node.id, &node.address, node.host == name));
    let voters = status.voters.iter().map(|voter| (voter.id, &voter.address, false));
    let matches: BTreeSet<NodeId> = (nodes.chain(voters))
        .filter(|&(id, address, on_host)| on_host || address == name || id.to_string() == name)
        .map(|(id, ..)| id)
        .collect();
    match matches.first() {
        None => Err(Error::not_found(format!("there is no node {name:?}; `reshard status` lists them"))),
        Some(&id) if matches.len() == 1 => Ok(id),
        Some(_) => {
            Err(Error::invalid(format!("{name:?} could be any of {}; give the id", output::list(matches))))
        }
    }
}
