//! Files that can't be read, disks that fail, the space that files take, and when they are scrubbed.

use std::{
    fs, io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{
        Barrier,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use reshard_base::ErrorKind;
use reshard_wire::{Durability, Seal, chain::State};
use rustix::io::Errno;
use tempfile::TempDir;
use tokio::{
    task::yield_now,
    time::{advance, sleep},
};

use super::chain_tests::JUST_PUBLISHED;
use super::{copy::ExtentCopy, header::Header, *};

const TOTAL_BYTES: u64 = 32 << 20;

#[derive(Default)]
struct Faults {
    /// What opening a file gives.
    read_error: Mutex<Option<Errno>>,
    write_error: Mutex<Option<Errno>>,
    /// If set, a listing ends with an error after so many files.
    lists_only: Mutex<Option<usize>>,
    /// Writes, and the opening of files, wait while it is locked.
    stall: Mutex<()>,
    /// If set, the file system is this small.
    is_small: AtomicBool,
    space_asked: AtomicU64,
    opened: AtomicU64,
}

struct FaultyDisk(Folder, Arc<Faults>);

fn taken_bytes(dir: &Path) -> u64 {
    let len = |file: io::Result<fs::DirEntry>| file.unwrap().metadata().unwrap().size();
    fs::read_dir(dir).unwrap().map(|file| len(file).next_multiple_of(4096)).sum()
}

impl Disk for FaultyDisk {
    fn dir(&self) -> &Path {
        self.0.dir()
    }

    fn list(&self) -> io::Result<Vec<io::Result<PathBuf>>> {
        let Some(count) = *self.1.lists_only.lock() else { return self.0.list() };
        Ok(self.0.list()?.into_iter().take(count).chain([Err(Errno::IO.into())]).collect())
    }

    fn space(&self) -> io::Result<Space> {
        if !self.1.is_small.load(Relaxed) {
            return self.0.space();
        }
        let free_bytes = TOTAL_BYTES.saturating_sub(taken_bytes(self.dir()));
        self.1.space_asked.fetch_add(1, Relaxed);
        Ok(Space { total_bytes: TOTAL_BYTES, free_bytes, free_files: None })
    }

    fn write(&self, path: &Path, new: bool, parts: [&[u8]; 3]) -> io::Result<Attributes> {
        drop(self.1.stall.lock());
        self.1.write_error.lock().map_or_else(|| self.0.write(path, new, parts), |errno| Err(errno.into()))
    }

    fn sync_names(&self) -> io::Result<()> {
        self.0.sync_names()
    }

    fn attributes(&self, path: &Path) -> io::Result<Attributes> {
        self.0.attributes(path)
    }

    fn read(&self, path: &Path) -> io::Result<Box<dyn FileReader>> {
        self.1.opened.fetch_add(1, Relaxed);
        drop(self.1.stall.lock());
        self.1.read_error.lock().map_or_else(|| self.0.read(path), |errno| Err(errno.into()))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.1.write_error.lock().map_or_else(|| self.0.remove(path), |errno| Err(errno.into()))
    }
}

struct Rig {
    dir: TempDir,
    faults: Arc<Faults>,
}

impl Rig {
    fn new() -> Self {
        Self { dir: tempfile::tempdir().unwrap(), faults: Arc::default() }
    }

    /// A store that does no background work.
    fn open(&self) -> Result<Arc<Store>> {
        let disk = Box::new(FaultyDisk(Folder::open(self.dir.path()).unwrap(), self.faults.clone()));
        let [memory, disk_budget] = ["its memory", "its disk"].map(|name| Budget::new(name, u64::MAX));
        Ok(Store::idle(Chains::open(Environment::real(), disk, NodeId(1), disk_budget)?, memory, false))
    }
}

async fn put(store: &Arc<Store>, index: u32, len: usize) -> State {
    try_put(store, index, len).await.unwrap()
}

async fn try_put(store: &Arc<Store>, index: u32, len: usize) -> Result<State> {
    let seal = Seal::of(ExtentId { publish: PublishId::default(), index }, &vec![0; len]);
    let (state, mut arrival) = (State::of(&seal), store.cache.buffer_for(&seal).await.unwrap());
    arrival.buffer.fill(0);
    store.ingest.save(seal, arrival, Durability::Disk).await.map(|()| state)
}

fn path_of(store: &Store, state: State) -> PathBuf {
    store.chains.find_readable(state.id, state.digest).unwrap().file.get().unwrap().path().to_owned()
}

#[tokio::test]
async fn a_missing_permission_stops_the_start() {
    let rig = Rig::new();
    put(&rig.open().unwrap(), 0, 64).await;
    *rig.faults.read_error.lock() = Some(Errno::ACCESS);
    let message = rig.open().err().unwrap().message;
    assert!(message.contains(".extent") && message.contains("Permission denied"), "{message}");
}

#[tokio::test]
async fn a_file_that_gave_an_error_at_the_start_counts_again_once_it_can_be_read() {
    let rig = Rig::new();
    let state = put(&rig.open().unwrap(), 0, 64).await;
    *rig.faults.read_error.lock() = Some(Errno::IO);
    let store = rig.open().unwrap();
    for error in [Some(Errno::IO), None] {
        *rig.faults.read_error.lock() = error;
        store.verifier.retry_unread().await;
        let inventory = store.inventory_since(None).unwrap();
        assert_eq!([inventory.nameless, !inventory.sound.contains(state.id)], [error.is_some(); 2]);
    }
    assert_eq!(store.usage().1, taken_bytes(rig.dir.path()));
}

#[tokio::test]
async fn files_that_an_error_hid_at_the_start_count_once_the_folder_can_be_listed() {
    let rig = Rig::new();
    let store = rig.open().unwrap();
    futures::future::join_all((0..3).map(|index| put(&store, index, 64))).await;
    *rig.faults.lists_only.lock() = Some(1);
    let store = rig.open().unwrap();
    let sound = || store.inventory_since(None).unwrap().sound.iter().count();
    store.verifier.retry_unread().await;
    put(&store, 3, 64).await;
    assert_eq!(sound(), 2);

    *rig.faults.lists_only.lock() = None;
    store.verifier.retry_unread().await;
    assert_eq!((sound(), store.usage().1), (4, taken_bytes(rig.dir.path())));
}

#[tokio::test]
async fn a_probe_that_a_crash_has_cut_short_is_no_damage() {
    let rig = Rig::new();
    let probe = rig.dir.path().join("probe-0123456789abcdef.extent");
    fs::write(&probe, []).unwrap();
    assert_eq!(rig.open().unwrap().chains.index.lock().damage_found(), 0);
    assert!(!probe.exists());
}

#[tokio::test]
async fn a_repeated_put_is_not_acknowledged_once_its_file_is_gone() {
    let rig = Rig::new();
    let store = rig.open().unwrap();
    let state = put(&store, 0, 64).await;
    assert_eq!(store.ingest.has(state, Durability::Disk).await, Ok(true));
    fs::remove_file(path_of(&store, state)).unwrap();
    assert_eq!(store.ingest.has(state, Durability::Disk).await, Ok(false));
}

/// A store with one extent, which watches its disk and its files.
async fn watched(rig: &Rig) -> (Arc<Store>, State) {
    let store = rig.open().unwrap();
    tokio::spawn(store.chains.clone().watch_disk());
    tokio::spawn(store.verifier.clone().watch_files());
    tokio::spawn(store.verifier.clone().scrub());
    let state = put(&store, 0, 64).await;
    (store, state)
}

/// Why its disk fails and whether it confirms the extent, ten seconds from now.
async fn soon(store: &Arc<Store>, State { id, digest }: State) -> (Option<String>, bool) {
    sleep(Duration::from_secs(10)).await;
    let confirmed =
        store.verifier.confirm(id.publish, &[(id.index, digest)], Durability::Disk, JUST_PUBLISHED).await;
    (store.disk_trouble().and_then(|trouble| trouble.failure), confirmed.is_ok())
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_refuses_writes_fails_unless_it_is_full_and_counts_again_once_it_works() {
    for (errno, failure) in [(Errno::ROFS, Some(Errno::ROFS.to_string())), (Errno::NOSPC, None)] {
        let rig = Rig::new();
        let (store, state) = watched(&rig).await;
        *rig.faults.write_error.lock() = Some(errno);
        assert!(try_put(&store, 1, 64).await.is_err());
        assert_eq!(soon(&store, state).await, (failure.clone(), failure.is_none()));
        *rig.faults.write_error.lock() = None;
        assert_eq!(soon(&store, state).await, (None, true));
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_that_could_not_be_deleted_counts_until_it_is() {
    let rig = Rig::new();
    let (store, state) = watched(&rig).await;
    *rig.faults.write_error.lock() = Some(Errno::ROFS);
    store.follow(vec![state.id.publish], Discard::default(), BTreeSet::new());
    store.chains.files.keep_spares(|_, _| false);
    assert_eq!([store.usage().1, taken_bytes(rig.dir.path())], [file_bytes(64); 2]);
    *rig.faults.write_error.lock() = None;
    sleep(Duration::from_millis(70_100)).await;
    assert_eq!([store.usage().1, taken_bytes(rig.dir.path())], [0; 2]);
}

#[tokio::test(start_paused = true)]
async fn an_idle_store_finds_that_its_disk_fails_every_read() {
    let rig = Rig::new();
    let (store, state) = watched(&rig).await;
    sleep(Duration::from_secs(250)).await;
    *rig.faults.read_error.lock() = Some(Errno::IO);
    assert_eq!(soon(&store, state).await, (Some(Errno::IO.to_string()), false));
}

#[tokio::test]
async fn a_store_that_has_found_damage_reads_back_what_repair_writes() {
    let rig = Rig::new();
    let store = rig.open().unwrap();
    let state = put(&store, 0, 64).await;
    let (damaged, path) =
        (store.chains.find_readable(state.id, state.digest).unwrap(), path_of(&store, state));
    *rig.faults.read_error.lock() = Some(Errno::IO);
    assert!(store.verifier.verify(&damaged).is_err());
    let arrival = store.cache.buffer_for(&damaged.seal).await.unwrap();
    let copy = ExtentCopy::of_whole(damaged.seal.clone(), arrival.buffer);
    let error = store
        .repairer
        .keep_mended(copy, arrival.counted, Durability::Disk, Default::default())
        .await
        .unwrap_err();
    assert_eq!((error.kind, path_of(&store, state)), (ErrorKind::Unavailable, path));
}

#[tokio::test(start_paused = true)]
async fn a_slow_read_fails_the_first_time_and_is_waited_for_when_it_is_asked_for_again() {
    let rig = Rig::new();
    let state = put(&rig.open().unwrap(), 0, 64).await;
    let store = rig.open().unwrap();
    let copy = store.chains.find_readable(state.id, state.digest).unwrap();
    for is_served in [false, true] {
        let (stall, opened) = (rig.faults.stall.lock(), rig.faults.opened.load(Relaxed));
        let take_three_seconds = async {
            while rig.faults.opened.load(Relaxed) == opened {
                yield_now().await;
            }
            advance(Duration::from_secs(3)).await;
            (0..12).for_each(|_| store.chains.files.health.tick());
            yield_now().await;
            drop(stall);
        };
        let (read, ()) = tokio::join!(biased; store.cache.read_once(&copy), take_three_seconds);
        assert_eq!(read.is_ok(), is_served);
        // The clock moves only once the thread has ended.
        sleep(Duration::from_secs(1)).await;
        store.chains.files.health.tick();
    }
}

#[tokio::test]
async fn small_files_count_as_the_whole_blocks_that_they_take() {
    let rig = Rig::new();
    let store = rig.open().unwrap();
    put(&store, 0, 64).await;
    assert_eq!([store.usage().1, file_bytes(64)], [taken_bytes(rig.dir.path()); 2]);
}

#[tokio::test]
async fn writes_that_queue_behind_a_stall_fill_the_disk_only_up_to_its_reserve() {
    const WRITERS: usize = 12;
    let (rig, body, barrier) = (Rig::new(), vec![0; 4 << 20], Barrier::new(WRITERS));
    rig.faults.is_small.store(true, Relaxed);
    let (files, stall) = (rig.open().unwrap().chains.files.clone(), rig.faults.stall.lock());
    let write = || {
        barrier.wait();
        files.write(&Header::of_spare(), &body, 0).map(drop).map_err(|error| error.kind)
    };
    let results = thread::scope(|scope| {
        let writers = [(); WRITERS].map(|()| scope.spawn(write));
        while rig.faults.space_asked.load(Relaxed) < WRITERS as u64 {
            thread::yield_now();
        }
        drop(stall);
        writers.map(|writer| writer.join().unwrap())
    });
    let fitting = (TOTAL_BYTES - TOTAL_BYTES / 32) / file_bytes(body.len());
    assert_eq!(results.iter().filter(|result| result.is_ok()).count() as u64, fitting);
    assert!(results.iter().all(|result| matches!(result, Ok(()) | Err(ErrorKind::Full))));
}

#[tokio::test(start_paused = true)]
async fn a_new_file_is_scrubbed_on_time_in_the_middle_of_a_long_pass() {
    let rig = Rig::new();
    let store = rig.open().unwrap();
    // The pace follows the length in the seal, so each of these stands in for an old file that takes half a second.
    for index in 1..=120 {
        let seal = Seal {
            id: ExtentId { publish: PublishId::default(), index },
            len: 32 << 20,
            sums: vec![0; 32],
            linear_sum: None,
        };
        let file = store.chains.files.write(&Header::of_extent(&seal), &[0], 0).unwrap();
        let old = ExtentCopy::of_file(seal, None, file, false);
        old.checked.store(true, Relaxed);
        store.chains.index.lock().insert_listed(old).unwrap();
    }
    tokio::spawn(store.verifier.clone().scrub());
    let new = put(&store, 0, 64).await;
    fs::File::options().write(true).open(path_of(&store, new)).unwrap().write_all_at(&[1], 4096).unwrap();
    sleep(Duration::from_secs(35)).await;
    assert!(store.inventory_since(None).unwrap().damaged.contains(new.id));
}

#[tokio::test(start_paused = true)]
async fn a_scrub_that_keeps_up_with_a_steady_publisher_is_never_overdue() {
    let rig = Rig::new();
    let store = rig.open().unwrap();
    tokio::spawn(store.verifier.clone().scrub());
    for index in 0..200 {
        put(&store, index, 64).await;
        sleep(Duration::from_millis(900)).await;
        assert!(!store.verifier.is_scrub_overdue(), "after {index} files");
    }
}
