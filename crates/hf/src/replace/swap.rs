//! Puts an export's files in place, so that the folder loads at every instant as one version or not at all.
//!
//! A local folder has all new files on its disk as drafts by then, and is synced between these steps:
//!
//! 1. The index is replaced by one that can't be loaded. With no index at all, loaders would turn to other
//!    files, such as an old `pytorch_model.bin`.
//! 2. The old files are removed, so that a loader that ignores indexes never sees two versions either. So are
//!    the small files that only an earlier version had.
//! 3. The version's config and other small files get their names.
//! 4. The new weights get theirs, after a pause if a loader may have read other small files.
//! 5. The new index gets its name.
//!
//! The [`Receipt`] names the new files before the first step, and only those before the last.
//!
//! A bucket's steps are slow, and a request that was repeated may take effect again later. So there the old weights go
//! last, and no file is deleted that the export then writes. See `journal/exports-to-a-bucket.md`.

use std::{collections::BTreeSet, path::PathBuf, thread, time::Duration};

use reshard_base::{Context, Result, checksum};

use super::{PENDING_FILE, Replacement, is_drawn};
use crate::{
    Caller, Stop,
    header::Header,
    index,
    leftovers::Leftovers,
    receipt::Receipt,
    source::{ADAPTER_CONFIG_FILE, ADAPTER_FILE, INDEX_FILE, WHOLE_FILE},
    volume::{Staged, Volume},
};

/// How long a folder doesn't load after its small files have changed. A loader that has just read the old ones then
/// fails, where it would otherwise go on with the new weights.
const PAUSE_FOR_LOADERS: Duration = Duration::from_millis(200);
/// It never exists. Deleting it shows, before anything changes, that the export has the right to delete.
const PROBE_FILE: &str = ".reshard-export.probe";

