//! A run's report as people read it.

use std::{collections::BTreeMap, fmt};

use super::{
    fault::FaultReport,
    report::{Report, Spread, Summary, VersionReport},
};
use crate::{
    share::rates::Rates,
    text::{Bytes, time},
};

/// With fewer versions than this, a 99th percentile is just the worst.
const VERSIONS_FOR_PERCENTILES: usize = 100;

impl VersionReport {
    fn cpu_by_role(&self) -> String {
        list(&self.cpu_s, |kind, seconds| format!("{kind:?}s {seconds:.2} s")).to_lowercase()
    }

    fn cells(&self) -> [String; COLUMNS.len()] {
        let bytes = |bytes| Bytes(bytes).to_string();
        [
            self.version.to_string(),
            time(self.sync_s),
            time(self.commit_s),
            time(self.commit_to_last_s),
            time(self.saved_s),
            time(self.trainer_blocked_s),
            time(self.reader_pause_s),
            bytes(self.needed_bytes),
            bytes(self.received_bytes),
            bytes(self.store_sent_bytes),
            self.catalog_messages.to_string(),
            bytes(self.catalog_bytes),
        ]
    }
}

const COLUMNS: [&str; 12] = [
    "version",
    "sync",
    "commit",
    "to last",
    "saved",
    "blocked",
    "pause",
    "needed",
    "received",
    "from stores",
    "catalog msgs",
    "catalog",
];

fn write_row(formatter: &mut fmt::Formatter<'_>, cells: &[impl fmt::Display]) -> fmt::Result {
    cells
        .iter()
        .zip(COLUMNS)
        .try_for_each(|(cell, title)| write!(formatter, "{cell:>width$} ", width = title.len().max(8) + 1))?;
    writeln!(formatter)
}

fn list<K, V>(entries: &BTreeMap<K, V>, entry: impl Fn(&K, &V) -> String) -> String {
    entries.iter().map(|(key, value)| entry(key, value)).collect::<Vec<_>>().join(", ")
}

/// The median and the least of each of the machines' rates, one line each.
pub fn rates(machines: &[Rates]) -> String {
    let line = |title: &str, rate: fn(&Rates) -> Option<f64>| {
        let median = Bytes(Spread::of(machines.iter().filter_map(rate))?.median as u64);
        let least = Bytes(machines.iter().filter_map(rate).reduce(f64::min)? as u64);
        Some(format!("{title:18} median {median}/s, least {least}/s\n"))
    };
    let lines = [
        line("Copy, one core:", |rates| Some(rates.copy_one_core)),
        line("Copy, all cores:", |rates| Some(rates.copy_all_cores)),
        line("Synced writes:", |rates| Some(rates.disk_write)),
        line("Link:", |rates| rates.link),
    ];
    lines.into_iter().flatten().collect()
}

