//! The layers that a model of sentence-transformers keeps in folders of their own, such as a last projection.
//!
//! Their weights travel as small files. vLLM passes over a module whose files are missing, and answers without it.

use std::path::Path;

use reshard_base::{Error, Result};
use serde::Deserialize;

use super::{
    extras::{holds_weights, is_plain},
    source::FILE_SUFFIX,
    volume::Volume,
};

pub const FILE: &str = "modules.json";
/// A router has a folder for each of its own modules. A link that leads in a circle has no end.
const MAX_DEPTH: usize = 4;

#[derive(Deserialize)]
#[serde(untagged)]
enum List {
    Bare(Vec<Module>),
    Named { modules: Vec<Module> },
}

#[derive(Deserialize)]
struct Module {
    path: String,
}

/// The paths, from the folder, of the files that its modules are loaded from.
pub fn files(volume: &Volume, folder: &Path) -> Result<Vec<String>> {
    let (list, mut names) = (folder.join(FILE), Vec::new());
    if !volume.has_file(&list) {
        return Ok(names);
    }
    // Another program may have a file of that name.
    let Ok(List::Bare(modules) | List::Named { modules }) = serde_json::from_str(&volume.read_text(&list)?)
    else {
        return Ok(names);
    };
    for Module { path } in modules {
        let module = path.trim_start_matches("./").trim_end_matches('/');
        if ["", "."].contains(&module) {
            continue;
        }
        if !is_plain(module) {
            return Err(Error::invalid(format!(
                "{list:?} has a module in {path:?}, which is hidden or outside"
            )));
        }
        // A module with no files, such as a norm, has no folder in git.
        if volume.has_folder(&folder.join(module)) {
            add_files(volume, folder, module, MAX_DEPTH, &mut names)?;
        }
    }
    Ok(names)
}

fn add_files(
    volume: &Volume,
    folder: &Path,
    module: &str,
    depth: usize,
    names: &mut Vec<String>,
) -> Result<()> {
    let place = folder.join(module);
    let found = volume.visible(&place)?;
    let is_other_weights = |name: &String| holds_weights(name) && !name.ends_with(FILE_SUFFIX);
    if let Some(other) = found.iter().find(|name| is_other_weights(name))
        && !found.iter().any(|name| name.ends_with(FILE_SUFFIX))
    {
        return Err(Error::invalid(format!(
            "the model needs {:?}, which is not safetensors; convert it, as saving the model again does",
            place.join(other)
        )));
    }
    for name in found.iter().filter(|name| !is_other_weights(name)) {
        let path = format!("{module}/{name}");
        match (volume.has_folder(&place.join(name)), depth) {
            (false, _) => names.push(path),
            (true, 0) => return Err(Error::invalid(format!("{:?} is nested too deeply", place.join(name)))),
            (true, _) => add_files(volume, folder, &path, depth - 1, names)?,
        }
    }
    Ok(())
}
