//! The open readers, as their reporters last told of them.
//!
//! A reader whose reporter is silent may only be paused or cut off, so it stays. As with a hold, one of these ends it:
//!
//! | What the leader sees | What it shows |
//! |---|---|
//! | The lifeline of its process is closed, or that of its node, which it shares. | The process has ended. |
//! | Its node renews, and leaves its claim out. | The node has restarted, and the reader has closed or died. |
//! | An hour has passed, or an operator says so. | |

use std::collections::{BTreeMap, BTreeSet};

use reshard_base::{
    Error, Result,
    timing::{READER_FORGOTTEN_AFTER, READER_SILENT_AFTER},
};

use crate::{
    Time,
    leader::{Call, Step, holds::Holds},
    limits::MAX_READERS,
    message::{CatalogResponse, Census, ReaderReport, Report, Roll},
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
}

/// One reader or rank, as the leader judges it now.
pub(super) struct Member<'a> {
    pub report: &'a ReaderReport,
    pub is_silent: bool,
    /// The last of this leader's roll calls that it has answered.
    pub answered: u64,
}

/// What this leader has been told at first hand. It outlasts the readers and their reporters, which an earlier leader's
/// copy would otherwise bring back.
#[derive(Debug, Default)]
struct Firsthand {
    reporters: BTreeSet<u64>,
    /// The sequence of each reader's newest report, since the copy may have it under another reporter.
    readers: BTreeMap<u64, u64>,
}

impl Firsthand {
    fn note(&mut self, report: &Report) {
        self.reporters.insert(report.reporter);
        for reader in &report.changed {
            let newest = self.readers.entry(reader.id).or_default();
            *newest = reader.sequence.max(*newest);
        }
    }
}

#[derive(Debug)]
pub(super) struct Register {
    roll: Roll,
    /// Counts the changes of who is open, and of who speaks for whom.
    revision: u64,
    entries: BTreeMap<u64, Entry>,
    reporters: BTreeMap<u64, Reporter>,
    firsthand: Firsthand,
}

impl Register {
    pub fn new(term: u64) -> Self {
        let (entries, reporters, firsthand) = Default::default();
        Self { roll: Roll { term, number: 0 }, revision: 0, entries, reporters, firsthand }
    }

    /// Takes over what an earlier leader changed between two copies of its list. A reporter that this leader has heard
    /// knows better, and the others get the full time to be heard from.
    pub fn inherit(&mut self, older: &Census, newer: &Census, now: Time) {
        let key = |(reporter, report): &(u64, ReaderReport)| (*reporter, report.id, report.claim);
        let [had, has] = [older, newer].map(|census| BTreeSet::from_iter(census.readers.iter().map(key)));
        for (reporter, id, _) in had.difference(&has) {
            if !self.has_heard(*reporter) {
                self.close(*reporter, *id);
            }
        }
        for (reporter, report) in newer.readers.iter().filter(|reader| !had.contains(&key(reader))) {
            let is_outdated = self.firsthand.readers.get(&report.id) > Some(&report.sequence);
            if !self.has_heard(*reporter) && !is_outdated {
                self.reporters.entry(*reporter).or_insert(Reporter { heard: now, ..Reporter::default() });
                self.update(*reporter, report.clone());
            }
        }
    }

    fn has_heard(&self, reporter: u64) -> bool {
        self.firsthand.reporters.contains(&reporter)
    }

    /// Frees what only `inherit` needs, which must not be called afterwards.
    pub fn forget_firsthand(&mut self) {
        self.firsthand = Firsthand::default();
    }

    pub fn changes(&self) -> u64 {
        self.revision
    }

    pub fn census(&self) -> Vec<(u64, ReaderReport)> {
        let copy = |Entry { reporter, report }: &Entry| {
            (*reporter, ReaderReport { version: None, roll: Roll::default(), ..report.clone() })
        };
        self.entries.values().map(copy).collect()
    }

    pub fn report(&mut self, now: Time, holds: &Holds, report: Report) -> Result<CatalogResponse> {
        report.changed.iter().try_for_each(ReaderReport::check)?;
        let last = self.reporters.get(&report.reporter).and_then(|reporter| reporter.sequence);
        let has_all = report.follows.is_none_or(|term| term == self.roll.term && last.is_some());
        let lifeline = report.lifeline.filter(|name| holds.has_lifeline(*name));
        // A copy that the network has delayed may come after later reports.
        if has_all && last < Some(report.sequence) {
            let opened = report.changed.iter().filter(|it| !self.entries.contains_key(&it.id)).count();
            if self.entries.len() + opened > MAX_READERS + report.closed.len() {
                return Err(Error::full(format!("a cluster lists at most {MAX_READERS} open readers")));
            }
            let reporter = self.reporters.entry(report.reporter).or_default();
            (reporter.heard, reporter.sequence) = (now, Some(report.sequence));
            // A process's last report may come after the end of its lifeline, and must not hide that.
            if reporter.lifeline != report.lifeline {
                reporter.lifeline = lifeline;
            }
            self.firsthand.note(&report);
            self.take_in(report);
        }
        Ok(CatalogResponse::Reported { roll: self.roll, has_all, has_lifeline: lifeline.is_some() })
    }

