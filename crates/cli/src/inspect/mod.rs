//! The commands that only look: `diff`, `ls`, `readers`, `show` and `status`.

mod diff;
mod ls;
mod perfetto;
mod readers;
mod show;
mod status;
mod trace;

pub use diff::{DiffArgs, diff};
pub use ls::{LsArgs, find_model, ls};
pub use readers::{ReadersArgs, readers};
use reshard_wire::{Footprint, VersionInfo, percent};
use serde_json::{Value, json};
pub use show::{ShowArgs, show};
pub use status::{StatusArgs, once_saved, status};
pub use trace::{TraceArgs, trace};

/// A version, as `ls` and `show` both describe it.
fn version_json(version: &VersionInfo) -> Value {
    json!({
        "version": version.number,
        "step": version.step,
        "time": crate::output::time(version.time_ms),
        "time_ms": version.time_ms,
        "bytes": version.bytes,
        "changed_fraction": version.changed_fraction(),
        "stored_bytes": version.stored_bytes(),
        "run": version.run,
        "pins": version.pins,
        "durability": version.durability,
        "state": version.state,
        "archive": version.archive,
        "layout": version.layout.to_string(),
    })
}

/// How much of a version has changed, and what one copy of it added to the disks.
fn footprint_cells(footprint: Option<Footprint>) -> [String; 2] {
    let changed = footprint.and_then(Footprint::changed_fraction).map(percent);
    [changed, footprint.map(|it| crate::output::size(it.stored_bytes))].map(crate::output::list)
}
