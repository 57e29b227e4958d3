//! The lists of hosts that serve each other, and which of them are slow.
//!
//! A large fleet is split into parts, and each part takes its own copy from the stores. Whole, it would leave each
//! host too few parcels to keep its link busy, and need a connection between every two hosts.
//!
//! Each site has rosters of its own. So no host serves another site, waits for one, or is compared with one.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use reshard_base::{Hash, NodeId};

use reshard_base::{metered::Metered, multimap::MultiMap};
use reshard_wire::{
    Place, PublishId,
    message::{PullTime, Reading, Roster, RosterKey},
};

/// More hosts with one demand than this form several sets of twins. It isn't a power of two, so that the usual sizes
/// of a fleet are far from the points where one host more or less changes every list.
const MAX_TWINS: usize = 48;
/// A fleet of more hosts than this is split into parts.
const MAX_MEMBERS: usize = 2 * MAX_TWINS;
/// The twins of a demand with more hosts than this are placed so that parts are even. Smaller groups even out by themselves.
const FEW_TWINS: usize = MAX_TWINS / 4;
/// But sets and parts are large enough that the stores are busy for at most one part in this many of a sync.
const STORE_HEADROOM: usize = 3;
/// A host becomes slow if its pull takes this many times the usual, and stays so until it is under the second.
const SLOW_OVER: f64 = 1.5;
const SLOW_UNTIL: f64 = 1.25;
/// A pull that is late by less than this many milliseconds isn't slow: a busy core costs as much.
const LATE_AT_LEAST_MS: f64 = 300.0;
/// At most one host in this many is called slow. The others must carry its share.
const HOSTS_PER_SLOW_ONE: usize = 4;
/// Hosts are compared once over one in this many have told of a new pull, or else at the next tick.
const HOSTS_PER_NEW_PULL: usize = 32;

/// Into how many pieces `members` hosts are split, when `hosts` hosts read from `stores` stores.
fn pieces(members: usize, most: usize, hosts: usize, stores: usize) -> usize {
    // A piece has at least half of this. Rounded down, the count could double and halve with every few hosts that join.
    let most = most.max((2 * STORE_HEADROOM * hosts).div_ceil(stores.max(1)));
    members.div_ceil(most).next_power_of_two()
}

/// By hash, so that a host that comes or goes moves no other.
fn piece_of(name: &[u8], pieces: usize) -> u8 {
    (usize::from(Hash::of(name).0[0]) % pieces) as u8
}

#[derive(Debug)]
struct Host {
    address: String,
    reading: Reading,
}

/// How hosts are split. While it stays the same, a host changes only its own part.
#[derive(Debug, Default, PartialEq)]
struct Shape {
    stores: usize,
    parts: usize,
    /// The part of each of a demand's sets of twins. One that isn't listed has one set, in the part that its hash gives.
    sets: BTreeMap<Hash, Vec<usize>>,
}

impl Shape {
    /// `crowds` has the demands with many hosts: each with the number of its hosts, and of its sets.
    ///
    /// Each set goes where its hash says, or to the next part that has room. Sizes are rounded up to a power of two, so few
    /// joins move anything, and the outcome depends only on who is there, so a new leader moves nothing.
    fn new(stores: usize, parts: usize, crowds: impl Iterator<Item = (Hash, usize, usize)>) -> Self {
        let weigh = |(demand, hosts, sets): (_, usize, usize)| {
            (Reverse(hosts.div_ceil(FEW_TWINS * sets).next_power_of_two()), demand, sets)
        };
        let crowds = BTreeSet::from_iter(crowds.filter(|(.., sets)| parts > 1 || *sets > 1).map(weigh));
        let room = crowds.iter().map(|(weight, _, sets)| weight.0 * sets).sum::<usize>().div_ceil(parts);
        let mut loads = vec![0; parts];
        let place = |(Reverse(weight), demand, sets): (Reverse<usize>, Hash, usize)| {
            let place_set = |set| {
                let in_turn =
                    (0..parts).map(|step| (usize::from(piece_of(&demand.0, parts)) + set + step) % parts);
                let part =
                    in_turn.min_by_key(|part| room.max(loads[*part] + weight)).expect("there is a part");
                loads[part] += weight;
                part
            };
            (demand, (0..sets).map(place_set).collect())
        };
        Self { stores, parts, sets: crowds.into_iter().map(place).collect() }
    }

