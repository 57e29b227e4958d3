//! How the hosts that read one model learn of each other.

use bytes::Bytes;
use reshard_base::Hash;
use serde::{Deserialize, Serialize};

use crate::PublishId;

/// Names a roster.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RosterKey {
    /// The model that its hosts read.
    pub model: String,
    /// How many versions behind the newest they read it.
    pub lag: u64,
}

/// What a host wants of a model.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Interest {
    /// The hash of its demand. Hosts that agree in it can relay whole versions to each other.
    pub demand: Hash,
    /// Names its distinct views. Hosts that agree in it can relay patches to each other.
    pub views: Hash,
    /// A layout's hash and the host's encoded [`Profile`](reshard_plan::Profile) for it, once it knows a layout.
    pub profile: Option<(Hash, Bytes)>,
    /// Whether its readers have yet to load their first version. It then neither owns nor relays patches.
    #[serde(default)]
    pub is_joining: bool,
}

/// How long a host was busy pulling one publish.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PullTime {
    /// The publish.
    pub publish: PublishId,
    /// The bytes that came.
    pub bytes: u64,
    /// The milliseconds in which it had a request out.
    pub busy_ms: u64,
}

/// What a node tells the leader about one model that its host reads.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    /// What it wants.
    pub interest: Interest,
    /// Its last pull that completed.
    pub last_pull: Option<PullTime>,
    /// The epoch of the roster that it has.
    pub epoch: Option<u64>,
}

/// The hosts that read one model equally far behind its newest version, or one part of them if they are many.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// Changes with anything else in it.
    pub epoch: u64,
    /// How many stores there are.
    pub stores: u32,
    /// Into how many parts the hosts are split.
    pub parts: u32,
    /// The members' distinct interests.
    pub interests: Vec<Interest>,
    /// The hosts, sorted by address.
    pub members: Vec<Member>,
}

/// One host in a [`Roster`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its node's address.
    #[serde(rename = "a")]
    pub address: String,
    /// An index into [`Roster::interests`].
    #[serde(rename = "i")]
    pub interest: u32,
    /// Very many hosts with one demand form several sets of twins. This says which one it is in.
    #[serde(rename = "s")]
    pub set: u8,
    /// Whether its last pull took much longer than the others'. Nobody then asks it for anything.
    #[serde(rename = "l")]
    pub is_slow: bool,
}
