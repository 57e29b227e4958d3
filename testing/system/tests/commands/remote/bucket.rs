//! Against a real S3 server.

use std::{
    collections::BTreeSet,
    process::Command,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use parking_lot::Mutex;
use reshard_client::{ErrorKind::*, PublishOptions, WriterOptions};
use reshard_kit::{Fault, Request, S3Server};
use reshard_objects::Bucket;
use rustix::process::Signal;
use serde_json::json;

use super::{add_source, contents, files_in};
use crate::common::{
    Cluster, Home, Process, Ran, WAIT, eventually,
    tensors::{cut, load, random_model, save, shards, small_model, sources},
};
use crate::safetensors::RECEIPT;

const OUT: &str = "s3://test/runs/out";
const LOCK: &str = ".reshard-export.lock";
const SHARDED: [&str; 2] = ["--shard-size", "50kB"];

fn command(cluster: &Cluster, args: &[&str]) -> Command {
    let mut command = cluster.home.command(args);
    command.args(["--json", "--timeout", "90"]).env("RESHARD_URL", &cluster.url);
    command
}

fn export(cluster: &Cluster, version: u64, options: &[&str]) -> Command {
    let version = version.to_string();
    command(
        cluster,
        &[&["export", "source", OUT, "--replace-config", "--version", &version], options].concat(),
    )
}

/// The version of "source" that the prefix holds, if it can be imported. A mixture fails the test.
fn version_in_bucket(cluster: &Cluster) -> Option<u64> {
    let ran = Ran::of(&mut command(cluster, &["import", "back", OUT]));
    if ran.code != Some(0) {
        ran.fails(InvalidArgument, &["export that is still running or was interrupted"]);
        return None;
    }
    let found = contents(cluster, "back", &ran.json()["version"]);
    Some((1..=2).find(|version| contents(cluster, "source", version) == found).expect("it is one version"))
}

/// Starts a command, and returns once the first request that `is_meant` waits. Setting the result lets that go on.
fn start_until(
    s3: &S3Server,
    mut command: Command,
    is_meant: fn(&Request) -> bool,
) -> (Process, Arc<OnceLock<Fault>>) {
    let (is_held, fate) = (Arc::new(AtomicBool::new(false)), Arc::new(OnceLock::new()));
    let shared = (is_held.clone(), fate.clone());
    s3.set_faults(move |request| match is_meant(request) && !shared.0.swap(true, SeqCst) {
        true => *shared.1.wait(),
        false => Fault::None,
    });
    let process = Process::start(&mut command);
    eventually("the request comes", || is_held.load(SeqCst));
    (process, fate)
}

fn resume((mut process, fate): (Process, Arc<OnceLock<Fault>>)) -> Option<i32> {
    fate.set(Fault::None).unwrap();
    process.0.wait().unwrap().code()
}

fn is_a_part(request: &Request) -> bool {
    request.target.contains("partNumber")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prefix_gets_and_gives_the_same_files_as_a_folder() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let (cluster, bucket) = (Cluster::start(), Bucket::open(&OUT.parse().unwrap()).unwrap());
    for (version, large_bytes, options) in [(1, 17 << 20, &SHARDED[..]), (2, 9, &[])] {
        add_source(&cluster, version, large_bytes);
        cluster.json(&[&["export", "source", "local", "--replace-config"], options].concat());
        let exported =
            cluster.json(&[&["export", "source", &format!("{OUT}/"), "--replace-config"], options].concat());
        assert!(exported["files"].as_array().unwrap().contains(&json!(format!("{OUT}/config.json"))));
        let mut objects = Vec::new();
        for object in bucket.list("").await.unwrap().into_iter().filter(|it| it.key != RECEIPT) {
            objects
                .push((object.key.clone(), reshard_base::checksum(&bucket.get(&object.key).await.unwrap())));
        }
        assert_eq!(objects, Vec::from_iter(files_in(&cluster.home.path("local"))));
        assert_eq!(version_in_bucket(&cluster), Some(version));
    }

    cluster.json(&["export", "source", "s3://test/one.safetensors"]);
    for url in ["s3://test", "s3://test/one.safetensors", &format!("{OUT}/model.safetensors.index.json")] {
        cluster.json(&["import", "m", url]);
        cluster.json(&["export", "m", "m.safetensors"]);
        assert_eq!(
            load(&cluster.home.path("m.safetensors")),
            load(&cluster.home.path("source-2/model.safetensors"))
        );
    }
    cluster.json(&["export", "source", &format!("{OUT}/small"), "--no-weights"]);
    assert_eq!(bucket.list("small").await.unwrap().len(), 7, "five files, their list and their receipt");

    bucket.put("stray/model.safetensors", "not a checkpoint").await.unwrap();
    let stray = format!("{OUT}/stray");
    let refusals: [(&[&str], _, &str); 6] = [
        (&["import", "m", "s3://test/run"], InvalidArgument, "has no .safetensors file"),
        (&["import", "m", "s3://test/none.safetensors"], NotFound, "s3://test/none.safetensors"),
        (&["import", "m", "s3://absent/run"], InvalidArgument, "NoSuchBucket"),
        (&["import", "m", &stray], InvalidArgument, "damaged"),
        (&["export", "m", &stray, "--shard-size", "1kB"], InvalidArgument, "--overwrite"),
        (&["export", "source", OUT, "--no-weights"], InvalidArgument, "without weights"),
    ];
    for (args, kind, word) in refusals {
        cluster.run(args).fails(kind, &[word]);
    }
    // A listing that fails is never taken for an empty one.
    s3.set_faults(
        |request| if request.target.contains("list-type") { Fault::Status(403) } else { Fault::None },
    );
    for (verb, url) in [("import", OUT), ("export", &stray), ("export", "s3://test/one.safetensors")] {
        cluster.run(&[verb, "m", url]).fails(Denied, &["cannot list"]);
    }
}

fn on_bucket<T>(call: impl AsyncFnOnce(Bucket) -> reshard_base::Result<T>) -> T {
    let call = async { call(Bucket::open(&OUT.parse().unwrap())?).await };
    tokio::runtime::Runtime::new().unwrap().block_on(call).unwrap()
}

fn bytes_of_weights() -> u64 {
    let objects = on_bucket(async |bucket| bucket.list("").await);
    objects.iter().filter(|object| object.key.ends_with(".safetensors")).map(|object| object.size).sum()
}

/// What the prefix holds as an export of version 2 over version 1 is cut off later and later.
fn cut_off_at_each_write(s3: &S3Server, cluster: &Cluster, options: &[&str]) -> Vec<Option<u64>> {
    let (mut seen, mut first_size) = (Vec::new(), None);
    for allowed in 0.. {
        // This also cleans up after the export that was cut off.
        Ran::of(&mut export(cluster, 1, options)).ok();
        let one_version = bytes_of_weights();
        assert_eq!(*first_size.get_or_insert(one_version), one_version, "old shards stay");
        // A write that is repeated counts once.
        let writes = Mutex::new(BTreeSet::new());
        s3.set_faults(move |request| {
            let md5 = request.header("content-md5").map(str::to_owned);
            let (write, mut writes) = ((request.method.clone(), request.target.clone(), md5), writes.lock());
            // A small file's upload counts as one write, at its end.
            let prepares = (is_a_part(request) || request.target.contains("?uploads"))
                && !request.target.contains(".safetensors?");
            let is_free = ["GET", "HEAD"].contains(&&*request.method) || prepares || writes.contains(&write);
            if is_free || (writes.len() < allowed && writes.insert(write)) {
                Fault::None
            } else {
                Fault::Status(403)
            }
        });
        let ran = Ran::of(&mut export(cluster, 2, options));
        s3.wait_until_idle();
        s3.heal();
        seen.push(version_in_bucket(cluster));
        assert!(bytes_of_weights() >= one_version, "the old weights have gone before the new came");
        on_bucket(async |bucket| bucket.delete(LOCK).await);
        if ran.code == Some(0) {
            break;
        }
        ran.fails(Denied, &["403"]);
    }
    seen.dedup();
    seen
}

#[test]
fn an_export_that_is_cut_off_at_any_write_leaves_one_version_or_none() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let cluster = Cluster::start();
    (1..=2).for_each(|version| add_source(&cluster, version, 9));
    for options in [&SHARDED[..], &[]] {
        assert_eq!(cut_off_at_each_write(&s3, &cluster, options), [Some(1), None, Some(2)], "{options:?}");
    }
}

