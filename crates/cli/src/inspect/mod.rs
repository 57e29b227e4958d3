//! The commands that only look: `ls`, `show` and `status`.

mod ls;
mod show;
mod status;

pub use ls::{LsArgs, find_model, ls};
use reshard_proto::VersionInfo;
use serde_json::{Value, json};
pub use show::{ShowArgs, show};
pub use status::{StatusArgs, status};

/// A version, as `ls` and `show` both describe it.
fn version_json(version: &VersionInfo) -> Value {
    json!({
        "version": version.number,
        "step": version.step,
        "time": crate::output::time(version.time_ms),
        "time_ms": version.time_ms,
        "bytes": version.bytes,
        "run": version.run,
        "pins": version.pins,
        "durability": version.durability,
        "layout": version.layout.to_string(),
    })
}
