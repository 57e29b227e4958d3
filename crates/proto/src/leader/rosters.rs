//! The lists of hosts that serve each other, and which of them are slow.
//!
//! A large fleet is split into parts, and each part takes its own copy from the stores. Whole, it would leave each
//! host too few parcels to keep its link busy, and need a connection between every two hosts.
//!
//! Each site has rosters of its own. So no host serves another site, waits for one, or is compared with one.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use reshard_base::{Hash, NodeId, checksum, encode};

use crate::{
    Place,
    message::{Member, PullTime, Reading, Roster, RosterKey},
};

/// More hosts with one demand than this form several sets of twins. It isn't a power of two, so that the usual sizes
/// of a fleet are far from the points where one host more or less changes every list.
const MAX_TWINS: usize = 48;
/// A fleet of more hosts than this is split into parts.
const MAX_MEMBERS: usize = 2 * MAX_TWINS;
/// But sets and parts are large enough that the stores are busy for at most one part in this many of a sync.
const STORE_HEADROOM: usize = 3;
/// A host becomes slow if its pull takes this many times the usual, and stays so until it is under the second.
const SLOW_OVER: f64 = 1.5;
const SLOW_UNTIL: f64 = 1.25;
/// A pull that is late by less than this many milliseconds isn't slow: a busy core costs as much.
const LATE_AT_LEAST_MS: f64 = 300.0;
/// At most one host in this many is called slow. The others must carry its share.
const HOSTS_PER_SLOW_ONE: usize = 4;

/// Into how many pieces `members` hosts are split, when `hosts` hosts read from `stores` stores.
fn pieces(members: usize, most: usize, hosts: usize, stores: usize) -> usize {
    // A piece has at least half of this.
    let most = most.max(2 * STORE_HEADROOM * hosts / stores.max(1));
    members.div_ceil(most).next_power_of_two()
}

/// By hash, so that a host that comes or goes moves no other. Pieces needn't be equal: each is whole by itself.
fn piece_of(name: &[u8], pieces: usize) -> u8 {
    (usize::from(Hash::of(name).0[0]) % pieces) as u8
}

#[derive(Debug)]
struct Host {
    address: String,
    reading: Reading,
    /// How many times the usual its last pull took, if that made it slow.
    slowness: Option<f64>,
}

/// The hosts under one key.
#[derive(Debug, Default)]
struct Readers {
    hosts: BTreeMap<NodeId, Host>,
    /// The rosters of the parts, and each host's part. They are dropped at any change, and built when asked for.
    built: Option<(Vec<Roster>, BTreeMap<NodeId, usize>)>,
}

/// Who reads what.
#[derive(Debug, Default)]
pub struct Rosters {
    sites: BTreeMap<Option<Arc<str>>, Site>,
    /// The site of each host that reads something.
    homes: BTreeMap<NodeId, Option<Arc<str>>>,
}

impl Rosters {
    /// Notes all that a node's host reads now.
    pub fn note(
        &mut self,
        node: NodeId,
        address: &str,
        place: &Place,
        readings: &BTreeMap<RosterKey, Reading>,
    ) {
        if readings.is_empty() || self.homes.get(&node) != Some(&place.site) {
            self.forget(node);
        }
        if !readings.is_empty() {
            self.homes.insert(node, place.site.clone());
            self.sites.entry(place.site.clone()).or_default().note(node, address, readings);
        }
    }

    /// Takes a node out of every roster.
    pub fn forget(&mut self, node: NodeId) {
        let Some(home) = self.homes.remove(&node) else { return };
        let site = self.sites.get_mut(&home).expect("a host's site lasts as long as the host");
        site.note(node, "", &BTreeMap::new());
        if site.0.is_empty() {
            self.sites.remove(&home);
        }
    }

    /// The roster of a node that was noted under `key`.
    pub fn roster(&mut self, key: &RosterKey, node: NodeId, stores: usize) -> &Roster {
        self.sites.get_mut(&self.homes[&node]).expect("the node was noted").roster(key, node, stores)
    }
}

/// Who reads what at one site.
#[derive(Debug, Default)]
struct Site(BTreeMap<RosterKey, Readers>);

impl Site {
    fn note(&mut self, node: NodeId, address: &str, readings: &BTreeMap<RosterKey, Reading>) {
        self.0.retain(|key, readers| {
            if !readings.contains_key(key) && readers.hosts.remove(&node).is_some() {
                readers.built = None;
            }
            !readers.hosts.is_empty()
        });
        for (key, reading) in readings {
            self.0.entry(key.clone()).or_default().note(node, address, reading);
        }
    }

