//! The index of a sharded checkpoint, which says in which file each tensor is.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Component, Path, PathBuf},
};

use reshard_base::{Error, Result};
use serde::Deserialize;
use serde_json::json;

use super::{
    header::{Header, Unique},
    volume::Volume,
};
use reshard_files as files;

/// The only file in the index of an unfinished export. It never exists, so loaders fail and name it.
const NEVER_WRITTEN: &str = "the-export-to-this-folder-is-unfinished.safetensors";

/// An index as it was read. Its files' names are relative to its folder.
#[derive(Debug, PartialEq)]
pub struct Index {
    pub path: PathBuf,
    /// Each tensor's file.
    pub weight_map: BTreeMap<String, String>,
    /// The files that an unfinished export may have left, old or new.
    unfinished: Option<BTreeSet<String>>,
}

impl Index {
    /// Reads an index. The files that it names must be beside it or below.
    pub fn read(volume: &Volume, path: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Fields {
            weight_map: Unique<String>,
            reshard_unfinished: Option<BTreeSet<String>>,
        }
        let Fields { weight_map: Unique(weight_map), reshard_unfinished } =
            serde_json::from_str(&volume.read_text(path)?)
                .map_err(|error| Error::invalid(format!("{path:?} is not a safetensors index: {error}")))?;
        if let Some((name, file)) = weight_map.iter().find(|(_, file)| !stays_inside(file)) {
            return Err(Error::invalid(format!(
                "{path:?} puts tensor {name:?} in {file:?}, outside its folder"
            )));
        }
        Ok(Self { path: path.to_owned(), weight_map, unfinished: reshard_unfinished })
    }

    pub fn is_unfinished(&self) -> bool {
        self.unfinished.is_some()
    }

    /// The names of the checkpoint's files, in the order in which transformers reads them.
    pub fn files(&self) -> BTreeSet<String> {
        self.unfinished.clone().unwrap_or_else(|| self.weight_map.values().cloned().collect())
    }

    pub fn locate(&self, file: &str) -> PathBuf {
        files::parent(&self.path).join(file)
    }
}

/// Whether an export that hasn't finished has put its mark in this file's place.
pub fn is_unfinished(volume: &Volume, path: &Path) -> bool {
    Index::read(volume, path).is_ok_and(|index| index.is_unfinished())
}

/// The refusal of a checkpoint with that mark.
pub fn unfinished(path: &Path) -> Error {
    Error::invalid(format!(
        "{path:?} is from an export that is still running or was interrupted; wait for it, or export again"
    ))
}

/// Whether a name that a checkpoint's own files give stays in their folder.
pub fn stays_inside(name: &str) -> bool {
    Path::new(name).components().all(|part| matches!(part, Component::Normal(_) | Component::CurDir))
}

/// The text of the index for files with these names and headers.
pub fn encode(names: &[String], headers: &[Header]) -> String {
    let weight_map: BTreeMap<&str, &String> = (names.iter().zip(headers))
        .flat_map(|(file, header)| header.entries.iter().map(move |entry| (entry.name.as_str(), file)))
        .collect();
    let total_size: u64 = headers.iter().map(Header::data_bytes).sum();
    format!("{:#}\n", json!({ "metadata": { "total_size": total_size }, "weight_map": weight_map }))
}

/// The text of an index that nothing can load, and that tells the next export which files to remove. No two
/// are equal, so a bucket can tell whose it has.
pub fn encode_unfinished(files: &BTreeSet<String>) -> String {
    let metadata = json!({ "export": format!("{:016x}", fastrand::u64(..)) });
    let index =
        json!({ "metadata": metadata, "weight_map": { "*": NEVER_WRITTEN }, "reshard_unfinished": files });
    format!("{index:#}\n")
}
