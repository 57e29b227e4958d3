//! The figures of a run, as JSON and as a table.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

use super::{fault::FaultReport, round::Record};
use crate::{
    clock::seconds,
    job::Job,
    share::step::{Kind, Used},
    text::{Bytes, time},
    topology::Host,
};

/// With fewer versions than this, a 99th percentile is just the worst.
const VERSIONS_FOR_PERCENTILES: usize = 100;

#[derive(Debug, Default, Serialize)]
pub struct Report {
    pub workload: String,
    pub wrong_bytes: u64,
    pub verified_bytes: u64,
    pub failed_reads: u64,
    pub bound_s: Option<f64>,
    pub model_bytes: u64,
    pub open_writers_s: f64,
    /// The largest peak of one process of each kind.
    pub peak_memory_bytes: BTreeMap<Kind, u64>,
    /// How far apart the machines' clocks may have been.
    pub clock_error_s: f64,
    pub versions: Vec<VersionReport>,
}

/// A time is absent if no reader that counts towards it was due, or none succeeded.
#[derive(Debug, Serialize)]
pub struct VersionReport {
    pub version: u64,
    pub faulted: bool,
    pub sync_s: Option<f64>,
    pub healthy_sync_s: Option<f64>,
    pub commit_s: f64,
    pub commit_to_last_s: Option<f64>,
    pub trainer_blocked_s: f64,
    pub reader_pause_s: Option<f64>,
    pub groups: BTreeMap<String, f64>,
    pub needed_bytes: u64,
    pub received_bytes: u64,
    pub store_sent_bytes: u64,
    pub relay_sent_bytes: u64,
    pub catalog_messages: u64,
    pub catalog_bytes: u64,
    pub wrong_bytes: u64,
    pub failed_reads: u64,
    pub cpu_s: BTreeMap<Kind, f64>,
    pub leader_cpu_s: Option<f64>,
    pub faults: Vec<FaultReport>,
}

impl Report {
    pub fn new(job: &Job) -> Self {
        let link_mbit = job.args.link_mbit.or(job.args.bound_mbit);
        Self {
            workload: job.workload.name.clone(),
            model_bytes: job.workload.model_bytes,
            bound_s: link_mbit.map(|mbit| job.topology.bound_s(mbit)),
            ..Self::default()
        }
    }

    pub fn add(&mut self, job: &Job, record: &Record) -> &VersionReport {
        let version = VersionReport::new(job, record);
        self.wrong_bytes += version.wrong_bytes;
        self.failed_reads += version.failed_reads;
        self.verified_bytes += record.checks.iter().map(|(_, check)| check.verified_bytes).sum::<u64>();
        self.clock_error_s = self.clock_error_s.max(record.clock_error_s);
        for Used { kind, usage, .. } in &record.usage[1] {
            let peak = self.peak_memory_bytes.entry(*kind).or_default();
            *peak = usage.peak_bytes.max(*peak);
        }
        self.versions.push_mut(version)
    }

    pub fn all_right(&self) -> bool {
        self.wrong_bytes == 0 && self.failed_reads == 0
    }
}

impl Record {
    /// The first publish call.
    pub fn start_ns(&self) -> u64 {
        self.publishes.iter().map(|(_, publish)| publish.called_ns).min().unwrap_or(0)
    }

    /// The first acknowledgement to reach a writer.
    pub fn commit_ns(&self) -> u64 {
        self.publishes.iter().map(|(_, publish)| publish.committed_ns).min().unwrap_or(0)
    }

    /// When the slowest reader on the `wanted` hosts returned from `apply`.
    fn last_applied_ns(&self, wanted: impl Fn(usize) -> bool) -> Option<u64> {
        self.reads.iter().filter(|(host, _)| wanted(*host)).map(|(_, read)| read.applied_ns).max()
    }

    fn group_seconds(&self, job: &Job) -> BTreeMap<String, f64> {
        let of_group = |group: usize| {
            let member = |host: usize| job.topology.hosts[host].group() == Some(group);
            let called_ns =
                self.reads.iter().filter(|(host, _)| member(*host)).map(|(_, read)| read.called_ns).min()?;
            Some((
                job.workload.groups[group].name.clone(),
                seconds(called_ns.max(self.commit_ns()), self.last_applied_ns(member)?),
            ))
        };
        self.due.iter().filter_map(|due| of_group(due.group)).collect()
    }

    /// For each kind of process on the `wanted` hosts.
    fn cpu_seconds(&self, wanted: impl Fn(usize) -> bool) -> BTreeMap<Kind, f64> {
        let mut totals_ns = BTreeMap::<_, [u64; 2]>::new();
        for (when, usage) in self.usage.iter().enumerate() {
            for used in usage.iter().filter(|used| wanted(used.host)) {
                totals_ns.entry(used.kind).or_default()[when] += used.usage.cpu_ns;
            }
        }
        totals_ns.into_iter().map(|(kind, [before, after])| (kind, seconds(before, after))).collect()
    }
}

