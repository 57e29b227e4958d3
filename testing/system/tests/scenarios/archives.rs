//! Archives on a real S3 server.

use std::{
    collections::BTreeSet,
    fs,
    path::Path,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use reshard_client::{ErrorKind::*, *};
use reshard_kit::{Fault, Request, S3Server};
use reshard_objects::Bucket;
use safetensors::Dtype;
use serde_json::{Value, json};

use crate::{
    chain_files::*,
    common::{
        Home, Ran, WAIT, assert_error, assert_mentions,
        tensors::{Model, check_fetch, cut, random_model},
    },
    rig::*,
};

pub const URL: &str = "s3://test/run 1";

pub async fn archiving(roles: &[reshard_kit::Roles], every: u32, node_args: &[&str]) -> Rig {
    let rig = Rig::launch(roles, node_args).await;
    run(
        &rig,
        &["configure", MODEL, "--retain", "1", "--archive", URL, "--archive-every", &every.to_string()],
    )
    .ok();
    rig
}

pub fn run(rig: &Rig, args: &[&str]) -> Ran {
    let home = Home::new();
    let limit = (!args.starts_with(&["archive", "ls"])).then(|| format!("--timeout={}", WAIT.as_secs()));
    Ran::of(home.command(args).args(limit).env("RESHARD_URL", rig.url().unwrap().reveal()))
}

pub fn restore(rig: &Rig, args: &[&str]) -> Ran {
    run(rig, &[&["archive", "restore", MODEL, URL, "--json"], args].concat())
}

/// One field of each archived version.
pub fn listed(rig: &Rig, field: &str) -> Vec<Value> {
    let all = run(rig, &["archive", "ls", URL, "--json"]).json();
    all.as_array().unwrap().iter().map(|version| version[field].clone()).collect()
}

pub fn bucket() -> Bucket {
    Bucket::open(&URL.parse().unwrap()).unwrap()
}

/// Uploads an archive that an earlier release wrote, and gives its objects.
pub async fn put_fixture(name: &str) -> Vec<(String, Vec<u8>)> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/scenarios").join(name);
    let (bucket, mut objects) = (bucket(), Vec::new());
    for path in glob::glob(&format!("{}/*/*/*/*", folder.display())).unwrap().flatten() {
        let (key, bytes) =
            (path.strip_prefix(&folder).unwrap().display().to_string(), fs::read(&path).unwrap());
        bucket.put(&key, bytes.clone()).await.unwrap();
        objects.push((key, bytes));
    }
    objects
}

pub async fn wait(rig: &Rig, version: u64) -> ArchiveStatus {
    rig.store.wait_archived(MODEL, Some(version), WAIT).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_nth_version_costs_its_change_and_a_new_cluster_goes_on_from_any() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let rig = archiving(&[BOTH, STORE], 20, &[]).await;
    restore(&rig, &[]).fails(NotFound, &["no newest version"]);
    run(&rig, &["archive", "restore", MODEL, "s3://absent"]).fails(InvalidArgument, &["s3://absent"]);
    let mut trainer = Trainer::launch(&rig, 0).await;
    trainer.run_to(1).await;
    run(&rig, &["archive", "wait", MODEL, "1"]).fails(Conflict, &["isn't due"]);
    run(&rig, &["archive", "push", MODEL]).ok();
    // The stores compact every 32 deltas.
    trainer.run_to(41).await;
    rig.store.pin(MODEL, 41, "last", WAIT).await.unwrap();
    let uploaded =
        run(&rig, &["archive", "wait", MODEL, "--json"]).json()["uploaded_bytes"].as_u64().unwrap();
    assert!((BYTES..BYTES + 40 * 2 * BYTES / 300).contains(&uploaded), "{uploaded}");
    assert_mentions(&run(&rig, &["ls", MODEL]).ok(), &["saved, archived"]);
    assert_mentions(&run(&rig, &["status"]).ok(), &["up to version 41, 4 in all"]);
    drop((trainer, rig));

    let rig = archiving(&[BOTH, STORE], 0, &[]).await;
    assert_eq!(listed(&rig, "version"), [1, 20, 40, 41]);
    assert_eq!(restore(&rig, &["--version", "40"]).json()["version"], 40);
    Trainer::launch(&rig, 40).await.run_to(41).await;
    check(&rig, [41]).await;
    let next = rig.store.info(MODEL, Selector::Latest, WAIT).await.unwrap();
    assert!(next.manifest.extents.iter().all(|extent| extent.is_delta));
    assert_eq!(restore(&rig, &["--as", "copy"]).json()["version"], 41);
    check_fetch(&rig.store, "copy", Selector::Latest, &cut(&model(41), &[])).await;
    // Numbers only grow.
    assert_eq!(restore(&rig, &["--version", "20"]).json()["version"], 42);
    rig.check(42, &model(20)).await;
    // That was a rollback, which the archive follows.
    wait(&rig, 42).await;
    assert_eq!(restore(&rig, &["--as", "copy"]).json()["version"], 42);
}

