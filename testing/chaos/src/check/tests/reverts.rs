//! Reverts, and the pin that moves.

use super::*;
use crate::load::MOVING_PIN;

impl Record {
    fn revert(self, at: Time, to: u64, result: reshard_base::Result<u64>) -> Self {
        self.call(at, Call::Reverting(to)).call(at, Call::Reverted { to, result })
    }

    /// The latest is found, and says that it is a revert with these contents.
    fn found_revert(self, at: Time, version: u64, edition: Edition) -> Self {
        self.found(at, Selector::Latest, version, edition).amend(|origin| origin.is_revert = true)
    }

    fn moved(self, at: Time, version: u64) -> Self {
        self.call(at, Call::Moving(version)).call(at, Call::Moved(version))
    }

    fn followed(self, at: Time, version: u64) -> Self {
        self.found(at, Selector::Changed(MOVING_PIN.into(), 0), version, edition(1, version as u32 - 1))
    }
}

#[test]
fn a_revert_has_the_contents_that_were_asked_for_under_one_new_number() {
    let (reverted, first) = (|| Record::good().revert(300, 1, Ok(3)), edition(1, 0));
    assert_eq!(
        reverted().found_revert(310, 3, first).read(320, 3, first).commit(400, edition(1, 2), 4).broken(),
        []
    );
    assert_eq!(reverted().read(320, 3, edition(1, 1)).broken(), [Rule::Bytes]);
    assert_eq!(reverted().found_revert(310, 3, edition(1, 1)).broken(), [Rule::Commits]);
    assert_eq!(reverted().found_revert(310, 4, first).broken(), [Rule::Commits]);
    assert_eq!(reverted().commit(400, edition(1, 2), 5).broken(), [Rule::Commits]);
    assert_eq!(reverted().commit(400, edition(1, 2), 3).broken(), [Rule::Commits]);
    assert_eq!(reverted().latest(310, 2).broken(), [Rule::Order]);
}

#[test]
fn a_revert_may_commit_unheard_but_not_once_it_is_refused() {
    let goes_on = |error| Record::good().revert(300, 1, Err(error)).commit(400, edition(1, 2), 4).broken();
    assert_eq!(goes_on(Error::timeout("late")), []);
    assert_eq!(goes_on(Error::not_found("gone")), [Rule::Commits]);
    let unheard = Record::good().call(300, Call::Reverting(1)).latest(310, 3);
    assert_eq!(unheard.read(320, 3, edition(1, 0)).broken(), []);
}

#[test]
fn a_revert_after_a_loss_has_two_copies_again() {
    let harmed = || Record::good().event(250, Event::Harm).revert(300, 2, Ok(3)).latest(500, 3);
    assert_eq!(harmed().survey(400, edition(1, 1), &[ALL, ALL]).broken(), []);
    assert_eq!(harmed().survey(400, edition(1, 1), &[ALL]).broken(), [Rule::Copies]);
}

#[test]
fn a_follower_gets_a_version_that_the_pin_named_during_its_call() {
    let moved = || Record::good().moved(300, 2).moved(400, 1);
    assert_eq!(moved().followed(350, 2).followed(402, 2).followed(402, 1).followed(450, 1).broken(), []);
    assert_eq!(moved().followed(350, 1).broken(), [Rule::Order]);
    assert_eq!(moved().followed(450, 2).broken(), [Rule::Order]);
    assert_eq!(moved().call(350, Call::Moving(2)).followed(450, 2).broken(), []);
    assert_eq!(moved().forced(390, 420).followed(450, 2).broken(), []);
}

#[test]
fn a_model_with_three_copies_may_lack_one_only_after_a_harm() {
    let three = || Record::good().event(1, Event::ThreeCopies(MODEL)).latest(500, 2);
    assert_eq!(three().survey(400, edition(1, 1), &[ALL, ALL, ALL]).broken(), []);
    assert_eq!(three().survey(400, edition(1, 1), &[ALL, ALL]).broken(), [Rule::Copies]);
    assert_eq!(three().event(250, Event::Harm).survey(400, edition(1, 1), &[ALL, ALL]).broken(), []);
    assert_eq!(three().event(250, Event::Harm).survey(400, edition(1, 1), &[ALL]).broken(), [Rule::Copies]);
}
