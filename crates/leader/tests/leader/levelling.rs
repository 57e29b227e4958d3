//! How the leader moves chains from full stores to empty ones.

use std::collections::BTreeMap;

use reshard_base::{Hash, NodeId};
use reshard_wire::{
    Inventory, PublishId, Standing,
    message::{CatalogRequest, CatalogResponse},
    placement::Shift,
};

use crate::rig::{FIRST, Rig, closing, heartbeat_with};

const RANKS: u32 = 6;

/// A trainer with one chain for each rank, and stores 1 to 3.
struct Job {
    rig: Rig,
    published: u64,
    /// Each store's room, and its process.
    stores: BTreeMap<u64, (u64, u64)>,
    copies_made: usize,
}

impl Job {
    /// All chains are on stores 1 and 2.
    fn piled(is_delta: bool) -> Self {
        let stores = (1..=3).map(|store| (store, (1 << 20, 1))).collect();
        let mut job = Self { rig: Rig::with_group(RANKS), published: 0, stores, copies_made: 0 };
        (0..2).for_each(|_| job.publish(&[[1, 2]; RANKS as usize], is_delta));
        job
    }

    fn publish(&mut self, holders: &[[u64; 2]], is_delta: bool) {
        let publish = PublishId { sequence: self.published, ..FIRST };
        for (rank, holders) in (0..).zip(holders) {
            let CatalogRequest::Receipt(mut receipt) = closing(publish, rank, *holders, Default::default())
            else {
                unreachable!()
            };
            receipt.extents[0].1.is_delta = is_delta;
            self.rig.send(CatalogRequest::Receipt(receipt));
        }
        self.rig.confirm_all();
        self.published += 1;
    }

    /// Lets a second pass, in which every store has what it should.
    fn report_and_wait(&mut self) {
        let report = |(&store, &(room_bytes, process))| {
            let held = self.rig.catalog.extents().filter(|(_, it)| it.holders.contains(&NodeId(store)));
            let inventory = Inventory { sound: held.map(|(id, _)| id).collect(), ..Default::default() };
            let standing = Standing { process, room_bytes, capacity_bytes: 1 << 20, ..Default::default() };
            heartbeat_with(store, Some(inventory), standing)
        };
        let reports: Vec<_> = self.stores.iter().map(report).collect();
        self.rig.pass(1, &reports);
    }

    /// Lets time pass, in which the stores make each copy that they are asked for.
    fn pass(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.report_and_wait();
            while let Some(store) = self.rig.asked_stores().pop() {
                self.rig.answer(store, Ok(()));
                self.copies_made += 1;
            }
        }
    }

    /// How many copies of all versions each store has.
    fn loads(&self) -> [usize; 3] {
        let has =
            |store| self.rig.catalog.extents().filter(|(_, it)| it.holders.contains(&NodeId(store))).count();
        [1, 2, 3].map(has)
    }

    /// Where the writer is told to put the chains that it has on stores 1 and 2.
    fn told(&mut self) -> Vec<[u64; 2]> {
        let told = |rank| {
            let call = self.rig.send(CatalogRequest::Attend {
                site: None,
                group: 1,
                rank,
                stores: Hash::default(),
                own_store: None,
            });
            self.rig.tick(1);
            let Some(Ok(CatalogResponse::Attended { shifts, .. })) = self.rig.reply(call) else { panic!() };
            [1, 2].map(|id| match shifts.get(&rank) {
                Some(Shift { from, to }) if from.0 == id => to.0,
                _ => id,
            })
        };
        (0..RANKS).map(told).collect()
    }
}

#[test]
fn an_empty_store_gets_its_share_of_every_version_and_then_nothing_moves() {
    let mut job = Job::piled(true);
    job.pass(2);
    assert_eq!((job.loads(), job.copies_made), ([8, 8, 8], 8));
    assert_eq!(job.rig.status().problems(), [""; 0], "inventories trail the moves");
    let told = job.told();
    job.publish(&told, true);
    job.pass(200);
    assert_eq!((job.loads(), job.copies_made), ([12, 12, 12], 8));
    assert_eq!(job.told(), [[1, 2]; RANKS as usize], "the writer has followed");
}

