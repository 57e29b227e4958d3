use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use reshard_base::{Hash, NodeId};

use super::*;
use reshard_wire::{
    Located, Manifest, ManifestStore, Time,
    message::{Interest, Member, Roster, Tier},
};

/// Each parcel fills a request.
const WEIGHT: u32 = 1 << 20;

fn ms(ms: u64) -> Time {
    Duration::from_millis(ms)
}

fn located(index: u32) -> Located {
    let sources = ["s0", "s1"]
        .map(|address| reshard_wire::Location { address: address.into(), ..Default::default() })
        .into();
    Located { index, digest: Default::default(), sources, is_delta: false }
}

/// The routes of host `h0` among twins.
fn routes(parcels: usize, hosts: usize, slow: &[usize]) -> Routes {
    let member =
        |host| Member { address: format!("h{host}"), interest: 0, set: 0, is_slow: slow.contains(&host) };
    let roster = Roster {
        interests: vec![Interest::default()],
        members: (0..hosts).map(member).collect(),
        ..Roster::default()
    };
    Routes::new(Arc::new(roster), 0, Arc::default(), Hash::default(), &vec![WEIGHT; parcels], false)
}

/// A scheduler, with what it is polled with.
struct Host {
    scheduler: Scheduler,
    windows: Windows,
    has_room: bool,
    takes_patches: bool,
    /// Whether the stores decline optional requests.
    are_stores_busy: bool,
}

impl Host {
    /// Host `h0` among twins, wanting equal parcels of one extent.
    fn new(parcels: usize, hosts: usize) -> Self {
        let (mut scheduler, routes) = (Scheduler::new(1.0, 0), routes(parcels, hosts, &[]));
        scheduler.set_ring(routes.ring());
        for parcel in 0..parcels as u32 {
            scheduler.route(ms(0), parcel, WEIGHT.into(), routes.of(parcel, &located(0)));
        }
        scheduler.set_eager(true);
        Self {
            scheduler,
            windows: routes.windows(parcels, parcels, 0.0),
            has_room: true,
            takes_patches: false,
            are_stores_busy: true,
        }
    }

    fn poll(&mut self, now: u64) -> Vec<Action> {
        self.scheduler.poll(
            ms(now),
            Circumstances {
                windows: self.windows,
                has_room: self.has_room,
                is_all_located: true,
                takes_patches: self.takes_patches,
            },
        )
    }

    fn deliver(&mut self, now: u64, request: RequestId, parcel: u32) {
        self.scheduler.arrived(ms(now), request, parcel, WEIGHT.into());
        self.scheduler.ended(ms(now), request, Ending::Answered);
    }

    /// Runs to the end, with each request taking `took(source, start)` ms.
    fn run(mut self, took: impl Fn(&str, u64) -> u64) -> Outcome {
        let (mut ends, mut outcome) = (BTreeMap::<_, (u64, u32, String)>::new(), Outcome::default());
        for now in 0..200_000 {
            for (request, (_, parcel, source)) in ends.extract_if(.., |_, (end, ..)| *end <= now) {
                self.deliver(now, request, parcel);
                *outcome.parcels.entry(source).or_default() += 1;
            }
            if self.scheduler.missing().next().is_none() {
                return Outcome { ms: now, ..outcome };
            }
            for action in self.poll(now) {
                match action {
                    Action::Ask { request, is_optional: true, .. } if self.are_stores_busy => {
                        self.scheduler.ended(ms(now), request, Ending::Declined);
                    }
                    Action::Ask { request, address, parcels, .. } => {
                        assert!(
                            parcels.len() == 1 && ends.values().all(|(_, other, _)| *other != parcels[0])
                        );
                        ends.insert(request, (now + took(&address, now), parcels[0], address));
                    }
                    Action::Cancel(request) => {
                        ends.remove(&request);
                        self.scheduler.ended(ms(now), request, Ending::Cancelled);
                        outcome.cancels += 1;
                    }
                    Action::Stuck { .. } => panic!("stuck"),
                }
            }
        }
        panic!("never finished");
    }
}

