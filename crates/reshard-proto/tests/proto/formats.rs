//! The committed bytes of the catalog's entries and snapshot must keep their meaning. If a test here fails, a
//! stored format has changed: see `docs/formats.md`.

use std::{fs, path::PathBuf};

use reshard_base::{Error, NodeId, decode, encode};
use reshard_proto::{
    Durability, ExtentId, HoldId, PublishOptions, Selector,
    catalog::{Catalog, Change, Command, Commit},
};

use crate::{
    catalog::{commit, open},
    rig::{FIRST, MODEL, register},
};

fn fixture(name: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "tests/fixtures/format-1", name].iter().collect()
}

/// Every kind of entry, selector and error.
fn history() -> Vec<Command> {
    let model = || String::from(MODEL);
    let options = PublishOptions { version: Some(41), meta: Some("{}".into()), pin: Some("first".into()) };
    let selectors =
        [Selector::Latest, Selector::Number(41), Selector::Pin("first".into()), Selector::After(3)];
    let hold = |(id, selector)| Command::Hold { id: HoldId(id), model: model(), selector, by_node: id == 1 };
    let changes = [
        Change::Configure { model: model(), retain: Some(9), durability: Some(Durability::Memory) },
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
    history.extend((1..).zip(changes).map(|(request, change)| Command::Change { request, change }));
    history.extend(errors.map(|error| Command::EndGroup { group: 1, reason: error("a reason") }));
    history.push(open("b", &[3]));
    history
}

fn replay(commands: Vec<Command>) -> Catalog {
    let mut catalog = Catalog::default();
    commands.into_iter().for_each(|command| drop(catalog.apply(command)));
    catalog
}

#[test]
fn stored_entries_keep_their_meaning() {
    let stored = fs::read(fixture("commands.bin")).unwrap();
    assert_eq!(decode::<Vec<Command>>(&stored, "the fixture").unwrap(), history());
}

#[test]
fn a_stored_snapshot_opens_and_carries_on() {
    let stored = fs::read(fixture("catalog.bin")).unwrap();
    let mut catalog: Catalog = decode(&stored, "the fixture").unwrap();
    assert_eq!(encode(&catalog), stored);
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
#[ignore = "writes the fixtures of a new format"]
fn write_fixtures() {
    for (name, bytes) in [("commands.bin", encode(&history())), ("catalog.bin", encode(&replay(history())))] {
        std::io::Write::write_all(&mut fs::File::create_new(fixture(name)).unwrap(), &bytes).unwrap();
    }
}
