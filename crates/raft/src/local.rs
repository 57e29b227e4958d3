//! What the parts of one voter share, and the account that it gives of itself.

use std::{
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    time::Duration,
};

use openraft::{LogIdOptionExt, ServerState};
use reshard_base::{Result, Sighting, Stamp};
use tokio::time::Instant;

use crate::{
    instance::{Instance, Leadership, Raft},
    log::Log,
    message::{Account, Status},
    peers::{Peers, on_another_line},
    silence::Silence,
    types::{Metrics, sole_voter},
};

/// How long a voter that may trust its log first waits for the others, which could prove it old.
const TRUSTS_LOG_AFTER: Duration = Duration::from_secs(10);

/// This voter, as each of its parts sees it. It knows none of them.
pub(crate) struct Local {
    pub peers: Peers,
    pub log: Log,
    pub instance: Instance,
    pub silence: Silence,
    /// True from the start until this voter is known to hold every entry that it ever acknowledged.
    pub suspect: AtomicBool,
    started: Instant,
}

impl Local {
    pub fn new(peers: Peers, log: Log, instance: Instance) -> Self {
        peers.set_line(log.contents().standing.lineage.tip());
        Self {
            peers,
            log,
            instance,
            silence: Silence::default(),
            suspect: AtomicBool::new(true),
            started: Instant::now(),
        }
    }

    /// The instance for a peer's message, once there is one.
    pub async fn raft_soon(&self) -> Result<Raft> {
        let line = self.peers.line();
        let raft = self.instance.raft_soon().await?;
        // The caller's message was meant for the line that this voter was on.
        if self.peers.line() == line { Ok(raft) } else { Err(on_another_line(&self.peers.address)) }
    }

    pub fn status(&self) -> Status {
        // Read first, so that a voter is never called trusted along with an older log.
        let suspect = self.suspect.load(SeqCst);
        let applied = self.log.applied().last;
        let (reach, is_barred) = (self.log.applier.state.reach(), self.log.bar().is_some());
        let contents = self.log.contents();
        let (membership, lineage) = (contents.membership(), contents.standing.lineage.clone());
        // For a moment after a log has been dropped, the state is still that of the old one.
        let applied = applied.filter(|_| applied <= contents.last_log_id());
        let entries = contents.proven_count().max(applied.next_index());
        let (vote, last_log_id) = (contents.vote, contents.last_log_id());
        let (is_copy, is_blank) = (contents.is_copy, contents.is_blank);
        drop(contents);
        let own_term = vote.map(|vote| vote.leader_id).filter(|leader| leader.node_id == self.peers.id);
        let is_opening = own_term.is_some() && own_term != *self.instance.opened.lock();
        Status {
            id: self.peers.id,
            address: self.peers.address.clone(),
            process: self.peers.process,
            running_for: self.started.elapsed(),
            claims: self.peers.claims(),
            vote,
            last_log_id,
            committed: Stamp {
                line: lineage.line_at(entries),
                entries,
                alone: sole_voter(&membership).is_some(),
                reach,
                reign: self.log.reign_at(entries).unwrap_or_default(),
            },
            membership,
            lineage,
            suspect,
            is_copy,
            is_blank,
            wants_election: self.instance.runs_raft() && self.silence.wants_election(),
            is_barred,
            is_opening,
            trusts_log: self.peers.trusts_log && vote.is_some() && self.started.elapsed() >= TRUSTS_LOG_AFTER,
        }
    }

    /// The newer of what this voter's log and its node have seen.
    pub fn account(&self) -> Account {
        let (status, by_node) = (self.status(), (self.peers.own_sighting)());
        // A later era stops every voter that hears of it, so a force stays unseen until it is known to be needed.
        if status.lineage.is_newly_forced() {
            return Account { id: status.id, sighting: by_node, status: None };
        }
        let voters = status.membership.nodes().map(|(&id, listed)| self.peers.locate(id, listed)).collect();
        let is_ahead =
            by_node.stamp.line.era > status.lineage.era || status.suspect && !self.log.covers(by_node.stamp);
        // A restore takes the log away, and leaves the node's memory of the numbers.
        let stamp = Stamp { reach: status.committed.reach.max(by_node.stamp.reach), ..status.committed };
        let sighting = if is_ahead { by_node } else { Sighting { stamp, voters } };
        let sighting = self.log.bar().filter(|rival| self.log.lacks(rival.stamp)).unwrap_or(sighting);
        Account { id: status.id, sighting, status: Some(status) }
    }

    /// Says who leads, by these metrics.
    pub fn report(&self, metrics: &Metrics) {
        let works = self.silence.leader_works();
        let leader = metrics.current_leader.filter(|&id| works && id != metrics.id);
        let listed =
            leader.and_then(|id| Some(self.peers.locate(id, metrics.membership_config.get_node(&id)?)));
        let mut leadership = Leadership::Following { leader: listed };
        if works
            && metrics.state == ServerState::Leader
            && *self.instance.opened.lock() == Some(metrics.vote.leader_id)
        {
            let applied = self.log.applied();
            if applied.last.is_some_and(|last| last.leader_id == metrics.vote.leader_id) {
                leadership = Leadership::Leading { term: applied.leader_since };
            }
        }
        self.instance.set_leadership(leadership);
    }
}