impl VersionReport {
    fn new(job: &Job, record: &Record) -> Self {
        let (topology, start_ns, commit_ns) = (&job.topology, record.start_ns(), record.commit_ns());
        let due = |host: &Host| record.due.iter().find(|due| host.group() == Some(due.group));
        let is_prompt = |host: usize| due(&topology.hosts[host]).is_some_and(|due| due.prompt);
        let is_healthy = |host: usize| record.faults.iter().all(|fault| fault.place != host);
        let last_ns = record.last_applied_ns(is_prompt);
        let healthy_last_ns = record.last_applied_ns(|host| is_prompt(host) && is_healthy(host));
        let (everyone, readers) = (topology.select(|_| true), topology.select(|host| host.group().is_some()));
        let blocked =
            record.publishes.iter().map(|(_, publish)| seconds(publish.called_ns, publish.returned_ns));
        let leads = |host: usize| record.counters[1].get(&host).is_some_and(|counters| counters.leader);
        let received_by_ranks = record.checks.iter().map(|(_, check)| check.received_bytes).sum::<u64>();
        Self {
            version: record.version,
            faulted: !record.faults.is_empty(),
            sync_s: last_ns.map(|last_ns| seconds(start_ns, last_ns)),
            healthy_sync_s: healthy_last_ns.map(|last_ns| seconds(start_ns, last_ns)),
            commit_s: seconds(start_ns, commit_ns),
            commit_to_last_s: last_ns.map(|last_ns| seconds(commit_ns, last_ns)),
            trainer_blocked_s: blocked.fold(0.0, f64::max),
            reader_pause_s: record
                .reads
                .iter()
                .map(|(_, read)| seconds(read.staged_ns, read.applied_ns))
                .reduce(f64::max),
            groups: record.group_seconds(job),
            needed_bytes: topology
                .hosts
                .iter()
                .filter(|host| due(host).is_some())
                .map(|host| host.union_bytes)
                .sum(),
            received_bytes: record.growth(&readers, |counters| counters.received_bytes) + received_by_ranks,
            store_sent_bytes: record.growth(&everyone, |counters| counters.store_sent_bytes),
            relay_sent_bytes: record.growth(&everyone, |counters| counters.relay_sent_bytes),
            catalog_messages: record.growth(&everyone, |counters| counters.catalog_messages),
            catalog_bytes: record.growth(&everyone, |counters| counters.catalog_bytes),
            wrong_bytes: record.checks.iter().map(|(_, check)| check.wrong_bytes).sum(),
            failed_reads: record.failures.len() as u64,
            cpu_s: record.cpu_seconds(|_| true),
            leader_cpu_s: record.cpu_seconds(leads).get(&Kind::Voter).copied(),
            faults: record.faults.clone(),
        }
    }

    fn cells(&self) -> [String; COLUMNS.len()] {
        let bytes = |bytes| Bytes(bytes).to_string();
        [
            self.version.to_string(),
            time(self.sync_s),
            time(self.commit_s),
            time(self.commit_to_last_s),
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

const COLUMNS: [&str; 11] = [
    "version",
    "sync",
    "commit",
    "to last",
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

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_row(formatter, &COLUMNS)?;
        for version in &self.versions {
            write_row(formatter, &version.cells())?;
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
        if self.bound_s.is_some() {
            writeln!(formatter, "Link bound:        {}", time(self.bound_s))?;
        }
        let mut syncs: Vec<f64> = self.versions.iter().skip(1).filter_map(|version| version.sync_s).collect();
        if syncs.len() >= VERSIONS_FOR_PERCENTILES {
            syncs.sort_by(f64::total_cmp);
            let [median, tail, worst] =
                [50, 99, 100].map(|percent| time(syncs[(syncs.len() * percent).div_ceil(100) - 1]));
            writeln!(formatter, "Sync, from 2 on:   median {median}, 99th percentile {tail}, worst {worst}")?;
        }
        writeln!(formatter, "Opening writers:   {}", time(self.open_writers_s))?;
        if let Some(last) = self.versions.last() {
            let groups = list(&last.groups, |name, seconds| format!("{name:?} {}", time(*seconds)));
            writeln!(formatter, "Last read took:    {groups}")?;
            let cpu = list(&last.cpu_s, |kind, seconds| format!("{kind:?}s {seconds:.2} s"));
            writeln!(formatter, "Last version, CPU: {}", cpu.to_lowercase())?;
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
