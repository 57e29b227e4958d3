//! Versions whose copies are in rack "a", on stores 1 and 2, while store 3 is in rack "b".

use reshard_wire::{Place, VersionState};

use super::*;
use crate::rig::peer;

/// With version 1, which was acknowledged before the racks had names.
fn with_racks() -> Subject {
    let mut subject = Subject::with_versions(1).at_second_level();
    subject.retain(1).unwrap();
    for (store, rack) in [(1, "a"), (2, "a"), (3, "b")] {
        let (host, place) = (format!("host{store}"), Place::new(None, Some(rack)).unwrap());
        subject.catalog.apply(Command::RegisterStore { peer: peer(store), host, place }).unwrap();
    }
    subject
}

pub(super) fn pinned() -> PublishOptions {
    PublishOptions { pin: Some("best".into()), move_pin: true, ..Default::default() }
}

/// Whether the version is saved, on which a wait and the news that comes with a commit must agree.
fn is_acknowledged(subject: &Subject, number: u64) -> bool {
    let is_saved = subject.is_saved(number).unwrap();
    let publish = PublishId { group: 1, sequence: number - 1 };
    assert_eq!(subject.catalog.trail(1).outcome(number, publish).is_some(), is_saved);
    is_saved
}

#[test]
fn only_the_acknowledgement_and_the_pin_wait_for_a_rack() {
    let mut subject = with_racks();
    subject.commit_unsaved(Some("best"));
    subject.save(2);
    (3..=40).for_each(|_| _ = subject.publish(pinned()).unwrap());
    assert_eq!((subject.stored(), subject.best()), (vec![1, 40], None));
    assert_eq!(subject.catalog.models[MODEL].trail_share(), 0.0);
    assert_eq!([1, 2, 40].map(|it| is_acknowledged(&subject, it)), [true, false, false]);
    assert_eq!(subject.catalog.describe(MODEL, 40).unwrap().version.state, VersionState::Committed);
    assert_eq!(subject.catalog.is_read_back(MODEL, 40, None), Ok(true));
    assert_eq!(Catalog::from_stored(&subject.catalog.to_stored()).as_ref(), Ok(&subject.catalog));

    let extent = ExtentId { publish: PublishId { group: 1, sequence: 39 }, index: 0 };
    subject.catalog.apply(Command::Move { extent, from: NodeId(2), to: NodeId(3) }).unwrap();
    assert_eq!((subject.stored(), subject.best()), (vec![40], Some(40)));
    assert_eq!([1, 2, 40].map(|it| is_acknowledged(&subject, it)), [true; 3]);
}

#[test]
fn a_version_in_two_racks_lets_the_last_acknowledged_one_go() {
    let mut subject = with_racks();
    subject.publish(Default::default()).unwrap();
    subject.catalog.apply(Command::Commit(Commit { extents: vec![placed([1, 3])], ..commit(1, 2) })).unwrap();
    assert_eq!((subject.stored(), is_acknowledged(&subject, 2)), (vec![3], true));
}

/// Each version from 2 to `last` bids for the pin. The one after them doesn't, and is in two racks.
fn overtaken(last: u64) -> Subject {
    let mut subject = with_racks();
    (2..=last).for_each(|_| _ = subject.publish(pinned()).unwrap());
    let spread = Commit { extents: vec![placed([1, 3])], ..commit(1, last) };
    subject.catalog.apply(Command::Commit(spread)).unwrap();
    assert_eq!((subject.stored(), subject.best()), (vec![last, last + 1], None));
    subject
}

fn repair(subject: &mut Subject, number: u64) {
    let extent = ExtentId { publish: PublishId { group: 1, sequence: number - 1 }, index: 0 };
    subject.catalog.apply(Command::Move { extent, from: NodeId(2), to: NodeId(3) }).unwrap();
}

fn lose(subject: &mut Subject, number: u64) {
    let publish = PublishId { group: 1, sequence: number - 1 };
    subject.catalog.apply(Command::Lose { publish, reason: "it is gone".into() }).unwrap();
}

#[test]
fn a_deleted_version_is_acknowledged_only_once_its_pin_has_moved_on() {
    let ends: [fn(&mut Subject, u64); 3] = [
        repair,
        |subject, _| _ = subject.unpin("best").unwrap(),
        |subject, last| {
            subject.bid(last + 1);
            subject.settle(last + 1, None);
        },
    ];
    for (last, end) in [3, 600].into_iter().flat_map(|last| ends.map(|end| (last, end))) {
        let mut subject = overtaken(last);
        for number in 2..=last {
            assert!(!is_acknowledged(&subject, number), "{number} is acknowledged before its pin has moved");
            assert_eq!(subject.catalog.is_saved(MODEL, number, None), Ok(false));
        }
        assert_eq!([1, last + 1].map(|it| subject.is_saved(it)), [Ok(true), Ok(true)]);
        assert_eq!(Catalog::from_stored(&subject.catalog.to_stored()).as_ref(), Ok(&subject.catalog));
        end(&mut subject, last);
        assert!((2..=last).all(|number| is_acknowledged(&subject, number)));
    }
}

