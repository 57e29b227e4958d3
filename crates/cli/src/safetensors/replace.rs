//! Replaces the checkpoint in a folder, which at every instant loads as one version or not at all.
//!
//! Two versions' shards have the same names, so no order of renames alone is safe. With all new files on disk
//! as drafts, and under the folder's lock:
//!
//! 1. The index is replaced by one that can't be loaded. With no index at all, loaders would turn to other
//!    files, such as an old `pytorch_model.bin`.
//! 2. The old files are removed, so that a loader that ignores indexes never sees two versions either.
//! 3. The new files get their names, after a pause if the old ones were shards.
//! 4. The new index gets its name.
//!
//! The folder is synced between the steps, so that they reach the disk in this order.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use reshard_base::{Context, Error, Result};

use super::{
    index::{self, Index},
    source::{ADAPTER_CONFIG_FILE, CONFIG_FILE, FILE_SUFFIX, INDEX_FILE, WHOLE_FILE, configured_weights},
};
use crate::files::{Draft, ExportLock, ORDINARY, sync_folder};

/// How long the old shards are gone before the new ones come. A loader that is opening one shard after another
/// then fails on a missing one, where it would otherwise go on with the other version's.
const PAUSE_FOR_LOADERS: Duration = Duration::from_millis(200);

/// The files that an export is to put in a folder.
pub struct Replacement<'a> {
    folder: &'a Path,
    /// The new files, without the index.
    pub names: Vec<String>,
}

impl<'a> Replacement<'a> {
    /// Names the files, and checks that loaders will take them.
    pub fn plan(folder: &'a Path, count: usize) -> Result<Self> {
        let numbered = |number| format!("model-{number:05}-of-{count:05}{FILE_SUFFIX}");
        let names = if count == 1 { vec![WHOLE_FILE.into()] } else { (1..=count).map(numbered).collect() };
        let replacement = Self { folder, names };
        replacement.old_files()?;
        Ok(replacement)
    }

    /// The new files, and last the index.
    pub fn paths(&self) -> Vec<PathBuf> {
        self.names.iter().map(String::as_str).chain([INDEX_FILE]).map(|name| self.folder.join(name)).collect()
    }

    /// The files of the checkpoint that is there now. It fails if the new one wouldn't take its place.
    fn old_files(&self) -> Result<BTreeSet<String>> {
        let (folder, paths) = (self.folder, self.paths());
        let whole = folder.join(WHOLE_FILE);
        // Asked both before and after the index is read, since another export may be adding or removing it.
        let has_whole = whole.exists();
        let indexed = Index::read(&folder.join(INDEX_FILE)).map(|index| index.files()).unwrap_or_default();
        let old: BTreeSet<String> = (indexed.iter().map(|name| name.trim_start_matches("./").to_owned()))
            .filter(|name| name.ends_with(FILE_SUFFIX) && !name.contains('/'))
            .collect();
        if has_whole && !paths.contains(&whole) && !old.contains(WHOLE_FILE) && whole.exists() {
            return Err(Error::invalid(format!(
                "loaders would take {whole:?} in place of the exported files; remove it, or choose another folder"
            )));
        }
        // A single shard is among the paths too, but it is only a part of the model.
        let is_exported =
            |path: &PathBuf| paths.contains(path) && (*path == whole || path.ends_with(INDEX_FILE));
        if let Some(named) = configured_weights(folder)?.filter(|named| !is_exported(named)) {
            return Err(Error::invalid(format!(
                "{:?} tells transformers to take {named:?} in place of the exported files; remove its \
                 \"transformers_weights\", or choose another folder",
                folder.join(CONFIG_FILE)
            )));
        }
        let adapter = folder.join(ADAPTER_CONFIG_FILE);
        if adapter.exists() {
            return Err(Error::invalid(format!(
                "{adapter:?} tells transformers to load the folder's adapter; name the {FILE_SUFFIX} file to \
                 write, or choose another folder"
            )));
        }
        let mut replaced = paths.into_iter().chain(old.iter().map(|name| folder.join(name)));
        match replaced.find(|path| path.symlink_metadata().is_ok_and(|found| found.is_dir())) {
            Some(path) => Err(Error::invalid(format!("{path:?} is a folder, so it can't be replaced"))),
            None => Ok(old),
        }
    }

    /// Puts the drafts of [`Self::names`] in place, with this index.
    pub async fn commit(&self, drafts: Vec<Draft>, index: &str, timeout: Duration) -> Result<()> {
        let index_path = self.folder.join(INDEX_FILE);
        let index = Draft::with_bytes(&index_path, ORDINARY, index.as_bytes())?;
        for draft in drafts.iter().chain([&index]) {
            draft.sync()?;
        }
        // Nothing is awaited after this, so Ctrl-C can't stop the steps halfway.
        let _lock = ExportLock::take(self.folder, timeout).await?;
        let old = self.old_files()?;
        let mut doomed: BTreeSet<String> = old.iter().chain(&self.names).cloned().collect();
        let unfinished = index::encode_unfinished(&doomed);
        let unfinished = Draft::with_bytes(&index_path, ORDINARY, unfinished.as_bytes())?;
        unfinished.sync()?;
        // A folder that fails to sync should do so while it still has its old checkpoint.
        sync_folder(self.folder)?;
        // One whole file replaces another in a single rename, so such a folder loads throughout.
        if self.names == [WHOLE_FILE] {
            doomed.remove(WHOLE_FILE);
        }
        let pause = if old.len() > 1 { PAUSE_FOR_LOADERS } else { Duration::ZERO };
        unfinished.place()?;
        self.swap(&doomed, pause, drafts, index)
            .context(|| format!("{:?} may not load until an export to it succeeds", self.folder))
    }

    fn swap(
        &self,
        doomed: &BTreeSet<String>,
        pause: Duration,
        drafts: Vec<Draft>,
        index: Draft,
    ) -> Result<()> {
        sync_folder(self.folder)?;
        for path in doomed.iter().map(|name| self.folder.join(name)) {
            match fs::remove_file(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                removed => removed.context(|| format!("cannot remove {path:?}"))?,
            }
        }
        sync_folder(self.folder)?;
        thread::sleep(pause);
        for draft in drafts {
            draft.place()?;
        }
        sync_folder(self.folder)?;
        index.place()?;
        sync_folder(self.folder)
    }
}
