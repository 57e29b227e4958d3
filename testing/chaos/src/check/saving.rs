//! The window between a version's commit and its saving: what clients were told of it must agree, and must last.

use reshard_base::ErrorKind;
use reshard_client::{Selector, VersionState};

use super::{History, Judge};
use crate::{
    record::{Call, Entry, Found, Origin, Time},
    report::Rule,
};

/// The version that a call has acknowledged. A pin and a revert promise as much as the writer's wait.
pub fn acknowledged_by(call: &Call) -> Option<u64> {
    match call {
        Call::Saved { version, result: Ok(()) }
        | Call::Pinned { version, .. }
        | Call::Moved(version)
        | Call::Reverted { result: Ok(version), .. }
        | Call::Resolve {
            result: Ok(Found { version, origin: Some(Origin { state: VersionState::Saved, .. }) }),
            ..
        } => Some(*version),
        _ => None,
    }
}

impl History<'_> {
    /// When a client first heard that the version is saved.
    pub fn acknowledged(&self, number: u64) -> Option<Time> {
        self.acknowledgements.get(&number).map(|entry| entry.to)
    }

    /// Whether a forced majority may have forgotten this version's saving by that time, and its stores freed it.
    pub fn may_have_forgotten_saving(&self, number: u64, by: Time) -> bool {
        self.may_be_forgotten(self.versions.get(&number).map_or(Time::MIN, |it| it.began), by)
    }

    pub fn was_being_removed(&self, number: u64, by: Time) -> bool {
        let mut calls = self.calls.iter().filter(|(entry, _)| !self.before(by, entry.from));
        calls.any(|(_, call)| matches!(call, Call::Removing(version) if *version == number))
    }
}

pub fn check(judge: &mut Judge, history: &History) {
    for (entry, call) in &history.calls {
        if let Some((rule, flaw)) = flaw(history, entry, call) {
            judge.blame(rule, history.model, entry, flaw);
        }
    }
}

fn flaw(history: &History, entry: &Entry, call: &Call) -> Option<(Rule, String)> {
    match call {
        Call::Unsaved(version) | Call::Saved { version, .. }
            if history.may_have_forgotten_saving(*version, entry.to) =>
        {
            None
        }
        Call::Unsaved(version) => {
            let told =
                history.acknowledgements.get(version).filter(|it| history.before(it.to, entry.from))?;
            let who = told.who.escape_debug();
            Some((
                Rule::Commits,
                format!("version {version} is unsaved, but {who} was told that it is saved"),
            ))
        }
        Call::Saved { version, result: Err(error) } if error.kind == ErrorKind::Lost => {
            let message = &error.message;
            if history.acknowledged(*version).is_some() {
                return Some((
                    Rule::Commits,
                    format!("version {version} is both saved and lost: {message:?}"),
                ));
            }
            // Only one fault at a time destroys what is on the disks.
            (history.is_on_disk(Some(*version)) && !history.was_being_removed(*version, entry.to))
                .then(|| (Rule::Copies, format!("version {version} was lost before its saving: {message:?}")))
        }
        Call::Resolve {
            selector: Selector::Pin(name) | Selector::Changed(name, _),
            result: Ok(Found { version, origin: Some(Origin { state, .. }) }),
        } if *state != VersionState::Saved => {
            Some((Rule::Commits, format!("pin {name:?} names version {version}, which is {state:?}")))
        }
        _ => None,
    }
}
