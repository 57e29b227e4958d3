//! Streams a held version into safetensors files.

use std::{
    cmp::Reverse,
    path::{Path, PathBuf},
    sync::Arc,
};

use reshard_base::{Error, Result};
use reshard_client::{Held, Layout, Selector, Store, Tenure};
use reshard_files::{self as files, Draft};

use crate::{
    Caller, Progress,
    extras::{Extras, file_in},
    header::{Entry, Header},
    meta::Kept,
    receipt::{Receipt, check_exported},
    replace::{Replacement, check_has_no_weights},
    stacks::{self, Stacks},
    target,
    volume::Volume,
    weights::Weights,
};

const DEFAULT_SHARD_BYTES: u64 = 5_000_000_000;

/// What an export writes.
#[derive(Clone, Copy, Default)]
pub struct ExportOptions {
    /// The most tensor bytes in one of a folder's files, unless one tensor is larger.
    pub shard_bytes: Option<u64>,
    /// Only the small files. A replica may start before its trainer, so this waits for a first version, or for the pin.
    pub no_weights: bool,
    /// It may replace a checkpoint that has another config.
    pub replace_config: bool,
    /// It may replace files that no export's receipt names.
    pub overwrite: bool,
    /// Weights stay in FP8 even if a loader would drop their scales.
    pub as_stored: bool,
}

/// A place that can take a version.
pub struct Export {
    volume: Volume,
    path: PathBuf,
    is_one_file: bool,
    options: ExportOptions,
    caller: Caller,
}

/// What an export has written.
pub struct Exported {
    /// The version's number.
    pub version: u64,
    /// How many tensors the files have.
    pub tensors: usize,
    /// The bytes of those.
    pub bytes: u64,
    /// The paths of all files.
    pub files: Vec<PathBuf>,
}

impl Export {
    /// `place` is a path or `s3://BUCKET/PREFIX`. A name that ends in `.safetensors` gets one file, and any other a folder.
    pub async fn open(place: &Path, options: ExportOptions, caller: Caller) -> Result<Self> {
        let (volume, path) = Volume::to_write_at(place, &caller.stop).await?;
        let is_one_file = target::is_one_file(&volume, &path)?;
        if options.no_weights {
            if is_one_file {
                return Err(Error::invalid(format!(
                    "--no-weights needs a folder without weights, and {path:?} names a file"
                )));
            }
            check_has_no_weights(&volume, &path)?;
        }
        volume.check_answered()?;
        if is_one_file && options.shard_bytes.is_some() {
            return Err(Error::invalid(format!("--shard-size needs a folder, and {path:?} names one file")));
        }
        Ok(Self { volume, path, is_one_file, options, caller })
    }

    /// The place, as messages name it.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Holds the version that [`Self::write`] is to get. The default is the latest.
    pub async fn hold(&self, store: &Store, model: &str, version: Option<Selector>) -> Result<Held> {
        if !self.options.no_weights {
            let selector = version.unwrap_or(Selector::Latest);
            return store.hold_for(model, selector, Tenure::UntilClosed, self.caller.timeout).await;
        }
        let selector = match version {
            None => Selector::After(0),
            Some(Selector::Pin(pin)) => Selector::Changed(pin, 0),
            Some(number) => number,
        };
        store.hold_for(model, selector, Tenure::Lease, self.caller.bulk_timeout).await
    }

    /// Writes a version of the model, and releases it.
    pub async fn write(&self, model: &str, held: Held) -> Result<Exported> {
        let version = held.version().number;
        let (headers, files) = match self.options.no_weights {
            true => (Vec::new(), self.write_small_files(model, held).await?),
            false => self.write_weights(Arc::new(held)).await?,
        };
        let tensors = headers.iter().map(|header| header.entries.len()).sum();
        Ok(Exported { version, tensors, bytes: headers.iter().map(Header::data_bytes).sum(), files })
    }

