use std::collections::BTreeMap;

use super::*;
use crate::schedule::{Action, Circumstances, Ending, Hindsight, Routes};

const MIB: u64 = 1 << 20;
const ROUND_TRIP_MS: u64 = 150;

#[derive(Debug, Default)]
struct Outcome {
    ms: u64,
    cancels: usize,
    most_requests: usize,
    /// How many parcels each source has delivered.
    parcels: BTreeMap<String, usize>,
    hindsight: Hindsight,
}

/// Pulls equal parcels, where each request takes `took(source, requests that are out)` ms. Stores are named "far" or
/// "near" and a number, and any other source is an owner unless it is called a keeper.
fn pull(
    parcels: (u32, u64),
    route: impl Fn(u32) -> Vec<&'static str>,
    took: impl Fn(&str, u64) -> u64,
) -> Outcome {
    pull_with(Hindsight::default(), parcels, route, took)
}

fn pull_with(
    hindsight: Hindsight,
    (count, weight): (u32, u64),
    route: impl Fn(u32) -> Vec<&'static str>,
    took: impl Fn(&str, u64) -> u64,
) -> Outcome {
    let mut scheduler = Scheduler::new(1.0, 0);
    scheduler.hindsight = hindsight;
    scheduler.far_window.round_trip = Duration::from_millis(ROUND_TRIP_MS);
    ["far0", "far1"].into_iter().for_each(|store| scheduler.set_far(store));
    let tier = |name: &str| {
        if name.starts_with("far") || name.starts_with("near") {
            Tier::Store
        } else if name.ends_with("keeper") {
            Tier::Keeper
        } else {
            Tier::Owner
        }
    };
    for parcel in 0..count {
        scheduler.route(Time::ZERO, parcel, weight, route(parcel).into_iter().map(|name| (tier(name), name)));
    }
    scheduler.set_eager(true);
    let windows = Routes::direct(false).windows(1, 1, 0.0);
    let circumstances = Circumstances { windows, has_room: true, is_all_located: true, takes_patches: false };
    let (mut out, mut outcome) = (BTreeMap::<_, (u64, Vec<u32>, String)>::new(), Outcome::default());
    loop {
        let now = Duration::from_millis(outcome.ms);
        for (request, (_, parcels, source)) in out.extract_if(.., |_, (end, ..)| *end <= outcome.ms).take(1) {
            parcels.iter().for_each(|parcel| scheduler.arrived(now, request, *parcel, weight));
            scheduler.ended(now, request, Ending::Answered);
            *outcome.parcels.entry(source).or_default() += parcels.len();
        }
        if scheduler.missing().next().is_none() {
            return Outcome { hindsight: scheduler.next_hindsight().unwrap_or_default(), ..outcome };
        }
        for action in scheduler.poll(now, circumstances) {
            match action {
                Action::Ask { request, address, parcels, .. } => {
                    out.insert(
                        request,
                        (outcome.ms + took(&address, out.len() as u64 + 1), parcels, address),
                    );
                }
                Action::Cancel(request) => {
                    out.remove(&request);
                    scheduler.ended(now, request, Ending::Cancelled);
                    outcome.cancels += 1;
                }
                Action::Stuck { .. } => panic!("stuck"),
            }
        }
        outcome.most_requests = outcome.most_requests.max(out.len());
        outcome.ms += if out.values().any(|(end, ..)| *end <= outcome.ms) { 0 } else { 10 };
    }
}

fn far_stores(parcel: u32) -> Vec<&'static str> {
    if parcel.is_multiple_of(2) { vec!["far0", "far1"] } else { vec!["far1", "far0"] }
}

#[test]
fn many_small_parcels_cross_in_one_round_trip_on_few_connections() {
    let outcome = pull((100, 30 << 10), far_stores, |_, _| ROUND_TRIP_MS);
    assert!(outcome.ms == ROUND_TRIP_MS && outcome.most_requests <= 2, "{outcome:?}");
}

