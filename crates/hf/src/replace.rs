//! Plans the replacement of a folder's checkpoint: the new files' names, the old files, and whether loaders would take
//! the new ones.
//!
//! A load is no instant, so no shard ever takes a name that an earlier index had: a loader with that index then
//! misses a file, however slow it is. The config has a fixed name, so it changes only at the user's word.

mod swap;

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use reshard_base::{Error, Result};

use super::{
    ExportOptions,
    extras::{Extras, holds_weights},
    index::{self, Index},
    leftovers::Leftovers,
    receipt::check_exported,
    source::{
        ADAPTER_CONFIG_FILE, ADAPTER_FILE, ADAPTER_PICKLE_FILE, CONFIG_FILE, FILE_SUFFIX, INDEX_FILE,
        WHOLE_FILE, configured_weights, has_own_loader,
    },
    volume::Volume,
};

/// While a bucket has two versions' weights, this names them all, for the next export to remove.
const PENDING_FILE: &str = ".reshard-export.pending";

/// The files that an export is to put in a folder.
pub struct Replacement<'a> {
    volume: &'a Volume,
    folder: &'a Path,
    /// The new files of weights. An export of only the small files has none.
    names: Vec<String>,
    extras: Extras,
    options: ExportOptions,
}

impl<'a> Replacement<'a> {
    /// Names `count` files of weights, and checks that loaders will take them.
    pub fn plan(
        volume: &'a Volume,
        folder: &'a Path,
        count: usize,
        extras: Extras,
        options: ExportOptions,
    ) -> Result<Self> {
        let whole = if extras.are_an_adapters() { ADAPTER_FILE } else { WHOLE_FILE };
        let names = if count == 1 { vec![whole.into()] } else { shard_names("model", count) };
        let mut replacement = Self { volume, folder, names, extras, options };
        if let Volume::Remote(remote) = volume {
            replacement.paths().iter().try_for_each(|path| remote.check_name(path))?;
            for name in [INDEX_FILE, WHOLE_FILE, CONFIG_FILE, ADAPTER_FILE, ADAPTER_CONFIG_FILE] {
                remote.watch(&folder.join(name))?;
            }
            // An upload can't change its name later.
            replacement.avoid_old_names();
            // Loaders take the whole file whatever the index says, so it must go before a small file changes. The new
            // weights must be there by then.
            if replacement.names == [WHOLE_FILE]
                && (remote.may_lose_whole_file(folder)
                    || (volume.has(&folder.join(WHOLE_FILE))
                        && replacement.changes_small_files(&replacement.leftovers()?)))
            {
                replacement.draw_names();
            }
        }
        let old = replacement.old_files();
        volume.check_answered().and(old)?;
        Ok(replacement)
    }

    /// Only a folder's first checkpoint is sure to have names that no loader has seen. It tells whether any changed.
    fn avoid_old_names(&mut self) -> bool {
        let must = self.names.len() > 1 && self.volume.has(&self.folder.join(INDEX_FILE));
        if must {
            self.draw_names();
        }
        must
    }

    fn draw_names(&mut self) {
        self.names = shard_names(&format!("model-{:012x}", fastrand::u64(..1 << 48)), self.names.len());
    }

    fn has_index(&self) -> bool {
        !self.names.is_empty() && !self.extras.are_an_adapters()
    }

    fn leftovers(&self) -> Result<Leftovers> {
        Leftovers::find(self.volume, self.folder, &self.extras)
    }

    fn changes_small_files(&self, leftovers: &Leftovers) -> bool {
        !leftovers.stale.is_empty() || !self.extras.are_in(self.volume, self.folder)
    }

    /// The new files: the weights, their index, and the others.
    pub fn paths(&self) -> Vec<PathBuf> {
        let index = self.has_index().then_some(INDEX_FILE);
        let names = self.names.iter().map(String::as_str).chain(index).chain(self.extras.names());
        names.map(|name| self.folder.join(name)).collect()
    }

    /// The files of the checkpoint that is there now. It fails if the new one wouldn't take its place.
    fn old_files(&self) -> Result<BTreeSet<String>> {
        let old = match (self.names.is_empty(), self.extras.are_an_adapters()) {
            (true, _) => check_has_no_weights(self.volume, self.folder).map(|()| BTreeSet::new())?,
            (false, true) => self.old_adapter()?,
            (false, false) => self.old_model()?,
        };
        let mut replaced = self.paths().into_iter().chain(old.iter().map(|name| self.folder.join(name)));
        if let Some(path) = replaced.find(|path| self.volume.is_taken_by_a_folder(path)) {
            return Err(Error::invalid(format!("{path:?} is a folder, so it can't be replaced")));
        }
        if !self.options.overwrite {
            self.check_destroys_nothing(&old)?;
        }
        self.check_config(&old).map(|()| old)
    }

