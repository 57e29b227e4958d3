//! Long, thin and broken links between sites.

use std::ops::Range;

use reshard_base::timing::STORES_UNREACHABLE_FOR;

use super::*;
use crate::{Site, absences::cut_off, run_fleet};

const ROUND_TRIP: Duration = Duration::from_millis(150);
const HOME: Range<usize> = 0..8;
const FAR: Range<usize> = 8..16;
const ALL: Range<usize> = 0..16;

fn two_sites(bytes_per_s: Option<u64>) -> Plan {
    let mut plan = Plan {
        sites: vec![Site { name: "far", bytes_per_s, round_trip: ROUND_TRIP }],
        shape: [512, 512],
        extent_bytes: 16 << 10,
        ..Plan::default()
    };
    plan.add_hosts(None, HOME.len(), 4);
    plan.add_hosts(Some(0), FAR.len(), 4);
    plan
}

fn slowest(times: &[Duration]) -> Duration {
    *times.iter().max().unwrap()
}

/// The longest path has 3.5 round trips and some hops inside the site, so about one sync in 150 passes 3.75.
#[test]
fn a_long_link_adds_few_round_trips_also_after_a_training_step() {
    let by_seed = Vec::from_iter((0..20).map(round_trips_added));
    println!("round trips: {by_seed:.1?}");
    assert!(by_seed.iter().flatten().all(|added| *added < 4.25));
    assert!(by_seed.iter().flatten().filter(|added| **added >= 3.75).count() <= 3);
    for (sync, usual) in [2.25, 2.25, 2.25, 3.25, 2.25].into_iter().enumerate() {
        assert!(
            by_seed.iter().filter(|added| added[sync] < usual).count() > by_seed.len() / 2,
            "sync {sync}"
        );
    }
}

/// By how many round trips the far site is later than the trainer's, in each of five syncs.
fn round_trips_added(seed: u64) -> Vec<f64> {
    let (sender, added) = std::sync::mpsc::channel();
    run_fleet(two_sites(None), seed, async move |fleet| {
        fleet.join(ALL).await;
        fleet.sync(1.0, ALL).await;
        for (share, gap_s) in [(0.02, 0), (0.02, 0), (0.02, 90), (1.0, 0), (0.1, 0)] {
            sleep(Duration::from_secs(gap_s)).await;
            let times = fleet.sync(share, ALL).await;
            sender.send((slowest(&times[FAR]) - slowest(&times[HOME])).div_duration_f64(ROUND_TRIP)).unwrap();
        }
    });
    added.try_iter().collect()
}

/// The link takes 40 s for the version, which is longer than any patience inside a site. Two like syncs can differ by more than
/// a tenth, so the times of several seeds are added up.
#[test]
fn a_thin_site_holds_up_nobody_and_repeats_nothing() {
    let (alone, beside): (Vec<_>, Vec<_>) = (0..6).map(alone_and_beside_a_thin_site).unzip();
    println!("{alone:?} alone, then {beside:?}");
    assert!(alone.iter().zip(&beside).all(|(alone, beside)| *beside < *alone * 5 / 4));
    assert!(beside.iter().sum::<Duration>() < alone.iter().sum::<Duration>() * 11 / 10);
}

/// What a sync takes at home, before the thin site has joined and after.
fn alone_and_beside_a_thin_site(seed: u64) -> (Duration, Duration) {
    let plan = Plan { link_bytes_per_s: Some(500_000), ..two_sites(Some(16_000)) };
    let (sender, receiver) = std::sync::mpsc::channel();
    run_fleet(plan, seed, async move |fleet| {
        fleet.join(HOME).await;
        fleet.sync(1.0, HOME).await;
        let alone = slowest(&fleet.sync(1.0, HOME).await);
        fleet.join(FAR).await;
        sleep(Fleet::TRAINING_STEP).await;
        fleet.take_traffic();
        let (times, traffic) = (fleet.sync(1.0, ALL).await, fleet.take_traffic());
        println!("{:?} for {} published, in {:?}", traffic.site_in, traffic.published, slowest(&times[FAR]));
        assert!(traffic.site_in[0].data < traffic.published * 3 / 4);
        sender.send((alone, slowest(&times[HOME]))).unwrap();
    });
    receiver.recv().unwrap()
}

#[test]
fn a_site_that_was_cut_off_catches_up_with_one_merged_change() {
    run_fleet(two_sites(None), 0, async |fleet| {
        fleet.join(ALL).await;
        fleet.sync(1.0, ALL).await;
        let usual = slowest(&fleet.sync(0.1, ALL).await[HOME]);
        sleep(Fleet::TRAINING_STEP).await;
        fleet.cut_off(0);
        fleet.take_traffic();
        for _ in 0..12 {
            assert!(slowest(&fleet.sync(0.1, HOME).await) < 2 * usual);
        }
        assert!(fleet.admin.info(Fleet::MODEL, Selector::Number(2), TIMEOUT).await.is_err());
        fleet.heal();
        let (times, traffic) = (fleet.read(FAR, Selector::Latest).await, fleet.take_traffic());
        println!("{:?} for {} published, in {:?}", traffic.site_in, traffic.published, slowest(&times));
        assert!(traffic.site_in[0].data < traffic.published * 2 / 5);
    });
}

/// Its four extents are on their way together, and each has yet to get its second copy when the link breaks.
#[test]
fn a_publish_that_has_long_been_sending_on_a_choked_link_outlasts_a_short_break() {
    for seed in 0..3 {
        run_fleet(Plan { extent_bytes: 128 << 10, ..Plan::default() }, seed, async |fleet| {
            fleet.publish(1.0).await;
            fleet.publish(1.0).await;
            let (choked, breaks_after) =
                (fleet.plan.stores - 1, STORES_UNREACHABLE_FOR + Duration::from_secs(5));
            world().geography.set_rate(choked, Some(2000));
            let break_and_mend = async {
                sleep(breaks_after).await;
                cut_off(choked);
                sleep(Duration::from_secs(6)).await;
                world().geography.set_rate(choked, None);
                fleet.heal();
            };
            assert!(join(fleet.publish(1.0), break_and_mend).await.0 > breaks_after);
        });
    }
}
