//! Promise 2: a version is one step of one launch, and reads give its bytes.

use std::collections::BTreeMap;

use reshard_base::{Error, Result};
use reshard_catalog::{Command, Outcome};
use reshard_wire::VersionInfo;

use crate::{
    tensor::{Content, Part},
    world::{note, world},
};

#[derive(Default)]
pub(super) struct Record {
    /// The group of each opening token.
    groups: BTreeMap<u64, u64>,
}

fn content(model: &str, number: u64) -> Option<Content> {
    Content::from_meta(super::committed(model, number)?.info.meta.as_ref()?)
}

/// A rank that was in two groups could be told of either, and its launch would fence itself.
pub(super) fn applied(command: &Command, outcome: &Result<Outcome>) {
    let (Command::OpenGroup { group, .. }, Ok(Outcome::Group(id))) = (command, outcome) else { return };
    for token in &group.tokens {
        let first = *world().judge.reading.borrow_mut().groups.entry(*token).or_insert(*id);
        require!(Reading, first == *id, "one opening of {:?} is in groups {first} and {id}", group.run);
    }
}

pub(super) fn acknowledged(model: &str, number: u64, written: Content) {
    let committed = content(model, number);
    require!(Reading, committed == Some(written), "{written:?} went into version {number}: {committed:?}");
}

pub fn is_version(model: &str, number: u64, view: &Part, bytes: &[u8]) -> bool {
    content(model, number).is_some_and(|content| content.bytes(view) == bytes)
}

pub fn read(model: &str, version: &VersionInfo, view: &Part, bytes: &[u8]) {
    let number = version.number;
    note("version read", (model, number));
    let right = is_version(model, number, view, bytes);
    require!(Reading, right, "a read of version {number} of {model:?} gave wrong bytes");
}

pub fn failed(before: &[u8], after: &[u8], error: &Error) {
    require!(Reading, before == after, "a read changed the arrays, and then failed: {error}");
}
