//! Listeners and the pool.

use std::{fs, os::unix::fs::PermissionsExt, sync::Arc};

use reshard_base::ErrorKind::{Conflict, InvalidArgument, Unavailable};
use reshard_net::{Address, Endpoint, Lane};
use tokio::{runtime, task::JoinSet};

use crate::support::{LONG, Rig, TRANSPORTS, Transport, admin_url, any_port, assert_fails, pattern};

#[tokio::test]
async fn a_socket_file_is_private_replaces_a_stale_one_and_is_removed() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("node.sock");
    let (endpoint, address) = (Endpoint::new(&admin_url()).unwrap(), Address::Unix(path.clone()));
    drop(std::os::unix::net::UnixListener::bind(&path).unwrap());
    let listener = endpoint.listen(&address).await.unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    assert_fails(endpoint.listen(&address).await, Conflict, "another process");
    assert!(path.exists());
    drop(listener);
    assert_fails(endpoint.connect(&address, Lane::Data, LONG).await, Unavailable, "No such file");

    fs::write(&path, "precious").unwrap();
    assert_fails(endpoint.listen(&address).await, InvalidArgument, "not a socket");
    let long = Address::Unix(folder.path().join("x".repeat(108)));
    assert_fails(endpoint.listen(&long).await, InvalidArgument, "too long");
    assert_fails(endpoint.connect(&long, Lane::Data, LONG).await, InvalidArgument, "too long");
}

#[tokio::test]
async fn a_port_can_be_listened_on_again_at_once_and_found_by_name() {
    let mut rig = Rig::new(Transport::Tcp).await;
    let address = rig.listener.address();
    assert_fails(rig.server.listen(&address).await, Conflict, "another process");
    let (_client, server) = rig.pair().await;
    drop(server);
    rig.listener = rig.server.listen(&any_port()).await.unwrap();
    rig.listener = rig.server.listen(&address).await.unwrap();
    let name = Address::Tcp(address.to_string().replace("127.0.0.1", "localhost"));
    tokio::try_join!(rig.client.connect(&name, Lane::Data, LONG), rig.accept()).unwrap();
}

#[tokio::test]
async fn connections_past_the_limit_are_told_so() {
    let mut rig = Rig::new(Transport::Tls).await;
    rig.listener = rig.server.listen_for(&any_port(), 1).await.unwrap();
    let (first, address) = (rig.pair().await, rig.listener.address());
    tokio::select! {
        outcome = rig.client.connect(&address, Lane::Data, LONG) => assert_fails(outcome, Unavailable, "limit"),
        _ = rig.accept() => panic!("accepted past the limit"),
    }
    drop(first);
    rig.pair().await;
}

#[tokio::test]
async fn the_pool_reuses_live_connections_and_drops_the_rest() {
    for transport in TRANSPORTS {
        let rig = Rig::new(transport).await;
        let (client, mut server) = rig.pair().await;
        client.recycle();
        let mut client = rig.client.connect(&rig.listener.address(), Lane::Data, LONG).await.unwrap();
        client.send(&1u8).await.unwrap();
        assert_eq!(server.recv().await, Ok(1u8));

        // Each `pair` below ends only if the client dials again.
        drop(server);
        client.closed().await;
        client.recycle();
        let (mut client, mut server) = rig.pair().await;
        server.send_with(&1u8, b"left unread").await.unwrap();
        client.recv::<u8>().await.unwrap();
        client.recycle();
        let (mut client, _server) = rig.pair().await;
        assert!(crate::waiting::gives_up(client.call::<u8, u8>(&1)).await);
        client.recycle();
        assert_eq!(rig.pair().await.0.frame_bytes().sent, 0);
    }
}

#[tokio::test]
async fn the_pool_is_bounded() {
    let rig = Rig::new(Transport::Unix).await;
    let mut pairs = Vec::new();
    for _ in 0..33 {
        pairs.push(rig.pair().await);
    }
    let mut servers: Vec<_> =
        pairs.into_iter().map(|(client, server)| (client.recycle(), server).1).collect();
    assert_eq!(servers[0].next_request::<u8>().await, Ok(None));
    assert!(crate::waiting::gives_up(servers[1].closed()).await);
}

#[test]
fn connections_outlive_the_runtime_that_greeted_or_pooled_them() {
    let new_runtime = || runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (first, second) = (new_runtime(), new_runtime());
    let rig = first.block_on(Rig::new(Transport::Tls));
    let (address, client) = (rig.listener.address(), rig.client.clone());
    let dialler = std::thread::spawn(move || {
        let connect = || client.connect(&address, Lane::Raft, LONG);
        new_runtime().block_on(connect()).unwrap().recycle();
        new_runtime().block_on(async { connect().await?.call::<u8, u8>(&1).await })
    });
    let greeted = first.block_on(async { rig.listener.accept().await?.greet().await }).unwrap();
    assert_eq!(greeted.lane(), Lane::Raft);
    drop(first);
    second.block_on(async {
        let mut server = greeted.establish().await.unwrap();
        let request: u8 = server.recv().await.unwrap();
        server.send(&(request + 1)).await.unwrap();
    });
    assert_eq!(dialler.join().unwrap(), Ok(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn under_load_with_cancellations_every_answer_fits_its_request() {
    reshard_net::raise_file_limit();
    let bytes = Arc::new(pattern(1 << 20));
    for transport in TRANSPORTS {
        let rig = Rig::new(transport).await;
        let (address, endpoint, source) = (rig.listener.address(), rig.client.clone(), bytes.clone());
        let acceptor = tokio::spawn(async move {
            let rig = rig;
            while let Ok(incoming) = rig.listener.accept().await {
                let source = source.clone();
                tokio::spawn(async move {
                    let mut server = incoming.greet().await?.establish().await?;
                    while let Some(start) = server.next_request::<usize>().await? {
                        server.send_with(&start, &source[start..]).await?;
                    }
                    reshard_base::Result::<()>::Ok(())
                });
            }
        });
        let mut clients = JoinSet::new();
        for task in 0..200 {
            let (address, endpoint, bytes) = (address.clone(), endpoint.clone(), bytes.clone());
            clients.spawn(async move {
                for round in 0..10 {
                    let start = (task * 10 + round) * 523;
                    let mut client = endpoint.connect(&address, Lane::Data, LONG).await.unwrap();
                    assert_eq!(client.call(&start).await, Ok(start));
                    if (task + round) % 4 != 0 {
                        let mut payload = vec![0; bytes.len() - start];
                        client.read_payload(&mut payload).await.unwrap();
                        assert!(payload == bytes[start..]);
                        client.recycle();
                    }
                }
            });
        }
        clients.join_all().await;
        acceptor.abort();
    }
}
