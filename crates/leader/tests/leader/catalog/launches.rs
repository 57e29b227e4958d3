//! Launches that began before the catalog remembered the newest.

use reshard_wire::launch::{Footing, LaunchId, Members};

use super::*;

/// Opens a new launch's group, which commits this many versions.
fn launch(subject: &mut Subject, number: u64, versions: usize) -> LaunchId {
    let launch = LaunchId::draw(|| number);
    let Command::OpenGroup { mut group, layout } = open("a", &[number]) else { unreachable!() };
    group.members = Some(Members { launch, processes: vec![number] });
    subject.catalog.apply(Command::OpenGroup { group, layout }).unwrap();
    (0..versions).for_each(|_| _ = subject.publish(Default::default()).unwrap());
    launch
}

#[test]
fn a_launch_that_was_replaced_before_the_upgrade_stays_so_and_an_import_replaces_none() {
    let mut subject = Subject::with_versions(0);
    let (old, new) = (launch(&mut subject, 2, 3), launch(&mut subject, 3, 2));
    launch(&mut subject, 4, 1);
    let catalog = subject.at_second_level().catalog;
    assert_refused(catalog.check_may_reopen(MODEL, old), Conflict, "launch");
    assert_eq!(catalog.check_may_reopen(MODEL, new), Ok(()));
}

#[test]
fn a_launch_stays_replaced_by_one_that_opens_for_each_version() {
    let mut subject = Subject::with_versions(0);
    let (old, new) = (launch(&mut subject, 2, 3), launch(&mut subject, 3, 1));
    let Command::OpenGroup { mut group, layout } = open("a", &[4]) else { unreachable!() };
    (group.members, group.footing) = (Some(Members { launch: new, processes: vec![3] }), Footing::Reopened);
    subject.catalog.apply(Command::OpenGroup { group, layout }).unwrap();
    subject.publish(Default::default()).unwrap();
    let catalog = subject.at_second_level().catalog;
    assert_refused(catalog.check_may_reopen(MODEL, old), Conflict, "launch");
    assert_eq!(catalog.check_may_reopen(MODEL, new), Ok(()));
}

/// Open: `journal/bugs/replaced-launch-reopens-after-finish.md`.
#[test]
#[should_panic(expected = "it may open again")]
fn a_launch_stays_replaced_once_its_groups_are_forgotten() {
    let mut subject = Subject::with_versions(0);
    let old = launch(&mut subject, 2, 3);
    (3..300).for_each(|number| _ = launch(&mut subject, number, 0));
    launch(&mut subject, 300, 2);
    assert!(subject.at_second_level().catalog.check_may_reopen(MODEL, old).is_err(), "it may open again");
}

/// Open: `journal/bugs/woken-trainer-from-before-finish-takes-the-model-back.md`.
#[test]
#[should_panic(expected = "it may open again")]
fn a_launch_stays_replaced_by_one_that_has_committed_only_once() {
    let mut subject = Subject::with_versions(0);
    let (old, _) = (launch(&mut subject, 2, 3), launch(&mut subject, 3, 1));
    assert!(subject.at_second_level().catalog.check_may_reopen(MODEL, old).is_err(), "it may open again");
}
