//! Small commits, as a killed voter leaves them, and with damage.

use std::{fs, path::Path};

use tempfile::TempDir;

use super::{BLOCK_BYTES, BLOCKS, FILE};
use crate::{
    disk::{Change, Disk, Records},
    file::{DATABASE, FileDisk, Files, WATERMARK},
    origin,
};

/// What a kill would leave now.
fn copy_folder(from: &Path) -> TempDir {
    let to = TempDir::new().unwrap();
    for name in [DATABASE, WATERMARK, FILE] {
        fs::copy(from.join(name), to.path().join(name)).unwrap();
    }
    to
}

fn records(dir: &Path) -> Result<Records, String> {
    Files::open(dir).map(|(_, records)| records).map_err(|error| error.message)
}

/// A killed voter's folder, in which each of these keys had a commit. Only the first is in the database.
fn killed_after(keys: u64) -> TempDir {
    let dir = TempDir::new().unwrap();
    let mut files = Files::open(dir.path()).unwrap().0;
    (0..keys).for_each(|key| files.append(vec![Change::Put(key, vec![key as u8 + 1; 30])]).unwrap());
    copy_folder(dir.path())
}

fn edit(dir: &Path, name: &str, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(dir.join(name)).unwrap();
    change(&mut bytes);
    fs::write(dir.join(name), bytes).unwrap();
}

#[test]
fn every_commit_survives_a_kill_whatever_its_size_and_however_often_the_blocks_are_reused() {
    let (mut dir, mut expected) = (TempDir::new().unwrap(), Records::new());
    let mut files = Files::open(dir.path()).unwrap().0;
    for step in 0..4 * BLOCKS as u64 {
        // The first half has no commit that is too long for a block, and the second has some on either side of the limit.
        let len =
            if step > 2 * BLOCKS as u64 && step % 5 == 0 { BLOCK_BYTES - step as usize % 40 } else { 9 };
        let (key, value, gone) = (step * 7 % 31, vec![step as u8; len], step % 29..=step % 29 + 1);
        expected.insert(key, value.clone());
        expected.retain(|key, _| !gone.contains(key));
        files.append(vec![Change::Put(key, value), Change::Remove(gone)]).unwrap();
        if step % 41 == 0 || (BLOCKS - 1..=BLOCKS + 2).contains(&(step as usize)) {
            let killed = copy_folder(dir.path());
            assert_eq!(records(copy_folder(killed.path()).path()), Ok(expected.clone()), "step {step}");
            (files, dir) = (Files::open(killed.path()).unwrap().0, killed);
        }
    }
}

#[test]
fn a_small_commit_leaves_the_database_alone() {
    let dir = killed_after(1);
    let mut files = Files::open(dir.path()).unwrap().0;
    let before = fs::read(dir.path().join(DATABASE)).unwrap();
    (0..BLOCKS as u64).for_each(|key| files.append(vec![Change::Put(key, vec![1; 200])]).unwrap());
    assert!(fs::read(dir.path().join(DATABASE)).unwrap() == before);
}

#[test]
fn a_damaged_block_is_reported_unless_it_may_be_a_commit_that_was_never_synced() {
    let sound = killed_after(4);
    for (block, place) in (0..3).flat_map(|block| [0, 11, 30].map(|place| (block, place))) {
        // A power cut may leave the watermark behind.
        for has_watermark in [true, false] {
            let dir = copy_folder(sound.path());
            edit(dir.path(), FILE, |bytes| bytes[block * BLOCK_BYTES + place] ^= 1);
            edit(dir.path(), WATERMARK, |bytes| bytes.retain(|_| has_watermark));
            match records(dir.path()) {
                Ok(found) => assert_eq!((block, has_watermark, found.len()), (2, false, 3)),
                Err(error) => assert!(error.contains("damaged") && (block < 2 || has_watermark), "{error}"),
            }
        }
    }
}

#[test]
fn a_short_or_missing_file_is_reported_even_without_the_watermark() {
    for length in [None, Some(0), Some(BLOCK_BYTES)] {
        let dir = killed_after(4);
        fs::remove_file(dir.path().join(WATERMARK)).unwrap();
        match length {
            None => fs::remove_file(dir.path().join(FILE)).unwrap(),
            Some(length) => edit(dir.path(), FILE, |bytes| bytes.truncate(length)),
        }
        assert!(records(dir.path()).unwrap_err().contains("damaged"), "{length:?}");
    }
}

#[test]
fn a_new_log_takes_nothing_from_the_blocks_of_an_earlier_one() {
    let dir = killed_after(9);
    [DATABASE, WATERMARK].iter().for_each(|name| fs::remove_file(dir.path().join(name)).unwrap());
    let (mut files, found) = Files::open(dir.path()).unwrap();
    assert_eq!(found, Records::new());
    files.append(vec![Change::Put(100, vec![])]).unwrap();
    assert_eq!(records(copy_folder(dir.path()).path()), Ok([(100, vec![])].into()));
}

#[tokio::test]
async fn a_copy_of_a_running_voter_opens_with_its_first_commits_whichever_file_is_copied_last() {
    for (last, meanwhile) in
        [WATERMARK, FILE, DATABASE].into_iter().flat_map(|name| [(name, 3), (name, BLOCKS as u64)])
    {
        let dir = TempDir::new().unwrap();
        let mut files = Files::open(dir.path()).unwrap().0;
        origin::renew(dir.path()).unwrap();
        origin::tests::await_tick(dir.path());
        let mut commit = |key| files.append(vec![Change::Put(key, vec![1])]).unwrap();
        (0..9).for_each(&mut commit);
        let copy = copy_folder(dir.path());
        (9..9 + meanwhile).for_each(commit);
        for name in [last, origin::FILE] {
            fs::copy(dir.path().join(name), copy.path().join(name)).unwrap();
        }
        let (files, found) = Files::open(copy.path()).unwrap();
        assert!(found.keys().copied().eq(0..found.len() as u64) && !found.is_empty(), "{last} {meanwhile}");

        // What it commits from now on is all that a kill leaves.
        let (disk, (sender, synced)) = (FileDisk::start(files).unwrap(), std::sync::mpsc::channel());
        disk.write(vec![Change::Put(1000, vec![])], Box::new(move |outcome| sender.send(outcome).unwrap()));
        synced.recv().unwrap().unwrap();
        assert_eq!(records(copy_folder(copy.path()).path()).unwrap().len(), found.len() + 1);
        disk.close().await;
    }
}

#[tokio::test]
async fn a_voter_that_stops_leaves_everything_in_the_database() {
    let dir = killed_after(4);
    FileDisk::start(Files::open(dir.path()).unwrap().0).unwrap().close().await;
    fs::remove_file(dir.path().join(FILE)).unwrap();
    assert_eq!(records(dir.path()).unwrap().len(), 4);
}
