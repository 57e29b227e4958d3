//! `reshard archive`: versions in object storage.

mod ls;
mod restore;

use reshard_base::Result;
use reshard_client::{ArchiveOptions, Selector};
use reshard_wire::ArchiveStatus;
use serde_json::json;

pub use self::restore::publish;
use crate::{
    client::{Client, VersionArg},
    manage, output,
};

#[derive(clap::Subcommand)]
pub enum ArchiveCommand {
    /// List the versions in an archive; it needs no cluster
    Ls(ls::LsArgs),
    /// Archive a version now, read back what it rests on, and wait until that is done
    #[command(mut_arg("version", |arg| arg.help("A version's number, a pin's name or step:N [default: the latest]")))]
    Push(VersionArgs),
    /// Wait until a version is archived
    #[command(mut_arg("version", |arg| arg.help("A version's number, a pin's name or step:N [default: all that are due]")))]
    Wait(VersionArgs),
    /// Publish an archived version, bit for bit
    Restore(restore::RestoreArgs),
}

#[derive(clap::Args)]
pub struct VersionArgs {
    /// The model
    model: String,
    #[command(flatten)]
    version: VersionArg,
    #[command(flatten)]
    client: Client,
}

pub async fn archive(command: ArchiveCommand) -> Result<()> {
    match command {
        ArchiveCommand::Ls(args) => ls::ls(args).await,
        ArchiveCommand::Push(args) => push(args).await,
        ArchiveCommand::Wait(args) => wait(args).await,
        ArchiveCommand::Restore(args) => restore::restore(args).await,
    }
}

async fn push(VersionArgs { model, version, client }: VersionArgs) -> Result<()> {
    let selector = version.selector().unwrap_or(Selector::Latest);
    let version = client.connect().await?.archive(&model, selector, client.bulk_timeout()).await?;
    let json = json!({ "model": model, "version": version });
    client.format.announce(json, || format!("Version {version} of {model:?} is archived."))
}

async fn wait(VersionArgs { model, version, client }: VersionArgs) -> Result<()> {
    let store = client.connect().await?;
    let version = match version.selector() {
        Some(selector) => Some(manage::number(&store, &model, selector, &client).await?),
        None => None,
    };
    let status = store.wait_archived(&model, version, client.bulk_timeout()).await?;
    client.format.announce(&status, || describe(&status))
}

/// The options of `reshard configure`.
#[derive(clap::Args)]
pub struct ArchiveFlags {
    /// Have the stores upload pinned versions here, with the credentials in their environment
    #[arg(long, value_name = "s3://BUCKET/PREFIX")]
    archive: Option<String>,
    /// Archive one in N saved versions too; 0 ends that
    #[arg(long, value_name = "N")]
    archive_every: Option<u32>,
    /// Archive nothing more; what is in the bucket stays
    #[arg(long, conflicts_with_all = ["archive", "archive_every"])]
    no_archive: bool,
    /// After a force, mark the archived versions that only the lost voters had as removed
    #[arg(long, requires = "archive")]
    overrule_lost: bool,
}

impl From<ArchiveFlags> for ArchiveOptions {
    fn from(flags: ArchiveFlags) -> Self {
        let ArchiveFlags { archive, archive_every, no_archive, overrule_lost } = flags;
        Self { url: archive, every: archive_every, stop: no_archive, overrule_lost }
    }
}

/// What a model's archive has, and how far it trails.
pub fn describe(status: &ArchiveStatus) -> String {
    let ArchiveStatus { model, settings, archived_count, skipped_count, waiting, .. } = status;
    let mut text = format!("{model:?} in {}: ", settings.url);
    text += &status.newest.map_or("no version yet".into(), |newest| {
        format!("up to version {newest}, {archived_count} in all ({})", output::size(status.uploaded_bytes))
    });
    if let Some(oldest) = waiting.first() {
        text += &format!(
            "; {} waiting from version {oldest} on, for {} s",
            waiting.len(),
            status.waited_ms / 1000
        );
    }
    if let Some(last) = status.skipped.last() {
        text += &format!("; {skipped_count} skipped, last version {} since {}", last.version, last.reason);
    }
    text + &status.trouble.as_ref().map(|trouble| format!("; FAILING: {trouble}")).unwrap_or_default()
}