/// [`cut_off_at_each_write`] refuses only the end of a small file's upload.
#[test]
fn an_export_that_is_cut_off_within_a_small_file_fails_and_mixes_nothing() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let cluster = Cluster::start();
    (1..=2).for_each(|version| add_source(&cluster, version, 9));
    for step in ["/tokenizer.json?uploads", "/tokenizer.json?partNumber"] {
        Ran::of(&mut export(&cluster, 1, &[])).ok();
        s3.set_faults(move |it| if it.target.contains(step) { Fault::Status(403) } else { Fault::None });
        Ran::of(&mut export(&cluster, 2, &[])).fails(Denied, &["403"]);
        s3.heal();
        assert_eq!((version_in_bucket(&cluster), s3.open_uploads()), (None, 0), "{step}");
    }
}

/// Imports two versions of "source" that differ only in their weights.
fn add_two_steps(cluster: &Cluster, weights: &str, config: &str) {
    for version in 1..=2 {
        save(&small_model(version), &cluster.home.path("step").join(weights), None);
        std::fs::write(cluster.home.path("step").join(config), "{}").unwrap();
        cluster.json(&["import", "source", "step"]);
    }
}

#[test]
fn with_the_same_small_files_a_prefix_loads_at_every_moment() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let cluster = Cluster::start();
    add_two_steps(&cluster, "model.safetensors", "config.json");
    for options in [&["--shard-size", "30kB"][..], &[]] {
        assert_eq!(cut_off_at_each_write(&s3, &cluster, options), [Some(1), Some(2)], "{options:?}");
    }
}

