//! One version, from making its data to checking it.

use std::{collections::BTreeMap, time::Duration};

use reshard_base::{Error, Result};
use reshard_client::{Among, Selector};
use reshard_lab::Crossed;
use tokio::{sync::SetOnce, time::sleep};

use super::{crew::Crew, fault::FaultReport};
use crate::{
    clock::now_ns,
    job::MODEL,
    rank::protocol::{Checked, Order, Published, Read, Reply},
    share::{
        all,
        step::{Counters, Step, Used},
    },
    topology::Team,
    workload::Workload,
};

/// The time from the order to publish until the publish. In it the order reaches every writer, and the
/// waiting readers' requests reach their nodes.
const LEAD: Duration = Duration::from_millis(20);
const LEAD_PER_RANK: Duration = Duration::from_micros(500);

/// A reader group that reads in this round.
#[derive(Clone, Copy)]
pub struct Due {
    pub group: usize,
    pub version: u64,
    pub prompt: bool,
    /// Whether the read began when the group opened, and only ends in this round.
    pub has_begun: bool,
}

impl Due {
    fn new(workload: &Workload, place: usize, newest: u64) -> Option<Self> {
        let group = &workload.groups[place];
        let loaded_by = group.loads_until.map(|until| until.min(workload.last_version()));
        let has_begun = newest >= group.from_version && loaded_by == Some(newest);
        let version = if has_begun { group.from_version - 1 } else { group.reads(newest)? };
        Some(Self { group: place, version, prompt: group.is_prompt() && !has_begun, has_begun })
    }

    fn team(self) -> Team {
        Team::Readers(self.group)
    }

    fn read_order(self) -> Order {
        Order::Read { version: self.version, wait: self.prompt }
    }
}

/// Everything that was seen in one round. Replies come with the rank's host.
#[derive(Default)]
pub struct Record {
    pub version: u64,
    pub due: Vec<Due>,
    pub publishes: Vec<(usize, Published)>,
    pub reads: Vec<(usize, Read)>,
    pub failures: Vec<(usize, String)>,
    pub checks: Vec<(usize, Checked)>,
    pub faults: Vec<FaultReport>,
    /// The hosts that those hit, or that a fault of an earlier version still does.
    pub faulted_hosts: Vec<usize>,
    /// Before and after the whole round.
    pub counters: [BTreeMap<usize, Counters>; 2],
    /// The same for each far site's link.
    pub crossed: [Vec<Crossed>; 2],
    /// Before and after the timed part.
    pub usage: [Vec<Used>; 2],
    /// At the end of the round before and of this one, so that work between two syncs counts too.
    pub settled_usage: [Vec<Used>; 2],
    pub disk_used_bytes: u64,
    /// How long the writers took to open, if they were relaunched before this version.
    pub reopen_writers_s: Option<f64>,
    pub clock_error_s: f64,
    /// When a `wait_applied` for all readers returned.
    pub all_applied_ns: Option<u64>,
}

pub struct Round<'a> {
    pub crew: &'a Crew<'a>,
    pub version: u64,
    pub due: Vec<Due>,
    /// The counters before the round.
    pub baseline: BTreeMap<usize, Counters>,
    /// How many times its information the stores saved of the last undisturbed version.
    pub packing_overhead: f64,
    pub committed: SetOnce<()>,
    pub fetched: SetOnce<()>,
    read_failed: SetOnce<()>,
}

impl<'a> Round<'a> {
    pub fn new(
        crew: &'a Crew<'a>,
        version: u64,
        baseline: BTreeMap<usize, Counters>,
        packing_overhead: f64,
    ) -> Self {
        let workload = &crew.job.workload;
        let due = (0..workload.groups.len()).filter_map(|group| Due::new(workload, group, version));
        Self {
            crew,
            version,
            due: due.collect(),
            baseline,
            packing_overhead,
            committed: SetOnce::new(),
            fetched: SetOnce::new(),
            read_failed: SetOnce::new(),
        }
    }

