//! Follows openraft's state: reports who leads, and compacts the log.

use openraft::{LogIdOptionExt, ServerState, async_runtime::WatchReceiver};
use reshard_base::Result;
use tokio::time::sleep;

use crate::{
    instance::Raft,
    links::Links,
    local::Local,
    silence::TICK,
    types::{Metrics, unavailable},
};

/// The most of a snapshot's bytes that one entry may cost. A snapshot rewrites the whole state, so the larger that is,
/// the more entries must come between two.
const SNAPSHOT_BYTES_PER_ENTRY: usize = 4096;

/// When the log is compacted.
#[derive(Clone, Copy)]
pub(crate) struct Compaction {
    /// A snapshot is taken after this many entries, or after more if the last one was large.
    pub entries: u64,
    /// Or after this many bytes, if that is more than the last snapshot had.
    pub bytes: usize,
}

impl Compaction {
    pub const DEFAULT: Self = Self { entries: 512, bytes: 16 << 20 };

    /// Whether so many entries of so many bytes are worth a snapshot in the place of the last.
    fn is_due(self, entries: u64, bytes: usize, snapshot_bytes: usize) -> bool {
        entries >= self.entries.max((snapshot_bytes / SNAPSHOT_BYTES_PER_ENTRY) as u64)
            || bytes >= self.bytes.max(snapshot_bytes)
    }

    /// An eighth stays behind the snapshot, so that a follower just behind doesn't need all of it.
    pub fn tail(self) -> Self {
        Self { entries: self.entries / 8, bytes: self.bytes / 8 }
    }
}

pub(crate) struct Upkeep<'a> {
    pub local: &'a Local,
    pub links: &'a Links,
}

impl Upkeep<'_> {
    /// Returns only when Raft has stopped.
    pub async fn watch_raft(&self, raft: &Raft) -> Result<()> {
        let mut updates = raft.metrics();
        let mut before = updates.borrow_watched().clone();
        loop {
            let now = updates.borrow_watched().clone();
            now.running_state.clone().map_err(unavailable)?;
            if now.vote.leader_id != before.vote.leader_id {
                self.local.silence.election_began();
            }
            if now.state == ServerState::Leader {
                let is_answered =
                    before.state != now.state || before.last_quorum_acked != now.last_quorum_acked;
                if is_answered && !self.links.must_give_way() {
                    self.local.silence.heard_quorum();
                }
            }
            self.local.report(&now);
            before = now;
            updates.changed().await.map_err(unavailable)?;
        }
    }

    /// This is what ends a leadership, so it waits for nothing that a disk could hold up.
    pub async fn run_ticks(&self, raft: &Raft) {
        loop {
            sleep(TICK).await;
            let metrics = raft.metrics().borrow_watched().clone();
            self.local.silence.tick(metrics.state == ServerState::Leader);
            self.links.note_progress(&metrics);
            if metrics.state == ServerState::Leader && metrics.membership_config.voter_ids().eq([metrics.id])
            {
                self.local.silence.heard_quorum();
            }
            self.local.report(&metrics);
        }
    }

    pub async fn run_compaction(&self, raft: &Raft, compaction: Compaction) -> Result<()> {
        loop {
            sleep(TICK).await;
            let metrics = raft.metrics().borrow_watched().clone();
            self.compact(raft, &metrics, compaction).await?;
        }
    }

    /// Applies the limits, except for the entries of the tail, which openraft counts.
    async fn compact(&self, raft: &Raft, metrics: &Metrics, limit: Compaction) -> Result<()> {
        let covered = metrics.snapshot.next_index();
        let (snapshot_due, tail_too_large) = {
            let contents = self.local.log.contents();
            let (entries, bytes) = contents.measure(covered..metrics.last_applied.next_index());
            let snapshot_bytes = contents.snapshot.as_ref().map_or(0, |last| last.snapshot.len());
            (limit.is_due(entries, bytes, snapshot_bytes), contents.measure(..covered).1 > limit.tail().bytes)
        };
        if tail_too_large {
            raft.trigger().purge_log(covered - 1).await.map_err(unavailable)?;
        }
        if snapshot_due {
            raft.trigger().snapshot().await.map_err(unavailable)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_state_is_saved_less_often() {
        let entries_between = |snapshot_bytes| {
            (0..).find(|entries| Compaction::DEFAULT.is_due(*entries, 60 * *entries as usize, snapshot_bytes))
        };
        assert_eq!([1 << 10, 2 << 20, 200 << 20].map(entries_between), [512, 512, 51_200].map(Some));
    }
}
