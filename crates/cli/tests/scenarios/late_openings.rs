//! An opening that a dead process's kernel delivers late.

use std::borrow::Cow;

use reshard_net::{Address, Endpoint, Lane};
use reshard_plan::{DType, Declaration, Shard};
use reshard_proto::message::{CatalogRequest, CatalogResponse, Opening};
use reshard_session::{CatalogCall, Errand, Session, call_voter};

use crate::{common::WAIT, rig::*};

#[tokio::test(flavor = "multi_thread")]
async fn an_opening_that_was_sent_before_a_group_opened_does_not_fence_it() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    let old = Session::new(Endpoint::new(rig.url().unwrap()).unwrap(), true, None);
    old.call(&CatalogRequest::Ping).await.unwrap();
    let seen = old.sighting().borrow().stamp;
    let declaration = Declaration::new(&[Shard::part("w", DType::U8, &[8], &[0], &[8])], &[], 1).unwrap();
    let (model, run, host) = (MODEL.into(), "old".into(), "host".into());
    let opening = CatalogRequest::Open(Opening {
        model,
        run,
        rank: 0,
        world_size: 1,
        token: 1,
        host,
        declaration,
        launch: rig.store.launch(),
        process: 1,
        has_opened: false,
        has_heard_of: None,
        is_standby: false,
    });

    let mut ranks = [Rank::open(&rig.store, &weights(1), 0, 1).await];
    let leader = Address::Tcp(rig.address(0).into());
    let connection = old.endpoint.connect(&leader, Lane::Catalog, WAIT).await.unwrap();
    let late = CatalogCall::new(seen, Errand::Ask(Cow::Borrowed(&opening)));
    assert_eq!(call_voter(connection, &late).await.unwrap().response, Ok(CatalogResponse::Again));
    assert_eq!(commit(&mut ranks, &weights(1)).await, 1);

    // A process that lives asks again.
    assert!(matches!(old.call(&opening).await, Ok(CatalogResponse::Opened(_))));
}
