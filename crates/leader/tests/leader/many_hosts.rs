//! How the leader's answers and work grow with the number of reader hosts.

use std::{collections::BTreeMap, ops::Range};

use reshard_base::metered::entries_scanned;
use reshard_base::{
    Hash,
    timing::{HEARTBEAT, LEADER_TICK},
    wire::encode,
};
use reshard_catalog::Command;
use reshard_leader::{Call, Event};
use reshard_wire::{
    HoldId, HolderId, PublishOptions, Selector,
    message::{
        Bookmark, CatalogRequest, CatalogResponse, Heartbeat, HostModels, Interest, Keepers, Keeping,
        PullTime, ReaderReport, Reading, Report, Roster, RosterKey,
    },
};

use crate::rig::*;

const HOSTS_PER_STORE: usize = 16;
const TICKS_PER_HEARTBEAT: usize = (HEARTBEAT.as_millis() / LEADER_TICK.as_millis()) as usize;
/// Stores have the ids below this.
const FIRST_HOST: u64 = 10_000;

/// What a host's node remembers.
#[derive(Clone, Default)]
struct Host {
    reading: Reading,
    keeping: Keeping,
    lifeline: Option<Call>,
    roster: Roster,
    table: Keepers,
    told: Option<(Bookmark, HostModels)>,
}

/// Hosts that follow a script, in place of their nodes.
struct Fleet {
    rig: Rig,
    hosts: Vec<Host>,
    running: Range<usize>,
    answers: u64,
    bytes: u64,
}

/// Hosts beat in the order of their ids, and the first become the keepers. The ids are shuffled, so that half of a fleet of any
/// size has half of its keepers.
fn id(host: usize) -> u64 {
    FIRST_HOST + u64::from((host as u16).wrapping_mul(40_503))
}

impl Fleet {
    fn of(hosts: usize) -> Self {
        let mut rig = Rig::with_group(1);
        (4..=(hosts / HOSTS_PER_STORE) as u64)
            .for_each(|store| drop(rig.catalog.apply(register(store, store))));
        let host = |host: usize| Host {
            reading: Reading {
                interest: Interest { demand: Hash::of(&[host as u8 % 4]), ..Interest::default() },
                ..Reading::default()
            },
            keeping: Keeping { has_memory: true, ..Keeping::default() },
            ..Host::default()
        };
        Self { rig, hosts: (0..hosts).map(host).collect(), running: 0..0, answers: 0, bytes: 0 }
    }

    /// Sends a request, and gives all the answers that the leader has made since the last.
    fn send(&mut self, request: CatalogRequest) -> (Call, Vec<CatalogResponse>) {
        let call = self.rig.send_once(request);
        let answers = Vec::from_iter(self.rig.take_replies().into_iter().map(|(_, answer)| answer.unwrap()));
        self.answers += answers.len() as u64;
        self.bytes += answers.iter().map(|answer| encode(answer).len() as u64).sum::<u64>();
        (call, answers)
    }

    /// What a host tells each leader first.
    fn introduce(&mut self, host: usize) {
        let (id, name) = (id(host), id(host).to_string());
        self.hosts[host].lifeline = Some(self.send(CatalogRequest::Lifeline(id)).0);
        let reader = ReaderReport {
            id,
            model: MODEL.into(),
            name: name.clone(),
            host: name.clone(),
            ranks: 1,
            ..Default::default()
        };
        let (changed, closed, lifeline) = (vec![reader], Vec::new(), Some(id));
        self.send(CatalogRequest::Report(Report {
            ended: vec![],
            reporter: id,
            sequence: 1,
            follows: None,
            changed,
            closed,
            lifeline,
        }));
        let (holder, holds, tenures) = (HolderId(id as u32), Vec::new(), Vec::new());
        self.send(CatalogRequest::Renew {
            holder,
            name,
            holds,
            lifeline,
            tenures,
            inherited: vec![],
            process: 0,
        });
        self.watch();
    }

    fn watch(&mut self) {
        let after = self.rig.catalog.latest(MODEL).unwrap_or(0);
        self.send(CatalogRequest::Watch { model: MODEL.into(), after, seen: Some(Default::default()) });
    }

    fn beat(&mut self, host: usize) {
        if self.hosts[host].lifeline.is_none() {
            self.introduce(host);
        }
        let Host { reading, keeping, told, .. } = &self.hosts[host];
        let readings = [(RosterKey { model: MODEL.into(), lag: 0 }, reading.clone())].into();
        let models =
            HostModels { readings, keeping: [(MODEL.into(), keeping.clone())].into(), ..Default::default() };
        let CatalogRequest::Heartbeat(mut beat) = heartbeat(id(host), id(host), None) else { unreachable!() };
        models.tell(told.as_ref(), &mut beat);
        let (_, mut answers) = self.send(CatalogRequest::Heartbeat(Heartbeat { store: false, ..beat }));
        let Some(CatalogResponse::Guidance(guidance)) = answers.pop() else { panic!("no guidance") };
        self.hosts[host].told = guidance.bookmark.map(|bookmark| (bookmark, models));
        if guidance.bookmark.is_none() {
            return self.beat(host);
        }
        let host = &mut self.hosts[host];
        for update in guidance.rosters.into_values() {
            host.roster = update.applied_to(&host.roster).unwrap();
            host.reading.epoch = Some(host.roster.epoch);
        }
        for update in guidance.keepers.into_values().filter_map(|news| news.table) {
            host.table = update.applied_to(&host.table).unwrap();
            host.keeping.epoch = Some(host.table.epoch);
        }
    }