    /// `settled_usage` is what the processes had used when the round before ended, and the publish begins no
    /// sooner than `earliest_ns`.
    pub async fn play(self, settled_usage: Vec<Used>, earliest_ns: u64) -> Result<Record> {
        let (crew, job) = (self.crew, self.crew.job);
        let contents = |version| job.workload.reverted_to(version).unwrap_or(version);
        let writers =
            job.workload.reverted_to(self.version).is_none().then_some((Team::Writers, self.version));
        let teams = self
            .due
            .iter()
            .filter(|due| !due.has_begun)
            .map(|due| (due.team(), contents(due.version)))
            .chain(writers);
        all(teams.map(|(team, version)| crew.ask(team, Order::Prepare { version }))).await?;
        self.kill_absentees().await?;
        let lead =
            LEAD + LEAD_PER_RANK * (job.workload.writers_of(self.version).ranks() + job.workload.readers());
        sleep(Duration::from_nanos(earliest_ns.saturating_sub(now_ns())).saturating_sub(lead)).await;
        let reopen_writers_s = self.reopen_writers().await?;
        let clock_error_s = crew.align_clocks().await?;

        let usage_before = crew.everywhere(Step::Measure).await?.usage;
        all(self.due.iter().filter(|due| due.prompt).map(|due| crew.ask(due.team(), due.read_order())))
            .await?;
        let start = tokio::time::Instant::now() + lead;
        let at_ns = now_ns() + lead.as_nanos() as u64;
        if writers.is_some() {
            crew.tell(Team::Writers, Order::Publish { at_ns }).await?;
        }
        let faults = job.workload.faults.iter().filter(|fault| fault.version == self.version);
        let ((mut replies, usage_after), mut faults, all_applied_ns) = tokio::try_join!(
            self.transfer(at_ns),
            all(faults.map(|fault| self.play_fault(fault, start))),
            self.wait_applied()
        )?;

        let checks = all(self
            .due
            .iter()
            .map(|due| crew.ask(due.team(), Order::Check { version: contents(due.version) })))
        .await?;
        replies.extend(checks.into_iter().flatten());
        let counters = [self.baseline, crew.count(0..job.topology.hosts.len()).await?];
        faults.iter_mut().for_each(|fault| fault.settle(&counters));
        let usage = [usage_before, usage_after];
        let mut record = Record {
            version: self.version,
            due: self.due,
            faults,
            counters,
            usage,
            settled_usage: [settled_usage, crew.everywhere(Step::Measure).await?.usage],
            disk_used_bytes: crew.everywhere(Step::MeasureDisks).await?.disk_used_bytes,
            reopen_writers_s,
            clock_error_s,
            all_applied_ns,
            ..Record::default()
        };
        record.sort(crew, replies)?;
        Ok(record)
    }

    /// Relaunched writers open last, so that the workload alone says how much time they have before their first publish.
    async fn reopen_writers(&self) -> Result<Option<f64>> {
        let Some(relaunch) = self.crew.job.workload.relaunches.get(&self.version) else { return Ok(None) };
        let seconds = self.crew.open_writers().await?;
        sleep(relaunch.pause).await;
        Ok(Some(seconds))
    }

    /// The timed part: the publish and every read that is due.
    async fn transfer(&self, at_ns: u64) -> Result<(Vec<(usize, Reply)>, Vec<Used>)> {
        let publish = async {
            let replies = match self.crew.job.workload.reverted_to(self.version) {
                Some(earlier) => vec![self.revert(earlier, at_ns).await?],
                None => self.crew.hear(Team::Writers).await?,
            };
            let _ = self.committed.set(());
            self.crew.watch_saving(self.version).await?;
            Ok(replies)
        };
        let read = async |due: &Due| {
            if !due.prompt && !due.has_begun {
                self.committed.wait().await;
                sleep(self.crew.job.workload.groups[due.group].start_delay).await;
                self.crew.ask(due.team(), due.read_order()).await?;
            }
            self.crew.hear(due.team()).await
        };
        let (mut replies, reads) = tokio::try_join!(publish, all(self.due.iter().map(read)))?;
        let _ = self.fetched.set(());
        replies.extend(reads.into_iter().flatten());
        if replies.iter().any(|(_, reply)| matches!(reply, Reply::ReadFailed { .. })) {
            let _ = self.read_failed.set(());
        }
        Ok((replies, self.crew.everywhere(Step::Measure).await?.usage))
    }

