//! Imports a Hugging Face checkpoint as a version, and exports a version as one.
//!
//! A checkpoint is safetensors files and the small files beside them, on this machine, in a bucket or on the Hub.
//! Open an [`Import`] or an [`Export`] first, which finds what is wrong with the files before any cluster is asked.
//! The calls need Tokio's runtime of several threads.

#![forbid(unsafe_code)]

mod batches;
mod caller;
mod checkpoint;
mod export;
mod extras;
mod header;
mod import;
mod index;
mod leftovers;
mod meta;
mod modules;
mod part;
pub mod preflight;
mod receipt;
mod replace;
mod share;
mod source;
mod stacks;
mod sweep;
mod target;
mod volume;
mod weights;

pub use caller::{Caller, Progress, Stop};
pub use export::{Export, ExportOptions, Exported};
pub use extras::file_in;
pub use import::{Import, ImportOptions, Imported};
pub use meta::{Meta, parse as parse_meta};

/// A number of bytes, for a message.
fn size(bytes: u64) -> String {
    bytesize::ByteSize(bytes).display().iec().to_string()
}
