//! Where in its bucket repair may find an extent. See `journal/repair-reads-every-series.md`.
//!
//! The catalog knows just what a running series has. Of one that has stopped or ended it knows only how far that went, and
//! lost voters may have added to it. But a manifest's name follows from its version, so a store can look.

use std::collections::BTreeSet;

use reshard_wire::{
    ExtentId, PublishId,
    message::{ArchivedExtent, ManifestName},
};

use super::{Catalog, Model, Version, archive::name_in};

/// The most places that one repair looks at. Each that has nothing costs a request.
const MAX_PLACES: usize = 64;

impl Model {
    /// The manifests that have this version's extents, or may have, with the surest first.
    fn places_of(&self, version: &Version) -> Vec<ManifestName> {
        let Some(archive) = &self.archive else { return Vec::new() };
        let (url, number) = (&archive.settings.url, version.info.number);
        let name = |series, number| name_in(url, &self.name, (series, number), version);
        let mut places = Vec::from_iter(archive.has(number).then(|| name(archive.series, number)));
        let original = self.original_of(number);
        places.extend(original.map(|(it, id)| ManifestName { id, ..name(it.series, it.number) }));
        let stopped = archive.stopped_at.map(|last| (archive.series, last));
        for (series, last) in stopped.into_iter().chain(self.ended_series().rev()) {
            // The version that goes on after a force has the time of the one that it repeats, which retention may delete.
            let repeated = version.info.reverted_to.into_iter().flat_map(|first| [first, last]);
            for number in BTreeSet::from_iter(repeated.chain([number])).range(..=last) {
                places.extend(Some(name(series, *number)).filter(|it| !places.contains(it)));
            }
        }
        places
    }
}

impl Catalog {
    /// The places of the versions with this publish's extents, and then of those on which their chains may rest, nearest first.
    fn places_up_to(&self, publish: PublishId) -> impl Iterator<Item = (&Version, ManifestName)> {
        let known = self.model_of(publish).map(|it| &self.models[it]).zip(self.version_of(publish));
        known.filter(|(model, _)| model.archive.is_some()).into_iter().flat_map(move |(model, own)| {
            let is_earlier = |it: &&Version| it.info.layout == own.info.layout && it.info.publish <= publish;
            let mut earlier = Vec::from_iter(model.versions.values().filter(is_earlier));
            earlier.sort_by_key(|it| it.info.publish);
            let places = |version| model.places_of(version).into_iter().map(move |name| (version, name));
            earlier.into_iter().rev().flat_map(places)
        })
    }

    /// Whether an archive has the extents of this publish, or may have.
    pub fn may_be_in_archive(&self, publish: PublishId) -> bool {
        self.places_up_to(publish).next().is_some_and(|(version, _)| version.info.publish == publish)
    }

    /// What repair may take from an archive, best first: the extent itself, or an earlier state of its chain.
    pub fn archived_sources(&self, ExtentId { publish, index }: ExtentId) -> Vec<ArchivedExtent> {
        let mut sources = Vec::new();
        for (version, manifest) in self.places_up_to(publish).take(MAX_PLACES) {
            let archive = self.models[&manifest.model].archive.as_ref();
            let is_sure = archive.is_some_and(|it| it.series == manifest.series && it.has(manifest.number));
            sources.push(ArchivedExtent { manifest, state: version.state_of(index) });
            if is_sure && version.info.publish < publish {
                break;
            }
        }
        sources
    }
}
