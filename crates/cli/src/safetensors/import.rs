//! `reshard import`: publishes a checkpoint as one version.

use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use reshard_base::{Context, Result};
use reshard_client::{ExtentSource, PublishOptions, Store, WriterOptions};
use serde_json::json;

use super::{
    checkpoint::Checkpoint,
    meta::{self, Meta},
    preflight, share,
    volume::{Named, Volume},
};
use crate::{client::Client, output, runtime};

#[derive(clap::Args)]
pub struct ImportArgs {
    /// The model that gets a new version
    model: String,
    /// A safetensors file, an index, or a folder of them: a path, s3://BUCKET/PREFIX or hf://ORG/REPO[@REVISION][/FOLDER]
    #[arg(value_parser = Named::parser(&["s3://", "hf://"]))]
    path: Named,
    /// The version's number, higher than any before [default: the next]
    #[arg(long, value_name = "N")]
    version: Option<u64>,
    /// Pin the version under this name, in the same commit
    #[arg(long, value_name = "NAME")]
    pin: Option<String>,
    /// A JSON object to keep with the version
    #[arg(long, value_name = "JSON", value_parser = meta::parse)]
    meta: Option<Meta>,
    /// Take the shards even if their times are those of a save or an upload that has stopped half way
    #[arg(long)]
    ignore_times: bool,
    #[command(flatten)]
    client: Client,
}

pub async fn import(args: ImportArgs) -> Result<()> {
    let (volume, path) = args.path.open().await?;
    let mut checkpoint = Checkpoint::open(&volume, &path)?;
    if !args.ignore_times {
        checkpoint.check_save_has_ended()?;
        checkpoint.minds_uploads = true;
    }
    let meta = meta::for_import(args.meta.unwrap_or_default(), &checkpoint.metadata(), checkpoint.homes());
    let options = PublishOptions { version: args.version, meta, pin: args.pin, ..Default::default() };
    let tensors = checkpoint.tensors().count();
    let bytes = checkpoint.tensors().map(|(_, entry)| entry.bytes()).sum();

    let store = args.client.connect_to_publish().await?;
    let bar = output::progress("importing", bytes, output::IN_BYTES);
    let version = async {
        preflight::check_cluster(&store, &args.model, bytes, &options, args.client.timeout()).await?;
        publish(&store, &args.model, (&volume, &checkpoint), options, &bar, &args.client).await
    };
    let version = version.await.context(|| format!("cannot import {path:?}"));
    bar.finish_and_clear();
    let version = version?;

    let files: Vec<&str> = checkpoint.extras.names().collect();
    let mut json = json!({ "model": args.model, "version": version, "tensors": tensors, "bytes": bytes });
    if !files.is_empty() {
        json["files"] = json!(files);
    }
    let commit = if let Volume::Remote(remote) = &volume { remote.commit() } else { None };
    if let Some(commit) = commit {
        json["commit"] = json!(commit);
    }
    let of_commit = commit.map(|commit| format!(" of commit {commit}")).unwrap_or_default();
    let and_files = if files.is_empty() { String::new() } else { format!(" It has the files {files:?}.") };
    args.client.format.announce(json, || {
        format!(
            "Imported {tensors} tensors ({}){of_commit} as version {version} of {:?}.{and_files}",
            output::size(bytes),
            args.model
        )
    })
}

/// Sends each extent as soon as it is read. The model's trainer goes on until the commit.
async fn publish(
    store: &Store,
    model: &str,
    (volume, checkpoint): (&Volume, &Checkpoint),
    options: PublishOptions,
    bar: &ProgressBar,
    client: &Client,
) -> Result<u64> {
    let (layout, sweeper) = share::lay_out(checkpoint)?;
    let sweeper = Arc::new(sweeper);
    // Nothing commits before the stream has ended, and so before this check has passed.
    let change =
        stream::once(checkpoint.check_unchanged(volume)).filter_map(async |check| check.err().map(Err));
    let extents = sweeper.clone().read(0..layout.extent_count()).chain(change);
    let again: ExtentSource = Arc::new(move |index| {
        let mut one = sweeper.clone().read(index..index + 1).boxed();
        async move { Ok(one.try_next().await?.expect("an extent is never empty").1) }.boxed()
    });
    bar.set_length(layout.bytes());
    let progress = |bytes| {
        bar.inc(bytes);
        if bar.position() == layout.bytes() {
            bar.set_message("saving");
        }
    };
    let run = WriterOptions::default().run;
    let saving = store.publish_stream(
        (model, &run),
        (&layout, extents, again),
        options,
        progress,
        client.bulk_timeout(),
    );
    match saving.await {
        Ok(version) => {
            // The version is saved, so no signal may now make anybody import it again.
            runtime::finish_despite_signals();
            store.close(client.timeout()).await;
            Ok(version)
        }
        Err(error) => {
            let error = preflight::explain(store, model, &run, error).await;
            // The stores free what was sent as soon as the catalog hears of the end.
            store.close(client.timeout()).await;
            Err(error)
        }
    }
}