    fn roster(&mut self, key: &RosterKey, node: NodeId, stores: usize) -> &Roster {
        let readers = &self.0[key];
        if readers.built.as_ref().is_none_or(|(parts, _)| parts[0].stores as usize != stores) {
            let all: BTreeSet<_> = self.0.values().flat_map(|readers| readers.hosts.keys()).collect();
            let built = readers.build(all.len(), stores);
            self.0.get_mut(key).expect("it was just found").built = Some(built);
        }
        let (parts, places) = self.0[key].built.as_ref().expect("they were just built");
        &parts[places[&node]]
    }
}

impl Readers {
    fn note(&mut self, node: NodeId, address: &str, reading: &Reading) {
        let old = self.hosts.remove(&node);
        let is_same = |old: &Host| old.address == address && old.reading.interest == reading.interest;
        if !old.as_ref().is_some_and(is_same) {
            self.built = None;
        }
        let (slowness, last_pull) = old.map_or((None, None), |old| (old.slowness, old.reading.last_pull));
        self.hosts.insert(node, Host { address: address.to_owned(), reading: reading.clone(), slowness });
        if let Some(pull) = reading.last_pull.filter(|pull| Some(*pull) != last_pull) {
            self.judge(pull);
        }
    }

    /// Compares the hosts that have pulled the same publish as `pull`, once those are at least half.
    fn judge(&mut self, pull: PullTime) {
        let pull_of = |host: &Host| host.reading.last_pull.filter(|own| own.publish == pull.publish);
        let pulls: Vec<_> = self.hosts.values().filter_map(pull_of).collect();
        if 2 * pulls.len() < self.hosts.len() {
            return;
        }
        let usual_ms = lower_median(pulls.iter().map(|pull| pull.busy_ms));
        let usual_bytes = lower_median(pulls.iter().map(|pull| pull.bytes)).max(1.0);
        for host in self.hosts.values_mut() {
            let Some(own) = pull_of(host) else { continue };
            let due_ms = usual_ms * (own.bytes as f64 / usual_bytes).max(1.0);
            let factor = if host.slowness.is_some() { SLOW_UNTIL } else { SLOW_OVER };
            let is_slow = own.busy_ms as f64 > (factor * due_ms).max(due_ms + LATE_AT_LEAST_MS);
            if is_slow != host.slowness.is_some() {
                self.built = None;
            }
            host.slowness = is_slow.then(|| own.busy_ms as f64 / due_ms.max(1.0));
        }
    }

    fn slowest(&self) -> BTreeSet<NodeId> {
        let mut slow: Vec<_> =
            self.hosts.iter().filter_map(|(id, host)| Some((host.slowness?, *id))).collect();
        slow.sort_by(|a, b| b.0.total_cmp(&a.0));
        slow.into_iter().take(self.hosts.len().div_ceil(HOSTS_PER_SLOW_ONE)).map(|(_, id)| id).collect()
    }

    /// Twins stay in one part, or each part would take a copy of what they could have shared.
    fn build(&self, all_hosts: usize, stores: usize) -> (Vec<Roster>, BTreeMap<NodeId, usize>) {
        let mut counts = BTreeMap::<Hash, usize>::new();
        self.hosts.values().for_each(|host| *counts.entry(host.reading.interest.demand).or_default() += 1);
        let part_count = pieces(self.hosts.len(), MAX_MEMBERS, all_hosts, stores);
        let empty = Roster { stores: stores as u32, parts: part_count as u32, ..Roster::default() };
        let (mut parts, mut places, slow) = (vec![empty; part_count], BTreeMap::new(), self.slowest());
        let mut hosts: Vec<_> = self.hosts.iter().collect();
        hosts.sort_by_key(|(_, host)| &host.address);
        for (id, Host { address, reading: Reading { interest, .. }, .. }) in hosts {
            let set =
                piece_of(address.as_bytes(), pieces(counts[&interest.demand], MAX_TWINS, all_hosts, stores));
            let place =
                (usize::from(piece_of(&interest.demand.0, part_count)) + usize::from(set)) % part_count;
            let Roster { interests, members, .. } = &mut parts[place];
            let known = interests.iter().position(|known| known == interest).unwrap_or_else(|| {
                interests.push(interest.clone());
                interests.len() - 1
            });
            members.push(Member {
                address: address.clone(),
                interest: known as u32,
                set,
                is_slow: slow.contains(id),
            });
            places.insert(*id, place);
        }
        parts.iter_mut().for_each(|part| part.epoch = checksum(&encode(part)));
        (parts, places)
    }
}

