//! The leader's long answers, carried by other hosts.

use futures::future::join_all;
use reshard_base::{Error, wire::encode};
use reshard_client::Selector;
use reshard_net::{Address, Endpoint};
use reshard_session::{Lease, Session};
use reshard_wire::{
    HoldId, Manifest, PublishId,
    message::{CatalogRequest, CatalogResponse, DataRequest, Heard, PeerResponse, Resolved},
};

use crate::{
    common::{WAIT, free_addresses},
    rig::*,
};

/// With so many, the manifest is about as long as all that the 20 hosts of a test ask and renew.
const RANKS: u32 = 256;

async fn open_ranks(rig: &Rig) -> Vec<Rank> {
    let like = weights(0);
    join_all((0..RANKS).map(|rank| Rank::open(&rig.store, &like, rank, RANKS))).await
}

/// Open ranks keep talking to the leader, which would count among its bytes.
async fn publish_and_close(rig: &Rig) {
    let mut ranks = open_ranks(rig).await;
    commit(&mut ranks, &weights(1)).await;
    join_all(ranks.into_iter().map(async |rank| rank.writer.close(WAIT).await.unwrap())).await;
}

/// Holds the newest version from a new host, whose couriers are three times `courier`, or nobody.
async fn hold_latest(rig: &Rig, courier: Option<&str>) -> Lease {
    hold_among(rig, courier.into_iter().flat_map(|courier| vec![courier.to_owned(); 3]).collect()).await
}

async fn hold_among(rig: &Rig, couriers: Vec<String>) -> Lease {
    let session = Session::new(Endpoint::new(rig.url().unwrap()).unwrap(), true, None);
    session.set_couriers(couriers);
    tokio::time::timeout(WAIT, Lease::take(&session, MODEL, Selector::Latest)).await.unwrap().unwrap()
}

/// A courier that gives this answer, whatever it is asked for.
async fn stale_courier(rig: &Rig, answer: Resolved) -> String {
    let [address] = free_addresses();
    let endpoint = Endpoint::new(rig.url().unwrap()).unwrap();
    let listener = endpoint.listen(&Address::Tcp(address.clone())).await.unwrap();
    tokio::spawn(async move {
        let (start, mut calls) = tokio::sync::mpsc::unbounded_channel();
        let shared = listener.accept().await?.greet().await?.establish().await?;
        tokio::spawn(shared.each_call(move |call| _ = start.send(call)));
        let mut connection = calls.recv().await.unwrap();
        connection.next_request::<DataRequest>().await?;
        let bytes = encode(&CatalogResponse::Resolved(answer)).into();
        connection.send(&Ok::<_, Error>(PeerResponse::Answer(bytes))).await
    });
    address
}

#[tokio::test(flavor = "multi_thread")]
async fn the_leader_sends_a_manifest_once_for_many_hosts() {
    const HOSTS: u64 = 20;
    let rig = Rig::launch(&[BOTH, STORE, STAGER], &[]).await;
    publish_and_close(&rig).await;
    let (direct, courier) = (hold_latest(&rig, None).await, rig.address(2));
    let before = rig.counters(0).await.catalog_bytes;
    let leases = join_all((0..HOSTS).map(|_| hold_latest(&rig, Some(courier)))).await;
    let sent = rig.counters(0).await.catalog_bytes - before;
    assert!(leases.iter().all(|lease| lease.resolved == direct.resolved));
    let whole = encode(&direct.resolved).len() as u64;
    assert!(sent < 7 * whole / 2, "{sent} bytes for {HOSTS} answers of {whole}");
}

#[tokio::test(flavor = "multi_thread")]
async fn announcements_stand_for_the_manifest_only_where_they_equal_it() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    publish_and_close(&rig).await;
    let right = hold_latest(&rig, None).await.resolved;
    let (publish, whole) = (right.version.publish, encode(&right).len() as u64);
    let backwards = Vec::from_iter((2..right.manifest.extents.len() as u32).rev());
    let sound = Vec::from_iter(backwards.chunks(100).map(|some| right.manifest.only(some)));
    let mut stale = sound.clone();
    std::sync::Arc::make_mut(&mut stale[1].extents)[0].digest = Default::default();
    let other = PublishId { sequence: publish.sequence + 1, ..publish };
    let session = Session::new(Endpoint::new(rig.url().unwrap()).unwrap(), true, None);
    let heard = |publish| Heard { publish, lacking: vec![0, 1] };
    // Its handshakes are over before any bytes are counted.
    let _first = Lease::take(&session, MODEL, Selector::Latest).await.unwrap();
    for (publish, parts, is_enough) in
        [(publish, &sound, true), (publish, &stale, false), (other, &sound, false)]
    {
        let (announced, before) = (Some((heard(publish), &parts[..])), session.endpoint.traffic().received);
        let lease = Lease::take_announced(&session, MODEL, Selector::Latest, announced).await.unwrap();
        assert_eq!(lease.resolved, right);
        assert_eq!(session.endpoint.traffic().received - before < whole, is_enough);
    }

    let (model, selector, heard) = (MODEL.into(), Selector::Latest, Some(heard(publish)));
    let request = CatalogRequest::Resolve { model, selector, hold: HoldId(1), by_node: false, heard };
    let CatalogResponse::Resolved(rest) = session.call(&request).await.unwrap() else { panic!("no version") };
    assert_eq!((rest.manifest.extents.len(), rest.abridged_from), (2, Some(right.manifest.hash())));
    assert_eq!(Manifest::joined(sound.iter().chain([&rest.manifest])), right.manifest);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_paused_or_dead_courier_changes_no_answer() {
    let rig = Rig::launch(&[BOTH, STORE, STAGER], &[]).await;
    let mut ranks = open_ranks(&rig).await;
    commit(&mut ranks, &weights(1)).await;
    let stale = stale_courier(&rig, hold_latest(&rig, None).await.resolved).await;
    commit(&mut ranks, &weights(2)).await;
    let right = hold_latest(&rig, None).await.resolved;
    assert_eq!(right.version.number, 2);

    assert_eq!(hold_latest(&rig, Some(&stale)).await.resolved, right);
    rig.pause(2);
    assert_eq!(hold_latest(&rig, Some(rig.address(2))).await.resolved, right);
    rig.kill(2);
    assert_eq!(hold_latest(&rig, Some(rig.address(2))).await.resolved, right);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_next_member_carries_for_a_dead_courier() {
    const HOSTS: usize = 20;
    let rig = Rig::launch(&[BOTH, STORE, STAGER, STAGER], &[]).await;
    publish_and_close(&rig).await;
    rig.kill(3);
    let before = rig.counters(0).await.catalog_bytes;
    // Whatever the hash, half of the hosts begin with the dead one.
    let roster = |host: usize| (host..host + 4).map(|at| rig.address(2 + at % 2).to_owned()).collect();
    let leases = join_all((0..HOSTS).map(|host| hold_among(&rig, roster(host)))).await;
    let sent = (rig.counters(0).await.catalog_bytes - before) as usize;
    let whole = encode(&leases[0].resolved).len();
    assert!(sent < 7 * whole / 2, "{sent} bytes for {HOSTS} answers of {whole}");
}
