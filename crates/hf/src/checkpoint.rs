//! Opens a checkpoint's files, checks them against each other, and picks each tensor's copy.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    time::{Duration, Instant, SystemTime},
};

use futures::future::try_join_all;
use reshard_base::{Error, Result};

use super::{
    extras::{Extras, file_in, holds_weights},
    header::{Entry, Metadata},
    index::{self, Index},
    part::Part,
    replace::is_drawn,
    source::{ADAPTER_CONFIG_FILE, ADAPTER_FILE, CONFIG_FILE, INDEX_FILE, Source, WHOLE_FILE, is_index},
    volume::{OpenFile, Volume},
};

/// Shards may be of a save or a copy that is under way, until they have stayed this long.
const SETTLED_AFTER: Duration = Duration::from_secs(5);
const MAX_SHOWN_FILES: usize = 10;

/// One or more safetensors files, and the one that counts for each tensor.
pub struct Checkpoint {
    pub parts: Vec<Part>,
    /// Each tensor's place in `parts`.
    homes: BTreeMap<String, usize>,
    /// The other files of the folder, if a folder was named.
    pub extras: Extras,
    /// When its index was written, if it has one. The Hub has no times.
    indexed_at: Option<SystemTime>,
    /// The same for the config beside its index.
    configured_at: Option<SystemTime>,
    /// Until when the files must stay the same.
    settled_at: Instant,
    /// Whether an unfinished upload over one of several shards is a `Conflict`.
    pub minds_uploads: bool,
}

impl Checkpoint {
    /// Opens a file, an index, or a folder of either.
    pub fn open(volume: &Volume, path: &Path) -> Result<Self> {
        reshard_net::raise_file_limit();
        let opened = Self::open_files(volume, path);
        volume.check_answered().and(opened)
    }

    fn open_files(volume: &Volume, path: &Path) -> Result<Self> {
        let is_folder = volume.has_folder(path);
        let source = Source::find(volume, path)?;
        let opened = match &source {
            Source::Files(paths) => Self::from_files(volume, paths),
            Source::Indexed(index) => Self::from_index(volume, index),
        };
        // An export removes the weights before it changes a small file. So the small files that are read between
        // the opening of the weights and the check below belong to those weights.
        let (extras, left_out) =
            if is_folder { Extras::in_folder(volume, path)? } else { Default::default() };
        // One file alone is always whole.
        let has_several_files = is_folder || source.has_several_files();
        volume.refresh();
        let is_unchanged = || {
            Source::find(volume, path).is_ok_and(|now| now == source)
                && opened.iter().flat_map(|checkpoint| &checkpoint.parts).all(|part| part.file.is_in_place())
        };
        if (has_several_files && !is_unchanged()) || !extras.config_is_in(volume, path) {
            return Err(Error::conflict(format!("{path:?} changed while it was opened; import it again")));
        }
        if opened.is_err()
            && let Source::Files(paths) = &source
            && let Some(mark) = paths.iter().find(|path| index::is_unfinished(volume, path))
        {
            return Err(index::unfinished(mark));
        }
        let mut checkpoint = opened?;
        if checkpoint.homes.is_empty() {
            return Err(Error::invalid(format!("{path:?} holds no tensor")));
        }
        if let Some(name) = checkpoint.homes.keys().find(|name| file_in(name).is_some()) {
            return Err(Error::invalid(format!(
                "{path:?} has tensor {name:?}, whose name is kept for files"
            )));
        }
        checkpoint.extras = extras;
        // An export takes this file to mean that the tensors are an adapter.
        if source != Source::Files(vec![path.join(ADAPTER_FILE)]) {
            checkpoint.extras.remove(ADAPTER_CONFIG_FILE);
        } else if index::is_unfinished(volume, &path.join(ADAPTER_CONFIG_FILE)) {
            return Err(index::unfinished(&path.join(ADAPTER_CONFIG_FILE)));
        }
        if let Some(reason) = left_out.first() {
            tracing::warn!("leaving out a file: {reason} (files like it: {})", left_out.len());
        }
        warn_of_unused_index(volume, path, &source);
        if is_folder {
            checkpoint.warn_of_other_weights(volume, path);
        }
        Ok(checkpoint)
    }

