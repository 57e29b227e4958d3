//! What an export may replace, and what it carries of each imported file.

use std::{collections::HashMap, fs};

use crate::common::{
    Cluster,
    tensors::{load, random_model, save, small_model},
};
use reshard_client::ErrorKind::InvalidArgument;
use safetensors::Dtype::{F32, U8};
use serde_json::{Value, json};

fn with_a_version() -> Cluster {
    let cluster = Cluster::start();
    save(&small_model(1), &cluster.home.path("in.safetensors"), None);
    cluster.json(&["import", "m", "in.safetensors"]);
    cluster
}

#[test]
fn a_url_is_never_taken_for_a_local_path() {
    let cluster = with_a_version();
    let commands: [&[&str]; 6] = [
        &["export", "m", "hf://team/model"],
        &["export", "m", "s3:/bucket/ckpt"],
        &["export", "m", "gs://bucket/model.safetensors"],
        &["import", "m", "hf:/team/model"],
        &["init", "--few-voters", "--dir", "s3://bucket/cluster", "--voters", "127.0.0.1:1"],
        &["credential", "issue", "reader", "--out", "s3://bucket/reader.url"],
    ];
    for words in commands {
        cluster.run(words).fails(InvalidArgument, &["is a URL", "local path"]);
    }
    assert!(!cluster.home.path("s3:").exists() && !cluster.home.path("gs:").exists());
    cluster.json(&["export", "m", "./s3://bucket/ckpt"]);
    assert!(cluster.home.path("s3:/bucket/ckpt/model.safetensors.index.json").exists());
}

#[test]
fn a_folder_whose_loader_takes_other_weights_is_refused() {
    let cluster = with_a_version();
    let names = [
        "diffusion_pytorch_model.safetensors",
        "diffusion_pytorch_model-00001-of-00002.safetensors",
        "diffusion_pytorch_model.bin",
        "consolidated.safetensors",
        "consolidated.00.pth",
        "open_clip_model.safetensors",
        "model_index.json",
    ];
    for (name, folder) in names.into_iter().zip(0..) {
        let folder = format!("folder-{folder}");
        save(&small_model(2), &cluster.home.path(&folder).join(name), None);
        cluster.run(&["export", "m", &folder]).fails(InvalidArgument, &[name, "name the .safetensors file"]);
        assert_eq!(fs::read_dir(cluster.home.path(&folder)).unwrap().count(), 1);
    }
    let named = "folder-0/diffusion_pytorch_model.safetensors";
    cluster.json(&["export", "m", named, "--overwrite"]);
    assert_eq!(load(&cluster.home.path(named)).0, small_model(1));
}

#[test]
fn one_file_replaces_no_index_no_shard_and_nothing_but_weights() {
    let cluster = with_a_version();
    let home = &cluster.home;
    let done = cluster.json(&["export", "m", "out", "--shard-size", "1KiB"]);
    fs::write(home.path("out/config.json"), "{}").unwrap();
    let refused = [
        ("out/model.safetensors.index.json", "its folder"),
        (done["files"][0].as_str().unwrap(), "one shard"),
        ("out/config.json", "not a safetensors file"),
    ];
    for (path, reason) in refused {
        let before = fs::read(home.path(path)).unwrap();
        cluster.run(&["export", "m", path]).fails(InvalidArgument, &[reason]);
        assert_eq!(fs::read(home.path(path)).unwrap(), before);
    }
    cluster.run(&["export", "m", "out/model.safetensors"]).fails(InvalidArgument, &["some loaders"]);
    assert!(!home.path("out/model.safetensors").exists());
    cluster.run(&["export", "m", "new/model.safetensors.index.json"]).fails(InvalidArgument, &["its folder"]);

    fs::write(home.path("made-by-mktemp"), "").unwrap();
    save(&small_model(2), &home.path("weights.sft"), None);
    for (path, options) in [("made-by-mktemp", &[][..]), ("weights.sft", &["--overwrite"])] {
        cluster.json(&[&["export", "m", path], options].concat());
        assert_eq!(load(&home.path(path)).0, small_model(1));
    }
}