#[derive(Debug, Default)]
struct Outcome {
    ms: u64,
    cancels: usize,
    /// How many parcels each source has delivered.
    parcels: BTreeMap<String, usize>,
}

fn ask(request: RequestId, parcel: u32, address: &str, round: u32) -> Action {
    let tier = if address.starts_with('s') { Tier::Store } else { Tier::Relay };
    Action::Ask { request, tier, address: address.into(), parcels: vec![parcel], round, is_optional: false }
}

#[test]
fn members_send_equal_bytes_however_few_and_uneven_the_parcels() {
    for (parcels, members) in [(1000, 32), (513, 512), (70, 64), (20, 200)] {
        let lens: Vec<u32> = (0..parcels).map(|k| if k % 7 == 0 { 4000 } else { 500 + k }).collect();
        let total: u64 = lens.iter().copied().map(u64::from).sum();
        let (mut sent, mut from_stores) = (vec![0; members], 0);
        for asker in 0..members {
            for (len, [owner, second]) in lens.iter().zip(deal(&lens, members, asker)) {
                assert_ne!(owner, second);
                from_stores += usize::from(owner as usize == asker);
                sent[owner as usize] += u64::from(*len) * u64::from(owner as usize != asker);
            }
        }
        let busiest = *sent.iter().max().unwrap();
        assert!(busiest <= total + 4000, "{busiest} of {total} for {parcels} parcels and {members} members");
        assert!(from_stores < parcels as usize + members);
    }
}

#[test]
fn a_relays_second_sources_differ() {
    let sources = deal(&[100; 512], 32, 5);
    let seconds: BTreeSet<_> =
        sources.iter().filter(|[owner, _]| *owner == 0).map(|[_, second]| second).collect();
    assert_eq!(seconds.len(), 16);
}

#[test]
fn a_host_pulls_its_share_from_a_store_and_the_rest_from_its_twins() {
    assert_eq!(Host::new(3, 3).poll(0), [ask(0, 0, "s0", 0), ask(1, 2, "h1", 0), ask(2, 1, "h2", 0)]);
}

#[test]
fn nobody_is_routed_to_a_slow_host() {
    let routes = routes(64, 4, &[2]);
    let extent = located(0);
    let sources: BTreeSet<_> =
        (0..64).flat_map(|parcel| routes.of(parcel, &extent)).map(|(_, it)| it).collect();
    assert_eq!(sources, ["h1", "h3", "s0", "s1"].into());
}

#[test]
fn a_failing_route_ends_at_the_stores_then_rests() {
    let mut host = Host::new(3, 3);
    host.poll(0);
    host.deliver(0, 0, 0);
    host.deliver(0, 2, 1);
    for (request, ending, next) in
        [(1, Ending::Failed, ask(3, 2, "s0", 0)), (3, Ending::Answered, ask(4, 2, "s1", 0))]
    {
        host.scheduler.ended(ms(1), request, ending);
        assert_eq!(host.poll(1), [next]);
    }
    host.scheduler.ended(ms(1), 4, Ending::Answered);
    assert_eq!(host.poll(1), [Action::Stuck { parcel: 2, lacking: true }]);
    assert_eq!(host.poll(101), [ask(5, 2, "s0", 1)]);
}

/// A host on its own, wanting parcels of which four fit in one request.
fn with_small_parcels(parcels: u32) -> Host {
    let mut host = Host::new(parcels as usize, 1);
    host.scheduler = Scheduler::new(1.0 / 16.0, 0);
    host.windows.spreads_over_holders = false;
    let routes = routes(parcels as usize, 1, &[]);
    for parcel in 0..parcels {
        host.scheduler.route(ms(0), parcel, WEIGHT.into(), routes.of(parcel, &located(0)));
    }
    host.scheduler.set_eager(true);
    host
}

fn asked(actions: Vec<Action>) -> Vec<(String, Vec<u32>)> {
    let describe = |action| match action {
        Action::Ask { address, parcels, .. } => (address, parcels),
        other => panic!("{other:?}"),
    };
    actions.into_iter().map(describe).collect()
}

