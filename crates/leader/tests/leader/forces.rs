//! What a forced majority keeps, parks and drops, and what an operator then does with a parked commit.

use reshard_base::{Error, ErrorKind::*, Hash, NodeId};
use reshard_catalog::{Catalog, Command, Commit, Outcome};
use reshard_wire::{
    ExtentId, HoldId, ParkedStatus, PublishId, PublishOptions, Selector,
    change::Change,
    limits::{BAND, GROUPS_PER_ERA},
    message::{CatalogRequest, CatalogResponse},
};

use crate::{
    catalog::{commit, open},
    rig::{FIRST, MODEL, Rig, assert_refused, register, with_stores},
};

fn with_versions(count: u64) -> Catalog {
    let mut catalog = with_stores();
    catalog.apply(open("a", &[1])).unwrap();
    (0..count).for_each(|sequence| _ = catalog.apply(Command::Commit(commit(1, sequence))).unwrap());
    catalog
}

fn publish(group: u64, sequence: u64) -> PublishId {
    PublishId { group, sequence }
}

fn change(request: u64, change: Change) -> Command {
    Command::Change { request: request.into(), change }
}

fn pin(request: u64, version: u64, name: &str) -> Command {
    change(request, Change::MovePin { model: MODEL.into(), version, name: name.into() })
}

fn promote(request: u64, publish: PublishId) -> Command {
    Command::Promote { request: request.into(), model: MODEL.into(), publish, time_ms: 9 }
}

/// The model's versions, each with its pins.
fn versions(catalog: &Catalog) -> Vec<(u64, String)> {
    let versions = catalog.models[MODEL].summary(Vec::new()).versions;
    versions.into_iter().map(|it| (it.number, it.pins.join(" "))).collect()
}

fn parked(catalog: &Catalog) -> Vec<(PublishId, String)> {
    catalog.parked_in(MODEL).into_iter().map(|it| (it.publish, it.pins.join(" "))).collect()
}

/// The first era, forced this many milliseconds into 2026.
fn forced_after(ms: i64) -> reshard_base::Era {
    reshard_base::Era { number: 1, forced_at_us: (1_767_225_600_000 + ms) as u64 * 1000 }
}

#[test]
fn forces_on_one_backup_start_as_far_apart_as_their_clocks_and_stay_in_their_band() {
    let starts = |ms| {
        let mut catalog = with_versions(2);
        catalog.force(forced_after(ms), []);
        assert_eq!(catalog.next_number("unheard"), catalog.numbers_above() + 1);
        catalog
    };
    let has_passed = |catalog: &Catalog, group| catalog.is_dead(PublishId { group, ..FIRST });
    let forced = [60_000, 120_000].map(starts);
    assert_eq!(forced.each_ref().map(Catalog::numbers_above), [BAND + 60_000, BAND + 120_000]);
    assert_eq!(forced.each_ref().map(|it| has_passed(it, GROUPS_PER_ERA + 500)), [false, true]);
    for catalog in [-1_767_225_600_000, -1, 1 << 50].map(starts) {
        assert_eq!(catalog.numbers_above() / BAND, 1);
        assert!(has_passed(&catalog, GROUPS_PER_ERA) && !has_passed(&catalog, 2 * GROUPS_PER_ERA));
    }
}

#[test]
fn a_force_ends_every_group_and_gives_no_number_to_a_commit_in_doubt() {
    let mut catalog = with_versions(2);
    let numbered =
        |version| Commit { options: PublishOptions { version, ..Default::default() }, ..commit(1, 3) };
    // A retry, a new commit, and one that is refused for its number.
    let in_doubt = [commit(1, 1), commit(1, 2), numbered(Some(2))].map(Command::Commit);
    catalog.force(forced_after(0), in_doubt);
    assert_eq!((catalog.latest(MODEL), parked(&catalog)), (Some(2), vec![(publish(1, 2), "".into())]));
    assert_eq!([2, 3].map(|sequence| catalog.is_dead(publish(1, sequence))), [false, true]);
    assert_eq!(catalog.outcome(publish(1, 1)), Ok(Some(2)));
    assert_refused(catalog.apply(Command::Commit(commit(1, 2))), Conflict, "a forced majority");
    assert_eq!(Catalog::from_stored(&catalog.to_stored()), Ok(catalog));
}

