//! Who sends joiners, laggards and other sites their bytes.

use std::ops::Range;

use futures::future::join;
use reshard_base::timing::{
    KEEPER_LINGERS, KEEPERS_KNOWN_WITHIN, KEEPERS_LEVEL_EVERY, OWNER_WAITS_FOR_READERS,
};
use reshard_wire::message::SPARES;

use super::*;
use crate::{Site, run_fleet};

const SPARSE: f64 = 0.05;
/// Keepers have caught up, and the leader has heard of it.
const SETTLES: Duration = Duration::from_secs(8);

fn at_home(hosts: usize, width: u64) -> Plan {
    let mut plan = Plan::default();
    plan.add_hosts(None, hosts, width);
    plan
}

fn far_away(hosts: usize, width: u64) -> Plan {
    let site = Site { name: "far", bytes_per_s: Some(1_000_000), round_trip: Duration::from_millis(80) };
    let mut plan = Plan { sites: vec![site], ..Plan::default() };
    plan.add_hosts(Some(0), hosts, width);
    plan
}

/// The sum of a counter over the nodes that are up.
fn total(counter: fn(&NodeStats) -> u64) -> u64 {
    (0..world().machines.len()).filter_map(|it| Some(counter(&world().node(it)?.product.stats()))).sum()
}

fn kept_bytes() -> u64 {
    total(|stats| stats.usage.keep_memory_bytes)
}

fn cut_from_all_stores_but_the_leader(machine: usize) {
    let leader = world().log.borrow().leader.as_ref().unwrap().process.machine;
    let stores = (0..Plan::default().stores).filter(|store| *store != leader);
    world().network.edit_cuts(|cuts| cuts.extend(stores.flat_map(|it| [(machine, it), (it, machine)])));
}

/// What the stores send during a story: in models, and in copies of what is published meanwhile.
#[derive(Debug)]
struct Sent {
    models: f64,
    copies: f64,
}

impl Fleet {
    async fn sent_during(&self, story: impl Future) -> Sent {
        let count = || [total(|it| it.store_sent_bytes) as f64, total(|it| it.stored_bytes) as f64 / 2.0];
        let before = count();
        story.await;
        sleep(SETTLES).await;
        let [sent, published] = [0, 1].map(|at| count()[at] - before[at]);
        let sent = Sent { models: sent / self.plan.model_bytes() as f64, copies: sent / published };
        println!("{sent:.3?}");
        sent
    }

    /// The hosts take a first version and two sparse ones.
    async fn warm(&self, hosts: Range<usize>) {
        self.join(hosts.clone()).await;
        for share in [1.0, SPARSE, SPARSE] {
            self.sync(share, hosts.clone()).await;
        }
        sleep(SETTLES).await;
    }

    /// Each pair of hosts reads after every first to fourth version, at a moment of its own.
    async fn read_out_of_step(&self, share: f64, versions: usize, is_reversed: bool) {
        let mut pairs = Vec::from_iter(0..self.plan.hosts.len() / 2);
        is_reversed.then(|| pairs.reverse());
        for version in 1..=versions {
            self.publish(share).await;
            for pair in pairs.iter().filter(|pair| (version + *pair / 4) % (1 + *pair % 4) == 0) {
                self.read([2 * pair, 2 * pair + 1], Selector::Latest).await;
            }
            sleep(SETTLES).await;
        }
    }

    async fn restart_and_read(&self, hosts: Range<usize>) {
        self.join(hosts.clone()).await;
        self.read(hosts, Selector::Latest).await;
    }

    fn damage_keepers(&self, hosts: Range<usize>) {
        for host in hosts.cycle().take(40) {
            self.node_of(host).product.damage_kept(random(|random| random.u64(..)));
        }
    }

    fn node_of(&self, host: usize) -> Rc<node::Node> {
        world().node(self.machine(host)).expect("it is up")
    }
}

#[test]
fn each_version_crosses_once_for_all_layouts() {
    let mut plan = far_away(12, 4);
    plan.add_hosts(Some(0), 6, 3);
    run_fleet(plan, 0, async |fleet| {
        fleet.join(0..18).await;
        for share in [1.0, SPARSE, SPARSE, 1.0, SPARSE] {
            assert!(fleet.sent_during(fleet.sync(share, 0..18)).await.copies < 1.01);
        }
    });
}

