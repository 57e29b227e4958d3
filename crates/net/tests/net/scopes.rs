//! Credentials for some models only.

use reshard_base::{
    ErrorKind::{Denied, InvalidArgument, Unavailable},
    MAX_SCOPE_BYTES, Scope,
};
use reshard_memory::Memory;
use reshard_net::{Endpoint, Lane, Role, Url};

use crate::{
    credentials::token,
    support::{Rig, Transport, admin_url, any_port, assert_fails},
};

fn team() -> Scope {
    Scope::of(["team-a/*", "shared"]).unwrap()
}

#[test]
fn what_release_0_3_issued_is_for_the_whole_cluster() {
    // A writer's credential and its status token, of a cluster that was thrown away.
    const CREDENTIAL: &str = "AQEAXk2H4PQr9K76iUUPqwxpmPOQYk0quQ5XWM10MHvPnjyxaUPSQKR0LIC6BR2vhJmm3gUAMoBmUmctTR9b2yz-s4ai6-zLvtCjbd1oM0onuQpd1Kjc-XFGjnYNQavqqKAPXSGgXflc-IuoiG2Sb6s8FOueC8a7wFyVnKxWrjmzcnw";
    const STATUS_TOKEN: &str = "Xk2H4PQr9K76iUUPqwxpmPOQYk0quQ5XWM10MHvPnjy20kI53WtrehK_Dnt-kMrv7Ihx89DA5aEdJEb_dDIVKAEAsWlD0kCkdCyAugUdr4SZpt4FADKAZlJnLU0fW9ss_rOGouvsy77Qo23daDNKJ7kKXdSo3PlxRo52DUGr6qigD1yh51DHPSbWLOnq6eq0rDFnGT5Ry0nyx0pOf_bDoxsTHiizPtNb5GJiUvVtA7T4j_gMPfieAmSUNaPOk3k1DA0";
    let text = format!("reshard://{CREDENTIAL}@127.0.0.1:7400");
    let url: Url = text.parse().unwrap();
    assert_eq!((url.role(), url.scope(), url.reveal()), (Role::Writer, &Scope::ALL, text));
    assert_eq!(url.status_token(), STATUS_TOKEN);
    assert_eq!(Endpoint::new(&url).unwrap().check_status_token(STATUS_TOKEN), Ok(Scope::ALL));
}

#[test]
fn no_edit_takes_the_limit_off_a_url_or_a_status_token() {
    let url = admin_url().issue_for(Role::Writer, team()).unwrap();
    assert_eq!(url.reveal().parse::<Url>().unwrap().access(), url.access());
    let edits = |text: String| {
        (0..text.len()).flat_map(move |index| {
            let other = if &text[index..=index] == "A" { "B" } else { "A" };
            [format!("{}{other}{}", &text[..index], &text[index + 1..]), text[..index].to_owned()]
        })
    };
    for edited in edits(token(&url)) {
        assert_fails(format!("reshard://{edited}@a:1").parse::<Url>(), InvalidArgument, "damaged");
    }
    let endpoint = Endpoint::new(&url).unwrap();
    assert_eq!(endpoint.check_status_token(&url.status_token()), Ok(team()));
    for edited in edits(url.status_token()) {
        assert_fails(endpoint.check_status_token(&edited), Denied, "the status token");
    }
}

#[tokio::test]
async fn both_ends_prove_the_longest_scope() {
    let longest = Scope::of(["m".repeat(MAX_SCOPE_BYTES - 4)]).unwrap();
    for transport in [Transport::Tcp, Transport::Tls] {
        let mut rig = Rig::new(transport).await;
        let endpoint = Endpoint::new(&rig.admin.issue_for(Role::Stager, longest.clone()).unwrap()).unwrap();
        rig.listener = endpoint.listen(&any_port()).await.unwrap();
        let (client, server) = rig.attempt(&endpoint, Lane::Data).await;
        assert_eq!(
            [client, server].map(|end| end.unwrap().peer_access().scope.clone()),
            [(); 2].map(|()| longest.clone())
        );
    }
}

#[tokio::test]
async fn a_limited_credential_passes_for_no_voter_or_store_and_relays_only_its_models() {
    let mut rig = Rig::new(Transport::Tcp).await;
    assert_fails(rig.admin.issue_for(Role::Node, team()), InvalidArgument, "every model");
    let limited = Endpoint::new(&rig.admin.issue_for(Role::Admin, team()).unwrap()).unwrap();
    rig.listener = limited.listen(&any_port()).await.unwrap();
    for lane in [Lane::Catalog, Lane::Raft] {
        assert_fails(rig.attempt(&rig.client, lane).await.0, Denied, "needs a node credential");
    }
    for model in [None, Some("team-b/m")] {
        assert_fails(rig.pair().await.0.trusted_with(model), Unavailable, "for other models");
    }
    rig.pair().await.0.trusted_with(Some("team-a/m")).unwrap();
}

#[tokio::test]
async fn a_limited_peer_that_reads_late_does_not_see_what_the_memory_holds_next() {
    const LEN: usize = 128 << 10;
    for transport in [Transport::Tcp, Transport::Unix] {
        let rig = Rig::new(transport).await;
        let limited = Endpoint::new(&rig.admin.issue_for(Role::Reader, team()).unwrap()).unwrap();
        let (client, server) = rig.attempt(&limited, Lane::Data).await;
        let (mut client, mut server) = (client.unwrap(), server.unwrap());
        let mut memory = Memory::private(LEN).unwrap();
        memory.fill(b'a');
        // Writing is how a peer shows that it has read a loan.
        client.send(&0_u8).await.unwrap();
        server.lend(&0_u8, &memory).await.unwrap();
        memory.fill(b'b');
        client.recv::<u8>().await.unwrap();
        assert!(client.read_new(LEN).await.unwrap() == [b'a'; LEN], "{transport:?}");
    }
}
