//! A cluster put together by hand with `init` and `node`, and the operator's commands.

use std::{fs, net::TcpStream, os::unix::fs::PermissionsExt};

use crate::common::{
    Cluster, Home, Process, Ran, WAIT, eventually, free_addresses,
    tensors::{check_fetch, cut, load, publish, save, small_model},
};
use reshard_client::{ErrorKind::*, Selector};
use rustix::process::Signal;
use serde_json::Value;

/// Runs a command for somebody who hasn't accepted few voters.
fn unaccepted(home: &Home, args: &[&str]) -> Ran {
    Ran::of(home.command(args).env_remove("RESHARD_FEW_VOTERS").env("RESHARD_JOB_SECRET", "s".repeat(32)))
}

#[test]
fn nodes_take_flags_then_the_environment_then_a_file() {
    let home = Home::new();
    let [a, b, c] = free_addresses();
    for (voters, risk) in [(a.clone(), "loses every version"), (format!("{a},b:1"), "stops the cluster")] {
        for command in [&["init", "--dir", "a"][..], &["restore", "--dir", ".", "--urls", "new"]] {
            unaccepted(&home, &[command, &["--voters", &voters]].concat())
                .fails(InvalidArgument, &[risk, "--few-voters"]);
        }
    }
    for command in [&["up", "--nodes", "2"][..], &["job", "url", "--hosts", "127.0.0.1:1,127.0.0.1:2"]] {
        unaccepted(&home, command).fails(InvalidArgument, &["two voters", "--few-voters"]);
    }
    let created = home.run(&["init", "--few-voters", "--dir", "a", "--voters", &a, "--json"]).json();
    for role in ["admin", "node", "stager", "writer", "reader"] {
        assert_eq!(created["url_files"][role], format!("a/{role}.url"));
        assert_eq!(
            fs::metadata(home.path(&format!("a/{role}.url"))).unwrap().permissions().mode() & 0o777,
            0o600
        );
    }
    home.run(&["init", "--few-voters", "--dir", "a", "--voters", &a]).fails(Conflict, &["admin.url"]);

    let flags =
        ["node", "--dir", "a", "--voter", "--store", "--listen", &a, "--host-id", "flags", "--log-json"];
    let first = Process::start(home.command(&flags).stderr(fs::File::create(home.path("a.log")).unwrap()));
    let url = fs::read_to_string(home.path("a/node.url")).unwrap();
    crate::common::format(&home.path("b"), &url);
    let environment =
        [("DIR", "b"), ("URL", url.trim()), ("LISTEN", &b), ("STORE", "1"), ("HOST_ID", "environment")];
    let environment = environment.map(|(name, value)| (format!("RESHARD_{name}"), value));
    let second =
        Process::start(home.command(&["node", "--socket", "b.sock", "--disk", "1GiB"]).envs(environment));
    let settings = format!(
        "dir = 'c'\nurl_file = 'a/stager.url'\nlisten = '{c}'\nsocket = 'c.sock'\nhost_id = 'file'\nstore = true\n\
         stage_memory = '256MiB'\nstore_memory = 1000000"
    );
    fs::write(home.path("c.toml"), settings).unwrap();
    let mut third = home.command(&["node", "--config", "c.toml", "--store=false"]);
    let third = Process::start(third.env("RESHARD_STORE", "true").env("RESHARD_HOST_ID", "overridden"));

    let admin = |args: &[&str]| {
        home.run(&[args, &["--url-file", "a/admin.url", "--json", "--timeout", "90"]].concat()).json()
    };
    eventually("the voter listens", || TcpStream::connect(&a).is_ok());
    eventually("all three join", || admin(&["status"])["nodes"].as_array().unwrap().len() == 3);
    let status = admin(&["status"]);
    assert!(status["risk"].as_str().unwrap().contains("one voter"), "{status}");
    for (address, host, store) in [(a, "flags", true), (b, "environment", true), (c, "overridden", false)] {
        let member = crate::common::member(&status, &address);
        assert_eq!((&member["host"], &member["store"]), (&host.into(), &store.into()));
    }
    save(&small_model(1), &home.path("in.safetensors"), None);
    admin(&["import", "m", "in.safetensors"]);
    admin(&["export", "m", "out.safetensors"]);
    assert_eq!(load(&home.path("out.safetensors")).0, small_model(1));

    for mut node in [third, second, first] {
        assert_eq!(node.stop(Signal::TERM).code(), Some(0));
    }
    let log = fs::read_to_string(home.path("a.log")).unwrap();
    assert!(!log.is_empty() && log.lines().all(|line| serde_json::from_str::<Value>(line).is_ok()), "{log}");
}