/// Real nodes show this only without keepers, whose own fetches come at any moment there.
#[test]
fn beside_keepers_a_sync_costs_the_stores_one_copy_and_a_host_that_sleeps_nothing() {
    let mut plan = at_home(5, 1);
    let quarter = plan.hosts[0].columns.end / 4;
    for (host, (start, end)) in plan.hosts.iter_mut().zip([(0, 4), (0, 3), (1, 4), (0, 2), (1, 3)]) {
        host.columns = start * quarter..end * quarter;
    }
    run_fleet(plan, 0, async |fleet| {
        fleet.warm(0..5).await;
        for share in [SPARSE, SPARSE, 1.0, 1.0] {
            let count = || [total(|it| it.owned_bytes), total(|it| it.stored_bytes) / 2];
            let before = count();
            assert!(fleet.sent_during(fleet.sync(share, 0..5)).await.copies < 1.25);
            let [owned, published] = [0, 1].map(|at| count()[at] - before[at]);
            assert!(owned <= published, "owners took in {owned} bytes of {published}");
        }
        let received = || fleet.node_of(0).product.stats().received_bytes;
        let before = received();
        fleet.sent_during(fleet.sync(1.0, 1..5)).await;
        assert!(received() - before < fleet.plan.model_bytes() / 32);
    });
}

#[test]
fn a_far_keeper_that_reaches_only_the_leader_holds_up_one_sync_at_most() {
    run_fleet(far_away(4, 2), 0, async |fleet| {
        fleet.warm(0..4).await;
        cut_from_all_stores_but_the_leader(fleet.machine(0));
        fleet.sync(SPARSE, 1..4).await;
        sleep(SETTLES).await;
        for _ in 0..3 {
            let took = fleet.sync(SPARSE, 1..4).await.into_iter().max().unwrap();
            crate::absences::check_time(took, Duration::from_secs(2), "a neighbour's sync");
        }
    });
}

#[test]
fn a_sick_far_keeper_is_left_in_every_sync_and_taken_back_once_it_is_well() {
    for (hosts, width, is_cut) in [(2, 1, true), (4, 1, false), (12, 4, false)] {
        run_fleet(far_away(hosts, width), 0, async move |fleet| {
            fleet.warm(0..hosts).await;
            let keeper = fleet.machine(0);
            match is_cut {
                true => cut_from_all_stores_but_the_leader(keeper),
                false => world().geography.set_rate(keeper, Some(4000)),
            }
            for (share, limit_s) in [(0.2, 3), (0.2, 2), (1.0, 5)] {
                let took = fleet.sync(share, 1..hosts).await.into_iter().max().unwrap();
                println!("{hosts} hosts, cut {is_cut}, {share} changed: {took:?}");
                crate::absences::check_time(took, Duration::from_secs(limit_s), "a neighbour's sync");
            }
            fleet.heal();
            world().geography.set_rate(keeper, None);
            fleet.sent_during(fleet.read([0], Selector::Latest)).await;
            fleet.sent_during(fleet.sync(SPARSE, 0..hosts)).await;
            assert!(fleet.sent_during(fleet.sync(SPARSE, 0..hosts)).await.copies < 1.01);
        });
    }
}

/// It is also the site's courier, and a neighbour that keepers ask before they fetch a whole extent.
#[test]
fn a_far_host_that_was_sick_in_the_last_sync_is_waited_for_only_as_a_keeper() {
    run_fleet(far_away(4, 1), 5, async |fleet| {
        fleet.warm(0..4).await;
        world().geography.set_rate(fleet.machine(0), Some(4000));
        for _ in 0..2 {
            fleet.sync(0.2, 1..4).await;
        }
        for (share, limit_ms) in [(0.2, 1500), (1.0, 3000)] {
            let took = fleet.sync(share, 1..4).await.into_iter().max().unwrap();
            println!("{share} changed: {took:?}");
            crate::absences::check_time(took, Duration::from_millis(limit_ms), "a neighbour's sync");
        }
    });
}

#[test]
fn twins_that_sleep_cost_a_far_host_no_round_trips() {
    let mut plan = far_away(4, 1);
    (plan.sites[0].bytes_per_s, plan.sites[0].round_trip) = (None, Duration::from_millis(150));
    run_fleet(plan, 0, async |fleet| {
        fleet.warm(0..4).await;
        let [usual, alone] = [fleet.sync(1.0, 0..4).await[0], fleet.sync(1.0, 0..1).await[0]];
        println!("{usual:?} with its twins, and {alone:?} alone");
        assert!(alone < usual + 3 * OWNER_WAITS_FOR_READERS);
    });
}

