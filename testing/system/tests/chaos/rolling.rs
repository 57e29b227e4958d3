//! Growing, shrinking and restarting a cluster while the recorded clients of `reshard-chaos` use it.

use std::{fs, path::Path, process::Stdio};

use crate::common::{
    Cluster, Process, eventually, free_addresses,
    tensors::{check_fetch, cut, publish_ranks, small_model},
};
use reshard_client::Selector;
use rustix::process::Signal;
use serde_json::{Value, json};

const RECORD: &str = "record";

/// Waits until every model of the load has a newer version, so that each step meets live traffic.
fn wait_for_commits(cluster: &Cluster) {
    let latest = || -> Vec<_> {
        let models = cluster.json(&["ls"]);
        let load = models.as_array().unwrap().iter().filter(|model| model["model"] != "wide");
        load.map(|model| model["latest"].as_u64()).collect()
    };
    eventually("the load has begun", || !latest().is_empty() && latest().iter().all(Option::is_some));
    let before = latest();
    eventually("every model commits", || latest().iter().zip(&before).all(|(now, before)| now > before));
}

/// The gate between two steps, as the operations guide gives it.
fn wait_for_check(cluster: &Cluster) {
    eventually("`status --check` passes", || cluster.run(&["status", "--check"]).code == Some(0));
}

fn add_store(cluster: &Cluster, name: &str, address: &str) -> Process {
    crate::common::format(&cluster.home.path(name), &cluster.url);
    let mut node =
        cluster.home.command(&["node", "--store", "--dir", name, "--host-id", name, "--listen", address]);
    node.args(["--socket", &format!("{name}.sock")]).env("RESHARD_URL", cluster.url_of("node"));
    Process::start(node.stderr(Stdio::null()))
}

fn restart_in_turn(cluster: &mut Cluster) -> Vec<Process> {
    let restart = |index: usize| {
        let pid = cluster.nodes[index].pid;
        crate::common::signal(pid, Signal::TERM);
        eventually("the node stops", || !crate::common::is_running(pid));
        let process = cluster.restart_node(index);
        wait_for_check(cluster);
        wait_for_commits(cluster);
        process
    };
    (0..3).map(restart).collect()
}

/// Whether the load brought an error on itself. It fences and kills its own trainers, gives bad meta, asks for
/// deleted versions, and waits for versions that those trainers are not publishing or for a pin that isn't moved.
fn is_self_inflicted(model: &Value, call: &str, fields: &Value, error: &Value) -> bool {
    let says = |words| error["message"].as_str().unwrap().contains(words);
    let has_fresh_run = || fields["run"] == format!("run-{:x}", fields["launch"].as_u64().unwrap());
    match (call, error["kind"].as_str().unwrap()) {
        // The trainer that recovers ends its own groups, and skips steps. Each such end begins with an error of one rank,
        // which counts. No end that the leader makes by itself is excused.
        ("open" | "published", "Conflict") if model == "adapter" => {
            let own_doing =
                ["failed to publish", "has closed its writer", "has opened a new writer", "was skipped"];
            own_doing.into_iter().chain(["fenced", "another writer has opened"]).any(says)
        }
        ("open", "Timeout") if model == "adapter" => says("is waiting for"),
        ("published", "InvalidArgument") if model == "adapter" && says("`step") => true,
        ("open", "Conflict" | "InvalidArgument" | "Timeout") => says("fenced") || !has_fresh_run(),
        ("published", _) => ["has fenced this one", "meta isn't JSON", "is taken"].into_iter().any(says),
        ("resolve", "NotFound") => !says("lost"),
        ("resolve", "Timeout") => ["After", "Changed"].iter().any(|it| fields["selector"].get(it).is_some()),
        _ => false,
    }
}