#[test]
fn a_deleted_version_is_lost_if_no_later_move_of_its_pin_is_made() {
    let ends: [fn(&mut Subject, u64); 2] = [lose, |subject, last| {
        let change = Change::BidForPin { model: MODEL.into(), version: last + 1, name: "best".into() };
        subject.force([Command::Change { request: 99_999.into(), change }]);
    }];
    for (last, end) in [3, 258, 259, 600].into_iter().flat_map(|last| ends.map(|end| (last, end))) {
        let mut subject = overtaken(last);
        end(&mut subject, last);
        assert_refused(subject.is_saved(last - 1), Lost, "the later move of pin \"best\"");
        let trail = subject.catalog.trail(1);
        for number in 2..last {
            assert!(subject.is_saved(number).is_err(), "{number}");
            let by_number = subject.catalog.is_saved(MODEL, number, None).unwrap_err();
            assert!([Lost, Conflict].contains(&by_number.kind), "{by_number}");
            assert_ne!(trail.outcome(number, PublishId { group: 1, sequence: number - 1 }), Some(Ok(())));
        }
        assert_eq!((subject.is_saved(last + 1), subject.best()), (Ok(true), None));
    }
}

#[test]
fn a_deleted_version_waits_for_any_later_move_and_for_no_earlier_one() {
    let mut subject = overtaken(3);
    subject.bid(4);
    lose(&mut subject, 3);
    assert!(!is_acknowledged(&subject, 2));
    subject.settle(4, None);
    assert!(is_acknowledged(&subject, 2));

    let mut subject = with_racks();
    subject.publish(Default::default()).unwrap();
    subject.pin(2, "other").unwrap();
    subject.bid(2);
    (3..=4).for_each(|_| _ = subject.publish(pinned()).unwrap());
    repair(&mut subject, 2);
    assert_eq!((subject.stored(), subject.best()), (vec![2, 4], Some(2)));
    lose(&mut subject, 4);
    assert_refused(subject.is_saved(3), Lost, "never reached a second rack");
}

#[test]
fn an_acknowledged_version_whose_move_is_held_back_is_never_overtaken() {
    let mut subject = with_racks();
    subject.pin(1, "best").unwrap();
    subject.publish(pinned()).unwrap();
    subject.bid(1);
    repair(&mut subject, 2);
    subject.catalog.apply(Command::Commit(Commit { extents: vec![placed([1, 3])], ..commit(1, 2) })).unwrap();
    subject.publish(pinned()).unwrap();
    subject.settle(1, Some(Error::lost("rot")));
    lose(&mut subject, 4);
    assert_eq!((is_acknowledged(&subject, 2), subject.best()), (true, Some(2)));
}

#[test]
fn a_long_outage_with_a_pin_at_each_step_takes_no_more_room() {
    let [short, long] = [600, 3000].map(|last| overtaken(last).catalog.to_stored().len());
    assert!(long <= short + short / 10, "{short} {long}");
}

#[test]
fn a_rack_that_is_removed_no_longer_counts() {
    let mut subject = with_racks();
    subject.publish(pinned()).unwrap();
    subject.change(Change::RemoveNode(NodeId(3))).unwrap();
    assert_eq!((is_acknowledged(&subject, 2), subject.best()), (true, Some(2)));
}

#[test]
fn a_revert_waits_for_the_rack_too_and_is_lost_if_it_is_removed() {
    let mut subject = with_racks();
    let revert = Command::Revert { request: 99.into(), model: MODEL.into(), version: 1, time_ms: 1 };
    assert_eq!(subject.catalog.apply(revert), Ok(Outcome::Version(2)));
    assert_eq!(subject.catalog.is_saved(MODEL, 2, None), Ok(false));
    subject.remove(Some(2)).unwrap();
    assert_refused(subject.catalog.is_saved(MODEL, 2, None), Lost, "it was removed");
    assert_eq!(subject.stored(), [1]);
}

fn revert_to(subject: &mut Subject, version: u64) {
    let revert = Command::Revert { request: 99.into(), model: MODEL.into(), version, time_ms: 1 };
    subject.catalog.apply(revert).unwrap();
}

