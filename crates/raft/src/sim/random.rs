//! Random overlapping faults under load, from a seed.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
};

use fastrand::Rng;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::{task::JoinSet, time::sleep};

use super::{cluster::Cluster, ms, setting, simulate};
use crate::{disk::Records, storage::Contents, types::Id};

const STEPS: usize = 100;
const DEFAULT_SEEDS: u64 = 24;
const MAX_THREADS: usize = 8;

/// What one run did. Two runs of a seed must give the same.
#[derive(Debug, Default, PartialEq)]
struct Summary {
    writes: u64,
    reads: u64,
    rollbacks: u64,
    wipes: u64,
    seats_given_back: u64,
    /// Runs that lost a majority for good, and ended with a force.
    stalled: u64,
    values: Vec<Option<u64>>,
}

struct Faults {
    cluster: Arc<Cluster>,
    random: Rng,
    backups: Vec<Vec<Records>>,
    /// The one host whose disk is old, until it has caught up.
    rolled_back: Option<usize>,
    /// The one wiped voter, until it has been replaced.
    wiped: Option<(usize, Id)>,
    /// Whether one of three voters needed recovery while another was gone for good.
    may_stall: bool,
    reckless: bool,
    summary: Summary,
}

impl Faults {
    async fn step(&mut self) {
        let cluster = self.cluster.clone();
        let leader = cluster.all().find(|&host| cluster.leads(host)).filter(|_| self.random.bool());
        let host = leader.unwrap_or(self.random.usize(cluster.all()));
        let side: Vec<_> = cluster.all().filter(|&other| other == host || self.random.u8(..4) == 0).collect();
        self.note_recoveries();
        cluster.all().for_each(|host| self.backups[host].push(cluster.backup(host)));
        // Of three voters, one gone for good and another restarted stop the group until an operator acts. Each seed is
        // also run with that avoided, since more commits then come under the other faults.
        let careful = cluster.hosts.len() == 3 && !self.reckless;
        let sound = |host| cluster.is_trusted(host) && !cluster.platter(host).failing.load(Relaxed);
        match self.random.u8(..28) {
            0..=7 | 16 if careful && self.wiped.is_some() => self.mend(),
            8 if careful && !cluster.all().all(sound) => self.mend(),
            0 => cluster.crash(host),
            1 => self.restart(&side),
            2 if self.random.bool() => self.restart(&cluster.others(&[])),
            3 => self.stop_cleanly(host).await,
            4..=7 => self.roll_back(host),
            8 => self.wipe(host),
            9 => cluster.isolate(&side),
            10 => cluster.cut(&side, &cluster.others(&side)),
            11 => cluster.cut(&cluster.others(&side), &side),
            12..=14 => {
                cluster.heal();
                cluster.isolate(&[host]);
            }
            15 => cluster.platter(host).sync_ms.store([2, 2, 40, 1000][self.random.usize(..4)], Relaxed),
            16 if self.random.bool() => cluster.platter(host).failing.store(true, Relaxed),
            17 => {
                let mut net = cluster.net.lock();
                (net.delay_ms, net.trouble) =
                    [(2, 0.0), (2, 0.05), (30, 0.02), (5, 0.2)][self.random.usize(..4)];
            }
            _ => self.mend(),
        }
        let survivor_down =
            self.wiped.is_some_and(|(wiped, _)| !cluster.others(&[wiped]).into_iter().all(sound));
        self.may_stall |= cluster.hosts.len() == 3 && survivor_down;
        let longest = [20, 300, 3000, 3000][self.random.usize(..4)];
        sleep(ms(self.random.u64(1..longest))).await;
    }

    fn note_recoveries(&mut self) {
        let voters = self.cluster.voters();
        let retired =
            |id: &Id| voters.iter().any(|voter| voter.member.local.log.applied().retired.contains(id));
        self.rolled_back.take_if(|host| self.cluster.is_trusted(*host));
        if self.wiped.take_if(|(_, id)| retired(id)).is_some() {
            self.may_stall = false;
        }
        for host in self.cluster.all() {
            let Some(voter) = self.cluster.voter(host) else { continue };
            self.cluster.history.inspect(&voter);
            if let Some(error) = voter.failed().now_or_never() {
                assert!(self.cluster.platter(host).failing.load(Relaxed), "a sound voter failed: {error}");
                self.cluster.crash(host);
            }
        }
    }

    fn restart(&self, hosts: &[usize]) {
        hosts.iter().for_each(|&host| self.cluster.crash(host));
        hosts.iter().for_each(|&host| self.cluster.start(host));
    }

    async fn stop_cleanly(&self, host: usize) {
        if let Some(voter) = self.cluster.voter(host) {
            voter.shutdown().await;
        }
        self.cluster.crash(host);
    }

    fn roll_back(&mut self, host: usize) {
        let host = *self.rolled_back.get_or_insert(host);
        let backups = &self.backups[host];
        let depth = if self.random.bool() { backups.len() } else { backups.len().min(4) };
        self.cluster.roll_back(host, backups[backups.len() - 1 - self.random.usize(..depth)].clone());
        self.cluster.start(host);
        self.summary.rollbacks += 1;
    }

    fn wipe(&mut self, host: usize) {
        if self.wiped.is_none() && self.cluster.history.shown() > 0 {
            self.wiped = Some((host, self.cluster.id(host)));
            self.cluster.wipe(host);
            self.backups[host].clear();
            self.cluster.start(host);
            self.summary.wipes += 1;
        }
    }

