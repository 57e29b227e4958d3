//! The clients that have lately read without a node, and so without the relay. Their holds last only as long
//! as a read, which is too short for an operator to catch.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use reshard_wire::DirectReads;
use tokio::time::Instant;

/// How long after its last read a host is still listed.
const LISTED_FOR: Duration = Duration::from_secs(600);
/// The most pairs of a host and a model that are listed.
const MAX_LISTED: usize = 1024;

/// By IP address and model, the number of reads and the time of the last.
#[derive(Default)]
pub(super) struct DirectReaders(Mutex<BTreeMap<(String, String), (u64, Instant)>>);

impl DirectReaders {
    pub fn note(&self, peer: &str, model: &str) {
        let key = (peer.rsplit_once(':').map_or(peer, |(ip, _)| ip).to_owned(), model.to_owned());
        let mut reads = self.0.lock();
        if reads.len() >= MAX_LISTED {
            reads.retain(|_, (_, last)| last.elapsed() < LISTED_FOR);
        }
        let count = reads.get(&key).map_or(0, |(count, _)| *count);
        if count > 0 || reads.len() < MAX_LISTED {
            reads.insert(key, (count + 1, Instant::now()));
        }
    }

    pub fn list(&self) -> Vec<DirectReads> {
        let mut reads = self.0.lock();
        reads.retain(|_, (_, last)| last.elapsed() < LISTED_FOR);
        let describe = |((from, model), (reads, last)): (&(String, String), &(u64, Instant))| DirectReads {
            from: from.clone(),
            model: model.clone(),
            reads: *reads,
            idle_s: last.elapsed().as_secs(),
        };
        reads.iter().map(describe).collect()
    }
}
