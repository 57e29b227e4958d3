//! What the path of an export stands for, and whether it may be replaced.

use std::path::Path;

use reshard_base::{Error, Result};

use super::{
    header::Header,
    index::Index,
    source::{FILE_SUFFIX, INDEX_FILE, WHOLE_FILE, is_index},
    volume::Volume,
};
use reshard_files as files;

/// Whether the export is to one file, and not a folder. It fails if that file would destroy something else.
pub fn is_one_file(volume: &Volume, path: &Path) -> Result<bool> {
    let (folder, name) = (files::parent(path), path.file_name().unwrap_or_default().to_string_lossy());
    if volume.has_folder(path) {
        return Ok(false);
    }
    if is_index(&name) {
        return Err(Error::invalid(format!("{path:?} names an index; export to its folder, {folder:?}")));
    }
    // vLLM goes by the index, and transformers takes this name first.
    let index = folder.join(INDEX_FILE);
    let names_others =
        |index: Index| index.files().iter().any(|shard| index.locate(shard) != folder.join(WHOLE_FILE));
    if name == WHOLE_FILE && Index::read(volume, &index).is_ok_and(names_others) {
        return Err(Error::invalid(format!(
            "some loaders would take the files that {index:?} names in place of {path:?}; export to the folder, or to \
             another name"
        )));
    }
    if !volume.has_file(path) {
        return Ok(name.ends_with(FILE_SUFFIX));
    }
    if !name.ends_with(FILE_SUFFIX) && !is_empty_or_safetensors(volume, path)? {
        return Err(Error::invalid(format!(
            "{path:?} is not a safetensors file, so it is not replaced; remove it, or choose another name"
        )));
    }
    let indexes = volume.visible(folder).unwrap_or_default().into_iter().filter(|name| is_index(name));
    let has_it_as_a_shard = |index: &Index| {
        let shards = index.files();
        shards.len() > 1 && shards.iter().any(|shard| folder.join(&*name) == index.locate(shard))
    };
    match indexes.filter_map(|index| Index::read(volume, &folder.join(index)).ok()).find(has_it_as_a_shard) {
        Some(index) => Err(Error::invalid(format!(
            "{path:?} is one shard of {:?}, so loaders would get a mix; export to the folder, or to another name",
            index.path
        ))),
        None => Ok(true),
    }
}

fn is_empty_or_safetensors(volume: &Volume, path: &Path) -> Result<bool> {
    let file = volume.open(path)?;
    Ok(file.bytes() == 0 || Header::read(file.reader(), file.bytes()).is_ok())
}
