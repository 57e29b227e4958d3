//! Leaders that are slow by themselves, and groups that are slow as a whole.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use super::{cluster::Cluster, ms, scenarios::each_seed};
use crate::message::Request;

const REPLACED_WITHIN: Duration = Duration::from_secs(5);

/// Stops the hosts' traffic for ever longer, by half each time, with `run_ms` between the stalls.
async fn stall_by_degrees(cluster: &Cluster, hosts: &[usize], most_ms: u64, run_ms: u64) {
    let mut length = 400;
    loop {
        hosts.iter().for_each(|&host| cluster.isolate(&[host]));
        sleep(ms(length)).await;
        cluster.heal();
        sleep(ms(run_ms)).await;
        length = (length * 3 / 2).min(most_ms);
    }
}

async fn keep_writing(cluster: &Cluster) {
    loop {
        cluster.write(cluster.leader().await).await;
        sleep(ms(130)).await;
    }
}

/// Under `fault` and a load of writes, another voter soon leads, and stays.
async fn is_replaced(cluster: &Cluster, old: usize, fault: impl Future<Output = ()>) {
    let judge = async {
        let (began, others) = (Instant::now(), cluster.others(&[old]));
        let new = timeout(REPLACED_WITHIN, cluster.leader_among(&others)).await.expect("it keeps its seat");
        println!("replaced after {:?}", began.elapsed());
        for _ in 0..30 {
            assert!(timeout(ms(100), cluster.write(new)).await.unwrap());
            sleep(ms(300)).await;
        }
    };
    tokio::select! {
        biased;
        _ = async { tokio::join!(biased; fault, keep_writing(cluster)) } => unreachable!(),
        () = judge => {}
    }
}

async fn keeps_its_seat(cluster: &Cluster, leader: usize, fault: impl Future<Output = ()>) {
    let term = || cluster.voter(leader).unwrap().member.local.status().vote;
    let before = term();
    _ = timeout(ms(60_000), async { tokio::join!(biased; fault, keep_writing(cluster)) }).await;
    assert_eq!(term(), before);
}

#[test]
fn a_leader_whose_stalls_grow_is_replaced() {
    for (most_ms, run_ms) in [(450, 110), (2000, 110), (4000, 1000)] {
        each_seed(async |cluster, [old, _, _]| {
            is_replaced(&cluster, old, stall_by_degrees(&cluster, &[old], most_ms, run_ms)).await;
        });
        each_seed(async |cluster, [old, _, _, _, dead]| {
            cluster.crash(dead);
            is_replaced(&cluster, old, stall_by_degrees(&cluster, &[old], most_ms, run_ms)).await;
        });
    }
}

#[test]
fn a_leader_whose_link_grows_slow_is_replaced() {
    for most_ms in [150, 1000] {
        each_seed(async |cluster, [old, _, _, _, _]| {
            let slow_down = async {
                for lag_ms in (50..=most_ms).step_by(50) {
                    cluster.net.lock().lag_ms.insert(old, lag_ms);
                    sleep(ms(200)).await;
                }
            };
            is_replaced(&cluster, old, slow_down).await;
        });
    }
}

#[test]
fn a_group_whose_stalls_all_grow_keeps_its_leader() {
    each_seed(async |cluster, hosts: [usize; 5]| {
        keeps_its_seat(&cluster, hosts[0], stall_by_degrees(&cluster, &hosts, 2000, 210)).await;
    });
}

#[test]
fn a_group_whose_links_all_grow_slow_keeps_its_leader() {
    each_seed(async |cluster, [leader, _, _]| {
        let slow_down = async {
            for delay_ms in (50..=600).step_by(50) {
                cluster.net.lock().delay_ms = delay_ms;
                sleep(ms(2000)).await;
            }
        };
        keeps_its_seat(&cluster, leader, slow_down).await;
    });
}

#[test]
fn a_follower_that_limps_deposes_nobody() {
    each_seed(async |cluster, [leader, limping, _]| {
        keeps_its_seat(&cluster, leader, stall_by_degrees(&cluster, &[limping], 2000, 110)).await;
    });
    each_seed(async |cluster, [leader, limping, _]| {
        let flap = async {
            loop {
                cluster.cut_link(leader, limping);
                sleep(ms(600)).await;
                cluster.heal();
                sleep(ms(110)).await;
            }
        };
        keeps_its_seat(&cluster, leader, flap).await;
    });
}

#[test]
fn a_followers_hiccup_does_not_delay_the_next_election() {
    for back_for_ms in [200, 600, 3000] {
        each_seed(async |cluster, [leader, back, other]| {
            cluster.isolate(&[back]);
            sleep(ms(2000)).await;
            cluster.heal();
            sleep(ms(back_for_ms)).await;
            cluster.crash(leader);
            timeout(ms(1500), cluster.leader_among(&[back, other])).await.unwrap();
        });
    }
}

#[test]
fn a_heartbeat_that_arrives_after_its_leaders_death_does_not_delay_the_election() {
    each_seed(async |cluster, [leader, back, other]| {
        // As when TCP has backed off during a cut.
        cluster.net.lock().stall = Box::new(move |from, to, request| {
            (from, to) == (leader, back) && matches!(request, Request::Append { .. })
        });
        cluster.isolate(&[back]);
        sleep(ms(2000)).await;
        cluster.net.lock().cut.clear();
        sleep(ms(600)).await;
        cluster.crash(leader);
        sleep(ms(550)).await;
        cluster.net.lock().stall = Box::new(|_, _, _| false);
        timeout(ms(750), cluster.leader_among(&[back, other])).await.unwrap();
    });
}