#[test]
fn small_parcels_share_a_request_and_what_its_answer_leaves_out_is_asked_for_again() {
    let mut host = with_small_parcels(6);
    assert_eq!(asked(host.poll(0)), [("s0".into(), vec![0, 1, 2, 3]), ("s0".into(), vec![4, 5])]);
    [0, 2].into_iter().for_each(|parcel| host.scheduler.arrived(ms(1), 0, parcel, WEIGHT as u64 / 16));
    host.scheduler.ended(ms(1), 0, Ending::Answered);
    assert_eq!(asked(host.poll(1)), [("s1".into(), vec![1, 3])]);
}

#[test]
fn a_silent_source_loses_its_parcel_and_the_last_one_keeps_it() {
    let mut host = Host::new(2, 2);
    assert_eq!(host.poll(0), [ask(0, 0, "s0", 0), ask(1, 1, "h1", 0)]);
    host.deliver(10, 0, 0);
    assert_eq!(host.poll(2000), [Action::Cancel(1)]);
    host.scheduler.ended(ms(2000), 1, Ending::Cancelled);
    assert_eq!(host.poll(2000), [ask(2, 1, "s0", 0)]);
    host.scheduler.ended(ms(2001), 2, Ending::Failed);
    assert_eq!(host.poll(2001), [ask(3, 1, "s1", 0)]);
    assert_eq!(host.poll(6000), []);
}

#[test]
fn an_extent_is_lacking_only_if_both_holders_say_so() {
    let mut host = Host::new(1, 1);
    for (request, ending) in [(0, Ending::Answered), (1, Ending::Failed)] {
        assert_eq!(host.poll(0).len(), 1);
        host.scheduler.ended(ms(0), request, ending);
    }
    assert_eq!(host.poll(0), [Action::Stuck { parcel: 0, lacking: false }]);
}

#[test]
fn a_parcel_that_another_host_waits_for_never_waits_for_a_relay() {
    let mut host = Host::new(2, 2);
    host.poll(0);
    host.scheduler.hurry(ms(1), 1);
    assert_eq!(host.poll(1), [Action::Cancel(1)]);
    host.scheduler.ended(ms(2), 1, Ending::Cancelled);
    assert_eq!(host.poll(2), [ask(2, 1, "s1", 0)]);
}

#[test]
fn a_host_that_only_relays_pulls_only_what_it_is_asked_for() {
    let mut host = Host::new(8, 4);
    host.scheduler.set_eager(false);
    assert_eq!(host.poll(0), []);
    host.scheduler.hurry(ms(0), 4);
    assert_eq!(host.poll(0), [ask(0, 4, "s1", 0)]);
}

#[test]
fn both_holders_serve() {
    let outcome = Host::new(512, 1).run(|_, _| 100);
    assert!(outcome.parcels["s1"].abs_diff(outcome.parcels["s0"]) <= 16, "{outcome:?}");
}

#[test]
fn a_slow_source_loses_its_parcels() {
    let healthy = Host::new(512, 32).run(|_, _| 100);
    assert_eq!(healthy.cancels, 0);
    let slowed = Host::new(512, 32).run(|source, _| if source == "h7" { 5000 } else { 100 });
    assert_eq!(slowed.cancels, 1);
    assert!(slowed.ms <= healthy.ms + 200, "{slowed:?} against {healthy:?}");
}

#[test]
fn a_twin_that_trickles_is_left_though_it_is_never_silent() {
    let healthy = Host::new(1024, 2).run(|_, _| 50);
    let slowed =
        Host::new(1024, 2).run(|source, start| if source == "h1" { 500 + start % 7 * 30 } else { 50 });
    assert!(slowed.ms <= 2 * healthy.ms + 200, "{slowed:?} against {healthy:?}");
}