    /// Reverts at this time. The call is reported as the publish of a rank on the first writer host.
    async fn revert(&self, earlier: u64, at_ns: u64) -> Result<(usize, Reply)> {
        let (job, timeout) = (self.crew.job, self.crew.job.timeout());
        let revert = self.crew.own.cluster.admin(|store| async move {
            sleep(Duration::from_nanos(at_ns.saturating_sub(now_ns()))).await;
            let called_ns = now_ns();
            let version = store.revert(MODEL, Selector::Number(earlier), timeout).await?;
            let returned_ns = now_ns();
            Ok(Published { version, called_ns, returned_ns, committed_ns: returned_ns })
        });
        let host = job.topology.select(|host| host.team == Some(Team::Writers))[0];
        Ok((host, Reply::Published(revert.await?)))
    }

    /// Waits as a trainer would, and returns when that ended. It doesn't if some reader may never get this version.
    async fn wait_applied(&self) -> Result<Option<u64>> {
        let (workload, version) = (&self.crew.job.workload, self.version);
        let prompt = self.due.iter().filter(|due| due.prompt).count();
        if prompt < workload.groups.len().max(1) || !workload.faults.is_empty() {
            return Ok(None);
        }
        // It begins with the readers' wait, which has the job's timeout.
        let timeout = self.crew.job.timeout().saturating_mul(2);
        let readers = workload.groups.iter().flat_map(|group| &group.hosts).flatten().count() as u64;
        let wait = self.crew.own.cluster.admin(|store| async move {
            store.wait_applied(MODEL, version, Among::count(readers), timeout).await?;
            Ok(Some(now_ns()))
        });
        tokio::select! {
            returned_ns = wait => returned_ns,
            _ = self.read_failed.wait() => Ok(None),
        }
    }
}

impl Record {
    /// Files the replies, and makes sure that no rank has skipped its part.
    fn sort(&mut self, crew: &Crew<'_>, replies: Vec<(usize, Reply)>) -> Result<()> {
        let (hosts, workload) = (&crew.job.topology.hosts, &crew.job.workload);
        for (host, reply) in replies {
            match (hosts.get(host).and_then(|host| host.team), reply) {
                (Some(Team::Writers), Reply::Published(publish)) if publish.version == self.version => {
                    self.publishes.push((host, publish))
                }
                (Some(Team::Readers(_)), Reply::Read(read)) => self.reads.push((host, read)),
                (Some(Team::Readers(_)), Reply::ReadFailed { error }) => self.failures.push((host, error)),
                (Some(Team::Readers(_)), Reply::Checked(check)) => self.checks.push((host, check)),
                (_, reply) => {
                    return Err(Error::invalid(format!(
                        "a rank on host {host} answered {reply:?} in version {}",
                        self.version
                    )));
                }
            }
        }
        let readers = self.due.iter().map(|due| workload.groups[due.group].ranks() as usize).sum::<usize>();
        if (self.reads.len() + self.failures.len(), self.checks.len()) != (readers, readers) {
            return Err(Error::invalid(format!(
                "not every reader read and checked version {}",
                self.version
            )));
        }
        Ok(())
    }

    /// How much a counter grew in this round, summed over `hosts`.
    pub fn growth(&self, hosts: &[usize], counter: fn(&Counters) -> u64) -> u64 {
        growth(&self.counters[0], &self.counters[1], hosts, counter)
    }
}

/// How much a counter grew from `before` to `after`, summed over `hosts`.
pub fn growth(
    before: &BTreeMap<usize, Counters>,
    after: &BTreeMap<usize, Counters>,
    hosts: &[usize],
    counter: fn(&Counters) -> u64,
) -> u64 {
    let sum = |counters: &BTreeMap<_, _>| {
        hosts.iter().filter_map(|host| counters.get(host)).map(counter).sum::<u64>()
    };
    sum(after).saturating_sub(sum(before))
}
