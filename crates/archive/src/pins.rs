//! The pins with which a job resumes from a version: the last ones of the cluster that committed it, with the changes of
//! every job that began once it was archived. See `journal/archived-pins.md`.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use reshard_base::{Context, Error, ErrorKind, Result};
use reshard_wire::message::ArchiveDescent;

use crate::{
    Entry, Listing, Origin, Pins,
    manifest::by_series,
    names::RecordKey,
    newest::SERIES_AT_ONCE,
    record::{Change, Record},
};

/// All that bears on the pins of a resume from one version.
pub(crate) struct Witnesses<'a> {
    entry: &'a Entry,
    /// The last record of each series that counts.
    records: BTreeMap<u64, Record>,
    /// The pins that have since moved on to later versions, where they were while this one was the newest.
    before: BTreeMap<String, Change>,
    /// The pinned versions whose numbers this version's run has given to others.
    of_other_runs: BTreeSet<Origin>,
}

impl<'a> Witnesses<'a> {
    pub async fn read(listing: &Listing, entry: &'a Entry) -> Result<Self> {
        let read = async |key: &RecordKey| (key.series, entry.version.record(key).await);
        let all: Vec<_> =
            stream::iter(listing.last_records()).map(read).buffered(SERIES_AT_ONCE).collect().await;
        let mut this =
            Self { entry, records: BTreeMap::new(), before: BTreeMap::new(), of_other_runs: BTreeSet::new() };
        for (series, record) in all {
            let is_own = this.is_own(series);
            let is_earlier = !is_own && !entry.is_copy() && entry.has_seen(Origin { series, version: 0 });
            let record = match record {
                Err(_) if is_earlier => continue,
                Err(Error { kind: ErrorKind::Lost, .. }) => record
                    .context(|| "cannot read a record of pins (delete it to go on with the one before)")?,
                _ => record?,
            };
            if is_own || entry.names().into_iter().any(|name| record.began_after(name)) {
                this.records.insert(series, record);
            }
        }
        this.look_back(listing).await?;
        this.find_other_runs(listing).await?;
        this.look_back_in_later_jobs(listing).await.map(|()| this)
    }

    fn is_own(&self, series: u64) -> bool {
        self.entry.names().iter().any(|name| name.series == series)
    }

    /// A run has seen the versions that it passed over as well as those that it comes from, but has only one for a number.
    async fn find_other_runs(&mut self, listing: &Listing) -> Result<()> {
        let places = |are_own: bool| {
            let records = self.records.iter().filter(|(series, _)| self.is_own(**series) == are_own);
            BTreeSet::from_iter(records.flat_map(|(_, it)| it.pins.values()).filter_map(|it| it.to))
        };
        let (own, others) = (places(true), places(false));
        for place in others.difference(&own) {
            let mut is_taken = own.iter().any(|it| it.version == place.version);
            for version in &listing.versions {
                if version.key.number == place.version && self.is_own(version.key.series) {
                    match Entry::read(version).await {
                        Err(error) if error.kind == ErrorKind::Lost => {}
                        entry => is_taken |= !entry?.names().contains(place),
                    }
                }
            }
            if is_taken && !self.is_own(place.series) {
                self.of_other_runs.insert(*place);
            }
        }
        Ok(())
    }

    /// Takes a later job's pins that have moved on from where it had put them while this version was its newest.
    async fn look_back_in_later_jobs(&mut self, listing: &Listing) -> Result<()> {
        for series in Vec::from_iter(self.records.keys().copied().filter(|it| !self.is_own(*it))) {
            let mut now = self.records[&series].clone();
            let is_then =
                |key: &&RecordKey| key.series == series && key.newest <= self.entry.manifest.version;
            if now.pins.values().any(|it| !self.is_usable(it))
                && let Some(key) = listing.records.iter().rfind(is_then)
            {
                for (pin, change) in self.entry.version.record(key).await?.pins {
                    if change.series == series && now.pins.get(&pin).is_some_and(|it| !self.is_usable(it)) {
                        now.pins.insert(pin, change);
                    }
                }
                self.records.insert(series, now);
            }
        }
        Ok(())
    }