    /// Returns the headers of the files of weights, and the paths of all files.
    async fn write_weights(&self, held: Arc<Held>) -> Result<(Vec<Header>, Vec<PathBuf>)> {
        let Self { volume, path, is_one_file, options, caller } = self;
        if *is_one_file && !options.as_stored {
            Stacks::check_one_file(held.layout())?;
        }
        let mut extras = if *is_one_file {
            Extras::default()
        } else {
            Extras::in_version(&held, caller.bulk_timeout).await?
        };
        let stacks = if options.as_stored {
            Stacks::default()
        } else {
            Stacks::make_plain(&mut extras, held.layout())?
        };
        if !options.as_stored {
            stacks.check_has_all(held.layout())?;
        }

        // PEFT reads no index, so an adapter is one file whatever its size.
        let shard_bytes = options.shard_bytes.unwrap_or(DEFAULT_SHARD_BYTES);
        let file_bytes = (!is_one_file && !extras.are_an_adapters()).then_some(shard_bytes);
        let headers = lay_out(held.layout(), &stacks, held.version().meta.as_deref(), file_bytes);
        (caller.progress)(Progress::Total(headers.iter().map(Header::data_bytes).sum()));
        let weights = Weights { held, stacks: Arc::new(stacks), caller: caller.clone() };
        let files = if *is_one_file {
            to_file(&weights, volume, path, &headers[0], *options).await?
        } else {
            to_folder(&weights, volume, path, &headers, extras, *options).await?
        };
        Ok((headers, files))
    }

    async fn write_small_files(&self, model: &str, held: Held) -> Result<Vec<PathBuf>> {
        let version = held.version().number;
        let mut extras = Extras::in_version(&held, self.caller.bulk_timeout).await?;
        drop(held);
        extras.remove(stacks::FILE);
        if extras.names().next().is_none() {
            return Err(Error::not_found(format!(
                "version {version} of model {model:?} has no small files; give them to its Publisher as files="
            )));
        }
        let replacement = Replacement::plan(&self.volume, &self.path, 0, extras, self.options)?;
        self.volume.prepare(&self.path)?;
        replacement.commit(Vec::new(), &[], &self.caller).await
    }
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

async fn to_file(
    weights: &Weights,
    volume: &Volume,
    path: &Path,
    header: &Header,
    options: ExportOptions,
) -> Result<Vec<PathBuf>> {
    let folder = files::parent(path);
    let name = path.file_name().and_then(|name| name.to_str());
    let name = name.ok_or_else(|| Error::invalid(format!("{path:?} needs a name in UTF-8")))?;
    let check = || check_exported(volume, folder, [name].into_iter().filter(|_| !options.overwrite));
    check()?;
    if let Volume::Local = volume {
        Draft::remove_abandoned(folder);
    }
    let drafts = weights.stage(volume, &[(path, header)]).await?;
    let checksum = drafts[0].checksum()?;
    drafts[0].sync()?;
    let _lock = match volume {
        Volume::Local => Some(volume.lock(folder, weights.caller.bulk_timeout).await?),
        Volume::Remote(_) => None,
    };
    volume.refresh();
    check()?;
    let mut receipt = Receipt::of_file(volume, folder, name, checksum)?;
    let begun = receipt.begin()?;
    weights.caller.stop.last_chance().await;
    volume.place_and_sync(vec![begun])?;
    volume.place_and_sync(drafts)?;
    receipt.finish().map(|()| vec![path.to_owned()])
}

async fn to_folder(
    weights: &Weights,
    volume: &Volume,
    folder: &Path,
    headers: &[Header],
    extras: Extras,
    options: ExportOptions,
) -> Result<Vec<PathBuf>> {
    let replacement = Replacement::plan(volume, folder, headers.len(), extras, options)?;
    volume.prepare(folder)?;
    reshard_net::raise_file_limit();
    let paths = replacement.paths();
    let drafts =
        weights.stage(volume, &Vec::from_iter(paths.iter().map(PathBuf::as_path).zip(headers))).await?;
    replacement.commit(drafts, headers, &weights.caller).await
}
