//! A version or a pin that is known to be gone never comes back.

use std::collections::{BTreeMap, BTreeSet};

use reshard_client::Selector;

use super::{History, Judge, forced::Lapse};
use crate::{
    record::{Call, Entry},
    report::Rule,
};

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Name<'a> {
    Version(u64),
    /// The load uses each pin's name once.
    Pin(&'a str),
}

pub fn check(judge: &mut Judge, history: &History) {
    let gone = gone(history);
    for (entry, call) in &history.calls {
        let is_back = |name: &Name| {
            gone.get(name).is_some_and(|proof| {
                let is_undone = |lapse: &Lapse| lapse.overlaps(proof.from, proof.to) && lapse.to < entry.to;
                history.before(proof.to, history.asked(entry, call)) && !history.lapses.iter().any(is_undone)
            })
        };
        if let Some(name) = shown_by(call).into_iter().find(is_back) {
            let what = format!("{name:?} was gone at {:.3} s, and is back", judge.seconds(gone[&name].to));
            judge.blame(Rule::Kept, history.model, entry, what);
        }
    }
}

/// The call that first showed each to be gone. Versions commit in order, so one that a list passes over is deleted.
fn gone<'a>(history: &History<'a>) -> BTreeMap<Name<'a>, &'a Entry> {
    let (mut left, mut gone) = (BTreeSet::from_iter(history.versions.keys().copied()), BTreeMap::new());
    for (entry, call) in &history.calls {
        let names = match call {
            Call::Removed(version) => vec![Name::Version(*version)],
            Call::Unpinned(name) => vec![Name::Pin(name)],
            Call::Versions(Ok(listed)) => {
                let newest = listed.last().copied().unwrap_or(0);
                left.extract_if(..newest, |version| !listed.contains(version)).map(Name::Version).collect()
            }
            _ => Vec::new(),
        };
        names.into_iter().for_each(|name| _ = gone.entry(name).or_insert(*entry));
    }
    gone
}

/// What was there at some time during a call.
fn shown_by(call: &Call) -> Vec<Name<'_>> {
    match call {
        Call::Versions(Ok(listed)) => listed.iter().copied().map(Name::Version).collect(),
        Call::Resolve { selector: Selector::Pin(name), result: Ok(found) } => {
            vec![Name::Pin(name), Name::Version(found.version)]
        }
        Call::Resolve { result: Ok(found), .. } => vec![Name::Version(found.version)],
        Call::Pinned { version, .. } | Call::Removed(version) => vec![Name::Version(*version)],
        Call::Unpinned(name) => vec![Name::Pin(name)],
        _ => Vec::new(),
    }
}
