//! A trainer that has claimed its model and then loaded commits only on top of what it loaded, or of its own versions.

use std::collections::BTreeMap;

use reshard_wire::VersionInfo;

use crate::{
    drills::MODEL,
    tensor::Content,
    world::{note, world},
};

/// By trainer, the version that it goes on from.
#[derive(Default)]
pub(super) struct Record(BTreeMap<u64, Option<u64>>);

pub fn loaded(trainer: u64, number: Option<u64>) {
    world().judge.claims.borrow_mut().0.insert(trainer, number);
}

pub(super) fn committed(model: &str, version: &VersionInfo, before: Option<u64>) {
    let content = version.meta.as_deref().and_then(Content::from_meta).filter(|_| model == MODEL);
    let world = world();
    let mut record = world.judge.claims.borrow_mut();
    let Some(known) = content.and_then(|it| record.0.get_mut(&it.launch)) else { return };
    let known = known.replace(version.number);
    note("trainer went on", (content, known));
    require!(Order, known == before, "{content:?} went on from {known:?}, and was committed over {before:?}");
}
