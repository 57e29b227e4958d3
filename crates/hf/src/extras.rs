//! The small files that travel with a model, such as its config and its tokenizer.
//!
//! In a version each is a tensor of bytes, so it is committed with the weights and needs no format of its own.

use std::{collections::BTreeMap, path::Path, time::Duration};

use bytes::Bytes;
use reshard_base::{Context, Error, Result};
use reshard_client::{DType, Destinations, Held, Shard};

use super::{
    meta, modules,
    source::{ADAPTER_CONFIG_FILE, CONFIG_FILE, FILE_SUFFIX, WEIGHTS_KEY, is_index},
    volume::{Found, Staged, Volume},
};
use crate::size;
use reshard_files as files;

/// A tensor whose name starts with this is a file. The Python package knows it too.
const PREFIX: &str = ".files/";
/// The largest tokenizers are half of this.
const MAX_FILE_BYTES: u64 = 64 << 20;
/// These stop an import of a folder that holds much else besides a model.
const MAX_TOTAL_BYTES: u64 = 256 << 20;
const MAX_FILES: usize = 1000;
/// A disk's top folder has this one, which only root may list.
const ROOTS_OWN: &str = "lost+found";
/// Files with these endings hold other weights or an optimiser's state, which loaders must never mistake for
/// a later version's.
const WEIGHTS_SUFFIXES: &[&str] = &[
    FILE_SUFFIX,
    ".bin",
    ".ckpt",
    ".dill",
    ".distcp",
    ".engine",
    ".ggml",
    ".gguf",
    ".h5",
    ".hdf5",
    ".index.json",
    ".joblib",
    ".keras",
    ".mlmodel",
    ".msgpack",
    ".nemo",
    ".npy",
    ".npz",
    ".onnx",
    ".onnx.data",
    ".onnx_data",
    ".ot",
    ".pb",
    ".pdparams",
    ".pickle",
    ".pkl",
    ".pt",
    ".pth",
    ".pth.tar",
    ".tflite",
];

/// The name of the file that a tensor holds, if it holds one.
pub fn file_in(tensor: &str) -> Option<&str> {
    tensor.strip_prefix(PREFIX)
}

/// Each file's contents, by its path in the folder.
#[derive(Default)]
pub struct Extras(BTreeMap<String, Bytes>);

impl Extras {
    /// Reads the files of a folder, of the folders directly in it that have no weights, and of the modules that the model
    /// can't do without. It also returns why each file that should have come was left out.
    pub fn in_folder(volume: &Volume, folder: &Path) -> Result<(Self, Vec<String>)> {
        let (mut extras, mut total, mut left_out) = (Self::default(), 0, Vec::new());
        let room = |extras: &Self, total: u64| match extras.0.len() < MAX_FILES {
            true => MAX_FILE_BYTES.min(MAX_TOTAL_BYTES - total),
            false => 0,
        };
        for name in modules::files(volume, folder)? {
            let read = read_if_small(volume, &folder.join(&name), room(&extras, total));
            if let Some(bytes) =
                read.context(|| format!("the model needs all that its {} lists", modules::FILE))?
            {
                total += bytes.len() as u64;
                extras.0.insert(name, bytes.into());
            }
        }
        let (mut names, mut inner) = (Vec::new(), Vec::new());
        for name in volume.visible(folder)? {
            if !volume.has_folder(&folder.join(&name)) {
                names.push(name);
                continue;
            }
            let found =
                if name == ROOTS_OWN { Default::default() } else { volume.visible(&folder.join(&name))? };
            if !found.iter().any(|file| holds_weights(file)) {
                inner.extend(found.iter().map(|file| format!("{name}/{file}")));
            }
        }
        // The names that loaders look for come first, so that the limits never cost those.
        names.sort_by_key(|name| !(name.contains("config") || name.contains("token")));
        inner.retain(|name| !extras.has(name));
        for name in names.into_iter().chain(inner).filter(|name| !holds_weights(name)) {
            let (path, room) = (folder.join(&name), room(&extras, total));
            let is_too_large = || matches!(volume.find(&path), Ok(Found::File { bytes }) if bytes > room);
            match read_if_small(volume, &path, room) {
                Ok(Some(bytes)) if !is_pickle(&bytes) => {
                    total += bytes.len() as u64;
                    extras.0.insert(name, bytes.into());
                }
                Ok(_) => {}
                // A link may lead nowhere, and a log may have gone since the listing.
                Err(error) if is_too_large() || !volume.has(&path) => left_out.push(error.message),
                Err(error) => return Err(error),
            }
        }
        Ok((extras, left_out))
    }

