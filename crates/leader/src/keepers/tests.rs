use std::collections::BTreeSet;

use reshard_base::wire;
use reshard_wire::message::Update;

use super::*;

/// Hosts that beat twice a second. Each has the bytes of the first `extents` extents that it keeps.
#[derive(Default)]
struct Fleet {
    tables: Tables,
    /// What each host was last given.
    given: BTreeMap<String, Arc<Keepers>>,
    now: Time,
    extents: u32,
    hosts: BTreeMap<String, Keeping>,
    /// What the leader has sent in tables.
    sent_bytes: usize,
    racks: BTreeMap<String, String>,
}

fn address(host: usize) -> String {
    format!("10.0.{}.{}:7400", host / 256, host % 256)
}

impl Fleet {
    fn of(hosts: usize, extents: u32) -> Self {
        let mut fleet = Self::default();
        (0..hosts).for_each(|host| fleet.add(host));
        let mut site = Site::new(Duration::ZERO);
        fleet.hosts.iter().for_each(|(address, keeping)| site.admit(address.as_str().into(), keeping));
        fleet.tables.0.entry(None).or_default().models.insert(String::new(), site);
        fleet.extents = extents;
        fleet.run(2 * HEARTBEAT);
        fleet
    }

    /// A far site, whose hosts are dealt to so many racks in turn.
    fn far(hosts: usize, racks: usize) -> Self {
        let mut fleet = Self::of(hosts, BUCKETS as u32);
        fleet.racks = (0..hosts).map(|host| (address(host), format!("rack{}", host % racks))).collect();
        fleet.hosts.values_mut().for_each(|keeping| keeping.far = Some(Box::default()));
        fleet.run(2 * HEARTBEAT);
        fleet.site().build(None);
        fleet.run(2 * HEARTBEAT);
        fleet
    }

    fn told_by(&mut self, host: usize) -> &mut FarKeeping {
        self.hosts.get_mut(&address(host)).unwrap().far.as_mut().unwrap()
    }

    /// Each bucket's keeper and spares.
    fn copies(&mut self) -> Vec<Vec<String>> {
        let table = self.table();
        let of =
            |bucket| table.first(bucket).into_iter().chain(table.spares(bucket)).map(String::from).collect();
        (0..BUCKETS as u32).map(of).collect()
    }

    fn add(&mut self, host: usize) {
        self.hosts.insert(address(host), Keeping { has_memory: true, ..Keeping::default() });
    }

