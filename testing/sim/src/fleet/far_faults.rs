//! What long loads, replaced hosts, limping keepers and a paused node cost. See `journal/spare-keepers.md`.

use std::ops::Range;

use super::*;
use crate::{Site, run_fleet};

const SHARE: f64 = 0.1;
const HOSTS: usize = 12;
const ALL: Range<usize> = 0..HOSTS;
/// A host's link, where those bound a sync.
const RATE: u64 = 60_000;
/// Keepers have caught up, and the leader has heard of it.
const SETTLES: Duration = Duration::from_secs(10);

/// A model of so many times 2 MiB, in 128 extents, and three replicas of four hosts at a far site.
fn far_site(scale: u64, site_bytes_per_s: Option<u64>, host_bytes_per_s: u64) -> Plan {
    let mut plan = Plan {
        sites: vec![Site {
            name: "far",
            bytes_per_s: site_bytes_per_s,
            round_trip: Duration::from_millis(40),
        }],
        shape: [1024 * scale, 1024],
        extent_bytes: (16 << 10) * scale as usize,
        link_bytes_per_s: Some(host_bytes_per_s),
        ..Plan::default()
    };
    plan.add_hosts(Some(0), HOSTS, 4);
    plan
}

/// One sync: the slowest host's seconds, and the bytes that have crossed meanwhile.
#[derive(Clone, Copy, Debug)]
struct Cost {
    seconds: f64,
    bytes: f64,
}

impl Cost {
    /// Returns when the bytes of such a sync are flowing.
    async fn peak(self) {
        sleep(Fleet::TRAINING_STEP + Duration::from_secs_f64(self.seconds / 3.0)).await;
    }

    /// Checks that it has taken less than so many times as long as the `usual`, and gives its crossings.
    #[must_use]
    fn check(self, usual: Self, most: f64, what: &str) -> f64 {
        let (time, crossings) = (self.seconds / usual.seconds, self.bytes / usual.bytes);
        println!("{what}: {time:.2} times {:.2} s, and {crossings:.2} crossings", usual.seconds);
        assert!(time < most, "{what}");
        crossings
    }
}

impl Fleet {
    /// Loads all hosts, and gives the cost of an undisturbed sync.
    async fn usual_cost(&self) -> Cost {
        self.join(ALL).await;
        for share in [1.0, SHARE] {
            self.sync(share, ALL).await;
        }
        sleep(SETTLES).await;
        self.cost(ALL, async {}).await
    }

    async fn cost(&self, hosts: impl IntoIterator<Item = usize>, meanwhile: impl Future) -> Cost {
        self.take_traffic();
        let (times, _) = join(self.sync(SHARE, hosts), meanwhile).await;
        let seconds = times.into_iter().max().unwrap().as_secs_f64();
        Cost { seconds, bytes: self.take_traffic().site_in[0].data as f64 }
    }

    /// Has a host read every version, at its own pace.
    async fn follow(&self, host: usize) {
        loop {
            let held = self.workers[host].lock().await.as_ref().and_then(|it| it.reader.version());
            self.read([host], Selector::After(held.unwrap_or(0))).await;
        }
    }

    async fn replace(&self, hosts: &[usize]) {
        join_all(hosts.iter().map(|host| self.kill(*host))).await;
        self.join(hosts.iter().copied()).await;
        self.read(hosts.iter().copied(), Selector::Latest).await;
    }

    fn models_crossed(&self) -> f64 {
        self.take_traffic().site_in[0].data as f64 / self.plan.model_bytes() as f64
    }
}

