//! Named sequences in which a voter's quorum is a thing of the past.

use std::sync::atomic::Ordering::Relaxed;

use tokio::time::{sleep, timeout};

use super::{ms, operator::Site, setting, simulate};

const DEFAULT_SEEDS: u64 = 8;

/// Gives `scenario` a founded site of seven hosts, whose stores have not registered yet.
pub fn each_seed(founders: usize, scenario: impl AsyncFn(&Site)) {
    for seed in 0..setting("RESHARD_SIM_SCENARIO_SEEDS", DEFAULT_SEEDS) {
        println!("seed {seed}");
        simulate(async {
            let site = Site::new(seed, 7, founders);
            site.found().await;
            scenario(&site).await;
        });
    }
}

async fn grow_to_five(site: &Site) {
    (1..5).for_each(|host| site.enroll(host));
    site.settle().await;
}

pub async fn assert_none_leads(site: &Site, hosts: &[usize]) {
    for _ in 0..1000 {
        assert!(!hosts.iter().any(|&host| site.leads(host)), "STALE LEADER among {hosts:?}");
        sleep(ms(10)).await;
    }
}

#[test]
fn a_disk_from_when_it_was_alone_leads_on_no_side_of_a_partition() {
    for side in [&[0][..], &[0, 6], &[0, 1]] {
        each_seed(1, async |site| {
            site.register_stores().await;
            let backup = site.copy(0);
            grow_to_five(site).await;
            site.restore(0, &backup);
            site.isolate(side);
            site.start(0);
            assert_none_leads(site, side).await;
            site.heal();
            site.settle().await;
        });
    }
}

/// Its first term on the old disk has the same number as one that it really led, so Raft alone would not notice.
#[test]
fn a_disk_that_knew_nobody_and_led_alone_gives_up_all_that_it_wrote() {
    each_seed(1, async |site| {
        let backup = site.copy(0);
        site.crash(0);
        site.start(0);
        site.register_stores().await;
        grow_to_five(site).await;
        site.restore(0, &backup);
        site.history.ignore_alone(Some(backup.id));
        site.isolate(&[0]);
        site.start(0);
        site.leader_among(&[0]).await;
        for _ in 0..100 {
            site.write(0).await;
        }
        sleep(ms(2000)).await;
        site.heal();
        site.until("it has given way", || site.follows_others(0)).await;
        assert!(site.history.ignore_alone(None), "the scenario needs a fork");
        site.settle().await;
    });
}

#[test]
fn four_of_five_that_were_given_up_for_lost_elect_nobody_once_a_store_has_told_them() {
    each_seed(5, async |site| {
        site.register_stores().await;
        site.settle().await;
        let lost = [1, 2, 3, 4];
        lost.iter().for_each(|&host| site.crash(host));
        site.force(0, 0);
        site.start(0);
        site.leader().await;
        sleep(ms(2000)).await;
        site.isolate(&[0]);
        lost.iter().for_each(|&host| site.start(host));
        assert_none_leads(site, &lost).await;
        // They remember it, with no witness in reach.
        lost.iter().for_each(|&host| site.crash(host));
        site.isolate(&lost);
        lost.iter().for_each(|&host| site.start(host));
        assert_none_leads(site, &lost).await;
    });
}

#[test]
fn a_majority_that_was_only_cut_off_stops_when_it_meets_the_forced_one() {
    each_seed(3, async |site| {
        site.isolate(&[0]);
        site.force(0, 0);
        site.start(0);
        site.leader_among(&[0]).await;
        site.leader_among(&[1, 2]).await;
        site.heal();
        sleep(ms(5000)).await;
        assert_none_leads(site, &[1, 2]).await;
        assert!(site.write(0).await);
    });
}

#[test]
fn a_deposed_leader_that_is_forced_gives_no_lost_number_to_its_own_last_entry() {
    each_seed(3, async |site| {
        let (old, shown) = (site.leader().await, site.history.shown());
        site.isolate(&[old]);
        assert!(timeout(ms(100), site.write(old)).await.is_err());
        let others = Vec::from_iter((0..3).filter(|&host| host != old));
        assert!(site.write(site.leader_among(&others).await).await);
        others.iter().for_each(|&host| site.crash(host));
        site.force(old, shown);
        site.start(old);
        site.converge().await;
    });
}

#[test]
fn the_only_voter_waits_for_one_store_and_no_more() {
    each_seed(1, async |site| {
        site.register_stores().await;
        site.settle().await;
        site.all().for_each(|host| site.crash(host));
        site.platter(0).sync_ms.store(1000, Relaxed);
        site.start(0);
        assert_none_leads(site, &[0]).await;
        site.start(6);
        site.converge().await;
    });
}
