//! Upkeep looks only at the chains that have changed, and comes to what a look at all of them would.

use super::*;
use crate::{
    compactor::tally::{Count, Tally},
    index::Anchor,
};

const EXTENTS: u32 = 4;

/// A store with the parts of upkeep that the test drives.
struct Upkeep {
    rig: Rig,
    tally: Tally,
    anchors: Vec<Anchor>,
    open_groups: BTreeSet<u64>,
    /// The newest sequence of each extent.
    heads: [u64; EXTENTS as usize],
}

impl Upkeep {
    async fn with_chains(last: u64, durability: Durability) -> Self {
        let rig = Rig::open(tempfile::tempdir().unwrap(), true);
        for index in 0..EXTENTS {
            rig.add_chain_of(index, last, durability).await;
        }
        let (tally, anchors) = Default::default();
        Self { rig, tally, anchors, open_groups: [1].into(), heads: [last; _] }
    }

    async fn add_whole(&self, index: u32, sequence: u64) {
        let mut arrival = self.rig.store.cache.buffer_for(&seal_of(index, sequence)).await.unwrap();
        arrival.buffer.copy_from_slice(&bytes(sequence));
        let mut held = self.rig.store.chains.index.lock();
        held.insert(ExtentCopy::of_whole(seal_of(index, sequence), arrival.buffer)).unwrap();
        held.collect();
    }

    fn count(&mut self) -> [Count; 2] {
        self.tally.update(&mut self.rig.store.chains.index.lock(), self.open_groups.clone())
    }

    /// How many extents have been walked through, up to the end of a heartbeat.
    fn walked_by_heartbeat(&mut self) -> usize {
        self.rig.free(0..0);
        self.count();
        self.rig.store.chains.index.lock().walked.take()
    }

    /// Does what the dice say.
    async fn step(&mut self, [what, extent, age, choice, ..]: [u8; 8]) {
        let (index, store) = (u32::from(extent) % EXTENTS, self.rig.store.clone());
        let head = self.heads[index as usize];
        let sequence = head.saturating_sub(u64::from(age % 8));
        let (state, held) = (State::of(&seal_of(index, sequence)), &store.chains.index);
        let copy = held.lock().sound(state.id).nth(usize::from(choice % 2)).cloned();
        let free = |dead, order| held.lock().free(dead, order, self.open_groups.clone());
        match what % 32 {
            0..8 => {
                self.heads[index as usize] += 1;
                self.rig.add_with(index, head + 1, &bytes(head + 1), Durability::Memory).await;
            }
            8..11 => self.add_whole(index, sequence).await,
            11..14 => free(vec![state.id.publish], Discard::default()),
            14..17 => {
                let generation = store.inventory_since(None).unwrap().generation;
                free(Vec::new(), Discard { generation, extents: vec![state.id], ..Discard::default() });
            }
            17 => self.anchors.push(held.lock().anchor(state.id)),
            18 => drop(self.anchors.pop()),
            19 => copy.iter().for_each(|copy| held.lock().quarantine(copy, "the test says so")),
            20 | 21 => copy.iter().for_each(|copy| store.verifier.verify(copy).unwrap()),
            22 => held.lock().list(state.id),
            23 if choice < 64 => _ = store.verifier.settle(state, Durability::Disk, Check::Unchecked).await,
            24 if choice < 128 => held.lock().set_tight(choice < 32),
            25 if choice < 128 => self.open_groups = [1 + u64::from(choice < 32)].into(),
            26 if choice < 128 => {
                held.lock()
                    .note_far_bases((choice < 64).then_some(state.id.publish).into_iter().collect(), false);
            }
            27 => held.lock().note_lacking((choice < 192).then_some(state.id).into_iter().collect()),
            _ => free(Vec::new(), Discard::default()),
        }
    }

    fn contents(&mut self) -> impl PartialEq + std::fmt::Debug + use<> {
        let (counts, held) = (self.count(), self.rig.store.chains.index.lock());
        let sound = Vec::from_iter(held.all_sound().map(|copy| (copy.seal.id, copy.link.is_some())));
        let Inventory { unlisted, asks_what_it_lacks, .. } = held.inventory_since(None).unwrap();
        (sound, held.all_states(), held.bytes_awaiting_repair(), unlisted, asks_what_it_lacks, counts)
    }
}

#[tokio::test]
async fn upkeep_frees_and_counts_what_a_pass_over_everything_would() {
    for seed in 0..24_u32 {
        // Some stores begin with files that they haven't checked.
        let restarts = seed % 2 == 0;
        let open = async || {
            let durability = if restarts { Durability::Disk } else { Durability::Memory };
            let new = Upkeep::with_chains(2, durability).await;
            for index in 0..EXTENTS {
                new.add_whole(index, 2).await;
                let base = State::of(&seal_of(index, 2));
                new.rig.store.verifier.settle(base, durability, Check::Unchecked).await.unwrap();
            }
            let new = if restarts { Upkeep { rig: new.rig.restart(), ..new } } else { new };
            new.rig.free(0..u64::from(seed % 3));
            new
        };
        let (mut partial, mut full) = (open().await, open().await);
        for step in 0..300_u32 {
            let dice = checksum([seed, step].map(u32::to_le_bytes).as_flattened()).to_le_bytes();
            partial.step(dice).await;
            full.rig.store.chains.index.lock().touch_all();
            full.step(dice).await;
            full.rig.store.chains.index.lock().touch_all();
            assert_eq!(partial.contents(), full.contents(), "seed {seed}, step {step}, {dice:?}");
        }
    }
}

#[tokio::test]
async fn upkeep_walks_only_the_chains_that_have_changed() {
    let mut upkeep = Upkeep::with_chains(9, Durability::Memory).await;
    // Once to collect, and once to count.
    assert_eq!(upkeep.walked_by_heartbeat(), 2 * EXTENTS as usize * 10);
    assert_eq!(upkeep.walked_by_heartbeat(), 0);
    upkeep.rig.add_with(2, 10, &bytes(10), Durability::Memory).await;
    assert_eq!(upkeep.walked_by_heartbeat(), 2 * 11);
    upkeep.add_whole(1, 8).await;
    assert_eq!(upkeep.walked_by_heartbeat(), 2 * 10);
    assert_eq!(upkeep.walked_by_heartbeat(), 0);
}

#[tokio::test]
async fn the_first_check_of_a_file_has_its_chain_looked_at() {
    let upkeep = Upkeep::with_chains(2, Durability::Disk).await;
    let mut upkeep = Upkeep { rig: upkeep.rig.restart(), ..upkeep };
    upkeep.walked_by_heartbeat();
    upkeep.rig.store.verifier.verify(&upkeep.rig.base_of(0)).unwrap();
    assert_eq!(upkeep.walked_by_heartbeat(), 2 * 3);
}
