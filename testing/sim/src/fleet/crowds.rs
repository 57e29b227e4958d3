//! What each host costs the voters: copies of a manifest, packets and connections, and whom an overloaded leader puts off.

use std::collections::BTreeMap;

use reshard_base::{NodeId, wire::decode};
use reshard_session::{CatalogCall, CatalogReply, Errand, Lease};
use reshard_wire::{
    HoldId, Peer,
    message::{CatalogRequest, CatalogResponse, Heartbeat, Wait},
};

use super::*;
use crate::{
    faults,
    network::{Frame, address},
    run_fleet,
};

const HOSTS: usize = 12;

fn run(story: impl AsyncFnOnce(&Fleet) + Send + 'static) {
    let mut plan = Plan { shape: [128, 128], extent_bytes: 1024, ..Plan::default() };
    plan.add_hosts(None, HOSTS, 1);
    run_fleet(plan, 0, async move |fleet| {
        fleet.join(0..HOSTS).await;
        fleet.sync(1.0, 0..HOSTS).await;
        story(fleet).await;
    });
}

/// What has crossed the catalog's lane meanwhile.
async fn record(story: impl Future) -> Vec<Frame> {
    world().network.catalog_frames.replace(Some(Vec::new()));
    story.await;
    world().network.catalog_frames.take().unwrap()
}

/// Each answered request, with its answer.
fn exchanges(frames: &[Frame]) -> Vec<(CatalogRequest, CatalogResponse)> {
    let (mut asked, mut exchanges) = (BTreeMap::new(), Vec::new());
    for frame in frames.iter().filter(|frame| !frame.message.is_empty()) {
        if !frame.is_call {
            let reply: CatalogReply = decode(&frame.message, "a reply").unwrap();
            exchanges.extend(asked.remove(&(frame.wire, frame.stream)).zip(reply.response.ok()));
        } else if let Errand::Ask(request) = decode::<CatalogCall>(&frame.message, "a call").unwrap().errand {
            let request = match request.into_owned() {
                CatalogRequest::ByHash(inner) => decode(&inner, "a request").unwrap(),
                request => request,
            };
            asked.insert((frame.wire, frame.stream), request);
        }
    }
    exchanges
}

/// How many times the leader has sent a version's manifest, and how many times its hash.
fn copies_and_hashes(frames: &[Frame]) -> (usize, usize) {
    let (mut copies, mut hashes) = (0, 0);
    for exchange in exchanges(frames) {
        match exchange {
            (_, CatalogResponse::Resolved(_) | CatalogResponse::Answer(_)) => copies += 1,
            (CatalogRequest::Resolve { .. }, CatalogResponse::Hashed(_)) => hashes += 1,
            _ => {}
        }
    }
    (copies, hashes)
}

#[test]
fn the_leader_sends_a_roster_one_copy_of_a_manifest() {
    run(async |fleet| {
        fleet.publish(0.1).await;
        sleep(Fleet::TRAINING_STEP).await;
        assert_eq!(copies_and_hashes(&record(fleet.read(0..HOSTS, Selector::Latest)).await), (1, HOSTS));
    });
}

#[test]
fn a_dead_courier_costs_the_leader_no_second_copy() {
    run(async |fleet| {
        fleet.kill(0).await;
        fleet.publish(0.1).await;
        sleep(Fleet::TRAINING_STEP).await;
        // Whatever the hash, half of the hosts begin with the dead one.
        let hold = async |host: usize| {
            let session = Process::new(fleet.machine(2)).session(None);
            session.set_couriers((host..host + 4).map(|at| address(fleet.machine(at % 2))).collect());
            Lease::take(&session, Fleet::MODEL, Selector::Latest).await.unwrap()
        };
        assert_eq!(copies_and_hashes(&record(join_all((0..20).map(hold))).await), (1, 20));
    });
}

/// The first two couriers' links need over two seconds for everybody's copies.
#[test]
fn slow_couriers_cost_the_leader_few_more_copies() {
    const HOSTS: usize = 32;
    let mut plan = Plan { shape: [512, 512], extent_bytes: 1024, ..Plan::default() };
    plan.add_hosts(None, HOSTS, 1);
    run_fleet(plan, 0, async move |fleet| {
        fleet.join(0..HOSTS).await;
        fleet.sync(1.0, 0..HOSTS).await;
        fleet.publish(0.001).await;
        sleep(Fleet::TRAINING_STEP).await;
        (0..HOSTS).for_each(|host| world().geography.set_rate(fleet.machine(host), Some(200_000)));
        let (copies, hashes) = copies_and_hashes(&record(fleet.read(0..HOSTS, Selector::Latest)).await);
        assert!((3..=8).contains(&copies) && hashes == HOSTS, "{copies} copies and {hashes} hashes");
    });
}

