use std::collections::BTreeSet;

use super::*;

/// Hosts that beat twice a second. Each has the bytes of the first `extents` extents that it keeps.
struct Fleet {
    site: Site,
    now: Time,
    extents: u32,
    hosts: BTreeMap<String, Keeping>,
    /// What the leader has sent in tables.
    sent_bytes: usize,
}

fn address(host: usize) -> String {
    format!("10.0.{}.{}:7400", host / 256, host % 256)
}

impl Fleet {
    fn of(hosts: usize, extents: u32) -> Self {
        let now = Time::ZERO;
        let mut fleet = Self { site: Site::new(now), now, extents: 0, hosts: BTreeMap::new(), sent_bytes: 0 };
        (0..hosts).for_each(|host| fleet.add(host));
        fleet.hosts.iter().for_each(|(address, keeping)| fleet.site.admit(address.as_str().into(), keeping));
        fleet.extents = extents;
        fleet.run(2 * HEARTBEAT);
        fleet
    }

    fn add(&mut self, host: usize) {
        self.hosts.insert(address(host), Keeping { has_memory: true, ..Keeping::default() });
    }

    fn run(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now += HEARTBEAT;
            let mut sizes = BTreeMap::new();
            for (address, keeping) in &mut self.hosts {
                if let Some(table) = self.site.heartbeat(self.now, address, keeping, None) {
                    let own = (0..self.extents).filter(|extent| table.first(*extent) == Some(address));
                    (keeping.buckets, keeping.epoch) = (Buckets::of(own), Some(table.epoch));
                    self.sent_bytes +=
                        *sizes.entry(table.epoch).or_insert_with(|| wire::encode(&table).len());
                }
            }
            self.site.tick();
        }
    }

    fn keepers(&mut self, extents: u32) -> Vec<String> {
        self.site.build(None);
        (0..extents).map(|it| self.site.table.as_ref().unwrap().first(it).unwrap().to_owned()).collect()
    }

    fn most_extents(&mut self, extents: u32) -> usize {
        let mut keepers = self.keepers(extents);
        keepers.sort();
        keepers.chunk_by(PartialEq::eq).map(<[_]>::len).max().unwrap()
    }
}

fn moves(before: &[String], after: &[String]) -> usize {
    before.iter().zip(after).filter(|(before, after)| before != after).count()
}

#[test]
fn a_layout_of_any_size_is_dealt_evenly_to_hosts_that_come_one_by_one() {
    let mut fleet = Fleet::of(1, 0);
    for host in 1..32 {
        fleet.add(host);
        fleet.run(HEARTBEAT);
    }
    assert_eq!([32, 96, 128, 4352].map(|extents| fleet.most_extents(extents)), [1, 3, 4, 136]);
}

#[test]
fn newcomers_get_filled_buckets_only_after_a_while() {
    let mut fleet = Fleet::of(32, 1024);
    let before = fleet.keepers(1024);
    (32..64).for_each(|host| fleet.add(host));
    fleet.run(KEEPERS_LEVEL_EVERY);
    assert_eq!(moves(&before, &fleet.keepers(1024)), 0);
    fleet.run(KEEPERS_LEVEL_EVERY);
    let after = fleet.keepers(1024);
    assert_eq!((moves(&before, &after), fleet.most_extents(1024)), (512, 16));
    let table = fleet.site.table.unwrap();
    assert!((0..).zip(&before).all(|(it, was)| table.former(it).or(table.first(it)) == Some(was)));
}

#[test]
fn a_keeper_that_dies_moves_only_its_own_buckets() {
    let mut fleet = Fleet::of(32, 1024);
    let before = fleet.keepers(1024);
    fleet.hosts.remove(&address(7));
    fleet.run(NODE_DEAD_AFTER + 2 * HEARTBEAT);
    assert_eq!((moves(&before, &fleet.keepers(1024)), fleet.most_extents(1024)), (32, 34));
}

#[test]
fn a_new_leader_moves_no_filled_bucket() {
    let mut fleet = Fleet::of(32, 1024);
    let before = fleet.keepers(1024);
    fleet.site = Site::new(fleet.now);
    let first = fleet.site.heartbeat(fleet.now, &address(0), &fleet.hosts[&address(0)], None);
    assert_eq!(first, None, "it has yet to hear of the other keepers");
    fleet.add(100);
    fleet.run(2 * ROSTERS_SETTLE);
    assert_eq!(moves(&before, &fleet.keepers(1024)), 0);
}

#[test]
fn a_site_that_was_cut_off_finds_its_table_as_it_left_it() {
    let mut fleet = Fleet::of(32, 1024);
    let before = fleet.keepers(1024);
    fleet.now += Duration::from_secs(60);
    fleet.hosts.retain(|host, _| *host == address(0));
    fleet.run(2 * HEARTBEAT);
    assert_eq!(moves(&before, &fleet.keepers(1024)), 0);
}

#[test]
fn one_keepers_extents_have_many_seconds() {
    let table = Fleet::of(32, 0).site.table.unwrap();
    let own = (0..1024).filter(|extent| table.first(*extent) == Some(&address(0)));
    let seconds = BTreeSet::from_iter(own.map(|extent| table.second(extent).unwrap()));
    assert!(seconds.len() >= 16 && !seconds.contains(address(0).as_str()), "{seconds:?}");
}

#[test]
fn five_changes_a_second_among_2048_hosts_cost_each_a_few_kilobytes_a_second() {
    const SECONDS: usize = 20;
    let mut fleet = Fleet::of(2048, 0);
    fleet.sent_bytes = 0;
    for change in 0..5 * SECONDS {
        match change % 2 {
            0 => _ = fleet.hosts.remove(&address(change * 633 % 2048)),
            _ => fleet.add(2048 + change),
        }
        if change % 5 % 3 == 0 {
            fleet.run(HEARTBEAT);
        }
    }
    let rate = fleet.sent_bytes / 2048 / SECONDS;
    println!("{rate} bytes a second for each host");
    assert!((1..4000).contains(&rate), "{rate}");
}
