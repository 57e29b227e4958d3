use reshard_base::{
    ErrorCode,
    ErrorKind::{Denied, InvalidArgument, Unavailable},
    Result,
};
use reshard_net::{Address, Connection, Endpoint, Lane, MAX_FRAME_BYTES, PROTOCOL_VERSIONS, Role, Versions};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

use crate::support::{LONG, Rig, TRANSPORTS, Transport, admin_url, assert_fails, pattern};

fn preamble(versions: Versions) -> Vec<u8> {
    [&b"reshard\0"[..], &versions.highest.to_le_bytes(), &versions.lowest.to_le_bytes()].concat()
}

/// What a server makes of `bytes`, and what it sends back.
async fn server_given(bytes: &[u8]) -> (Result<Connection>, Vec<u8>) {
    let rig = Rig::new(Transport::Tcp).await;
    let mut raw = TcpStream::connect(rig.listener.address().to_string()).await.unwrap();
    raw.write_all(bytes).await.unwrap();
    let outcome = rig.accept().await;
    let mut answer = Vec::new();
    // A server that closes on unread bytes resets the connection.
    let _ = raw.read_to_end(&mut answer).await;
    (outcome, answer)
}

async fn client_given(bytes: &[u8]) -> Result<Connection> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = Address::Tcp(listener.local_addr().unwrap().to_string());
    let server = async {
        let mut raw = listener.accept().await.unwrap().0;
        raw.write_all(bytes).await.unwrap();
        raw
    };
    let endpoint = Endpoint::new(&admin_url()).unwrap();
    tokio::join!(endpoint.connect(&address, Lane::Data, LONG), server).0
}

#[tokio::test]
async fn a_client_with_no_credential_gets_nothing() {
    let (outcome, answer) = server_given(b"GET / HTTP/1.1\r\n\r\n").await;
    assert_fails(outcome, Unavailable, "doesn't speak reshard's protocol");
    assert_eq!(answer, []);
    assert_fails(client_given(b"HTTP/1.1 400 Bad Request\r\n").await, Unavailable, "doesn't speak");
}

#[tokio::test]
async fn both_sides_name_a_version_mismatch() {
    let lowest = PROTOCOL_VERSIONS.highest + 1;
    let later = Versions { lowest, highest: lowest + 2 };
    for (opening, words) in [
        (
            preamble(later),
            format!("{later} and this process speaks {PROTOCOL_VERSIONS}; upgrade this process"),
        ),
        (
            preamble(Versions { lowest: 7, highest: 7 }),
            "version 7 and this process speaks version 8; upgrade it".into(),
        ),
    ] {
        let (outcome, answer) = server_given(&opening).await;
        assert_eq!(answer, preamble(PROTOCOL_VERSIONS));
        for outcome in [outcome, client_given(&opening).await] {
            assert_eq!(outcome.as_ref().unwrap_err().code, ErrorCode::NoCommonProtocol);
            assert_fails(outcome, InvalidArgument, &words);
        }
    }
}

#[tokio::test]
async fn frames_are_tiny_before_authentication() {
    let bytes = [preamble(PROTOCOL_VERSIONS), 513u32.to_le_bytes().into()].concat();
    assert_fails(server_given(&bytes).await.0, Unavailable, "the limit is 512");
    assert_fails(client_given(&bytes).await, Unavailable, "the limit is 512");
}

#[tokio::test]
async fn garbage_at_any_point_of_a_handshake_is_refused() {
    for wants_tls in [0xf4, 0xf5] {
        let fields =
            [&b"\xa3\x64lane\x64Data\x69wants_tls"[..], &[wants_tls], b"\x65nonce\x58\x20", &[9; 32]]
                .concat();
        let hello =
            [preamble(PROTOCOL_VERSIONS), vec![fields.len() as u8, 0, 0, 0], fields, vec![200, 0, 0, 0]]
                .concat();
        for cut in 0..=hello.len() {
            let bytes = [&hello[..cut], &pattern(1000)[cut + 1..]].concat();
            assert!(server_given(&bytes).await.0.is_err(), "cut at {cut}");
        }
    }
}

