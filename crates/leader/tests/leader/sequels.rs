//! Heartbeats that tell only changes, and the requests that they repeat.

use std::collections::BTreeMap;

use reshard_base::{Hash, Scope, checksum, metered::entries_scanned, wire::encode};
use reshard_catalog::Command;
use reshard_wire::{
    HoldId, HolderId, Place, Selector,
    change::Change,
    message::{
        Bookmark, CatalogRequest, CatalogResponse, Guidance, Heartbeat, HostModels, Interest, Keepers,
        Keeping, Repeat, Repeated, Report, Roster, RosterKey,
    },
};

use crate::{rig::*, upkeep::guidance};

/// What a reader host's node remembers.
#[derive(Default)]
struct Host {
    id: u64,
    place: Place,
    models: HostModels,
    told: Option<(Bookmark, HostModels)>,
    rosters: BTreeMap<RosterKey, Roster>,
    tables: BTreeMap<String, Keepers>,
}

fn key(model: &str) -> RosterKey {
    RosterKey { model: model.into(), lag: 0 }
}

impl Host {
    fn new(number: u64) -> Self {
        Self { id: 100 + number, ..Self::default() }
    }

    fn read(&mut self, model: &str, demand: u64) {
        let interest = Interest { demand: Hash::of(&demand.to_le_bytes()), ..Interest::default() };
        self.models.readings.entry(key(model)).or_default().interest = interest;
        self.models.keeping.entry(model.into()).or_insert(Keeping { has_memory: true, ..Keeping::default() });
    }

    fn close(&mut self, model: &str) {
        _ = (self.models.readings.remove(&key(model)), self.rosters.remove(&key(model)));
        _ = (self.models.keeping.remove(model), self.tables.remove(model));
    }

    fn heartbeat(&mut self) -> Heartbeat {
        let CatalogRequest::Heartbeat(mut beat) = heartbeat(self.id, self.id, None) else { unreachable!() };
        self.models.tell(self.told.take().as_ref(), &mut beat);
        Heartbeat { store: false, place: self.place.clone(), ..beat }
    }

    fn follow(&mut self, guidance: Guidance) {
        self.told = guidance.bookmark.map(|bookmark| (bookmark, self.models.clone()));
        for (key, update) in guidance.rosters {
            let roster = self.rosters.entry(key.clone()).or_default();
            *roster = update.applied_to(roster).expect("the changes fit");
            self.models.readings.get_mut(&key).unwrap().epoch = Some(roster.epoch);
        }
        for (model, update) in guidance.keepers.into_iter().filter_map(|(model, it)| Some((model, it.table?)))
        {
            let table = self.tables.entry(model.clone()).or_default();
            *table = update.applied_to(table).expect("the changes fit");
            self.models.keeping.get_mut(&model).unwrap().epoch = Some(table.epoch);
        }
    }

    /// Gives the answer, and the bytes of both messages.
    fn beat(&mut self, rig: &mut Rig) -> (Guidance, usize) {
        let request = CatalogRequest::Heartbeat(self.heartbeat());
        let (sent, guidance) = (encode(&request).len(), guidance(rig, request));
        self.follow(guidance.clone());
        (guidance.clone(), sent + encode(&guidance).len())
    }
}

/// Has all hosts beat until a new leader has settled, and has heard that they have its news.
fn settle(rig: &mut Rig, hosts: &mut [Host]) {
    for _ in 0..8 {
        hosts.iter_mut().for_each(|host| _ = host.beat(rig));
        rig.tick(10);
    }
}

#[test]
fn an_idle_heartbeat_costs_the_same_with_128_models_as_with_one() {
    let cost = |models: u64| {
        let (mut rig, mut hosts) = (Rig::new(), [0, 1, 2].map(Host::new));
        (0..models).for_each(|model| hosts.iter_mut().for_each(|host| host.read(&model.to_string(), 0)));
        settle(&mut rig, &mut hosts);
        let scanned = entries_scanned();
        (hosts[0].beat(&mut rig).1, entries_scanned() - scanned)
    };
    let [(few_bytes, few_scanned), (many_bytes, many_scanned)] = [1, 128].map(cost);
    assert!(many_bytes <= few_bytes + 4 && many_scanned == few_scanned, "{few_bytes} and {many_bytes} bytes");
}

#[test]
fn a_host_that_joins_costs_each_other_a_tenth_of_its_roster_and_table() {
    let (mut rig, mut hosts) = (Rig::new(), Vec::from_iter((0..91).map(Host::new)));
    hosts[1..].iter_mut().for_each(|host| host.read(MODEL, host.id % 4));
    settle(&mut rig, &mut hosts);
    hosts[0].read(MODEL, 0);
    let [whole, changes] = [0, 1].map(|host| encode(&hosts[host].beat(&mut rig).0).len());
    assert!(10 * changes < whole && hosts[0].rosters == hosts[1].rosters, "{changes} of {whole} bytes");
    assert_eq!(hosts[0].tables, hosts[1].tables);
}

#[test]
fn a_host_that_moves_to_another_site_leaves_the_roster_and_the_table_of_the_first() {
    for restarts in [false, true] {
        let (mut rig, mut hosts) = (Rig::new(), [0, 1, 2].map(Host::new));
        hosts.iter_mut().for_each(|host| host.read(MODEL, 0));
        settle(&mut rig, &mut hosts);
        if restarts {
            hosts[2] = Host::new(2);
            hosts[2].read(MODEL, 0);
        }
        hosts[2].place = Place::new(Some("far"), None).unwrap();
        settle(&mut rig, &mut hosts);
        let sizes =
            hosts.map(|host| (host.rosters[&key(MODEL)].members.len(), host.tables[MODEL].hosts.len()));
        assert_eq!(sizes, [(2, 2), (2, 2), (1, 1)]);
    }
}

