use proptest::prelude::*;
use reshard_base::ErrorKind::{Denied, InvalidArgument};
use reshard_net::{Endpoint, Role, Url};

use crate::support::{admin_url, assert_fails};

pub fn token(url: &Url) -> String {
    url.reveal()["reshard://".len()..].split('@').next().unwrap().into()
}

#[test]
fn a_url_survives_being_written_down() {
    let addresses = vec!["a.example:1".to_string(), "[::1]:7400".to_string()];
    for (plain, role) in [false, true].into_iter().flat_map(|plain| Role::ALL.map(|role| (plain, role))) {
        let admin = Url::create(addresses.clone(), plain);
        let url = admin.issue(role).unwrap().with_tls();
        let parsed: Url = format!("{}\n", url.reveal()).parse().unwrap();
        assert_eq!(parsed.reveal(), url.reveal());
        assert_eq!((parsed.role(), parsed.is_plain(), parsed.addresses()), (role, plain, &addresses[..]));
        assert_eq!((parsed.cluster_id(), parsed.credential_id()), (admin.cluster_id(), url.credential_id()));
        assert_ne!(parsed.credential_id(), admin.credential_id());
        assert_eq!(role.to_string().parse(), Ok(role));
    }
}

#[test]
fn printing_hides_the_secret() {
    let url = admin_url();
    assert_eq!(url.to_string(), "reshard://<admin>@127.0.0.1:7400");
    assert_eq!(format!("{:?}", Endpoint::new(&url).unwrap()), "Endpoint(reshard://<admin>@127.0.0.1:7400)");
}

#[test]
fn damage_anywhere_in_the_credential_is_noticed_and_not_quoted() {
    let url = admin_url().issue(Role::Reader).unwrap();
    let (text, token) = (url.reveal(), token(&url));
    for index in 0..token.len() {
        let other = if &token[index..=index] == "A" { "B" } else { "A" };
        for damaged in [format!("{}{other}{}", &token[..index], &token[index + 1..]), token[..index].into()] {
            assert_fails(text.replace(&token, &damaged).parse::<Url>(), InvalidArgument, "damaged");
        }
    }
    let misplaced =
        ["@{}", "@a:1?{}", "{}"].map(|tail| format!("reshard://{token}{}", tail.replace("{}", &token)));
    for text in misplaced.iter().chain([&token]) {
        let error = text.parse::<Url>().unwrap_err();
        assert!(error.kind == InvalidArgument && !error.message.contains(&token[token.len() - 12..]));
    }
}

#[test]
fn a_url_needs_a_credential_and_addresses() {
    assert_fails("reshard://127.0.0.1:7400".parse::<Url>(), InvalidArgument, "no credential");
    for address in ["", "host", ":1", "host:70000", "a b:1"] {
        let url = admin_url().with_addresses(vec!["good:1".into(), address.into()]);
        assert_fails(url.reveal().parse::<Url>(), InvalidArgument, "address 2");
    }
}

#[test]
fn editing_a_url_does_not_change_whether_its_cluster_is_plain() {
    assert_fails(format!("{}?plain", admin_url().reveal()).parse::<Url>(), InvalidArgument, "uses TLS");
    let plain = Url::create(vec!["a:1".into()], true).reveal();
    assert!(plain.strip_suffix("?plain").unwrap().parse::<Url>().unwrap().is_plain());
}

#[test]
fn only_the_founding_url_issues() {
    let admin: Url = admin_url().reveal().parse().unwrap();
    for role in Role::ALL {
        assert_fails(admin.issue(role).unwrap().issue(Role::Reader), Denied, "can't issue");
    }
}

#[test]
fn one_secret_gives_one_cluster() {
    let id = |secret: &[u8]| Url::from_secret(vec![], false, secret).cluster_id();
    assert_eq!(id(b"one"), id(b"one"));
    assert_ne!(id(b"one"), id(b"two"));
}

#[test]
fn roles_cover_what_is_documented() {
    use Role::*;
    let covered =
        |role: Role| Role::ALL.into_iter().filter(|needed| role.covers(*needed)).collect::<Vec<_>>();
    assert_eq!(covered(Reader), [Reader]);
    assert_eq!(covered(Writer), [Reader, Writer]);
    assert_eq!(covered(Stager), [Reader, Stager]);
    assert_eq!(covered(Node), [Reader, Writer, Stager, Node]);
    assert_eq!(covered(Admin), Role::ALL);
}

#[test]
fn a_status_token_and_a_credential_do_not_stand_in_for_each_other() {
    let admin = admin_url();
    let (endpoint, reader) = (Endpoint::new(&admin).unwrap(), admin.issue(Role::Reader).unwrap());
    assert_eq!(endpoint.check_status_token(&reader.status_token()), Ok(reshard_base::Scope::ALL));
    assert!(reader.reveal().replace(&token(&reader), &reader.status_token()).parse::<Url>().is_err());
    for text in ["", &token(&reader), &reader.reveal()] {
        assert_fails(endpoint.check_status_token(text), Denied, "not genuine");
    }
    // A grant is public, so one holder's signature must not go with another's grant.
    let (own, other) = (reader.status_token(), admin.status_token());
    assert_fails(
        endpoint.check_status_token(&format!("{}{}", &other[..176], &own[176..])),
        Denied,
        "not genuine",
    );
    assert_fails(endpoint.check_status_token(&admin_url().status_token()), Denied, "another cluster");
    endpoint.revoke(&[reader.credential_id()].into());
    assert_fails(endpoint.check_status_token(&reader.status_token()), Denied, "revoked");
}

#[test]
fn only_an_administrator_of_the_whole_cluster_can_sign_a_revocation() {
    let key = admin_url();
    let (admin, node) = (key.issue(Role::Admin).unwrap(), key.issue(Role::Node).unwrap());
    let limited =
        key.issue_for(Role::Admin, reshard_base::Scope::of(vec!["a/*".to_owned()]).unwrap()).unwrap();
    let warrant = admin.sign_revocation(7);
    assert_eq!(node.check_revocation(7, &warrant), Ok(admin.credential_id()));
    assert_fails(node.check_revocation(8, &warrant), Denied, "no administrator");
    for signer in [&node, &limited, &admin_url()] {
        assert_fails(node.check_revocation(7, &signer.sign_revocation(7)), Denied, "no administrator");
    }
    for at in 0..warrant.len() {
        let mut changed = warrant.clone();
        changed[at] ^= 1;
        assert!(
            node.check_revocation(7, &changed).is_err() && node.check_revocation(7, &warrant[..at]).is_err()
        );
    }
}

proptest! {
    #[test]
    fn made_up_text_is_never_a_url(text in "(reshard://)?([A-Za-z0-9_-]{170,180}|.{0,40})@?.{0,20}") {
        prop_assert_eq!(text.parse::<Url>().unwrap_err().kind, InvalidArgument);
    }
}
