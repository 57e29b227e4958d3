//! Rosters and tables of keepers, sent as changes to the one that a host has. See `journal/only-changes.md`.
//!
//! An epoch is the checksum of the contents. So a host can tell whether changes have led it to what the leader has.

use std::collections::BTreeSet;

use bytes::Bytes;
use reshard_base::{Hash, wire::is_default};
use serde::{Deserialize, Serialize};

use super::{BUCKETS, Keepers, Roster, Spares};

/// What a host has a copy of, and is told the changes to.
pub trait Revised: Sized {
    /// What leads from one to another.
    type Changes;

    /// The checksum of its contents.
    fn epoch(&self) -> u64;

    /// What leads from `old` to this.
    fn changes_since(&self, old: &Self) -> Self::Changes;

    /// What the changes lead to, unless they were made for another.
    fn with_changes(&self, changes: Self::Changes) -> Option<Self>;
}

/// A new roster or table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Update<Whole, Changes> {
    /// All of it.
    Whole(Whole),
    /// How it differs from the one that the host has named.
    Changes(Changes),
}

impl<T: Revised + Clone> Update<T, T::Changes> {
    /// The update for a host that has `old`, or one that the leader doesn't know.
    pub fn between(old: Option<&T>, new: &T) -> Self {
        old.map_or_else(|| Self::Whole(new.clone()), |old| Self::Changes(new.changes_since(old)))
    }

    /// The leader's roster or table, unless the changes don't fit `old`.
    pub fn applied_to(self, old: &T) -> Option<T> {
        match self {
            Self::Whole(new) => Some(new),
            Self::Changes(changes) => old.with_changes(changes),
        }
    }
}

/// Of two sorted lists, the places of what only the first has, and what only the second has.
fn difference<T: Ord>(old: impl Iterator<Item = T>, new: impl Iterator<Item = T>) -> (BTreeSet<u32>, Vec<T>) {
    let (mut new, mut left, mut came) = (new.peekable(), BTreeSet::new(), Vec::new());
    for (place, item) in (0..).zip(old) {
        came.extend(std::iter::from_fn(|| new.next_if(|next| *next < item)));
        left.extend(new.next_if_eq(&item).is_none().then_some(place));
    }
    came.extend(new);
    (left, came)
}

/// What leads from one roster to another. A member that has changed leaves and comes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterChanges {
    /// The places of those that have left.
    pub left: BTreeSet<u32>,
    /// The new roster, with only the members that have come.
    pub came: Roster,
}

impl Revised for Roster {
    type Changes = RosterChanges;

    fn epoch(&self) -> u64 {
        self.epoch
    }

    fn changes_since(&self, old: &Self) -> RosterChanges {
        let (left, came) = difference(old.entries(), self.entries());
        RosterChanges { left, came: Self { epoch: self.epoch, ..self.with_entries(came.into_iter()) } }
    }

    fn with_changes(&self, RosterChanges { left, came }: RosterChanges) -> Option<Self> {
        let stay = (0..).zip(self.entries()).filter(|(place, _)| !left.contains(place)).map(|(_, it)| it);
        Some(came.with_entries(stay.chain(came.entries()))).filter(|new| new.epoch == came.epoch)
    }
}

/// What leads from one table of keepers to another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeeperChanges {
    /// The new table's.
    pub epoch: u64,
    /// The places of the keepers that have left.
    #[serde(default, skip_serializing_if = "is_default")]
    pub left: BTreeSet<u32>,
    /// The addresses of those that have come.
    #[serde(default, skip_serializing_if = "is_default")]
    pub came: Vec<String>,
    /// Four bytes for each bucket with other hosts: its number, and the new places of its keeper and its former keeper.
    #[serde(default, skip_serializing_if = "is_default")]
    pub moves: Bytes,
    /// The new table's.
    #[serde(default, skip_serializing_if = "is_default")]
    pub spares: Option<Spares>,
    /// Whether the profiles are as they were.
    pub has_same_profiles: bool,
    /// The profiles otherwise.
    #[serde(default, skip_serializing_if = "is_default")]
    pub profiles: Option<Vec<Option<(Hash, Bytes)>>>,
}

impl Keepers {
    /// Each bucket's keeper and former keeper, by their places among other `hosts`, or 0 if they have none there.
    fn seats_among(&self, hosts: &[String]) -> [Vec<u8>; 2] {
        let places =
            Vec::from_iter(self.hosts.iter().map(|host| hosts.binary_search(host).unwrap_or(0) as u8));
        let buckets = if hosts.is_empty() { 0 } else { BUCKETS };
        [&self.firsts, &self.formers].map(|seats| {
            let place = |bucket| Some(*places.get(usize::from(*seats.get(bucket)?))?);
            (0..buckets).map(|bucket: usize| place(bucket).unwrap_or(0)).collect()
        })
    }
}

impl Revised for Keepers {
    type Changes = KeeperChanges;

    fn epoch(&self) -> u64 {
        self.epoch
    }

    fn changes_since(&self, old: &Self) -> KeeperChanges {
        let (left, came) = difference(old.hosts.iter(), self.hosts.iter());
        let [firsts, formers] = old.seats_among(&self.hosts);
        let seats = self.firsts.iter().zip(&self.formers).zip(firsts.iter().zip(&formers));
        let moves = (0..).zip(seats).filter(|(_, (new, old))| new != old);
        let encode = |(bucket, ((first, former), _)): (u16, ((&u8, &u8), _))| {
            [bucket as u8, (bucket >> 8) as u8, *first, *former]
        };
        let has_same_profiles = self.profiles == old.profiles;
        KeeperChanges {
            epoch: self.epoch,
            left,
            came: came.into_iter().cloned().collect(),
            moves: moves.flat_map(encode).collect(),
            spares: self.spares.as_ref().map(Spares::afresh),
            has_same_profiles,
            profiles: if has_same_profiles { None } else { self.profiles.clone() },
        }
    }

    fn with_changes(&self, changes: KeeperChanges) -> Option<Self> {
        let stay = (0..).zip(&self.hosts).filter(|(place, _)| !changes.left.contains(place));
        let mut hosts = Vec::from_iter(stay.map(|(_, host)| host.clone()).chain(changes.came));
        hosts.sort();
        let [mut firsts, mut formers] = self.seats_among(&hosts);
        for &[low, high, first, former] in changes.moves.as_chunks().0 {
            let bucket = usize::from(u16::from_le_bytes([low, high]));
            (*firsts.get_mut(bucket)?, *formers.get_mut(bucket)?) = (first, former);
        }
        let profiles = if changes.has_same_profiles { self.profiles.clone() } else { changes.profiles };
        let new = Self {
            epoch: 0,
            hosts,
            firsts: firsts.into(),
            formers: formers.into(),
            spares: changes.spares,
            profiles,
        };
        Some(new.with_its_epoch()).filter(|new| new.epoch == changes.epoch)
    }
}
