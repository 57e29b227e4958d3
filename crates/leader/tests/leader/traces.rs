//! Each version's way from `publish` to its replicas.

use std::time::Duration;

use reshard_base::{ErrorKind, Result, Scope, timing::READER_FORGOTTEN_AFTER};
use reshard_leader::Event;
use reshard_wire::{
    Absence, Gap, Marks, ModelTrace, Phase, PublishId, PublishOptions, RankTimes, Serving, SyncTrace,
    UpdateTrace,
    message::{Aim, CatalogRequest, CatalogResponse, Course, ReaderReport, Report, TraceQuery},
};

use crate::rig::*;

/// A reader that is its own reporter. Its clock shows only for how long it has been open.
struct Reader {
    report: ReaderReport,
    opened: Duration,
    lifeline: Option<u64>,
}

impl Reader {
    fn open(rig: &mut Rig, id: u64, change: impl FnOnce(&mut ReaderReport)) -> Self {
        let (model, name, host) = (MODEL.into(), format!("r{id}"), "host".into());
        let mut report = ReaderReport { id, model, name, host, ranks: 1, ..Default::default() };
        change(&mut report);
        let mut reader = Self { report, opened: rig.now, lifeline: None };
        reader.tell(rig);
        reader
    }

    fn ms(&self, rig: &Rig) -> u64 {
        (rig.now - self.opened).as_millis() as u64
    }

    /// Its next report, made now.
    fn next(&mut self, rig: &Rig) -> Report {
        (self.report.sequence, self.report.course.age_ms) = (self.report.sequence + 1, self.ms(rig));
        let (reporter, sequence, lifeline) = (self.report.id, self.report.sequence, self.lifeline);
        Report {
            reporter,
            sequence,
            follows: None,
            changed: vec![self.report.clone()],
            closed: vec![],
            ended: vec![],
            lifeline,
        }
    }

    fn tell(&mut self, rig: &mut Rig) {
        let report = self.next(rig);
        rig.ask(CatalogRequest::Report(report)).unwrap();
    }

    /// Notes an update whose phases took so long, and have just ended. The next is under way, unless all four are given.
    fn update(&mut self, rig: &Rig, version: u64, phases: &[u64]) -> &mut Self {
        let asked_ms = self.ms(rig) - phases.iter().sum::<u64>();
        let [staged_ms, paused_ms, loaded_ms, first_token_ms] =
            [1, 2, 3, 4].map(|count| Some(asked_ms + phases.get(..count)?.iter().sum::<u64>()));
        let marks = Marks { asked_ms, staged_ms, paused_ms, loaded_ms, first_token_ms };
        self.report.course.updates = vec![UpdateTrace { version, marks, ..Default::default() }];
        self.report.version = loaded_ms.map(|_| version).or(self.report.version);
        self
    }

    fn end(&mut self, rig: &mut Rig, how: Absence) {
        self.report.course.end = Some(how);
        let report = self.next(rig);
        rig.ask(CatalogRequest::Report(Report { changed: vec![], ended: report.changed.clone(), ..report }))
            .unwrap();
    }
}

fn rig() -> Rig {
    let mut rig = Rig::new();
    rig.epoch_ms = Some(1_000_000);
    rig.send(opening("a", 0, 1, 0));
    rig
}

fn pass(rig: &mut Rig, ms: u64) {
    rig.now += Duration::from_millis(ms);
}

/// The rank was blocked for 60 ms, and called 100 ms before the commit.
fn publish(rig: &mut Rig, version: u64) {
    let options = PublishOptions { step: Some(10 * version as i64), ..Default::default() };
    let mut request = closing(PublishId { sequence: version - 1, ..FIRST }, 0, [1, 2], options);
    if let CatalogRequest::Receipt(receipt) = &mut request {
        receipt.closing.as_mut().unwrap().times =
            RankTimes { prepare_ms: 10, wait_ms: 20, copy_ms: 30, store_ms: 40 };
    }
    rig.send(request);
    rig.confirm_all();
    rig.handle(Event::Tick);
    assert_eq!(rig.catalog.latest(MODEL), Some(version));
}

fn ask(rig: &mut Rig, query: TraceQuery) -> Result<Vec<ModelTrace>> {
    let CatalogResponse::Traces(traces) = rig.ask(CatalogRequest::Trace(query))? else { panic!("no traces") };
    Ok(traces)
}

