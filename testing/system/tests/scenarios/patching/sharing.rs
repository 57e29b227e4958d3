//! Arrays that more than one reader writes, or that one reader reaches by two addresses. Steps are added once.

use std::{fs::File, sync::Barrier, thread};

use memmap2::MmapMut;
use reshard_client::{Destinations, ErrorKind, Selector, Shard};

use super::job::{Cost::*, *};
use crate::{
    common::{
        WAIT,
        tensors::{self, cut, destinations, shards},
    },
    rig::*,
};

/// A file for each of the view's arrays.
fn files(job: &Job) -> Vec<File> {
    columns(job.version(1)).iter().map(|(_, bytes)| file_of(bytes.len())).collect()
}

fn file_of(len: usize) -> File {
    let file = tempfile::tempfile().unwrap();
    file.set_len(len as u64).unwrap();
    file
}

/// The files at addresses of their own, as another process would have them.
fn map(files: &[File]) -> Vec<MmapMut> {
    // SAFETY: the files have no name, so only this test's mappings reach them.
    files.iter().map(|file| unsafe { MmapMut::map_mut(file).unwrap() }).collect()
}

fn mapped(maps: &mut [MmapMut]) -> Destinations<'_> {
    Destinations::contiguous(maps.iter_mut().map(|map| &mut map[..]))
}

fn holds(maps: &[MmapMut], job: &Job, version: u64) -> bool {
    maps.iter().zip(columns(job.version(version))).all(|(map, (_, bytes))| map[..] == bytes)
}

/// Two workers that have version 1 in the same files.
async fn sharers(job: &Job) -> [(Worker, Vec<MmapMut>); 2] {
    let files = files(job);
    let mut pair = Worker::pair(job, columns).await.map(|worker| (worker, map(&files)));
    for (worker, maps) in &mut pair {
        worker.reader = worker.store.reader(MODEL, shards(&columns(job.version(1))), WAIT).await.unwrap();
        worker.reader.fetch(Selector::Number(1), &mut mapped(maps), WAIT).await.unwrap();
        worker.take_received(job).await;
    }
    pair
}

#[tokio::test(flavor = "multi_thread")]
async fn ranks_that_share_memory_and_vote_add_each_step_once() {
    // One of the two takes its first sums from a spill file.
    let mut job = Job::launch(1, &["--stage-memory", "1MiB"]).await;
    let mut pair = sharers(&job).await;
    for _ in 0..3 {
        let (version, mut checks) = (job.step().await, Vec::new());
        for (worker, maps) in &mut pair {
            checks.push(worker.stage(version).await.check(&mapped(maps), WAIT).await.unwrap());
        }
        for ((worker, maps), checked) in pair.iter_mut().zip(checks) {
            checked.write(&mut mapped(maps)).unwrap();
            assert!(holds(maps, &job, version));
            assert_eq!((worker.cost(&job).await, worker.reader.has_mirror()), (Little, false));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_that_share_memory_and_race_are_exact() {
    let mut job = Job::launch(2, &[]).await;
    let mut pair = sharers(&job).await;
    for round in 0..30 {
        let version = if round % 10 == 9 { job.dense_step().await } else { job.step().await };
        let (staged, start) =
            ([pair[0].0.stage(version).await, pair[1].0.stage(version).await], Barrier::new(2));
        thread::scope(|scope| {
            for ((_, maps), staged) in pair.iter_mut().zip(&staged) {
                scope.spawn(|| {
                    start.wait();
                    staged.apply(&mut mapped(maps)).unwrap();
                    assert!(holds(maps, &job, version), "version {version}");
                });
            }
        });
        for (worker, _) in &mut pair {
            let cost = worker.cost(&job).await;
            assert!(round % 10 == 9 || cost == Little, "version {version}: {cost:?}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_readers_of_the_same_private_arrays_add_each_step_once() {
    let mut job = Job::launch(3, &[]).await;
    let [mut first, second] = Worker::pair(&job, columns).await;
    let version = job.step().await;
    let staged = [first.stage(version).await, second.stage(version).await, first.stage(version).await];
    let mut checks = Vec::new();
    for staged in &staged {
        checks.push(staged.check(&destinations(&mut first.arrays), WAIT).await.unwrap());
    }
    for checked in checks {
        checked.write(&mut destinations(&mut first.arrays)).unwrap();
        first.assert_holds(&job, version);
    }
    // This check finds the version there already.
    let checked = staged[0].check(&destinations(&mut first.arrays), WAIT).await.unwrap();
    checked.write(&mut destinations(&mut first.arrays)).unwrap();
    first.assert_holds(&job, version);
    assert_eq!(first.cost(&job).await, Little);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_check_that_another_read_has_overtaken_writes_nothing() {
    let mut job = Job::launch(4, &[]).await;
    let [mut worker, _] = Worker::pair(&job, columns).await;
    for is_by_hold in [false, true] {
        let (older, newer) = (job.step().await, job.step().await);
        let staged = worker.stage(older).await;
        let checked = staged.check(&destinations(&mut worker.arrays), WAIT).await.unwrap();
        if is_by_hold {
            let held = worker.store.hold(MODEL, Selector::Number(newer), WAIT).await.unwrap();
            let view = shards(&columns(job.version(1)));
            held.read(&view, &mut destinations(&mut worker.arrays), WAIT).await.unwrap();
        } else {
            worker.fetch(&job, newer).await;
        }
        let error = checked.write(&mut destinations(&mut worker.arrays)).unwrap_err();
        assert!(error.kind == ErrorKind::Unavailable && error.message.contains("since they were checked"));
        tensors::assert_filled(&worker.arrays, &columns(job.version(newer)));
        worker.apply(&job, &staged).await;
        worker.fetch(&job, newer).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_file_mapped_for_two_tensors_is_refused_unwritten() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    let mut model = sized(1, 3 * MIB);
    model.insert("x".into(), model["w"].clone());
    let mut ranks = Rank::open_two([&rig.store; 2], &model).await;
    let (store, view): (_, Vec<Shard>) = (rig.client(None, true).await, shards(&cut(&model, &[])));
    let reader = store.reader(MODEL, view, WAIT).await.unwrap();
    let file = file_of(3 * MIB as usize);
    let mut maps = map(&[file.try_clone().unwrap(), file]);
    let before = maps[0].to_vec();
    commit(&mut ranks, &model).await;
    let error = reader.fetch(Selector::Latest, &mut mapped(&mut maps), WAIT).await.unwrap_err();
    assert!(error.kind == ErrorKind::InvalidArgument && error.message.contains("mapped twice"), "{error}");
    assert_eq!(reader.version(), None);
    assert!(maps[0][..] == before);
}
