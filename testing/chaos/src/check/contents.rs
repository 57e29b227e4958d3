//! The bytes that readers got, and those on the nodes' disks, are the ones that were published.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use reshard_base::checksum;
use reshard_client::Durability;

use super::{History, Judge, kept::Keeping};
use crate::{
    extents::Extent,
    models::{Model, Region, Stamp, tally},
    record::{Call, Entry, Event, Time},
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
        let stamps = history.versions.get(&number).map_or(&[][..], |version| &version.stamps);
        let mut expected = HashMap::<&Region, Vec<u64>>::new();
        for (entry, regions, sums) in reads {
            judge.report.checked.reads += 1;
            for (at, region) in regions.iter().enumerate() {
                judge.report.checked.read_bytes += model.shard(region).bytes();
                let right = expected
                    .entry(region)
                    .or_insert_with(|| stamps.iter().map(|it| sum(model, *it, region)).collect());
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

fn sum(model: Model, stamp: Stamp, region: &Region) -> u64 {
    checksum(&model.bytes(stamp, region))
}

fn whose(history: &History, number: u64, region: &Region, got: u64) -> Option<u64> {
    let mut suspects =
        history.versions.range(number.saturating_sub(SUSPECTS)..number.saturating_add(SUSPECTS));
    let found =
        suspects.find(|(_, it)| it.stamps.iter().any(|stamp| sum(history.model, *stamp, region) == got));
    found.map(|(number, _)| *number)
}

/// What all stores had on their disks at about one time.
pub struct Survey<'a> {
    name: &'a str,
    from: Time,
    to: Time,
    /// By the tally of all of a publish's extents: the fewest nodes that have any one of them.
    copies: HashMap<u64, usize>,
    /// The last harm that may still have been unrepaired.
    harmed: Option<Time>,
}

pub fn surveys(entries: &[Entry]) -> Vec<Survey<'_>> {
    let mut gathered = BTreeMap::<&str, (Survey, BTreeMap<Extent, BTreeSet<&str>>)>::new();
    let mut harmed = None;
    for entry in entries {
        match &entry.event {
            Event::Harm => harmed = Some(entry.to),
            Event::Repaired => harmed = None,
            Event::Listing { survey: name, node, extents } => {
                let new = Survey { name, from: entry.from, to: entry.to, copies: HashMap::new(), harmed };
                let (survey, holders) = gathered.entry(name).or_insert((new, BTreeMap::new()));
                (survey.from, survey.to) = (survey.from.min(entry.from), entry.to);
                extents.iter().for_each(|extent| _ = holders.entry(*extent).or_default().insert(node));
            }
            _ => {}
        }
    }
    let surveys = gathered.into_values().map(|(mut survey, holders)| {
        for publish in Vec::from_iter(holders).chunk_by(|(a, _), (b, _)| a.publish == b.publish) {
            let total = publish.iter().map(|(extent, _)| extent.tally).fold(0, u64::wrapping_add);
            survey.copies.insert(total, publish.iter().map(|(_, nodes)| nodes.len()).min().unwrap_or(0));
        }
        survey
    });
    surveys.collect()
}

/// Every version that had to exist during a survey is found by its contents, twice.
pub fn check_copies(judge: &mut Judge, keeping: &Keeping, surveys: &[Survey]) {
    let (history, model) = (keeping.history, keeping.history.model);
    let mut tallies = BTreeMap::new();
    for survey in surveys.iter().filter(|_| model.spec().durability == Durability::Disk) {
        let claims: BTreeMap<_, _> =
            keeping.throughout(survey.from, survey.to).map(|it| (it.version, it.why)).collect();
        for (number, why) in claims {
            let Some(version) = history.versions.get(&number) else { continue };
            let copies = version.stamps.iter().filter_map(|stamp| {
                let parts = || model.whole().into_iter().map(|region| tally(&model.bytes(*stamp, &region)));
                survey.copies.get(tallies.entry(*stamp).or_insert_with(|| parts().fold(0, u64::wrapping_add)))
            });
            let copies = copies.max().copied().unwrap_or(0);
            let stored_from =
                version.stamps.iter().filter_map(|stamp| history.publishes[stamp].first_began).min();
            let needed = if survey.harmed.is_some() && survey.harmed >= stored_from { 1 } else { 2 };
            judge.report.checked.versions_on_disk += 1;
            if copies < needed {
                let (model, name) = (model.name(), survey.name);
                let what = format!(
                    "{model}: version {number} is {why}, but survey {name:?} found some of its bytes on {copies} nodes"
                );
                judge.violation(Rule::Copies, survey.from, what);
            }
        }
    }
}
