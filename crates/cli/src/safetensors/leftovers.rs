//! The small files that earlier exports wrote to a folder, and that the next version lacks.
//!
//! Some would outrank the version's own, as `chat_template.jinja` does `tokenizer_config.json`. So the folder has
//! a list of the files that exports wrote, which tells them from the user's.

use std::{collections::BTreeSet, path::Path};

use reshard_base::{Error, Result};

use super::extras::{Extras, is_plain};
use crate::files::{self, Draft, ORDINARY};

const LIST_FILE: &str = ".exported-files.json";
/// The name of each of a tokenizer's files has one of these.
const TOKENIZER_WORDS: [&str; 5] = ["token", "vocab", "merges", "chat_template", "piece"];

pub struct Leftovers {
    /// The files that must go.
    pub stale: BTreeSet<String>,
    /// The new list, unless it is as before.
    pub list: Option<Draft>,
}

impl Leftovers {
    /// A version that brings no tokenizer keeps the folder's, and one that brings no other files keeps those.
    pub fn find(folder: &Path, extras: &Extras) -> Result<Self> {
        let path = folder.join(LIST_FILE);
        let text = if path.exists() { files::read_text(&path)? } else { "[]".into() };
        let listed: BTreeSet<String> = serde_json::from_str(&text)
            .map_err(|error| Error::invalid(format!("{path:?} is damaged ({error}); remove it")))?;
        let is_superseded = |old: &String| {
            !extras.has(old) && extras.names().any(|new| is_of_a_tokenizer(new) == is_of_a_tokenizer(old))
        };
        let (stale, mut kept): (BTreeSet<_>, BTreeSet<_>) =
            listed.iter().filter(|name| is_plain(name)).cloned().partition(is_superseded);
        kept.extend(extras.names().map(String::from));
        let text = serde_json::to_vec(&kept).expect("names have an encoding");
        let list = (kept != listed).then(|| Draft::with_bytes(&path, ORDINARY, &text)).transpose()?;
        list.iter().try_for_each(Draft::sync)?;
        Ok(Self { stale, list })
    }
}

fn is_of_a_tokenizer(name: &str) -> bool {
    TOKENIZER_WORDS.iter().any(|word| name.contains(word))
}
