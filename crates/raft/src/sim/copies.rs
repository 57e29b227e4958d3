//! Copies of voters' folders that run on other hosts, beside the voters themselves.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use fastrand::Rng;
use futures::FutureExt;
use reshard_base::{ErrorKind, NodeId};
use tokio::time::sleep;

use super::{
    forks::{assert_none_leads, each_seed},
    ms,
    operator::Site,
    random::{client, each_random_seed},
    simulate,
};

const STEPS: usize = 60;
const DEFAULT_SEEDS: u64 = 16;

/// Puts a copy of the folder of `host` on `spare`, which then votes when it starts.
fn copy_to(site: &Site, host: usize, spare: usize) {
    site.restore(spare, &site.copy(host));
    site.hosts[spare].lock().votes = true;
}

fn is_refused(site: &Site, host: usize) -> bool {
    let failure = site.voter(host).and_then(|voter| voter.failed().now_or_never());
    failure.inspect(|error| assert_eq!(error.kind, ErrorKind::Conflict, "{error}")).is_some()
}

/// Starts a cluster of copies on hosts 3 to 5, which nothing judges.
fn start_trial(site: &Site) {
    for spare in 3..6 {
        copy_to(site, spare - 3, spare);
        site.hosts[spare].lock().seeds = Some(vec![3, 4, 5]);
        site.history.disown(format!("host{spare}"));
        site.start(spare);
    }
}

/// Checks that the real voters keep their leader and their seats for a while.
async fn assert_undisturbed(site: &Site) {
    let leader = site.leader_among(&[0, 1, 2]).await;
    for _ in 0..30 {
        assert!(site.write(leader).await);
        let mut seats =
            Vec::from_iter(site.voter(leader).unwrap().voters().into_iter().map(|voter| voter.address));
        seats.sort();
        assert_eq!(seats, ["host0", "host1", "host2"]);
        sleep(ms(500)).await;
    }
    assert!((0..3).all(|host| site.history.inspect(&site.voter(host).unwrap()) == site.history.shown()));
}

#[test]
fn copies_of_running_voters_stop_and_disturb_nothing() {
    each_seed(3, async |site| {
        start_trial(site);
        assert_undisturbed(site).await;
        assert!((3..6).all(|spare| is_refused(site, spare)));
    });
}

#[test]
fn copies_that_have_run_apart_disturb_nothing_when_they_come_within_reach() {
    each_seed(3, async |site| {
        // The copies would wait for a store that is out of their reach.
        for host in 0..6 {
            site.register_store(host).await;
        }
        site.isolate(&[3, 4, 5]);
        start_trial(site);
        site.register_store(6).await;
        let leader = site.leader_among(&[3, 4, 5]).await;
        for _ in 0..100 {
            site.write(leader).await;
        }
        site.heal();
        assert_undisturbed(site).await;
    });
}

#[test]
fn a_backup_takes_its_seat_from_a_silent_address_and_keeps_it_when_that_returns() {
    each_seed(3, async |site| {
        let old = site.leader().await;
        site.crash(old);
        copy_to(site, old, 3);
        site.start(3);
        site.converge().await;
        site.start(old);
        site.until("the old host is refused", || is_refused(site, old)).await;
        site.crash(3);
        site.crash(old);
        site.start(old);
        site.converge().await;
    });
}

#[test]
fn a_voter_that_was_only_cut_off_counts_no_more_once_its_copy_has_the_seat() {
    each_seed(3, async |site| {
        site.isolate(&[0]);
        copy_to(site, 0, 3);
        site.start(3);
        site.until("the copy has caught up", || site.is_trusted(3)).await;
        site.heal();
        site.isolate(&[0, 1]);
        assert!(site.write(site.leader_among(&[2, 3]).await).await);
        sleep(ms(15_000)).await;
        assert_none_leads(site, &[0, 1]).await;
        site.heal();
        site.until("the old host is refused", || is_refused(site, 0)).await;
    });
}

