//! `reshard import`: publishes a checkpoint as one version.

use std::{path::PathBuf, sync::Arc};

use futures::future::try_join_all;
use reshard_base::{Context, Result};
use reshard_client::{PublishOptions, Sources, Store, WriterOptions};
use serde_json::json;

use super::{
    checkpoint::Checkpoint,
    extras::Extras,
    meta::{self, Meta},
    preflight,
    share::{Share, share_out},
};
use crate::{client::Client, output, runtime};

#[derive(clap::Args)]
pub struct ImportArgs {
    /// The model that gets a new version
    model: String,
    /// A safetensors file, an index, or a folder of them
    path: PathBuf,
    /// The version's number, higher than any before [default: the next]
    #[arg(long, value_name = "N")]
    version: Option<u64>,
    /// Pin the version under this name, in the same commit
    #[arg(long, value_name = "NAME")]
    pin: Option<String>,
    /// A JSON object to keep with the version
    #[arg(long, value_name = "JSON", value_parser = meta::parse)]
    meta: Option<Meta>,
    #[command(flatten)]
    client: Client,
}

pub async fn import(args: ImportArgs) -> Result<()> {
    let checkpoint = Arc::new(Checkpoint::open(&args.path)?);
    let meta = meta::for_import(args.meta.unwrap_or_default(), &checkpoint.metadata(), checkpoint.homes());
    let options = PublishOptions { version: args.version, meta, pin: args.pin, ..Default::default() };
    let sizes: Vec<u64> = checkpoint.tensors().map(|(_, entry)| entry.bytes()).collect();
    let (tensors, bytes) = (sizes.len(), sizes.iter().sum());
    let places = share_out(&sizes);
    let largest_share = places.iter().map(|places| sizes[places.clone()].iter().sum()).max().unwrap_or(0);

    let (store, timeout) = (args.client.connect_to_publish().await?, args.client.timeout());
    let check_cluster = || preflight::check_cluster(&store, &args.model, bytes, &options, timeout);
    let bar = output::progress("reading", bytes, output::IN_BYTES);
    let version = async {
        preflight::check_memory(bytes, largest_share)?;
        check_cluster().await?;
        let read = |places| runtime::spawn(Share::read(checkpoint.clone(), places, bar.clone()));
        let shares = try_join_all(places.into_iter().map(read)).await?;
        checkpoint.check_unchanged(shares.iter().flat_map(Share::arrays))?;
        // Reading may have taken minutes, in which a running trainer went on taking numbers.
        check_cluster().await?;
        bar.set_message("saving");
        publish(&store, &args.model, (shares, &checkpoint.extras), &options, &args.client).await
    };
    let version = version.await.context(|| format!("cannot import {:?}", args.path));
    bar.finish_and_clear();
    let version = version?;

    let files: Vec<&str> = checkpoint.extras.names().collect();
    let mut json = json!({ "model": args.model, "version": version, "tensors": tensors, "bytes": bytes });
    if !files.is_empty() {
        json["files"] = json!(files);
    }
    let and_files = if files.is_empty() { String::new() } else { format!(" It has the files {files:?}.") };
    args.client.format.announce(json, || {
        format!(
            "Imported {tensors} tensors ({}) as version {version} of {:?}.{and_files}",
            output::size(bytes),
            args.model
        )
    })
}

/// Publishes each share as a rank. The first also has the small files. The model's trainer goes on until the commit.
async fn publish(
    store: &Store,
    model: &str,
    (shares, extras): (Vec<Share>, &Extras),
    options: &PublishOptions,
    client: &Client,
) -> Result<u64> {
    let extras_of = |rank: u32| extras.tensors().filter(move |_| rank == 0);
    let group = WriterOptions {
        world_size: shares.len() as u32,
        launch: Some(store.launch()),
        ..WriterOptions::default()
    };
    let open = |(rank, share): (u32, &Share)| {
        let shards = share.shards.iter().cloned().chain(extras_of(rank).map(|(shard, _)| shard)).collect();
        let options = WriterOptions { rank, ..group.clone() };
        store.standby_writer(model, shards, options, client.timeout())
    };
    let mut writers = try_join_all((0..).zip(&shares).map(open)).await?;
    let saving = async {
        let mut commits = Vec::new();
        // The ranks take turns, since each share is freed once its writer has a copy.
        for ((rank, share), writer) in (0..).zip(shares).zip(&mut writers) {
            let arrays = share.arrays().chain(extras_of(rank).map(|(_, array)| array)).collect::<Vec<_>>();
            // The group has a launch of its own, and publishes only this once.
            writer.vouch();
            commits.push(
                writer.publish(&Sources::contiguous(arrays), options.clone(), client.bulk_timeout()).await?,
            );
        }
        try_join_all(commits.iter().map(|commit| commit.wait(client.bulk_timeout()))).await
    };
    let versions = match saving.await {
        Ok(versions) => versions,
        Err(error) => return Err(preflight::explain(store, model, &group.run, error).await),
    };
    // The version is saved, so neither a signal nor a failure may now make anybody import it again.
    runtime::finish_despite_signals();
    if let Err(error) = try_join_all(writers.into_iter().map(|writer| writer.close(client.timeout()))).await {
        tracing::warn!("cannot close the writer: {error}");
    }
    Ok(versions[0])
}