fn lower_median(values: impl Iterator<Item = u64>) -> f64 {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values[(values.len() - 1) / 2] as f64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{PublishId, message::Interest};

    const KEY: RosterKey = RosterKey { model: String::new(), lag: 0 };

    fn note(rosters: &mut Rosters, host: u64, demand: u64, last_pull: Option<PullTime>) {
        note_at(rosters, None, host, demand, last_pull);
    }

    fn note_at(
        rosters: &mut Rosters,
        site: Option<&str>,
        host: u64,
        demand: u64,
        last_pull: Option<PullTime>,
    ) {
        let place = Place::new(site, Some(&format!("r{host}"))).unwrap();
        let interest = Interest { demand: Hash::of(&demand.to_le_bytes()), ..Interest::default() };
        let readings = [(KEY, Reading { interest, last_pull, epoch: None })].into();
        rosters.note(NodeId(host), &format!("10.0.0.{host}:7400"), &place, &readings);
    }

    /// Each host's roster, when host `h` has the demand `h % demands`.
    fn rosters(hosts: u64, demands: u64, stores: usize) -> Vec<Roster> {
        let mut rosters = Rosters::default();
        (0..hosts).for_each(|host| note(&mut rosters, host, host % demands, None));
        (0..hosts).map(|host| rosters.roster(&KEY, NodeId(host), stores).clone()).collect()
    }

    #[test]
    fn only_many_twins_with_enough_stores_form_several_sets() {
        let sizes = [(32, 32), (48, 32), (64, 32), (256, 32), (512, 32), (512, 128), (512, 4), (0, 0)];
        assert_eq!(
            sizes.map(|(hosts, stores)| pieces(hosts, MAX_TWINS, hosts, stores)),
            [1, 1, 2, 8, 8, 16, 1, 1]
        );
        assert_eq!(pieces(256, MAX_TWINS, 2048, 32), 1);
    }

    #[test]
    fn the_members_of_a_part_agree_on_it_and_one_that_leaves_changes_no_other_part() {
        let (before, after) = (rosters(256, 1, 32), rosters(255, 1, 32));
        assert_eq!(before.iter().map(|roster| roster.epoch).collect::<BTreeSet<_>>().len(), 4);
        for (host, roster) in before.iter().enumerate() {
            let sharers =
                (0..256).filter(|other| before[*other] == *roster).map(|it| format!("10.0.0.{it}:7400"));
            let members: BTreeSet<_> = roster.members.iter().map(|member| member.address.clone()).collect();
            assert_eq!(sharers.collect::<BTreeSet<_>>(), members);
            assert_eq!(after.get(host) == Some(roster), !members.contains("10.0.0.255:7400"));
        }
    }

    #[test]
    fn another_site_changes_nothing_in_a_roster_and_is_not_slow_for_its_link() {
        let (mut alone, mut both) = (Rosters::default(), Rosters::default());
        let pull =
            |busy_ms| Some(PullTime { publish: PublishId { group: 1, sequence: 0 }, bytes: 9, busy_ms });
        for host in 0..128 {
            note(&mut alone, host, 0, pull(1000));
            note(&mut both, host, 0, pull(1000));
        }
        (128..160).for_each(|host| note_at(&mut both, Some("far"), host, 0, pull(9000)));
        assert!((0..128).all(|it| alone.roster(&KEY, NodeId(it), 7) == both.roster(&KEY, NodeId(it), 7)));
        let fit_beside = |rosters: &mut Rosters, host| {
            rosters.roster(&KEY, NodeId(host), 7).members.iter().filter(|member| !member.is_slow).count()
        };
        assert_eq!(fit_beside(&mut both, 128), 32);
        note_at(&mut both, Some("third"), 159, 0, None);
        assert_eq!([128, 159].map(|host| fit_beside(&mut both, host)), [31, 1]);
        (0..160).for_each(|host| both.forget(NodeId(host)));
        assert!(both.sites.is_empty() && both.homes.is_empty());
    }

    #[test]
    fn twins_stay_in_one_part() {
        let rosters = rosters(512, 64, 128);
        assert!(rosters[0].parts > 1 && (64..512).all(|host| rosters[host] == rosters[host % 64]));
    }

    #[test]
    fn a_host_is_slow_while_it_takes_much_longer_than_its_bytes_explain() {
        let mut rosters = Rosters::default();
        let mut slow_after = |sequence, pulls: [(u64, u64); 5]| {
            for (host, (bytes, busy_ms)) in (0..).zip(pulls) {
                let publish = PublishId { group: 1, sequence };
                note(&mut rosters, host, 0, Some(PullTime { publish, bytes, busy_ms }));
            }
            let members = &rosters.roster(&KEY, NodeId(0), 2).members;
            Vec::from_iter((0..5).filter(|host| members[*host].is_slow))
        };
        assert_eq!(slow_after(0, [(10, 2000), (10, 2100), (10, 1900), (20, 4000), (10, 4000)]), [4]);
        assert_eq!(slow_after(1, [(10, 2000), (10, 2000), (10, 2000), (10, 2800), (10, 2800)]), [4]);
        assert_eq!(slow_after(2, [(10, 20), (10, 20), (10, 20), (10, 200), (10, 20)]), [0; 0]);
    }
}
