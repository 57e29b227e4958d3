//! What a follower knows, and what follows from that. Nothing here waits or does I/O.

use std::collections::VecDeque;

use reshard_proto::message::{ReplicaProgress, RolloutOrder};
use serde::Serialize;

use crate::Options;

/// How many of the versions that a replica has missed are counted.
pub const MAX_COUNTED: usize = 4096;

/// How a replica is doing.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Status {
    /// The version that it serves.
    pub version: Option<u64>,
    /// The newest version, or the pin's, as the cluster last said.
    pub wanted: Option<u64>,
    /// How many versions, or moves of the pin, it has missed.
    pub behind: usize,
    /// Whether it has a version, and isn't too far behind.
    pub ready: bool,
    /// What keeps it from following.
    pub error: Option<String>,
    /// What its last update cost.
    pub last_update: Option<Update>,
}

/// What one version has cost a replica.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Update {
    /// Its number.
    pub version: u64,
    /// What all ranks pulled.
    pub received_bytes: u64,
    /// How long staging took, while the engine served.
    pub stage_s: f64,
    /// How long it then waited for its turn.
    pub queued_s: f64,
    /// How long the engine took to load it and reset its caches.
    pub pause_s: f64,
}

#[derive(Default)]
pub struct State {
    is_pinned: bool,
    takes_turns: bool,
    max_behind: usize,
    pub replica: ReplicaProgress,
    pub order: RolloutOrder,
    wanted: Option<u64>,
    /// The versions that were wanted in turn. Numbers may leap, so their difference doesn't tell how many there were.
    history: VecDeque<u64>,
    /// Counts the loads that have ended. What an engine said before the last of them is out of date.
    pub loads: u64,
    /// While a load's answer is awaited, only that answer moves the version, since it also brings `last_update`.
    pub is_applying: bool,
    pub last_update: Option<Update>,
    pub engine_answers: bool,
    pub engine_error: Option<String>,
    pub cluster_error: Option<String>,
    pub update_error: Option<String>,
}

impl State {
    pub fn new(options: &Options) -> Self {
        let (is_pinned, takes_turns) = (options.pin.is_some(), options.max_paused.is_some());
        Self { is_pinned, takes_turns, max_behind: options.max_behind, ..Default::default() }
    }

    /// Takes in the model's versions in order, or else the one that the pin names.
    pub fn note_versions(&mut self, versions: &[u64]) {
        self.wanted = versions.last().copied();
        for &version in versions {
            if self.is_news(version, self.history.back().copied()) {
                self.history.push_back(version);
            }
        }
        self.history.drain(..self.history.len().saturating_sub(MAX_COUNTED));
        if !self.is_pinned {
            // The newest have been lost or removed.
            self.history.retain(|version| Some(*version) <= self.wanted);
        }
    }

    /// Only a pin takes a replica back to an older version.
    fn is_news(&self, version: u64, known: Option<u64>) -> bool {
        known.is_none_or(|known| if self.is_pinned { version != known } else { version > known })
    }

    /// The version to load next.
    pub fn target(&self) -> Option<u64> {
        let version = if self.takes_turns { self.order.version } else { self.wanted };
        version.filter(|version| self.engine_answers && self.is_news(*version, self.replica.version))
    }

    fn behind(&self) -> usize {
        self.history.iter().rev().take_while(|version| self.is_news(**version, self.replica.version)).count()
    }

    /// The replica's version, if that is too old to be ready with.
    pub fn stale(&self) -> Option<u64> {
        self.replica.version.filter(|_| self.behind() > self.max_behind)
    }

    /// Whether the replica is ready with this version. Without a pin, a later one will do.
    pub fn has_reached(&self, version: Option<u64>) -> bool {
        self.status().ready && version.is_none_or(|version| !self.is_news(version, self.replica.version))
    }

    pub fn status(&self) -> Status {
        let update_error = self.update_error.as_ref().filter(|_| self.target().is_some());
        Status {
            version: self.replica.version,
            wanted: self.wanted,
            behind: self.behind(),
            ready: self.replica.version.is_some() && self.stale().is_none(),
            error: self.engine_error.as_ref().or(self.cluster_error.as_ref()).or(update_error).cloned(),
            last_update: self.last_update,
        }
    }
}
