//! The part of the disk and of its budget that only compaction and repair may use.
//!
//! A new base must be on the disk before its old chain may go. So every other write leaves room for the largest extent
//! of which the store has a delta.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;

use crate::parity::file_bytes;

/// By the size of a base, a token of which each delta of such an extent has a clone.
#[derive(Default)]
pub(super) struct Headroom(Mutex<BTreeMap<u64, Arc<()>>>);

/// Keeps room for one base, until it is dropped.
pub(super) struct RoomForBase {
    _token: Arc<()>,
}

impl Headroom {
    pub fn keep_for(&self, extent_len: u32) -> RoomForBase {
        RoomForBase { _token: self.0.lock().entry(file_bytes(extent_len as usize)).or_default().clone() }
    }

    pub fn bytes(&self) -> u64 {
        let mut bases = self.0.lock();
        while bases.last_entry().filter(|it| Arc::strong_count(it.get()) == 1).map(|it| it.remove()).is_some()
        {
        }
        bases.last_key_value().map_or(0, |(bytes, _)| *bytes)
    }
}
