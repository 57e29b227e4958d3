//! Holders that fall silent, on real time. `testing/sim/tests/holds.rs` has more cases of each rule.

use reshard_client::{Durability, ErrorKind, Held, Result, Selector, Tenure};
use reshard_net::{Endpoint, Url};
use reshard_session::{Lease, Session};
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

async fn silent_versions(rig: &Rig) -> Vec<u64> {
    rig.status().await.holds.iter().filter(|hold| hold.silent > 0).map(|hold| hold.version).collect()
}

async fn hold_latest(store: reshard_client::Store) -> Held {
    store.hold(MODEL, Selector::Latest, WAIT).await.unwrap()
}

/// A first hold waits only briefly for its lifeline, and a holder that has none can't be found dead.
async fn hold_with_a_lifeline(url: &Url) -> Lease {
    let session = Session::new(Endpoint::new(url).unwrap(), true, None);
    let lease = Lease::take(&session, MODEL, Selector::Latest).await.unwrap();
    session.keep_renewing().wait_for(|has_renewed| *has_renewed).await.unwrap();
    lease
}

#[tokio::test(flavor = "multi_thread")]
async fn a_staged_version_is_only_leased_if_its_caller_says_so() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    let reader = rig.store.reader(MODEL, shards(&cut(&weights(1), &[])), WAIT).await.unwrap();
    rig.publish(&weights(1)).await.unwrap();
    let _leased = reader.stage_leased(Selector::Number(1), WAIT).await.unwrap();
    rig.publish(&weights(2)).await.unwrap();
    let _held = reader.stage(Selector::Number(2), WAIT).await.unwrap();
    let holds = rig.status().await.holds.into_iter();
    assert_eq!(Vec::from_iter(holds.map(|it| (it.version, it.holds > it.leases))), [(1, false), (2, true)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_silent_holder_keeps_its_version_and_a_dead_one_does_not() {
    let rig = Rig::launch(&[BOTH, STORE, STAGER, STAGER, STAGER], &[]).await;
    rig.configure(1, Durability::Disk).await;
    let mut holders = Vec::new();
    for (version, host) in [(1, None), (2, Some(2))] {
        rig.publish(&weights(version)).await.unwrap();
        holders.push(rig.frozen_after(host, hold_latest).await);
    }
    // So these two are last renewed before the next two are taken.
    rig.pause(2);
    rig.publish(&weights(3)).await.unwrap();
    let url = rig.url().unwrap().clone();
    let alone = rig.frozen_after(None, async move |_| hold_with_a_lifeline(&url).await).await;
    rig.publish(&weights(4)).await.unwrap();
    let by_node = rig.frozen_after(Some(3), hold_latest).await;
    rig.publish(&weights(5)).await.unwrap();
    // This one runs on, and takes its hold over from a node that stops.
    let running = hold_latest(rig.client_on(4).await).await;
    rig.publish(&weights(6)).await.unwrap();
    for version in [2, 5] {
        rig.store.remove(MODEL, Some(version), WAIT).await.unwrap();
    }
    rig.stop(4, WAIT).await.unwrap();
    // The holders of 3 and 4 die without a release, and so does the node of 4.
    rig.kill(3);
    alone.0.shutdown_background();
    by_node.0.shutdown_background();
    drop((alone.1, by_node.1));
    until("the dead holders' versions go", async || held_versions(&rig).await == [1, 2, 5]).await;
    assert_eq!(silent_versions(&rig).await, [1, 2]);

    rig.resume(2);
    for (runtime, held) in holders {
        let _running = thaw(runtime);
        read(&held).await.unwrap();
    }
    read(&running).await.unwrap();
    drop(running);
    until("the closed holds end", async || !held_versions(&rig).await.contains(&5)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_silent_lease_yields_to_a_publish_that_needs_its_room_and_a_hold_does_not() {
    let rig = Rig::launch(&[VOTER, STORE, STORE], &["--disk", "7MiB"]).await;
    rig.configure(1, Durability::Disk).await;
    rig.publish(&sized(1, 2 * MIB)).await.unwrap();
    let (runtime, _held) = rig.frozen_after(None, hold_latest).await;
    rig.publish(&sized(2, 2 * MIB)).await.unwrap();
    let lease = async |store: reshard_client::Store| {
        store.hold_for(MODEL, Selector::Latest, Tenure::Lease, WAIT).await.unwrap()
    };
    let (reading, _leased) = rig.frozen_after(None, lease).await;
    rig.publish(&sized(3, 2 * MIB)).await.unwrap();
    // The lease isn't even silent yet.
    rig.publish(&sized(4, 2 * MIB)).await.unwrap();
    assert_eq!(rig.versions().await, [1, 4]);
    reading.shutdown_background();

    let _live = hold_latest(rig.store.clone()).await;
    rig.publish(&sized(5, 2 * MIB)).await.unwrap();
    assert_eq!(silent_versions(&rig).await, [1]);
    assert!(rig.status().await.problems().iter().any(|it| it.contains("version 1 of model")));
    let mut rank = Rank::open(&rig.store, &sized(6, 2 * MIB), 0, 1).await;
    let error = rank.publish(&sized(6, 2 * MIB), None).await.wait(WAIT).await.unwrap_err();
    let words = ["Version 1", &format!(":{})", std::process::id()), "`reshard release policy`"];
    assert!(error.kind == ErrorKind::Full && words.iter().all(|it| error.message.contains(it)), "{error}");
    rig.check(1, &sized(1, 2 * MIB)).await;

    assert_eq!(rig.store.release_silent(MODEL, WAIT).await.unwrap(), [1]);
    until("there is room", async || rig.publish(&sized(6, 2 * MIB)).await.is_ok()).await;
    runtime.shutdown_background();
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
    until("the holds fall silent", async || silent_versions(&rig).await == [1, 2, 3, 4]).await;
    assert_eq!(rig.store.release_silent(MODEL, WAIT).await.unwrap(), [1, 2, 3, 4]);
    assert!(held_versions(&rig).await.is_empty());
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
