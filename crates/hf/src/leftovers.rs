//! The small files that earlier exports wrote to a folder, and that the next version lacks.
//!
//! Some would outrank the version's own, as `chat_template.jinja` does `tokenizer_config.json`. So the folder has
//! a list of the files that exports wrote, which tells them from the user's.

use std::{collections::BTreeSet, path::Path};

use reshard_base::{Error, Result};

use super::{
    extras::{Extras, is_plain},
    source::{ADAPTER_CONFIG_FILE, CONFIG_FILE},
    stacks,
    volume::{Staged, Volume},
};

const LIST_FILE: &str = ".exported-files.json";

pub struct Leftovers {
    /// The files that must go.
    pub stale: BTreeSet<String>,
    /// The new list, unless it is as before.
    list: Option<Vec<u8>>,
}

impl Leftovers {
    /// A version that brings no tokenizer keeps the folder's, and likewise for the config and the processor.
    pub fn find(volume: &Volume, folder: &Path, extras: &Extras) -> Result<Self> {
        let path = folder.join(LIST_FILE);
        let text = if volume.has(&path) { volume.read_text(&path)? } else { "[]".into() };
        let listed: BTreeSet<String> = serde_json::from_str(&text)
            .map_err(|error| Error::invalid(format!("{path:?} is damaged ({error}); remove it")))?;
        let is_superseded =
            |old: &String| !extras.has(old) && extras.names().any(|new| Kind::of(old).comes_with(new));
        let (stale, mut kept): (BTreeSet<_>, BTreeSet<_>) =
            listed.iter().filter(|name| is_plain(name)).cloned().partition(is_superseded);
        kept.extend(extras.names().map(String::from));
        let list = (kept != listed).then(|| serde_json::to_vec(&kept).expect("names have an encoding"));
        Ok(Self { stale, list })
    }

    /// A synced draft of the new list, if there is one.
    pub fn draft(&self, volume: &Volume, folder: &Path) -> Result<Option<Staged>> {
        let list = self.list.as_ref().map(|text| volume.stage(&folder.join(LIST_FILE), text)).transpose()?;
        list.iter().try_for_each(Staged::sync).map(|()| list)
    }
}

/// The files that a version replaces together, or not at all.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Config,
    Processor,
    /// A tokenizer's files may have any names, so this is every other file.
    Tokenizer,
}

impl Kind {
    fn of(name: &str) -> Self {
        match name {
            CONFIG_FILE | ADAPTER_CONFIG_FILE | stacks::FILE | "generation_config.json" => Self::Config,
            _ if name.contains("quant") && name.ends_with(".json") => Self::Config,
            _ if name.contains("processor") => Self::Processor,
            _ => Self::Tokenizer,
        }
    }

    /// Whether a version that has this file brings the whole kind.
    fn comes_with(self, name: &str) -> bool {
        match self {
            Self::Config => [CONFIG_FILE, ADAPTER_CONFIG_FILE].contains(&name),
            Self::Processor => Self::of(name) == self,
            Self::Tokenizer => ["tokenizer", "vocab", "tekken"].iter().any(|start| name.starts_with(start)),
        }
    }
}
