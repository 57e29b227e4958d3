//! Finds a checkpoint's files, maps them and checks them against each other.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    path::{Component, Path, PathBuf},
};

use memmap2::{Advice, Mmap};
use reshard_base::{Context, Error, Result};
use serde::Deserialize;

use super::header::{Entry, Header, Metadata, Unique};
use crate::files::{self, path_error};

pub const FILE_SUFFIX: &str = ".safetensors";
pub const INDEX_SUFFIX: &str = ".safetensors.index.json";

/// Which file each tensor is in.
pub type Index = BTreeMap<String, PathBuf>;

/// One or more safetensors files that hold each tensor once.
pub struct Checkpoint {
    parts: Vec<Part>,
}

struct Part {
    path: PathBuf,
    map: Mmap,
    header: Header,
    data_start: usize,
}

impl Part {
    fn open(path: PathBuf) -> Result<Self> {
        // Asked first, since opening a pipe would wait for its writer.
        if !fs::metadata(&path).map_err(|error| path_error("read", &path, error))?.is_file() {
            return Err(Error::invalid(format!("{path:?} is not a regular file")));
        }
        // SAFETY: the map is only read, and the header is copied out before it is trusted. A program that
        // changes the file meanwhile changes which bytes are imported, as it would with `read`.
        let map = File::open(&path).and_then(|file| unsafe { Mmap::map(&file) });
        let map = map.map_err(|error| path_error("read", &path, error))?;
        let _ = map.advise(Advice::Sequential);
        let (header, data_start) = Header::parse(&map).context(|| format!("{path:?}"))?;
        Ok(Self { path, map, header, data_start })
    }
}

impl Checkpoint {
    /// Opens a file, an index, or a folder of either.
    pub fn open(path: &Path) -> Result<Self> {
        let checkpoint = if path.is_dir() {
            Self::from_folder(path)?
        } else if path.extension().is_some_and(|extension| extension == "json") {
            Self::from_index(path)?
        } else {
            Self::from_files([path.to_owned()])?
        };
        if checkpoint.tensors().next().is_none() {
            return Err(Error::invalid(format!("{path:?} holds no tensor")));
        }
        Ok(checkpoint)
    }

    fn from_folder(folder: &Path) -> Result<Self> {
        match &find(folder, INDEX_SUFFIX)?[..] {
            [] => match find(folder, FILE_SUFFIX)? {
                none if none.is_empty() => {
                    Err(Error::invalid(format!("{folder:?} has no {FILE_SUFFIX} file")))
                }
                paths => check_numbered(&paths).and_then(|()| Self::from_files(paths)),
            },
            [index] => Self::from_index(index),
            several => Err(Error::invalid(format!("there are several indexes; name one of {several:?}"))),
        }
    }

    fn from_files(paths: impl IntoIterator<Item = PathBuf>) -> Result<Self> {
        let parts = paths.into_iter().map(Part::open).collect::<Result<Vec<_>>>()?;
        let mut homes = BTreeMap::new();
        for part in &parts {
            for Entry { name, .. } in &part.header.entries {
                if let Some(first) = homes.insert(name, &part.path) {
                    return Err(Error::invalid(format!(
                        "tensor {name:?} is in {first:?} and {:?}",
                        part.path
                    )));
                }
            }
        }
        Ok(Self { parts })
    }

    fn from_index(path: &Path) -> Result<Self> {
        let mut index = read_index(path)?;
        if let Some((name, file)) = index.iter().find(|(_, file)| !file.exists()) {
            return Err(Error::invalid(format!(
                "{path:?} puts tensor {name:?} in {file:?}, which is missing"
            )));
        }
        let checkpoint = Self::from_files(index.values().cloned().collect::<BTreeSet<_>>())?;
        for Part { path: file, header, .. } in &checkpoint.parts {
            for Entry { name, .. } in &header.entries {
                if index.remove(name).as_ref() != Some(file) {
                    return Err(Error::invalid(format!(
                        "{file:?} has tensor {name:?}, but {path:?} disagrees"
                    )));
                }
            }
        }
        match index.first_key_value() {
            Some((name, file)) => {
                Err(Error::invalid(format!("{path:?} puts tensor {name:?} in {file:?}, which lacks it")))
            }
            None => Ok(checkpoint),
        }
    }

    /// Every tensor with its bytes, in the order of the files.
    pub fn tensors(&self) -> impl Iterator<Item = (&Entry, &[u8])> {
        self.parts.iter().flat_map(|part| {
            let data = &part.map[part.data_start..];
            let entries = part.header.entries.iter();
            entries.map(|entry| (entry, &data[entry.range.start as usize..entry.range.end as usize]))
        })
    }

    /// The files' metadata. Where they disagree, the first file counts.
    pub fn metadata(&self) -> Metadata {
        self.parts.iter().rev().flat_map(|part| part.header.metadata.clone()).collect()
    }
}

/// Reads an index. The files that it names must be beside it or below.
pub fn read_index(path: &Path) -> Result<Index> {
    #[derive(Deserialize)]
    struct RawIndex {
        weight_map: Unique<PathBuf>,
    }
    let RawIndex { weight_map: Unique(names) } = serde_json::from_str(&files::read_text(path)?)
        .map_err(|error| Error::invalid(format!("{path:?} is not a safetensors index: {error}")))?;
    let locate = |(name, file): (String, PathBuf)| {
        if !file.components().all(|part| matches!(part, Component::Normal(_) | Component::CurDir)) {
            return Err(Error::invalid(format!(
                "{path:?} puts tensor {name:?} in {file:?}, outside its folder"
            )));
        }
        Ok((name, files::parent(path).join(file)))
    };
    names.into_iter().map(locate).collect()
}

fn find(folder: &Path, suffix: &str) -> Result<Vec<PathBuf>> {
    let entries = fs::read_dir(folder).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let mut paths: Vec<PathBuf> = (entries.map_err(|error| path_error("list", folder, error))?.iter())
        .filter(|entry| {
            entry.file_name().to_str().is_some_and(|name| !name.starts_with('.') && name.ends_with(suffix))
        })
        .map(fs::DirEntry::path)
        .collect();
    paths.sort();
    Ok(paths)
}

/// Without an index, names like `model-00001-of-00003.safetensors` are the only sign of a missing file.
fn check_numbered(paths: &[PathBuf]) -> Result<()> {
    let sibling_missing = |path: &PathBuf| {
        let (head, count) = path.file_stem()?.to_str()?.rsplit_once("-of-")?;
        let (stem, number) = head.rsplit_once('-')?;
        let width = number.len();
        // Some tools count from zero.
        let name =
            |number: u32| path.with_file_name(format!("{stem}-{number:0width$}-of-{count}{FILE_SUFFIX}"));
        let first = u32::from(paths.binary_search(&name(0)).is_err());
        (first..count.parse::<u32>().ok()?.saturating_add(first))
            .map(name)
            .find(|sibling| paths.binary_search(sibling).is_err())
    };
    match paths.iter().find_map(sibling_missing) {
        Some(missing) => Err(Error::invalid(format!("{missing:?} is missing"))),
        None => Ok(()),
    }
}
