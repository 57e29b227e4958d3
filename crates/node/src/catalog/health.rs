//! Checking the leader's status against the voters and stores, as they are now.
//!
//! A heartbeat may be from a process that has since been killed, or started again on another disk. Whoever waits for a
//! healthy status to take the next node away would then stop the catalog or destroy a last copy.

use std::collections::BTreeMap;

use futures::future::join_all;
use reshard_base::{NodeId, Result, Scope};
use reshard_leader::{Call, Event};
use reshard_raft::VoterInfo;
use reshard_wire::{
    ClusterStatus, NodeStats, NodeStatus, VoterStatus,
    message::{CatalogResponse, PeerRequest, PeerResponse},
};

use super::CatalogServer;

impl CatalogServer {
    /// Adds what only a voter knows to the leader's status, and takes back what the members don't confirm.
    pub(super) async fn complete_status(
        &self,
        call: Call,
        scope: Scope,
        mut status: ClusterStatus,
    ) -> Result<CatalogResponse> {
        let voters = self.voter.voters();
        let is_member =
            |node: &NodeStatus| node.alive && (node.store || voters.iter().any(|it| it.id == node.id));
        let members = status.nodes.iter().filter(|node| is_member(node));
        let answers = self.ask_all(members.map(|node| (node.id, &*node.address)).collect()).await;
        let answer = |node: &NodeStatus| answers.get(&node.id).filter(|stats| stats.process == node.process);
        if status.nodes.iter().any(|node| node.store && node.alive && answer(node).is_none()) {
            let processes = answers.iter().map(|(id, stats)| (*id, stats.process)).collect();
            status = match self.tell_leader(call, Event::Recount(call, scope.clone(), processes)).await? {
                CatalogResponse::Status(status) => status,
                elsewhere => return Ok(elsewhere),
            };
        }
        for node in status.nodes.iter_mut().filter(|node| is_member(node)) {
            node.ready &= answer(node).is_some_and(|stats| !stats.unready);
        }
        status.voters = voters.iter().map(|it| describe(it.clone(), answers.get(&it.id))).collect();
        status.direct_reads = self.direct.list();
        status.narrow(&scope);
        Ok(CatalogResponse::Status(status))
    }

    /// The answers of those nodes that still run at their addresses.
    pub(super) async fn ask_all(&self, nodes: Vec<(NodeId, &str)>) -> BTreeMap<NodeId, NodeStats> {
        let ask =
            async |(id, address): (NodeId, &str)| match self.routes.ask(address, PeerRequest::Stats).await {
                Ok(PeerResponse::Stats(stats)) if stats.id == id => Some((id, stats)),
                _ => None,
            };
        join_all(nodes.into_iter().map(ask).collect::<Vec<_>>()).await.into_iter().flatten().collect()
    }
}

/// A voter, with what its node has just answered.
pub(super) fn describe(voter: VoterInfo, answer: Option<&NodeStats>) -> VoterStatus {
    let VoterInfo { id, address, voting, leader, behind, trouble } = voter;
    let absence = answer.filter(|stats| !stats.voter).map(|stats| match stats.unready {
        true => "not running in its node, whose log says why",
        false => "running without `--voter`",
    });
    VoterStatus { id, address, voting, leader, behind, trouble: absence.or(trouble).map(String::from) }
}
