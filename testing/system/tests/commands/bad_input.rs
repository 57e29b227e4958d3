//! Wrong boxes and names get an error that names the cause, and change nothing.

use crate::common::{
    Cluster, WAIT, assert_error,
    tensors::{POISON, Piece, check_fetch, cut, destinations, poisoned, publish, publish_ranks, small_model},
};
use futures::future::join_all;
use reshard_client::{ErrorKind::*, PublishOptions, Selector, Shard, Sources, WriterOptions};

/// Rows `start..end` of the tensor "w".
fn rows(start: u64, end: u64, shape: [u64; 2], dtype: &str) -> Shard {
    Shard::part("w", dtype.parse().unwrap(), &shape, &[start, 0], &[end - start, shape[1]])
}

#[tokio::test(flavor = "multi_thread")]
async fn every_rank_of_a_bad_group_learns_why() {
    let cluster = Cluster::start();
    let store = cluster.store().await;
    publish(&store, "m", &small_model(1)).await.unwrap();

    let cases: [(Shard, u32, &[&str]); 5] = [
        (rows(5, 8, [8, 4], "f32"), 2, &["\"w\"", "gap"]),
        (rows(3, 8, [8, 4], "f32"), 2, &["\"w\"", "overlap", "rank"]),
        (rows(4, 9, [9, 4], "f32"), 2, &["\"w\"", "shape", "rank"]),
        (rows(4, 8, [8, 4], "i32"), 2, &["\"w\"", "i32", "rank"]),
        (rows(4, 8, [8, 4], "f32"), 3, &["world", "rank"]),
    ];
    for (second, world_size, words) in cases {
        let group = WriterOptions { launch: Some(store.launch()), ..WriterOptions::default() };
        let opens =
            [(0, 2, rows(0, 4, [8, 4], "f32")), (1, world_size, second)].map(|(rank, world_size, shard)| {
                store.writer("m", vec![shard], WriterOptions { rank, world_size, ..group.clone() }, WAIT)
            });
        for opened in join_all(opens).await {
            assert_error(opened, InvalidArgument, words);
        }
    }
    let past_the_end = vec![rows(0, 9, [8, 4], "f32")];
    assert_error(
        store.writer("m", past_the_end, WriterOptions::default(), WAIT).await,
        InvalidArgument,
        &["\"w\""],
    );
    let no_such_rank = WriterOptions { rank: 2, world_size: 2, ..WriterOptions::default() };
    assert_error(store.writer("m", vec![], no_such_rank, WAIT).await, InvalidArgument, &["rank 2"]);

    let false_replicas: Vec<Vec<Piece>> =
        (0..2).map(|fill| vec![(rows(0, 8, [8, 4], "u8"), vec![fill; 32])]).collect();
    let published =
        publish_ranks(std::slice::from_ref(&store), "m", &false_replicas, PublishOptions::default()).await;
    assert_error(published, InvalidArgument, &["\"w\"", "rank"]);

    let mut writer =
        store.writer("m", vec![rows(0, 8, [8, 4], "u8")], WriterOptions::default(), WAIT).await.unwrap();
    let too_short = Sources::contiguous([&[0; 31][..]]);
    assert_error(
        writer.publish(&too_short, PublishOptions::default(), WAIT).await,
        InvalidArgument,
        &["\"w\""],
    );
    drop(writer);

    assert_eq!(store.versions("m", WAIT).await.unwrap(), [1]);
    check_fetch(&store, "m", Selector::Latest, &cut(&small_model(1), &[])).await;
    assert_eq!(publish(&store, "m", &small_model(2)).await.unwrap(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_read_leaves_every_destination_alone() {
    let cluster = Cluster::start();
    publish(&cluster.store().await, "m", &small_model(1)).await.unwrap();
    let (bf16, f32) = ("bf16".parse().unwrap(), "f32".parse().unwrap());
    let good = Shard::whole("layer.bias", f32, &[13]);
    let embed = Shard::whole("embed", bf16, &[301, 67]);
    let no_shape = |shard| Shard { shape: None, ..shard };
    let wrong_shards = [
        (Shard::whole("ghost", f32, &[2]), NotFound, "\"ghost\""),
        (no_shape(Shard::part("embed", bf16, &[301, 67], &[300, 0], &[2, 67])), InvalidArgument, "\"embed\""),
        (Shard::part("embed", bf16, &[300, 67], &[0, 0], &[2, 67]), InvalidArgument, "\"embed\""),
        (no_shape(Shard::part("embed", bf16, &[301], &[0], &[2])), InvalidArgument, "\"embed\""),
        (no_shape(Shard::whole("embed", bf16, &[2, 67])), InvalidArgument, "\"embed\""),
        (Shard::whole("embed", f32, &[301, 67]), InvalidArgument, "\"embed\""),
    ];
    let wrong_names = [
        ("ghost", Selector::Latest, "\"ghost\""),
        ("m", Selector::Number(7), "version 7"),
        ("m", Selector::Pin("ghost".into()), "\"ghost\""),
    ];
    let cases: Vec<_> = (wrong_shards
        .into_iter()
        .map(|(shard, kind, word)| ("m", Selector::Latest, shard, kind, word)))
    .chain(wrong_names.map(|(model, selector, word)| (model, selector, embed.clone(), NotFound, word)))
    .collect();

    for node in [Some(0), None] {
        let store = cluster.connect(&cluster.url, node).await.unwrap();
        for (model, selector, shard, kind, word) in &cases {
            let shards = [good.clone(), shard.clone()];
            let mut arrays = poisoned(&shards);
            let fetched = async {
                let reader = store.reader(model, shards.to_vec(), WAIT).await?;
                reader.fetch(selector.clone(), &mut destinations(&mut arrays), WAIT).await
            };
            assert_error(fetched.await, *kind, &[word]);
            let read = async {
                let held = store.hold(model, selector.clone(), WAIT).await?;
                held.read(&shards, &mut destinations(&mut arrays), WAIT).await
            };
            assert_error(read.await, *kind, &[word]);
            assert!(arrays.concat().iter().all(|&byte| byte == POISON), "{word} changed a destination");
        }
        assert_error(store.get("m", "ghost", Selector::Latest, None, WAIT).await, NotFound, &["\"ghost\""]);
        let outside = store.get("m", "embed", Selector::Latest, Some(&[0..302, 0..1]), WAIT).await;
        assert_error(outside, InvalidArgument, &["\"embed\""]);
        check_fetch(&store, "m", Selector::Latest, &cut(&small_model(1), &[(1, 2), (1, 2)])).await;
    }
}
