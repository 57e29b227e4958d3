//! The seam between the log and whatever keeps it.

use std::{collections::BTreeMap, ops::RangeInclusive};

use futures::future::BoxFuture;
use reshard_base::Result;
use serde::{Deserialize, Serialize};

use crate::progress::Progress;

/// Everything on a disk, by key.
pub(crate) type Records = BTreeMap<u64, Vec<u8>>;

/// Hears whether a write is durable.
pub(crate) type Done = Box<dyn FnOnce(Result<()>) + Send>;

/// This is a stored type.
#[derive(Serialize, Deserialize)]
pub(crate) enum Change {
    Put(u64, Vec<u8>),
    Remove(RangeInclusive<u64>),
}

impl Change {
    /// The length of the record that it writes.
    pub fn bytes(&self) -> usize {
        if let Self::Put(_, bytes) = self { bytes.len() } else { 0 }
    }

    pub fn apply(&self, records: &mut Records) {
        match self {
            Self::Put(key, bytes) => _ = records.insert(*key, bytes.clone()),
            Self::Remove(keys) => records.retain(|key, _| !keys.contains(key)),
        }
    }
}

/// Durable records. They are read once, when the disk is opened.
pub(crate) trait Disk: Send + Sync + 'static {
    /// Makes `changes` durable, all or none, and not before any earlier write. Once a write has
    /// failed, every later one fails.
    fn write(&self, changes: Vec<Change>, done: Done);

    /// Runs long work where it holds up no task.
    fn aside(&self, work: Box<dyn FnOnce() + Send>) {
        work();
    }

    /// Keeps `progress` if that takes no sync.
    fn note(&self, _progress: Progress) {}

    /// Whether the records were read from a copy of the voter's folder.
    fn is_copy(&self) -> bool;

    /// Makes a copy the voter's own folder, after the writes that are queued.
    fn own(&self);

    /// Finishes the queued writes and lets go of the files.
    fn close(&self) -> BoxFuture<'_, ()>;
}
