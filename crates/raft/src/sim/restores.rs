//! Quorums that have forgotten: several voters with old disks at once, and voters that were once alone.

use std::sync::atomic::Ordering::Relaxed;

use tokio::time::sleep;

use super::{
    forks::{assert_none_leads, each_seed},
    ms,
    operator::Site,
};

/// Leaves the three voters stopped, on disks that lack what the other hosts have seen. A `lagging` one keeps its own.
async fn lose_commits(site: &Site, lagging: Option<usize>) {
    site.register_stores().await;
    site.settle().await;
    let backups = [0, 1, 2].map(|host| site.copy(host));
    lagging.inspect(|&host| site.crash(host));
    while !site.write(site.leader().await).await {}
    sleep(ms(2000)).await;
    (0..3).filter(|&host| lagging != Some(host)).for_each(|host| site.restore(host, &backups[host]));
}

#[test]
fn voters_with_old_disks_answer_nothing_that_a_store_knows_better_until_they_are_forced() {
    for lagging in [None, Some(2)] {
        each_seed(3, async |site| {
            lose_commits(site, lagging).await;
            site.start_all();
            assert_none_leads(site, &[0, 1, 2]).await;
            [1, 2].into_iter().for_each(|host| site.crash(host));
            site.force(0, 0);
            site.start(0);
            assert!(site.write(site.leader_among(&[0]).await).await);
        });
    }
}

#[test]
fn voters_with_old_disks_wait_for_a_store_however_often_they_elect() {
    each_seed(3, async |site| {
        lose_commits(site, None).await;
        (3..7).for_each(|host| site.crash(host));
        // A store that was wiped has seen nothing.
        *site.hosts[6].lock().seen.lock() = Default::default();
        [0, 1, 2, 6].into_iter().for_each(|host| site.start(host));
        for host in 0..3 {
            assert_none_leads(site, &[0, 1, 2]).await;
            site.isolate(&[host]);
            assert_none_leads(site, &[0, 1, 2]).await;
            site.heal();
        }
    });
}

#[test]
fn restarted_voters_go_on_with_one_store_or_once_all_stores_are_wiped() {
    for are_wiped in [false, true] {
        each_seed(3, async |site| {
            site.register_stores().await;
            sleep(ms(2000)).await;
            site.all().for_each(|host| site.crash(host));
            for host in (3..7).filter(|_| are_wiped) {
                site.wipe(host);
                *site.hosts[host].lock().seen.lock() = Default::default();
            }
            (0..if are_wiped { 7 } else { 4 }).for_each(|host| site.start(host));
            assert!(site.write(site.leader().await).await);
        });
    }
}

#[test]
fn copies_of_most_voters_answer_nothing_until_they_are_forced_although_no_store_knows_better() {
    for (size, copies) in [(1, 1), (2, 2), (3, 2), (3, 3), (4, 3), (5, 3)] {
        each_seed(size, async |site| {
            site.settle().await;
            let (leader, voters) = (site.leader().await, Vec::from_iter(0..size));
            let quorum = Vec::from_iter((0..copies).map(|place| (leader + place) % size));
            let backups = Vec::from_iter(site.all().map(|host| site.copy(host)));
            site.isolate(&quorum);
            assert!(site.write(leader).await);
            // What was sent to the others must time out.
            sleep(ms(5000)).await;
            quorum.iter().for_each(|&host| site.restore_files(host, &backups[host]));
            site.heal();
            site.start_all();
            assert_none_leads(site, &voters).await;
            voters.iter().for_each(|&host| site.crash(host));
            site.force(leader, 0);
            site.start(leader);
            assert!(site.write(site.leader_among(&[leader]).await).await);
        });
    }
}

#[test]
fn two_copies_of_three_voters_do_not_follow_the_leader_that_they_have_deposed() {
    each_seed(3, async |site| {
        let old = site.leader().await;
        let others = [1, 2].map(|place| (old + place) % 3);
        let backups = others.map(|host| (host, site.copy(host)));
        site.isolate(&[old]);
        assert!(site.write(site.leader_among(&others).await).await);
        backups.iter().for_each(|(host, backup)| site.restore_files(*host, backup));
        // No store is left to know better, and what was sent to the old leader times out.
        (3..7).for_each(|host| site.crash(host));
        sleep(ms(5000)).await;
        site.heal();
        others.iter().for_each(|&host| site.start(host));
        assert_none_leads(site, &[0, 1, 2]).await;
    });
}

#[test]
fn two_copies_of_five_voters_elect_nobody_without_the_one_that_shares_their_commit() {
    each_seed(5, async |site| {
        let leader = site.leader().await;
        let [a, b, c, d] = [1, 2, 3, 4].map(|place| (leader + place) % 5);
        let backups = [a, b].map(|host| (host, site.copy(host)));
        site.isolate(&[c, d]);
        assert!(site.write(leader).await);
        site.isolate(&[leader]);
        sleep(ms(5000)).await;
        // The leader answers questions, so that the copies run Raft, but it sends no entries and wins no votes.
        site.heal();
        site.net.lock().stall =
            Box::new(move |from, to, request| [from, to].contains(&leader) && !request.is_question());
        backups.iter().for_each(|(host, backup)| site.restore_files(*host, backup));
        site.start_all();
        site.until("the copies run Raft", || {
            [a, b].map(|host| site.voter(host).unwrap().member.local.instance.raft().is_ok()) == [true; 2]
        })
        .await;
        site.crash(leader);
        assert_none_leads(site, &[a, b, c, d]).await;
        site.heal();
        site.start(leader);
        site.converge().await;
    });
}

