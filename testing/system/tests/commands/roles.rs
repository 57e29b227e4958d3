//! What each credential may do, and what a wrong or revoked one gets.

use std::fs;

use crate::common::{
    Cluster, WAIT, assert_error, eventually,
    tensors::{check_fetch, cut, publish, save, small_model},
};
use reshard_client::{ErrorKind::*, Selector};

#[test]
fn issuing_replaces_no_credential() {
    let cluster = Cluster::start();
    let key = cluster.dir.join("admin.url");
    let before = fs::read(&key).unwrap();
    let issued = cluster.run(&["credential", "issue", "admin", "--out", key.to_str().unwrap()]);
    issued.fails(Conflict, &["already has a credential"]);
    assert_eq!(fs::read(&key).unwrap(), before);

    fs::write(cluster.home.path("empty"), "").unwrap();
    cluster.json(&["credential", "issue", "reader", "--out", "empty"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_role_allows_only_its_own_work() {
    let cluster = Cluster::start();
    save(&small_model(1), &cluster.home.path("in.safetensors"), None);
    let [reader, stager, writer] = ["reader", "stager", "writer"].map(|role| cluster.url_of(role));
    cluster.run_as(&writer, &["import", "m", "in.safetensors", "--pin", "first"]).ok();

    let writes: [&[&str]; 10] = [
        // The error is the same if the version is missing.
        &["pin", "m", "7", "mine"],
        &["pin", "m", "missing", "mine", "--move"],
        &["rm", "m", "missing"],
        &["revert", "m", "missing"],
        &["promote", "missing", "7.41"],
        &["import", "m", "in.safetensors"],
        &["rm", "m"],
        &["pin", "m", "1", "mine"],
        &["unpin", "m", "first"],
        &["configure", "m", "--retain", "1"],
    ];
    let node = &cluster.nodes[2].address;
    let operations: [&[&str]; 7] = [
        &["drain", "missing"],
        &["remove-node", "missing"],
        &["upgrade", "--finish"],
        &["drain", node],
        &["remove-node", node],
        &["credential", "issue", "reader"],
        &["credential", "revoke", "0123456789abcdef"],
    ];
    for url in [&reader, &stager] {
        for args in writes.iter().chain(&operations) {
            cluster.run_as(url, args).fails(Denied, &[]);
        }
        for args in [&["ls"][..], &["show", "m"], &["configure", "m"], &["export", "m", "out.safetensors"]] {
            cluster.run_as(url, args).ok();
        }
    }
    for args in operations {
        cluster.run_as(&writer, args).fails(Denied, &[]);
    }
    for node in [Some(0), None] {
        let store = cluster.connect(&reader, node).await.unwrap();
        assert_error(store.pin("m", 7, "mine", WAIT).await, Denied, &[]);
        assert_error(publish(&store, "m", &small_model(2)).await, Denied, &[]);
        assert_eq!(check_fetch(&store, "m", Selector::Latest, &cut(&small_model(1), &[])).await, 1);
    }
    assert_eq!(cluster.json(&["show", "m"])["pins"], serde_json::json!(["first"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_or_revoked_credential_gets_nothing() {
    let cluster = Cluster::start();
    publish(&cluster.store().await, "m", &small_model(1)).await.unwrap();

    let addresses = cluster.url.split_once('@').unwrap().1;
    cluster.home.run(&["init", "--few-voters", "--dir", "other", "--voters", addresses]).ok();
    let wrong = fs::read_to_string(cluster.home.path("other/admin.url")).unwrap();
    cluster.run_as(wrong.trim(), &["ls"]).fails(Denied, &[]);
    cluster.run_as(&format!("reshard://{addresses}"), &["ls"]).fails(InvalidArgument, &["credential"]);

    let issued = cluster.json(&["credential", "issue", "reader"]);
    let url = issued["url"].as_str().unwrap();
    let mut connected = Vec::new();
    for node in [Some(0), None] {
        let store = cluster.connect(url, node).await.unwrap();
        check_fetch(&store, "m", Selector::Latest, &cut(&small_model(1), &[])).await;
        connected.push(store);
    }
    cluster.json(&["credential", "revoke", issued["id"].as_str().unwrap()]);
    eventually("the credential is refused", || cluster.run_as(url, &["ls"]).code == Some(7));
    for store in connected {
        assert_error(store.get("m", "embed", Selector::Latest, None, WAIT).await, Denied, &[]);
    }
    cluster.run_as(&cluster.url_of("reader"), &["ls"]).ok();

    cluster.json(&["credential", "issue", "writer", "--out", "job.url"]);
    cluster.home.run(&["pin", "m", "1", "kept", "--url-file", "job.url"]).ok();
    cluster.json(&["credential", "revoke", "job.url"]);
    eventually("the file is refused", || cluster.home.run(&["ls", "--url-file", "job.url"]).code == Some(7));
    let admin_file = cluster.dir.join("admin.url");
    cluster.run(&["credential", "revoke", admin_file.to_str().unwrap()]).fails(InvalidArgument, &["own"]);
}
