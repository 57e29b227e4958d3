//! The storage on real files: openraft's suite, the stored format, and damage.

use std::{fs, path::Path, sync::Arc};

use openraft::{
    EntryPayload, RaftLogReader, RaftSnapshotBuilder, StorageError,
    storage::{RaftLogStorage, RaftLogStorageExt, RaftStateMachine},
    testing::log::{StoreBuilder, Suite},
};
use parking_lot::RwLock;
use reshard_base::{Result, encode};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use crate::{
    Machine,
    disk::{Change, Records},
    file::{DATABASE, Failure, FileDisk, Files, HEADER, WATERMARK, has_every_commit},
    machine::Applier,
    origin::Count,
    storage::Storage,
    types::{Batch, Entry, Id, LeaderId, LogId, Membership, Types, Vote},
};

const OWNER: Id = 7;

#[derive(Default, Serialize, Deserialize)]
struct Text(String);

impl Machine for Text {
    type Command = String;
    type Outcome = ();

    fn apply(&mut self, more: String) {
        self.0 += &more;
    }
}

fn open(dir: &Path) -> Result<(Storage, Applier, Arc<RwLock<Text>>)> {
    let (files, records) = Files::open(dir)?;
    let storage = Storage::new(Arc::new(FileDisk::start(files)?), records, OWNER)?;
    let state = Arc::new(RwLock::new(Text::default()));
    Ok((storage.clone(), Applier::new(state.clone(), storage)?, state))
}

fn records(dir: &Path) -> Result<Records> {
    Ok(Files::open(dir)?.1)
}

fn copy_folder(from: &Path) -> TempDir {
    let to = TempDir::new().unwrap();
    for name in [DATABASE, WATERMARK] {
        fs::copy(from.join(name), to.path().join(name)).unwrap();
    }
    to
}

struct OnFiles;

impl StoreBuilder<Types, Storage, Applier, TempDir> for OnFiles {
    async fn build(&self) -> Result<(TempDir, Storage, Applier), StorageError<Types>> {
        let dir = TempDir::new().unwrap();
        let (storage, applier, _) = open(dir.path()).unwrap();
        Ok((dir, storage, applier))
    }
}

#[tokio::test]
async fn openrafts_suite_passes() {
    Suite::test_all(OnFiles).await.unwrap();
}

/// Writes a record of every kind, and an entry of every kind.
async fn write_sample(dir: &Path) {
    crate::found(dir).unwrap();
    let (mut storage, mut applier, _) = open(dir).unwrap();
    let members = |ids: &[Id]| {
        let nodes = ids.iter().map(|&id| (id, format!("host{id}:7400")));
        EntryPayload::Membership(Membership::from(std::collections::BTreeMap::from_iter(nodes)))
    };
    let say = |text: &str| EntryPayload::Normal(Batch(vec![encode(text).into()]));
    let payloads =
        [members(&[7, 8]), members(&[7]), say("snap"), say("log"), EntryPayload::Blank, members(&[7, 9])];
    let entry =
        |(index, payload)| Entry { log_id: LogId::new(LeaderId { term: 3, node_id: OWNER }, index), payload };
    let entries: Vec<_> = (0..).zip(payloads).map(entry).collect();
    storage.save_vote(&Vote::new_committed(3, OWNER)).await.unwrap();
    storage.blocking_append(entries.clone()).await.unwrap();
    applier
        .apply(futures::stream::iter(entries[..3].iter().map(|entry| Ok((entry.clone(), None)))))
        .await
        .unwrap();
    applier.get_snapshot_builder().await.build_snapshot().await.unwrap();
    storage.purge(entries[1].log_id).await.unwrap();
    storage.close().await;
}

/// A change of format needs a new number and a new fixture, which this test writes if there is none.
#[tokio::test]
async fn format_1_is_still_read_and_written() {
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/format-1");
    if !fixture.exists() {
        write_sample(&fixture).await;
        redb::Database::open(fixture.join(DATABASE))
            .unwrap()
            .compact(redb::CompactionMode::Balanced)
            .unwrap();
        panic!("wrote {fixture:?}; commit it");
    }
    let (old, new) = (copy_folder(&fixture), TempDir::new().unwrap());
    write_sample(new.path()).await;
    assert_eq!(records(old.path()).unwrap(), records(new.path()).unwrap());

    let (mut storage, applier, state) = open(old.path()).unwrap();
    assert_eq!(state.read().0, "snap");
    assert_eq!(applier.applied.lock().retired, [8]);
    assert_eq!(storage.read_vote().await.unwrap(), Some(Vote::new_committed(3, OWNER)));
    let contents = storage.contents();
    assert!(contents.founder);
    assert_eq!(contents.measure(..).0, 4);
    assert_eq!(Vec::from_iter(contents.membership().voter_ids()), [7, 9]);
}

#[tokio::test]
async fn another_format_is_refused() {
    let dir = TempDir::new().unwrap();
    write_sample(dir.path()).await;
    {
        let database = redb::Database::open(dir.path().join(DATABASE)).unwrap();
        let transaction = database.begin_write().unwrap();
        transaction.open_table(HEADER).unwrap().insert("format", 2).unwrap();
        transaction.commit().unwrap();
    }
    assert!(records(dir.path()).unwrap_err().message.contains("has format 2"));
}

