//! openraft's types, as we configure them.

use std::fmt;

use bytes::Bytes;
use openraft::type_config::alias;
use serde::{Deserialize, Serialize};

// openraft's default leader id is (term, node), so any two votes compare and "highest" is defined.
openraft::declare_raft_types!(pub(crate) Types: D = Batch, R = Vec<Bytes>, Node = String);

pub(crate) type Id = u64;
pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LeaderId = alias::LeaderIdOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Membership = alias::MembershipOf<Types>;
pub(crate) type Metrics = openraft::RaftMetrics<Types>;
pub(crate) type Snapshot = alias::SnapshotOf<Types, Bytes>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;

/// The encoded commands of one log entry.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Batch(pub Vec<Bytes>);

// Entries reach tens of megabytes, and openraft prints them in its logs.
impl fmt::Debug for Batch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} commands", self.0.len())
    }
}

impl fmt::Display for Batch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}

/// Reports a refusal by openraft. All of them may pass, or be served by another voter.
pub(crate) fn unavailable(error: impl fmt::Display) -> reshard_base::Error {
    reshard_base::Error::unavailable(error.to_string())
}

/// The voter that is a quorum by itself, if there is one.
pub(crate) fn sole_voter(membership: &StoredMembership) -> Option<Id> {
    let mut voters = membership.voter_ids();
    voters.next().filter(|_| voters.next().is_none())
}
