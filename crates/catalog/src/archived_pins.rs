//! The pins that a model hands on to the next job through its archive. See `journal/archived-pins.md`.

use std::collections::{BTreeMap, BTreeSet};

use reshard_base::Hash;
use serde::{Deserialize, Serialize};

use super::{Catalog, Model, descent::Forebears, force::is_stand_in};
use reshard_wire::message::{
    ArchiveDescent, ArchiveOrigin, ArchivedPin, ArchivedPins, ManifestName, PinRecord,
};

/// How many removed pins a record goes on naming once the bucket has them.
const UNPINS_KEPT: usize = 1024;
/// How many archives a model remembers to have used.
const URLS_KEPT: usize = 64;

/// A model's record of pins, and how much of it the bucket has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinLedger {
    /// What the bucket is to have.
    pub record: PinRecord,
    /// The series that the record belongs to, or 0 before the model's first.
    series: u64,
    /// The number of the record's last change.
    pub changes: u64,
    /// That of the last which is in the bucket.
    recorded: u64,
    /// The same for each archive that the model has used, by the hash of its URL.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    recorded_at: BTreeMap<Hash, u64>,
    /// The pins whose last change only another archive has. Each becomes this series' own once its version is here too.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    missed: BTreeSet<String>,
    /// A force after which the model hasn't gone on in its archive. From level 3 on, only a new series goes on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    force: Option<Force>,
}

/// The bucket may have a later record than a force's survivor, which speaks for versions that the survivor lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Force {
    /// No lost change has a higher number.
    floor: u64,
    /// The model's latest version at the time.
    latest: u64,
}

impl PinLedger {
    /// Only a job's resume replaces the record. Any other restore takes no pins.
    pub(super) fn note_restore(&mut self, record: PinRecord, is_resume: bool) {
        if is_resume {
            self.record = record;
        } else if self.record.lineage.is_empty() {
            self.record.seen = record.seen;
        }
        self.changes += u64::from(!self.is_blank());
    }

    fn is_blank(&self) -> bool {
        let PinRecord { pins, seen, lineage } = &self.record;
        self.changes == 0 && pins.is_empty() && lineage.is_empty() && seen.values().all(|it| *it == 0)
    }

    fn set(&mut self, pin: &str, version: Option<ArchiveOrigin>) {
        if self.record.pins.get(pin).and_then(|it| it.version) != version {
            self.changes += 1;
            let (series, change) = (self.series, self.changes);
            self.record.pins.insert(pin.to_owned(), ArchivedPin { version, series, change });
        }
    }

    /// Makes an inherited pin this series' own change.
    fn adopt(&mut self, pin: &str) {
        if let Some(inherited) = self.record.pins.get_mut(pin).filter(|it| it.series != self.series) {
            self.changes += 1;
            (inherited.series, inherited.change) = (self.series, self.changes);
        }
    }

    /// The model's own changes become the new series', if they came after the last that its archive has got. One that the
    /// model hasn't used before needs only those that have reached none.
    fn begin_series(&mut self, series: u64, url: Hash, is_own: impl Fn(u64) -> bool) {
        let old = std::mem::replace(&mut self.series, series);
        self.force = None;
        if self.recorded_at.len() >= URLS_KEPT && !self.recorded_at.contains_key(&url) {
            self.recorded_at.pop_first();
        }
        let recorded_elsewhere = self.recorded;
        self.recorded = *self.recorded_at.entry(url).or_insert(self.recorded);
        let own = self.record.pins.iter_mut().filter(|(_, it)| it.series == old || is_own(it.series));
        for (name, pin) in own.filter(|(_, it)| it.change > self.recorded) {
            match pin.version.is_some() && pin.change <= recorded_elsewhere {
                true => _ = self.missed.insert(name.clone()),
                false => pin.series = series,
            }
        }
        if old != 0 && self.record.seen.len() < ArchiveDescent::MAX_SERIES {
            self.record.seen.insert(old, self.changes);
        }
    }
}

impl Model {
    /// It has one from feature level 2 on, once it has an archive or a restored version.
    pub fn pin_ledger(&self) -> Option<&PinLedger> {
        self.forebears.as_ref().map(|it| &it.pins)
    }

    /// The model's latest version at a force, until it goes on in an archive.
    pub(super) fn latest_at_force(&self) -> Option<u64> {
        Some(self.pin_ledger().filter(|it| it.series != 0)?.force?.latest)
    }

