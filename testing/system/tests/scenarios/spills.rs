//! Views that don't fit in a stager's memory.

use std::{fs, os::unix::fs::FileExt, path::PathBuf, time::Duration};

use reshard_client::{ErrorKind, Selector, Writing};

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

/// Spoils the one spill file that this process has: a few bytes near its end, or all from its first MiB on.
fn damage(rig: &Rig, is_cut_short: bool) {
    let [file] = &spill_files(rig, 2)[..] else { panic!("it isn't in one file") };
    let file = fs::File::options().write(true).open(file).unwrap();
    if is_cut_short { file.set_len(MIB) } else { file.write_all_at(b"damage", 47 * MIB) }.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_damaged_part_of_a_spill_file_is_pulled_again() {
    let rig = Rig::launch(&[BOTH, STORE, STAGER], &["--stage-memory", "1MiB"]).await;
    let (store, view) = (rig.client_on(2).await, tensors::shards(&cut(&sized(0, 48 * MIB), &[])));
    let received = async || rig.counters(2).await.received_bytes + store.traffic().received;
    let mut arrays = tensors::poisoned(&view);
    for (seed, (is_cut_short, has_mirror)) in
        (1..).zip([(false, false), (false, true), (true, false), (true, true)])
    {
        let model = sized(seed, 48 * MIB);
        let version = rig.publish(&model).await.unwrap();
        let reader = store.reader(MODEL, view.clone(), WAIT).await.unwrap();
        until("the last file is closed", async || spill_files(&rig, 2).is_empty()).await;
        let (staged, before) = (reader.stage(Selector::Latest, WAIT).await.unwrap(), received().await);
        damage(&rig, is_cut_short);
        if has_mirror {
            reader.keep_mirror();
        }
        staged.apply(&mut destinations(&mut arrays)).unwrap();
        tensors::assert_filled(&arrays, &cut(&model, &[]));
        assert_eq!((reader.version(), reader.has_mirror()), (Some(version), has_mirror));
        assert!(received().await - before < if is_cut_short { 50 * MIB } else { 3 * MIB });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_spill_file_with_no_store_in_reach_leaves_the_arrays_alone() {
    let rig = Rig::launch(&[BOTH, STORE, STAGER], &["--stage-memory", "1MiB"]).await;
    let models = [1, 2].map(|seed| sized(seed, 48 * MIB));
    let mut worker = Worker::open(&rig, 2, &models[0], &[]).await;
    rig.publish(&models[0]).await.unwrap();
    worker.fetch(Selector::Latest, &models[0]).await.unwrap();
    rig.publish(&models[1]).await.unwrap();

    let mut staged = worker.reader.stage(Selector::Latest, WAIT).await.unwrap();
    staged.set_timeout(Duration::from_millis(300));
    damage(&rig, false);
    (0..2).for_each(|store| rig.pause(store));
    let (has_returned, returned) = std::sync::mpsc::channel::<()>();
    let outcome = std::thread::scope(|scope| {
        let rig = &rig;
        // A write that has begun waits for the stores for ever, which would hang this test.
        scope.spawn(move || {
            if returned.recv_timeout(WAIT).is_err() {
                (0..2).for_each(|store| rig.resume(store));
            }
        });
        let outcome = staged.apply(&mut destinations(&mut worker.arrays));
        _ = has_returned.send(());
        outcome
    });
    let error = outcome.unwrap_err();
    assert_eq!((error.kind, worker.reader.version()), (ErrorKind::Timeout, Some(1)), "{error}");
    tensors::assert_filled(&worker.arrays, &cut(&models[0], &[]));

    (0..2).for_each(|store| rig.resume(store));
    drop(staged);
    assert_eq!(worker.fetch(Selector::Latest, &models[1]).await, Ok(2));
}

/// The bytes that this process has had from `read` and its like.
fn bytes_read() -> u64 {
    let io = fs::read_to_string("/proc/self/io").unwrap();
    io.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
}

/// Tells whether the calling test has its process to itself. If not, it runs the test in another.
fn is_alone() -> bool {
    let is_alone = std::env::var_os("RESHARD_TEST_IS_ALONE").is_some();
    if !is_alone {
        let mut again = std::process::Command::new(std::env::current_exe().unwrap());
        again.args(["--exact", std::thread::current().name().unwrap()]).env("RESHARD_TEST_IS_ALONE", "1");
        let output = String::from_utf8(again.output().unwrap().stdout).unwrap();
        assert!(output.contains("ok. 1 passed"), "{output}");
    }
    is_alone
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_spill_file_is_checked_first_and_mended_in_mid_write() {
    const BYTES: u64 = 260 * MIB;
    if !is_alone() {
        return;
    }
    let rig = Rig::launch(&[BOTH, STORE, STAGER], &["--stage-memory", "1MiB"]).await;
    let model = sized(1, BYTES);
    rig.publish(&model).await.unwrap();
    let mut worker = Worker::open(&rig, 2, &model, &[]).await;
    let staged = worker.reader.stage(Selector::Latest, WAIT).await.unwrap();
    let before = bytes_read();
    staged.apply(&mut destinations(&mut worker.arrays)).unwrap();
    assert!((2 * BYTES..2 * BYTES + 10 * MIB).contains(&(bytes_read() - before)));

    worker.arrays[0].fill(0);
    let checked = staged.check(&destinations(&mut worker.arrays), WAIT).await.unwrap();
    damage(&rig, false);
    staged
        .write(Writing::Checked(checked), &mut destinations(&mut worker.arrays), WAIT, || {})
        .await
        .unwrap();
    assert!(worker.arrays[0] == model["w"].bytes && worker.reader.version() == Some(1));
    assert!(worker.reader.last_read().unwrap().received_bytes < BYTES + 33 * MIB);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_reader_of_a_spill_file_reads_only_its_own_bytes() {
    if !is_alone() {
        return;
    }
    let rig = Rig::launch(&[BOTH, STORE, STAGER], &["--stage-memory", "1MiB"]).await;
    let (model, mut workers) = (sized(1, 64 * MIB), Vec::new());
    // Quarters of the columns, a half that overlaps two of them, and some rows.
    let quarters = (0..4).map(|quarter| [(0, 1), (quarter, 4)]);
    for view in quarters.chain([[(0, 1), (1, 2)], [(1, 3), (0, 1)]]) {
        workers.push((Worker::open(&rig, 2, &model, &view).await, view));
    }
    rig.publish(&model).await.unwrap();
    for (worker, view) in &mut workers {
        let (staged, before) = (worker.reader.stage(Selector::Latest, WAIT).await.unwrap(), bytes_read());
        staged.apply(&mut destinations(&mut worker.arrays)).unwrap();
        // It reads them twice, with the rest of the pages at their ends.
        let (read, own) = (bytes_read() - before, worker.arrays[0].len() as u64);
        assert!(read < 3 * own, "it read {read} bytes for a view of {own}");
        tensors::assert_filled(&worker.arrays, &cut(&model, view));
    }
}
