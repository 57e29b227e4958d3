//! `reshard bench`, with real nodes and ranks.

use std::{fs, net::TcpListener, process::Stdio, thread};

use crate::common::{Home, Process, Ran, eventually, is_running};
use reshard_client::ErrorKind::{Full, InvalidArgument, Unavailable};
use rustix::process::Signal;
use serde_json::{Value, json};

const MODEL_BYTES: u64 = 6 * 70 * 45 * 2 + 4;

fn workload() -> Value {
    let rules = |placements: Value| json!([{ "match": "w.*", "placements": placements }, { "match": "*", "placements": ["R", "R"] }]);
    json!({
        "name": "small", "seed": 5, "versions": 3, "changed_fraction": 0.1,
        "tensors": [
            { "name": "w.{i}", "count": 6, "shape": [70, 45], "dtype": "bf16" },
            { "name": "scale", "shape": [], "dtype": "f32" }
        ],
        "writers": { "mesh": [17, 1], "rules": rules(json!(["S0", "R"])) },
        "readers": [{ "name": "columns", "mesh": [2, 8], "rules": rules(json!(["R", "S1"])) }],
    })
}

fn home_with(workload: &Value) -> Home {
    let home = Home::new();
    fs::write(home.path("job.json"), workload.to_string()).unwrap();
    home
}

fn bench(home: &Home, options: &[&str]) -> Ran {
    home.run(&[&["bench", "job.json", "--json", "--dir", "runs"], options].concat())
}

fn column(report: &Value, key: &str) -> Value {
    report["versions"].as_array().unwrap().iter().map(|version| version[key].clone()).collect()
}

#[track_caller]
fn assert_all_right(report: &Value, versions: u64) {
    let totals = ["wrong_bytes", "failed_reads", "verified_bytes"].map(|key| report[key].as_u64().unwrap());
    // Each of a host's 8 ranks holds the scalar.
    assert_eq!(totals, [0, 0, versions * 2 * (MODEL_BYTES + 7 * 4)], "{report}");
}

fn leftovers(home: &Home) -> usize {
    fs::read_dir(home.path("runs")).map_or(0, Iterator::count)
}

#[test]
fn every_variant_reads_every_byte() {
    let home = home_with(&workload());
    let variants: [&[&str]; 3] = [
        &["--timeline", "time.svg", "--times", "times.jsonl", "--bound-mbit", "8"],
        &["--stores", "2", "--no-stagers", "--tls"],
        &["--durability", "memory", "--no-relay", "--no-delta", "--plain"],
    ];
    for options in variants {
        let report = bench(&home, options).json();
        assert_all_right(&report, 3);
        assert_eq!(column(&report, "needed_bytes"), json!(vec![2 * MODEL_BYTES; 3]));
        assert!(report["versions"][0]["received_bytes"].as_u64().unwrap() >= 2 * MODEL_BYTES, "{report}");
        assert!(report["versions"][0]["store_sent_bytes"].as_u64().unwrap() >= MODEL_BYTES, "{report}");
        assert_eq!(report["bound_s"].as_f64(), options.contains(&"8").then_some(MODEL_BYTES as f64 / 1e6));
        assert_eq!(leftovers(&home), 0);
    }
    let times = fs::read_to_string(home.path("times.jsonl")).unwrap();
    let last: Value = serde_json::from_str(times.lines().nth(2).unwrap()).unwrap();
    let readers = last["hosts"].as_array().unwrap().last().unwrap();
    assert!(readers["applied_s"][0].as_f64().unwrap() >= readers["staged_s"][0].as_f64().unwrap(), "{last}");
    assert!(fs::read_to_string(home.path("time.svg")).unwrap().contains(">reader-1<"));
}

