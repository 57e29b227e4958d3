//! Linearizability of commits and of every answer that names the latest version.
//!
//! Version numbers are unique and only grow, so there is just one order that the calls can have had: by number,
//! with each commit before its readers. A history is linearizable exactly when no call ended before one that
//! precedes it in that order began. That needs no search, so the verdict is never "unknown".
//!
//! A reader's calls with the same `after` are one watch, which begins with the first of them. Its answer must still be no
//! lower than any that its own client has had.

use std::collections::{BTreeMap, HashMap};

use reshard_client::Selector;

use super::{History, Judge};
use crate::{
    record::{Call, Entry, Time},
    report::Rule,
};

/// A call's place in the one possible order. Version 0 is "none yet".
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub version: u64,
    pub is_read: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Operation {
    pub place: Place,
    pub from: Time,
    pub to: Time,
}

/// The pairs (earlier, later) whose times contradict their places: one for each such later operation.
pub fn inversions(operations: &[Operation], skew: Time) -> Vec<(usize, usize)> {
    let mut by_place = Vec::from_iter(0..operations.len());
    by_place.sort_by_key(|at| std::cmp::Reverse(operations[*at].place));
    // Of the operations with a higher place, the one that ended first.
    let (mut first_ended, mut pairs) = (None::<usize>, Vec::new());
    for equals in by_place.chunk_by(|a, b| operations[*a].place == operations[*b].place) {
        if let Some(earlier) = first_ended {
            let began_later =
                |at: &&usize| operations[earlier].to.saturating_add(skew) < operations[**at].from;
            pairs.extend(equals.iter().filter(began_later).map(|later| (earlier, *later)));
        }
        first_ended = equals.iter().copied().chain(first_ended).min_by_key(|at| operations[*at].to);
    }
    pairs
}

/// The version that a call gave as the latest.
pub fn latest_in(call: &Call) -> Option<u64> {
    match call {
        Call::Latest(Ok(version)) => Some(version.unwrap_or(0)),
        Call::Versions(Ok(versions)) => Some(versions.last().copied().unwrap_or(0)),
        Call::Resolve { selector: Selector::Latest | Selector::After(_), result: Ok(found) } => {
            Some(found.version)
        }
        _ => None,
    }
}

pub fn check(judge: &mut Judge, history: &History) {
    // A commit has happened by the time anyone knows its number, whether or not its writers lived to hear.
    let commits = history.versions.iter().map(|(&version, it)| {
        let place = Place { version, is_read: false };
        (Operation { place, from: it.began, to: it.first_seen.to }, it.first_seen)
    });
    let reads = history.calls.iter().filter_map(|&(entry, call)| {
        let place = Place { version: latest_in(call)?, is_read: true };
        Some((Operation { place, from: history.asked(entry, call), to: entry.to }, entry))
    });
    let (operations, entries): (Vec<_>, Vec<&Entry>) = commits.chain(reads).unzip();
    judge.report.checked.ordered_calls += operations.len() as u64;
    for (later, earlier) in inversions_in_each_era(history, &operations) {
        let Operation { place: Place { version, is_read }, from, .. } = operations[later];
        let what = format!(
            "{} began at {:.3} s and gave version {version}, but {} had seen version {} at {:.3} s",
            if is_read { "a call for the latest" } else { "a publish" },
            judge.seconds(from),
            entries[earlier].who.escape_debug(),
            operations[earlier].place.version,
            judge.seconds(operations[earlier].to),
        );
        judge.blame(Rule::Order, history.model, entries[later], what);
    }
    check_each_client(judge, history);
}

/// For each operation that is out of order, one that had ended before it with a higher place.
///
/// A forced majority ends an era. A version that it may have lost binds only the calls of its own era.
fn inversions_in_each_era(history: &History, operations: &[Operation]) -> BTreeMap<usize, usize> {
    let mut found = BTreeMap::new();
    for era_ends in history.lapses.iter().map(|lapse| lapse.to).chain([Time::MAX]) {
        let in_era = |operation: &Operation| {
            let may_be_lost =
                history.lapse_of(operation.place.version).is_some_and(|lapse| lapse.to < era_ends);
            // An answer that never ends can still come too late, but can't make another seem so.
            Operation { to: if may_be_lost { Time::MAX } else { operation.to }, ..*operation }
        };
        let pairs = inversions(&Vec::from_iter(operations.iter().map(in_era)), history.skew);
        let ended_in_era = pairs.into_iter().filter(|(_, later)| operations[*later].to <= era_ends);
        found.extend(ended_in_era.map(|(earlier, later)| (later, earlier)));
    }
    found
}

/// One client's calls follow each other, and each list is in order, whatever the clocks say, and even
/// after a forced majority.
fn check_each_client(judge: &mut Judge, history: &History) {
    let mut highest = HashMap::<&str, u64>::new();
    for (entry, call) in &history.calls {
        if let Call::Versions(Ok(listed)) = call
            && !listed.is_sorted_by(|a, b| a < b)
        {
            judge.blame(Rule::Order, history.model, entry, format_args!("{listed:?} is out of order"));
        }
        let Some(version) = latest_in(call) else { continue };
        let seen = highest.entry(&entry.who).or_default();
        // A list says what exists, so it rightly lacks a version that a forced majority has lost.
        let lacks_lost = matches!(call, Call::Versions(_))
            && history.lapse_of(*seen).is_some_and(|lapse| lapse.to < entry.to);
        if version < *seen && !lacks_lost {
            judge.blame(
                Rule::Order,
                history.model,
                entry,
                format_args!("its latest fell from {seen} to {version}"),
            );
        }
        *seen = version.max(*seen);
    }
}
