//! Clients that take much of something scarce, and then stand still.

use std::{future::pending, sync::Arc};

use futures::future::join_all;
use reshard_client::{Durability, Result, Selector};
use reshard_net::{Address, Connection, Endpoint, Lane, Role};
use reshard_wire::{
    ExtentId, PublishId, Seal,
    message::{PeerRequest, PeerResponse, Request, StoreRequest, StoreResponse},
};
use rustix::process::{Resource, Rlimit, prlimit};
use tokio::{sync::Notify, task::JoinSet, time::timeout};

use crate::{common::WAIT, rig::*};

async fn limit_files(rig: &Rig, host: usize, files: u64) {
    let node = tokio::net::UnixStream::connect(rig.socket(host)).await.unwrap().peer_cred().unwrap().pid();
    let limit = Rlimit { current: Some(files), maximum: Some(files) };
    prlimit(rustix::process::Pid::from_raw(node.unwrap()), Resource::Nofile, limit).unwrap();
}

async fn connect(rig: &Rig, address: Address) -> Connection {
    Endpoint::new(rig.url().unwrap()).unwrap().connect(&address, Lane::Data, WAIT).await.unwrap()
}

/// Offers a store many extents of one writer group and sends none, until the result is dropped. Those that are let in
/// send keepalives, so the store never gives up on them, and whatever waits for them waits for ever.
async fn stall_in_mid_publish(rig: &Rig, host: usize, address: Address) -> JoinSet<()> {
    let (store, mut stalled) = (rig.counters(host).await.id, JoinSet::new());
    let let_in = Arc::new(Notify::new());
    for index in 0..40 {
        let id = ExtentId { publish: PublishId { group: 1000, sequence: 0 }, index };
        let (seal, durability) = (Seal::of(id, &[0; MIB as usize]), Durability::Disk);
        let (mut connection, let_in) = (connect(rig, address.clone()).await, let_in.clone());
        let offer = StoreRequest::Put { store, turn: 0, insists: true, seal, durability, base: None };
        connection.send(&offer.envelope()).await.unwrap();
        stalled.spawn(async move {
            if let Ok(Ok(StoreResponse::Admitted { .. })) = connection.recv::<Result<_>>().await {
                let_in.notify_one();
                _ = connection.working(pending::<()>()).await;
            }
        });
    }
    timeout(WAIT, let_in.notified()).await.expect("no extent was let in");
    stalled
}

#[tokio::test(flavor = "multi_thread")]
async fn a_trainer_that_is_paused_in_mid_publish_holds_up_no_other() {
    let rig = Rig::launch(&[VOTER, STORE, STORE], &["--store-memory", "24MiB"]).await;
    // One store has the paused trainer on its link, and the other on its host.
    let _stalled = [
        stall_in_mid_publish(&rig, 1, Address::Tcp(rig.address(1).into())).await,
        stall_in_mid_publish(&rig, 2, Address::Unix(rig.socket(2))).await,
    ];
    rig.publish(&sized(1, 2 * MIB)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_whose_host_takes_all_its_descriptors_goes_on_answering() {
    const LIMIT: u64 = 256;
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    rig.publish(&weights(1)).await.unwrap();
    limit_files(&rig, 0, LIMIT).await;

    // Each hold by the node takes one of its descriptors. Past its reserve, the client holds by itself.
    let (client, mut holds) = (rig.client_on(0).await, Vec::new());
    for _ in 0..2 * LIMIT {
        holds.push(client.hold(MODEL, Selector::Latest, WAIT).await.unwrap());
    }
    // The node says so, and lets no client wait in silence. A few may first get descriptors that were freed meanwhile.
    let mut admitted = Vec::new();
    let refusal = loop {
        let mut connection = connect(&rig, Address::Unix(rig.socket(0))).await;
        let answer: Result<PeerResponse> = connection.call(&PeerRequest::Stats.envelope()).await.unwrap();
        match answer {
            Ok(_) => admitted.push(connection),
            Err(refusal) => break refusal,
        }
    };
    assert!(refusal.message.contains("too many open files"), "{refusal}");
    let newcomers = join_all((0..8).map(|_| rig.client(None, true))).await;
    for newcomer in &newcomers {
        assert_eq!(newcomer.latest(MODEL, WAIT).await.unwrap(), Some(1));
    }
    rig.publish(&weights(2)).await.unwrap();
    rig.check(2, &weights(2)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_credential_that_takes_every_connection_it_can_shuts_no_other_out() {
    let rig = Rig::launch(&[VOTER, STORE, STORE], &[]).await;
    let greedy = Endpoint::new(&rig.url().unwrap().issue(Role::Reader).unwrap()).unwrap();
    let address = Address::Tcp(rig.address(1).into());
    limit_files(&rig, 1, 1024).await;
    // The node's own files come and go, so one refusal doesn't show that the share is used up.
    let (mut taken, mut refusals) = (Vec::new(), 0);
    while refusals < 8 {
        let mut connection = greedy.connect(&address, Lane::Data, WAIT).await.unwrap();
        match connection.call::<_, Result<PeerResponse>>(&PeerRequest::Stats.envelope()).await.unwrap() {
            Ok(_) => taken.push(connection),
            Err(_) => refusals += 1,
        }
    }
    for _ in 0..16 {
        let mut connection = connect(&rig, address.clone()).await;
        connection.call::<_, Result<PeerResponse>>(&PeerRequest::Stats.envelope()).await.unwrap().unwrap();
        taken.push(connection);
    }
    rig.publish(&weights(1)).await.unwrap();
    rig.check(1, &weights(1)).await;
}
