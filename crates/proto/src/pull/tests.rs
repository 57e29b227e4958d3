use reshard_base::NodeId;

use super::*;
use crate::{Manifest, Peer};

fn ms(ms: u64) -> Time {
    Duration::from_millis(ms)
}

fn located(index: u32) -> Located {
    Located { index, digest: Default::default(), holders: ["s0".into(), "s1".into()] }
}

/// Host `h0` of a cohort, wanting `parcels` equal parcels of one extent.
fn scheduler(parcels: usize, hosts: usize) -> Scheduler {
    let mut scheduler = Scheduler::new(std::iter::repeat_n((0, 100), parcels), 0);
    let members: Vec<_> = (0..hosts).map(|host| format!("h{host}")).collect();
    scheduler.set_cohort(ms(0), &members, "h0");
    scheduler.locate(ms(0), &located(0));
    scheduler.set_eager(ms(0), true);
    scheduler
}

fn pull(parcel: u32, address: &str, round: u32) -> Order {
    let kind = if address.starts_with('s') { Kind::Store } else { Kind::Relay };
    Order::Pull { parcel, kind, address: address.into(), round }
}

/// Runs to the end, with each pull taking `took(source, start)` ms. Gives the time, and the cancels.
fn run(mut scheduler: Scheduler, took: impl Fn(&str, u64) -> u64) -> (u64, usize) {
    let (mut ends, mut cancels) = (BTreeMap::new(), 0);
    for now in 0..100_000 {
        for (parcel, (_, ending)) in ends.extract_if(.., |_, (end, _)| *end <= now) {
            scheduler.finished(ms(now), parcel, ending);
        }
        if scheduler.is_complete() {
            return (now, cancels);
        }
        for order in scheduler.poll(ms(now)) {
            match order {
                Order::Pull { parcel, address, .. } => {
                    assert_eq!(ends.insert(parcel, (now + took(&address, now), Ending::Staged)), None);
                }
                Order::Cancel(parcel) => {
                    ends.insert(parcel, (now, Ending::Cancelled));
                    cancels += 1;
                }
                Order::Stuck { .. } => panic!("stuck"),
            }
        }
    }
    panic!("never finished");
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
fn an_owners_second_sources_differ() {
    let sources = deal(&[100; 512], 32, 5);
    let seconds: BTreeSet<_> =
        sources.iter().filter(|[owner, _]| *owner == 0).map(|[_, second]| second).collect();
    assert_eq!(seconds.len(), 16);
}

#[test]
fn a_host_pulls_its_share_from_a_store_and_the_rest_from_owners() {
    assert_eq!(scheduler(3, 3).poll(ms(0)), [pull(0, "s0", 0), pull(2, "h1", 0), pull(1, "h2", 0)]);
}

#[test]
fn a_failing_route_ends_at_the_stores_then_rests() {
    let mut scheduler = scheduler(3, 3);
    scheduler.poll(ms(0));
    scheduler.finished(ms(0), 0, Ending::Staged);
    scheduler.finished(ms(0), 1, Ending::Staged);
    for (ending, next) in [(Ending::Failed, "s0"), (Ending::Lacking, "s1")] {
        scheduler.finished(ms(1), 2, ending);
        assert_eq!(scheduler.poll(ms(1)), [pull(2, next, 0)]);
    }
    scheduler.finished(ms(1), 2, Ending::Lacking);
    assert_eq!(scheduler.poll(ms(1)), [Order::Stuck { parcel: 2, lacking: true }]);
    assert_eq!(scheduler.poll(ms(101)), [pull(2, "s0", 1)]);
}

#[test]
fn a_relayed_parcel_never_waits_for_another_relay() {
    let mut scheduler = scheduler(2, 2);
    scheduler.poll(ms(0));
    scheduler.read_through(ms(1), 1);
    assert_eq!(scheduler.poll(ms(1)), [Order::Cancel(1)]);
    scheduler.finished(ms(2), 1, Ending::Cancelled);
    assert_eq!(scheduler.poll(ms(2)), [pull(1, "s1", 0)]);
}

#[test]
fn a_host_that_only_relays_pulls_only_what_it_is_asked_for() {
    let mut scheduler = scheduler(8, 4);
    scheduler.set_eager(ms(0), false);
    assert_eq!(scheduler.poll(ms(0)), []);
    scheduler.read_through(ms(0), 4);
    assert_eq!(scheduler.poll(ms(0)), [pull(4, "s0", 0)]);
}

#[test]
fn a_slow_source_loses_its_parcels() {
    let (healthy, cancels) = run(scheduler(512, 32), |_, _| 100);
    assert_eq!(cancels, 0);
    let (slowed, cancels) = run(scheduler(512, 32), |source, _| if source == "h7" { 5000 } else { 100 });
    assert_eq!(cancels, 1);
    assert!(slowed <= healthy + 200, "{slowed} ms against {healthy} ms");
}

#[test]
fn a_host_whose_own_link_slows_blames_nobody() {
    let (_, cancels) = run(scheduler(512, 32), |_, start| if start < 1000 { 100 } else { 1000 });
    assert_eq!(cancels, 0);
}

#[test]
fn an_extent_is_lost_only_if_its_holders_keep_lacking_it_and_repair_moves_nothing() {
    let before = Manifest::default();
    let moved = Manifest { stores: vec![Peer { id: NodeId(1), address: "s2".into() }], ..before.clone() };
    let mut check = LossCheck::new(before.clone());
    let mut tries =
        |manifest: &Manifest, lacking| (0..10).take_while(|_| !check.next_round(manifest, lacking)).count();
    assert_eq!([tries(&before, false), tries(&before, true), tries(&moved, true)], [10, 3, 4]);
}
