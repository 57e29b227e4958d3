//! Chooses the files that a path stands for. In a folder, those are the ones that transformers would load.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use reshard_base::{Error, Result};
use serde::Deserialize;

use super::{
    extras::holds_weights,
    index::{Index, stays_inside},
    volume::Volume,
};

pub const FILE_SUFFIX: &str = ".safetensors";
/// transformers takes this file if a folder has it, and the index only otherwise.
pub const WHOLE_FILE: &str = "model.safetensors";
pub const INDEX_FILE: &str = "model.safetensors.index.json";
pub const CONFIG_FILE: &str = "config.json";
/// With this file in a folder, transformers loads an adapter on top of the model.
pub const ADAPTER_CONFIG_FILE: &str = "adapter_config.json";
pub const ADAPTER_FILE: &str = "adapter_model.safetensors";
/// PEFT takes this file if a folder lacks the other.
pub const ADAPTER_PICKLE_FILE: &str = "adapter_model.bin";
/// The key with which a config names the file of its weights.
pub const WEIGHTS_KEY: &str = "transformers_weights";
/// transformers takes these if a folder has neither the whole file nor the index.
const PICKLE_FILES: [&str; 2] = ["pytorch_model.bin", "pytorch_model.bin.index.json"];
/// A file whose name starts with one of these and a dot holds a whole model or adapter, never a part.
const WHOLE_STEMS: [&str; 5] =
    ["model", "pytorch_model", "consolidated", "adapter_model", "diffusion_pytorch_model"];
/// diffusers, Mistral's loaders (which vLLM prefers) and OpenCLIP look only for weights that start with these.
const OTHER_LOADERS_STEMS: [&str; 4] =
    ["diffusion_pytorch_model", "consolidated", "open_clip_model", "open_clip_pytorch_model"];

/// The files of one checkpoint.
#[derive(Debug, PartialEq)]
pub enum Source {
    Files(Vec<PathBuf>),
    Indexed(Index),
}

impl Source {
    /// Takes a file, an index or a folder.
    pub fn find(volume: &Volume, path: &Path) -> Result<Self> {
        if volume.has_folder(path) {
            Self::in_folder(volume, path)
        } else if path.extension().is_some_and(|extension| extension == "json") {
            Index::read(volume, path).map(Self::Indexed)
        } else {
            Ok(Self::Files(vec![path.to_owned()]))
        }
    }

    /// An index counts as a file.
    pub fn has_several_files(&self) -> bool {
        !matches!(self, Self::Files(paths) if paths.len() == 1)
    }

    fn in_folder(volume: &Volume, folder: &Path) -> Result<Self> {
        let first_of =
            |names: &[&str]| names.iter().map(|name| folder.join(name)).find(|path| volume.has_file(path));
        let model = match configured_weights(volume, folder)? {
            Some(path) => Some(path),
            None => first_of(&[WHOLE_FILE, INDEX_FILE]).or_else(|| first_of(&PICKLE_FILES)),
        };
        let adapter =
            first_of(&[ADAPTER_CONFIG_FILE]).and_then(|_| first_of(&[ADAPTER_FILE, ADAPTER_PICKLE_FILE]));
        match (model, adapter) {
            (Some(model), Some(adapter)) if model != adapter => Err(Error::invalid(format!(
                "transformers would load the adapter {adapter:?} on top of {model:?}; name one of the two, \
                 or merge the adapter first"
            ))),
            (Some(path), _) | (None, Some(path)) => {
                let name = path.file_name().unwrap_or_default().to_string_lossy();
                if !name.ends_with(FILE_SUFFIX) && !is_index(&name) {
                    let others = list(volume, folder)?;
                    return Err(Error::invalid(format!(
                        "transformers would load {path:?}, which is not safetensors; convert it, or name a \
                         safetensors file (the folder has {others:?})"
                    )));
                }
                if volume.has_folder(&path) {
                    return Err(Error::invalid(format!("{path:?} is not a regular file")));
                }
                Self::find(volume, &path)
            }
            (None, None) => Self::only_checkpoint(volume, folder),
        }
    }

