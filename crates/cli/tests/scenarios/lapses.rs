//! Holders that can't renew their holds for longer than a lease.

use reshard_client::{Durability, ErrorKind, Held, Result, Selector};
use tokio::{runtime::Runtime, sync::oneshot};

use crate::{
    common::{
        WAIT,
        tensors::{assert_filled, cut, destinations, poisoned, shards},
    },
    rig::*,
};

async fn read(held: &Held) -> Result<()> {
    let expected = cut(&weights(held.version().number), &[]);
    let mut arrays = poisoned(&shards(&expected));
    held.read(&shards(&expected), &mut destinations(&mut arrays), WAIT).await?;
    assert_filled(&arrays, &expected);
    Ok(())
}

/// Lets a frozen client run again, until the result is dropped.
fn thaw(runtime: Runtime) -> oneshot::Sender<()> {
    let (running, stopped) = oneshot::channel();
    std::thread::spawn(move || runtime.block_on(stopped));
    running
}

async fn held_versions(rig: &Rig) -> Vec<u64> {
    rig.status().await.holds.iter().map(|hold| hold.version).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lapsed_hold_is_taken_again_or_says_that_its_version_is_gone() {
    let rig = Rig::launch(&[BOTH, STORE, STAGER], &[]).await;
    let mut holders = Vec::new();
    // Versions 1 and 3 are held without a node, and 2 and 4 by one.
    for (version, host) in [(1, None), (2, Some(2)), (3, None), (4, Some(2))] {
        rig.publish(&weights(version)).await.unwrap();
        let hold = async |store: reshard_client::Store| {
            let held = store.hold(MODEL, Selector::Latest, WAIT).await.unwrap();
            read(&held).await.unwrap();
            held
        };
        holders.push(rig.frozen_after(host, hold).await);
    }
    rig.pause(2);
    until("the holds lapse", async || held_versions(&rig).await.is_empty()).await;
    rig.configure(2, Durability::Disk).await;
    assert_eq!(rig.versions().await, [3, 4]);

    rig.resume(2);
    // The client of version 4 stays frozen, so only its node can hold that version again.
    let (frozen, last) = holders.pop().unwrap();
    let (mut running, mut holds): (Vec<_>, Vec<_>) =
        holders.into_iter().map(|(runtime, held)| (thaw(runtime), held)).unzip();
    until("the holds are back", async || held_versions(&rig).await == [3, 4]).await;
    running.push(thaw(frozen));
    holds.push(last);

    for version in 5..=6 {
        rig.publish(&weights(version)).await.unwrap();
    }
    assert_eq!(rig.versions().await, [3, 4, 5, 6]);
    until("the files go", async || (1..=2).all(|gone| rig.disks_with(&weights(gone), 0).is_empty())).await;
    for held in &holds[..2] {
        let error = read(held).await.unwrap_err();
        assert!(error.kind == ErrorKind::NotFound && error.message.contains("hold had lapsed"), "{error}");
    }
    for held in &holds[2..] {
        read(held).await.unwrap();
    }
    drop(holds);
    until("the released versions go", async || rig.versions().await == [5, 6]).await;
}
