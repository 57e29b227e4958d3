//! What lets nodes and clients of different releases share a cluster, and what a node says of itself.

use std::collections::BTreeMap;

use bytes::Bytes;
use reshard_base::{ErrorCode, Result, Stamp, wire};
use reshard_client::Selector;
use reshard_net::{Address, Endpoint, Lane};
use reshard_session::{CatalogCall, CatalogReply, Errand, Signed, call_voter};
use reshard_wire::{Place, message::PeerResponse};
use serde::Serialize;

use crate::{common::WAIT, rig::*};

/// Messages as a later release might send them.
#[derive(Serialize)]
enum Later {
    Ask(Box<Later>),
    Teleport { bytes: u64 },
    Latest { model: &'static str, site: &'static str },
    Peer(Box<Later>),
    Stats,
    ByHash(Bytes),
}

#[derive(Serialize)]
struct LaterCall {
    priority: BTreeMap<u8, f64>,
    seen: Stamp,
    errand: Later,
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_releases_fields_are_skipped_and_its_requests_refused_on_a_connection_that_carries_on() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    let endpoint = Endpoint::new(rig.url().unwrap()).unwrap();
    let call = |request| LaterCall {
        priority: [(1, 0.5)].into(),
        seen: Stamp::default(),
        errand: Later::Ask(Box::new(request)),
    };
    for host in 0..2 {
        let address = Address::Tcp(rig.address(host).into());
        let mut data = endpoint.connect(&address, Lane::Data, WAIT).await.unwrap();
        let refused: Result<PeerResponse> =
            data.call(&Later::Peer(Later::Teleport { bytes: 7 }.into())).await.unwrap();
        let error = refused.unwrap_err();
        assert!(error.code == ErrorCode::UnknownMessage && error.message.contains("Teleport"), "{error:?}");
        assert!(matches!(
            data.call(&Later::Peer(Later::Stats.into())).await,
            Ok(Result::<_>::Ok(PeerResponse::Stats(_)))
        ));

        let mut catalog = endpoint.connect(&address, Lane::Catalog, WAIT).await.unwrap();
        let wrapped = Later::ByHash(wire::encode(&Later::Teleport { bytes: 7 }).into());
        // A node that doesn't vote never looks inside.
        for request in [Later::Teleport { bytes: 7 }].into_iter().chain((host == 0).then_some(wrapped)) {
            let refused: CatalogReply = catalog.call(&call(request)).await.unwrap();
            assert_eq!(refused.response.unwrap_err().code, ErrorCode::UnknownMessage);
        }
        let answered: CatalogReply =
            catalog.call(&call(Later::Latest { model: MODEL, site: "far" })).await.unwrap();
        answered.response.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_carries_a_request_that_it_does_not_know_to_the_leader() {
    let rig = Rig::launch(&[VOTER; 2], &[]).await;
    let endpoint = Endpoint::new(rig.url().unwrap()).unwrap();
    let request = Bytes::from(wire::encode(&Later::Teleport { bytes: 7 }));
    let signed = Signed { voucher: endpoint.vouch(&request).into(), request };
    until("the refusal is the leader's own", async || {
        let leader = rig.leader().await;
        let errand = Errand::Around { leader: rig.address(leader).into(), signed: signed.clone() };
        let follower = Address::Tcp(rig.address(1 - leader).into());
        let connection = endpoint.connect(&follower, Lane::Catalog, WAIT).await.unwrap();
        let reply = call_voter(connection, &CatalogCall::new(Stamp::default(), errand)).await.unwrap();
        reply.passed_on && reply.response.is_err_and(|error| error.code == ErrorCode::UnknownMessage)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stores_place_reaches_readers_and_the_status() {
    let rig = Rig::launch(&[BOTH, STORE], &["--site", "near", "--rack", "r1"]).await;
    let place = Place::new(Some("near"), Some("r1")).unwrap();
    rig.publish(&sized(1, 4096)).await.unwrap();
    let manifest = rig.store.info(MODEL, Selector::Latest, WAIT).await.unwrap().manifest;
    let sources = manifest.located().flat_map(|extent| extent.sources.to_vec());
    assert_eq!(Vec::from_iter(sources.map(|source| source.place)), [(); 4].map(|()| place.clone()));
    let status = rig.store.status(WAIT).await.unwrap();
    assert!(status.nodes.iter().all(|node| node.place == place), "{status:?}");
}