#[test]
fn a_parked_commit_keeps_its_layout_its_store_and_its_pins_until_it_is_promoted() {
    let (mut catalog, id) = (with_versions(1), publish(2, 0));
    catalog.apply(pin(1, 1, "taken")).unwrap();
    let options = PublishOptions { pin: Some("own".into()), ..Default::default() };
    let moved = Command::Move { extent: ExtentId { publish: id, index: 0 }, from: NodeId(2), to: NodeId(4) };
    let published = Command::Commit(Commit { options, ..commit(2, 0) });
    catalog.force(forced_after(0), [open("b", &[2]), published, pin(2, 2, "taken"), register(4, 4), moved]);
    assert_eq!(parked(&catalog), [(id, "own taken".into())]);
    assert_eq!(catalog.version_of(id).unwrap().extents[0].holders, [NodeId(1), NodeId(4)].into());
    assert_refused(catalog.apply(change(3, Change::RemoveNode(NodeId(4)))), Conflict, "still holds");

    // A second force changes none of that, even with the promotion in doubt.
    catalog.force(forced_after(5), [promote(4, id)]);
    assert!(catalog.layouts.contains_key(&Hash::of(b"b")));
    for _ in 0..2 {
        assert_eq!(catalog.apply(promote(4, id)), Ok(Outcome::Version(BAND + 6)));
    }
    assert_eq!(versions(&catalog), [(1, "taken".into()), (BAND + 6, "own".into())]);
    assert_eq!(catalog.version_of(id).unwrap().info.reverted_to, Some(BAND + 6));
    assert!(parked(&catalog).is_empty() && !catalog.is_dead(id));
}

#[test]
fn a_force_drops_removals_in_doubt_and_applies_pins_and_revocations() {
    let mut catalog = with_versions(4);
    catalog.apply(pin(1, 1, "old")).unwrap();
    let in_doubt = [
        pin(2, 2, "new"),
        pin(3, 3, "old"),
        change(4, Change::Unpin { model: MODEL.into(), name: "new".into() }),
        change(5, Change::Remove { model: MODEL.into(), version: Some(2) }),
        Command::Revert { request: 6.into(), model: MODEL.into(), version: 1, time_ms: 9 },
        change(
            7,
            Change::Configure {
                model: MODEL.into(),
                retain: Some(1),
                durability: None,
                copies: None,
                archive: None,
            },
        ),
        Command::Revoke { credential: 7, warrant: "signed".into() },
    ];
    catalog.force(forced_after(0), in_doubt);
    assert_eq!(
        versions(&catalog),
        [(1, "old"), (2, "new"), (3, "in-doubt.3.old"), (4, "")].map(|(n, pins)| (n, pins.into()))
    );
    assert_eq!(parked(&catalog), [(FIRST, "".into())]);
    assert!(catalog.revoked.contains(&7) && catalog.warrants.contains_key(&7));
}

#[test]
fn a_model_is_removed_only_once_its_parked_commits_are_discarded() {
    let mut catalog = with_stores();
    catalog.force(forced_after(0), [open("a", &[1]), Command::Commit(commit(1, 0))]);
    let remove = |request| change(request, Change::Remove { model: MODEL.into(), version: None });
    let discard =
        |request, model: &str| change(request, Change::Discard { model: model.into(), publish: FIRST });
    assert_refused(catalog.apply(remove(1)), Conflict, "parked commit 1.0");
    assert_refused(catalog.apply(discard(2, "other")), NotFound, "no parked commit 1.0");
    catalog.apply(discard(3, MODEL)).unwrap();
    assert!(catalog.is_dead(FIRST) && catalog.layouts.is_empty());
    catalog.apply(remove(4)).unwrap();
}

#[test]
fn a_restored_catalog_has_no_holds_and_no_revocations() {
    let mut catalog = with_versions(1);
    let hold = Command::Hold {
        id: HoldId(1),
        model: MODEL.into(),
        selector: Selector::Latest,
        by_node: false,
        tenure: Default::default(),
        credential: None,
    };
    catalog.apply(hold).unwrap();
    catalog.apply(Command::Revoke { credential: 7, warrant: "signed".into() }).unwrap();
    catalog.forget_clients();
    assert!(catalog.holds.is_empty() && catalog.revoked.is_empty() && catalog.warrants.is_empty());
}

#[test]
fn a_parked_commit_is_listed_and_is_promoted_only_once_its_holders_confirm_it() {
    let (mut rig, id) = (Rig::with_version(), publish(1, 1));
    rig.catalog.force(forced_after(0), [Command::Commit(commit(1, 1))]);
    assert!(matches!(&rig.status().parked[..], [ParkedStatus { publish, .. }] if *publish == id));
    let request =
        |number: u64| CatalogRequest::Promote { request: number.into(), model: MODEL.into(), publish: id };
    let call = rig.send(request(7));
    rig.answer(2, Err(Error::not_found("it lacks the extent")));
    assert!(matches!(rig.reply(call), Some(Ok(CatalogResponse::Unconfirmed(..)))));
    rig.confirm_all();
    assert_eq!(rig.catalog.latest(MODEL), Some(1));

    let call = rig.send(request(7));
    rig.confirm_all();
    assert_eq!(rig.reply(call), Some(Ok(CatalogResponse::Numbers(vec![BAND + 1]))));
    assert_refused(rig.ask(request(8)), NotFound, "no parked commit 1.1");
}
