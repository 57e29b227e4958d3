//! Named sequences of faults. Each runs under several seeds, which vary the ids and the timing.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use futures::{FutureExt, future::join_all};
use reshard_base::{ErrorKind, NodeId};
use tokio::time::{sleep, timeout};

use super::{cluster::Cluster, ms, setting, simulate};
use crate::{message::Request, storage::founder_mark};

const DEFAULT_SEEDS: u64 = 8;

/// Gives `scenario` a running cluster, and its hosts with the leader first.
pub fn each_seed<const SIZE: usize>(scenario: impl AsyncFn(Arc<Cluster>, [usize; SIZE])) {
    for seed in 0..setting("RESHARD_SIM_SCENARIO_SEEDS", DEFAULT_SEEDS) {
        println!("seed {seed}");
        simulate(async {
            let cluster = Cluster::running(seed, SIZE).await;
            let leader = cluster.leader().await;
            scenario(cluster, std::array::from_fn(|place| (leader + place) % SIZE)).await;
        });
    }
}

/// Reads from `hosts` for 15 seconds, and counts the answers. The history checks each.
async fn answers_from(cluster: &Cluster, hosts: &[usize]) -> usize {
    let mut answers = 0;
    for _ in 0..150 {
        let reads = join_all(hosts.iter().map(|&host| timeout(ms(50), cluster.read(host)))).await;
        answers += reads.into_iter().flatten().filter(|&answered| answered).count();
        sleep(ms(100)).await;
    }
    answers
}

#[test]
fn a_commit_on_a_and_b_is_not_undone_when_a_is_rolled_back_and_b_is_cut_off() {
    for (a_leads, b_answers_at_first) in [(true, false), (true, true), (false, false), (false, true)] {
        each_seed(async |cluster, [leader, follower, c]| {
            let (a, b) = if a_leads { (leader, follower) } else { (follower, leader) };
            let backup = cluster.backup(a);
            cluster.isolate(&[c]);
            assert!(cluster.write(leader).await);
            // Let what was sent to C time out.
            sleep(ms(5000)).await;
            cluster.roll_back(a, backup);
            cluster.heal();
            match b_answers_at_first {
                true => cluster.net.lock().stall = Box::new(move |from, _, _| from == b),
                false => cluster.isolate(&[b]),
            }
            cluster.start(a);
            sleep(ms(50)).await;
            cluster.isolate(&[b]);
            assert_eq!(answers_from(&cluster, &[a, c]).await, 0);
            cluster.heal();
            cluster.converge().await;
        });
    }
}

#[test]
fn a_deposed_leader_answers_no_read() {
    each_seed(async |cluster, [old, b, c]| {
        cluster.isolate(&[old]);
        assert!(cluster.write(cluster.leader_among(&[b, c]).await).await);
        assert!(cluster.leads(old), "the scenario needs a leader that doesn't know yet");
        assert_eq!(answers_from(&cluster, &[old]).await, 0);
        assert!(!cluster.leads(old));
    });
}

/// The leader counts R's copy, R loses it, and only then does B's copy complete the commit. R can't
/// learn of the entry from the three voters that it reaches, since none has it yet.
#[test]
fn a_forgotten_acknowledgement_that_the_leader_still_counts_is_not_lost() {
    each_seed(async |cluster, [leader, r, b, c, d]| {
        let backup = cluster.backup(r);
        cluster.cut(&[leader], &[b, c, d]);
        let faults = async {
            sleep(ms(30)).await;
            cluster.roll_back(r, backup);
            cluster.cut(&[leader], &[r]);
            cluster.start(r);
            sleep(ms(100)).await;
            cluster.heal();
            cluster.isolate(&[leader, b]);
        };
        assert!(futures::join!(cluster.write(leader), faults).0);
        assert_eq!(answers_from(&cluster, &[r, c, d]).await, 0);
        cluster.heal();
        cluster.converge().await;
    });
}

