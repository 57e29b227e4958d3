//! The leader's side of joining, moving, replacing and removing voters.
//!
//! Every change of voters goes through a joint membership, even where Raft allows a single step. Two
//! memberships a single step apart may share just one voter of their quorums, and that one may be
//! the voter that has forgotten.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use openraft::{ChangeMembers, EntryPayload, raft::Precondition};
use reshard_base::{Error, NodeId, Result};
use tokio::{sync::Mutex, time::sleep};

use crate::{
    force::forced_since,
    local::Local,
    peers::Statuses,
    quorum::suffices,
    silence::TICK,
    types::{Id, Membership, StoredMembership, unavailable},
};

/// The most voters that a group takes.
pub const MAX_MEMBERS: usize = 16;

/// A committed membership that isn't joint, to be edited.
struct Roster {
    base: StoredMembership,
    voters: BTreeSet<Id>,
    nodes: BTreeMap<Id, String>,
}

pub(crate) struct MembershipChanges {
    local: Arc<Local>,
    /// One change is made at a time.
    turn: Mutex<()>,
}

impl MembershipChanges {
    pub fn new(local: Arc<Local>) -> Self {
        Self { local, turn: Mutex::default() }
    }

    /// Moves `id` one step towards being a voter at `address`. It asks again until it is one.
    pub async fn admit(&self, id: Id, address: String) -> Result<()> {
        // Asking back shows that the address works, and that its node hasn't been wiped since.
        let status = match id == self.local.peers.id {
            true => self.local.status(),
            false => self.local.peers.status_at(&address).await?,
        };
        if status.id != id {
            return Err(Error::invalid(format!(
                "another node, {}, answers at {address:?}",
                NodeId(status.id)
            )));
        }
        let _turn = self.turn.lock().await;
        let roster = self.roster().await?;
        let replaced = |&(&other, listed): &(&Id, &String)| {
            other != id && *listed == address && self.local.peers.locate(other, listed) == address
        };
        let leaving: BTreeSet<_> = roster.nodes.iter().filter(replaced).map(|(&other, _)| other).collect();
        // A disk restored from before a wipe may take back the seat of the member that it has overwritten.
        let has_seat = roster.nodes.contains_key(&id)
            || !leaving.is_empty() && !forced_since(status.last_log_id, self.local.status().last_log_id);
        if !has_seat && self.local.log.applied().retired.contains(&id) {
            let id = NodeId(id);
            return Err(Error::conflict(format!(
                "voter {id} was removed; it can still store. To make this host vote again, drain and remove its store, \
                 and start it on a new folder"
            )));
        }
        if roster.nodes.get(&id) != Some(&address) {
            let replaces = roster.nodes.values().any(|other| *other == address);
            if !roster.nodes.contains_key(&id) && !replaces && roster.nodes.len() >= MAX_MEMBERS {
                return Err(Error::full(format!("the group has {MAX_MEMBERS} members; remove one first")));
            }
            let is_claimed =
                |listed: &String| id == self.local.peers.id || self.local.peers.locate(id, listed) == address;
            if !roster.nodes.get(&id).is_none_or(is_claimed) {
                return Err(Error::unavailable(format!("voter {} has yet to claim {address:?}", NodeId(id))));
            }
            let place = ChangeMembers::SetNodes([(id, address)].into());
            return self
                .local
                .instance
                .as_leader(self.local.instance.raft()?.change_membership(place, true))
                .await;
        }
        if roster.voters.contains(&id) || status.suspect {
            return Ok(());
        }
        tracing::info!(id = %NodeId(id), ?address, "promoting a voter");
        self.change_voters(roster, Some(id), leaving).await
    }

