//! What a cluster restores to go on where another has stopped, and what it must record of that.

use std::collections::BTreeMap;

use reshard_base::{ErrorKind, Hash, Result, encode};
use reshard_proto::message::ArchiveDescent;

use crate::{
    Choice, Entry, Listing, Origin, Pins,
    manifest::convert_pins,
    pins::{Merged, merge},
};

/// A version that is to be restored.
pub struct Restore {
    /// The version.
    pub entry: Entry,
    /// The pins that it gets.
    pub pins: Vec<String>,
    /// What its commit records.
    pub descent: ArchiveDescent,
}

/// What a job restores of one model.
pub struct Resumption {
    /// The older versions that are pinned, oldest first.
    pub pinned: Vec<Restore>,
    /// The version from which the job goes on.
    pub newest: Restore,
    /// The pins whose versions have been deleted from the bucket.
    pub missing_pins: Vec<String>,
}

impl Listing {
    /// One version, without its pins.
    pub async fn restore(&self, model: &str, choice: &Choice) -> Result<Restore> {
        let entry = self.find(model, choice).await?;
        let descent = self.descent(&entry, self.known_leaves().await);
        Ok(Restore { entry, pins: Vec::new(), descent })
    }

    /// A version with all pins, or with only its own. A `job` that has run before with this id goes on from its own work.
    pub async fn resume(
        &self,
        model: &str,
        (id, job): (Option<&str>, Option<&str>),
        is_newest_only: bool,
    ) -> Result<Resumption> {
        let job = id.zip(job).map(|both| Hash::of(&encode(&both)));
        let earlier_runs = match job {
            Some(job) => self.last_of_job(&job.to_string()).await?,
            None => Vec::new(),
        };
        let entry = match earlier_runs.is_empty() {
            true => self.find(model, &id.map_or(Choice::Newest, |id| Choice::Id(id.to_owned()))).await?,
            false => self.only(earlier_runs, model, "version from this job")?,
        };
        let leaves = self.known_leaves().await;
        let mut descent = ArchiveDescent { job, ..self.descent(&entry, leaves) };
        let witnesses =
            if descent.was_newest { Some(self.witnesses_of_pins(&leaves[0]).await?) } else { None };
        let merged = match witnesses.as_deref().map(merge) {
            Some(Err(_)) if id.is_some() => None,
            merged => merged.transpose()?,
        };
        descent.took_all_pins = merged.is_some() && !is_newest_only;
        let Merged { mut before, mut after } = match merged {
            Some(merged) => merged,
            None => self.pins_up_to(&entry).await.map(|pins| Merged { before: pins.clone(), after: pins })?,
        };
        if is_newest_only {
            after.retain(|_, version| *version == entry.origin());
            before.clone_from(&after);
        }
        if before.len().max(after.len()) <= ArchiveDescent::MAX_PINS {
            descent.pins_before = Some(convert_pins(&before));
            descent.pins_at_start = (after != before).then(|| convert_pins(&after));
        }
        self.with_pins(Restore { entry, pins: Vec::new(), descent }, after).await
    }

    /// The last pins of the version's series. One that has moved to a later version is where it was before.
    async fn pins_up_to(&self, entry: &Entry) -> Result<Pins> {
        let then = entry.pins();
        let Some(last) = self.end_of_series(entry).await? else { return Ok(then) };
        let place = |(pin, now): (String, Origin)| {
            let is_there = now == entry.origin() || now.version < entry.manifest.version;
            let version = if is_there { now } else { *then.get(&pin)? };
            Some((pin, version))
        };
        Ok(last.pins().into_iter().filter_map(place).collect())
    }

    /// The same version in other series, where its manifest can be read.
    pub async fn other_copies(&self, entry: &Entry) -> Vec<Entry> {
        let mut copies = Vec::new();
        for version in self.versions.iter().filter(|it| it.key.id != entry.manifest.id) {
            if entry.names().iter().any(|name| name.version == version.key.number) {
                copies.extend(Entry::read(version).await.ok().filter(|it| it.origin() == entry.origin()));
            }
        }
        copies
    }