/// R votes for X and forgets it. It recovers from the old leader's side, which hasn't heard of X, and
/// helps it commit. Then B's late vote would make X a leader that lacks the commit.
#[test]
fn a_forgotten_vote_elects_nobody() {
    each_seed(async |cluster, [old, r, x, b, c]| {
        let backup = cluster.backup(r);
        cluster.cut(&[x], &[old, b, c]);
        cluster.cut(&[old], &[x]);
        cluster.voter(x).unwrap().member.local.instance.raft().unwrap().trigger().elect(false).await.unwrap();
        sleep(ms(30)).await;
        cluster.roll_back(r, backup);
        cluster.cut(&[x], &[r]);
        cluster.cut(&[old], &[b]);
        cluster.start(r);
        cluster.until("R has recovered", || cluster.is_trusted(r)).await;
        assert!(cluster.write(old).await);
        cluster.crash(old);
        cluster.heal();
        // X reaches the others as a leader, if it becomes one, but they can't refuse it their votes.
        cluster.net.lock().stall =
            Box::new(move |from, to, request| from == x && to != b && matches!(request, Request::Vote(_)));
        answers_from(&cluster, &[r, x, b, c]).await;
        cluster.heal();
        cluster.converge().await;
    });
}

/// R voted for the new leader and forgot it. The old leader must not get R's help.
#[test]
fn a_rolled_back_voter_does_not_follow_a_deposed_leader() {
    each_seed(async |cluster, [old, b, c]| {
        let backups = [b, c].map(|host| cluster.backup(host));
        cluster.isolate(&[old]);
        let new = cluster.leader_among(&[b, c]).await;
        assert!(cluster.write(new).await);
        let (r, backup) = [b, c].into_iter().zip(backups).find(|&(host, _)| host != new).unwrap();
        cluster.roll_back(r, backup);
        cluster.heal();
        cluster.cut(&[new], &[old]);
        cluster.cut(&[old], &[new]);
        cluster.net.lock().stall = Box::new(move |from, _, _| from == new);
        cluster.start(r);
        answers_from(&cluster, &[old]).await;
        cluster.heal();
        cluster.converge().await;
    });
}

#[test]
fn two_of_three_restart_together() {
    for restarted in [[0, 1], [1, 2]] {
        each_seed(async |cluster, hosts: [usize; 3]| {
            restarted.iter().for_each(|&place| cluster.crash(hosts[place]));
            sleep(ms(3000)).await;
            restarted.iter().for_each(|&place| cluster.start(hosts[place]));
            cluster.converge().await;
        });
    }
}

#[test]
fn all_restart_with_an_entry_that_only_the_leader_has() {
    each_seed(async |cluster, [leader, _, _]| {
        cluster.isolate(&[leader]);
        assert!(timeout(ms(100), cluster.write(leader)).await.is_err());
        cluster.all().for_each(|host| cluster.crash(host));
        sleep(ms(5000)).await;
        cluster.heal();
        cluster.all().for_each(|host| cluster.start(host));
        cluster.converge().await;
    });
}

#[test]
fn four_of_five_come_back_without_their_leader() {
    each_seed(async |cluster, hosts: [usize; 5]| {
        cluster.all().for_each(|host| cluster.crash(host));
        hosts[1..].iter().for_each(|&host| cluster.start(host));
        cluster.converge().await;
    });
}

#[test]
fn all_restart_at_new_addresses() {
    each_seed(async |cluster, _: [usize; 3]| {
        for host in cluster.all() {
            cluster.crash(host);
            cluster.hosts[host].lock().address = format!("elsewhere{host}");
        }
        cluster.all().for_each(|host| cluster.start(host));
        cluster.converge().await;
    });
}

#[test]
fn each_voter_in_turn_is_wiped_right_after_an_acknowledgement() {
    each_seed(async |cluster, hosts: [usize; 3]| {
        for host in hosts {
            assert!(cluster.write(cluster.leader().await).await);
            cluster.wipe(host);
            cluster.start(host);
            cluster.converge().await;
            assert_eq!(cluster.voter(host).unwrap().voters().len(), 3);
        }
    });
}

#[test]
fn a_voter_rolled_back_to_a_membership_that_is_gone_recovers() {
    each_seed(async |cluster, [a, b, c]| {
        let backup = cluster.backup(a);
        for host in [b, c] {
            cluster.wipe(host);
            cluster.start(host);
            cluster.converge().await;
        }
        cluster.roll_back(a, backup);
        cluster.start(a);
        cluster.converge().await;
    });
}