/// The line that is printed when a version ends.
impl fmt::Display for VersionReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let times = [
            ("sync", self.sync_s),
            ("median host", self.median_host_sync_s),
            ("commit", Some(self.commit_s)),
            ("saved", self.saved_s),
            ("blocked", Some(self.trainer_blocked_s)),
            ("pause", self.reader_pause_s),
        ];
        let sizes = [
            ("changed", self.changed_bytes),
            ("received", self.received_bytes),
            ("from stores", self.store_sent_bytes),
            ("disk written", self.disk_written_bytes),
            ("disk used", self.disk_used_bytes),
            ("stager", self.stager_memory_bytes),
        ];
        let times = times.map(|(name, seconds)| format!("{name} {}", time(seconds)));
        let sizes = sizes.map(|(name, bytes)| format!("{name} {}", Bytes(bytes)));
        write!(formatter, "{}; {}; CPU of {}", times.join(", "), sizes.join(", "), self.cpu_by_role())?;
        if let Some(host) = &self.slowest_host {
            write!(formatter, "; {host} was last")?;
        }
        if self.wait_applied_s.is_some() {
            write!(formatter, "; wait_applied returned {} after it", time(self.wait_applied_s))?;
        }
        if let Some(earlier) = self.reverted_to {
            write!(formatter, "; this was a revert to {earlier}")?;
        }
        if self.healthy_sync_s != self.sync_s {
            write!(formatter, "; undisturbed readers done in {}", time(self.healthy_sync_s))?;
        }
        if self.reopen_writers_s.is_some() {
            write!(formatter, "; new writers opened in {}", time(self.reopen_writers_s))?;
        }
        self.faults.iter().try_for_each(|FaultReport { action, host, at, after_s, .. }| {
            write!(formatter, "; {action} of {host} at {at:.2}, after {}", time(*after_s))
        })
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let spreads = [
            ("Sync, from 2 on:", self.sync_s),
            ("Committed:", self.commit_s),
            ("Saved:", self.saved_s),
            ("Trainer blocked:", self.trainer_blocked_s),
            ("Reader paused:", self.reader_pause_s),
            ("wait_applied lag:", self.wait_applied_s),
        ];
        for (title, spread) in spreads {
            let Some(Spread { count, median, p99, worst }) = spread else { continue };
            let tail =
                (count >= VERSIONS_FOR_PERCENTILES).then(|| format!("99th percentile {}, ", time(p99)));
            writeln!(
                formatter,
                "{title:18} median {}, {}worst {}",
                time(median),
                tail.unwrap_or_default(),
                time(worst)
            )?;
        }
        if let Some(Spread { median, worst, .. }) = self.sync_over_bound {
            writeln!(formatter, "Sync over bound:   median {median:.2}, worst {worst:.2}")?;
        }
        if let Some(bytes) = self.received_per_changed_element {
            writeln!(formatter, "Received:          {bytes:.2} bytes for each changed element")?;
        }
        let (written, used) = (self.disk_written_share * 100.0, self.disk_used_share);
        writeln!(
            formatter,
            "Stores' disks:     {written:.1}% of two copies written a version, at most {used:.2} times two copies used"
        )?;
        writeln!(
            formatter,
            "Nodes' CPU:        {:.2} s a version for each GB of the model",
            self.node_cpu_s_per_gb
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_row(formatter, &COLUMNS)?;
        for version in &self.versions {
            write_row(formatter, &version.cells())?;
            if let Some(earlier) = version.reverted_to {
                writeln!(formatter, "{:12}a revert to version {earlier}", "")?;
            }
            for (name, site) in &version.sites {
                writeln!(formatter, "{:12}site {name}: {site}", "")?;
            }
            for FaultReport { action, host, after_s, .. } in &version.faults {
                let (after, healthy) = (time(*after_s), time(version.healthy_sync_s));
                writeln!(
                    formatter,
                    "{:12}{action} of {host} after {after}; healthy readers done in {healthy}",
                    ""
                )?;
            }
        }
        writeln!(formatter)?;
        write!(formatter, "{}", self.events)?;
        formatter.write_str(&rates(&self.machines))?;
        if self.bound_s.is_some() {
            writeln!(formatter, "Link bound:        {}", time(self.bound_s))?;
        }
        if let Some(summary) = &self.summary {
            write!(formatter, "{summary}")?;
        }
        write!(formatter, "{}", self.joins)?;
        writeln!(formatter, "Opening writers:   {}", time(self.open_writers_s))?;
        if let Some(last) = self.versions.last() {
            let groups = list(&last.groups, |name, seconds| format!("{name:?} {}", time(*seconds)));
            writeln!(formatter, "Last read took:    {groups}")?;
            writeln!(formatter, "Last version, CPU: {}", last.cpu_by_role())?;
        }
        let memory = list(&self.peak_memory_bytes, |kind, bytes| {
            format!("{} {}", format!("{kind:?}").to_lowercase(), Bytes(*bytes))
        });
        writeln!(formatter, "Peak memory:       {memory}")?;
        let Self { verified_bytes, wrong_bytes, failed_reads, .. } = self;
        writeln!(
            formatter,
            "Checked {}: {wrong_bytes} wrong bytes, {failed_reads} failed reads",
            Bytes(*verified_bytes)
        )
    }
}
