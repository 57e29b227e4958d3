//! The committed bytes of the catalog's entries and snapshot must keep their meaning. If a test here fails, a
//! stored format has changed: see `crates/FORMATS.md`.

use std::{fs, path::PathBuf};

use reshard_base::{Error, ErrorKind::InvalidArgument, NodeId, decode};
use reshard_catalog::{Catalog, Command, Commit};
use reshard_wire::{
    Durability, ExtentId, Footprint, HoldId, PublishOptions, Selector,
    change::{Change, RequestId},
    launch::Footing,
};

use crate::{
    catalog::{commit, open},
    rig::{FIRST, MODEL, assert_refused, register},
};

fn fixture(name: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "tests/fixtures", name].iter().collect()
}

/// Every kind of entry, selector and error that format 1 has.
fn history() -> Vec<Command> {
    let model = || String::from(MODEL);
    let options = PublishOptions {
        version: Some(41),
        meta: Some("{}".into()),
        pin: Some("first".into()),
        ..Default::default()
    };
    let selectors =
        [Selector::Latest, Selector::Number(41), Selector::Pin("first".into()), Selector::After(3)];
    let hold = |(id, selector)| Command::Hold {
        id: HoldId(id),
        model: model(),
        selector,
        by_node: id == 1,
        tenure: reshard_wire::Tenure::Hour,
        credential: None,
    };
    let changes = [
        Change::Configure {
            model: model(),
            retain: Some(9),
            durability: Some(Durability::Memory),
            copies: None,
            archive: None,
        },
        Change::Pin { model: model(), version: 42, name: "second".into() },
        Change::Unpin { model: model(), name: "second".into() },
        Change::Remove { model: model(), version: Some(42) },
        Change::Remove { model: "absent".into(), version: None },
        Change::Drain { node: NodeId(2), draining: true },
        Change::RemoveNode(NodeId(4)),
        Change::Revoke(u64::MAX),
    ];
    let errors: [fn(&'static str) -> Error; 7] = [
        Error::conflict,
        Error::invalid,
        Error::not_found,
        Error::unavailable,
        Error::timeout,
        Error::denied,
        Error::full,
    ];
    let mut history: Vec<_> = (1..=4).map(|store| register(store, store)).collect();
    history.extend([open("a", &[1, 2]), Command::Commit(Commit { options, ..commit(1, 0) })]);
    history.push(Command::Commit(commit(1, 1)));
    history.extend((1..).zip(selectors).map(hold));
    history.push(Command::Release(vec![HoldId(2), HoldId(4)]));
    history.push(Command::Move {
        extent: ExtentId { publish: FIRST, index: 0 },
        from: NodeId(1),
        to: NodeId(3),
    });
    history.extend(
        (1u64..).zip(changes).map(|(request, change)| Command::Change { request: request.into(), change }),
    );
    history.extend(errors.map(|error| Command::EndGroup { group: 1, reason: error("a reason") }));
    history.push(open("b", &[3]));
    history
}

/// [`history`], and then what format 2 added.
fn format_2_history() -> Vec<Command> {
    let mut history = history();
    for (token, footing) in [(4, Footing::Reopened), (5, Footing::Apart)] {
        let Command::OpenGroup { mut group, layout } = open("c", &[token]) else { unreachable!() };
        group.footing = footing;
        history.push(Command::OpenGroup { group, layout });
    }
    let options =
        PublishOptions { step: Some(-400), pin: Some("first".into()), move_pin: true, ..Default::default() };
    let mut with_deltas = Commit { options, ..commit(4, 0) };
    with_deltas.extents[0].is_delta = true;
    history.push(Command::Commit(with_deltas));
    let change = Change::MovePin { model: MODEL.into(), version: 41, name: "first".into() };
    history.push(Command::Change { request: 99.into(), change });
    history
}

/// [`format_2_history`], and then what format 3 added.
fn format_3_history() -> Vec<Command> {
    let footprint = Some(Footprint { stored_bytes: 1 << 40, elements: 400, compared: 400, changed: 8 });
    let revert = Command::Revert { request: 900.into(), model: MODEL.into(), version: 44, time_ms: 9 };
    let refuse = Command::Refuse {
        request: RequestId { number: 901, after: Some(7) },
        reason: Error::not_found("a reason"),
    };
    let revoke = Command::Revoke { credential: 7, warrant: "a signature".into() };
    [format_2_history(), vec![Command::Commit(Commit { footprint, ..commit(4, 1) }), revert, refuse, revoke]]
        .concat()
}

fn stored_commands(format: &str) -> Vec<Command> {
    let stored = fs::read(fixture(format).join("commands.bin")).unwrap();
    let stored: Vec<Vec<u8>> = decode(&stored, "it").unwrap();
    stored.iter().map(|bytes| Command::from_stored(bytes).unwrap()).collect()
}

fn replay(commands: Vec<Command>) -> Catalog {
    let mut catalog = Catalog::default();
    commands.into_iter().for_each(|command| drop(catalog.apply(command)));
    catalog
}

/// The fixture of format 1 is one list, in which only decoding shows where each command ends.
fn format_1_commands() -> Vec<Command> {
    let stored = fs::read(fixture("format-1/commands.bin")).unwrap();
    let (count, mut rest) = stored.split_first().unwrap();
    let mut commands = Vec::new();
    while !rest.is_empty() {
        let whole = |len| Some((len, Command::from_stored(&rest[..len]).ok()?));
        let (len, command) = (1..=rest.len()).find_map(whole).unwrap();
        commands.push(command);
        rest = &rest[len..];
    }
    assert_eq!(commands.len(), usize::from(*count));
    commands
}

#[test]
fn stored_entries_keep_their_meaning() {
    let mut expected = history();
    for command in &mut expected {
        // In format 1, `After` meant the latest, even if that had been removed.
        if let Command::Hold { selector: selector @ Selector::After(_), .. } = command {
            *selector = Selector::Latest;
        }
    }
    assert_eq!(format_1_commands(), expected);
}

#[test]
fn entries_of_format_2_keep_their_meaning() {
    assert_eq!(stored_commands("format-2"), format_2_history());
}

#[test]
fn entries_and_snapshots_of_format_3_keep_their_meaning() {
    let commands = stored_commands("format-3");
    assert_eq!(commands, format_3_history());
    let stored = fs::read(fixture("format-3/catalog.bin")).unwrap();
    let catalog = Catalog::from_stored(&stored).unwrap();
    assert_eq!(catalog, replay(commands));
    assert_eq!(catalog.models[MODEL].versions[&44].info.changed_fraction(), Some(0.02));
}

#[test]
fn a_snapshot_of_format_2_keeps_its_meaning() {
    let stored = fs::read(fixture("format-2/catalog.bin")).unwrap();
    let (catalog, replayed) = (Catalog::from_stored(&stored).unwrap(), replay(format_2_history()));
    assert_eq!(catalog.to_stored(), replayed.to_stored());
    assert_eq!((&catalog.models, &catalog.holds), (&replayed.models, &replayed.holds));
    assert_eq!(catalog.models[MODEL].versions[&43].info.step, Some(-400));
    assert_eq!(catalog.groups[&4].sealed.footing, Footing::Apart);
}

#[test]
fn a_later_format_is_refused() {
    let mut stored = Catalog::default().to_stored();
    stored[2] += 1;
    assert_refused(Catalog::from_stored(&stored), InvalidArgument, "has format 5");
}

#[test]
fn a_stored_snapshot_opens_and_carries_on() {
    let mut catalog = Catalog::from_stored(&fs::read(fixture("format-1/catalog.bin")).unwrap()).unwrap();
    let numbers = |catalog: &Catalog| catalog.models[MODEL].versions.keys().copied().collect::<Vec<_>>();
    let replayed = replay(history());
    assert_eq!(
        (&catalog.models, &catalog.holds, &catalog.stores, &catalog.layouts, &catalog.revoked),
        (&replayed.models, &replayed.holds, &replayed.stores, &replayed.layouts, &replayed.revoked)
    );
    assert_eq!(numbers(&catalog), [41, 42]);
    catalog.apply(Command::Release(vec![HoldId(1)])).unwrap();
    catalog.apply(Command::Commit(commit(2, 0))).unwrap();
    assert_eq!(numbers(&catalog), [41, 43]);
}

#[test]
fn entries_and_snapshots_are_read_as_they_were_written() {
    for command in format_3_history() {
        assert_eq!(Command::from_stored(&command.to_stored()), Ok(command));
    }
    let catalog = replay(format_3_history());
    assert_eq!(Catalog::from_stored(&catalog.to_stored()), Ok(catalog));
}
