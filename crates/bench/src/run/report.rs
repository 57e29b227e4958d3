//! The figures of a run, as JSON and as a table.

use std::collections::BTreeMap;

use reshard_lab::{Crossed, Usage};
use serde::Serialize;

use super::{
    events::Events,
    fault::FaultReport,
    joins::Joins,
    round::{Due, Record},
    sites::SiteReport,
};
use crate::{
    clock::seconds,
    job::Job,
    share::{
        rates::Rates,
        step::{Kind, Used},
    },
    topology::{COPIES, Host},
};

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
    /// Empty without `--probe`.
    pub machines: Vec<Rates>,
    /// Absent until there is a second version.
    pub summary: Option<Summary>,
    pub events: Events,
    pub joins: Joins,
    pub versions: Vec<VersionReport>,
    #[serde(skip)]
    pub first_start_ns: Option<u64>,
}

/// The published versions from the second on. Shares are of two copies of the model.
#[derive(Debug, Serialize)]
pub struct Summary {
    pub sync_s: Option<Spread>,
    pub sync_over_bound: Option<Spread>,
    pub commit_s: Option<Spread>,
    pub saved_s: Option<Spread>,
    pub trainer_blocked_s: Option<Spread>,
    pub reader_pause_s: Option<Spread>,
    pub wait_applied_s: Option<Spread>,
    pub received_per_changed_element: Option<f64>,
    pub disk_written_share: f64,
    pub disk_used_share: f64,
    pub node_cpu_s_per_gb: f64,
}

/// How a time varies over `count` versions.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Spread {
    pub count: usize,
    pub median: f64,
    pub p99: f64,
    pub worst: f64,
}

impl Spread {
    pub fn of(times: impl Iterator<Item = f64>) -> Option<Self> {
        let mut times: Vec<f64> = times.collect();
        times.sort_by(f64::total_cmp);
        let (count, worst) = (times.len(), *times.last()?);
        let median = times[(count - 1) / 2].midpoint(times[count / 2]);
        Some(Self { count, median, p99: times[(count * 99).div_ceil(100) - 1], worst })
    }
}

impl Summary {
    fn new(versions: &[VersionReport], model_bytes: u64) -> Option<Self> {
        let most_used_bytes = versions.iter().map(|version| version.disk_used_bytes).max()?;
        let spread = |time: fn(&VersionReport) -> Option<f64>| Spread::of(versions.iter().filter_map(time));
        let mean = |figure: fn(&VersionReport) -> f64| {
            versions.iter().map(figure).sum::<f64>() / versions.len() as f64
        };
        let (changed, model_bytes) =
            (mean(|version| version.changed_elements as f64), model_bytes.max(1) as f64);
        let copies_bytes = COPIES as f64 * model_bytes;
        Some(Self {
            sync_s: spread(|version| version.sync_s),
            sync_over_bound: spread(|version| version.sync_over_bound),
            commit_s: spread(|version| Some(version.commit_s)),
            saved_s: spread(|version| version.saved_s),
            trainer_blocked_s: spread(|version| Some(version.trainer_blocked_s)),
            reader_pause_s: spread(|version| version.reader_pause_s),
            wait_applied_s: spread(|version| version.wait_applied_s),
            received_per_changed_element: (changed > 0.0)
                .then(|| mean(|version| version.received_bytes as f64) / changed),
            disk_written_share: mean(|version| version.disk_written_bytes as f64) / copies_bytes,
            disk_used_share: most_used_bytes as f64 / copies_bytes,
            node_cpu_s_per_gb: mean(|version| version.node_cpu_s) / (model_bytes / 1e9),
        })
    }
}