#[test]
fn a_deletion_that_takes_effect_again_harms_no_finished_export() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let cluster = Cluster::start();
    (1..=2).for_each(|version| add_source(&cluster, version, 9));
    for (version, options) in [(1, &SHARDED[..]), (2, &SHARDED), (1, &[]), (1, &[]), (2, &[]), (1, &SHARDED)]
    {
        let before = s3.requests().len();
        // Each deletion then has its key in its target.
        Ran::of(export(&cluster, version, options).env("AWS_DISABLE_BULK_DELETE", "true")).ok();
        let deletions = Vec::from_iter(s3.requests().drain(before..).filter(|it| it.method == "DELETE"));
        assert!(!deletions.is_empty());
        for request in deletions {
            on_bucket(async |bucket| bucket.delete(request.target.split_once("/runs/out/").unwrap().1).await);
        }
        assert_eq!(version_in_bucket(&cluster), Some(version));
    }
}

/// Exports with the first attempt of each write held back, except for the lock's.
fn export_with_late_writes(s3: &S3Server, cluster: &Cluster, version: u64, options: &[&str]) {
    let seen = Mutex::new(BTreeSet::new());
    s3.set_faults(move |it| {
        let write = (it.method.clone(), it.target.clone(), it.header("content-md5").map(str::to_owned));
        let is_spared = ["GET", "HEAD"].contains(&&*it.method) || it.target.ends_with(LOCK);
        if !is_spared && seen.lock().insert(write) { Fault::Late } else { Fault::None }
    });
    Ran::of(&mut export(cluster, version, options)).ok();
    s3.heal();
}

#[test]
fn late_writes_harm_no_later_export_though_it_brings_the_old_bytes_back() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let cluster = Cluster::start();
    (1..=2).for_each(|version| add_source(&cluster, version, 9));
    Ran::of(&mut export(&cluster, 1, &[])).ok();
    export_with_late_writes(&s3, &cluster, 2, &[]);
    Ran::of(&mut export(&cluster, 1, &[])).ok();
    assert!(s3.deliver_late_requests() > 0);
    assert_eq!(version_in_bucket(&cluster), Some(1));
}

#[test]
fn late_writes_harm_no_export_of_the_same_weights_to_an_emptied_prefix() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let cluster = Cluster::start();
    add_two_steps(&cluster, "model.safetensors", "config.json");
    let sharded = ["--shard-size", "30kB"];
    for options in [&sharded[..], &[]] {
        let export_afresh = || {
            for object in on_bucket(async |bucket| bucket.list("").await) {
                on_bucket(async |bucket| bucket.delete(&object.key).await);
            }
            Ran::of(&mut export(&cluster, 1, options)).ok();
        };
        export_afresh();
        export_with_late_writes(&s3, &cluster, 2, &sharded);
        export_afresh();
        assert!(s3.deliver_late_requests() > 0);
        assert_eq!(version_in_bucket(&cluster), Some(1), "{options:?}");
    }
}