    fn run(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now += HEARTBEAT;
            let mut sizes = BTreeMap::new();
            for address in &Vec::from_iter(self.hosts.keys().cloned()) {
                let Some(table) = self.beat(address) else { continue };
                let is_spare = |extent: &u32| table.spares(*extent).any(|spare| spare == address);
                let own = (0..self.extents).filter(|it| table.first(*it) == Some(address) || is_spare(it));
                let keeping = self.hosts.get_mut(address).unwrap();
                (keeping.buckets, keeping.epoch) = (Buckets::of(own), Some(table.epoch));
                if let Some(far) = &mut keeping.far {
                    far.spare_buckets = Buckets::of((0..self.extents).filter(is_spare));
                }
                let old = self.given.insert(address.clone(), table.clone());
                self.sent_bytes +=
                    *sizes.entry((old.as_ref().map(|it| it.epoch), table.epoch)).or_insert_with(|| {
                        let update = Update::between(old.as_deref(), &*table);
                        assert_eq!(
                            update.clone().applied_to(&old.unwrap_or_default()).as_ref(),
                            Some(&*table)
                        );
                        wire::encode(&update).len()
                    });
            }
            self.tables.tick(self.now, &Catalog::default(), |_| {});
        }
    }

    /// The table, if it is new to the host.
    fn beat(&mut self, address: &str) -> Option<Arc<Keepers>> {
        let place = &Place::new(None, self.racks.get(address).map(String::as_str)).unwrap();
        let keeping = &self.hosts[address];
        self.tables.hear(self.now, place, address);
        let (table, _) = self.tables.news(&Catalog::default(), (place, address), "", keeping, None);
        table.filter(|table| keeping.epoch != Some(table.epoch))
    }

    fn site(&mut self) -> &mut Site {
        self.tables.0.get_mut(&None).unwrap().models.get_mut("").unwrap()
    }

    fn table(&mut self) -> Arc<Keepers> {
        self.site().table.clone().unwrap()
    }

    fn keepers(&mut self, extents: u32) -> Vec<String> {
        self.site().build(None);
        (0..extents).map(|it| self.table().first(it).unwrap().to_owned()).collect()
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
    let table = fleet.table();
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
    fleet.tables = Tables::default();
    let first = fleet.beat(&address(0));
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
fn one_keepers_extents_have_many_spares() {
    let table = Fleet::far(32, 32).table();
    let own = (0..1024).filter(|extent| table.first(*extent) == Some(&address(0)));
    let seconds = BTreeSet::from_iter(own.map(|extent| table.spares(extent).next().unwrap()));
    assert!(seconds.len() >= 16 && !seconds.contains(address(0).as_str()), "{seconds:?}");
}

#[test]
fn copies_are_in_different_racks_and_outlast_any_half_of_the_hosts() {
    let mut fleet = Fleet::far(32, 4);
    let copies = fleet.copies();
    let racks = |hosts: &Vec<String>| BTreeSet::from_iter(hosts.iter().map(|host| &fleet.racks[host])).len();
    assert!(copies.iter().all(|hosts| racks(hosts) >= 2));
    assert!(copies.iter().filter(|hosts| racks(hosts) < 3).count() < BUCKETS / 50);
    let lost = |half: u64| {
        let mut hosts = Vec::from_iter((0..32).map(address));
        hosts.sort_by_key(|host| reshard_base::checksum(format!("{half} {host}").as_bytes()));
        copies.iter().filter(|copies| copies.iter().all(|host| hosts[..16].contains(host))).count()
    };
    let most = (0..100).map(lost).max().unwrap();
    assert!(most < BUCKETS / 5, "{most}");
}

#[test]
fn the_buckets_of_a_keeper_that_is_slow_or_has_restarted_go_to_their_first_spares() {
    for is_slow in [true, false] {
        let mut fleet = Fleet::far(16, 16);
        let before = fleet.copies();
        match is_slow {
            true => fleet.told_by(1).slow.push(address(0)),
            false => fleet.add(0),
        }
        fleet.run(HEARTBEAT);
        for (before, after) in before.iter().zip(fleet.copies()) {
            let heirs = if before[0] == address(0) { &before[1..2] } else { &before[..1] };
            assert!(
                heirs.contains(&after[0]) && !(is_slow && after.contains(&address(0))),
                "{before:?} {after:?}"
            );
        }
        fleet.run(reshard_base::timing::SLOW_KEEPER_RESTS + KEEPERS_LEVEL_EVERY);
        assert_eq!(fleet.most_extents(1024), 64);
    }
}

#[test]
fn a_slow_keeper_that_was_silent_is_passed_over_until_it_restarts() {
    let mut fleet = Fleet::far(16, 16);
    fleet.told_by(1).slow.push(address(0));
    fleet.run(HEARTBEAT);
    let silent = fleet.hosts.remove(&address(0)).unwrap();
    fleet.run(2 * NODE_DEAD_AFTER);
    fleet.hosts.insert(address(0), silent);
    let mut is_used_after = |change: &dyn Fn(&mut Fleet)| {
        change(&mut fleet);
        fleet.run(3 * KEEPERS_LEVEL_EVERY);
        fleet.copies().concat().contains(&address(0))
    };
    assert_eq!([is_used_after(&|_| ()), is_used_after(&|fleet| fleet.add(0))], [false, true]);
}

#[test]
fn at_most_a_quarter_of_the_keepers_are_passed_over() {
    let mut fleet = Fleet::far(8, 8);
    fleet.told_by(7).slow.extend((0..7).map(address));
    fleet.run(HEARTBEAT);
    assert_eq!(BTreeSet::from_iter(fleet.keepers(1024)).len(), 6);
}

#[test]
fn a_new_leader_gives_no_spare_its_keepers_bucket() {
    let mut fleet = Fleet::far(32, 4);
    let before = fleet.copies();
    fleet.tables = Tables::default();
    fleet.run(2 * ROSTERS_SETTLE);
    assert_eq!(fleet.copies(), before);
}

#[test]
fn a_base_counts_until_its_last_host_has_moved_on_or_is_gone() {
    let (mut fleet, base) = (Fleet::far(3, 1), |sequence| PublishId { group: 1, sequence });
    let mut bases_after = |change: &dyn Fn(&mut Fleet)| {
        change(&mut fleet);
        fleet.run(2 * NODE_DEAD_AFTER);
        Vec::from_iter(fleet.tables.far_bases("").map(|base| base.sequence))
    };
    assert_eq!(
        bases_after(&|fleet| (0..2).for_each(|host| fleet.told_by(host).bases = [base(1)].into())),
        [1]
    );
    assert_eq!(bases_after(&|fleet| fleet.told_by(0).bases = [base(9)].into()), [1, 9]);
    assert_eq!(bases_after(&|fleet| _ = fleet.hosts.remove(&address(1))), [9]);
}

#[test]
fn five_changes_a_second_among_2048_hosts_cost_each_under_300_bytes_a_second() {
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
    assert!((1..300).contains(&rate), "{rate}");
}
