//! Telling the leader what readers hold: a node's for its whole host, or a client's own while it has no node.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use reshard_base::{
    Result,
    timing::{READER_FORGOTTEN_AFTER, READER_REPORTS_EVERY},
};
use reshard_net::Connection;
use reshard_wire::message::{CatalogRequest, CatalogResponse, ReaderReport, Repeat, Repeated, Report, Roll};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};

use crate::{Session, expect};

/// The least time between two reports, in which the changes of a host's readers gather.
const GATHER_FOR: Duration = Duration::from_millis(20);
/// The most readers whose last reports wait for the leader. Any more end without one.
const MAX_ENDED: usize = 1024;

/// A report, and when it was made.
type Dated = (ReaderReport, Instant);

fn aged((report, made): &Dated) -> ReaderReport {
    let mut report = report.clone();
    report.course.age_by(made.elapsed());
    report
}

/// What has come back from the leader.
#[derive(Clone, Copy, Default)]
pub struct Heard {
    /// Its last roll call.
    pub roll: Roll,
    /// It has had all edits up to this one.
    pub edit: u64,
}

#[derive(Default)]
struct Readers {
    open: BTreeMap<u64, Dated>,
    /// The last reports of those that have ended since the last report was made.
    ended: Vec<Dated>,
    /// The ids of those that have opened, changed or closed since the last report was made.
    changed: BTreeSet<u64>,
    edits: u64,
    is_reporting: bool,
}

/// The readers that one session reports.
#[derive(Default)]
pub(super) struct Reporter {
    readers: Mutex<Readers>,
    news: Notify,
    heard: watch::Sender<Heard>,
}

impl Reporter {
    fn hear(&self, roll: Roll) -> bool {
        self.heard.send_if_modified(|heard| {
            let is_new = roll.term != heard.roll.term || roll.number > heard.roll.number;
            heard.roll = if is_new { roll } else { heard.roll };
            is_new
        })
    }
}

impl Session {
    /// Has the leader told of a reader, and returns the number of this edit.
    pub fn report_reader(self: &Arc<Self>, report: ReaderReport) -> u64 {
        let mut readers = self.reporter.readers.lock();
        readers.changed.insert(report.id);
        readers.open.insert(report.id, (report, Instant::now()));
        readers.edits += 1;
        self.reporter.news.notify_one();
        if !std::mem::replace(&mut readers.is_reporting, true) {
            self.environment.spawn(report_while_needed(self.clone()));
        }
        readers.edits
    }

    /// Stops reporting a reader. The leader forgets it, unless someone else has since reported it.
    pub fn withdraw_reader(&self, id: u64) {
        let mut readers = self.reporter.readers.lock();
        readers.open.remove(&id);
        readers.changed.insert(id);
        readers.edits += 1;
        self.reporter.news.notify_one();
    }

    /// Withdraws a reader that has ended, with a last report that says how.
    pub fn end_reader(&self, last: ReaderReport) {
        let (id, mut readers) = (last.id, self.reporter.readers.lock());
        if readers.ended.len() < MAX_ENDED {
            readers.ended.push((last, Instant::now()));
        }
        drop(readers);
        self.withdraw_reader(id);
    }

    /// Waits until the leader knows of all readers that have opened, changed or closed so far.
    pub async fn readers_reported(&self) {
        let edits = self.reporter.readers.lock().edits;
        _ = self.heard().wait_for(|heard| heard.edit >= edits).await;
    }

    /// Follows the leader's roll calls and receipts.
    pub fn heard(&self) -> watch::Receiver<Heard> {
        self.reporter.heard.subscribe()
    }
}

/// Ends once the last reader has closed and the leader knows it, or would have forgotten that reader anyway.
async fn report_while_needed(session: Arc<Session>) {
    let id = session.environment.random_u64();
    let mut reports = Reports { session: &session, id, sequence: 0, follows: None, lifeline: None };
    tokio::select! {
        biased;
        () = Box::pin(reports.run()) => {}
        () = Box::pin(listen(&session, id)) => {}
    }
}