#[test]
fn a_killed_exports_late_deletion_harms_no_export_of_the_same_weights() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let cluster = Cluster::start();
    add_two_steps(&cluster, "model.safetensors", "config.json");
    Ran::of(&mut export(&cluster, 1, &[])).ok();
    let removes_it = |it: &Request| it.method == "DELETE" && it.target.ends_with("/model.safetensors");
    kill_at(&s3, export(&cluster, 2, &["--shard-size", "30kB"]), removes_it, Fault::Late);
    Ran::of(&mut export(&cluster, 1, &[])).ok();
    assert_eq!((s3.deliver_late_requests(), version_in_bucket(&cluster)), (1, Some(1)));
}

#[test]
fn a_killed_exports_late_write_harms_no_export_on_another_machine() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let cluster = Cluster::start();
    (1..=2).for_each(|version| add_source(&cluster, version, 9));
    Ran::of(&mut export(&cluster, 1, &[])).ok();
    let moments: [fn(&Request) -> bool; 2] = [
        |it| it.method == "POST" && it.target.contains("/model.safetensors?uploadId"),
        |it| it.method == "POST" && it.target.contains("/config.json?uploadId"),
    ];
    for moment in moments {
        kill_at(&s3, export(&cluster, 2, &SHARDED), moment, Fault::Late);
        on_bucket(async |bucket| bucket.delete(LOCK).await);
        Ran::of(export(&cluster, 1, &[]).env("RESHARD_RUNTIME_DIR", cluster.home.path("elsewhere"))).ok();
        let objects = || on_bucket(async |bucket| bucket.list("").await);
        let before = objects();
        assert_eq!((s3.deliver_late_requests(), objects()), (1, before));
        assert_eq!(version_in_bucket(&cluster), Some(1));
    }
}

#[test]
fn weights_as_large_as_a_mark_are_exported() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let cluster = Cluster::start();
    let path = cluster.home.path("small/model.safetensors");
    save(&random_model(1, &[("w", super::U8, &[75])]), &path, None);
    cluster.json(&["import", "small", path.to_str().unwrap()]);
    cluster.json(&["export", "small", OUT]);
    assert_eq!(on_bucket(async |bucket| bucket.get("model.safetensors").await).len(), 171);
}

fn kill_at(s3: &S3Server, command: Command, moment: fn(&Request) -> bool, fault: Fault) {
    let (mut killed, fate) = start_until(s3, command, moment);
    killed.stop(Signal::KILL);
    fate.set(fault).unwrap();
    s3.wait_until_idle();
}

/// A cluster whose export of version 2 over version 1 was killed as it changed the config.
fn killed_at_the_config(s3: &S3Server) -> Cluster {
    let cluster = Cluster::start();
    (1..=2).for_each(|version| add_source(&cluster, version, 9));
    Ran::of(&mut export(&cluster, 1, &[])).ok();
    let moment = |it: &Request| it.method == "POST" && it.target.contains("/config.json?uploadId");
    kill_at(s3, export(&cluster, 2, &[]), moment, Fault::Status(503));
    cluster
}

/// See `journal/bugs/killed-export-leaves-no-checkpoint-in-the-bucket.md`. The outer run gets no server only once the inner
/// one has failed as expected.
#[test]
#[should_panic(expected = "the prefix doesn't load")]
fn a_prefix_loads_after_a_kill_among_its_small_files() {
    let s3 = S3Server::for_this_test().expect("the prefix doesn't load in the inner run");
    assert!(version_in_bucket(&killed_at_the_config(&s3)).is_some(), "the prefix doesn't load");
}

/// The same for `journal/bugs/killed-exports-and-jobs-leave-files.md`.
#[test]
#[should_panic(expected = "the lock or the parts stay")]
fn an_export_on_another_machine_removes_a_killed_ones_parts_and_lock() {
    let s3 = S3Server::for_this_test().expect("the lock or the parts stay in the inner run");
    let cluster = killed_at_the_config(&s3);
    let ran = Ran::of(export(&cluster, 1, &[]).env("RESHARD_RUNTIME_DIR", cluster.home.path("elsewhere")));
    if ran.code != Some(0) {
        ran.fails(Conflict, &[LOCK]);
    }
    assert!(version_in_bucket(&cluster) == Some(1) && s3.open_uploads() == 0, "the lock or the parts stay");
}

