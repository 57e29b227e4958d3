//! A map whose scans are counted, so that tests can tell how the leader's work grows without timing it.

#![allow(missing_docs, reason = "the methods are those of a map")]

use std::{
    cell::Cell,
    collections::{BTreeMap, btree_map},
    ops::{Deref, DerefMut},
};

thread_local! {
    static SCANNED: Cell<u64> = const { Cell::new(0) };
}

/// How many entries of its large maps the leader has scanned on this thread. A scan counts in full even if it stops early.
pub fn entries_scanned() -> u64 {
    SCANNED.get()
}

/// Counts a scan of something that isn't a [`Metered`] map, such as one of the catalog's.
pub fn note_scan(entries: usize) {
    SCANNED.set(SCANNED.get() + entries as u64);
}

/// For each map that has an entry for every host or call. Looking one key up isn't counted.
#[derive(Debug)]
pub struct Metered<K, V>(BTreeMap<K, V>);

impl<K: Ord, V> Metered<K, V> {
    fn scan(&self) -> &BTreeMap<K, V> {
        note_scan(self.0.len());
        &self.0
    }

    /// The map, for a scan that has no method here.
    pub fn scan_mut(&mut self) -> &mut BTreeMap<K, V> {
        self.scan();
        &mut self.0
    }

    pub fn iter(&self) -> btree_map::Iter<'_, K, V> {
        self.scan().iter()
    }

    pub fn keys(&self) -> btree_map::Keys<'_, K, V> {
        self.scan().keys()
    }

    pub fn values(&self) -> btree_map::Values<'_, K, V> {
        self.scan().values()
    }

    pub fn values_mut(&mut self) -> btree_map::ValuesMut<'_, K, V> {
        self.scan_mut().values_mut()
    }

    pub fn retain(&mut self, keep: impl FnMut(&K, &mut V) -> bool) {
        self.scan_mut().retain(keep);
    }
}

impl<K, V> Default for Metered<K, V> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K, V> Deref for Metered<K, V> {
    type Target = BTreeMap<K, V>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<K, V> DerefMut for Metered<K, V> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}