fn of_model(rig: &mut Rig, model: &str, version: Option<u64>) -> Result<ModelTrace> {
    Ok(ask(rig, TraceQuery::Model { model: model.into(), version, replicas: 24, history: true })?.remove(0))
}

fn sync(rig: &mut Rig, version: u64) -> SyncTrace {
    of_model(rig, MODEL, Some(version)).unwrap().syncs.remove(0)
}

fn causes(sync: &SyncTrace) -> Vec<String> {
    sync.replicas.iter().map(|it| format!("{}: {}", it.label(), it.cause())).collect()
}

#[test]
fn a_sync_is_timed_until_95_percent_serve_and_the_slowest_has_a_cause() {
    let mut rig = rig();
    let mut readers = Vec::from_iter((1..=20).map(|id| Reader::open(&mut rig, id, |_| {})));
    pass(&mut rig, 500);
    publish(&mut rig, 1);
    for reader in &mut readers[..19] {
        assert_eq!(sync(&mut rig, 1).serving.most_ms, None);
        pass(&mut rig, 100);
        reader.update(&rig, 1, &[50, 10, 20]).tell(&mut rig);
    }
    pass(&mut rig, 1100);
    readers[19].update(&rig, 1, &[200, 2700]).tell(&mut rig);
    pass(&mut rig, 1000);
    let stuck = sync(&mut rig, 1);
    let serving = Serving {
        replicas: 20,
        serving: 19,
        died: 0,
        half_ms: Some(1000),
        most_ms: Some(1900),
        all_ms: None,
    };
    assert_eq!((stuck.serving, stuck.step), (serving, Some(10)));
    assert_eq!(stuck.trainer.as_ref().map(|it| (it.blocked_ms, it.lead_ms)), Some((60, 100)));
    assert_eq!(
        causes(&stuck)[..2],
        ["r20: it has been paused for 1.00 s", "r19: it asked only 1.82 s after the commit"]
    );

    readers[19].update(&rig, 1, &[200, 2700, 1000]).tell(&mut rig);
    let done = sync(&mut rig, 1);
    assert_eq!(
        done.explain_serving(),
        "20 of 20 replicas: half after 1.10 s, 95% after 2.00 s, all after 4.10 s, from publish"
    );
    assert_eq!(causes(&done)[0], "r20: it waited 2.70 s to be applied");
    let spans = [
        (Phase::Unasked, 0, 100),
        (Phase::Staging, 100, 300),
        (Phase::Waiting, 300, 3000),
        (Phase::Paused, 3000, 4000),
    ];
    assert_eq!(done.replicas[0].spans(), spans);
}

#[test]
fn a_report_that_was_slow_on_its_way_is_corrected_by_the_next_and_never_the_reverse() {
    let mut rig = rig();
    let mut reader = Reader::open(&mut rig, 1, |_| {});
    publish(&mut rig, 1);
    pass(&mut rig, 100);
    for (delay_ms, seems_ms) in [(700, 800), (0, 100), (900, 100)] {
        if reader.report.version.is_none() {
            reader.update(&rig, 1, &[50, 0, 50]);
        }
        let report = reader.next(&rig);
        pass(&mut rig, delay_ms);
        rig.ask(CatalogRequest::Report(report)).unwrap();
        assert_eq!(sync(&mut rig, 1).serving.all_ms, Some(seems_ms));
    }
}

