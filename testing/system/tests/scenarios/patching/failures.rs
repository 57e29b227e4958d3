//! `apply` may need the network. It still writes all of a version or nothing, on any runtime.

use std::time::Duration;

use reshard_client::{ErrorKind, Selector};

use super::job::{Cost::*, *};
use crate::{
    common::{WAIT, tensors::destinations},
    rig::*,
};

/// How long calls wait that can't succeed.
const BRIEFLY: Duration = Duration::from_millis(300);

/// Changes one element, or all.
fn spoil(worker: &mut Worker, wholly: bool) {
    match wholly {
        true => worker.overwrite(),
        false => worker.arrays[0][1000] ^= 1,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_apply_that_cannot_pull_leaves_the_arrays_as_they_were() {
    let mut job = Job::launch(1, &[]).await;
    let mut workers = Worker::pair(&job, columns).await;
    // By the last element, the one pass has patched the other pieces, and must undo that.
    let spoilers: [fn(&mut Worker); 3] = [
        |worker| spoil(worker, false),
        |worker| *worker.arrays.iter_mut().flatten().last().unwrap() ^= 1,
        |worker| spoil(worker, true),
    ];
    for spoil in spoilers {
        let version = job.step().await;
        let mut staged = Vec::new();
        for worker in &mut workers {
            let mut impatient = worker.stage(version).await;
            impatient.set_timeout(BRIEFLY);
            staged.push((impatient, worker.stage(version).await));
            spoil(worker);
        }
        (0..2).for_each(|store| job.pause(store));
        for (worker, (impatient, patient)) in workers.iter_mut().zip(&staged) {
            let before = worker.arrays.clone();
            let error = impatient.apply(&mut destinations(&mut worker.arrays)).unwrap_err();
            assert!(error.kind == ErrorKind::Timeout && error.message.contains("the arrays lack"), "{error}");
            let into = destinations(&mut worker.arrays);
            assert_eq!(patient.check(&into, BRIEFLY).await.err().unwrap().kind, ErrorKind::Timeout);
            assert!(tokio::time::timeout(BRIEFLY, patient.check(&into, WAIT)).await.is_err());
            assert!(worker.arrays == before, "a failed read wrote to the arrays");
            assert_eq!(worker.reader.version(), Some(version - 1));
        }
        (0..2).for_each(|store| job.resume(store));
        for (worker, (_, patient)) in workers.iter_mut().zip(&staged) {
            worker.apply(&job, patient).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn what_was_staged_or_checked_is_written_with_no_cluster() {
    let mut job = Job::launch(2, &[]).await;
    let mut workers = Vec::from(Worker::pair(&job, columns).await);
    workers.push(Worker::open(&job, false, cast).await);
    workers[2].fetch(&job, 1).await;
    job.step().await;
    let staged = [workers[0].stage(2).await, workers[1].stage(2).await, workers[2].stage(2).await];
    spoil(&mut workers[1], false);
    let before = workers[1].arrays.clone();
    let checked = staged[1].check(&destinations(&mut workers[1].arrays), WAIT).await.unwrap();
    assert!(workers[1].arrays == before && workers[1].reader.version() == Some(1), "a check writes nothing");

    (0..=HOST).for_each(|host| job.kill(host));
    checked.write(&mut destinations(&mut workers[1].arrays)).unwrap();
    workers[1].assert_holds(&job, 2);
    for (worker, staged) in workers.iter_mut().zip(&staged) {
        staged.apply(&mut destinations(&mut worker.arrays)).unwrap();
        worker.assert_holds(&job, 2);
    }
}

/// The test's runtime has one thread, which `apply` blocks.
#[tokio::test]
async fn apply_pulls_while_it_blocks_the_only_thread_of_its_runtime() {
    let mut job = Job::launch(3, &[]).await;
    let mut workers = Worker::pair(&job, columns).await;
    for (wholly, cost) in [(false, Little), (true, Whole)] {
        let version = job.step().await;
        for worker in &mut workers {
            let staged = worker.stage(version).await;
            spoil(worker, wholly);
            assert_eq!(worker.apply(&job, &staged).await, cost);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_staged_version_outlasts_its_removal_its_reader_and_its_node() {
    let mut job = Job::launch(4, &[]).await;
    let workers = Worker::pair(&job, columns).await;
    job.step().await;
    let mut left = Vec::new();
    for worker in workers {
        left.push((worker.stage(2).await, worker.arrays));
    }
    job.store.remove(MODEL, Some(2), WAIT).await.unwrap();
    let expected: Vec<_> = columns(job.version(2)).into_iter().map(|(_, bytes)| bytes).collect();
    for has_node in [true, false] {
        if !has_node {
            job.kill(HOST);
        }
        for (staged, arrays) in &mut left {
            for spoilt in [1, usize::MAX] {
                arrays.iter_mut().flatten().take(spoilt).for_each(|byte| *byte ^= 0xff);
                staged.apply(&mut destinations(arrays)).unwrap();
                assert!(*arrays == expected);
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_goes_on_patching_when_its_node_or_a_store_dies() {
    let mut job = Job::launch(5, &[]).await;
    let [mut worker, _] = Worker::pair(&job, columns).await;
    job.step().await;
    job.step().await;
    job.kill(HOST);
    (worker.has_node, worker.received) = (false, worker.store.traffic().received);
    assert_eq!(worker.fetch(&job, 2).await, Little);
    job.kill(1);
    spoil(&mut worker, false);
    assert_eq!(worker.fetch(&job, 3).await, Little);
}

#[tokio::test(flavor = "multi_thread")]
async fn arrays_that_do_not_fit_are_refused_before_anything_is_written() {
    let mut job = Job::launch(6, &[]).await;
    job.step().await;
    for view in [columns as View, cast] {
        let mut worker = Worker::open(&job, false, view).await;
        worker.fetch(&job, 1).await;
        let (staged, mut short) = (worker.stage(2).await, worker.arrays.clone());
        short[2].pop();
        let before = short.clone();
        assert_eq!(staged.apply(&mut destinations(&mut short)).unwrap_err().kind, ErrorKind::InvalidArgument);
        assert!(short == before);
        worker.assert_holds(&job, 1);
        assert_eq!(worker.apply(&job, &staged).await, Little);
    }
}

/// Cutting the file short after its check stands for a disk that fails during the write.
#[tokio::test(flavor = "multi_thread")]
async fn a_spill_file_that_fails_in_mid_write_leaves_no_version_until_the_rest_is_pulled() {
    use crate::common::tensors::{assert_filled, cut, poisoned, shards};
    let rig = Rig::launch(&[BOTH, STORE, STAGER], &["--stage-memory", "1MiB"]).await;
    let models = [sized(1, 40 * MIB), sized(2, 40 * MIB)];
    let view = shards(&cut(&models[0], &[]));
    let reader = rig.client_on(HOST).await.reader(MODEL, view.clone(), WAIT).await.unwrap();
    let mut arrays = poisoned(&view);
    rig.publish(&models[0]).await.unwrap();
    reader.fetch(Selector::Latest, &mut destinations(&mut arrays), WAIT).await.unwrap();
    rig.publish(&models[1]).await.unwrap();
    let staged = reader.stage(Selector::Latest, WAIT).await.unwrap();
    let checked = staged.check(&destinations(&mut arrays), WAIT).await.unwrap();
    let is_spill_file = |link: &std::path::PathBuf| {
        std::fs::read_link(link).is_ok_and(|target| target.starts_with(rig.data_dir(HOST)))
    };
    let descriptors = std::fs::read_dir("/proc/self/fd").unwrap().map(|entry| entry.unwrap().path());
    let spill_file = descriptors.into_iter().find(is_spill_file).expect("the reader has the file open");
    std::fs::File::options().write(true).open(spill_file).unwrap().set_len(39 * MIB).unwrap();

    let error = checked.write(&mut destinations(&mut arrays)).unwrap_err();
    assert!(error.message.contains("spill file failed in mid-write"), "{error}");
    assert_eq!(reader.version(), None);
    staged.apply(&mut destinations(&mut arrays)).unwrap();
    assert_filled(&arrays, &cut(&models[1], &[]));
    assert_eq!(reader.version(), Some(2));
    drop(staged);
    reader.fetch(Selector::Number(1), &mut destinations(&mut arrays), WAIT).await.unwrap();
    assert_filled(&arrays, &cut(&models[0], &[]));
    assert_eq!(reader.version(), Some(1));
}
