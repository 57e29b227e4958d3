//! Heartbeats that tell only what has changed since the last. See `journal/only-changes.md`.

use std::collections::BTreeMap;

use reshard_base::wire::is_default;
use serde::{Deserialize, Serialize};

use super::{Heartbeat, Keeping, Reading, Roll, RosterKey};
use crate::{HoldId, HolderId, WholeRead};

/// A leader's term, and a number that grows within it. No two leaders give the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Bookmark(pub u64, pub u64);

/// What makes a heartbeat the sequel of another. Its readings, keeping and whole reads are then only those that have changed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequel {
    /// From the answer to that other heartbeat.
    pub after: Bookmark,
    /// The readings that have ended.
    #[serde(default, skip_serializing_if = "is_default")]
    pub unread: Vec<RosterKey>,
    /// The models that are no longer kept.
    #[serde(default, skip_serializing_if = "is_default")]
    pub unkept: Vec<String>,
    /// The models that are no longer read whole.
    #[serde(default, skip_serializing_if = "is_default")]
    pub patched: Vec<String>,
}

/// A request that a heartbeat makes again, because nothing in it has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum Repeat {
    /// The reporter's last report, which had this sequence.
    Report { reporter: u64, sequence: u64 },
    /// The holder's last renewal, which had this [checksum](super::CatalogRequest::checksum).
    Renewal { holder: HolderId, checksum: u64 },
}

/// The answer to a [`Repeat`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are those of the requests' own answers")]
pub enum Repeated {
    Report { roll: Roll },
    Renewal { lapsed: Vec<HoldId>, has_lifeline: bool },
}

/// All that a node tells of its host's models.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HostModels {
    /// What it reads.
    pub readings: BTreeMap<RosterKey, Reading>,
    /// What it keeps, by model.
    pub keeping: BTreeMap<String, Keeping>,
    /// What it has last taken whole, by model.
    pub whole_reads: BTreeMap<String, WholeRead>,
}

impl HostModels {
    /// Writes them into a heartbeat: only the changes, if the leader has answered with a bookmark to what it was `told`.
    pub fn tell(&self, told: Option<&(Bookmark, Self)>, beat: &mut Heartbeat) {
        let nothing = Self::default();
        let before = told.map_or(&nothing, |(_, before)| before);
        let (readings, unread) = changes(&before.readings, &self.readings);
        let (keeping, unkept) = changes(&before.keeping, &self.keeping);
        let (whole_reads, patched) = changes(&before.whole_reads, &self.whole_reads);
        (beat.readings, beat.keeping) = (readings, keeping);
        beat.condition.whole_reads = whole_reads.into_values().collect();
        beat.sequel = told.map(|(after, _)| Box::new(Sequel { after: *after, unread, unkept, patched }));
    }
}

/// The entries that are new or have changed, and the keys that have gone.
fn changes<K: Ord + Clone, V: PartialEq + Clone>(
    old: &BTreeMap<K, V>,
    new: &BTreeMap<K, V>,
) -> (BTreeMap<K, V>, Vec<K>) {
    let changed = new.iter().filter(|(key, value)| old.get(key) != Some(value));
    let gone = old.keys().filter(|key| !new.contains_key(key));
    (changed.map(|(key, value)| (key.clone(), value.clone())).collect(), gone.cloned().collect())
}