    /// Has the model's next series speak for all its pins, also for a job that goes back to a version up to `latest`. The
    /// lost voters' last record speaks for those too, so the series counts as having read and changed all of that.
    pub(super) fn pass_over_lost_pins(&mut self, latest: u64) {
        let Some(Forebears { pins: ledger, forced_series, .. }) = &mut self.forebears else { return };
        *forced_series = Some(ledger.series);
        let lineage = &mut ledger.record.lineage;
        lineage.push(ArchiveOrigin { series: ledger.series, number: latest });
        lineage.drain(..lineage.len().saturating_sub(ArchiveDescent::MAX_SERIES));
        self.overrule_lost_changes();
    }

    /// If the bucket lacks changes of pins: the number of the last that it has, and of the last of all.
    pub fn unrecorded_pins(&self) -> Option<(u64, u64)> {
        self.pin_ledger().map(|it| (it.recorded, it.changes)).filter(|(recorded, all)| recorded < all)
    }

    /// The last version to have had a pin, among those that aren't removed and are `in_bucket`. Uploads trail, so a pin that
    /// moves at each step is always on a version that is still to come.
    fn archived_place(&self, pin: &str, in_bucket: impl Fn(u64) -> bool) -> Option<ArchiveOrigin> {
        let is_removed = |number| self.forebears.as_ref().is_some_and(|it| it.removed.contains(&number));
        let before = self.past.iter().flat_map(|past| past.once_pinned(pin));
        self.archived_as(before.chain(self.pins.get(pin)).rfind(|it| in_bucket(*it) && !is_removed(*it))?)
    }

    fn archived_as(&self, number: u64) -> Option<ArchiveOrigin> {
        self.origin_of(number).or(Some(ArchiveOrigin { series: self.archive.as_ref()?.series, number }))
    }

    fn is_in_bucket(&self, number: u64) -> bool {
        self.is_copy(number) || self.archive.as_ref().is_some_and(|it| it.archived.contains(&number))
    }

    /// The pins that a version's manifest lists.
    pub fn archived_pins(&self, newest: u64) -> ArchivedPins {
        let is_there = |number| number == newest || (number < newest && self.is_in_bucket(number));
        let place = |pin: &String| Some((pin.clone(), self.archived_place(pin, is_there)?));
        self.pins.by_name().keys().filter_map(place).collect()
    }

    /// Records a pin that was set or removed. If the version that it came `from` is on its way up, its manifest may list
    /// the pin, so a record must follow that. A pin that is set where it was is a change too: others may have moved it.
    pub(super) fn record_move(&mut self, pin: &str, from: Option<u64>) {
        if self.force_that_stands().is_some() {
            return;
        }
        let has_stayed = from.is_some() && from == self.pins.get(pin);
        let may_be_listed = from.is_some_and(|number| !self.is_in_bucket(number));
        match &mut self.forebears {
            Some(forebears) if has_stayed => forebears.pins.adopt(pin),
            Some(forebears) => forebears.pins.changes += u64::from(may_be_listed),
            None => {}
        }
        self.record_pin(pin);
    }

    /// Brings one pin up to date in the record.
    fn record_pin(&mut self, pin: &str) {
        let recorded = self.pin_ledger().and_then(|it| it.record.pins.get(pin)?.version);
        // A new series uploads the pin's earlier versions again, which must not take it back.
        let is_recorded = |number| recorded.is_some() && self.archived_as(number) == recorded;
        let place = self.archived_place(pin, |number| self.is_in_bucket(number) || is_recorded(number));
        let is_here = place == self.archived_place(pin, |number| self.is_in_bucket(number));
        if let Some(Forebears { pins: ledger, .. }) = &mut self.forebears
            && (place.is_some() || self.pins.get(pin).is_none())
        {
            ledger.set(pin, place);
            if is_here && ledger.missed.remove(pin) {
                ledger.adopt(pin);
            }
        }
    }

    /// The bucket has gained this version. A forced cluster records the pins that waited for it under its next numbers, as
    /// the lost voters would have. If they went further, their records stay the last.
    pub(super) fn record_pins_after_upload(&mut self, number: u64) {
        self.record_pins();
        if self.force_that_stands().is_some() {
            let place = |pin: &str| self.archived_place(pin, |it| self.is_in_bucket(it));
            let has_waited = |pin: &&String| {
                !is_stand_in(pin) && self.archived_place(pin, |it| it == number) == place(pin)
            };
            for pin in Vec::from_iter(self.pins.by_name().keys().filter(has_waited).cloned()) {
                self.record_pin(&pin);
            }
        }
    }

    /// Brings all pins up to date in the record, unless a force stands.
    fn record_pins(&mut self) {
        if let Some(force) = self.force_that_stands() {
            if self.archive.as_ref().and_then(|it| it.newest()) <= Some(force.latest) {
                return;
            }
            self.overrule_lost_changes();
        }
        for pin in Vec::from_iter(self.pins.by_name().keys().cloned()) {
            self.record_pin(&pin);
        }
    }

