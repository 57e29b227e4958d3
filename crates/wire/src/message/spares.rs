//! Which hosts of a far site keep spare copies of an extent. See `journal/spare-keepers.md`.
//!
//! Each host works that out from the table, since a thin link would be filled by tables that listed them.

use std::{collections::BTreeSet, sync::OnceLock};

use bytes::Bytes;
use reshard_base::{checksum, wire::is_default};
use serde::{Deserialize, Serialize};

use super::Keepers;

/// How many hosts of a far site keep an extent beside its keeper. If half of the hosts go, an eighth of the extents has no
/// copy left, and with one spare it would be a quarter.
pub const SPARES: usize = 2;
/// No host gets more than this many times an even share of the spare copies, however small its rack.
const MAX_UNEVENNESS: usize = 2;

/// What a table's spare keepers follow from. Hosts are named by their places in it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Spares {
    /// For each host, the first host of its rack. It is empty if no two share a rack.
    #[serde(default, skip_serializing_if = "is_default")]
    racks: Bytes,
    /// The hosts that keep none.
    #[serde(default, skip_serializing_if = "is_default")]
    slow: BTreeSet<u8>,
    /// The hosts that are asked last, since they have nothing yet and their links are full.
    #[serde(default, skip_serializing_if = "is_default")]
    loading: BTreeSet<u8>,
    /// For each bucket, once they have been asked for.
    #[serde(skip)]
    chosen: OnceLock<Vec<[Option<u8>; SPARES]>>,
}

/// How well a host can serve the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fitness {
    /// As well as any.
    Fit,
    /// It has yet to load its first version, unlike many others.
    Loading,
    /// It has held up a sync.
    Slow,
}

impl PartialEq for Spares {
    fn eq(&self, other: &Self) -> bool {
        (&self.racks, &self.slow, &self.loading) == (&other.racks, &other.slow, &other.loading)
    }
}

impl Eq for Spares {}

impl Spares {
    /// For a table's hosts: each with its rack.
    pub fn among<'a>(hosts: impl Iterator<Item = (Option<&'a str>, Fitness)>) -> Self {
        let hosts = Vec::from_iter((0..=u8::MAX).zip(hosts));
        let first_of_rack = |&(place, (rack, _)): &(u8, (Option<&str>, Fitness))| {
            hosts
                .iter()
                .find(|(_, (other, _))| rack.is_some() && *other == rack)
                .map_or(place, |(first, _)| *first)
        };
        let is_shared = hosts.iter().any(|host| first_of_rack(host) != host.0);
        let those =
            |fitness| hosts.iter().filter(|(_, (_, its))| *its == fitness).map(|(place, _)| *place).collect();
        Self {
            racks: hosts.iter().map(first_of_rack).filter(|_| is_shared).collect(),
            slow: those(Fitness::Slow),
            loading: those(Fitness::Loading),
            chosen: OnceLock::new(),
        }
    }

    pub(super) fn slow(&self) -> impl Iterator<Item = usize> {
        self.slow.iter().copied().map(usize::from)
    }

    /// The same for another table.
    pub(super) fn afresh(&self) -> Self {
        let Self { racks, slow, loading, .. } = self;
        Self { racks: racks.clone(), slow: slow.clone(), loading: loading.clone(), chosen: OnceLock::new() }
    }

    /// A bucket's spares in the `table` that this is a part of.
    pub(super) fn of(&self, table: &Keepers, bucket: usize) -> impl Iterator<Item = usize> + use<> {
        let chosen = self.chosen.get_or_init(|| self.choose(table));
        chosen.get(bucket).copied().into_iter().flatten().flatten().map(usize::from)
    }

    /// Each spare is in a rack that has no copy yet, if there is one. Among equals rendezvous hashing chooses, so few spares
    /// change with the hosts, and a new leader's table has the same.
    fn choose(&self, Keepers { hosts, firsts, .. }: &Keepers) -> Vec<[Option<u8>; SPARES]> {
        let able = (0..=u8::MAX).zip(hosts).filter(|(place, _)| !self.slow.contains(place));
        let able = Vec::from_iter(able.map(|(place, host)| (place, checksum(host.as_bytes()))));
        let rack = |host: u8| self.racks.get(usize::from(host)).copied().unwrap_or(host);
        let mut counts = vec![0; hosts.len()];
        let choose = |(bucket, first): (usize, &u8)| {
            let most = (MAX_UNEVENNESS * SPARES * (bucket + 1)).div_ceil(able.len().max(1));
            let (factor, mut copies) = (checksum(&(bucket as u64).to_le_bytes()) | 1, vec![*first]);
            let mut spares = std::array::from_fn(|_| {
                let others = able.iter().filter(|(host, _)| !copies.contains(host));
                let &(spare, _) = others.min_by_key(|&&(host, hash)| {
                    let shares_rack = copies.iter().any(|copy| rack(*copy) == rack(host));
                    (counts[usize::from(host)] >= most, shares_rack, hash.wrapping_mul(factor))
                })?;
                counts[usize::from(spare)] += 1;
                Some(*copies.push_mut(spare))
            });
            spares.sort_by_key(|spare| spare.is_some_and(|spare| self.loading.contains(&spare)));
            spares
        };
        firsts.iter().enumerate().map(choose).collect()
    }
}