    /// transformers has no default for this folder, so it must hold just one checkpoint.
    fn only_checkpoint(volume: &Volume, folder: &Path) -> Result<Self> {
        let (indexes, mut names): (BTreeSet<_>, BTreeSet<_>) =
            list(volume, folder)?.into_iter().partition(|name| is_index(name));
        let mut checkpoints = Vec::new();
        for name in indexes {
            let index = Index::read(volume, &folder.join(&name))?;
            let indexed: BTreeSet<PathBuf> = index.files().iter().map(|file| index.locate(file)).collect();
            names.retain(|name| !indexed.contains(&folder.join(name)));
            checkpoints.push((name, Self::Indexed(index)));
        }
        let has_index = !checkpoints.is_empty();
        let mut sets = BTreeMap::<Option<String>, Vec<String>>::new();
        for name in names {
            sets.entry(set_of(&name)).or_default().push(name);
        }
        // An index says which files count, so files with no telling name are no rival to it.
        for (_, names) in sets.into_iter().filter(|(set, _)| set.is_some() || !has_index) {
            let paths = names.iter().map(|name| folder.join(name)).collect();
            checkpoints.push((names.join(" + "), Self::Files(paths)));
        }
        if checkpoints.len() > 1 {
            let names: Vec<&String> = checkpoints.iter().map(|(name, _)| name).collect();
            return Err(Error::invalid(format!(
                "{folder:?} has several checkpoints, and transformers takes none of them by default; name \
                 the file or index of one: {names:?}"
            )));
        }
        let Some((_, source)) = checkpoints.pop() else {
            return Err(Error::invalid(format!("{folder:?} has no {FILE_SUFFIX} file")));
        };
        if let Self::Files(paths) = &source {
            check_numbered(paths)?;
        }
        Ok(source)
    }
}

/// The file that a folder's config tells transformers to load, if it names one.
pub fn configured_weights(volume: &Volume, folder: &Path) -> Result<Option<PathBuf>> {
    #[derive(Deserialize)]
    struct Config {
        transformers_weights: Option<String>,
    }
    let path = folder.join(CONFIG_FILE);
    if !volume.has_file(&path) {
        return Ok(None);
    }
    let text = volume.read_text(&path)?;
    // Many configs aren't strict JSON, since Python writes `Infinity`, and few have this key.
    if !text.contains(&format!("{WEIGHTS_KEY:?}")) {
        return Ok(None);
    }
    let config: Config = serde_json::from_str(&text).map_err(|error| {
        Error::invalid(format!(
            "cannot tell which weights {path:?} names: {error}; give a file in place of the folder"
        ))
    })?;
    match config.transformers_weights {
        Some(name) if !stays_inside(&name) => {
            Err(Error::invalid(format!("{path:?} names the weights {name:?}, outside its folder")))
        }
        name => Ok(name.map(|name| folder.join(name))),
    }
}

/// A variant's index is named like `model.safetensors.index.fp16.json`.
pub fn is_index(name: &str) -> bool {
    name.contains(".safetensors.index.") && name.ends_with(".json")
}

/// Whether some loader takes the file of this name though its folder has a checkpoint for transformers.
pub fn has_own_loader(name: &str) -> bool {
    let stem = name.split(['.', '-']).next().unwrap_or_default();
    // With this file, diffusers loads the folders within.
    name == "model_index.json" || (OTHER_LOADERS_STEMS.contains(&stem) && holds_weights(name))
}

/// The names of a folder's safetensors files and indexes, apart from hidden ones.
fn list(volume: &Volume, folder: &Path) -> Result<BTreeSet<String>> {
    Ok(volume
        .visible(folder)?
        .into_iter()
        .filter(|name| name.ends_with(FILE_SUFFIX) || is_index(name))
        .collect())
}

/// What the files of one checkpoint have in common, if this name tells.
fn set_of(name: &str) -> Option<String> {
    if let Some(numbered) = Numbered::parse(name) {
        return Some(numbered.sibling(0));
    }
    let (stem, _) = name.split_once('.')?;
    WHOLE_STEMS.contains(&stem).then(|| name.to_owned())
}

/// A name like `model-00001-of-00003.safetensors`.
struct Numbered<'a> {
    stem: &'a str,
    digits: usize,
    count: u32,
    /// What follows `-of-`.
    tail: &'a str,
}

impl<'a> Numbered<'a> {
    fn parse(name: &'a str) -> Option<Self> {
        let (head, tail) = name.rsplit_once("-of-")?;
        let (stem, number) = head.rsplit_once('-')?;
        number.parse::<u32>().ok()?;
        let (count, _) = tail.split_once('.')?;
        Some(Self { stem, digits: number.len(), count: count.parse().ok()?, tail })
    }

    fn sibling(&self, number: u32) -> String {
        let Self { stem, digits, tail, .. } = self;
        format!("{stem}-{number:0digits$}-of-{tail}")
    }
}

/// Without an index, the numbers in the names are the only sign of a missing file. `paths` are sorted.
fn check_numbered(paths: &[PathBuf]) -> Result<()> {
    let Some(numbered) = paths[0].file_name().and_then(|name| Numbered::parse(name.to_str()?)) else {
        return Ok(());
    };
    let sibling = |number| paths[0].with_file_name(numbered.sibling(number));
    // Some tools count from zero.
    let first = u32::from(paths[0] != sibling(0));
    let mut siblings = (first..numbered.count.saturating_add(first)).map(sibling);
    match siblings.find(|path| paths.binary_search(path).is_err()) {
        Some(missing) => Err(Error::invalid(format!("{missing:?} is missing"))),
        None => Ok(()),
    }
}
