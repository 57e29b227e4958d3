//! Replaces the checkpoint in a folder, which at every instant loads as one version or not at all.
//!
//! A load is no instant, so no shard ever takes a name that an earlier index had: a loader with that index then
//! misses a file, however slow it is. With all new files on disk as drafts, and under the folder's lock:
//!
//! 1. The index is replaced by one that can't be loaded. With no index at all, loaders would turn to other
//!    files, such as an old `pytorch_model.bin`.
//! 2. The old files are removed, so that a loader that ignores indexes never sees two versions either. So are
//!    the small files that only an earlier version had.
//! 3. The version's config and other small files get their names.
//! 4. The new weights get theirs, after a pause if a loader may have read other small files.
//! 5. The new index gets its name.
//!
//! An adapter has no index, so it takes only steps 2 to 4.
//! The folder is synced between the steps, so that they reach the disk in this order.
//!
//! In a bucket the drafts are multipart uploads that aren't completed yet. There is no lock, so steps 1 and 5 are
//! conditional writes, which fail if another export has written the index since this one began.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use reshard_base::{Context, Error, Result};

use super::{
    extras::Extras,
    header::Header,
    index::{self, Index},
    leftovers::Leftovers,
    source::{
        ADAPTER_CONFIG_FILE, ADAPTER_FILE, ADAPTER_PICKLE_FILE, CONFIG_FILE, FILE_SUFFIX, INDEX_FILE,
        WHOLE_FILE, configured_weights, has_own_loader,
    },
    volume::{Staged, Volume},
};
use crate::runtime;

/// How long a folder has no weights after its config has changed. A loader that has just read the old config then
/// fails, where it would otherwise go on with the new weights.
const PAUSE_FOR_LOADERS: Duration = Duration::from_millis(200);

/// The files that an export is to put in a folder.
pub struct Replacement<'a> {
    volume: &'a Volume,
    folder: &'a Path,
    /// The new files of weights.
    names: Vec<String>,
    extras: Extras,
}

impl<'a> Replacement<'a> {
    /// Names the files, and checks that loaders will take them.
    pub fn plan(volume: &'a Volume, folder: &'a Path, count: usize, extras: Extras) -> Result<Self> {
        let whole = if extras.are_an_adapters() { ADAPTER_FILE } else { WHOLE_FILE };
        let names = if count == 1 { vec![whole.into()] } else { shard_names("model", count) };
        let mut replacement = Self { volume, folder, names, extras };
        if let Volume::Remote(remote) = volume {
            remote.watch(&folder.join(INDEX_FILE))?;
            // An upload can't change its name later.
            replacement.avoid_old_names();
        }
        let old = replacement.old_files();
        volume.check_answered().and(old)?;
        Ok(replacement)
    }

    /// Only a folder's first checkpoint is sure to have names that no loader has seen. It tells whether any changed.
    fn avoid_old_names(&mut self) -> bool {
        let must = self.names.len() > 1 && self.volume.has(&self.folder.join(INDEX_FILE));
        if must {
            self.names = shard_names(&format!("model-{:012x}", fastrand::u64(..1 << 48)), self.names.len());
        }
        must
    }

    /// The new files: the weights, their index, and the others.
    pub fn paths(&self) -> Vec<PathBuf> {
        let index = (!self.extras.are_an_adapters()).then_some(INDEX_FILE);
        let names = self.names.iter().map(String::as_str).chain(index).chain(self.extras.names());
        names.map(|name| self.folder.join(name)).collect()
    }

    /// The files of the checkpoint that is there now. It fails if the new one wouldn't take its place.
    fn old_files(&self) -> Result<BTreeSet<String>> {
        let old = if self.extras.are_an_adapters() { self.old_adapter()? } else { self.old_model()? };
        let mut replaced = self.paths().into_iter().chain(old.iter().map(|name| self.folder.join(name)));
        match replaced.find(|path| self.volume.is_taken_by_a_folder(path)) {
            Some(path) => Err(Error::invalid(format!("{path:?} is a folder, so it can't be replaced"))),
            None => Ok(old),
        }
    }

    fn old_adapter(&self) -> Result<BTreeSet<String>> {
        let pickle = self.folder.join(ADAPTER_PICKLE_FILE);
        if self.volume.has(&pickle) {
            return Err(Error::invalid(format!(
                "PEFT could take {pickle:?} in place of the exported adapter; remove it, or choose another folder"
            )));
        }
        // Exporting here would change what the folder's model loads as, and replace its small files.
        if let Some(model) =
            [WHOLE_FILE, INDEX_FILE].iter().map(|name| self.folder.join(name)).find(|it| self.volume.has(it))
        {
            return Err(Error::invalid(format!(
                "the version is an adapter, which transformers would load on top of {model:?}; choose another folder"
            )));
        }
        Ok(BTreeSet::new())
    }

