//! The clusters of all earlier releases come up at this release's feature level: opened, forced or restored.

use std::fs;

use reshard_base::FeatureLevels;
use reshard_client::{
    ArchiveOptions,
    ErrorKind::{Conflict, Denied, InvalidArgument},
    Selector, Url,
};
use reshard_kit::{Cluster, Fault, Request, S3Server};

use crate::{
    archives::{URL, put_fixture, run},
    common::{Home, WAIT, tensors::Model},
    rig::*,
    stored::{CHAINS, HOSTS, PARITY, model, stepped, unpacked},
};

/// `write_format_4.py` made it with release 0.6.0, together with the archive.
const RELEASE_0_6: &str = "4";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    Opened,
    Forced,
    Restored,
}

const WAYS: [Way; 3] = [Way::Opened, Way::Forced, Way::Restored];

/// The ports are new each time.
fn url_of(cluster: &Cluster) -> Url {
    match fs::read_to_string(cluster.data_dir(0).join("admin.url")) {
        Ok(url) => format!("{}@{}", url.split_once('@').unwrap().0, cluster.address(0)).parse().unwrap(),
        Err(_) => Url::from_secret(vec![cluster.address(0).into()], false, b"only for this fixture"),
    }
}

async fn started(fixture: &str, way: Way) -> Rig {
    let (cluster, home) = (unpacked(fixture), Home::new());
    let [voter, store] = [0, 1].map(|host| cluster.data_dir(host).display().to_string());
    let mut url = url_of(&cluster);
    if way == Way::Restored {
        let found = ["restore", "--dir", &voter, "--urls", "new", "--voters", cluster.address(0), "--json"];
        let id = home.run(&found).json()["join"].as_str().unwrap().to_owned();
        home.run(&["restore", "--dir", &store, "--join", &id]).ok();
        url = fs::read_to_string(home.path("new/admin.url")).unwrap().trim().parse().unwrap();
    } else if fixture == RELEASE_0_6 {
        (0..HOSTS).for_each(|host| cluster.forge_an_original(host).unwrap());
    } else {
        // This is how release 0.4 is told that a folder was moved, and not copied.
        _ = fs::remove_file(cluster.data_dir(0).join("catalog/log.origin"));
    }
    if way == Way::Forced {
        home.run(&["force-majority", "--dir", &voter, "--lost", "127.0.0.1:1"]).ok();
    }
    cluster.start_all(url).unwrap();
    cluster.wait_ready(WAIT).await.unwrap();
    let rig = Rig::on(cluster, HOSTS).await;
    assert_eq!(rig.store.status(WAIT).await.unwrap().feature_level, FeatureLevels::own().highest);
    rig
}

/// Sets a pin, ends as a job does, and checks what the next job gets.
async fn hand_on(rig: &Rig, url: &str, (last, contents): (u64, &Model), pins: &[(&str, u64)]) {
    rig.store.pin(MODEL, last, "new", WAIT).await.unwrap();
    run(rig, &["configure", MODEL, "--archive", url]).ok();
    run(rig, &["job", "finish"]).ok();
    let newest = rig.store.latest(MODEL, WAIT).await.unwrap().unwrap();
    let job = Rig::launch(&[BOTH, STORE], &[]).await;
    run(&job, &["job", "resume", "--archive", url, "--models", MODEL]).ok();
    job.check(newest, contents).await;
    job.check(1, &model(1)).await;
    for (pin, number) in [("first", 1), ("new", last)].iter().chain(pins) {
        let pinned = job.store.info(MODEL, Selector::Pin(pin.to_string()), WAIT).await.unwrap();
        assert_eq!(pinned.version.number, *number);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_clusters_before_release_0_6_take_a_pin_and_hand_it_on() {
    let Some(_s3) = S3Server::for_this_test() else { return };
    for (fixture, last, steps) in [("1", 3, 0), ("2", 3, 0), (CHAINS, 5, 2), (PARITY, 6, 3), ("3", 6, 2)] {
        let go_on = async |way| {
            let url = format!("s3://test/{fixture}-{way:?}");
            hand_on(&started(fixture, way).await, &url, (last, &stepped(steps)), &[]).await
        };
        futures::future::join_all(WAYS.map(go_on)).await;
    }
}

async fn release_0_6_goes_on(way: Way) {
    let Some(_s3) = S3Server::for_this_test() else { return };
    put_fixture("archive-of-0.6").await;
    let rig = started(RELEASE_0_6, way).await;
    // Only a hold keeps version 2, and a restore drops the old cluster's holds.
    let versions = [(1, model(1)), (2, model(2)), (4, stepped(1)), (5, stepped(2))];
    let versions = Vec::from_iter(versions.into_iter().filter(|it| it.0 != 2 || way != Way::Restored));
    assert_eq!(rig.versions().await, Vec::from_iter(versions.iter().map(|it| it.0)));
    for (number, contents) in &versions {
        rig.check(*number, contents).await;
    }
    match way {
        Way::Opened => _ = run(&rig, &["archive", "wait", MODEL]).ok(),
        _ => _ = run(&rig, &["archive", "wait", MODEL]).fails(Conflict, &["stopped", "--archive"]),
    }
    let last = rig.publish(&stepped(3)).await.unwrap();
    let newest = rig.store.info(MODEL, Selector::Latest, WAIT).await.unwrap();
    assert!(newest.manifest.extents.iter().all(|extent| extent.is_delta));
    hand_on(&rig, URL, (last, &stepped(3)), &[("best", 4)]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_of_release_0_6_opens_whole() {
    release_0_6_goes_on(Way::Opened).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_of_release_0_6_is_forced() {
    release_0_6_goes_on(Way::Forced).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_of_release_0_6_is_restored() {
    release_0_6_goes_on(Way::Restored).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_survivor_that_lags_its_bucket_is_refused_until_it_overrules_that() {
    let Some(s3) = S3Server::for_this_test() else { return };
    put_fixture("archive-of-0.6").await;
    let lost = started(RELEASE_0_6, Way::Opened).await;
    lost.publish(&model(7)).await.unwrap();
    lost.store.move_pin(MODEL, 6, "best", WAIT).await.unwrap();
    run(&lost, &["archive", "wait", MODEL]).ok();
    drop(lost);

    let rig = started(RELEASE_0_6, Way::Forced).await;
    let configure = ["configure", MODEL, "--archive", URL, "--overrule-lost"];
    run(&rig, &configure[..4]).fails(Conflict, &["version 6", "archive restore", "--overrule-lost"]);
    run(&rig, &["job", "finish", "--keep-open"]).fails(Conflict, &["stopped"]);
    let options = ArchiveOptions { url: Some(URL.into()), ..Default::default() };
    let by_a_program = rig.store.configure_with_archive(MODEL, (None, None, None), options, WAIT).await;
    assert!(by_a_program.is_err_and(|it| it.kind == Conflict && it.message.contains("version 6")));

    // A refusal marks nothing, and marks that have failed can be repeated.
    let is_mark = |it: &Request| it.method == "PUT" && it.target.ends_with(".removed");
    run(&rig, &[&configure[..], &["--retain", "0"]].concat()).fails(InvalidArgument, &["retain"]);
    assert!(!s3.requests().iter().any(is_mark));
    s3.set_faults(move |it| if is_mark(it) { Fault::Status(403) } else { Fault::None });
    run(&rig, &configure).fails(Denied, &["the archive is set", "repeat"]);
    s3.set_faults(|_| Fault::None);
    run(&rig, &configure).ok();
    hand_on(&rig, URL, (4, &stepped(2)), &[("best", 4)]).await;
}
