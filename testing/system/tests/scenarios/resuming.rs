//! Which archived version is the newest, and how a job hands it to the next.

use reshard_client::{ErrorKind::*, *};
use reshard_kit::S3Server;
use serde_json::{Value, json};

use crate::{
    archives::{URL, archiving, bucket, listed, put_fixture, restore, run, wait},
    common::{
        Home, Ran, WAIT,
        tensors::{check_fetch, cut},
    },
    rig::*,
};

fn job(rig: &Rig, command: &str, args: &[&str]) -> Ran {
    run(rig, &[&["job", command, "--archive", URL, "--models", MODEL], args].concat())
}

async fn resumed(args: &[&str]) -> Rig {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    job(&rig, "resume", args).ok();
    rig
}

async fn archive(rig: &Rig, seed: u64) {
    wait(rig, rig.publish(&weights(seed)).await.unwrap()).await;
}

async fn assert_newest(rig: &Rig, seed: u64) {
    restore(rig, &["--as", "copy"]).ok();
    check_fetch(&rig.store, "copy", Selector::Latest, &cut(&weights(seed), &[])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_that_only_reads_adds_nothing_and_two_that_train_are_a_conflict() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let first = resumed(&[]).await;
    archive(&first, 1).await;
    let (second, reader) = tokio::join!(resumed(&[]), resumed(&[]));
    archive(&first, 2).await;
    let id = listed(&first, "id")[1].as_str().unwrap().to_owned();
    job(&reader, "finish", &[]).ok();
    drop(reader);
    job(&second, "finish", &["--keep-open"]).ok();
    assert_newest(&first, 2).await;
    restore(&first, &["--version", "1", "--as", "copy"]).ok();

    archive(&second, 3).await;
    drop((first, second));
    let third = Rig::launch(&[BOTH, STORE], &[]).await;
    job(&third, "resume", &[]).fails(Conflict, &["--id", &id]);
    job(&third, "resume", &["--id", "0123"]).fails(InvalidArgument, &["0123"]);
    job(&third, "resume", &["--id", &id]).ok();
    third.check(2, &weights(2)).await;
    archive(&third, 4).await;
    assert_newest(&third, 4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_hands_on_its_newest_version_that_exists_with_its_pins() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let first = resumed(&["--archive-every", "3"]).await;
    first.publish(&weights(1)).await.unwrap();
    first.publish(&weights(2)).await.unwrap();
    archive(&first, 3).await;
    run(&first, &["rm", MODEL, "3"]).ok();
    run(&first, &["archive", "wait", MODEL]).ok();
    assert_eq!(listed(&first, "removed"), [false, true]);
    assert_newest(&first, 2).await;
    first.store.pin(MODEL, 2, "last", WAIT).await.unwrap();
    job(&first, "finish", &[]).ok();
    drop(first);

    let second = resumed(&[]).await;
    check_fetch(&second.store, MODEL, Selector::Pin("last".into()), &cut(&weights(2), &[])).await;
    run(&second, &["configure", MODEL, "--no-archive"]).ok();
    second.publish(&weights(4)).await.unwrap();
    job(&second, "finish", &["--keep-open"]).ok();
    assert_newest(&second, 4).await;
    run(&second, &["unpin", MODEL, "last"]).ok();
    run(&second, &["rm", MODEL]).ok();
    second.publish(&weights(5)).await.unwrap();
    run(&second, &["job", "finish"]).ok();
    assert_newest(&second, 5).await;
    drop(second);

    let third = resumed(&[]).await;
    run(&third, &["configure", MODEL, "--no-archive"]).ok();
    third.publish(&weights(6)).await.unwrap();
    job(&third, "finish", &[]).ok();
    assert_newest(&third, 6).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_job_is_finished_without_its_catalog_and_one_with_an_archive_fails() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    for has_archive in [false, true] {
        let rig = Rig::launch(&[BOTH, BOTH, BOTH], &[]).await;
        if has_archive {
            run(&rig, &["configure", MODEL, "--archive", URL]).ok();
        }
        let leader = rig.leader().await;
        (0..3).filter(|host| *host != leader).for_each(|host| rig.kill(host));
        let (home, finish) = (Home::new(), ["job", "finish", "--timeout=5"]);
        let with = |args: &[&str]| {
            Ran::of(home.command(&finish).args(args).env("RESHARD_URL", rig.url().unwrap().reveal()))
        };
        let ran = with(&[]);
        match has_archive {
            true => _ = ran.fails(Timeout, &["catalog"]),
            false => assert_eq!(ran.code, Some(10)),
        }
        rig.kill(leader);
        assert_eq!(with(&[]).code, Some(10));
        with(&["--archive", URL, "--models", MODEL]).fails(Unavailable, &["no voter"]);
    }
}

/// Release 0.5 wrote the fixture. Three jobs of "policy" followed each other: steps 10 and 20, then 20 and 30, and then 5
/// from scratch. Two clusters archived "forked" in turns. Each version's tensor "w" is four bytes of its step.
#[tokio::test(flavor = "multi_thread")]
async fn the_series_of_release_0_5_keep_their_order_and_a_new_one_supersedes_them() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    put_fixture("archive-of-0.5").await;
    let rig = archiving(&[BOTH, STORE], 1, &[]).await;
    let step_of = async |model: &str, args: &[&str]| {
        let step = run(&rig, &[&["archive", "restore", model, URL, "--json", "--as", "copy"], args].concat())
            .json()["step"]
            .clone();
        let mut expected = crate::common::tensors::random_model(0, &[("w", safetensors::Dtype::U8, &[4])]);
        expected.get_mut("w").unwrap().bytes = vec![step.as_u64().unwrap() as u8; 4];
        check_fetch(&rig.store, "copy", Selector::Latest, &cut(&expected, &[])).await;
        step
    };
    let mut steps = Vec::new();
    for (model, id) in listed(&rig, "model").iter().zip(listed(&rig, "id")) {
        steps.push(step_of(model.as_str().unwrap(), &["--id", id.as_str().unwrap()]).await);
    }
    assert_eq!(Value::from(steps), json!([1, 2, 3, 10, 20, 20, 30, 5]));
    assert_eq!(step_of(MODEL, &[]).await, 5);
    assert_eq!(step_of(MODEL, &["--version", "3"]).await, 30);
    run(&rig, &["archive", "restore", "forked", URL]).fails(Conflict, &["--id"]);

    let old_manifests = bucket().list("versions").await.unwrap();
    job(&rig, "resume", &[]).ok();
    archive(&rig, 1).await;
    assert_newest(&rig, 1).await;
    // Nothing depends on a series that is superseded.
    for manifest in old_manifests {
        bucket().put(&manifest.key, "damaged").await.unwrap();
    }
    assert_newest(&rig, 1).await;
}

async fn pins_of(rig: &Rig) -> Value {
    let versions =
        rig.store.models(WAIT).await.unwrap().into_iter().find(|it| it.name == MODEL).unwrap().versions;
    versions.iter().flat_map(|it| it.pins.iter().map(|pin| (pin.clone(), it.number))).collect()
}

async fn delete_series(series: &Value) {
    for object in bucket().list("").await.unwrap() {
        if object.key.contains(&format!("/{}/", series.as_str().unwrap())) {
            bucket().delete(&object.key).await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn jobs_that_change_pins_at_once_are_merged_unless_they_disagree() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let first = resumed(&["--archive-every", "2"]).await;
    first.publish(&weights(1)).await.unwrap();
    archive(&first, 2).await;
    pin(&first, 1, "old").await;
    pin(&first, 2, "candidate").await;
    let (series, id) = (listed(&first, "series").remove(0), listed(&first, "id").remove(1));
    let (second, third) = tokio::join!(resumed(&[]), resumed(&[]));
    pin(&first, 2, "late").await;
    run(&second, &["unpin", MODEL, "candidate"]).ok();
    pin(&second, 2, "approved").await;
    pin(&third, 1, "safe").await;
    let partial = resumed(&["--newest-only"]).await;
    job(&partial, "finish", &[]).ok();
    assert_eq!(pins_of(&partial).await, json!({ "late": 2, "approved": 2 }));
    drop((first, second, third, partial));

    let all = json!({ "old": 1, "safe": 1, "late": 2, "approved": 2 });
    let fourth = resumed(&[]).await;
    assert_eq!(pins_of(&fourth).await, all);
    let fifth = resumed(&["--id", id.as_str().unwrap()]).await;
    job(&fourth, "finish", &["--keep-open"]).ok();
    job(&fifth, "finish", &[]).ok();
    delete_series(&series).await;
    let sixth = resumed(&[]).await;
    assert_eq!(pins_of(&sixth).await, all);
    sixth.check(1, &weights(1)).await;
    job(&sixth, "finish", &["--keep-open"]).ok();

    // The sixth job has seen the fourth's manifest, but not this change.
    pin(&fourth, 1, "best").await;
    let last = resumed(&["--newest-only"]).await;
    pin(&sixth, 2, "best").await;
    job(&last, "resume", &[]).fails(Conflict, &["\"best\"", "--id"]);
    for rig in [fourth, sixth] {
        job(&rig, "finish", &[]).ok();
        job(&last, "resume", &[]).fails(Conflict, &["\"best\"", "--id"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_counts_in_every_series_whichever_is_deleted() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let first = resumed(&[]).await;
    for seed in 1..=4 {
        archive(&first, seed).await;
    }
    let series = listed(&first, "series").remove(0);
    run(&first, &["configure", MODEL, "--no-archive"]).ok();
    run(&first, &["rm", MODEL, "4"]).ok();
    job(&first, "finish", &[]).ok();
    assert_newest(&first, 3).await;
    let second = resumed(&[]).await;
    run(&second, &["rm", MODEL, "3"]).ok();
    job(&second, "finish", &[]).ok();
    assert_newest(&first, 2).await;
    delete_series(&series).await;
    restore(&first, &[]).fails(NotFound, &["no newest version"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_push_fails_if_the_archive_has_the_version_as_removed() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let first = resumed(&[]).await;
    archive(&first, 1).await;
    archive(&first, 2).await;
    let (remover, reader) = tokio::join!(resumed(&[]), resumed(&[]));
    run(&remover, &["rm", MODEL, "2"]).ok();
    job(&remover, "finish", &[]).ok();
    job(&reader, "finish", &[]).ok();

    let push = || run(&first, &["archive", "push", MODEL]);
    push().fails(Conflict, &["as removed", "revert"]);
    // In a new series, as after a restore from a backup, the mark is that of its origin.
    run(&first, &["configure", MODEL, "--no-archive"]).ok();
    run(&first, &["configure", MODEL, "--archive", URL]).ok();
    push().fails(Conflict, &["as removed", "revert"]);
    run(&first, &["revert", MODEL, "2"]).ok();
    push().ok();
    assert_newest(&first, 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_id_gives_way_only_to_the_work_of_the_same_job() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let first = resumed(&[]).await;
    archive(&first, 1).await;
    let id = listed(&first, "id").remove(0);
    drop(first);
    for (name, (version, seed), next) in
        [("7", (1, 1), 2), ("8", (1, 1), 3), ("7", (2, 2), 4), ("7", (3, 4), 5)]
    {
        let rig = resumed(&["--id", id.as_str().unwrap(), "--job", name]).await;
        assert_eq!(rig.latest().await, Some(version));
        rig.check(version, &weights(seed)).await;
        archive(&rig, next).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_over_the_resumed_version_is_a_rollback_for_the_next_job_too() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let first = resumed(&[]).await;
    archive(&first, 1).await;
    archive(&first, 2).await;
    let id = listed(&first, "id").remove(1);
    let args = ["--id", id.as_str().unwrap(), "--job", "7"];
    let second = resumed(&args).await;
    restore(&second, &["--version", "1"]).ok();
    job(&second, "finish", &[]).ok();
    assert_newest(&first, 1).await;
    drop((first, second));
    resumed(&args).await.check(3, &weights(1)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_that_changes_no_pin_disagrees_with_nobody() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let first = resumed(&[]).await;
    archive(&first, 1).await;
    let series = listed(&first, "series").remove(0);
    let second = resumed(&[]).await;
    run(&second, &["pin", MODEL, "1", "best"]).ok();
    job(&second, "finish", &[]).ok();
    drop((first, second));
    delete_series(&series).await;
    let (reader, third) = tokio::join!(resumed(&[]), resumed(&[]));
    run(&third, &["unpin", MODEL, "best"]).ok();
    for rig in [third, reader] {
        job(&rig, "finish", &[]).ok();
    }
    assert_eq!(pins_of(&resumed(&[]).await).await, json!({}));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_push_ends_though_a_pin_moves_during_every_upload() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let rig = resumed(&[]).await;
    archive(&rig, 1).await;
    rig.store.pin(MODEL, 1, "old", WAIT).await.unwrap();
    archive(&rig, 2).await;
    let (store, runtime) = (rig.store.clone(), tokio::runtime::Handle::current());
    s3.set_faults(move |_| {
        (1..=2).for_each(|version| _ = runtime.block_on(store.move_pin(MODEL, version, "eval", WAIT)));
        reshard_kit::Fault::None
    });
    run(&rig, &["archive", "push", MODEL]).ok();
    s3.heal();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_requeued_job_keeps_its_work_after_a_restore_that_it_has_undone() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let first = resumed(&[]).await;
    archive(&first, 1).await;
    let id = listed(&first, "id").remove(0);
    let args = ["--id", id.as_str().unwrap(), "--job", "7"];
    let second = resumed(&args).await;
    archive(&second, 2).await;
    restore(&second, &["--version", "1"]).ok();
    run(&second, &["rm", MODEL, "3"]).ok();
    job(&second, "finish", &[]).ok();
    drop(second);
    assert_newest(&first, 2).await;
    resumed(&args).await.check(2, &weights(2)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_requeued_job_keeps_its_work_though_the_series_of_its_id_is_deleted() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let first = resumed(&[]).await;
    archive(&first, 1).await;
    let (id, series) = (listed(&first, "id").remove(0), listed(&first, "series").remove(0));
    let args = ["--id", id.as_str().unwrap(), "--job", "7"];
    archive(&resumed(&args).await, 2).await;
    delete_series(&series).await;
    job(&first, "resume", &["--id", args[1], "--job", "8"]).fails(InvalidArgument, &[args[1]]);
    resumed(&args).await.check(2, &weights(2)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn going_back_to_the_newest_version_of_another_archive_is_a_rollback() {
    const BASE: &str = "s3://test/base";
    let Some(_s3) = S3Server::for_this_test() else { return };
    let base = Rig::launch(&[BOTH, STORE], &[]).await;
    run(&base, &["configure", MODEL, "--archive", BASE, "--archive-every", "1"]).ok();
    archive(&base, 1).await;
    for trains in [true, false] {
        let rig = resumed(&[]).await;
        run(&rig, &["archive", "restore", MODEL, BASE]).ok();
        if trains {
            archive(&rig, 2).await;
        }
        job(&rig, "finish", &[]).ok();
    }
    assert_newest(&base, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_that_restores_each_newest_version_only_reads() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let trainer = resumed(&[]).await;
    archive(&trainer, 1).await;
    let reader = resumed(&[]).await;
    archive(&trainer, 2).await;
    run(&reader, &["archive", "restore", MODEL, &format!("{URL}/")]).ok();
    archive(&trainer, 3).await;
    job(&reader, "finish", &[]).ok();
    assert_newest(&trainer, 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_under_another_name_is_due() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let rig = resumed(&[]).await;
    archive(&rig, 1).await;
    run(&rig, &["configure", "copy", "--archive", URL]).ok();
    assert_newest(&rig, 1).await;
    run(&rig, &["archive", "wait", "copy", "1"]).ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_push_takes_the_newest_version_that_exists() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let rig = resumed(&["--archive-every", "0"]).await;
    run(&rig, &["archive", "push", MODEL]).fails(NotFound, &["no version"]);
    rig.publish(&weights(1)).await.unwrap();
    rig.publish(&weights(2)).await.unwrap();
    run(&rig, &["rm", MODEL, "2"]).ok();
    run(&rig, &["archive", "push", MODEL]).ok();
    assert_newest(&rig, 1).await;
}

async fn pin(rig: &Rig, version: u64, name: &str) {
    rig.store.move_pin(MODEL, version, name, WAIT).await.unwrap();
    rig.store.wait_archived(MODEL, None, WAIT).await.unwrap();
}

async fn resumed_from(id: &Value) -> Rig {
    resumed(&["--id", id.as_str().unwrap()]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pin_on_an_abandoned_run_takes_no_number_of_the_present_one() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let first = resumed(&[]).await;
    archive(&first, 1).await;
    archive(&first, 2).await;
    let ids = listed(&first, "id");
    let second = resumed_from(&ids[0]).await;
    archive(&second, 20).await;
    archive(&second, 30).await;
    pin(&second, 2, "prod").await;
    let evaluation = resumed_from(&ids[1]).await;
    pin(&evaluation, 2, "diverged").await;
    pin(&evaluation, 2, "prod").await;
    drop((first, second, evaluation));
    let next = resumed(&[]).await;
    assert_eq!(pins_of(&next).await, json!({ "prod": 2 }));
    next.check(2, &weights(20)).await;
    next.check(3, &weights(30)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_has_a_later_jobs_pins_where_they_were_before_they_moved_on() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let first = resumed(&[]).await;
    archive(&first, 1).await;
    pin(&first, 1, "best").await;
    archive(&first, 2).await;
    let id = listed(&first, "id").remove(1);
    let second = resumed(&[]).await;
    pin(&second, 2, "best").await;
    pin(&second, 2, "prod").await;
    archive(&second, 3).await;
    pin(&second, 3, "best").await;
    pin(&second, 3, "prod").await;
    assert_eq!(pins_of(&resumed_from(&id).await).await, json!({ "best": 2, "prod": 2 }));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listing_has_the_pins_that_changed_during_and_after_an_upload() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let rig = resumed(&[]).await;
    let (store, runtime) = (rig.store.clone(), tokio::runtime::Handle::current());
    s3.set_faults(move |request| {
        if request.method == "PUT" && request.target.ends_with(".json") {
            runtime.block_on(store.move_pin(MODEL, 1, "prod", WAIT)).unwrap();
        }
        reshard_kit::Fault::None
    });
    archive(&rig, 1).await;
    run(&rig, &["archive", "wait", MODEL]).ok();
    s3.heal();
    assert_eq!(listed(&rig, "pins"), [json!(["prod"])]);
    run(&rig, &["unpin", MODEL, "prod"]).ok();
    pin(&rig, 1, "bad").await;
    assert_eq!(listed(&rig, "pins"), [json!(["bad"])]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_resume_makes_no_older_version_the_latest() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let first = resumed(&[]).await;
    archive(&first, 1).await;
    pin(&first, 1, "best").await;
    archive(&first, 2).await;
    let (whole, partial) = tokio::join!(resumed(&[]), resumed(&["--newest-only"]));
    job(&whole, "resume", &[]).ok();
    job(&partial, "resume", &[]).fails(Conflict, &["best", "NEWEST_ONLY"]);
    job(&partial, "resume", &["--newest-only"]).ok();
    assert_eq!((whole.latest().await, partial.latest().await), (Some(2), Some(2)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pin_that_a_job_sets_where_it_found_it_is_handed_on() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let first = resumed(&[]).await;
    for version in 1..=2 {
        archive(&first, version).await;
        pin(&first, version, "prod").await;
    }
    let id = listed(&first, "id").remove(0);
    let second = resumed_from(&id).await;
    job(&second, "resume", &["--id", id.as_str().unwrap()]).ok();
    job(&second, "finish", &["--keep-open"]).ok();
    assert_eq!(pins_of(&resumed(&[]).await).await, json!({ "prod": 2 }), "a resume is no change");
    pin(&second, 1, "prod").await;
    assert_eq!(pins_of(&resumed(&[]).await).await, json!({ "prod": 1 }));
}

/// Finishes a job, and gives the one series that it has begun.
async fn finished(rig: Rig, known: &mut Vec<Value>) -> Value {
    job(&rig, "finish", &[]).ok();
    let objects = bucket().list("versions").await.unwrap();
    let mut all = objects.iter().map(|it| Value::from(it.key.split('/').nth(2).unwrap()));
    let series = all.find(|it| it != "removed" && !known.contains(it)).unwrap();
    known.push(series.clone());
    series
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_series_pins_and_unpins_outlast_the_removal_of_its_version() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let (first, known) = (resumed(&[]).await, &mut Vec::new());
    archive(&first, 1).await;
    pin(&first, 1, "candidate").await;
    let first = finished(first, known).await;
    let second = resumed(&[]).await;
    archive(&second, 2).await;
    pin(&second, 1, "prod").await;
    run(&second, &["unpin", MODEL, "candidate"]).ok();
    let second = finished(second, known).await;
    finished(resumed(&[]).await, known).await;
    delete_series(&second).await;
    let remover = resumed(&[]).await;
    run(&remover, &["rm", MODEL, "2"]).ok();
    job(&remover, "finish", &[]).ok();
    drop(remover);
    assert_eq!(pins_of(&resumed(&[]).await).await, json!({ "prod": 1 }));
    delete_series(&first).await;
    assert_eq!(pins_of(&resumed(&[]).await).await, json!({ "prod": 1 }));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_outlasts_the_series_that_mark_it() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let (first, known) = (resumed(&[]).await, &mut Vec::new());
    archive(&first, 1).await;
    archive(&first, 2).await;
    let (first, late) = (finished(first, known).await, Rig::launch(&[BOTH, STORE], &[]).await);
    restore(&late, &[]).ok();
    finished(resumed(&[]).await, known).await;
    let remover = resumed(&[]).await;
    run(&remover, &["rm", MODEL, "2"]).ok();
    let remover = finished(remover, known).await;
    // This copy goes up after the marks.
    let late = finished(late, known).await;
    finished(resumed(&[]).await, known).await;
    delete_series(&first).await;
    delete_series(&remover).await;
    let last = Rig::launch(&[BOTH, STORE], &[]).await;
    assert_newest(&last, 1).await;
    delete_series(&known[1]).await;
    delete_series(&known[4]).await;
    assert_eq!((listed(&last, "series"), listed(&last, "removed")), (vec![late], vec![json!(true)]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_takes_no_listing() {
    let Some(s3) = S3Server::for_this_test() else { return };
    let rig = resumed(&[]).await;
    archive(&rig, 1).await;
    archive(&rig, 2).await;
    let before = s3.requests().len();
    run(&rig, &["rm", MODEL, "1"]).ok();
    run(&rig, &["archive", "wait", MODEL]).ok();
    let methods = Vec::from_iter(s3.requests().into_iter().skip(before).map(|it| it.method.to_string()));
    assert!(!methods.is_empty() && methods.iter().all(|it| it == "PUT"), "{methods:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_goes_on_above_the_number_of_a_second_restore() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    archive(&resumed(&[]).await, 1).await;
    let second = resumed(&[]).await;
    assert_eq!(restore(&second, &[]).json()["version"], 2);
    job(&second, "finish", &[]).ok();
    drop(second);
    let (third, numbering, reverting) = tokio::join!(resumed(&[]), resumed(&[]), resumed(&[]));
    third.check(1, &weights(1)).await;
    assert_eq!(third.publish(&weights(2)).await, Ok(3));
    assert_eq!(run(&reverting, &["revert", MODEL, "1", "--json"]).json()["version"], 3);
    // A number that the user gives is taken as it is.
    assert_eq!(restore(&numbering, &["--version", "2"]).json()["version"], 2);
}

/// Runs a job that publishes these seeds, and makes its manifests those of release 0.5.
async fn job_without_a_descent(rig: Rig, seeds: &[u64], earlier: &[reshard_objects::Object]) {
    for seed in seeds {
        archive(&rig, *seed).await;
    }
    job(&rig, "finish", &[]).ok();
    drop(rig);
    for object in bucket().list("versions").await.unwrap().iter().filter(|it| !earlier.contains(it)) {
        if !object.key.ends_with(".json") {
            bucket().delete(&object.key).await.unwrap();
            continue;
        }
        let mut stored: Value = serde_json::from_slice(&bucket().get(&object.key).await.unwrap()).unwrap();
        let added = ["follows", "copy_of", "origin", "was_newest", "model_pins", "pin_changes"];
        stored["manifest"].as_object_mut().unwrap().retain(|key, _| !added.contains(&key.as_str()));
        let checksum = reshard_base::checksum(stored["manifest"].to_string().as_bytes());
        stored["checksum"] = format!("{checksum:016x}").into();
        bucket().put(&object.key, stored.to_string()).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_pin_of_a_job_without_a_descent_is_not_dropped_in_silence() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let first = resumed(&[]).await;
    archive(&first, 1).await;
    let earlier = bucket().list("versions").await.unwrap();
    let second = resumed(&[]).await;
    pin(&second, 1, "best").await;
    job_without_a_descent(second, &[], &earlier).await;
    job(&Rig::launch(&[BOTH, STORE], &[]).await, "resume", &[]).fails(Conflict, &["--id"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_id_ends_the_fork_of_a_job_that_could_not_record_its_restore() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    let first = resumed(&[]).await;
    archive(&first, 1).await;
    let earlier = bucket().list("versions").await.unwrap();
    job_without_a_descent(resumed(&[]).await, &[2], &earlier).await;
    assert_eq!(listed(&first, "version"), [1, 2]);
    let id = listed(&first, "id")[1].as_str().unwrap().to_owned();
    restore(&first, &["--as", "copy"]).fails(Conflict, &["--id", &id]);
    archive(&resumed(&["--id", &id]).await, 3).await;
    assert_newest(&first, 3).await;
}
