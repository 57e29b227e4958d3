//! Who has which version, and waits for that.

use reshard_base::{
    ErrorKind, NodeId,
    timing::{READER_FORGOTTEN_AFTER, READER_SILENT_AFTER, READERS_REPORT_WITHIN},
};
use reshard_proto::{
    Among, HoldId, HolderId, ReaderState,
    leader::{Call, Event},
    message::{CatalogRequest, CatalogResponse, Census, ReaderReport, Report, Roll, Shortfall},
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

fn ask_for_copy(voter: u64, known: (u64, u64)) -> CatalogRequest {
    CatalogRequest::Census { voter: NodeId(voter), known, readers: None }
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
    let Ok(CatalogResponse::Census(Some(census))) = rig.ask(ask_for_copy(1, (0, 0))) else {
        panic!("no census")
    };
    near.readers[0].version = Some(2);
    near.report(&mut rig);
    let next = rig.send(ask_for_copy(1, census.revision));
    assert_eq!(outcome(&mut rig, next, &mut []), CatalogResponse::Census(None));
    rig.change_leader();
    rig.leader.inherit(2, census);

    let partial = Report { follows: Some(1), ..near.next_report() };
    let response = rig.ask(CatalogRequest::Report(partial));
    assert!(matches!(response, Ok(CatalogResponse::Reported { has_all: false, .. })));
    assert!(shortfall(&mut rig, wait(2, None, Some("near")), &mut [&mut near]).unwrap().is_settling);
    assert_eq!(behind(&mut rig, wait(2, Some(1), None), &mut [&mut near]), None);
    rig.pass(READERS_REPORT_WITHIN.as_secs(), &[]);
    assert_eq!(behind(&mut rig, wait(2, None, Some("near")), &mut [&mut near]), None);
    assert_eq!(behind(&mut rig, wait(2, None, None), &mut [&mut near]).unwrap(), "far");
    rig.pass(READER_FORGOTTEN_AFTER.as_secs() - 60, &[]);
    assert_eq!(behind(&mut rig, wait(2, None, None), &mut [&mut near]).unwrap(), "far");
    rig.pass(60, &[]);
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

/// An open bug, which `journal/bugs/paused-reader-leaves-the-list.md` describes.
#[test]
#[should_panic(expected = "a live reader left the list")]
fn a_reader_that_is_silent_for_over_an_hour_is_still_waited_for() {
    let mut rig = settled();
    Host::new(1, &[("far", Some(1))]).report(&mut rig);
    rig.pass(3700, &[]);
    assert_eq!(names(&mut rig), ["far"], "a live reader left the list");
}

#[test]
fn a_paused_reader_without_a_node_is_waited_for_as_long_as_its_lifeline_is_open() {
    let mut rig = settled();
    let lifeline = rig.send(CatalogRequest::Lifeline(9));
    Host { lifeline: Some(9), ..Host::new(1, &[("paused", None)]) }.report(&mut rig);
    rig.pass(2 * READER_FORGOTTEN_AFTER.as_secs(), &[]);
    assert_eq!(listed(&mut rig, &mut []), [("paused".into(), None, ReaderState::Silent)]);
    assert_eq!(behind(&mut rig, wait(1, None, None), &mut []).unwrap(), "paused");
    rig.handle(Event::Severed(lifeline));
    rig.pass(1, &[]);
    assert_eq!(listed(&mut rig, &mut []), []);
}

#[test]
fn a_reader_hears_that_it_is_listed_once_the_voters_have_it_or_are_out_of_touch() {
    let mut rig = settled();
    let copy = |rig: &mut Rig, call| match outcome(rig, call, &mut []) {
        CatalogResponse::Census(Some(census)) => census.revision,
        other => panic!("{other:?}"),
    };
    let voters = [1, 2].map(|voter| (voter, rig.send(ask_for_copy(voter, (1, 0)))));
    let opening = rig.send(CatalogRequest::Report(Host::new(1, &[("a", None)]).next_report()));
    let voters = voters.map(|(voter, call)| {
        assert_eq!(rig.reply(opening), None);
        let known = copy(&mut rig, call);
        rig.send(ask_for_copy(voter, known))
    });
    assert!(rig.reply(opening).is_some());

    let opening = rig.send(CatalogRequest::Report(Host::new(2, &[("b", None)]).next_report()));
    let known = copy(&mut rig, voters[0]);
    rig.send(ask_for_copy(1, known));
    assert_eq!(rig.reply(opening), None);
    rig.pass(2, &[]);
    assert!(rig.reply(opening).is_some());
}

#[test]
fn a_reporter_hears_that_a_reader_has_closed_once_the_voters_know_it() {
    let mut rig = settled();
    let mut host = Host::new(1, &[("a", None)]);
    host.report(&mut rig);
    let voter = rig.send(ask_for_copy(1, (1, 1)));
    host.readers.clear();
    let closing = rig.send(CatalogRequest::Report(host.next_report()));
    assert_eq!(rig.reply(closing), None);
    let CatalogResponse::Census(Some(census)) = outcome(&mut rig, voter, &mut []) else {
        panic!("no census")
    };
    rig.send(ask_for_copy(1, census.revision));
    assert!(census.readers.is_empty() && rig.reply(closing).is_some());
}

/// An open bug, which `journal/bugs/rolling-restart-leaves-dead-readers.md` describes.
#[test]
#[should_panic(expected = "a dead reader is still listed")]
fn a_reader_without_a_node_that_ends_during_an_election_leaves_the_list() {
    let mut rig = settled();
    rig.send(CatalogRequest::Lifeline(9));
    Host { lifeline: Some(9), ..Host::new(1, &[("dead", Some(1))]) }.report(&mut rig);
    let Ok(CatalogResponse::Census(Some(census))) = rig.ask(ask_for_copy(1, (0, 0))) else {
        panic!("no census")
    };
    rig.change_leader();
    rig.leader.inherit(2, census);
    rig.pass(100, &[]);
    assert_eq!(names(&mut rig), [""; 0], "a dead reader is still listed");
}

/// An open bug, which `journal/bugs/dead-readers-hold-waits.md` describes.
#[test]
#[should_panic(expected = "a dead reader is still listed")]
fn a_reader_that_is_killed_with_a_node_that_named_no_lifeline_leaves_the_list() {
    let mut rig = settled();
    let lifeline = rig.send(CatalogRequest::Lifeline(9));
    rig.send(renewal(&[0], None));
    node_with(&["dead"]).report(&mut rig);
    rig.handle(Event::Hangup(lifeline));
    rig.pass(100, &[]);
    assert_eq!(names(&mut rig), [""; 0], "a dead reader is still listed");
}

/// An open bug, which `journal/bugs/dead-readers-hold-waits.md` describes.
#[test]
#[should_panic(expected = "a dead reader is still listed")]
fn a_dead_reader_leaves_the_list_when_its_node_comes_back_with_a_new_runtime_folder() {
    let mut rig = settled();
    node_with(&["dead"]).report(&mut rig);
    let holder = HolderId(NODE.0 + 1);
    rig.pass(100, &[CatalogRequest::Renew { holder, name: "node".into(), holds: vec![], lifeline: None }]);
    assert_eq!(names(&mut rig), [""; 0], "a dead reader is still listed");
}

fn copy_of_list(rig: &mut Rig) -> Census {
    let call = rig.send(ask_for_copy(9, (0, 0)));
    let CatalogResponse::Census(Some(census)) = outcome(rig, call, &mut []) else { panic!("no census") };
    rig.pass(2, &[]);
    census
}

/// Has voter 1 of three lead, from this copy.
fn elect(rig: &mut Rig, own: Census) {
    rig.change_leader();
    rig.leader.inherit(2, own);
    rig.leader.note_voters([1, 2, 3].map(NodeId).into());
}

fn hand_in(rig: &mut Rig, voter: u64, Census { revision: known, readers }: Census) -> Call {
    assert_eq!(rig.ask(ask_for_copy(voter, known)), Ok(CatalogResponse::CopyWanted));
    rig.send(CatalogRequest::Census { voter: NodeId(voter), known, readers: Some(readers) })
}

#[test]
fn a_voter_that_leads_before_it_has_renewed_its_copy_knows_a_paused_reader() {
    let mut rig = settled();
    let [mut running, mut closed, mut late] =
        [(1, "running"), (2, "closed"), (3, "late")].map(|(id, name)| Host::new(id, &[(name, Some(1))]));
    running.report(&mut rig);
    closed.report(&mut rig);
    let old = copy_of_list(&mut rig);
    closed.readers.clear();
    closed.report(&mut rig);
    late.report(&mut rig);
    Host::new(4, &[("paused", Some(1))]).report(&mut rig);
    let new = copy_of_list(&mut rig);

    elect(&mut rig, old.clone());
    late.readers.clear();
    rig.send(CatalogRequest::Report(late.next_report()));
    // However long it takes, the leader neither trusts its own copy nor hands it on.
    let own = rig.send(ask_for_copy(1, old.revision));
    assert_eq!(outcome(&mut rig, own, &mut []), CatalogResponse::Again);
    rig.pass(60, &[]);
    assert!(shortfall(&mut rig, wait(1, None, Some("running")), &mut [&mut running]).unwrap().is_settling);
    assert_eq!(behind(&mut rig, wait(1, Some(1), None), &mut [&mut running]), None);

    let call = hand_in(&mut rig, 2, new.clone());
    let CatalogResponse::Census(Some(merged)) = outcome(&mut rig, call, &mut []) else { panic!("no census") };
    assert!(merged.revision > new.revision);
    assert_eq!(names(&mut rig), ["paused", "running"]);
    assert_eq!(behind(&mut rig, wait(1, None, None), &mut [&mut running]).unwrap(), "paused");
}

#[test]
fn a_copy_beyond_the_majority_counts_only_if_it_is_newer_and_comes_at_once() {
    for (seconds, revision, expected) in
        [(1, (1, 9), "theirs"), (1, (1, 1), "own"), (1, (u64::MAX, 9), "own"), (60, (1, 9), "own")]
    {
        let mut rig = settled();
        let copy = |id, name, revision| Census {
            revision,
            readers: vec![(id, Host::new(id, &[(name, None)]).readers.remove(0))],
        };
        elect(&mut rig, copy(1, "own", (1, 5)));
        _ = [1, 2].map(|voter| rig.send(ask_for_copy(voter, (1, 5))));
        rig.pass(seconds, &[]);
        let readers = Some(copy(2, "theirs", revision).readers);
        rig.send(CatalogRequest::Census { voter: NodeId(3), known: revision, readers });
        assert_eq!(names(&mut rig), [expected], "{revision:?} after {seconds} s");
    }
}

#[test]
fn a_late_copy_does_not_bring_back_a_reader_that_has_closed() {
    // The copy has the reader under its process, which has since ended, or under a node that it has since left.
    for reporter in [1, 2] {
        let mut rig = settled();
        let mut closed = Host { lifeline: Some(9), ..Host::new(1, &[("closed", None)]) };
        let paused = Host::new(3, &[("paused", None)]).readers.remove(0);
        let readers = vec![(reporter, closed.readers[0].clone()), (3, paused)];
        elect(&mut rig, Census::default());
        _ = [1, 2].map(|voter| rig.send(ask_for_copy(voter, (0, 0))));
        let lifeline = rig.send(CatalogRequest::Lifeline(9));
        if reporter == 2 {
            rig.send(CatalogRequest::Report(closed.next_report()));
        }
        closed.readers.clear();
        rig.send(CatalogRequest::Report(closed.next_report()));
        rig.handle(Event::Hangup(lifeline));
        rig.pass(1, &[]);
        hand_in(&mut rig, 3, Census { revision: (1, 9), readers });
        assert_eq!(names(&mut rig), ["paused"], "under reporter {reporter}");
    }
}

#[test]
fn a_new_leader_acknowledges_a_reader_once_a_majority_has_it() {
    let mut rig = settled();
    elect(&mut rig, Census::default());
    let opening = rig.send(CatalogRequest::Report(Host::new(1, &[("a", None)]).next_report()));
    assert_eq!(rig.reply(opening), None);
    for (voter, call) in [1, 2].map(|voter| (voter, rig.send(ask_for_copy(voter, (0, 0))))) {
        let CatalogResponse::Census(Some(copy)) = outcome(&mut rig, call, &mut []) else { panic!("no copy") };
        assert_eq!(rig.reply(opening), None);
        rig.send(ask_for_copy(voter, copy.revision));
    }
    assert!(rig.reply(opening).is_some());
}

/// An open bug, which `journal/bugs/stale-census.md` describes.
#[test]
#[should_panic(expected = "a live reader left the list")]
fn a_paused_reader_that_no_voter_has_saved_is_still_waited_for() {
    let mut rig = settled();
    elect(&mut rig, Census::default());
    let opening = rig.send(CatalogRequest::Report(Host::new(1, &[("paused", Some(1))]).next_report()));
    rig.pass(3, &[]);
    let is_acknowledged = rig.reply(opening).is_some();
    elect(&mut rig, Census::default());
    _ = [1, 2].map(|voter| rig.send(ask_for_copy(voter, (0, 0))));
    assert!(!is_acknowledged || names(&mut rig) == ["paused"], "a live reader left the list");
}

const NODE: HolderId = HolderId(7);

/// A node's reporter, whose readers have the claims 0, 1 and so on.
fn node_with(names: &[&str]) -> Host {
    let mut host = Host::new(1, &Vec::from_iter(names.iter().map(|name| (*name, Some(1)))));
    host.readers.iter_mut().zip(0..).for_each(|(reader, at)| reader.claim = Some(HoldId::new(NODE, at)));
    host
}

fn renewal(claims: &[u32], lifeline: Option<u64>) -> CatalogRequest {
    let holds = claims.iter().map(|at| HoldId::new(NODE, *at)).collect();
    CatalogRequest::Renew { holder: NODE, name: "node".into(), holds, lifeline }
}

fn names(rig: &mut Rig) -> Vec<String> {
    listed(rig, &mut []).into_iter().map(|(name, ..)| name).collect()
}

#[test]
fn a_dead_nodes_readers_stay_until_the_last_of_them_has_closed_its_lifeline() {
    let mut rig = settled();
    let lifeline = rig.send(CatalogRequest::Lifeline(9));
    rig.send(renewal(&[0], Some(9)));
    node_with(&["paused"]).report(&mut rig);
    rig.pass(600, &[]);
    assert_eq!(names(&mut rig), ["paused"]);
    rig.handle(Event::Hangup(lifeline));
    rig.pass(1, &[]);
    assert_eq!(names(&mut rig), [""; 0]);
}

#[test]
fn a_restarted_node_tells_a_new_leader_which_of_its_readers_live() {
    let mut rig = settled();
    node_with(&["dead", "paused"]).report(&mut rig);
    let Ok(CatalogResponse::Census(Some(census))) = rig.ask(ask_for_copy(1, (0, 0))) else {
        panic!("no census")
    };
    rig.change_leader();
    rig.leader.inherit(2, census);
    rig.pass(600, &[]);
    assert_eq!(names(&mut rig), ["dead", "paused"]);
    rig.pass(600, &[renewal(&[1], None)]);
    assert_eq!(names(&mut rig), ["paused"]);
}

#[test]
fn a_last_word_that_comes_after_the_end_of_the_lifeline_does_not_hide_the_death() {
    let mut rig = settled();
    let lifelines = [9, 10].map(|name| rig.send(CatalogRequest::Lifeline(name)));
    let mut alone = Host { lifeline: Some(10), ..Host::new(2, &[("alone", None)]) };
    alone.report(&mut rig);
    rig.send(renewal(&[0], Some(9)));
    node_with(&["near"]).report(&mut rig);
    lifelines.into_iter().for_each(|call| rig.handle(Event::Hangup(call)));
    alone.report(&mut rig);
    rig.send(renewal(&[0], Some(9)));
    rig.pass(READER_SILENT_AFTER.as_secs() + 1, &[]);
    assert_eq!(names(&mut rig), [""; 0]);
}

#[test]
fn an_operator_releases_only_silent_readers_and_one_that_lives_comes_back() {
    let mut rig = settled();
    let (mut far, mut near) = (Host::new(1, &[("far", Some(1))]), Host::new(2, &[("near", Some(1))]));
    far.report(&mut rig);
    rig.pass(READER_SILENT_AFTER.as_secs() + 1, &[]);
    near.report(&mut rig);
    rig.ask(CatalogRequest::ReleaseSilent { model: MODEL.into() }).unwrap();
    assert_eq!(names(&mut rig), ["near"]);
    let partial = Report { follows: Some(1), changed: vec![], ..far.next_report() };
    let response = rig.ask(CatalogRequest::Report(partial));
    assert!(matches!(response, Ok(CatalogResponse::Reported { has_all: false, .. })));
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
