//! Quotas. Each version has 8 bytes.

use reshard_base::{ErrorCode, Scope};
use reshard_wire::{Tenure, VersionState};

use super::*;

impl Subject {
    /// With versions 1 and 2, which are all that is retained and all that fits.
    fn at_its_quota() -> Self {
        let mut subject = Self::with_versions(2);
        subject.retain(2).unwrap();
        subject.limit("m*", Some(16)).unwrap();
        subject
    }

    fn limit(&mut self, pattern: &str, limit_bytes: Option<u64>) -> Result<Outcome> {
        self.change(Change::Quota { models: Scope::of([pattern]).unwrap(), limit_bytes })
    }

    fn open(&mut self, model: &str) -> Result<Outcome> {
        self.requests += 1;
        let Command::OpenGroup { group, layout } = open("a", &[100 + self.requests]) else { unreachable!() };
        self.catalog.apply(Command::OpenGroup { group: NewGroup { model: model.into(), ..group }, layout })
    }

    /// Whether a new writer's publish commits. A refusal must leave the versions as they were.
    fn fits(&mut self) -> bool {
        let before = self.catalog.models[MODEL].versions.clone();
        let Err(error) = self.open(MODEL).and_then(|_| self.publish(Default::default())) else { return true };
        assert_eq!((error.kind, error.code), (Full, ErrorCode::OverQuota));
        assert_eq!(self.catalog.models[MODEL].versions, before);
        false
    }
}

#[test]
fn a_steady_trainer_at_its_quota_goes_on_while_saving_trails_and_its_pin_moves() {
    let mut subject = Subject::at_its_quota();
    subject.pin(1, "best").unwrap();
    let options = PublishOptions { pin: Some("best".into()), move_pin: true, ..Default::default() };
    for sequence in 2..6 {
        let commit =
            Commit { options: options.clone(), state: VersionState::Committed, ..commit(1, sequence) };
        assert_eq!(subject.catalog.apply(Command::Commit(commit)), Ok(Outcome::Version(sequence + 1)));
        assert_eq!(subject.catalog.quotas_within(&Scope::ALL)[0].used_bytes, 16);
    }
}

#[test]
fn every_way_out_that_the_refusal_names_works() {
    let ways: [fn(&mut Subject) -> Result<Outcome>; 5] = [
        |it| it.unpin("best"),
        |it| it.remove(Some(2)),
        |it| it.retain(1),
        |it| it.limit("m*", Some(24)),
        |it| it.limit("m*", None),
    ];
    for way in ways {
        let mut subject = Subject::at_its_quota();
        subject.pin(1, "best").unwrap();
        assert_refused(subject.publish(Default::default()), Full, "would keep 24, over the quota");
        assert!(subject.catalog.is_dead(PublishId { group: 1, sequence: 2 }), "the stores free its files");
        assert!(!subject.fits());
        way(&mut subject).unwrap();
        assert!(subject.fits());
    }
}

#[test]
fn a_hold_that_never_expires_counts_and_one_export_doesnt() {
    for (tenure, fits) in [(Tenure::Lease, true), (Tenure::Hour, false), (Tenure::UntilClosed, false)] {
        let mut subject = Subject::at_its_quota();
        let (id, model, selector) = (HoldId(1), MODEL.into(), Selector::Number(1));
        let hold = Command::Hold { id, model, selector, by_node: false, tenure, credential: None };
        subject.catalog.apply(hold).unwrap();
        assert_eq!(subject.fits(), fits);
        subject.remove(Some(1)).unwrap();
        assert!(subject.fits(), "an entry of the first level keeps its effect");
        let mut subject = subject.at_second_level();
        assert_eq!(subject.fits(), tenure != Tenure::UntilClosed);
        subject.release(1);
        assert!(subject.fits());
    }
}

#[test]
fn exports_keep_at_most_one_version_beyond_a_quota() {
    let mut subject = Subject::at_its_quota().at_second_level();
    for number in [1, 2] {
        let (id, model, selector) = (HoldId(number), MODEL.into(), Selector::Number(number));
        let hold =
            Command::Hold { id, model, selector, by_node: false, tenure: Tenure::Hour, credential: None };
        subject.catalog.apply(hold).unwrap();
    }
    assert!(subject.fits());
    assert!(!subject.fits());
    subject.release(1);
    assert!(subject.fits());
    subject.remove(None).unwrap();
    assert_eq!(subject.catalog.quotas_within(&Scope::ALL)[0].used_bytes, 8);
}

#[test]
fn models_share_every_quota_that_they_fit_and_no_other() {
    let mut subject = Subject::at_its_quota();
    assert_refused(subject.open("m2"), Full, "would keep 8, over the quota");
    assert!(subject.catalog.model("m2").is_err());
    subject.open("other").and_then(|_| subject.publish(Default::default())).unwrap();
    assert!(subject.fits());
    subject.limit("*", Some(23)).unwrap();
    assert!(!subject.fits());
    let seen = subject.catalog.quotas_within(&Scope::of(["m*"]).unwrap());
    assert_eq!(Vec::from_iter(seen.iter().map(|it| (it.used_bytes, it.limit_bytes))), [(16, 16)]);
    assert_refused(subject.limit("x", None), NotFound, "no quota");
    assert_eq!(Catalog::from_stored(&subject.catalog.to_stored()), Ok(subject.catalog));
}

#[test]
fn one_version_of_each_open_writer_must_fit() {
    let mut subject = Subject::with_versions(0).at_second_level();
    subject.limit("m*", Some(16)).unwrap();
    subject.open("m2").unwrap();
    assert_refused(subject.open("m3"), Full, "each other open writer");
    subject.open("m2").expect("a relaunch takes its predecessor's place");
    subject.change(Change::Fence { model: "m2".into() }).unwrap();
    subject.open("m3").unwrap();
}

#[test]
fn a_refusal_tells_nothing_of_the_quotas_other_models() {
    let mut subject = Subject::with_versions(3);
    let models = Scope::of([MODEL, "secret", "team/*"]).unwrap();
    subject.change(Change::Quota { models, limit_bytes: Some(25) }).unwrap();
    let message = subject.open("team/a").unwrap_err().message;
    assert!(["secret", "24", "25", "32"].iter().all(|word| !message.contains(word)), "{message}");
}