#[test]
fn groups_read_on_their_own_schedules() {
    let mut workload = workload();
    let schedules = [("every", 3), ("lag", 5), ("from_version", 5), ("start_delay_ms", 20)];
    let rules = json!([{ "match": "w.0", "placements": ["S1"] }]);
    let group = |(key, value): (&str, u64)| json!({ "name": key, key: value, "mesh": [2], "rules": rules });
    workload["readers"] = schedules.map(group).into_iter().collect();
    let report = bench(&home_with(&workload), &["--versions", "6"]).json();

    let reads_in = |name: &str| {
        (1..=6).filter(|version| report["versions"][version - 1]["groups"][name].is_f64()).collect::<Vec<_>>()
    };
    assert_eq!(schedules.map(|(name, _)| reads_in(name)), [&[3, 6][..], &[6], &[5, 6], &[1, 2, 3, 4, 5, 6]]);
    assert_eq!(report["verified_bytes"], 11 * 70 * 45 * 2);
    assert!(report["versions"][0]["sync_s"].is_null() && report["versions"][2]["sync_s"].is_f64());
}

#[test]
fn faults_strike_and_are_undone() {
    let mut workload = workload();
    let faults = [
        ("kill", json!(1)),
        ("pause", json!("leader")),
        ("kill", json!("stager:1")),
        ("kill_wipe", json!(2)),
    ];
    let fault = |((action, node), version): (&(&str, Value), u64)| json!({ "version": version, "phase": "publish", "at": 0, "action": action, "node": node, "for_ms": 300 });
    workload["versions"] = json!(6);
    workload["faults"] = faults.iter().zip(2..).map(fault).collect();
    let report = bench(&home_with(&workload), &[]).json();
    assert_all_right(&report, 6);
    assert_eq!(column(&report, "faulted"), json!([false, true, true, true, true, false]));
    assert_eq!(report["versions"][3]["faults"][0]["host"], "reader-1");

    workload["faults"][0]["action"] = json!("slow");
    bench(&home_with(&workload), &[]).fails(InvalidArgument, &["faults[0].action", "--link-mbit"]);
}

#[test]
fn slow_parts_strike_and_may_last_for_several_versions() {
    let mut workload = workload();
    let fault = |version: u64, action: &str, node: Value, (end, value): (&str, u64)| json!({ "version": version, "phase": "publish", "at": 0, "action": action, "node": node, end: value });
    workload["versions"] = json!(7);
    workload["faults"] = json!([
        fault(2, "hang_disk", json!(1), ("for_ms", 300)),
        fault(3, "slow_disk", json!("leader"), ("for_ms", 300)),
        fault(4, "pause_ranks", json!("reader:1"), ("for_ms", 300)),
        fault(5, "half_cpu", json!("reader:0"), ("until_version", 6)),
    ]);
    let report = bench(&home_with(&workload), &["--no-stagers"]).json();
    assert_all_right(&report, 7);
    assert_eq!(column(&report, "faulted"), json!([false, true, true, true, true, true, false]));
    assert_eq!(report["versions"][3]["faults"][0]["host"], "reader-1");

    workload["faults"][0]["node"] = json!("reader:0");
    bench(&home_with(&workload), &["--no-stagers"]).fails(InvalidArgument, &["faults[0].node", "no node"]);
}

#[test]
fn readers_that_start_with_a_version_pull_only_the_changes() {
    let mut workload = workload();
    (workload["versions"], workload["changed_fraction"]) = (json!(3), json!(0.01));
    workload["tensors"][0]["shape"] = json!([512, 512]);
    workload["readers"][0]["from_version"] = json!(3);
    workload["readers"][0]["starts_with"] = json!(1);
    let report = bench(&home_with(&workload), &[]).json();
    assert_eq!(report["wrong_bytes"], 0, "{report}");
    assert!(
        (1..report["model_bytes"].as_u64().unwrap() / 8)
            .contains(&report["versions"][2]["received_bytes"].as_u64().unwrap()),
        "{report}"
    );
}