#[test]
fn a_host_that_may_be_waiting_for_an_extent_is_left_only_once_it_is_behind_by_more() {
    let run = |slack, ready_at: u64| {
        let mut host = Host::new(2048, 2);
        host.scheduler.slack = slack;
        host.run(|source, start| 50 + if source == "h1" { ready_at.saturating_sub(start) } else { 0 })
    };
    assert_eq!([0.0, 0.4].map(|slack| run(slack, 2000).cancels > 0), [true, false]);
    assert!(run(0.4, 100_000).ms < 15_000);
}

#[test]
fn a_slow_host_is_left_at_the_end_though_all_its_share_has_been_asked_for() {
    let (mut host, asked) = (Host::new(64, 2), std::cell::Cell::new(0u64));
    (host.windows.tiers, host.windows.per_source, host.scheduler.slack) = ([64; 4], 64, 0.3);
    let trickle = || 200 + 300 * asked.replace(asked.get() + 1).saturating_sub(15);
    let slowed = host.run(|source, _| if source == "h1" { trickle() } else { 200 });
    assert!(slowed.ms < 3000, "{slowed:?}");
}

#[test]
fn windows_follow_a_fast_link() {
    let for_stores =
        |gbit: f64| routes(512, 1, &[]).windows(512, 512, gbit * 30.0).tiers[Tier::Store as usize];
    assert_eq!([1.0, 20.0, 50.0, 400.0].map(for_stores), [16, 16, 37, 64]);
}

#[test]
fn stores_help_a_twin_that_is_a_little_slower_only_while_they_are_idle() {
    let run = |are_stores_busy| {
        Host { are_stores_busy, ..Host::new(1024, 2) }.run(|source, _| if source == "h1" { 54 } else { 50 })
    };
    let (busy, idle) = (run(true), run(false));
    assert_eq!(busy.parcels["h1"], 512);
    assert!(idle.parcels["h1"] <= 512 && idle.ms <= busy.ms, "{idle:?} against {busy:?}");
    let slower = Host { are_stores_busy: false, ..Host::new(1024, 2) };
    let helped = slower.run(|source, _| if source == "h1" { 100 } else { 50 });
    assert!(helped.parcels["h1"] < 400 && helped.cancels == 0, "{helped:?}");
}

#[test]
fn stores_help_one_slow_twin_of_many_but_not_all_alike() {
    let run = |slow_ms| {
        let took = |source: &str, _| match source {
            "s0" | "s1" => 10,
            "h1" => slow_ms,
            _ => 100,
        };
        Host { are_stores_busy: false, ..Host::new(4096, 16) }.run(took).parcels
    };
    let (alike, uneven) = (run(100), run(200));
    assert!(alike["s0"] + alike["s1"] < 300, "{alike:?}");
    assert!(uneven["h1"] < 200 && uneven["h2"] > 240, "{uneven:?}");
}

#[test]
fn the_last_patches_of_a_slower_host_come_from_the_stores() {
    let run = |takes_patches, parcels, slow_ms| {
        let mut host = Host { takes_patches, ..Host::new(parcels, 5) };
        host.windows.tiers = [48; 4];
        host.run(|source, _| if source == "h1" { slow_ms } else { 50 })
    };
    let (whole, patches) = (run(false, 800, 80), run(true, 800, 80));
    // The others take 1,000 ms.
    assert!(patches.ms < 1100 && whole.ms > 1200, "{patches:?} against {whole:?}");
    // It changes nothing if the host keeps up, or if the transfer is short.
    for (parcels, slow_ms) in [(800, 51), (160, 80)] {
        assert_eq!(run(true, parcels, slow_ms).parcels, run(false, parcels, slow_ms).parcels);
    }
}

#[test]
fn a_host_whose_link_is_full_leaves_no_source_that_delivers() {
    let host = Host { has_room: false, ..Host::new(1024, 2) };
    let outcome = host.run(|source, _| if source == "h1" { 250 } else { 50 });
    assert_eq!((outcome.cancels, outcome.parcels["h1"]), (0, 512));
}