#[tokio::test]
async fn another_clusters_credential_is_denied() {
    for transport in TRANSPORTS {
        let stranger = Endpoint::new(&admin_url()).unwrap();
        let (client, server) = Rig::new(transport).await.attempt(&stranger, Lane::Data).await;
        assert_fails(client, Denied, "the URL's credential belongs to another cluster");
        assert_fails(server, Denied, "another cluster");
    }
}

#[tokio::test]
async fn revoking_a_client_ends_its_connections_and_spares_others() {
    for transport in TRANSPORTS {
        let rig = Rig::new(transport).await;
        let (mut client, mut server) = rig.pair().await;
        let revoke_then_ask = async {
            rig.server.revoke(&[rig.client.url().credential_id()].into());
            client.send(&1u8).await.unwrap();
        };
        let (request, ()) = tokio::join!(biased; server.next_request::<u8>(), revoke_then_ask);
        assert_fails(request, Denied, "revoked");
        assert_fails(server.send(&1u8).await, Denied, "revoked");
        assert_fails(rig.attempt(&rig.client, Lane::Data).await.0, Denied, "has been revoked");

        let other = Endpoint::new(&rig.admin.issue(Role::Reader).unwrap()).unwrap();
        rig.attempt(&other, Lane::Data).await.0.unwrap();
    }
}

#[tokio::test]
async fn a_revoked_server_is_not_believed_even_from_the_pool() {
    let rig = Rig::new(Transport::Tcp).await;
    let (client, _server) = rig.pair().await;
    client.recycle();
    rig.client.revoke(&[rig.server.url().credential_id()].into());
    assert_fails(
        rig.attempt(&rig.client, Lane::Data).await.0,
        Unavailable,
        "its credential has been revoked",
    );
}

#[tokio::test]
async fn a_server_needs_a_role_that_fits_the_lane() {
    for role in Role::ALL {
        let rig = Rig::of(admin_url(), role, Transport::Tcp).await;
        for lane in [Lane::Raft, Lane::Catalog, Lane::Data] {
            let (client, server) = rig.attempt(&rig.client, lane).await;
            assert_eq!(server.unwrap().lane(), lane);
            match (role, lane) {
                (Role::Node | Role::Admin, _) | (Role::Stager, Lane::Data) => {
                    assert_eq!(client.unwrap().peer_access().role, role);
                }
                _ => assert_fails(client, Denied, &format!("it has a {role} credential")),
            }
        }
    }
}

#[tokio::test]
async fn an_oversize_frame_is_refused_by_both_sides() {
    for transport in TRANSPORTS {
        let (mut client, mut server) = Rig::new(transport).await.pair().await;
        client.send_payload(&(MAX_FRAME_BYTES as u32 + 1).to_le_bytes()).await.unwrap();
        assert_fails(server.next_request::<u8>().await, Unavailable, "the limit is 268435456");
    }
    let (mut client, mut server) = Rig::new(Transport::Unix).await.pair().await;
    assert_fails(client.send(&"x".repeat(MAX_FRAME_BYTES)).await, InvalidArgument, "over the limit");
    client.send(&5u8).await.unwrap();
    assert_eq!(server.recv().await, Ok(5u8));
}

#[tokio::test]
async fn a_message_that_does_not_decode_can_still_be_answered() {
    let (mut client, mut server) = Rig::new(Transport::Tcp).await.pair().await;
    client.send(&u64::MAX).await.unwrap();
    assert_fails(server.next_request::<Vec<u64>>().await, InvalidArgument, "doesn't understand");
    server.send("no").await.unwrap();
    assert_eq!(client.recv::<String>().await.unwrap(), "no");
}
