//! What the status says of a store that has just started, or is full.

use reshard_proto::{ExtentId, Inventory, PublishId, Standing, catalog::Change, message::CatalogRequest};

use crate::rig::{FIRST, MODEL, Rig, closing, heartbeat_with};

const SECOND: PublishId = PublishId { sequence: 1, ..FIRST };

fn report(store: u64, process: u64, publishes: &[PublishId]) -> CatalogRequest {
    let sound = publishes.iter().map(|&publish| ExtentId { publish, index: 0 }).collect();
    heartbeat_with(
        store,
        Some(Inventory { sound, ..Default::default() }),
        Standing { process, ..Default::default() },
    )
}

fn healthy() -> Rig {
    let mut rig = Rig::with_version();
    rig.pass(3, &[report(1, 1, &[FIRST]), report(2, 1, &[FIRST]), report(3, 1, &[])]);
    assert_eq!(rig.status().problems(), [""; 0]);
    rig
}

#[test]
fn what_a_stores_last_process_confirmed_does_not_count_for_the_next() {
    for restarts_before_the_entry in [false, true] {
        let mut rig = healthy();
        rig.send(closing(SECOND, 0, [1, 2], Default::default()));
        rig.stalled = restarts_before_the_entry;
        rig.confirm_all();
        rig.tick(1);
        if !restarts_before_the_entry {
            assert_eq!(rig.status().problems(), [""; 0], "inventories trail a commit");
        }
        rig.send(report(1, 2, &[FIRST]));
        rig.resume();
        assert_eq!(rig.status().extents_with_one_copy, 1);
    }
}

#[test]
fn a_store_is_not_ready_until_this_leader_has_the_inventory_of_its_present_process() {
    let mut rig = healthy();
    rig.send(heartbeat_with(1, None, Standing { process: 2, ..Default::default() }));
    assert_eq!(rig.status().problems(), ["store 0000000000000001 at store1:7400 is starting or stopping"]);
    rig.send(report(1, 2, &[FIRST]));
    assert_eq!(rig.status().problems(), [""; 0]);
}

#[test]
fn a_store_is_not_healthy_until_it_has_read_its_files_back() {
    let mut rig = healthy();
    rig.send(heartbeat_with(1, None, Standing { process: 1, unchecked_files: 3, ..Default::default() }));
    assert!(matches!(&rig.status().problems()[..], [problem] if problem.contains("3 files")));
}

#[test]
fn a_refusal_is_a_problem_until_the_model_has_another_version_or_is_gone() {
    for is_removed in [false, true] {
        let (mut rig, refusals) = (healthy(), [(SECOND, "it is full".into())].into());
        rig.send(heartbeat_with(1, None, Standing { process: 1, refusals, ..Default::default() }));
        assert!(matches!(&rig.status().problems()[..], [problem] if problem.ends_with("\"m\": it is full")));
        if is_removed {
            let change = Change::Remove { model: MODEL.into(), version: None };
            rig.send(CatalogRequest::Change { request: 1, change });
        } else {
            rig.send(closing(SECOND, 0, [2, 3], Default::default()));
            rig.confirm_all();
        }
        assert_eq!(rig.status().problems(), [""; 0]);
    }
}
