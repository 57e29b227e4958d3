//! One model's readers as users see them, with each group's ranks merged.

use std::collections::BTreeMap;

use super::register::Member;
use crate::Step;
use reshard_catalog::Model;
use reshard_wire::{Fleet, ReaderState, ReaderStatus, message::ReaderReport};

/// A reader, or all ranks of a group.
#[derive(Clone, Copy)]
pub(super) struct Listed<'a> {
    pub name: &'a str,
    host: &'a str,
    pub version: Option<u64>,
    pub is_silent: bool,
    pub is_followed: bool,
    /// The last roll call that all of it has answered.
    pub answered: u64,
}

impl Listed<'_> {
    /// The reader, as silent if it hasn't answered `roll`.
    pub fn since(self, roll: u64) -> Self {
        Self { is_silent: self.is_silent || self.answered < roll, ..self }
    }

    pub fn status(&self, model: Option<&Model>) -> ReaderStatus {
        let state = match self.version {
            _ if self.is_silent => ReaderState::Silent,
            None => ReaderState::Empty,
            version if version == model.and_then(Model::newest) => ReaderState::Current,
            Some(version) if model.is_some_and(|model| model.is_pinned(version)) => ReaderState::Pinned,
            Some(_) => ReaderState::Behind,
        };
        ReaderStatus { name: self.name.into(), host: self.host.into(), version: self.version, state }
    }
}

/// The readers that these members make, by name. Ranks with the same name and group are one reader.
pub(super) fn merge(mut members: Vec<Member<'_>>) -> Vec<Listed<'_>> {
    members.sort_by_key(|&Member { report, .. }| (&report.name, report.group, report.ranks, report.rank));
    members.chunk_by(|one, other| are_one(one.report, other.report)).map(merge_group).collect()
}

pub(super) fn are_one(one: &ReaderReport, other: &ReaderReport) -> bool {
    one.ranks > 1 && (&one.name, one.group, one.ranks) == (&other.name, other.group, other.ranks)
}

/// A group has a version only if every rank is there and has it.
fn merge_group<'a>(group: &[Member<'a>]) -> Listed<'a> {
    let first = group[0].report;
    let present = group.chunk_by(|one, other| one.report.rank == other.report.rank).count();
    let agree = group.iter().all(|member| member.report.version == first.version);
    Listed {
        name: &first.name,
        host: &first.host,
        version: first.version.filter(|_| agree && present == first.ranks as usize),
        is_silent: group.iter().any(|member| member.is_silent),
        is_followed: group.iter().all(|member| member.report.is_followed),
        answered: group.iter().map(|member| member.answered).min().unwrap_or(0),
    }
}

/// The readers of each model that is `wanted`.
pub(super) fn by_model<'a>(
    members: impl Iterator<Item = Member<'a>>,
    wanted: impl Fn(&str) -> bool,
) -> BTreeMap<&'a str, Vec<Listed<'a>>> {
    let mut models = BTreeMap::<&str, Vec<_>>::new();
    for member in members.filter(|member| wanted(&member.report.model)) {
        models.entry(&member.report.model).or_default().push(member);
    }
    models.into_iter().map(|(model, members)| (model, merge(members))).collect()
}

pub(super) fn describe<'a>(step: &Step, name: &str, listed: impl Iterator<Item = Listed<'a>>) -> Fleet {
    let model = step.catalog.models.get(name);
    let newest = model.and_then(|model| model.visible().next_back()).map(|version| &version.info);
    let readers: Vec<_> = listed.map(|reader| reader.status(model)).collect();
    Fleet {
        model: name.to_owned(),
        newest: newest.map(|version| version.number),
        commit_age_s: newest.map(|version| step.unix_ms.saturating_sub(version.time_ms) / 1000),
        counts: ReaderState::ALL.map(|state| readers.iter().filter(|it| it.state == state).count() as u64),
        readers,
    }
}
