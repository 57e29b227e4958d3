//! Follows openraft's state: reports who leads, and compacts the log.

use std::sync::atomic::Ordering::SeqCst;

use openraft::{LogIdOptionExt, ServerState, async_runtime::WatchReceiver};
use reshard_base::Result;
use tokio::time::sleep;

use crate::{
    Leadership,
    member::Member,
    silence::TICK,
    types::{Metrics, Raft, unavailable},
};

/// When the log is compacted.
#[derive(Clone, Copy)]
pub(crate) struct Compaction {
    /// A snapshot is taken after this many entries.
    pub entries: u64,
    /// Or after this many bytes, if that is more than the last snapshot had.
    pub bytes: usize,
}

impl Compaction {
    pub const DEFAULT: Self = Self { entries: 512, bytes: 16 << 20 };

    /// An eighth stays behind the snapshot, so that a follower just behind doesn't need all of it.
    pub fn tail(self) -> Self {
        Self { entries: self.entries / 8, bytes: self.bytes / 8 }
    }
}

impl Member {
    /// Returns only when Raft has stopped.
    pub async fn watch_raft(&self, raft: &Raft) -> Result<()> {
        let mut updates = raft.metrics();
        let mut before = updates.borrow_watched().clone();
        loop {
            let now = updates.borrow_watched().clone();
            now.running_state.clone().map_err(unavailable)?;
            if now.vote.leader_id != before.vote.leader_id {
                self.silence.election_began();
            }
            if now.state == ServerState::Leader {
                // It was elected with a voter to spare, so it has all that was ever committed.
                self.suspect.store(false, SeqCst);
                if before.state != now.state || before.last_quorum_acked != now.last_quorum_acked {
                    self.silence.heard_quorum();
                }
            }
            self.report(&now);
            before = now;
            updates.changed().await.map_err(unavailable)?;
        }
    }

    pub async fn run_ticks(&self, raft: &Raft, compaction: Compaction) -> Result<()> {
        loop {
            sleep(TICK).await;
            let metrics = raft.metrics().borrow_watched().clone();
            self.silence.tick();
            if metrics.state == ServerState::Leader && metrics.membership_config.voter_ids().eq([metrics.id])
            {
                self.silence.heard_quorum();
            }
            self.report(&metrics);
            self.compact(raft, &metrics, compaction).await?;
        }
    }

    pub async fn finish_changes(&self) {
        loop {
            sleep(TICK * 4).await;
            if let Err(error) = self.finish_change().await {
                tracing::trace!(%error, "no change of voters was finished");
            }
        }
    }

    fn report(&self, metrics: &Metrics) {
        let works = self.silence.leader_works();
        let leader = metrics.current_leader.filter(|&id| works && id != metrics.id);
        let listed =
            leader.and_then(|id| Some(self.peers.locate(id, metrics.membership_config.get_node(&id)?)));
        let mut leadership = Leadership::Following { leader: listed };
        if works && metrics.state == ServerState::Leader {
            let applied = self.applier.applied.lock();
            if applied.last.is_some_and(|last| last.leader_id == metrics.vote.leader_id) {
                leadership = Leadership::Leading { term: applied.leader_since };
            }
        }
        self.set_leadership(leadership);
    }

    /// Applies the limits in bytes. openraft applies those in entries.
    async fn compact(&self, raft: &Raft, metrics: &Metrics, limit: Compaction) -> Result<()> {
        let covered = metrics.snapshot.next_index();
        let (snapshot_due, tail_too_large) = {
            let contents = self.storage.contents();
            let bytes = contents.measure(covered..metrics.last_applied.next_index()).1;
            let snapshot_bytes = contents.snapshot.as_ref().map_or(0, |last| last.snapshot.len());
            (bytes >= limit.bytes.max(snapshot_bytes), contents.measure(..covered).1 > limit.tail().bytes)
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
