use std::os::fd::AsFd;

use reshard_base::{
    ErrorKind::{Full, InvalidArgument, Unavailable},
    Result,
};
use reshard_memory::{Mapping, Memory};
use reshard_net::{Connection, Endpoint, Lane, MAX_FRAME_BYTES, Role, Traffic};
use rustix::io::{FdFlags, fcntl_getfd};

use crate::support::{Rig, TRANSPORTS, Transport, assert_fails, pattern};

#[tokio::test]
async fn messages_and_payloads_of_every_size_arrive_intact() {
    let bytes = pattern(9 << 20);
    let edges = [4 << 10, 16 << 10, 64 << 10, 256 << 10].into_iter().flat_map(|edge| edge - 9..edge + 2);
    let sizes: Vec<usize> = edges.chain([0, 1, bytes.len()]).collect();
    for transport in TRANSPORTS {
        let (mut client, mut server) = Rig::new(transport).await.pair().await;
        assert_eq!((client.peer_access().role, server.peer_access().role), (Role::Node, Role::Reader));
        assert_eq!((client.is_local(), client.is_loopback()), (transport == Transport::Unix, true));
        let send = async {
            for &size in &sizes {
                client.send_with(&size, &bytes[..size]).await.unwrap();
                client.send_with(&bytes[..size], &bytes[..3]).await.unwrap();
            }
        };
        let receive = async {
            for &size in &sizes {
                assert_eq!(server.next_request().await, Ok(Some(size)));
                let mut payload = vec![0; size];
                let (first, second) = payload.split_at_mut(size / 3);
                server.read_payload(first).await.unwrap();
                server.read_payload(second).await.unwrap();
                assert!(payload == bytes[..size] && server.recv::<Vec<u8>>().await.unwrap() == payload);
                server.read_payload(&mut [0; 3]).await.unwrap();
            }
        };
        tokio::join!(send, receive);
        assert_eq!(client.frame_bytes().sent, server.frame_bytes().received);
        drop(client);
        assert_eq!(server.next_request::<usize>().await, Ok(None));
    }
}

#[tokio::test]
async fn an_empty_message_is_not_a_keepalive() {
    let (mut client, mut server) = Rig::new(Transport::Tcp).await.pair().await;
    client.send(&()).await.unwrap();
    assert_eq!(server.next_request().await, Ok(Some(())));
}

#[tokio::test]
async fn a_close_inside_a_frame_is_an_error_that_names_the_peer() {
    for transport in TRANSPORTS {
        let rig = Rig::new(transport).await;
        let (mut client, mut server) = rig.pair().await;
        server.send_payload(&[100, 0, 0, 0, 1]).await.unwrap();
        drop(server);
        assert_fails(client.recv::<u8>().await, Unavailable, &rig.listener.address().to_string());
    }
}

#[tokio::test]
async fn an_answer_sent_just_before_a_close_arrives() {
    let payload = pattern(16 << 20);
    for transport in TRANSPORTS {
        let (mut client, mut server) = Rig::new(transport).await.pair().await;
        let mut received = vec![0; payload.len()];
        let answer = async {
            server.send_payload(&payload).await.unwrap();
            // A server that is shutting down stops in the wait for the next request.
            assert!(crate::waiting::gives_up(server.next_request::<u8>()).await);
            drop(server);
        };
        let (head, tail) = received.split_at_mut(payload.len() - (256 << 10));
        tokio::join!(client.read_payload(head), answer).0.unwrap();
        client.read_payload(tail).await.unwrap();
        assert!(received == payload);
    }
}

#[tokio::test]
async fn descriptors_keep_their_order_among_buffered_messages() {
    let rig = Rig::new(Transport::Unix).await;
    let (mut client, mut server) = rig.pair().await;
    for index in 0..40u8 {
        let mut memory = Memory::shared(100).unwrap();
        memory[99] = index;
        server.send_with(&index, &pattern(200 * usize::from(index))).await.unwrap();
        server.send_fd(memory.fd().unwrap()).await.unwrap();
    }
    for index in 0..40u8 {
        assert_eq!(client.recv().await, Ok(index));
        client.read_payload(&mut vec![0; 200 * usize::from(index)]).await.unwrap();
        let fd = client.recv_fd().await.unwrap();
        assert_eq!(fcntl_getfd(&fd), Ok(FdFlags::CLOEXEC));
        assert_eq!(Mapping::open(fd).unwrap()[99], index);
    }
    assert_eq!(rig.client.traffic(), Traffic::default());
}

#[tokio::test]
async fn a_descriptor_out_of_place_is_an_error() {
    let file = tempfile::tempfile().unwrap();
    let (mut client, mut server) = Rig::new(Transport::Unix).await.pair().await;
    client.send_fd(file.as_fd()).await.unwrap();
    server.send(&1u8).await.unwrap();
    assert_fails(server.recv::<u8>().await, Unavailable, "where a message was due");
    assert_fails(client.recv_fd().await, Unavailable, "where a file descriptor was due");

    let (mut client, _server) = Rig::new(Transport::Tcp).await.pair().await;
    assert_fails(client.send_fd(file.as_fd()).await, InvalidArgument, "only a Unix socket");
}

#[tokio::test]
async fn a_server_holds_only_so_much_of_one_credentials_requests() {
    let rig = Rig::new(Transport::Unix).await;
    let request = "x".repeat(MAX_FRAME_BYTES - 16);
    let ask = async |client: &mut Connection, server: &mut Connection| {
        let (sent, got) = tokio::join!(client.send(&request), server.next_known_request(Err::<(), _>));
        sent.and(got).map(|request: Option<String>| assert!(request.is_some()))
    };
    let mut waiting = Vec::new();
    for _ in 0..8 {
        let (mut client, mut server) = rig.pair().await;
        ask(&mut client, &mut server).await.unwrap();
        waiting.push((client, server));
    }
    let (mut client, mut server) = rig.pair().await;
    assert_fails(ask(&mut client, &mut server).await, Full, "2048 MiB of requests");
    assert_fails(client.recv::<Result<()>>().await.unwrap(), Unavailable, "2048 MiB of requests");

    let other = Endpoint::new(&rig.admin.issue(Role::Reader).unwrap()).unwrap();
    let (client, server) = rig.attempt(&other, Lane::Data).await;
    ask(&mut client.unwrap(), &mut server.unwrap()).await.unwrap();

    // The server is done with a request once it waits for the next.
    assert!(crate::waiting::gives_up(waiting[0].1.next_request::<String>()).await);
    let (mut client, mut server) = rig.pair().await;
    ask(&mut client, &mut server).await.unwrap();
}