    /// Has these hosts beat so many times. By then all must have the same keepers, and each roster just the hosts that have it.
    fn run(&mut self, hosts: Range<usize>, heartbeats: usize) {
        self.running = hosts.clone();
        for tick in 0..heartbeats * TICKS_PER_HEARTBEAT {
            let due = hosts.clone().filter(|host| host % TICKS_PER_HEARTBEAT == tick % TICKS_PER_HEARTBEAT);
            let mut due = Vec::from_iter(due);
            due.sort_by_key(|host| id(*host));
            due.into_iter().for_each(|host| self.beat(host));
            self.rig.tick(1);
        }
        let (hosts, mut sharers) = (&self.hosts[hosts], BTreeMap::<_, usize>::new());
        hosts.iter().for_each(|host| *sharers.entry(host.reading.epoch).or_default() += 1);
        assert!(hosts.iter().all(|host| sharers[&host.reading.epoch] == host.roster.members.len()));
        assert!(hosts.iter().all(|host| host.keeping.epoch.unwrap() == hosts[0].keeping.epoch.unwrap()));
    }

    fn sync(&mut self) {
        self.send(closing(FIRST, 0, [1, 2], PublishOptions::default()));
        self.rig.confirm_all();
        assert!(self.send(CatalogRequest::Ping).1.len() > self.running.len());
        for host in self.running.clone() {
            let (hold, selector) = (HoldId::new(HolderId(id(host) as u32), 1), Selector::After(0));
            self.send(CatalogRequest::Resolve {
                model: MODEL.into(),
                selector,
                hold,
                by_node: true,
                heard: None,
            });
            self.send(CatalogRequest::Release(hold));
            self.watch();
            let busy_ms = if host % 7 == 0 { 9000 } else { 1000 };
            self.hosts[host].reading.last_pull = Some(PullTime { publish: FIRST, bytes: 8, busy_ms });
        }
        self.run(self.running.clone(), 2);
    }

    /// The others run until the leader has given up on those that have died.
    fn kill_all_below(&mut self, first_left: usize) {
        for host in self.running.start..first_left {
            let call = self.hosts[host].lifeline.unwrap();
            self.rig.handle(if host % 2 == 0 { Event::Hangup(call) } else { Event::Severed(call) });
        }
        self.run(first_left..self.running.end, 10);
    }

    fn fail_over(&mut self) {
        self.rig.change_leader();
        self.hosts.iter_mut().for_each(|host| host.lifeline = None);
        self.run(self.running.clone(), 5);
    }

    fn count(&mut self, story: impl FnOnce(&mut Self)) -> [u64; 3] {
        let scanned = entries_scanned();
        (self.answers, self.bytes) = (0, 0);
        story(self);
        [self.answers, self.bytes, entries_scanned() - scanned]
    }
}

/// The answers, their bytes and the entries scanned, in each part of a fleet's life.
fn counts(hosts: usize) -> [(&'static str, [u64; 3]); 7] {
    let mut fleet = Fleet::of(hosts);
    [
        ("a launch", fleet.count(|it| it.run(0..hosts - 1, 5))),
        ("idling", fleet.count(|it| it.run(0..hosts - 1, 2))),
        ("a join", fleet.count(|it| it.run(0..hosts, 2))),
        ("a sync", fleet.count(Fleet::sync)),
        ("a leave", fleet.count(|it| it.kill_all_below(1))),
        ("a failover", fleet.count(Fleet::fail_over)),
        ("half leave", fleet.count(|it| it.kill_all_below(hosts / 2))),
    ]
}

/// Parts are chosen by hash, so their sizes and the bytes of their rosters vary a little.
#[test]
fn eight_times_the_hosts_cost_at_most_ten_times_the_answers_and_the_work() {
    for ((story, few), (_, many)) in counts(512).into_iter().zip(counts(4096)) {
        println!("{story}: {few:?} for 512 hosts, and {many:?} for 4,096");
        assert!(
            few.iter().zip(many).all(|(few, many)| (1..=10 * few).contains(&many)),
            "{story} has grown too much"
        );
    }
}

#[test]
fn a_manifest_that_hosts_share_follows_a_store_that_moves() {
    let mut rig = Rig::with_version();
    for (hold, address) in [(1, "here:7400"), (2, "there:7400")] {
        let peer = reshard_wire::Peer { address: address.into(), ..peer(1) };
        rig.catalog
            .apply(Command::RegisterStore { peer, host: "host1".into(), place: Default::default() })
            .unwrap();
        let (hold, selector) = (HoldId(hold), Selector::Latest);
        let answer = rig.ask(CatalogRequest::Resolve {
            model: MODEL.into(),
            selector,
            hold,
            by_node: true,
            heard: None,
        });
        assert_eq!(answer, rig.catalog.describe(MODEL, 1).map(CatalogResponse::Resolved));
    }
}
