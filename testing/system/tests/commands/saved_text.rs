//! URLs, indexes and meta, in the forms in which users save and type them.

use std::{ffi::OsStr, fs, os::unix::ffi::OsStrExt};

use crate::common::{
    Cluster, Process, Ran, eventually, free_addresses,
    tensors::{load, save, small_model},
};
use reshard_client::ErrorKind::*;

/// The text as Windows programs save it, in UTF-8 and in UTF-16.
fn with_marks(text: &str) -> [Vec<u8>; 2] {
    let text = format!("\u{feff}{}\r\n", text.replace('\n', "\r\n"));
    [text.clone().into_bytes(), text.encode_utf16().flat_map(u16::to_le_bytes).collect()]
}

#[test]
fn files_with_a_byte_order_mark_are_read() {
    let cluster = Cluster::start();
    let home = &cluster.home;
    save(&small_model(1), &home.path("in.safetensors"), None);
    cluster.json(&["import", "m", "in.safetensors"]);
    cluster.json(&["export", "m", "folder", "--shard-size", "1KiB"]);
    let index = home.path("folder/model.safetensors.index.json");
    for bytes in with_marks(&fs::read_to_string(&index).unwrap()) {
        fs::write(&index, bytes).unwrap();
        cluster.json(&["import", "back", "folder"]);
        cluster.json(&["export", "back", "out.safetensors"]);
        assert_eq!(load(&home.path("out.safetensors")).0, small_model(1));
    }
    for bytes in with_marks(&cluster.url_of("stager")) {
        fs::write(home.path("saved.url"), bytes).unwrap();
        home.run(&["ls", "--url-file", "saved.url"]).ok();
    }
    cluster.run_as(&format!("\u{feff}{}\r", cluster.url), &["ls"]).ok();

    let [address] = free_addresses();
    let node =
        ["node", "--dir", "stager", "--url-file", "saved.url", "--socket", "s.sock", "--listen", &address];
    let _node = Process::start(&mut home.command(&node));
    eventually("the node joins", || cluster.json(&["status"])["nodes"].to_string().contains(&address));
}

#[test]
fn an_empty_url_variable_is_not_the_local_cluster() {
    let cluster = Cluster::start();
    cluster.home.run(&["ls"]).ok();
    for empty in ["", " \n"] {
        for args in [&["ls"][..], &["credential", "token"], &["node", "--dir", "stager"]] {
            cluster.run_as(empty, args).fails(InvalidArgument, &["$RESHARD_URL is empty"]);
        }
        cluster.run_as(empty, &["ls", "--url", &cluster.url]).ok();
    }
    let not_text = OsStr::from_bytes(b"\xff\xfe");
    Ran::of(cluster.home.command(&["ls"]).env("RESHARD_URL", not_text))
        .fails(InvalidArgument, &["$RESHARD_URL"]);
}

#[test]
fn numbers_in_meta_stay_as_they_were_written() {
    let cluster = Cluster::start();
    save(&small_model(1), &cluster.home.path("in.safetensors"), None);
    let mut random = fastrand::Rng::with_seed(1);
    let mut numbers: Vec<String> = (0..1000).map(|_| random.f64().to_string()).collect();
    numbers.extend([u128::MAX.to_string(), i128::MIN.to_string()]);
    numbers.extend(["-0", "1.10", "5e-324", "0.1000000000000000000000001"].map(String::from));
    let meta = format!("{{\"numbers\":[\n{}]}}", numbers.join(","));
    cluster.json(&["import", "m", "in.safetensors", "--meta", &meta]);

    let (json, text) = (cluster.run(&["show", "m", "--json"]).ok(), cluster.run(&["show", "m"]).ok());
    assert!(json.contains(&numbers.join(",")) && text.contains(&numbers.join(",")), "{json}\n{text}");
    assert_eq!(json.lines().count(), 1);
    assert_eq!(cluster.json(&["show", "m"])["meta"]["numbers"].as_array().unwrap().len(), numbers.len());
}
