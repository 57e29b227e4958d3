//! The instruments themselves: rates, round trips, counters and cuts.

use futures::future::join;
use tokio::time::timeout;

use super::*;
use crate::{Site, run_fleet};

const BYTES_PER_S: u64 = 500_000;
const ROUND_TRIP: Duration = Duration::from_millis(150);

/// Host 0 is at home and host 1 at the far site. Each wants the whole model.
fn one_far_host() -> Plan {
    let site = Site { name: "far", bytes_per_s: Some(BYTES_PER_S), round_trip: ROUND_TRIP };
    let mut plan = Plan { sites: vec![site], ..Plan::default() };
    plan.add_hosts(None, 1, 1);
    plan.add_hosts(Some(0), 1, 1);
    plan
}

#[test]
fn a_sites_link_takes_its_time_and_counts_what_crosses() {
    run_fleet(one_far_host(), 0, async |fleet| {
        fleet.join(0..2).await;
        let (times, traffic) = (fleet.sync(1.0, 0..2).await, fleet.take_traffic());
        let (model, crossed) = (traffic.published, traffic.site_in[0].data);
        assert_eq!(model, fleet.plan.model_bytes());
        assert!(
            (model / 2..model * 11 / 10).contains(&crossed) && crossed == traffic.received[1],
            "{traffic:?}"
        );
        assert!(traffic.from_stores >= model && traffic.site_in[0].catalog > 0, "{traffic:?}");
        let bound = Duration::from_secs_f64(crossed as f64 / BYTES_PER_S as f64);
        assert!((bound..2 * bound).contains(&times[1]), "{times:?} against {bound:?}");
        assert!(fleet.sync(0.0, 0..2).await[1] > ROUND_TRIP / 2);
    });
}

#[test]
fn a_site_that_is_cut_off_reads_once_it_is_back() {
    run_fleet(one_far_host(), 0, async |fleet| {
        fleet.join(0..2).await;
        fleet.sync(1.0, 0..2).await;
        fleet.cut_off(0);
        let outage = async {
            for _ in 0..3 {
                fleet.sync(0.02, [0]).await;
            }
            fleet.heal();
        };
        let (times, ()) = join(fleet.read([1], Selector::After(1)), outage).await;
        assert!(times[0] > 3 * Fleet::TRAINING_STEP, "{times:?}");
    });
}

#[test]
fn a_hosts_link_is_shared_by_its_connections() {
    let mut plan = Plan { link_bytes_per_s: Some(BYTES_PER_S), ..Plan::default() };
    plan.add_hosts(None, 1, 1);
    run_fleet(plan, 0, async |fleet| {
        fleet.publish(1.0).await;
        fleet.join([0]).await;
        // The weights cross coded, in two thirds of their bytes.
        let bound = Duration::from_secs_f64((fleet.plan.model_bytes() * 2 / 3) as f64 / BYTES_PER_S as f64);
        let times = timeout(bound * 12 / 10, fleet.read([0], Selector::Latest)).await;
        assert!(times.as_ref().is_ok_and(|times| times[0] > bound), "{times:?} against {bound:?}");
    });
}

#[test]
fn status_shows_each_sites_lag_and_what_has_crossed() {
    run_fleet(one_far_host(), 0, async |fleet| {
        let sites = async || {
            sleep(Fleet::TRAINING_STEP).await;
            <[_; 2]>::try_from(fleet.admin.status(TIMEOUT).await.unwrap().sites).unwrap()
        };
        fleet.join(0..2).await;
        for share in [1.0, 0.1] {
            fleet.sync(share, 0..2).await;
            let ([far, home], crossed) = (sites().await, fleet.take_traffic().site_in[0].data);
            assert!((crossed * 9 / 10..=crossed).contains(&far.crossed_bytes), "{far:?} against {crossed}");
            assert_eq!(
                (&*far.site, far.version, far.behind, far.lag_ms),
                ("far", Some(fleet.newest()), 0, 0)
            );
            assert_eq!((&*home.site, home.hosts, home.crossed_bytes), ("home", 1, 0));
        }
        fleet.cut_off(0);
        fleet.sync(0.1, [0]).await;
        let began = now();
        // Retention deletes the first of these.
        for _ in 0..6 {
            fleet.sync(0.1, [0]).await;
        }
        let [far, home] = sites().await;
        assert_eq!((far.version, far.behind, home.behind), (Some(2), 7, 0));
        assert!(
            Duration::from_millis(far.lag_ms).abs_diff(now() - began) < Duration::from_secs(1),
            "{far:?}"
        );
        fleet.heal();
        fleet.read([1], Selector::Latest).await;
        assert_eq!(sites().await.map(|site| (site.behind, site.lag_ms)), [(0, 0); 2]);
    });
}

#[test]
fn status_counts_the_parcels_that_a_keeper_only_passes_on() {
    let mut plan = one_far_host();
    plan.hosts[1].columns = 0..plan.shape[1] / 4;
    run_fleet(plan, 0, async |fleet| {
        fleet.join([1]).await;
        fleet.sync(1.0, [1]).await;
        sleep(Fleet::TRAINING_STEP).await;
        let (status, crossed) =
            (fleet.admin.status(TIMEOUT).await.unwrap(), fleet.take_traffic().site_in[0].data);
        assert!(
            (crossed * 9 / 10..=crossed).contains(&status.sites[0].crossed_bytes),
            "{:?} against {crossed}",
            status.sites
        );
    });
}
