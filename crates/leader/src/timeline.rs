//! The last few syncs, for operators. It is lost with the leadership, and nothing else depends on it.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, btree_map::Entry},
};

use reshard_base::{NodeId, Scope};

use super::Step;
use reshard_wire::{
    HostReport, MAX_SOURCES, PublishId, PublishReport, StagingReport, StagingState, SyncReport,
    message::{Heartbeat, Receipt},
};

/// How many versions of each model are remembered.
const SYNCS_KEPT: usize = 24;
/// Of all models together it is at most this many. Every model's newest comes before any model's second newest.
const SYNCS_KEPT_IN_ALL: usize = 256;
/// The most hosts that are remembered for one version.
const HOSTS_KEPT: usize = 2048;
/// The hosts that a report lists, with their sources, for the version that was asked about.
const HOSTS_IN_DETAIL: usize = 128;

/// An open publish. Times are Unix milliseconds, as a commit's is.
#[derive(Debug)]
struct Publishing {
    first_receipt_ms: u64,
    closed_ms: BTreeMap<u32, u64>,
}

impl Publishing {
    fn report(&self, commit_ms: u64) -> Option<PublishReport> {
        let mut ranks: Vec<_> = self.closed_ms.iter().map(|(rank, ms)| (*ms, *rank)).collect();
        ranks.sort_unstable();
        let (last_ms, last_rank) = *ranks.last()?;
        Some(PublishReport {
            duration_ms: commit_ms.saturating_sub(self.first_receipt_ms),
            last_rank,
            last_rank_behind_ms: last_ms - ranks[(ranks.len() - 1) / 2].0,
        })
    }
}

#[derive(Debug)]
struct Record {
    model: String,
    version: u64,
    time_ms: u64,
    footprint: Option<reshard_wire::Footprint>,
    publishing: Option<PublishReport>,
    hosts: BTreeMap<NodeId, HostReport>,
}

