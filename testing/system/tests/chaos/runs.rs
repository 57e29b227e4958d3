//! A short, seeded share of `reshard-chaos`, and its modes for separate machines.

use std::{fs, process::Stdio, sync::Mutex};

use crate::common::{Cluster, Home, Ran};
use reshard_client::ErrorKind;
use serde_json::Value;

#[track_caller]
fn assert_checked(report: &Value, counts: &[&str]) {
    assert_eq!(report["violation_count"], 0, "{report}");
    for count in counts {
        assert!(report["checked"][count].as_u64() > Some(0), "no {count} in {report}");
    }
}

/// Two whole clusters under load are too much for a small machine.
static ONE_RUN_AT_A_TIME: Mutex<()> = Mutex::new(());

/// Without root, the faults that need it are skipped.
#[test]
fn a_seeded_run_keeps_every_promise_and_leaves_nothing_behind() {
    let (home, _turn) = (Home::new(), ONE_RUN_AT_A_TIME.lock());
    let report = home.run_chaos(&["--seed", "1", "--seconds", "40", "--dir", "disks", "--json"]).json();
    assert_checked(&report, &["versions", "reads", "ordered_calls", "versions_on_disk"]);
    assert!(report["fault_count"].as_u64() > Some(0), "{report}");
    for way in [
        "longest_chain",
        "compactions",
        "loose_deltas",
        "patches",
        "patches_of_mirrors",
        "patches_of_shared_memory",
        "patches_by_polling",
        "spills",
    ] {
        assert!(report["reached"][way].as_u64() > Some(0), "no {way} in {report}");
    }
    assert_eq!(fs::read_dir(home.path("disks")).unwrap().count(), 0);
    for (kind, why) in report["skipped"].as_object().unwrap() {
        reshard_kit::skip(format!("{kind}: {why}"));
    }
}

#[test]
fn faults_between_commit_and_saving_lose_nothing() {
    let (home, _turn) = (Home::new(), ONE_RUN_AT_A_TIME.lock());
    let kinds = "kill,kill-writer,flip-extents";
    let report = home.run_chaos(&["--seed", "1", "--seconds", "5", "--faults", kinds, "--json"]).json();
    assert_checked(&report, &["versions", "reads", "versions_on_disk"]);
    let reached = &report["reached"];
    assert_ne!(reached["unsaved_versions"], 0, "{report}");
    assert!(!reached["faults_in_window"].as_object().unwrap().is_empty(), "{report}");
}

#[test]
fn trainers_are_relaunched_in_old_and_new_layouts_while_nodes_fail() {
    let (home, _turn) = (Home::new(), ONE_RUN_AT_A_TIME.lock());
    // Launches draw their layouts and weights at random, so one short run may miss either way.
    let mut unreached = vec!["chains_across_launches", "patches_into_new_layouts"];
    for seed in ["1", "2", "3", "4", "5"] {
        let faults = "kill-writer,kill,pause";
        let report = home.run_chaos(&["--seed", seed, "--seconds", "7", "--faults", faults, "--json"]).json();
        assert_checked(&report, &["versions", "reads", "versions_on_disk"]);
        unreached.retain(|way| report["reached"][way] == 0);
        if unreached.is_empty() {
            return;
        }
    }
    panic!("no run had any {unreached:?}");
}

#[test]
fn slow_parts_break_no_promise() {
    let (home, _turn) = (Home::new(), ONE_RUN_AT_A_TIME.lock());
    let kinds = "slow-disk,hang-disk,half-cpu,pause-transfer";
    let report = home.run_chaos(&["--seed", "1", "--seconds", "15", "--faults", kinds, "--json"]).json();
    assert_checked(&report, &["versions", "reads", "ordered_calls", "versions_on_disk"]);
    assert!(report["fault_count"].as_u64() > Some(0), "{report}");
}

#[test]
fn a_drill_under_load_keeps_every_promise() {
    let (home, _turn) = (Home::new(), ONE_RUN_AT_A_TIME.lock());
    let drill = ["--seed", "1", "--seconds", "1", "--voters", "3", "--faults", "flip-both", "--json"];
    let report = home.run_chaos(&drill).json();
    assert_checked(&report, &["versions", "reads", "ordered_calls", "versions_on_disk"]);
    assert_eq!(report["faults"]["flip-both"], 1, "{report}");
}

#[test]
fn the_loss_of_a_rack_with_voters_loses_nothing() {
    let (home, _turn) = (Home::new(), ONE_RUN_AT_A_TIME.lock());
    let report = home
        .run_chaos(&["--seed", "1", "--seconds", "1", "--racks", "--faults", "wipe-rack", "--json"])
        .json();
    assert_checked(&report, &["versions", "reads", "versions_on_disk"]);
    assert!(report["faults"]["wipe-rack"].as_u64() > Some(0), "{report}");
}

#[test]
fn records_from_several_machines_are_judged_together() {
    let (home, cluster) = (Home::new(), Cluster::start());
    // The part that ends first has trainers that the other's readers wait for.
    let loads = [("0/2", "3", "records/a"), ("1/2", "6", "records/b")].map(|(part, seconds, out)| {
        let mut load = home.chaos(&["--load", "--seconds", seconds, "--part", part, "--out", out]);
        load.env("RESHARD_URL", &cluster.url).stdout(Stdio::null()).spawn().unwrap()
    });
    assert_eq!(loads.map(|mut load| load.wait().unwrap().code()), [Some(0); 2]);

    let list = |node: &crate::common::Node, survey: &str| {
        let mut list = home.chaos(&["--survey", survey, "--out", "records/c", "--list-extents"]);
        Ran::of(list.arg(&node.dir)).ok()
    };
    let check = || home.run_chaos(&["--check", "records", "--skew-ms", "5", "--json"]);
    cluster.nodes.iter().for_each(|node| _ = list(node, "all"));
    assert_checked(&check().json(), &["versions", "reads", "versions_on_disk"]);

    // One node is not two, however often it is listed.
    (0..2).for_each(|_| _ = list(&cluster.nodes[0], "one"));
    let ran = check();
    assert_eq!(ran.code, Some(1), "{ran:?}");
    assert_eq!(serde_json::from_str::<Value>(&ran.stdout).unwrap()["violations"][0]["rule"], "copies");
}

#[test]
fn bad_input_is_refused() {
    let home = Home::new();
    let refused =
        |args: &[&str], words: &[&str]| home.run_chaos(args).fails(ErrorKind::InvalidArgument, words);
    refused(&["--check", "."], &["no record"]);
    fs::write(home.path("a.record"), "{}\n").unwrap();
    refused(&["--check", "."], &["line 1", "a.record"]);
    refused(&["--out", "."], &["not empty"]);
    refused(&["--list-extents", ".", "--out", "out"], &["node.json"]);
    refused(&["--load", "--url", "x", "--out", "out", "--part", "2/2"], &["I/N"]);
}