/// The stores compact twice meanwhile, and the leader changes.
#[test]
fn a_far_load_that_spans_many_versions_is_followed_by_patches() {
    let site = Site { name: "far", bytes_per_s: Some(16_000), round_trip: Duration::from_millis(80) };
    let mut plan = Plan { sites: vec![site], shape: [256, 1024], ..Plan::default() };
    plan.add_hosts(Some(0), 1, 1);
    run_fleet(plan, 0, async |fleet| {
        fleet.publish(1.0).await;
        fleet.join([0]).await;
        let load = async {
            fleet.read([0], Selector::Latest).await;
            assert!(fleet.newest() > 60, "the load has spanned only {} versions", fleet.newest());
        };
        let train = async {
            for version in 0..150 {
                (version == 100).then(crate::log::elect);
                fleet.publish(0.001).await;
                sleep(Duration::from_millis(200)).await;
            }
        };
        join(load, train).await;
        fleet.take_traffic();
        fleet.read([0], Selector::Latest).await;
        let models = fleet.models_crossed();
        println!("{models:.3} models have crossed");
        assert!(models < 0.15);
    });
}

#[test]
fn half_of_a_far_site_is_replaced_in_mid_sync() {
    run_fleet(far_site(8, Some(1_200_000), 3_200_000), 0, async |fleet| {
        let (usual, mut hosts) = (fleet.usual_cost().await, Vec::from_iter(ALL));
        random(|random| random.shuffle(&mut hosts));
        let (gone, others) = hosts.split_at(HOSTS / 2);
        let replace = async {
            usual.peak().await;
            fleet.replace(gone).await;
        };
        let cost = fleet.cost(others.iter().copied(), replace).await;
        let (time, again) =
            (cost.seconds / usual.seconds, (cost.bytes - usual.bytes) / fleet.plan.model_bytes() as f64);
        println!("{time:.2} times {:.2} s, and {again:.3} models", usual.seconds);
        assert!(time < 1.5 && again < 0.2);
        fleet.read(gone.iter().copied(), Selector::Latest).await;
        assert!(fleet.cost(ALL, async {}).await.check(usual, 1.3, "afterwards") < 1.1);
    });
}

#[test]
fn two_far_keepers_limp_by_degrees() {
    run_fleet(far_site(1, None, RATE), 0, async |fleet| {
        let usual = fleet.usual_cost().await;
        let story = async {
            let mut crossings = Vec::new();
            // Once they have been found slow, they cost next to nothing.
            for (tenths, most) in [(5, 1.75), (1, 1.75), (1, 1.5)] {
                let limp = async {
                    usual.peak().await;
                    (0..2).for_each(|it| {
                        world().geography.set_rate(fleet.machine(it), Some(RATE * tenths / 10))
                    });
                };
                let cost = fleet.cost(2..HOSTS, limp).await;
                crossings.push(cost.check(usual, most, &format!("{tenths} tenths")));
            }
            // Their shares cross again in one sync or another.
            assert!(crossings.iter().all(|it| *it < 1.3) && crossings.iter().sum::<f64>() < 3.0 * 1.2);
        };
        tokio::select! {
            biased;
            () = story => {}
            _ = join(fleet.follow(0), fleet.follow(1)) => unreachable!("they go on for ever"),
        }
    });
}

#[test]
fn a_far_keeper_is_killed_in_mid_sync_and_another_is_paused() {
    run_fleet(far_site(1, None, RATE), 0, async |fleet| {
        let usual = fleet.usual_cost().await;
        let kill = async {
            usual.peak().await;
            fleet.kill_node(0);
        };
        // Its reader goes on without it.
        let (cost, _) =
            join(fleet.cost(1..HOSTS, kill), fleet.read([0], Selector::After(fleet.newest()))).await;
        assert!(cost.check(usual, 1.5, "killed") < 1.3);
        let pause = async {
            usual.peak().await;
            world().node(fleet.machine(1)).unwrap().process.set_paused(true);
        };
        assert!(fleet.cost(2..HOSTS, pause).await.check(usual, 1.75, "paused") < 1.3);
    });
}