#[test]
fn a_version_that_was_on_its_way_to_the_old_store_is_moved_too() {
    let mut job = Job::piled(true);
    job.pass(2);
    job.publish(&[[1, 2]; RANKS as usize], true);
    job.pass(3);
    assert_eq!(job.loads(), [12, 12, 12]);
}

#[test]
fn two_versions_that_a_rank_began_before_it_heard_say_nothing_against_the_new_store() {
    let mut job = Job::piled(true);
    job.pass(1);
    for _ in 0..2 {
        job.publish(&[[1, 2]; RANKS as usize], true);
        job.pass(3);
    }
    assert_eq!(job.loads(), [16, 16, 16]);
}

#[test]
fn a_store_that_the_writer_keeps_passing_by_rests_until_it_restarts() {
    let mut job = Job::piled(true);
    let mut copies_in = |seconds, process| {
        job.stores.insert(3, (1 << 20, process));
        job.copies_made = 0;
        for _ in 0..seconds / 4 {
            job.publish(&[[1, 2]; RANKS as usize], true);
            job.pass(4);
        }
        job.copies_made
    };
    assert!(copies_in(200, 1) > 0);
    assert_eq!(copies_in(200, 1), 0);
    assert!(copies_in(4, 2) > 0);
}

#[test]
fn a_store_with_little_room_gets_nothing() {
    let mut job = Job::piled(true);
    job.stores.insert(3, (1 << 18, 1));
    job.pass(100);
    assert_eq!(job.copies_made, 0);
}

#[test]
fn a_chain_goes_only_to_a_store_that_has_room_for_all_its_versions() {
    // Each version of a chain has 8 bytes, and a quarter of the disk stays free.
    for (room_bytes, copies) in [(15, 0), (16, 2)] {
        let mut job = Job::piled(false);
        job.pass(60);
        job.stores.insert(3, ((1 << 18) + room_bytes, 1));
        job.pass(2);
        assert_eq!(job.copies_made, copies);
    }
}

#[test]
fn whole_extents_move_only_once_their_model_is_at_rest() {
    let mut job = Job::piled(false);
    job.pass(60);
    assert_eq!(job.copies_made, 0);
    job.pass(3);
    assert_eq!(job.loads(), [8, 8, 8]);
}

#[test]
fn a_chain_goes_back_to_the_store_that_has_its_older_versions() {
    let mut job = Job::piled(true);
    let level = [[1, 2], [1, 2], [1, 3], [1, 3], [2, 3], [2, 3]];
    (0..4).for_each(|_| job.publish(&level, true));
    job.publish(&[[1, 2]; RANKS as usize], true);
    job.pass(2);
    let on_store_3 = |holders: &[[u64; 2]]| holders.iter().map(|it| it.contains(&3)).collect::<Vec<_>>();
    assert_eq!((on_store_3(&job.told()), job.copies_made), (on_store_3(&level), 4));
}

#[test]
fn a_chain_stays_on_its_writers_host_and_goes_there_first() {
    let mut job = Job::piled(true);
    for (rank, store) in (0..).zip([1, 1, 1, 1, 3, 3]) {
        let own_store = Some(NodeId(store));
        job.rig.send(CatalogRequest::Attend {
            group: 1,
            rank,
            stores: Hash::default(),
            own_store,
            site: None,
        });
    }
    job.pass(2);
    let told = job.told();
    assert!(
        told[..4].iter().all(|it| it.contains(&1)) && told[4..].iter().all(|it| it.contains(&3)),
        "{told:?}"
    );
}

#[test]
fn the_status_waits_for_levelling_only_where_room_is_scarce() {
    for (room_bytes, is_healthy) in [(1 << 20, true), (1 << 19, false)] {
        let mut job = Job::piled(true);
        job.stores.values_mut().for_each(|(room, _)| *room = room_bytes - 1);
        job.report_and_wait();
        assert_eq!(job.rig.status().problems().is_empty(), is_healthy);
        job.pass(2);
        assert_eq!(job.rig.status().problems(), [""; 0]);
    }
}
