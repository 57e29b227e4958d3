//! What a store says of its room.

use reshard_wire::message::Deletions;

use super::*;

const DISK_BYTES: u64 = 1 << 20;

async fn with_one_extent() -> Rig {
    let rig = Rig::open_within(DISK_BYTES, tempfile::tempdir().unwrap(), true);
    rig.add_chain(0, Durability::Disk).await;
    rig
}

impl Rig {
    /// Its room after a count, and how many publishes it is still freeing.
    fn count(&self) -> (u64, usize) {
        self.store.compactor.take_stock().unwrap();
        let standing = self.store.standing();
        (standing.room_bytes, standing.freeing.len())
    }
}

#[tokio::test]
async fn a_store_knows_its_room_before_any_heartbeat() {
    let rig = Rig::open_within(DISK_BYTES, tempfile::tempdir().unwrap(), false);
    assert_eq!(rig.store.standing().room_bytes, DISK_BYTES);
}

#[tokio::test]
async fn a_removed_version_is_being_freed_until_its_room_is_counted() {
    let rig = with_one_extent().await;
    let (before_bytes, _) = rig.count();
    let read = rig.base_of(0);
    rig.free(0..1);
    assert_eq!(rig.count(), (before_bytes, 1));
    let deletions = Deletions { rounds: vec![vec![]], durability: Durability::Disk, ..Default::default() };
    assert_eq!(rig.store.forecast(deletions).await.unwrap(), [DISK_BYTES]);
    drop(read);
    assert_eq!(rig.store.standing().freeing.len(), 1);
    assert_eq!(rig.count(), (DISK_BYTES, 0));
}

#[tokio::test]
async fn a_file_that_is_being_deleted_counts_as_room() {
    let rig = with_one_extent().await;
    rig.free(0..1);
    let (files, held) = (&rig.store.chains.files, rig.deletions.lock());
    std::thread::scope(|scope| {
        scope.spawn(|| files.keep_spares(|_, _| false));
        while !files.is_deleting() {
            std::thread::yield_now();
        }
        let counted = rig.count();
        drop(held);
        assert_eq!(counted, (DISK_BYTES, 0));
    });
    assert_eq!((rig.count(), rig.store.usage().1), ((DISK_BYTES, 0), 0));
}