#[test]
fn the_window_opens_on_a_long_link_and_not_on_a_full_one() {
    let long = pull((640, 2 * MIB), far_stores, |_, _| 2 * ROUND_TRIP_MS);
    assert!(long.most_requests == 2 * STORE_REQUESTS && long.ms <= 26 * ROUND_TRIP_MS, "{long:?}");
    // The host's share of the link is 1 MiB/s.
    let full = pull((40, 2 * MIB), far_stores, |_, out| 2000 * out);
    assert_eq!((full.most_requests, full.cancels), (2, 0));
}

#[test]
fn nothing_crosses_to_gain_time_on_a_source_at_this_site() {
    let route = |parcel| vec![if parcel < 20 { "slow" } else { "quick" }, "far0", "far1"];
    let owners = pull((60, MIB), route, |source, _| if source == "slow" { 100_000 } else { 20 });
    assert_eq!(Vec::from_iter(owners.parcels), [("quick".into(), 40), ("slow".into(), 20)]);
    let stores =
        pull((20, MIB), |_| vec!["far0", "near0"], |source, _| if source == "near0" { 900 } else { 20 });
    assert_eq!(Vec::from_iter(stores.parcels), [("near0".into(), 20)]);
}

#[test]
fn a_far_store_is_left_for_trickling_but_not_for_an_unfair_share() {
    let with =
        |slow_ms| pull((2, 32 * MIB), far_stores, |source, _| if source == "far0" { slow_ms } else { 3000 });
    assert_eq!(with(20_000).cancels, 0);
    let trickling = with(900_000);
    assert!(trickling.cancels == 1 && trickling.ms < 30_000, "{trickling:?}");
}

fn five_keepers(parcel: u32) -> Vec<&'static str> {
    let keepers = ["a keeper", "b keeper", "c keeper", "d keeper", "e keeper"];
    vec![keepers[parcel as usize % 5], "second keeper", "far0"]
}

/// A transfer after the `last`, in which some keepers take 100 s.
fn pull_after(last: &Outcome, slow: &[&str]) -> Outcome {
    let took = |source: &str, _| if slow.contains(&source) { 100_000 } else { 20 };
    pull_with(last.hindsight.clone(), (10, MIB), five_keepers, took)
}

#[test]
fn a_quiet_store_is_left_once_and_asked_again_if_its_rival_lacks_the_parcel() {
    let mut scheduler = Scheduler::new(1.0, 0);
    far_stores(0).into_iter().for_each(|store| scheduler.set_far(store));
    scheduler.route(Time::ZERO, 0, MIB, far_stores(0).into_iter().map(|store| (Tier::Store, store)));
    scheduler.set_eager(true);
    let windows = Routes::direct(false).windows(1, 1, 0.0);
    let circumstances = Circumstances { windows, has_room: true, is_all_located: true, takes_patches: false };
    let turns = [
        (0, "far0", Some("far1"), Ending::Quiet),
        (10, "far1", None, Ending::Answered),
        (20, "far0", None, Ending::Answered),
    ];
    for (seconds, store, rival, ending) in turns {
        let now = Duration::from_secs(seconds);
        let actions = scheduler.poll(now, circumstances);
        let [Action::Ask { request, address, .. }] = &actions[..] else { panic!("{actions:?}") };
        assert_eq!((address.as_str(), scheduler.rival(now, *request)), (store, rival));
        scheduler.ended(now, *request, ending);
    }
}

#[test]
fn a_keeper_that_waits_for_the_link_is_not_left_for_its_second() {
    let outcome = pull_after(&Outcome::default(), &["a keeper", "b keeper"]);
    assert!(outcome.cancels == 0 && !outcome.parcels.contains_key("second keeper"), "{outcome:?}");
}

#[test]
fn the_last_keeper_is_left_and_sooner_the_next_time_until_it_keeps_up() {
    let first = pull_after(&Outcome::default(), &["a keeper"]);
    let next = pull_after(&first, &["a keeper"]);
    assert!((900..1100).contains(&first.ms) && next.ms < 450, "{first:?} {next:?}");
    let well = pull_after(&next, &[]);
    assert_eq!((well.parcels["a keeper"], well.hindsight), (2, Hindsight::default()));
}