#[test]
fn steps_survive_spoiled_arrays_a_returning_store_a_relaunch_and_a_late_host() {
    let mut workload = workload();
    workload["versions"] = json!(7);
    workload["changes"] = json!("steps");
    workload["spoiled_fraction"] = json!(0.25);
    workload["writers"]["relaunch_at"] = json!([5]);
    workload["readers"][0]["late"] = json!({ "hosts": 1, "from_version": 6 });
    workload["faults"] = json!([{ "version": 3, "down_from": 2, "phase": "publish", "at": 0, "action": "return", "node": 1, "for_ms": 0 }]);
    let home = home_with(&workload);
    let report = bench(&home, &["--report", "report.json"]).json();
    assert_eq!(
        report,
        serde_json::from_slice::<Value>(&fs::read(home.path("report.json")).unwrap()).unwrap()
    );

    let totals = ["wrong_bytes", "failed_reads", "verified_bytes"].map(|key| report[key].as_u64().unwrap());
    assert_eq!(totals, [0, 0, (7 + 2) * (MODEL_BYTES + 7 * 4)], "{report}");
    assert_eq!(report["versions"][2]["faults"][0]["action"], "return");
    assert!(
        report["versions"][4]["reopen_writers_s"].is_f64()
            && report["versions"][5]["reopen_writers_s"].is_null()
    );
    assert!(report["versions"][5]["groups"]["columns-late"].is_f64());
    // A host's first read changes all of its demand, in which the scalar counts once.
    let changed = |version: usize| report["versions"][version - 1]["changed_bytes"].as_u64().unwrap();
    assert_eq!(changed(1), MODEL_BYTES);
    for step in [changed(2), changed(5), changed(6) - MODEL_BYTES, changed(7) / 2] {
        assert!((MODEL_BYTES / 12..MODEL_BYTES / 8).contains(&step), "{report}");
    }
    assert!(report["versions"][0]["disk_used_bytes"].as_u64().unwrap() >= 2 * MODEL_BYTES);
    assert!(report["versions"][6]["stager_memory_bytes"].as_u64().unwrap() > 0);
    assert_eq!(report["summary"]["sync_s"]["count"], 6);
}

#[test]
fn events_report_a_restart_and_relaunches_with_other_meshes() {
    let mut workload = workload();
    workload["versions"] = json!(4);
    workload["writers"]["mesh"] = json!([3, 1]);
    workload["writers"]["relaunch_at"] = json!([3, 4]);
    workload["writers"]["relaunch_meshes"] = json!({ "3": [9, 1], "4": [2, 1] });
    workload["writers"]["relaunch_pauses_ms"] = json!({ "4": 500 });
    workload["faults"] =
        json!([{ "version": 2, "phase": "publish", "at": 0, "action": "restart", "node": 1, "for_ms": 0 }]);
    workload["events"] = json!({ "restart": [2], "relaunches": [3, 4] });
    let home = home_with(&workload);
    let script = format!(
        "IFS= read -r setup; echo \"$setup\" >> {:?}; {{ echo \"$setup\"; cat; }} | {:?} bench-worker",
        home.path("setups"),
        env!("CARGO_BIN_EXE_reshard-tested")
    );
    fs::write(home.path("rank.sh"), script).unwrap();
    let script = format!(
        "echo $3 >> {:?}; exec {:?} \"$@\"",
        home.path("upgraded"),
        env!("CARGO_BIN_EXE_reshard-tested")
    );
    fs::write(home.path("node.sh"), script).unwrap();
    let [rank, node] = ["rank.sh", "node.sh"].map(|name| format!("sh {}", home.path(name).display()));
    let report = bench(&home, &["--rank-command", &rank, "--upgrade-command", &node]).json();
    assert_all_right(&report, 4);
    assert_eq!(fs::read_to_string(home.path("upgraded")).unwrap(), "trainer-1\n");

    let setups = fs::read_to_string(home.path("setups")).unwrap();
    assert_eq!([3, 9, 2].map(|size| setups.matches(&format!("\"world_size\":{size},")).count()), [3, 9, 2]);
    let figure = |version: usize, key: &str| report["versions"][version - 1][key].as_f64().unwrap();
    assert!(figure(4, "began_s") - figure(3, "began_s") >= 0.5, "{report}");
    assert!((1..=4).all(|version| figure(version, "saved_s") >= figure(version, "commit_s")), "{report}");
    assert!(figure(1, "store_received_bytes") >= MODEL_BYTES as f64, "{report}");
    assert_eq!(report["summary"]["saved_s"]["count"], 3);
    assert_eq!(report["versions"][1]["faults"][0]["action"], "restart");
    let [restart, relaunches] = &report["events"].as_array().unwrap()[..] else { panic!("{report}") };
    assert_eq!((&restart["name"], &relaunches["versions"]), (&json!("restart"), &json!([3, 4])));
    assert_eq!(relaunches["sync_s"]["worst"], figure(3, "sync_s").max(figure(4, "sync_s")));
    assert_eq!(restart["received_bytes"], report["versions"][1]["received_bytes"]);
}

