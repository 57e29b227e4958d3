//! The figures for each of a workload's events: a name for the versions in which the same thing happens.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

use super::{
    report::{Spread, VersionReport},
    sites::SiteReport,
};
use crate::{
    text::{Bytes, ratio, time},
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
    /// What the stores sent over what the reader hosts received, in all of its versions.
    pub from_stores_share: f64,
    pub sites: BTreeMap<String, SiteSpreads>,
}

/// One site's figures in an event's versions.
#[derive(Debug, Serialize)]
pub struct SiteSpreads {
    pub healthy_sync_s: Option<Spread>,
    pub sync_over_bound: Option<Spread>,
    pub crossings_in: Option<Spread>,
    pub crossings_out: Option<Spread>,
}

impl SiteSpreads {
    fn new(reports: Vec<&SiteReport>) -> Self {
        let spread =
            |figure: fn(&SiteReport) -> Option<f64>| Spread::of(reports.iter().copied().filter_map(figure));
        Self {
            healthy_sync_s: spread(|site| site.healthy_sync_s),
            sync_over_bound: spread(|site| Some(site.sync_s? / site.bound_s?)),
            crossings_in: spread(|site| site.crossings_in),
            crossings_out: spread(|site| site.crossings_out),
        }
    }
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
            let sum = |bytes: fn(&VersionReport) -> u64| versions().map(bytes).sum::<u64>() as f64;
            let site = |name: &String| {
                (name.clone(), SiteSpreads::new(versions().map(|it| &it.sites[name]).collect()))
            };
            Some(EventReport {
                from_stores_share: sum(|version| version.store_sent_bytes)
                    / sum(|version| version.received_bytes).max(1.0),
                sites: versions().next()?.sites.keys().map(site).collect(),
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

/// Writes nothing if there are no rows. A row ends with its name.
fn write_table<const COLUMNS: usize>(
    formatter: &mut fmt::Formatter<'_>,
    titles: [&str; COLUMNS],
    rows: Vec<([String; COLUMNS], String)>,
) -> fmt::Result {
    if rows.is_empty() {
        return Ok(());
    }
    for (cells, name) in [(titles.map(String::from), "event".into())].iter().chain(&rows) {
        cells.iter().try_for_each(|cell| write!(formatter, "{cell:>11} "))?;
        writeln!(formatter, " {}", name.escape_debug())?;
    }
    writeln!(formatter)
}

impl fmt::Display for Events {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let median = |spread: Option<Spread>| spread.map(|spread| spread.median);
        let worst = |spread: Option<Spread>| spread.map(|spread| spread.worst);
        let row = |event: &EventReport| {
            let cells = [
                time(median(event.sync_s)),
                time(worst(event.sync_s)),
                time(worst(event.healthy_sync_s)),
                time(worst(event.commit_s)),
                time(worst(event.saved_s)),
                Bytes(event.received_bytes).to_string(),
                format!("{:.1}%", event.from_stores_share * 100.0),
                Bytes(event.store_received_bytes).to_string(),
            ];
            (cells, event.name.clone())
        };
        let titles = [
            "median sync",
            "worst sync",
            "healthy",
            "commit",
            "saved",
            "received",
            "from stores",
            "to stores",
        ];
        write_table(formatter, titles, self.0.iter().map(row).collect())?;

        let site_row = |(event, (name, site)): (&EventReport, (&String, &SiteSpreads))| {
            let cells = [
                time(median(site.healthy_sync_s)),
                time(site.healthy_sync_s.map(|spread| spread.p99)),
                time(worst(site.healthy_sync_s)),
                ratio(median(site.sync_over_bound)),
                ratio(median(site.crossings_in)),
                ratio(median(site.crossings_out)),
            ];
            (cells, format!("{}, at {name}", event.name))
        };
        let sites = self.0.iter().flat_map(|event| event.sites.iter().map(move |site| (event, site)));
        let titles = ["healthy", "p99", "worst", "over bound", "crossed in", "out"];
        write_table(formatter, titles, sites.map(site_row).collect())
    }
}
