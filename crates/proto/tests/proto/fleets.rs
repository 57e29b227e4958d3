//! Who has which version, and waits for that.

use reshard_base::{
    ErrorKind,
    timing::{READER_FORGOTTEN_AFTER, READERS_REPORT_WITHIN},
};
use reshard_proto::{
    Among, ReaderState,
    leader::{Call, Event},
    message::{CatalogRequest, CatalogResponse, ReaderReport, Report, Roll, Shortfall},
};

use crate::rig::*;

/// A reporter whose readers say what the test tells them to.
struct Host {
    id: u64,
    sequence: u64,
    lifeline: Option<u64>,
    readers: Vec<ReaderReport>,
}

impl Host {
    fn new(id: u64, readers: &[(&str, Option<u64>)]) -> Self {
        let reader = |((name, version), at): (&(&str, Option<u64>), u64)| ReaderReport {
            id: 100 * id + at,
            model: MODEL.into(),
            name: name.to_string(),
            host: format!("host{id}"),
            ranks: 1,
            version: *version,
            ..Default::default()
        };
        Self { id, sequence: 0, lifeline: None, readers: readers.iter().zip(0..).map(reader).collect() }
    }

    fn next_report(&mut self) -> Report {
        self.sequence += 1;
        self.readers.iter_mut().for_each(|reader| reader.sequence += 1);
        let (reporter, sequence, lifeline) = (self.id, self.sequence, self.lifeline);
        Report { reporter, sequence, follows: None, changed: self.readers.clone(), closed: vec![], lifeline }
    }

    /// Reports without telling the readers of any roll call, and returns the leader's last.
    fn report(&mut self, rig: &mut Rig) -> Roll {
        match rig.ask(CatalogRequest::Report(self.next_report())) {
            Ok(CatalogResponse::Reported { roll, has_all: true, .. }) => roll,
            other => panic!("{other:?}"),
        }
    }

    fn answer_roll(&mut self, rig: &mut Rig) {
        let roll = self.report(rig);
        self.readers.iter_mut().for_each(|reader| reader.roll = roll);
        self.report(rig);
    }
}

fn settled() -> Rig {
    let mut rig = Rig::with_version();
    rig.pass(READERS_REPORT_WITHIN.as_secs() + 1, &[]);
    rig
}

fn wait(version: u64, count: Option<u64>, pattern: Option<&str>) -> CatalogRequest {
    let among = Among { count, pattern: pattern.map(String::from) };
    CatalogRequest::WaitApplied { model: MODEL.into(), version, among, within_ms: 1000 }
}

/// Lets time pass until the call is answered, while these hosts answer every roll call.
fn outcome(rig: &mut Rig, call: Call, hosts: &mut [&mut Host]) -> CatalogResponse {
    for _ in 0..100 {
        rig.tick(1);
        if let Some(response) = rig.reply(call) {
            return response.unwrap();
        }
        hosts.iter_mut().for_each(|host| host.answer_roll(rig));
    }
    panic!("the call is never answered")
}

fn shortfall(rig: &mut Rig, request: CatalogRequest, hosts: &mut [&mut Host]) -> Option<Shortfall> {
    let call = rig.send(request);
    match outcome(rig, call, hosts) {
        CatalogResponse::Done => None,
        CatalogResponse::Shortfall(shortfall) => Some(shortfall),
        other => panic!("{other:?}"),
    }
}

/// The names of those behind, or `None` if the wait succeeds.
fn behind(rig: &mut Rig, request: CatalogRequest, hosts: &mut [&mut Host]) -> Option<String> {
    let names = shortfall(rig, request, hosts)?.behind.into_iter().map(|reader| reader.name);
    Some(names.collect::<Vec<_>>().join(" "))
}

fn listed(rig: &mut Rig, hosts: &mut [&mut Host]) -> Vec<(String, Option<u64>, ReaderState)> {
    let call = rig.send(CatalogRequest::Readers { model: MODEL.into() });
    let CatalogResponse::Fleets(mut fleets) = outcome(rig, call, hosts) else { panic!("no list") };
    fleets.remove(0).readers.into_iter().map(|it| (it.name, it.version, it.state)).collect()
}

