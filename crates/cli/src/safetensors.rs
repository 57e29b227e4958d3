//! `reshard import` and `reshard export`.

use std::{
    path::PathBuf,
    sync::{Arc, OnceLock},
};

use bytesize::ByteSize;
use clap::builder::{PathBufValueParser, TypedValueParser};
use indicatif::ProgressBar;
use reshard_base::Result;
use reshard_client::Selector;
use reshard_hf::{Caller, Export, ExportOptions, Exported, Import, ImportOptions, Imported, Meta, Progress};
use serde_json::json;

use crate::{
    client::{Client, parse_selector},
    output, paths, runtime,
};

#[derive(clap::Args)]
pub struct ImportArgs {
    /// The model that gets a new version
    model: String,
    /// A safetensors file, an index, or a folder of them: a path, s3://BUCKET/PREFIX or hf://ORG/REPO[@REVISION][/FOLDER]
    #[arg(value_parser = Place::parser(&["s3://", "hf://"]))]
    path: Place,
    /// The version's number, higher than any before [default: the next]
    #[arg(long, value_name = "N")]
    version: Option<u64>,
    /// Pin the version under this name, in the same commit
    #[arg(long, value_name = "NAME")]
    pin: Option<String>,
    /// A JSON object to keep with the version
    #[arg(long, value_name = "JSON", value_parser = reshard_hf::parse_meta)]
    meta: Option<Meta>,
    /// Take the shards even if their times are those of a save or an upload that has stopped half way
    #[arg(long)]
    ignore_times: bool,
    #[command(flatten)]
    client: Client,
}

#[derive(clap::Args)]
pub struct ExportArgs {
    /// The model to export
    model: String,
    /// A path or s3://BUCKET/PREFIX. A name that ends in .safetensors gets one file, and any other a folder with an index
    #[arg(value_parser = Place::parser(&["s3://"]))]
    path: Place,
    /// A version's number, a pin's name or step:N [default: the latest]
    #[arg(long, value_name = "N", value_parser = parse_selector)]
    version: Option<Selector>,
    /// The most tensor bytes in one of a folder's files, unless one tensor is larger [default: 5GB]
    #[arg(long, value_name = "SIZE")]
    shard_size: Option<ByteSize>,
    /// Write only the small files, such as the config and the tokenizer, for an engine that will follow the model
    #[arg(long, conflicts_with = "shard_size")]
    no_weights: bool,
    /// Replace a checkpoint that has another config; nothing may be loading the folder meanwhile
    #[arg(long)]
    replace_config: bool,
    /// Replace weights and small files that no export's receipt names, such as your own checkpoint
    #[arg(long)]
    overwrite: bool,
    /// Leave all weights in FP8, for an engine that will take the model's versions. Other loaders may misread those
    #[arg(long)]
    as_stored: bool,
    #[command(flatten)]
    client: Client,
}

/// A path or a URL, as the user gave it.
#[derive(Clone)]
struct Place(PathBuf);

impl Place {
    /// Takes a local path, or a URL that starts with one of `schemes`.
    fn parser(schemes: &'static [&str]) -> impl TypedValueParser<Value = Self> {
        PathBufValueParser::new().try_map(move |path| {
            if path.to_str().is_some_and(|text| schemes.iter().any(|scheme| text.starts_with(scheme))) {
                return Ok(Self(path));
            }
            let also =
                |refusal| format!("{refusal}. It also takes a URL that starts with {}", schemes.join(" or "));
            paths::local(path).map(Self).map_err(also)
        })
    }
}

pub async fn import(
    ImportArgs { model, path, version, pin, meta, ignore_times, client }: ImportArgs,
) -> Result<()> {
    let options = ImportOptions { version, pin, meta: meta.unwrap_or_default(), ignore_times };
    let import = Import::open(&path.0, options, caller(&client, "importing")).await?;
    let store = client.connect_to_publish().await?;
    let imported = import.publish(&store, &model).await;
    store.close(client.timeout()).await;

    let Imported { version, tensors, bytes, files, commit } = imported?;
    let mut json = json!({ "model": model, "version": version, "tensors": tensors, "bytes": bytes });
    if !files.is_empty() {
        json["files"] = json!(files);
    }
    if let Some(commit) = &commit {
        json["commit"] = json!(commit);
    }
    let of_commit = commit.map(|commit| format!(" of commit {commit}")).unwrap_or_default();
    let and_files = if files.is_empty() { String::new() } else { format!(" It has the files {files:?}.") };
    client.format.announce(json, || {
        let size = output::size(bytes);
        format!(
            "Imported {tensors} tensors ({size}){of_commit} as version {version} of {model:?}.{and_files}"
        )
    })
}

pub async fn export(args: ExportArgs) -> Result<()> {
    let ExportArgs {
        model,
        path,
        version,
        shard_size,
        no_weights,
        replace_config,
        overwrite,
        as_stored,
        client,
    } = args;
    let shard_bytes = shard_size.map(|size| size.as_u64());
    let options = ExportOptions { shard_bytes, no_weights, replace_config, overwrite, as_stored };
    let export = Export::open(&path.0, options, caller(&client, "exporting")).await?;
    let (store, path) = (client.connect().await?, export.path().to_owned());
    let held = export.hold(&store, &model, version).await?;
    let exported = export.write(&model, held).await;
    drop(export);
    // The catalog must hear of the release before the process ends, or the hold lasts until its lease does.
    store.close(client.timeout()).await;

    let Exported { version, tensors, bytes, files } = exported?;
    let files = Vec::from_iter(files.iter().map(|file| file.to_string_lossy()));
    let json =
        json!({ "model": model, "version": version, "tensors": tensors, "bytes": bytes, "files": files });
    client.format.announce(json, || {
        let what = match no_weights {
            true => format!("{} files", files.len()),
            false => format!("{tensors} tensors ({})", output::size(bytes)),
        };
        format!("Exported {what} of version {version} of {model:?} to {path:?}.")
    })
}

/// Its bar appears once there are bytes to move, and goes away with the import or the export.
fn caller(client: &Client, step: &'static str) -> Caller {
    let bar = OnceLock::<ProgressBar>::new();
    let progress = Arc::new(move |progress| {
        let bar = bar.get_or_init(|| output::progress(step, 0, output::IN_BYTES));
        match progress {
            Progress::Total(bytes) => bar.set_length(bytes),
            Progress::Moved(bytes) => bar.inc(bytes),
            Progress::Step(step) => bar.set_message(step),
        }
    });
    Caller {
        timeout: client.timeout(),
        bulk_timeout: client.bulk_timeout(),
        stop: runtime::STOP.clone(),
        progress,
    }
}