#[test]
fn a_host_that_never_delivers_is_left_though_nothing_compares_with_it() {
    let mut host = Host::new(0, 1);
    host.windows = routes(1, 1, &[]).windows(1, 1, 0.0);
    host.scheduler.set_own_address("h0");
    host.scheduler.route(ms(0), 0, WEIGHT.into(), [(Tier::Owner, "h0"), (Tier::Store, "s0")].into_iter());
    let outcome = host.run(|source, _| if source == "h0" { 1_000_000 } else { 50 });
    assert_eq!((outcome.cancels, outcome.parcels["s0"]), (1, 1));
}

#[test]
fn a_mute_host_that_is_the_last_resort_is_not_asked_and_left_for_ever() {
    let mut host = Host::new(0, 1);
    host.windows = Windows { tiers: [4; 4], per_source: 4, spreads_over_holders: false };
    for parcel in 0..2 {
        host.scheduler.route(
            ms(0),
            parcel,
            WEIGHT.into(),
            [(Tier::Store, "s0"), (Tier::Relay, "h1")].into_iter(),
        );
    }
    // The store is down at first. Cancelled requests end one at a time, so the host always has one out.
    let (mut cancelled, mut cancels) = (std::collections::VecDeque::new(), 0);
    for now in (0..40_000).step_by(50) {
        for action in host.poll(now) {
            match action {
                Action::Ask { request, tier: Tier::Store, .. } if now < 1000 => {
                    host.scheduler.ended(ms(now), request, Ending::Failed)
                }
                Action::Ask { request, tier: Tier::Store, parcels, .. } => {
                    host.deliver(now, request, parcels[0])
                }
                Action::Cancel(request) => cancelled.push_back(request),
                Action::Ask { .. } | Action::Stuck { .. } => {}
            }
        }
        if let Some(request) = cancelled.pop_front() {
            host.scheduler.ended(ms(now), request, Ending::Cancelled);
            cancels += 1;
        }
    }
    assert_eq!((host.scheduler.missing().count(), cancels), (0, 2));
}

#[test]
fn a_host_whose_own_link_slows_blames_nobody() {
    let outcome = Host::new(512, 32).run(|_, start| if start < 1000 { 100 } else { 1000 });
    assert_eq!(outcome.cancels, 0);
}

#[test]
fn a_link_has_room_while_it_carries_much_less_than_it_has() {
    let mut meter = Meter::default();
    (0..100).for_each(|step| meter.record(ms(10 * step), 1000));
    assert!(!meter.has_room(ms(1000)));
    (100..200).for_each(|step| meter.record(ms(10 * step), 500));
    assert!(meter.has_room(ms(2000)));
}

#[test]
fn an_extent_is_lost_only_if_its_holders_keep_lacking_it_and_repair_moves_nothing() {
    let before = Manifest::default();
    let moved = Manifest {
        stores: vec![ManifestStore { id: NodeId(1), address: "s2".into(), place: Default::default() }].into(),
        ..before.clone()
    };
    let mut check = LossCheck::new(before.clone());
    let mut tries =
        |manifest: &Manifest, lacking| (0..10).take_while(|_| !check.next_round(manifest, lacking)).count();
    assert_eq!([tries(&before, false), tries(&before, true), tries(&moved, true)], [10, 3, 4]);
}

#[test]
fn a_keeper_that_is_cut_off_is_left_as_a_relay_too() {
    let mut host = Host::new(0, 1);
    host.windows.tiers = [1; 4];
    for (parcel, tier) in [(0, Tier::Keeper), (1, Tier::Relay), (2, Tier::Relay)] {
        host.scheduler.route(ms(0), parcel, WEIGHT.into(), [(tier, "h1"), (Tier::Store, "s0")].into_iter());
    }
    assert!(matches!(host.poll(0)[0], Action::Ask { request: 0, tier: Tier::Keeper, .. }));
    host.scheduler.ended(ms(0), 0, Ending::CutOff);
    let outcome = host.run(|_, _| 1);
    assert_eq!((outcome.parcels["s0"], outcome.cancels), (3, 1));
    assert!(outcome.ms < 10);
}
