//! One machine's share of a benchmark: its hosts' nodes and ranks, and the steps that it takes with them.

mod faults;
mod rank_process;
pub mod rates;
pub mod remote;
mod room;
pub mod step;

use std::{
    collections::{BTreeMap, HashMap},
    net::TcpListener,
    time::Duration,
};

use futures::{TryStreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use rank_process::RankProcess;
use rates::Rates;
use reshard_base::{Context, Error, Result};
use reshard_client::LaunchId;
use reshard_lab::{Cluster, Network, Signals, Usage};
use rustix::process::Signal;
use step::{Counters, Kind, Outcome, Step, Used};
use tokio::{sync::Mutex as AsyncMutex, time::sleep};

use crate::{
    clock::now_ns,
    job::Job,
    rank::protocol::Order,
    text::note,
    topology::{Host, Team},
    workload::Action,
};

const LIVENESS_POLL: Duration = Duration::from_millis(250);
const LINK_PATIENCE: Duration = Duration::from_secs(30);

/// What is remembered of a node, for when it can't be asked.
#[derive(Clone, Copy, Default)]
struct Tally {
    /// What its killed processes counted and used.
    counted_before: Counters,
    used_before: Usage,
    /// Its counters at the moment when it was killed or paused, until that is undone.
    frozen: Option<Counters>,
}

pub struct Share<'a> {
    job: &'a Job,
    /// Before `cluster`, so that the ranks end before their folder is removed.
    teams: HashMap<Team, AsyncMutex<Vec<RankProcess>>>,
    /// By host and rank. A fault needs them while `teams` is locked for the replies.
    rank_signals: Mutex<BTreeMap<(usize, u32), Signals>>,
    /// For each host of this machine that has a node.
    tallies: HashMap<usize, Mutex<Tally>>,
    /// What the first step of a probe leaves for the second.
    probed: Mutex<Option<(Rates, Option<TcpListener>)>>,
    pub cluster: Cluster,
}

impl<'a> Share<'a> {
    pub fn new(job: &'a Job) -> Result<Self> {
        if !job.args.no_room_check {
            room::check(job)?;
        }
        let cluster = Cluster::new(job.cluster_spec())?;
        if job.args.keep {
            note(format!("The nodes' data and all logs are kept in {:?}", cluster.folder()));
        }
        let teams = job.topology.hosts.iter().filter_map(|host| Some((host.team?, AsyncMutex::default())));
        let tallies = job
            .local_hosts()
            .filter(|(_, host)| host.node.is_some())
            .map(|(host, _)| (host, Mutex::default()));
        Ok(Self {
            job,
            teams: teams.collect(),
            rank_signals: Mutex::default(),
            tallies: tallies.collect(),
            probed: Mutex::default(),
            cluster,
        })
    }

    /// Takes a step. Several may be under way at once.
    pub async fn take(&self, step: Step) -> Result<Outcome> {
        let watch_nodes = async {
            loop {
                sleep(LIVENESS_POLL).await;
                self.cluster.check_alive()?;
            }
        };
        let outcome =
            tokio::select! { outcome = self.dispatch(step) => outcome, death = watch_nodes => death };
        // A dead node explains more than the failures that follow from it.
        outcome.or_else(|error| self.cluster.check_alive().and(Err(error)))
    }

    async fn dispatch(&self, step: Step) -> Result<Outcome> {
        let mut outcome = Outcome::default();
        match step {
            Step::Clock => outcome.clock_ns = now_ns(),
            Step::StartNodes { url } => self.cluster.start_all(url.parse()?)?,
            Step::StartRanks { launch } => self.start_ranks(launch, 1, |_| true).await?,
            Step::RelaunchWriters { launch, version } => {
                self.team(Team::Writers)?.lock().await.clear();
                self.start_ranks(launch, version, |team| team == Team::Writers).await?;
            }
            Step::Churn { version } => self.churn(version).await?,
            Step::ProbeMachine => self.probe_machine().await?,
            Step::ProbeLink => outcome.rates.push(self.probe_link().await?),
            Step::Tell { team, order } => {
                for rank in self.team(team)?.lock().await.iter_mut() {
                    rank.tell(&order).await?;
                }
            }
            Step::Hear { team } => {
                let mut ranks = self.team(team)?.lock().await;
                let hear = async |rank: &mut RankProcess| rank.hear().await.map(|reply| (rank.host, reply));
                outcome.replies = all(ranks.iter_mut().map(hear)).await?;
            }
            Step::Count { hosts } => {
                let count = async |host| self.count(host).await.map(|counters| (host, counters));
                outcome.counters = all(hosts.into_iter().map(count)).await?.into_iter().collect();
            }
            Step::Measure => outcome.usage = self.measure().await,
            Step::MeasureDisks => outcome.disk_used_bytes = self.disk_used_bytes().await,
            Step::Fault { host, action, undo: false } => self.inflict(host, action).await?,
            Step::Fault { host, action, undo: true } => self.undo(host, action)?,
        }
        Ok(outcome)
    }

