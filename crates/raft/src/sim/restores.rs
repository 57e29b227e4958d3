//! Quorums that have forgotten: several voters with old disks at once, and voters that were once alone.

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
            site.force(0, 0);
            site.start(0);
            assert!(site.write(site.leader_among(&[0]).await).await);
        });
    }
}

#[test]
fn restored_voters_stop_when_they_meet_a_store_however_long_their_log_has_grown() {
    each_seed(3, async |site| {
        lose_commits(site, None).await;
        let seen = site.hosts[6].lock().seen.lock().stamp;
        site.isolate(&[0, 1, 2]);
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
