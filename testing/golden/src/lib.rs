//! Golden files that pin an encoding, with a sample of every variant of every enum that a message can contain.
//!
//! Nobody lists the samples: they are made from the types' own `Deserialize`, at any depth.

#![forbid(unsafe_code)]

mod positional;
mod sampler;
mod tagged;

pub use positional::Positional;
pub use tagged::Golden;

/// If this is set, the files that no release depends on are written.
const WRITE_VARIABLE: &str = "RESHARD_WRITE_GOLDEN";

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}