#[test]
fn a_founder_with_its_first_disk_does_not_found_again() {
    each_seed(async |cluster, _: [usize; 3]| {
        cluster.roll_back(0, Default::default());
        cluster.edit_disk(0, vec![founder_mark()]);
        cluster.start(0);
        cluster.converge().await;
    });
}

#[test]
fn empty_voters_found_nothing() {
    each_seed(async |cluster, hosts: [usize; 3]| {
        cluster.all().for_each(|host| cluster.wipe(host));
        cluster.all().for_each(|host| cluster.start(host));
        assert_eq!(answers_from(&cluster, &hosts).await, 0);
        assert!(cluster.voters().iter().all(|voter| voter.voters().is_empty()));
    });
}

#[test]
fn a_lost_majority_waits_for_the_operator() {
    each_seed(async |cluster, [survivor, b, c]| {
        let old_b = (cluster.id(b), cluster.backup(b));
        for host in [b, c] {
            cluster.wipe(host);
            cluster.start(host);
        }
        sleep(ms(100)).await;
        assert_eq!(answers_from(&cluster, &[survivor, b, c]).await, 0);
        cluster.force(survivor, cluster.history.shown());
        cluster.start(survivor);
        cluster.converge().await;
        // A lost voter that turns up after all stays out.
        cluster.roll_back(b, old_b.1);
        cluster.hosts[b].lock().id = old_b.0;
        cluster.start(b);
        assert_eq!(answers_from(&cluster, &[b]).await, 0);
        assert!(cluster.voter(c).unwrap().voters().iter().all(|voter| voter.id.0 != old_b.0));
        assert!(cluster.write(cluster.leader().await).await);
    });
}

#[test]
fn a_removed_voter_stays_out_until_it_is_wiped() {
    for place in [0, 1] {
        each_seed(async |cluster, hosts: [usize; 3]| {
            let (leader, removed) = (cluster.voter(hosts[0]).unwrap(), hosts[place]);
            leader.remove_voter(NodeId(cluster.id(removed))).await.unwrap();
            for _ in 0..2 {
                sleep(ms(10_000)).await;
                let leader = cluster.leader().await;
                assert!(leader != removed && cluster.write(leader).await);
                assert_eq!(cluster.voter(leader).unwrap().voters().len(), 2);
                cluster.crash(removed);
                cluster.start(removed);
            }
            cluster.wipe(removed);
            cluster.start(removed);
            cluster.converge().await;
        });
    }
}

#[test]
fn a_disk_from_before_a_wipe_takes_its_seat_back_unless_the_seat_was_removed() {
    for place in [0, 1] {
        each_seed(async |cluster, hosts: [usize; 3]| {
            let (host, others) = (hosts[place], cluster.others(&[hosts[place]]));
            let (id, backup) = (cluster.id(host), cluster.backup(host));
            let replace = async || {
                cluster.wipe(host);
                cluster.start(host);
                cluster.converge().await;
            };
            let restore = || {
                cluster.roll_back(host, backup.clone());
                cluster.hosts[host].lock().id = id;
                cluster.start(host);
            };
            replace().await;
            restore();
            cluster.converge().await;
            assert_eq!(cluster.voter(host).unwrap().voters().len(), 3);
            // The others can only elect and commit with its vote.
            cluster.crash(others[0]);
            cluster.converge().await;
            cluster.start(others[0]);
            cluster.converge().await;

            replace().await;
            let leader = cluster.voter(cluster.leader().await).unwrap();
            leader.remove_voter(NodeId(cluster.id(host))).await.unwrap();
            sleep(ms(10_000)).await;
            restore();
            assert_eq!(answers_from(&cluster, &[host]).await, 0);
            assert_eq!(cluster.voter(cluster.leader().await).unwrap().voters().len(), 2);
        });
    }
}

#[test]
fn a_removal_that_would_leave_no_quorum_is_refused() {
    each_seed(async |cluster, [leader, alive, dead]| {
        cluster.crash(dead);
        let remove =
            async |id| cluster.voter(leader).unwrap().remove_voter(NodeId(id)).await.map_err(|e| e.kind);
        assert_eq!(remove(cluster.id(alive)).await, Err(ErrorKind::Unavailable));
        assert_eq!(remove(7).await, Err(ErrorKind::NotFound));
        assert_eq!(remove(cluster.id(dead)).await, Ok(()));
        cluster.converge().await;
    });
}