/// Waits for roll calls, for ever.
async fn listen(session: &Session, reporter: u64) {
    let mut news = session.heard();
    _ = news.changed().await;
    loop {
        let heard = news.borrow().roll;
        let request = CatalogRequest::AwaitRoll { reporter, heard };
        let response = tokio::select! {
            biased;
            response = session.call(&request) => response,
            // A report has found another leader, and this call may be waiting for one that is paused.
            _ = news.wait_for(|now| now.roll.term != heard.term) => continue,
        };
        match response {
            Ok(CatalogResponse::Roll(roll)) if roll != heard => {
                if session.reporter.hear(roll) && roll.term != heard.term {
                    session.reporter.news.notify_one();
                }
            }
            _ => sleep(READER_REPORTS_EVERY).await,
        }
    }
}

/// One run of reports under one id.
struct Reports<'a> {
    session: &'a Session,
    id: u64,
    sequence: u64,
    follows: Option<u64>,
    lifeline: Option<(u64, Connection)>,
}

impl Reports<'_> {
    async fn run(&mut self) {
        let reporter = &self.session.reporter;
        loop {
            let outcome = timeout(READER_FORGOTTEN_AFTER, self.deliver()).await;
            if !matches!(outcome, Ok(Ok(()))) {
                self.follows = None;
            }
            {
                let mut readers = reporter.readers.lock();
                if readers.open.is_empty() && (readers.changed.is_empty() || self.follows.is_none()) {
                    readers.is_reporting = false;
                    return;
                }
            }
            if let Ok(Err(error)) = outcome {
                tracing::warn!("the catalog doesn't list this process's readers: {error}");
                sleep(READER_REPORTS_EVERY).await;
            }
            sleep(GATHER_FOR).await;
            tokio::select! {
                biased;
                () = reporter.news.notified() => {}
                () = self.repeat_while_heard() => {}
            }
        }
    }

    /// Returns when a report is due that no heartbeat has made.
    async fn repeat_while_heard(&self) {
        let (session, repeat) = (self.session, Repeat::Report { reporter: self.id, sequence: self.sequence });
        loop {
            sleep(READER_REPORTS_EVERY - session.repeat_delay()).await;
            let Some(_) = self.follows else { return };
            let Some(Repeated::Report { roll }) = session.repeat(repeat).await else { return };
            session.reporter.hear(roll);
        }
    }

    /// Brings the leader up to date.
    async fn deliver(&mut self) -> Result<()> {
        let (session, mut has_tried_lifeline) = (self.session, false);
        // A process that died between its first report and its lifeline would stay listed.
        if self.sequence == 0 && session.own.is_none() {
            self.replace_lifeline().await;
        }
        loop {
            let (report, edit) = self.next_report();
            let response = session.call(&CatalogRequest::Report(report)).await?;
            let (roll, has_all, has_lifeline) = expect!(response,
                CatalogResponse::Reported { roll, has_all, has_lifeline } => (roll, has_all, has_lifeline))?;
            self.follows = has_all.then_some(roll.term);
            if !has_all {
                continue;
            }
            // The lifeline is in place before a reader's `open` returns, so that even an early death is noticed.
            if !has_lifeline
                && session.own.is_none()
                && !std::mem::replace(&mut has_tried_lifeline, true)
                && self.replace_lifeline().await
            {
                continue;
            }
            session.reporter.hear(roll);
            session.reporter.heard.send_if_modified(|heard| std::mem::replace(&mut heard.edit, edit) != edit);
            return Ok(());
        }
    }

    /// Tells whether a new one could be opened.
    async fn replace_lifeline(&mut self) -> bool {
        let Some(lifeline) = self.session.open_lifeline().await else { return false };
        self.lifeline = Some(lifeline);
        true
    }

    fn next_report(&mut self) -> (Report, u64) {
        let mut readers = self.session.reporter.readers.lock();
        let mut ids = std::mem::take(&mut readers.changed);
        if self.follows.is_none() {
            ids = readers.open.keys().copied().collect();
        }
        self.sequence += 1;
        let report = Report {
            reporter: self.id,
            sequence: self.sequence,
            follows: self.follows,
            changed: ids.iter().filter_map(|id| readers.open.get(id).map(aged)).collect(),
            closed: ids.into_iter().filter(|id| !readers.open.contains_key(id)).collect(),
            ended: std::mem::take(&mut readers.ended).iter().map(aged).collect(),
            lifeline: self.lifeline.as_ref().map(|(name, _)| *name),
        };
        (report, readers.edits)
    }
}