#[test]
fn of_exports_that_run_at_once_a_successful_one_stays_and_the_others_are_conflicts() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let cluster = Cluster::start();
    (1..=2).for_each(|version| add_source(&cluster, version, 9));
    for options in [&[][..], &[], &SHARDED, &SHARDED] {
        let exports = [1, 2].map(|version| Process::start(&mut export(&cluster, version, options)));
        let codes = exports.map(|mut it| it.0.wait().unwrap().code().unwrap());
        let winner = version_in_bucket(&cluster).unwrap() as usize;
        assert!(codes[winner - 1] == 0 && [0, 4].contains(&codes[2 - winner]), "{winner} after {codes:?}");
        assert_eq!(s3.open_uploads(), 0);
    }
}

#[test]
fn an_export_that_meets_a_lock_just_before_its_release_is_a_conflict() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let cluster = Cluster::start();
    add_source(&cluster, 1, 9);
    on_bucket(async |bucket| bucket.put(LOCK, "another's").await);
    let reads_it = |it: &Request| it.method == "GET" && it.target.ends_with(LOCK);
    let refused = start_until(&s3, export(&cluster, 1, &[]), reads_it);
    on_bucket(async |bucket| bucket.delete(LOCK).await);
    assert_eq!(resume(refused), Some(4));
}

#[test]
fn late_writes_harm_no_adapter_that_has_kept_its_config() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let cluster = Cluster::start();
    std::fs::create_dir(cluster.home.path("step")).unwrap();
    std::fs::write(cluster.home.path("step/README.md"), "new").unwrap();
    add_two_steps(&cluster, "adapter_model.safetensors", "adapter_config.json");
    Ran::of(&mut export(&cluster, 1, &[])).ok();
    on_bucket(async |bucket| bucket.put("README.md", "old").await);
    export_with_late_writes(&s3, &cluster, 2, &["--overwrite"]);
    assert!(s3.deliver_late_requests() > 0);
    assert_eq!(version_in_bucket(&cluster), Some(2));
}

/// A file whose one tensor has this name.
fn shard(cluster: &Cluster, name: &str) -> Vec<u8> {
    let path = cluster.home.path("next.safetensors");
    save(&random_model(1, &[(name, super::U8, &[9])]), &path, None);
    std::fs::read(path).unwrap()
}

fn put_shard(cluster: &Cluster, name: &str) {
    on_bucket(async |it| it.put(&format!("{name}.safetensors"), shard(cluster, name)).await);
}

fn put_index() {
    let index = r#"{"weight_map": {"a": "a.safetensors", "b": "b.safetensors"}}"#;
    on_bucket(async |bucket| bucket.put("model.safetensors.index.json", index).await);
}

fn wait_for_the_next_second() {
    let second = || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let first = second();
    eventually("the bucket's clock ticks", || second() > first);
}

fn put_config() {
    on_bucket(async |bucket| bucket.put("config.json", "{}").await);
}

#[test]
fn an_upload_that_has_paused_between_two_shards_is_refused() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let cluster = Cluster::start();
    put_shard(&cluster, "b");
    put_index();
    wait_for_the_next_second();
    put_config();
    put_shard(&cluster, "a");
    cluster.run(&["import", "m", OUT]).fails(Conflict, &["a.safetensors", "b.safetensors", "--ignore-times"]);
    cluster.json(&["import", "m", OUT, "--ignore-times"]);
}

#[test]
fn no_export_destroys_an_object_that_the_user_has_uploaded() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let cluster = Cluster::start();
    add_two_steps(&cluster, "model.safetensors", "config.json");
    for (name, place) in [("model", OUT), ("one", &format!("{OUT}/one.safetensors"))] {
        cluster.json(&["export", "source", place, "--version", "1"]);
        let before = s3.requests().len();
        cluster.json(&["export", "source", place]);
        let downloads = |it: &Request| it.method == "GET" && it.target.ends_with(".safetensors");
        assert!(!s3.requests()[before..].iter().any(downloads), "an unchanged export is known by its tag");
        put_shard(&cluster, name);
        cluster.run(&["export", "source", place]).fails(InvalidArgument, &[name, "--overwrite"]);
        assert_eq!(on_bucket(async |it| it.get(&format!("{name}.safetensors")).await), shard(&cluster, name));
        cluster.json(&["export", "source", place, "--overwrite"]);
    }
}

