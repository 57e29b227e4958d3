//! What voters say to each other, and the seam that carries it.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::BoxFuture;
use openraft::raft::{
    AppendEntriesRequest, AppendError, ConflictHint, TransferLeaderRequest, VoteRequest, VoteResponse,
};
use reshard_base::{Line, Result, Sighting, Stamp};
use serde::{Deserialize, Serialize};

use crate::{
    lineage::Lineage,
    quorum::Doubt,
    types::{Id, LogId, SnapshotMeta, StoredMembership, Types, Vote},
};

/// Carries one encoded [`Envelope`] to an address, and its encoded reply back.
pub(crate) trait Transport: Send + Sync + 'static {
    fn call<'a>(&'a self, address: &'a str, request: Vec<u8>) -> BoxFuture<'a, Result<Vec<u8>>>;

    /// The bytes that fill one packet on the way to an address, if that is known.
    fn packet_bytes<'a>(&'a self, _address: &'a str) -> BoxFuture<'a, Result<Option<usize>>> {
        Box::pin(async { Ok(None) })
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub from: Id,
    pub from_address: String,
    /// Keeps a wiped node from being taken for the old one. Only questions may go without.
    pub to: Option<Id>,
    /// The sender's. A voter on another line answers only questions.
    pub line: Line,
    pub request: Request,
}

/// Each is answered by a `Result` of the type named here.
#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// [`Account`].
    Status,
    /// [`Appended`]. `heard` is false from a leader that no quorum answers, so that its followers
    /// replace it even though they still hear it.
    Append { request: AppendEntriesRequest<Types>, heard: bool },
    /// `SnapshotResponse`.
    Snapshot { vote: Vote, meta: SnapshotMeta, data: Bytes },
    /// [`Ballot`].
    Vote(VoteRequest<Types>),
    /// `TransferLeaderResponse`.
    Transfer(TransferLeaderRequest<Types>),
    /// `()`, once the leader has moved the sender a step towards being a voter at its address.
    Join,
    /// The same `Bytes`.
    Echo(Bytes),
    /// [`Account`], once the receiver has decided whether the sender's id counts at the sender's address from now on.
    /// Only a voter that runs no Raft sends it.
    Claim,
    /// Whether the receiver gets an answer from the sender, at the sender's address.
    CallBack,
}

impl Request {
    /// Whether any node answers it, with an [`Account`].
    pub fn is_question(&self) -> bool {
        matches!(self, Self::Status | Self::Claim)
    }
}

/// openraft's `AppendError`, which has no encoding of its own.
#[derive(Serialize, Deserialize)]
#[serde(remote = "AppendError<Types>")]
enum AppendErrorEncoding {
    Conflict {
        log_id: LogId,
        // The leader's binary search of a compacted log is short enough without it.
        #[serde(skip)]
        hint: Option<ConflictHint<Types>>,
    },
    HigherVote(Vote),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Rejection(#[serde(with = "AppendErrorEncoding")] pub AppendError<Types>);

/// The last entry that now matches the leader's.
pub(crate) type Appended = Result<Option<LogId>, Rejection>;

#[derive(Serialize, Deserialize)]
pub(crate) struct Ballot {
    pub response: VoteResponse<Types>,
    pub doubt: Doubt,
    /// The voter's [`Status::claims`].
    pub claims: BTreeMap<Id, String>,
}

/// What any store or voter tells a voter that asks.
#[derive(Serialize, Deserialize)]
pub(crate) struct Account {
    pub id: Id,
    pub sighting: Sighting,
    /// Only a voter has one.
    pub status: Option<Status>,
}

/// A voter's account of itself. It gives one at any time, even before it runs Raft.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Status {
    pub id: Id,
    pub address: String,
    /// Drawn at each start. It tells two copies of a folder from one process with two names.
    pub process: u64,
    #[serde(default)]
    pub running_for: std::time::Duration,
    /// The last address that each other voter has claimed from it, since it started.
    pub claims: BTreeMap<Id, String>,
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
    pub membership: StoredMembership,
    pub lineage: Lineage,
    /// The most of its log that it knows to be committed.
    pub committed: Stamp,
    pub suspect: bool,
    /// It runs on a copy of its folder, and has not caught up since.
    pub is_copy: bool,
    /// It has lost its log, and has not caught up since.
    pub is_blank: bool,
    /// It runs Raft and knows of no working leader, or only of one that limps.
    pub wants_election: bool,
    /// It knows of a catalog that keeps it from leading.
    pub is_barred: bool,
    /// It has voted for itself, and has yet to open that term.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_opening: bool,
    /// It was told to trust its log, and has waited long enough for the other voters.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub trusts_log: bool,
}

impl Status {
    pub fn doubt(&self) -> Doubt {
        match (self.suspect, self.is_copy) {
            (false, _) => Doubt::None,
            (true, false) if self.is_blank => Doubt::Blank,
            (true, false) if self.trusts_log => Doubt::None,
            (true, false) => Doubt::Suspect,
            (true, true) => Doubt::Copy,
        }
    }