    /// Reads the files of a version, as they must be for an exported folder to load.
    pub async fn in_version(held: &Held, timeout: Duration) -> Result<Self> {
        let (mut files, mut shards) = (Vec::new(), Vec::new());
        for tensor in held.layout().tensors() {
            let Some(name) = file_in(tensor.name) else { continue };
            let is_ours = !name.contains('/') && (name.ends_with(FILE_SUFFIX) || is_index(name));
            let (true, false, DType::U8, &[length]) = (is_plain(name), is_ours, tensor.dtype, tensor.shape)
            else {
                return Err(Error::invalid(format!(
                    "tensor {:?} is no file that an export may write; name a {FILE_SUFFIX} file to export \
                     only the weights",
                    tensor.name
                )));
            };
            files.push((name.to_owned(), vec![0; length as usize]));
            shards.push(Shard::whole(tensor.name, DType::U8, tensor.shape));
        }
        if !shards.is_empty() {
            let arrays = files.iter_mut().map(|(_, bytes)| bytes.as_mut_slice());
            held.read(&shards, &mut Destinations::contiguous(arrays), timeout).await?;
        }
        if let Some((_, config)) = files.iter_mut().find(|(name, _)| name == CONFIG_FILE) {
            forget_weights_file(config);
        }
        Ok(Self(files.into_iter().map(|(name, bytes)| (name, bytes.into())).collect()))
    }

    /// Each file as a tensor, with its bytes.
    pub fn tensors(&self) -> impl Iterator<Item = (Shard, &Bytes)> {
        self.0.iter().map(|(name, bytes)| {
            (Shard::whole(format!("{PREFIX}{name}"), DType::U8, &[bytes.len() as u64]), bytes)
        })
    }

    pub fn files(&self) -> impl Iterator<Item = (&str, &[u8])> {
        self.0.iter().map(|(name, bytes)| (name.as_str(), &bytes[..]))
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.0.keys().map(String::as_str)
    }

    pub fn has(&self, name: &str) -> bool {
        self.0.contains_key(name)
    }

    /// Whether the tensors that these files come with are an adapter for PEFT.
    pub fn are_an_adapters(&self) -> bool {
        self.has(ADAPTER_CONFIG_FILE)
    }

    pub fn insert(&mut self, name: &str, contents: Bytes) {
        self.0.insert(name.to_owned(), contents);
    }

    pub fn remove(&mut self, name: &str) {
        self.0.remove(name);
    }

    /// Synced drafts of all the files, for this folder.
    pub fn drafts(&self, volume: &Volume, folder: &Path) -> Result<Vec<Staged>> {
        let draft = |(name, bytes): (&String, &Bytes)| {
            let path = folder.join(name);
            let parent = files::parent(&path);
            if parent != folder {
                volume.prepare(parent)?;
            }
            let draft = volume.stage(&path, bytes)?;
            draft.sync().map(|()| draft)
        };
        self.0.iter().map(draft).collect()
    }

    /// Whether the folder has all these files already, with the same contents.
    pub fn are_in(&self, volume: &Volume, folder: &Path) -> bool {
        self.names().all(|name| self.is_in(volume, folder, name))
    }

    /// The same for only the files that say what the weights are. Others, such as logs, may well be growing.
    pub fn config_is_in(&self, volume: &Volume, folder: &Path) -> bool {
        [CONFIG_FILE, ADAPTER_CONFIG_FILE].iter().all(|name| self.is_in(volume, folder, name))
    }

    pub fn get(&self, name: &str) -> Option<&[u8]> {
        self.0.get(name).map(|bytes| &bytes[..])
    }

    /// Whether the folder has this one file already, or the version lacks it.
    pub fn is_in(&self, volume: &Volume, folder: &Path, name: &str) -> bool {
        self.0.get(name).is_none_or(|bytes| {
            read_if_small(volume, &folder.join(name), bytes.len() as u64)
                .is_ok_and(|found| found.as_deref() == Some(bytes))
        })
    }
}

/// Whether the name stays in its folder, and is not hidden.
pub fn is_plain(name: &str) -> bool {
    name.split('/').all(|part| !part.is_empty() && !part.starts_with('.'))
}

pub fn holds_weights(name: &str) -> bool {
    let lower = name.to_ascii_lowercase();
    is_index(name) || WEIGHTS_SUFFIXES.iter().any(|suffix| lower.ends_with(suffix))
}

/// A pickle of protocol 2 or later starts with that number and ends with a full stop, whatever its name.
fn is_pickle(bytes: &[u8]) -> bool {
    matches!(bytes, [0x80, 2..=5, .., b'.'])
}

/// It gives `None` for a folder, a pipe or anything else that is no regular file.
fn read_if_small(volume: &Volume, path: &Path, limit: u64) -> Result<Option<Vec<u8>>> {
    let Found::File { bytes } = volume.find(path)? else { return Ok(None) };
    let too_large = || {
        let (each, all) = (size(MAX_FILE_BYTES), size(MAX_TOTAL_BYTES));
        Error::invalid(format!(
            "{path:?} is beyond the limits of {each} a file, {all} in all and {MAX_FILES} files"
        ))
    };
    if bytes > limit {
        return Err(too_large());
    }
    volume.read(path, limit)?.map(Some).ok_or_else(too_large)
}

/// A config may name the file that its weights were in, and an export puts them in others.
fn forget_weights_file(config: &mut Vec<u8>) {
    if let Some(mut fields) = str::from_utf8(config).ok().and_then(|text| meta::parse(text).ok())
        && fields.remove(WEIGHTS_KEY).is_some()
    {
        *config = serde_json::to_vec_pretty(&fields).expect("its keys are text");
    }
}