    fn old_model(&self) -> Result<BTreeSet<String>> {
        let (folder, paths) = (self.folder, self.paths());
        let whole = folder.join(WHOLE_FILE);
        // Asked both before and after the index is read, since another export may be adding or removing it.
        let has_whole = self.volume.has(&whole);
        let indexed =
            Index::read(self.volume, &folder.join(INDEX_FILE)).map(|index| index.files()).unwrap_or_default();
        let old: BTreeSet<String> = (indexed.iter().map(|name| name.trim_start_matches("./").to_owned()))
            .filter(|name| name.ends_with(FILE_SUFFIX) && !name.contains('/'))
            .collect();
        if has_whole && !paths.contains(&whole) && !old.contains(WHOLE_FILE) && self.volume.has(&whole) {
            return Err(Error::invalid(format!(
                "loaders would take {whole:?} in place of the exported files; remove it, or choose another folder"
            )));
        }
        // A single shard is among the paths too, but it is only a part of the model.
        let is_exported =
            |path: &PathBuf| paths.contains(path) && (*path == whole || path.ends_with(INDEX_FILE));
        let configured =
            if self.extras.has(CONFIG_FILE) { None } else { configured_weights(self.volume, folder)? };
        if let Some(named) = configured.filter(|named| !is_exported(named)) {
            return Err(Error::invalid(format!(
                "{:?} tells transformers to take {named:?} in place of the exported files; remove its \
                 \"transformers_weights\", or choose another folder",
                folder.join(CONFIG_FILE)
            )));
        }
        if let Some(name) =
            self.volume.visible(folder).unwrap_or_default().iter().find(|name| has_own_loader(name))
        {
            return Err(Error::invalid(format!(
                "loaders would take {:?} in place of the exported files; remove it, name the {FILE_SUFFIX} file \
                 to write, or choose another folder",
                folder.join(name)
            )));
        }
        let adapter = folder.join(ADAPTER_CONFIG_FILE);
        if self.volume.has(&adapter) {
            return Err(Error::invalid(format!(
                "{adapter:?} tells transformers to load the folder's adapter; name the {FILE_SUFFIX} file to \
                 write, or choose another folder"
            )));
        }
        Ok(old)
    }

    /// Puts the drafts with these headers in place, with their index and the small files. It returns all paths.
    pub async fn commit(
        mut self,
        mut weights: Vec<Staged>,
        headers: &[Header],
        timeout: Duration,
    ) -> Result<Vec<PathBuf>> {
        let mut index = self.index_draft(&index::encode(&self.names, headers))?;
        weights.iter().chain(&index).try_for_each(Staged::sync)?;
        let mut extras = self.extras.drafts(self.volume, self.folder)?;
        let _lock = self.volume.lock(self.folder, timeout).await?;
        self.volume.refresh();
        let old = self.old_files()?;
        if matches!(self.volume, Volume::Local) && self.avoid_old_names() {
            for (staged, name) in weights.iter_mut().zip(&self.names) {
                if let Staged::File(draft) = staged {
                    draft.set_name(name);
                }
            }
            index = self.index_draft(&index::encode(&self.names, headers))?;
        }
        let mut doomed: BTreeSet<String> = old.iter().chain(&self.names).cloned().collect();
        let unfinished = self.index_draft(&index::encode_unfinished(&doomed))?;
        index.iter().chain(&unfinished).try_for_each(Staged::sync)?;
        // A folder that fails to sync should do so while it still has its old checkpoint.
        self.volume.sync_folder(self.folder)?;
        let Leftovers { stale, list } = Leftovers::find(self.volume, self.folder, &self.extras)?;
        let small_files_change = !stale.is_empty() || !self.extras.are_in(self.volume, self.folder);
        if !small_files_change {
            extras.clear();
        }
        let had_weights = doomed.iter().any(|name| self.volume.has(&self.folder.join(name)));
        // One whole file replaces another in a single rename, so such a folder loads throughout.
        if let ([whole], false) = (&self.names[..], small_files_change) {
            doomed.remove(whole);
        }
        let pause = if had_weights && small_files_change { PAUSE_FOR_LOADERS } else { Duration::ZERO };
        runtime::last_chance_to_stop().await;
        self.volume.place(unfinished)?;
        let extras = list.into_iter().chain(extras).collect();
        self.swap([&doomed, &stale], pause, [extras, weights, Vec::from_iter(index)])
            .context(|| format!("{:?} may not load until an export to it succeeds", self.folder))?;
        Ok(self.paths())
    }

    fn index_draft(&self, text: &str) -> Result<Option<Staged>> {
        let draft = || self.volume.stage(&self.folder.join(INDEX_FILE), text.as_bytes());
        (!self.extras.are_an_adapters()).then(draft).transpose()
    }

    fn swap(&self, doomed: [&BTreeSet<String>; 2], pause: Duration, steps: [Vec<Staged>; 3]) -> Result<()> {
        self.volume.sync_folder(self.folder)?;
        for names in doomed.into_iter().filter(|names| !names.is_empty()) {
            self.volume.remove(names.iter().map(|name| self.folder.join(name)))?;
            self.volume.sync_folder(self.folder)?;
        }
        let [extras, weights, index] = steps;
        self.volume.place_and_sync(extras)?;
        thread::sleep(pause);
        self.volume.place_and_sync(weights)?;
        self.volume.place_and_sync(index)
    }
}

/// Names in Hugging Face's pattern, which `save_pretrained` knows for old shards.
fn shard_names(stem: &str, count: usize) -> Vec<String> {
    (1..=count).map(|number| format!("{stem}-{number:05}-of-{count:05}{FILE_SUFFIX}")).collect()
}