#[test]
fn each_tensor_keeps_the_metadata_of_its_own_file() {
    let cluster = Cluster::start();
    let files = [["a", "c"], ["b", "d"]];
    let metadata = |place: usize| -> HashMap<String, String> {
        let table = json!({ files[place][0]: [0], files[place][1]: [1] }).to_string();
        let pairs = [("format", "pt".into()), ("table", table), ("shard", place.to_string())];
        pairs.map(|(key, value)| (key.to_owned(), value)).into()
    };
    for (place, [first, second]) in files.into_iter().enumerate() {
        let path = cluster.home.path(&format!("in/model-0000{}-of-00002.safetensors", place + 1));
        save(&random_model(1, &[(first, U8, &[7]), (second, F32, &[5])]), &path, Some(metadata(place)));
    }
    cluster.json(&["import", "m", "in"]);
    for (size, count) in [("1GB", 2), ("1B", 4)] {
        let done = cluster.json(&["export", "m", size, "--shard-size", size]);
        let written = done["files"].as_array().unwrap();
        assert_eq!(written.len(), count + 1);
        for path in &written[..count] {
            let (tensors, found) = load(&cluster.home.path(path.as_str().unwrap()));
            for name in tensors.keys() {
                let place = files.iter().position(|file| file.contains(&name.as_str())).unwrap();
                assert_eq!(found, Some(metadata(place)));
            }
        }
    }

    let ran = cluster.run(&["export", "m", "one.safetensors", "--timeout", "90"]);
    assert!(ran.code == Some(0) && ran.stderr.contains("[\"shard\"]"), "{ran:?}");
    let found = load(&cluster.home.path("one.safetensors")).1.unwrap();
    let table: Value = serde_json::from_str(&found["table"]).unwrap();
    assert_eq!(table, json!({ "a": [0], "b": [0], "c": [1], "d": [1] }));
    assert!(!found.contains_key("shard"));
}

#[test]
fn small_files_that_only_an_earlier_export_had_go_with_their_kind() {
    let cluster = Cluster::start();
    let versions: [&[&str]; 4] = [
        &["config.json", "generation_config.json", "tokenizer_config.json", "chat_template.jinja"],
        &[],
        &["config.json"],
        &["config.json", "tokenizer_config.json"],
    ];
    let left: [&[&str]; 4] = [
        versions[0],
        versions[0],
        &["config.json", "tokenizer_config.json", "chat_template.jinja"],
        versions[3],
    ];
    let out = cluster.home.path("out");
    fs::create_dir(&out).unwrap();
    fs::write(out.join("vocabulary-notes.txt"), "the user's").unwrap();
    for ((names, left), seed) in versions.into_iter().zip(left).zip(1..) {
        let folder = cluster.home.path(&format!("in-{seed}"));
        save(&small_model(seed), &folder.join("model.safetensors"), None);
        names.iter().for_each(|name| fs::write(folder.join(name), "{}").unwrap());
        cluster.json(&["import", "m", folder.to_str().unwrap()]);
        cluster.json(&["export", "m", "out"]);
        for name in versions[0] {
            assert_eq!(out.join(name).exists(), left.contains(name), "{name} after version {seed}");
        }
        assert!(out.join("vocabulary-notes.txt").exists());
    }
}

#[test]
fn a_version_without_a_tokenizer_keeps_every_file_that_the_folders_may_need() {
    let cluster = Cluster::start();
    let needed =
        ["tokenizer_config.json", "spm.model", "tekken.json", "preprocessor_config.json", "modeling_x.py"];
    let export = |seed, names: &[&str]| {
        let folder = cluster.home.path(&format!("in-{seed}"));
        fs::create_dir(&folder).unwrap();
        save(&small_model(seed), &folder.join("model.safetensors"), None);
        names.iter().for_each(|name| fs::write(folder.join(name), "{}").unwrap());
        cluster.json(&["import", "m", folder.to_str().unwrap()]);
        cluster.json(&["export", "m", "out"]);
        needed.map(|name| cluster.home.path("out").join(name).exists())
    };
    export(1, &needed);
    assert_eq!(export(2, &["config.json", "chat_template.jinja", "README.md"]), [true; 5]);
    assert_eq!(export(3, &["config.json", "tokenizer.json", "processor_config.json"]), [false; 5]);
}
