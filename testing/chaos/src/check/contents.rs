//! The bytes that readers got, and those on the nodes' disks, are the ones that were published.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use reshard_base::checksum;

use super::{History, Judge, kept::Keeping};
use crate::{
    extents::{Extent, Publish},
    models::{Edition, Model, Region, tally},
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

/// What all stores had on their disks at about one time.
pub struct Survey<'a> {
    name: &'a str,
    from: Time,
    to: Time,
    /// By the tally of all of a publish's extents. A step that changes nothing has that of the one before.
    copies: HashMap<u64, Vec<Copies>>,
    /// The last harm that may still have been unrepaired.
    harmed: Option<Time>,
}

/// The fewest nodes that have any one extent of a publish.
struct Copies {
    publish: Publish,
    intact: usize,
}

/// The nodes that have each extent intact.
#[derive(Default)]
struct Holders<'a> {
    intact: BTreeMap<Extent, BTreeSet<&'a str>>,
}

impl Holders<'_> {
    fn by_tally(&self) -> HashMap<u64, Vec<Copies>> {
        let mut copies = HashMap::<_, Vec<_>>::new();
        for extents in Vec::from_iter(&self.intact).chunk_by(|(a, _), (b, _)| a.publish == b.publish) {
            let publish = extents[0].0.publish;
            let intact = extents.iter().map(|(_, nodes)| nodes.len()).min().unwrap_or(0);
            let total = extents.iter().map(|(extent, _)| extent.tally).fold(0, u64::wrapping_add);
            copies.entry(total).or_default().push(Copies { publish, intact });
        }
        copies
    }
}

pub fn surveys(entries: &[Entry]) -> Vec<Survey<'_>> {
    let mut gathered = BTreeMap::<&str, (Survey, Holders)>::new();
    let mut harmed = None;
    for entry in entries {
        match &entry.event {
            Event::Harm => harmed = Some(entry.to),
            Event::Repaired => harmed = None,
            Event::Listing { survey: name, node, extents, .. } => {
                let new = Survey { name, from: entry.from, to: entry.to, copies: HashMap::new(), harmed };
                let (survey, holders) = gathered.entry(name).or_insert((new, Holders::default()));
                (survey.from, survey.to) = (survey.from.min(entry.from), entry.to);
                extents.iter().for_each(|extent| _ = holders.intact.entry(*extent).or_default().insert(node));
            }
            _ => {}
        }
    }
    gathered.into_values().map(|(survey, holders)| Survey { copies: holders.by_tally(), ..survey }).collect()
}

impl Survey<'_> {
    /// Whether these copies are enough for a version whose first bytes were stored at this time.
    fn accepts(&self, copies: &Copies, stored_from: Option<Time>) -> bool {
        match self.harmed {
            Some(at) if Some(at) >= stored_from => copies.intact >= 1,
            _ => copies.intact >= 2,
        }
    }
}

/// Whether the extents with this name may be those of `edition`, rather than those of a step with the same bytes.
fn may_be(history: &History, edition: Edition, id: Publish) -> bool {
    let ids = &history.publishes[&edition].ids;
    let mut launch =
        history.publishes.range(Edition { step: 0, ..edition }..=Edition { step: u32::MAX, ..edition });
    ids.contains(&id) || (ids.is_empty() && !launch.any(|(_, other)| other.ids.contains(&id)))
}

/// Every version that had to exist during a survey is found by its contents, twice.
pub fn check_copies(judge: &mut Judge, keeping: &Keeping, surveys: &[Survey]) {
    let (history, model) = (keeping.history, keeping.history.model);
    let mut tallies = BTreeMap::new();
    for survey in surveys {
        let claims: BTreeMap<_, _> =
            keeping.throughout(survey.from, survey.to).map(|it| (it.version, it.why)).collect();
        for (number, why) in claims.into_iter().filter(|(number, _)| history.is_on_disk(Some(*number))) {
            let Some(version) = history.versions.get(&number) else { continue };
            let mut found = Vec::new();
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
            if !found.iter().any(|copies| survey.accepts(copies, stored_from)) {
                let (model, name) = (model.name(), survey.name);
                let copies = found.iter().map(|copies| copies.intact).max().unwrap_or(0);
                let what = format!(
                    "{model}: version {number} is {why}, but survey {name:?} found some of its bytes on {copies} nodes"
                );
                judge.violation(Rule::Copies, survey.from, what);
            }
        }
    }
}