#[test]
fn shares_follow_their_lists_and_publishes_keep_their_interval() {
    let mut workload = workload();
    workload["versions"] = json!(5);
    workload["changed_fraction"] = json!([0.5, 0, 0.1]);
    workload["interval_ms"] = json!(400);
    workload["tensors"][1]["changed_fraction"] = json!(1);
    let report = bench(&home_with(&workload), &[]).json();
    assert_all_right(&report, 5);
    let versions = report["versions"].as_array().unwrap();
    for (version, share) in versions.iter().zip([1.0, 0.5, 0.0, 0.1, 0.1]) {
        let number = |key: &str| version[key].as_f64().unwrap();
        assert!((number("changed_bytes") / number("needed_bytes") - share).abs() < 0.02, "{version}");
        assert!(number("began_s") >= 0.4 * (number("version") - 1.0), "{version}");
        assert!((0.0..=number("sync_s")).contains(&number("median_host_sync_s")), "{version}");
        assert!(["reader-0", "reader-1"].contains(&version["slowest_host"].as_str().unwrap()));
    }
    assert_eq!(versions[2]["changed_elements"], 2, "only each host's scalar changed");
}

#[test]
fn hosts_leave_and_readers_are_replaced() {
    let mut workload = workload();
    let mut leaving = workload["readers"][0].clone();
    (leaving["name"], leaving["until_version"]) = (json!("leaving"), json!(1));
    workload["readers"][0]["turnover"] = json!(1);
    workload["readers"].as_array_mut().unwrap().push(leaving);
    workload["faults"] =
        json!([{ "version": 2, "phase": "publish", "at": 0, "action": "pause", "node": 1, "for_ms": 1 }]);
    let report = bench(&home_with(&workload), &[]).json();
    assert_all_right(&report, 3 + 1);
    // A new process has no earlier version, so all is new to it, and it isn't among the readers that stay.
    assert_eq!(column(&report, "changed_bytes"), json!([4, 2, 2].map(|hosts| hosts * MODEL_BYTES)));
    assert!(report["versions"][2]["healthy_sync_s"].is_null() && report["versions"][2]["sync_s"].is_f64());

    workload["faults"][0]["node"] = json!("stager:2");
    bench(&home_with(&workload), &[]).fails(InvalidArgument, &["faults[0].node", "has left"]);
}

#[test]
fn a_fault_waits_for_its_share_of_a_sparse_publish() {
    // One writer publishes only once the killed node has started again, so the fault can't wait for the commit.
    let mut workload = workload();
    workload["changed_fraction"] = json!(0.02);
    workload["tensors"][0]["shape"] = json!([680, 450]);
    workload["faults"] = json!([{ "version": 3, "phase": "publish", "at": 0.5, "action": "kill", "node": "stager:0", "for_ms": 0 }]);
    let home = home_with(&workload);
    let script = r#"IFS= read -r setup
{
    printf '%s\n' "$setup"
    while IFS= read -r order; do
        case "$setup $last $order" in *'"writer":{"rank":16,'*'"version":3'*publish*)
            until [ "$(grep -c 'the node has started' runs/*/logs/reader-0.log)" = 2 ]; do sleep 0.1; done
        esac
        printf '%s\n' "$order"
        last=$order
    done
} | "$1" bench-worker"#;
    fs::write(home.path("rank.sh"), script).unwrap();
    let rank = format!("sh rank.sh {}", env!("CARGO_BIN_EXE_reshard-tested"));
    let report = bench(&home, &["--rank-command", &rank]).json();
    let at = report["versions"][2]["faults"][0]["at"].as_f64().unwrap();
    assert!((0.4..1.0).contains(&at), "{report}");
}

#[test]
fn wrong_bytes_fail_the_run() {
    // Writers get another seed than readers.
    let home = home_with(&workload());
    let script = format!(
        r#"sed -u '/"world_size"/s/"seed":5/"seed":6/' | '{}' bench-worker"#,
        env!("CARGO_BIN_EXE_reshard-tested")
    );
    fs::write(home.path("rank.sh"), script).unwrap();
    let ran = bench(&home, &["--versions", "1", "--rank-command", "sh rank.sh"]);
    let report: Value = serde_json::from_str(&ran.stdout).unwrap();
    assert_eq!(ran.code, Some(1));
    assert!(report["wrong_bytes"].as_u64().unwrap() > 2 * MODEL_BYTES * 9 / 10, "{report}");
}

