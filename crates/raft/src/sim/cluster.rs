//! Simulated hosts, and the faults that tests inflict on them.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::{Mutex, RwLock};
use reshard_base::{Era, NodeId, Result, Sighting};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::{
    disk::{Platter, SimDisk},
    history::{History, List},
    ms,
    net::{Net, Process, SimTransport},
};
use crate::{
    Force, Leadership, Voter,
    disk::{Change, Records},
    peers::Peers,
    storage::{Contents, Storage, founder_mark},
    types::Id,
    upkeep::Compaction,
};

/// Simulated time that a healthy cluster gets for anything.
const LIVENESS_LIMIT: Duration = Duration::from_secs(120);
/// Small, so that most runs send snapshots.
const COMPACTION: Compaction = Compaction { entries: 32, bytes: 1 << 10 };

pub struct Host {
    pub id: Id,
    pub address: String,
    pub platter: Arc<Platter>,
    /// Whether it runs a voter when it starts.
    pub votes: bool,
    /// The hosts that its URL names, if not all.
    pub seeds: Option<Vec<usize>>,
    /// What its node has seen. Only a test that runs [`super::witness::report`] changes it.
    pub seen: Arc<Mutex<Sighting>>,
    voter: Option<Voter<List>>,
}

pub struct Cluster {
    pub hosts: Vec<Mutex<Host>>,
    pub net: Arc<Mutex<Net>>,
    pub history: History,
    random: Mutex<fastrand::Rng>,
    next_value: AtomicU64,
    next_process: AtomicU64,
}

impl Cluster {
    /// Host 0 is the founder. None is running.
    pub fn new(seed: u64, size: usize) -> Arc<Self> {
        let mut random = fastrand::Rng::with_seed(seed);
        let host = |index| {
            let platter = Arc::new(Platter { sync_ms: 2.into(), ..Platter::default() });
            Mutex::new(Host {
                id: random.u64(..),
                address: format!("host{index}"),
                platter,
                votes: true,
                seeds: None,
                seen: Arc::default(),
                voter: None,
            })
        };
        let cluster = Self {
            hosts: (0..size).map(host).collect(),
            net: Arc::new(Mutex::new(Net::new(seed))),
            history: History::default(),
            random: Mutex::new(random),
            next_value: AtomicU64::new(0),
            next_process: AtomicU64::new(0),
        };
        cluster.edit_disk(0, vec![founder_mark()]);
        Arc::new(cluster)
    }

    /// A founded cluster whose voters have all caught up.
    pub async fn running(seed: u64, size: usize) -> Arc<Self> {
        let cluster = Self::new(seed, size);
        cluster.all().for_each(|host| cluster.start(host));
        cluster.converge().await;
        cluster
    }

    pub fn all(&self) -> std::ops::Range<usize> {
        0..self.hosts.len()
    }

    pub fn id(&self, host: usize) -> Id {
        self.hosts[host].lock().id
    }

    pub fn platter(&self, host: usize) -> Arc<Platter> {
        self.hosts[host].lock().platter.clone()
    }

    pub fn voter(&self, host: usize) -> Option<Voter<List>> {
        self.hosts[host].lock().voter.clone()
    }

    pub fn voters(&self) -> Vec<Voter<List>> {
        self.all().filter_map(|host| self.voter(host)).collect()
    }

    pub fn start(&self, index: usize) {
        let seeds = self.hosts[index].lock().seeds.clone().unwrap_or_else(|| self.all().collect());
        let seeds = seeds.into_iter().map(|seed| self.hosts[seed].lock().address.clone()).collect();
        let mut host = self.hosts[index].lock();
        if self.net.lock().listening.contains_key(&host.address) {
            return;
        }
        let (seen, crashed) = (host.seen.clone(), CancellationToken::new());
        let mut process = Process { host: index, member: None, seen: seen.clone(), crashed: crashed.clone() };
        if !host.votes {
            self.net.lock().listening.insert(host.address.clone(), process);
            return;
        }
        host.platter.failing.store(false, Relaxed);
        let disk = Arc::new(SimDisk::start(host.platter.clone(), crashed.clone()));
        let storage = Storage::new(disk, host.platter.records.lock().clone(), host.id).unwrap();
        let transport =
            Arc::new(SimTransport { net: self.net.clone(), host: index, crashed: crashed.clone() });
        let peers = Peers::new(
            host.id,
            host.address.clone(),
            self.next_process.fetch_add(1, Relaxed),
            seeds,
            Arc::new(move || seen.lock().clone()),
            transport,
        );
        let leadership = tokio::sync::watch::Sender::new(crate::Leadership::Following { leader: None });
        let voter =
            Voter::assemble(peers, storage, COMPACTION, leadership, self.random.lock().u64(..)).unwrap();
        process.member = Some(voter.member.clone());
        self.net.lock().listening.insert(host.address.clone(), process);
        host.voter = Some(voter);
    }

    /// Cuts the power: what isn't synced is lost.
    pub fn crash(&self, host: usize) {
        let mut host = self.hosts[host].lock();
        host.voter = None;
        if let Some(process) = self.net.lock().listening.remove(&host.address) {
            process.crashed.cancel();
            process.member.inspect(|member| member.local.instance.stop.cancel());
        }
    }

    pub fn wipe(&self, host: usize) {
        self.roll_back(host, Records::new());
        self.hosts[host].lock().id = self.random.lock().u64(..);
    }

    pub fn backup(&self, host: usize) -> Records {
        self.platter(host).records.lock().clone()
    }