#[test]
fn only_replicas_that_were_due_count_and_a_later_version_will_do() {
    let mut rig = rig();
    let [mut skips, mut closes, mut dies] = [1, 2, 3].map(|id| Reader::open(&mut rig, id, |_| {}));
    Reader::open(&mut rig, 4, |it| it.follower = Some(Aim::Pin));
    Reader::open(&mut rig, 5, |it| it.is_followed = true);
    let mut follower = Reader::open(&mut rig, 6, |it| it.follower = Some(Aim::Newest));
    publish(&mut rig, 1);
    pass(&mut rig, 100);
    let mut late = Reader::open(&mut rig, 7, |_| {});
    publish(&mut rig, 2);
    pass(&mut rig, 900);
    late.update(&rig, 1, &[30, 0, 10]).end(&mut rig, Absence::Closed);
    skips.update(&rig, 2, &[10, 0, 10]).tell(&mut rig);
    closes.end(&mut rig, Absence::Closed);
    dies.update(&rig, 1, &[300]).end(&mut rig, Absence::Died);
    follower.update(&rig, 1, &[100, 100, 100, 600]).report.course.updates[0].recomputed_tokens = 7;
    follower.tell(&mut rig);

    let first = sync(&mut rig, 1);
    let [half_ms, most_ms, all_ms] = [Some(1000); 3];
    assert_eq!(first.serving, Serving { replicas: 2, serving: 2, died: 1, half_ms, most_ms, all_ms });
    assert_eq!(
        causes(&first),
        [
            "r3: it waited 0.00 s to be applied; it ended without closing",
            "r1: it never asked for the version; it went on to version 2",
            "r6: it computed 7 tokens again for 0.60 s",
            "r7: it staged for 0.03 s",
        ]
    );
    let readers = of_model(&mut rig, MODEL, None).unwrap().readers.unwrap().readers;
    assert_eq!(Vec::from_iter(readers.into_iter().map(|it| it.name)), ["r5", "r1"]);
}

#[test]
fn a_group_is_one_replica_and_names_the_rank_that_held_it_up() {
    let mut rig = rig();
    let mut ranks = [0, 1, 2].map(|rank| {
        Reader::open(&mut rig, 1 + u64::from(rank), |it| {
            (it.name, it.rank, it.ranks) = ("tp".into(), rank, 3)
        })
    });
    publish(&mut rig, 1);
    pass(&mut rig, 1000);
    for (rank, phases) in ranks.iter_mut().zip([[100, 800, 100], [880, 20, 100], [100, 800, 100]]) {
        assert_eq!(sync(&mut rig, 1).serving.serving, 0);
        rank.update(&rig, 1, &phases).tell(&mut rig);
    }
    let done = sync(&mut rig, 1);
    assert_eq!(
        (done.serving.all_ms, causes(&done)),
        (Some(1000), vec!["tp (rank 1): it staged for 0.88 s".into()])
    );
}

#[test]
fn deaths_are_listed_and_neither_a_close_nor_a_return_is_one() {
    let mut rig = rig();
    let [mut closes, mut killed, mut cut_off, mut alone] =
        [1, 2, 3, 4].map(|id| Reader::open(&mut rig, id, |_| {}));
    let lifeline = rig.send(CatalogRequest::Lifeline(9));
    alone.lifeline = Some(9);
    alone.tell(&mut rig);
    closes.end(&mut rig, Absence::Closed);
    // Its node was paused, and has missed the close.
    closes.end(&mut rig, Absence::Died);
    rig.handle(Event::Hangup(lifeline));
    rig.pass(2, &[]);
    killed.end(&mut rig, Absence::Died);
    rig.pass(READER_FORGOTTEN_AFTER.as_secs(), &[]);
    let dead = |rig: &mut Rig| {
        let deaths = of_model(rig, MODEL, None).unwrap().deaths.into_iter();
        std::collections::BTreeSet::from_iter(deaths.map(|it| format!("{} {:?}", it.name, it.absence)))
    };
    assert_eq!(Vec::from_iter(dead(&mut rig)), ["r2 Died", "r3 Vanished", "r4 Died"]);
    cut_off.tell(&mut rig);
    // Short-lived readers push out only each other.
    (100..5000).for_each(|id| Reader::open(&mut rig, id, |_| {}).end(&mut rig, Absence::Closed));
    assert_eq!(Vec::from_iter(dead(&mut rig)), ["r2 Died", "r4 Died"]);
}

#[test]
fn a_new_leader_gives_durations_and_says_what_it_lacks() {
    let mut rig = rig();
    let mut reader = Reader::open(&mut rig, 1, |_| {});
    publish(&mut rig, 1);
    pass(&mut rig, 1000);
    reader.update(&rig, 1, &[300, 0, 100]).tell(&mut rig);
    rig.change_leader();
    // Its clock is an hour ahead.
    rig.epoch_ms = Some(4_600_000);
    reader.tell(&mut rig);
    let old = sync(&mut rig, 1);
    assert_eq!((old.gap, &old.trainer, old.serving), (Some(Gap::EarlierLeader), &None, Serving::default()));
    assert_eq!(
        old.replicas[0].spans(),
        [(Phase::Staging, 0, 300), (Phase::Waiting, 300, 300), (Phase::Paused, 300, 400)]
    );

    publish(&mut rig, 2);
    pass(&mut rig, 200);
    reader.update(&rig, 2, &[100, 0, 50]).tell(&mut rig);
    assert_eq!(sync(&mut rig, 2).serving.all_ms, Some(200));
}