impl Replacement<'_> {
    /// Puts the drafts with these headers in place, with their index and the small files. It returns all paths.
    pub async fn commit(
        mut self,
        mut weights: Vec<Staged>,
        headers: &[Header],
        caller: &Caller,
    ) -> Result<Vec<PathBuf>> {
        // Local drafts are read back while the disk takes them.
        let checksums = weights.iter().map(Staged::checksum).collect::<Result<Vec<_>>>()?;
        weights.iter().try_for_each(Staged::sync)?;
        let extras = self.extras.drafts(self.volume, self.folder)?;
        let _lock = self.volume.lock(self.folder, caller.bulk_timeout).await?;
        self.volume.refresh();
        match self.volume {
            Volume::Local => {
                let old = self.old_files()?;
                if self.avoid_old_names() {
                    for (staged, name) in weights.iter_mut().zip(&self.names) {
                        if let Staged::File(draft) = staged {
                            draft.set_name(name);
                        }
                    }
                }
                self.swap_locally(old, (weights, extras), headers, self.receipt(checksums)?, &caller.stop)
                    .await?;
            }
            Volume::Remote(remote) => {
                let mut receipt = self.receipt(checksums)?;
                let reused = self.paths().into_iter().filter(|path| !is_drawn(path));
                remote.void_earlier_writes(
                    reused.chain([receipt.path.clone()]).collect(),
                    mark().len() as u64,
                )?;
                remote.check_watched()?;
                self.swap_in_bucket(weights, extras, headers, &mut receipt)?;
                receipt.finish().context(|| format!("{:?} has the new version", self.folder))?;
            }
        }
        Ok(self.paths())
    }

    /// `checksums` are those of the weights.
    fn receipt(&self, checksums: Vec<u64>) -> Result<Receipt<'_>> {
        let small = self.extras.files().map(|(name, bytes)| (name.to_owned(), checksum(bytes)));
        let all = self.names.iter().cloned().zip(checksums).chain(small);
        Receipt::of_folder(self.volume, self.folder, all.collect(), self.names.clone())
    }

    async fn swap_locally(
        &self,
        old: BTreeSet<String>,
        (weights, mut extras): (Vec<Staged>, Vec<Staged>),
        headers: &[Header],
        mut receipt: Receipt<'_>,
        stop: &Stop,
    ) -> Result<()> {
        let (volume, folder) = (self.volume, self.folder);
        let index = self.index_draft(&index::encode(&self.names, headers))?;
        let mut doomed: BTreeSet<String> = old.iter().chain(&self.names).cloned().collect();
        let unfinished = self.index_draft(&index::encode_unfinished(&doomed))?;
        index.iter().chain(&unfinished).try_for_each(Staged::sync)?;
        // A folder that fails to sync should do so while it still has its old checkpoint.
        volume.sync_folder(folder)?;
        let leftovers = self.leftovers()?;
        let list = leftovers.draft(volume, folder)?;
        let small_files_change = self.changes_small_files(&leftovers);
        if !small_files_change {
            extras.clear();
        }
        let must_pause = small_files_change && self.has_weights(&old);
        // One whole file replaces another in a single rename, so such a folder loads throughout.
        if let ([whole], false) = (&self.names[..], small_files_change) {
            doomed.remove(whole);
        }
        let begun = receipt.begin()?;
        stop.last_chance().await;
        volume.place_and_sync(vec![begun])?;
        volume.place(unfinished)?;
        self.while_unloadable(|| {
            volume.sync_folder(folder)?;
            self.remove(&doomed)?;
            self.place_small_files(&leftovers, list, extras, must_pause)?;
            volume.place_and_sync(weights)?;
            receipt.finish()?;
            volume.place_and_sync(Vec::from_iter(index))
        })
    }

    fn swap_in_bucket(
        &self,
        mut weights: Vec<Staged>,
        extras: Vec<Staged>,
        headers: &[Header],
        receipt: &mut Receipt<'_>,
    ) -> Result<()> {
        let (volume, folder, old) = (self.volume, self.folder, self.old_files()?);
        let pending = folder.join(PENDING_FILE);
        let (leftovers, had_weights) = (self.leftovers()?, self.has_weights(&old));
        let small_files_change = self.changes_small_files(&leftovers) || old.contains(ADAPTER_CONFIG_FILE);
        volume.remove([folder.join(PROBE_FILE)].into_iter())?;
        volume.place([receipt.begin()?])?;
        let list = leftovers.draft(volume, folder)?;
        if self.names.is_empty() {
            return self.place_small_files(&leftovers, list, extras, false);
        }

        // Loaders begin with the index, or with an adapter's config.
        let entry = folder.join(if self.has_index() { INDEX_FILE } else { ADAPTER_CONFIG_FILE });
        let (mut last, extras): (Vec<_>, Vec<_>) =
            extras.into_iter().partition(|staged| matches!(staged, Staged::Small(path, _) if *path == entry));
        last.extend(self.index_draft(&index::encode(&self.names, headers))?);
        let unfinished = index::encode_unfinished(&old.iter().chain(&self.names).cloned().collect());
        let outranks_index =
            |name: &String| [WHOLE_FILE, ADAPTER_FILE, ADAPTER_CONFIG_FILE].contains(&&**name);
        let (outranking, shards): (BTreeSet<_>, BTreeSet<_>) =
            old.into_iter().filter(|name| !self.names.contains(name)).partition(outranks_index);

        volume.place([volume.stage(&pending, unfinished.as_bytes())?])?;
        if had_weights && !self.names.iter().any(outranks_index) {
            volume.place(weights.drain(..))?;
        }
        if small_files_change || !had_weights {
            volume.place([volume.stage(&entry, unfinished.as_bytes())?])?;
            self.while_unloadable(|| {
                self.remove(&outranking)?;
                self.place_small_files(&leftovers, list, extras, had_weights)?;
                volume.place(weights)?;
                volume.place(last)
            })?;
        } else {
            volume.place(list)?;
            volume.place(weights)?;
            volume.place(last)?;
            self.while_unloadable(|| self.remove(&outranking))?;
        }
        self.remove(&shards).and_then(|()| volume.remove([pending].into_iter())).context(|| {
            format!("{folder:?} has the new version, and may have old shards until an export to it succeeds")
        })
    }

    fn while_unloadable(&self, steps: impl FnOnce() -> Result<()>) -> Result<()> {
        steps().context(|| format!("{:?} may not load until an export to it succeeds", self.folder))
    }

    fn place_small_files(
        &self,
        leftovers: &Leftovers,
        list: Option<Staged>,
        extras: Vec<Staged>,
        must_pause: bool,
    ) -> Result<()> {
        self.remove(&leftovers.stale)?;
        self.volume.place_and_sync(Vec::from_iter(list))?;
        self.volume.place_and_sync(extras)?;
        if must_pause {
            thread::sleep(PAUSE_FOR_LOADERS);
        }
        Ok(())
    }

    fn remove(&self, names: &BTreeSet<String>) -> Result<()> {
        if names.is_empty() {
            return Ok(());
        }
        if let Volume::Remote(_) = self.volume {
            // A late deletion removes only the bytes that it was meant for, so those must never come back under that name.
            self.volume.refresh();
            let paths = names.iter().map(|name| self.folder.join(name));
            let present = Vec::from_iter(paths.filter(|path| !is_drawn(path) && self.volume.has_file(path)));
            let mark = mark();
            self.volume.place(present.into_iter().map(|path| Staged::Small(path, mark.clone())))?;
        }
        self.volume.remove(names.iter().map(|name| self.folder.join(name)))?;
        self.volume.sync_folder(self.folder)
    }

    fn index_draft(&self, text: &str) -> Result<Option<Staged>> {
        let draft = || self.volume.stage(&self.folder.join(INDEX_FILE), text.as_bytes());
        self.has_index().then(draft).transpose()
    }
}

/// Bytes that no file has had, always of one length.
fn mark() -> Vec<u8> {
    index::encode_unfinished(&BTreeSet::new()).into_bytes()
}
