//! Versions that are committed before they are saved.

use reshard_base::ErrorCode;
use reshard_wire::VersionState;

use super::*;

fn publish_of(number: u64) -> PublishId {
    PublishId { group: 1, sequence: number - 1 }
}

impl Subject {
    pub(super) fn commit_unsaved(&mut self, pin: Option<&str>) {
        let options = PublishOptions { pin: pin.map(Into::into), move_pin: true, ..Default::default() };
        let next = commit(1, self.catalog.groups[&1].committed);
        self.catalog
            .apply(Command::Commit(Commit { options, state: VersionState::Committed, ..next }))
            .unwrap();
    }

    pub(super) fn save(&mut self, number: u64) {
        self.catalog.apply(Command::Save(vec![publish_of(number)])).unwrap();
    }

    fn lose(&mut self, number: u64) {
        self.catalog.apply(Command::Lose { publish: publish_of(number), reason: "rot".into() }).unwrap();
    }

    /// What its writer is told.
    pub(super) fn is_saved(&self, number: u64) -> Result<bool> {
        self.catalog.is_saved(MODEL, number, Some(publish_of(number)))
    }

    fn resolve(&self, selector: Selector) -> Result<u64> {
        self.catalog.models[MODEL].resolve(&selector)
    }

    pub(super) fn best(&self) -> Option<u64> {
        self.resolve(Selector::Pin("best".into())).ok()
    }
}

#[test]
fn retention_keeps_the_newest_saved_version_and_every_unsaved_one() {
    let mut subject = Subject::with_versions(2);
    subject.retain(1).unwrap();
    (0..3).for_each(|_| subject.commit_unsaved(None));
    assert_eq!(subject.stored(), [2, 3, 4, 5]);
    subject.save(4);
    assert_eq!((subject.stored(), subject.is_saved(3)), (vec![2, 3, 4, 5], Ok(false)));
    subject.save(3);
    assert_eq!((subject.stored(), subject.is_saved(3)), (vec![4, 5], Ok(true)));
    assert_eq!(subject.catalog.is_saved(MODEL, 3, None), Ok(true));
    subject.publish(PublishOptions::default()).unwrap();
    assert_eq!(subject.stored(), [4, 5, 6]);
}

#[test]
fn a_lost_version_is_hidden_and_stays_lost_and_a_saved_one_stays_saved() {
    let mut subject = Subject::with_versions(1);
    subject.commit_unsaved(Some("best"));
    subject.hold(7, Selector::Latest).unwrap();
    [1, 2].into_iter().for_each(|number| subject.lose(number));
    subject.save(2);
    assert_eq!((subject.stored(), subject.is_saved(1), subject.best()), (vec![1, 2], Ok(true), None));
    subject.release(7);
    assert_eq!((subject.stored(), subject.catalog.latest(MODEL)), (vec![1], Some(2)));
    assert_refused(subject.is_saved(2), Lost, "rot");
    assert_eq!(subject.resolve(Selector::Latest).unwrap_err().code, ErrorCode::VersionLost);
    assert_refused(subject.resolve(Selector::Number(2)), NotFound, "the newest saved version is 1");
    assert_eq!(subject.resolve(Selector::After(0)), Ok(1));
}

#[test]
fn a_loss_that_the_trail_has_no_room_for_does_not_pass_for_a_save() {
    // The catalog itself remembers fewer than 300.
    for losses in [20, 300] {
        let mut subject = Subject::with_versions(1);
        let (lost, saved) = (2..2 + losses, 2 + losses);
        (0..=losses).for_each(|_| subject.commit_unsaved(None));
        lost.clone().rev().for_each(|number| subject.lose(number));
        subject.save(saved);
        let trail = subject.catalog.trail(1);
        let is_saved = |number: &u64| trail.outcome(*number, publish_of(*number)) == Some(Ok(()));
        assert_eq!(lost.chain([saved]).filter(is_saved).collect::<Vec<_>>(), [saved]);
    }
}

#[test]
fn a_commit_that_the_catalog_lacks_does_not_pass_for_saved_and_deleted() {
    assert_refused(Subject::with_versions(1).is_saved(2), Lost, "forced majority");
}

