//! Random changes of membership under load, with backups of any age, forced majorities and broken links.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use fastrand::Rng;
use tokio::time::sleep;

use super::{
    ms,
    operator::{Backup, Site},
    random::{client, each_random_seed},
    setting, simulate,
};

const EPISODES: usize = 14;
const DEFAULT_SEEDS: u64 = 16;
const HOSTS: usize = 7;
/// The hosts past these only ever store.
const MAX_VOTERS: usize = 5;

/// What the runs have done.
#[derive(Debug, Default)]
struct Totals {
    writes: AtomicU64,
    changes: AtomicU64,
    restores: AtomicU64,
    forks: AtomicU64,
    forces: AtomicU64,
    broken_links: AtomicU64,
}

struct Episodes<'a> {
    site: Site,
    random: Rng,
    /// For each host, copies of its folder from times when it voted.
    backups: Vec<Vec<Backup>>,
    totals: &'a Totals,
}

impl Episodes<'_> {
    /// Each episode starts and ends with all hosts up and agreed.
    async fn play(&mut self) {
        let voters = self.site.voting();
        let host = voters[self.random.usize(..voters.len())];
        match self.random.u8(..12) {
            0..=2 if voters.len() < MAX_VOTERS => self.grow().await,
            0..=4 if voters.len() > 1 => self.shrink(host).await,
            5 if voters.len() > 1 => self.force(host, &voters).await,
            6 if voters.len() > 2 => self.break_one_link(&voters).await,
            7 => self.restart_all().await,
            _ if voters.len() == 1 && self.random.bool() => self.grow().await,
            _ if voters.len() == 1 => self.restore_the_only_voter(host).await,
            _ => self.restore(host, &voters).await,
        }
        self.site.heal();
        self.site.start_all();
        self.back_up();
        self.site.settle().await;
    }

    fn back_up(&mut self) {
        for host in self.site.voting() {
            self.backups[host].push(self.site.copy(host));
        }
    }

    fn pick_backup(&mut self, host: usize) -> Backup {
        // The oldest are the likeliest to be from another membership.
        let count = self.backups[host].len();
        let among = if self.random.bool() { count } else { count.min(4) };
        self.backups[host][self.random.usize(..among)].clone()
    }

    async fn pause(&mut self) {
        let longest = [20, 300, 3000, 8000][self.random.usize(..4)];
        sleep(ms(self.random.u64(1..longest))).await;
    }

    /// Replaces the faults of the network with one that is likely to be near `host`.
    fn disturb(&mut self, host: usize) {
        let other = self.random.usize(..HOSTS);
        let side = Vec::from_iter((0..HOSTS).filter(|&near| near == host || self.random.u8(..4) == 0));
        self.site.heal();
        match self.random.u8(..6) {
            0 => self.site.isolate(&[host]),
            1 | 2 => self.site.isolate(&side),
            3 => self.site.cut_link(host, other),
            4 => self.site.cut(&[other], &[host]),
            _ => {}
        }
    }

    /// Lets time pass under changing faults. It restarts only `restartable` hosts.
    async fn storm(&mut self, host: usize, restartable: &[usize]) {
        for _ in 0..self.random.usize(1..4) {
            self.pause().await;
            if self.random.u8(..3) == 0 {
                let restarted = restartable[self.random.usize(..restartable.len())];
                self.site.crash(restarted);
                self.site.start(restarted);
            }
            self.disturb(host);
        }
        self.pause().await;
    }

    async fn grow(&mut self) {
        let spare = Vec::from_iter((0..MAX_VOTERS).filter(|host| !self.site.voting().contains(host)));
        let joining = &spare[..self.random.usize(1..=spare.len())];
        joining.iter().for_each(|&host| self.site.enroll(host));
        // These backups catch the group in the middle of the change.
        sleep(ms(self.random.u64(1..200))).await;
        self.back_up();
        self.storm(joining[0], &self.site.voting()).await;
        self.totals.changes.fetch_add(joining.len() as u64, Relaxed);
    }

    async fn shrink(&mut self, host: usize) {
        self.site.remove(host).await;
        self.storm(host, &self.site.voting()).await;
        self.totals.changes.fetch_add(1, Relaxed);
    }

    async fn restart_all(&mut self) {
        self.site.all().for_each(|host| self.site.crash(host));
        let first = self.random.usize(..HOSTS);
        for host in (0..HOSTS).map(|place| (first + place) % HOSTS) {
            self.site.start(host);
            sleep(ms(self.random.u64(1..700))).await;
        }
    }

    /// The group must go on committing while one link is down.
    async fn break_one_link(&mut self, voters: &[usize]) {
        let leader = self.site.leader().await;
        self.site.cut_link(leader, voters[self.random.usize(..voters.len())]);
        for _ in 0..3 {
            let before = self.site.history.shown();
            self.site.until("a commit with one link broken", || self.site.history.shown() > before).await;
            self.pause().await;
        }
        self.totals.broken_links.fetch_add(1, Relaxed);
    }

    async fn restore(&mut self, host: usize, voters: &[usize]) {
        let (backup, id) = (self.pick_backup(host), self.site.id(host));
        // A backup under an earlier id leaves the present one gone for good, which two voters can't outlive.
        let is_other_voter = backup.id != id;
        if is_other_voter && voters.len() < 3 {
            return;
        }
        // Nothing can keep such a disk from leading while it is cut off. It must leave no trace afterwards.
        self.site.history.ignore_alone(backup.is_blind(host).then_some(backup.id));
        self.site.restore(host, &backup);
        self.disturb(host);
        self.site.start(host);
        self.storm(host, if is_other_voter { std::slice::from_ref(&host) } else { voters }).await;
        self.site.heal();
        if is_other_voter {
            sleep(ms(15_000)).await;
            self.site.enroll(host);
        }
        self.site.until("the old disk has given way", || self.site.follows_others(host)).await;
        self.totals.forks.fetch_add(self.site.history.ignore_alone(None).into(), Relaxed);
        self.totals.restores.fetch_add(1, Relaxed);
    }

    /// The catalog's last commits are gone, so it must answer nothing until it is forced.
    async fn restore_the_only_voter(&mut self, host: usize) {
        let backup = self.pick_backup(host);
        if backup.id != self.site.id(host) || !backup.lists_its_author() {
            return;
        }
        self.site.restore(host, &backup);
        if !backup.is_blind(host) {
            self.disturb(host);
        }
        self.site.start(host);
        self.pause().await;
        self.site.heal();
        sleep(ms(5000)).await;
        assert!(!self.site.leads(host), "STALE LEADER: the only voter leads on an old disk");
        self.site.force(host, 0);
        self.totals.forces.fetch_add(1, Relaxed);
    }

    async fn force(&mut self, survivor: usize, voters: &[usize]) {
        let mut lost = Vec::from_iter(voters.iter().copied().filter(|&host| host != survivor));
        if self.random.bool() {
            self.site.isolate(&[survivor]);
            self.pause().await;
        }
        // A follower may apply an entry before its own copy is synced, and a force starts from the disk.
        let voter = self.site.voter(survivor).unwrap();
        let applied = self.site.history.inspect(&voter);
        voter.member.local.log.storage.synced().await.unwrap();
        lost.iter().for_each(|&host| self.site.crash(host));
        self.site.heal();
        let mut survivor = self.force_and_start(survivor, applied).await;
        // The survivor is lost too, and the operator turns to a voter that has never heard of its force.
        if self.random.u8(..3) == 0 {
            self.site.crash(survivor);
            let next = std::mem::replace(&mut lost[0], survivor);
            survivor = self.force_and_start(next, 0).await;
        }
        // The lost voters turn up after all, perhaps out of reach of all that know better.
        self.disturb(survivor);
        lost.iter().for_each(|&host| self.site.start(host));
        self.storm(survivor, voters).await;
        self.site.heal();
        let are_out =
            || lost.iter().all(|&host| self.site.voter(host).unwrap().member.local.log.bar().is_some());
        self.site.until("the lost voters know that they are out", are_out).await;
        for host in lost {
            match self.random.bool() {
                true => self.site.roll_back(host, Default::default()),
                false => self.site.retire(host),
            }
        }
    }

    async fn force_and_start(&mut self, survivor: usize, kept: usize) -> usize {
        self.site.force(survivor, kept);
        self.backups[survivor].push(self.site.copy(survivor));
        self.site.start(survivor);
        self.site.leader_among(&[survivor]).await;
        sleep(ms(1500)).await;
        self.totals.forces.fetch_add(1, Relaxed);
        survivor
    }
}

