//! The bytes that readers got, and those on the nodes' disks, are the ones that were published.

use std::collections::{BTreeMap, HashMap};

use reshard_base::checksum;

use super::{
    History, Judge,
    kept::Keeping,
    survey::{Copies, Survey},
};
use crate::{
    extents::Publish,
    models::{Edition, Model, Region, tally},
    record::Call,
    report::Rule,
};

/// How many versions to each side are tried when telling whose bytes a wrong read got.
const SUSPECTS: u64 = 12;
/// Naming suspects is slow, so only the first wrong reads get it.
const MAX_DIAGNOSED: u64 = 10;

pub fn check_reads(judge: &mut Judge, history: &History) {
    let (model, mut reads) = (history.model, BTreeMap::<u64, Vec<_>>::new());
    for (entry, call) in &history.calls {
        match call {
            Call::Read { version, regions, result: Ok(sums) } => {
                reads.entry(*version).or_default().push((entry, regions, sums))
            }
            Call::Scribbled => judge.blame(
                Rule::Bytes,
                model,
                entry,
                "a read failed or was cancelled, and changed its destinations",
            ),
            Call::Claimed { said, read } if said != read => {
                let what = format!("the reader says that its arrays hold {said:?}, but they hold {read:?}");
                judge.blame(Rule::Bytes, model, entry, what)
            }
            _ => {}
        }
    }
    for (number, reads) in reads {
        let editions = history.versions.get(&number).map_or(&[][..], |version| &version.editions);
        let mut expected = HashMap::<&Region, Vec<u64>>::new();
        for (entry, regions, sums) in reads {
            judge.report.checked.reads += 1;
            for (at, region) in regions.iter().enumerate() {
                judge.report.checked.read_bytes += model.shard(region).bytes();
                let right = expected
                    .entry(region)
                    .or_insert_with(|| editions.iter().map(|it| sum(model, *it, region)).collect());
                if sums.get(at).is_some_and(|sum| right.contains(sum)) {
                    continue;
                }
                let diagnose = judge.report.violation_count < MAX_DIAGNOSED;
                let whose =
                    sums.get(at).filter(|_| diagnose).and_then(|got| whose(history, number, region, *got));
                let whose =
                    whose.map(|version| format!("; they are version {version}'s")).unwrap_or_default();
                judge.blame(
                    Rule::Bytes,
                    model,
                    entry,
                    format_args!("version {number} gave wrong bytes for {region:?}{whose}"),
                );
                break;
            }
        }
    }
}

fn sum(model: Model, edition: Edition, region: &Region) -> u64 {
    checksum(&model.bytes(edition, region))
}

fn whose(history: &History, number: u64, region: &Region, got: u64) -> Option<u64> {
    let mut suspects =
        history.versions.range(number.saturating_sub(SUSPECTS)..number.saturating_add(SUSPECTS));
    let found = suspects
        .find(|(_, it)| it.editions.iter().any(|edition| sum(history.model, *edition, region) == got));
    found.map(|(number, _)| *number)
}

/// Whether the extents with this name may be those of `edition`, rather than those of a step with the same bytes.
fn may_be(history: &History, edition: Edition, id: Publish) -> bool {
    let ids = &history.publishes[&edition].ids;
    let mut launch =
        history.publishes.range(Edition { step: 0, ..edition }..=Edition { step: u32::MAX, ..edition });
    ids.contains(&id) || (ids.is_empty() && !launch.any(|(_, other)| other.ids.contains(&id)))
}

/// Every version that had to exist during a survey is found by its contents: in the `wanted` whole chains once it is acknowledged,
/// and before that in files that would outlive any one node.
pub fn check_copies(judge: &mut Judge, keeping: &Keeping, surveys: &[Survey], wanted: usize) {
    let (history, model) = (keeping.history, keeping.history.model);
    let mut tallies = BTreeMap::new();
    for survey in surveys {
        let claims: BTreeMap<_, _> =
            keeping.throughout(survey.from, survey.to).map(|it| (it.version, it.why)).collect();
        for (number, why) in claims.into_iter().filter(|(number, _)| history.is_on_disk(Some(*number))) {
            let Some(version) = history.versions.get(&number) else { continue };
            let mut found = Vec::<&Copies>::new();
            for edition in version.editions.iter().copied() {
                let parts = || model.whole().into_iter().map(|region| tally(&model.bytes(edition, &region)));
                let total = tallies.entry(edition).or_insert_with(|| parts().fold(0, u64::wrapping_add));
                let alike = survey.copies.get(total).into_iter().flatten();
                found.extend(alike.filter(|copies| may_be(history, edition, copies.publish)));
            }
            let stored_from =
                version.editions.iter().filter_map(|edition| history.publishes[edition].first_began).min();
            // The holders confirm a revert, so no earlier harm excuses it.
            let stored_from = if version.is_revert { Some(version.began) } else { stored_from };
            judge.report.checked.versions_on_disk += 1;
            let is_saved = history.acknowledged(number).is_some_and(|at| history.before(at, survey.from));
            let accepts = |copies| {
                if is_saved {
                    survey.accepts(copies, stored_from, wanted)
                } else {
                    survey.accepts_unsaved(copies, stored_from)
                }
            };
            judge.report.reached.unsaved_on_disk +=
                u64::from(!is_saved && history.unsaved.contains_key(&number));
            if !found.iter().any(|copies| accepts(copies)) {
                let (model, name) = (model.name(), survey.name);
                let (whole, new) = found.iter().map(|it| (it.intact, it.new)).max().unwrap_or_default();
                let state = if is_saved { "saved" } else { "committed" };
                let what = format!(
                    "{model}: version {number} is {state} and {why}, but survey {name:?} found an extent's chain on \
                     {whole} nodes, and its new bytes on {new}"
                );
                judge.violation(Rule::Copies, survey.from, what);
            }
        }
    }
}
