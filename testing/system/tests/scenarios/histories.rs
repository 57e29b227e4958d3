//! Old disks, forced majorities and voters that change: no catalog but the newest is ever believed.

use std::{fs, path::PathBuf, process::Command, time::Duration};

use reshard_client::{
    ConnectOptions,
    ErrorKind::{Conflict, NotFound, Timeout},
    Selector, Store,
};
use reshard_kit::{Process, Source};
use reshard_net::{Address, Endpoint, Role};
use reshard_wire::{
    limits::BAND,
    message::{PeerRequest, PeerResponse},
};

use crate::{
    common::{
        WAIT, assert_error,
        tensors::{check_fetch, cut, publish},
    },
    rig::*,
};

/// How long a catalog that must not answer is given to do so.
const REFUSAL_TIME: Duration = Duration::from_secs(2);

/// Stops a node cleanly, and copies its folder.
pub async fn back_up(rig: &Rig, host: usize) -> PathBuf {
    let backup = rig.folder().join(format!("backup-{host}"));
    rig.stop(host, WAIT).await.unwrap();
    assert!(Command::new("cp").arg("-a").args([&rig.data_dir(host), &backup]).status().unwrap().success());
    backup
}

pub fn restore(rig: &Rig, host: usize, backup: &PathBuf) {
    copy_back(rig, host, backup);
    rig.format(host, Source::Restored).unwrap();
}

fn copy_back(rig: &Rig, host: usize, backup: &PathBuf) {
    rig.wipe(host).unwrap();
    assert!(Command::new("cp").arg("-a").args([backup, &rig.data_dir(host)]).status().unwrap().success());
}

/// Leaves no sign that the folder is a copy, as a snapshot of a whole disk does.
pub fn restore_unseen(rig: &Rig, host: usize, backup: &PathBuf) {
    copy_back(rig, host, backup);
    rig.pass_for_snapshot(host).unwrap();
}

pub fn force(rig: &Rig, host: usize) {
    let log = reshard_node::survey(&rig.data_dir(host)).unwrap().log.unwrap();
    let lost = Vec::from_iter(log.seats.into_keys().filter(|seat| seat != rig.address(host)));
    reshard_node::force_majority(&rig.data_dir(host), &lost).unwrap();
    rig.start(host).unwrap();
}

/// The first number of a catalog that has been forced, which must be in this era's band.
pub async fn first_of_era(store: &Store, era: u64) -> u64 {
    let floor = store.status(WAIT).await.unwrap().numbers_above;
    assert_eq!(floor / BAND, era, "{floor}");
    floor + 1
}

/// Runs a host's node as a voter and a store, with the URL that the cluster was founded with.
fn start_voting(rig: &Rig, host: usize) -> Process {
    let mut command =
        rig.command_on(host, &[env!("CARGO_BIN_EXE_reshard-tested").into()], Role::Node).unwrap();
    let name = format!("host{host}");
    command.args([
        "node",
        "--voter",
        "--store",
        "--threads",
        "2",
        "--host-id",
        &name,
        "--listen",
        rig.address(host),
    ]);
    command.arg("--dir").arg(rig.data_dir(host)).arg("--socket").arg(rig.socket(host));
    Process::spawn(name.clone(), command, &rig.log(&name)).unwrap()
}

/// Makes stores vote, and returns their processes.
async fn promote(rig: &Rig, hosts: &[usize], total: usize) -> Vec<Process> {
    let mut processes = Vec::new();
    for &host in hosts {
        rig.stop(host, WAIT).await.unwrap();
        processes.push(start_voting(rig, host));
    }
    until_voting(rig, total).await;
    processes
}

async fn until_voting(rig: &Rig, count: usize) {
    until("the voters have all caught up", async || {
        let status = rig.status().await;
        let is_ready = |id| status.nodes.iter().any(|node| node.id == id && node.alive && node.ready);
        status.voters.iter().filter(|voter| voter.voting && is_ready(voter.id)).count() == count
    })
    .await;
}

/// Waits until a node has heard that the group has this many voters.
async fn until_known(rig: &Rig, host: usize, voters: usize) {
    let session = reshard_session::Session::new(Endpoint::new(rig.url().unwrap()).unwrap(), true, None);
    until("the node has heard of the voters", async || {
        let answer = session.ask(&Address::Unix(rig.socket(host)), &PeerRequest::Voters, WAIT).await;
        matches!(answer, Ok(PeerResponse::Voters(known, _)) if known.len() == voters)
    })
    .await;
}

