//! Memory and disk: when they run out, and that they don't creep up.

use std::{fs, time::Duration};

use reshard_client::{Address, Durability, ErrorKind::Full, Selector};

use crate::{
    common::{
        Cluster, WAIT, assert_error,
        tensors::{POISON, assert_filled, check_fetch, cut, destinations, poisoned, publish, shards},
    },
    rig::*,
};

async fn fill_up(flag: &str, durability: Durability) {
    let (rig, model) = (Rig::launch(&[BOTH, STORE], &[flag, "13MiB"]).await, |seed| sized(seed, 4 * MIB));
    rig.configure(100, durability).await;
    for version in 1..=3 {
        assert_eq!(rig.publish(&model(version)).await, Ok(version));
    }
    assert_error(rig.publish(&model(4)).await, Full, &[flag]);
    assert_eq!(rig.versions().await, [1, 2, 3]);
    for version in 1..=3 {
        rig.check(version, &model(version)).await;
    }
    rig.store.remove(MODEL, Some(1), WAIT).await.unwrap();
    until("there is room again", async || rig.publish(&model(4)).await == Ok(4)).await;
    for version in 2..=4 {
        rig.check(version, &model(version)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_disk_refuses_and_loses_nothing() {
    fill_up("--disk", Durability::Disk).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn full_memory_refuses_and_loses_nothing() {
    fill_up("--store-memory", Durability::Memory).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_stager_refuses_and_evicts_nothing_that_is_held() {
    let rig = Rig::launch(&[BOTH, STORE], &["--stage-memory", "6MiB", "--spill-disk", "0"]).await;
    let [first, second] = [1, 2].map(|seed| sized(seed, 4 * MIB));
    let view = shards(&cut(&first, &[]));
    let reader = rig.client_on(1).await.reader(MODEL, view.clone(), WAIT).await.unwrap();
    rig.publish(&first).await.unwrap();
    let staged = reader.stage(Selector::Latest, WAIT).await.unwrap();
    rig.publish(&second).await.unwrap();

    let mut arrays = poisoned(&view);
    let refused = reader.fetch(Selector::Latest, &mut destinations(&mut arrays), WAIT).await;
    assert_error(refused, Full, &["--stage-memory"]);
    assert!(arrays[0].iter().all(|byte| *byte == POISON));
    staged.apply(&mut destinations(&mut arrays)).unwrap();
    assert_filled(&arrays, &cut(&first, &[]));
    drop(staged);
    let fetch = async || reader.fetch(Selector::Latest, &mut destinations(&mut arrays), WAIT).await == Ok(2);
    until("there is room again", fetch).await;
    assert_filled(&arrays, &cut(&second, &[]));
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_that_have_closed_leave_the_stager_its_room() {
    let (rig, model) = (
        Rig::launch(&[BOTH, STORE], &["--stage-memory", "3MiB", "--spill-disk", "0"]).await,
        sized(1, 8 * MIB),
    );
    rig.publish(&model).await.unwrap();
    let store = rig.client_on(1).await;
    // It keeps the model's stagings on the node.
    let _held = store.hold(MODEL, Selector::Latest, WAIT).await.unwrap();
    for eighth in 0..8 {
        assert_eq!(check_fetch(&store, MODEL, Selector::Latest, &cut(&model, &[(eighth, 8)])).await, 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stager_with_room_for_one_version_serves_reads_that_follow_cancelled_ones() {
    let rig = Rig::launch(&[BOTH, STORE, STAGER], &["--stage-memory", "6MiB", "--spill-disk", "0"]).await;
    let models = [1, 2].map(|seed| sized(seed, 4 * MIB));
    let view = shards(&cut(&models[0], &[]));
    let reader = rig.client_on(2).await.reader(MODEL, view.clone(), WAIT).await.unwrap();
    for model in &models {
        rig.publish(model).await.unwrap();
    }
    for millis in 0..30 {
        _ = reader.stage(Selector::Number(1), std::time::Duration::from_millis(millis)).await;
        let mut arrays = poisoned(&view);
        assert_eq!(reader.fetch(Selector::Latest, &mut destinations(&mut arrays), WAIT).await, Ok(2));
        assert_filled(&arrays, &cut(&models[1], &[]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn work_that_waits_for_a_readers_next_poll_yields_its_room_to_that_readers_other_calls() {
    let rig = Rig::launch(&[BOTH, STORE, STAGER], &["--stage-memory", "6MiB", "--spill-disk", "0"]).await;
    let models = [1, 2].map(|seed| sized(seed, 4 * MIB));
    let view = shards(&cut(&models[0], &[]));
    let reader = rig.client_on(2).await.reader(MODEL, view.clone(), WAIT).await.unwrap();
    for model in &models {
        rig.publish(model).await.unwrap();
    }
    // Such work is stopped the first time that another call comes, and spared from then on. The second fetch needs the room
    // for what its arrays lack, and the third to stage.
    for newest in [2, 2, 3] {
        reader.stage(Selector::Number(1), WAIT).await.unwrap().set_aside();
        if newest == 3 {
            rig.publish(&sized(newest, 4 * MIB)).await.unwrap();
        }
        let mut arrays = poisoned(&view);
        assert_eq!(reader.fetch(Selector::Latest, &mut destinations(&mut arrays), WAIT).await, Ok(newest));
        assert_filled(&arrays, &cut(&sized(newest, 4 * MIB), &[]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_that_waited_for_its_version_keeps_no_staging_buffer() {
    let rig = Rig::launch(&[BOTH, STORE, STAGER], &["--stage-memory", "6MiB", "--spill-disk", "0"]).await;
    let [first, second] = [1, 2].map(|seed| sized(seed, 4 * MIB));
    let (store, view) = (rig.client_on(2).await, shards(&cut(&first, &[])));
    let reader = store.reader(MODEL, view.clone(), WAIT).await.unwrap();
    let mut ranks = Rank::open_two([&rig.store; 2], &first).await;
    let publish = async {
        ranks[0].publish(&first, None).await;
        until("the node pulls ahead", async || rig.counters(2).await.staged_bytes > 0).await;
        ranks[1].publish(&first, None).await;
    };
    let (held, ()) = tokio::join!(store.hold(MODEL, Selector::After(0), WAIT), publish);
    assert_eq!(commit(&mut ranks, &second).await, 2);

    let mut arrays = poisoned(&view);
    let fetch = async || reader.fetch(Selector::Latest, &mut destinations(&mut arrays), WAIT).await == Ok(2);
    until("there is room", fetch).await;
    assert_filled(&arrays, &cut(&second, &[]));
    assert_eq!(held.unwrap().version().number, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn pulling_ahead_of_a_stalled_publish_gives_way_to_a_read() {
    let rig = Rig::launch(&[BOTH, STORE, STAGER], &["--stage-memory", "6MiB", "--spill-disk", "0"]).await;
    let [first, second] = [1, 2].map(|seed| sized(seed, 4 * MIB));
    let mut ranks = Rank::open_two([&rig.store; 2], &first).await;
    commit(&mut ranks, &first).await;
    let store = rig.client_on(2).await;
    let publish_late = async {
        ranks[0].publish(&second, None).await;
        until("the node pulls ahead", async || rig.counters(2).await.staged_bytes > 0).await;
        assert_eq!(check_fetch(&store, MODEL, Selector::Latest, &cut(&first, &[])).await, 1);
        ranks[1].publish(&second, None).await;
    };
    let expected = cut(&second, &[]);
    let (version, ()) = tokio::join!(check_fetch(&store, MODEL, Selector::After(1), &expected), publish_late);
    assert_eq!(version, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_model_gives_way_to_a_read_of_another() {
    let (rig, names) = (
        Rig::launch(&[BOTH, STORE], &["--stage-memory", "10MiB", "--spill-disk", "0"]).await,
        ["actor", "critic"],
    );
    let (store, view) = (rig.client_on(1).await, shards(&cut(&sized(0, 4 * MIB), &[])));
    let open = async |name| (name, store.reader(name, view.clone(), WAIT).await.unwrap());
    let readers = [open(names[0]).await, open(names[1]).await];
    for (seed, (name, reader)) in (0..).zip([0, 0, 1, 1, 0].map(|turn| &readers[turn])) {
        let (model, mut arrays) = (sized(seed, 4 * MIB), poisoned(&view));
        let version = publish(&rig.store, name, &model).await.unwrap();
        assert_eq!(reader.fetch(Selector::Latest, &mut destinations(&mut arrays), WAIT).await, Ok(version));
        assert_filled(&arrays, &cut(&model, &[]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_with_little_memory_serves_from_its_disk() {
    let rig = Rig::launch(&[BOTH, STORE], &["--store-memory", "5MiB"]).await;
    let model = |seed| sized(seed, 8 * MIB);
    let mut ranks = Rank::open_two([&rig.store; 2], &model(0)).await;
    for version in 1..=4 {
        commit(&mut ranks, &model(version)).await;
    }
    for version in 1..=4 {
        rig.check(version, &model(version)).await;
    }
    for host in [0, 1] {
        let usage = rig.counters(host).await.usage;
        assert!(usage.store_memory_bytes <= 5 * MIB && usage.disk_bytes >= 32 * MIB, "{usage:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_gives_back_the_memory_of_a_crowd_of_holds() {
    a_crowd_of_holds_leaves(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_gives_back_the_memory_of_holds_whose_releases_are_answered_late() {
    a_crowd_of_holds_leaves(true).await;
}

async fn a_crowd_of_holds_leaves(leader_stalls: bool) {
    const HOLDS: usize = 1500;
    let rig = Rig::launch(&[BOTH, STORE, STAGER], &[]).await;
    rig.publish(&weights(1)).await.unwrap();
    let (store, resident) = (rig.client_on(2).await, || rig.usage(2).resident_bytes);
    let hold = async || store.hold(MODEL, Selector::Latest, WAIT).await.unwrap();
    drop(hold().await);
    let before = resident();

    let mut crowd = Vec::new();
    for _ in 0..HOLDS {
        crowd.push(hold().await);
    }
    // A few stay, among the others' freed memory, so that the heap can't simply shrink from its top.
    let staying: Vec<_> = (0..10).map(|tenth| crowd.remove(HOLDS - 1 - tenth * HOLDS / 10)).collect();
    let growth = resident() - before;
    assert!(growth > 8 * MIB, "the holds took only {growth} bytes, too few to judge by");
    if leader_stalls {
        rig.pause(0);
        drop(crowd);
        tokio::time::sleep(Duration::from_secs(3)).await;
        rig.resume(0);
    } else {
        drop(crowd);
    }
    until("most of the holds' memory is back", async || resident() < before + growth / 4).await;
    println!("{before} bytes before, {growth} more with the holds, and {} after", resident());
    drop(staying);
}

/// The most that any node has.
#[derive(Debug, Default)]
struct Footprint {
    buffer_bytes: u64,
    file_bytes: u64,
    descriptors: usize,
    log_entries: u64,
    resident_kib: u64,
}

async fn footprint(cluster: &Cluster, store: &reshard_client::Store) -> Footprint {
    let mut most = Footprint::default();
    for node in &cluster.nodes {
        let stats = store.node_stats(&Address::Unix(node.socket.clone()), WAIT).await.unwrap();
        let files = crate::common::extent_files(&node.dir);
        let status = fs::read_to_string(format!("/proc/{}/status", node.pid)).unwrap();
        let resident = status.split_once("VmRSS:").and_then(|(_, rest)| rest.split_whitespace().next());
        most = Footprint {
            buffer_bytes: most
                .buffer_bytes
                .max(stats.usage.store_memory_bytes + stats.usage.stage_memory_bytes),
            file_bytes: most.file_bytes.max(files.filter_map(|file| Some(file.metadata().ok()?.len())).sum()),
            descriptors: most
                .descriptors
                .max(fs::read_dir(format!("/proc/{}/fd", node.pid)).unwrap().count()),
            log_entries: most.log_entries.max(stats.log_entries),
            resident_kib: most.resident_kib.max(resident.unwrap().parse().unwrap()),
        };
    }
    most
}

#[tokio::test(flavor = "multi_thread")]
async fn memory_disk_descriptors_and_the_log_stay_flat_over_1000_versions() {
    const BYTES: u64 = 64 << 10;
    let (cluster, view) = (Cluster::start(), shards(&cut(&sized(0, BYTES), &[])));
    let store = cluster.store().await;
    let mut ranks = Rank::open_two([&store; 2], &sized(0, BYTES)).await;
    let (reader, mut arrays) = (store.reader(MODEL, view.clone(), WAIT).await.unwrap(), poisoned(&view));
    let mut first_descriptors = None;
    for version in 1..=1000 {
        let model = sized(version, BYTES);
        commit(&mut ranks, &model).await;
        assert_eq!(reader.fetch(Selector::Latest, &mut destinations(&mut arrays), WAIT).await, Ok(version));
        assert_filled(&arrays, &cut(&model, &[]));
        if version % 250 == 0 {
            // Four versions, a spare and two stagings. Each version makes three entries.
            until("what was deleted is freed", async || {
                let now = footprint(&cluster, &store).await;
                let descriptors = *first_descriptors.get_or_insert(now.descriptors) + 32;
                now.buffer_bytes.max(now.file_bytes) <= 8 * BYTES
                    && now.descriptors <= descriptors
                    && now.log_entries < 1000
            })
            .await;
            println!("after {version} versions: {:?}", footprint(&cluster, &store).await);
        }
    }
}