#[test]
fn an_import_gives_a_running_upload_time_for_its_next_shard() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let cluster = Cluster::start();
    put_config();
    put_shard(&cluster, "b");
    put_index();
    wait_for_the_next_second();
    put_shard(&cluster, "a");
    for last in ["a shard", "the index"] {
        let began = std::time::Instant::now();
        cluster.json(&["import", "m", OUT]);
        assert!(began.elapsed().as_secs() >= 5, "{last} came last");
        put_index();
    }
}

#[test]
fn an_import_waits_for_an_upload_over_an_exports_shards() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let cluster = Cluster::start();
    add_source(&cluster, 1, 9);
    (0..2).for_each(|_| _ = Ran::of(&mut export(&cluster, 1, &SHARDED)).ok());
    wait_for_the_next_second();
    on_bucket(async |bucket| {
        let shard = bucket.list("").await?.into_iter().find(|it| it.key.ends_with(".safetensors")).unwrap();
        bucket.put(&shard.key, bucket.get(&shard.key).await?).await
    });
    let began = std::time::Instant::now();
    cluster.json(&["import", "m", OUT]);
    assert!(began.elapsed().as_secs() >= 5);
}

#[test]
fn an_unfinished_upload_over_a_shard_is_refused_until_a_later_one_has_ended() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let cluster = Cluster::start();
    put_config();
    put_shard(&cluster, "b");
    put_index();
    wait_for_the_next_second();
    put_shard(&cluster, "a");
    on_bucket(async |bucket| {
        let mut upload = bucket.upload("b.safetensors", 0);
        upload.write(shard(&cluster, "b").into()).await?;
        upload.flush().await.map(|()| std::mem::forget(upload))
    });
    let mut forced = Process::start(&mut command(&cluster, &["import", "forced", OUT, "--ignore-times"]));
    cluster.run(&["import", "m", OUT]).fails(Conflict, &["b.safetensors", "--ignore-times"]);
    assert!(forced.0.wait().unwrap().success());
    // A caller who may not list uploads still imports.
    s3.set_faults(|it| if it.target.contains("uploads") { Fault::Status(403) } else { Fault::None });
    cluster.json(&["import", "m", OUT]);
    s3.heal();
    put_shard(&cluster, "b");
    cluster.json(&["import", "m", OUT]);
    assert_eq!(s3.open_uploads(), 1);
}

#[test]
fn an_adapter_is_replaced_whole_and_the_first_export_to_finish_wins() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let cluster = Cluster::start();
    add_two_steps(&cluster, "adapter_model.safetensors", "adapter_config.json");
    for (slow, fast) in [(1, 2), (2, 1)] {
        let overtaken = start_until(&s3, export(&cluster, slow, &[]), is_a_part);
        Ran::of(&mut export(&cluster, fast, &[])).ok();
        assert_eq!((resume(overtaken), version_in_bucket(&cluster)), (Some(4), Some(fast)));
    }
    assert_eq!(cut_off_at_each_write(&s3, &cluster, &[]), [Some(1), Some(2)]);
}

#[test]
fn a_name_that_no_object_can_have_is_refused_before_anything_changes() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let cluster = Cluster::start();
    add_source(&cluster, 1, 9);
    std::fs::write(cluster.home.path("source-1/Icon\r"), "").unwrap();
    cluster.json(&["import", "source", "source-1"]);
    Ran::of(&mut export(&cluster, 1, &[])).ok();
    Ran::of(&mut export(&cluster, 2, &[])).fails(InvalidArgument, &["Icon", "control character"]);
    assert_eq!(version_in_bucket(&cluster), Some(1));
}

#[test]
fn an_export_without_the_right_to_delete_leaves_the_old_version() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let cluster = Cluster::start();
    (1..=2).for_each(|version| add_source(&cluster, version, 9));
    Ran::of(&mut export(&cluster, 1, &SHARDED)).ok();
    let deletes = |it: &Request| it.method == "DELETE" || it.target.contains("?delete");
    s3.set_faults(move |request| if deletes(request) { Fault::Status(403) } else { Fault::None });
    Ran::of(&mut export(&cluster, 2, &SHARDED)).fails(Denied, &["cannot remove"]);
    assert_eq!(version_in_bucket(&cluster), Some(1));
}

