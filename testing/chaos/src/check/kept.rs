//! A version exists for as long as it is retained, pinned or held, or no newer one is saved.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use reshard_base::{Error, ErrorCode, ErrorKind};
use reshard_client::Selector;

use super::{History, Judge, forced::Lapse, order::latest_in};
use crate::{
    load::MAX_SILENCE,
    record::{Call, Entry, Time},
    report::Rule,
};

/// A time during which a version certainly had to exist.
pub struct Claim {
    pub version: u64,
    pub during: Range<Time>,
    pub why: &'static str,
}

/// The only kind of claim that outlasts a removal.
const HELD: &str = "held";

pub struct Keeping<'a> {
    pub history: &'a History<'a>,
    /// In the order of their starts.
    claims: Vec<Claim>,
    /// For each claim, the last end of it and all before it.
    reach: Vec<Time>,
    pins: BTreeMap<&'a str, (u64, Range<Time>)>,
    /// When each version was first asked to be removed.
    removals: BTreeMap<u64, Time>,
}

impl<'a> Keeping<'a> {
    pub fn new(history: &'a History<'a>) -> Self {
        let (mut claims, mut pins, mut removals) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
        for (number, version) in history.versions.iter().filter(|(_, version)| !version.is_revert) {
            let pin = version.claims.first().and_then(|edition| history.publishes[edition].pin);
            let since = history.acknowledged(*number).unwrap_or(Time::MAX);
            pins.extend(pin.map(|pin| (pin, (*number, since..Time::MAX))));
        }
        let (mut unpins, mut holds) = (BTreeMap::new(), BTreeMap::new());
        for (entry, call) in &history.calls {
            match call {
                Call::Pinned { name, version } => _ = pins.insert(name, (*version, entry.to..Time::MAX)),
                Call::Unpinning(name) => _ = unpins.entry(name.as_str()).or_insert(entry.from),
                Call::Removing(version) => _ = removals.entry(*version).or_insert(entry.from),
                Call::Held(version) => _ = holds.insert((*version, entry.from), entry.to),
                Call::HeldInSilence(version) => {
                    let releases = history.releases.iter().filter(|release| release.to >= entry.from);
                    let until = releases.map(|release| release.from).fold(entry.to, Time::min);
                    holds
                        .entry((*version, entry.from))
                        .and_modify(|to| *to = until.max(*to))
                        .or_insert(until);
                }
                _ => {}
            }
        }
        for (name, (version, during)) in &mut pins {
            during.end = unpins.get(name).copied().unwrap_or(Time::MAX);
            claims.push(Claim { version: *version, during: during.clone(), why: "pinned" });
        }
        claims.extend(holds.into_iter().map(|((version, from), to)| Claim {
            version,
            during: from..to,
            why: HELD,
        }));
        claims.extend(retention(history, &removals));
        for lapse in &history.lapses {
            forget(history, *lapse, &mut claims);
            for (version, during) in pins.values_mut().filter(|(_, during)| during.start > lapse.from) {
                let stands = |claim: &Claim| (claim.version, &claim.during) == (*version, &*during);
                if !claims.iter().any(stands) {
                    during.end = during.end.min(lapse.to);
                }
            }
        }
        claims.sort_by_key(|claim| claim.during.start);
        let reach = claims.iter().scan(Time::MIN, |end, claim| {
            *end = claim.during.end.max(*end);
            Some(*end)
        });
        Self { history, reach: reach.collect(), claims, pins, removals }
    }

    fn covers(&self, during: &Range<Time>, from: Time, to: Time) -> bool {
        self.history.before(during.start, from) && self.history.before(to, during.end)
    }

    /// The claims that last from before `from` until after `to`.
    pub fn throughout(&self, from: Time, to: Time) -> impl Iterator<Item = &Claim> {
        let begun = self.claims.partition_point(|claim| claim.during.start < from);
        let over = self.reach.partition_point(|end| *end <= to).min(begun);
        self.claims[over..begun].iter().filter(move |claim| self.covers(&claim.during, from, to))
    }

    /// Removing a held version hides it from others, though its holder still reads it.
    fn visible_during(&self, entry: &Entry) -> impl Iterator<Item = &Claim> {
        self.throughout(entry.from, entry.to).filter(|claim| {
            claim.why != HELD
                || self.removals.get(&claim.version).is_none_or(|at| self.history.before(entry.to, *at))
        })
    }

    /// Why `selector` had to resolve for the whole of this call.
    fn why_it_exists(&self, entry: &Entry, selector: &Selector) -> Option<&'static str> {
        match selector {
            Selector::Number(number) => {
                self.visible_during(entry).find(|it| it.version == *number).map(|it| it.why)
            }
            Selector::Pin(name) => {
                let pin = self.pins.get(name.as_str());
                pin.filter(|(_, during)| self.covers(during, entry.from, entry.to)).map(|_| "pinned")
            }
            Selector::Changed(..) => None,
            Selector::Step(_) => unreachable!("no load names a step"),
            // The call holds what it resolves, unless it takes so long that its lease may end.
            Selector::Latest | Selector::After(_) => {
                let first = self.history.versions.values().next()?.first_seen.to;
                (self.history.before(first, entry.from)
                    && entry.to - entry.from < MAX_SILENCE
                    && !self.history.awaits_commit_since_forced(entry))
                .then_some("the latest")
            }
        }
    }

    fn named_by(&self, selector: &Selector) -> Option<u64> {
        match selector {
            Selector::Number(number) => Some(*number),
            Selector::Pin(name) | Selector::Changed(name, _) => {
                self.pins.get(name.as_str()).map(|(version, _)| *version)
            }
            Selector::Latest | Selector::After(_) => None,
            Selector::Step(_) => unreachable!("no load names a step"),
        }
    }

    fn denies(&self, error: &Error, version: Option<u64>) -> bool {
        let may_be_lost = !self.history.is_on_disk(version);
        let is_lost = error.code == ErrorCode::VersionLost || error.message.contains("is lost");
        error.kind == ErrorKind::NotFound && !(may_be_lost && is_lost)
    }
}