#[test]
fn a_lost_log_of_five_counts_as_a_copy_does() {
    for is_other_a_copy in [true, false] {
        each_seed(5, async |site| {
            let leader = site.leader().await;
            let [a, b, c, d] = [1, 2, 3, 4].map(|place| (leader + place) % 5);
            let backup = site.copy(a);
            site.isolate(&[c, d]);
            assert!(site.write(leader).await);
            site.all().for_each(|host| site.crash(host));
            site.heal();
            site.net.lock().stall =
                Box::new(move |from, to, request| [from, to].contains(&leader) && !request.is_question());
            match is_other_a_copy {
                true => site.restore_files(a, &backup),
                false => site.roll_back(a, Default::default()),
            }
            site.roll_back(b, Default::default());
            site.start_all();
            let both_run = || {
                [a, b].map(|host| site.voter(host).unwrap().member.local.instance.raft().is_ok()) == [true; 2]
            };
            site.until("both run Raft", both_run).await;
            // They still know it after a restart.
            [a, b].into_iter().for_each(|host| site.crash(host));
            site.start_all();
            site.until("both run Raft again", both_run).await;
            site.crash(leader);
            assert_none_leads(site, &[a, b, c, d]).await;
            site.heal();
            site.start(leader);
            site.converge().await;
        });
    }
}

#[test]
fn voters_that_are_copied_one_after_the_other_need_no_operator() {
    for size in [2, 3, 5] {
        each_seed(size, async |site| {
            for host in 0..size {
                site.restore_files(host, &site.copy(host));
                site.all().for_each(|host| site.crash(host));
                site.start_all();
                site.converge().await;
                sleep(ms(500)).await;
                assert!(!site.platter(host).is_copy.load(Relaxed));
            }
        });
    }
}

#[test]
fn a_voter_that_returns_before_its_stand_in_is_promoted_leaves_no_learner() {
    each_seed(3, async |site| {
        let leader = site.leader().await;
        let host = (leader + 1) % 3;
        let (disk, members) = (site.copy(host), || site.voter(leader).unwrap().voters().len());
        site.net.lock().stall = Box::new(move |_, to, request| to == host && !request.is_question());
        site.enroll(host);
        site.until("the stand-in is a learner", || members() == 4).await;
        site.restore(host, &disk);
        site.heal();
        site.start(host);
        site.converge().await;
        site.until("the learner is gone", || members() == 3).await;
    });
}

#[test]
fn a_store_that_was_wiped_vouches_for_no_sole_voter() {
    each_seed(1, async |site| {
        site.register_stores().await;
        site.settle().await;
        let backup = site.copy(0);
        assert!(site.write(0).await);
        site.all().for_each(|host| site.crash(host));
        site.restore(0, &backup);
        // As a voter, the host answers with a new id.
        *site.hosts[6].lock().seen.lock() = Default::default();
        site.enroll(6);
        site.start(0);
        assert_none_leads(site, &[0]).await;
    });
}

#[test]
fn restored_voters_stop_when_they_meet_a_store_however_long_their_log_has_grown() {
    each_seed(3, async |site| {
        site.settle().await;
        let stale = site.copy(5);
        lose_commits(site, None).await;
        let seen = site.hosts[6].lock().seen.lock().stamp;
        // A store that has gone back too vouches for them.
        site.restore(5, &stale);
        site.isolate(&[0, 1, 2, 5]);
        (0..3).for_each(|host| site.history.disown(format!("host{host}")));
        site.start_all();
        let leader = site.leader().await;
        for _ in 0..100 {
            site.write(leader).await;
        }
        assert!(site.voters().iter().all(|voter| !voter.covers(seen)));
        site.heal();
        sleep(ms(30_000)).await;
        assert_none_leads(site, &[0, 1, 2]).await;
    });
}

#[test]
fn a_disk_from_when_it_was_alone_with_one_store_takes_no_new_store_for_a_witness() {
    each_seed(1, async |site| {
        site.register_store(5).await;
        let backup = site.copy(0);
        [1, 2].into_iter().for_each(|host| site.enroll(host));
        site.settle().await;
        site.restore(0, &backup);
        site.isolate(&[0, 6]);
        *site.hosts[6].lock().seen.lock() = Default::default();
        site.start(0);
        assert_none_leads(site, &[0]).await;
        site.heal();
        site.settle().await;
    });
}

#[test]
fn a_snapshot_may_take_any_time_to_arrive() {
    each_seed(3, async |site| {
        let leader = site.leader().await;
        let behind = (leader + 1) % 3;
        site.crash(behind);
        for _ in 0..100 {
            assert!(site.write(leader).await);
        }
        // The last compaction must be over, or a second snapshot follows the first.
        sleep(ms(1000)).await;
        site.net.lock().snapshot_ms = 150_000;
        site.start(behind);
        sleep(ms(160_000)).await;
        assert!(site.is_trusted(behind));
    });
}