#[test]
fn a_single_file_is_replaced_though_no_index_names_it() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let cluster = Cluster::start();
    (1..=2).for_each(|version| add_source(&cluster, version, 9));
    Ran::of(&mut export(&cluster, 1, &[])).ok();
    on_bucket(async |bucket| bucket.delete("model.safetensors.index.json").await);
    Ran::of(&mut export(&cluster, 2, &[])).ok();
    assert_eq!(version_in_bucket(&cluster), Some(2));

    // This time an export is cut off after it has written its own index.
    Ran::of(&mut export(&cluster, 1, &[])).ok();
    let removes_it = |it: &Request| it.method == "DELETE" && it.target.ends_with("/model.safetensors");
    s3.set_faults(move |request| if removes_it(request) { Fault::Status(403) } else { Fault::None });
    Ran::of(export(&cluster, 1, &SHARDED).env("AWS_DISABLE_BULK_DELETE", "true")).fails(Denied, &["403"]);
    s3.heal();
    Ran::of(&mut export(&cluster, 2, &SHARDED)).ok();
    assert_eq!(version_in_bucket(&cluster), Some(2));
}

#[test]
fn a_download_that_is_damaged_on_its_way_is_not_imported() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let cluster = Cluster::start();
    add_source(&cluster, 1, 9);
    Ran::of(&mut export(&cluster, 1, &SHARDED)).ok();
    let seen = Mutex::new(BTreeSet::new());
    s3.set_faults(move |request| match request.header("range") {
        Some(range) if seen.lock().insert((request.target.clone(), range.to_owned())) => Fault::Damage,
        _ => Fault::None,
    });
    assert_eq!(version_in_bucket(&cluster), Some(1));
}

#[test]
fn an_export_that_is_stopped_or_overtaken_changes_nothing() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let cluster = Cluster::start();
    (1..=2).for_each(|version| add_source(&cluster, version, 9));
    // The first time the prefix is empty, so both exports choose the same names.
    for (slow, fast) in [(1, 2), (2, 1)] {
        let overtaken = start_until(&s3, export(&cluster, slow, &SHARDED), is_a_part);
        Ran::of(&mut export(&cluster, fast, &SHARDED)).ok();
        assert_eq!(resume(overtaken), Some(4));
        assert_eq!((version_in_bucket(&cluster), s3.open_uploads()), (Some(fast), 0));
    }
    for (signal, code) in [(Signal::INT, Some(130)), (Signal::KILL, None)] {
        let before = s3.requests().len();
        s3.set_faults(|request| if is_a_part(request) { Fault::Throttle(1) } else { Fault::None });
        let mut export = Process::start(&mut export(&cluster, 2, &SHARDED));
        eventually("a part is sent", || s3.requests()[before..].iter().any(is_a_part));
        assert_eq!(export.stop(signal).code(), code);
        assert_eq!((version_in_bucket(&cluster), s3.open_uploads() == 0), (Some(1), code.is_some()));
    }
}

#[test]
fn an_upload_that_meets_a_conflict_of_requests_begins_again() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let cluster = Cluster::start();
    add_source(&cluster, 1, 9);
    // As S3 does, the proxy never lets that upload finish.
    let spoiled = Arc::new(OnceLock::new());
    let first = spoiled.clone();
    s3.set_faults(move |it| {
        let has_condition =
            it.method == "POST" && it.header("if-match").or(it.header("if-none-match")).is_some();
        let is_spoiled = has_condition && *first.get_or_init(|| it.target.clone()) == it.target;
        if is_spoiled { Fault::Status(409) } else { Fault::None }
    });
    Ran::of(&mut export(&cluster, 1, &SHARDED)).ok();
    let tries =
        s3.requests().into_iter().filter(|it| it.method == "POST" && Some(&it.target) == spoiled.get());
    assert_eq!((tries.count(), version_in_bucket(&cluster), s3.open_uploads()), (1, Some(1), 0));
}