#[test]
fn any_number_of_voters_move_to_new_addresses_at_once() {
    for (size, moved) in [(1, 1), (2, 1), (3, 1), (3, 2), (4, 2), (5, 3), (5, 5)] {
        each_seed(size, async |site| {
            for host in 0..moved {
                site.crash(host);
                site.hosts[host].lock().address = format!("elsewhere{host}");
            }
            site.start_all();
            site.converge().await;
        });
    }
}

#[test]
fn a_voter_that_has_missed_a_move_costs_no_vote_later() {
    each_seed(5, async |site| {
        let leader = site.leader().await;
        let [mover, absent, other] = [1, 2, 3].map(|place| (leader + place) % 5);
        site.crash(mover);
        site.start(mover);
        site.converge().await;
        site.crash(mover);
        site.isolate(&[absent]);
        site.hosts[mover].lock().address = "elsewhere".into();
        site.start(mover);
        site.until("the move", || site.is_trusted(mover)).await;
        sleep(ms(5000)).await;
        site.heal();
        sleep(ms(10_000)).await;
        [leader, other].into_iter().for_each(|host| site.crash(host));
        site.converge().await;
    });
}

#[test]
fn a_voter_that_has_moved_joins_a_leader_that_has_moved_and_missed_its_claim() {
    each_seed(5, async |site| {
        let move_to = |host: usize| {
            site.crash(host);
            site.hosts[host].lock().address = format!("elsewhere{host}");
            site.hosts[host].lock().seeds = Some(vec![0]);
            site.start(host);
        };
        site.crash(4);
        for host in 1..4 {
            move_to(host);
            site.converge().await;
        }
        while site.leader().await == 0 {
            site.isolate(&[0]);
            site.leader_among(&[1, 2, 3]).await;
            site.heal();
            sleep(ms(5000)).await;
        }
        site.cut_link(4, site.leader().await);
        move_to(4);
        sleep(ms(20_000)).await;
        site.heal();
        site.converge().await;
    });
}

#[test]
fn founders_with_one_id_found_nothing() {
    simulate(async {
        let site = Site::new(0, 3, 3);
        [1, 2].into_iter().for_each(|spare| copy_to(&site, 0, spare));
        site.start_all();
        assert_none_leads(&site, &[0, 1, 2]).await;
        assert!((0..3).any(|host| is_refused(&site, host)));
    });
}

#[test]
fn a_force_on_a_copy_is_void_while_the_voters_have_a_majority() {
    for place in [0, 3] {
        each_seed(3, async |site| {
            site.register_stores().await;
            let own = site.copy(0);
            copy_to(site, 0, place);
            site.history.disown(format!("host{place}"));
            site.force_unjudged(place);
            site.start(place);
            assert_none_leads(site, &[place]).await;
            assert!(site.write(site.leader_among(&[0, 1, 2]).await).await);

            // It doesn't take over when they all restart, either.
            site.all().for_each(|host| site.crash(host));
            if place == 0 {
                site.start(place);
                [5, 6].into_iter().for_each(|store| site.start(store));
                assert_none_leads(site, &[place]).await;
            }
            site.restore(0, &own);
            site.hosts[3].lock().votes = false;
            site.start_all();
            site.until("a leader", || (0..3).any(|host| site.leads(host))).await;
        });
    }
}

#[test]
fn a_forced_copy_that_has_led_apart_stops_nobody_when_it_comes_within_reach() {
    each_seed(3, async |site| {
        site.isolate(&[3]);
        copy_to(site, 0, 3);
        site.history.disown("host3".into());
        site.force_unjudged(3);
        site.start(3);
        site.leader_among(&[3]).await;
        site.heal();
        assert_undisturbed(site).await;
    });
}