    /// A caller has changed this pin, so a forced cluster has gone on.
    pub(super) fn note_pin_call(&mut self, pin: &str) {
        if self.force_that_stands().is_some() {
            self.overrule_lost_changes();
            self.record_pin(pin);
            self.record_pins();
        }
    }

    /// While there is one, only an upload changes the record: the bucket may have lost changes under the next numbers.
    /// It takes an archive that runs on after a force, so it is only for the logs of release 0.6.
    fn force_that_stands(&self) -> Option<Force> {
        self.pin_ledger()?.force.filter(|_| self.archive.as_ref().is_some_and(|it| it.stopped_at.is_none()))
    }

    /// Lost voters may have recorded later changes, and other jobs may have read them. So each pin is set anew, above those.
    fn overrule_lost_changes(&mut self) {
        if let Some(ledger) = self.forebears.as_mut().map(|it| &mut it.pins)
            && let Some(force) = ledger.force.take()
        {
            ledger.changes = ledger.changes.max(force.floor).saturating_add(1);
            for pin in ledger.record.pins.values_mut().filter(|it| it.version.is_some()) {
                (pin.series, pin.change) = (ledger.series, ledger.changes);
            }
        }
    }

    /// Moves the record to the archive's present series. A model has a past from feature level 2 on.
    ///
    /// If the series is older than the record, a force up to `floor` may have lost an earlier record of it.
    pub(super) fn begin_record_of_pins(&mut self, floor: u64) {
        let (Some(archive), Some(_)) = (&self.archive, &self.past) else { return };
        let Forebears { pins: ledger, series: ended, .. } = self.forebears.get_or_insert_default();
        if ledger.series != archive.series {
            let may_be_second = floor > 0 && ledger.series == 0 && !archive.knows_descent;
            let is_own = |series| ended.iter().any(|(it, _)| *it == series);
            ledger.begin_series(archive.series, Hash::of(archive.settings.url.as_bytes()), is_own);
            // Manifests from before that level may list pins that are gone.
            ledger.changes += u64::from(!ledger.is_blank() || !archive.archived.is_empty());
            self.record_pins();
            if may_be_second {
                self.forebears.get_or_insert_default().pins.force = Some(Force { floor, latest: floor });
                self.record_pins();
            }
        }
    }
}

impl Catalog {
    /// Stops the archives that an earlier release has forced, and that haven't gone on since.
    pub(super) fn note_earlier_forces(&mut self) {
        // Release 0.6 left the note of a force in a restored backup too.
        for model in self.models.values_mut().filter(|it| it.is_stopped()) {
            model.forebears.iter_mut().for_each(|forebears| forebears.pins.force = None);
        }
        for name in Vec::from_iter(self.models.keys().cloned()) {
            self.begin_records(&name);
        }
        self.stop_forced_archives();
    }

    /// Stops every archive, until its model gets a new series.
    pub(super) fn note_force_in_archives(&mut self) {
        let floor = self.numbering.common_floor();
        for model in self.models.values_mut() {
            let is_from_a_backup = model.is_stopped() && model.latest_at_force().is_none();
            if let Some(ledger) =
                model.forebears.as_mut().map(|it| &mut it.pins).filter(|_| !is_from_a_backup)
            {
                let latest = ledger.force.map_or(model.latest, |earlier| earlier.latest);
                ledger.force = Some(Force { floor, latest });
            }
        }
        self.stop_forced_archives();
    }

    /// Keeps a cluster that is restored from a backup out of the series of its original. That may still run, so its later
    /// changes aren't passed over as lost ones are.
    pub fn stop_archives(&mut self) {
        for model in self.models.values_mut() {
            model.archive.iter_mut().for_each(|archive| _ = archive.stopped_at.get_or_insert(model.latest));
            model.forebears.iter_mut().for_each(|it| (it.pins.force, it.forced_series) = (None, None));
        }
    }

    pub(super) fn note_recorded_pins(&mut self, name: &ManifestName, changes: u64) {
        let forebears = self.models.get_mut(&name.model).and_then(|model| model.forebears.as_mut());
        let Some(ledger) = forebears.map(|it| &mut it.pins).filter(|it| it.series == name.series) else {
            return;
        };
        ledger.recorded = ledger.recorded.max(changes);
        ledger.recorded_at.insert(Hash::of(name.url.as_bytes()), ledger.recorded);
        let unpins = ledger.record.pins.values().filter(|it| it.version.is_none() && it.change <= changes);
        let mut unpins = Vec::from_iter(unpins.map(|it| it.change));
        unpins.sort_unstable();
        if let Some(forgotten) = unpins.into_iter().nth_back(UNPINS_KEPT) {
            ledger.record.pins.retain(|_, it| it.version.is_some() || it.change > forgotten);
        }
    }
}
