//! An archived version whose manifest has been read, and how it stands to another.

use reshard_base::Result;

use crate::{Archived, Manifest, Origin, Pins, manifest::series_name};

/// An archived version with its manifest.
#[derive(Clone)]
pub struct Entry {
    /// Where it is.
    pub version: Archived,
    /// What it is.
    pub manifest: Manifest,
}

impl Entry {
    /// Reads the manifest.
    pub async fn read(version: &Archived) -> Result<Self> {
        Ok(Self { manifest: version.manifest().await?, version: version.clone() })
    }

    pub(crate) fn origin(&self) -> Origin {
        self.manifest.origin.unwrap_or(self.version.key.as_origin())
    }

    /// Others know it by its origin, or by its own series and number.
    pub(crate) fn names(&self) -> [Origin; 2] {
        [self.origin(), self.version.key.as_origin()]
    }

    pub(crate) fn is_copy(&self) -> bool {
        self.manifest.copy_of.is_some()
    }

    pub(crate) fn pins(&self) -> Pins {
        let own = || self.manifest.pins.iter().map(|pin| (pin.clone(), self.origin())).collect();
        self.manifest.model_pins.clone().unwrap_or_else(own)
    }

    pub(crate) fn has_seen(&self, other: Origin) -> bool {
        let last = self.manifest.follows.as_ref().and_then(|it| it.get(&series_name(other.series)));
        last >= Some(&other.version)
    }

    /// Whether the other's manifest was there when this one's cluster took over.
    pub(crate) fn follows(&self, other: &Archived) -> bool {
        self.version.key.series != other.key.series && self.has_seen(other.key.as_origin())
    }

    /// A copy stands where its original does, whether or not that is still there.
    pub(crate) fn supersedes(&self, other: Origin) -> bool {
        self.names().iter().any(|own| own.series == other.series && own.version > other.version)
            || (self.has_seen(other) && (!self.is_copy() || self.manifest.was_newest))
    }

    /// How an error offers these to choose from.
    pub(crate) fn choices<'a>(entries: impl IntoIterator<Item = &'a Self>) -> String {
        let name = |it: &Self| format!("{} (version {})", it.manifest.id, it.manifest.version);
        format!("choose one with --id: {}", Vec::from_iter(entries.into_iter().map(name)).join(", "))
    }
}
