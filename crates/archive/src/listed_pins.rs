//! The pins that a listing shows, which are the last that each series has recorded.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use reshard_base::Result;

use crate::{Entry, Listing, names::RecordKey, newest::SERIES_AT_ONCE, record::Record};

/// By model's folder and series, the last record of pins and its count of changes.
pub struct ListedPins(BTreeMap<(String, u64), (u64, Result<Record>)>);

impl ListedPins {
    /// Reads one record of each series that has a version.
    pub async fn read(listing: &Listing) -> Self {
        let Some(any) = listing.versions.first() else { return Self(BTreeMap::new()) };
        let last = listing.last_records();
        let keys =
            Vec::from_iter(last.filter(|key| listing.versions.iter().any(|it| it.key.series == key.series)));
        let read = async |key: &RecordKey| {
            ((key.model_folder.clone(), key.series), (key.changes, any.record(key).await))
        };
        Self(stream::iter(keys).map(read).buffered(SERIES_AT_ONCE).collect().await)
    }

    /// A version's pins. Its manifest has them, unless a later record can be read.
    pub fn of(&self, entry: &Entry) -> Vec<String> {
        let key = &entry.version.key;
        match self.0.get(&(key.model_folder.clone(), key.series)) {
            Some((changes, Ok(record))) if Some(*changes) > entry.manifest.pin_changes => {
                let here = record.pins.iter().filter(|(_, change)| change.to == Some(entry.origin()));
                here.map(|(pin, _)| pin.clone()).collect()
            }
            _ => entry.manifest.pins.clone(),
        }
    }

    /// Fails if a record couldn't be read.
    pub fn check(self) -> Result<()> {
        self.0.into_values().try_for_each(|(_, record)| record.map(drop))
    }
}
