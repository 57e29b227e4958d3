//! What a process has taken from other sites, for operators.

use std::collections::VecDeque;

use reshard_wire::PublishId;

/// How many publishes are counted apart.
const PUBLISHES_KEPT: usize = 64;

#[derive(Debug)]
struct Count {
    publish: PublishId,
    bytes: u64,
    /// How many of them the leader was told of.
    told_bytes: u64,
}

/// The bytes of parcels that have come from other sites, as they were on the link.
#[derive(Debug, Default)]
pub struct Crossed {
    total_bytes: u64,
    /// Newest first.
    counts: VecDeque<Count>,
}

impl Crossed {
    /// Counts bytes that came for a publish.
    pub fn add(&mut self, publish: PublishId, bytes: u64) {
        self.total_bytes += bytes;
        match self.counts.iter_mut().find(|count| count.publish == publish) {
            Some(count) => count.bytes += bytes,
            None => self.counts.push_front(Count { publish, bytes, told_bytes: 0 }),
        }
        self.counts.truncate(PUBLISHES_KEPT);
    }

    /// Since the process started.
    pub fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// The counts that have grown since the leader was told, and those to `repeat` anyway.
    pub fn news(&self, repeat: impl Fn(PublishId) -> bool) -> Vec<(PublishId, u64)> {
        let due = self.counts.iter().filter(|count| count.bytes > count.told_bytes || repeat(count.publish));
        due.map(|count| (count.publish, count.bytes)).collect()
    }

    /// Notes that the leader has heard these [`Self::news`].
    pub fn told(&mut self, news: &[(PublishId, u64)]) {
        let told = self.counts.iter_mut().filter(|count| news.contains(&(count.publish, count.bytes)));
        told.for_each(|count| count.told_bytes = count.bytes);
    }
}