#[test]
fn hosts_that_start_after_the_commit_take_one_copy() {
    run_fleet(far_away(16, 4), 0, async |fleet| {
        fleet.publish(1.0).await;
        fleet.publish(SPARSE).await;
        assert!(fleet.sent_during(fleet.restart_and_read(0..16)).await.models < 1.1);
    });
}

/// The first hosts want too little of each extent for it to cross uncut, so their keepers must wait for the others.
#[test]
fn hosts_that_start_after_the_commit_and_a_second_apart_take_one_copy() {
    run_fleet(far_away(8, 4), 0, async |fleet| {
        fleet.publish(1.0).await;
        fleet.publish(SPARSE).await;
        let story = join(fleet.restart_and_read(0..3), async {
            sleep(KEEPERS_KNOWN_WITHIN / 2).await;
            fleet.restart_and_read(3..8).await;
        });
        assert!(fleet.sent_during(story).await.models < 1.1);
    });
}

#[test]
fn no_keeper_is_left_because_the_link_is_slow() {
    let mut plan = far_away(12, 4);
    plan.sites[0].bytes_per_s = Some(70_000);
    run_fleet(plan, 0, async |fleet| {
        fleet.join(0..12).await;
        sleep(SETTLES).await;
        assert!(fleet.sent_during(fleet.sync(1.0, 0..12)).await.copies < 1.01);
    });
}

#[test]
fn laggards_cost_the_stores_one_copy() {
    for (plan, share, is_reversed) in [
        (at_home(16, 2), SPARSE, false),
        (far_away(16, 2), SPARSE, false),
        (far_away(16, 2), SPARSE, true),
        (far_away(16, 2), 1.0, false),
    ] {
        run_fleet(plan, 0, async move |fleet| {
            fleet.warm(0..16).await;
            assert!(fleet.sent_during(fleet.read_out_of_step(share, 6, is_reversed)).await.copies < 1.1);
        });
    }
}

#[test]
fn a_site_that_wants_a_quarter_takes_a_quarter() {
    let mut plan = far_away(6, 1);
    plan.hosts.iter_mut().for_each(|host| host.columns.end /= 4);
    run_fleet(plan, 0, async |fleet| {
        fleet.join(0..3).await;
        let one_after_the_other = async {
            fleet.sync(1.0, 0..3).await;
            fleet.sync(SPARSE, 0..2).await;
            fleet.kill(2).await;
            fleet.join(3..6).await;
            fleet.read(3..6, Selector::Number(1)).await;
        };
        // A third of the quarter has gone with its keeper.
        assert!(fleet.sent_during(one_after_the_other).await.models < 0.25 * 1.45);
    });
}

#[test]
fn joiners_of_any_layout_and_restarted_workers_take_nothing_from_stores() {
    for mut plan in [at_home(8, 8), far_away(8, 8)] {
        let new = plan.add_hosts(plan.hosts[0].site, 9, 3);
        run_fleet(plan, 0, async |fleet| {
            fleet.warm(0..8).await;
            assert_eq!(fleet.sent_during(fleet.restart_and_read(new)).await.models, 0.0);
            let all_restart = async {
                for worker in &fleet.workers {
                    worker.lock().await.take().expect("it has joined").process.kill();
                }
                sleep(5 * KEEPERS_LEVEL_EVERY).await;
                fleet.restart_and_read(0..17).await;
            };
            assert_eq!(fleet.sent_during(all_restart).await.models, 0.0);
        });
    }
}

#[test]
fn newcomers_take_over_their_shares_from_the_old_keepers() {
    for plan in [at_home(20, 4), far_away(20, 4)] {
        run_fleet(plan, 0, async |fleet| {
            fleet.warm(0..10).await;
            fleet.restart_and_read(10..20).await;
            assert_eq!(fleet.sent_during(sleep(5 * KEEPERS_LEVEL_EVERY)).await.models, 0.0);
            assert!((0..20).all(|host| fleet.node_of(host).product.stats().usage.keep_memory_bytes > 0));
            let copies = if fleet.plan.sites.is_empty() { 1 } else { 1 + SPARES as u64 };
            assert!(kept_bytes() < copies * fleet.plan.model_bytes() * 11 / 10, "{}", kept_bytes());
            assert_eq!(fleet.sent_during(fleet.restart_and_read(0..4)).await.models, 0.0);
        });
    }
}