#[test]
fn a_wait_counts_the_readers_that_match_and_have_exactly_the_version() {
    let mut rig = settled();
    let mut host = Host::new(1, &[("a-0", Some(4)), ("a-1", Some(4)), ("b-0", Some(5)), ("b-1", None)]);
    host.report(&mut rig);
    for (request, expected) in [
        (wait(4, None, None), Some("b-0 b-1")),
        (wait(4, None, Some("a-*")), None),
        (wait(4, None, Some("a")), Some("")),
        (wait(4, None, Some("[ab]-0")), Some("b-0")),
        (wait(4, Some(2), None), None),
        (wait(4, Some(3), None), Some("b-0 b-1")),
        (wait(4, Some(2), Some("?-1")), Some("b-1")),
        (wait(3, Some(1), None), Some("a-0 a-1 b-0 b-1")),
        (wait(3, Some(0), None), None),
        (wait(4, Some(u64::MAX), Some("a-*")), Some("")),
    ] {
        assert_eq!(behind(&mut rig, request.clone(), &mut [&mut host]).as_deref(), expected, "{request:?}");
    }
    assert_refused(rig.ask(wait(0, None, None)), ErrorKind::InvalidArgument, "a version is 1 to");
    assert_refused(rig.ask(wait(1, None, Some("a["))), ErrorKind::InvalidArgument, "no pattern");
}

#[test]
fn a_report_from_before_the_call_proves_nothing() {
    let mut rig = settled();
    let (mut near, mut far) = (Host::new(1, &[("near", Some(1))]), Host::new(2, &[("far", Some(1))]));
    near.report(&mut rig);
    far.report(&mut rig);
    assert_eq!(behind(&mut rig, wait(1, None, None), &mut [&mut near, &mut far]), None);
    // One is cut off now, and may have gone on to anything.
    assert_eq!(behind(&mut rig, wait(1, None, None), &mut [&mut near]).unwrap(), "far");
    assert_eq!(behind(&mut rig, wait(1, Some(2), None), &mut [&mut near]).unwrap(), "far");
    assert_eq!(behind(&mut rig, wait(1, Some(1), None), &mut [&mut near]), None);
    // The other has begun a write, which only the roll call brings out.
    near.readers[0].version = None;
    assert_eq!(behind(&mut rig, wait(1, None, Some("near")), &mut [&mut near]).unwrap(), "near");
    let expected = [("far".into(), Some(1), ReaderState::Silent), ("near".into(), None, ReaderState::Empty)];
    assert_eq!(listed(&mut rig, &mut [&mut near]), expected);
}

#[test]
fn a_leader_without_a_quorum_answers_no_question() {
    let (mut rig, mut host) = (settled(), Host::new(1, &[("a", Some(1))]));
    rig.stalled = true;
    let calls = [wait(1, None, None), CatalogRequest::Readers { model: MODEL.into() }].map(|it| rig.send(it));
    for _ in 0..100 {
        host.answer_roll(&mut rig);
        rig.tick(1);
    }
    assert_eq!(calls.map(|call| rig.reply(call)), [None, None]);
}

#[test]
fn a_new_leader_waits_for_the_readers_that_the_old_one_knew_and_for_those_that_it_did_not() {
    let mut rig = settled();
    let (mut near, mut far) = (Host::new(1, &[("near", Some(1))]), Host::new(2, &[("far", Some(1))]));
    near.answer_roll(&mut rig);
    far.answer_roll(&mut rig);
    let Ok(CatalogResponse::Census(Some(census))) = rig.ask(CatalogRequest::Census { known: (0, 0) }) else {
        panic!("no census")
    };
    near.readers[0].version = Some(2);
    near.report(&mut rig);
    assert_eq!(rig.ask(CatalogRequest::Census { known: census.revision }), Ok(CatalogResponse::Census(None)));
    rig.change_leader();
    rig.leader.inherit(census);

    let partial = Report { follows: Some(1), ..near.next_report() };
    let response = rig.ask(CatalogRequest::Report(partial));
    assert!(matches!(response, Ok(CatalogResponse::Reported { has_all: false, .. })));
    assert!(shortfall(&mut rig, wait(2, None, Some("near")), &mut [&mut near]).unwrap().is_settling);
    assert_eq!(behind(&mut rig, wait(2, Some(1), None), &mut [&mut near]), None);
    rig.pass(READERS_REPORT_WITHIN.as_secs(), &[]);
    assert_eq!(behind(&mut rig, wait(2, None, Some("near")), &mut [&mut near]), None);
    assert_eq!(behind(&mut rig, wait(2, None, None), &mut [&mut near]).unwrap(), "far");
    for _ in 0..READER_FORGOTTEN_AFTER.as_secs() {
        near.report(&mut rig);
        rig.pass(1, &[]);
    }
    assert_eq!(behind(&mut rig, wait(2, None, None), &mut [&mut near]), None);
}

#[test]
fn an_answer_to_another_leaders_roll_call_does_not_count() {
    let (mut rig, mut host) = (settled(), Host::new(1, &[("a", Some(1))]));
    host.readers[0].roll = Roll { term: 7, number: 1000 };
    host.report(&mut rig);
    assert_eq!(behind(&mut rig, wait(1, Some(1), None), &mut []).unwrap(), "a");
}