    /// Adds what the version's own series said while that was its newest.
    async fn look_back(&mut self, listing: &Listing) -> Result<()> {
        let Entry { version, manifest } = self.entry;
        let series = version.key.series;
        let keys = || listing.records.iter().filter(|key| key.series == series);
        let key = keys().rfind(|key| key.newest <= manifest.version);
        let mut then = match key {
            Some(key) if Some(key) == keys().next_back() => self.records[&series].clone(),
            Some(key) => version.record(key).await?,
            None => Record::default(),
        };
        // A manifest has the pins of its own moment. No record follows it in release 0.5, or if the job is killed just then.
        let number = key.map_or(0, |key| key.changes);
        if number <= manifest.pin_changes.unwrap_or(0) {
            for (pin, to) in listed_pins(listing, self.entry).await? {
                if then.pins.get(&pin).is_none_or(|it| it.to != Some(to)) {
                    then.pins.insert(pin, Change { to: Some(to), series, number });
                }
            }
        }
        if key == keys().next_back() {
            self.records.insert(series, then);
        } else {
            let now = &self.records[&series].pins;
            then.pins.retain(|pin, _| now.get(pin).is_some_and(|it| !self.is_usable(it)));
            self.before = then.pins;
        }
        Ok(())
    }

    /// A job can't have a pin on a later version than the one that it resumes, or on another run's.
    fn is_usable(&self, change: &Change) -> bool {
        let entry = self.entry;
        change.to.is_none_or(|to| {
            let is_before =
                self.is_own(to.series) || (entry.has_seen(to) && !self.of_other_runs.contains(&to));
            to == entry.origin() || (is_before && to.version < entry.manifest.version)
        })
    }

    /// Whether a series had all pins that go with the version, so that one which it lacks has been removed.
    fn had_all(&self, series: u64, record: &Record) -> bool {
        let origin = self.entry.origin();
        let stands_in = !self.entry.is_copy() || self.records.len() == 1;
        series == origin.series
            || record.lineage_before(origin).is_some()
            || (series == self.entry.version.key.series && stands_in)
    }

    /// The versions through which the pins have come down, up to this one. If they are too many, the last ones stay.
    pub fn lineage(&self) -> Vec<Origin> {
        let origin = self.entry.origin();
        let earlier = self.records.iter().filter_map(|(series, record)| {
            let has_committed = *series == origin.series || (self.is_own(*series) && !self.entry.is_copy());
            record.lineage_before(origin).or(has_committed.then_some(&record.lineage[..]))
        });
        let earlier = earlier.max_by_key(|it| it.len()).unwrap_or_default();
        [&earlier[earlier.len().saturating_sub(ArchiveDescent::MAX_SERIES - 1)..], &[origin]].concat()
    }

    /// The changes of a pin that no later one has replaced.
    fn last_changes(&self, pin: &str) -> BTreeSet<Change> {
        let words = self.records.iter().map(|(series, record)| (*series, record, record.pins.get(pin)));
        let words = Vec::from_iter(words.filter(|(.., change)| change.is_none_or(|it| self.is_usable(it))));
        // A series that had all pins, and has none of this name, also ends the pin's earlier place.
        let is_gone = |change: &Change| {
            words.iter().any(|(series, record, word)| {
                !self.is_own(*series)
                    && self.had_all(*series, record)
                    && record.has_seen(change)
                    && word.is_none_or(|it| it.to.is_none())
            })
        };
        let before = self.before.get(pin);
        let is_dropped = |change: &Change| {
            let knows = |series, record: &Record| {
                series == change.series || (self.had_all(series, record) && record.has_seen(change))
            };
            let own = self.entry.version.key.series;
            words.iter().any(|(series, record, word)| knows(*series, record) && *word != Some(change))
                || (before.is_some() && knows(own, &self.records[&own]))
        };
        let is_replaced = |change: &Change| {
            words.iter().any(|(series, record, word)| {
                let counts =
                    |it: &Change| it.series == *series && (before == Some(change) || !is_dropped(it));
                *series != change.series && record.has_seen(change) && word.is_some_and(counts)
            })
        };
        let told = words.iter().filter_map(|(series, record, word)| {
            word.filter(|it| it.series == *series || self.had_all(*series, record))
        });
        told.filter(|it| !is_dropped(it))
            .chain(before.filter(|it| !is_gone(it)))
            .filter(|it| !is_replaced(it))
            .copied()
            .collect()
    }

