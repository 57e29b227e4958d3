//! Large snapshots, with a crash after every write.

use std::sync::Arc;

use futures::future::BoxFuture;
use openraft::storage::RaftLogStorage;
use parking_lot::Mutex;

use super::*;
use crate::{
    disk::{Disk, Done},
    file::{FileDisk, Files},
    storage::Contents,
    types::{LeaderId, LogId},
};

/// Keeps what a crash would have left after each write, and the longest write.
#[derive(Default)]
struct Recorder(Mutex<(Vec<Records>, usize)>);

impl Disk for Recorder {
    fn write(&self, changes: Vec<Change>, done: Done) {
        let (states, longest) = &mut *self.0.lock();
        let mut records = states.last().cloned().unwrap_or_default();
        changes.iter().for_each(|change| change.apply(&mut records));
        states.push(records);
        *longest = changes.iter().map(Change::bytes).sum::<usize>().max(*longest);
        done(Ok(()));
    }

    fn is_copy(&self) -> bool {
        false
    }

    fn own(&self) {}

    fn close(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }
}

fn start(records: Records) -> (Storage, Arc<Recorder>) {
    let disk = Arc::new(Recorder(Mutex::new((vec![records.clone()], 0))));
    (Storage::new(disk.clone(), records, 1).unwrap(), disk)
}

fn snapshot(index: u64, len: usize) -> Snapshot {
    let last_log_id = Some(LogId::new(LeaderId { term: 1, node_id: 1 }, index));
    let bytes: Vec<_> = (0..len).map(|place| (place % 251) as u8 ^ index as u8).collect();
    Snapshot { meta: SnapshotMeta { last_log_id, ..Default::default() }, snapshot: bytes.into() }
}

fn saved(records: &Records) -> Option<Bytes> {
    Contents::load(records.clone(), 1).unwrap().snapshot.map(|found| found.snapshot)
}

fn piece_count(records: &Records) -> usize {
    records.range(FIRST_PIECE_KEY..).count()
}

#[tokio::test]
async fn a_crash_leaves_the_old_snapshot_or_the_new_and_the_next_one_clears_up() {
    let (mut storage, disk) = start(Records::new());
    let mut old = None;
    for (index, (len, count)) in
        (1..).zip([(2 * PIECE_BYTES + 1, 3), (2 * PIECE_BYTES, 2), (9, 0), (PIECE_BYTES + 1, 2)])
    {
        let new = snapshot(index, len);
        save(&storage, new.clone()).await.unwrap();
        storage.truncate_after(None).await.unwrap();
        let states = std::mem::take(&mut disk.0.lock().0);
        let last = states.last().unwrap();
        assert!(saved(last) == Some(new.snapshot.clone()) && piece_count(last) == count, "{len} bytes");
        for records in &states {
            assert!([&old, &Some(new.snapshot.clone())].contains(&&saved(records)), "{len} bytes");
            let ((restarted, disk), next) = (start(records.clone()), snapshot(9, PIECE_BYTES + 9));
            save(&restarted, next.clone()).await.unwrap();
            let after = disk.0.lock().0.pop().unwrap();
            assert!(saved(&after) == Some(next.snapshot) && piece_count(&after) == 2);
        }
        disk.0.lock().0.push(last.clone());
        old = Some(new.snapshot);
    }
    assert_eq!(disk.0.lock().1, PIECE_BYTES, "no write holds up the log for longer than one piece");
}

#[tokio::test]
async fn a_snapshot_from_the_leader_outranks_an_older_one_that_was_being_built() {
    let ((storage, disk), received) = (start(Records::new()), snapshot(7, 2 * PIECE_BYTES));
    save(&storage, snapshot(1, 2 * PIECE_BYTES)).await.unwrap();
    storage.save_snapshot(received.clone(), None).await.unwrap();
    save(&storage, snapshot(2, 2 * PIECE_BYTES)).await.unwrap();
    assert!(saved(disk.0.lock().0.last().unwrap()) == Some(received.snapshot));
}

#[tokio::test]
async fn a_missing_piece_is_reported() {
    let (storage, disk) = start(Records::new());
    save(&storage, snapshot(1, 3 * PIECE_BYTES)).await.unwrap();
    let mut records = disk.0.lock().0.pop().unwrap();
    records.remove(&(FIRST_PIECE_KEY + 1));
    assert!(Contents::load(records, 1).err().unwrap().message.contains("damaged"));
}

#[tokio::test]
async fn pieces_come_back_from_real_files_and_the_old_ones_go() {
    let dir = tempfile::TempDir::new().unwrap();
    for index in 1..=2 {
        let ((files, records), new) = (Files::open(dir.path()).unwrap(), snapshot(index, 2 * PIECE_BYTES));
        let storage = Storage::new(Arc::new(FileDisk::start(files).unwrap()), records, 1).unwrap();
        save(&storage, new.clone()).await.unwrap();
        storage.close().await;
        let records = Files::open(dir.path()).unwrap().1;
        assert!(saved(&records) == Some(new.snapshot) && piece_count(&records) == 2);
    }
}
