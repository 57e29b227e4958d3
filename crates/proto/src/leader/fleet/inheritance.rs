//! Finding the list that the last leader left.
//!
//! Raft elects by the log, so a new leader's own copy may be old. But a majority of the voters has each change that a
//! reporter was told of, so the newest copy of any majority has them all. Until the leader has seen that many, it gives no
//! voter its list, which would replace a better one.

use std::collections::BTreeSet;

use reshard_base::NodeId;

use super::copies::{Revision, is_majority};
use crate::message::Census;

/// A revision's first number is Raft's term, and in these low bits a count of the leader's fresh starts within that.
const START_BITS: u32 = 24;

#[derive(Debug)]
pub(super) struct Inheritance {
    /// Raft's term.
    term: u64,
    /// The newest copy so far.
    pub newest: Census,
    /// The voters whose copies are no newer.
    compared: BTreeSet<NodeId>,
    /// The first number of this leader's revisions, once a majority has been compared.
    reign: Option<u64>,
}

impl Inheritance {
    pub fn new(term: u64, own: Census) -> Self {
        Self { term, newest: own, compared: BTreeSet::new(), reign: None }
    }

    /// A revision's place in the order. One from a later term is of a history that was given up, or of an earlier release.
    fn rank(&self, revision: Revision) -> Revision {
        if revision.0 >> START_BITS > self.term { (0, 0) } else { revision }
    }

    /// Whether an earlier leader made this revision after the newest so far.
    pub fn lacks(&self, revision: Revision) -> bool {
        self.rank(revision) > self.rank(self.newest.revision) && self.reign.is_none_or(|own| revision.0 < own)
    }

    pub fn note_compared(&mut self, voter: NodeId) {
        self.compared.insert(voter);
    }

    /// The first number of this leader's revisions, which is above all that it has seen. It has none until a majority of
    /// the `voters` has been compared.
    pub fn reign(&mut self, voters: &[NodeId]) -> Option<u64> {
        if self.reign.is_none() && is_majority(voters, |voter| self.compared.contains(voter)) {
            self.reign = Some(self.rank(self.newest.revision).0.max(self.term << START_BITS) + 1);
        }
        self.reign
    }
}
