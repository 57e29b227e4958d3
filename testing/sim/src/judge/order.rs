//! Promise 3. The check is across all clients: an answer is never older than one given before it was asked.

use std::collections::BTreeMap;

use super::Question;
use crate::world::{note, world};

#[derive(Default)]
pub(super) struct Record {
    newest_committed: BTreeMap<String, u64>,
    newest_seen: BTreeMap<String, u64>,
}

/// The highest number that any client has been told.
pub fn newest_seen(model: &str) -> u64 {
    world().judge.order.borrow().newest_seen.get(model).map_or(0, |number| *number)
}

pub(super) fn committed(model: &str, number: u64) {
    let before = world().judge.order.borrow_mut().newest_committed.insert(model.into(), number);
    require!(Order, before < Some(number), "version {number} of {model:?} was committed after {before:?}");
}

pub(super) fn seen(model: &str, number: u64) {
    let exists = number == 0 || super::committed(model, number).is_some();
    require!(Order, exists, "a client saw version {number} of {model:?}, which isn't committed");
    let newest = newest_seen(model).max(number);
    world().judge.order.borrow_mut().newest_seen.insert(model.into(), newest);
}

pub(super) fn latest(&Question { model, floor, .. }: &Question, number: u64) {
    note("latest", (model, number));
    require!(Order, number >= floor, "the latest of {model:?} fell from {floor} to {number}");
    seen(model, number);
}

/// The newest version that exists may be below the latest, but only by versions that were removed.
pub(super) fn newest(question: &Question, number: u64) {
    let model = question.model;
    let is_there = |higher: &u64| {
        super::committed(model, *higher).is_some_and(|version| version.was_there_throughout(question))
    };
    let passed_over = (number + 1..=question.floor).find(is_there);
    require!(Order, passed_over.is_none(), "{number} isn't the newest of {model:?}: {passed_over:?} exists");
    seen(model, number);
}
