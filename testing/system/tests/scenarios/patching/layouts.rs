//! A trainer that comes back with another layout.

use reshard_client::{Selector, Shard};
use safetensors::Dtype;

use super::job::{Cost::*, *};
use crate::{
    common::{
        WAIT,
        tensors::{Model, assert_filled, cut, destinations, poisoned, random_model, shards},
    },
    relaunches::{Faulty, flip_a_bit},
    rig::*,
    sending::{BYTES, EXTENTS, SPARSE, deltas, step, train},
};

#[tokio::test(flavor = "multi_thread")]
async fn every_kind_of_reader_is_patched_into_a_new_layout() {
    let mut job = Job::launch(40, &[]).await;
    let mut workers = Vec::new();
    let kinds: [(View, _, _); 5] = [
        (columns, true, false),
        (columns, false, false),
        (cast, false, false),
        (overlapping, false, false),
        (columns, false, true),
    ];
    for (view, has_node, keeps_mirror) in kinds {
        let worker = workers.push_mut(Worker::open(&job, has_node, view).await);
        keeps_mirror.then(|| worker.reader.keep_mirror());
        worker.fetch(&job, 1).await;
    }
    // The last launch's first version is skipped.
    for (ranks, steps) in [(7, 1), (1, 1), (5, 2)] {
        job.relaunch(ranks).await;
        for _ in 0..steps {
            job.step().await;
        }
        for worker in &mut workers {
            assert_eq!(worker.fetch(&job, job.newest()).await, Little, "with {ranks} ranks");
        }
    }
    assert_eq!(job.versions().await, [1, 2, 3, 4, 5]);
}

#[tokio::test(flavor = "multi_thread")]
async fn arrays_that_differ_from_the_origin_cost_their_pieces_and_no_byte() {
    let mut job = Job::launch(41, &[]).await;
    let mut workers = Worker::pair(&job, columns).await;
    job.relaunch(31).await;
    let version = job.step().await;
    for worker in &mut workers {
        worker.arrays[1][12345] ^= 1;
        assert_eq!(worker.fetch(&job, version).await, Little);
        assert!(worker.reader.last_read().unwrap().reason.is_some());
    }
}

/// Two stores that have `model` from two ranks.
async fn published(model: &Model) -> Rig {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    rig.publish(model).await.unwrap();
    rig
}

async fn stored_bytes(rig: &Rig) -> u64 {
    rig.counters(0).await.stored_bytes + rig.counters(1).await.stored_bytes
}

#[tokio::test(flavor = "multi_thread")]
async fn a_trainer_that_has_had_time_sends_only_deltas_in_a_new_layout() {
    let mut model = sized(0, BYTES);
    let rig = published(&model).await;
    let mut ranks = [Rank::open(&rig.store, &model, 0, 1).await];
    until("the origin is stored", async || stored_bytes(&rig).await == 4 * BYTES).await;
    assert_eq!(rig.versions().await, [1]);
    train(&mut model, 1);
    assert!(step(&rig, &rig.store, &mut ranks, &model).await < SPARSE);

    // The origin outlasts its version and a restart, as the base of the chains.
    rig.store.remove(MODEL, Some(1), WAIT).await.unwrap();
    for host in [0, 1] {
        until("only the new chains are left", async || bases(&rig, host) == EXTENTS).await;
        rig.kill(host);
        rig.start(host).unwrap();
    }
    rig.check(2, &model).await;
}

fn bases(rig: &Rig, host: usize) -> usize {
    crate::sending::files(rig, host).filter(|file| file.get(8..15) == Some(b"RSHDEXT")).count()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_origin_that_is_of_no_use_gives_its_room_back() {
    let model = sized(0, BYTES);
    let rig = published(&model).await;
    let idle = Rank::open(&rig.store, &model, 0, 1).await;
    until("the origin is stored", async || stored_bytes(&rig).await == 4 * BYTES).await;
    idle.writer.close(WAIT).await.unwrap();
    until("it is freed", async || bases(&rig, 1) == EXTENTS).await;

    // Rank 2 never publishes, so only the whole extents of the others can displace their origins.
    let open = |rank| Rank::open_in("third", &rig.store, &model, rank, 3);
    let mut ranks = futures::future::join_all((0..3).map(open)).await;
    until("the origin is stored", async || stored_bytes(&rig).await == 6 * BYTES).await;
    let (with_origin, other) = (bases(&rig, 1), sized(1, BYTES));
    for rank in &mut ranks[..2] {
        rank.publish(&other, None).await;
    }
    until("they are stored", async || stored_bytes(&rig).await > 7 * BYTES + BYTES / 4).await;
    until("they take no more room", async || bases(&rig, 1) == with_origin).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_that_differs_from_its_origin_gives_no_wrong_byte() {
    let mut model = sized(0, BYTES);
    let rig = published(&model).await;
    let mut writer = Faulty::writer(&rig, &model, flip_a_bit).await;
    until("the origin is stored", async || stored_bytes(&rig).await == 4 * BYTES).await;
    train(&mut model, 1);
    rig.check(Faulty::commit(&mut writer, &model).await, &model).await;
}

/// The origin has zeros for a tensor whose shape has changed, which is as wrong as a fill can be.
#[tokio::test(flavor = "multi_thread")]
async fn a_reader_takes_nothing_on_trust_from_an_origin() {
    let mut model = random_model(0, &[("w", Dtype::U8, &[8192, 1024]), ("grown", Dtype::U8, &[64, 64])]);
    let rig = published(&model).await;
    let view = |model: &Model| {
        let mut pieces = cut(model, &[]);
        let (shard, bytes) = pieces.iter_mut().find(|(shard, _)| shard.name == "grown").unwrap();
        *shard = Shard { size: vec![64, 64], offset: Some(vec![0, 0]), shape: None, ..shard.clone() };
        bytes.truncate(64 * 64);
        pieces
    };
    let boxes = shards(&view(&model));
    let (mut arrays, reader) = (poisoned(&boxes), rig.store.reader(MODEL, boxes, WAIT).await.unwrap());
    reader.fetch(Selector::Latest, &mut destinations(&mut arrays), WAIT).await.unwrap();
    model.extend(random_model(1, &[("grown", Dtype::U8, &[66, 64])]));
    train(&mut model, 1);
    commit(&mut [Rank::open(&rig.store, &model, 0, 1).await], &model).await;
    assert!(deltas(&rig).await.iter().all(|is_delta| *is_delta));
    assert_eq!(reader.fetch(Selector::Latest, &mut destinations(&mut arrays), WAIT).await, Ok(2));
    assert_filled(&arrays, &view(&model));
    let read = reader.last_read().unwrap();
    assert!((SPARSE..BYTES / 3).contains(&read.received_bytes), "{read:?}");
}
