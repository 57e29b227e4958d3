//! Leaders that still run, and can no longer do their work.

use std::sync::atomic::Ordering::Relaxed;

use tokio::time::{Instant, sleep};

use super::{cluster::Cluster, ms, scenarios::each_seed};
use crate::message::Request;

const AN_HOUR_MS: u64 = 3_600_000;

/// Has the host lose every message that a packet doesn't hold.
fn lose_large_messages(cluster: &Cluster, host: usize) {
    cluster.net.lock().stall = Box::new(move |from, to, request: &Request| {
        [from, to].contains(&host) && reshard_base::wire::encode(request).len() > 1400
    });
}

/// What the leader has against the host's voter.
fn trouble(cluster: &Cluster, leader: usize, host: usize) -> Option<&'static str> {
    let voters = cluster.voter(leader).unwrap().voters();
    voters.into_iter().find(|voter| voter.id.0 == cluster.id(host)).unwrap().trouble
}

#[test]
fn a_replaced_leader_whose_disk_hangs_stops_leading() {
    each_seed(async |cluster, [old, b, c]| {
        cluster.platter(old).sync_ms.store(AN_HOUR_MS, Relaxed);
        cluster.isolate(&[old]);
        cluster.leader_among(&[b, c]).await;
        cluster.heal();
        cluster.until("the old leader steps down", || !cluster.leads(old)).await;
    });
}

#[test]
fn a_leader_that_loses_large_messages_is_replaced_until_its_link_is_mended() {
    each_seed(async |cluster, [old, b, c]| {
        lose_large_messages(&cluster, old);
        let new = cluster.leader_among(&[b, c]).await;
        sleep(ms(30_000)).await;
        assert!(cluster.leads(new) && !cluster.leads(old) && cluster.write(new).await);
        assert!(trouble(&cluster, new, old).unwrap().contains("MTU"));
        cluster.heal();
        cluster.until("the link is trusted", || trouble(&cluster, new, old).is_none()).await;
        cluster
            .until("it may lead again", || !cluster.voter(old).unwrap().member.links.must_give_way())
            .await;
    });
}

#[test]
fn one_of_two_voters_keeps_its_seat_on_a_bad_link_since_the_other_could_not_take_it() {
    each_seed(async |cluster, [leader, _]| {
        lose_large_messages(&cluster, leader);
        sleep(ms(30_000)).await;
        assert!(cluster.write(leader).await);
    });
}

#[test]
fn the_leader_names_a_voter_that_runs_no_raft_or_whose_disk_hangs() {
    each_seed(async |cluster, [leader, gone, hung, well, _]| {
        cluster.crash(gone);
        cluster.hosts[gone].lock().votes = false;
        cluster.start(gone);
        cluster.platter(hung).sync_ms.store(AN_HOUR_MS, Relaxed);
        assert!(cluster.write(leader).await);
        sleep(ms(5000)).await;
        let named = [leader, gone, hung, well].map(|host| trouble(&cluster, leader, host).is_some());
        assert_eq!(named, [false, true, true, false]);
    });
}

#[test]
fn voters_whose_links_all_lose_large_packets_end_with_a_leader() {
    each_seed(async |cluster, _: [usize; 3]| {
        cluster.net.lock().stall =
            Box::new(|_, _, request| matches!(request, Request::Echo(bytes) if bytes.len() > 1400));
        sleep(ms(150_000)).await;
        for _ in 0..30 {
            let leader = cluster.all().find(|&host| cluster.leads(host)).expect("a voter leads");
            assert!(cluster.read(leader).await);
            sleep(ms(1000)).await;
        }
    });
}

#[test]
fn a_leader_keeps_its_seat_on_links_whose_queues_drop_most_large_messages() {
    each_seed(async |cluster, [leader, b, c]| {
        let began = Instant::now();
        // Each round of echoes meets nine seconds in which nothing large passes.
        cluster.net.lock().stall = Box::new(move |_, _, request| {
            reshard_base::wire::encode(request).len() > 1400
                && !(8500..9000).contains(&(began.elapsed().as_millis() % 14_000))
        });
        for _ in 0..600 {
            sleep(ms(100)).await;
            assert_eq!([b, c].map(|host| trouble(&cluster, leader, host)), [None; 2]);
            assert!(cluster.leads(leader));
        }
    });
}

#[test]
fn a_leader_that_nobody_can_call_is_replaced() {
    each_seed(async |cluster, [old, b, c]| {
        cluster.net.lock().stall = Box::new(move |_, to, _| to == old);
        let new = cluster.leader_among(&[b, c]).await;
        sleep(ms(30_000)).await;
        assert!(cluster.leads(new) && !cluster.leads(old) && cluster.write(new).await);
        cluster.heal();
        cluster
            .until("it may lead again", || !cluster.voter(old).unwrap().member.links.must_give_way())
            .await;
    });
}
