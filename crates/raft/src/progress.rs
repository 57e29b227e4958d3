//! How much of a log is known to be committed, kept for the day that a majority is forced from it.
//!
//! Each append carries the figure to the disk for free, one commit late. This file has the newest one. It is never
//! synced, so it costs a commit nothing, and it is current after anything but a loss of power.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
};

use reshard_base::{Line, checksum, decode, encode};
use serde::{Deserialize, Serialize};

use crate::types::LogId;

pub(crate) const FILE: &str = "log.progress";

/// The last entry that is known to be committed. This is a stored type.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub line: Line,
    pub committed: Option<LogId>,
}

impl Progress {
    /// The figure in a voter's folder, unless it is missing or torn.
    pub fn read(dir: &Path) -> Option<Self> {
        let bytes = fs::read(dir.join(FILE)).ok()?;
        let (sum, record): (u64, &[u8]) = decode(&bytes, FILE).ok()?;
        decode(record, FILE).ok().filter(|_| checksum(record) == sum)
    }

    pub fn write(self, dir: &Path) -> io::Result<()> {
        let record = encode(&self);
        let file = File::options().create(true).write(true).truncate(false).open(dir.join(FILE))?;
        file.write_all_at(&encode(&(checksum(&record), &record[..])), 0)
    }
}
