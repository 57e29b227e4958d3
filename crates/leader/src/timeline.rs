//! The last few syncs, for operators. It is lost with the leadership, and nothing else depends on it.

mod traces;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, btree_map::Entry},
};

use reshard_base::{NodeId, Scope};

use super::Step;
use reshard_wire::{
    HostReport, MAX_SOURCES, PublishId, PublishReport, RankTimes, RankTrace, StagingReport, StagingState,
    SyncReport, TrainerTrace, VersionInfo,
    message::{Heartbeat, Receipt},
};

/// How many versions of each model are remembered.
pub(crate) const SYNCS_KEPT: usize = 24;
/// Of all models together it is at most this many. Every model's newest comes before any model's second newest.
const SYNCS_KEPT_IN_ALL: usize = 256;
/// The most hosts that are remembered for one version.
const HOSTS_KEPT: usize = 2048;
/// The hosts that a report lists, with their sources, for the version that was asked about.
const HOSTS_IN_DETAIL: usize = 128;
/// So many of the ranks that were blocked longest are remembered, and as many of the last to finish.
const RANKS_KEPT: usize = 32;

/// An open publish. Times are Unix milliseconds, as a commit's is.
#[derive(Debug)]
struct Publishing {
    first_receipt_ms: u64,
    closed_ms: BTreeMap<u32, u64>,
    /// When each rank called `publish`, and what it did then.
    calls: BTreeMap<u32, (u64, RankTimes)>,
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

    fn trace(&self, commit_ms: u64) -> Option<TrainerTrace> {
        let mut ranks = Vec::from_iter(self.calls.iter().map(|(&rank, &(called_ms, times))| RankTrace {
            rank,
            lead_ms: commit_ms.saturating_sub(called_ms),
            times,
        }));
        let first = *ranks.iter().max_by_key(|rank| rank.lead_ms)?;
        let mut kept = BTreeMap::from([(first.rank, first)]);
        ranks.sort_by_key(|rank| rank.lead_ms.saturating_sub(rank.times.total_ms()));
        kept.extend(ranks.iter().take(RANKS_KEPT).map(|it| (it.rank, *it)));
        ranks.sort_by_key(|rank| Reverse(rank.times.blocked_ms()));
        kept.extend(ranks.iter().take(RANKS_KEPT).map(|it| (it.rank, *it)));
        let (lead_ms, blocked_ms) = (first.lead_ms, ranks[0].times.blocked_ms());
        Some(TrainerTrace { lead_ms, blocked_ms, ranks: kept.into_values().collect() })
    }
}

/// Names a version's sync. A revert has its original's publish, and a sync of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct SyncId {
    publish: PublishId,
    version: u64,
}

impl SyncId {
    fn of(info: &VersionInfo) -> Self {
        Self { publish: info.publish, version: info.number }
    }

    /// The last version with this publish that was committed by then, or else the first.
    fn at(step: &Step, publish: PublishId, unix_ms: u64) -> Option<Self> {
        let (model, first) = step.catalog.name_of(publish)?;
        let later = step.catalog.models.get(model)?.versions.range(first..).rev().map(|(_, it)| &it.info);
        let last = later.filter(|info| info.publish == publish).find(|info| info.time_ms <= unix_ms);
        Some(Self { publish, version: last.map_or(*first, |info| info.number) })
    }
}

#[derive(Debug)]
struct Record {
    model: String,
    version: u64,
    step: Option<i64>,
    time_ms: u64,
    /// Whether that is this leader's clock.
    is_timed_here: bool,
    footprint: Option<reshard_wire::Footprint>,
    publishing: Option<PublishReport>,
    trainer: Option<TrainerTrace>,
    hosts: BTreeMap<NodeId, HostReport>,
}

impl Record {
    /// An empty one, if the version exists.
    fn new(step: &Step, start: Option<&Start>, SyncId { publish, version }: SyncId) -> Option<Self> {
        let (model, _) = step.catalog.name_of(publish)?.clone();
        let VersionInfo { time_ms, footprint, step, .. } =
            *step.catalog.models.get(&model)?.versions.get(&version)?.info;
        let (publishing, trainer, hosts) = Default::default();
        let is_timed_here =
            start.and_then(|start| start.latest.get(&model)).is_none_or(|latest| version > *latest);
        Some(Self { model, version, step, time_ms, is_timed_here, footprint, publishing, trainer, hosts })
    }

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

/// How things stood when this leader began.
#[derive(Debug)]
struct Start {
    unix_ms: u64,
    /// Each model's last version. Other leaders' clocks have timed the commits up to that.
    latest: BTreeMap<String, u64>,
}

#[derive(Debug, Default)]
pub(super) struct Timeline {
    start: Option<Start>,
    open: BTreeMap<PublishId, Publishing>,
    records: BTreeMap<SyncId, Record>,
}

impl Timeline {
    /// It is called before each event, and heeds the first.
    pub fn note_start(&mut self, step: &Step) {
        self.start.get_or_insert_with(|| Start {
            unix_ms: step.unix_ms,
            latest: step.catalog.models.iter().map(|(name, model)| (name.clone(), model.latest)).collect(),
        });
    }

