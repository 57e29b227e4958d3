//! A workload's faults: each waits for its share of a phase's bytes, strikes, and is undone.

use std::{collections::BTreeMap, time::Duration};

use reshard_base::{Error, Result};
use serde::Serialize;
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    crew::Crew,
    gauge::Gauge,
    round::{Record, Round},
};
use crate::{
    share::{
        all,
        step::{Counters, Step},
    },
    workload::{Action, Fault, Phase, Target},
};

const PROGRESS_POLL: Duration = Duration::from_millis(5);
const LEADER_POLL: Duration = Duration::from_millis(50);

/// What a fault has hit.
#[derive(Clone, Debug)]
struct Victim {
    hosts: Vec<usize>,
    /// The far site whose link it is, if the hosts themselves are spared.
    link: Option<usize>,
}

impl Victim {
    async fn suffer(&self, crew: &Crew<'_>, action: Action, undo: bool) -> Result<()> {
        let step = |&host: &usize| crew.on_host(host, Step::Fault { host, action, undo });
        match self.link {
            Some(site) => crew.own.hinder_site(site, action, !undo),
            None => all(self.hosts.iter().map(step)).await.map(drop),
        }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct FaultReport {
    pub action: Action,
    pub host: String,
    #[serde(skip)]
    victim: Victim,
    pub phase: Phase,
    /// The share of the phase's bytes that was seen to have moved when the fault struck.
    pub at: f64,
    /// When it struck, from the start of the publish.
    pub after_s: f64,
    /// Present if the fault stays in place when its version ends.
    #[serde(skip)]
    pub until_version: Option<u64>,
    #[serde(skip)]
    gauge: Gauge,
    /// What the gauge showed then. Absent if the phase was over.
    #[serde(skip)]
    moved_bytes: Option<u64>,
}

impl FaultReport {
    /// Works out `at` from what the whole phase has moved, which is known only once it is over.
    pub fn settle(&mut self, [before, after]: &[BTreeMap<usize, Counters>; 2]) {
        if let Some(moved_bytes) = self.moved_bytes {
            self.at = (moved_bytes as f64 / self.gauge.moved_bytes(before, after).max(1) as f64).min(1.0);
        }
    }
}

/// The faults that stay in place from one version to the next.
#[derive(Default)]
pub struct Lasting(Vec<FaultReport>);

impl Lasting {
    /// Tells a version's record which hosts it found faulted, and undoes the faults that end with it.
    pub async fn carry_over(&mut self, crew: &Crew<'_>, record: &mut Record) -> Result<()> {
        record.faulted_hosts =
            self.0.iter().chain(&record.faults).flat_map(|fault| fault.victim.hosts.clone()).collect();
        self.0.extend(record.faults.iter().filter(|fault| fault.until_version.is_some()).cloned());
        let ended =
            Vec::from_iter(self.0.extract_if(.., |fault| fault.until_version == Some(record.version)));
        for FaultReport { victim, action, .. } in ended {
            victim.suffer(crew, action, true).await?;
        }
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Round<'_> {
    pub(super) async fn play_fault(&self, fault: &Fault, start: Instant) -> Result<FaultReport> {
        sleep_until(start).await;
        let gauge = Gauge::new(self, fault.phase);
        let moved_bytes = self.reach(fault.phase, &gauge, fault.at).await?;
        let (victim, action) = (self.find(fault).await?, fault.action);
        let after_s = start.elapsed().as_secs_f64();
        if action != Action::Return {
            self.inflict(&victim, fault).await?;
        }
        let until_version = fault.until_version;
        if until_version.is_none() {
            victim.suffer(self.crew, action, true).await?;
        }
        let name = match &fault.node {
            Target::Rack(rack) => format!("rack:{rack}"),
            Target::Site(site) => format!("site:{site}"),
            _ => self.crew.job.topology.hosts[victim.hosts[0]].name.clone(),
        };
        Ok(FaultReport {
            action,
            host: name,
            victim,
            phase: fault.phase,
            at: 1.0,
            after_s,
            until_version,
            gauge,
            moved_bytes,
        })
    }

    /// Kills the nodes that are down from this version on, and that return in it or in a later one.
    pub(super) async fn kill_absentees(&self) -> Result<()> {
        let workload = &self.crew.job.workload;
        let due = |fault: &&Fault| {
            fault.killed_before() == Some(self.version) && fault.version <= workload.versions
        };
        for fault in workload.faults.iter().filter(due) {
            self.inflict(&self.find(fault).await?, fault).await?;
        }
        Ok(())
    }

    async fn inflict(&self, victim: &Victim, fault: &Fault) -> Result<()> {
        victim.suffer(self.crew, fault.action, false).await?;
        sleep(fault.length()).await;
        Ok(())
    }

    /// Waits until `wanted` of the phase's bytes have moved. Returns how many have, unless the phase is over.
    async fn reach(&self, phase: Phase, gauge: &Gauge, wanted: f64) -> Result<Option<u64>> {
        // The publish began before this call, but the fetch begins only with its first byte.
        if (phase, wanted) == (Phase::Publish, 0.0) {
            return Ok(Some(0));
        }
        let over = if phase == Phase::Publish { &self.committed } else { &self.fetched };
        while !over.initialized() {
            let now = self.crew.count(gauge.hosts.iter().copied()).await?;
            let moved_bytes = gauge.moved_bytes(&self.baseline, &now);
            if moved_bytes > 0 && moved_bytes as f64 >= wanted * gauge.forecast_bytes {
                return Ok(Some(moved_bytes));
            }
            sleep(PROGRESS_POLL).await;
        }
        Ok(None)
    }

    async fn find(&self, fault: &Fault) -> Result<Victim> {
        let candidates = self.crew.job.candidates(&fault.node);
        let hosts =
            if fault.node == Target::Leader { vec![self.leader(&candidates).await?] } else { candidates };
        Ok(Victim { hosts, link: self.crew.job.link_hit_by(fault) })
    }

    async fn leader(&self, candidates: &[usize]) -> Result<usize> {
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