#[test]
fn a_sync_asks_nothing_of_hosts_that_have_yet_to_load() {
    run_fleet(at_home(16, 4), 0, async |fleet| {
        fleet.warm(0..8).await;
        fleet.join(8..16).await;
        fleet.sync(SPARSE, 0..8).await;
        assert!((8..16).all(|host| fleet.node_of(host).product.stats().relay_sent_bytes == 0));
    });
}

#[test]
fn a_join_may_span_versions() {
    run_fleet(Plan { link_bytes_per_s: Some(150_000), ..at_home(9, 2) }, 0, async |fleet| {
        fleet.warm(0..8).await;
        let syncs = async {
            fleet.sync(SPARSE, 0..8).await;
            fleet.sync(SPARSE, 0..8).await;
        };
        assert!(fleet.sent_during(join(fleet.restart_and_read(8..9), syncs)).await.models < 0.1);
    });
}

#[test]
fn folding_bounds_the_memory_and_keeps_the_newest_version_whole() {
    run_fleet(at_home(5, 4), 0, async |fleet| {
        fleet.warm(0..4).await;
        for _ in 0..20 {
            fleet.sync(0.1, 0..4).await;
        }
        sleep(SETTLES).await;
        assert!(kept_bytes() <= fleet.plan.model_bytes() * 3 / 2, "{}", kept_bytes());
        assert_eq!(fleet.sent_during(fleet.restart_and_read(4..5)).await.models, 0.0);
    });
}

/// Otherwise the damage would lie there until a joiner needs the base.
#[test]
fn a_fold_that_meets_damage_has_the_base_fetched_again() {
    run_fleet(at_home(5, 4), 0, async |fleet| {
        fleet.warm(0..4).await;
        fleet.damage_keepers(0..4);
        for _ in 0..20 {
            fleet.sync(0.1, 0..4).await;
        }
        sleep(SETTLES).await;
        assert_eq!(fleet.sent_during(fleet.restart_and_read(4..5)).await.models, 0.0);
    });
}

#[test]
fn a_small_site_loses_a_keeper_without_another_crossing() {
    for is_killed in [true, false] {
        run_fleet(far_away(5, 1), 0, async move |fleet| {
            fleet.warm(0..4).await;
            match is_killed {
                true => fleet.kill(0).await,
                false => fleet.node_of(0).process.set_paused(true),
            }
            let story = join(fleet.restart_and_read(4..5), async {
                fleet.publish(SPARSE).await;
                fleet.read(1..4, Selector::Latest).await;
            });
            assert!(fleet.sent_during(story).await.copies < 1.1);
        });
    }
}

#[test]
fn damaged_bytes_are_never_served() {
    for plan in [at_home(6, 2), far_away(6, 2)] {
        run_fleet(plan, 0, async |fleet| {
            let damage = || fleet.damage_keepers(0..4);
            fleet.warm(0..4).await;
            fleet.sync(SPARSE, 0..2).await;
            assert!(fleet.node_of(0).product.damage_kept(0));
            damage();
            fleet.read(2..4, Selector::Latest).await;
            fleet.restart_and_read(4..6).await;
            fleet.sync(1.0, 0..4).await;
            damage();
            fleet.restart_and_read(0..6).await;
        });
    }
}

#[test]
fn damage_just_after_a_check_reaches_nobody() {
    for plan in [at_home(6, 1), far_away(6, 1), far_away(6, 2)] {
        run_fleet(plan, 0, async |fleet| {
            fleet.warm(0..4).await;
            fleet.join(4..6).await;
            sleep(SETTLES).await;
            fleet.read([4], Selector::Latest).await;
            fleet.damage_keepers(0..4);
            fleet.read([5], Selector::Latest).await;
        });
    }
}

