//! `reshard import` and `reshard export`.

mod batches;
mod checkpoint;
mod export;
mod extras;
mod header;
mod import;
mod index;
mod meta;
mod preflight;
mod replace;
mod source;

pub use export::{ExportArgs, export};
pub use extras::file_in;
pub use import::{ImportArgs, import};