#[test]
fn a_publishs_pin_moves_when_it_is_saved_unless_a_later_call_has_moved_it() {
    let mut subject = Subject::with_versions(1);
    subject.pin(1, "best").unwrap();
    (0..4).for_each(|_| subject.commit_unsaved(Some("best")));
    let after_saving = [0, 2, 4, 3].map(|number| {
        (number > 0).then(|| subject.save(number));
        subject.best().unwrap()
    });
    assert_eq!(after_saving, [1, 2, 4, 4]);
    subject.change(Change::MovePin { model: MODEL.into(), version: 2, name: "best".into() }).unwrap();
    subject.save(5);
    assert_eq!(subject.best(), Some(2));
}

#[test]
fn a_pin_that_waits_for_its_version_is_taken_until_it_is_unpinned() {
    let mut subject = Subject::with_versions(1);
    subject.commit_unsaved(Some("best"));
    assert_refused(subject.pin(1, "best"), Conflict, "is on version 2");
    assert_refused(subject.pin(2, "other"), Conflict, "isn't saved yet");
    assert_refused(subject.remove(Some(2)), Conflict, "unpin it first");
    subject.unpin("best").unwrap();
    subject.remove(Some(2)).unwrap();
    assert_refused(subject.is_saved(2), Lost, "it was removed");
    assert_eq!((subject.stored(), subject.best()), (vec![1], None));
}

#[test]
fn an_unsaved_version_can_be_removed_without_unpinning_the_saved_one() {
    let mut subject = Subject::with_versions(1);
    subject.pin(1, "best").unwrap();
    subject.commit_unsaved(Some("best"));
    assert_refused(subject.remove(Some(2)), Conflict, "move that pin to version 1 first");
    subject.change(Change::MovePin { model: MODEL.into(), version: 1, name: "best".into() }).unwrap();
    subject.remove(Some(2)).unwrap();
    assert_eq!((subject.stored(), subject.best()), (vec![1], Some(1)));
}

#[test]
fn removed_and_lost_versions_stay_beneath_an_unsaved_one() {
    let mut subject = Subject::with_versions(1);
    (0..2).for_each(|_| subject.commit_unsaved(None));
    subject.remove(Some(1)).unwrap();
    subject.lose(2);
    assert_eq!(subject.stored(), [1, 2, 3]);
    subject.save(3);
    assert_eq!(subject.stored(), [3]);
}

#[test]
fn a_save_that_a_forced_majority_doubts_counts_but_frees_nothing() {
    let mut subject = Subject::with_versions(1);
    subject.retain(1).unwrap();
    subject.commit_unsaved(Some("best"));
    let era = reshard_base::Era { number: 1, ..Default::default() };
    subject.catalog.force(era, [Command::Save(vec![publish_of(2)])]);
    assert_eq!((subject.stored(), subject.is_saved(2), subject.best()), (vec![1, 2], Ok(true), Some(2)));
}

#[test]
fn one_large_version_can_fill_the_trail() {
    let mut subject = Subject::with_versions(1);
    let footprint = Some(reshard_wire::Footprint { stored_bytes: 1 << 20, ..Default::default() });
    let large = Commit { footprint, state: VersionState::Committed, ..commit(1, 1) };
    subject.catalog.apply(Command::Commit(large)).unwrap();
    assert!(subject.catalog.models[MODEL].trail_share() >= 1.0);
}

#[test]
fn pins_keep_an_unsaved_version_and_name_it_once_it_is_saved() {
    let mut subject = Subject::with_versions(1).at_second_level();
    subject.retain(1).unwrap();
    (0..4).for_each(|_| subject.commit_unsaved(None));
    subject
        .pin(2, "best")
        .and_then(|_| subject.pin(2, "other"))
        .and_then(|_| subject.pin(3, "doomed"))
        .unwrap();
    assert_refused(subject.pin(4, "best"), Conflict, "is on version 2");
    assert_eq!(subject.best(), None);
    assert_eq!(Catalog::from_stored(&subject.catalog.to_stored()).as_ref(), Ok(&subject.catalog));
    subject.lose(3);
    [2, 4, 5].into_iter().for_each(|number| subject.save(number));
    assert_eq!((subject.stored(), subject.best()), (vec![2, 5], Some(2)));
    assert_eq!(subject.resolve(Selector::Pin("other".into())), Ok(2));
    subject.pin(5, "doomed").unwrap();
}