/// Has 2,048 more nodes report once. The leader counts them for two minutes.
async fn feign_a_large_fleet() {
    let session = Process::new(0).session(None);
    for node in 0..2048 {
        let (place, store, inventory, standing, readings, keeping, usage) = Default::default();
        let feature_levels = reshard_base::FeatureLevels::own();
        let condition = reshard_wire::Condition { feature_levels, ..Default::default() };
        let (peer, host) =
            (Peer { id: NodeId(1 << 40 | node), address: format!("gone{node}:7000") }, "gone".into());
        let beat = Heartbeat {
            peer,
            host,
            place,
            store,
            inventory,
            standing,
            readings,
            keeping,
            usage,
            condition,
            sequel: None,
            repeats: Vec::new(),
        };
        session.call(&CatalogRequest::Heartbeat(beat)).await.unwrap();
    }
    sleep(Fleet::TRAINING_STEP).await;
}

#[test]
fn an_idle_host_of_a_large_fleet_gets_three_packets_in_two_seconds_at_most() {
    const SECONDS: usize = 12;
    run(async |fleet| {
        let idle = async {
            sleep(Fleet::TRAINING_STEP).await;
            feign_a_large_fleet().await;
            let frames = record(sleep(Duration::from_secs(SECONDS as u64))).await;
            let packets = frames.iter().filter(|it| !it.is_call && it.caller >= fleet.plan.stores).count();
            assert!(
                (SECONDS * HOSTS * 3 / 4..=SECONDS * HOSTS * 3 / 2).contains(&packets),
                "{packets} packets"
            );
            fleet.publish(0.1).await;
        };
        join(fleet.read(0..HOSTS, Selector::After(1)), idle).await;
    });
}

/// The leader fails while all hosts wait for a version, which is published once it has a successor.
fn fail_over(fail: fn(&Process)) {
    run(async move |fleet| {
        feign_a_large_fleet().await;
        let (term, leader) = (world().log.borrow().term, world().log.borrow().leader.clone().unwrap());
        let mut frames = Vec::new();
        let story = async {
            // The waiting calls have just had a keepalive, so they would be the last to notice.
            sleep(Duration::from_millis(2100)).await;
            fail(&leader.process);
            frames = record(async {
                until(10, || world().log.borrow().term > term).await;
                sleep(Duration::from_secs(2)).await;
            })
            .await;
            fleet.publish(0.1).await;
        };
        join(fleet.read(0..HOSTS, Selector::After(1)), story).await;
        frames.retain(|it| it.is_call && it.caller >= fleet.plan.stores);
        let successor = world().log.borrow().leader.as_ref().unwrap().process.machine;
        let is_watch = |frame: &&Frame| {
            let errand = decode::<CatalogCall>(&frame.message, "a call").unwrap().errand;
            matches!(errand, Errand::Ask(request) if matches!(*request, CatalogRequest::ByHash(_)))
        };
        let asked = Vec::from_iter(frames.iter().filter(is_watch).map(|frame| frame.voter));
        assert_eq!(asked, [successor; HOSTS]);
        let wires = std::collections::BTreeSet::from_iter(frames.iter().map(|frame| frame.wire)).len();
        println!("{} calls on {wires} connections", frames.len());
        assert!(frames.len() <= 14 * HOSTS && wires <= 6 * HOSTS);
    });
}

#[test]
fn a_large_fleet_finds_the_successor_of_a_killed_leader_with_few_calls() {
    fail_over(|leader| faults::crash(leader.machine, false));
}

#[test]
fn a_large_fleet_leaves_a_paused_leader_as_soon_as_its_heartbeats_do() {
    fail_over(|leader| {
        leader.set_paused(true);
        crate::log::elect();
    });
}