async fn run(seed: u64, totals: &Totals) -> Vec<Option<u64>> {
    let mut random = Rng::with_seed(!seed);
    let mut site = Site::new(seed, HOSTS, [1, 1, 2, 3, 5][random.usize(..5)]);
    for host in 0..MAX_VOTERS {
        site.tasks.spawn(client(site.cluster.clone(), host, random.fork()));
    }
    let mut episodes = Episodes { site, random, backups: vec![Vec::new(); HOSTS], totals };
    episodes.back_up();
    episodes.site.found().await;
    episodes.back_up();
    episodes.site.register_stores().await;
    episodes.back_up();
    episodes.site.settle().await;
    for _ in 0..EPISODES {
        episodes.play().await;
    }
    totals.writes.fetch_add(episodes.site.history.answered().0, Relaxed);
    episodes.site.history.values()
}

#[test]
fn changes_of_membership_with_old_disks_and_forces_lose_nothing_and_reuse_no_number() {
    let totals = Totals::default();
    each_random_seed(DEFAULT_SEEDS, |seed| drop(simulate(run(seed, &totals))), || format!("{totals:?}"));
}

#[test]
fn a_seed_replays() {
    for seed in 0..setting("RESHARD_SIM_REPLAYS", 1) {
        let values = || simulate(run(seed, &Totals::default()));
        assert!(values() == values(), "seed {seed} ran in two ways");
    }
}