    pub async fn remove(&self, id: Id) -> Result<()> {
        let _turn = self.turn.lock().await;
        let roster = self.roster().await?;
        if !roster.nodes.contains_key(&id) {
            return Err(Error::not_found(format!("{} is not a voter", NodeId(id))));
        }
        let rest = &roster.voters - &[id].into();
        if rest.is_empty() {
            return Err(Error::invalid(format!("{} is the last voter", NodeId(id))));
        }
        // A membership takes effect once it is written, so one without a quorum could not be undone.
        let rest = Membership::new_with_defaults(vec![rest], []);
        let alive =
            |answers: &Statuses| suffices(&rest, &answers.values().map(|s| (s.id, s.doubt())).collect());
        if !self
            .local
            .peers
            .survey(&roster.base, &mut [(self.local.peers.id, self.local.status())].into(), alive)
            .await
        {
            return Err(Error::unavailable(format!("too few voters would be alive without {}", NodeId(id))));
        }
        self.change_voters(roster, None, [id].into()).await
    }

    /// Finishes the changes that are left half done. It never returns.
    pub async fn finish_changes(&self) {
        loop {
            sleep(TICK * 4).await;
            if let Err(error) = self.finish_change().await {
                tracing::trace!(%error, "no change of voters was finished");
            }
        }
    }

    /// Finishes a change that an earlier leader or a cancelled call left half done.
    async fn finish_change(&self) -> Result<()> {
        let roster = {
            let _turn = self.turn.lock().await;
            self.roster().await?
        };
        self.drop_stand_ins(roster).await
    }

    /// Removes a learner that was about to replace a voter, if that voter answers at their address again.
    async fn drop_stand_ins(&self, roster: Roster) -> Result<()> {
        for (learner, address) in roster.nodes.iter().filter(|(id, _)| !roster.voters.contains(id)) {
            let is_there = |voter: &&Id| roster.nodes.get(voter) == Some(address);
            let Some(&voter) = roster.voters.iter().find(is_there) else { continue };
            if voter == self.local.peers.id
                || self.local.peers.status_at(address).await.is_ok_and(|there| there.id == voter)
            {
                let _turn = self.turn.lock().await;
                let mut nodes = roster.nodes.clone();
                nodes.remove(learner);
                return self.write_membership(&roster.base, vec![roster.voters.clone()], nodes).await;
            }
        }
        Ok(())
    }

    async fn change_voters(
        &self,
        mut roster: Roster,
        joining: Option<Id>,
        leaving: BTreeSet<Id>,
    ) -> Result<()> {
        let next = (&roster.voters - &leaving).into_iter().chain(joining).collect();
        roster.nodes.retain(|id, _| roster.voters.contains(id) || !leaving.contains(id));
        self.write_membership(&roster.base, vec![roster.voters, next], roster.nodes).await?;
        self.leave_joint().await
    }

    async fn roster(&self) -> Result<Roster> {
        self.local.instance.leading()?;
        self.leave_joint().await?;
        let base = self.local.log.applied().membership.clone();
        let nodes = base.nodes().map(|(&id, address)| (id, address.clone())).collect();
        Ok(Roster { voters: base.voter_ids().collect(), nodes, base })
    }

    async fn leave_joint(&self) -> Result<()> {
        let base = self.local.log.applied().membership.clone();
        let [old, new] = &base.get_joint_config()[..] else { return Ok(()) };
        let staying = base.nodes().filter(|(id, _)| new.contains(id) || !old.contains(id));
        let nodes = staying.map(|(&id, address)| (id, address.clone())).collect();
        self.write_membership(&base, vec![new.clone()], nodes).await
    }

    /// Commits a membership, unless another has followed `base`.
    async fn write_membership(
        &self,
        base: &StoredMembership,
        voters: Vec<BTreeSet<Id>>,
        nodes: BTreeMap<Id, String>,
    ) -> Result<()> {
        let next = Membership::new(voters, nodes).map_err(unavailable)?;
        let unchanged = Precondition::LastMembershipLogId { last_membership_log_id: *base.log_id() };
        self.local
            .instance
            .as_leader(self.local.instance.raft()?.append_membership(next, EntryPayload::Blank, [unchanged]))
            .await
    }
}