impl Record {
    fn report(&self, publish: PublishId, detailed: bool) -> SyncReport {
        let mut hosts: Vec<_> = self.hosts.values().collect();
        hosts.sort_by_key(|host| Reverse(host.staging.wait_ms));
        let sum = |bytes: fn(&StagingReport) -> u64| {
            hosts.iter().map(|host| bytes(&host.staging)).fold(0, u64::saturating_add)
        };
        let listed = hosts.iter().take(if detailed { HOSTS_IN_DETAIL } else { 1 });
        let mut whole_hosts = BTreeMap::new();
        for reason in hosts.iter().filter_map(|host| host.whole_reason.clone()) {
            *whole_hosts.entry(reason).or_default() += 1;
        }
        SyncReport {
            footprint: self.footprint,
            whole_hosts,
            model: self.model.clone(),
            version: self.version,
            publish,
            time_ms: self.time_ms,
            publishing: self.publishing,
            host_count: hosts.len() as u64,
            median_wait_ms: hosts.get(hosts.len() / 2).map_or(0, |host| host.staging.wait_ms),
            store_bytes: sum(|staging| staging.store_bytes),
            relay_bytes: sum(|staging| staging.relay_bytes),
            slowest: listed.map(|host| (*host).clone()).collect(),
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Timeline {
    open: BTreeMap<PublishId, Publishing>,
    records: BTreeMap<PublishId, Record>,
}

impl Timeline {
    pub fn note_receipt(&mut self, step: &Step, receipt: &Receipt) {
        if let Ok(None) = step.catalog.outcome(receipt.publish) {
            let fresh = Publishing { first_receipt_ms: step.unix_ms, closed_ms: BTreeMap::new() };
            let publishing = self.open.entry(receipt.publish).or_insert(fresh);
            let ranks = step.catalog.groups[&receipt.publish.group].sealed.tokens.len();
            if receipt.closing.is_some() && (receipt.rank as usize) < ranks {
                publishing.closed_ms.insert(receipt.rank, step.unix_ms);
            }
        }
    }

    /// A host's finished staging of a version stands, unless its readers have needed more of it since.
    pub fn note_heartbeat(
        &mut self,
        step: &Step,
        beat: &Heartbeat,
        hosts: &super::hosts::Hosts,
        scope: &Scope,
    ) {
        for (publish, age_ms, staging) in &beat.condition.stagings {
            let Some(record) = self.record(step, *publish).filter(|it| scope.has(&it.model)) else {
                continue;
            };
            let room = match record.hosts.get(&beat.peer.id) {
                Some(known) => {
                    known.staging.state != StagingState::Done
                        || known.staging.needed_bytes < staging.needed_bytes
                }
                None => record.hosts.len() < HOSTS_KEPT,
            };
            if room && staging.sources.len() <= MAX_SOURCES {
                let is_this = |read: &&reshard_wire::WholeRead| {
                    (&read.model, read.version) == (&record.model, record.version)
                };
                let mut whole_reads =
                    beat.condition.whole_reads.iter().chain(hosts.whole_reads(beat.peer.id));
                let told = whole_reads.find(is_this).map(|read| read.reason.clone());
                let report = HostReport {
                    whole_reason: told.or_else(|| record.hosts.get(&beat.peer.id)?.whole_reason.clone()),
                    host: beat.host.clone(),
                    address: beat.peer.address.clone(),
                    asked_ms: step.unix_ms.saturating_sub(*age_ms).saturating_sub(record.time_ms),
                    staging: staging.clone(),
                };
                record.hosts.insert(beat.peer.id, report);
            }
        }
    }

    pub fn tick(&mut self, step: &Step) {
        let decided =
            self.open.extract_if(.., |publish, _| !matches!(step.catalog.outcome(*publish), Ok(None)));
        for (publish, publishing) in decided.collect::<Vec<_>>() {
            if let Some(record) = self.record(step, publish) {
                record.publishing = publishing.report(record.time_ms);
            }
        }
        let (mut newer, mut ranked) = (BTreeMap::<&str, usize>::new(), Vec::new());
        for (_, publish) in self.newest_first() {
            let place = newer.entry(&self.records[&publish].model).or_default();
            ranked.push((*place, publish));
            *place += 1;
        }
        ranked.sort_by_key(|(place, _)| *place);
        let kept = ranked.partition_point(|(place, _)| *place < SYNCS_KEPT).min(SYNCS_KEPT_IN_ALL);
        ranked[kept..].iter().for_each(|(_, publish)| drop(self.records.remove(publish)));
    }

    /// All that is remembered of the scope, newest first. `detail`, or else the newest that any host read, lists its hosts.
    pub fn report(&self, detail: Option<PublishId>, scope: &Scope) -> Vec<SyncReport> {
        let publishes = self.newest_first().into_iter().map(|(_, publish)| publish);
        let publishes = publishes.filter(|publish| scope.has(&self.records[publish].model));
        let detail = detail.or(publishes.clone().find(|publish| !self.records[publish].hosts.is_empty()));
        publishes.map(|publish| self.records[&publish].report(publish, Some(publish) == detail)).collect()
    }

    fn newest_first(&self) -> Vec<(u64, PublishId)> {
        let mut order: Vec<_> =
            self.records.iter().map(|(publish, record)| (record.time_ms, *publish)).collect();
        order.sort_unstable_by_key(|entry| Reverse(*entry));
        order
    }

    /// The publish's record, which is begun if it is a version.
    fn record(&mut self, step: &Step, publish: PublishId) -> Option<&mut Record> {
        if let Entry::Vacant(vacant) = self.records.entry(publish) {
            let (model, version) = step.catalog.name_of(publish)?.clone();
            let reshard_wire::VersionInfo { time_ms, footprint, .. } =
                *step.catalog.version_of(publish)?.info;
            vacant.insert(Record {
                model,
                version,
                time_ms,
                footprint,
                publishing: None,
                hosts: BTreeMap::new(),
            });
        }
        self.records.get_mut(&publish)
    }
}
