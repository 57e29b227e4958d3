//! A revert is a commit of an earlier version's contents: asked for, made once, and on two hosts.

use reshard_base::{Error, ErrorKind, Result};
use reshard_catalog::Version;
use reshard_wire::Time;

use super::{Question, committed, order, saving};
use crate::world::{note, now, world};

/// A call of `revert` that has made no version, and hasn't been refused.
struct Wish {
    model: &'static str,
    original: u64,
    asked: Time,
}

#[derive(Default)]
pub(super) struct Record(Vec<Wish>);

/// Comes just before the call.
pub fn asked(model: &'static str, original: u64) -> Question {
    world().judge.reverting.borrow_mut().0.push(Wish { model, original, asked: now() });
    Question::new(model)
}

/// Whether a committed version is the same publish as `version`, with the same `meta`, by which reads are judged.
fn has_contents_of(model: &str, original: u64, version: &reshard_wire::VersionInfo) -> bool {
    committed(model, original)
        .is_some_and(|it| (it.info.publish, &it.info.meta) == (version.publish, &version.meta))
}

/// A version has appeared, and not by a writer's commit.
pub(super) fn made(model: &str, version: &Version) {
    let (world, number) = (world(), version.info.number);
    note("version reverted", (model, number));
    let wishes = &mut world.judge.reverting.borrow_mut().0;
    // Any of several equal wishes may have made it. One is used up, and the copies are judged from the oldest on.
    let fits = |wish: &Wish| wish.model == model && has_contents_of(model, wish.original, &version.info);
    let (first, last) =
        (wishes.iter().find(|wish| fits(wish)).map(|wish| wish.asked), wishes.iter().rposition(fits));
    require!(Reading, last.is_some(), "nobody has asked for the contents of version {number} of {model:?}");
    last.map(|place| wishes.remove(place));
    first.inspect(|since| saving::reverted(version, *since));
}

pub fn answered(question: Question, original: u64, answer: Result<u64>) {
    let model = question.model;
    match answer {
        Ok(number) => {
            let is_right =
                committed(model, number).is_some_and(|it| has_contents_of(model, original, &it.info));
            require!(Reading, is_right, "version {number} of {model:?} isn't a revert to {original}");
            require!(Order, number > question.floor, "a revert got {number}, after {}", question.floor);
            order::seen(model, number);
        }
        Err(Error { kind: ErrorKind::Timeout, .. }) => {}
        Err(error) if names_lost_revert(&question, original, &error) => note("revert lost", &error),
        Err(error) => {
            note("revert refused", &error);
            let world = world();
            let wishes = &mut world.judge.reverting.borrow_mut().0;
            let place = wishes
                .iter()
                .rposition(|wish| wish.model == model && has_same_contents(model, wish.original, original));
            require!(Refusals, place.is_some(), "a revert to {original} was committed, but: {error}");
            place.map(|place| wishes.remove(place));
        }
    }
}

/// Whether the caller is told truly that its revert was committed, and then lost while it waited for a rack.
fn names_lost_revert(question: &Question, original: u64, error: &Error) -> bool {
    let numbers = Vec::from_iter(world().judge.history.borrow().keys().map(|(_, number)| *number));
    let is_named =
        |number: &u64| *number > question.floor && error.message.starts_with(&format!("version {number} of"));
    let named = numbers.into_iter().find(is_named).and_then(|number| committed(question.model, number));
    error.kind == ErrorKind::Lost
        && named.is_some_and(|it| {
            it.info.state == reshard_wire::VersionState::Lost
                && it.info.reverted_to.is_some()
                && has_contents_of(question.model, original, &it.info)
        })
}

fn has_same_contents(model: &str, one: u64, other: u64) -> bool {
    one == other || committed(model, other).is_some_and(|it| has_contents_of(model, one, &it.info))
}
