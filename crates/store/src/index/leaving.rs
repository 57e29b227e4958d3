//! What has been freed, until the store's count of its room shows that.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
};

use reshard_wire::PublishId;

use crate::{copy::ExtentCopy, file::ExtentFile};

/// A freed copy, whose file stays while something reads it, or else a publish that has ended.
struct Entry {
    publish: PublishId,
    copy: Weak<ExtentCopy>,
    file_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Leaving {
    entries: BTreeMap<u64, Entry>,
    last_key: u64,
}

impl Leaving {
    /// Frees a copy.
    pub fn add(&mut self, copy: &Arc<ExtentCopy>) {
        copy.free();
        let file_bytes = copy.file.get().map_or(0, ExtentFile::bytes);
        self.push(Entry { publish: copy.seal.id.publish, copy: Arc::downgrade(copy), file_bytes });
    }

    /// Even a publish whose files all stay has changed what compaction could gain.
    pub fn add_publish(&mut self, publish: PublishId) {
        self.push(Entry { publish, copy: Weak::new(), file_bytes: 0 });
    }

    fn push(&mut self, entry: Entry) {
        self.last_key += 1;
        self.entries.insert(self.last_key, entry);
    }

    pub fn publishes(&self) -> BTreeSet<PublishId> {
        self.entries.values().map(|entry| entry.publish).collect()
    }

    /// The bytes of the files that are still being read.
    pub fn held_bytes(&self) -> u64 {
        self.entries.values().filter(|it| it.copy.strong_count() > 0).map(|it| it.file_bytes).sum()
    }

    /// The keys of what a count that begins now will see as room.
    pub fn gone(&self) -> Vec<u64> {
        self.entries.iter().filter(|(_, it)| it.copy.strong_count() == 0).map(|(key, _)| *key).collect()
    }

    pub fn note_counted(&mut self, gone: Vec<u64>) {
        gone.iter().for_each(|key| _ = self.entries.remove(key));
    }
}