    /// A host's part and its set. Twins stay in one part, or each part would take a copy of what they could have shared.
    fn place(&self, host: &Host) -> (usize, u8) {
        let demand = host.reading.interest.demand;
        let Some(parts) = self.sets.get(&demand) else { return (piece_of(&demand.0, self.parts).into(), 0) };
        let set = piece_of(host.address.as_bytes(), parts.len());
        (parts[usize::from(set)], set)
    }
}

#[derive(Debug, Default)]
struct Part {
    /// Each member's set, by its address.
    members: Metered<(String, NodeId), u8>,
    /// It is dropped at any change, and built when asked for.
    roster: Option<Arc<Roster>>,
}

/// The hosts under one key.
#[derive(Debug, Default)]
struct Readers {
    hosts: Metered<NodeId, Host>,
    by_demand: MultiMap<Hash, NodeId>,
    /// The demands that have over [`FEW_TWINS`] hosts.
    crowded: BTreeSet<Hash>,
    shape: Shape,
    parts: Vec<Part>,
    /// Each host's part. The others are `unplaced` until a roster is asked for.
    places: Metered<NodeId, usize>,
    unplaced: BTreeSet<NodeId>,
    has_changed: bool,
    /// The publish of each pull that was told of since the hosts were last compared.
    new_pulls: Vec<PublishId>,
    /// How many times the usual a host's last pull took, if that made it slow.
    slowness: Metered<NodeId, f64>,
    /// The slowest of those hosts, which the rosters name.
    called_slow: BTreeSet<NodeId>,
}

/// Who reads what.
#[derive(Debug, Default)]
pub struct Rosters {
    sites: BTreeMap<Option<Arc<str>>, Site>,
}

impl Rosters {
    /// Notes what a node's host reads under one key now.
    pub fn note(&mut self, node: NodeId, address: &str, place: &Place, key: &RosterKey, reading: &Reading) {
        let site = self.sites.entry(place.site.clone()).or_default();
        let readers = site.readers.entry(key.clone()).or_default();
        *site.keys.entry(node).or_default() += usize::from(!readers.hosts.contains_key(&node));
        readers.note(node, address, reading);
    }

    /// Takes a node out of one roster, if it was noted there.
    pub fn forget(&mut self, node: NodeId, place: &Place, key: &RosterKey) {
        let Some(site) = self.sites.get_mut(&place.site) else { return };
        let Some(readers) = site.readers.get_mut(key).filter(|it| it.hosts.contains_key(&node)) else {
            return;
        };
        readers.forget(node);
        if readers.hosts.is_empty() {
            site.readers.remove(key);
        }
        if *site.keys.entry(node).and_modify(|keys| *keys -= 1).or_default() == 0 {
            site.keys.remove(&node);
        }
        if site.keys.is_empty() {
            self.sites.remove(&place.site);
        }
    }

    /// Compares the pulls that have yet to be, and names the models whose rosters that may have changed.
    pub fn tick(&mut self, mut note_change: impl FnMut(&str)) {
        let all = self.sites.values_mut().flat_map(|site| site.readers.scan_mut());
        for (key, readers) in all.filter(|(_, readers)| !readers.new_pulls.is_empty()) {
            readers.judge_new_pulls();
            note_change(&key.model);
        }
    }

    /// The roster of a node that was noted at `place` under `key`.
    pub fn roster(&mut self, node: NodeId, place: &Place, key: &RosterKey, stores: usize) -> &Arc<Roster> {
        let site = self.sites.get_mut(&place.site).expect("the node was noted");
        let readers = site.readers.get_mut(key).expect("the node was noted");
        if std::mem::take(&mut readers.has_changed) || readers.shape.stores != stores {
            readers.place_hosts(site.keys.len(), stores);
        }
        readers.roster(node)
    }
}

