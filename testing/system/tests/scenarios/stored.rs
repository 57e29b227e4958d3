//! A whole cluster's folders, as an earlier build left them, must keep opening: see `crates/FORMATS.md`.

use std::{
    fmt::Display,
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use reshard_client::{
    ConnectOptions, Durability, ErrorKind, PublishOptions, Selector, Store, Url, VersionState,
};
use reshard_kit::Cluster;

use crate::{
    chain_files::{File, files, versions_on},
    common::{
        WAIT, assert_error, assert_mentions,
        tensors::{Model, cut, publish_ranks},
    },
    rig::*,
};

pub const HOSTS: usize = 2;
/// The format that this release writes.
const FORMAT: u32 = 2;
/// The fixture of format 2 that has files of deltas.
pub const CHAINS: &str = "2-chains";
/// The fixture whose newest deltas and bases have parity.
pub const PARITY: &str = "3-parity";

/// Its bytes don't depend on a random number generator's version.
pub fn model(version: u64) -> Model {
    let mut model = sized(0, 2048);
    let bytes = &mut model.get_mut("w").unwrap().bytes;
    (0..).zip(bytes).for_each(|(place, byte): (u64, _)| *byte = (place * version % 251) as u8);
    model
}

/// Version 3 with a few bytes changed in each rank's half.
pub fn stepped(steps: usize) -> Model {
    let mut model = model(3);
    let bytes = &mut model.get_mut("w").unwrap().bytes;
    (0..steps).flat_map(|step| [step, 1500 + step]).for_each(|place| bytes[place] ^= 1);
    model
}

fn fixture(format: impl Display) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/scenarios/format-{format}.tar.gz"))
}

fn tar(cluster: &Cluster, mode: &str, format: impl Display) {
    let mut tar = Command::new("tar");
    tar.args([mode.as_ref(), fixture(format).as_os_str()]).args(["--no-same-owner", "data"]);
    assert!(tar.current_dir(cluster.folder()).status().unwrap().success());
}

fn empty() -> Cluster {
    Cluster::new(spec(&[BOTH, STORE], &[])).unwrap()
}

pub fn unpacked(format: impl Display) -> Cluster {
    let cluster = empty();
    tar(&cluster, "-xzf", format);
    cluster
}

/// The ports are new each time.
fn start(cluster: &Cluster) {
    let url = Url::from_secret(vec![cluster.address(0).into()], false, b"only for this fixture");
    cluster.start_all(url).unwrap();
}

async fn running(cluster: Cluster) -> Rig {
    start(&cluster);
    cluster.wait_ready(WAIT).await.unwrap();
    Rig::on(cluster, HOSTS).await
}

