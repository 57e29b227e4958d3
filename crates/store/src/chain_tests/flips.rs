//! Bits that flip in a copy which has no file.

use super::*;

impl Rig {
    async fn with_flipped_base(last: u64) -> Self {
        let rig = Self::open(tempfile::tempdir().unwrap(), false);
        rig.add_chain(last, Durability::Memory).await;
        assert!(rig.confirms_revert(last).await);
        let mut flipped = rig.store.cache.buffer_for(&seal(0)).await.unwrap().buffer;
        flipped.copy_from_slice(&bytes(0));
        flipped[LEN / 2] ^= 4;
        let base = rig.base_of(0);
        let damaged = base.memory.lock().as_ref().unwrap().damaged_to(flipped);
        *base.memory.lock() = Some(damaged);
        rig
    }

    async fn confirms_revert(&self, sequence: u64) -> bool {
        let State { id, digest } = state(sequence);
        self.store
            .verifier
            .confirm(id.publish, &[(0, digest)], Durability::Memory, Occasion::Revert)
            .await
            .is_ok()
    }
}

#[tokio::test]
async fn no_revert_is_confirmed_on_flipped_memory_even_if_the_disk_is_trusted() {
    for (last, trusts_disk) in [(0, false), (0, true), (2, false), (2, true)] {
        let rig = Rig::with_flipped_base(last).await;
        trusts_disk.then(|| rig.store.verifier.trust_disk());
        assert!(!rig.confirms_revert(last).await, "{last} deltas, trusted: {trusts_disk}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_scrub_finds_flipped_memory() {
    let rig = Rig::with_flipped_base(0).await;
    sleep(Duration::from_secs(35)).await;
    assert_eq!(rig.store.chains.index.lock().damage_found(), 1);
}
