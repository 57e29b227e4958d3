//! What a store's new writer takes over from its last one, for the same model and rank.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;

use super::fate::Fate;

/// A store's last writers, by model and rank.
#[derive(Default)]
pub(crate) struct LastWriters(Mutex<BTreeMap<(String, u32), Arc<LastWriter>>>);

impl LastWriters {
    pub(super) fn of(&self, model: &str, rank: u32) -> Arc<LastWriter> {
        self.0.lock().entry((model.to_owned(), rank)).or_default().clone()
    }
}

#[derive(Default)]
pub(super) struct LastWriter {
    publish: Mutex<Weak<Fate>>,
}

impl LastWriter {
    pub fn publish(&self) -> Option<Arc<Fate>> {
        self.publish.lock().upgrade()
    }

    pub fn note_publish(&self, fate: &Arc<Fate>) {
        let mut publish = self.publish.lock();
        match publish.upgrade() {
            // A writer that is fenced may not know it yet.
            Some(later) if later.group() > fate.group() => return,
            Some(earlier) => earlier.note_overtaken(),
            None => {}
        }
        *publish = Arc::downgrade(fate);
    }
}
