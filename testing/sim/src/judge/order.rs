//! Promise 3. The check is across all clients: an answer is never older than one given before it was asked.

use std::collections::BTreeMap;

use super::{Committed, Question};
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

/// The newest version that exists may be below the latest, but at some moment of the call none above it was there.
pub(super) fn newest(&Question { model, asked, .. }: &Question, number: u64) {
    let world = world();
    let history = world.judge.history.borrow();
    let above = history.range((model.to_owned(), number + 1)..=(model.to_owned(), u64::MAX));
    let above = above.map(|(_, version)| version);
    let is_there =
        |version: &Committed, at| version.time < at && version.hidden.is_none_or(|hidden| hidden > at);
    // The last of them can only have gone as one was hidden.
    let mut moments =
        above.clone().filter_map(|version| version.hidden).filter(|at| *at > asked).chain([asked]);
    let was_newest = moments.any(|at| !above.clone().any(|version| is_there(version, at)));
    require!(Order, was_newest, "version {number} was never the newest of {model:?} during the call");
    seen(model, number);
}