#[test]
fn one_whole_version_proves_no_keeper_slow_to_the_leader() {
    let first = pull_after(&Outcome::default(), &["a keeper"]);
    assert!(first.hindsight.sick == ["a keeper"] && first.hindsight.slow.is_empty(), "{first:?}");
    assert_eq!(pull_after(&first, &["a keeper"]).hindsight.slow, ["a keeper"]);
}

#[test]
fn two_slow_keepers_of_eight_are_left_together() {
    let keepers =
        ["a keeper", "b keeper", "c keeper", "d keeper", "e keeper", "f keeper", "g keeper", "h keeper"];
    let route = |parcel| vec![keepers[parcel as usize % 8], "second keeper", "far0"];
    let outcome = pull((16, MIB), route, |source, _| if source < "c" { 100_000 } else { 20 });
    assert!(outcome.ms < 1100 && outcome.hindsight.sick == keepers[..2], "{outcome:?}");
}

#[test]
fn the_last_keeper_is_not_left_again_if_its_second_was_no_quicker() {
    let hot = ["a keeper", "second keeper"];
    let first = pull_after(&Outcome::default(), &hot);
    let next = pull_after(&first, &hot);
    assert_eq!([first.cancels, next.cancels, pull_after(&next, &hot).cancels], [2, 0, 0]);
    let cooled = (0..8).fold(next, |last, _| pull_after(&last, &[]));
    assert!(pull_after(&cooled, &["a keeper"]).ms < 1400);
}

#[test]
fn the_last_keeper_is_left_also_after_a_new_table_has_taken_its_extent() {
    let (mut scheduler, ms) = (Scheduler::new(1.0, 0), Duration::from_millis);
    let route = |keepers: [&'static str; 2]| {
        keepers.map(|it| (Tier::Keeper, it)).into_iter().chain([(Tier::Store, "far0")])
    };
    scheduler.set_far("far0");
    scheduler.set_eager(true);
    let windows = Routes::direct(false).windows(1, 1, 0.0);
    let circumstances = Circumstances { windows, has_room: true, is_all_located: true, takes_patches: true };
    let ask = |request, address: &str| {
        let (tier, address) = (Tier::Keeper, address.into());
        Action::Ask { request, tier, address, parcels: vec![0], round: 0, is_optional: false }
    };
    scheduler.route(ms(0), 0, MIB, route(["sick", "second"]));
    assert_eq!(scheduler.poll(ms(0), circumstances), [ask(0, "sick")]);
    scheduler.route(ms(100), 0, MIB, route(["new", "second"]));
    assert_eq!(scheduler.poll(ms(100), circumstances), []);
    assert_eq!(scheduler.poll(ms(700), circumstances), [Action::Cancel(0)]);
    scheduler.ended(ms(700), 0, Ending::Cancelled);
    assert_eq!(scheduler.poll(ms(700), circumstances), [ask(1, "new")]);
}

#[test]
fn idle_stores_are_borrowed_beside_owners_but_not_beside_keepers() {
    let from_stores = |hosts: [&'static str; 2]| {
        let route = |parcel| vec![hosts[parcel as usize % 2], "near0"];
        pull((96, MIB), route, |source, _| if source == "near0" { 20 } else { 200 })
            .parcels
            .contains_key("near0")
    };
    assert_eq!([["a", "b"], ["a keeper", "b keeper"]].map(from_stores), [true, false]);
}

#[test]
fn the_hosts_of_a_small_site_begin_with_larger_windows() {
    let mut window = FarWindow::default();
    let mib = [2, 8, 100, 1, 0].map(|hosts| {
        window.share_among(hosts);
        window.bytes as u64 / MIB
    });
    assert_eq!(mib, [32, 8, 4, 64, 4]);
}
