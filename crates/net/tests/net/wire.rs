//! What someone between the two sides can see and do.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use reshard_base::ErrorKind::Unavailable;
use reshard_net::{Connection, Endpoint, Lane, Load, Role, Url};

use crate::{
    credentials::token,
    support::{LONG, Recording, Rig, Transport, assert_fails, pattern},
};

const MESSAGE: &str = "layers.0.up.weight";

async fn record_an_exchange(rig: &Rig, payload: &[u8]) -> Recording {
    let (mut client, mut server, recording) = rig.recorded_pair().await;
    let mut received = vec![0; payload.len()];
    let receive = async {
        assert_eq!(client.recv::<String>().await.unwrap(), MESSAGE);
        client.read_payload(&mut received).await.unwrap();
    };
    tokio::join!(server.send_with(MESSAGE, payload), receive).0.unwrap();
    assert_eq!(received, payload);
    for url in [rig.client.url(), rig.server.url(), &rig.admin] {
        let token = token(url);
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(&token).unwrap();
        let seed = &bytes[bytes.len() - 32..];
        assert!(!seed.chunks(8).any(|part| recording.contains(part)));
        assert!(!recording.contains(&token.as_bytes()[token.len() - 16..]));
    }
    let (client, server) = (rig.client.traffic(), rig.server.traffic());
    assert_eq!((client.sent, client.received), (server.received, server.sent));
    assert_eq!(client.sent + client.received, recording.len() as u64);
    recording
}

#[tokio::test]
async fn tls_hides_messages_payloads_and_secrets() {
    let payload = pattern(100_000);
    let recording = record_an_exchange(&Rig::new(Transport::Tls).await, &payload).await;
    assert!(!recording.contains(MESSAGE.as_bytes()));
    assert!(!payload.chunks(1000).any(|part| recording.contains(&part[..16])));
}

#[tokio::test]
async fn a_plain_cluster_shows_its_payloads_and_never_its_secrets() {
    let payload = pattern(100_000);
    let rig = Rig::of(Url::create(vec![], true), Role::Node, Transport::Tcp).await;
    let recording = record_an_exchange(&rig, &payload).await;
    assert!(recording.contains(MESSAGE.as_bytes()) && recording.contains(&payload));
}

#[tokio::test]
async fn tls_notices_a_changed_bit() {
    let (mut client, mut server, recording) = Rig::new(Transport::Tls).await.recorded_pair().await;
    recording.flip_after(500);
    server.send_payload(&[0; 1000]).await.unwrap();
    assert_fails(client.read_payload(&mut [0; 1000]).await, Unavailable, "TLS failed");
}

async fn plain_rig() -> Rig {
    Rig::of(Url::create(vec![], true), Role::Node, Transport::Tcp).await
}

#[tokio::test]
async fn a_plain_cluster_notices_a_changed_bit_in_a_message_or_a_guarded_payload() {
    let rig = plain_rig().await;
    // A length, a number of 3 bytes, two checksums and the payload.
    let len = 4 + 3 + 8 + 8 + 5;
    for at in 0..=len {
        let (mut client, mut server, recording) = rig.recorded_pair().await;
        recording.flip_after(at);
        server.send_guarded(&23102u64, b"entry").await.unwrap();
        drop(server);
        let mut payload = [0; 5];
        let read = async { Ok((client.recv::<u64>().await?, client.read_guarded(&mut payload).await?)) };
        let read: reshard_base::Result<_> = read.await;
        match at < len {
            true => assert_fails(read, Unavailable, ""),
            false => assert_eq!((read, &payload), (Ok((23102, ())), b"entry")),
        }
    }
}

#[tokio::test]
async fn a_plain_cluster_notices_a_changed_bit_in_a_shared_connection() {
    let rig = plain_rig().await;
    // The headers of a stream's opening and of its data, and then the message. A longer length would only be waited for.
    for at in (0..32).chain(36..36 + 3 + 8) {
        let (address, recording) = rig.proxy().await;
        let (client, server) =
            tokio::join!(rig.client.call(&address, Lane::Data, Load::MESSAGES, LONG), rig.accept());
        let (mut client, (calls, mut started)) =
            (client.unwrap(), tokio::sync::mpsc::unbounded_channel::<Connection>());
        recording.flip_after(at);
        client.send(&23100u64).await.unwrap();
        let read = async { started.recv().await.unwrap().recv::<u64>().await };
        let outcome = tokio::select! {
            biased;
            ended = server.unwrap().each_call(|call| _ = calls.send(call)) => ended,
            read = read => read.map(drop),
        };
        assert_fails(outcome, Unavailable, "damaged on the way");
    }
}

#[tokio::test]
async fn either_side_can_insist_on_tls_except_on_a_unix_socket() {
    for (transport, server_insists, client_insists) in [Transport::Tcp, Transport::Unix]
        .into_iter()
        .flat_map(|transport| [(transport, false, false), (transport, true, false), (transport, false, true)])
    {
        let admin = Url::create(vec![], false);
        let insist = |yes| if yes { admin.with_tls() } else { admin.clone() };
        let rig = Rig::of(insist(server_insists), Role::Node, transport).await;
        let (client, server) =
            rig.attempt(&Endpoint::new(&insist(client_insists)).unwrap(), Lane::Data).await;
        let expected = transport == Transport::Tcp && (server_insists || client_insists);
        assert_eq!((client.unwrap().is_encrypted(), server.unwrap().is_encrypted()), (expected, expected));
    }
}
