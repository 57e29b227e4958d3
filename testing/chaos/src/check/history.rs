//! One model's calls, gathered by launch, by publish and by version.

use std::collections::{BTreeMap, BTreeSet};

use reshard_base::{Error, ErrorKind};
use reshard_client::{Durability, Selector};

use super::{
    forced::{Lapse, has_leapt, lapses},
    reverts::{self, Revert},
    saving,
};
use crate::{
    extents,
    models::{Edition, Model},
    record::{Call, Entry, Event, Found, Origin, Time},
};

pub struct Launch<'a> {
    pub run: &'a str,
    pub world_size: u32,
    /// Its group was formed between these times, if it ever was.
    pub opening: Time,
    pub opened: Option<Time>,
}

#[derive(Default)]
pub struct Publish<'a> {
    pub ranks: BTreeSet<u32>,
    /// When its last rank began: it can't have committed before.
    pub began: Time,
    /// When its first rank began: none of its bytes were stored before.
    pub first_began: Option<Time>,
    pub wanted: Option<u64>,
    pub pin: Option<&'a str>,
    /// The ranks that were told that it will never commit, and haven't begun it again, by their processes.
    pub refusals: BTreeMap<&'a str, &'a Error>,
    /// The numbers that its writers were told, or that it was seen as.
    pub numbers: BTreeSet<u64>,
    /// The names that its extents have on the disks, if a client was told.
    pub ids: BTreeSet<extents::Publish>,
}

pub struct Version<'a> {
    /// The first call that returned its number.
    pub first_seen: &'a Entry,
    /// The publishes that clients were told it is.
    pub claims: BTreeSet<Edition>,
    /// The publishes that it can be. There is one, unless nobody heard more than its number.
    pub editions: Vec<Edition>,
    /// It can't have committed before this.
    pub began: Time,
    /// Whether a client was told that a revert made it.
    pub is_revert: bool,
    /// Whether a client was told that it is on disk.
    said_on_disk: bool,
}

pub struct History<'a> {
    pub model: Model,
    pub skew: Time,
    pub lapses: Vec<Lapse>,
    /// When operators released silent holds.
    pub releases: Vec<&'a Entry>,
    pub calls: Vec<(&'a Entry, &'a Call)>,
    pub launches: BTreeMap<u64, Launch<'a>>,
    pub publishes: BTreeMap<Edition, Publish<'a>>,
    pub versions: BTreeMap<u64, Version<'a>>,
    pub reverts: Vec<Revert>,
    /// The first call that said of each version that it is saved.
    pub acknowledgements: BTreeMap<u64, &'a Entry>,
    /// The last time at which each version is known to have been committed and unsaved.
    pub unsaved: BTreeMap<u64, Time>,
    /// The times at which each client began a watch with some selector.
    watches: BTreeMap<(&'a str, Selector), BTreeSet<Time>>,
}

impl<'a> History<'a> {
    pub fn new(model: Model, entries: &'a [Entry], skew: Time) -> Self {
        let calls = entries.iter().filter_map(|entry| match &entry.event {
            Event::Call(of, call) if *of == model => Some((entry, call)),
            _ => None,
        });
        let (launches, publishes, versions, reverts) = Default::default();
        let mut history = Self {
            model,
            skew,
            lapses: lapses(entries),
            releases: entries.iter().filter(|entry| matches!(entry.event, Event::Releasing)).collect(),
            calls: calls.clone().collect(),
            launches,
            publishes,
            versions,
            reverts,
            acknowledgements: BTreeMap::new(),
            unsaved: BTreeMap::new(),
            watches: BTreeMap::new(),
        };
        calls.for_each(|(entry, call)| history.add(entry, call));
        history
    }

    /// The earliest time at which a call's answer may have been true. The calls of a reader's watch count as one.
    pub fn asked(&self, entry: &Entry, call: &Call) -> Time {
        let Call::Resolve { selector, result: Ok(_) } = call else { return entry.from };
        let watches = self.watches.get(&(entry.who.as_str(), selector.clone()));
        watches.and_then(|began| began.range(..=entry.from).next_back()).map_or(entry.from, |began| *began)
    }

    fn add(&mut self, entry: &'a Entry, call: &'a Call) {
        reverts::note(&mut self.reverts, entry, call);
        if let Some(version) = saving::acknowledged_by(call) {
            self.acknowledgements.entry(version).or_insert(entry);
        }
        match call {
            Call::Unsaved(version) => {
                self.unsaved.entry(*version).and_modify(|at| *at = entry.from.max(*at)).or_insert(entry.from);
            }
            Call::Open { launch, run, world_size, result, .. } => {
                let new = Launch { run, world_size: *world_size, opening: entry.from, opened: None };
                let launch = self.launches.entry(*launch).or_insert(new);
                launch.opening = launch.opening.min(entry.from);
                // Ranks that recover from a failure open several groups.
                launch.opened = launch.opened.max(result.is_ok().then_some(entry.to));
            }
            Call::Publishing { edition, rank, version, pin } => {
                let publish = self.publishes.entry(*edition).or_default();
                publish.ranks.insert(*rank);
                publish.refusals.remove(entry.who.as_str());
                publish.began = publish.began.max(entry.from);
                publish.first_began.get_or_insert(entry.from);
                publish.wanted = publish.wanted.or(*version);
                publish.pin = publish.pin.or(pin.as_deref());
            }
            Call::Published { edition, result: Ok(version) } => self.saw(entry, *version, Some(*edition)),
            Call::Published { edition, result: Err(error) } if error.kind != ErrorKind::Timeout => {
                self.publishes.entry(*edition).or_default().refusals.insert(&entry.who, error);
            }
            Call::Watching(selector) => {
                self.watches.entry((&entry.who, selector.clone())).or_default().insert(entry.from);
            }
            Call::Reverted { result: Ok(version), .. } => self.saw_revert(entry, *version, None),
            Call::Latest(Ok(Some(version))) => self.saw(entry, *version, None),
            Call::Versions(Ok(versions)) => {
                versions.iter().for_each(|version| self.saw(entry, *version, None))
            }
            Call::Resolve { result: Ok(Found { version, origin }), .. } => {
                match origin {
                    Some(Origin { edition, is_revert: true, .. }) => {
                        self.saw_revert(entry, *version, *edition)
                    }
                    _ => self.saw(entry, *version, origin.as_ref().and_then(|origin| origin.edition)),
                }
                if let Some(Origin { edition: Some(edition), publish, durability, .. }) = origin {
                    self.publishes.entry(*edition).or_default().ids.insert(*publish);
                    let version = self.versions.get_mut(version).expect("it was just seen");
                    version.said_on_disk |= *durability == Durability::Disk;
                }
            }
            _ => {}
        }
    }