    pub fn roll_back(&self, host: usize, backup: Records) {
        self.crash(host);
        *self.platter(host).records.lock() = backup;
    }

    /// [`Self::roll_back`], by copying files.
    pub fn copy_back(&self, host: usize, backup: Records) {
        self.roll_back(host, backup);
        self.platter(host).is_copy.store(true, Relaxed);
    }

    /// Stops a host and forces a majority there. The new era must keep or park the first `kept` values.
    pub fn force(&self, host: usize, kept: usize) -> List {
        let (from, to, forced) = self.force_unjudged(host);
        self.history.force(from, to, kept, &forced);
        forced
    }

    /// Forces a majority that the history isn't told of. Returns the old era, the new, and the list that opens it.
    pub fn force_unjudged(&self, host: usize) -> (Era, Era, List) {
        let voters = Contents::load(self.backup(host), self.id(host)).unwrap().membership();
        let others = voters.voter_ids().filter(|id| *id != self.id(host));
        let lost = Vec::from_iter(others.map(|id| NodeId(id).to_string()));
        self.try_to_force(host, Force::Majority { lost: &lost }).unwrap()
    }

    pub fn try_to_force(&self, host: usize, how: Force) -> Result<(Era, Era, List)> {
        self.crash(host);
        let mut contents = Contents::load(self.backup(host), self.id(host)).unwrap();
        contents.is_copy = self.platter(host).is_copy.load(Relaxed);
        let seen = self.hosts[host].lock().seen.lock().stamp.line.era;
        let era = contents.next_era(seen, self.net.lock().began.elapsed().as_micros() as u64);
        let list = RwLock::new(List::default());
        self.edit_disk(host, contents.force(&list, self.id(host), era, how)?);
        self.platter(host).is_copy.store(false, Relaxed);
        Ok((contents.standing.lineage.era, era, list.into_inner()))
    }

    pub fn edit_disk(&self, host: usize, changes: Vec<Change>) {
        self.platter(host).apply(changes);
    }

    /// Stops what `from` sends to `to`, and not the other way.
    pub fn cut(&self, from: &[usize], to: &[usize]) {
        let links = from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to)));
        self.net.lock().cut.extend(links.filter(|(from, to)| from != to));
    }

    pub fn cut_link(&self, one: usize, other: usize) {
        self.cut(&[one], &[other]);
        self.cut(&[other], &[one]);
    }

    /// Whether `from` is up, and can make an exchange with `to`.
    pub fn are_linked(&self, from: usize, to: usize) -> bool {
        let address = self.hosts[from].lock().address.clone();
        let net = self.net.lock();
        net.listening.contains_key(&address)
            && !net.cut.contains(&(from, to))
            && !net.cut.contains(&(to, from))
    }

    pub fn others(&self, side: &[usize]) -> Vec<usize> {
        self.all().filter(|host| !side.contains(host)).collect()
    }

    pub fn isolate(&self, side: &[usize]) {
        self.cut(side, &self.others(side));
        self.cut(&self.others(side), side);
    }

    pub fn heal(&self) {
        let mut net = self.net.lock();
        net.cut.clear();
        net.stall = Box::new(|_, _, _| false);
    }

    pub fn leads(&self, host: usize) -> bool {
        self.voter(host)
            .is_some_and(|voter| matches!(*voter.leadership().borrow(), Leadership::Leading { .. }))
    }

    pub fn is_trusted(&self, host: usize) -> bool {
        self.voter(host).is_some_and(|voter| !voter.member.local.status().suspect)
    }

    pub async fn until(&self, what: &str, done: impl Fn() -> bool) {
        let deadline = Instant::now() + LIVENESS_LIMIT;
        while !done() {
            let statuses = || {
                Vec::from_iter(self.voters().iter().map(|voter| format!("{:?}", voter.member.local.status())))
            };
            assert!(Instant::now() < deadline, "STUCK before {what}:\n{}", statuses().join("\n"));
            sleep(ms(10)).await;
        }
    }

    pub async fn leader_among(&self, hosts: &[usize]) -> usize {
        let leader = || hosts.iter().copied().find(|&host| self.leads(host));
        self.until("an election", || leader().is_some()).await;
        leader().unwrap()
    }

    pub async fn leader(&self) -> usize {
        self.leader_among(&self.others(&[])).await
    }

    pub async fn write(&self, host: usize) -> bool {
        let Some(voter) = self.voter(host) else { return false };
        self.history.write(&voter, self.next_value.fetch_add(1, Relaxed)).await
    }

    pub async fn read(&self, host: usize) -> bool {
        let Some(voter) = self.voter(host) else { return false };
        self.history.read(&voter).await
    }

    /// Waits until the running voters are all trusted members, answer again, and hold all that was shown.
    pub async fn converge(&self) {
        let ready = |voter: &Voter<List>| {
            let (own, members) = (voter.member.local.status(), voter.voters());
            let listed = members.iter().any(|m| m.voting && m.id.0 == own.id && m.address == own.address);
            listed && !own.suspect && own.membership.get_joint_config().len() == 1
        };
        self.until("every voter is trusted", || self.voters().iter().all(ready)).await;
        let deadline = Instant::now() + LIVENESS_LIMIT;
        while !(self.write(self.leader().await).await && self.read(self.leader().await).await) {
            assert!(Instant::now() < deadline, "STUCK: a leader answers nothing");
            sleep(ms(10)).await;
        }
        let shown = self.history.shown();
        self.until("catching up", || self.voters().iter().all(|voter| self.history.inspect(voter) >= shown))
            .await;
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // The network and the voters refer to each other.
        self.net.lock().listening.clear();
    }
}
