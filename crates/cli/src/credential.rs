//! `reshard credential`.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use bytesize::ByteSize;
use reshard_base::{Context, Error, Result, Scope, timing::NODE_DEAD_AFTER};
use reshard_client::Store;
use reshard_net::Role;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::{client::Client, files, output};

const POLL: Duration = Duration::from_millis(250);

#[derive(clap::Subcommand)]
pub enum CredentialCommand {
    /// Make a URL with a new credential, which can be revoked alone
    Issue {
        /// reader, writer, stager, node or admin
        role: Role,
        /// Only for the models that fit one of these patterns, such as 'team-a/*'. `*` stands for any text
        #[arg(long, value_name = "PATTERN,...", value_delimiter = ',')]
        models: Option<Vec<String>>,
        /// Also set the quota of those models, as `reshard quota` does
        #[arg(long, value_name = "SIZE", requires = "models")]
        quota: Option<ByteSize>,
        /// Write the URL to this file, which only you can read, rather than printing it. It must have no credential yet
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
    /// Refuse a credential from now on, on open connections too. It fails unless every node confirms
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
        CredentialCommand::Issue { role, models, quota, out, client } => {
            issue(role, models.map_or(Ok(Scope::ALL), Scope::of)?, quota, out.as_deref(), &client).await
        }
        CredentialCommand::Token { client } => {
            let token = client.connect().await?.url().status_token();
            client.format.print(json!({ "token": token }), || token)
        }
        CredentialCommand::Revoke { credential, client } => revoke(&credential, &client).await,
    }
}

async fn issue(
    role: Role,
    scope: Scope,
    quota: Option<ByteSize>,
    out: Option<&Path>,
    client: &Client,
) -> Result<()> {
    // It may be the cluster's key, or the only record of an id that `revoke` needs.
    if let Some(path) = out.filter(|path| path.is_file() && files::read_url(path).is_ok()) {
        return Err(Error::conflict(format!("{path:?} already has a credential; choose another file")));
    }
    let store = client.connect().await?;
    let url = store.url().issue_for(role, scope.clone())?;
    // A bad path must change no quota, and no credential may appear without its quota.
    let draft = out.map(|path| files::PrivateLine::prepare(path, &url.reveal())).transpose()?;
    if let Some(size) = quota {
        store.set_quota(scope, Some(size.as_u64()), client.timeout()).await?;
    }
    let id = output::id(url.credential_id());
    let mut json = json!({ "id": id, "role": role.to_string(), "models": url.scope().patterns() });
    let limit = if url.scope().is_limited() { format!(" for {}", url.scope()) } else { String::new() };
    if let Some((path, draft)) = out.zip(draft) {
        draft.commit()?;
        json["url_file"] = json!(path.to_string_lossy());
        client.format.announce(json, || format!("Wrote {role} credential {id}{limit} to {path:?}."))
    } else {
        json["url"] = json!(url.reveal());
        // Standard output has the URL alone, for a shell to capture.
        output::complain(format_args!("Issued {role} credential {id}{limit}."));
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
    let id = output::id(id);
    await_nodes(&store, client).await.map_err(|error| {
        Error::unavailable(format!("credential {id} is revoked, and stays so, but {}", error.message))
    })?;
    client.format.announce(json!({ "id": id }), || format!("Revoked credential {id}."))
}

/// Waits until every node refuses what is revoked, or only nodes that are silent don't.
async fn await_nodes(store: &Store, client: &Client) -> Result<()> {
    let began = Instant::now();
    loop {
        let status = store.status(client.timeout()).await.context(|| "the nodes can't be asked")?;
        let behind = Vec::from_iter(status.nodes.iter().filter(|node| node.lacks_revocations));
        if behind.is_empty() {
            return Ok(());
        }
        // A node that has only just started gets the time for a heartbeat.
        let are_silent =
            began.elapsed() > NODE_DEAD_AFTER && behind.iter().all(|it| !it.alive && !it.awaited);
        if are_silent || began.elapsed() >= client.timeout() {
            return Err(Error::unavailable(format!(
                "the nodes at {} haven't confirmed that, and may still serve it; bring them back or remove them, and run \
                 this again",
                output::list(behind.iter().map(|node| &node.address))
            )));
        }
        sleep(POLL).await;
    }
}