/// Waits until a store has been answered by the catalog as it is now, and stops it cleanly.
async fn stop_as_witness(rig: &Rig, host: usize) {
    // Its goodbye is a heartbeat, which a busy machine may not finish. The first of a new process always does.
    rig.stop(host, WAIT).await.unwrap();
    let seen = || fs::read(rig.data_dir(host).join("seen")).ok();
    fs::remove_file(rig.data_dir(host).join("seen")).unwrap();
    rig.start(host).unwrap();
    until("the store has saved what it has seen", async || seen().is_some()).await;
    rig.kill(host);
}

/// Waits until a voter has said that a store's word stops it.
async fn until_barred(rig: &Rig, host: usize) {
    let log = rig.log(&format!("host{host}"));
    let has_said = async || fs::read_to_string(&log).unwrap().contains("its log is older than a catalog");
    until("the voter has been told that its log is old", has_said).await;
}

/// A client that has seen nothing.
pub async fn newcomer(rig: &Rig, host: usize) -> Store {
    rig.counters(host).await;
    let url = rig.url().unwrap().with_addresses(vec![rig.address(host).into()]);
    let options = ConnectOptions { url: Some(url.reveal()), no_node: true, ..Default::default() };
    Store::connect(options, WAIT).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_from_when_a_voter_was_alone_does_not_lead_and_then_catches_up() {
    let (rig, [old, witness]) = (Rig::launch(&[BOTH, STORE, STORE, STORE], &[]).await, [0, 3]);
    assert_eq!(rig.publish(&weights(1)).await, Ok(1));
    let backup = back_up(&rig, old).await;
    rig.start(old).unwrap();
    let others = promote(&rig, &[1, 2], 3).await;
    assert_eq!(rig.publish(&weights(2)).await, Ok(2));
    stop_as_witness(&rig, witness).await;
    drop(others);

    // First with nobody to ask, and then with one store that knows better from its disk.
    restore_unseen(&rig, old, &backup);
    rig.start(old).unwrap();
    let client = newcomer(&rig, old).await;
    assert_error(client.latest(MODEL, REFUSAL_TIME).await, Timeout, &[]);
    rig.start(witness).unwrap();
    rig.counters(witness).await;
    assert_error(client.latest(MODEL, REFUSAL_TIME).await, Timeout, &[]);

    let _others = [1, 2].map(|host| start_voting(&rig, host));
    assert_eq!(client.latest(MODEL, WAIT).await, Ok(Some(2)));
    until_voting(&rig, 3).await;
    assert_eq!(rig.publish(&weights(3)).await, Ok(3));
    for version in 1..=3 {
        rig.check(version, &weights(version)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_only_voter_restarts_by_itself_with_a_store_gone_for_good() {
    for roles in [&[BOTH, STORE, STORE][..], &[VOTER, STORE, STORE]] {
        let rig = Rig::launch(roles, &[]).await;
        assert_eq!(rig.publish(&weights(1)).await, Ok(1));
        rig.kill(1);
        rig.restart(0).unwrap();
        assert_eq!(rig.latest().await, Some(1));
        rig.check(1, &weights(1)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_only_voters_backup_is_refused_and_frees_nothing_until_it_is_forced() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    let mut ranks = Rank::open_two([&rig.store; 2], &weights(0)).await;
    assert_eq!(commit(&mut ranks, &weights(1)).await, 1);
    let backup = back_up(&rig, 0).await;
    rig.start(0).unwrap();
    assert_eq!(rig.publish(&weights(2)).await, Ok(2));
    stop_as_witness(&rig, 1).await;

    // With its one store down it can't tell, and so it waits.
    restore_unseen(&rig, 0, &backup);
    rig.start(0).unwrap();
    assert_error(newcomer(&rig, 0).await.latest(MODEL, REFUSAL_TIME).await, Timeout, &[]);

    rig.start(1).unwrap();
    until_barred(&rig, 0).await;
    assert_error(newcomer(&rig, 0).await.latest(MODEL, REFUSAL_TIME).await, Timeout, &[]);
    assert_eq!(rig.disks_with(&weights(2), 0), [1]);

    rig.kill(0);
    force(&rig, 0);
    assert_eq!(rig.publish(&weights(3)).await, Ok(first_of_era(&rig.store, 1).await));
    rig.check(1, &weights(1)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_has_seen_each_commit_that_the_only_voter_acknowledges() {
    let rig = Rig::launch(&[VOTER, STORE, STORE], &[]).await;
    let mut ranks = [Rank::open(&rig.store, &weights(0), 0, 1).await];
    assert_eq!(commit(&mut ranks, &weights(1)).await, 1);
    let backup = rig.folder().join("backup");
    rig.pause(0);
    assert!(Command::new("cp").arg("-a").args([&rig.data_dir(0), &backup]).status().unwrap().success());
    rig.resume(0);
    assert_eq!(commit(&mut ranks, &weights(2)).await, 2);
    restore(&rig, 0, &backup);
    rig.start(0).unwrap();
    until_barred(&rig, 0).await;
    assert_error(newcomer(&rig, 0).await.latest(MODEL, REFUSAL_TIME).await, Timeout, &[]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_refuses_an_older_catalog_however_long_that_grows() {
    for roles in [&[BOTH, STORE][..], &[BOTH; 3]] {
        let rig = Rig::launch(roles, &[]).await;
        assert_eq!(rig.publish(&weights(1)).await, Ok(1));
        let mut backups = Vec::new();
        for host in 0..roles.len() {
            backups.push(back_up(&rig, host).await);
        }
        (0..roles.len()).for_each(|host| rig.start(host).unwrap());
        assert_eq!(rig.publish(&weights(2)).await, Ok(2));

        // No node is left that has seen version 2.
        backups.iter().enumerate().for_each(|(host, backup)| restore_unseen(&rig, host, backup));
        (0..roles.len()).for_each(|host| rig.start(host).unwrap());
        let client = newcomer(&rig, 0).await;
        for retain in 1..50 {
            client.configure("other", Some(retain), None, None, WAIT).await.unwrap();
        }
        until("the client says why it refuses the catalog", async || {
            let error = rig.store.latest(MODEL, REFUSAL_TIME).await.expect_err("the old catalog is refused");
            assert_eq!(error.kind, Timeout, "{error}");
            error.message.contains("older than one that this process has seen")
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forced_majority_gives_no_number_twice_and_no_lower_latest() {
    let (rig, survivor) = (Rig::launch(&[VOTER, VOTER, VOTER, STORE, STORE, STAGER], &[]).await, 0);
    assert_eq!(rig.publish(&weights(1)).await, Ok(1));
    until("the survivor has the commit", async || {
        rig.status().await.voters.iter().all(|voter| voter.behind == Some(0))
    })
    .await;
    until_voting(&rig, 3).await;
    rig.stop(survivor, WAIT).await.unwrap();
    assert_eq!(rig.publish(&weights(2)).await, Ok(2));
    assert_eq!(publish(&rig.store, "unheard", &weights(2)).await, Ok(1));
    let (poller, worker) = (newcomer(&rig, 1).await, rig.client_on(5).await);
    assert_eq!(poller.latest(MODEL, WAIT).await, Ok(Some(2)));
    assert_eq!(poller.latest("unheard", WAIT).await, Ok(Some(1)));
    let held = worker.hold(MODEL, Selector::Latest, WAIT).await.unwrap();

    [1, 2].into_iter().for_each(|host| rig.kill(host));
    force(&rig, survivor);
    assert_eq!(newcomer(&rig, survivor).await.latest(MODEL, WAIT).await, Ok(Some(1)));
    assert_eq!(rig.latest().await, Some(2), "it has committed that number itself");
    for model in [MODEL, "unheard"] {
        assert_error(poller.latest(model, WAIT).await, Conflict, &["forced majority"]);
    }
    assert_error(worker.hold(MODEL, Selector::Latest, WAIT).await.map(drop), Conflict, &["version 2"]);
    check_fetch(&rig.client_on(5).await, MODEL, Selector::Latest, &cut(&weights(1), &[])).await;

    let first = first_of_era(&rig.store, 1).await;
    assert_eq!(rig.store.next_number("unheard", WAIT).await, Ok(first));
    let mut rank = Rank::relaunch(&rig.store, &weights(0)).await;
    assert_error(
        rank.publish(&weights(3), Some(2)).await.wait(WAIT).await,
        Conflict,
        &[&format!("above {}", first - 1)],
    );
    assert_eq!(rig.publish(&weights(3)).await, Ok(first));
    assert_eq!(publish(&rig.store, "unheard", &weights(3)).await, Ok(first));
    assert_eq!(poller.latest(MODEL, WAIT).await, Ok(Some(first)));
    check_fetch(&worker, MODEL, Selector::After(held.version().number), &cut(&weights(3), &[])).await;
    assert_error(rig.store.info(MODEL, Selector::Number(2), WAIT).await, NotFound, &[]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_model_leaps_whether_or_not_anything_shows_that_the_force_lost_it() {
    for is_lost in [false, true] {
        let rig = Rig::launch(&[VOTER, STORE, STORE], &[]).await;
        assert_eq!(rig.publish(&weights(1)).await, Ok(1));
        rig.store.close(WAIT).await;
        let backup = back_up(&rig, 0).await;
        if is_lost {
            rig.start(0).unwrap();
            let client = newcomer(&rig, 0).await;
            assert_eq!(publish(&client, "unheard", &weights(2)).await, Ok(1));
        }
        restore(&rig, 0, &backup);
        force(&rig, 0);
        let client = newcomer(&rig, 0).await;
        let first = first_of_era(&client, 1).await;
        assert_eq!(client.next_number("unheard", WAIT).await, Ok(first));
        assert_eq!(publish(&client, "unheard", &weights(3)).await, Ok(first));
        assert_eq!(publish(&client, MODEL, &weights(3)).await, Ok(first));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_trainer_whose_last_commit_was_lost_is_told_to_open_again() {
    let rig = Rig::launch(&[VOTER, STORE, STORE], &[]).await;
    let mut ranks = [Rank::open(&rig.store, &weights(0), 0, 1).await];
    assert_eq!(commit(&mut ranks, &weights(1)).await, 1);
    let backup = back_up(&rig, 0).await;
    rig.start(0).unwrap();
    assert_eq!(commit(&mut ranks, &weights(2)).await, 2);
    restore(&rig, 0, &backup);
    force(&rig, 0);
    let outcome = ranks[0].publish(&weights(3), None).await.wait(WAIT).await;
    assert_error(outcome, Conflict, &["forced majority", "open a new writer"]);
    let mut ranks = [Rank::relaunch(&rig.store, &weights(0)).await];
    assert_eq!(commit(&mut ranks, &weights(3)).await, first_of_era(&rig.store, 1).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_force_passes_the_numbers_of_one_that_it_never_heard_of() {
    let rig = Rig::launch(&[VOTER, VOTER, VOTER, STORE, STORE], &[]).await;
    assert_eq!(rig.publish(&weights(1)).await, Ok(1));
    (0..3).for_each(|host| rig.kill(host));
    force(&rig, 0);
    let mut rank = Rank::relaunch(&rig.store, &weights(0)).await;
    assert_eq!(rank.publish(&weights(2), Some(5 * BAND + 1)).await.wait(WAIT).await, Ok(5 * BAND + 1));
    for host in [3, 4] {
        stop_as_witness(&rig, host).await;
    }

    rig.kill(0);
    [3, 4].into_iter().for_each(|host| rig.start(host).unwrap());
    force(&rig, 1);
    let number = rig.publish(&weights(3)).await.unwrap();
    assert_eq!(number, first_of_era(&rig.store, 6).await);

    // The first survivor turns up again, and stays out.
    rig.start(0).unwrap();
    assert_eq!(newcomer(&rig, 0).await.latest(MODEL, WAIT).await, Ok(Some(number)));
    assert!(!rig.counters(0).await.leader);

    // Without its log it votes again.
    rig.kill(0);
    fs::remove_dir_all(rig.data_dir(0).join("catalog")).unwrap();
    rig.format(0, Source::New).unwrap();
    rig.start(0).unwrap();
    until_voting(&rig, 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_and_idle_clients_outlive_every_voter_in_their_url() {
    let (rig, [founder, stager]) = (Rig::launch(&[VOTER, STORE, STORE, STORE, STAGER], &[]).await, [0, 4]);
    let (idle, idle_by_node) = (newcomer(&rig, founder).await, rig.client_on(stager).await);
    assert_eq!(rig.publish(&weights(1)).await, Ok(1));
    let _voters = promote(&rig, &[1, 2, 3], 4).await;
    until_known(&rig, stager, 4).await;
    // An idle client's only traffic is its question about the voters. The second from now began after the change.
    for _ in 0..2 {
        let before = idle.traffic().received;
        until("the idle client has asked", async || idle.traffic().received > before).await;
    }
    rig.stop(stager, WAIT).await.unwrap();

    rig.kill(founder);
    rig.start(stager).unwrap();
    assert_eq!(rig.publish(&weights(2)).await, Ok(2));
    assert_eq!(idle.latest(MODEL, WAIT).await, Ok(Some(2)));
    assert_eq!(idle_by_node.latest(MODEL, WAIT).await, Ok(Some(2)));
    let before = rig.counters(stager).await.staged_bytes;
    check_fetch(&idle_by_node, MODEL, Selector::Latest, &cut(&weights(2), &[])).await;
    assert!(rig.counters(stager).await.staged_bytes > before);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revert_to_before_a_force_leaves_the_versions_since_then_readable() {
    let rig = Rig::launch(&[VOTER, STORE, STORE], &[]).await;
    assert_eq!(rig.publish(&weights(1)).await, Ok(1));
    rig.stop(0, WAIT).await.unwrap();
    force(&rig, 0);
    let first = first_of_era(&rig.store, 1).await;
    assert_eq!(rig.publish(&weights(2)).await, Ok(first));
    assert_eq!(rig.store.revert(MODEL, Selector::Number(1), WAIT).await, Ok(first + 1));
    for client in [rig.store.clone(), newcomer(&rig, 0).await, rig.client_on(1).await] {
        check_fetch(&client, MODEL, Selector::Latest, &cut(&weights(1), &[])).await;
        check_fetch(&client, MODEL, Selector::Number(first), &cut(&weights(2), &[])).await;
    }
}
