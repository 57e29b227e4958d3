//! Which trainer has a model.

use reshard_base::{Era, FeatureLevel};
use reshard_wire::launch::{ClaimId, Members};

use super::*;

fn id(number: u64) -> ClaimId {
    ClaimId::draw(|| number)
}

fn at_third_level() -> Subject {
    let mut subject = Subject::with_versions(0);
    subject.change(Change::Fence { model: MODEL.into() }).unwrap();
    subject.catalog.apply(Command::RaiseLevel { to: FeatureLevel::THIRD }).unwrap();
    subject
}

fn claim(from: Option<u64>, to: u64) -> Change {
    Change::Claim { model: MODEL.into(), from: from.map(id), to: id(to) }
}

/// Opens a new launch's group. With its own number as the claim, it takes over.
fn opens(subject: &mut Subject, launch: u64, claim: u64) -> bool {
    let Command::OpenGroup { mut group, layout } = open("a", &[launch]) else { unreachable!() };
    (group.members, group.claim) =
        (Some(Members { launch: id(launch), processes: vec![1] }), Some(id(claim)));
    let outcome = subject.catalog.apply(Command::OpenGroup { group, layout });
    outcome.inspect_err(|error| assert_eq!(error.code, reshard_base::ErrorCode::LaunchReplaced)).is_ok()
}

#[test]
fn a_claim_fences_the_last_trainer_and_no_import() {
    let mut subject = at_third_level();
    assert!(opens(&mut subject, 10, 10));
    let Command::OpenGroup { group, layout } = open("import", &[11]) else { unreachable!() };
    let Ok(Outcome::Group(import)) = subject.catalog.apply(Command::OpenStandby { group, layout }) else {
        panic!("the import opens")
    };
    subject.change(claim(Some(10), 2)).unwrap();
    assert_eq!(subject.catalog.open_groups(MODEL), [import]);
    assert_eq!([opens(&mut subject, 12, 10), opens(&mut subject, 13, 2)], [false, true]);
}

#[test]
fn a_claim_stays_ended_once_its_groups_are_forgotten() {
    let mut subject = at_third_level();
    assert!(opens(&mut subject, 10, 10));
    subject.change(claim(Some(10), 2)).unwrap();
    assert!((11..400).all(|launch| opens(&mut subject, launch, 2)));
    assert!(!opens(&mut subject, 400, 10));
}

#[test]
fn a_claim_that_arrives_late_or_twice_fences_nobody() {
    let mut subject = at_third_level();
    subject.change(claim(None, 1)).unwrap();
    subject.change(claim(Some(1), 2)).unwrap();
    assert!(opens(&mut subject, 10, 2));
    for late in [claim(None, 1), claim(Some(1), 3), claim(Some(1), 2), claim(Some(2), 2)] {
        subject.change(late).unwrap();
        assert_eq!(
            (subject.catalog.owner(MODEL), subject.catalog.open_groups(MODEL).len()),
            (Some(id(2)), 1)
        );
    }
}

#[test]
fn a_force_ends_every_claim_whether_it_was_applied_in_doubt_or_lost() {
    for (is_applied, is_in_doubt) in [(true, false), (false, true), (false, false)] {
        let mut subject = at_third_level();
        if is_applied {
            subject.change(claim(None, 1)).unwrap();
        }
        let entry = is_in_doubt.then(|| Command::Change { request: 999.into(), change: claim(None, 1) });
        subject.catalog.force(Era { number: 1, ..Default::default() }, entry);
        assert!(!opens(&mut subject, 10, 1));
        // This is what a save without a claim sends.
        subject.change(claim(None, 2)).unwrap();
        assert_eq!(opens(&mut subject, 11, 2), !is_applied && !is_in_doubt);
        assert!(opens(&mut subject, 12, 12));
    }
}

#[test]
fn an_old_entry_is_still_admitted_where_no_owner_was_known() {
    assert!(opens(&mut Subject::with_versions(0).at_second_level(), 10, 1));
}
