//! Any number of voters that are restored from copies of their files at once, under load.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use fastrand::Rng;
use tokio::{task::JoinSet, time::sleep};

use super::{
    cluster::Cluster,
    ms,
    random::{client, each_random_seed},
    simulate,
};

const EPISODES: usize = 4;
const STEPS: usize = 10;
const DEFAULT_SEEDS: u64 = 16;

/// Says whether the run ended with too many copies for the group to go on. No store is there to help.
async fn run(seed: u64) -> bool {
    let mut random = Rng::with_seed(!seed);
    let size = [2, 3, 3, 4, 5, 5, 5][random.usize(..7)];
    let (cluster, mut clients) = (Cluster::running(seed, size).await, JoinSet::new());
    for host in cluster.all() {
        clients.spawn(client(cluster.clone(), host, random.fork()));
    }
    let mut backups = Vec::new();
    let copies = || cluster.all().filter(|&host| cluster.platter(host).is_copy.load(Relaxed)).count();
    for episode in 1..=EPISODES {
        for _ in 0..STEPS {
            backups.push(Vec::from_iter(cluster.all().map(|host| cluster.backup(host))));
            let side = Vec::from_iter(cluster.all().filter(|_| random.u8(..5) < 2));
            match random.u8(..8) {
                0 => side.iter().for_each(|&host| cluster.crash(host)),
                1 | 2 => {
                    // A majority of copies ends the run, so it comes last.
                    for &host in side.iter().filter(|_| episode == EPISODES || copies() < size / 2) {
                        let age = random.usize(1..=backups.len().min(4));
                        cluster.copy_back(host, backups[backups.len() - age][host].clone());
                        cluster.start(host);
                    }
                }
                3..=5 => {
                    cluster.heal();
                    cluster.isolate(&side);
                }
                _ => {
                    cluster.heal();
                    cluster.all().for_each(|host| cluster.start(host));
                }
            }
            let longest = [20, 300, 3000, 6000][random.usize(..4)];
            sleep(ms(random.u64(1..longest))).await;
        }
        cluster.heal();
        cluster.all().for_each(|host| cluster.start(host));
        sleep(ms(5000)).await;
        if copies() > size / 2 {
            return true;
        }
        cluster.converge().await;
    }
    false
}

#[test]
fn copies_lose_nothing_however_many_they_are_and_stop_the_group_only_as_a_majority() {
    let stopped = AtomicU64::new(0);
    each_random_seed(
        DEFAULT_SEEDS,
        |seed| _ = stopped.fetch_add(simulate(run(seed)).into(), Relaxed),
        || format!("{stopped:?} ended with a majority of copies"),
    );
}
