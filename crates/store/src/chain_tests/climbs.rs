//! Repair's climb along a chain.

use std::{future::poll_fn, pin::pin};

use tokio::time::Instant;

use super::*;

/// A source may drop a chain after describing it. The climb has the chain's turn, so later versions wait for its end.
#[tokio::test(start_paused = true)]
async fn steps_that_fail_in_a_row_give_way_to_syncs_only_once() {
    let (rig, session, order) = (Rig::with_chain(40).await, session(), repair_of(40));
    fs::remove_file(rig.base_of(0).file.get().unwrap().path()).unwrap();
    assert!(!rig.confirms(40).await);
    let (began, mut repair) = (Instant::now(), pin!(rig.store.repairer.repair(&session, &order)));
    let mut polled = began;
    let beside_syncs = poll_fn(|context| {
        // A sync comes during all of the repair's work, and none while it waits. The clock moves only in those waits.
        if std::mem::replace(&mut polled, Instant::now()) == polled {
            rig.store.chains.traffic.note();
        }
        repair.as_mut().poll(context)
    });
    beside_syncs.await.unwrap_err();
    assert!(began.elapsed() < Duration::from_secs(3), "{:?}", began.elapsed());
}