    /// A reader belongs to whoever has brought its newest report, and only that reporter can close it.
    fn take_in(&mut self, Report { reporter, follows, changed, mut closed, .. }: Report) {
        if follows.is_none() {
            let open: BTreeSet<u64> = changed.iter().map(|report| report.id).collect();
            let own = self.entries.iter().filter(|(_, entry)| entry.reporter == reporter);
            closed = own.map(|(id, _)| *id).filter(|id| !open.contains(id)).collect();
        }
        closed.into_iter().for_each(|id| self.close(reporter, id));
        changed.into_iter().for_each(|report| self.update(reporter, report));
    }

    fn close(&mut self, reporter: u64, id: u64) {
        if self.entries.get(&id).is_some_and(|entry| entry.reporter == reporter) {
            self.entries.remove(&id);
            self.revision += 1;
        }
    }

    fn update(&mut self, reporter: u64, report: ReaderReport) {
        let known = self.entries.get(&report.id);
        if known.is_none_or(|known| known.report.sequence <= report.sequence) {
            let is_same = known.is_some_and(|it| (it.reporter, it.report.claim) == (reporter, report.claim));
            self.revision += u64::from(!is_same);
            self.entries.insert(report.id, Entry { reporter, report });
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
        for entry in self.entries.values().filter(|entry| models.contains(&entry.report.model)) {
            let reporter = self.reporters.get_mut(&entry.reporter).expect("readers go with their reporter");
            reporter.called = self.roll.number;
            if let Some(call) = reporter.listening.take() {
                step.reply(call, Ok(CatalogResponse::Roll(self.roll)));
            }
        }
    }

    /// Keeps the end of this lifeline from showing a death.
    pub fn forget_lifeline(&mut self, name: u64) {
        self.reporters.values_mut().for_each(|reporter| _ = reporter.lifeline.take_if(|it| *it == name));
    }

    /// Forgets the readers of silent reporters that are `chosen`, given since when they are silent. It tells whether there
    /// were any.
    pub fn forget_silent(&mut self, now: Time, chosen: impl Fn(&ReaderReport, Time) -> bool) -> bool {
        let before = self.entries.len();
        self.entries.retain(|_, entry| {
            let reporter = self.reporters.get_mut(&entry.reporter).expect("readers go with their reporter");
            let silent_since = reporter.heard + READER_SILENT_AFTER;
            let is_forgotten = now > silent_since && chosen(&entry.report, silent_since);
            // If it speaks again, it must list all its readers.
            reporter.sequence.take_if(|_| is_forgotten);
            !is_forgotten
        });
        self.revision += (before - self.entries.len()) as u64;
        self.entries.len() < before
    }

    /// Forgets the readers that are known to be gone, and the reporters that have died or been silent for too long. One
    /// whose lifeline is open is only paused, since the kernel's probes would break that of a host which is out of reach.
    pub fn expire(&mut self, step: &mut Step, holds: &Holds) {
        self.forget_silent(step.now, |reader, silent_since| {
            reader.claim.is_some_and(|claim| holds.is_given_up(claim, &reader.model, silent_since))
        });
        let (now, before) = (step.now, self.entries.len());
        let is_gone = |_: &u64, reporter: &mut Reporter| match reporter.lifeline {
            Some(name) => !holds.has_lifeline(name),
            None => now > reporter.heard + READER_FORGOTTEN_AFTER,
        };
        let gone: BTreeMap<_, _> = self.reporters.extract_if(.., is_gone).collect();
        for call in gone.values().filter_map(|reporter| reporter.listening) {
            step.reply(call, Ok(CatalogResponse::Roll(self.roll)));
        }
        if !gone.is_empty() {
            self.entries.retain(|_, entry| !gone.contains_key(&entry.reporter));
            self.revision += (before - self.entries.len()) as u64;
        }
    }

    pub fn members(&self, now: Time) -> impl Iterator<Item = Member<'_>> {
        self.entries.values().map(move |Entry { reporter, report }| Member {
            report,
            is_silent: report.is_silent || now > self.reporters[reporter].heard + READER_SILENT_AFTER,
            answered: if report.roll.term == self.roll.term { report.roll.number } else { 0 },
        })
    }
}
