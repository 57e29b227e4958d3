//! A pretended next release, for tests and benchmarks of rolling upgrades. No wheel has it.
//!
//! With the cargo feature `pretend`, one program plays both releases. It is the next one if `$RESHARD_PRETEND_NEXT_RELEASE` is
//! set, and then has one more feature level. Its calls to the catalog have a new field. At the new level the leader logs a new
//! command for each commit that it reports to such a caller, and the catalog counts those in a new field.
//!
//! Otherwise the program skips those fields and fails on that command, as one that lacks them does.
//! All their names start with "pretend", which keeps them out of the golden samples.

use std::sync::LazyLock;

use serde::{
    Deserialize, Deserializer,
    de::{Error, IgnoredAny},
};

/// The variable that makes a process the next release.
pub const VARIABLE: &str = "RESHARD_PRETEND_NEXT_RELEASE";

/// Whether this process is the next release.
pub fn is_on() -> bool {
    static IS_ON: LazyLock<bool> = LazyLock::new(|| std::env::var_os(VARIABLE).is_some());
    *IS_ON
}

/// For `#[serde(deserialize_with)]`: a field that only the next release knows.
pub fn field<'de, T: Default + Deserialize<'de>, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    if is_on() { T::deserialize(from) } else { IgnoredAny::deserialize(from).map(|_| T::default()) }
}

/// The same for the contents of a variant.
pub fn variant<'de, T: Deserialize<'de>, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    if is_on() { T::deserialize(from) } else { Err(D::Error::custom("unknown variant")) }
}
