//! How far a publish or a fetch has come, for the faults that wait for a share of it.
//!
//! Nodes count the bytes that they have moved. How many there will be in all depends on how well the step packs, so
//! it is forecast from the step's information, and corrected by how the last undisturbed publish turned out.

use std::collections::BTreeMap;

use super::round::{Record, Round, growth};
use crate::{job::Job, share::step::Counters, topology::Host, workload::Phase};

/// Progress is estimated from at most this many hosts, so that watching it costs little.
const MAX_SAMPLED_HOSTS: usize = 16;

/// Which counter shows a phase's progress, on which hosts, and how much it should grow there in all.
#[derive(Clone, Debug)]
pub struct Gauge {
    pub hosts: Vec<usize>,
    counter: fn(&Counters) -> u64,
    pub forecast_bytes: f64,
}

impl Gauge {
    pub fn new(round: &Round<'_>, phase: Phase) -> Self {
        let (job, version) = (round.crew.job, round.version);
        let topology = &job.topology;
        let packed = (least_packed_share(job, version) * round.packing_overhead).min(1.0);
        let stores = topology.select(Host::is_store);
        let readers = topology.select(|host| round.due.iter().any(|due| host.group() == Some(due.group)));
        match phase {
            Phase::Publish => {
                let hosts = sample(&stores);
                let forecast_bytes = (topology.stored_bytes() * hosts.len() as u64) as f64 * packed;
                Self { hosts, counter: |counters| counters.stored_bytes, forecast_bytes }
            }
            Phase::Fetch if job.args.job.no_stagers => {
                let of_host = |&host: &usize| {
                    let host = &topology.hosts[host];
                    let has_base = host
                        .group()
                        .is_some_and(|group| job.workload.groups[group].reads(version - 1).is_some());
                    host.array_bytes as f64 * if has_base { packed } else { 1.0 }
                };
                let forecast_bytes = readers.iter().map(of_host).sum();
                Self { hosts: stores, counter: |counters| counters.store_sent_bytes, forecast_bytes }
            }
            // A stager counts a patch as the bytes that it stands for.
            Phase::Fetch => {
                let hosts = sample(&readers);
                let forecast_bytes = hosts.iter().map(|&host| topology.hosts[host].union_bytes as f64).sum();
                Self { hosts, counter: |counters| counters.staged_bytes, forecast_bytes }
            }
        }
    }

    pub fn moved_bytes(&self, before: &BTreeMap<usize, Counters>, after: &BTreeMap<usize, Counters>) -> u64 {
        growth(before, after, &self.hosts, self.counter)
    }
}

/// How many times its information the stores saved of a version. A fault or a step of nothing would mislead.
pub fn packing_overhead(job: &Job, record: &Record) -> Option<f64> {
    let stores = job.topology.select(Host::is_store);
    let whole_bytes = (job.topology.stored_bytes() * stores.len() as u64) as f64;
    let least_bytes = whole_bytes * least_packed_share(job, record.version);
    let saved_bytes = record.growth(&stores, |counters| counters.stored_bytes) as f64;
    (record.faulted_hosts.is_empty() && least_bytes > 0.0 && saved_bytes > 0.0)
        .then(|| saved_bytes / least_bytes)
}

fn least_packed_share(job: &Job, version: u64) -> f64 {
    if job.args.no_delta { 1.0 } else { job.workload.information_share(version) }
}

fn sample(hosts: &[usize]) -> Vec<usize> {
    hosts.iter().copied().step_by(hosts.len().div_ceil(MAX_SAMPLED_HOSTS).max(1)).collect()
}
