//! The open readers, as their reporters last told of them.
//!
//! The list is a hint, which each leader gathers anew. A reader leaves it when it closes, when the lifeline of its process
//! does, or after [`READER_FORGOTTEN_AFTER`] of silence. One that lives comes back with its next report.

use std::collections::{BTreeMap, BTreeSet};

use reshard_base::{
    Error, Result,
    timing::{READER_FORGOTTEN_AFTER, READER_SILENT_AFTER},
};

use super::{
    history::{Ended, History},
    replicas::Line,
};
use crate::{Call, Step, holds::Holds};
use reshard_base::{metered::Metered, multimap::MultiMap};
use reshard_wire::{
    Absence, Time,
    limits::MAX_READERS,
    message::{CatalogResponse, ReaderReport, Report, Roll},
};

#[derive(Debug, Default)]
struct Reporter {
    heard: Time,
    /// That of its last report to this leader.
    sequence: Option<u64>,
    lifeline: Option<u64>,
    /// The last roll call that concerned it.
    called: u64,
    listening: Option<Call>,
}

#[derive(Debug)]
struct Entry {
    reporter: u64,
    report: ReaderReport,
    /// When its node's last report of it came. That says nothing of the reader once the node calls it silent.
    reported: Time,
    /// It is apart from the entries, which are scanned four times a second.
    history: Box<History>,
}

impl Entry {
    /// Whether its node runs on, and hasn't heard from it for too long.
    fn is_forgotten(&self, now: Time) -> bool {
        self.report.is_silent && now + READER_SILENT_AFTER > self.reported + READER_FORGOTTEN_AFTER
    }
}

/// One reader or rank, as the leader judges it now.
pub(super) struct Member<'a> {
    pub report: &'a ReaderReport,
    pub is_silent: bool,
    /// The last of this leader's roll calls that it has answered.
    pub answered: u64,
}

#[derive(Debug)]
pub(super) struct Register {
    roll: Roll,
    entries: Metered<u64, Entry>,
    reporters: Metered<u64, Reporter>,
    /// The entries of each reporter, and the reporters of each lifeline.
    by_reporter: MultiMap<u64, u64>,
    by_lifeline: MultiMap<u64, u64>,
    ended: Ended,
}

impl Register {
    pub fn new(term: u64) -> Self {
        let (entries, reporters, by_reporter, by_lifeline, ended) = Default::default();
        Self { roll: Roll { term, number: 0 }, entries, reporters, by_reporter, by_lifeline, ended }
    }

    pub fn report(&mut self, step: &Step, holds: &Holds, mut report: Report) -> Result<CatalogResponse> {
        report.changed.iter().chain(&report.ended).try_for_each(ReaderReport::check)?;
        let last = self.reporters.get(&report.reporter).and_then(|reporter| reporter.sequence);
        let has_all = report.follows.is_none_or(|term| term == self.roll.term && last.is_some());
        let lifeline = report.lifeline.filter(|name| holds.has_lifeline(*name));
        // They aren't sent again, even if the rest must be.
        std::mem::take(&mut report.ended).into_iter().for_each(|last| self.note_end(step, last));
        // A copy that the network has delayed may come after later reports.
        if has_all && last < Some(report.sequence) {
            let opened = report.changed.iter().filter(|it| !self.entries.contains_key(&it.id)).count();
            if self.entries.len() + opened > MAX_READERS + report.closed.len() {
                return Err(Error::full(format!("a cluster lists at most {MAX_READERS} open readers")));
            }
            let reporter = self.reporters.entry(report.reporter).or_default();
            (reporter.heard, reporter.sequence) = (step.now, Some(report.sequence));
            // A process's last report may come after the end of its lifeline, and must not hide that.
            if reporter.lifeline != report.lifeline {
                reporter.lifeline.iter().for_each(|name| self.by_lifeline.remove(name, &report.reporter));
                lifeline.into_iter().for_each(|name| self.by_lifeline.insert(name, report.reporter));
                reporter.lifeline = lifeline;
            }
            self.take_in(step, report);
        }
        Ok(CatalogResponse::Reported { roll: self.roll, has_all, has_lifeline: lifeline.is_some() })
    }

    /// Hears a reporter whose last report stands, if this leader has that one. It gives the last roll call.
    pub fn repeat(&mut self, now: Time, reporter: u64, sequence: u64) -> Option<Roll> {
        self.reporters.get_mut(&reporter).filter(|it| it.sequence == Some(sequence))?.heard = now;
        Some(self.roll)
    }

    /// A reader belongs to whoever has brought its newest report, and only that reporter can close it.
    fn take_in(&mut self, step: &Step, Report { reporter, follows, changed, mut closed, .. }: Report) {
        if follows.is_none() {
            let open: BTreeSet<u64> = changed.iter().map(|report| report.id).collect();
            closed = self.by_reporter.get(&reporter).copied().filter(|id| !open.contains(id)).collect();
        }
        closed.into_iter().for_each(|id| self.close(step, reporter, id));
        changed.into_iter().for_each(|report| self.update(step, reporter, report));
    }

    fn close(&mut self, step: &Step, reporter: u64, id: u64) {
        if let Some((_, entry)) = self.entries.extract_if(id..=id, |_, it| it.reporter == reporter).next() {
            self.by_reporter.remove(&reporter, &id);
            self.ended.insert(entry.report, *entry.history, step.unix_ms);
        }
    }

