//! When versions are deleted: retention, holds, pins and `rm`.

use crate::common::{
    Cluster, WAIT, assert_error, eventually,
    tensors::{assert_filled, check_fetch, cut, destinations, poisoned, publish, shards, small_model},
};
use reshard_client::{ErrorKind::*, Selector};
use serde_json::json;

#[tokio::test(flavor = "multi_thread")]
async fn holds_and_pins_outlast_retention() {
    let cluster = Cluster::start();
    let store = cluster.store().await;
    for seed in 1..=6 {
        publish(&store, "m", &small_model(seed)).await.unwrap();
    }
    assert_eq!(cluster.versions("m"), [3, 4, 5, 6]);
    assert_error(store.hold("m", Selector::Number(2), WAIT).await, NotFound, &["version 2"]);

    let held = store.hold("m", Selector::Number(3), WAIT).await.unwrap();
    assert_eq!(
        cluster.json(&["pin", "m", "4", "best"]),
        json!({ "model": "m", "version": 4, "pin": "best" })
    );
    assert_eq!(
        cluster.json(&["configure", "m", "--retain", "1"]),
        json!({ "model": "m", "retain": 1, "durability": "disk", "copies": 2 })
    );
    publish(&store, "m", &small_model(7)).await.unwrap();
    assert_eq!(cluster.versions("m"), [3, 4, 7]);

    cluster.json(&["rm", "m", "3"]);
    assert_error(store.hold("m", Selector::Number(3), WAIT).await, NotFound, &["version 3"]);
    cluster.run(&["rm", "m", "best"]).fails(Conflict, &["best"]);
    cluster.run(&["pin", "m", "7", "best"]).fails(Conflict, &["best"]);
    let expected = cut(&small_model(3), &[(0, 1), (2, 3)]);
    let mut arrays = poisoned(&shards(&expected));
    held.read(&shards(&expected), &mut destinations(&mut arrays), WAIT).await.unwrap();
    assert_filled(&arrays, &expected);
    assert_eq!(check_fetch(&store, "m", Selector::Pin("best".into()), &cut(&small_model(4), &[])).await, 4);

    let extents = || cluster.json(&["status"])["extents"].as_u64().unwrap();
    let while_held = extents();
    drop(held);
    eventually("the released version goes", || extents() == while_held / 3 * 2);
    assert_eq!(cluster.versions("m"), [4, 7]);
    cluster.json(&["unpin", "m", "best"]);
    eventually("the unpinned version goes", || cluster.versions("m") == [7]);
    cluster.run(&["unpin", "m", "best"]).fails(NotFound, &["best"]);
    cluster.run(&["pin", "m", "4", "late"]).fails(NotFound, &["version 4"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn deleted_numbers_are_never_used_again() {
    let cluster = Cluster::start();
    let store = cluster.store().await;
    for seed in 1..=3 {
        publish(&store, "m", &small_model(seed)).await.unwrap();
    }
    publish(&store, "other", &small_model(9)).await.unwrap();

    cluster.json(&["rm", "m", "2"]);
    assert_eq!(cluster.versions("m"), [1, 3]);
    cluster.run(&["rm", "m", "2"]).fails(NotFound, &["version 2"]);
    cluster.run(&["rm", "ghost"]).fails(NotFound, &["ghost"]);
    cluster.json(&["rm", "m"]);
    assert_eq!(cluster.json(&["ls"]).as_array().unwrap().len(), 1);
    cluster.run(&["show", "m"]).fails(NotFound, &["\"m\""]);

    assert_eq!(publish(&store, "m", &small_model(4)).await.unwrap(), 4);
    check_fetch(&store, "other", Selector::Latest, &cut(&small_model(9), &[])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn settings_change_one_at_a_time() {
    let cluster = Cluster::start();
    let settings = |retain: u32, durability: &str| json!({ "model": "m", "retain": retain, "durability": durability, "copies": 2 });
    assert_eq!(cluster.json(&["configure", "m", "--durability", "memory"]), settings(4, "memory"));
    assert_eq!(cluster.json(&["configure", "m", "--retain", "9"]), settings(9, "memory"));
    cluster.run(&["configure", "m", "--retain", "0"]).fails(InvalidArgument, &["retain"]);
    cluster.run(&["configure", "m", "--durability", "tape"]).fails(InvalidArgument, &["tape"]);
    cluster.run(&["configure", "ghost"]).fails(NotFound, &["ghost"]);
    assert_eq!(cluster.json(&["configure", "m"]), settings(9, "memory"));

    let store = cluster.store().await;
    publish(&store, "m", &small_model(1)).await.unwrap();
    check_fetch(&store, "m", Selector::Latest, &cut(&small_model(1), &[(2, 3)])).await;
}
