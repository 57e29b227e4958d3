//! `reshard import` and `reshard export`.

mod batches;
mod checkpoint;
mod export;
mod header;
mod import;

pub use export::{ExportArgs, export};
pub use import::{ImportArgs, import};

/// The key of a version's meta under which a file's own metadata is kept.
const META_KEY: &str = "safetensors";