    /// Takes a reader's last report into its history. It closes no entry.
    fn note_end(&mut self, step: &Step, mut last: ReaderReport) {
        let (how, open) = (last.course.end.unwrap_or(Absence::Closed), self.entries.len());
        match self.entries.get_mut(&last.id) {
            // Its node has lost a reader that has since reported by itself.
            Some(entry) if entry.report.sequence > last.sequence => {}
            Some(entry) => {
                entry.history.absorb(step.unix_ms, &mut last, open);
                entry.history.note_end(how, step.unix_ms);
            }
            None => self.ended.note(step.unix_ms, last, how),
        }
    }

    fn update(&mut self, step: &Step, reporter: u64, mut report: ReaderReport) {
        if self.entries.get(&report.id).is_none_or(|known| known.report.sequence <= report.sequence) {
            let id = report.id;
            let old = self.entries.remove(&id).inspect(|old| self.by_reporter.remove(&old.reporter, &id));
            let mut history = old.map_or_else(|| Box::new(self.ended.take(id)), |old| old.history);
            history.end.take_if(|(how, _)| *how != Absence::Closed);
            history.absorb(step.unix_ms, &mut report, self.entries.len());
            self.entries.insert(id, Entry { reporter, report, reported: step.now, history });
            self.by_reporter.insert(reporter, id);
        }
    }

    /// Keeps the call until a roll call after `heard` concerns the reporter.
    pub fn listen(&mut self, step: &mut Step, call: Call, reporter: u64, heard: Roll) {
        let answered = match self.reporters.get_mut(&reporter) {
            Some(reporter) if heard.term == self.roll.term && heard.number >= reporter.called => {
                reporter.listening.replace(call)
            }
            _ => Some(call),
        };
        answered.into_iter().for_each(|call| step.reply(call, Ok(CatalogResponse::Roll(self.roll))));
    }

    /// The number that the next roll call will have.
    pub fn next_roll(&self) -> u64 {
        self.roll.number + 1
    }

    /// Has the readers of these models report again.
    pub fn call_roll(&mut self, step: &mut Step, models: &BTreeSet<String>) {
        self.roll.number += 1;
        for entry in self
            .entries
            .values()
            .filter(|it| it.report.follower.is_none() && models.contains(&it.report.model))
        {
            let reporter = self.reporters.get_mut(&entry.reporter).expect("readers go with their reporter");
            reporter.called = self.roll.number;
            if let Some(call) = reporter.listening.take() {
                step.reply(call, Ok(CatalogResponse::Roll(self.roll)));
            }
        }
    }

    /// Keeps the end of this lifeline from showing a death.
    pub fn forget_lifeline(&mut self, name: u64) {
        for reporter in self.by_lifeline.take(&name) {
            self.reporters.entry(reporter).and_modify(|reporter| reporter.lifeline = None);
        }
    }

    /// Forgets the readers and the reporters that have died, or been silent for too long.
    pub fn expire(&mut self, step: &mut Step, holds: &Holds) {
        let now = step.now;
        let is_gone = |_: &u64, reporter: &mut Reporter| {
            reporter.lifeline.is_some_and(|name| !holds.has_lifeline(name))
                || now > reporter.heard + READER_FORGOTTEN_AFTER
        };
        let gone: BTreeMap<_, _> = self.reporters.scan_mut().extract_if(.., is_gone).collect();
        for call in gone.values().filter_map(|reporter| reporter.listening) {
            step.reply(call, Ok(CatalogResponse::Roll(self.roll)));
        }
        for (id, reporter) in &gone {
            reporter.lifeline.iter().for_each(|name| self.by_lifeline.remove(name, id));
        }
        let goes = |_: &u64, entry: &mut Entry| gone.contains_key(&entry.reporter) || entry.is_forgotten(now);
        for (id, Entry { reporter, report, mut history, .. }) in self.entries.scan_mut().extract_if(.., goes)
        {
            self.by_reporter.remove(&reporter, &id);
            match gone.get(&reporter).filter(|it| now <= it.heard + READER_FORGOTTEN_AFTER) {
                Some(_) => history.note_end(Absence::Died, step.unix_ms),
                None => {
                    let silent_since = step.unix_ms.saturating_sub(READER_FORGOTTEN_AFTER.as_millis() as u64);
                    history.note_end(Absence::Vanished, silent_since)
                }
            }
            self.ended.insert(report, *history, step.unix_ms);
        }
    }

    fn is_silent(&self, now: Time, entry: &Entry) -> bool {
        entry.report.is_silent || now > self.reporters[&entry.reporter].heard + READER_SILENT_AFTER
    }

    pub fn members(&self, now: Time) -> impl Iterator<Item = Member<'_>> {
        let readers = self.entries.values().filter(|entry| entry.report.follower.is_none());
        readers.map(move |entry @ Entry { report, .. }| Member {
            report,
            is_silent: self.is_silent(now, entry),
            answered: if report.roll.term == self.roll.term { report.roll.number } else { 0 },
        })
    }

    /// All readers and followers that are open or remembered.
    pub fn lines(&self, now: Time) -> impl Iterator<Item = Line<'_>> {
        let open = self.entries.values().map(move |entry @ Entry { report, history, .. }| Line {
            report,
            history,
            absence: self.is_silent(now, entry).then_some((Absence::Silent, u64::MAX)),
        });
        open.chain(self.ended.readers().map(|(report, history)| Line {
            report,
            history,
            absence: history.end,
        }))
    }
}
