//! What `ls`, `show` and `status` print, and how every command treats its terminal.

use std::{io, path::Path};

use crate::common::{
    Cluster, Home, Ran, WAIT, assert_mentions, eventually,
    tensors::{cut, publish, random_model, shards, small_model, sources},
};
use futures::future::try_join_all;
use reshard_client::{ErrorKind::*, PublishOptions, Selector, WriterOptions};
use serde_json::{Value, json};

#[tokio::test(flavor = "multi_thread")]
async fn ls_and_show_describe_a_version() {
    let cluster = Cluster::start();
    let store = cluster.store().await;
    let model = small_model(1);
    let bytes: u64 = model.values().map(|tensor| tensor.bytes.len() as u64).sum();
    for _ in 0..2 {
        publish(&store, "policy", &model).await.unwrap();
    }
    cluster.run(&["pin", "policy", "1", "first"]).ok();

    let listed = cluster.json(&["ls"]);
    assert_eq!(listed, json!([cluster.json(&["ls", "policy"])]));
    assert_eq!((&listed[0]["latest"], &listed[0]["versions"][0]["pins"]), (&json!(2), &json!(["first"])));
    assert_mentions(&cluster.run(&["ls"]).ok(), &["policy", "39.9 KiB"]);
    assert_mentions(&cluster.run(&["ls", "policy"]).ok(), &["VERSION", "first"]);

    let shown = cluster.json(&["show", "policy", "first"]);
    assert_eq!(
        [&shown["version"], &shown["world_size"], &shown["bytes"]],
        [1, 2, bytes].map(Value::from).each_ref()
    );
    let mut tensors = shown["tensors"].as_array().unwrap().clone();
    tensors.sort_by_key(|tensor| tensor["name"].to_string());
    let describe = |(name, tensor): (&String, &crate::common::tensors::Tensor)| json!({ "name": name, "dtype": tensor.dtype.to_string().to_lowercase(), "shape": tensor.shape, "alias_of": null });
    assert_eq!(tensors, model.iter().map(describe).collect::<Vec<_>>());
    let stored = shown["stores"].as_array().unwrap().iter().map(|store| store["bytes"].as_u64().unwrap());
    assert_eq!(stored.sum::<u64>(), 2 * bytes);
    assert_mentions(
        &cluster.run(&["show", "policy"]).ok(),
        &["layer.conv", "[3, 5, 7, 2]", &cluster.nodes[0].address],
    );

    cluster.run(&["ls", "ghost"]).fails(NotFound, &["\"ghost\""]);
    cluster.run(&["show", "ghost"]).fails(NotFound, &["\"ghost\""]);
    cluster.run(&["show", "policy", "9"]).fails(NotFound, &["version 9"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn status_is_healthy_right_after_a_commit() {
    let cluster = Cluster::start();
    let store = cluster.store().await;
    publish(&store, "m", &small_model(1)).await.unwrap();
    assert_eq!(cluster.json(&["status", "--check"])["health"], "healthy");
}

#[tokio::test(flavor = "multi_thread")]
async fn status_is_not_healthy_on_a_killed_voters_last_heartbeat() {
    let cluster = Cluster::start();
    let store = cluster.store().await;
    cluster.wait_until_healthy();
    let status = store.status(WAIT).await.unwrap();
    let follower = &status.voters.iter().find(|voter| !voter.leader).unwrap().address;
    cluster.nodes.iter().find(|node| node.address == *follower).unwrap().kill();
    let problems = store.status(WAIT).await.unwrap().problems();
    assert!(problems.iter().any(|problem| problem.contains(follower)), "{problems:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn status_names_holds_late_ranks_and_dead_nodes() {
    let cluster = Cluster::start();
    let store = cluster.store().await;
    publish(&store, "m", &small_model(1)).await.unwrap();
    cluster.wait_until_healthy();

    let _held = store.hold("m", Selector::Latest, WAIT).await.unwrap();
    let ranks = [0, 1, 2].map(|rank| cut(&small_model(2), &[(rank, 3)]));
    let group = WriterOptions {
        world_size: 3,
        launch: Some(store.launch()),
        run: "launch".into(),
        ..WriterOptions::default()
    };
    let opens = (0..).zip(&ranks).map(|(rank, pieces)| {
        store.writer("m", shards(pieces), WriterOptions { rank, ..group.clone() }, WAIT)
    });
    let mut writers = try_join_all(opens).await.unwrap();
    let options = PublishOptions { step: Some(2), ..Default::default() };
    writers[1].publish(&sources(&ranks[1]), options, WAIT).await.unwrap();
    let waiting = json!([{ "model": "m", "run": "launch", "world_size": 3, "phase": "publishing", "waiting_for": [0, 2] }]);
    eventually("the publish shows", || cluster.json(&["status"])["groups"] == waiting);
    let hold = &cluster.json(&["status"])["holds"][0];
    assert_eq!((&hold["model"], &hold["version"], &hold["holds"]), (&json!("m"), &json!(1), &json!(1)));
    assert_mentions(&cluster.run(&["status"]).ok(), &["healthy", "leader", "ranks 0, 2", "HELD MODEL"]);

    cluster.nodes[2].kill();
    let down = format!("{} is down", cluster.nodes[2].address);
    eventually("the node shows as down", || {
        cluster.json(&["status"])["problems"].to_string().contains(&down)
    });
    let checked = cluster.run(&["status", "--check"]);
    assert_eq!(checked.code, Some(5));
    assert_mentions(&checked.stdout, &["degraded", "DOWN"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn names_cannot_steer_a_terminal() {
    let cluster = Cluster::start();
    let store = cluster.store().await;
    let name = "../\u{1b}[2J\r\u{9b}\u{202e}";
    publish(&store, name, &random_model(1, &[(name, safetensors::Dtype::U8, &[4])])).await.unwrap();
    let _held = store.hold(name, Selector::Latest, WAIT).await.unwrap();
    let commands: [&[&str]; 8] = [
        &["pin", name, "1", name],
        &["ls"],
        &["ls", name],
        &["show", name],
        &["status"],
        &["configure", name],
        &["rm", name],
        &["ls", "--timeout", name],
    ];
    for args in commands {
        let Ran { stdout, stderr, .. } = cluster.run(args);
        let printed = stdout + &stderr;
        assert!(
            printed.contains("../") && !printed.contains(['\u{1b}', '\r', '\u{9b}', '\u{202e}']),
            "{printed:?}"
        );
    }
    assert_eq!(cluster.json(&["ls"])[0]["model"], name);
}

#[test]
fn a_closed_pipe_is_not_a_failure() {
    let cluster = Cluster::start();
    let workload = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../bench/workloads/halvard-small.json");
    for (args, code) in [
        (&["status"][..], 0),
        (&["--help"], 0),
        (&["plan", workload.to_str().unwrap()], 0),
        (&["ls", "ghost"], 3),
    ] {
        let (reader, writer) = io::pipe().unwrap();
        drop(reader);
        let status = cluster.home.command(args).stdout(writer.try_clone().unwrap()).stderr(writer).status();
        assert_eq!(status.unwrap().code(), Some(code), "{args:?}");
    }
}

#[test]
fn plan_and_bench_run_from_the_command() {
    let home = Home::new();
    let workload = json!({
        "name": "tiny", "seed": 1, "versions": 2,
        "tensors": [{ "name": "w.{i}", "shape": [64, 48], "dtype": "bf16", "count": 3 }],
        "writers": { "mesh": [9], "rules": [{ "match": "*", "placements": ["S0"] }] },
        "readers": [{ "name": "serve", "mesh": [2], "rules": [{ "match": "*", "placements": ["S1"] }] }],
    });
    std::fs::write(home.path("tiny.json"), workload.to_string()).unwrap();
    assert!(home.run(&["plan", "tiny.json", "--json"]).json().is_object());
    let report = home.run(&["bench", "tiny.json", "--json"]).json();
    assert_eq!([&report["wrong_bytes"], &report["verified_bytes"]], [&json!(0), &json!(2 * 3 * 64 * 48 * 2)]);

    std::fs::write(home.path("typo.json"), workload.to_string().replace("placements", "plaecments")).unwrap();
    for command in ["plan", "bench"] {
        home.run(&[command, "typo.json"]).fails(InvalidArgument, &["plaecments"]);
    }
    assert!(!home.run(&["--help"]).ok().contains("bench-worker"));
}
