//! Promise 4: "no" is an answer too, and has to be true.

use std::collections::BTreeSet;

use reshard_base::{Error, ErrorKind};
use reshard_catalog::Version;
use reshard_wire::{HoldId, PublishId, Selector, Tenure, VersionInfo, VersionState};

use super::{Committed, Question, deletion, pins, saving, window};
use crate::world::{note, world};

#[derive(Default)]
pub(super) struct Record {
    /// Publishes of which a rank was told that they will never commit.
    failed: BTreeSet<PublishId>,
    committed: BTreeSet<PublishId>,
    /// Publishes of which a rank was told that they will never be saved.
    unsavable: BTreeSet<PublishId>,
    /// Versions that were lost when they were deleted. A reader that was paused hears of the loss after that.
    died_lost: BTreeSet<PublishId>,
}

pub(super) fn committed(publish: PublishId) {
    let world = world();
    let mut record = world.judge.refusals.borrow_mut();
    record.committed.insert(publish);
    require!(Refusals, !record.failed.contains(&publish), "{publish:?} committed after it had failed");
}

pub(super) fn publish_failed(publish: PublishId, error: &Error) {
    let world = world();
    let mut record = world.judge.refusals.borrow_mut();
    record.failed.insert(publish);
    require!(Refusals, !record.committed.contains(&publish), "{publish:?} committed, but: {error}");
}

pub(super) fn saved(publish: PublishId) {
    let was_denied = world().judge.refusals.borrow().unsavable.contains(&publish);
    require!(Refusals, !was_denied, "{publish:?} was saved after a rank was told that it never would be");
}

/// Only a version that is lost or gone will never be saved.
pub(super) fn saving_failed(model: &str, number: u64, error: &Error) {
    note("saving refused", (model, number, error));
    let Some(Committed { info, hidden, .. }) = super::committed(model, number) else { return };
    // A version that has been deleted is rightly not found, whatever it was before.
    if hidden.is_some() && error.kind == ErrorKind::NotFound {
        return;
    }
    require!(Refusals, info.state != VersionState::Saved, "version {number} is saved, but: {error}");
    require!(Refusals, hidden.is_some(), "version {number} may still be saved, but: {error}");
    world().judge.refusals.borrow_mut().unsavable.insert(info.publish);
}

impl Committed {
    pub(super) fn was_there_throughout(&self, question: &Question) -> bool {
        self.time < question.asked && self.hidden.is_none()
    }

    fn was_gone_before(&self, question: &Question) -> bool {
        self.hidden.is_some_and(|hidden| hidden < question.asked)
    }
}

pub(super) fn listed(question: &Question, numbers: &[u64]) {
    let world = world();
    for ((model, number), version) in world.judge.history.borrow().iter() {
        let wrong = match numbers.contains(number) {
            true => version.was_gone_before(question),
            false => version.was_there_throughout(question),
        };
        require!(Refusals, model != question.model || !wrong, "{numbers:?} is wrong about version {number}");
    }
}

pub(super) fn resolved(question: &Question, selector: &Selector, answer: Result<u64, &Error>) {
    let version = |number| super::committed(question.model, number);
    let right = match (selector, answer) {
        (Selector::Number(asked), Ok(number)) if number != *asked => false,
        (Selector::After(after), Ok(number)) if number <= *after => false,
        (Selector::Changed(_, from), Ok(number)) if number == *from => false,
        (Selector::Pin(pin) | Selector::Changed(pin, _), _) if !pins::was(question, pin, answer.ok()) => {
            false
        }
        (Selector::Changed(..), Err(_)) => false,
        (_, Ok(number)) => version(number).is_some_and(|version| !version.was_gone_before(question)),
        (Selector::Number(asked), Err(_)) => {
            !version(*asked).is_some_and(|version| version.was_there_throughout(question))
        }
        (_, Err(error)) => error.kind == ErrorKind::NotFound,
    };
    require!(Refusals, right, "{selector:?} of {:?} was answered with {answer:?}", question.model);
}

/// After one fault an unsaved version may have no whole chain, and a read must then join the stores' files.
fn is_lost(version: &Version) -> bool {
    let mut extents = window::extents_of(version).zip(&*version.extents);
    let lacks_a_chain = extents.any(|(id, placed)| saving::good_hosts(id, placed).is_empty());
    match version.info.state {
        VersionState::Saved => lacks_a_chain,
        VersionState::Committed => lacks_a_chain && window::may_be_lost(version),
        VersionState::Lost => true,
    }
}

pub(super) fn deleted(version: &Version) {
    if is_lost(version) {
        world().judge.refusals.borrow_mut().died_lost.insert(version.info.publish);
    }
}

/// A held version can only fail to be read if the hold may have ended, or both copies of an extent are gone.
pub fn read_failed(hold: HoldId, tenure: Tenure, version: &VersionInfo, error: &Error) {
    note("read refused", (version.number, error));
    let world = world();
    let lost = world.log.borrow().catalog.version_of(version.publish).is_some_and(is_lost)
        || world.judge.refusals.borrow().died_lost.contains(&version.publish);
    require!(
        Refusals,
        lost || deletion::may_end(hold, tenure),
        "reading version {}: {error}",
        version.number
    );
}