#[test]
fn an_overloaded_leader_puts_off_only_polls_and_joiners_and_none_of_them_for_ever() {
    run(async |fleet| {
        let (crowd, joiner) = (Process::new(0).session(None), Process::new(0).session(None));
        world().log.borrow_mut().stalled_until = now() + Duration::from_secs(4);
        let release = async |hold| crowd.call(&CatalogRequest::Release(HoldId(hold))).await.unwrap();
        let meanwhile = async {
            sleep(Duration::from_millis(500)).await;
            let poll = async {
                assert_eq!(fleet.admin.latest(Fleet::MODEL, TIMEOUT).await, Ok(Some(1)));
                assert!(now() < world().log.borrow().stalled_until);
            };
            let first_hold = async { Lease::take(&joiner, Fleet::MODEL, Selector::Number(1)).await.unwrap() };
            tokio::join!(biased; poll, first_hold, fleet.publish(0.1), fleet.read(0..HOSTS, Selector::Latest));
        };
        let frames = record(join(join_all((0..1100).map(release)), meanwhile)).await;
        let (mut polls, mut joins) = (0, 0);
        for (request, _) in exchanges(&frames).iter().filter(|(_, answer)| *answer == CatalogResponse::Later)
        {
            match request {
                CatalogRequest::Latest { .. } => polls += 1,
                CatalogRequest::Resolve { selector: Selector::Number(1), .. } => joins += 1,
                request => panic!("{request:?} was put off"),
            }
        }
        assert_eq!((polls, joins), (4, 4));
        let afterwards = exchanges(&record(fleet.admin.latest(Fleet::MODEL, TIMEOUT)).await);
        assert!(afterwards.iter().all(|(_, answer)| *answer != CatalogResponse::Later));
    });
}

#[test]
fn an_idle_host_with_32_models_costs_the_leader_under_twice_the_bytes_of_one_with_one() {
    run(async |fleet| {
        let idle_bytes = async || {
            sleep(2 * Fleet::TRAINING_STEP).await;
            let frames = record(sleep(Duration::from_secs(12))).await;
            // About what a packet's headers take.
            frames
                .iter()
                .filter(|it| it.caller == fleet.machine(0))
                .map(|it| it.message.len() + 80)
                .sum::<usize>()
        };
        let story = async {
            let (with_one, store) = (idle_bytes().await, Process::new(fleet.machine(0)).connect(true).await);
            let wait = async |model: usize| {
                let shards = shards(&fleet.plan, &fleet.plan.hosts[0]);
                let mut array = vec![0; shards[0].bytes() as usize];
                let reader = store.reader(&format!("adapter-{model}"), shards, TIMEOUT).await.unwrap();
                reader
                    .fetch(Selector::After(0), &mut Destinations::contiguous([&mut array[..]]), TIMEOUT)
                    .await
            };
            let with_many = tokio::select! {
                biased;
                reads = join_all((1..32).map(wait)) => panic!("{reads:?}"),
                bytes = idle_bytes() => bytes,
            };
            assert!(with_many < 2 * with_one, "{with_many} bytes against {with_one}");
            fleet.publish(0.1).await;
        };
        join(fleet.read(0..HOSTS, Selector::After(1)), story).await;
    });
}

#[test]
fn enlisted_waits_end_in_one_answer_and_need_no_further_call_also_under_a_new_leader() {
    for kills_leader in [false, true] {
        run(async move |fleet| {
            let session = world().node(fleet.machine(0)).unwrap().session.clone();
            let wait = async |_| {
                let ended = session.wait(Fleet::MODEL, Wait::Version { after: 1, seen: None }).await;
                assert_eq!(ended, Ok(CatalogResponse::Done));
            };
            let story = async {
                sleep(Fleet::TRAINING_STEP).await;
                if kills_leader {
                    let (term, leader) =
                        (world().log.borrow().term, world().log.borrow().leader.clone().unwrap());
                    faults::crash(leader.process.machine, false);
                    until(10, || world().log.borrow().term > term).await;
                    sleep(Fleet::TRAINING_STEP).await;
                }
                record(join(fleet.publish(0.1), sleep(Duration::from_secs(1)))).await
            };
            let (_, mut frames) = join(join_all((0..8).map(wait)), story).await;
            frames.retain(|it| it.caller == fleet.machine(0) && !it.is_call && !it.message.is_empty());
            let ends =
                |frame: &Frame| match decode::<CatalogReply>(&frame.message, "a reply").unwrap().response {
                    Ok(CatalogResponse::Watched { ended, .. }) => Some(ended.len()),
                    _ => None,
                };
            assert_eq!(Vec::from_iter(frames.iter().filter_map(ends)), [7]);
        });
    }
}
