//! Stores that die, are wiped, or keep versions only in memory.

use std::fs;

use reshard_client::{Durability, ErrorKind::NotFound, Selector};
use reshard_net::{Address, Endpoint, Lane, Role};

use crate::{
    common::{WAIT, assert_error},
    rig::*,
};

#[tokio::test(flavor = "multi_thread")]
async fn version_41_commits_on_two_live_nodes_after_a_store_dies_halfway() {
    let (rig, model, doomed) = (Rig::launch(&[BOTH, STORE, STORE], &[]).await, weights(41), 2);
    let [mut first, mut second] = Rank::open_two([&rig.client_on(doomed).await, &rig.store], &model).await;
    let early = first.publish(&model, Some(41)).await;
    until("half is written", async || rig.disks_with(&model, 0).contains(&doomed)).await;
    rig.wipe(doomed).unwrap();
    assert_eq!(rig.latest().await, None);

    let late = second.publish(&model, Some(41)).await;
    assert_eq!((early.wait(WAIT).await, late.wait(WAIT).await), (Ok(41), Ok(41)));
    assert_eq!([0, 1].map(|rank| rig.disks_with(&model, rank)), [[0, 1], [0, 1]]);
    rig.kill(1);
    rig.check(41, &model).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_node_in_turn_is_wiped_right_after_an_acknowledgement() {
    let rig = Rig::launch(&[BOTH; 3], &[]).await;
    let mut ranks = Rank::open_two([&rig.store; 2], &weights(0)).await;
    for (host, version) in (0..3).zip(1..) {
        let old = rig.counters(host).await.id;
        assert_eq!(commit(&mut ranks, &weights(version)).await, version);
        rig.wipe(host).unwrap();
        assert_eq!(rig.latest().await, Some(version));
        for earlier in 1..=version {
            rig.check(earlier, &weights(earlier)).await;
        }

        rig.start(host).unwrap();
        until("the new node has taken the old one's place", async || {
            let status = rig.status().await;
            let voting = status.voters.iter().filter(|voter| voter.voting && voter.id != old).count();
            (voting, status.voters.len()) == (3, 3) && status.nodes.iter().all(|node| node.id != old)
        })
        .await;
        assert!((1..=version).all(|earlier| rig.is_on_two_disks(&weights(earlier))));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn status_is_not_healthy_until_a_wiped_stores_copies_are_back() {
    let (rig, model) = (Rig::launch(&[VOTER, STORE, STORE], &[]).await, weights(1));
    assert_eq!(rig.publish(&model).await, Ok(1));
    // An operator takes the next disk away as soon as the status is healthy.
    for host in [1, 2] {
        rig.wipe(host).unwrap();
        rig.start(host).unwrap();
        until("the cluster is healthy", async || rig.status().await.problems().is_empty()).await;
        assert!(rig.is_on_two_disks(&model));
    }
    rig.check(1, &model).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_is_saved_once_the_disk_takes_writes_again() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    let url = rig.url().unwrap().issue(Role::Reader).unwrap();
    let (record, in_the_way) = (rig.data_dir(1).join("node.json"), rig.data_dir(1).join("node.json.new"));
    fs::create_dir(&in_the_way).unwrap();
    rig.store.revoke(url.credential_id(), WAIT).await.unwrap();
    let (endpoint, node) = (Endpoint::new(&url).unwrap(), Address::Tcp(rig.address(1).into()));
    until("the node refuses it", async || endpoint.connect(&node, Lane::Data, WAIT).await.is_err()).await;

    fs::remove_dir(&in_the_way).unwrap();
    let id = url.credential_id().to_string();
    until("the node has saved it", async || fs::read_to_string(&record).unwrap().contains(&id)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn memory_durability_survives_a_clean_stop_and_admits_a_loss() {
    let (rig, stores) = (Rig::launch(&[VOTER, STORE, STORE], &[]).await, [1, 2]);
    rig.configure(4, Durability::Memory).await;
    assert_eq!(rig.publish(&weights(1)).await, Ok(1));
    assert_eq!([0, 1].map(|rank| rig.disks_with(&weights(1), rank).len()), [0, 0]);
    for host in stores {
        rig.stop(host, WAIT).await.unwrap();
    }
    stores.into_iter().for_each(|host| rig.start(host).unwrap());
    rig.check(1, &weights(1)).await;

    assert_eq!(rig.publish(&weights(2)).await, Ok(2));
    stores.into_iter().for_each(|host| rig.kill(host));
    stores.into_iter().for_each(|host| rig.start(host).unwrap());
    assert_error(
        rig.store.get(MODEL, "w", Selector::Latest, None, WAIT).await,
        NotFound,
        &["version 2", "lost"],
    );
    assert_eq!(rig.latest().await, Some(2));
    rig.check(1, &weights(1)).await;
    assert_eq!(rig.publish(&weights(3)).await, Ok(3));
}

/// An operator removes what `status` calls unreadable, so it must never say that of a sound version.
#[tokio::test(flavor = "multi_thread")]
async fn status_never_misses_the_copies_of_a_version_that_is_just_committing() {
    let (rig, model) = (Rig::launch(&[BOTH; 3], &[]).await, sized(1, 4096));
    until("the stores have reported", async || rig.status().await.nodes.iter().all(|node| node.ready)).await;
    let mut ranks = [Rank::open(&rig.store, &model, 0, 1).await];
    let train = async {
        for _ in 0..300 {
            commit(&mut ranks, &model).await;
        }
    };
    let watch = async || {
        loop {
            let status = rig.status().await;
            // A busy machine may make a store seem silent, and its copies are then rightly missed.
            if status.nodes.iter().all(|node| node.alive && node.disk_trouble.is_none()) {
                assert_eq!(status.unreadable, []);
            }
        }
    };
    tokio::select! {
        () = train => {}
        _ = futures::future::join_all([(); 8].map(|()| watch())) => {}
    }
}
