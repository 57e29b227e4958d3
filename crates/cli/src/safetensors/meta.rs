//! Carries the files' own metadata in a version's meta.

use std::collections::BTreeMap;

use serde_json::{
    Value,
    value::{RawValue, to_raw_value},
};

use super::header::Metadata;

/// The key of a version's meta under which a file's own metadata is kept.
const META_KEY: &str = "safetensors";

/// A JSON object whose values stay as they were written, since parsing a number can change it.
pub type Meta = BTreeMap<String, Box<RawValue>>;

pub fn parse(text: &str) -> serde_json::Result<Meta> {
    // A writer makes this check too, of nesting and of numbers' range, but only after it has fenced others.
    serde_json::from_str::<Value>(text)?;
    serde_json::from_str(text)
}

/// The meta of an imported version, if there is any.
pub fn for_import(mut meta: Meta, metadata: &Metadata) -> Option<String> {
    if !metadata.is_empty() {
        meta.insert(META_KEY.into(), to_raw_value(metadata).expect("its keys are text"));
    }
    (!meta.is_empty()).then(|| serde_json::to_string(&meta).expect("its keys are text"))
}

/// What `import` kept of a file's metadata. Other meta is the trainer's own, and stays in the store.
pub fn for_export(meta: Option<&str>) -> Metadata {
    let kept = || serde_json::from_str(parse(meta?).ok()?.get(META_KEY)?.get()).ok();
    let mut metadata: Metadata = kept().unwrap_or_default();
    // Some loaders refuse a file that doesn't say whose conventions its tensors follow.
    metadata.entry("format".into()).or_insert_with(|| "pt".into());
    metadata
}
