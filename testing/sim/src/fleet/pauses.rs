//! What a sync costs when stores fall silent in the middle of it.

use std::ops::Range;

use reshard_base::timing::PATIENCE;

use super::*;
use crate::{Site, run_fleet};

const SHARE: f64 = 0.02;

fn set_paused(store: usize, is_paused: bool) {
    world().node(store).unwrap().process.set_paused(is_paused);
}

/// The slowest host's time in a sync, with these stores paused from `after` its beginning until its end.
async fn sync_with_paused(fleet: &Fleet, stores: &[usize], after: Duration) -> Duration {
    let pause = async {
        sleep(Fleet::TRAINING_STEP + after).await;
        stores.iter().for_each(|store| set_paused(*store, true));
    };
    let (times, ()) = join(fleet.sync(SHARE, hosts(fleet)), pause).await;
    stores.iter().for_each(|store| set_paused(*store, false));
    // The stores catch up, and then take a delta in time.
    for _ in 0..2 {
        fleet.sync(SHARE, hosts(fleet)).await;
    }
    times.into_iter().max().unwrap()
}

fn hosts(fleet: &Fleet) -> Range<usize> {
    0..fleet.plan.hosts.len()
}

/// Loads the hosts, and gives the time of an undisturbed sync.
async fn warm_up(fleet: &Fleet) -> Duration {
    fleet.join(hosts(fleet)).await;
    fleet.sync(1.0, hosts(fleet)).await;
    sync_with_paused(fleet, &[], Duration::ZERO).await
}

/// The keepers of four hosts take deltas uncut. One host wants too little for that, and passes its orders on.
#[test]
fn a_far_site_leaves_a_paused_store_once_the_other_holder_answers() {
    for count in [4, 1] {
        let site = Site { name: "far", bytes_per_s: None, round_trip: Duration::from_millis(80) };
        let mut plan =
            Plan { sites: vec![site], shape: [256, 512], extent_bytes: 16 << 10, ..Plan::default() };
        plan.add_hosts(Some(0), count, 4);
        run_fleet(plan, 0, async |fleet| {
            let usual = warm_up(fleet).await;
            for tenth in 0..8 {
                let took = sync_with_paused(fleet, &[3], usual * tenth / 10).await;
                println!("{took:?} against {usual:?}");
                assert!(took < usual + PATIENCE);
            }
        });
    }
}

#[test]
fn a_commit_passes_a_paused_rack_by_as_soon_as_one_store() {
    let mut plan = Plan { stores: 5, shape: [320, 256], extent_bytes: 16 << 10, ..Plan::default() };
    plan.racks = vec!["a", "a", "b", "c", "c"];
    plan.add_hosts(None, 1, 1);
    run_fleet(plan, 0, async |fleet| {
        warm_up(fleet).await;
        let usual = fleet.publish(SHARE).await;
        for tenth in 0..10 {
            let pause = async {
                sleep(usual * tenth / 10).await;
                (3..5).for_each(|store| set_paused(store, true));
            };
            let (took, ()) = join(fleet.publish(SHARE), pause).await;
            println!("{took:?} against {usual:?}");
            assert!(took < usual + PATIENCE);
            (3..5).for_each(|store| set_paused(store, false));
            sync_with_paused(fleet, &[], Duration::ZERO).await;
        }
    });
}
