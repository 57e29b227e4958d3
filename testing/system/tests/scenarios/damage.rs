//! Extent files that are damaged, on one store or on both.

use std::{
    fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use reshard_client::{ErrorKind::NotFound, Selector};

use crate::{
    common::{
        WAIT, assert_error,
        tensors::{Model, check_fetch, cut},
    },
    rig::*,
};

const STORES: [usize; 2] = [1, 2];
const CHUNK_BYTES: usize = MIB as usize;
pub const BLOCK_BYTES: usize = 4096;
/// Two chunks, of which the last is short.
const EXTENT_BYTES: usize = 2 * CHUNK_BYTES - BLOCK_BYTES;

#[derive(Clone, Copy, Debug)]
enum Harm {
    /// Flips a bit of this byte of the header.
    Header(usize),
    /// Flips a bit in this chunk, and spoils the parity that would mend it.
    Chunk(usize),
    /// Flips a bit of this byte of the extent, and spoils the parity that would mend it.
    Bit(usize),
    /// Zeroes this block of the file.
    Block(usize),
    ZeroHeader,
    /// Zeroes the copy of the header at the file's end.
    ZeroSecondHeader,
    /// Leaves this many bytes of the file.
    Truncate(usize),
    /// Makes every read fail with `EIO`.
    Unreadable,
}
use Harm::*;

const CHECKSUM: Harm = Header(3);
const MAGIC: Harm = Header(9);
const VERSION: Harm = Header(15);
const GROUP: Harm = Header(16);
const SUMS: Harm = Header(30);
const PADDING: Harm = Header(4000);

/// What happens to each of the two copies of an extent of two chunks. Every byte survives somewhere, or can be mended.
const SURVIVABLE: &[[&[Harm]; 2]] = &[
    [&[Chunk(0)], &[Chunk(1)]],
    [&[Chunk(1)], &[PADDING, Chunk(0)]],
    [&[PADDING], &[PADDING]],
    [&[CHECKSUM], &[MAGIC]],
    [&[VERSION], &[VERSION]],
    [&[GROUP], &[SUMS]],
    [&[ZeroHeader], &[ZeroHeader]],
    [&[SUMS], &[Chunk(1)]],
    [&[ZeroHeader, Chunk(0)], &[Chunk(1)]],
    [&[GROUP, Chunk(0)], &[ZeroHeader, Chunk(1)]],
    [&[Truncate(HEADER_BYTES + CHUNK_BYTES + 9)], &[Chunk(0)]],
    [&[Truncate(0)], &[SUMS]],
    [&[Unreadable], &[ZeroHeader]],
    [&[GROUP, ZeroSecondHeader], &[SUMS, ZeroSecondHeader]],
    [&[ZeroHeader, ZeroSecondHeader], &[ZeroHeader, ZeroSecondHeader]],
    [&[ZeroHeader, ZeroSecondHeader, Chunk(0)], &[Chunk(1)]],
    [&[GROUP, ZeroSecondHeader, Chunk(0)], &[ZeroHeader, ZeroSecondHeader, Chunk(1)]],
    [&[ZeroHeader, ZeroSecondHeader, Block(9), Block(25)], &[Block(50), Block(66)]],
    [&[Block(50), Block(66)], &[ZeroHeader, ZeroSecondHeader, Block(9), Block(25)]],
    [&[Block(7)], &[Block(7)]],
    [&[Block(300), ZeroHeader], &[Truncate(0)]],
    [&[Block(515)], &[Unreadable]],
    [&[Bit(1000)], &[Bit(1000 + CHUNK_BYTES / 2)]],
    [&[Bit(CHUNK_BYTES), ZeroHeader], &[Bit(CHUNK_BYTES + 100)]],
];

impl Harm {
    fn apply(self, path: &Path) {
        let mut bytes = fs::read(path).unwrap();
        match self {
            Header(at) => bytes[at] ^= 1,
            Chunk(chunk) => return Bit(chunk * CHUNK_BYTES + 1000).apply(path),
            Bit(at) => {
                bytes[HEADER_BYTES + at] ^= 1;
                spoil_parity(&mut bytes, EXTENT_BYTES);
            }
            Block(block) => bytes[block * BLOCK_BYTES..][..BLOCK_BYTES].fill(0),
            ZeroSecondHeader => bytes.iter_mut().rev().take(512).for_each(|byte| *byte = 0),
            ZeroHeader => bytes[..HEADER_BYTES].fill(0),
            Truncate(len) => bytes.truncate(len),
            Unreadable => {
                fs::remove_file(path).unwrap();
                return symlink("/proc/self/mem", path).unwrap();
            }
        }
        fs::write(path, bytes).unwrap();
    }
}

/// Zeroes all between a body of this length and the file's last block, so that the file can't mend itself.
pub fn spoil_parity(file: &mut [u8], body_len: usize) {
    let parity = HEADER_BYTES + body_len.next_multiple_of(BLOCK_BYTES)..file.len() - BLOCK_BYTES;
    file.get_mut(parity).unwrap_or_default().fill(0);
}

fn model(version: u64) -> Model {
    sized(version, EXTENT_BYTES as u64)
}

pub fn extent_files(rig: &Rig, host: usize) -> Vec<PathBuf> {
    crate::common::extent_files(&rig.data_dir(host)).map(|file| file.path()).collect()
}

/// The files on a host whose bytes are those of a whole model.
pub fn files_of(rig: &Rig, host: usize, model: &Model) -> Vec<PathBuf> {
    let has_it = |path: &PathBuf| {
        !path.is_symlink()
            && fs::read(path).is_ok_and(|bytes| {
                bytes.get(HEADER_BYTES..).is_some_and(|body| body.starts_with(&model["w"].bytes))
            })
    };
    extent_files(rig, host).into_iter().filter(has_it).collect()
}

/// A cluster with two stores and this many versions, each of one extent.
async fn with_versions(count: u64, node_args: &[&str]) -> Rig {
    let rig = Rig::launch(&[VOTER, STORE, STORE], node_args).await;
    rig.configure(count as u32, Default::default()).await;
    let mut ranks = [Rank::open(&rig.store, &model(1), 0, 1).await];
    for version in 1..=count {
        assert_eq!(commit(&mut ranks, &model(version)).await, version);
    }
    let [rank] = ranks;
    rank.writer.close(WAIT).await.unwrap();
    until_files(&rig, count).await;
    rig
}

async fn until_files(rig: &Rig, count: u64) {
    let are_left = async || STORES.map(|host| extent_files(rig, host).len() as u64) == [count; 2];
    until("each store has one file for each version", are_left).await;
}

/// Harms the two copies of a version, and gives what the files were.
///
/// It kills the stores first. They would find the first file, and have it repaired, while the last is still sound.
fn harm(rig: &Rig, version: u64, harms: [&[Harm]; 2]) -> [(PathBuf, Vec<u8>); 2] {
    STORES.into_iter().for_each(|host| rig.kill(host));
    [0, 1].map(|copy| {
        let path = files_of(rig, STORES[copy], &model(version)).remove(0);
        let before = fs::read(&path).unwrap();
        harms[copy].iter().for_each(|harm| harm.apply(&path));
        (path, before)
    })
}

fn restart_stores(rig: &Rig) {
    STORES.into_iter().for_each(|host| rig.kill(host));
    STORES.into_iter().for_each(|host| rig.start(host).unwrap());
}

/// Waits until both stores have a file with exactly these bytes, header included.
async fn until_mended(rig: &Rig, version: u64, file: &[u8]) {
    let has_it = |host| {
        files_of(rig, host, &model(version)).iter().any(|path| fs::read(path).is_ok_and(|it| it == file))
    };
    until(&format!("version {version} is mended"), async || STORES.into_iter().all(has_it)).await;
}

pub async fn damage_found(rig: &Rig, host: usize) -> u64 {
    rig.stats(host, WAIT).await.map_or(0, |stats| stats.damaged_extents)
}

#[tokio::test(flavor = "multi_thread")]
async fn two_copies_that_are_damaged_in_different_places_mend_each_other() {
    let count = SURVIVABLE.len() as u64;
    let rig = with_versions(count, &[]).await;
    let originals: Vec<_> =
        (1..).zip(SURVIVABLE).map(|(version, harms)| harm(&rig, version, *harms)).collect();
    STORES.into_iter().for_each(|host| rig.start(host).unwrap());
    // Half are read at once, and the rest are left to the scrub.
    for version in (1..=count).step_by(2) {
        rig.check(version, &model(version)).await;
    }
    for (version, [(_, original), _]) in (1..).zip(&originals) {
        until_mended(&rig, version, original).await;
        rig.check(version, &model(version)).await;
    }
    until_files(&rig, count).await;
    for host in STORES {
        assert_eq!(damage_found(&rig, host).await, count);
        let log = fs::read_to_string(rig.log(&format!("host{host}"))).unwrap();
        assert_eq!(log.matches("is in quarantine").count() as u64, count, "{log}");
    }
    until("the cluster is healthy", async || rig.status().await.problems().is_empty()).await;
}

/// Nothing tells these files apart: they have no header and no right chunk, and one length, or else a wrong one.
#[tokio::test(flavor = "multi_thread")]
async fn the_right_one_is_found_among_nameless_files_that_look_alike() {
    const NAMED: &[Harm] = &[Bit(5000), Bit(CHUNK_BYTES + 5000)];
    const NAMELESS: &[Harm] = &[Chunk(0), Chunk(1), ZeroHeader, ZeroSecondHeader];
    const SHORT: &[Harm] = &[Chunk(0), Chunk(1), ZeroHeader, Truncate(HEADER_BYTES + EXTENT_BYTES - 9)];
    let rig = with_versions(4, &[]).await;
    let harms = [[NAMELESS, NAMED], [NAMELESS, NAMED], [NAMELESS, NAMED], [SHORT, NAMED]];
    let originals = Vec::from_iter((1..).zip(harms).map(|(version, harms)| harm(&rig, version, harms)));
    restart_stores(&rig);
    for (version, [(_, original), _]) in (1..).zip(&originals) {
        until_mended(&rig, version, original).await;
        rig.check(version, &model(version)).await;
    }
    until_files(&rig, 4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn quarantine_outlasts_crashes_while_the_other_copy_is_away() {
    let rig = with_versions(2, &[]).await;
    let [(_, first), _] = harm(&rig, 1, [&[Chunk(1)], &[Chunk(0)]]);
    let [(_, second), _] = harm(&rig, 2, [&[ZeroHeader, Chunk(0)], &[Chunk(1)]]);
    for _ in 0..2 {
        rig.restart(1).unwrap();
        until("the damage is found", async || damage_found(&rig, 1).await == 2).await;
        check_fetch(&rig.store, MODEL, Selector::Number(1), &cut(&model(1), &[(0, 4)])).await;
    }
    let log = rig.log("host1");
    until("repair has failed", async || fs::read_to_string(&log).unwrap().contains("can't be repaired"))
        .await;

    // Both stores crash again with one copy rebuilt and the others not.
    rig.start(2).unwrap();
    let is_rebuilt =
        |host| [1, 2].into_iter().any(|version| !files_of(&rig, host, &model(version)).is_empty());
    until("repair has begun", async || STORES.into_iter().any(is_rebuilt)).await;
    restart_stores(&rig);
    until_mended(&rig, 1, &first).await;
    until_mended(&rig, 2, &second).await;
    until_files(&rig, 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chunk_that_is_lost_twice_is_reported_and_its_files_stay_until_the_version_goes() {
    let rig = with_versions(2, &[]).await;
    let [(first, _), (second, _)] = harm(&rig, 1, [&[Chunk(1)], &[SUMS, Chunk(1)]]);
    restart_stores(&rig);
    let read = rig.store.get(MODEL, "w", Selector::Number(1), None, WAIT).await;
    assert_error(read, NotFound, &["version 1", "lost"]);
    assert_eq!(rig.status().await.unreadable, [(MODEL.into(), 1)]);
    check_fetch(&rig.store, MODEL, Selector::Number(1), &cut(&model(1), &[(0, 4)])).await;
    assert!(first.exists() && second.exists());

    rig.store.remove(MODEL, Some(1), WAIT).await.unwrap();
    until_files(&rig, 1).await;
    rig.check(2, &model(2)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stores_whose_budgets_are_full_still_mend_each_other() {
    let rig = with_versions(1, &["--disk", "3MiB", "--store-memory", "3MiB"]).await;
    let [(_, original), _] = harm(&rig, 1, [&[Chunk(0)], &[PADDING, Chunk(1)]]);
    restart_stores(&rig);
    until_mended(&rig, 1, &original).await;
    until_files(&rig, 1).await;
    rig.check(1, &model(1)).await;
}