#[test]
fn the_loss_of_a_revert_is_not_its_originals() {
    let mut subject = with_racks();
    revert_to(&mut subject, 1);
    subject.remove(Some(2)).unwrap();
    assert_eq!(subject.catalog.trail(1).outcome(1, PublishId { group: 1, sequence: 0 }), Some(Ok(())));
}

#[test]
fn a_revert_that_retention_deletes_still_waits_for_the_rack() {
    let mut subject = with_racks();
    revert_to(&mut subject, 1);
    subject.publish(Default::default()).unwrap();
    assert_eq!((subject.stored(), subject.catalog.is_saved(MODEL, 2, None)), (vec![1, 3], Ok(false)));
}

#[test]
fn deleted_versions_are_lost_with_the_last_that_they_waited_for() {
    for (last, only) in [(4, Some(4)), (4, None), (300, Some(300)), (300, None)] {
        let mut subject = with_racks();
        (2..=last).for_each(|_| _ = subject.publish(Default::default()).unwrap());
        subject.remove(only).unwrap();
        assert_refused(subject.is_saved(last - 1), Lost, "never reached a second rack");
        let trail = subject.catalog.trail(1);
        for number in 2..=last {
            assert!(subject.is_saved(number).is_err(), "{number}");
            assert!(subject.catalog.is_saved(MODEL, number, None).is_err(), "{number}");
            assert_ne!(trail.outcome(number, PublishId { group: 1, sequence: number - 1 }), Some(Ok(())));
        }
    }
}

#[test]
fn a_removal_takes_no_acknowledgement_back() {
    let mut subject = with_racks();
    subject.publish(Default::default()).unwrap();
    subject.catalog.apply(Command::Commit(Commit { extents: vec![placed([1, 3])], ..commit(1, 2) })).unwrap();
    subject.remove(Some(3)).unwrap();
    assert!(is_acknowledged(&subject, 2));
}

#[test]
fn a_save_in_doubt_gives_its_pin_only_once_the_version_is_in_two_racks() {
    let mut subject = with_racks();
    subject.commit_unsaved(Some("best"));
    let publish = PublishId { group: 1, sequence: 1 };
    let era = reshard_base::Era { number: 1, ..Default::default() };
    subject.catalog.force(era, [Command::Save(vec![publish])]);
    assert_eq!((subject.is_saved(2), subject.best()), (Ok(false), None));
    let extent = ExtentId { publish, index: 0 };
    subject.catalog.apply(Command::Move { extent, from: NodeId(2), to: NodeId(3) }).unwrap();
    assert_eq!((subject.is_saved(2), subject.best()), (Ok(true), Some(2)));
}

#[test]
fn a_revert_that_outwaits_the_list_of_deletions_never_passes_for_saved_and_deleted() {
    let mut subject = with_racks();
    revert_to(&mut subject, 1);
    (3..=300).for_each(|_| _ = subject.publish(Default::default()).unwrap());
    assert_eq!(subject.catalog.is_saved(MODEL, 2, None), Ok(false));
    subject.remove(Some(300)).unwrap();
    assert_refused(subject.catalog.is_saved(MODEL, 2, None), Conflict, "too old to tell");
}

#[test]
fn a_loss_takes_the_versions_that_wait_for_a_rack_and_no_acknowledged_one() {
    let mut subject = with_racks();
    subject.publish(pinned()).unwrap();
    let revert = Command::Revert { request: 99.into(), model: MODEL.into(), version: 1, time_ms: 1 };
    assert_eq!(subject.catalog.apply(revert), Ok(Outcome::Version(3)));
    for sequence in [1, 0] {
        let publish = PublishId { group: 1, sequence };
        subject.catalog.apply(Command::Lose { publish, reason: "it is gone".into() }).unwrap();
    }
    for number in [2, 3] {
        assert_refused(subject.catalog.is_saved(MODEL, number, None), Lost, "it is gone");
    }
    assert_eq!((subject.stored(), subject.best(), subject.is_saved(1)), (vec![1], None, Ok(true)));
}

#[test]
fn a_lost_version_takes_no_other_versions_pin_with_it() {
    for (first, second) in [(2, 3), (3, 2)] {
        let mut subject = with_racks();
        subject.retain(3).unwrap();
        (0..2).for_each(|_| _ = subject.publish(Default::default()).unwrap());
        [first, second].into_iter().for_each(|version| subject.bid(version));
        let publish = PublishId { group: 1, sequence: second - 1 };
        subject.catalog.apply(Command::Lose { publish, reason: "it is gone".into() }).unwrap();
        subject.change(Change::RemoveNode(NodeId(3))).unwrap();
        assert_eq!(subject.best(), Some(first));
    }
}