#[test]
fn what_cannot_run_is_an_error_that_says_why() {
    let home = home_with(&workload());
    fs::write(home.path("rank.sh"), "echo last words >&2; exit 9").unwrap();
    bench(&home, &["--rank-command", "sh rank.sh"]).fails(Unavailable, &["ended", "last words"]);
    bench(&home, &["--node-arg", "--misspelt"]).fails(Unavailable, &["the node on", "--misspelt"]);
    assert_eq!(leftovers(&home), 0);

    let mut huge = workload();
    huge["tensors"][0]["shape"] = json!([700_000, 1_000_000]);
    bench(&home_with(&huge), &[]).fails(Full, &["needs about", "memory"]);
}

#[test]
fn nothing_outlives_the_command() {
    for signal in [Signal::INT, Signal::KILL] {
        let home = home_with(&workload());
        // These ranks note their ids and never answer.
        fs::write(home.path("rank.sh"), "echo $$ >> pids; exec sleep 1000").unwrap();
        let arguments = ["bench", "job.json", "--dir", "runs", "--rank-command", "sh rank.sh"];
        let mut bench = Process::start(home.command(&arguments).stderr(Stdio::null()));
        let pids = || fs::read_to_string(home.path("pids")).unwrap_or_default();
        eventually("all ranks start", || pids().lines().count() == 33);
        let children = children_of(bench.0.id());
        assert!(children.len() >= 33 + 5);

        assert!(!bench.stop(signal).success());
        eventually("all processes end", || !children.iter().copied().any(is_running));
        assert_eq!(leftovers(&home), 0);
    }
}

fn children_of(parent: u32) -> Vec<u32> {
    let pids =
        fs::read_dir("/proc").unwrap().flatten().filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    let status = |pid: &u32| fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    pids.filter(|pid| status(pid).contains(&format!("\nPPid:\t{parent}\n"))).collect()
}

#[test]
fn machines_share_a_run_if_they_agree() {
    let home = home_with(&workload());
    fs::write(home.path("secret"), "a secret for this test alone").unwrap();
    // An address of this process's own keeps its ports apart from those of other tests.
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    let address = format!("127.{}.{middle}.{low}", high + 1);
    let is_free = |first: &u16| (*first..first + 20).all(|port| TcpListener::bind((&*address, port)).is_ok());
    let port = (9000..9900).step_by(20).find(is_free).unwrap();
    let machines = format!("{address}:{port},{address}:{}", port + 10);
    let run = |follower_options: &[&str]| {
        let shared = ["--machines", &machines, "--secret-file", "secret", "--machine"];
        thread::scope(|scope| {
            let follower = scope.spawn(|| bench(&home, &[&shared[..], &["1"], follower_options].concat()));
            (bench(&home, &[&shared[..], &["0", "--probe"]].concat()), follower.join().unwrap())
        })
    };

    let (coordinator, follower) = run(&[]);
    let report = coordinator.json();
    assert_all_right(&report, 3);
    assert_eq!(follower.ok(), "");
    for (machine, rate) in
        ["copy_all_cores", "disk_write", "link"].into_iter().flat_map(|rate| [(0, rate), (1, rate)])
    {
        assert!(report["machines"][machine][rate].as_f64().unwrap() > 0.0);
    }

    let (coordinator, follower) = run(&["--no-stagers"]);
    coordinator.fails(InvalidArgument, &["the machines differ"]);
    follower.fails(InvalidArgument, &["the machines differ"]);
    assert_eq!(leftovers(&home), 0);
}