    /// A model's own code may load any file, so the user must judge these.
    fn warn_of_other_weights(&self, volume: &Volume, folder: &Path) {
        let mut names = Vec::new();
        for name in volume.visible(folder).unwrap_or_default() {
            let is_folder = volume.has_folder(&folder.join(&name));
            let inner = is_folder.then(|| volume.visible(&folder.join(&name)).unwrap_or_default());
            names.extend(inner.into_iter().flatten().map(|file| format!("{name}/{file}")));
            names.extend((!is_folder).then_some(name));
        }
        let parts = BTreeSet::from_iter(self.parts.iter().map(|part| &part.path));
        names.retain(|name| {
            holds_weights(name)
                && !is_index(name)
                && !self.extras.has(name)
                && !parts.contains(&folder.join(name))
        });
        if !names.is_empty() {
            let shown = &names[..names.len().min(MAX_SHOWN_FILES)];
            tracing::warn!(
                "the version won't have the weights in {shown:?} (files like them: {})",
                names.len()
            );
        }
    }

    fn from_files(volume: &Volume, paths: &[PathBuf]) -> Result<Self> {
        let parts = Part::open_all(volume, paths)?;
        let mut homes = BTreeMap::new();
        for (place, name) in names(&parts) {
            if let Some(earlier) = homes.insert(name.clone(), place) {
                return Err(Error::invalid(format!(
                    "tensor {name:?} is in {:?} and {:?}; name the file to import",
                    paths[earlier], paths[place]
                )));
            }
        }
        let settled_at = Instant::now() + time_to_settle(&parts, None);
        Ok(Self {
            parts,
            homes,
            extras: Extras::default(),
            indexed_at: None,
            configured_at: None,
            settled_at,
            minds_uploads: false,
        })
    }

    /// transformers uses an index only as a list of files. It takes every tensor in them, listed or not, and
    /// of two with one name it takes the one in the file whose name sorts last.
    fn from_index(volume: &Volume, index: &Index) -> Result<Self> {
        let path = &index.path;
        if index.is_unfinished() {
            return Err(index::unfinished(path));
        }
        let listed = || index.weight_map.iter().map(|(name, file)| (name, index.locate(file)));
        if let Some((name, file)) = listed().find(|(_, file)| !volume.has(file)) {
            return Err(Error::invalid(format!(
                "{path:?} puts tensor {name:?} in {file:?}, which is missing"
            )));
        }
        let parts =
            Part::open_all(volume, &Vec::from_iter(index.files().iter().map(|file| index.locate(file))))?;
        let mut homes = BTreeMap::new();
        for (place, name) in names(&parts) {
            homes.insert(name.clone(), place);
        }
        let (present, spare): (Vec<_>, Vec<_>) = listed().partition(|(name, _)| homes.contains_key(*name));
        if let Some((name, file)) = spare.first() {
            tracing::warn!(
                "{path:?} puts tensor {name:?} in {file:?}, which lacks it, so the version won't have it \
                 (tensors like it: {})",
                spare.len()
            );
        }
        let overruled: Vec<_> =
            present.iter().filter(|(name, file)| parts[homes[*name]].path != *file).collect();
        if let Some((name, file)) = overruled.first() {
            tracing::warn!(
                "{path:?} puts tensor {name:?} in {file:?}, but transformers takes it from {:?}, and so does \
                 this import (tensors like it: {})",
                parts[homes[*name]].path,
                overruled.len()
            );
        }
        let file = volume.open(path)?;
        let (indexed_at, settled_at) =
            (file.written_at(), Instant::now() + time_to_settle(&parts, Some(&file)));
        let configured_at =
            indexed_at.and_then(|_| volume.open(&index.locate(CONFIG_FILE)).ok()?.written_at());
        Ok(Self {
            parts,
            homes,
            extras: Extras::default(),
            indexed_at,
            configured_at,
            settled_at,
            minds_uploads: false,
        })
    }

    /// A save writes the config, then each shard in turn, and then the index. This fails if the files' times show the end
    /// of one save, and then only the start of another.
    pub fn check_save_has_ended(&self) -> Result<()> {
        let is_new = |part: &Part| part.file.written_at() > self.indexed_at;
        let (new, rest) = self.parts.split_at(self.parts.iter().take_while(|part| is_new(part)).count());
        let (Some(indexed_at), [first, ..], [old, ..]) = (self.indexed_at, new, rest) else { return Ok(()) };
        // In a bucket's whole seconds, the config of one quick upload has its index's time.
        let is_local = matches!(first.file, OpenFile::Local(_));
        let has_old_config =
            self.configured_at.is_some_and(|at| at < indexed_at || (at == indexed_at && !is_local));
        if rest.iter().any(is_new) || has_old_config {
            return Ok(());
        }
        Err(Error::conflict(format!(
            "{:?} is newer than the index and {:?} is older, so a save or an upload is under way or has stopped half way; import \
             again once one has ended, or add --ignore-times if the shards belong together",
            first.path, old.path
        )))
    }