    /// Every file that is to be removed, or to get other bytes, must be an export's. An index only lists the others.
    fn check_destroys_nothing(&self, old: &BTreeSet<String>) -> Result<()> {
        let Self { volume, folder, extras, .. } = self;
        let stale = self.leftovers()?.stale;
        let removed = old.iter().chain(&self.names).chain(&stale).map(String::as_str);
        let is_allowed =
            |name| self.options.replace_config && [CONFIG_FILE, ADAPTER_CONFIG_FILE].contains(&name);
        let changed = extras.names().filter(|name| !is_allowed(*name) && !extras.is_in(volume, folder, name));
        check_exported(volume, folder, removed.chain(changed))
    }

    fn has_weights(&self, old: &BTreeSet<String>) -> bool {
        old.iter().chain(&self.names).any(|name| self.volume.has(&self.folder.join(name)))
    }

    /// A loader that has read the old config would go on with the new weights, and nothing shows whether one runs.
    fn check_config(&self, old: &BTreeSet<String>) -> Result<()> {
        let Self { volume, folder, .. } = *self;
        let differs = |name: &&str| {
            let path = folder.join(name);
            volume.has(&path)
                && !self.extras.is_in(volume, folder, name)
                && !index::is_unfinished(volume, &path)
        };
        match [CONFIG_FILE, ADAPTER_CONFIG_FILE].into_iter().find(differs) {
            Some(name) if !self.options.replace_config && self.has_weights(old) => {
                Err(Error::conflict(format!(
                    "the version's {name} differs from {:?}, so a running loader could pair that with the new weights; \
                 choose another folder, or add --replace-config if nothing is loading this one",
                    folder.join(name)
                )))
            }
            _ => Ok(()),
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
        // A damaged list is replaced, but one that can't be read now may name shards that would stay.
        for path in [INDEX_FILE, PENDING_FILE].map(|name| folder.join(name)) {
            if let (Volume::Local, true) = (self.volume, self.volume.has_file(&path)) {
                self.volume.read(&path, 0)?;
            }
        }
        let lists = [INDEX_FILE, PENDING_FILE].map(|name| Index::read(self.volume, &folder.join(name)));
        let indexed = Vec::from_iter(lists.iter().flatten().flat_map(Index::files));
        let mut old: BTreeSet<String> = (indexed.iter().map(|name| name.trim_start_matches("./").to_owned()))
            .filter(|name| name.ends_with(FILE_SUFFIX) && !name.contains('/'))
            .collect();
        // Loaders would take it in place of the exported files.
        if self.volume.has(&whole) {
            old.insert(WHOLE_FILE.into());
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
        // With its config there, transformers would load the folder's adapter on top of the exported model.
        let has = |name: &&str| self.volume.has(&folder.join(name));
        if has(&ADAPTER_CONFIG_FILE)
            || check_exported(self.volume, folder, [ADAPTER_FILE].into_iter()).is_ok()
        {
            old.extend([ADAPTER_CONFIG_FILE, ADAPTER_FILE].into_iter().filter(has).map(String::from));
        }
        Ok(old)
    }
}

/// Small files alone would pass for those of whichever weights the folder has.
pub fn check_has_no_weights(volume: &Volume, folder: &Path) -> Result<()> {
    let names = if volume.has(folder) { volume.visible(folder)? } else { BTreeSet::new() };
    names.iter().find(|name| holds_weights(name)).map_or(Ok(()), |name| {
        Err(Error::invalid(format!(
            "--no-weights needs a folder without weights, and {folder:?} has {name:?}"
        )))
    })
}

/// Names in Hugging Face's pattern, which `save_pretrained` knows for old shards.
fn shard_names(stem: &str, count: usize) -> Vec<String> {
    (1..=count).map(|number| format!("{stem}-{number:05}-of-{count:05}{FILE_SUFFIX}")).collect()
}

/// Whether a shard has a name that an export has drawn at random.
pub fn is_drawn(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let is_random = |word: &str| word.len() == 12 && word.bytes().all(|it| it.is_ascii_hexdigit());
    matches!(Vec::from_iter(name.split('-'))[..], ["model", word, _, "of", _] if is_random(word))
}