#[test]
fn lost_late_and_doubled_messages_new_leaders_and_restarts_are_all_mended() {
    const MODELS: [&str; 3] = ["a", "b", "c"];
    for seed in 0..200u64 {
        let mut draws = (0u64..).map(|draw| checksum(&encode(&(seed, draw))));
        let mut below = |limit: usize| draws.next().unwrap() as usize % limit;
        let (mut rig, mut hosts, mut sent) = (Rig::new(), [0, 1, 2, 3].map(Host::new), Vec::new());
        for turn in 0..80 {
            let (host, model) = (&mut hosts[below(4)], MODELS[below(3)]);
            match below(20) {
                0..4 => host.read(model, below(2) as u64),
                4..6 => host.close(model),
                6 if below(3) == 0 => *host = Host { id: host.id, ..Host::default() },
                7 if below(3) == 0 => rig.leader = reshard_leader::Leader::new(2 + turn, rig.now),
                8 => rig.tick([1, 10, 70][below(3)]),
                9..12 if !sent.is_empty() => _ = guidance(&mut rig, Clone::clone(&sent[below(sent.len())])),
                _ => {
                    let request = sent.push_mut(CatalogRequest::Heartbeat(host.heartbeat())).clone();
                    let copies =
                        (0..[0, 1, 1, 1, 1, 2][below(6)]).map(|_| guidance(&mut rig, request.clone()));
                    let answer = Vec::from_iter(copies).pop().filter(|_| below(6) > 0);
                    answer.into_iter().for_each(|answer| host.follow(answer));
                }
            }
        }
        settle(&mut rig, &mut hosts);
        for model in MODELS {
            let readers = Vec::from_iter(hosts.iter().filter(|host| host.models.keeping.contains_key(model)));
            let truth = Vec::from_iter(
                readers
                    .iter()
                    .map(|host| (peer(host.id).address, host.models.readings[&key(model)].interest.clone())),
            );
            for host in &readers {
                let listed = host.rosters[&key(model)].entries().map(|it| (it.0.to_owned(), it.1.clone()));
                assert_eq!(Vec::from_iter(listed), truth, "seed {seed}");
                assert!(host.tables[model].hosts.iter().eq(truth.iter().map(|it| &it.0)), "seed {seed}");
                assert_eq!(host.tables[model], readers[0].tables[model], "seed {seed}");
            }
        }
    }
}

#[test]
fn a_keeper_that_has_said_nothing_new_is_told_once_that_its_version_is_gone() {
    let (mut rig, mut hosts) = (Rig::with_version(), [Host::new(0)]);
    hosts[0].read(MODEL, 0);
    hosts[0].models.keeping.get_mut(MODEL).unwrap().publishes = vec![FIRST];
    settle(&mut rig, &mut hosts);
    let change = Change::Remove { model: MODEL.into(), version: Some(1) };
    rig.catalog.apply(Command::Change { request: 1.into(), change }).unwrap();
    let told = [(); 2].map(|()| {
        rig.tick(1);
        hosts[0].beat(&mut rig).0.keepers.get(MODEL).map(|news| news.gone.clone())
    });
    assert_eq!(told, [Some(vec![FIRST]), None]);
}

fn repeating(repeat: Repeat) -> CatalogRequest {
    CatalogRequest::Heartbeat(Heartbeat { repeats: vec![repeat], ..Host::new(0).heartbeat() })
}

#[test]
fn only_the_last_renewal_is_repeated_and_only_for_its_own_scope_and_leader() {
    let (mut rig, holder) = (Rig::with_version(), HolderId(1));
    let hold = HoldId::new(holder, 1);
    rig.send(CatalogRequest::Resolve {
        model: MODEL.into(),
        selector: Selector::Latest,
        hold,
        by_node: true,
        heard: None,
    });
    let [earlier, last] = [vec![], vec![hold]].map(|holds| {
        let (name, lifeline, tenures, inherited) = Default::default();
        let renewal = CatalogRequest::Renew { holder, name, holds, lifeline, tenures, inherited, process: 0 };
        rig.send(renewal.clone());
        repeating(Repeat::Renewal { holder, checksum: renewal.checksum() })
    });
    rig.pass(60, std::slice::from_ref(&last));
    assert_eq!(rig.status().holds.iter().map(|it| (it.holds, it.silent)).collect::<Vec<_>>(), [(1, 0)]);
    let renewed = Repeated::Renewal { lapsed: Vec::new(), has_lifeline: false };
    assert_eq!(guidance(&mut rig, last.clone()).repeated, [Some(renewed)]);
    assert_eq!(guidance(&mut rig, earlier).repeated, [None]);
    rig.scope = Scope::of(["other"]).unwrap();
    assert_eq!(guidance(&mut rig, last.clone()).repeated, [None]);
    rig.scope = Scope::ALL;
    rig.change_leader();
    assert_eq!(guidance(&mut rig, last).repeated, [None]);
}

#[test]
fn only_the_last_report_is_repeated() {
    let mut rig = Rig::new();
    let (follows, changed, closed, lifeline) = Default::default();
    let report = Report { reporter: 7, sequence: 2, follows, changed, closed, ended: vec![], lifeline };
    let Ok(CatalogResponse::Reported { roll, .. }) = rig.ask(CatalogRequest::Report(report)) else {
        panic!()
    };
    let answers =
        [1, 2, 3].map(|sequence| guidance(&mut rig, repeating(Repeat::Report { reporter: 7, sequence })));
    assert_eq!(answers.map(|it| it.repeated), [[None], [Some(Repeated::Report { roll })], [None]]);
}
