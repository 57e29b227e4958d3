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
