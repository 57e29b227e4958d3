//! What a leader does between winning a term and answering in it: it names its reign, and may ask the stores.

use std::{collections::BTreeSet, sync::atomic::Ordering::SeqCst, time::Duration};

use openraft::{ServerState, async_runtime::WatchReceiver};
use reshard_base::{Error, NodeId, Result, Sighting, Stamp};
use tokio::time::sleep;

use crate::{
    election::Elections,
    inquiry::Inquiry,
    instance::Raft,
    local::Local,
    message::Account,
    recovery::Complaints,
    reigns::naming,
    silence::TICK,
    types::{LeaderId, unavailable},
};

/// How long a leader whose electors may have forgotten waits for the stores, before it answers anything.
const WITNESS_WAIT: Duration = Duration::from_secs(1);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// With fewer stores that don't vote, the loss of one node would keep the voters from ever starting by themselves.
const MIN_STORES_TO_AWAIT: usize = 2;

pub(crate) struct Opening<'a> {
    pub local: &'a Local,
    pub elections: &'a Elections,
    pub inquiry: &'a Inquiry,
}

impl Opening<'_> {
    /// Opens each term that this voter wins. Returns with a catalog that disproves its log.
    pub async fn open_reigns(&self, raft: &Raft, mut random: fastrand::Rng) -> Result<Sighting> {
        let mut updates = raft.metrics();
        loop {
            let (leads, leader) = {
                let metrics = updates.borrow_watched();
                let has_quorum =
                    metrics.last_applied.is_some_and(|last| last.leader_id == metrics.vote.leader_id);
                (metrics.state == ServerState::Leader && has_quorum, metrics.vote.leader_id)
            };
            if leads && *self.local.instance.opened.lock() != Some(leader) {
                let outcome = self.open_reign(raft, leader, random.u64(1..)).await;
                *self.local.instance.obstacle.lock() = None;
                match outcome {
                    Ok(Some(rival)) => return Ok(rival),
                    Ok(None) => self.local.report(&updates.borrow_watched().clone()),
                    Err(error) => {
                        tracing::debug!(%error, "this term has no name yet");
                        sleep(TICK).await;
                        continue;
                    }
                }
            }
            updates.changed().await.map_err(unavailable)?;
        }
    }

    async fn open_reign(&self, raft: &Raft, leader: LeaderId, name: u64) -> Result<Option<Sighting>> {
        let written = raft.client_write(naming(name)).await.map_err(unavailable)?;
        if written.log_id.leader_id != leader {
            return Ok(None);
        }
        if self.elections.has_counted_a_suspect() || self.local.peers.trusts_log {
            let mut complaints = Complaints::new();
            loop {
                let obstacle = match self.ask_stores().await {
                    Ok(None) => break,
                    Ok(rival) => return Ok(rival),
                    Err(obstacle) => obstacle,
                };
                if !raft.is_leader() || raft.metrics().borrow_watched().vote.leader_id != leader {
                    return Ok(None);
                }
                complaints.note(&obstacle);
                *self.local.instance.obstacle.lock() = Some(obstacle);
                sleep(ASK_AGAIN_AFTER).await;
            }
        }
        // It was elected with a voter to spare and no store knows better, so it has all that was ever committed.
        self.local.suspect.store(false, SeqCst);
        *self.local.instance.opened.lock() = Some(leader);
        Ok(None)
    }

    /// Gives a catalog that disproves this leader's log. It fails while nobody can vouch for that log.
    async fn ask_stores(&self) -> Result<Option<Sighting>> {
        let (mut stores, needs_a_store) =
            (self.local.log.witnesses(), !self.elections.has_won_beyond_doubt());
        let mut asked = BTreeSet::from_iter(stores.values().cloned());
        if needs_a_store {
            // A store may have moved.
            asked.extend(self.local.peers.callers());
        }
        let accounts = self.inquiry.ask_all(&asked, WITNESS_WAIT).await;
        for (address, account) in &accounts {
            // A store's copy elsewhere may have followed a trial of a backup, and must not stop the real voters.
            let is_listed = stores.values().any(|listed| listed == address);
            if is_listed && self.inquiry.is_disproved_by(account.sighting.stamp).await {
                return Ok(Some(account.sighting.clone()));
            }
        }
        // A voter's own store shares its snapshot.
        let voters = self.local.log.membership();
        stores.retain(|id, address| voters.nodes().all(|(voter, seat)| *voter != id.0 && seat != address));
        let addresses = BTreeSet::from_iter(stores.values().filter(|it| **it != self.local.peers.address));
        // A new or wiped store has seen nothing, so its word counts only if none is left that may know better.
        let vouches = |Account { id, sighting: Sighting { stamp, .. }, .. }: &Account| {
            stores.contains_key(&NodeId(*id)) && *stamp != Stamp::default() && !self.local.log.lacks(*stamp)
        };
        if !needs_a_store
            || addresses.len() < MIN_STORES_TO_AWAIT
            || accounts.values().any(vouches)
            || addresses.iter().all(|address| accounts.contains_key(*address))
        {
            return Ok(None);
        }
        Err(Error::unavailable(format!(
            "most voters have restarted, and none of the stores at {addresses:?} answers to confirm that their logs are \
             current; start one. If they are all gone for good, start empty stores at those addresses, or run \
             `reshard force-majority`"
        )))
    }
}