/// A time is absent if no reader that counts towards it was due, or none succeeded.
#[derive(Debug, Serialize)]
pub struct VersionReport {
    pub version: u64,
    /// Present in the revert that follows the last publish, whose times count from that call.
    pub reverted_to: Option<u64>,
    pub faulted: bool,
    pub sync_s: Option<f64>,
    pub healthy_sync_s: Option<f64>,
    /// `sync_s` over the link bound, in a version that came whole.
    pub sync_over_bound: Option<f64>,
    pub median_host_sync_s: Option<f64>,
    pub slowest_host: Option<String>,
    /// When the publish began, from the start of the first one.
    pub began_s: f64,
    pub reopen_writers_s: Option<f64>,
    pub commit_s: f64,
    /// Absent until the version is saved.
    pub saved_s: Option<f64>,
    pub commit_to_last_s: Option<f64>,
    /// From the last reader's apply until a `wait_applied` for all of them returned.
    pub wait_applied_s: Option<f64>,
    pub trainer_blocked_s: f64,
    pub reader_pause_s: Option<f64>,
    pub groups: BTreeMap<String, f64>,
    pub sites: BTreeMap<String, SiteReport>,
    pub site_bytes: BTreeMap<String, Crossed>,
    pub published_bytes: u64,
    pub needed_bytes: u64,
    pub changed_bytes: u64,
    pub changed_elements: u64,
    pub received_bytes: u64,
    pub store_received_bytes: u64,
    pub store_sent_bytes: u64,
    pub relay_sent_bytes: u64,
    pub keep_memory_bytes: u64,
    pub keep_busy_us: u64,
    pub catalog_messages: u64,
    pub catalog_bytes: u64,
    pub disk_written_bytes: u64,
    pub disk_used_bytes: u64,
    pub stager_memory_bytes: u64,
    pub wrong_bytes: u64,
    pub failed_reads: u64,
    pub node_cpu_s: f64,
    pub cpu_s: BTreeMap<Kind, f64>,
    /// The host that led the catalog when the version ended.
    pub leader: Option<String>,
    pub leader_cpu_s: Option<f64>,
    pub faults: Vec<FaultReport>,
}

impl Report {
    pub fn new(job: &Job) -> Self {
        Self {
            workload: job.workload.name.clone(),
            model_bytes: job.workload.model_bytes,
            bound_s: job.link_mbit().map(|mbit| job.topology.bound_s(mbit)),
            ..Self::default()
        }
    }

    pub fn add(&mut self, job: &Job, record: &Record) {
        let version = VersionReport::new(job, record, *self.first_start_ns.get_or_insert(record.start_ns()));
        self.wrong_bytes += version.wrong_bytes;
        self.failed_reads += version.failed_reads;
        self.verified_bytes += record.checks.iter().map(|(_, check)| check.verified_bytes).sum::<u64>();
        self.clock_error_s = self.clock_error_s.max(record.clock_error_s);
        for Used { kind, usage, .. } in &record.usage[1] {
            let peak = self.peak_memory_bytes.entry(*kind).or_default();
            *peak = usage.peak_bytes.max(*peak);
        }
        self.versions.push(version);
        self.joins.add(job, record);
        self.summarise(job);
    }

    /// The version must have been added.
    pub fn note_saving(&mut self, job: &Job, version: u64, saved_ns: u64) {
        let version = &mut self.versions[version as usize - 1];
        version.saved_s = self.first_start_ns.map(|first_ns| seconds(first_ns, saved_ns) - version.began_s);
        self.summarise(job);
    }

