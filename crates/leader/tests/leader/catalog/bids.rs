//! Moves of a pin that wait for their version to be read back.

use super::*;

/// Version 2 has the pin, and a move to version 1 waits. Retention keeps only version 3.
fn moving() -> Subject {
    let mut subject = Subject::with_versions(2).at_second_level();
    subject.pin(2, "best").unwrap();
    subject.bid(1);
    subject.retain(1).unwrap();
    subject.publish(PublishOptions::default()).unwrap();
    assert_eq!(subject.state(), (vec![1, 2, 3], Some(2)));
    subject
}

impl Subject {
    pub(super) fn bid(&mut self, version: u64) {
        self.change(Change::BidForPin { model: MODEL.into(), version, name: "best".into() }).unwrap();
    }

    fn unchecked(&self, version: u64) -> Result<Option<u64>> {
        self.catalog.models[MODEL].unchecked_move(version, "best")
    }

    /// The entry that ends a read-back which begins now.
    fn verdict(&self, version: u64, loss: Option<Error>) -> Command {
        let since = self.unchecked(version).unwrap().unwrap();
        Command::SettleMove { model: MODEL.into(), version, pin: "best".into(), since, loss }
    }

    pub(super) fn settle(&mut self, version: u64, loss: Option<Error>) {
        self.catalog.apply(self.verdict(version, loss)).unwrap();
    }

    pub(super) fn force(&mut self, in_doubt: impl IntoIterator<Item = Command>) {
        self.catalog.force(reshard_base::Era { number: 1, ..Default::default() }, in_doubt);
    }

    fn pins_on(&self, version: u64) -> String {
        self.catalog.describe(MODEL, version).unwrap().version.pins.join(" ")
    }

    fn state(&self) -> (Vec<u64>, Option<u64>) {
        (self.stored(), self.best())
    }
}

#[test]
fn repeating_a_move_neither_hurries_nor_delays_it() {
    let mut subject = moving();
    let verdict = subject.verdict(1, None);
    subject.pin(1, "best").unwrap();
    subject.bid(1);
    assert_eq!(subject.best(), Some(2));
    assert_eq!(Catalog::from_stored(&subject.catalog.to_stored()).as_ref(), Ok(&subject.catalog));
    subject.catalog.apply(verdict).unwrap();
    assert_eq!(subject.state(), (vec![1, 3], Some(1)));
}

#[test]
fn a_later_call_ends_a_move_and_lets_its_version_go() {
    type Call = fn(&mut Subject);
    let calls: [(Call, _); 4] = [
        (|it| _ = it.unpin("best").unwrap(), (vec![3], None)),
        (|it| _ = it.publish(racks::pinned()).unwrap(), (vec![4], Some(4))),
        (
            |it| {
                it.commit_unsaved(Some("best"));
                it.save(4);
            },
            (vec![4], Some(4)),
        ),
        (
            |it| {
                it.bid(3);
                it.settle(3, None);
            },
            (vec![3], Some(3)),
        ),
    ];
    for (call, state) in calls {
        let mut subject = moving();
        let verdict = subject.verdict(1, None);
        call(&mut subject);
        subject.catalog.apply(verdict).unwrap();
        assert_eq!(subject.state(), state);
    }
}

#[test]
fn an_earlier_publish_gets_the_pin_only_if_the_move_is_slower_or_fails() {
    for (is_slower, loss, last) in [(true, None, 3), (false, None, 3), (false, Some(Error::lost("rot")), 4)] {
        let mut subject = moving();
        subject.commit_unsaved(Some("best"));
        subject.bid(3);
        if is_slower {
            subject.save(4);
            assert_eq!(subject.state(), (vec![3, 4], Some(4)));
        }
        subject.settle(3, loss);
        subject.save(4);
        assert_eq!(subject.best(), Some(last));
    }
}

#[test]
fn a_refusal_outlasts_its_version() {
    let mut subject = moving();
    subject.settle(1, Some(Error::lost("rot")));
    assert_eq!(subject.state(), (vec![2, 3], Some(2)));
    assert_refused(subject.unchecked(1), Lost, "rot");
}

#[test]
fn a_read_back_for_a_move_that_has_ended_decides_no_later_one() {
    let mut subject = moving();
    subject.bid(3);
    let verdict = subject.verdict(3, None);
    subject.unpin("best").unwrap();
    subject.bid(3);
    subject.catalog.apply(verdict).unwrap();
    assert_eq!(subject.best(), None);
}

#[test]
fn a_force_keeps_the_version_of_a_move_in_doubt() {
    let mut subject = moving();
    let change = Change::BidForPin { model: MODEL.into(), version: 3, name: "best".into() };
    subject.force([Command::Change { request: 99.into(), change }]);
    assert_eq!([2, 3].map(|it| subject.pins_on(it)), ["best", "in-doubt.3.best"]);
}

#[test]
fn after_a_force_no_waiting_move_takes_a_pin_from_its_version() {
    for has_logged_the_move_back in [true, false] {
        let (mut subject, mut lost) = (moving(), moving());
        let stale = subject.verdict(1, None);
        lost.bid(2);
        let change = Change::BidForPin { model: MODEL.into(), version: 2, name: "best".into() };
        let back = [Command::Change { request: 99.into(), change }, lost.verdict(2, None)];
        subject.force(back.into_iter().filter(|_| has_logged_the_move_back));
        subject.catalog.apply(stale).unwrap();
        assert_eq!(subject.state(), (vec![1, 2, 3], Some(2)));
        assert_eq!(subject.pins_on(1), "in-doubt.1.best");
        assert_refused(subject.unchecked(1), Conflict, "a forced majority");
    }
}

#[test]
fn after_a_force_an_unsaved_version_gets_only_a_pin_that_is_free() {
    for (pin, given) in [("best", "in-doubt.4.best"), ("new", "new")] {
        let mut subject = moving();
        subject.commit_unsaved(Some(pin));
        subject.force([]);
        subject.save(4);
        assert_eq!([2, 4].map(|it| subject.pins_on(it)), ["best", given]);
    }
}

#[test]
fn a_move_back_holds_earlier_ones_back_and_ends_them_unless_it_fails() {
    for (loss, state) in [(None, (vec![2, 4], Some(2))), (Some(Error::lost("rot")), (vec![4], Some(4)))] {
        let mut subject = moving();
        assert_refused(subject.pin(2, "best"), Conflict, "is moving to version 1");
        subject.commit_unsaved(Some("best"));
        subject.bid(2);
        subject.settle(1, None);
        subject.save(4);
        assert_eq!(subject.state(), (vec![1, 2, 4], Some(2)));
        subject.settle(2, loss);
        assert_eq!(subject.state(), state);
    }
}

#[test]
fn repeating_a_move_that_was_made_starts_no_other() {
    let mut subject = moving();
    subject.settle(1, None);
    subject.bid(1);
    assert_eq!((subject.unchecked(1), subject.best()), (Ok(None), Some(1)));
}