    /// Each pin's last change. Two that differ, and of which neither knew of the other, are a `Conflict`, unless the user
    /// `has_chosen` a series by an id.
    pub async fn pins(&self, listing: &Listing, has_chosen: bool) -> Result<BTreeMap<String, Change>> {
        let mut pins = BTreeMap::new();
        for pin in BTreeSet::from_iter(self.records.values().flat_map(|it| it.pins.keys())) {
            let rivals = self.last_changes(pin);
            let mut last = rivals.first();
            if rivals.iter().any(|it| Some(it.to) != last.map(|it| it.to)) {
                if !has_chosen {
                    return Err(self.conflict(listing, pin, &rivals).await);
                }
                let own = self.records[&self.entry.version.key.series].pins.get(pin);
                last = own.filter(|it| self.is_usable(it)).or(self.before.get(pin));
            }
            pins.extend(last.filter(|it| it.to.is_some()).map(|it| (pin.clone(), *it)));
        }
        Ok(pins)
    }

    async fn conflict(&self, listing: &Listing, pin: &str, rivals: &BTreeSet<Change>) -> Error {
        let mut copies = listing.other_copies(self.entry).await;
        copies.retain(|copy| rivals.iter().any(|it| it.series == copy.version.key.series));
        // A job that was killed may have no manifest.
        let own = (copies.len() < rivals.len()).then_some(self.entry);
        let choices = Entry::choices(own.into_iter().chain(&copies));
        Error::conflict(format!("several series have each changed the pin {pin:?}; {choices}"))
    }

    /// By series, the last change that these records know of.
    pub fn seen(&self, listing: &Listing) -> BTreeMap<u64, u64> {
        let read = listing.last_records().filter(|key| self.records.contains_key(&key.series));
        let whole = self.records.iter().filter(|(series, record)| self.had_all(**series, record));
        let inherited = whole.flat_map(|(_, record)| by_series(&record.seen));
        highest_by_series(read.map(|key| (key.series, key.changes)).chain(inherited))
    }
}

/// The model's pins by a version's manifest. One of release 0.5 has only its own, so the earlier ones of its series count too.
async fn listed_pins(listing: &Listing, entry: &Entry) -> Result<Pins> {
    let (key, mut pins) = (&entry.version.key, Pins::new());
    if entry.manifest.model_pins.is_none() {
        let earlier =
            listing.versions.iter().filter(|it| it.key.series == key.series && it.key.number < key.number);
        let mut read = stream::iter(earlier).map(Entry::read).buffered(SERIES_AT_ONCE);
        while let Some(older) = read.next().await {
            match older {
                Err(error) if error.kind == ErrorKind::Lost => {}
                older => pins.extend(older?.pins()),
            }
        }
    }
    pins.extend(entry.pins());
    Ok(pins)
}

/// If the series are too many, the first ones stay.
pub(crate) fn highest_by_series(numbers: impl IntoIterator<Item = (u64, u64)>) -> BTreeMap<u64, u64> {
    let mut highest = BTreeMap::new();
    for (series, number) in numbers {
        if highest.len() < ArchiveDescent::MAX_SERIES || highest.contains_key(&series) {
            let last = highest.entry(series).or_default();
            *last = number.max(*last);
        }
    }
    highest
}