/// Who reads what at one site.
#[derive(Debug, Default)]
struct Site {
    readers: Metered<RosterKey, Readers>,
    /// Under how many keys each host reads.
    keys: Metered<NodeId, usize>,
}

impl Readers {
    fn note(&mut self, node: NodeId, address: &str, reading: &Reading) {
        let last_pull = self.hosts.get(&node).and_then(|old| old.reading.last_pull);
        match self.hosts.get_mut(&node) {
            Some(old) if old.address == address && old.reading.interest == reading.interest => {
                old.reading.last_pull = reading.last_pull;
            }
            _ => self.insert(node, Host { address: address.to_owned(), reading: reading.clone() }),
        }
        self.new_pulls.extend(reading.last_pull.filter(|pull| Some(*pull) != last_pull).map(|it| it.publish));
        if self.new_pulls.len() > self.hosts.len() / HOSTS_PER_NEW_PULL {
            self.judge_new_pulls();
        }
    }

    fn insert(&mut self, node: NodeId, host: Host) {
        self.remove(node);
        let demand = host.reading.interest.demand;
        self.by_demand.insert(demand, node);
        self.crowded.extend((self.by_demand.count(&demand) > FEW_TWINS).then_some(demand));
        self.hosts.insert(node, host);
        self.unplaced.insert(node);
        self.has_changed = true;
    }

    fn remove(&mut self, node: NodeId) {
        let Some(Host { address, reading }) = self.hosts.remove(&node) else { return };
        self.by_demand.remove(&reading.interest.demand, &node);
        if self.by_demand.count(&reading.interest.demand) <= FEW_TWINS {
            self.crowded.remove(&reading.interest.demand);
        }
        self.unplaced.remove(&node);
        if let Some(place) = self.places.remove(&node) {
            self.parts[place].members.remove(&(address, node));
            self.parts[place].roster = None;
        }
        self.has_changed = true;
    }

    fn forget(&mut self, node: NodeId) {
        self.remove(node);
        self.slowness.remove(&node);
        self.called_slow.remove(&node);
    }

    fn judge_new_pulls(&mut self) {
        for publish in BTreeSet::from_iter(std::mem::take(&mut self.new_pulls)) {
            self.judge(publish);
        }
    }

    /// Compares the hosts that have pulled this publish, once those are at least half.
    fn judge(&mut self, publish: PublishId) {
        let pulls = self.hosts.iter().filter_map(|(id, host)| Some((*id, host.reading.last_pull?)));
        let pulls: Vec<(NodeId, PullTime)> = pulls.filter(|(_, pull)| pull.publish == publish).collect();
        if pulls.is_empty() || 2 * pulls.len() < self.hosts.len() {
            return;
        }
        let usual_ms = lower_median(pulls.iter().map(|(_, pull)| pull.busy_ms));
        let usual_bytes = lower_median(pulls.iter().map(|(_, pull)| pull.bytes)).max(1.0);
        for (id, own) in pulls {
            let due_ms = usual_ms * (own.bytes as f64 / usual_bytes).max(1.0);
            let factor = if self.slowness.remove(&id).is_some() { SLOW_UNTIL } else { SLOW_OVER };
            let is_slow = own.busy_ms as f64 > (factor * due_ms).max(due_ms + LATE_AT_LEAST_MS);
            self.slowness.extend(is_slow.then(|| (id, own.busy_ms as f64 / due_ms.max(1.0))));
        }
        self.call_the_slowest_slow();
    }

    fn slow_count(&self) -> usize {
        self.slowness.len().min(self.hosts.len().div_ceil(HOSTS_PER_SLOW_ONE))
    }

    fn call_the_slowest_slow(&mut self) {
        let mut slow = Vec::from_iter(self.slowness.iter());
        slow.sort_by(|a, b| b.1.total_cmp(a.1));
        let slowest: BTreeSet<_> = slow.into_iter().take(self.slow_count()).map(|(id, _)| *id).collect();
        for place in slowest.symmetric_difference(&self.called_slow).filter_map(|id| self.places.get(id)) {
            self.parts[*place].roster = None;
        }
        self.called_slow = slowest;
    }

