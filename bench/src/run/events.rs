//! The figures for each of a workload's events: a name for the versions in which the same thing happens.

use std::fmt;

use serde::Serialize;

use super::report::{Spread, VersionReport};
use crate::{
    text::{Bytes, time},
    workload::Workload,
};

/// Each count of bytes is the most in one of its versions.
#[derive(Debug, Serialize)]
pub struct EventReport {
    pub name: String,
    /// Those that have been played.
    pub versions: Vec<u64>,
    pub sync_s: Option<Spread>,
    pub healthy_sync_s: Option<Spread>,
    pub commit_s: Option<Spread>,
    pub saved_s: Option<Spread>,
    pub received_bytes: u64,
    pub store_received_bytes: u64,
    pub store_sent_bytes: u64,
}

/// In the order of their first versions.
#[derive(Debug, Default, Serialize)]
pub struct Events(Vec<EventReport>);

impl Events {
    pub fn new(workload: &Workload, played: &[VersionReport]) -> Self {
        let report = |(name, numbers): (&String, &Vec<u64>)| {
            let versions = || played.iter().filter(|version| numbers.contains(&version.version));
            let spread = |time: fn(&VersionReport) -> Option<f64>| Spread::of(versions().filter_map(time));
            let most = |bytes: fn(&VersionReport) -> u64| versions().map(bytes).max();
            Some(EventReport {
                name: name.clone(),
                versions: versions().map(|version| version.version).collect(),
                sync_s: spread(|version| version.sync_s),
                healthy_sync_s: spread(|version| version.healthy_sync_s),
                commit_s: spread(|version| Some(version.commit_s)),
                saved_s: spread(|version| version.saved_s),
                received_bytes: most(|version| version.received_bytes)?,
                store_received_bytes: most(|version| version.store_received_bytes)?,
                store_sent_bytes: most(|version| version.store_sent_bytes)?,
            })
        };
        let mut events = Vec::from_iter(workload.events.iter().filter_map(report));
        events.sort_by_key(|event| event.versions[0]);
        Self(events)
    }
}

impl fmt::Display for Events {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0.is_empty() {
            return Ok(());
        }
        let titles = ["median sync", "worst sync", "healthy", "commit", "saved", "received", "to stores"];
        titles.iter().try_for_each(|title| write!(formatter, "{title:>11} "))?;
        writeln!(formatter, " event")?;
        for event in &self.0 {
            let median = time(event.sync_s.map(|spread| spread.median));
            let worst = [event.sync_s, event.healthy_sync_s, event.commit_s, event.saved_s]
                .map(|spread| time(spread.map(|spread| spread.worst)));
            let bytes =
                [event.received_bytes, event.store_received_bytes].map(|bytes| Bytes(bytes).to_string());
            [median]
                .iter()
                .chain(&worst)
                .chain(&bytes)
                .try_for_each(|cell| write!(formatter, "{cell:>11} "))?;
            writeln!(formatter, " {}", event.name.escape_debug())?;
        }
        writeln!(formatter)
    }
}