#[test]
fn the_last_syncs_outlive_their_versions_and_others_are_refused() {
    let mut rig = rig();
    let mut reader = Reader::open(&mut rig, 1, |_| {});
    for version in 1..=30 {
        publish(&mut rig, version);
        pass(&mut rig, 10);
        reader.update(&rig, version, &[1, 1, 1]).tell(&mut rig);
    }
    assert!(!rig.catalog.models[MODEL].versions.contains_key(&7));
    let trace = of_model(&mut rig, MODEL, Some(7)).unwrap();
    assert_eq!((trace.syncs.len(), trace.syncs[0].serving.all_ms), (24, Some(10)));
    assert_refused(of_model(&mut rig, MODEL, Some(6)), ErrorKind::NotFound, "only the last 24 syncs");
    assert_refused(of_model(&mut rig, MODEL, Some(31)), ErrorKind::NotFound, "no version 31 yet");
    assert_refused(of_model(&mut rig, "other", None), ErrorKind::NotFound, "other");

    publish(&mut rig, 31);
    let summary = ask(&mut rig, TraceQuery::Summaries).unwrap().remove(0);
    assert_eq!(Vec::from_iter(summary.syncs.iter().map(|it| it.sync.version)), [31, 30]);
    rig.scope = Scope::of(["team/*"]).unwrap();
    assert_eq!(ask(&mut rig, TraceQuery::Summaries).unwrap(), []);
}

#[test]
fn a_report_with_too_much_is_refused() {
    let mut rig = rig();
    let mut reader = Reader::open(&mut rig, 1, |_| {});
    let many = Course { updates: vec![UpdateTrace::default(); 5], ..Default::default() };
    for course in [many, Course { trouble: Some("x".repeat(241)), ..Default::default() }] {
        reader.report.course = course;
        let report = reader.next(&rig);
        assert_refused(
            rig.ask(CatalogRequest::Report(report)),
            ErrorKind::InvalidArgument,
            "at most 4 updates",
        );
    }
    reader.report.course = Course { trouble: Some(Course::note(&"é".repeat(500))), ..Default::default() };
    reader.tell(&mut rig);
}

#[test]
fn a_revert_has_a_sync_of_its_own() {
    let mut rig = rig();
    let mut reader = Reader::open(&mut rig, 1, |_| {});
    for version in [1, 2] {
        publish(&mut rig, version);
        pass(&mut rig, 100);
        reader.update(&rig, version, &[10, 0, 10]).tell(&mut rig);
    }
    rig.send(crate::reverts::revert(1, 1));
    rig.confirm_all();
    pass(&mut rig, 700);
    let awaited = sync(&mut rig, 3);
    assert_eq!((awaited.sync.version, &awaited.trainer, awaited.serving.serving), (3, &None, 0));
    reader.update(&rig, 3, &[10, 0, 10]).tell(&mut rig);
    let syncs = of_model(&mut rig, MODEL, None).unwrap().syncs;
    let times = Vec::from_iter(syncs.iter().map(|it| (it.sync.version, it.serving.all_ms)));
    assert_eq!(times, [(3, Some(700)), (2, Some(100)), (1, Some(100))]);
}

#[test]
fn a_replica_that_still_recomputes_doesnt_serve() {
    let mut rig = rig();
    let mut follower = Reader::open(&mut rig, 1, |it| it.follower = Some(Aim::Newest));
    publish(&mut rig, 1);
    pass(&mut rig, 300);
    follower.update(&rig, 1, &[100, 100, 100]).report.course.updates[0].recomputed_tokens = 7;
    follower.tell(&mut rig);
    pass(&mut rig, 2000);
    let waiting = sync(&mut rig, 1);
    assert_eq!(waiting.serving.serving, 0);
    assert_eq!(causes(&waiting), ["r1: it has been computing 7 tokens again for 2.00 s"]);

    // Its requests were aborted, so that no token came.
    publish(&mut rig, 2);
    pass(&mut rig, 100);
    follower.update(&rig, 2, &[10, 0, 10]).tell(&mut rig);
    assert_eq!(sync(&mut rig, 1).serving.all_ms, Some(2400));
}