#[test]
fn a_reader_belongs_to_the_reporter_with_its_newest_report() {
    let mut rig = settled();
    let (mut node, mut own) = (Host::new(1, &[("a", Some(1))]), Host::new(2, &[]));
    let delayed = CatalogRequest::Report(node.next_report());
    node.report(&mut rig);
    own.readers = vec![ReaderReport { sequence: 10, version: None, ..node.readers[0].clone() }];
    own.report(&mut rig);
    // The node wakes up with what it last knew, and then takes the reader for closed.
    node.answer_roll(&mut rig);
    node.readers.clear();
    node.report(&mut rig);
    assert_eq!(listed(&mut rig, &mut [&mut own]), [("a".into(), None, ReaderState::Empty)]);
    own.readers.clear();
    own.report(&mut rig);
    rig.send(delayed);
    assert_eq!(listed(&mut rig, &mut []), []);
}

#[test]
fn readers_go_at_once_with_their_lifeline_and_only_late_with_silence() {
    let mut rig = settled();
    let (mut dead, mut silent) = (Host::new(1, &[("dead", None)]), Host::new(2, &[("silent", None)]));
    let lifeline = rig.send(CatalogRequest::Lifeline(9));
    dead.lifeline = Some(9);
    dead.report(&mut rig);
    let severed = rig.send(CatalogRequest::Lifeline(10));
    silent.lifeline = Some(10);
    silent.report(&mut rig);
    rig.handle(Event::Hangup(lifeline));
    rig.handle(Event::Severed(severed));
    assert_eq!(behind(&mut rig, wait(1, None, None), &mut []).unwrap(), "silent");
    rig.pass(READER_FORGOTTEN_AFTER.as_secs() - 2, &[]);
    assert_eq!(listed(&mut rig, &mut []), [("silent".into(), None, ReaderState::Silent)]);
    rig.pass(2, &[]);
    assert_eq!(listed(&mut rig, &mut []), []);
}

#[test]
fn a_paused_reader_without_a_node_is_waited_for_as_long_as_its_lifeline_is_open() {
    let mut rig = settled();
    let lifeline = rig.send(CatalogRequest::Lifeline(9));
    Host { lifeline: Some(9), ..Host::new(1, &[("paused", None)]) }.report(&mut rig);
    rig.pass(10 * READER_FORGOTTEN_AFTER.as_secs(), &[]);
    assert_eq!(listed(&mut rig, &mut []), [("paused".into(), None, ReaderState::Silent)]);
    assert_eq!(behind(&mut rig, wait(1, None, None), &mut []).unwrap(), "paused");
    rig.handle(Event::Severed(lifeline));
    rig.pass(1, &[]);
    assert_eq!(listed(&mut rig, &mut []), []);
}

#[test]
fn a_group_has_a_version_only_while_all_its_ranks_do() {
    let mut rig = settled();
    let mut hosts = [1, 2].map(|id| Host::new(id, &[("group", Some(1)), ("twin", Some(1))]));
    for (host, rank) in hosts.iter_mut().zip(0..) {
        (host.readers[0].rank, host.readers[0].ranks) = (rank, 2);
    }
    let [first, second] = &mut hosts;
    let group = |version, state| ("group".to_owned(), version, state);
    let twin = ("twin".to_owned(), Some(1), ReaderState::Current);
    first.report(&mut rig);
    assert_eq!(listed(&mut rig, &mut [first]), [group(None, ReaderState::Empty), twin.clone()]);
    second.report(&mut rig);
    let all = [group(Some(1), ReaderState::Current), twin.clone(), twin];
    assert_eq!(listed(&mut rig, &mut [first, second]), all);
    assert_eq!(behind(&mut rig, wait(1, Some(1), Some("group")), &mut [first]).unwrap(), "group");
    assert_eq!(behind(&mut rig, wait(1, Some(2), Some("group")), &mut [first, second]).unwrap(), "");
    second.readers[0].version = Some(2);
    assert_eq!(listed(&mut rig, &mut [first, second])[0], group(None, ReaderState::Empty));
}

#[test]
fn a_roll_call_wakes_only_the_models_reporters_and_nothing_is_logged() {
    let mut rig = settled();
    let (mut ours, mut other) = (Host::new(1, &[("a", Some(1))]), Host::new(2, &[("b", Some(1))]));
    other.readers[0].model = "another".into();
    let listening = [&mut ours, &mut other].map(|host| {
        let heard = host.report(&mut rig);
        rig.send(CatalogRequest::AwaitRoll { reporter: host.id, heard })
    });
    let before = rig.catalog.to_stored();
    assert_eq!(behind(&mut rig, wait(1, None, None), &mut [&mut ours]), None);
    let roll = CatalogResponse::Roll(Roll { term: 1, number: 1 });
    assert_eq!(listening.map(|call| rig.reply(call)), [Some(Ok(roll)), None]);
    assert_eq!(rig.catalog.to_stored(), before);
}