#[tokio::test]
async fn a_gap_in_the_log_is_reported() {
    let dir = TempDir::new().unwrap();
    write_sample(dir.path()).await;
    let (mut files, records) = Files::open(dir.path()).unwrap();
    let key = records.last_key_value().unwrap().0 - 1;
    files.commit([Change::Remove(key..=key)]).unwrap();
    drop(files);
    assert!(open(dir.path()).err().unwrap().message.contains("entry 4 is missing"));
}

/// A folder as a killed voter leaves it, when redb is ready to go back one commit.
fn killed_after_two_commits() -> TempDir {
    let dir = TempDir::new().unwrap();
    let mut files = Files::open(dir.path()).unwrap().0;
    for key in [100, 101] {
        files.commit([Change::Put(key, vec![key as u8; 300])]).unwrap();
    }
    copy_folder(dir.path())
}

#[test]
fn a_flipped_bit_is_reported_or_harmless() {
    let sound = killed_after_two_commits();
    let bytes = fs::read(sound.path().join(DATABASE)).unwrap();
    let expected = records(copy_folder(sound.path()).path()).unwrap();
    let (mut reported, mut would_roll_back) = (0, 0);
    for place in (0..bytes.len()).filter(|&place| ![0, 0xff].contains(&bytes[place])).step_by(17) {
        let dir = copy_folder(sound.path());
        let mut flipped = bytes.clone();
        flipped[place] ^= 1 << (place % 8);
        fs::write(dir.path().join(DATABASE), flipped).unwrap();
        match records(dir.path()) {
            Ok(found) => assert_eq!(found, expected, "byte {place}"),
            Err(error) => {
                assert!(error.message.contains("damaged"), "{error}");
                reported += 1;
                would_roll_back += usize::from(error.message.contains("commits that were synced"));
            }
        }
    }
    println!("{reported} flips were reported, {would_roll_back} of them only by the watermark");
    assert!(would_roll_back > 0);
}

#[test]
fn a_block_may_be_cleared_only_if_no_counted_commit_needs_it() {
    let own = killed_after_two_commits();
    let bytes = fs::read(own.path().join(DATABASE)).unwrap();
    assert!(!has_every_commit(own.path(), &bytes), "nothing has been counted");
    let spare_blocks = [2, 1].map(|counted| {
        Count::start(own.path(), counted).unwrap();
        let used = (0..bytes.len()).step_by(4096).filter(|at| bytes[*at..][..4096].iter().any(|it| *it != 0));
        let is_spare = |at: &usize| {
            let mut image = bytes.clone();
            image[*at..][..4096].fill(0);
            let dir = TempDir::new().unwrap();
            fs::write(dir.path().join(DATABASE), &image).unwrap();
            let is_whole = records(dir.path()).is_ok_and(|found| found.len() as u64 >= counted);
            assert_eq!(has_every_commit(own.path(), &image), is_whole, "byte {at}");
            is_whole
        };
        used.filter(is_spare).count()
    });
    assert!(spare_blocks[0] < spare_blocks[1], "the second commit has blocks of its own");
}

#[test]
fn a_short_or_missing_database_is_reported_and_a_torn_watermark_is_not() {
    let sound = killed_after_two_commits();
    for length in [None, Some(0), Some(4096)] {
        let dir = copy_folder(sound.path());
        let path = dir.path().join(DATABASE);
        match length {
            None => fs::remove_file(path).unwrap(),
            Some(length) => fs::File::options().write(true).open(path).unwrap().set_len(length).unwrap(),
        }
        assert!(records(dir.path()).unwrap_err().message.contains("damaged"), "{length:?}");
    }
    fs::write(sound.path().join(WATERMARK), [0xab; 16]).unwrap();
    assert_eq!(records(sound.path()).unwrap().len(), 2);
}

#[test]
fn only_the_file_systems_own_word_for_damage_counts_as_damage() {
    let is_damage = |number| matches!(std::io::Error::from_raw_os_error(number).into(), Failure::Damage(_));
    // EPERM, EIO, ENOMEM, EACCES, ENFILE, EMFILE, ENOSPC, EROFS, ENOLCK, ESTALE and EDQUOT.
    for number in [1, 5, 12, 13, 23, 24, 28, 30, 37, 116, 122] {
        assert!(!is_damage(number), "error {number}");
    }
    // EBADMSG and EUCLEAN.
    assert!(is_damage(74) && is_damage(117));
}

#[test]
fn the_file_stops_growing() {
    let dir = TempDir::new().unwrap();
    let mut files = Files::open(dir.path()).unwrap().0;
    for key in 8..200 {
        files.commit([Change::Put(key, vec![1; 200 << 10]), Change::Remove(0..=key - 8)]).unwrap();
        assert!(fs::metadata(dir.path().join(DATABASE)).unwrap().len() < 10 << 20);
    }
}
