//! `reshard import` and `reshard export`, checked against the reference library.

use std::{collections::HashMap, fs, os::unix::fs::symlink, path::Path};

use crate::common::{
    Cluster, Home, Process, WAIT, eventually,
    tensors::{Model, cut, load, publish_ranks, random_model, save, shards, small_model, sources},
};
use reshard_client::{ErrorKind::*, PublishOptions, WriterOptions};
use rustix::process::Signal;
use safetensors::Dtype::*;
use serde_json::{Value, json};

const INDEX: &str = "model.safetensors.index.json";

pub const RECEIPT: &str = ".exported-checksums.json";

pub fn names_in(folder: &Path) -> Vec<String> {
    let entries = fs::read_dir(folder).unwrap();
    let mut names: Vec<String> =
        entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

/// Loads a folder as Hugging Face does: each tensor from the file that the index names.
fn load_folder(folder: &Path) -> Model {
    let index: Value = serde_json::from_slice(&fs::read(folder.join(INDEX)).unwrap()).unwrap();
    let model: Model = (index["weight_map"].as_object().unwrap().iter())
        .map(|(name, file)| (name.clone(), load(&folder.join(file.as_str().unwrap())).0[name].clone()))
        .collect();
    assert_eq!(
        index["metadata"]["total_size"],
        model.values().map(|tensor| tensor.bytes.len()).sum::<usize>()
    );
    model
}

#[test]
fn every_dtype_and_the_metadata_come_back() {
    let cluster = Cluster::start();
    let mut model = small_model(1);
    for dtype in [F64, F32, F16, BF16, F8_E4M3, F8_E5M2, I64, I32, I16, I8, U64, U32, U16, U8, BOOL] {
        model.extend(random_model(2, &[(&format!("../\"{dtype}\"\n模"), dtype, &[3, 5])]));
    }
    let metadata = Some(HashMap::from([("format".to_owned(), "pt".to_owned())]));
    save(&model, &cluster.home.path("in.safetensors"), metadata.clone());
    let bytes: usize = model.values().map(|tensor| tensor.bytes.len()).sum();

    let imported = cluster.json(&[
        "import",
        "m",
        "in.safetensors",
        "--version",
        "41",
        "--pin",
        "base",
        "--meta",
        "{\"step\":7}",
    ]);
    assert_eq!(imported, json!({ "model": "m", "version": 41, "tensors": 21, "bytes": bytes }));
    assert_eq!(cluster.json(&["show", "m"])["meta"], json!({ "step": 7, "safetensors": { "format": "pt" } }));
    cluster.run(&["import", "m", "in.safetensors", "--version", "41"]).fails(Conflict, &["41"]);
    save(&small_model(2), &cluster.home.path("next.safetensors"), None);
    assert_eq!(cluster.json(&["import", "m", "next.safetensors"])["version"], 42);

    let out = cluster.home.path("out.safetensors");
    for version in ["41", "base"] {
        assert_eq!(cluster.json(&["export", "m", "out.safetensors", "--version", version])["version"], 41);
        assert_eq!(load(&out), (model.clone(), metadata.clone()));
    }
    cluster.json(&["export", "m", "out.safetensors"]);
    assert_eq!(load(&out), (small_model(2), metadata));

    let before = names_in(&cluster.home.path(""));
    cluster.run(&["export", "m", "out.safetensors", "--version", "40"]).fails(NotFound, &["40"]);
    cluster.run(&["export", "ghost", "folder"]).fails(NotFound, &["ghost"]);
    cluster.run(&["export", "m", "no/such.safetensors"]).fails(InvalidArgument, &["no/such.safetensors"]);
    assert_eq!((names_in(&cluster.home.path("")), load(&out).0), (before, small_model(2)));
}

#[test]
fn folders_indexes_and_snapshots_are_all_the_same_model() {
    let cluster = Cluster::start();
    let (home, model) = (&cluster.home, small_model(1));
    save(&model, &home.path("blobs/0123abcd"), None);
    fs::create_dir(home.path("snapshot")).unwrap();
    symlink("../blobs/0123abcd", home.path("snapshot/model.safetensors")).unwrap();
    fs::write(home.path("snapshot/config.json"), "{}").unwrap();
    cluster.json(&["import", "m", "snapshot"]);

    cluster.json(&["export", "m", "sharded", "--shard-size", "1KiB"]);
    assert_eq!(load_folder(&home.path("sharded")), model);
    let mut names = names_in(&home.path("sharded"));
    assert_eq!(names.pop().unwrap(), INDEX);
    assert_eq!(names.remove(0), RECEIPT);
    assert_eq!(names.remove(0), ".exported-files.json");
    assert_eq!(names.remove(0), "config.json");
    assert_eq!(
        names,
        (1..=3).map(|number| format!("model-0000{number}-of-00003.safetensors")).collect::<Vec<_>>()
    );
    fs::create_dir(home.path("unindexed")).unwrap();
    for name in names {
        fs::copy(home.path("sharded").join(&name), home.path("unindexed").join(&name)).unwrap();
    }
    for path in ["sharded", &format!("sharded/{INDEX}"), "unindexed"] {
        cluster.json(&["import", "again", path]);
        cluster.json(&["export", "again", "out.safetensors"]);
        assert_eq!(load(&home.path("out.safetensors")).0, model, "{path}");
    }

    cluster.json(&["export", "m", "sharded"]);
    assert_eq!(
        names_in(&home.path("sharded")),
        [RECEIPT, ".exported-files.json", "config.json", "model.safetensors", INDEX]
    );
    assert_eq!(load_folder(&home.path("sharded")), model);
}

#[test]
fn a_folder_never_keeps_an_old_whole_file_beside_new_shards() {
    let cluster = Cluster::start();
    let (folder, old, new) = (cluster.home.path("folder"), small_model(1), small_model(2));
    save(&old, &folder.join("model.safetensors"), None);
    save(&new, &cluster.home.path("in.safetensors"), None);
    cluster.json(&["import", "m", "in.safetensors"]);

    let sharded = ["export", "m", "folder", "--shard-size", "1KiB"];
    cluster.run(&sharded).fails(InvalidArgument, &["folder/model.safetensors"]);
    assert_eq!(names_in(&folder), ["model.safetensors"]);
    assert_eq!(load(&folder.join("model.safetensors")).0, old);

    // Once an export has written the file, it is part of the checkpoint that gets replaced.
    cluster.json(&["export", "m", "folder", "--overwrite"]);
    cluster.json(&sharded);
    assert!(!folder.join("model.safetensors").exists());
    assert_eq!(load_folder(&folder), new);
}

#[test]
fn large_tensors_go_in_by_several_ranks_and_out_in_pieces() {
    let cluster = Cluster::start();
    let model = random_model(
        1,
        &[("a.tall", F32, &[17_001, 1000]), ("b.wide", U8, &[2, 17_000_001]), ("c", U8, &[3])],
    );
    save(&model, &cluster.home.path("in.safetensors"), None);
    cluster.json(&["import", "m", "in.safetensors"]);
    cluster.json(&["export", "m", "out.safetensors"]);
    assert_eq!(load(&cluster.home.path("out.safetensors")).0, model);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_alias_is_exported_as_a_tensor_of_its_own() {
    let cluster = Cluster::start();
    let mut model = small_model(1);
    let pieces = cut(&model, &[]);
    let options =
        WriterOptions { aliases: vec![("head".into(), "embed".into())], ..WriterOptions::default() };
    let mut writer = cluster.store().await.writer("m", shards(&pieces), options, WAIT).await.unwrap();
    writer
        .publish(&sources(&pieces), PublishOptions::default(), WAIT)
        .await
        .unwrap()
        .wait(WAIT)
        .await
        .unwrap();

    cluster.json(&["export", "m", "out.safetensors"]);
    model.insert("head".into(), model["embed"].clone());
    assert_eq!(load(&cluster.home.path("out.safetensors")).0, model);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_that_cannot_finish_leaves_the_old_file() {
    let cluster = Cluster::start_in(&Home::new(), &["--nodes", "5"]);
    // One extent, with one copy on a node that doesn't vote: the catalog outlives both holders.
    let store = cluster.connect(&cluster.url, Some(4)).await.unwrap();
    publish_ranks(&[store], "m", &[cut(&small_model(1), &[])], PublishOptions::default()).await.unwrap();
    let (folder, file) = (cluster.home.path("out"), "out/old.safetensors");
    save(&small_model(2), &cluster.home.path(file), None);
    let holders = cluster.json(&["show", "m"])["stores"].to_string();
    for node in cluster.nodes.iter().filter(|node| holders.contains(&node.address)) {
        node.kill();
    }
    eventually("the copies are missed", || cluster.json(&["status"])["health"] == "unreadable");

    let mut export = Process::start(&mut cluster.home.command(&["export", "m", file, "--overwrite"]));
    eventually("the export has begun", || names_in(&folder).len() == 2);
    assert_eq!(export.stop(Signal::INT).code(), Some(130));
    assert_eq!(names_in(&folder), ["old.safetensors"]);
    cluster.run(&["export", "m", file, "--overwrite", "--timeout", "2"]).fails(Timeout, &["version 1"]);
    assert_eq!(names_in(&folder), ["old.safetensors"]);
    assert_eq!(load(&cluster.home.path(file)).0, small_model(2));
    eventually("the holds are released", || cluster.json(&["status"])["holds"] == json!([]));
}

fn write_raw(home: &Home, name: &str, header: &str, data_bytes: usize) {
    let file = [&(header.len() as u64).to_le_bytes(), header.as_bytes(), &vec![0; data_bytes]].concat();
    fs::create_dir_all(home.path(name).parent().unwrap()).unwrap();
    fs::write(home.path(name), file).unwrap();
}

fn entry(name: &str, dtype: &str, shape: &str, start: u64, end: u64) -> String {
    format!("{name:?}:{{\"dtype\":{dtype:?},\"shape\":{shape},\"data_offsets\":[{start},{end}]}}")
}

#[test]
fn a_damaged_file_is_named_with_its_tensor() {
    let cluster = Cluster::start();
    let first = entry("a", "U8", "[4]", 0, 4);
    let cases: [(String, usize, &[&str]); 10] = [
        (entry("b", "U8", "[4]", 4, 8), 7, &["\"b\"", "cut short"]),
        (entry("b", "U8", "[4]", 4, 8), 9, &["follow"]),
        (entry("b", "U8", "[4]", 3, 7), 7, &["\"b\"", "starts at"]),
        (entry("b", "U8", "[4]", 5, 9), 9, &["\"b\"", "starts at"]),
        (entry("b", "F32", "[4]", 4, 8), 8, &["\"b\"", "shape"]),
        (entry("b", "U8", "[4294967296,4294967296]", 4, 4), 4, &["\"b\"", "shape"]),
        (entry("b", "U8", "[-4]", 4, 8), 8, &["\"b\"", "-4"]),
        (entry("b", "F4", "[8, 1]", 4, 8), 8, &["\"b\"", "F4", "smaller than a byte"]),
        (entry("a", "U8", "[4]", 4, 8), 8, &["\"a\"", "twice"]),
        ("oops".into(), 4, &["header"]),
    ];
    let import = |path: &str, words: &[&str]| {
        cluster.run(&["import", "m", path]).fails(InvalidArgument, &[words, &[path]].concat());
    };
    for (second, data_bytes, words) in cases {
        write_raw(&cluster.home, "bad.safetensors", &format!("{{{first},{second}}}"), data_bytes);
        import("bad.safetensors", words);
    }
    write_raw(
        &cluster.home,
        "deep.safetensors",
        &format!("{{{}}}", entry("b", "U8", "[1,1,1,1,1,1,1,1,1]", 0, 1)),
        1,
    );
    import("deep.safetensors", &["\"b\""]);
    write_raw(&cluster.home, "bare.safetensors", "{}", 0);
    import("bare.safetensors", &["no tensor"]);
    for contents in ["", "version https://git-lfs.github.com/spec/v1\n"] {
        fs::write(cluster.home.path("text.safetensors"), contents).unwrap();
        import("text.safetensors", &["safetensors"]);
    }
    import("absent.safetensors", &["No such file"]);
    assert_eq!(cluster.json(&["ls"]), json!([]));
}

#[test]
fn files_that_disagree_with_their_index_are_refused() {
    let cluster = Cluster::start();
    let home = &cluster.home;
    let file = |path: &str, tensor: &str| {
        write_raw(home, path, &format!("{{{}}}", entry(tensor, "U8", "[4]", 0, 4)), 4)
    };
    let import =
        |path: &str, words: &[&str]| cluster.run(&["import", "m", path]).fails(InvalidArgument, words);

    file("f/one.safetensors", "a");
    file("f/two.safetensors", "a");
    import("f", &["\"a\"", "one.safetensors", "two.safetensors"]);
    let indexes: [(&str, &[&str]); 4] = [
        (r#""a": "one.safetensors", "b": "three.safetensors""#, &["\"b\"", "three.safetensors", "missing"]),
        (r#""a": "one.safetensors", "a": "two.safetensors""#, &["\"a\"", "twice"]),
        (r#""a": "../f/one.safetensors""#, &["\"a\"", "outside"]),
        ("oops", &[INDEX]),
    ];
    for (map, words) in indexes {
        fs::write(home.path("f").join(INDEX), format!("{{\"weight_map\": {{{map}}}}}")).unwrap();
        import("f", words);
    }

    file("g/model-00002-of-00002.safetensors", "a");
    import("g", &["model-00001-of-00002.safetensors", "missing"]);
    fs::create_dir(home.path("empty")).unwrap();
    import("empty", &["no .safetensors file"]);
    assert_eq!(cluster.json(&["ls"]), json!([]));
}

#[test]
fn an_index_may_list_a_tensor_that_no_shard_has() {
    let cluster = Cluster::start();
    let home = &cluster.home;
    write_raw(home, "f/one.safetensors", &format!("{{{}}}", entry("a", "U8", "[4]", 0, 4)), 4);
    for map in [json!({"a": "one.safetensors", "b": "one.safetensors"}), json!({"b": "one.safetensors"})] {
        fs::write(home.path("f").join(INDEX), json!({ "weight_map": map }).to_string()).unwrap();
        let ran = cluster.run(&["import", "m", "f"]);
        assert_eq!(ran.code, Some(0), "{ran:?}");
        crate::common::assert_mentions(&ran.stderr, &["\"b\"", "one.safetensors", "lacks"]);
        cluster.json(&["export", "m", "out.safetensors"]);
        assert_eq!(load(&home.path("out.safetensors")).0, load(&home.path("f/one.safetensors")).0);
    }
}
