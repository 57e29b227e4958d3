//! `reshard export`: streams a held version into safetensors files.

use std::{
    cmp::Reverse,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytesize::ByteSize;
use reshard_base::{Error, Result};
use reshard_client::{Held, Layout, Selector};
use serde_json::json;

use super::{
    extras::{Extras, file_in},
    header::{Entry, Header},
    meta::Kept,
    replace::{Replacement, check_has_no_weights},
    stacks::{self, Stacks},
    target,
    volume::{Named, Staged, Volume},
    weights::Weights,
};
use crate::{
    client::{Client, parse_selector},
    files::{self, Draft},
    output, runtime,
};

const DEFAULT_SHARD_SIZE: ByteSize = ByteSize::gb(5);

#[derive(clap::Args)]
pub struct ExportArgs {
    /// The model to export
    model: String,
    /// A path or s3://BUCKET/PREFIX. A name that ends in .safetensors gets one file, and any other a folder with an index
    #[arg(value_parser = Named::parser(&["s3://"]))]
    path: Named,
    /// A version's number or a pin's name [default: the latest]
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
    /// Leave stacked experts in FP8, for an engine that will take the model's versions. transformers may misread those
    #[arg(long)]
    as_stored: bool,
    #[command(flatten)]
    client: Client,
}

pub async fn export(args: ExportArgs) -> Result<()> {
    if args.no_weights {
        return export_small_files(args).await;
    }
    let (volume, path) = &args.path.open_to_write().await?;
    let one_file = target::is_one_file(volume, path)?;
    volume.check_answered()?;
    if one_file && args.shard_size.is_some() {
        return Err(Error::invalid(format!("--shard-size needs a folder, and {path:?} names one file")));
    }
    let store = args.client.connect().await?;
    let selector = args.version.clone().unwrap_or(Selector::Latest);
    let held =
        store.hold_for(&args.model, selector, reshard_client::Tenure::Hour, args.client.timeout()).await?;
    let (version, held) = (held.version().number, Arc::new(held));
    let written = write(held, &args, (volume, path), one_file).await;
    // The catalog must hear of the release before the process ends, or the hold lasts until its lease does.
    store.close(args.client.timeout()).await;

    let (headers, files) = written?;
    let tensors: usize = headers.iter().map(|header| header.entries.len()).sum();
    let bytes: u64 = headers.iter().map(Header::data_bytes).sum();
    let files: Vec<_> = files.iter().map(|file| file.to_string_lossy().into_owned()).collect();
    let json = json!({ "model": args.model, "version": version, "tensors": tensors, "bytes": bytes, "files": files });
    args.client.format.announce(json, || {
        let size = output::size(bytes);
        format!("Exported {tensors} tensors ({size}) of version {version} of {:?} to {path:?}.", args.model)
    })
}

/// Returns the headers of the files of weights, and the paths of all files.
async fn write(
    held: Arc<Held>,
    args: &ExportArgs,
    (volume, path): (&Volume, &Path),
    one_file: bool,
) -> Result<(Vec<Header>, Vec<PathBuf>)> {
    let timeout = args.client.bulk_timeout();
    if one_file && !args.as_stored {
        Stacks::check_one_file(held.layout())?;
    }
    let mut extras = if one_file { Extras::default() } else { Extras::in_version(&held, timeout).await? };
    let stacks =
        if args.as_stored { Stacks::default() } else { Stacks::make_plain(&mut extras, held.layout())? };

    // PEFT reads no index, so an adapter is one file whatever its size.
    let shard_bytes = args.shard_size.unwrap_or(DEFAULT_SHARD_SIZE).as_u64();
    let file_bytes = (!one_file && !extras.are_an_adapters()).then_some(shard_bytes);
    let headers = lay_out(held.layout(), &stacks, held.version().meta.as_deref(), file_bytes);
    let bar = output::progress("exporting", headers.iter().map(Header::data_bytes).sum(), output::IN_BYTES);
    let weights = Weights { held, stacks: Arc::new(stacks), timeout, bar };
    let files = if one_file {
        to_file(&weights, volume, path, &headers[0]).await?
    } else {
        to_folder(&weights, volume, path, &headers, extras, args.replace_config).await?
    };
    Ok((headers, files))
}

/// A replica may start before its trainer, so this waits for the model's first version, or for the pin.
async fn export_small_files(ExportArgs { model, path, version, client, .. }: ExportArgs) -> Result<()> {
    let (volume, path) = path.open_to_write().await?;
    if target::is_one_file(&volume, &path)? {
        return Err(Error::invalid(format!(
            "--no-weights needs a folder without weights, and {path:?} names a file"
        )));
    }
    check_has_no_weights(&volume, &path)?;
    volume.check_answered()?;
    let selector = match version {
        None => Selector::After(0),
        Some(Selector::Pin(pin)) => Selector::Changed(pin, 0),
        Some(number) => number,
    };
    let store = client.connect().await?;
    let held = store.hold_for(&model, selector, reshard_client::Tenure::Lease, client.bulk_timeout()).await?;
    let (version, extras) = (held.version().number, Extras::in_version(&held, client.bulk_timeout()).await);
    drop(held);
    store.close(client.timeout()).await;
    let mut extras = extras?;
    extras.remove(stacks::FILE);
    if extras.names().next().is_none() {
        return Err(Error::not_found(format!(
            "version {version} of model {model:?} has no small files; give them to its Publisher as files="
        )));
    }
    let replacement = Replacement::plan(&volume, &path, 0, extras, false)?;
    volume.prepare(&path)?;
    let files = replacement.commit(Vec::new(), &[], client.bulk_timeout()).await?;
    let files = Vec::from_iter(files.iter().map(|file| file.to_string_lossy()));
    let json = json!({ "model": model, "version": version, "tensors": 0, "bytes": 0, "files": files });
    client.format.announce(json, || {
        format!("Exported {} files of version {version} of {model:?} to {path:?}.", files.len())
    })
}

/// Deals the tensors out to files of `file_bytes`, or to one. An alias becomes a tensor of its own.
fn lay_out(layout: &Layout, stacks: &Stacks, meta: Option<&str>, file_bytes: Option<u64>) -> Vec<Header> {
    let mut tensors: Vec<_> = layout.tensors().filter(|tensor| file_in(tensor.name).is_none()).collect();
    let mut kept = Kept::in_meta(meta, tensors.len());
    if file_bytes.is_none()
        && let dropped @ [_, ..] = &kept.join()[..]
    {
        tracing::warn!(
            "one file can't have the metadata {dropped:?} of each imported file; a folder keeps it"
        );
    }
    tensors.sort_by_key(|tensor| tensor.name);
    let mut tensors: Vec<_> = kept.homes().iter().copied().zip(tensors).collect();
    // With the widest elements first, every tensor is aligned.
    tensors.sort_by_key(|(home, tensor)| (*home, Reverse(tensor.dtype.size())));
    let empty = |home| Header { metadata: kept.of(home), entries: Vec::new() };
    let mut last_home = tensors.first().map_or(0, |(home, _)| *home);
    let (mut headers, mut header) = (Vec::new(), empty(last_home));
    for (home, tensor) in tensors {
        let Some(dtype) = stacks.exported(tensor.name, tensor.dtype) else { continue };
        let shape = tensor.shape.to_vec();
        let bytes = shape.iter().fold(dtype.size() as u64, |bytes, &length| bytes.saturating_mul(length));
        let is_full = file_bytes.is_some_and(|most| header.data_bytes() + bytes > most);
        if home != last_home || (is_full && !header.entries.is_empty()) {
            headers.push(std::mem::replace(&mut header, empty(home)));
        }
        last_home = home;
        let start = header.data_bytes();
        header.entries.push(Entry {
            name: tensor.name.to_owned(),
            dtype,
            shape,
            range: start..start + bytes,
        });
    }
    headers.push(header);
    headers
}

async fn to_file(weights: &Weights, volume: &Volume, path: &Path, header: &Header) -> Result<Vec<PathBuf>> {
    if let Volume::Local = volume {
        Draft::remove_abandoned(files::parent(path));
    }
    let drafts = weights.stage(volume, &[(path, header)]).await?;
    drafts.iter().try_for_each(Staged::sync)?;
    runtime::last_chance_to_stop().await;
    volume.place_and_sync(drafts)?;
    Ok(vec![path.to_owned()])
}

async fn to_folder(
    weights: &Weights,
    volume: &Volume,
    folder: &Path,
    headers: &[Header],
    extras: Extras,
    may_replace_config: bool,
) -> Result<Vec<PathBuf>> {
    let replacement = Replacement::plan(volume, folder, headers.len(), extras, may_replace_config)?;
    volume.prepare(folder)?;
    reshard_net::raise_file_limit();
    let paths = replacement.paths();
    let drafts =
        weights.stage(volume, &Vec::from_iter(paths.iter().map(PathBuf::as_path).zip(headers))).await?;
    replacement.commit(drafts, headers, weights.timeout).await
}
