//! Carries the files' own metadata in a version's meta.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use serde_json::{
    Value,
    value::{RawValue, to_raw_value},
};

use super::header::Metadata;

/// The key of a version's meta for the metadata on which its files agreed.
const SHARED_KEY: &str = "safetensors";
/// The key for the rest, which is a [`ByFile`].
const BY_FILE_KEY: &str = "safetensors_by_file";

/// A JSON object whose values stay as they were written, since parsing a number can change it.
pub type Meta = BTreeMap<String, Box<RawValue>>;

/// The metadata in which a checkpoint's files differed. It may describe a file's own tensors, as torch's does.
#[derive(Serialize, Deserialize)]
struct ByFile {
    files: Vec<Metadata>,
    /// For each tensor, in the order of their names, its place in `files`. The names would take much of the room
    /// that meta has.
    homes: Vec<usize>,
}

/// Reads the JSON object that an import keeps with its version.
pub fn parse(text: &str) -> serde_json::Result<Meta> {
    // A writer makes this check too, of nesting and of numbers' range, but only after it has fenced others.
    serde_json::from_str::<Value>(text)?;
    serde_json::from_str(text)
}

/// The meta of an imported version, if there is any. `homes` is as in [`ByFile`].
pub fn for_import(mut meta: Meta, files: &[&Metadata], homes: impl Iterator<Item = usize>) -> Option<String> {
    let (shared, disputed) = unite(files.iter().copied());
    if !shared.is_empty() {
        meta.insert(SHARED_KEY.into(), to_raw_value(&shared).expect("its keys are text"));
    }
    if !disputed.is_empty() {
        let own = |file: &&Metadata| {
            (*file).clone().into_iter().filter(|(key, _)| disputed.contains(key)).collect()
        };
        let by_file = ByFile { files: files.iter().map(own).collect(), homes: homes.collect() };
        meta.insert(BY_FILE_KEY.into(), to_raw_value(&by_file).expect("its keys are text"));
    }
    (!meta.is_empty()).then(|| serde_json::to_string(&meta).expect("its keys are text"))
}

/// The keys that have one value in all files that have them, and the other keys.
fn unite<'a>(files: impl Iterator<Item = &'a Metadata>) -> (Metadata, BTreeSet<String>) {
    let (mut shared, mut disputed) = (Metadata::new(), BTreeSet::new());
    for (key, value) in files.flatten() {
        if shared.entry(key.clone()).or_insert_with(|| value.clone()) != value {
            disputed.insert(key.clone());
        }
    }
    shared.retain(|key, _| !disputed.contains(key));
    (shared, disputed)
}

/// What `import` kept of the files' metadata. Other meta is the trainer's own, and stays in the store.
pub struct Kept {
    shared: Metadata,
    by_file: ByFile,
}

impl Kept {
    /// `tensors` is how many the version has, apart from its small files.
    pub fn in_meta(meta: Option<&str>, tensors: usize) -> Self {
        let meta = meta.and_then(|text| parse(text).ok()).unwrap_or_default();
        let text = |key| meta.get(key).map_or("", |value| value.get());
        let mut shared: Metadata = serde_json::from_str(text(SHARED_KEY)).unwrap_or_default();
        // Some loaders refuse a file that doesn't say whose conventions its tensors follow.
        shared.entry("format".into()).or_insert_with(|| "pt".into());
        // A trainer may have passed this meta on with other tensors.
        let fits =
            |it: &ByFile| it.homes.len() == tensors && it.homes.iter().all(|&home| home < it.files.len());
        let by_file = serde_json::from_str(text(BY_FILE_KEY)).ok().filter(fits);
        let one_file = || ByFile { files: vec![Metadata::new()], homes: vec![0; tensors] };
        Self { shared, by_file: by_file.unwrap_or_else(one_file) }
    }

    /// For each tensor, in the order of their names, a number that is equal for those with the same metadata.
    pub fn homes(&self) -> &[usize] {
        &self.by_file.homes
    }

    /// The metadata for a file of tensors with this home.
    pub fn of(&self, home: usize) -> Metadata {
        self.shared.clone().into_iter().chain(self.by_file.files[home].clone()).collect()
    }

    /// Makes one home of all. Tables by tensor are joined, and any other key on which files differ is returned.
    pub fn join(&mut self) -> Vec<String> {
        let (mut joined, disputed) = unite(self.by_file.files.iter());
        let mut dropped = Vec::new();
        for key in disputed {
            match join_tables(self.by_file.files.iter().filter_map(|file| file.get(&key))) {
                Some(table) => drop(joined.insert(key, table)),
                None => dropped.push(key),
            }
        }
        self.by_file.files = vec![joined];
        self.by_file.homes.fill(0);
        dropped
    }
}

/// One JSON object with the fields of all these, if each is an object and none contradicts another.
fn join_tables<'a>(tables: impl Iterator<Item = &'a String>) -> Option<String> {
    let mut joined = Meta::new();
    for table in tables {
        for (key, value) in parse(table).ok()? {
            if joined.entry(key).or_insert_with(|| value.clone()).get() != value.get() {
                return None;
            }
        }
    }
    serde_json::to_string(&joined).ok()
}
