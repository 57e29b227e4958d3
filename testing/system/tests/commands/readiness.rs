//! `/readyz`, as a disruption budget relies on it.

use crate::common::{
    Cluster, Home, eventually, free_addresses,
    http::get,
    member,
    tensors::{publish, small_model},
};

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_has_started_is_not_ready_while_an_extent_has_one_copy() {
    let [http] = free_addresses();
    let mut cluster = Cluster::start_in(&Home::new(), &["--nodes", "4", "--http", &http]);
    let writer = cluster.connect(&cluster.url, Some(3)).await.unwrap();
    publish(&writer, "m", &small_model(1)).await.unwrap();
    assert_ne!(member(&cluster.json(&["status"]), &cluster.nodes[3].address)["extents"], 0);
    eventually("it is ready", || get(&http, "/readyz", "").0 == 200);

    let process = |cluster: &Cluster| {
        let status = cluster.json(&["status"]);
        let node = member(&status, &cluster.nodes[0].address);
        (node["alive"] == true && node["ready"] == true).then(|| node["process"].clone())
    };
    let old = process(&cluster);
    cluster.nodes[3].kill();
    cluster.nodes[0].kill();
    let _first = cluster.restart_node(0);
    eventually("the node is back", || process(&cluster).is_some_and(|new| Some(new) != old));
    // Only a very slow machine has had the time for repair.
    let code = get(&http, "/readyz", "").0;
    assert!(code == 503 || cluster.json(&["status"])["extents_with_one_copy"] == 0);

    let _last = cluster.restart_node(3);
    eventually("it is ready again", || get(&http, "/readyz", "").0 == 200);
}