fn extent_files(cluster: &Cluster, host: usize) -> impl Iterator<Item = PathBuf> {
    crate::common::extent_files(&cluster.data_dir(host)).map(|file| file.path())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stored_cluster_opens_and_carries_on() {
    tokio::join!(open_and_carry_on(1, None), open_and_carry_on(2, Some(7)));
}

async fn open_and_carry_on(format: u32, step: Option<i64>) {
    let rig = running(unpacked(format)).await;
    assert_eq!(rig.versions().await, [1, 3]);
    let first = rig.store.info(MODEL, Selector::Pin("first".into()), WAIT).await.unwrap().version;
    assert_eq!((first.number, first.meta.as_deref()), (1, Some("{\"step\":7}")));
    assert_eq!(first.step, step);
    rig.check(3, &model(3)).await;
    assert_eq!(rig.publish(&model(4)).await, Ok(4));
    until("version 3 goes", async || rig.versions().await == [1, 4]).await;
    rig.check(1, &model(1)).await;
}

/// `write_format_3.py` made it with release 0.4.0. Its log has a snapshot and later entries.
#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_of_format_3_opens_whole_with_its_credentials_and_takes_a_delta() {
    let cluster = unpacked(3);
    // This is how that release is told that a folder was moved, and not copied.
    fs::remove_file(cluster.data_dir(0).join("catalog/log.origin")).unwrap();
    let url = |file: &str| {
        let url = fs::read_to_string(cluster.folder().join("data").join(file)).unwrap();
        format!("{}@{}", url.split_once('@').unwrap().0, cluster.address(0)).parse::<Url>().unwrap()
    };
    let [admin, reader, revoked] = ["host0/admin.url", "reader.url", "revoked.url"].map(url);
    cluster.start_all(admin).unwrap();
    cluster.wait_ready(WAIT).await.unwrap();
    let rig = Rig::on(cluster, HOSTS).await;
    assert_eq!(rig.versions().await, [1, 2, 3, 4, 5, 6]);
    let contents = [model(1), model(2), model(1), model(3), stepped(1), stepped(2)];
    for ((version, contents), step) in (1..).zip(contents).zip([7, 8, 7, 9, 10, 11]) {
        rig.check(version, &contents).await;
        let info = rig.store.info(MODEL, Selector::Number(version), WAIT).await.unwrap().version;
        assert_eq!((info.step, info.state), (Some(step), VersionState::Saved));
        assert_eq!(
            (info.reverted_to, info.pins.len()),
            ((version == 3).then_some(1), usize::from(version == 1))
        );
    }

    let latest_for = async |url: Url| {
        let store = Store::connect(
            ConnectOptions { url: Some(url.reveal()), no_node: true, ..Default::default() },
            WAIT,
        )
        .await?;
        store.info(MODEL, Selector::Latest, WAIT).await
    };
    assert_error(latest_for(revoked).await.map(drop), ErrorKind::Denied, &["revoked"]);
    assert_eq!(rig.publish(&stepped(3)).await, Ok(7));
    (0..HOSTS).for_each(|host| rig.restart(host).unwrap());
    rig.check(7, &stepped(3)).await;
    let latest = latest_for(reader).await.unwrap();
    assert_eq!(Vec::from_iter(latest.manifest.extents.iter().map(|extent| extent.is_delta)), [true; 2]);
    until("version 2 goes", async || rig.versions().await == [1, 3, 4, 5, 6, 7]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_bases_and_chains_take_more_deltas() {
    let carry_on = async |cluster: Cluster, last: u64| {
        let rig = running(cluster).await;
        let steps = last as usize - 3;
        rig.check(last, &stepped(steps)).await;
        assert_eq!(rig.publish(&stepped(steps + 1)).await, Ok(last + 1));
        for host in 0..HOSTS {
            let deltas = files(&rig, host).into_iter().filter(|file| file.link.is_some());
            let extents = std::collections::BTreeSet::from_iter(deltas.map(|file| file.seal.id));
            assert_eq!(extents.len(), 2 * (steps + 1), "each rank's extent is a delta");
            // The files that were written again with parity are deleted in the background.
            until("each has one file", async || versions_on(&rig, host).1.len() == extents.len()).await;
            rig.restart(host).unwrap();
        }
        rig.check(last + 1, &stepped(steps + 1)).await;
    };
    tokio::join!(carry_on(unpacked(1), 3), carry_on(unpacked(CHAINS), 5), carry_on(unpacked(PARITY), 6));
}

async fn until_chains_have_parity(rig: &Rig) {
    let has_parity = |file: &File| fs::read(&file.path).is_ok_and(|bytes| bytes[15] == 2);
    // The pinned version is in no chain.
    let lacking = |host| files(rig, host).iter().filter(|file| !has_parity(file)).count();
    until("the chains have parity", async || [0, 1].map(lacking) == [2, 2]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_chains_of_an_earlier_release_get_parity() {
    let carry_on = async |cluster: Cluster, last: u64| {
        let (rig, next) = (running(cluster).await, stepped(last as usize - 2));
        assert_eq!(rig.publish(&next).await, Ok(last + 1));
        until_chains_have_parity(&rig).await;
        rig.wipe(1).unwrap();
        rig.kill(0);
        files(&rig, 0).iter().for_each(|file| file.rot(1));
        (0..HOSTS).for_each(|host| rig.start(host).unwrap());
        rig.check(last + 1, &next).await;
    };
    tokio::join!(carry_on(unpacked(1), 3), carry_on(unpacked(CHAINS), 5));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "writes the fixture of a new format"]
async fn write_fixture_of_chains() {
    assert!(!fixture(PARITY).exists(), "a format's fixture is never rewritten");
    let rig = running(unpacked(CHAINS)).await;
    rig.publish(&stepped(3)).await.unwrap();
    until_chains_have_parity(&rig).await;
    for host in 0..HOSTS {
        rig.stop(host, WAIT).await.unwrap();
    }
    tar(&rig, "-czf", PARITY);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_of_two_formats_opens_and_its_folder_has_the_newer_number() {
    let rig = running(unpacked(1)).await;
    let options = PublishOptions { step: Some(-5), ..Default::default() };
    publish_ranks(std::slice::from_ref(&rig.store), MODEL, &[cut(&model(4), &[])], options).await.unwrap();
    for host in 0..HOSTS {
        rig.stop(host, WAIT).await.unwrap();
        assert_mentions(
            &fs::read_to_string(rig.data_dir(host).join("node.json")).unwrap(),
            &["\"format\":4"],
        );
    }
    (0..HOSTS).for_each(|host| rig.start(host).unwrap());
    for (version, step) in [(1, None), (4, Some(-5))] {
        let info = rig.store.info(MODEL, Selector::Number(version), WAIT).await.unwrap();
        assert_eq!(info.version.step, step);
        rig.check(version, &model(version)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_extent_files_are_never_served_and_are_repaired() {
    let cluster = unpacked(1);
    for (place, path) in extent_files(&cluster, 1).enumerate() {
        let mut bytes = fs::read(&path).unwrap();
        match place % 3 {
            0 => bytes[HEADER_BYTES + 5] ^= 1,
            1 => bytes[20] ^= 1,
            _ => bytes.truncate(HEADER_BYTES + 100),
        }
        fs::write(path, bytes).unwrap();
    }
    let rig = running(cluster).await;
    for version in [1, 3] {
        rig.check(version, &model(version)).await;
        until("two copies are back", async || rig.is_on_two_disks(&model(version))).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_from_a_later_release_is_refused() {
    let cluster = unpacked(1);
    let path = cluster.data_dir(1).join("node.json");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("\"format\":1", "\"format\":99")).unwrap();
    let files = extent_files(&cluster, 1).count();
    start(&cluster);
    assert_mentions(&cluster.wait_ready(WAIT).await.unwrap_err().message, &["node.json", "format 99"]);
    assert_eq!(extent_files(&cluster, 1).count(), files);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "writes the fixture of a new format"]
async fn write_fixture() {
    assert!(!fixture(FORMAT).exists(), "a format's fixture is never rewritten");
    let cluster = empty();
    reshard_node::init(
        &cluster.data_dir(0),
        Url::from_secret(vec![cluster.address(0).into()], false, b"only for this fixture").cluster_id(),
    )
    .unwrap();
    let rig = running(cluster).await;
    rig.configure(1, Durability::Disk).await;
    let options = PublishOptions {
        meta: Some("{\"step\":7}".into()),
        pin: Some("first".into()),
        step: Some(7),
        ..Default::default()
    };
    let pieces = [0, 1].map(|rank| cut(&model(1), &[(rank, 2)]));
    publish_ranks(std::slice::from_ref(&rig.store), MODEL, &pieces, options).await.unwrap();
    for version in [2, 3] {
        rig.publish(&model(version)).await.unwrap();
    }
    until("version 2 is freed", async || [0, 1].map(|host| extent_files(&rig, host).count()) == [4, 4]).await;
    for host in 0..HOSTS {
        rig.stop(host, WAIT).await.unwrap();
    }
    tar(&rig, "-czf", FORMAT);
}