    /// The address at which this voter counts `id`, if it knows one.
    pub fn locate(&self, id: Id) -> Option<&String> {
        self.claims.get(&id).or(self.membership.get_node(&id))
    }

    /// Whether this voter would count the one with `other` status where that runs, once it is a member.
    pub fn counts(&self, other: &Self) -> bool {
        self.locate(other.id).is_none_or(|address| *address == other.address)
    }

    /// Whether this voter holds a claim to the address at which the one with `other` status runs.
    pub fn has_claim_of(&self, other: &Self) -> bool {
        self.claims.get(&other.id) == Some(&other.address)
    }

    /// The end of its log, if it is a leader and has written an entry as one.
    pub fn end_as_leader(&self) -> Option<LogId> {
        let leader = self.vote?.leader_id;
        self.last_log_id.filter(|end| !self.suspect && leader.node_id == self.id && end.leader_id == leader)
    }
}

#[cfg(test)]
mod tests {
    use openraft::raft::{SnapshotResponse, TransferLeaderResponse};
    use reshard_golden::Golden;

    use super::*;

    /// The log's records are positional, and most are openraft's types. If this fails, convert from a copy of the old type.
    #[test]
    fn golden_records_of_the_log_keep_their_bytes() {
        reshard_golden::Positional::default()
            .frozen::<crate::types::Entry>("Entry")
            .frozen::<Vote>("Vote")
            .record::<SnapshotMeta>("SnapshotMeta", |bytes| {
                reshard_base::decode::<SnapshotMeta>(bytes, "it").map(drop)
            })
            .frozen::<Lineage>("Lineage")
            .frozen::<crate::progress::Progress>("Progress")
            .frozen::<crate::reigns::Reigns>("Reigns")
            .frozen::<crate::disk::Change>("Change")
            .frozen::<reshard_base::BareSighting>("BareSighting")
            .frozen::<Stamp>("Stamp")
            .frozen::<crate::Birth>("Birth")
            .frozen::<crate::storage::Standing>("Standing")
            .check("frozen.txt");
    }

    /// Most of these types are openraft's, so a new release of it can change the wire too.
    #[test]
    fn golden_messages_are_still_read() {
        Golden::default()
            .message::<Envelope>("Envelope")
            .message::<Result<Account>>("Account")
            .message::<Result<Appended>>("Appended")
            .message::<Result<SnapshotResponse<Types>>>("SnapshotResponse")
            .message::<Result<Ballot>>("Ballot")
            .message::<Result<TransferLeaderResponse<Types>>>("TransferLeaderResponse")
            .message::<Result<()>>("Joined")
            .message::<Result<Bytes>>("Echo")
            .message::<Result<bool>>("CalledBack")
            .check();
    }
}
