//! Who has which version, and waits for that.

use reshard_base::{
    ErrorKind,
    timing::{READER_FORGOTTEN_AFTER, READER_SILENT_AFTER},
};
use reshard_leader::{Call, Event};
use reshard_wire::{
    Among, ReaderState,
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
        Report {
            reporter,
            sequence,
            follows: None,
            changed: self.readers.clone(),
            closed: vec![],
            ended: vec![],
            lifeline,
        }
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

fn wait_for(version: u64, among: Among) -> CatalogRequest {
    CatalogRequest::WaitApplied { model: MODEL.into(), version, among, within_ms: 1000 }
}

fn wait(version: u64, count: u64, pattern: Option<&str>) -> CatalogRequest {
    wait_for(version, Among { pattern: pattern.map(String::from), ..Among::count(count) })
}

/// A wait for the names that `names` has between spaces.
fn wait_named(version: u64, names: &str) -> CatalogRequest {
    wait_for(version, Among::names(names.split_whitespace()))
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

/// The names of those that confirm, which are an error if they are too few.
fn confirmed(rig: &mut Rig, request: CatalogRequest, hosts: &mut [&mut Host]) -> Result<String, String> {
    let call = rig.send(request);
    match outcome(rig, call, hosts) {
        CatalogResponse::Names(names) => Ok(names.join(" ")),
        CatalogResponse::Shortfall(shortfall) => Err(shortfall.confirmed.join(" ")),
        other => panic!("{other:?}"),
    }
}

/// The names of those behind, or `None` if the wait succeeds.
fn behind(rig: &mut Rig, request: CatalogRequest, hosts: &mut [&mut Host]) -> Option<String> {
    let call = rig.send(request);
    match outcome(rig, call, hosts) {
        CatalogResponse::Names(_) => None,
        CatalogResponse::Shortfall(Shortfall { behind, .. }) => {
            Some(Vec::from_iter(behind.into_iter().map(|reader| reader.name)).join(" "))
        }
        other => panic!("{other:?}"),
    }
}

fn names(rig: &mut Rig) -> Vec<String> {
    listed(rig, &mut []).into_iter().map(|(name, ..)| name).collect()
}

fn listed(rig: &mut Rig, hosts: &mut [&mut Host]) -> Vec<(String, Option<u64>, ReaderState)> {
    let call = rig.send(CatalogRequest::Readers { model: MODEL.into() });
    let CatalogResponse::Fleets(mut fleets) = outcome(rig, call, hosts) else { panic!("no list") };
    fleets.remove(0).readers.into_iter().map(|it| (it.name, it.version, it.state)).collect()
}

#[test]
fn a_wait_counts_the_readers_that_match_and_have_exactly_the_version() {
    let mut rig = Rig::with_version();
    let mut host = Host::new(1, &[("a-0", Some(4)), ("a-1", Some(4)), ("b-0", Some(5)), ("b-1", None)]);
    host.report(&mut rig);
    for (request, expected) in [
        (wait(4, 4, None), Some("b-0 b-1")),
        (wait(4, 2, Some("a-*")), None),
        (wait(4, 1, Some("a")), Some("")),
        (wait(4, 2, Some("[ab]-0")), Some("b-0")),
        (wait(4, 2, None), None),
        (wait(4, 3, None), Some("b-0 b-1")),
        (wait(4, 2, Some("?-1")), Some("b-1")),
        (wait(3, 1, None), Some("a-0 a-1 b-0 b-1")),
        (wait(3, 0, None), None),
        (wait(4, u64::MAX, Some("a-*")), Some("")),
        (wait_named(4, "a-1 a-0"), None),
        (wait_named(4, "a-0 b-0"), Some("b-0")),
        (wait_named(4, "a-*"), Some("")),
        (wait_named(3, ""), None),
    ] {
        assert_eq!(behind(&mut rig, request.clone(), &mut [&mut host]).as_deref(), expected, "{request:?}");
    }
}

#[test]
fn a_wait_must_say_whom_it_is_for() {
    let (mut rig, named) = (Rig::with_version(), Among::names(["a"]));
    for (request, words) in [
        (wait_for(1, Among { count: None, ..Among::count(1) }), "pass count=N, or names="),
        (wait_for(1, Among { count: None, pattern: Some("*".into()), ..Among::count(1) }), "pass count=N"),
        (wait_for(1, Among { pattern: Some("*".into()), ..named.clone() }), "either names, or match"),
        (wait_for(1, Among { count: Some(2), ..named }), "names has only 1"),
        (wait_for(1, Among::names([""])), "a reader name has"),
        (wait(0, 1, None), "a version is 1 to"),
        (wait(1, 1, Some("a[")), "no pattern"),
    ] {
        assert_refused(rig.ask(request), ErrorKind::InvalidArgument, words);
    }
}

#[test]
fn each_name_needs_a_reader_of_its_own() {
    let mut rig = Rig::with_version();
    let mut host = Host::new(1, &[("a", Some(1)), ("a", Some(1)), ("b", None), ("c", Some(1))]);
    host.report(&mut rig);
    let some_of = |count, names: [&str; 3]| wait_for(1, Among { count: Some(count), ..Among::names(names) });
    for (request, expected) in [
        (wait_named(1, "a b"), Err("a a".into())),
        (wait_named(1, "a a c"), Ok("a a c".into())),
        (wait_named(1, "c c"), Err("c".into())),
        (some_of(2, ["a", "b", "c"]), Ok("a a c".into())),
        (some_of(2, ["a", "b", "d"]), Err("a a".into())),
    ] {
        assert_eq!(confirmed(&mut rig, request.clone(), &mut [&mut host]), expected, "{request:?}");
    }
}

#[test]
fn a_wait_that_runs_out_calls_the_roll_to_tell_who_has_the_version() {
    let mut rig = Rig::with_version();
    let mut near = Host::new(1, &[("behind", Some(1)), ("near", Some(2)), ("writing", Some(2))]);
    near.report(&mut rig);
    Host::new(2, &[("far", Some(2))]).report(&mut rig);
    near.readers[2].version = None;
    assert_eq!(confirmed(&mut rig, wait(2, 9, None), &mut [&mut near]), Err("near".into()));
    assert_eq!(confirmed(&mut rig, wait(2, 1, None), &mut [&mut near]), Ok("near".into()));
}

#[test]
fn a_report_from_before_the_call_proves_nothing() {
    let mut rig = Rig::with_version();
    let (mut near, mut far) = (Host::new(1, &[("near", Some(1))]), Host::new(2, &[("far", Some(1))]));
    near.report(&mut rig);
    far.report(&mut rig);
    assert_eq!(behind(&mut rig, wait(1, 2, None), &mut [&mut near, &mut far]), None);
    // One is cut off now, and may have gone on to anything.
    assert_eq!(behind(&mut rig, wait(1, 2, None), &mut [&mut near]).unwrap(), "far");
    assert_eq!(behind(&mut rig, wait_named(1, "near far"), &mut [&mut near]).unwrap(), "far");
    assert_eq!(behind(&mut rig, wait(1, 1, None), &mut [&mut near]), None);
    // The other has begun a write, which only the roll call brings out.
    near.readers[0].version = None;
    assert_eq!(behind(&mut rig, wait_named(1, "near"), &mut [&mut near]).unwrap(), "near");
    let expected = [("far".into(), Some(1), ReaderState::Silent), ("near".into(), None, ReaderState::Empty)];
    assert_eq!(listed(&mut rig, &mut [&mut near]), expected);
}

#[test]
fn a_leader_without_a_quorum_answers_no_question() {
    let (mut rig, mut host) = (Rig::with_version(), Host::new(1, &[("a", Some(1))]));
    rig.stalled = true;
    let calls = [wait(1, 1, None), CatalogRequest::Readers { model: MODEL.into() }].map(|it| rig.send(it));
    for _ in 0..100 {
        host.answer_roll(&mut rig);
        rig.tick(1);
    }
    assert_eq!(calls.map(|call| rig.reply(call)), [None, None]);
}

/// No leader needs another's list, so an old disk, a restart of all voters and a force are all this case.
#[test]
fn a_new_leader_passes_over_no_reader_that_it_has_never_heard_of_and_answers_at_once() {
    let mut rig = Rig::with_version();
    let (mut near, mut far) = (Host::new(1, &[("near", Some(1))]), Host::new(2, &[("far", Some(1))]));
    near.answer_roll(&mut rig);
    far.answer_roll(&mut rig);
    rig.change_leader();

    let partial = Report { follows: Some(1), ..near.next_report() };
    let response = rig.ask(CatalogRequest::Report(partial));
    assert!(matches!(response, Ok(CatalogResponse::Reported { has_all: false, .. })));
    assert_eq!(confirmed(&mut rig, wait_named(1, "near"), &mut [&mut near]), Ok("near".into()));
    for request in [wait(1, 2, None), wait_named(1, "far near")] {
        assert_eq!(confirmed(&mut rig, request, &mut [&mut near]), Err("near".into()));
    }
    assert_eq!(names(&mut rig), ["near"]);
    assert_eq!(confirmed(&mut rig, wait(1, 2, None), &mut [&mut near, &mut far]), Ok("far near".into()));
}

#[test]
fn an_answer_to_another_leaders_roll_call_does_not_count() {
    let (mut rig, mut host) = (Rig::with_version(), Host::new(1, &[("a", Some(1))]));
    host.readers[0].roll = Roll { term: 7, number: 1000 };
    host.report(&mut rig);
    assert_eq!(behind(&mut rig, wait(1, 1, None), &mut []).unwrap(), "a");
}

#[test]
fn a_reader_belongs_to_the_reporter_with_its_newest_report() {
    let mut rig = Rig::with_version();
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
    let mut rig = Rig::with_version();
    let (mut dead, mut silent) = (Host::new(1, &[("dead", None)]), Host::new(2, &[("silent", None)]));
    let lifeline = rig.send(CatalogRequest::Lifeline(9));
    dead.lifeline = Some(9);
    dead.report(&mut rig);
    let severed = rig.send(CatalogRequest::Lifeline(10));
    silent.lifeline = Some(10);
    silent.report(&mut rig);
    rig.handle(Event::Hangup(lifeline));
    rig.handle(Event::Severed(severed));
    assert_eq!(behind(&mut rig, wait(1, 1, None), &mut []).unwrap(), "silent");
    rig.pass(READER_FORGOTTEN_AFTER.as_secs() - 4, &[]);
    assert_eq!(listed(&mut rig, &mut []), [("silent".into(), None, ReaderState::Silent)]);
    rig.pass(4, &[]);
    assert_eq!(listed(&mut rig, &mut []), []);
}

/// That is a paused process, or one whose credential was revoked, or whose node was killed with it.
#[test]
fn a_silent_reader_is_forgotten_but_still_waited_for_and_comes_back_if_it_lives() {
    for lifeline in [None, Some(9)] {
        let mut rig = Rig::with_version();
        rig.send(CatalogRequest::Lifeline(9));
        let mut near = Host::new(1, &[("near", Some(1))]);
        let mut far = Host { lifeline, ..Host::new(2, &[("far", Some(1))]) };
        far.report(&mut rig);
        rig.pass(READER_FORGOTTEN_AFTER.as_secs() + 1, &[]);
        assert_eq!(names(&mut rig), [""; 0]);
        rig.pass(3700, &[]);
        for request in [wait(1, 2, None), wait_named(1, "far near")] {
            assert_eq!(confirmed(&mut rig, request, &mut [&mut near]), Err("near".into()));
        }

        let partial = Report { follows: Some(1), changed: vec![], ..far.next_report() };
        let response = rig.ask(CatalogRequest::Report(partial));
        assert!(matches!(response, Ok(CatalogResponse::Reported { has_all: false, .. })));
        assert_eq!(confirmed(&mut rig, wait(1, 2, None), &mut [&mut near, &mut far]), Ok("far near".into()));
    }
}

#[test]
fn a_paused_reader_is_forgotten_although_its_node_runs_on() {
    let (mut rig, mut node) =
        (Rig::with_version(), Host::new(1, &[("paused", Some(1)), ("running", Some(1))]));
    node.readers[0].is_silent = true;
    node.report(&mut rig);
    let mut pass = |rig: &mut Rig, seconds| {
        for _ in 0..seconds {
            let unchanged = Report { follows: Some(1), changed: vec![], ..node.next_report() };
            rig.pass(1, &[CatalogRequest::Report(unchanged)]);
        }
    };
    pass(&mut rig, (READER_FORGOTTEN_AFTER - READER_SILENT_AFTER).as_secs() - 3);
    assert_eq!(names(&mut rig), ["paused", "running"]);
    pass(&mut rig, 4);
    assert_eq!(names(&mut rig), ["running"]);
    node.readers[0].is_silent = false;
    assert_eq!(behind(&mut rig, wait(1, 2, None), &mut [&mut node]), None);
}

#[test]
fn a_dead_reader_holds_no_wait_up_even_for_its_own_name() {
    let mut rig = Rig::with_version();
    Host::new(1, &[("worker", None)]).report(&mut rig);
    let mut successor = Host::new(2, &[("worker", Some(1))]);
    for request in [wait(1, 1, None), wait_named(1, "worker")] {
        assert_eq!(confirmed(&mut rig, request, &mut [&mut successor]), Ok("worker".into()));
    }
}

#[test]
fn a_last_word_that_comes_after_the_end_of_the_lifeline_does_not_hide_the_death() {
    let mut rig = Rig::with_version();
    let lifeline = rig.send(CatalogRequest::Lifeline(10));
    let mut alone = Host { lifeline: Some(10), ..Host::new(2, &[("alone", None)]) };
    alone.report(&mut rig);
    rig.handle(Event::Hangup(lifeline));
    alone.report(&mut rig);
    rig.pass(1, &[]);
    assert_eq!(names(&mut rig), [""; 0]);
}

#[test]
fn a_group_has_a_version_only_while_all_its_ranks_do() {
    let mut rig = Rig::with_version();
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
    assert_eq!(behind(&mut rig, wait(1, 1, Some("group")), &mut [first]).unwrap(), "group");
    assert_eq!(behind(&mut rig, wait(1, 2, Some("group")), &mut [first, second]).unwrap(), "");
    second.readers[0].version = Some(2);
    assert_eq!(listed(&mut rig, &mut [first, second])[0], group(None, ReaderState::Empty));
}

#[test]
fn a_roll_call_wakes_only_the_models_reporters_and_nothing_is_logged() {
    let mut rig = Rig::with_version();
    let (mut ours, mut other) = (Host::new(1, &[("a", Some(1))]), Host::new(2, &[("b", Some(1))]));
    other.readers[0].model = "another".into();
    let listening = [&mut ours, &mut other].map(|host| {
        let heard = host.report(&mut rig);
        rig.send(CatalogRequest::AwaitRoll { reporter: host.id, heard })
    });
    let before = rig.catalog.to_stored();
    assert_eq!(behind(&mut rig, wait(1, 1, None), &mut [&mut ours]), None);
    let roll = CatalogResponse::Roll(Roll { term: 1, number: 1 });
    assert_eq!(listening.map(|call| rig.reply(call)), [Some(Ok(roll)), None]);
    assert_eq!(rig.catalog.to_stored(), before);
}
