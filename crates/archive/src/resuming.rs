//! What a cluster restores to go on where another has stopped, and what it must record of that.

use std::collections::BTreeMap;

use reshard_base::{Error, ErrorKind, Hash, Result, encode};
use reshard_wire::message::{ArchiveDescent, PinRecord};

use crate::{
    Choice, Entry, Listing, Origin, Pins,
    manifest::by_series,
    pins::{Witnesses, highest_by_series},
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

fn job_hash(id_and_name: (&str, &str)) -> Hash {
    Hash::of(&encode(&id_and_name))
}

impl Listing {
    /// Whether a job of this name has started from this id before, and has archived a version.
    pub async fn has_work_of(&self, id_and_name: (&str, &str)) -> Result<bool> {
        Ok(!self.last_of_job(&job_hash(id_and_name).to_string()).await?.is_empty())
    }

    /// One version, without its pins.
    pub async fn restore(&self, model: &str, choice: &Choice) -> Result<Restore> {
        let entry = self.find(model, choice).await?;
        let seen = highest_by_series(self.last_records().map(|key| (key.series, key.changes)));
        let pins = Some(PinRecord { seen, ..PinRecord::default() });
        let descent = ArchiveDescent { pins, ..self.descent(&entry, self.known_leaves().await) };
        Ok(Restore { entry, pins: Vec::new(), descent })
    }

    /// A version with all pins, or with only its own. A `job` that has run before with this id goes on from its own work.
    pub async fn resume(
        &self,
        model: &str,
        (id, job): (Option<&str>, Option<&str>),
        is_newest_only: bool,
    ) -> Result<Resumption> {
        let job = id.zip(job).map(job_hash);
        let earlier_runs = match job {
            Some(job) => self.last_of_job(&job.to_string()).await?,
            None => Vec::new(),
        };
        let entry = match earlier_runs.is_empty() {
            true => self.find(model, &id.map_or(Choice::Newest, |id| Choice::Id(id.to_owned()))).await?,
            false => self.only(earlier_runs, model, "version from this job")?,
        };
        let leaves = self.known_leaves().await;
        let copies = leaves.iter().flatten().filter(|it| it.origin() == entry.origin());
        let last_number = copies.map(|it| it.manifest.version).max();
        let descent = ArchiveDescent { job, last_number, ..self.descent(&entry, leaves) };
        let witnesses = Witnesses::read(self, &entry).await?;
        let (mut changes, seen) = (witnesses.pins(self, id.is_some()).await?, witnesses.seen(self));
        changes.retain(|_, change| !is_newest_only || change.to == Some(entry.origin()));
        let lineage = witnesses.lineage().into_iter().filter(|_| !is_newest_only).map(Into::into).collect();
        let places = changes.iter().filter_map(|(pin, change)| Some((pin.clone(), change.to?))).collect();
        let mut resumption = self.with_pins(Restore { entry, pins: Vec::new(), descent }, places).await?;

        let restored = resumption.pinned.iter().chain([&resumption.newest]).flat_map(|it| &it.pins);
        // Any further pins count as the job's own changes.
        let pins =
            restored.take(ArchiveDescent::MAX_PINS).map(|pin| (pin.clone(), changes[pin].into())).collect();
        resumption.newest.descent.pins = Some(PinRecord { pins, seen, lineage });
        Ok(resumption)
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
                source: newest.descent.source,
                copy_of: Some(entry.manifest.id),
                origin: Some(entry.origin().into()),
                ..ArchiveDescent::default()
            };
            pinned.push(Restore { entry, pins, descent });
        }
        pinned.sort_by_key(|it| it.entry.manifest.version);
        let mut by_number = pinned.chunk_by(|a, b| a.entry.manifest.version == b.entry.manifest.version);
        if let Some([one, other, ..]) = by_number.find(|it| it.len() > 1) {
            return Err(Error::conflict(format!(
                "the pins {:?} and {:?} are on two runs' versions {}, and a job can have only one (RESHARD_JOB_NEWEST_ONLY=1 leaves out older versions)",
                one.pins, other.pins, one.entry.manifest.version
            )));
        }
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
        let inherited = restored.manifest.follows.iter().flat_map(by_series);
        let listed = self.versions.iter().map(|it| it.key.as_origin());
        // If the series are too many, those that are left out are superseded already.
        let needed = leaves.iter().flatten().flat_map(Entry::names).chain(restored.pins().into_values());
        let known = restored.names().into_iter().chain(needed).chain(listed);
        ArchiveDescent {
            follows: highest_by_series(known.map(|it| (it.series, it.version)).chain(inherited)),
            copy_of: Some(restored.manifest.id),
            origin: Some(restored.origin().into()),
            source: Some(Hash::of(self.url.as_bytes())),
            was_newest: matches!(leaves, [only] if only[0].origin() == restored.origin()),
            ..ArchiveDescent::default()
        }
    }
}
