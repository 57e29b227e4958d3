//! How the hosts that read one model learn of each other.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use reshard_base::{Hash, checksum, encode};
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

/// A member's address, interest and set, and whether it is slow.
pub type RosterEntry<'a> = (&'a str, &'a Interest, u8, bool);

impl Roster {
    /// Its members, in order.
    pub fn entries(&self) -> impl Iterator<Item = RosterEntry<'_>> {
        self.members.iter().filter_map(|member| {
            Some((
                &*member.address,
                self.interests.get(member.interest as usize)?,
                member.set,
                member.is_slow,
            ))
        })
    }

    /// The same with other members, and the checksum of its contents as its epoch.
    pub fn with_entries<'a>(&self, entries: impl Iterator<Item = RosterEntry<'a>>) -> Self {
        let (mut interests, mut members, mut known) = (Vec::new(), Vec::new(), BTreeMap::new());
        for (address, interest, set, is_slow) in BTreeSet::from_iter(entries) {
            let interest = *known.entry(interest).or_insert_with(|| {
                interests.push(interest.clone());
                interests.len() as u32 - 1
            });
            members.push(Member { address: address.to_owned(), interest, set, is_slow });
        }
        let roster = Self { epoch: 0, interests, members, ..*self };
        Self { epoch: checksum(&encode(&roster)), ..roster }
    }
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
