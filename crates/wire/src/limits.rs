//! Limits on what users name and attach.

use reshard_base::{Error, Result};

/// The longest model, run, pin, reader or host name, in bytes.
pub const MAX_NAME_BYTES: usize = 512;
/// The most metadata that one version carries, in bytes.
pub const MAX_META_BYTES: usize = 1 << 20;
/// The size of the catalog past which it takes no more versions or pins. A voter can be sent 2 GiB.
pub const MAX_CATALOG_BYTES: u64 = 1280 << 20;
/// The most ranks in a writer group.
pub const MAX_WORLD_SIZE: u32 = 1 << 16;
/// The most open readers that a cluster lists. Each rank of a group counts.
pub const MAX_READERS: usize = 1 << 16;
/// The most holds and leases on one model: 16 for each of 8,192 workers that have no node to share them.
pub const MAX_HOLDS_PER_MODEL: u64 = 1 << 17;
/// The highest version number. It fits a signed 64-bit integer, as most languages want.
pub const MAX_VERSION: u64 = i64::MAX as u64;
/// The most versions of a model that wait to be saved. A quarter of them may be put off, and the rest outlasts two passes
/// of reading and a repair.
pub const MAX_UNSAVED_VERSIONS: usize = 32;
/// So many of a model's publishes are saved at once, after a caller has waited for a version that was committed already.
pub const SAVED_AT_ONCE_AFTER_A_WAIT: u8 = 16;
/// The most versions of a model that stay only because they wait to be archived.
pub const MAX_KEPT_FOR_ARCHIVE: usize = 8;

/// What a version's name begins with, if it names the version by its training step.
pub const STEP_PREFIX: &str = "step:";

/// Checks a name. `what` says whose it is.
pub fn check_name(what: &str, name: &str) -> Result<()> {
    if name.is_empty() || name.len() > MAX_NAME_BYTES {
        let len = name.len();
        return Err(Error::invalid(format!("a {what} name has 1 to {MAX_NAME_BYTES} bytes, not {len}")));
    }
    Ok(())
}

/// Checks a pin's name, which must be usable wherever a version number is.
pub fn check_pin(name: &str) -> Result<()> {
    if name.starts_with(STEP_PREFIX) {
        return Err(Error::invalid(format!(
            "the pin name {name:?} would be read as a step; choose one that doesn't begin with {STEP_PREFIX:?}"
        )));
    }
    check_stored_pin(name)
}

/// Checks a pin's name in the log, where one from before release 0.7 may be spelled like a step.
pub fn check_stored_pin(name: &str) -> Result<()> {
    check_name("pin", name)?;
    if name.parse::<u64>().is_ok() {
        return Err(Error::invalid(format!("the pin name {name:?} would be read as a version number")));
    }
    Ok(())
}

/// Checks a rank against its group's size.
pub fn check_rank(rank: u32, world_size: u32) -> Result<()> {
    if !(1..=MAX_WORLD_SIZE).contains(&world_size) {
        return Err(Error::invalid(format!("the world size is 1 to {MAX_WORLD_SIZE}, not {world_size}")));
    }
    if rank >= world_size {
        return Err(Error::invalid(format!("rank {rank} is outside a world size of {world_size}")));
    }
    Ok(())
}

/// How many numbers an era has. Those of the Nth era lie above N times this.
pub const BAND: u64 = 1_000_000_000_000;
/// More groups than lost voters can have opened without the survivor.
pub const GROUPS_PER_ERA: u64 = 1 << 32;

/// Refuses more for a catalog of this size.
pub fn check_catalog_size(bytes: u64) -> Result<()> {
    if bytes <= MAX_CATALOG_BYTES {
        return Ok(());
    }
    Err(Error::full(format!(
        "the catalog has {} MiB of versions, metadata and pins, and its limit is {} MiB; `unpin` or `rm` old \
         versions, or lower `retain`",
        bytes.div_ceil(1 << 20),
        MAX_CATALOG_BYTES >> 20
    )))
}
