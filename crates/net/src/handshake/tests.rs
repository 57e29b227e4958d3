//! Peers that hold no key, or the wrong one, and so can only be built from the inside.

use reshard_base::{ErrorKind, Scope};

use super::*;
use crate::{
    Role, Url,
    testing::{remote_pair, unix_pair},
};

async fn serve(mut stream: Stream, shared: &Shared) -> Result<Access> {
    let hello = greet(&mut stream).await?;
    admit(&mut stream, hello, shared).await
}

/// What a server says to a client that never starts TLS, and sends the proof that `prove` makes.
async fn outcome(
    (mut client, stream): (Stream, Stream),
    server: &Shared,
    prove: impl FnOnce(&Transcript) -> Proof,
) -> Result<Access> {
    let client = async {
        let hello = opening(&Hello {
            lane: Lane::Data,
            wants_tls: false,
            nonce: [7; 32],
            is_shared: false,
            wants_checksums: false,
        })
        .unwrap();
        client.write(&hello, &[], None).await.unwrap();
        let welcome = read_opening::<Welcome>(&mut client).await.unwrap().bytes;
        let transcript = Transcript { hello, welcome, tls_binding: None };
        client.write(&frame(&prove(&transcript)).unwrap(), &[], None).await.unwrap();
    };
    tokio::join!(serve(stream, server), client).0
}

fn cluster(plain: bool) -> (Shared, Shared) {
    let admin = Url::create(vec![], plain);
    (Shared::new(&admin.issue(Role::Node).unwrap()), Shared::new(&admin.issue(Role::Reader).unwrap()))
}

#[track_caller]
fn assert_not_genuine(outcome: Result<Access>) {
    assert_eq!(outcome.err(), Some(Error::denied("its credential is not genuine")));
}

#[tokio::test]
async fn a_proof_works_once() {
    let (server, reader) = cluster(false);
    let mut recorded = Vec::new();
    let record = |transcript: &Transcript| {
        recorded = wire::encode(&transcript.prove(Signer::Client, &reader));
        transcript.prove(Signer::Client, &reader)
    };
    assert_eq!(outcome(unix_pair(), &server, record).await.unwrap().role, Role::Reader);
    assert_not_genuine(outcome(unix_pair(), &server, |_| wire::decode(&recorded, "proof").unwrap()).await);
}

#[tokio::test]
async fn a_holder_cannot_raise_its_own_role() {
    let (server, reader) = cluster(false);
    // The honest grant is remembered first, and must not vouch for the altered one.
    outcome(unix_pair(), &server, |transcript| transcript.prove(Signer::Client, &reader)).await.unwrap();
    let promote = |transcript: &Transcript| {
        let mut proof = transcript.prove(Signer::Client, &reader);
        proof.grant.terms.role = Role::Admin;
        proof
    };
    assert_not_genuine(outcome(unix_pair(), &server, promote).await);
}

#[tokio::test]
async fn a_holder_cannot_widen_its_own_scope() {
    let (admin, own) = (Url::create(vec![], false), Scope::of(["a/*"]).unwrap());
    let server = Shared::new(&admin);
    let reader = Shared::new(&admin.issue_for(Role::Reader, own.clone()).unwrap());
    let honest = outcome(unix_pair(), &server, |transcript| transcript.prove(Signer::Client, &reader));
    assert_eq!(honest.await.unwrap().scope, own);
    for wider in [Scope::ALL, Scope::of(["b/*"]).unwrap()] {
        let widen = |transcript: &Transcript| {
            let mut proof = transcript.prove(Signer::Client, &reader);
            proof.grant.scope = wider;
            proof
        };
        assert_not_genuine(outcome(unix_pair(), &server, widen).await);
    }
}

#[tokio::test]
async fn a_grant_without_its_key_is_refused() {
    let (server, reader) = cluster(false);
    let grant = server.url.credential().grant.clone();
    let borrow = |transcript: &Transcript| Proof { grant, ..transcript.prove(Signer::Client, &reader) };
    assert_not_genuine(outcome(unix_pair(), &server, borrow).await);
}

#[tokio::test]
async fn a_servers_proof_does_not_pass_for_a_clients() {
    let (server, _) = cluster(false);
    let reflect = |transcript: &Transcript| transcript.prove(Signer::Server, &server);
    assert_not_genuine(outcome(unix_pair(), &server, reflect).await);
}

#[tokio::test]
async fn a_remote_client_may_skip_tls_only_in_a_plain_cluster() {
    let (server, reader) = cluster(true);
    outcome(remote_pair(), &server, |transcript| transcript.prove(Signer::Client, &reader)).await.unwrap();

    let (server, reader) = cluster(false);
    let refused =
        outcome(remote_pair(), &server, |transcript| transcript.prove(Signer::Client, &reader)).await;
    assert!(refused.err().unwrap().message.contains("TLS failed"));
}

#[tokio::test]
async fn a_client_refuses_a_remote_server_that_skips_tls() {
    let (_, reader) = cluster(false);
    let (mut client, mut server) = remote_pair();
    server
        .write(
            &opening(&Welcome::Proceed { tls: false, checksums: false, nonce: [0; 32] }).unwrap(),
            &[],
            None,
        )
        .await
        .unwrap();
    assert_eq!(open(&mut client, Lane::Data, &reader).await.err().unwrap().kind, ErrorKind::Denied);
}

