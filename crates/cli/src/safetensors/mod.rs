//! `reshard import` and `reshard export`.

mod batches;
mod checkpoint;
mod export;
mod extras;
mod header;
mod import;
mod index;
mod leftovers;
mod meta;
mod part;
pub mod preflight;
mod replace;
mod share;
mod source;
mod stacks;
mod sweep;
mod target;
mod volume;
mod weights;

pub use export::{ExportArgs, export};
pub use extras::file_in;
pub use import::{ImportArgs, import};