    fn team(&self, team: Team) -> Result<&AsyncMutex<Vec<RankProcess>>> {
        self.teams.get(&team).ok_or_else(|| Error::invalid(format!("the workload has no {team:?}")))
    }

    fn tally(&self, host: usize) -> Result<&Mutex<Tally>> {
        self.tallies
            .get(&host)
            .ok_or_else(|| Error::invalid(format!("this machine runs no node on host {host}")))
    }

    fn spawn_rank(&self, host: usize, team: Team, rank: u32) -> Result<RankProcess> {
        let spawned = RankProcess::spawn(self.job, &self.cluster, host, team, rank)?;
        self.rank_signals.lock().insert((host, rank), spawned.process.signals());
        Ok(spawned)
    }

    async fn start_ranks(&self, launch: LaunchId, version: u64, wanted: fn(Team) -> bool) -> Result<()> {
        for (place, host) in self.job.local_hosts() {
            let Some(team) = host.team.filter(|&team| wanted(team)) else { continue };
            let mut ranks = self.team(team)?.lock().await;
            let count = team.mesh(&self.job.workload, version).ranks();
            for rank in host.ranks.iter().copied().filter(|rank| *rank < count) {
                ranks.push(self.spawn_rank(place, team, rank)?);
            }
            // Starting thousands of ranks takes a while, and Ctrl-C and keepalives shouldn't wait for it.
            tokio::task::yield_now().await;
        }
        for (&team, ranks) in self.teams.iter().filter(|(team, _)| wanted(**team)) {
            all(ranks.lock().await.iter_mut().map(|rank| rank.set_up(self.job, team, Some(launch), version)))
                .await?;
        }
        Ok(())
    }

    async fn churn(&self, version: u64) -> Result<()> {
        let job = self.job;
        for (place, group) in job.workload.groups.iter().enumerate() {
            let team = Team::Readers(place);
            let mut ranks = self.team(team)?.lock().await;
            if group.until_version == version - 1 {
                ranks.clear();
                let leaving =
                    job.local_hosts().filter(|(_, host)| host.team == Some(team) && host.node.is_some());
                for (host, _) in leaving {
                    self.inflict(host, Action::Kill).await?;
                    self.cluster.retire(host);
                }
            }
            let is_replaced =
                |host: &Host| host.team == Some(team) && group.replaces_host(&host.ranks, version);
            ranks
                .iter_mut()
                .filter(|rank| is_replaced(&job.topology.hosts[rank.host]))
                .for_each(|rank| rank.process.signal(Signal::KILL));
            let nodes = job.local_hosts().filter(|(_, host)| is_replaced(host) && host.node.is_some());
            all(nodes.map(|(host, _)| self.replace_node(host))).await?;
            let replace = async |rank: &mut RankProcess| {
                *rank = self.spawn_rank(rank.host, team, rank.rank)?;
                rank.set_up(job, team, None, version).await?;
                rank.tell(&Order::Open).await?;
                rank.hear().await
            };
            let due = ranks.iter_mut().filter(|rank| {
                is_replaced(&job.topology.hosts[rank.host])
                    || group.replaces(rank.rank, version, job.workload.seed)
            });
            all(due.map(replace)).await?;
        }
        Ok(())
    }

