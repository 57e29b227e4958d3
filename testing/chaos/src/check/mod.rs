//! Judging a record. Nothing here talks to a cluster.

mod commits;
mod contents;
mod deleted;
mod errors;
mod forced;
mod history;
mod kept;
mod moves;
mod order;
mod reached;
mod reverts;
mod saving;
mod survey;
#[cfg(test)]
mod tests;

use history::History;
use kept::Keeping;

use crate::{
    models::Model,
    record::{Entry, Event, SECOND, Time},
    report::{Report, Rule, Violation},
};

/// Collects the verdict.
struct Judge {
    report: Report,
    start: Time,
}

impl Judge {
    fn seconds(&self, time: Time) -> f64 {
        time.saturating_sub(self.start) as f64 / SECOND as f64
    }

    fn violation(&mut self, rule: Rule, at: Time, what: String) {
        self.report.add(Violation { rule, at_s: self.seconds(at), what });
    }

    /// A violation in one client's call.
    fn blame(&mut self, rule: Rule, model: Model, entry: &Entry, what: impl std::fmt::Display) {
        self.violation(rule, entry.to, format!("{}: {}: {what}", model.name(), entry.who.escape_debug()));
    }
}

/// `entries` are in the order of their ends. `skew` is the most that two machines' clocks differed.
pub fn judge(entries: &[Entry], skew: Time) -> Report {
    let start = entries.iter().map(|entry| entry.from).min().unwrap_or(0);
    let mut judge = Judge { report: Report::default(), start };
    judge.report.seconds = judge.seconds(entries.last().map_or(start, |entry| entry.to));
    for entry in entries {
        match &entry.event {
            Event::Fault { kind, on_leader, .. } => {
                *judge.report.faults.entry(*kind).or_default() += 1;
                judge.report.leader_fault_count += u64::from(*on_leader);
            }
            Event::Crash(what) => judge.violation(Rule::Crash, entry.to, what.clone()),
            Event::Stall(what) => judge.violation(Rule::Progress, entry.from, what.clone()),
            Event::Leak(what) => judge.violation(Rule::Freed, entry.from, what.clone()),
            Event::Loss(what) => judge.violation(Rule::Copies, entry.from, what.clone()),
            Event::Misadvice(what) => judge.violation(Rule::Errors, entry.from, what.clone()),
            Event::Call(..)
            | Event::Harm
            | Event::ThreeCopies(_)
            | Event::Compacting
            | Event::Relaying
            | Event::Transferring
            | Event::InWindow(_)
            | Event::Repaired
            | Event::Forced
            | Event::Releasing
            | Event::Listing { .. } => {}
        }
    }
    judge.report.fault_count = judge.report.faults.values().sum();
    judge.report.reached = reached::count(entries);
    let surveys = survey::surveys(entries);
    for model in Model::ALL {
        let mut history = History::new(model, entries, skew);
        commits::check(&mut judge, &mut history);
        saving::check(&mut judge, &history);
        errors::check(&mut judge, &history);
        order::check(&mut judge, &history);
        moves::check(&mut judge, &history);
        let keeping = Keeping::new(&history);
        kept::check(&mut judge, &keeping);
        deleted::check(&mut judge, &history);
        contents::check_reads(&mut judge, &history);
        let has_three =
            entries.iter().any(|entry| matches!(entry.event, Event::ThreeCopies(of) if of == model));
        contents::check_copies(&mut judge, &keeping, &surveys, 2 + usize::from(has_three));
    }
    judge.report.unreached = judge.report.reached.missed();
    if judge.report.checked.reads == 0 {
        judge.violation(Rule::Progress, start, "the record has no read, so it shows nothing".into());
    }
    judge.report.violations.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    judge.report
}