/// Whether a call was told that its version is lost because the load itself had removed that version while it was unsaved.
fn meets_own_removal(entry: &Value, removals: &[Value]) -> bool {
    let (model, call) = (&entry["event"]["call"][0], &entry["event"]["call"][1]);
    let (resolve, saved) = (&call["resolve"]["result"]["Err"], &call["saved"]["result"]["Err"]);
    let (version, error) = if resolve["code"] == "version_lost" {
        (&call["resolve"]["selector"]["Number"], resolve)
    } else if saved["kind"] == "Lost" {
        (&call["saved"]["version"], saved)
    } else {
        return false;
    };
    error["message"].as_str().unwrap().contains("it was removed")
        && removals.iter().any(|removal| {
            removal["event"]["call"] == json!([model, {"removing": version}])
                && removal["from"].as_i64().unwrap() <= entry["to"].as_i64().unwrap()
        })
}

/// The calls that failed. The record check allows failures, since it expects faults, but here there are none.
fn failures(folder: &Path) -> Vec<String> {
    let files =
        fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).filter(|path| path.is_file());
    let texts: Vec<_> = files.map(|path| fs::read_to_string(path).unwrap()).collect();
    // The load was killed, perhaps in the middle of a line.
    let lines = texts.iter().flat_map(|text| text.split_inclusive('\n'));
    let text: String = lines.filter(|line| line.ends_with('\n')).collect();
    let removals = text.lines().filter(|line| line.contains("\"removing\""));
    let removals: Vec<Value> = removals.map(|line| serde_json::from_str(line).unwrap()).collect();
    let failed = |line: &&str| {
        let entry: Value = serde_json::from_str(line).unwrap();
        let (call, fields) = entry["event"]["call"][1].as_object().unwrap().iter().next().unwrap();
        let error = &fields.get("result").unwrap_or(fields)["Err"];
        !is_self_inflicted(&entry["event"]["call"][0], call, fields, error)
            && !meets_own_removal(&entry, &removals)
    };
    text.lines().filter(|line| line.contains("\"Err\"")).filter(failed).map(String::from).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn growing_draining_and_restarting_fail_no_commit_and_no_read() {
    let mut cluster = Cluster::start();
    let mut load = cluster.home.chaos(&["--load", "--seconds", "3600", "--out", RECORD]);
    let mut load = Process::start(load.env("RESHARD_URL", &cluster.url));
    wait_for_commits(&cluster);

    let addresses = free_addresses::<3>();
    let names = ["new-0", "new-1", "new-2"];
    let added = [0, 1, 2].map(|at| add_store(&cluster, names[at], &addresses[at]));
    eventually("they join", || cluster.json(&["status"])["nodes"].as_array().unwrap().len() == 6);
    wait_for_check(&cluster);
    // The load's versions have four extents at most, too few to reach six stores.
    let ranks: Vec<_> = (0..8).map(|rank| cut(&small_model(1), &[(rank, 8)])).collect();
    publish_ranks(&[cluster.store().await], "wide", &ranks, Default::default()).await.unwrap();
    eventually("all six stores hold extents", || {
        let status = cluster.json(&["status"]);
        status["nodes"].as_array().unwrap().iter().filter(|node| node["extents"] != 0).count() == 6
    });
    for (name, mut node) in names.into_iter().zip(added) {
        cluster.json(&["drain", name]);
        assert_eq!(node.stop(Signal::TERM).code(), Some(0));
        cluster.json(&["remove-node", name]);
        wait_for_check(&cluster);
    }
    let _restarted = restart_in_turn(&mut cluster);
    check_fetch(&cluster.store().await, "wide", Selector::Latest, &cut(&small_model(1), &[])).await;

    for node in &cluster.nodes {
        cluster.home.run_chaos(&["--list-extents", node.dir.to_str().unwrap(), "--out", RECORD]).ok();
    }
    load.stop(Signal::KILL);
    let report = cluster.home.run_chaos(&["--check", RECORD, "--json"]).json();
    println!("{report}");
    for evidence in ["versions", "reads", "versions_on_disk"] {
        assert!(report["checked"][evidence].as_u64().unwrap() > 0, "no {evidence} were checked");
    }
    assert_eq!(failures(&cluster.home.path(RECORD)), [""; 0]);
}