#[test]
fn a_revert_is_one_more_version_and_every_version_is_waited_for() {
    let home = home_with(&workload());
    let report = bench(&home, &["--set", "revert=true"]).json();
    assert_all_right(&report, 4);
    assert_eq!(column(&report, "reverted_to"), json!([null, null, null, 2]));
    let changed = column(&report, "changed_elements");
    assert!(changed[3] == changed[2] && changed[3] != 0, "{changed}");
    assert!(column(&report, "wait_applied_s").as_array().unwrap().iter().all(Value::is_f64), "{report}");
    assert_eq!(report["summary"]["sync_s"]["count"], 2);
    bench(&home, &["--set", "revert=true", "--set", "versions=1"]).fails(InvalidArgument, &["revert"]);
}

#[test]
fn sites_have_their_links_and_a_rack_fails_together() {
    let Ok(_) = reshard_kit::Fabric::new(1, None).map_err(reshard_kit::skip) else { return };
    let mut workload = workload();
    workload["sites"] = json!({ "far": { "mbit": 100, "round_trip_ms": 80 }, "empty": { "mbit": 1 } });
    workload["readers"][0]["site"] = json!("far");
    workload["racks"] = json!(3);
    let fault = |version: u64, action: &str, node: &str| json!({ "version": version, "phase": "publish", "at": 0, "action": action, "node": node, "for_ms": 300 });
    workload["faults"] = json!([fault(2, "pause", "rack:0"), fault(3, "partition", "site:far")]);
    (workload["faults"][1]["for_ms"], workload["faults"][1]["until_version"]) = (json!(null), json!(3));
    workload["versions"] = json!(4);
    let home = home_with(&workload);
    let script = "echo \"$RESHARD_SITE/$RESHARD_RACK\" >> places; exec \"$1\" bench-worker";
    fs::write(home.path("rank.sh"), script).unwrap();
    let report =
        bench(&home, &["--rank-command", &format!("sh rank.sh {}", env!("CARGO_BIN_EXE_reshard-tested"))])
            .json();
    assert_all_right(&report, 3);
    assert_eq!(column(&report, "needed_bytes"), json!([2, 2, 0, 2].map(|hosts| hosts * MODEL_BYTES)));

    let places = fs::read_to_string(home.path("places")).unwrap();
    assert_eq!(
        ["home/rack-0", "home/rack-1", "home/rack-2", "far/"].map(|it| places.matches(it).count()),
        [8, 8, 1, 16]
    );
    let first = &report["versions"][0];
    let crossed = |site: &str| first["site_bytes"][site]["in"].as_u64().unwrap();
    assert!(crossed("far") >= MODEL_BYTES && crossed("empty") < MODEL_BYTES / 10, "{first}");
    assert!(
        first["sites"]["far"]["sync_s"].as_f64().unwrap() >= 0.04
            && first["sites"]["home"]["sync_s"].is_null()
    );
    assert_eq!([1, 2].map(|at| &report["versions"][at]["faults"][0]["host"]), ["rack:0", "site:far"]);
    bench(&home, &["--set", "faults.0.node=\"rack:3\""])
        .fails(InvalidArgument, &["faults[0].node", "no such"]);
}

#[test]
fn a_group_loads_across_versions_and_replicas_are_replaced_in_turn() {
    let mut workload = workload();
    let mut joining = workload["readers"][0].clone();
    (joining["name"], joining["from_version"], joining["loads_until"]) = (json!("new"), json!(2), json!(3));
    (workload["versions"], workload["readers"][0]["replace_every"]) = (json!(4), json!(2));
    workload["readers"].as_array_mut().unwrap().push(joining);
    let home = home_with(&workload);
    let report = bench(&home, &["--keep"]).json();
    assert_all_right(&report, 4 + 2);
    assert_eq!(column(&report, "needed_bytes"), json!([2, 2, 4, 4].map(|hosts| hosts * MODEL_BYTES)));
    let join = &report["joins"][0];
    assert_eq!((&join["group"], &join["read_s"]), (&json!("new"), &report["versions"][2]["groups"]["new"]));
    assert!(join["read_s"].is_f64() && join["received_share"].as_f64().unwrap() >= 1.0, "{join}");
    let run = fs::read_dir(home.path("runs")).unwrap().next().unwrap().unwrap().path();
    let log = |host| fs::read_to_string(run.join(format!("logs/reader-{host}.log"))).unwrap();
    assert_eq!([0, 1, 2].map(|host| log(host).matches("the node has started").count()), [2, 2, 1]);
}
