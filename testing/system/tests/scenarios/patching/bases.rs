//! What a reader patches from, and what it pulls when that is gone.

use reshard_client::Selector;

use super::job::{Cost::*, *};
use crate::{
    common::{WAIT, tensors::destinations},
    rig::*,
};

#[tokio::test(flavor = "multi_thread")]
async fn steps_are_patched_in_place_and_move_few_bytes() {
    let mut job = Job::launch(1, &[]).await;
    let (mut workers, needed) = (Worker::pair(&job, columns).await, view_bytes(&job));
    for _ in 0..3 {
        let before = job.store.traffic().sent;
        let version = job.step().await;
        let sent = job.store.traffic().sent - before;
        assert!(sent < 4 * needed / 10, "the writers sent {sent} bytes");
        for worker in &mut workers {
            worker.take_received(&job).await;
            let staged = worker.stage(version).await;
            worker.assert_holds(&job, version - 1);
            staged.apply(&mut destinations(&mut worker.arrays)).unwrap();
            worker.assert_holds(&job, version);
            let received = worker.take_received(&job).await;
            assert!(received < needed / 20, "received {received} bytes");
            assert!(staged.is_patches() && !worker.reader.has_mirror());
            // A second apply must not add the steps again.
            assert_eq!(worker.apply(&job, &staged).await, Little);
            assert_eq!(worker.fetch(&job, version).await, Little);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_skip_go_backwards_restart_and_meet_new_layouts() {
    let mut job = Job::launch(2, &[]).await;
    let mut workers = Worker::pair(&job, columns).await;
    for _ in 2..=5 {
        job.step().await;
    }
    job.relaunch(3).await;
    job.step().await;
    job.step().await;
    job.dense_step().await;
    job.step().await;
    for worker in &mut workers {
        for (version, cost) in [(4, Little), (2, Little), (5, Little), (6, Little), (7, Little), (8, Whole)] {
            assert_eq!(worker.fetch(&job, version).await, cost, "version {version}");
        }
        for (version, cost) in [(9, Little), (1, Whole), (2, Little)] {
            assert_eq!(worker.fetch(&job, version).await, cost, "version {version}");
        }
        *worker = Worker::open(&job, worker.has_node, columns).await;
        assert_eq!(worker.fetch(&job, 3).await, Whole);
        assert_eq!(worker.fetch(&job, 4).await, Little);
        assert!(!worker.reader.has_mirror());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_changed_element_costs_one_piece() {
    let mut job = Job::launch(3, &[]).await;
    let (mut workers, piece) = (Worker::pair(&job, columns).await, view_bytes(&job) / u64::from(RANKS));
    for array in [0, 1, 2, 0] {
        let version = job.step().await;
        for worker in &mut workers {
            let staged = worker.stage(version).await;
            worker.take_received(&job).await;
            let at = job.random.usize(..worker.arrays[array].len());
            worker.arrays[array][at] ^= 1 << job.random.u8(..8);
            staged.apply(&mut destinations(&mut worker.arrays)).unwrap();
            worker.assert_holds(&job, version);
            let received = worker.take_received(&job).await;
            assert!((piece..2 * piece).contains(&received), "received {received} bytes");
            assert!(!worker.reader.has_mirror());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn arrays_that_keep_being_overwritten_get_a_mirror() {
    let mut job = Job::launch(4, &[]).await;
    let mut workers = Worker::pair(&job, columns).await;
    let rounds = [
        (true, Whole, false),
        (false, Little, false),
        (true, Whole, true),
        (true, Little, true),
        (false, Little, true),
    ];
    for (overwrites, cost, has_mirror) in rounds {
        let version = job.step().await;
        for worker in &mut workers {
            if overwrites {
                worker.overwrite();
            }
            assert_eq!((worker.fetch(&job, version).await, worker.reader.has_mirror()), (cost, has_mirror));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn other_arrays_with_the_same_contents_are_patched() {
    let mut job = Job::launch(5, &[]).await;
    let workers = Worker::pair(&job, columns).await;
    job.step().await;
    for mut worker in workers {
        let copies = worker.arrays.clone();
        let old = std::mem::replace(&mut worker.arrays, copies);
        assert_eq!(worker.fetch(&job, 2).await, Little);
        assert!(old.iter().eq(columns(job.version(1)).iter().map(|(_, bytes)| bytes)));
    }
}

/// With too little memory, the node stages whole versions in a file.
#[tokio::test(flavor = "multi_thread")]
async fn views_that_cast_or_overlap_receive_only_changes() {
    for node_args in [&[][..], &["--stage-memory", "1MiB"]] {
        let mut job = Job::launch(6, node_args).await;
        for _ in 2..=4 {
            job.step().await;
        }
        for (view, has_node) in
            [(cast as View, true), (cast, false), (overlapping, true), (overlapping, false)]
        {
            let mut worker = Worker::open(&job, has_node, view).await;
            let first = worker.stage(1).await;
            assert_eq!(first.is_spilled(), has_node && !node_args.is_empty());
            worker.apply(&job, &first).await;
            for version in [2, 4] {
                worker.overwrite();
                assert_eq!(worker.fetch(&job, version).await, Little);
                assert!(worker.reader.has_mirror());
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_of_a_part_pull_what_they_lack_once() {
    let mut job = Job::launch(7, &[]).await;
    let mut workers = Worker::pair(&job, columns).await;
    for cost in [Whole, Little, Little] {
        let version = job.step().await;
        for worker in &mut workers {
            let staged = worker.stage(version).await;
            staged.copy(&[], &mut destinations(&mut [])).unwrap();
            assert_eq!(worker.cost(&job).await, Little, "copying nothing pulls nothing");
            assert_eq!(worker.copy(&job, &staged).await, cost);
            assert_eq!(worker.copy(&job, &staged).await, Little);
            worker.assert_holds(&job, version - 1);
            assert_eq!(worker.apply(&job, &staged).await, Little);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn staged_versions_apply_in_any_order() {
    let mut job = Job::launch(8, &[]).await;
    for _ in 2..=4 {
        job.step().await;
    }
    for (view, has_node) in [(columns as View, true), (columns, false), (cast, true), (cast, false)] {
        let mut worker = Worker::open(&job, has_node, view).await;
        worker.fetch(&job, 1).await;
        let staged = [worker.stage(2).await, worker.stage(3).await, worker.stage(4).await];
        worker.cost(&job).await;
        for (version, most) in [(2, Little), (4, Little), (3, Whole), (4, Little), (2, Whole)] {
            let cost = worker.apply(&job, &staged[version - 2]).await;
            assert!(cost <= most, "version {version}: {cost:?}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_keeps_no_base_while_every_version_is_dense() {
    let mut job = Job::launch(11, &[]).await;
    let mut workers = Worker::pair(&job, cast).await;
    let rounds = [
        (true, Whole, true),
        (true, Whole, true),
        (true, Whole, false),
        (false, Whole, true),
        (false, Little, true),
    ];
    for (is_dense, cost, has_mirror) in rounds {
        let version = if is_dense { job.dense_step().await } else { job.step().await };
        for worker in &mut workers {
            assert_eq!((worker.fetch(&job, version).await, worker.reader.has_mirror()), (cost, has_mirror));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_without_deltas_never_patches() {
    let mut job = Job::launch(9, &[]).await;
    for _ in 2..=3 {
        job.step().await;
    }
    for has_node in [true, false] {
        let store = job.client(has_node.then_some(HOST), false).await;
        let mut worker = Worker::on(&job, store, has_node, cast).await;
        for version in 1..=3 {
            let staged = worker.stage(version).await;
            assert_eq!(worker.apply(&job, &staged).await, Whole);
            assert_eq!(worker.copy(&job, &staged).await, Little);
            assert!(!staged.is_patches() && !worker.reader.has_mirror());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_that_waits_is_patched_ahead() {
    let mut job = Job::launch(10, &[]).await;
    for mut worker in Worker::pair(&job, columns).await {
        let before = job.newest();
        worker.fetch(&job, before).await;
        let mut into = destinations(&mut worker.arrays);
        let (fetched, version) =
            tokio::join!(worker.reader.fetch(Selector::After(before), &mut into, WAIT), job.step());
        assert_eq!(fetched, Ok(version));
        worker.assert_holds(&job, version);
        assert_eq!(worker.cost(&job).await, Little);
    }
}

/// Other tests share this process, so the buffers are told by their length.
#[tokio::test(flavor = "multi_thread")]
async fn readers_unmap_the_buffers_that_they_and_their_node_are_done_with() {
    use crate::common::tensors::{cut, poisoned, shards};
    const BYTES: u64 = 3 * MIB + 20 * 1024;
    let mapped = || {
        let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
        let len = |line: &str| {
            let (start, end) = line.split_once(' ').unwrap().0.split_once('-').unwrap();
            u64::from_str_radix(end, 16).unwrap() - u64::from_str_radix(start, 16).unwrap()
        };
        maps.lines().filter(|line| line.contains("memfd:reshard") && len(line) == BYTES).count()
    };
    let rig = Rig::launch(&[BOTH, STORE, STAGER], &["--stage-memory", "4MiB"]).await;
    let (host, view) = (rig.client_on(HOST).await, shards(&cut(&sized(0, BYTES), &[])));
    let (reader, mut arrays) = (host.reader(MODEL, view.clone(), WAIT).await.unwrap(), poisoned(&view));
    for version in 1..=3 {
        rig.publish(&sized(version, BYTES)).await.unwrap();
        let staged = reader.stage(Selector::Latest, WAIT).await.unwrap();
        staged.apply(&mut destinations(&mut arrays)).unwrap();
        assert!(mapped() > 0);
        drop(staged);
        assert!(version > 1 || mapped() == 0, "a first version's buffer is unmapped at once");
    }

    // The reader now idles, and another model's read takes the room.
    let other = sized(4, 2 * MIB);
    crate::common::tensors::publish(&rig.store, "other", &other).await.unwrap();
    crate::common::tensors::check_fetch(&host, "other", Selector::Latest, &cut(&other, &[])).await;
    until("the idle reader unmaps the freed buffer", async || mapped() == 0).await;
}
