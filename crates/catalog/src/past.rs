//! What a model remembers of versions and pins that are gone, so that a follower can tell how far behind a replica is.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use super::{Catalog, Model, Version};
use reshard_wire::{FeatureLevel, message::History};

/// How many deleted versions a model remembers, and how many moves of each pin.
const REMEMBERED: usize = 256;
/// More than one number takes in a snapshot.
const BYTES_PER_NUMBER: usize = 10;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Past {
    /// The commit times of the last versions that retention has deleted, by their numbers.
    retired: BTreeMap<u64, u64>,
    /// Up to this number, `retired` may lack some.
    forgotten: u64,
    /// The versions that each pin has named before its present one, oldest first.
    pinned: BTreeMap<String, VecDeque<u64>>,
}

impl Past {
    pub fn note_deleted(&mut self, version: &Version) {
        if version.removed {
            return;
        }
        self.retired.insert(version.info.number, version.info.time_ms);
        if self.retired.len() > REMEMBERED {
            let (oldest, _) = self.retired.pop_first().expect("not empty");
            self.forgotten = self.forgotten.max(oldest);
        }
    }

    pub fn note_move(&mut self, pin: &str, from: u64) {
        let before = self.pinned.entry(pin.to_owned()).or_default();
        before.push_back(from);
        before.drain(..before.len().saturating_sub(REMEMBERED));
    }

    /// The versions that had this pin before its present one, oldest first.
    pub fn once_pinned(&self, pin: &str) -> impl DoubleEndedIterator<Item = u64> {
        self.pinned.get(pin).into_iter().flatten().copied()
    }

    pub fn forget_pin(&mut self, pin: &str) {
        self.pinned.remove(pin);
    }

    pub fn bytes(&self) -> u64 {
        let pins = self.pinned.iter().map(|(pin, before)| pin.len() + BYTES_PER_NUMBER * (1 + before.len()));
        (2 * BYTES_PER_NUMBER * self.retired.len() + pins.sum::<usize>()) as u64
    }
}

impl Model {
    /// What a follower of the newest version, or of this pin, needs to know.
    pub fn history(&self, pin: Option<&str>) -> History {
        let past = self.past.as_ref();
        let before = past.zip(pin).into_iter().flat_map(|(past, pin)| past.once_pinned(pin));
        History {
            listed: self.visible().map(|it| (it.info.number, it.info.time_ms)).collect(),
            retired: past.map(|past| past.retired.clone()).unwrap_or_default(),
            forgotten: past.map_or(self.latest, |past| past.forgotten),
            pinned: before.chain(pin.and_then(|pin| self.pins.get(pin))).collect(),
        }
    }
}

impl Catalog {
    /// Has a model remember from now on, if every voter can store that.
    pub(super) fn begin_past(&mut self, name: &str) {
        if self.feature_level() >= FeatureLevel::SECOND
            && let Some(model) = self.models.get_mut(name)
        {
            model.past.get_or_insert(Past { forgotten: model.latest, ..Past::default() });
        }
    }
}
