//! Nothing to move, and no time or all the time to move it.

use std::time::Duration;

use reshard_client::{Address, ErrorKind::Timeout, FOREVER, PublishOptions, Selector, Store, WriterOptions};
use safetensors::Dtype;

use crate::{
    common::{WAIT, tensors::*},
    rig::*,
};

/// A client with a node, and one without.
async fn clients(rig: &Rig) -> [Store; 2] {
    [rig.client_on(1).await, rig.store.clone()]
}

#[tokio::test(flavor = "multi_thread")]
async fn versions_ranks_and_views_may_be_empty() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    let (stores, hollow) = (clients(&rig).await, random_model(0, &[("nothing", Dtype::F32, &[0, 4])]));
    for (model, version) in [hollow.clone(), small_model(1), hollow].iter().zip(1..) {
        let ranks = [Vec::new(), cut(model, &[])];
        assert_eq!(publish_ranks(&stores, MODEL, &ranks, PublishOptions::default()).await, Ok(version));
        for store in &stores {
            for view in [Vec::new(), cut(model, &[(999, 1000)]), cut(model, &[])] {
                assert_eq!(check_fetch(store, MODEL, Selector::After(version - 1), &view).await, version);
            }
            let tensor = store.get(MODEL, "nothing", Selector::Latest, None, WAIT).await.unwrap();
            assert_eq!((tensor.shape, tensor.bytes), (vec![0, 4], vec![]));
        }
    }
    rig.check_alive().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn timeouts_may_be_endless_or_zero() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    for (store, version) in clients(&rig).await.iter().zip(1..) {
        let pieces = cut(&weights(version), &[]);
        let (view, mut arrays) = (shards(&pieces), poisoned(&shards(&pieces)));
        let reader = store.reader(MODEL, view.clone(), FOREVER).await.unwrap();
        let next = Selector::After(version - 1);
        let early = reader.fetch(next.clone(), &mut destinations(&mut arrays), Duration::ZERO).await;
        assert_eq!(early.map_err(|error| error.kind), Err(Timeout));

        let mut writer = store.writer(MODEL, view, WriterOptions::default(), FOREVER).await.unwrap();
        let commit = writer.publish(&sources(&pieces), Default::default(), Duration::ZERO).await.unwrap();
        assert_eq!(commit.wait(FOREVER).await, Ok(version));
        assert_eq!(commit.wait(Duration::ZERO).await, Ok(version));
        writer.close(FOREVER).await.unwrap();

        assert_eq!(reader.fetch(next, &mut destinations(&mut arrays), FOREVER).await, Ok(version));
        assert_filled(&arrays, &pieces);
        assert_eq!(store.get(MODEL, "w", Selector::Latest, None, FOREVER).await.unwrap().bytes, pieces[0].1);
        store.node_stats(&Address::Tcp(rig.address(1).into()), FOREVER).await.unwrap();
        store.close(FOREVER).await;
    }
}