#[tokio::test(flavor = "multi_thread")]
async fn clusters_that_share_a_prefix_keep_their_versions_apart() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let (first, second) = tokio::join!(archiving(&[BOTH, STORE], 1, &[]), archiving(&[BOTH, STORE], 1, &[]));
    let archive = async |rig: &Rig, seed| wait(rig, rig.publish(&weights(seed)).await.unwrap()).await;
    let gives = async |args: &[&str], seed| {
        restore(&first, &[args, &["--as", "copy"]].concat()).ok();
        check_fetch(&first.store, "copy", Selector::Latest, &cut(&weights(seed), &[])).await;
    };
    for (rig, seed) in [(&first, 0), (&first, 1), (&second, 2)] {
        archive(rig, seed).await;
    }
    // Neither descends from the other.
    restore(&first, &[]).fails(Conflict, &["--id", "(version 2)", "(version 1)"]);
    gives(&["--version", "2"], 1).await;
    let ids = listed(&first, "id");
    let ids = [0, 2].map(|place| ids[place].as_str().unwrap());
    restore(&first, &["--version", "1"]).fails(Conflict, &ids);
    gives(&["--id", ids[0]], 0).await;
    // An old version doesn't become the newest by being archived again.
    first.store.pin(MODEL, 2, "old", WAIT).await.unwrap();
    run(&first, &["configure", MODEL, "--no-archive"]).ok();
    run(&first, &["configure", MODEL, "--archive", URL]).ok();
    wait(&first, 2).await;
    restore(&first, &[]).fails(Conflict, &["--id", "(version 2)", "(version 1)"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_outlasts_a_faulty_bucket_a_dead_store_and_a_new_leader() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let (rig, model) = (archiving(&[BOTH; 3], 1, &[]).await, sized(1, 5 * MIB));
    s3.set_faults(|request| if request.method == "PUT" { Fault::Damage } else { Fault::None });
    rig.publish(&model).await.unwrap();
    until("the damage is reported", async || rig.status().await.archives[0].trouble.is_some()).await;
    assert_error(rig.store.wait_archived(MODEL, None, Duration::from_millis(200)).await, Timeout, &[]);
    assert!(listed(&rig, "version").is_empty());
    rig.kill(rig.leader().await);
    let puts = AtomicUsize::new(0);
    s3.set_faults(move |request| match (request.method == "PUT").then(|| puts.fetch_add(1, Relaxed)) {
        Some(0) => Fault::CutAfter(100_000),
        Some(1) => Fault::Status(503),
        Some(2) => Fault::LoseAnswer,
        Some(3) => Fault::Throttle(2_000_000),
        _ => Fault::None,
    });
    wait(&rig, 1).await;
    assert_eq!(restore(&rig, &[]).json()["version"], 2);
    rig.check(2, &model).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_bucket_fails_a_publish_on_stores_that_are_too_small_and_loses_no_version() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let rig = archiving(&[BOTH, STORE], 1, &["--disk", "8MiB"]).await;
    s3.set_faults(|_| Fault::Status(403));
    for seed in 1..=3 {
        rig.publish(&sized(seed, 2 * MIB)).await.unwrap();
    }
    let full = rig.publish(&sized(4, 2 * MIB)).await.unwrap_err();
    assert!(full.kind == reshard_base::ErrorKind::Full && full.message.contains("bucket"), "{full}");
    s3.heal();
    for version in 1..=3 {
        wait(&rig, version).await;
    }
    assert_eq!(rig.publish(&sized(4, 2 * MIB)).await, Ok(4));
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_takes_a_base_that_every_store_has_lost_from_the_archive() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let rig = archiving(&[VOTER, STORE, STORE], 2, &[]).await;
    Trainer::launch(&rig, 0).await.run_to(5).await;
    wait(&rig, 4).await;
    STORES.into_iter().for_each(|host| rig.kill(host));
    let lost = STORES.into_iter().flat_map(|host| files(&rig, host)).filter(|file| file.version() <= 4);
    lost.for_each(|file| fs::remove_file(file.path).unwrap());
    STORES.into_iter().for_each(|host| rig.start(host).unwrap());
    // Version 5 isn't archived, but its deltas rest on one that is.
    check(&rig, [5, 4]).await;
    STORES.into_iter().for_each(|host| rig.wipe(host).unwrap());
    STORES.into_iter().for_each(|host| rig.start(host).unwrap());
    check(&rig, [4]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_delta_goes_on_a_base_that_the_bucket_has_expired() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let rig = archiving(&[BOTH, STORE], 1, &[]).await;
    let mut trainer = Trainer::launch(&rig, 0).await;
    trainer.run_to(2).await;
    wait(&rig, 2).await;
    let base =
        bucket().list("objects").await.unwrap().into_iter().find(|object| object.size > BYTES).unwrap();
    bucket().delete(&base.key).await.unwrap();
    trainer.run_to(3).await;
    wait(&rig, 3).await;
    assert_eq!(restore(&rig, &[]).json()["version"], 4);
    rig.check(4, &model(3)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn downloads_that_are_wrong_in_different_ways_show_no_damage() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let rig = archiving(&[BOTH, STORE], 1, &[]).await;
    wait(&rig, rig.publish(&weights(1)).await.unwrap()).await;
    let downloads = AtomicUsize::new(1);
    s3.set_faults(move |request| match request.target.ends_with(".json") {
        true => Fault::Flip(downloads.fetch_add(1, Relaxed) as u8),
        false => Fault::None,
    });
    restore(&rig, &[]).fails(Unavailable, &["damaged on their way"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_version_is_archived_on_a_missing_link_and_a_push_mends_any_damage() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let (rig, bucket) = (archiving(&[BOTH, STORE], 1, &[]).await, bucket());
    let gives = async |version: u64| {
        restore(&rig, &["--version", &version.to_string(), "--as", "copy"]).ok();
        check_fetch(&rig.store, "copy", Selector::Latest, &cut(&model(version), &[])).await;
    };
    let (mut trainer, mut objects) = (Trainer::launch(&rig, 0).await, Vec::new());
    for version in 1..=3 {
        trainer.run_to(version).await;
        wait(&rig, version).await;
        objects.push(bucket.list("objects").await.unwrap());
    }
    for of_the_second in objects[1].iter().filter(|it| !objects[0].contains(it)) {
        bucket.delete(&of_the_second.key).await.unwrap();
    }
    trainer.run_to(4).await;
    wait(&rig, 4).await;
    gives(4).await;

    for base in bucket.list("objects").await.unwrap().iter().filter(|it| it.size > BYTES) {
        let mut bytes = bucket.get(&base.key).await.unwrap().to_vec();
        *bytes.last_mut().unwrap() ^= 1;
        bucket.put(&base.key, bytes).await.unwrap();
    }
    trainer.run_to(5).await;
    run(&rig, &["archive", "push", MODEL]).ok();
    gives(5).await;

    for object in bucket.list("").await.unwrap() {
        bucket.delete(&object.key).await.unwrap();
    }
    run(&rig, &["archive", "push", MODEL]).ok();
    gives(5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn archives_that_hang_hold_up_no_other() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let rig = archiving(&[BOTH, STORE], 1, &[]).await;
    let (hung, gate) = (Arc::new(AtomicUsize::new(0)), Arc::new(OnceLock::new()));
    let (counted, awaited) = (hung.clone(), gate.clone());
    s3.set_faults(move |request| {
        if request.target.contains("/hung/") {
            counted.fetch_add(1, Relaxed);
            awaited.wait();
        }
        Fault::None
    });
    wait(&rig, rig.publish(&weights(1)).await.unwrap()).await;
    for name in (0..16).map(|number| format!("other-{number}")) {
        run(&rig, &["configure", &name, "--archive", "s3://test/hung", "--archive-every", "1"]).ok();
        restore(&rig, &["--as", &name]).ok();
    }
    until("both stores' turns are taken", async || hung.load(Relaxed) >= 32).await;
    wait(&rig, rig.publish(&weights(2)).await.unwrap()).await;
    gate.set(()).unwrap();
}

/// The three versions of the golden archive, which two ranks wrote. Each but the first is a delta in one rank's half.
fn golden(version: u64) -> Model {
    let mut model = random_model(0, &[("w", Dtype::BF16, &[8, 64]), (".files/config.json", Dtype::U8, &[2])]);
    model.get_mut(".files/config.json").unwrap().bytes = b"{}".into();
    let bytes = &mut model.get_mut("w").unwrap().bytes;
    (0..)
        .zip(bytes)
        .for_each(|(place, byte): (u64, _)| *byte = (place % 251) as u8 + u8::from(place < version));
    model
}

#[tokio::test(flavor = "multi_thread")]
async fn format_1_is_restored_and_no_damaged_object_gives_a_version() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let (rig, bucket) = (Rig::launch(&[BOTH, STORE], &[]).await, bucket());
    let objects = put_fixture("archive-format-1").await;
    // Only the last version is in it, with its layout, its list, two bases and two deltas.
    assert_eq!(objects.len(), 7);
    for (key, bytes) in objects {
        let flipped = |at: usize| [&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat();
        for damaged in [flipped(13), flipped(bytes.len() - 1), bytes[..bytes.len() - 1].to_vec()] {
            bucket.put(&key, damaged).await.unwrap();
            restore(&rig, &[]).fails(Lost, &["the archive is damaged", &key]);
        }
        if key.starts_with("objects") {
            bucket.delete(&key).await.unwrap();
            restore(&rig, &[]).fails(Lost, &["the archive is damaged", &key]);
        }
        bucket.put(&key, bytes).await.unwrap();
    }
    assert_eq!(rig.latest().await, None);
    let seen = Mutex::new(BTreeSet::new());
    s3.set_faults(move |request| {
        let is_first =
            seen.lock().unwrap().insert((request.target.clone(), request.header("range").is_some()));
        if is_first && !request.target.contains('?') { Fault::Damage } else { Fault::None }
    });
    restore(&rig, &["--version", "step:3"]).fails(NotFound, &["no version with step 3"]);
    restore(&rig, &["--pin", "start", "--version", "step:30"]).ok();
    rig.check(3, &golden(3)).await;
    let shown = run(&rig, &["show", MODEL, "start", "--json"]).json();
    let fields = ["step", "meta", "run", "files", "world_size"].map(|field| &shown[field]);
    assert_eq!(json!(fields), json!([30, { "loss": 1.5 }, "golden", ["config.json"], 2]));
}

/// A job's cluster, and the pins that it has resumed with.
async fn next_job() -> (Rig, String) {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    run(&rig, &["job", "resume", "--archive", URL, "--models", MODEL]).ok();
    let versions = rig.store.models(WAIT).await.unwrap().into_iter().flat_map(|it| it.versions);
    let pins = versions.flat_map(|it| it.pins.into_iter().map(move |pin| format!("{pin}={}", it.number)));
    (rig, Vec::from_iter(pins).join(" "))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_without_conditional_writes_takes_versions_and_pins() {
    archive_where_conditions_get(Fault::Status(501)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_may_say_by_its_code_that_it_lacks_conditional_writes() {
    archive_where_conditions_get(Fault::Code(400, "NotImplemented")).await;
}

async fn archive_where_conditions_get(refusal: Fault) {
    let Some(s3) = S3Server::for_this_test() else { return };
    s3.set_faults(move |it| match it.header("if-match").or(it.header("if-none-match")) {
        Some(_) => refusal,
        None => Fault::None,
    });
    let (rig, _) = next_job().await;
    wait(&rig, rig.publish(&weights(1)).await.unwrap()).await;
    run(&rig, &["pin", MODEL, "1", "best"]).ok();
    run(&rig, &["job", "finish"]).ok();
    assert_eq!(next_job().await.1, "best=1");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_manifest_that_a_server_without_conditions_takes_late_undoes_no_push() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let (rig, bucket) = (archiving(&[BOTH, STORE], 1, &[]).await, bucket());
    let mut trainer = Trainer::launch(&rig, 0).await;
    for version in 1..=2 {
        trainer.run_to(version).await;
        wait(&rig, version).await;
    }
    let key = bucket.list("versions").await.unwrap().pop().unwrap().key;
    let first = bucket.get(&key).await.unwrap();
    for base in bucket.list("objects").await.unwrap().iter().filter(|it| it.size > BYTES) {
        bucket.delete(&base.key).await.unwrap();
    }
    run(&rig, &["archive", "push", MODEL]).ok();
    bucket.put(&key, first).await.unwrap();
    restore(&rig, &["--as", "copy"]).ok();
    check_fetch(&rig.store, "copy", Selector::Latest, &cut(&model(2), &[])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_older_version_that_a_new_cluster_restores_rolls_the_archive_back_only_if_it_archives_there() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let first = archiving(&[BOTH, STORE], 1, &[]).await;
    for seed in 1..=2 {
        wait(&first, first.publish(&weights(seed)).await.unwrap()).await;
    }
    for (is_set_first, newest) in [(false, 2), (true, 1)] {
        let rig = Rig::launch(&[BOTH, STORE], &[]).await;
        let configure = || _ = run(&rig, &["configure", MODEL, "--archive", URL]).ok();
        is_set_first.then(configure);
        let id = listed(&rig, "id")[0].as_str().unwrap().to_owned();
        restore(&rig, &["--id", &id]).ok();
        configure();
        run(&rig, &["archive", "push", MODEL]).ok();
        restore(&rig, &["--as", "copy"]).ok();
        check_fetch(&rig.store, "copy", Selector::Latest, &cut(&weights(newest), &[])).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_other_failure_takes_a_manifests_condition_away() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let rig = archiving(&[BOTH, STORE], 1, &[]).await;
    let writes_manifest = |it: &Request| it.method == "PUT" && it.target.ends_with(".json");
    for (seed, status) in (1..).zip([400, 403, 404, 409, 503]) {
        // A store makes three attempts.
        let (refused, attempts) = (AtomicUsize::new(0), if status > 403 { 3 } else { 1 });
        s3.set_faults(move |it| match writes_manifest(it) && refused.fetch_add(1, Relaxed) < attempts {
            true => Fault::Status(status),
            false => Fault::None,
        });
        wait(&rig, rig.publish(&weights(seed)).await.unwrap()).await;
        let is_bare = |it: &Request| {
            writes_manifest(it) && it.header("if-match").or(it.header("if-none-match")).is_none()
        };
        assert!(!s3.requests().iter().any(is_bare), "after {status}");
    }
}

/// A job of release 0.5 wrote the fixture. It pinned version 1 as "best", moved "last" from 2 to 3, and published 4.
#[tokio::test(flavor = "multi_thread")]
async fn the_first_job_after_release_0_5_gets_the_pins_of_older_versions() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    put_fixture("pins-of-0.5").await;
    let (rig, pins) = next_job().await;
    assert_eq!(pins, "best=1 last=3");
    run(&rig, &["unpin", MODEL, "best"]).ok();
    run(&rig, &["job", "finish"]).ok();
    assert_eq!(next_job().await.1, "last=3");
}
