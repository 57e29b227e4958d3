//! Voters that keep their id and lose their log, as when a damaged one is set aside.

use tokio::time::sleep;

use super::{cluster::Cluster, ms, setting, simulate};
use crate::disk::Records;

const DEFAULT_SEEDS: u64 = 8;

/// Commits a write on the smallest quorum, and gives its hosts, the leader first. The others are cut off.
async fn commit_on_fewest(cluster: &Cluster) -> Vec<usize> {
    let (leader, size) = (cluster.leader().await, cluster.hosts.len());
    let quorum = Vec::from_iter((0..=size / 2).map(|place| (leader + place) % size));
    cluster.isolate(&quorum);
    assert!(cluster.write(leader).await);
    // What was sent to the others must time out.
    sleep(ms(5000)).await;
    quorum
}

fn restart_without_logs(cluster: &Cluster, hosts: &[usize]) {
    cluster.all().for_each(|host| cluster.crash(host));
    hosts.iter().for_each(|&host| cluster.roll_back(host, Records::new()));
    cluster.heal();
    cluster.all().for_each(|host| cluster.start(host));
}

#[test]
fn all_restart_and_one_has_lost_its_log() {
    for seed in 0..setting("RESHARD_SIM_SCENARIO_SEEDS", DEFAULT_SEEDS) {
        for (size, place) in [(2, 0), (2, 1), (3, 0), (3, 1), (4, 0), (5, 0), (5, 2)] {
            println!("seed {seed}, {size} voters, place {place}");
            simulate(async {
                let cluster = Cluster::running(seed, size).await;
                let quorum = commit_on_fewest(&cluster).await;
                restart_without_logs(&cluster, &[quorum[place]]);
                cluster.converge().await;
            });
        }
    }
}

#[test]
fn two_of_three_that_have_lost_their_logs_elect_nobody() {
    for seed in 0..setting("RESHARD_SIM_SCENARIO_SEEDS", DEFAULT_SEEDS) {
        println!("seed {seed}");
        simulate(async {
            let cluster = Cluster::running(seed, 3).await;
            let quorum = commit_on_fewest(&cluster).await;
            restart_without_logs(&cluster, &quorum);
            sleep(ms(30_000)).await;
            assert!(!cluster.all().any(|host| cluster.leads(host)));
        });
    }
}