    fn saw(&mut self, entry: &'a Entry, number: u64, edition: Option<Edition>) {
        let new = Version {
            first_seen: entry,
            claims: BTreeSet::new(),
            editions: Vec::new(),
            began: Time::MIN,
            is_revert: false,
            said_on_disk: false,
        };
        self.versions.entry(number).or_insert(new).claims.extend(edition);
        if let Some(edition) = edition {
            self.publishes.entry(edition).or_default().numbers.insert(number);
        }
    }

    /// A revert has a publish's contents, and isn't one of that publish's numbers.
    fn saw_revert(&mut self, entry: &'a Entry, number: u64, contents: Option<Edition>) {
        self.saw(entry, number, None);
        let version = self.versions.get_mut(&number).expect("it was just seen");
        version.is_revert = true;
        version.claims.extend(contents);
    }

    /// Whether this version, or any if there is no number, has to be on disk.
    pub fn is_on_disk(&self, number: Option<u64>) -> bool {
        self.model.spec().durability == Durability::Disk
            || number.and_then(|number| self.versions.get(&number)).is_some_and(|it| it.said_on_disk)
    }

    /// Whether the first time is before the second on any clock.
    pub fn before(&self, first: Time, second: Time) -> bool {
        first.saturating_add(self.skew) < second
    }

    /// Whether a forced majority may have lost a change that was made between these times.
    pub fn may_be_forgotten(&self, from: Time, to: Time) -> bool {
        self.lapses.iter().any(|lapse| lapse.overlaps(from, to))
    }

    /// The lapse in which this version may have committed, and so may have been lost.
    pub fn lapse_of(&self, number: u64) -> Option<Lapse> {
        let version = self.versions.get(&number)?;
        self.lapses.iter().copied().find(|lapse| lapse.overlaps(version.began, version.first_seen.to))
    }

    /// Whether a majority had been forced during this call, and no version was known to have committed since.
    /// Until one has, the survivor's newest is the latest, and may have been deleted in the lapse.
    pub fn awaits_commit_since_forced(&self, entry: &Entry) -> bool {
        self.lapses.iter().filter(|lapse| lapse.to < entry.to).any(|lapse| {
            let first = self.versions.values().find(|version| version.began > lapse.to);
            first.is_none_or(|version| entry.from <= version.first_seen.to)
        })
    }

    pub fn is_whole(&self, edition: Edition) -> bool {
        let size = self.launches.get(&edition.launch).map(|launch| launch.world_size as usize);
        self.publishes.get(&edition).is_some_and(|publish| size == Some(publish.ranks.len()))
    }

    /// Whether `newer` began to open after `older` had opened, and so fenced it by opening.
    pub fn fences(&self, newer: u64, older: u64) -> bool {
        let times = self.launches.get(&older).and_then(|older| older.opened).zip(self.launches.get(&newer));
        times.is_some_and(|(opened, newer)| {
            self.before(opened, newer.opening)
                && !self.may_be_forgotten(newer.opening, newer.opened.unwrap_or(newer.opening))
        })
    }

    /// The publishes that may have been made again under this number. They committed in the lapse of a force, and
    /// come before every publish that began after it.
    pub fn renumbered_as(&self, number: u64) -> impl Iterator<Item = (Edition, &Publish<'a>)> {
        let seen = self.versions[&number].first_seen.to;
        let lapse = self
            .lapses
            .iter()
            .rfind(|lapse| lapse.to < seen)
            .filter(|lapse| self.versions.range(..number).all(|(_, version)| version.began <= lapse.to));
        self.publishes.iter().map(|(edition, publish)| (*edition, publish)).filter(move |(_, publish)| {
            lapse.zip(publish.numbers.first()).is_some_and(|(lapse, first)| {
                has_leapt(*first, number) && lapse.overlaps(publish.began, self.versions[first].first_seen.to)
            })
        })
    }

    /// The publishes that may have committed with nobody hearing of it, after every version below `number`.
    pub fn unheard_of(&self, number: u64) -> impl Iterator<Item = (Edition, &Publish<'a>)> {
        let previous = self.versions.range(..number).rev().find_map(|(_, version)| version.claims.first());
        self.publishes.iter().map(|(edition, publish)| (*edition, publish)).filter(
            move |(edition, publish)| {
                publish.numbers.is_empty()
                    && publish.refusals.is_empty()
                    && self.is_whole(*edition)
                    && previous.is_none_or(|previous| !self.fences(previous.launch, edition.launch))
            },
        )
    }
}
