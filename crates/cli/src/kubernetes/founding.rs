//! `reshard kubernetes found`, which may be run any number of times, at once too, and be killed at any point.
//!
//! A new cluster's key lies in the Secret `NAME-founding`, and moves to `NAME-admin` once the cluster answers. Disks are
//! formatted only before that move, and clients get their credentials only after it. So no disk that this command formats
//! can be the successor of one with a version.

use std::{fmt::Display, time::Duration};

use base64::{Engine, prelude::BASE64_STANDARD};
use futures::future::try_join_all;
use reshard_base::{Context, Error, Result};
use reshard_client::{ConnectOptions, Store};
use reshard_net::{Endpoint, Role, Url};
use reshard_node::{Order, Reached};
use serde_json::json;
use tokio::time::sleep;

use super::api::Api;
use crate::{init::check_voters, output};

const FOUNDING: &str = "founding";
const ISSUED: [Role; 4] = [Role::Node, Role::Stager, Role::Writer, Role::Reader];
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const ELECTION_TIME: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct FoundArgs {
    /// What the Secrets' names begin with
    name: String,
    /// The Secrets' namespace
    #[arg(long)]
    namespace: String,
    /// The address of every voter
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT,...")]
    voters: Vec<String>,
    /// The stores to format with them
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,...")]
    stores: Vec<String>,
    /// Use no TLS between hosts; only for a network that you trust
    #[arg(long)]
    plain: bool,
}

pub async fn found(api: &Api, args: &FoundArgs) -> Result<()> {
    check_voters(&args.voters)?;
    let secrets = Secrets { api, name: &args.name, namespace: &args.namespace };
    let mut last_obstacle = String::new();
    loop {
        match try_to_found(&secrets, args).await {
            Err(error) if error.is_transient() => {
                if error.message != last_obstacle {
                    output::complain(format_args!("waiting: {error}"));
                }
                last_obstacle = error.message;
            }
            outcome => return outcome,
        }
        sleep(RETRY_PAUSE).await;
    }
}

async fn try_to_found(secrets: &Secrets<'_>, args: &FoundArgs) -> Result<()> {
    if secrets.are_absent().await? {
        secrets.create(FOUNDING, &Url::create(args.voters.clone(), args.plain)).await?;
    }
    if let Some(key) = secrets.unfounded_key().await? {
        if key.addresses() != args.voters {
            return Err(Error::conflict(format!(
                "the founding was begun with the voters {:?}. Go back to those, or uninstall the chart and delete its \
                 Secrets and volume claims",
                key.addresses()
            )));
        }
        secrets.create(Role::Node, &key.issue(Role::Node)?).await?;
        format_all(secrets, &key, &args.stores).await?;
        let options = ConnectOptions { url: Some(key.reveal()), no_node: true, ..Default::default() };
        Store::connect(options, ELECTION_TIME).await?.status(ELECTION_TIME).await?;
        secrets.create(Role::Admin, &key).await?;
    }
    let Some(admin) = secrets.get(Role::Admin).await? else {
        let name = secrets.name_of(Role::Admin);
        return output::print(&format!("The cluster was founded before. Without {name}, nothing is issued."));
    };
    secrets.delete(FOUNDING).await?;
    for role in ISSUED {
        secrets.create(role, &admin.issue(role)?.with_addresses(args.voters.clone())).await?;
    }
    output::print(&format!("Cluster {} is founded, and has its Secrets.", output::id(admin.cluster_id())))
}

/// Formats no node unless all accept the key, which one with another cluster's folder never does.
async fn format_all(secrets: &Secrets<'_>, key: &Url, stores: &[String]) -> Result<()> {
    let endpoint = Endpoint::new(key)?;
    let reach = async |address| {
        let node = Reached::at(&endpoint, String::as_str(address)).await;
        node.map(|node| (address, node)).context(|| format!("cannot reach {address}"))
    };
    let nodes = try_join_all(key.addresses().iter().chain(stores).map(reach)).await?;
    // This process may have been paused while another finished. Asking now shows that each of these connections leads to
    // a process that began before the founding ended, however late its order arrives.
    if secrets.unfounded_key().await?.is_none_or(|now| now.cluster_id() != key.cluster_id()) {
        return Err(Error::unavailable("another process has founded the cluster"));
    }
    let format = async |(address, node): (&String, Reached)| {
        let order = Order { founds: *address == key.addresses()[0], ..Order::default() };
        node.format(&order).await.context(|| format!("cannot format {address}"))
    };
    try_join_all(nodes.into_iter().map(format)).await.map(drop)
}

/// One cluster's Secrets. Each has one URL, under the key `url`, and is never changed.
struct Secrets<'a> {
    api: &'a Api,
    name: &'a str,
    namespace: &'a str,
}

impl Secrets<'_> {
    async fn are_absent(&self) -> Result<bool> {
        let roles = try_join_all(ISSUED.iter().chain(&[Role::Admin]).map(|role| self.get(role))).await?;
        Ok(roles.iter().all(Option::is_none))
    }

    /// The key, while disks may be formatted. An operator may take the admin's Secret away later, so that is read first.
    async fn unfounded_key(&self) -> Result<Option<Url>> {
        match self.get(Role::Admin).await? {
            Some(_) => Ok(None),
            None => self.get(FOUNDING).await,
        }
    }

    async fn get(&self, kind: impl Display) -> Result<Option<Url>> {
        let name = self.name_of(kind);
        let Some(secret) = self.api.get(&format!("{}/{name}", self.path())).await? else { return Ok(None) };
        let bytes = secret["data"]["url"].as_str().and_then(|text| BASE64_STANDARD.decode(text).ok());
        let url = String::from_utf8_lossy(&bytes.unwrap_or_default()).parse::<Url>();
        url.map(Some).context(|| format!("`url` in the Secret {name}"))
    }

    /// Leaves a Secret that exists as it is.
    async fn create(&self, kind: impl Display, url: &Url) -> Result<()> {
        let labels = json!({ "app.kubernetes.io/name": "reshard", "app.kubernetes.io/instance": self.name });
        let metadata = json!({ "name": self.name_of(kind), "labels": labels });
        self.api
            .create(&self.path(), &json!({ "metadata": metadata, "stringData": { "url": url.reveal() } }))
            .await
    }

    async fn delete(&self, kind: impl Display) -> Result<()> {
        self.api.delete(&format!("{}/{}", self.path(), self.name_of(kind))).await
    }

    fn name_of(&self, kind: impl Display) -> String {
        format!("{}-{kind}", self.name)
    }

    fn path(&self) -> String {
        format!("/api/v1/namespaces/{}/secrets", self.namespace)
    }
}
