//! The lists of hosts that relay to each other.
//!
//! A large cohort is split, and each part takes its own copy from the stores. Whole, it would leave each owner
//! too few parcels to keep its link busy, and need a connection between every two hosts.

use std::collections::{BTreeMap, BTreeSet};

use reshard_base::{Hash, checksum, encode};

use crate::message::Cohort;

/// A cohort of more hosts than this is split. It isn't a power of two, so that the usual sizes of a fleet are
/// far from the points where one host more or less changes every list.
const SPLIT_OVER: usize = 48;
/// But parts are large enough that the stores are busy for at most one part in this many of a sync.
const STORE_HEADROOM: usize = 3;

/// Into how many parts a cohort of `members` is split, when `hosts` hosts read from `stores` stores.
pub fn cohort_parts(members: usize, hosts: usize, stores: usize) -> usize {
    // A part has at least half of this.
    let most_members = SPLIT_OVER.max(2 * STORE_HEADROOM * hosts / stores.max(1));
    members.div_ceil(most_members).next_power_of_two()
}

/// Each cohort's parts. They are built when asked for, and dropped when a member comes or goes.
#[derive(Debug, Default)]
pub(super) struct Cohorts(BTreeMap<Hash, Vec<Cohort>>);

impl Cohorts {
    pub fn forget(&mut self, key: &Hash) {
        self.0.remove(key);
    }

    /// The list of the host at `address`. `hosts` gives each node's address and the cohorts that it is in.
    pub fn list<'a>(
        &mut self,
        key: Hash,
        address: &str,
        hosts: impl Iterator<Item = (&'a str, &'a BTreeSet<Hash>)>,
        stores: usize,
    ) -> &Cohort {
        let parts = self.0.entry(key).or_insert_with(|| {
            let hosts: Vec<_> = hosts.filter(|(_, keys)| !keys.is_empty()).collect();
            let members = hosts.iter().filter(|(_, keys)| keys.contains(&key)).map(|(address, _)| *address);
            let members: BTreeSet<_> = members.collect();
            split(&members, cohort_parts(members.len(), hosts.len(), stores))
        });
        &parts[part_of(address, parts.len())]
    }
}

fn split(members: &BTreeSet<&str>, parts: usize) -> Vec<Cohort> {
    let mut lists = vec![Vec::new(); parts];
    members.iter().for_each(|member| lists[part_of(member, parts)].push((*member).to_owned()));
    lists.into_iter().map(|members| Cohort { epoch: checksum(&encode(&members)), members }).collect()
}

/// By hash, so that a host that comes or goes moves no other. Parts needn't be equal: each is whole by itself.
fn part_of(address: &str, parts: usize) -> usize {
    usize::from(Hash::of(address.as_bytes()).0[0]) % parts
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lists(addresses: &[String], stores: usize) -> Vec<Cohort> {
        let (mut cohorts, keys) = (Cohorts::default(), BTreeSet::from([Hash::default()]));
        let hosts = || addresses.iter().map(|address| (address.as_str(), &keys));
        addresses
            .iter()
            .map(|address| cohorts.list(Hash::default(), address, hosts(), stores).clone())
            .collect()
    }

    #[test]
    fn only_a_large_cohort_with_enough_stores_is_split() {
        let parts = [(32, 32), (48, 32), (64, 32), (256, 32), (512, 32), (512, 128), (512, 4), (0, 0)];
        assert_eq!(
            parts.map(|(hosts, stores)| cohort_parts(hosts, hosts, stores)),
            [1, 1, 2, 8, 8, 16, 1, 1]
        );
        assert_eq!(cohort_parts(256, 2048, 32), 1);
    }

    #[test]
    fn the_members_of_a_part_agree_on_it_and_one_that_leaves_changes_no_other_part() {
        let addresses: Vec<_> = (0..256).map(|host| format!("10.0.0.{host}:7400")).collect();
        let (before, after) = (lists(&addresses, 32), lists(&addresses[..255], 32));
        assert_eq!(before.iter().map(|list| list.epoch).collect::<BTreeSet<_>>().len(), 8);
        for (host, list) in before.iter().enumerate() {
            let sharers = (0..256).filter(|other| before[*other] == *list).map(|other| &addresses[other]);
            assert_eq!(sharers.collect::<BTreeSet<_>>(), list.members.iter().collect());
            assert_eq!(after.get(host) == Some(list), !list.members.contains(&addresses[255]));
        }
    }
}
