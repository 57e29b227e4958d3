//! Sparse changes move few bytes, and every way of missing the base still gives exact bytes.

use reshard_client::{Reader, Selector};

use crate::{
    common::{
        WAIT,
        tensors::{Model, assert_filled, cut, destinations, poisoned, publish_ranks, shards},
    },
    rig::*,
};

const BYTES: u64 = 8 * MIB;
/// The right half of the columns.
const VIEW: [(u64, u64); 2] = [(0, 1), (1, 2)];

/// Changes about one element in a hundred.
fn train(model: &mut Model, seed: u64) {
    let (mut random, bytes) = (fastrand::Rng::with_seed(seed), &mut model.get_mut("w").unwrap().bytes);
    (0..BYTES / 100).for_each(|_| bytes[random.usize(..BYTES as usize)] = random.u8(..));
}

/// A reader with its arrays, which are the base of its deltas.
type Worker = (Reader, Vec<Vec<u8>>);

/// Gives the bytes that the reader's host received meanwhile.
async fn fetch(rig: &Rig, host: usize, (reader, arrays): &mut Worker, version: u64, model: &Model) -> u64 {
    let (before, expected) = (rig.counters(host).await.received_bytes, cut(model, &VIEW));
    reader.fetch(Selector::Number(version), &mut destinations(arrays), WAIT).await.unwrap();
    assert_filled(arrays, &expected);
    rig.counters(host).await.received_bytes - before
}

#[tokio::test(flavor = "multi_thread")]
async fn deltas_are_small_and_exact() {
    let (rig, mut model) = (Rig::launch(&[BOTH, STORE, STAGER, STAGER], &[]).await, sized(0, BYTES));
    let (first, view, needed) = (model.clone(), shards(&cut(&model, &VIEW)), BYTES / 2);
    rig.configure(100, Default::default()).await;
    let open = async |host| {
        (rig.client_on(host).await.reader(MODEL, view.clone(), WAIT).await.unwrap(), poisoned(&view))
    };
    let (mut ranks, mut reader) = (Rank::open_two([&rig.store; 2], &model).await, open(2).await);
    commit(&mut ranks, &model).await;
    assert!(fetch(&rig, 2, &mut reader, 1, &model).await >= needed);

    train(&mut model, 2);
    let before = rig.store.traffic().sent;
    commit(&mut ranks, &model).await;
    let (sent, received) = (rig.store.traffic().sent - before, fetch(&rig, 2, &mut reader, 2, &model).await);
    assert!(sent < 2 * BYTES / 10 && received < needed / 10, "sent {sent}, received {received}");

    for skipped in 3..=5 {
        train(&mut model, skipped);
        commit(&mut ranks, &model).await;
    }
    assert!(fetch(&rig, 2, &mut reader, 5, &model).await < needed / 4, "an older base serves too");
    let mut late = open(3).await;
    assert!(fetch(&rig, 3, &mut late, 5, &model).await >= needed);

    // Three ranks that cut by columns.
    train(&mut model, 6);
    let pieces = [0, 1, 2].map(|rank| cut(&model, &[(0, 1), (rank, 3)]));
    let stores = [rig.store.clone()];
    assert_eq!(publish_ranks(&stores, MODEL, &pieces, Default::default()).await, Ok(6));
    for (host, reader) in [(2, &mut reader), (3, &mut late)] {
        fetch(&rig, host, reader, 6, &model).await;
        fetch(&rig, host, reader, 1, &first).await;
    }
}
