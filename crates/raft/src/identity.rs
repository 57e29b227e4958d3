//! An id counts at one address, for one process.
//!
//! A copy of a voter's folder has the voter's id, and both may run. So each voter sends to an id at one address only:
//! the listed one, until a process *claims* another and nothing answers for that id at the old one.
//!
//! In a partition the old process may be silent and yet alive. Three rules keep the two from making two quorums:
//!
//! 1. A voter claims its address only before it runs Raft. Enough others to meet every quorum without it must hold the
//!    claim at one moment, so it asks them twice.
//! 2. Those voters have the id counted as a suspect by any candidate that has it elsewhere. So any later leader's
//!    electors share a voter besides this one with any quorum.
//! 3. A voter that has been displaced leaves Raft. To return it must claim again, and is then a suspect.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use parking_lot::Mutex;
use reshard_base::{Error, NodeId, Result, timing::RAFT_STATUS_TIMEOUT};
use tokio::time::{sleep, timeout};

use crate::{
    local::Local,
    message::Status,
    peers::{Statuses, newest_membership},
    quorum::{Doubt, suffices},
    types::Id,
};

/// How long an id's old address has to answer. The claim that waits for it must still be answered in time.
const OLD_ADDRESS_WAIT: Duration = Duration::from_secs(2);
const _: () = assert!(2 * OLD_ADDRESS_WAIT.as_millis() < RAFT_STATUS_TIMEOUT.as_millis());
/// How often a voter without a leader looks whether it has been displaced.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Why a process stops when another with its id answers at `address`.
pub(crate) fn runs_twice(id: Id, address: &str) -> Error {
    Error::conflict(format!(
        "voter {} already runs at {address:?}, so this folder is a copy of that one's. To move the voter, stop it there \
         first. To add a voter, start it on an empty folder",
        NodeId(id)
    ))
}

/// Decides at which address each voter counts.
pub(crate) struct Identities {
    local: Arc<Local>,
    /// The last voter that this one has agreed to follow at an address that its log doesn't list.
    tolerated: Mutex<Option<(Id, String)>>,
}

impl Identities {
    pub fn new(local: Arc<Local>) -> Self {
        Self { local, tolerated: Mutex::default() }
    }

    /// The status of `id`, if it answers at `address`.
    async fn holder(&self, id: Id, address: &str) -> Option<Status> {
        let account = timeout(OLD_ADDRESS_WAIT, self.local.peers.account_at(address)).await.ok()?.ok()?;
        account.status.filter(|status| status.id == id)
    }

    /// Refuses `id` at `address` while a process with another address answers for it at `seat`.
    async fn check_vacant(&self, id: Id, seat: &str, address: &str) -> Result<()> {
        match self.holder(id, seat).await {
            Some(holder) if holder.address != address => {
                Err(Error::unavailable(runs_twice(id, seat).message))
            }
            _ => Ok(()),
        }
    }

    /// Fails if another process answers for this voter at one of the `seats`.
    pub async fn check_unique(&self, seats: BTreeSet<String>) -> Result<()> {
        let check = async |seat: &String| match self.holder(self.local.peers.id, seat).await {
            Some(holder) if holder.process != self.local.peers.process => Err(runs_twice(holder.id, seat)),
            _ => Ok(()),
        };
        join_all(seats.iter().map(check)).await.into_iter().collect()
    }

    /// Counts `id` at `address` from now on, unless its present address is taken.
    pub async fn hear_claim(&self, id: Id, address: &str) {
        let seat = || self.local.status().locate(id).cloned();
        let old = seat();
        if let Some(old) = old.as_ref().filter(|old| *old != address)
            && self.check_vacant(id, old, address).await.is_err()
        {
            return;
        }
        // Another claim may have been taken during the wait.
        if id != self.local.peers.id && seat() == old {
            self.local.peers.note_claim(id, address);
        }
    }

    /// Whether to listen to the voter `id` that speaks from `address`. Copies that have formed a cluster of their own
    /// must not be taken for leaders, but a voter that is behind must follow one that has moved.
    pub async fn recognize(&self, id: Id, address: &str, is_candidate: bool) -> Result<()> {
        let is_seated = |listed: &String| self.local.peers.locate(id, listed) == address;
        if self.local.log.applied().membership.get_node(&id).is_some_and(is_seated) {
            return Ok(());
        }
        let own = self.local.status();
        let Some(seat) = own.locate(id).filter(|seat| *seat != address) else { return Ok(()) };
        let refusal =
            || Error::unavailable(format!("voter {} is at {seat:?}, not at {address:?}", NodeId(id)));
        // Two processes that were both elected under one id could have the same term.
        if id == own.id || is_candidate && own.claims.contains_key(&id) {
            return Err(refusal());
        }
        let stranger = Some((id, address.to_owned()));
        if *self.tolerated.lock() != stranger {
            if self.local.silence.leader_works() {
                return Err(refusal());
            }
            self.check_vacant(id, seat, address).await?;
            self.local.peers.add_hints(&[address.to_owned()]);
            *self.tolerated.lock() = stranger;
        }
        Ok(())
    }

    /// Replaces the claims that this voter alone still holds, as after a move that it missed. They would cost a vote in
    /// the next election.
    async fn correct_claims(&self) {
        let own = self.local.status();
        for (&id, claimed) in &own.claims {
            let Some(listed) = own.membership.get_node(&id).filter(|listed| *listed != claimed) else {
                continue;
            };
            // With so many for the listed process, no other can have enough claims held to run.
            let is_settled = |answers: &Statuses| {
                let is_seated = |voter: &&Status| voter.address == *listed && !voter.suspect;
                let Some(seated) = answers.get(&id).filter(is_seated) else { return false };
                let agreeing = answers.values().filter(|other| !other.suspect && other.counts(seated));
                let witnesses = agreeing
                    .map(|other| (other.id, Doubt::None))
                    .chain([(own.id, Doubt::None), (id, Doubt::Suspect)]);
                suffices(own.membership.membership(), &witnesses.collect())
            };
            if self.local.peers.survey(&own.membership, &mut Statuses::new(), is_settled).await
                && self.check_vacant(id, claimed, listed).await.is_ok()
                && self.local.peers.locate(id, listed) == *claimed
            {
                self.local.peers.note_claim(id, listed);
            }
        }
    }

    /// Resolves when this voter has no leader, and must claim its address to get one.
    pub async fn displaced(&self) {
        let mut answers = Statuses::new();
        loop {
            sleep(LOOK_EVERY).await;
            if self.local.silence.leader_works() {
                self.correct_claims().await;
                continue;
            }
            // A copy that advertises its original's address never hears a leader, and has nothing to claim.
            if let Err(error) = self.check_unique([self.local.peers.address.clone()].into()).await {
                self.local.log.storage.fail(error);
            }
            let own = self.local.status();
            // A voter whose log is behind this one's may only have missed a move, which this one can send it.
            let has_lost_its_seat = |other: &Status| {
                let is_current =
                    own.suspect || other.claims.contains_key(&own.id) || other.last_log_id >= own.last_log_id;
                // An old log may not know where the leader is.
                let is_voter = own.counts(other) || own.suspect && other.last_log_id > own.last_log_id;
                other.id != own.id && is_voter && !other.counts(&own) && (is_current || !own.counts(&own))
            };
            let is_displaced = |answers: &Statuses| answers.values().any(has_lost_its_seat);
            let membership = newest_membership(&own, &std::mem::take(&mut answers)).clone();
            if self.local.peers.survey(&membership, &mut answers, is_displaced).await {
                return;
            }
        }
    }
}