    pub fn note_receipt(&mut self, step: &Step, receipt: &Receipt) {
        if let Ok(None) = step.catalog.outcome(receipt.publish) {
            let fresh = Publishing {
                first_receipt_ms: step.unix_ms,
                closed_ms: BTreeMap::new(),
                calls: BTreeMap::new(),
            };
            let publishing = self.open.entry(receipt.publish).or_insert(fresh);
            let ranks = step.catalog.groups[&receipt.publish.group].sealed.tokens.len();
            if let Some(closing) = receipt.closing.as_ref().filter(|_| (receipt.rank as usize) < ranks) {
                let called_ms = step.unix_ms.saturating_sub(closing.times.total_ms());
                publishing.calls.entry(receipt.rank).or_insert((called_ms, closing.times));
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
            let asked_ms = step.unix_ms.saturating_sub(*age_ms);
            let Some(record) = self.record(step, *publish, asked_ms).filter(|it| scope.has(&it.model)) else {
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
                    asked_ms: if record.is_timed_here { asked_ms.saturating_sub(record.time_ms) } else { 0 },
                    staging: staging.clone(),
                };
                record.hosts.insert(beat.peer.id, report);
            }
        }
    }

    fn note_commits(&mut self, step: &Step) {
        let decided =
            self.open.extract_if(.., |publish, _| !matches!(step.catalog.outcome(*publish), Ok(None)));
        for (publish, publishing) in decided.collect::<Vec<_>>() {
            // That is the publish's first version, and no revert to it.
            if let Some(record) = self.record(step, publish, 0) {
                record.publishing = publishing.report(record.time_ms);
                record.trainer = publishing.trace(record.time_ms);
            }
        }
    }

    pub fn tick(&mut self, step: &Step) {
        self.note_commits(step);
        let (mut newer, mut ranked) = (BTreeMap::<&str, usize>::new(), Vec::new());
        for (_, id) in self.newest_first() {
            let place = newer.entry(&self.records[&id].model).or_default();
            ranked.push((*place, id));
            *place += 1;
        }
        ranked.sort_by_key(|(place, _)| *place);
        let kept = ranked.partition_point(|(place, _)| *place < SYNCS_KEPT).min(SYNCS_KEPT_IN_ALL);
        ranked[kept..].iter().for_each(|(_, id)| drop(self.records.remove(id)));
    }

    /// All that is remembered of the scope, newest first. `detail`, or else the newest that any host read, lists its hosts.
    pub fn report(&self, detail: Option<PublishId>, scope: &Scope) -> Vec<SyncReport> {
        let records = self.newest_first().into_iter().map(|(_, id)| (id.publish, &self.records[&id]));
        let records = records.filter(|(_, record)| scope.has(&record.model));
        let detail = detail.or(records.clone().find(|(_, record)| !record.hosts.is_empty()).map(|it| it.0));
        records.map(|(publish, record)| record.report(publish, Some(publish) == detail)).collect()
    }

    fn newest_first(&self) -> Vec<(u64, SyncId)> {
        let mut order: Vec<_> = self.records.iter().map(|(id, record)| (record.time_ms, *id)).collect();
        order.sort_unstable_by_key(|entry| Reverse(*entry));
        order
    }

    /// The record of the version that the publish was at that time. It is begun if that version exists.
    fn record(&mut self, step: &Step, publish: PublishId, unix_ms: u64) -> Option<&mut Record> {
        let all = SyncId { publish, version: 0 }..=SyncId { publish, version: u64::MAX };
        let id =
            SyncId::at(step, publish, unix_ms).or_else(|| Some(*self.records.range(all).next_back()?.0))?;
        if let Entry::Vacant(vacant) = self.records.entry(id) {
            vacant.insert(Record::new(step, self.start.as_ref(), id)?);
        }
        self.records.get_mut(&id)
    }
}
