//! An opening that a dead process's kernel delivers late.

use std::borrow::Cow;

use reshard_net::{Address, Endpoint, Lane};
use reshard_plan::{DType, Declaration, Shard};
use reshard_session::{CatalogCall, Errand, Session, call_voter};
use reshard_wire::message::{CatalogRequest, CatalogResponse, Opening};

use crate::{common::WAIT, rig::*};

fn opening(rig: &Rig, token: u64, is_standby: bool) -> CatalogRequest {
    let declaration = Declaration::new(&[Shard::part("w", DType::U8, &[8], &[0], &[8])], &[], 1).unwrap();
    let (model, run, host) = (MODEL.into(), "old".into(), "host".into());
    CatalogRequest::Open(Opening {
        model,
        run,
        rank: 0,
        world_size: 1,
        token,
        host,
        declaration,
        launch: rig.store.launch(),
        process: 1,
        has_opened: false,
        has_heard_of: None,
        is_standby,
        claim: None,
        unanswered: None,
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn an_opening_that_was_sent_before_a_group_opened_does_not_fence_it() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    let old = Session::new(Endpoint::new(rig.url().unwrap()).unwrap(), true, None);
    old.call(&CatalogRequest::Ping).await.unwrap();
    let seen = old.sighting().borrow().stamp;
    let opening = opening(&rig, 1, false);

    let mut ranks = [Rank::open(&rig.store, &weights(1), 0, 1).await];
    let leader = Address::Tcp(rig.address(0).into());
    let connection = old.endpoint.connect(&leader, Lane::Catalog, WAIT).await.unwrap();
    let late = CatalogCall::new(seen, Errand::Ask(Cow::Borrowed(&opening)));
    assert_eq!(call_voter(connection, &late).await.unwrap().response, Ok(CatalogResponse::Again));
    assert_eq!(commit(&mut ranks, &weights(1)).await, 1);

    // A process that lives asks again.
    assert!(matches!(old.call(&opening).await, Ok(CatalogResponse::Opened(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_opening_that_was_sent_before_an_import_began_does_not_fence_it() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    let _trainer = Rank::open(&rig.store, &weights(1), 0, 1).await;
    let [old, importer] =
        [(); 2].map(|()| Session::new(Endpoint::new(rig.url().unwrap()).unwrap(), true, None));
    // This has the leader note how long the log was with the trainer's group.
    old.call(&opening(&rig, 1, true)).await.unwrap();
    old.call(&CatalogRequest::Ping).await.unwrap();
    let seen = old.sighting().borrow().stamp;
    importer.call(&opening(&rig, 2, true)).await.unwrap();

    let leader = Address::Tcp(rig.address(0).into());
    let connection = old.endpoint.connect(&leader, Lane::Catalog, WAIT).await.unwrap();
    let late = CatalogCall::new(seen, Errand::Ask(Cow::Owned(opening(&rig, 3, false))));
    assert_eq!(call_voter(connection, &late).await.unwrap().response, Ok(CatalogResponse::Again));
}
