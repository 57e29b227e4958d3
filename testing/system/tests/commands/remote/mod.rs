//! Imports from a bucket and from the Hub, and exports to a bucket.

mod bucket;
mod hub;

use std::{collections::BTreeMap, fs, path::Path};

use safetensors::Dtype::{BF16, U8};

use crate::common::{
    Cluster,
    tensors::{random_model, save, small_model},
};

/// Imports version `version` of model "source", whose weights and small files are its own.
fn add_source(cluster: &Cluster, version: u64, large_bytes: u64) {
    let folder = cluster.home.path(&format!("source-{version}"));
    let mut model = small_model(version);
    model.extend(random_model(version, &[("large", U8, &[large_bytes]), ("twin", BF16, &[301, 67])]));
    save(&model, &folder.join("model.safetensors"), Some([("format".into(), version.to_string())].into()));
    fs::create_dir(folder.join("pooling")).unwrap();
    for name in ["config.json", "tokenizer.json", "pooling/a b+é.json", &format!("only-{version}.jinja")] {
        fs::write(folder.join(name), format!("{{\"version\": {version}}}")).unwrap();
    }
    fs::write(folder.join("empty.txt"), "").unwrap();
    cluster.json(&["import", "source", folder.to_str().unwrap()]);
}

/// The checksum of each file in a folder or below, by its path there. A receipt differs from place to place.
fn files_in(folder: &Path) -> BTreeMap<String, u64> {
    let mut files = BTreeMap::new();
    for name in
        crate::safetensors::names_in(folder).into_iter().filter(|name| name != crate::safetensors::RECEIPT)
    {
        match fs::read(folder.join(&name)) {
            Ok(bytes) => files.extend([(name, reshard_base::checksum(&bytes))]),
            Err(_) => files.extend(
                files_in(&folder.join(&name)).into_iter().map(|(it, sum)| (format!("{name}/{it}"), sum)),
            ),
        }
    }
    files
}

/// All that a version has, as a local export writes it.
fn contents(cluster: &Cluster, model: &str, version: impl ToString) -> BTreeMap<String, u64> {
    let folder = format!("{model}-{}.out", version.to_string());
    if !cluster.home.path(&folder).exists() {
        cluster.json(&["export", model, &folder, "--version", &version.to_string()]);
    }
    files_in(&cluster.home.path(&folder))
}
