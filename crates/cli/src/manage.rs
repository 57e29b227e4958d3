//! The commands that change models: `rm`, `pin`, `unpin`, `revert`, `release`, `fence` and `configure`.

use reshard_base::Result;
use reshard_client::{ArchiveOptions, Selector, Store};
use reshard_net::Role;
use reshard_wire::Durability;
use serde_json::json;

use crate::{
    client::{Client, VersionArg, parse_selector},
    inspect::find_model,
    output,
};

#[derive(clap::Args)]
#[command(mut_arg("version", |arg| arg.help("The version to delete [default: all of them]")))]
pub struct RmArgs {
    /// The model
    model: String,
    #[command(flatten)]
    version: VersionArg,
    #[command(flatten)]
    client: Client,
}

pub async fn rm(RmArgs { model, version, client }: RmArgs) -> Result<()> {
    let store = client.connect().await?;
    store.check_role(Role::Admin)?;
    let version = match version.selector() {
        Some(selector) => Some(number(&store, &model, selector, &client).await?),
        None => None,
    };
    store.remove(&model, version, client.timeout()).await?;
    client.format.announce(json!({ "model": model, "version": version }), || match version {
        Some(version) => format!("Deleted version {version} of {model:?}."),
        None => format!("Deleted every version of {model:?}."),
    })
}

pub async fn number(store: &Store, model: &str, selector: Selector, client: &Client) -> Result<u64> {
    match selector {
        Selector::Number(number) => Ok(number),
        other => Ok(store.info(model, other, client.timeout()).await?.version.number),
    }
}

#[derive(clap::Args)]
pub struct PinArgs {
    /// The model
    model: String,
    /// A version's number, another of its pins, or step:N
    #[arg(value_parser = parse_selector)]
    version: Selector,
    /// The pin's name, which then works wherever a number does
    name: String,
    /// Take the name from the version that has it, in one step
    #[arg(long = "move")]
    moving: bool,
    #[command(flatten)]
    client: Client,
}

pub async fn pin(PinArgs { model, version, name, moving, client }: PinArgs) -> Result<()> {
    let store = client.connect().await?;
    let version = store.pin_selected(&model, version, &name, moving, client.bulk_timeout()).await?;
    let json = json!({ "model": model, "version": version, "pin": name });
    client.format.announce(json, || format!("Pinned version {version} of {model:?} as {name:?}."))
}

#[derive(clap::Args)]
pub struct UnpinArgs {
    /// The model
    model: String,
    /// The pin's name
    name: String,
    #[command(flatten)]
    client: Client,
}

pub async fn unpin(UnpinArgs { model, name, client }: UnpinArgs) -> Result<()> {
    client.connect().await?.unpin(&model, &name, client.timeout()).await?;
    client
        .format
        .announce(json!({ "model": model, "pin": name }), || format!("Removed pin {name:?} of {model:?}."))
}

#[derive(clap::Args)]
pub struct RevertArgs {
    /// The model
    model: String,
    /// The version to go back to: its number, one of its pins, or step:N
    #[arg(value_parser = parse_selector)]
    version: Selector,
    #[command(flatten)]
    client: Client,
}

pub async fn revert(RevertArgs { model, version, client }: RevertArgs) -> Result<()> {
    let store = client.connect().await?;
    store.check_role(Role::Writer)?;
    let old = number(&store, &model, version, &client).await?;
    let version = store.revert(&model, Selector::Number(old), client.bulk_timeout()).await?;
    let json = json!({ "model": model, "version": version, "reverted_to": old });
    client
        .format
        .announce(json, || format!("Version {version} of {model:?} has the contents of version {old}."))
}

#[derive(clap::Args)]
pub struct ReleaseArgs {
    /// The model
    model: String,
    #[command(flatten)]
    client: Client,
}

pub async fn release(ReleaseArgs { model, client }: ReleaseArgs) -> Result<()> {
    let versions = client.connect().await?.release_silent(&model, client.timeout()).await?;
    client.format.announce(json!({ "model": model, "versions": versions }), || match versions.is_empty() {
        true => format!("No hold on {model:?} is silent."),
        false => {
            format!("Ended the silent holds on these versions of {model:?}: {}.", output::list(&versions))
        }
    })
}

#[derive(clap::Args)]
pub struct FenceArgs {
    /// The model
    model: String,
    #[command(flatten)]
    client: Client,
}

pub async fn fence(FenceArgs { model, client }: FenceArgs) -> Result<()> {
    client.connect().await?.fence(&model, client.timeout()).await?;
    client.format.announce(json!({ "model": model }), || format!("{model:?} has no open writer group now."))
}

#[derive(clap::Args)]
pub struct ConfigureArgs {
    /// The model, which need not have a version yet
    model: String,
    /// Keep the newest N versions, besides pinned and held ones [at first: 4]
    #[arg(long, value_name = "N")]
    retain: Option<u32>,
    /// Where the copies of a new version are when it commits [at first: disk]
    #[arg(long, value_name = "disk|memory")]
    durability: Option<Durability>,
    /// How many stores hold each byte, of the existing versions too [at first: 2]
    #[arg(long, value_name = "2|3")]
    copies: Option<u32>,
    #[command(flatten)]
    archive: crate::archive::ArchiveFlags,
    #[command(flatten)]
    client: Client,
}

pub async fn configure(args: ConfigureArgs) -> Result<()> {
    let ConfigureArgs { model, retain, durability, copies, archive, client } = args;
    let (wishes, archive) = ((retain, durability, copies), ArchiveOptions::from(archive));
    let store = client.connect().await?;
    let only_looks = wishes == (None, None, None) && archive == ArchiveOptions::default();
    let (settings, archive) = match only_looks {
        // Only looking must neither need a writer's credential nor create the model.
        true => find_model(&store, store.models(client.timeout()).await?, &model)
            .map(|it| (it.settings, it.archive))?,
        false => store.configure_with_archive(&model, wishes, archive, client.timeout()).await?,
    };
    let (retain, durability, copies) = (settings.retain, settings.durability, settings.copies.count());
    let mut json = json!({ "model": model, "retain": retain, "durability": durability, "copies": copies });
    archive.iter().for_each(|archive| json["archive"] = json!(archive));
    let archive = archive.map(|archive| format!(", archive {archive}")).unwrap_or_default();
    let text = || format!("{model:?}: retain {retain}, durability {durability}, copies {copies}{archive}");
    if only_looks { client.format.print(json, text) } else { client.format.announce(json, text) }
}