#[test]
fn a_leader_that_is_heard_but_hears_nothing_is_replaced() {
    each_seed(async |cluster, [old, b, c]| {
        cluster.cut(&[b, c], &[old]);
        assert!(cluster.write(cluster.leader_among(&[b, c]).await).await);
    });
}

#[test]
fn a_returning_follower_does_not_depose_the_leader() {
    each_seed(async |cluster, [leader, follower, _]| {
        let mut leadership = cluster.voter(leader).unwrap().leadership();
        leadership.mark_unchanged();
        cluster.isolate(&[follower]);
        sleep(ms(20_000)).await;
        cluster.heal();
        cluster.converge().await;
        cluster.crash(follower);
        cluster.start(follower);
        cluster.converge().await;
        assert!(!leadership.has_changed().unwrap());
    });
}

#[test]
fn a_leader_that_stops_cleanly_leaves_an_heir() {
    each_seed(async |cluster, [old, b, c]| {
        cluster.voter(old).unwrap().shutdown().await;
        let leads_raft =
            |host| cluster.voter(host).unwrap().member.local.instance.raft().unwrap().is_leader();
        assert!(leads_raft(b) || leads_raft(c));
    });
}

#[test]
fn slow_disks_and_slow_links_still_elect_and_commit() {
    for (sync_ms, delay_ms) in [(1000, 2), (2, 1000), (1000, 500)] {
        each_seed(async |cluster, [leader, _, _]| {
            cluster.all().for_each(|host| cluster.platter(host).sync_ms.store(sync_ms, Relaxed));
            cluster.net.lock().delay_ms = delay_ms;
            cluster.crash(leader);
            cluster.converge().await;
            let leader = cluster.leader().await;
            for _ in 0..20 {
                assert!(cluster.write(leader).await);
            }
        });
    }
}

#[test]
fn one_disk_that_is_slow_or_hangs_delays_at_most_one_write() {
    for (sync_ms, place) in [(1200, 0), (3_600_000, 0), (1200, 1), (3_600_000, 1)] {
        each_seed(async |cluster, hosts: [usize; 3]| {
            cluster.platter(hosts[place]).sync_ms.store(sync_ms, Relaxed);
            // There are enough writes for the log to be compacted.
            for round in 0..100 {
                let write = async { while !cluster.write(cluster.leader().await).await {} };
                let limit = ms(if round == 0 { 3000 } else { 200 });
                assert!(
                    timeout(limit, write).await.is_ok(),
                    "write {round}, with {sync_ms} ms on voter {place}"
                );
                assert!(timeout(ms(200), cluster.read(cluster.leader().await)).await.unwrap());
                sleep(ms(100)).await;
            }
        });
    }
}

#[test]
fn a_failed_sync_is_reported_and_never_acknowledged() {
    each_seed(async |cluster, [leader, b, c]| {
        [b, c].iter().for_each(|&host| cluster.platter(host).failing.store(true, Relaxed));
        assert!(!cluster.write(leader).await);
        assert_eq!(cluster.voter(b).unwrap().failed().now_or_never().unwrap().kind, ErrorKind::Full);
    });
}

#[test]
fn the_log_stays_short_even_with_a_voter_cut_off() {
    each_seed(async |cluster, [leader, follower, absent]| {
        cluster.crash(absent);
        for _ in 0..500 {
            assert!(cluster.write(leader).await);
            let entries = [leader, follower].map(|host| cluster.backup(host).len());
            assert!(entries.iter().all(|&entries| entries < 80), "{entries:?}");
        }
        cluster.start(absent);
        cluster.converge().await;
    });
}

#[test]
fn a_rolling_restart_that_begins_with_a_follower_changes_the_leader_once() {
    each_seed(async |cluster, [leader, a, b, c, d]| {
        let mut changes = 0;
        for host in [a, leader, b, c, d] {
            changes += usize::from(cluster.leads(host));
            cluster.voter(host).unwrap().shutdown().await;
            cluster.crash(host);
            cluster.start(host);
            cluster.converge().await;
        }
        assert_eq!(changes, 1);
    });
}