#[test]
fn bad_settings_are_named_and_secrets_are_not() {
    let home = Home::new();
    home.run(&["init", "--dir", "a", "--voters", "nohost"]).fails(InvalidArgument, &["nohost"]);
    home.run(&["init", "--dir", "a", "--voters", "127.0.0.1:1,127.0.0.1:1"])
        .fails(InvalidArgument, &["twice"]);
    let many = Vec::from_iter((1..=17).map(|port| format!("127.0.0.1:{port}"))).join(",");
    home.run(&["init", "--dir", "a", "--voters", &many]).fails(InvalidArgument, &["at most 16"]);
    assert!(!home.path("a").exists());
    home.run(&["node"]).fails(InvalidArgument, &["--dir"]);
    home.run(&["node", "--dir", "a"]).fails(InvalidArgument, &["node.url"]);
    home.run(&["node", "--dir", "a", "--disk", "4 lorries"]).fails(InvalidArgument, &["--disk"]);
    home.run(&["force-majority", "--dir", "a"]).fails(InvalidArgument, &["\"a\""]);
    fs::write(home.path("misspelt.toml"), "dir = 'a'\nstoer = true").unwrap();
    home.run(&["node", "--config", "misspelt.toml"]).fails(InvalidArgument, &["line 2", "stoer"]);

    let url = "reshard://s3cret@127.0.0.1:1";
    fs::write(home.path("unquoted.toml"), format!("url = {url}")).unwrap();
    let misuses: [&[&str]; 4] = [
        &["node", "--config", "unquoted.toml"],
        &["node", "--dir", "a", "--url", url],
        &["status", url],
        &["ls", "--url", url],
    ];
    for args in misuses {
        assert!(!home.run(args).fails(InvalidArgument, &[]).contains("s3cret"), "{args:?}");
    }
    assert!(!Ran::of(home.command(&["node", "--help"]).env("RESHARD_URL", url)).ok().contains("s3cret"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drained_store_can_go_with_another_and_nothing_is_lost() {
    let cluster = Cluster::start_in(&Home::new(), &["--nodes", "4"]);
    let last = cluster.nodes[3].clone();
    for seed in 1..=3 {
        publish(&cluster.connect(&cluster.url, Some(3)).await.unwrap(), "m", &small_model(seed))
            .await
            .unwrap();
    }
    let id =
        crate::common::member(&cluster.json(&["status"]), &last.address)["id"].as_str().unwrap().to_owned();
    assert!(cluster.json(&["show", "m"])["stores"].to_string().contains(&id));

    cluster.run(&["drain", "nobody"]).fails(NotFound, &["nobody"]);
    for (args, draining) in [
        (&["drain", &id][..], true),
        (&["drain", "up-3", "--undo"], false),
        (&["drain", &last.address], true),
    ] {
        cluster.json(args);
        assert_eq!(crate::common::member(&cluster.json(&["status"]), &last.address)["draining"], draining);
    }
    assert!(!cluster.json(&["show", "m"])["stores"].to_string().contains(&id));
    cluster.run(&["remove-node", &id]).fails(Conflict, &["stop it"]);
    last.kill();
    eventually("it shows as down", || {
        crate::common::member(&cluster.json(&["status"]), &last.address)["alive"] == false
    });
    cluster.json(&["remove-node", &id]);
    assert!(!cluster.json(&["status", "--check"])["nodes"].to_string().contains(&id));

    cluster.nodes[1].kill();
    let store = cluster.store().await;
    for seed in 1..=3 {
        check_fetch(&store, "m", Selector::Number(seed), &cut(&small_model(seed), &[])).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_majority_is_forced_back() {
    let mut cluster = Cluster::start();
    publish(&cluster.store().await, "m", &small_model(1)).await.unwrap();
    cluster.wait_until_healthy();
    let survivor = cluster.nodes[0].dir.to_str().unwrap().to_owned();
    cluster.home.run(&["force-majority", "--dir", &survivor]).fails(Conflict, &[]);
    for node in &cluster.nodes[1..] {
        node.kill();
        fs::remove_dir_all(&node.dir).unwrap();
    }
    assert!(matches!(cluster.run(&["ls", "--timeout", "2"]).code, Some(5 | 6)));

    cluster.nodes[0].kill();
    let lost = Vec::from_iter(cluster.nodes[1..].iter().map(|node| node.address.as_str())).join(",");
    cluster.home.run(&["force-majority", "--dir", &survivor]).fails(InvalidArgument, &["--lost"]);
    cluster.home.run(&["force-majority", "--dir", &survivor, "--lost", &lost]).ok();
    let _nodes = [0, 1, 2].map(|index| cluster.restart_node(index));
    cluster.wait_until_healthy();
    let store = cluster.store().await;
    assert_eq!(check_fetch(&store, "m", Selector::Latest, &cut(&small_model(1), &[])).await, 1);
    // The lost voters may have given out 2.
    let floor = store.status(WAIT).await.unwrap().numbers_above;
    assert_eq!(floor / 1_000_000_000_000, 1);
    assert_eq!(publish(&store, "m", &small_model(2)).await.unwrap(), floor + 1);
}

#[test]
fn a_jobs_node_refuses_bad_input_and_leaves_no_folder() {
    let home = Home::new();
    fs::create_dir(home.path("job")).unwrap();
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let taken = taken.local_addr().unwrap().to_string();
    let (two, secret) = (format!("{taken},127.0.0.1:1"), "s".repeat(32));
    for (hosts, index, secret, kind, cause) in [
        (&two, "0", "short", InvalidArgument, "RESHARD_JOB_SECRET"),
        (&taken, "0", &secret, InvalidArgument, "reshard up"),
        (&format!("{taken},{taken}"), "0", &secret, InvalidArgument, "listed twice"),
        (&two, "2", &secret, InvalidArgument, "--index"),
        (&two, "0", &secret, Conflict, &taken),
    ] {
        let mut command = home.command(&["job", "node", "--dir", "job", "--hosts", hosts, "--index", index]);
        Ran::of(command.env("RESHARD_JOB_SECRET", secret).env("RESHARD_LISTEN", &taken))
            .fails(kind, &[cause]);
        assert_eq!(fs::read_dir(home.path("job")).unwrap().count(), 0);
    }
}

#[test]
fn a_node_makes_its_socket_again_when_a_cleaner_has_deleted_it() {
    let home = Home::new();
    let [a] = free_addresses();
    home.run(&["init", "--few-voters", "--dir", "a", "--voters", &a, "--json"]).json();
    let flags =
        ["node", "--dir", "a", "--voter", "--listen", &a, "--socket", "tmp/a.sock", "--socket-mode", "660"];
    let _node = Process::start(&mut home.command(&flags));
    let socket = home.path("tmp/a.sock");
    let is_open = || {
        let is_shared = fs::metadata(&socket).is_ok_and(|it| it.permissions().mode() & 0o777 == 0o660);
        is_shared && std::os::unix::net::UnixStream::connect(&socket).is_ok()
    };
    // A node that loses the folder in the middle of its start exits with that cause.
    eventually("the node serves", || home.run(&["status", "--url-file", "a/admin.url"]).code == Some(0));
    assert!(is_open());
    fs::rename(home.path("tmp"), home.path("trash")).unwrap();
    eventually("the socket is back", is_open);
}