#[test]
fn an_export_that_is_paused_in_its_swap_keeps_others_out() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let cluster = Cluster::start();
    (1..=2).for_each(|version| add_source(&cluster, version, 9));
    let completes = |it: &Request| it.method == "POST" && it.target.contains(".safetensors?uploadId");
    let paused = start_until(&s3, export(&cluster, 1, &[]), completes);
    Ran::of(&mut export(&cluster, 2, &[])).fails(Conflict, &["another export", LOCK]);
    assert_eq!((resume(paused), version_in_bucket(&cluster)), (Some(0), Some(1)));
    Ran::of(&mut export(&cluster, 2, &[])).ok();
    assert_eq!(version_in_bucket(&cluster), Some(2));
}

#[test]
fn the_next_export_removes_a_killed_ones_parts_and_lock() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let cluster = Cluster::start();
    (1..=2).for_each(|version| add_source(&cluster, version, 9));
    save(&small_model(1), &cluster.home.path("lora/adapter_model.safetensors"), None);
    std::fs::write(cluster.home.path("lora/adapter_config.json"), "{}").unwrap();
    cluster.json(&["import", "lora", "lora"]);
    cluster.json(&["export", "lora", OUT]);
    let moments: [fn(&Request) -> bool; 3] = [
        |it| it.method == "PUT" && it.target.ends_with(LOCK),
        |it| it.method == "POST" && it.target.contains(".safetensors?uploadId"),
        |it| it.method == "POST" && it.target.contains("/config.json?uploadId"),
    ];
    for moment in moments {
        kill_at(&s3, export(&cluster, 2, &[]), moment, Fault::Status(503));
        Ran::of(&mut export(&cluster, 1, &[])).ok();
        assert_eq!((version_in_bucket(&cluster), s3.open_uploads()), (Some(1), 0));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_fails_if_an_object_changes_and_fences_nobody() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let (cluster, bucket) = (Cluster::start(), Bucket::open(&OUT.parse().unwrap()).unwrap());
    let pieces = cut(&small_model(1), &[]);
    let mut trainer =
        cluster.store().await.writer("m", shards(&pieces), WriterOptions::default(), WAIT).await.unwrap();
    let put = async |name: &str, seed, bytes| {
        let path = cluster.home.path("next.safetensors");
        save(&random_model(seed, &[(name, super::U8, &[bytes])]), &path, None);
        bucket.put(&format!("{name}.safetensors"), std::fs::read(path).unwrap()).await.unwrap();
    };
    // The import has read all of "a" by then, since that has only a header.
    for (version, (name, bytes)) in (1..).zip([("a", 1), ("b", 9 << 20)]) {
        put("a", 1, 0).await;
        put("b", 1, 9 << 20).await;
        let import = start_until(&s3, command(&cluster, &["import", "m", OUT]), |it| reads_from(it, 8));
        put(name, 2, bytes).await;
        assert_eq!(resume(import), Some(4), "{name}");
        let commit = trainer.publish(&sources(&pieces), PublishOptions::default(), WAIT).await.unwrap();
        assert_eq!(commit.wait(WAIT).await.unwrap(), version);
    }
}

fn reads_from(request: &Request, mebibytes: u64) -> bool {
    request.header("range").is_some_and(|range| range.starts_with(&format!("bytes={}-", mebibytes << 20)))
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_reads_again_what_a_store_has_lost() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let cluster = Cluster::start_in(&Home::new(), &["--nodes", "3"]);
    let (model, path) =
        (random_model(1, &[("a", super::U8, &[33 << 20])]), cluster.home.path("m.safetensors"));
    save(&model, &path, None);
    let bucket = Bucket::open(&OUT.parse().unwrap()).unwrap();
    bucket.put("model.safetensors", std::fs::read(&path).unwrap()).await.unwrap();
    let import = start_until(&s3, command(&cluster, &["import", "m", OUT]), |it| reads_from(it, 32));
    let holders = || cluster.nodes.iter().filter(|node| crate::common::extent_files(&node.dir).count() > 0);
    eventually("the first extent is stored", || holders().count() >= 2);
    let lost = holders().next_back().unwrap();
    lost.kill();
    eventually("the store is missed", || {
        crate::common::member(&cluster.json(&["status"]), &lost.address)["alive"] == false
    });
    assert_eq!(resume(import), Some(0));
    cluster.json(&["export", "m", "back.safetensors"]);
    assert_eq!(load(&cluster.home.path("back.safetensors")).0, model);
}
