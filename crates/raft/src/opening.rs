//! What a leader does between winning a term and answering in it: it names its reign, and may ask the stores.

use std::time::Duration;

use openraft::{ServerState, async_runtime::WatchReceiver};
use reshard_base::{Result, Sighting};
use tokio::time::sleep;

use crate::{
    election::Elections,
    inquiry::Inquiry,
    instance::Raft,
    local::Local,
    reigns::naming,
    silence::TICK,
    types::{LeaderId, unavailable},
};

/// How long a leader whose electors may have forgotten waits for the stores, before it answers anything.
const WITNESS_WAIT: Duration = Duration::from_secs(1);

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
                match self.open_reign(raft, leader, random.u64(1..)).await {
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
        if self.elections.has_counted_a_suspect() {
            let stores = self.local.log.witnesses().into_values().collect();
            for (_, account) in self.inquiry.ask_all(&stores, WITNESS_WAIT).await {
                if self.inquiry.is_disproved_by(account.sighting.stamp).await {
                    return Ok(Some(account.sighting));
                }
            }
        }
        *self.local.instance.opened.lock() =
            Some(leader).filter(|leader| written.log_id.leader_id == *leader);
        Ok(None)
    }
}
