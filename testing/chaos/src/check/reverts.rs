//! A revert is one more version, with exactly the contents of the version that its caller named.

use reshard_base::ErrorKind;

use super::History;
use crate::{
    models::Edition,
    record::{Call, Entry, SECOND, Time},
};

/// How long after its caller's last sign of life a revert may still commit. No fault holds a message up for so long.
const STRAGGLES_FOR: Time = 120 * SECOND;

/// One call of `revert`.
pub struct Revert {
    pub to: u64,
    pub began: Time,
    /// When its caller was last heard of.
    ended: Time,
    /// The number that it got, or `Some(None)` if it was refused.
    answer: Option<Option<u64>>,
}

/// Adds what a call says of a revert.
pub fn note(reverts: &mut Vec<Revert>, entry: &Entry, call: &Call) {
    match call {
        Call::Reverting(to) => {
            reverts.push(Revert { to: *to, began: entry.from, ended: entry.to, answer: None })
        }
        Call::Reverted { result, .. } => {
            let Some(revert) = reverts.iter_mut().rfind(|revert| revert.began == entry.from) else { return };
            revert.ended = entry.to;
            revert.answer = match result {
                Ok(number) => Some(Some(*number)),
                Err(error) => (error.kind == ErrorKind::NotFound).then_some(None),
            };
        }
        _ => {}
    }
}

impl History<'_> {
    /// The reverts that may have got a number which their callers never heard. A forced majority may give one a second.
    pub fn open_reverts(&self) -> impl Iterator<Item = &Revert> {
        self.reverts.iter().filter(|it| it.answer.is_none() || self.may_be_forgotten(it.began, it.ended))
    }

    /// The reverts that can be version `number`, if that committed between these times.
    fn reverts_as(&self, number: u64, from: Time, to: Time) -> Vec<&Revert> {
        let is_in_time = |it: &&Revert| !self.before(to, it.began) && from < it.ended + STRAGGLES_FOR;
        let told = Vec::from_iter(self.reverts.iter().filter(|it| it.answer == Some(Some(number))));
        let possible = if told.is_empty() { self.open_reverts().collect() } else { told };
        possible.into_iter().filter(is_in_time).filter(|it| it.to < number).collect()
    }

    /// The contents that reverts can have given a version, each with the time of that call. The versions before it
    /// must have been worked out.
    pub fn reverted_contents(&self, number: u64) -> impl Iterator<Item = (Edition, Time)> {
        let reverts = self.reverts_as(number, Time::MIN, self.versions[&number].first_seen.to);
        reverts.into_iter().flat_map(|revert| {
            let editions = self.versions.get(&revert.to).into_iter().flat_map(|original| &original.editions);
            editions.map(|edition| (*edition, revert.began))
        })
    }

    /// Whether reverts can account for every number between these two, which were committed between these times.
    pub fn are_reverts_between(&self, numbers: (u64, u64), (from, to): (Time, Time)) -> bool {
        let may_be_one = |number| match self.versions.get(&number) {
            Some(version) if !version.claims.is_empty() => version.is_revert,
            _ => !self.reverts_as(number, from, to).is_empty(),
        };
        let between = numbers.0 + 1..numbers.1;
        numbers.0 < numbers.1
            && between.end - between.start <= self.reverts.len() as u64
            && between.into_iter().all(may_be_one)
    }
}
