//! Exports to a folder that has an earlier export's files.

use std::{collections::BTreeSet, fs};

use crate::common::{
    Cluster, Process, eventually,
    tensors::{save, small_model},
};
use crate::safetensors::names_in;
use reshard_client::ErrorKind::*;

const WHOLE: &str = "model.safetensors";
const INDEX: &str = "model.safetensors.index.json";

/// Imports a version of `model`, each of whose small files has the text of `step`.
fn add(cluster: &Cluster, model: &str, step: u64, weights: &str, small_files: &[&str]) {
    let folder = cluster.home.path(&format!("{model}-{step}"));
    save(&small_model(step), &folder.join(weights), None);
    small_files.iter().for_each(|name| fs::write(folder.join(name), step.to_string()).unwrap());
    cluster.json(&["import", model, folder.to_str().unwrap()]);
}

fn assert_files(cluster: &Cluster, folder: &str, expected: &[&str]) {
    let names = fs::read_dir(cluster.home.path(folder)).unwrap();
    let names = names.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let visible = BTreeSet::from_iter(names.filter(|name| !name.starts_with('.')));
    assert_eq!(visible, expected.iter().map(ToString::to_string).collect());
}

#[test]
fn an_export_without_weights_is_replaced_like_any_other() {
    let cluster = Cluster::start();
    let kept = ["config.json", "tokenizer.json"];
    add(&cluster, "m", 1, WHOLE, &[&kept[..], &["chat_template.jinja", "generation_config.json"]].concat());
    add(&cluster, "m", 2, WHOLE, &kept);
    for (folder, options, weights) in [("a", &["--no-weights"][..], &[][..]), ("b", &[], &[WHOLE, INDEX])] {
        cluster.json(&["export", "m", folder, "--version", "1", "--no-weights"]);
        cluster.json(&[&["export", "m", folder], options].concat());
        assert_files(&cluster, folder, &[&kept, weights].concat());
    }
}

#[test]
fn an_export_without_weights_looks_again_after_its_wait() {
    let cluster = Cluster::start();
    let mut command = cluster.home.command(&["export", "late", "out", "--no-weights"]);
    let mut waiting = Process::start(command.env("RESHARD_URL", &cluster.url));
    let name = format!(":{}\"", waiting.0.id());
    eventually("it has connected", || cluster.json(&["upgrade"]).to_string().contains(&name));
    add(&cluster, "m", 1, WHOLE, &["config.json"]);
    cluster.json(&["export", "m", "out"]);
    add(&cluster, "late", 2, WHOLE, &["config.json"]);
    assert_eq!(waiting.0.wait().unwrap().code(), Some(2));
    assert_eq!(fs::read_to_string(cluster.home.path("out/config.json")).unwrap(), "1");
}

#[test]
fn a_checkpoints_config_changes_only_at_the_users_word() {
    let cluster = Cluster::start();
    for (model, weights, config) in
        [("m", WHOLE, "config.json"), ("lora", "adapter_model.safetensors", "adapter_config.json")]
    {
        (1..=2).for_each(|step| add(&cluster, model, step, weights, &[config]));
        let config_there = || fs::read_to_string(cluster.home.path(model).join(config)).unwrap();
        cluster.json(&["export", model, model, "--version", "1"]);
        cluster.run(&["export", model, model]).fails(Conflict, &[config, "--replace-config"]);
        assert_eq!(config_there(), "1");
        cluster.json(&["export", model, model, "--replace-config"]);
        assert_eq!(config_there(), "2");
    }
}

#[test]
fn no_export_deletes_an_adapter_that_the_user_saved() {
    let cluster = Cluster::start();
    add(&cluster, "lora", 1, "adapter_model.safetensors", &["adapter_config.json"]);
    add(&cluster, "merged", 1, WHOLE, &["config.json"]);
    cluster.json(&["export", "lora", "out"]);
    save(&small_model(2), &cluster.home.path("out/adapter_model.safetensors"), None);
    cluster.run(&["export", "merged", "out"]).fails(InvalidArgument, &["adapter"]);
    assert_files(&cluster, "out", &["adapter_model.safetensors", "adapter_config.json"]);
}

#[test]
fn a_model_replaces_an_exported_adapter_that_nobody_has_changed() {
    let cluster = Cluster::start();
    add(&cluster, "lora", 1, "adapter_model.safetensors", &["adapter_config.json"]);
    add(&cluster, "merged", 1, WHOLE, &[]);
    cluster.json(&["export", "lora", "out"]);
    fs::write(cluster.home.path("out/adapter_config.json"), "2").unwrap();
    cluster.run(&["export", "merged", "out"]).fails(InvalidArgument, &["adapter"]);
    fs::write(cluster.home.path("out/adapter_config.json"), "1").unwrap();
    cluster.json(&["export", "merged", "out"]);
    assert_files(&cluster, "out", &[WHOLE, INDEX]);
}