    fn summarise(&mut self, job: &Job) {
        let published = self.versions.len().min(job.workload.versions as usize);
        self.summary = Summary::new(&self.versions[1..published], self.model_bytes);
        self.events = Events::new(&job.workload, &self.versions);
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

    /// When the first writer heard of the commit.
    pub fn commit_ns(&self) -> u64 {
        self.publishes.iter().map(|(_, publish)| publish.committed_ns).min().unwrap_or(0)
    }

    /// One copy of what the stores took: the version's deltas, and the extents that came whole.
    pub fn published_bytes(&self, job: &Job) -> u64 {
        self.growth(&job.topology.select(Host::is_store), |counters| counters.stored_bytes) / COPIES
    }

    pub fn store_sent_bytes(&self, job: &Job) -> u64 {
        self.growth(&job.topology.select(Host::is_store), |counters| counters.store_sent_bytes)
    }

    /// What these reader hosts' nodes and ranks have received.
    pub fn received_bytes(&self, hosts: &[usize]) -> u64 {
        let by_ranks = self.checks.iter().filter(|(host, _)| hosts.contains(host));
        self.growth(hosts, |counters| counters.received_bytes)
            + by_ranks.map(|(_, check)| check.received_bytes).sum::<u64>()
    }

    /// Whether the host's readers were waiting when the publish began.
    pub fn is_prompt(&self, job: &Job, host: usize) -> bool {
        self.due.iter().any(|due| due.prompt && job.topology.hosts[host].group() == Some(due.group))
    }

    /// When the slowest reader on the `wanted` hosts returned from `apply`.
    pub fn last_applied_ns(&self, wanted: impl Fn(usize) -> bool) -> Option<u64> {
        self.reads.iter().filter(|(host, _)| wanted(*host)).map(|(_, read)| read.applied_ns).max()
    }

    /// The same, without the hosts that a fault hit and the readers that have joined since the first version.
    pub fn healthy_end_ns(&self, wanted: impl Fn(usize) -> bool) -> Option<u64> {
        let is_spared = |host: usize| !self.faulted_hosts.contains(&host);
        let settled = self.reads.iter().filter(|(_, read)| self.version == 1 || !read.is_first);
        settled.filter(|(host, _)| wanted(*host) && is_spared(*host)).map(|(_, read)| read.applied_ns).max()
    }

    /// For each of the `wanted` hosts, when its slowest reader returned from `apply`.
    fn host_ends_ns(&self, wanted: impl Fn(usize) -> bool) -> BTreeMap<usize, u64> {
        let mut ends_ns = BTreeMap::new();
        for (host, read) in self.reads.iter().filter(|(host, _)| wanted(*host)) {
            let end_ns = ends_ns.entry(*host).or_default();
            *end_ns = read.applied_ns.max(*end_ns);
        }
        ends_ns
    }

    pub fn group_seconds(&self, job: &Job) -> BTreeMap<String, f64> {
        let of_group = |&Due { group, has_begun, .. }: &Due| {
            let member = |host: usize| job.topology.hosts[host].group() == Some(group);
            let called_ns =
                self.reads.iter().filter(|(host, _)| member(*host)).map(|(_, read)| read.called_ns).min()?;
            Some((
                job.workload.groups[group].name.clone(),
                seconds(
                    if has_begun { called_ns } else { called_ns.max(self.commit_ns()) },
                    self.last_applied_ns(member)?,
                ),
            ))
        };
        self.due.iter().filter_map(of_group).collect()
    }

    /// How much a figure of the nodes on the `wanted` hosts has grown since the round before ended.
    fn node_growth(&self, wanted: impl Fn(usize) -> bool, figure: fn(&Usage) -> u64) -> u64 {
        let counts = |used: &&Used| !matches!(used.kind, Kind::Writer | Kind::Reader) && wanted(used.host);
        let sum = |usage: &[Used]| usage.iter().filter(counts).map(|used| figure(&used.usage)).sum::<u64>();
        sum(&self.settled_usage[1]).saturating_sub(sum(&self.settled_usage[0]))
    }

    fn stager_memory_bytes(&self) -> u64 {
        let stagers = self.settled_usage[1].iter().filter(|used| used.kind == Kind::Stager);
        stagers.map(|used| used.usage.resident_bytes).max().unwrap_or(0)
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
    fn new(job: &Job, record: &Record, first_start_ns: u64) -> Self {
        let (topology, start_ns, commit_ns) = (&job.topology, record.start_ns(), record.commit_ns());
        let due = |host: &Host| record.due.iter().find(|due| host.group() == Some(due.group));
        let is_prompt = |host: usize| record.is_prompt(job, host);
        let host_ends = record.host_ends_ns(is_prompt);
        let slowest = host_ends.iter().max_by_key(|(_, end_ns)| **end_ns);
        let last_ns = slowest.map(|(_, end_ns)| *end_ns);
        let (everyone, readers) = (topology.select(|_| true), topology.select(|host| host.group().is_some()));
        let blocked =
            record.publishes.iter().map(|(_, publish)| seconds(publish.called_ns, publish.returned_ns));
        let leads = |host: usize| record.counters[1].get(&host).is_some_and(|counters| counters.leader);
        let is_whole = record.published_bytes(job) > job.workload.model_bytes / 2;
        let bound_s = job.link_mbit().filter(|_| is_whole).map(|mbit| topology.bound_s(mbit));
        Self {
            version: record.version,
            reverted_to: job.workload.reverted_to(record.version),
            faulted: !record.faulted_hosts.is_empty(),
            sync_s: last_ns.map(|last_ns| seconds(start_ns, last_ns)),
            healthy_sync_s: record.healthy_end_ns(is_prompt).map(|last_ns| seconds(start_ns, last_ns)),
            sync_over_bound: last_ns
                .zip(bound_s)
                .map(|(last_ns, bound_s)| seconds(start_ns, last_ns) / bound_s),
            median_host_sync_s: Spread::of(host_ends.values().map(|&end_ns| seconds(start_ns, end_ns)))
                .map(|spread| spread.median),
            slowest_host: slowest.map(|(&host, _)| topology.hosts[host].name.clone()),
            began_s: seconds(first_start_ns, start_ns),
            reopen_writers_s: record.reopen_writers_s,
            commit_s: seconds(start_ns, commit_ns),
            saved_s: None,
            commit_to_last_s: last_ns.map(|last_ns| seconds(commit_ns, last_ns)),
            wait_applied_s: last_ns
                .zip(record.all_applied_ns)
                .map(|(last_ns, end_ns)| seconds(last_ns, end_ns)),
            trainer_blocked_s: blocked.fold(0.0, f64::max),
            reader_pause_s: record
                .reads
                .iter()
                .map(|(_, read)| seconds(read.staged_ns, read.applied_ns))
                .reduce(f64::max),
            groups: record.group_seconds(job),
            sites: record.sites(job),
            site_bytes: record.site_bytes(job),
            published_bytes: record.published_bytes(job),
            needed_bytes: topology
                .hosts
                .iter()
                .filter(|host| due(host).is_some())
                .map(|host| host.union_bytes)
                .sum(),
            changed_bytes: record.checks.iter().map(|(_, check)| check.changed_bytes).sum(),
            changed_elements: record.checks.iter().map(|(_, check)| check.changed_elements).sum(),
            received_bytes: record.received_bytes(&readers),
            store_received_bytes: record
                .growth(&topology.select(Host::is_store), |counters| counters.received_bytes),
            store_sent_bytes: record.store_sent_bytes(job),
            relay_sent_bytes: record.growth(&everyone, |counters| counters.relay_sent_bytes),
            keep_memory_bytes: record.counters[1].values().map(|counters| counters.keep_memory_bytes).sum(),
            keep_busy_us: record.counters[1].values().map(|counters| counters.keep_busy_us).sum(),
            catalog_messages: record.growth(&everyone, |counters| counters.catalog_messages),
            catalog_bytes: record.growth(&everyone, |counters| counters.catalog_bytes),
            disk_written_bytes: record
                .node_growth(|host| topology.hosts[host].is_store(), |usage| usage.written_bytes),
            disk_used_bytes: record.disk_used_bytes,
            stager_memory_bytes: record.stager_memory_bytes(),
            wrong_bytes: record.checks.iter().map(|(_, check)| check.wrong_bytes).sum(),
            failed_reads: record.failures.len() as u64,
            node_cpu_s: seconds(0, record.node_growth(|_| true, |usage| usage.cpu_ns)),
            cpu_s: record.cpu_seconds(|_| true),
            leader: everyone.iter().find(|host| leads(**host)).map(|host| topology.hosts[*host].name.clone()),
            leader_cpu_s: record.cpu_seconds(leads).get(&Kind::Voter).copied(),
            faults: record.faults.clone(),
        }
    }
}
