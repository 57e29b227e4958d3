//! `reshard archive restore`. The command reads the bucket with its caller's credentials, and never with the stores'.

use std::sync::Arc;

use futures::FutureExt;
use reshard_archive::{Archive, Choice, Contents, Entry, Restore};
use reshard_base::{Context, Error, Result, random_u64};
use reshard_client::{ExtentSource, PublishOptions, Selector};
use reshard_hf::preflight;
use reshard_wire::{
    ArchiveSettings, ArchiveStatus,
    message::{ArchiveDescent, ArchiveOrigin},
};
use serde_json::json;

use crate::{client::Client, output, runtime};

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// The model
    model: String,
    /// The archive
    #[arg(value_name = "s3://BUCKET/PREFIX")]
    archive: String,
    /// The archived version's number, or step:N [default: the newest]
    #[arg(long, value_name = "N", value_parser = parse_choice)]
    version: Option<Choice>,
    /// Its id, as `reshard archive ls` shows it, if several versions have that number
    #[arg(long, conflicts_with = "version")]
    id: Option<String>,
    /// Publish it as a version of this other model
    #[arg(long = "as", value_name = "MODEL")]
    target: Option<String>,
    /// Pin the version under this name, in the same commit
    #[arg(long, value_name = "NAME")]
    pin: Option<String>,
    #[command(flatten)]
    client: Client,
}

fn parse_choice(text: &str) -> Result<Choice> {
    match text.parse()? {
        Selector::Number(number) => Ok(Choice::Number(number)),
        Selector::Step(step) => Ok(Choice::Step(step)),
        _ => Err(Error::invalid("expected a version's number, or a step such as step:60")),
    }
}

pub async fn restore(
    RestoreArgs { model, archive, version, id, target, pin, client }: RestoreArgs,
) -> Result<()> {
    let choice = id.map(Choice::Id).or(version).unwrap_or(Choice::Newest);
    let listing = Archive::open(&archive)?.list(Some(&model)).await?;
    let Restore { entry, descent, .. } = listing.restore(&model, &choice).await?;
    // Another model has series of its own.
    if let Some(target) = target.filter(|target| *target != model) {
        return publish((entry, ArchiveDescent::default()), &target, pin, &client).await.map(drop);
    }
    let (store, url) = (client.connect().await?, ArchiveSettings::parse_url(&archive)?);
    let archives_there = |it: &ArchiveStatus| it.model == model && it.settings.url == url && !it.is_stopped;
    let mut descent = ArchiveDescent { keeps_job: true, ..descent };
    // The catalog takes a model's first version for the one that its origin names, which supersedes nothing. A rollback is a
    // new version, so it gets an origin of its own, as if it came from a series that has been deleted.
    if !descent.was_newest
        && store.latest(&model, client.timeout()).await?.is_none()
        && store.status(client.timeout()).await?.archives.iter().any(archives_there)
    {
        let origin = ArchiveOrigin { series: random_u64(), number: entry.manifest.version };
        (descent.origin, descent.copy_of) = (Some(origin), None);
    }
    publish((entry, descent), &model, pin, &client).await.map(drop)
}

/// Publishes an archived version, and returns its new number.
pub async fn publish(
    (Entry { version: archived, manifest }, descent): (Entry, ArchiveDescent),
    model: &str,
    pin: Option<String>,
    client: &Client,
) -> Result<u64> {
    let Contents { layout, objects } = archived.contents(&manifest).await?;

    let (store, old) = (client.connect().await?, manifest.version);
    store.check_role(reshard_net::Role::Writer)?;
    // Numbers only grow, so the version keeps its own only if the model hasn't passed it.
    let version = (old >= store.next_number(model, client.timeout()).await?).then_some(old);
    let restored = Some(Box::new(descent));
    let options =
        PublishOptions { version, meta: manifest.meta, step: manifest.step, pin, move_pin: false, restored };
    preflight::check_cluster(&store, model, layout.bytes(), &options, client.timeout()).await?;

    let source: ExtentSource = Arc::new(move |index| {
        let (archived, object) = (archived.clone(), objects[index as usize]);
        runtime::spawn(async move { archived.extent(object).await }).boxed()
    });
    let bar = output::progress("restoring", layout.bytes(), output::IN_BYTES);
    let progress = |bytes| bar.inc(bytes);
    let version = store
        .publish_extents((model, &manifest.run), (&layout, source), options, progress, client.bulk_timeout())
        .await;
    bar.finish_and_clear();
    // If the version is saved, a signal must not make anybody restore it again.
    version.is_ok().then(runtime::finish_despite_signals);
    store.close(client.timeout()).await;
    let version = version.context(|| format!("cannot restore version {old}"))?;

    let json = json!({
        "model": model, "version": version, "archived_version": old, "step": manifest.step, "bytes": layout.bytes(),
    });
    client.format.announce(json, || {
        format!(
            "Restored archived version {old} ({}) as version {version} of {model:?}.",
            output::size(layout.bytes())
        )
    })?;
    Ok(version)
}