#[test]
fn no_export_destroys_a_file_that_the_user_has_saved_or_edited() {
    let cluster = Cluster::start();
    add(&cluster, "m", 1, WHOLE, &["config.json", "tokenizer.json", "chat_template.jinja"]);
    add(&cluster, "m", 2, WHOLE, &["config.json", "tokenizer.json"]);
    add(&cluster, "lora", 1, "adapter_model.safetensors", &["adapter_config.json"]);
    let sharded = ["--shard-size", "30kB"];
    let cases: [(_, _, &[_], _); 7] = [
        ("m", "", &[], WHOLE),
        ("m", "", &sharded, "-00002-of-"),
        ("m", "", &[], "tokenizer.json"),
        ("m", "", &[], "chat_template.jinja"),
        ("m", "", &["--no-weights"], "tokenizer.json"),
        ("m", "/one.safetensors", &[], "one.safetensors"),
        ("lora", "", &[], "adapter_model.safetensors"),
    ];
    for (case, (model, file, options, edited)) in cases.into_iter().enumerate() {
        let (folder, place) = (cluster.home.path(&case.to_string()), format!("{case}{file}"));
        fs::create_dir(&folder).unwrap();
        let export = [&["export", model, &place, "--replace-config"], options].concat();
        cluster.json(&[&export[..], &["--version", "1"]].concat());
        // The edit keeps the file's size and its time.
        let path = folder.join(names_in(&folder).into_iter().find(|name| name.contains(edited)).unwrap());
        let (mut bytes, time) = (fs::read(&path).unwrap(), path.metadata().unwrap().modified().unwrap());
        *bytes.last_mut().unwrap() ^= 4;
        fs::write(&path, &bytes).unwrap();
        fs::File::open(&path).unwrap().set_modified(time).unwrap();

        let before = names_in(&folder);
        cluster.run(&export).fails(InvalidArgument, &[edited, "--overwrite"]);
        assert_eq!((names_in(&folder), fs::read(&path).unwrap()), (before, bytes));
        cluster.json(&[&export[..], &["--overwrite"]].concat());
        cluster.json(&export);
    }
    // No export has written this folder, which was imported from.
    cluster.run(&["export", "m", "m-1"]).fails(InvalidArgument, &[WHOLE, "--overwrite"]);
}

#[test]
fn a_copy_of_an_export_is_known_by_its_bytes() {
    let cluster = Cluster::start();
    (1..=2).for_each(|step| add(&cluster, "m", step, WHOLE, &["tokenizer.json"]));
    cluster.json(&["export", "m", "out", "--version", "1"]);
    let (out, copy) = (cluster.home.path("out"), cluster.home.path("copy"));
    fs::create_dir(&copy).unwrap();
    names_in(&out).iter().for_each(|name| _ = fs::copy(out.join(name), copy.join(name)).unwrap());
    cluster.json(&["export", "m", "copy"]);
    assert_eq!(fs::read_to_string(copy.join("tokenizer.json")).unwrap(), "2");
}

#[test]
fn a_layer_in_a_folder_of_its_own_travels_with_its_model_or_is_refused() {
    let cluster = Cluster::start();
    let source = cluster.home.path("source");
    let layers = ["2_Dense/model.safetensors", "3_Router/query_0_Dense/model.safetensors"];
    for (seed, name) in (0..).zip([WHOLE, "checkpoint-5/model.safetensors"].iter().chain(&layers)) {
        save(&small_model(seed), &source.join(name), None);
    }
    let modules = ["", "2_Dense", "3_Router", "4_Normalize"].map(|path| serde_json::json!({ "path": path }));
    fs::write(source.join("modules.json"), serde_json::to_vec(&modules).unwrap()).unwrap();
    fs::write(source.join("2_Dense/pytorch_model.bin"), "the same layer").unwrap();
    assert!(cluster.run(&["import", "m", "source"]).stderr.contains("checkpoint-5/model.safetensors"));
    for (folder, options) in [("whole", &[][..]), ("small", &["--no-weights"])] {
        cluster.json(&[&["export", "m", folder], options].concat());
        for name in layers {
            assert_eq!(
                fs::read(cluster.home.path(folder).join(name)).unwrap(),
                fs::read(source.join(name)).unwrap()
            );
        }
    }
    fs::File::create(source.join(layers[0])).unwrap().set_len(65 << 20).unwrap();
    cluster.run(&["import", "m", "source"]).fails(InvalidArgument, &[layers[0], "limits"]);
    fs::remove_file(source.join(layers[0])).unwrap();
    cluster.run(&["import", "m", "source"]).fails(InvalidArgument, &["2_Dense/pytorch_model.bin", "convert"]);
}