    async fn with_pins(&self, mut newest: Restore, pins: Pins) -> Result<Resumption> {
        let mut by_version = BTreeMap::<_, Vec<_>>::new();
        for (pin, origin) in pins {
            by_version.entry(origin).or_default().push(pin);
        }
        newest.pins = by_version.remove(&newest.entry.origin()).unwrap_or_default();
        let (mut pinned, mut missing_pins) = (Vec::new(), Vec::new());
        for (origin, pins) in by_version {
            // The newest version's cluster may have restored a removed version, and kept it.
            let is_kept = |it: &crate::Archived| {
                it.key.as_origin() == Origin { series: newest.entry.version.key.series, ..origin }
                    && !self.is_marked(it, it.key.as_origin())
            };
            if self.is_marked(&newest.entry.version, origin) && !self.versions.iter().any(is_kept) {
                continue;
            }
            let Some(entry) = self.any_copy(origin, &newest.entry).await? else {
                missing_pins.extend(pins);
                continue;
            };
            let descent = ArchiveDescent {
                follows: newest.descent.follows.clone(),
                copy_of: Some(entry.manifest.id),
                origin: Some(entry.origin().into()),
                took_all_pins: newest.descent.took_all_pins,
                ..ArchiveDescent::default()
            };
            pinned.push(Restore { entry, pins, descent });
        }
        pinned.sort_by_key(|it| it.entry.manifest.version);
        Ok(Resumption { pinned, newest, missing_pins })
    }

    /// A version by its origin, from the series of the `newest` if that has it. Only there may it have another number.
    async fn any_copy(&self, origin: Origin, newest: &Entry) -> Result<Option<Entry>> {
        let distance = |it: &&crate::Archived| {
            (it.key.number != origin.version, it.key.series != newest.version.key.series)
        };
        let mut candidates = Vec::from_iter(self.versions.iter().filter(|it| distance(it) != (true, true)));
        candidates.sort_by_key(distance);
        let mut outcome = Ok(None);
        for candidate in candidates {
            match Entry::read(candidate).await {
                Ok(entry) if entry.names().contains(&origin) => return Ok(Some(entry)),
                Err(error) if error.kind != ErrorKind::Lost => return Err(error),
                Err(damage) if candidate.key.number == origin.version => outcome = Err(damage),
                _ => {}
            }
        }
        outcome
    }

    /// There are none if a manifest can't be read. A version can still be restored by its name then.
    async fn known_leaves(&self) -> &[Vec<Entry>] {
        self.leaves().await.unwrap_or_default()
    }

    /// Whoever chose a version has passed over all the others, and over those that it follows, though they may be gone.
    fn descent(&self, restored: &Entry, leaves: &[Vec<Entry>]) -> ArchiveDescent {
        let inherited = restored.manifest.follows.iter().flatten().filter_map(|(series, last)| {
            Some(Origin { series: u64::from_str_radix(series, 16).ok()?, version: *last })
        });
        let listed = self.versions.iter().map(|it| it.key.as_origin());
        // If the series are too many, those that are left out are superseded already.
        let needed = leaves.iter().flatten().flat_map(Entry::names).chain(restored.pins().into_values());
        let mut follows = BTreeMap::new();
        for Origin { series, version } in
            restored.names().into_iter().chain(needed).chain(listed).chain(inherited)
        {
            if follows.len() < ArchiveDescent::MAX_SERIES || follows.contains_key(&series) {
                let last = follows.entry(series).or_default();
                *last = version.max(*last);
            }
        }
        ArchiveDescent {
            follows,
            copy_of: Some(restored.manifest.id),
            origin: Some(restored.origin().into()),
            was_newest: matches!(leaves, [only] if only[0].origin() == restored.origin()),
            pins_before: Some(BTreeMap::new()),
            ..ArchiveDescent::default()
        }
    }
}