/// The budget has room for a third of the model. Four hosts fill it with spare copies, and three then need all of it.
#[test]
fn spare_copies_give_way_to_a_keepers_own() {
    let site = Site { name: "far", bytes_per_s: None, round_trip: Duration::from_millis(40) };
    let mut plan = Plan { sites: vec![site], keep_memory: Some(1_050_000), ..Plan::default() };
    plan.add_hosts(Some(0), 4, 1);
    plan.add_hosts(Some(0), 1, 3);
    plan.add_hosts(Some(0), 1, 2);
    run_fleet(plan, 0, async |fleet| {
        fleet.join(0..4).await;
        fleet.sync(1.0, 0..4).await;
        sleep(SETTLES).await;
        fleet.kill(3).await;
        // What had no spare copy crosses for the first joiner, and is then there for one with another layout.
        for (joiner, expected) in [(4, 0.01..0.25), (5, 0.0..0.001)] {
            sleep(SETTLES).await;
            fleet.take_traffic();
            fleet.join([joiner]).await;
            fleet.read([joiner], Selector::Latest).await;
            let models = fleet.models_crossed();
            assert!(expected.contains(&models), "{models} models have crossed");
            fleet.kill(joiner).await;
        }
    });
}

#[test]
fn a_far_reader_whose_node_has_died_takes_its_changes_from_the_other_keepers() {
    let site = Site { name: "far", bytes_per_s: None, round_trip: Duration::from_millis(40) };
    let mut plan = Plan { sites: vec![site], ..Plan::default() };
    plan.add_hosts(Some(0), 4, 1);
    run_fleet(plan, 0, async |fleet| {
        fleet.join(0..4).await;
        for share in [1.0, SHARE] {
            fleet.sync(share, 0..4).await;
        }
        let usual = fleet.cost(0..4, async {}).await;
        fleet.kill_node(0);
        // It wants all of each change, so by itself it would make that cross twice.
        for most in [1.7, 1.1] {
            let crossings = fleet.cost(0..4, async {}).await.bytes / usual.bytes;
            assert!(crossings < most, "{crossings} crossings");
        }
    });
}

#[test]
fn a_reader_goes_round_its_paused_node() {
    for (site, share) in [(None, 0.02), (None, 1.0), (Some(0), 0.02)] {
        let far = Site { name: "far", bytes_per_s: None, round_trip: Duration::from_millis(20) };
        let mut plan = Plan { sites: vec![far], shape: [256, 512], ..Plan::default() };
        plan.add_hosts(site, 1, 1);
        run_fleet(plan, 0, async move |fleet| {
            fleet.join([0]).await;
            fleet.sync(1.0, [0]).await;
            let (usual, node) = (fleet.sync(share, [0]).await[0], world().node(fleet.machine(0)).unwrap());
            for fifth in 0..5 {
                let pause = async {
                    sleep(Fleet::TRAINING_STEP + usual * fifth / 5).await;
                    node.process.set_paused(true);
                };
                let (times, ()) = join(fleet.sync(share, [0]), pause).await;
                crate::absences::check_time(times[0], usual + Duration::from_secs(2), "the sync");
                node.process.set_paused(false);
                fleet.sync(share, [0]).await;
            }
        });
    }
}

/// The node has most of the version when it stalls, and the reader would have to begin again.
#[test]
fn a_long_load_goes_back_to_a_node_that_has_only_stalled() {
    let mut plan = Plan { link_bytes_per_s: Some(100_000), ..Plan::default() };
    plan.add_hosts(None, 1, 1);
    run_fleet(plan, 0, async |fleet| {
        fleet.publish(1.0).await;
        fleet.join([0]).await;
        let (usual, node) =
            (fleet.read([0], Selector::Latest).await[0], world().node(fleet.machine(0)).unwrap());
        fleet.publish(1.0).await;
        let stall = async {
            for (after, is_paused) in [(usual * 3 / 4, true), (Duration::from_secs(3), false)] {
                sleep(after).await;
                node.process.set_paused(is_paused);
            }
        };
        let (times, ()) = join(fleet.read([0], Selector::Latest), stall).await;
        println!("{times:?} against {usual:?}");
        crate::absences::check_time(times[0], usual + Duration::from_secs(5), "the load");
    });
}
