//! Exports to a folder that has an earlier export's files.

use std::{collections::BTreeSet, fs};

use crate::common::{
    Cluster, Process, eventually,
    tensors::{save, small_model},
};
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
