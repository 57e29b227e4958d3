//! The cluster's feature level, and the census that comes before it rises.

use std::collections::BTreeMap;

use reshard_base::{Era, Error, ErrorCode, ErrorKind::Conflict, NodeId, Release, wire};
use reshard_catalog::{Catalog, Command};
use reshard_wire::{
    ClientRelease, FeatureLevel, FeatureLevels, UpgradeStatus, VoterStatus,
    message::{CatalogRequest, CatalogResponse, Census, ClientList, Roll},
};
use serde::Serialize;

use crate::rig::*;

fn next_level() -> FeatureLevel {
    FeatureLevel(FeatureLevels::own().highest.0 + 1)
}

fn release(is_next: bool) -> Release {
    let own = FeatureLevels::own();
    match is_next {
        true => {
            Release { version: "new".into(), feature_levels: FeatureLevels { highest: next_level(), ..own } }
        }
        false => Release { version: "old".into(), feature_levels: own },
    }
}

/// Nodes 1 to 3 are stores, and any other is a stager.
fn beat(node: u64, is_next: bool) -> CatalogRequest {
    let CatalogRequest::Heartbeat(mut beat) = heartbeat(node, node, None) else { unreachable!() };
    let Release { version, feature_levels } = release(is_next);
    (beat.store, beat.condition.version, beat.condition.feature_levels) =
        (node <= 3, version, feature_levels);
    CatalogRequest::Heartbeat(beat)
}

fn question(rig: &mut Rig, node: u64, is_next: bool) -> Option<Roll> {
    let Ok(CatalogResponse::Guidance(guidance)) = rig.ask(beat(node, is_next)) else {
        panic!("it is refused")
    };
    guidance.census
}

fn answer(rig: &mut Rig, node: u64, census: Roll, client_is_next: bool) {
    let client = ClientRelease { name: "host:7".into(), release: release(client_is_next), roles: [].into() };
    rig.ask(CatalogRequest::Clients(ClientList { census, node: NodeId(node), clients: vec![client] }))
        .unwrap();
}

/// A census that these nodes answer. All have the same client.
fn census(rig: &mut Rig, nodes: &[(u64, bool)], client_is_next: bool) -> Census {
    let call = rig.send(CatalogRequest::Census);
    for &(node, is_next) in nodes {
        let census = question(rig, node, is_next).unwrap();
        answer(rig, node, census, client_is_next);
        assert_eq!(question(rig, node, is_next), None);
    }
    rig.pass(4, &[]);
    let Some(Ok(CatalogResponse::Census(census))) = rig.reply(call) else { panic!("it hasn't ended") };
    census
}

#[test]
fn the_level_only_rises_and_a_node_that_lacks_it_is_refused() {
    let (mut rig, later) = (Rig::new(), next_level());
    for to in [later, FeatureLevel::default()] {
        rig.catalog.apply(Command::RaiseLevel { to }).unwrap();
    }
    assert_eq!(rig.status().feature_level, later);
    rig.ask(beat(1, true)).unwrap();
    let refusals = [
        rig.ask(beat(2, false)).map(drop),
        Command::from_stored(&Command::RaiseLevel { to: later }.to_stored()).map(drop),
        Catalog::from_stored(&rig.catalog.to_stored()).map(drop),
    ];
    assert_eq!(
        refusals.map(|it| it.map_err(|error| error.code)),
        [Err(ErrorCode::UnsupportedFeatureLevel); 3]
    );
    let reported = Vec::from_iter(rig.status().nodes.iter().map(|node| node.feature_levels));
    assert_eq!(reported, [Some(release(true).feature_levels), None, None]);
}

