//! Asking every node which clients it has. The question goes out with the answers to heartbeats, so it costs nothing until
//! an operator asks, and reaches stagers that the leader can't call.

use std::collections::BTreeMap;

use reshard_base::{
    NodeId,
    timing::{NODE_DEAD_AFTER, ROSTERS_SETTLE},
};

use super::{Call, Step, nodes::Nodes};
use reshard_wire::{
    ClientRelease, Time,
    message::{CatalogResponse, Census, ClientList, Roll},
};

#[derive(Debug)]
pub(super) struct Censuses {
    last: Roll,
    /// When this leader has heard of every node that runs.
    knows_nodes_from: Time,
    /// The number of each call's census, and when that ends at the latest.
    open: BTreeMap<Call, (u64, Time)>,
    /// Each node's newest answer, while any census is open.
    answers: BTreeMap<NodeId, ClientList>,
}

impl Censuses {
    pub fn new(term: u64, now: Time) -> Self {
        let (open, answers) = Default::default();
        Self { last: Roll { term, number: 0 }, knows_nodes_from: now + ROSTERS_SETTLE, open, answers }
    }

    pub fn begin(&mut self, step: &Step, call: Call) {
        self.last.number += 1;
        self.open.insert(call, (self.last.number, step.now + NODE_DEAD_AFTER));
    }

    /// The census that the node has yet to answer.
    pub fn question_for(&self, node: NodeId) -> Option<Roll> {
        (!self.open.is_empty() && self.answer(node, self.last.number).is_none()).then_some(self.last)
    }

    pub fn hear(&mut self, nodes: &Nodes, list: ClientList) {
        let is_wanted = !self.open.is_empty() && nodes.heard.contains_key(&list.node);
        if is_wanted
            && list.census.term == self.last.term
            && self.answer(list.node, list.census.number).is_none()
        {
            self.answers.insert(list.node, list);
        }
    }

    /// The node's answer, if it was made after that census had begun.
    fn answer(&self, node: NodeId, number: u64) -> Option<&ClientList> {
        self.answers.get(&node).filter(|list| list.census.number >= number)
    }

    pub fn tick(&mut self, step: &mut Step, nodes: &Nodes) {
        for (call, (number, until)) in self.open.clone() {
            let is_awaited = |id: &NodeId| nodes.is_alive(step, *id) && self.answer(*id, number).is_none();
            if step.now < until && (step.now < self.knows_nodes_from || nodes.heard.keys().any(is_awaited)) {
                continue;
            }
            let lists = || nodes.heard.keys().filter_map(|id| self.answer(*id, number));
            let clients = ClientRelease::merged(lists().flat_map(|list| list.clients.iter().cloned()));
            let census = Census { nodes: lists().map(|list| list.node).collect(), clients };
            step.reply(call, Ok(CatalogResponse::Census(census)));
            self.open.remove(&call);
        }
        if self.open.is_empty() {
            self.answers.clear();
        }
    }
}
