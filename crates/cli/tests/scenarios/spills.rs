//! Views that don't fit in a stager's memory.

use std::{fs, os::unix::fs::FileExt, path::PathBuf};

use reshard_client::{ErrorKind, Selector};

use crate::{
    common::{
        WAIT,
        tensors::{self, check_fetch, cut, destinations},
    },
    rig::*,
    worker::{Worker, step},
};

/// The spill files that this process has been given, by paths that still reach them.
fn spill_files(rig: &Rig, host: usize) -> Vec<PathBuf> {
    let folder = rig.data_dir(host).join("spill");
    let descriptors = fs::read_dir("/proc/self/fd").unwrap().flatten().map(|entry| entry.path());
    descriptors.filter(|path| fs::read_link(path).is_ok_and(|file| file.starts_with(&folder))).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_of_three_times_the_memory_is_read_and_so_are_its_neighbours() {
    let rig = Rig::launch(&[BOTH, STORE, STAGER, STAGER], &["--stage-memory", "16MiB"]).await;
    let mut model = sized(1, 48 * MIB);
    let mut ranks = Rank::open_two([&rig.store; 2], &model).await;
    let mut workers = Vec::new();
    for (host, view) in [(2, &[(0, 1024)][..]), (2, &[]), (3, &[(0, 1), (1, 3)]), (3, &[])] {
        workers.push(Worker::open(&rig, host, &model, view).await);
    }
    for version in 1..=3 {
        // The small reader goes first, while its large neighbour is idle.
        commit(&mut ranks, &model).await;
        for worker in &mut workers {
            worker.fetch(Selector::Number(version), &model).await.unwrap();
        }
        assert!(rig.counters(2).await.usage.stage_memory_bytes <= 16 * MIB);
        match version {
            1 => model = sized(2, 48 * MIB),
            _ => step(&mut model, version),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_read_of_another_model_costs_a_worker_nothing() {
    let rig = Rig::launch(&[BOTH, STORE, STAGER], &["--stage-memory", "10MiB"]).await;
    let (mut model, large) = (sized(1, 4 * MIB), sized(2, 32 * MIB));
    tensors::publish(&rig.store, "large", &large).await.unwrap();
    let mut ranks = Rank::open_two([&rig.store; 2], &model).await;
    let mut worker = Worker::open(&rig, 2, &model, &[]).await;
    commit(&mut ranks, &model).await;
    worker.fetch(Selector::Latest, &model).await.unwrap();

    check_fetch(&rig.client_on(2).await, "large", Selector::Latest, &cut(&large, &[])).await;
    step(&mut model, 2);
    commit(&mut ranks, &model).await;
    let before = rig.counters(2).await.received_bytes;
    worker.fetch(Selector::Latest, &model).await.unwrap();
    assert!(rig.counters(2).await.received_bytes - before < 4 * MIB / 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_spill_file_gives_an_error_and_no_wrong_version() {
    let rig = Rig::launch(&[BOTH, STORE, STAGER], &["--stage-memory", "1MiB"]).await;
    let models = [1, 2].map(|seed| sized(seed, 48 * MIB));
    let mut worker = Worker::open(&rig, 2, &models[0], &[]).await;
    rig.publish(&models[0]).await.unwrap();
    worker.fetch(Selector::Latest, &models[0]).await.unwrap();
    rig.publish(&models[1]).await.unwrap();

    let staged = worker.reader.stage(Selector::Latest, WAIT).await.unwrap();
    let [file] = &spill_files(&rig, 2)[..] else { panic!("it isn't in one file") };
    fs::File::options().write(true).open(file).unwrap().write_all_at(b"damage", 47 * MIB).unwrap();
    let error = staged.apply(&mut destinations(&mut worker.arrays)).unwrap_err();
    assert!(error.kind == ErrorKind::Unavailable && error.message.contains("in mid-write"), "{error}");
    assert_eq!(worker.reader.version(), None);

    drop(staged);
    assert_eq!(worker.fetch(Selector::Latest, &models[1]).await, Ok(2));
}