#[test]
fn a_forced_copy_that_has_other_voters_by_now_stops_nobody_for_good() {
    each_seed(3, async |site| {
        for host in 0..3 {
            site.register_store(host).await;
        }
        site.isolate(&[3, 4, 5]);
        copy_to(site, 0, 3);
        site.force_unjudged(3);
        for spare in 3..6 {
            site.history.disown(format!("drill{spare}"));
            site.crash(spare);
            let mut host = site.hosts[spare].lock();
            (host.address, host.seeds) = (format!("drill{spare}"), Some(vec![3]));
            host.seen.lock().voters.clear();
        }
        site.start(3);
        [4, 5].into_iter().for_each(|spare| site.enroll(spare));
        site.until("the drill has three voters", || (3..6).all(|host| site.follows_others(host))).await;
        sleep(ms(2000)).await;
        _ = site.voter(3).unwrap().remove_voter(NodeId(site.id(3))).await;
        sleep(ms(2000)).await;
        site.crash(3);
        site.heal();
        assert_undisturbed(site).await;

        // With a voter down it can't be told from a real force.
        site.crash(0);
        sleep(ms(20_000)).await;
        assert_none_leads(site, &[1, 2]).await;
        site.start(0);
        sleep(ms(20_000)).await;
        assert_undisturbed(site).await;
    });
}

#[test]
fn voters_that_were_given_up_answer_nothing_once_a_survivor_that_has_moved_reaches_them() {
    each_seed(3, async |site| {
        for host in 0..3 {
            site.register_store(host).await;
        }
        site.isolate(&[1, 2]);
        site.crash(0);
        site.hosts[0].lock().address = "elsewhere".into();
        site.history.disown("elsewhere".into());
        site.force_unjudged(0);
        site.start(0);
        site.leader_among(&[0]).await;
        site.leader_among(&[1, 2]).await;
        site.heal();
        sleep(ms(10_000)).await;
        for _ in 0..10 {
            assert_none_leads(site, &[1, 2]).await;
        }
    });
}

/// Voter 0 also runs on the last host, from backups of any age, while links break and voters restart.
async fn run(seed: u64) -> u64 {
    let mut random = Rng::with_seed(!seed);
    let size = [3, 3, 4, 5][random.usize(..4)];
    let mut site = Site::new(seed, size + 1, size);
    site.found().await;
    copy_to(&site, 0, size);
    for host in site.all() {
        site.tasks.spawn(client(site.cluster.clone(), host, random.fork()));
    }
    for _ in 0..STEPS {
        let (host, side) = (random.usize(site.all()), Vec::from_iter(site.all().filter(|_| random.bool())));
        let [one, duplicate] = if random.bool() { [0, size] } else { [size, 0] };
        match random.u8(..12) {
            0 => site.crash(host),
            1 | 2 => {
                copy_to(&site, one, duplicate);
                site.start(duplicate);
            }
            3 | 4 => {
                site.heal();
                site.isolate(&[one]);
                site.crash(duplicate);
                site.start(duplicate);
            }
            5..=7 => {
                site.heal();
                site.isolate(&Vec::from_iter(
                    side.into_iter().filter(|&host| host != duplicate).chain([one]),
                ));
            }
            8 => site.cut_link(one, host),
            9 => site.cut(&[host], &side),
            _ => {
                site.heal();
                site.start_all();
            }
        }
        let longest = [20, 300, 3000, 8000][random.usize(..4)];
        sleep(ms(random.u64(1..longest))).await;
        for host in site.all() {
            site.voter(host).inspect(|voter| _ = site.history.inspect(voter));
            if is_refused(&site, host) {
                site.crash(host);
            }
        }
    }
    site.heal();
    site.retire(size);
    sleep(ms(10_000)).await;
    if is_refused(&site, 0) {
        site.crash(0);
    }
    site.start_all();
    site.converge().await;
    site.history.answered().0
}

#[test]
fn a_voter_that_runs_twice_under_random_faults_loses_nothing() {
    let writes = AtomicU64::new(0);
    each_random_seed(
        DEFAULT_SEEDS,
        |seed| _ = writes.fetch_add(simulate(run(seed)), Relaxed),
        || format!("{writes:?} writes"),
    );
}