    /// Gives the new hosts their parts, or all hosts if the shape has changed.
    fn place_hosts(&mut self, all_hosts: usize, stores: usize) {
        let crowd = |demand: &Hash| {
            let hosts = self.by_demand.count(demand);
            (*demand, hosts, pieces(hosts, MAX_TWINS, all_hosts, stores))
        };
        let parts = pieces(self.hosts.len(), MAX_MEMBERS, all_hosts, stores);
        let shape = Shape::new(stores, parts, self.crowded.iter().map(crowd));
        if shape != self.shape {
            (self.shape, self.parts) = (shape, (0..parts).map(|_| Part::default()).collect());
            self.unplaced = self.hosts.keys().copied().collect();
        }
        for id in std::mem::take(&mut self.unplaced) {
            let host = &self.hosts[&id];
            let (place, set) = self.shape.place(host);
            self.parts[place].members.insert((host.address.clone(), id), set);
            self.parts[place].roster = None;
            self.places.insert(id, place);
        }
        if self.called_slow.len() != self.slow_count() {
            self.call_the_slowest_slow();
        }
    }

    fn roster(&mut self, node: NodeId) -> &Arc<Roster> {
        let Part { members, roster } = &mut self.parts[self.places[&node]];
        roster.get_or_insert_with(|| {
            let (stores, parts) = (self.shape.stores as u32, self.shape.parts as u32);
            let entries = members.iter().map(|((address, id), set)| {
                (address.as_str(), &self.hosts[id].reading.interest, *set, self.called_slow.contains(id))
            });
            Roster { stores, parts, ..Roster::default() }.with_entries(entries).into()
        })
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
    use reshard_wire::message::Interest;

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
        let interest = Interest { demand: Hash::of(&demand.to_le_bytes()), ..Interest::default() };
        let reading = Reading { interest, last_pull, epoch: None };
        rosters.note(NodeId(host), &format!("10.0.0.{host}:7400"), &at(site), &KEY, &reading);
    }

    fn at(site: Option<&str>) -> Place {
        Place::new(site, None).unwrap()
    }

    fn roster(rosters: &mut Rosters, site: Option<&str>, host: u64, stores: usize) -> Roster {
        Roster::clone(rosters.roster(NodeId(host), &at(site), &KEY, stores))
    }

    /// Each host's roster, when host `h` has the demand `h % demands`.
    fn rosters(hosts: u64, demands: u64, stores: usize) -> Vec<Roster> {
        let mut rosters = Rosters::default();
        (0..hosts).for_each(|host| note(&mut rosters, host, host % demands, None));
        (0..hosts).map(|host| roster(&mut rosters, None, host, stores)).collect()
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
        assert!((0..128).all(|it| roster(&mut alone, None, it, 7) == roster(&mut both, None, it, 7)));
        assert_eq!(
            roster(&mut both, Some("far"), 128, 7).members.iter().filter(|it| !it.is_slow).count(),
            32
        );
        (0..160).for_each(|host| both.forget(NodeId(host), &at((host >= 128).then_some("far")), &KEY));
        assert!(both.sites.is_empty());
    }

    #[test]
    fn parts_are_even_whatever_the_hashes_of_the_demands() {
        for (hosts, demands) in [(128, 4), (256, 8), (512, 16), (1024, 64)] {
            let sizes = BTreeSet::from_iter(rosters(hosts, demands, 128).iter().map(|it| it.members.len()));
            assert_eq!(sizes, [64].into(), "{hosts} hosts");
        }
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
            let members = roster(&mut rosters, None, 0, 2).members;
            Vec::from_iter((0..5).filter(|host| members[*host].is_slow))
        };
        assert_eq!(slow_after(0, [(10, 2000), (10, 2100), (10, 1900), (20, 4000), (10, 4000)]), [4]);
        assert_eq!(slow_after(1, [(10, 2000), (10, 2000), (10, 2000), (10, 2800), (10, 2800)]), [4]);
        assert_eq!(slow_after(2, [(10, 20), (10, 20), (10, 20), (10, 200), (10, 20)]), [0; 0]);
    }
}