#[test]
fn a_piece_that_is_pulled_whole_has_no_damage() {
    for plan in [at_home(5, 1), far_away(5, 1)] {
        run_fleet(plan, 0, async |fleet| {
            fleet.warm(0..4).await;
            fleet.publish(SPARSE).await;
            // The keepers rebuild the version for this joiner. Otherwise the rebuilding would find the damage.
            fleet.restart_and_read(4..5).await;
            let quarter = fleet.plan.model_bytes() as usize / 4;
            for (host, worker) in fleet.workers[..4].iter().enumerate() {
                fleet.damage_keepers(0..4);
                worker.lock().await.as_mut().expect("it has joined").array[host * quarter..][..quarter]
                    .fill(0);
                fleet.read([host], Selector::Latest).await;
            }
        });
    }
}

#[test]
fn keepers_stay_within_their_memory() {
    const LIMIT: u64 = 300_000;
    for plan in [at_home(4, 4), far_away(4, 4)] {
        run_fleet(Plan { keep_memory: Some(LIMIT), ..plan }, 0, async |fleet| {
            fleet.warm(0..4).await;
            assert!((2 * LIMIT..=4 * LIMIT).contains(&kept_bytes()), "{}", kept_bytes());
            assert!(fleet.sent_during(fleet.restart_and_read(0..4)).await.models < 0.8);
            for _ in 0..12 {
                assert!(fleet.sent_during(fleet.sync(SPARSE, 0..4)).await.copies < 1.3);
                assert!(kept_bytes() <= 4 * LIMIT);
            }
        });
    }
}

#[test]
fn what_is_kept_goes_with_its_version_and_its_model() {
    run_fleet(at_home(4, 4), 0, async |fleet| {
        fleet.warm(0..4).await;
        let before = kept_bytes();
        fleet.sync(SPARSE, 0..4).await;
        for (version, left) in [(Some(fleet.newest()), before), (None, 0)] {
            fleet.admin.fence(Fleet::MODEL, TIMEOUT).await.unwrap();
            fleet.admin.remove(Fleet::MODEL, version, TIMEOUT).await.unwrap();
            sleep(SETTLES).await;
            assert_eq!(kept_bytes(), left);
        }
    });
}

#[test]
fn what_nobody_reads_goes_after_a_while() {
    run_fleet(far_away(1, 1), 0, async |fleet| {
        fleet.warm(0..1).await;
        fleet.workers[0].lock().await.take().expect("it has joined").process.kill();
        sleep(KEEPER_LINGERS + SETTLES).await;
        assert_eq!(kept_bytes(), 0);
    });
}

#[test]
fn an_assumed_checkpoint_is_checked_and_updated_by_keepers() {
    for plan in [at_home(5, 4), far_away(5, 4)] {
        run_fleet(plan, 0, async |fleet| {
            fleet.warm(0..4).await;
            let story = async {
                fleet.join([4]).await;
                assert!(fleet.assume(4, 2, 2).await);
                fleet.read([4], Selector::Latest).await;
            };
            assert_eq!(fleet.sent_during(story).await.models, 0.0);
        });
    }
}

#[test]
fn a_version_that_the_stores_have_lost_is_rescued_if_it_is_kept() {
    for keep_memory in [None, Some(0)] {
        run_fleet(Plan { stores: 6, keep_memory, ..at_home(5, 4) }, 0, async move |fleet| {
            fleet.warm(0..4).await;
            (3..6).for_each(|store| crate::faults::crash(store, false));
            sleep(SETTLES).await;
            let rescued = fleet.admin.rescue(Fleet::MODEL, Selector::Latest, TIMEOUT).await;
            if keep_memory.is_some() {
                assert_eq!(rescued.unwrap_err().kind, reshard_base::ErrorKind::NotFound);
                return assert_eq!(fleet.admin.latest(Fleet::MODEL, TIMEOUT).await, Ok(Some(3)));
            }
            fleet.weights.borrow_mut().step(0.0);
            assert_eq!(rescued, Ok(fleet.newest()));
            fleet.restart_and_read(3..5).await;
            fleet.read(0..3, Selector::Latest).await;
        });
    }
}

#[test]
fn a_base_that_leads_nowhere_delays_no_joiner() {
    run_fleet(at_home(16, 16), 0, async |fleet| {
        fleet.warm(0..16).await;
        fleet.publish(1.0).await;
        fleet.publish(SPARSE).await;
        fleet.join(0..16).await;
        let times = fleet.read(0..16, Selector::Latest).await;
        assert!(times.iter().all(|time| *time < Duration::from_secs(1)), "{times:?}");
    });
}