#[test]
fn each_old_process_and_each_absent_member_is_an_obstacle() {
    let mut rig = Rig::new();
    rig.catalog.apply(Command::RaiseLevel { to: FeatureLevels::own().highest }).unwrap();
    let all = [(1, true), (2, true), (3, true), (4, true)];
    for (nodes, client_is_next, obstacle) in [
        (&[(1, false), (2, false)][..], false, None),
        (&all[..2], true, Some("at store3:7400 doesn't answer")),
        (&[(1, true), (2, false), (3, true)], true, Some("at store2:7400 runs old")),
        (&[(1, true), (2, true), (3, true), (4, false)], true, Some("at store4:7400 runs old")),
        (&all[..3], true, Some("at store4:7400 runs old")),
        (&all, false, Some("client host:7 runs old")),
        (&all, true, None),
        // It ran the new release, and may be down because it is going back.
        (&all[1..], true, Some("at store1:7400 doesn't answer")),
        (&all[..3], true, None),
    ] {
        let census = census(&mut rig, nodes, client_is_next);
        let status = UpgradeStatus::new(&rig.status(), census);
        assert_eq!(status.obstacles().len(), obstacle.iter().len(), "{status:?}");
        obstacle.inspect(|words| assert_refused(status.check(), Conflict, words));
    }

    let (census, mut status) = (census(&mut rig, &all, true), rig.status());
    let (id, address) = (NodeId(9), "unheard:7400".into());
    status.voters.push(VoterStatus {
        id,
        address,
        voting: false,
        leader: false,
        behind: None,
        trouble: None,
    });
    assert_refused(UpgradeStatus::new(&status, census).check(), Conflict, "at unheard:7400 doesn't answer");
}

#[test]
fn a_silent_hold_is_an_obstacle_unless_it_expires() {
    let mut rig = Rig::new();
    let (census, mut status) = (census(&mut rig, &[(1, true), (2, true), (3, true)], true), rig.status());
    status.holds.push(reshard_wire::HoldStatus { model: MODEL.into(), silent: 1, ..Default::default() });
    assert_eq!(UpgradeStatus::new(&status, census.clone()).check(), Ok(()));
    status.holds[0].silent_for_ever = 1;
    assert_refused(UpgradeStatus::new(&status, census).check(), Conflict, "is silent");
}

#[test]
fn a_census_takes_no_answer_that_was_made_before_it() {
    for changes_leader in [false, true] {
        let mut rig = Rig::new();
        rig.send(CatalogRequest::Census);
        let earlier = question(&mut rig, 1, true).unwrap();
        changes_leader.then(|| rig.change_leader());
        let call = rig.send(CatalogRequest::Census);
        question(&mut rig, 1, true).unwrap();
        answer(&mut rig, 1, earlier, true);
        rig.pass(4, &[]);
        assert_eq!(rig.reply(call), Some(Ok(CatalogResponse::Census(Census::default()))));
    }
}

#[test]
fn a_voter_skips_no_field_of_a_command() {
    #[derive(Serialize)]
    enum Later {
        EndGroup { group: u64, reason: BTreeMap<&'static str, &'static str> },
    }
    let known = Command::EndGroup { group: 1, reason: Error::full("m") };
    let read = |more: &[(&'static str, &'static str)]| {
        let reason = [&[("kind", "Full"), ("code", "a_later_code"), ("message", "m")], more].concat();
        let later = Later::EndGroup { group: 1, reason: reason.into_iter().collect() };
        Command::from_stored(&wire::encode_after(known.to_stored()[..3].into(), &later)).map_err(|it| it.code)
    };
    assert_eq!(read(&[]), Ok(known.clone()));
    assert_eq!(read(&[("blame", "b")]), Err(ErrorCode::UnknownMessage));
}

#[test]
fn a_forced_majority_keeps_a_level_that_may_have_been_committed() {
    let mut catalog = with_stores();
    catalog.force(Era { number: 1, forced_at_us: 1 }, [Command::RaiseLevel { to: next_level() }]);
    assert_eq!(catalog.feature_level(), next_level());
}

#[test]
fn stores_hear_of_the_last_group_from_before_the_third_level() {
    for (level, last_plain_group) in [(FeatureLevel::SECOND, 1), (FeatureLevel::THIRD, 0)] {
        let mut rig = Rig::with_version();
        (rig.catalog.feature_level, rig.catalog.last_plain_group) = (Some(level), 0);
        rig.catalog.apply(Command::RaiseLevel { to: FeatureLevel::THIRD }).unwrap();
        rig.catalog = Catalog::from_stored(&rig.catalog.to_stored()).unwrap();
        assert_eq!(crate::upkeep::guidance(&mut rig, beat(1, false)).last_plain_group, last_plain_group);
    }
}
