//! A workload's faults: each waits for its share of a phase's bytes, strikes, and is undone.

use std::time::Duration;

use reshard_base::{Error, Result};
use serde::Serialize;
use tokio::time::{Instant, sleep, sleep_until};

use super::round::{Round, growth};
use crate::{
    share::step::{Counters, Step},
    topology::Host,
    workload::{Action, Fault, Phase, Target},
};

/// Progress is estimated from at most this many hosts, so that watching it costs little.
const MAX_SAMPLED_HOSTS: usize = 16;
const PROGRESS_POLL: Duration = Duration::from_millis(5);
const LEADER_POLL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Serialize)]
pub struct FaultReport {
    pub action: Action,
    pub host: String,
    #[serde(skip)]
    pub place: usize,
    pub phase: Phase,
    /// The share of the phase's bytes that was seen to have moved when the fault struck.
    pub at: f64,
    /// When it struck, from the start of the publish.
    pub after_s: f64,
}

/// Which counter shows a phase's progress, on which hosts, and how much it grows there in all.
struct Gauge {
    hosts: Vec<usize>,
    counter: fn(&Counters) -> u64,
    total_bytes: u64,
}

impl Round<'_> {
    pub(super) async fn play_fault(&self, fault: &Fault, start: Instant) -> Result<FaultReport> {
        sleep_until(start).await;
        let at = self.reach(fault.phase, fault.at).await?;
        let (host, action) = (self.find(fault.node).await?, fault.action);
        let after_s = start.elapsed().as_secs_f64();
        if action != Action::Return {
            self.inflict(host, fault).await?;
        }
        self.crew.on_host(host, Step::Fault { host, action, undo: true }).await?;
        let name = self.crew.job.topology.hosts[host].name.clone();
        Ok(FaultReport { action, host: name, place: host, phase: fault.phase, at, after_s })
    }

    /// Kills the nodes that are down from this version on, and that return in it or in a later one.
    pub(super) async fn kill_absentees(&self) -> Result<()> {
        let workload = &self.crew.job.workload;
        let due = |fault: &&Fault| {
            fault.killed_before() == Some(self.version) && fault.version <= workload.versions
        };
        for fault in workload.faults.iter().filter(due) {
            self.inflict(self.find(fault.node).await?, fault).await?;
        }
        Ok(())
    }

    async fn inflict(&self, host: usize, fault: &Fault) -> Result<()> {
        self.crew.on_host(host, Step::Fault { host, action: fault.action, undo: false }).await?;
        sleep(Duration::from_millis(fault.for_ms.into())).await;
        Ok(())
    }

    /// Waits until `wanted` of the phase's bytes have moved, or the phase is over. Returns the share that
    /// has.
    async fn reach(&self, phase: Phase, wanted: f64) -> Result<f64> {
        let gauge = self.gauge(phase);
        let over = if phase == Phase::Publish { &self.committed } else { &self.fetched };
        while !over.initialized() {
            let now = self.crew.count(gauge.hosts.iter().copied()).await?;
            let moved = growth(&self.baseline, &now, &gauge.hosts, gauge.counter);
            let share = moved as f64 / gauge.total_bytes.max(1) as f64;
            // The publish began before this call, but the fetch begins only with its first byte.
            if share >= wanted && (moved > 0 || phase == Phase::Publish) {
                return Ok(share.min(1.0));
            }
            sleep(PROGRESS_POLL).await;
        }
        Ok(1.0)
    }

    fn gauge(&self, phase: Phase) -> Gauge {
        let topology = &self.crew.job.topology;
        let stores = topology.select(Host::is_store);
        let readers = topology.select(|host| self.due.iter().any(|due| host.group() == Some(due.group)));
        let sum = |hosts: &[usize], bytes: fn(&Host) -> u64| {
            hosts.iter().map(|&host| bytes(&topology.hosts[host])).sum()
        };
        match phase {
            Phase::Publish => {
                let hosts = sample(&stores);
                let total_bytes = topology.stored_bytes() * hosts.len() as u64;
                Gauge { hosts, counter: |counters| counters.stored_bytes, total_bytes }
            }
            Phase::Fetch if self.crew.job.args.job.no_stagers => {
                let total_bytes = sum(&readers, |host| host.array_bytes);
                Gauge { hosts: stores, counter: |counters| counters.store_sent_bytes, total_bytes }
            }
            Phase::Fetch => {
                let hosts = sample(&readers);
                Gauge {
                    total_bytes: sum(&hosts, |host| host.union_bytes),
                    hosts,
                    counter: |counters| counters.staged_bytes,
                }
            }
        }
    }

    async fn find(&self, target: Target) -> Result<usize> {
        let candidates = self.crew.job.candidates(target);
        if let [host] = candidates[..] {
            return Ok(host);
        }
        let deadline = Instant::now() + self.crew.job.timeout();
        while Instant::now() < deadline {
            let voters = self.crew.count(candidates.iter().copied()).await?;
            if let Some((&host, _)) = voters.iter().find(|(_, counters)| counters.leader) {
                return Ok(host);
            }
            sleep(LEADER_POLL).await;
        }
        Err(Error::timeout("a fault is meant for the leader, and the catalog has none"))
    }
}

fn sample(hosts: &[usize]) -> Vec<usize> {
    hosts.iter().copied().step_by(hosts.len().div_ceil(MAX_SAMPLED_HOSTS).max(1)).collect()
}
