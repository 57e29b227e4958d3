//! Calls that reach the leader through another voter.

use reshard_base::{Result, Stamp};
use reshard_client::ErrorKind::Denied;
use reshard_kit::{Cluster, ClusterSpec, Network};
use reshard_net::{Address, Connection, Endpoint, Lane, Role};
use reshard_session::{CatalogCall, Errand, Session, Signed, call_voter};
use reshard_wire::{
    change::Change,
    message::{CatalogRequest, CatalogResponse, PeerRequest},
};

use crate::{
    common::{WAIT, assert_error, tensors::publish},
    rig::*,
};

fn endpoint(rig: &Rig, role: Role) -> Endpoint {
    Endpoint::new(&rig.url().unwrap().issue(role).unwrap()).unwrap()
}

async fn connect(rig: &Rig, endpoint: &Endpoint, host: usize) -> Connection {
    endpoint.connect(&Address::Tcp(rig.address(host).into()), Lane::Catalog, WAIT).await.unwrap()
}

fn removal() -> CatalogRequest {
    CatalogRequest::Change {
        request: 1.into(),
        change: Change::Remove { model: MODEL.into(), version: None },
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_is_passed_on_keeps_its_senders_role() {
    let rig = Rig::launch(&[BOTH; 3], &[]).await;
    assert_eq!(rig.publish(&weights(1)).await, Ok(1));
    let leader = rig.leader().await;
    // A client that distrusts the leader's credential can't talk to it.
    let cut_off = async |role| {
        let endpoint = endpoint(&rig, role);
        endpoint.revoke(&[connect(&rig, &endpoint, leader).await.peer_access().credential_id].into());
        Session::new(endpoint, true, None)
    };
    let call =
        async |session: &Session, request| tokio::time::timeout(WAIT, session.call(&request)).await.unwrap();
    let (reader, latest) = (cut_off(Role::Reader).await, CatalogRequest::Latest { model: MODEL.into() });
    assert_eq!(call(&reader, latest).await, Ok(CatalogResponse::Numbers(vec![1])));
    assert_error(call(&reader, removal()).await, Denied, &["reader"]);
    assert_eq!(rig.versions().await, [1]);
    assert_eq!(call(&*cut_off(Role::Admin).await, removal()).await, Ok(CatalogResponse::Done));
    assert!(rig.versions().await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_carrier_can_not_borrow_a_role() {
    let rig = Rig::launch(&[BOTH], &[]).await;
    let [admin, revoked, node, reader] =
        [Role::Admin, Role::Admin, Role::Node, Role::Reader].map(|role| endpoint(&rig, role));
    let send = async |carrier: &Endpoint, errand| -> Result<CatalogResponse> {
        call_voter(connect(&rig, carrier, 0).await, &CatalogCall::new(Stamp::default(), errand))
            .await?
            .response
    };
    let passed_on = |signed| Errand::PassedOn { by: "voter:1".into(), from: "client:1".into(), signed };

    let altered = Signed {
        voucher: Signed::new(&admin, &CatalogRequest::Models).voucher,
        ..Signed::new(&node, &removal())
    };
    assert_error(send(&node, passed_on(altered)).await, Denied, &["not genuine"]);
    assert_error(send(&node, passed_on(Signed::new(&node, &removal()))).await, Denied, &["admin"]);
    assert_error(send(&reader, passed_on(Signed::new(&admin, &removal()))).await, Denied, &["node"]);
    let ask =
        Errand::AskNode { address: rig.address(0).into(), request: Box::new(PeerRequest::Stats.into()) };
    assert_error(send(&reader, ask).await, Denied, &["node"]);

    rig.store.revoke(revoked.url().credential_id(), WAIT).await.unwrap();
    until("the leader refuses the signature", async || {
        let answer = send(&node, passed_on(Signed::new(&revoked, &CatalogRequest::Models))).await;
        answer.is_err_and(|error| error.kind == Denied)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_two_stores_keeps_working_without_a_link_to_the_leader() {
    let spec = spec(&[VOTER, VOTER, VOTER, STORE, STORE], &[]);
    let cluster = match Cluster::new(ClusterSpec { network: Network::Namespaces { link_mbit: None }, ..spec })
    {
        Ok(cluster) => cluster,
        Err(error) => return reshard_kit::skip(error),
    };
    cluster.start_all(cluster.init().await.unwrap()).unwrap();
    cluster.wait_ready(WAIT).await.unwrap();
    let status = cluster.admin(|store| async move { store.status(WAIT).await }).await.unwrap();
    let leader = status.voters.iter().find(|voter| voter.leader).unwrap();
    let (leader, store) = ((0..3).find(|host| cluster.address(*host) == leader.address).unwrap(), 3);
    cluster.fabric().unwrap().block(&[leader], &[store]).unwrap();
    cluster.fabric().unwrap().block(&[store], &[leader]).unwrap();
    for version in 1..=2 {
        let published = cluster.admin(|store| async move { publish(&store, MODEL, &weights(version)).await });
        assert_eq!(published.await, Ok(version));
    }
}
