//! Voters that die and return.

use std::{fs, process::Command, time::Duration};

use reshard_client::{
    ConnectOptions,
    ErrorKind::{Conflict, Denied, Timeout},
    Sources, Store,
};
use reshard_net::{Address, Endpoint, Lane, Role, Url};

use crate::{
    common::{WAIT, assert_error},
    histories::first_of_era,
    rig::*,
};

/// How often the test tries to catch the leader with an entry that it can't commit.
const ATTEMPTS: u64 = 20;

#[tokio::test(flavor = "multi_thread")]
async fn the_leader_dies_between_proposing_and_acknowledging() {
    let rig = Rig::launch(&[VOTER, VOTER, VOTER, STORE, STORE], &[]).await;
    rig.configure(100, Default::default()).await;
    let mut ranks = Rank::open_two([&rig.store; 2], &weights(0)).await;
    for version in 1..=ATTEMPTS {
        let (model, leader) = (weights(version), rig.leader().await);
        let followers = || (0..3).filter(|host| *host != leader);
        let early = ranks[0].publish(&model, None).await;
        let entries = rig.counters(leader).await.log_entries;
        followers().for_each(|host| rig.pause(host));
        let late = ranks[1].publish(&model, None).await;
        // On a slow machine the leader may notice that it is alone before it proposes.
        let mut proposed = false;
        until("the leader proposes or gives up", async || {
            let counters = rig.counters(leader).await;
            proposed = counters.log_entries > entries;
            proposed || !counters.leader
        })
        .await;
        if proposed {
            rig.kill(leader);
        }
        followers().for_each(|host| rig.resume(host));
        assert_eq!((early.wait(WAIT).await, late.wait(WAIT).await), (Ok(version), Ok(version)));
        if proposed {
            assert_eq!(commit(&mut ranks, &weights(0)).await, version + 1);
            assert_eq!(rig.versions().await, Vec::from_iter(1..=version + 1));
            return rig.check(version, &model).await;
        }
    }
    panic!("the leader never proposed while it was alone");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_group_that_a_forced_majority_has_lost_never_publishes_into_a_new_one() {
    let rig = Rig::launch(&[VOTER, STORE, STORE], &[]).await;
    let (dir, behind) = (rig.data_dir(0), rig.folder().join("behind"));
    assert_eq!(rig.publish(&weights(1)).await, Ok(1));
    rig.kill(0);
    assert!(Command::new("cp").arg("-a").args([&dir, &behind]).status().unwrap().success());
    rig.start(0).unwrap();
    let mut lost = Rank::open(&rig.store, &weights(0), 0, 1).await.writer;

    rig.wipe(0).unwrap();
    fs::rename(&behind, &dir).unwrap();
    rig.format(0, reshard_kit::Source::Restored).unwrap();
    reshard_node::force_majority(&dir, &[]).unwrap();
    rig.start(0).unwrap();
    let mut ranks = [Rank::relaunch(&rig.store, &weights(0)).await];
    let stale = weights(2);
    let sources = Sources::contiguous([&stale["w"].bytes[..]]);
    let outcome = async { lost.publish(&sources, Default::default(), WAIT).await?.wait(WAIT).await };
    assert_error(outcome.await, Conflict, &["open a new writer"]);
    let number = commit(&mut ranks, &weights(3)).await;
    assert_eq!(number, first_of_era(&rig.store, 1).await);
    rig.check(1, &weights(1)).await;
    rig.check(number, &weights(3)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_reaches_nodes_that_know_one_which_a_forced_majority_has_lost() {
    let rig = Rig::launch(&[VOTER, STORE], &[]).await;
    let (dir, behind) = (rig.data_dir(0), rig.folder().join("behind"));
    let [lost, later] = [(); 2].map(|()| rig.url().unwrap().issue(Role::Reader).unwrap());
    let is_refused = async |url: &Url| {
        let store = Address::Tcp(rig.address(1).into());
        let connected = Endpoint::new(url).unwrap().connect(&store, Lane::Data, WAIT).await;
        connected.is_err_and(|error| error.kind == Denied)
    };
    rig.kill(0);
    assert!(Command::new("cp").arg("-a").args([&dir, &behind]).status().unwrap().success());
    rig.start(0).unwrap();
    rig.store.revoke(lost.credential_id(), WAIT).await.unwrap();
    until("the store hears of the first", async || is_refused(&lost).await).await;

    rig.wipe(0).unwrap();
    fs::rename(&behind, &dir).unwrap();
    rig.format(0, reshard_kit::Source::Restored).unwrap();
    reshard_node::force_majority(&dir, &[]).unwrap();
    rig.start(0).unwrap();
    rig.store.revoke(later.credential_id(), WAIT).await.unwrap();
    until("the store hears of the second", async || is_refused(&later).await).await;
    assert!(is_refused(&lost).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn another_clusters_node_at_a_former_voters_address_is_passed_over() {
    let (rig, other) = tokio::join!(Rig::launch(&[BOTH], &[]), Rig::launch(&[BOTH], &[]));
    let url = rig.url().unwrap().with_addresses(vec![other.address(0).into(), rig.address(0).into()]);
    let options = ConnectOptions { url: Some(url.reveal()), no_node: true, ..Default::default() };
    // Connecting greets both at once, and either may answer first.
    for _ in 0..20 {
        assert_eq!(Store::connect(options.clone(), WAIT).await.unwrap().models(WAIT).await, Ok(Vec::new()));
    }
    let store = Store::connect(options.clone(), WAIT).await.unwrap();
    rig.kill(0);
    assert_error(store.models(WAIT).await, Denied, &["another cluster"]);
    assert_error(Store::connect(options, WAIT).await, Denied, &["another cluster"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn two_of_three_voters_restart_together() {
    let rig = Rig::launch(&[BOTH; 3], &[]).await;
    // Both followers, then the leader and one follower, then all three.
    for (version, offsets) in (1..).zip([&[1, 2][..], &[0, 1], &[0, 1, 2]]) {
        assert_eq!(rig.publish(&weights(version)).await, Ok(version));
        let leader = rig.leader().await;
        let hosts = || offsets.iter().map(|offset| (leader + offset) % 3);
        hosts().for_each(|host| rig.kill(host));
        hosts().for_each(|host| rig.start(host).unwrap());
        assert_eq!(rig.latest().await, Some(version));
        rig.check(version, &weights(version)).await;
        rig.wait_ready(WAIT).await.unwrap();
    }
    assert_eq!(rig.publish(&weights(4)).await, Ok(4));
    assert_eq!(rig.versions().await, [1, 2, 3, 4]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_voter_is_not_ready_until_it_has_recovered() {
    let (rig, [stayed, restarted, absent]) = (Rig::launch(&[BOTH; 3], &[]).await, [0, 1, 2]);
    let is_ready = async |host| !rig.counters(host).await.unready;
    for host in [stayed, restarted, absent] {
        until("the founding voter is ready", async || is_ready(host).await).await;
    }
    rig.kill(restarted);
    assert_eq!(rig.publish(&weights(1)).await, Ok(1));

    // It must hear from both of the others to know what it has missed.
    rig.kill(absent);
    rig.start(restarted).unwrap();
    for _ in 0..10 {
        assert_eq!((is_ready(stayed).await, is_ready(restarted).await), (true, false));
        assert_error(rig.store.latest(MODEL, Duration::from_millis(200)).await, Timeout, &[]);
    }

    // Ready means that a rolling restart may take the next voter down at once.
    rig.start(absent).unwrap();
    for host in [restarted, absent] {
        until("the restarted voter is ready", async || is_ready(host).await).await;
    }
    rig.kill(stayed);
    assert_eq!(rig.publish(&weights(2)).await, Ok(2));
    rig.check(1, &weights(1)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_voter_is_restored_from_a_backup_older_than_its_wipe() {
    let (rig, host) = (Rig::launch(&[BOTH; 3], &[]).await, 0);
    let (dir, backup) = (rig.data_dir(host), rig.folder().join("backup"));
    let seated = async || {
        rig.wait_ready(WAIT).await.unwrap();
        let id = rig.counters(host).await.id;
        until("the node is the only voter and store at its address", async || {
            let status = rig.status().await;
            let votes = status.voters.iter().any(|voter| voter.voting && voter.id == id);
            votes && (status.voters.len(), status.nodes.len()) == (3, 3)
        })
        .await;
        id
    };
    let first = seated().await;
    assert_eq!(rig.publish(&weights(1)).await, Ok(1));
    rig.kill(host);
    fs::rename(&dir, &backup).unwrap();
    rig.start(host).unwrap();
    assert_ne!(seated().await, first);
    assert_eq!(rig.publish(&weights(2)).await, Ok(2));

    rig.wipe(host).unwrap();
    fs::rename(&backup, &dir).unwrap();
    rig.start(host).unwrap();
    assert_eq!(seated().await, first);
    assert!([1, 2].into_iter().all(|version| rig.is_on_two_disks(&weights(version))));

    // The catalog now needs its vote.
    rig.wait_ready(WAIT).await.unwrap();
    rig.kill(1);
    assert_eq!(rig.publish(&weights(3)).await, Ok(3));
    for version in 1..=3 {
        rig.check(version, &weights(version)).await;
    }
}
