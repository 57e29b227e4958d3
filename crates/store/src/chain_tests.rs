//! The rules that keep a chain safe, each on one store and at a moment that real nodes can't be made to hit.

mod climbs;
mod flips;
mod passes;
mod room;
pub(super) mod twins;
mod upkeep;

use std::{
    fs, io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use reshard_base::{Hash, checksum};
use reshard_net::{Endpoint, Url};
use reshard_plan::{Lanes, changes};
use reshard_session::Session;
use reshard_wire::{
    Durability, Seal,
    chain::{Link, State},
    message::Occasion,
    salvage::RepairOrder,
};
use tempfile::TempDir;
use tokio::time::sleep;

use super::{
    copy::ExtentCopy,
    header::{DeltaFrame, HEADER_BYTES, Header},
    verifier::Check,
    *,
};

const LEN: usize = 8192;
pub(super) const JUST_PUBLISHED: Occasion = Occasion::Publish { closed_for: Duration::ZERO };

/// A folder that flips a bit in what is written while it `lies`, and takes nothing while it `is_full`.
struct LyingDisk {
    folder: Folder,
    lies: Arc<AtomicBool>,
    is_full: Arc<AtomicBool>,
    openings: Arc<AtomicU64>,
    deletions: Arc<parking_lot::Mutex<()>>,
}

impl Disk for LyingDisk {
    fn dir(&self) -> &Path {
        self.folder.dir()
    }

    fn list(&self) -> io::Result<Vec<io::Result<PathBuf>>> {
        self.folder.list()
    }

    fn space(&self) -> io::Result<Space> {
        self.folder.space()
    }

    fn write(&self, path: &Path, new: bool, [head, body, tail]: [&[u8]; 3]) -> io::Result<Attributes> {
        if self.is_full.load(Relaxed) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let mut body = body.to_vec();
        body[0] ^= u8::from(self.lies.load(Relaxed));
        self.folder.write(path, new, [head, &body, tail])
    }

    fn sync_names(&self) -> io::Result<()> {
        self.folder.sync_names()
    }

    fn attributes(&self, path: &Path) -> io::Result<Attributes> {
        self.folder.attributes(path)
    }

    fn read(&self, path: &Path) -> io::Result<Box<dyn FileReader>> {
        self.openings.fetch_add(1, Relaxed);
        self.folder.read(path)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        let _allowed = self.deletions.lock();
        self.folder.remove(path)
    }
}

fn bytes(sequence: u64) -> Vec<u8> {
    (0..LEN).map(|place| u8::from((place as u64) < sequence)).collect()
}

fn seal(sequence: u64) -> Seal {
    seal_of(0, sequence)
}

fn seal_of(index: u32, sequence: u64) -> Seal {
    Seal::of(ExtentId { publish: PublishId { group: 1, sequence }, index }, &bytes(sequence))
}

fn state(sequence: u64) -> State {
    State::of(&seal(sequence))
}

/// No test names another store, so it never connects.
fn session() -> Arc<Session> {
    let url = Url::from_secret(vec!["127.0.0.1:1".into()], true, b"a secret for this test");
    Session::new(Endpoint::new(&url).unwrap(), true, None)
}

fn repair_of(sequence: u64) -> RepairOrder {
    let State { id, digest } = state(sequence);
    RepairOrder {
        id,
        digest,
        durability: Durability::Disk,
        sources: Vec::new(),
        wanted_for: Duration::ZERO,
        insists: false,
        lacks_only_deltas: false,
        min_room_bytes: 0,
        hopeless_for: None,
        archived: None,
        more_archived: Vec::new(),
    }
}

struct Rig {
    dir: TempDir,
    store: Arc<Store>,
    lies: Arc<AtomicBool>,
    is_full: Arc<AtomicBool>,
    /// How often a file was opened for reading.
    openings: Arc<AtomicU64>,
    /// The disk deletes nothing while this is held.
    deletions: Arc<parking_lot::Mutex<()>>,
}

impl Rig {
    fn open(dir: TempDir, is_idle: bool) -> Self {
        Self::open_within(u64::MAX, dir, is_idle)
    }

    fn open_within(disk_bytes: u64, dir: TempDir, is_idle: bool) -> Self {
        Self::open_with_memory(u64::MAX, disk_bytes, dir, is_idle)
    }

    fn open_with_memory(memory_bytes: u64, disk_bytes: u64, dir: TempDir, is_idle: bool) -> Self {
        let [lies, is_full] = <[Arc<AtomicBool>; 2]>::default();
        let openings = Arc::<AtomicU64>::default();
        let deletions = Arc::<parking_lot::Mutex<()>>::default();
        let disk = Box::new(LyingDisk {
            deletions: deletions.clone(),
            openings: openings.clone(),
            folder: Folder::open(dir.path()).unwrap(),
            lies: lies.clone(),
            is_full: is_full.clone(),
        });
        let (memory, disk_budget) =
            (Budget::new("its memory", memory_bytes), Budget::new("its disk", disk_bytes));
        let chains = Chains::open(Environment::real(), disk, NodeId(1), disk_budget).unwrap();
        let store = Store::idle(chains, memory, false);
        let store = if is_idle { store } else { store.start() };
        Self { dir, store, lies, is_full, openings, deletions }
    }

    /// A base, and deltas up to `last`. Nothing is compacted unless the test asks.
    async fn with_chain(last: u64) -> Self {
        let rig = Self::open(tempfile::tempdir().unwrap(), false);
        rig.add_chain(last, Durability::Disk).await;
        rig
    }

    async fn add_chain(&self, last: u64, durability: Durability) {
        self.add_chain_of(0, last, durability).await;
    }

    async fn add_chain_of(&self, index: u32, last: u64, durability: Durability) {
        let mut arrival = self.store.cache.buffer_for(&seal_of(index, 0)).await.unwrap();
        arrival.buffer.copy_from_slice(&bytes(0));
        self.store.ingest.save(seal_of(index, 0), arrival, durability).await.unwrap();
        for sequence in 1..=last {
            self.add_with(index, sequence, &bytes(sequence), durability).await;
        }
    }

    /// Adds a delta that claims to lead to the state `sequence`, and really leads to `new`.
    async fn add(&self, sequence: u64, new: &[u8]) {
        self.add_with(0, sequence, new, Durability::Disk).await;
    }

    async fn add_with(&self, index: u32, sequence: u64, new: &[u8], durability: Durability) {
        self.add_between(index, sequence, [&bytes(sequence - 1), new], durability).await;
    }

    async fn add_between(&self, index: u32, sequence: u64, [old, new]: [&[u8]; 2], durability: Durability) {
        let delta = changes::encode(&Lanes::uniform(1, LEN), old, new).unwrap();
        let (count, len, sum) = (sequence as u32, delta.len() as u32, checksum(&delta));
        let parent = State::of(&seal_of(index, sequence - 1));
        let link = Link { seal: seal_of(index, sequence), parent, count, len, sum };
        let mut arrival = self.store.cache.buffer_for_delta(&link).await.unwrap();
        arrival.buffer[DeltaFrame::of(&link).delta()].copy_from_slice(&delta);
        let copy = ExtentCopy::of_delta(link, arrival.buffer);
        self.store.ingest.keep_listed(copy, arrival.counted, durability).await.unwrap();
    }

    /// The scrub doesn't run afterwards, so every file stays unchecked until the test has it read.
    fn restart(self) -> Self {
        Self::open(self.dir, true)
    }

    fn free(&self, sequences: std::ops::Range<u64>) {
        self.store.chains.index.lock().free(
            sequences.map(|dead| state(dead).id.publish).collect(),
            Discard::default(),
            [1].into(),
        );
    }

    async fn read(&self, sequence: u64) -> Option<Vec<u8>> {
        let copy = self.store.chains.find_readable(state(sequence).id, state(sequence).digest).ok()?;
        Some(self.store.cache.read_once(&copy).await.ok()?.to_vec())
    }

    async fn confirms(&self, sequence: u64) -> bool {
        self.confirms_on(sequence, JUST_PUBLISHED).await
    }

    async fn confirms_on(&self, sequence: u64, occasion: Occasion) -> bool {
        let State { id, digest } = state(sequence);
        self.store.verifier.confirm(id.publish, &[(0, digest)], Durability::Disk, occasion).await.is_ok()
    }

    fn base_of(&self, sequence: u64) -> Arc<ExtentCopy> {
        self.store.chains.index.lock().chain(state(sequence)).unwrap().base
    }

    fn harm_base(&self) {
        let path = self.base_of(0).file.get().unwrap().path().to_owned();
        let file = fs::File::options().write(true).open(path).unwrap();
        let modified = file.metadata().unwrap().modified().unwrap();
        file.write_all_at(&[1], (HEADER_BYTES + LEN / 2) as u64).unwrap();
        // A disk that spoils a byte doesn't tell the file system.
        file.set_modified(modified).unwrap();
    }
}

#[tokio::test]
async fn a_chain_is_found_only_for_exactly_the_state_that_is_named() {
    let rig = Rig::with_chain(2).await;
    for sequence in 0..=2 {
        let other = State { digest: Hash::of(b"other bytes"), ..state(sequence) };
        assert!(rig.store.verifier.settle(other, Durability::Disk, Check::Unchecked).await.is_err());
    }
}

#[tokio::test]
async fn a_delta_is_confirmed_only_once_its_ancestors_are_checked_and_sound() {
    let rig = Rig::with_chain(1).await.restart();
    rig.add(2, &bytes(2)).await;
    assert!(!rig.confirms(2).await);
    rig.store.verifier.settle(state(2), Durability::Disk, Check::Unchecked).await.unwrap();
    assert!(rig.confirms(2).await);

    let rig = rig.restart();
    rig.harm_base();
    assert!(rig.store.verifier.settle(state(2), Durability::Disk, Check::Unchecked).await.is_err());
    let inventory = rig.store.inventory_since(None).unwrap();
    assert_eq!((inventory.sound.iter().count(), inventory.damaged.iter().count()), (0, 3));
}

#[tokio::test(start_paused = true)]
async fn a_publish_that_is_confirmed_twice_at_once_has_its_chains_read_once() {
    let rig = Rig::with_chain(8).await.restart();
    rig.store.verifier.settle(state(8), Durability::Disk, Check::Unchecked).await.unwrap();
    assert!(rig.confirms(8).await);
    let confirm = async || {
        let occasion = Occasion::Publish { closed_for: Duration::from_millis(50) };
        assert!(rig.confirms_on(8, occasion).await);
    };
    let mut openings = Vec::new();
    for at_once in [false, true] {
        sleep(Duration::from_millis(100)).await;
        rig.openings.store(0, Relaxed);
        if at_once {
            tokio::join!(confirm(), confirm());
        } else {
            confirm().await;
            confirm().await;
        }
        openings.push(rig.openings.load(Relaxed));
    }
    assert!(openings[0] > 0 && openings[0] == openings[1], "{openings:?}");
}

#[tokio::test]
async fn a_delta_is_not_confirmed_once_a_file_below_it_has_gone() {
    for lost in 0..=2 {
        let rig = Rig::with_chain(2).await;
        rig.store.verifier.trust_disk();
        assert!(rig.confirms(2).await);
        let chain = rig.store.chains.index.lock().chain(state(2)).unwrap();
        fs::remove_file(chain.copies().nth(lost).unwrap().file.get().unwrap().path()).unwrap();
        assert!(!rig.confirms(2).await);
    }
}

#[tokio::test]
async fn a_version_is_not_confirmed_on_a_base_that_the_disk_has_spoiled_in_silence() {
    for (last, occasion) in [(2, JUST_PUBLISHED), (2, Occasion::Revert), (0, Occasion::Revert)] {
        let rig = Rig::with_chain(last).await;
        assert!(rig.confirms_on(last, occasion).await);
        rig.harm_base();
        assert!(!rig.confirms_on(last, occasion).await);
    }
}

#[tokio::test]
async fn a_restarted_store_reads_a_version_back_for_a_pin_ahead_of_its_scrub() {
    for is_harmed in [false, true] {
        let rig = Rig::with_chain(2).await;
        is_harmed.then(|| rig.harm_base());
        assert_eq!(rig.restart().confirms_on(2, Occasion::Revert).await, !is_harmed);
    }
}

#[tokio::test]
async fn a_wrong_delta_with_a_right_checksum_is_not_confirmed_and_is_not_taken_again() {
    let rig = Rig::with_chain(1).await;
    rig.add(2, &bytes(5)).await;
    let link = rig.store.chains.index.lock().delta(state(2)).unwrap().link.clone().unwrap();
    assert!(!rig.store.ingest.has_refused(&link));
    assert_eq!([rig.confirms(2).await, rig.confirms(1).await], [false, true]);
    assert!(rig.store.ingest.has_refused(&link));
}

#[tokio::test]
async fn extents_that_wait_for_paused_askers_hold_up_no_other_read() {
    let rig = Rig::with_chain(1).await;
    let copy = rig.store.chains.find_readable(state(1).id, state(1).digest).unwrap();
    let _unsent =
        futures::future::try_join_all((0..8).map(|_| rig.store.cache.read_once(&copy))).await.unwrap();
    assert_eq!(rig.read(1).await, Some(bytes(1)));
}

#[tokio::test]
async fn a_wrong_delta_with_a_right_checksum_is_never_served() {
    let rig = Rig::with_chain(1).await;
    rig.add(2, &bytes(5)).await;
    rig.add(3, &bytes(3)).await;
    assert_eq!([rig.read(3).await, rig.read(2).await, rig.read(1).await], [None, None, Some(bytes(1))]);
    assert_eq!([rig.confirms(1).await, rig.confirms(2).await, rig.confirms(3).await], [true, false, false]);
}

#[tokio::test]
async fn a_base_that_is_read_unchecked_is_found_damaged_by_its_result_and_is_mended() {
    for last in [0, 2] {
        let rig = Rig::with_chain(last).await.restart();
        let base = rig.base_of(0);
        rig.harm_base();
        assert_eq!(rig.read(last).await, Some(bytes(last)));
        assert!(base.quarantined.load(Relaxed));
    }
}

#[tokio::test]
async fn compaction_folds_up_to_the_oldest_live_version_and_never_the_newest() {
    for (oldest_live, base) in [(37, 37), (40, 39), (0, 32)] {
        let rig = Rig::with_chain(40).await;
        rig.free(0..oldest_live);
        rig.store.compactor.compact(state(40)).await.unwrap();
        assert_eq!(rig.base_of(40).state(), state(base));
        assert_eq!(
            [rig.read(oldest_live).await, rig.read(40).await],
            [Some(bytes(oldest_live)), Some(bytes(40))]
        );
        let recent = rig.store.server.deltas_since(state(40), state(32).id.publish).await;
        assert_eq!(recent.unwrap().map(|deltas| deltas.len()), Some(8));
    }
}

#[tokio::test]
async fn deltas_stay_for_a_far_sites_base_until_it_moves_on_or_room_is_short() {
    for is_short in [false, true] {
        let rig = Rig::with_chain(40).await;
        let reaches = |base| rig.store.server.count_hops(state(base).id.publish, &[state(40)])[0].is_some();
        // No deltas lead from the first, and it mustn't keep any in vain.
        let note =
            |base| rig.store.note_far_bases([PublishId::default(), state(base).id.publish].into(), false);
        note(5);
        rig.store.note_far_bases(BTreeSet::new(), true);
        rig.free(0..37);
        rig.store.compactor.compact(state(40)).await.unwrap();
        assert_eq!([4, 5].map(reaches), [false, true]);
        if is_short {
            rig.store.chains.index.lock().set_tight(true);
            assert_eq!([5, 36, 37].map(reaches), [false, false, true]);
        } else {
            note(39);
            rig.free(0..0);
            assert_eq!([15, 16].map(reaches), [false, true]);
        }
    }
}

#[tokio::test]
async fn a_chain_at_the_hard_limit_is_folded_before_it_takes_a_delta() {
    let last = chain::MAX_CHAIN_LENGTH as u64;
    let rig = Rig::with_chain(last).await;
    let link = Link { seal: seal(last + 1), parent: state(last), count: 0, len: 0, sum: 0 };
    let offer = Offer { turn: 0, insists: false, seal: link.seal.clone(), durability: Durability::Disk };
    let footing = rig.store.ingest.footing(&session(), &link, (&[], &[]), &offer).await.unwrap().unwrap();
    assert_eq!(footing.deltas.len(), chain::RECENT_DELTAS);
}

#[tokio::test]
async fn a_delta_that_comes_without_a_footing_as_a_stand_ins_does_is_held_to_the_limit_too() {
    let last = chain::MAX_CHAIN_LENGTH as u64;
    let rig = Rig::open(tempfile::tempdir().unwrap(), true);
    rig.add_chain(last, Durability::Disk).await;
    let delta = changes::encode(&Lanes::uniform(1, LEN), &bytes(last), &bytes(last + 1)).unwrap();
    let (len, sum) = (delta.len() as u32, checksum(&delta));
    let link = Link { seal: seal(last + 1), parent: state(last), count: 0, len, sum };
    let mut arrival = rig.store.cache.buffer_for_delta(&link).await.unwrap();
    arrival.buffer[DeltaFrame::of(&link).delta()].copy_from_slice(&delta);
    rig.store.ingest.save_delta(link, arrival, Durability::Disk).await.unwrap();
    assert_eq!(
        (rig.base_of(last + 1).state(), rig.read(last + 1).await),
        (state(last), Some(bytes(last + 1)))
    );
}

#[tokio::test(start_paused = true)]
async fn the_scrub_shortens_the_counts_in_an_earlier_releases_deltas() {
    let last = u64::from(header::COUNT_MODULUS) + 1;
    let rig = Rig::with_chain(last).await;
    let count =
        |rig: &Rig| rig.store.chains.index.lock().delta(state(last)).unwrap().link.as_ref().unwrap().count;
    // The old file stays unless the new one is right.
    for fault in [&rig.is_full, &rig.lies] {
        fault.store(true, Relaxed);
        rig.store
            .verifier
            .shorten_count(rig.store.chains.find_readable(state(last).id, state(last).digest).unwrap())
            .await;
        assert_eq!(u64::from(count(&rig)), last);
        fault.store(false, Relaxed);
    }
    sleep(Duration::from_secs(600)).await;
    rig.store.chains.files.keep_spares(|_, _| false);
    let rig = rig.restart();
    assert_eq!(count(&rig), 1);
    assert_eq!(rig.store.chains.index.lock().damage_found(), 0);
    assert_eq!(rig.read(last).await, Some(bytes(last)));
}

#[tokio::test(start_paused = true)]
async fn a_chain_of_any_length_is_read_and_is_folded_after_a_repair() {
    let last = 2 * chain::MAX_CHAIN_LENGTH as u64 + 5;
    let rig = Rig::with_chain(last).await;
    assert_eq!(rig.read(last).await, Some(bytes(last)));
    rig.store.repairer.repair(&session(), &repair_of(last)).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    assert_eq!(rig.base_of(last).state(), state(last - chain::RECENT_DELTAS as u64));
}

#[tokio::test(start_paused = true)]
async fn only_a_repair_that_lacks_a_base_gives_way_to_a_sync() {
    let rig = Rig::open(tempfile::tempdir().unwrap(), true);
    rig.add_chain(1, Durability::Disk).await;
    for lacks_only_deltas in [true, false] {
        rig.store.chains.traffic.note();
        let order = RepairOrder { lacks_only_deltas, ..repair_of(1) };
        rig.store.repairer.repair(&session(), &order).await.unwrap();
        assert_eq!(rig.store.chains.traffic.is_idle(), !lacks_only_deltas);
    }
}

/// No order and no put names it, and its version may lose its other copies.
#[tokio::test]
async fn a_base_that_was_fetched_as_an_ancestor_is_listed_and_outlives_what_rested_on_it() {
    for durability in [Durability::Disk, Durability::Memory] {
        let rig = Rig::open(tempfile::tempdir().unwrap(), true);
        let mut arrival = rig.store.cache.buffer_for(&seal(0)).await.unwrap();
        arrival.buffer.copy_from_slice(&bytes(0));
        let copy = ExtentCopy::of_whole(seal(0), arrival.buffer);
        rig.store.repairer.keep_mended(copy, arrival.counted, durability, Default::default()).await.unwrap();
        rig.add_with(0, 1, &bytes(1), durability).await;
        rig.free(1..2);
        assert_eq!(Vec::from_iter(rig.store.inventory_since(None).unwrap().sound.iter()), [state(0).id]);
        assert_eq!(rig.read(0).await, Some(bytes(0)));
    }
}

#[tokio::test]
async fn a_store_that_is_started_with_no_headroom_still_compacts() {
    let rig = Rig::with_chain(40).await;
    let budget_bytes = rig.store.usage().1;
    let rig = Rig::open_within(budget_bytes, rig.dir, true);
    rig.store.verifier.settle(state(40), Durability::Disk, Check::Unchecked).await.unwrap();
    rig.store.note_lacking(Vec::new());
    rig.free(0..37);
    rig.store.compactor.compact(state(40)).await.unwrap();
    rig.add(41, &bytes(41)).await;
    assert_eq!(rig.read(41).await, Some(bytes(41)));
    assert!(rig.store.usage().1 < budget_bytes);
}

#[tokio::test]
async fn old_files_stay_if_the_new_base_does_not_read_back() {
    let rig = Rig::with_chain(40).await;
    rig.free(0..37);
    rig.lies.store(true, Relaxed);
    assert!(rig.store.compactor.compact(state(40)).await.is_err());
    assert_eq!(rig.read(40).await, Some(bytes(40)));
}

#[tokio::test]
async fn old_files_outlast_a_new_base_that_a_crash_may_have_torn() {
    let rig = Rig::with_chain(4).await;
    let torn = [&Header::of_extent(&seal(3)).0[..], &[7; 3 * LEN]].concat();
    fs::write(rig.dir.path().join("torn.extent"), torn).unwrap();
    let rig = rig.restart();
    rig.store.note_lacking(Vec::new());
    rig.free(0..3);
    assert_eq!(rig.read(4).await, Some(bytes(4)));
}

#[tokio::test]
async fn a_chain_that_a_delta_is_on_its_way_to_outlasts_its_versions() {
    let rig = Rig::with_chain(2).await;
    let anchor = rig.store.chains.index.lock().anchor(state(2).id);
    rig.free(0..3);
    rig.add(3, &bytes(3)).await;
    drop(anchor);
    assert_eq!(rig.read(3).await, Some(bytes(3)));
    rig.free(3..4);
    assert!(rig.store.chains.copies().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_base_that_nothing_reads_is_scrubbed_within_a_quarter_of_an_hour() {
    let rig = Rig::with_chain(1).await;
    rig.store.verifier.trust_disk();
    // By then the gaps of an extent that is in no chain are over an hour.
    sleep(Duration::from_secs(4000)).await;
    rig.harm_base();
    sleep(Duration::from_secs(15 * 60 + 5)).await;
    assert!(!rig.confirms(1).await);
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_was_mended_into_memory_replaces_its_damaged_file_once_the_disk_has_room() {
    let rig = Rig::with_chain(0).await;
    let base = rig.base_of(0);
    rig.store.chains.index.lock().quarantine(&base, "the test says so");
    rig.is_full.store(true, Relaxed);
    let mut arrival = rig.store.cache.buffer_for(&seal(0)).await.unwrap();
    arrival.buffer.copy_from_slice(&bytes(0));
    let copy = ExtentCopy::of_whole(seal(0), arrival.buffer);
    rig.store
        .repairer
        .keep_mended(copy, arrival.counted, Durability::Memory, Default::default())
        .await
        .unwrap();
    let is_damaged = || rig.store.inventory_since(None).unwrap().damaged.contains(seal(0).id);
    sleep(Duration::from_secs(60)).await;
    assert!(is_damaged() && !rig.confirms(0).await);

    rig.is_full.store(false, Relaxed);
    sleep(Duration::from_secs(60)).await;
    assert!(!is_damaged() && rig.confirms(0).await);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_file_goes_only_once_its_replacement_is_read_back_whoever_writes_that() {
    for (writer, lies) in
        ["background", "settling", "put"].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let rig = Rig::with_chain(0).await;
        let base = rig.base_of(0);
        let path = base.file.get().unwrap().path().to_owned();
        rig.store.chains.index.lock().quarantine(&base, "the test says so");
        drop(base);
        rig.lies.store(lies, Relaxed);
        rig.add_chain(0, if writer == "put" { Durability::Disk } else { Durability::Memory }).await;
        if writer == "settling" {
            rig.store.verifier.settle(state(0), Durability::Disk, Check::Unchecked).await.unwrap();
        }
        sleep(Duration::from_secs(20)).await;
        rig.store.chains.files.keep_spares(|_, _| false);
        assert_eq!(path.exists(), lies, "{writer}");
    }
}

#[tokio::test]
async fn a_spoiled_replacement_hides_no_earlier_file_from_repair() {
    let rig = Rig::open(tempfile::tempdir().unwrap(), true);
    for lies in [false, true] {
        rig.lies.store(lies, Relaxed);
        rig.add_chain(0, Durability::Disk).await;
        let base = rig.base_of(0);
        rig.store.chains.index.lock().quarantine(&base, "the test says so");
    }
    let has_scraps = |skip| rig.store.chains.find_chunk_scraps(&seal(0), 0, skip).is_ok();
    assert_eq!([0, 1, 2].map(has_scraps), [true, true, false]);
}

#[tokio::test]
async fn a_store_whose_memory_is_full_folds_onto_its_disk() {
    let roomy = Rig::open(tempfile::tempdir().unwrap(), true);
    roomy.add_chain(30, Durability::Memory).await;
    let rig =
        Rig::open_with_memory(roomy.store.cache.memory.used(), u64::MAX, tempfile::tempdir().unwrap(), true);
    rig.add_chain(30, Durability::Memory).await;
    rig.free(0..27);
    rig.store.compactor.make_room_in_memory(LEN as u64).await.unwrap();
    for sequence in 27..=30 {
        assert!(rig.read(sequence).await == Some(bytes(sequence)), "version {sequence}");
    }
}

#[tokio::test]
async fn a_stop_saves_the_live_versions_although_the_deltas_of_deleted_ones_do_not_fit() {
    let (_, live_bytes) = Rig::with_chain(3).await.store.usage();
    let rig = Rig::open_within(2 * live_bytes, tempfile::tempdir().unwrap(), true);
    rig.add_chain(30, Durability::Memory).await;
    rig.free(0..27);
    rig.store.stop().await;
    let rig = rig.restart();
    for sequence in 27..=30 {
        assert!(rig.read(sequence).await == Some(bytes(sequence)), "version {sequence}");
    }
}

#[tokio::test]
async fn a_stop_saves_committed_versions_before_other_bytes() {
    let (_, live_bytes) = Rig::with_chain(3).await.store.usage();
    let rig = Rig::open_within(live_bytes, tempfile::tempdir().unwrap(), true);
    rig.add_chain(3, Durability::Memory).await;
    for State { id, digest } in (0..=3).map(state) {
        rig.store
            .verifier
            .confirm(id.publish, &[(0, digest)], Durability::Memory, Occasion::Commit)
            .await
            .unwrap();
    }
    let open = Seal::of(ExtentId { publish: PublishId { group: 2, sequence: 0 }, index: 0 }, &bytes(0));
    let mut arrival = rig.store.cache.buffer_for(&open).await.unwrap();
    arrival.buffer.copy_from_slice(&bytes(0));
    rig.store.ingest.save(open, arrival, Durability::Memory).await.unwrap();
    rig.store.stop().await;
    assert!(rig.restart().read(3).await == Some(bytes(3)));
}

#[tokio::test]
async fn a_drains_copy_is_refused_where_it_would_take_the_publishes_room() {
    let rig = Rig::open_within(1 << 20, tempfile::tempdir().unwrap(), true);
    rig.add_chain(0, Durability::Memory).await;
    for (durability, min_room_bytes, is_refused) in [
        (Durability::Disk, 1 << 19, false),
        (Durability::Disk, 1 << 21, true),
        (Durability::Memory, 1 << 21, false),
        (Durability::Memory, u64::MAX, true),
    ] {
        let State { id, digest } = state(1);
        let (sources, wanted_for, insists, archived, lacks_only_deltas) = Default::default();
        let order = RepairOrder {
            id,
            digest,
            durability,
            sources,
            wanted_for,
            insists,
            archived,
            lacks_only_deltas,
            min_room_bytes,
            more_archived: Vec::new(),
            hopeless_for: None,
        };
        let error = rig.store.repairer.repair(&session(), &order).await.unwrap_err();
        assert_eq!(error.kind == reshard_base::ErrorKind::Full, is_refused, "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_is_insisted_on_still_leaves_room_for_one_publish() {
    /// The least `--disk` with which a store that has live chains takes another base.
    async fn least_disk(save: fn(&Store, &ExtentCopy) -> Result<()>) -> u64 {
        let other = Seal::of(ExtentId { publish: PublishId { group: 2, sequence: 0 }, index: 0 }, &bytes(0));
        for disk_bytes in (0..1 << 20).step_by(8192) {
            let rig = Rig::open(tempfile::tempdir().unwrap(), false);
            // One publish's deltas must outweigh the base for which compaction keeps room.
            for index in 0..3 {
                rig.add_chain_of(index, 1, Durability::Disk).await;
            }
            let rig = Rig::open_within(disk_bytes, rig.dir, false);
            rig.store.chains.open_groups.send_replace([1].into());
            let mut arrival = rig.store.cache.buffer_for(&other).await.unwrap();
            arrival.buffer.copy_from_slice(&bytes(0));
            if save(&rig.store, &ExtentCopy::of_whole(other.clone(), arrival.buffer)).is_ok() {
                return disk_bytes;
            }
        }
        panic!("no disk took it")
    }
    let just_fits = least_disk(|store, copy| store.compactor.save_making_room(copy, 0)).await;
    let insisted = least_disk(|store, copy| store.compactor.save_copied(copy, 0, true)).await;
    let offered = least_disk(|store, copy| store.compactor.save_copied(copy, 0, false)).await;
    assert!(just_fits < insisted && insisted < offered, "{just_fits}, {insisted}, {offered}");
}
