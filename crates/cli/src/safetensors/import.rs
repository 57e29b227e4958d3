//! `reshard import`: publishes a checkpoint as one version.

use std::{ops::Range, path::PathBuf, sync::Arc, thread, time::Duration};

use futures::future::try_join_all;
use indicatif::ProgressBar;
use reshard_base::{Context, Result};
use reshard_client::{PublishOptions, Shard, Sources, Store, WriterOptions};
use serde_json::json;

use super::{
    checkpoint::Checkpoint,
    meta::{self, Meta},
    preflight,
};
use crate::{client::Client, output, runtime};

/// A large checkpoint is published by several ranks, so that several cores read and copy it.
const MAX_RANKS: usize = 8;
const MIN_RANK_BYTES: u64 = 64 << 20;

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

/// What all ranks of one import share.
struct Import {
    store: Store,
    checkpoint: Checkpoint,
    model: String,
    group: WriterOptions,
    options: PublishOptions,
    timeout: Duration,
    bar: ProgressBar,
}

pub async fn import(args: ImportArgs) -> Result<()> {
    let checkpoint = Checkpoint::open(&args.path)?;
    let meta = meta::for_import(args.meta.unwrap_or_default(), &checkpoint.metadata());
    let options = PublishOptions { version: args.version, meta, pin: args.pin, ..Default::default() };
    let sizes: Vec<u64> = checkpoint.tensors().map(|(entry, _)| entry.bytes()).collect();
    let (tensors, bytes) = (sizes.len(), sizes.iter().sum());
    let shares = share_out(&sizes, thread::available_parallelism().map_or(1, usize::from).min(MAX_RANKS));

    let (store, timeout) = (args.client.connect_to_publish().await?, args.client.bulk_timeout());
    let cannot_import = || format!("cannot import {:?}", args.path);
    preflight::check(&store, &args.model, &options, bytes, timeout).await.context(cannot_import)?;

    let import = Arc::new(Import {
        store,
        checkpoint,
        model: args.model.clone(),
        group: WriterOptions { world_size: shares.len() as u32, ..WriterOptions::default() },
        options,
        timeout,
        bar: output::progress("reading", bytes, output::IN_BYTES),
    });
    let ranks = (0..).zip(shares).map(|(rank, share)| runtime::spawn(import.clone().publish(rank, share)));
    let versions = try_join_all(ranks).await.context(cannot_import);
    import.bar.finish_and_clear();
    let version = versions?[0];

    let files: Vec<&str> = import.checkpoint.extras.names().collect();
    let mut json = json!({ "model": args.model, "version": version, "tensors": tensors, "bytes": bytes });
    if !files.is_empty() {
        json["files"] = json!(files);
    }
    let and_files = if files.is_empty() { String::new() } else { format!(" It has the files {files:?}.") };
    args.client.format.print(json, || {
        format!(
            "Imported {tensors} tensors ({}) as version {version} of {:?}.{and_files}",
            output::size(bytes),
            args.model
        )
    })
}

impl Import {
    async fn publish(self: Arc<Self>, rank: u32, share: Range<usize>) -> Result<u64> {
        let (mut shards, mut arrays): (Vec<_>, Vec<_>) =
            (self.checkpoint.tensors().take(share.end).skip(share.start))
                .map(|(entry, bytes)| (Shard::whole(&entry.name, entry.dtype, &entry.shape), bytes))
                .unzip();
        let bytes = shards.iter().map(Shard::bytes).sum();
        for (shard, array) in self.checkpoint.extras.tensors().filter(|_| rank == 0) {
            shards.push(shard);
            arrays.push(array);
        }
        let group = WriterOptions { rank, ..self.group.clone() };
        let mut writer = self.store.writer(&self.model, shards, group, self.timeout).await?;
        let commit = writer.publish(&Sources::contiguous(arrays), self.options.clone(), self.timeout).await?;
        self.bar.inc(bytes);
        if Some(self.bar.position()) == self.bar.length() {
            self.bar.set_message("saving");
        }
        let version = commit.wait(self.timeout).await?;
        // The version is saved, and a failure here must not make anybody import it again.
        if let Err(error) = writer.close(self.timeout).await {
            tracing::warn!("cannot close the writer: {error}");
        }
        Ok(version)
    }
}

/// Cuts the tensors into at most `max_ranks` runs of about equal bytes, so that each rank reads in order.
fn share_out(sizes: &[u64], max_ranks: usize) -> Vec<Range<usize>> {
    let target = sizes.iter().sum::<u64>().div_ceil(max_ranks as u64).max(MIN_RANK_BYTES);
    let mut shares = Vec::new();
    let (mut start, mut bytes) = (0, 0);
    for (index, size) in sizes.iter().enumerate() {
        if bytes >= target && shares.len() + 1 < max_ranks {
            shares.push(start..index);
            (start, bytes) = (index, 0);
        }
        bytes += size;
    }
    shares.push(start..sizes.len());
    shares
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_checkpoint_gets_several_ranks() {
        assert_eq!(share_out(&[1000; 5], 8), vec![0..5; 1]);
        assert_eq!(share_out(&[1 << 30; 5], 2), [0..3, 3..5]);
        assert_eq!(share_out(&[1 << 30, 1 << 30, 0], 2), [0..1, 1..3]);
    }
}
