//! An import that is refused leaves the model's running trainer alone.

use std::fs;

use crate::common::{
    Cluster, WAIT, member,
    tensors::{cut, random_model, save, shards, small_model, sources},
};
use reshard_client::{ErrorKind::*, PublishOptions, WriterOptions};
use safetensors::Dtype::U8;

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_import_fences_nobody() {
    let cluster = Cluster::start();
    let home = &cluster.home;
    let pieces = cut(&small_model(1), &[]);
    let store = cluster.store().await;
    let mut writer = store.writer("m", shards(&pieces), WriterOptions::default(), WAIT).await.unwrap();
    let mut train = async || {
        let commit = writer.publish(&sources(&pieces), PublishOptions::default(), WAIT).await.unwrap();
        commit.wait(WAIT).await.unwrap()
    };
    train().await;
    store.pin("m", 1, "base", WAIT).await.unwrap();

    let good = "good.safetensors";
    save(&small_model(2), &home.path(good), None);
    let notes = [("notes".to_owned(), "x".repeat(2 << 20))];
    save(&small_model(2), &home.path("notes.safetensors"), Some(notes.into()));
    save(&random_model(1, &[("deep", U8, &[1; 9])]), &home.path("deep.safetensors"), None);
    save(&random_model(1, &[(&"n".repeat(100_000), U8, &[1])]), &home.path("name.safetensors"), None);
    fs::write(home.path("short.safetensors"), &fs::read(home.path(good)).unwrap()[..1000]).unwrap();
    let nested = format!("{{\"a\":{}{}}}", "[".repeat(200), "]".repeat(200));
    let cases: [(&[&str], _, &str); 13] = [
        (&[good, "--pin", "400"], InvalidArgument, "version number"),
        (&[good, "--pin", ""], InvalidArgument, "pin name"),
        (&[good, "--pin", "base"], Conflict, "unpin"),
        (&[good, "--version", "0"], InvalidArgument, "not 0"),
        (&[good, "--version", "18446744073709551615"], InvalidArgument, "version number"),
        (&[good, "--version", "1"], Conflict, "taken"),
        (&[good, "--meta", "{\"a\":1e999}"], InvalidArgument, "out of range"),
        (&[good, "--meta", "{\"a\":\"\\ud800\"}"], InvalidArgument, "escape"),
        (&[good, "--meta", &nested], InvalidArgument, "recursion"),
        (&["notes.safetensors"], InvalidArgument, "meta has"),
        (&["deep.safetensors"], InvalidArgument, "\"deep\""),
        (&["name.safetensors"], InvalidArgument, "name"),
        (&["short.safetensors"], InvalidArgument, "cut short"),
    ];
    for (args, kind, word) in cases {
        cluster.run(&[&["import", "m"], args].concat()).fails(kind, &[word]);
        train().await;
    }
    cluster.run_as(&cluster.url_of("reader"), &["import", "m", good]).fails(Denied, &["writer"]);
    let latest = train().await;

    // A number stays taken after its version is removed.
    store.remove("m", Some(latest), WAIT).await.unwrap();
    cluster.run(&["import", "m", good, "--version", &latest.to_string()]).fails(Conflict, &["taken"]);
    assert_eq!(train().await, latest + 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_without_two_stores_fences_nobody() {
    let mut cluster = Cluster::start_in(&crate::common::Home::new(), &["--nodes", "2"]);
    let pieces = cut(&small_model(1), &[]);
    let store = cluster.store().await;
    let mut writer = store.writer("m", shards(&pieces), WriterOptions::default(), WAIT).await.unwrap();
    save(&small_model(2), &cluster.home.path("in.safetensors"), None);

    // The second node comes back as a voter that stores nothing.
    cluster.nodes[1].kill();
    let command = cluster.nodes[1].command.clone();
    cluster.nodes[1].command.retain(|word| word != "--store");
    let voter = cluster.restart_node(1);
    crate::common::eventually("the store is missed", || {
        let status = cluster.json(&["status"]);
        let node = member(&status, &cluster.nodes[1].address);
        node["alive"] == false || node["store"] == false
    });
    cluster.run(&["import", "m", "in.safetensors", "--timeout", "5"]).fails(Unavailable, &["2 hosts"]);

    drop(voter);
    cluster.nodes[1].command = command;
    let _store = cluster.restart_node(1);
    let commit = writer.publish(&sources(&pieces), PublishOptions::default(), WAIT).await.unwrap();
    assert_eq!(commit.wait(WAIT).await.unwrap(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_that_the_stores_have_no_room_for_fences_nobody() {
    let mut cluster = Cluster::start();
    let mut restarted = Vec::new();
    for index in 1..3 {
        cluster.nodes[index].kill();
        cluster.nodes[index].command.extend(["--disk".into(), "4MB".into()]);
        restarted.push(cluster.restart_node(index));
        cluster.wait_until_healthy();
        crate::common::eventually("its room is known", || {
            let status = cluster.json(&["status"]);
            member(&status, &cluster.nodes[index].address)["room_bytes"]
                .as_u64()
                .is_some_and(|it| it < 5 << 20)
        });
    }
    let pieces = cut(&small_model(1), &[]);
    let store = cluster.store().await;
    let mut writer = store.writer("m", shards(&pieces), WriterOptions::default(), WAIT).await.unwrap();
    // One store has room for any model, but not both copies may go there.
    save(&random_model(1, &[("a", U8, &[12 << 20])]), &cluster.home.path("in.safetensors"), None);
    cluster.run(&["import", "m", "in.safetensors"]).fails(Full, &[]);
    let commit = writer.publish(&sources(&pieces), PublishOptions::default(), WAIT).await.unwrap();
    assert_eq!(commit.wait(WAIT).await.unwrap(), 1);

    // While the stores refuse a tensor of 200 GB, little of it is read.
    let bytes = 200_000_000_000u64;
    let header = format!(r#"{{"a":{{"dtype":"U8","shape":[{bytes}],"data_offsets":[0,{bytes}]}}}}"#);
    let (head, path) =
        ([&header.len().to_le_bytes(), header.as_bytes()].concat(), cluster.home.path("huge.safetensors"));
    fs::write(&path, &head).unwrap();
    fs::File::options().write(true).open(&path).unwrap().set_len(head.len() as u64 + bytes).unwrap();
    let mut import = cluster.home.command(&["import", "huge", "huge.safetensors", "--timeout", "90"]);
    let mut import = crate::common::Process::start(import.env("RESHARD_URL", &cluster.url));
    crate::common::eventually("the import ends", || {
        let peak = reshard_kit::proc_bytes(format!("/proc/{}/status", import.0.id()), "VmHWM:");
        assert!(peak < Some(2_000_000_000), "{peak:?}");
        import.0.try_wait().unwrap().is_some()
    });
    assert_eq!(import.0.wait().unwrap().code(), Some(8));

    cluster.json(&["configure", "m", "--durability", "memory"]);
    assert_eq!(cluster.json(&["import", "m", "in.safetensors"])["version"], 2);
}