/// Ends the claims that a forced majority may have broken: those that were made in its lapse, and all on the
/// older versions that nothing kept throughout it, since those may have been lost or deleted.
fn forget(history: &History, lapse: Lapse, claims: &mut [Claim]) {
    let spans = |claim: &&Claim| claim.during.start < lapse.from && lapse.to < claim.during.end;
    let kept: BTreeSet<_> = claims.iter().filter(spans).map(|claim| claim.version).collect();
    for claim in claims {
        let is_older = history.versions.get(&claim.version).is_some_and(|version| version.began <= lapse.to);
        if lapse.overlaps(claim.during.start, claim.during.start)
            || (is_older && !kept.contains(&claim.version))
        {
            claim.during.end = claim.during.end.min(lapse.to);
        }
    }
}

/// A version is retained until `retain` newer ones may have committed, and one of them may have been saved.
fn retention(history: &History, removals: &BTreeMap<u64, Time>) -> Vec<Claim> {
    // Until each time, no number above its key had committed.
    let mut ceilings = BTreeMap::<u64, Time>::new();
    let answers = history.calls.iter().filter_map(|(entry, call)| {
        let latest = latest_in(call)?;
        // After a forced majority, an older version may be the latest again although newer ones had committed.
        let is_revived = |lapse: &Lapse| {
            lapse.to < entry.to
                && history.versions.get(&latest).is_none_or(|version| version.began <= lapse.to)
        };
        (!history.lapses.iter().any(is_revived)).then_some((latest, history.asked(entry, call)))
    });
    let publishes =
        history.versions.iter().map(|(number, version)| (number.saturating_sub(1), version.began));
    let newest = history.versions.keys().last().copied().unwrap_or(0);
    let unheard = (history.unheard_of(u64::MAX).count() + history.open_reverts().count()) as u64;
    for (ceiling, until) in answers.chain(publishes).chain([(newest.saturating_add(unheard), Time::MAX)]) {
        ceilings.entry(ceiling).and_modify(|time| *time = until.max(*time)).or_insert(until);
    }
    let spare = u64::from(history.model.spec().retain) - 1;
    let claim = |(&version, it): (&u64, &super::history::Version)| {
        let until = ceilings.range(version..=version.saturating_add(spare)).map(|(_, until)| *until).max()?;
        let until = until.max(unsuperseded_until(history, &ceilings, version));
        let until = removals.get(&version).map_or(until, |removed| until.min(*removed));
        // One that is lost from memory before its saving leaves the lists.
        let since = if history.is_on_disk(Some(version)) {
            it.first_seen.to
        } else {
            history.acknowledged(version)?
        };
        Some(Claim { version, during: since..until, why: "retained" })
    };
    history.versions.iter().filter_map(claim).collect()
}

/// The last time at which each newer version was known to be unsaved, or not to have committed.
fn unsuperseded_until(history: &History, ceilings: &BTreeMap<u64, Time>, version: u64) -> Time {
    let (mut all_unsaved, mut until) = (Time::MAX, Time::MIN);
    for (number, unsaved) in (version + 1..).map_while(|it| history.unsaved.get_key_value(&it)) {
        if history.may_have_forgotten_saving(*number, *unsaved) {
            break;
        }
        all_unsaved = all_unsaved.min(*unsaved);
        until = ceilings.get(number).map_or(until, |ceiling| until.max(all_unsaved.min(*ceiling)));
    }
    until
}

pub fn check(judge: &mut Judge, keeping: &Keeping) {
    for (entry, call) in &keeping.history.calls {
        let flaw = match call {
            Call::Versions(Ok(listed)) => keeping
                .visible_during(entry)
                .find(|claim| !listed.contains(&claim.version))
                .map(|Claim { version, why, .. }| {
                    format!("version {version} is {why}, but the list is {listed:?}")
                }),
            Call::Resolve { selector, result: Err(error) }
                if keeping.denies(error, keeping.named_by(selector)) =>
            {
                keeping
                    .why_it_exists(entry, selector)
                    .map(|why| format!("{selector:?} is {why}, but: {:?}", error.message))
            }
            Call::Resolve { selector: Selector::Pin(name), result: Ok(found) } => {
                keeping.pins.get(name.as_str()).filter(|(version, _)| *version != found.version).map(
                    |(version, _)| {
                        format!("pin {name:?} is on version {version}, but gave {}", found.version)
                    },
                )
            }
            Call::Read { version, result: Err(error), .. } | Call::Saved { version, result: Err(error) }
                if keeping.denies(error, Some(*version)) =>
            {
                keeping
                    .throughout(entry.from, entry.to)
                    .find(|claim| claim.version == *version)
                    .map(|claim| format!("version {version} is {}, but: {:?}", claim.why, error.message))
            }
            Call::ReadLapsed { version, result } => match result {
                Err(error) if error.kind == ErrorKind::NotFound => None,
                result => Some(format!("version {version} has long been gone, but its hold gave {result:?}")),
            },
            _ => None,
        };
        flaw.into_iter().for_each(|flaw| judge.blame(Rule::Kept, keeping.history.model, entry, flaw));
    }
}
