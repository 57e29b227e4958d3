//! Requests that a dead process's kernel delivers late.

use std::{borrow::Cow, sync::Arc, time::Instant};

use futures::future::join_all;
use reshard_base::{NodeId, Result, Stamp, timing::PRESENCE_TRUSTED_FOR};
use reshard_net::{Address, Endpoint, Lane};
use reshard_plan::{DType, Declaration, Shard};
use reshard_session::{CatalogCall, Errand, Session, call_voter};
use reshard_wire::{
    Durability, PublishId, Selector,
    change::{Change, RequestId},
    message::{CatalogRequest, CatalogResponse, Opening, Receipt},
};

use crate::{
    common::{WAIT, raw::heartbeat},
    rig::*,
};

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

/// A process that has made its requests and died. Its kernel delivers them whenever the test says.
struct Dead {
    session: Arc<Session>,
    seen: Stamp,
    changes_made: u64,
}

impl Dead {
    async fn new(rig: &Rig) -> Self {
        let session = Session::new(Endpoint::new(rig.url().unwrap()).unwrap(), true, None);
        let Ok(CatalogResponse::Numbers(made)) = session.call(&CatalogRequest::ChangesMade).await else {
            panic!("no count of changes")
        };
        let seen = session.sighting().borrow().stamp;
        Self { session, seen, changes_made: made[0] }
    }

    fn id(&self, number: u64) -> RequestId {
        RequestId { number, after: Some(self.changes_made) }
    }

    async fn deliver(&self, rig: &Rig, request: &CatalogRequest) -> Result<CatalogResponse> {
        let leader = Address::Tcp(rig.address(0).into());
        let connection = self.session.endpoint.connect(&leader, Lane::Catalog, WAIT).await.unwrap();
        let late = CatalogCall::new(self.seen, Errand::Ask(Cow::Borrowed(request)));
        call_voter(connection, &late).await.unwrap().response
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_change_that_was_sent_before_a_successor_began_is_made() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    rig.publish(&weights(1)).await.unwrap();
    let dead = Dead::new(&rig).await;
    rig.store.claim(MODEL, WAIT).await.unwrap();
    let mut ranks = [Rank::open(&rig.store, &weights(2), 0, 1).await];
    assert_eq!(commit(&mut ranks, &weights(2)).await, 2);

    let (model, name) = (|| MODEL.to_owned(), || "last".to_owned());
    let changes = [
        Change::Remove { model: model(), version: None },
        Change::Remove { model: model(), version: Some(2) },
        Change::Fence { model: model() },
        Change::MovePin { model: model(), version: 1, name: name() },
        Change::Unpin { model: model(), name: name() },
        Change::Configure { model: model(), retain: Some(1), durability: None, copies: None, archive: None },
    ];
    let mut requests = Vec::from_iter(
        (1..).zip(changes).map(|(it, change)| CatalogRequest::Change { request: dead.id(it), change }),
    );
    requests.push(CatalogRequest::Revert {
        request: dead.id(0),
        model: model(),
        selector: Selector::Number(1),
    });
    for answer in join_all(requests.iter().map(|it| dead.deliver(&rig, it))).await {
        assert_eq!(answer, Ok(CatalogResponse::Again));
    }
    assert_eq!(commit(&mut ranks, &weights(3)).await, 3);

    // A new leader knows nothing of who came when.
    rig.kill(0);
    rig.restart(0).unwrap();
    assert_eq!(rig.versions().await, [1, 2, 3]);
    assert_eq!(dead.deliver(&rig, &requests[0]).await, Ok(CatalogResponse::Again));
    assert_eq!(rig.versions().await, [1, 2, 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_opening_that_was_sent_before_a_claim_does_not_take_the_model() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    let (dead, opening) = (Dead::new(&rig).await, opening(&rig, 1, false));
    rig.store.claim(MODEL, WAIT).await.unwrap();
    for version in 1..=2 {
        assert_eq!(dead.deliver(&rig, &opening).await, Ok(CatalogResponse::Again));
        assert_eq!(rig.publish(&weights(version)).await, Ok(version));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_caller_that_is_always_behind_a_busy_one_gets_its_turn() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    rig.publish(&weights(1)).await.unwrap();
    let busy = async {
        for retain in (2..9).cycle() {
            rig.configure(retain, Durability::Disk).await;
        }
    };
    let change = Change::Fence { model: MODEL.into() };
    let distant = async {
        loop {
            let mut caller = Dead::new(&rig).await;
            let request = CatalogRequest::Change { request: caller.id(1), change: change.clone() };
            if caller.deliver(&rig, &request).await != Ok(CatalogResponse::Again) {
                continue;
            }
            // It has now heard the answer, and its next request takes as long as several of the busy caller's.
            caller.seen = Dead::new(&rig).await.seen;
            for _ in 0..20 {
                rig.latest().await;
            }
            if caller.deliver(&rig, &request).await == Ok(CatalogResponse::Done) {
                return;
            }
        }
    };
    tokio::select! {
        () = busy => unreachable!(),
        ended = tokio::time::timeout(WAIT, distant) => ended.expect("it starved"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_outwaits_a_poll_whose_hold_has_ended() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    rig.publish(&weights(1)).await.unwrap();
    let (poller, asked) = (Dead::new(&rig).await.session, Instant::now());
    assert!(poller.has_version(MODEL, 1).await.unwrap());
    rig.store.remove(MODEL, Some(1), WAIT).await.unwrap();
    assert!(asked.elapsed() >= PRESENCE_TRUSTED_FOR);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_heartbeat_that_was_sent_before_a_store_was_removed_does_not_register_it() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    let (dead, id) = (Dead::new(&rig).await, NodeId(7));
    let beat = heartbeat(id, true);
    _ = rig.store.remove_node(id, WAIT).await;
    assert_eq!(dead.deliver(&rig, &beat).await, Ok(CatalogResponse::Again));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_publish_that_was_closed_before_a_rollback_does_not_replace_it() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    let mut ranks = [Rank::open(&rig.store, &weights(1), 0, 1).await];
    commit(&mut ranks, &weights(1)).await;
    commit(&mut ranks, &weights(2)).await;
    let publish = rig.store.info(MODEL, Selector::Latest, WAIT).await.unwrap().version.publish;
    let publish = PublishId { sequence: publish.sequence + 1, ..publish };
    let closing = Receipt { publish, rank: 0, extents: Vec::new(), closing: Some(Default::default()) };
    let dead = Dead::new(&rig).await;
    assert_eq!(rig.store.revert(MODEL, Selector::Number(1), WAIT).await, Ok(3));
    assert_eq!(dead.deliver(&rig, &CatalogRequest::Receipt(closing)).await, Ok(CatalogResponse::Again));
    // A trainer that lives goes on.
    assert_eq!(commit(&mut ranks, &weights(3)).await, 4);
}
