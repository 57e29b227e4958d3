//! Patience, keepalives and cancellation.

use std::{future::pending, time::Duration};

use reshard_base::{ErrorKind::Unavailable, timing::KEEPALIVE};
use reshard_net::{Address, Endpoint, Lane};
use tokio::time::{sleep, timeout};

use crate::support::{Rig, TRANSPORTS, Transport, admin_url, assert_fails};

const SHORT: Duration = Duration::from_millis(100);
/// More than the kernel buffers for one connection.
const FLOOD_BYTES: usize = 64 << 20;

/// Whether `operation` was still waiting after a moment, and so was dropped.
pub async fn gives_up(operation: impl Future) -> bool {
    timeout(SHORT, operation).await.is_err()
}

#[tokio::test]
async fn a_silent_peer_is_given_up_on() {
    for transport in TRANSPORTS {
        let (mut client, _server) = Rig::new(transport).await.pair().await;
        client.set_patience(SHORT);
        assert_fails(client.call::<u8, u8>(&1).await, Unavailable, "silent for");
        assert_fails(client.send_payload(&vec![0; FLOOD_BYTES]).await, Unavailable, "silent for");
        assert_fails(client.send(&1u8).await, Unavailable, "earlier operation");
    }
    let mute = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = Address::Tcp(mute.local_addr().unwrap().to_string());
    let endpoint = Endpoint::new(&admin_url()).unwrap();
    assert_fails(endpoint.connect(&address, Lane::Data, SHORT).await, Unavailable, "silent for");
}

#[tokio::test]
async fn keepalives_outlast_the_patience_of_a_reader_and_of_a_blocked_writer() {
    let check = async |transport| {
        let (mut client, mut server) = Rig::new(transport).await.pair().await;
        client.set_patience(4 * KEEPALIVE);
        let serve = async {
            server.working(sleep(10 * KEEPALIVE)).await.unwrap();
            server.read_payload(&mut vec![0; FLOOD_BYTES]).await.unwrap();
            server.working(sleep(10 * KEEPALIVE)).await.unwrap();
            server.send(&7u8).await.unwrap();
        };
        let ask = async {
            client.send_payload(&vec![0; FLOOD_BYTES]).await.unwrap();
            assert_eq!(client.recv().await, Ok(7u8));
        };
        tokio::join!(serve, ask);
        assert_eq!(client.frame_bytes().received, 5);
    };
    tokio::join!(check(Transport::Tcp), check(Transport::Tls), check(Transport::Unix));
}

#[tokio::test]
async fn a_trickle_is_not_silence() {
    let (mut client, mut server) = Rig::new(Transport::Tcp).await.pair().await;
    client.set_patience(8 * SHORT);
    let trickle = async {
        for byte in 0..20 {
            sleep(SHORT).await;
            server.send_payload(&[byte]).await.unwrap();
        }
    };
    let mut received = [0; 20];
    tokio::join!(client.read_payload(&mut received), trickle).0.unwrap();
    assert_eq!(received[19], 19);
}

#[tokio::test]
async fn a_stall_of_this_process_is_not_blamed_on_the_peer() {
    let (mut client, mut server) = Rig::new(Transport::Tcp).await.pair().await;
    client.set_patience(4 * SHORT);
    let stall_then_answer = async {
        // Both sides share this thread, as they share a machine that is paused.
        std::thread::sleep(10 * SHORT);
        sleep(SHORT / 10).await;
        server.send(&1u8).await.unwrap();
    };
    assert_eq!(tokio::join!(biased; client.recv(), stall_then_answer).0, Ok(1u8));
}

#[tokio::test]
async fn a_server_waits_past_its_patience_for_the_next_request() {
    let (mut client, mut server) = Rig::new(Transport::Tls).await.pair().await;
    server.set_patience(SHORT);
    client.set_patience(Duration::MAX);
    let ask_late = async {
        client.working(sleep(4 * SHORT)).await.unwrap();
        client.send(&1u8).await.unwrap();
        assert!(gives_up(client.recv::<u8>()).await);
    };
    assert_eq!(tokio::join!(server.next_request(), ask_late).0, Ok(Some(1u8)));
}

#[tokio::test]
async fn hanging_up_stops_the_servers_work() {
    for transport in TRANSPORTS {
        let (mut client, mut server) = Rig::new(transport).await.pair().await;
        let cancel = async move { assert!(gives_up(client.call::<u8, u8>(&1)).await) };
        let (outcome, ()) = tokio::join!(server.working(pending::<()>()), cancel);
        assert_fails(outcome, Unavailable, &server.peer().to_string());
        server.closed().await;
    }
}

#[tokio::test]
async fn watching_for_a_close_loses_no_message() {
    for transport in TRANSPORTS {
        let (mut client, mut server) = Rig::new(transport).await.pair().await;
        assert!(gives_up(server.recv::<u8>()).await);
        client.send(&1u8).await.unwrap();
        assert!(gives_up(server.closed()).await);
        assert_eq!(server.recv().await, Ok(1u8));
    }
}

#[tokio::test]
async fn a_cancelled_send_discards_what_it_had_queued() {
    for transport in [Transport::Tcp, Transport::Tls] {
        let rig = Rig::new(transport).await;
        let (mut client, mut server) = rig.pair().await;
        let mut flood = vec![0; FLOOD_BYTES];
        assert!(gives_up(client.send_payload(&flood)).await);
        drop(client);
        assert_fails(server.read_payload(&mut flood).await, Unavailable, "reset");
        assert!(rig.server.traffic().received < rig.client.traffic().sent);
    }
}