    /// Follows the guide for three voters that wait for a wiped one: it gets its old id back, and is then one with an
    /// old disk. That can't be done while another has an old disk, or once the new id has a vote of its own.
    fn give_seat_back(&mut self) {
        let Some((host, id)) = self.wiped.filter(|_| self.may_stall) else { return };
        let has_voted = |other| {
            let log = Contents::load(self.cluster.backup(other), self.cluster.id(other)).unwrap();
            log.membership().voter_ids().any(|voter| voter == self.cluster.id(host))
        };
        let is_led = self.cluster.all().any(|other| self.cluster.leads(other));
        if is_led || self.rolled_back.is_some_and(|old| old != host) || self.cluster.all().any(has_voted) {
            return;
        }
        self.cluster.roll_back(host, Records::new());
        self.cluster.hosts[host].lock().id = id;
        self.backups[host].clear();
        (self.wiped, self.rolled_back, self.may_stall) = (None, Some(host), false);
        self.summary.seats_given_back += 1;
    }

    /// The guide's last resort.
    fn force(&self) {
        let cluster = &self.cluster;
        cluster.all().for_each(|host| cluster.crash(host));
        let log = |host: &usize| Contents::load(cluster.backup(*host), cluster.id(*host)).unwrap();
        let listed =
            cluster.all().filter(|host| log(host).membership().get_node(&cluster.id(*host)).is_some());
        let survivor = listed.max_by_key(|host| log(host).last_log_id()).unwrap();
        cluster.force(survivor, 0);
        cluster.others(&[survivor]).into_iter().for_each(|host| cluster.wipe(host));
        cluster.all().for_each(|host| cluster.start(host));
    }

    fn mend(&mut self) {
        self.give_seat_back();
        self.cluster.heal();
        for host in self.cluster.all() {
            if self.cluster.platter(host).failing.load(Relaxed) {
                self.cluster.crash(host);
            }
            self.cluster.start(host);
        }
    }
}

/// Sends calls to one host whether or not it leads, and doesn't wait for the answers.
pub async fn client(cluster: Arc<Cluster>, host: usize, mut random: Rng) {
    let mut calls = JoinSet::new();
    loop {
        sleep(ms(random.u64(1..120))).await;
        let (cluster, writes) = (cluster.clone(), random.bool());
        calls.spawn(async move { if writes { cluster.write(host).await } else { cluster.read(host).await } });
        while calls.try_join_next().is_some() {}
    }
}

async fn run(seed: u64, reckless: bool) -> Summary {
    let mut random = Rng::with_seed(!seed);
    let size = [3, 3, 3, 4, 5, 5][random.usize(..6)];
    let cluster = Cluster::new(seed, size);
    let mut clients = JoinSet::new();
    for host in cluster.all() {
        clients.spawn(client(cluster.clone(), host, random.fork()));
        cluster.start(host);
    }
    let (backups, summary) = (vec![Vec::new(); size], Summary::default());
    let mut faults = Faults {
        cluster: cluster.clone(),
        random,
        backups,
        rolled_back: None,
        wiped: None,
        may_stall: false,
        reckless,
        summary,
    };
    for _ in 0..STEPS {
        faults.step().await;
    }
    faults.mend();
    cluster.net.lock().trouble = 0.0;
    sleep(ms(10_000)).await;
    faults.note_recoveries();
    faults.mend();
    if faults.may_stall {
        faults.force();
    }
    cluster.converge().await;
    let (writes, reads) = cluster.history.answered();
    Summary {
        writes,
        reads,
        stalled: faults.may_stall.into(),
        values: cluster.history.values(),
        ..faults.summary
    }
}

/// Runs many seeds side by side, prints the `report`, and fails if any seed did.
pub fn each_random_seed(default_count: u64, run: impl Fn(u64) + Sync, report: impl Fn() -> String) {
    let (first, count) = (setting("RESHARD_SIM_FIRST", 0), setting("RESHARD_SIM_SEEDS", default_count));
    let (next, failed) = (AtomicU64::new(first), Mutex::new(Vec::new()));
    let work = || {
        for seed in
            std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|&seed| seed < first + count)
        {
            if catch_unwind(AssertUnwindSafe(|| run(seed))).is_err() {
                eprintln!("replay with RESHARD_SIM_FIRST={seed} RESHARD_SIM_SEEDS=1");
                failed.lock().push(seed);
            }
        }
    };
    let threads = thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    println!("{count} seeds from {first}: {}", report());
    let failed = failed.into_inner();
    assert!(failed.is_empty(), "{} seeds failed: {failed:?}", failed.len());
}

#[test]
fn random_faults_lose_nothing_and_show_nothing_stale() {
    let total = Mutex::new(Summary::default());
    let add_run = |seed, reckless| {
        let summary = simulate(run(seed, reckless));
        let mut total = total.lock();
        total.writes += summary.writes;
        total.reads += summary.reads;
        total.rollbacks += summary.rollbacks;
        total.wipes += summary.wipes;
        total.seats_given_back += summary.seats_given_back;
        total.stalled += summary.stalled;
    };
    let add_runs = |seed| [false, true].into_iter().for_each(|reckless| add_run(seed, reckless));
    each_random_seed(DEFAULT_SEEDS, add_runs, || format!("{:?}", total.lock()));
}

#[test]
fn a_seed_replays() {
    for seed in 0..setting("RESHARD_SIM_REPLAYS", 3) {
        assert!(simulate(run(seed, true)) == simulate(run(seed, true)), "seed {seed} ran in two ways");
    }
}
