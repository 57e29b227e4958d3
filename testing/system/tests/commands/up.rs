//! `reshard up`: its folder, its processes, and how clients find it.

use std::{
    fs,
    net::TcpListener,
    os::unix::fs::PermissionsExt,
    thread,
    time::{Duration, Instant},
};

use crate::common::{
    Cluster, Home, WAIT, eventually, is_running, signal,
    tensors::{check_fetch, cut, publish, small_model},
};
use reshard_client::{ErrorKind::*, Selector};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

#[tokio::test(flavor = "multi_thread")]
async fn the_same_folder_brings_everything_back() {
    let mut cluster = Cluster::start();
    assert_eq!(cluster.dir, cluster.home.path(".local/share/reshard/up"));
    let store = cluster.store().await;
    cluster.json(&["configure", "m", "--retain", "2"]);
    for seed in 1..=4 {
        publish(&store, "m", &small_model(seed)).await.unwrap();
        if seed == 1 {
            store.pin("m", 1, "first", WAIT).await.unwrap();
        }
    }
    drop(store);

    for (signal, code) in [(Signal::INT, Some(0)), (Signal::KILL, None), (Signal::TERM, Some(0))] {
        assert_eq!(cluster.stop(signal).code(), code);
        let again = Cluster::start_in(&cluster.home, &[]);
        let commands =
            |cluster: &Cluster| cluster.nodes.iter().map(|node| node.command.clone()).collect::<Vec<_>>();
        assert_eq!((&again.url, commands(&again)), (&cluster.url, commands(&cluster)));
        cluster = again;

        let store = cluster.store().await;
        assert_eq!(store.versions("m", WAIT).await.unwrap(), [1, 3, 4]);
        for (selector, seed) in
            [(Selector::Pin("first".into()), 1), (Selector::Number(3), 3), (Selector::Latest, 4)]
        {
            assert_eq!(
                check_fetch(&store, "m", selector, &cut(&small_model(seed), &[(0, 1), (1, 3)])).await,
                seed
            );
        }
    }
    assert_eq!(cluster.json(&["configure", "m"])["retain"], 2);
    assert_eq!(publish(&cluster.store().await, "m", &small_model(5)).await.unwrap(), 5);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_nodes_command_starts_it_again_even_after_a_wipe() {
    let mut cluster = Cluster::start();
    let secret = cluster.url_of("node");
    let secret = secret.trim_start_matches("reshard://").split('@').next().unwrap();
    assert!(!cluster.nodes.iter().flat_map(|node| &node.command).any(|word| word.contains(secret)));
    let store = cluster.connect(&cluster.url, Some(2)).await.unwrap();
    publish(&store, "m", &small_model(1)).await.unwrap();

    let mut restarted = Vec::new();
    for (index, wipe, version) in [(1, false, 2), (0, true, 3)] {
        cluster.nodes[index].kill();
        assert_eq!(publish(&store, "m", &small_model(version)).await.unwrap(), version);
        if wipe {
            fs::remove_dir_all(&cluster.nodes[index].dir).unwrap();
        }
        restarted.push(cluster.restart_node(index));
        eventually("the node answers", || {
            std::os::unix::net::UnixStream::connect(&cluster.nodes[index].socket).is_ok()
        });
        cluster.wait_until_healthy();
        let there = cluster.connect(&cluster.url, Some(index)).await.unwrap();
        check_fetch(&there, "m", Selector::Number(1), &cut(&small_model(1), &[])).await;
    }
    assert!(is_running(cluster.up.0.id()));
    for node in &cluster.nodes {
        assert!(!fs::read_to_string(&node.log).unwrap().contains(secret));
    }
}

/// Asks `up` to stop, and keeps its nodes from stopping until `enough`, as a slow disk would.
fn stop_slowly(cluster: &Cluster, mut enough: impl FnMut() -> bool) {
    let tell_nodes = |what| {
        for node in cluster.nodes.iter().filter(|node| is_running(node.pid)) {
            let _ = kill_process(Pid::from_raw(node.pid as i32).unwrap(), what);
        }
    };
    tell_nodes(Signal::STOP);
    signal(cluster.up.0.id(), Signal::TERM);
    // `up` wakes them.
    while !enough() {
        tell_nodes(Signal::STOP);
        thread::sleep(Duration::from_micros(200));
    }
    tell_nodes(Signal::CONT);
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_are_slow_to_stop_still_save_what_they_have_in_memory() {
    let mut cluster = Cluster::start();
    cluster.json(&["configure", "m", "--durability", "memory"]);
    publish(&cluster.store().await, "m", &small_model(1)).await.unwrap();
    let began = Instant::now();
    stop_slowly(&cluster, || began.elapsed() > Duration::from_secs(12));
    eventually("`up` ends", || cluster.up.0.try_wait().unwrap().is_some());

    let again = Cluster::start_in(&cluster.home, &[]);
    check_fetch(&again.store().await, "m", Selector::Number(1), &cut(&small_model(1), &[])).await;
}

#[test]
fn another_signal_kills_nodes_that_are_slow_to_stop() {
    let cluster = Cluster::start();
    let (up, began) = (cluster.up.0.id(), Instant::now());
    stop_slowly(&cluster, || {
        assert!(began.elapsed() < WAIT, "`up` goes on waiting");
        if began.elapsed() > Duration::from_secs(1) {
            signal(up, Signal::INT);
        }
        !is_running(up)
    });
    eventually("the nodes end", || !cluster.nodes.iter().any(|node| is_running(node.pid)));
}

#[test]
fn clients_find_the_newest_running_cluster() {
    let home = Home::new();
    home.run(&["ls"]).fails(InvalidArgument, &["RESHARD_URL"]);
    let mut first = Cluster::start_in(&home, &["--dir", "first", "--nodes", "2"]);
    let mut second = Cluster::start_in(&home, &["--dir", "second", "--nodes", "4"]);
    let mut third = Cluster::start_in(&home, &["--dir", "third", "--nodes", "2"]);
    let file = first.nodes[0].socket.with_file_name("up.url");
    let announced = || fs::read_to_string(&file).map(|url| url.trim().to_owned()).ok();
    assert_eq!(fs::metadata(&file).unwrap().permissions().mode() & 0o777, 0o600);

    first.stop(Signal::TERM);
    assert_eq!(announced(), Some(third.url.clone()));
    third.stop(Signal::TERM);
    eventually("the remaining cluster takes the file over", || announced() == Some(second.url.clone()));
    let status = home.run(&["status", "--json"]).json();
    assert_eq!([&status["nodes"], &status["voters"]].map(|list| list.as_array().unwrap().len()), [4, 3]);
    assert_eq!(home.run(&["ls", "--json"]).json(), json!([]));
    second.stop(Signal::TERM);
    assert_eq!(announced(), None);
}

#[test]
fn a_running_cluster_takes_over_from_one_that_was_killed() {
    let home = Home::new();
    let first = Cluster::start_in(&home, &["--dir", "first", "--nodes", "2"]);
    Cluster::start_in(&home, &["--dir", "second", "--nodes", "2"]).stop(Signal::KILL);
    let file = first.nodes[0].socket.with_file_name("up.url");
    eventually("it takes the file over", || {
        fs::read_to_string(&file).is_ok_and(|url| url.trim() == first.url)
    });
    assert_eq!(home.run(&["ls", "--json", "--timeout", "90"]).json(), json!([]));
}

#[test]
fn one_wrong_bit_in_a_folders_format_is_mended() {
    let home = Home::new();
    let mut cluster = Cluster::start_in(&home, &[]);
    let path = cluster.nodes[1].dir.join("node.json");
    let read = || -> serde_json::Value { serde_json::from_slice(&fs::read(&path).unwrap()).unwrap() };
    let sound = read();
    for bit in [1, 2, 4] {
        cluster.stop(Signal::TERM);
        let mut damaged = sound.clone();
        damaged["format"] = (sound["format"].as_u64().unwrap() ^ bit).into();
        fs::write(&path, damaged.to_string()).unwrap();
        cluster = Cluster::start_in(&home, &[]);
        assert_eq!(read(), sound);
    }
}

#[test]
fn a_copy_of_the_folder_is_never_called_ready_while_the_original_runs() {
    let home = Home::new();
    let mut cluster = Cluster::start_in(&home, &[]);
    cluster.stop(Signal::TERM);
    let on_each = |command: &[&str], folder: &std::path::Path| {
        for node in 0..3 {
            let dir = folder.join(format!("node-{node}"));
            crate::common::Ran::of(
                home.command(command).arg("--dir").arg(dir).env("RESHARD_URL", &cluster.url),
            )
            .ok();
        }
    };
    let copy = home.path("copy");
    cluster.retire_and_copy(&copy);
    // The operator vouches for both.
    on_each(&["format", "--moved"], &copy);
    on_each(&["retire", "--undo"], &cluster.dir);
    let original = Cluster::start_in(&home, &[]);
    home.run(&["up", "--dir", "copy"]).fails(Unavailable, &["another program", &original.nodes[0].address]);
}

#[test]
fn what_cannot_work_is_refused() {
    let home = Home::new();
    home.run(&["up", "--nodes", "1"]).fails(InvalidArgument, &["two copies"]);
    home.run(&["up", "--port", "65535"]).fails(InvalidArgument, &["65535"]);
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = taken.local_addr().unwrap().port().to_string();
    home.run(&["up", "--port", &port]).fails(Conflict, &[&port]);

    let mut cluster = Cluster::start_in(&home, &[]);
    home.run(&["up"]).fails(Conflict, &["in use"]);
    cluster.json(&["ls"]);
    cluster.stop(Signal::TERM);
    home.run(&["up", "--nodes", "5"]).fails(InvalidArgument, &["3 nodes"]);
    let _squatter = TcpListener::bind(&cluster.nodes[1].address).unwrap();
    home.run(&["up"]).fails(Unavailable, &["did not start", &cluster.nodes[1].address, "listening"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_voter_comes_back_as_a_store() {
    for removed in [0, 2] {
        let mut cluster = Cluster::start();
        publish(&cluster.store().await, "m", &small_model(1)).await.unwrap();
        let node = cluster.nodes[removed].clone();
        cluster.json(&["drain", &node.address]);
        node.kill();
        eventually("it is removed", || cluster.run(&["remove-node", &node.address]).code == Some(0));
        cluster.stop(Signal::TERM);

        let again = Cluster::start_in(&cluster.home, &[]);
        let status = again.json(&["status"]);
        assert_eq!(status["voters"].as_array().unwrap().len(), 2);
        assert_eq!(crate::common::member(&status, &node.address)["store"], true);
        assert_eq!(publish(&again.store().await, "m", &small_model(2)).await.unwrap(), 2);
        eventually("the check passes", || again.run(&["status", "--check"]).code == Some(0));
    }
}