    /// Fails if a file has been written since it was opened, or if one of several has been replaced.
    pub async fn check_unchanged(&self, volume: &Volume) -> Result<()> {
        let has_several = self.parts.len() > 1;
        tokio::time::sleep_until(self.settled_at.into()).await;
        if let Volume::Remote(remote) = volume
            && has_several
            && self.minds_uploads
            && let paths = Vec::from_iter(self.parts.iter().map(|part| part.path.clone()))
            && let Some(path) = remote.first_being_replaced(paths).await?
        {
            return Err(Error::conflict(format!(
                "an upload over {path:?} is under way or has stopped half way; import again once one has ended, or add \
                 --ignore-times if the shards belong together"
            )));
        }
        volume.refresh();
        let check = |file: OpenFile| {
            tokio::task::spawn_blocking(move || {
                file.check_unchanged()?;
                if has_several { file.check_in_place() } else { Ok(()) }
            })
        };
        let checks = self.parts.iter().map(|part| check(part.file.clone()));
        try_join_all(checks).await.expect("a check doesn't panic").into_iter().collect()
    }

    /// Every tensor with the place of its file, in the order of the files.
    pub fn tensors(&self) -> impl Iterator<Item = (usize, &Entry)> {
        self.parts.iter().enumerate().flat_map(move |(place, part)| {
            let entries = part.header.entries.iter().filter(move |entry| self.homes[&entry.name] == place);
            entries.map(move |entry| (place, entry))
        })
    }

    /// Each file's metadata.
    pub fn metadata(&self) -> Vec<&Metadata> {
        self.parts.iter().map(|part| &part.header.metadata).collect()
    }

    /// For each tensor, in the order of their names, the place of its file.
    pub fn homes(&self) -> impl Iterator<Item = usize> {
        self.homes.values().copied()
    }
}

/// How long a save or a copy that may be under way gets for its next shard.
fn time_to_settle(parts: &[Part], index: Option<&OpenFile>) -> Duration {
    // An export draws its shards' names, and writes its index last.
    let is_as_exported =
        |part: &Part| is_drawn(&part.path) && part.file.arrived_at() <= index.and_then(OpenFile::arrived_at);
    if parts.len() < 2 || parts.iter().all(is_as_exported) {
        return Duration::ZERO;
    }
    let times =
        |time: fn(&OpenFile) -> Option<SystemTime>| parts.iter().filter_map(move |part| time(&part.file));
    let ages = times(OpenFile::arrived_at).map(|it| it.elapsed().unwrap_or_default());
    // A commit on the Hub has no times, and never changes.
    let Some((least, most)) = ages.clone().min().zip(ages.max()) else { return Duration::ZERO };
    // An object's time may be that of its upload's start, and is in whole seconds by another clock.
    if !matches!(parts[0].file, OpenFile::Local(_)) {
        return SETTLED_AFTER;
    }
    let index_came_last = [OpenFile::written_at, OpenFile::arrived_at]
        .into_iter()
        .all(|time| times(time).max() <= index.and_then(time));
    // A copy may write the index between a new shard and an old one.
    if index_came_last && most < SETTLED_AFTER { Duration::ZERO } else { SETTLED_AFTER.saturating_sub(least) }
}

/// Each tensor's name in each file, with that file's place.
fn names(parts: &[Part]) -> impl Iterator<Item = (usize, &String)> {
    (0..)
        .zip(parts)
        .flat_map(|(place, part)| part.header.entries.iter().map(move |entry| (place, &entry.name)))
}

/// Saving a model in one form leaves the other form's files behind, and either may be the newer.
fn warn_of_unused_index(volume: &Volume, folder: &Path, source: &Source) {
    let (whole, index) = (folder.join(WHOLE_FILE), folder.join(INDEX_FILE));
    let names_others = |index: Index| index.files().iter().any(|file| file != WHOLE_FILE);
    if *source == Source::Files(vec![whole.clone()]) && Index::read(volume, &index).is_ok_and(names_others) {
        tracing::warn!("taking {whole:?}, as transformers does; to import the files of {index:?}, name that");
    }
}