    /// Returns once the new node answers.
    async fn replace_node(&self, host: usize) -> Result<()> {
        self.inflict(host, Action::KillWipe).await?;
        self.undo(host, Action::KillWipe)?;
        self.count(host).await.map(drop)
    }

    /// The link is probed on the port of the machine's first node, which has not started yet.
    async fn probe_machine(&self) -> Result<()> {
        let (machine, folder) = (self.job.network.own_machine(), self.cluster.folder().to_owned());
        let rates = blocking(move || Rates::measure(machine, &folder)).await?;
        let listener = match &self.job.network {
            Network::Machines { machines, own } if machines.len() > 1 => {
                let address = machines[*own].addresses(1)?.listen;
                Some(TcpListener::bind(&address).context(|| format!("cannot listen on {address}"))?)
            }
            _ => None,
        };
        *self.probed.lock() = Some((rates, listener));
        Ok(())
    }

    async fn probe_link(&self) -> Result<Rates> {
        let (rates, listener) =
            self.probed.lock().take().ok_or_else(|| Error::invalid("no probe has begun"))?;
        let (Some(listener), Network::Machines { machines, own }) = (listener, &self.job.network) else {
            return Ok(rates);
        };
        let next = machines[(own + 1) % machines.len()].addresses(1)?.advertise;
        let link = blocking(move || rates::link_rate(&listener, &next, LINK_PATIENCE)).await?;
        Ok(Rates { link: Some(link), ..rates })
    }

    async fn count(&self, host: usize) -> Result<Counters> {
        let tally = self.tally(host)?;
        // A fault may strike between the look at the tally and the node's answer.
        let until_frozen = async {
            loop {
                if let Some(counters) = tally.lock().frozen {
                    return counters;
                }
                sleep(LIVENESS_POLL).await;
            }
        };
        tokio::select! {
            biased;
            counters = until_frozen => Ok(counters),
            stats = self.cluster.stats(host, self.job.timeout()) => Ok(tally.lock().counted_before + stats?.into()),
        }
    }

    fn node_usage(&self, host: usize, tally: &Tally) -> Usage {
        let (before, now) = (tally.used_before, self.cluster.usage(host));
        Usage {
            cpu_ns: before.cpu_ns + now.cpu_ns,
            peak_bytes: before.peak_bytes.max(now.peak_bytes),
            resident_bytes: now.resident_bytes,
            written_bytes: before.written_bytes + now.written_bytes,
        }
    }

    async fn disk_used_bytes(&self) -> u64 {
        let stores = self.job.local_hosts().filter(|(_, host)| host.is_store());
        let folders: Vec<_> = stores.map(|(host, _)| self.cluster.data_dir(host)).collect();
        blocking(move || folders.iter().map(|folder| room::used_bytes(folder)).sum()).await
    }

    async fn measure(&self) -> Vec<Used> {
        let mut usage = Vec::new();
        for (&place, tally) in &self.tallies {
            let kind = match &self.job.topology.hosts[place] {
                host if host.is_voter() => Kind::Voter,
                host if host.is_store() => Kind::Store,
                _ => Kind::Stager,
            };
            usage.push(Used { kind, host: place, usage: self.node_usage(place, &tally.lock()) });
        }
        for (&team, ranks) in &self.teams {
            let kind = if team == Team::Writers { Kind::Writer } else { Kind::Reader };
            let used = |rank: &RankProcess| Used { kind, host: rank.host, usage: rank.process.usage() };
            usage.extend(ranks.lock().await.iter().map(used));
        }
        usage
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        // Signalled first, the ranks give their memory back side by side.
        let ranks = self.teams.values_mut().flat_map(|ranks| ranks.get_mut());
        ranks.for_each(|rank| rank.process.signal(Signal::KILL));
    }
}

/// Runs `work` on a thread of its own, so that the machine goes on answering.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(work).await.expect("measuring doesn't panic")
}

/// Runs `tasks` side by side, and returns the first error as soon as there is one. Results come in any order.
pub async fn all<T>(tasks: impl IntoIterator<Item = impl Future<Output = Result<T>>>) -> Result<Vec<T>> {
    tasks.into_iter().collect::<FuturesUnordered<_>>().try_collect().await
}