#[tokio::test]
async fn a_proxy_that_ends_tls_cannot_pass_the_proof_on() {
    let (server, reader) = cluster(false);
    let ((mut client, mut front), (mut back, stream)) = (remote_pair(), remote_pair());
    let proxy = async {
        let tls = crate::tls::Tls::default();
        let hello = read_opening::<Hello>(&mut front).await.unwrap();
        back.write(&hello.bytes, &[], None).await.unwrap();
        let welcome = read_opening::<Welcome>(&mut back).await.unwrap();
        front.write(&welcome.bytes, &[], None).await.unwrap();
        front.encrypt(tls.server().unwrap()).await.unwrap();
        back.encrypt(tls.client().unwrap()).await.unwrap();
        let proof: Proof = read_proof(&mut front).await.unwrap();
        back.write(&frame(&proof).unwrap(), &[], None).await.unwrap();
        // The refusal is swapped for the best that the proxy has: the client's own proof.
        front.write(&frame(&Ok::<_, Refusal>(proof)).unwrap(), &[], None).await.unwrap();
    };
    let (served, opened, ()) =
        tokio::join!(serve(stream, &server), open(&mut client, Lane::Data, &reader), proxy);
    assert_not_genuine(served);
    assert_not_genuine(opened);
}

/// What a server makes of a later release's client, which says that it speaks up to `sent` and signs for `signed`.
async fn later_client(sent: u16, signed: u16) -> Result<u16> {
    #[derive(Serialize)]
    struct Later {
        lane: Lane,
        wants_tls: bool,
        #[serde(with = "wire::frozen")]
        nonce: [u8; 32],
        site: &'static str,
    }
    let ((server, reader), (mut client, mut stream)) = (cluster(false), unix_pair());
    let hello = |highest| {
        let hello = Later { lane: Lane::Data, wants_tls: false, nonce: [7; 32], site: "far" };
        [preamble(Versions { highest, ..PROTOCOL_VERSIONS }), frame(&hello).unwrap()].concat()
    };
    let client = async {
        client.write(&hello(sent), &[], None).await.unwrap();
        let welcome = read_opening::<Welcome>(&mut client).await.unwrap().bytes;
        let proof =
            Transcript { hello: hello(signed), welcome, tls_binding: None }.prove(Signer::Client, &reader);
        client.write(&frame(&proof).unwrap(), &[], None).await.unwrap();
    };
    let serve = async {
        let hello = greet(&mut stream).await?;
        admit(&mut stream, hello, &server).await.map(|_| stream.protocol)
    };
    tokio::join!(serve, client).0
}

#[tokio::test]
async fn a_later_release_is_admitted_at_the_common_version_unless_its_range_was_changed_on_the_way() {
    let ours = PROTOCOL_VERSIONS.highest;
    assert_eq!(later_client(ours + 3, ours + 3).await, Ok(ours));
    assert_eq!(later_client(ours, ours + 3).await, Err(Error::denied("its credential is not genuine")));
}

#[tokio::test]
async fn a_client_that_asks_for_no_checksums_gets_none() {
    let ((server, reader), (mut client, mut stream)) = (cluster(true), remote_pair());
    let client = async {
        let hello = Hello {
            lane: Lane::Data,
            wants_tls: false,
            nonce: [7; 32],
            is_shared: true,
            wants_checksums: false,
        };
        let hello = opening(&hello).unwrap();
        client.write(&hello, &[], None).await.unwrap();
        let welcome = read_opening::<Welcome>(&mut client).await.unwrap().bytes;
        let proof = Transcript { hello, welcome, tls_binding: None }.prove(Signer::Client, &reader);
        client.write(&frame(&proof).unwrap(), &[], None).await.unwrap();
    };
    let serve = async {
        let hello = greet(&mut stream).await?;
        admit(&mut stream, hello, &server).await.map(|_| stream.has_checksums)
    };
    assert_eq!(tokio::join!(serve, client).0, Ok(false));
}

/// Credentials in users' hands, and warrants in their catalogs, are signatures on these bytes.
#[test]
fn golden_grants_keep_their_bytes() {
    reshard_golden::Positional::default().frozen::<Grant>("Grant").check("frozen.txt");
}

/// Each side works these out by itself, so two releases that differed in them would refuse each other's signatures.
#[test]
fn golden_statements_keep_their_bytes() {
    let transcript = Transcript { hello: vec![1], welcome: vec![2], tls_binding: Some([3; 32]) };
    reshard_golden::Positional::default()
        .bytes("Preamble", &preamble(Versions { lowest: 7, highest: 8 }))
        .bytes("Client", &transcript.message(Signer::Client))
        .bytes("Server", &transcript.message(Signer::Server))
        .bytes("Voucher", &crate::voucher::statement(b"message"))
        .bytes("Warrant", &crate::warrant::statement(300))
        .check("signed.txt");
}

#[test]
fn golden_messages_are_still_read() {
    reshard_golden::Golden::default()
        .message::<Hello>("Hello")
        .message::<Welcome>("Welcome")
        .message::<Proof>("Proof")
        .message::<Result<Proof, Refusal>>("Verdict")
        .check();
}

#[tokio::test]
async fn a_client_that_has_hung_up_costs_no_handshake() {
    let ((server, _), (mut client, stream)) = (cluster(false), unix_pair());
    let hello = opening(&Hello {
        lane: Lane::Catalog,
        wants_tls: false,
        nonce: [7; 32],
        is_shared: false,
        wants_checksums: false,
    })
    .unwrap();
    client.write(&hello, &[], None).await.unwrap();
    drop(client);
    assert_eq!(serve(stream, &server).await.err(), Some(Error::unavailable("it has hung up")));
}
