//! Extent files: their space and their reuse.
//!
//! Freed files of whole extents are overwritten, because a new file also needs its blocks and its name synced.
//! Deltas differ in length, and always get new files. A write that a crash
//! tears fails its checksums, and was never acknowledged. A file goes only once it is freed, however damaged it is.

mod found;
mod headroom;
mod probe;
mod reading;
mod remains;
mod whole;

use std::{
    collections::BTreeSet,
    io,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

pub(super) use found::Found;
use headroom::{Headroom, RoomForBase};
use parking_lot::{Condvar, Mutex};
pub(super) use reading::{Wanted, chunk_len};
pub(super) use remains::Form;
use reshard_base::{Context, Error, Result};
use reshard_memory::{Budget, Buffer, Memory, Pool};
use reshard_plan::CHUNK_BYTES;
use reshard_session::Environment;
use tokio::time::Instant;

use super::{
    disk::{Attributes, Disk, Space},
    header::{HEADER_BYTES, Header, Label},
    health::{Health, Timed},
    parity::{BLOCK_BYTES, Shape, Tail},
};

const SUFFIX: &str = "extent";
/// Starts the name of a file that only tests the disk.
const PROBE: &str = "probe-";
/// The most that is left free on the disk, so that the catalog's log can still be written.
const MAX_RESERVE_BYTES: u64 = 1 << 30;
/// The inodes that are left free for the catalog's files. Compaction and repair may take half of them.
const RESERVE_FILES: u64 = 8;

/// The least credit. It lets a write take the headroom, and no more.
pub(super) const HEADROOM_ONLY: u64 = 1;

/// A file on the disk, of a fixed size. Dropping it doesn't delete it.
struct Slot {
    path: PathBuf,
    /// The length of its body.
    len: usize,
    /// Only files of an earlier release, and those that can't be named, are taken to have none.
    has_tail: bool,
    /// Present if its body is coded.
    coded: Form,
    /// When it was made, or last freed.
    since: Instant,
    /// Present if it holds a delta.
    _room_for_base: Option<RoomForBase>,
}

/// The store's files.
pub(super) struct Files {
    environment: Environment,
    disk: Timed<dyn Disk>,
    pub health: Arc<Health>,
    /// Starts the names of its extent files.
    pub name_prefix: OnceLock<String>,
    /// The last writer group whose extents stay plain, once the leader has said.
    pub last_plain_group: Mutex<Option<u64>>,
    budget: Arc<Budget>,
    /// Until the folder has been listed to its end, the files that this process has taken charge of or made.
    known: Mutex<Option<BTreeSet<PathBuf>>>,
    headroom: Headroom,
    spares: Mutex<Vec<Slot>>,
    /// Freed files that mustn't be reused. They go with the next unwanted spares, on a thread that may wait for a disk.
    condemned: Mutex<Vec<Slot>>,
    /// Held while those are deleted, so that a write which needs their room waits for it.
    deleting: Mutex<()>,
    /// Freed files that the disk has refused to delete. They still count against the budget.
    undeleted: Mutex<Vec<Slot>>,
    /// Buffers to read through. The allocator would keep one for every thread that has ever read.
    chunks: Arc<Pool>,
    tails: Arc<Pool>,
    /// For the bodies of coded files.
    rooms: Arc<Pool>,
    coding_turns: whole::Turns,
    pub shrinkage: whole::Shrinkage,
    /// For the deltas of the chains that are being rebuilt.
    pub deltas: Arc<Pool>,
    /// Bytes that don't fit the budget: they were on the disk at the start, or they replace a damaged file.
    overdraft: Mutex<u64>,
    promised: Mutex<Promised>,
    promise_ended: Condvar,
}

/// The new files that are being written, which the file system may not have counted yet.
#[derive(Default)]
struct Promised {
    bytes: u64,
    files: u64,
}

/// Keeps free space of the file system for one new file, until it is dropped.
struct Promise<'a> {
    files: &'a Files,
    bytes: u64,
}

impl Drop for Promise<'_> {
    fn drop(&mut self) {
        let mut promised = self.files.promised.lock();
        promised.bytes -= self.bytes;
        promised.files -= 1;
        self.files.promise_ended.notify_all();
    }
}

/// A file that holds an extent. Once it is freed and its last reader is done, it is overwritten or deleted.
pub(super) struct ExtentFile {
    slot: Option<Slot>,
    files: Arc<Files>,
    /// How the file system described it when it was last written or read back.
    attributes: Mutex<Option<Attributes>>,
    freed: AtomicBool,
    reusable: AtomicBool,
}

impl Files {
    /// Opens the folder, and lists the files in it.
    pub fn open(
        environment: Environment,
        disk: Box<dyn Disk>,
        budget: Arc<Budget>,
    ) -> Result<(Arc<Self>, Vec<Found>)> {
        let buffers = Budget::new("the buffers for files", u64::MAX);
        let [chunks, tails, rooms, deltas] = [(); 4].map(|()| Pool::new(buffers.clone(), false));
        let health = Arc::<Health>::default();
        let disk = Timed { health: health.clone(), inner: disk };
        let files = Arc::new(Self {
            environment,
            disk,
            health,
            name_prefix: OnceLock::new(),
            last_plain_group: Mutex::default(),
            budget,
            known: Some(BTreeSet::new()).into(),
            headroom: Headroom::default(),
            spares: Mutex::default(),
            condemned: Mutex::default(),
            deleting: Mutex::default(),
            undeleted: Mutex::default(),
            chunks,
            tails,
            rooms,
            coding_turns: Default::default(),
            shrinkage: Default::default(),
            deltas,
            overdraft: Mutex::default(),
            promised: Mutex::default(),
            promise_ended: Condvar::new(),
        });
        let found = files.adopt_all()?;
        Ok((files, found))
    }

    pub fn dir(&self) -> &Path {
        self.disk.dir()
    }

    /// Whether no folder has its name, as after it was deleted or hidden.
    pub fn is_folder_gone(&self) -> bool {
        self.disk.attributes(self.dir()).is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
    }

    /// Writes a small file, reads it back and deletes it, to see whether that works and how long it takes. If a crash
    /// leaves it behind, its name shows that it is no damaged extent.
    pub fn probe(&self) {
        let path = self.new_path(PROBE);
        self.health.probe(|| probe::try_disk(&self.disk, &path));
        // A disk that fails would fill the log with this.
        _ = self.disk.remove(&path);
    }

    fn new_path(&self, prefix: &str) -> PathBuf {
        let path = self.disk.dir().join(format!("{prefix}{:016x}.{SUFFIX}", self.environment.random_u64()));
        self.known.lock().as_mut().map(|known| known.insert(path.clone()));
        path
    }

    /// A buffer of one chunk.
    pub fn chunk_buffer(&self) -> Result<Buffer> {
        self.chunks.take(CHUNK_BYTES)
    }

    /// The tail for a body of this length, to which the body is still to be added.
    pub fn begin_tail(&self, header: &Header, body_len: usize) -> Result<Tail> {
        Tail::new(Shape { body_len }, header, &self.tails)
    }

    /// Frees the memory that writing and checking files has needed.
    pub fn trim_buffers(&self) {
        [&self.chunks, &self.tails, &self.rooms].into_iter().for_each(|pool| pool.keep_spares(|_| false));
    }

    pub fn used(&self) -> u64 {
        self.budget.used() + *self.overdraft.lock()
    }

    /// How much more could be written beside the headroom, if the spares and the freed files made way.
    pub fn free_bytes(&self) -> Result<u64> {
        self.free_bytes_after(0, self.headroom.bytes())
    }

    /// The same once files of so many bytes have gone, with this headroom.
    pub fn free_bytes_after(&self, gone_bytes: u64, headroom_bytes: u64) -> Result<u64> {
        let space = self.disk.space()?;
        let bytes = |slots: &Mutex<Vec<Slot>>| slots.lock().iter().map(Slot::bytes).sum::<u64>();
        let idle = bytes(&self.spares) + bytes(&self.condemned) + gone_bytes;
        let in_budget = self.budget.limit().saturating_sub(self.used().saturating_sub(idle));
        let on_disk =
            (space.free_bytes + idle).saturating_sub(Self::bytes_to_leave(&space, 0, headroom_bytes));
        Ok(in_budget.saturating_sub(headroom_bytes).min(on_disk))
    }

    /// What a write must leave free on the file system. One with credit may take half of the reserve, and any other
    /// leaves as much more as a base needs beside that half.
    fn bytes_to_leave(space: &Space, credit_bytes: u64, headroom_bytes: u64) -> u64 {
        let reserve = reserve_bytes(space);
        match credit_bytes {
            0 => reserve + headroom_bytes.saturating_sub(reserve / 2),
            _ => reserve - credit_bytes.min(reserve / 2),
        }
    }

    /// Whether so many bytes of files would be within the budget.
    pub fn has_budget_for(&self, bytes: u64) -> bool {
        bytes <= self.budget.limit()
    }

    /// Fails unless so many more bytes fit the budget with its headroom, once the spares and the freed files have made way.
    pub fn check_headroom_for(&self, bytes: u64) -> Result<()> {
        let fits = || self.has_budget_for(self.used() + bytes);
        (!fits()).then(|| self.keep_spares(|_, _| false));
        fits().then_some(()).ok_or_else(|| self.budget.refusal(bytes))
    }

    /// The bytes in use that don't fit the budget.
    pub fn overdraft_bytes(&self) -> u64 {
        *self.overdraft.lock()
    }

    /// Writes a file, and returns once it would survive a loss of power. It may take the headroom, and
    /// `credit_bytes` more than the store may keep, for a caller that frees as much once it has written.
    pub fn write(self: &Arc<Self>, header: &Header, bytes: &[u8], credit_bytes: u64) -> Result<ExtentFile> {
        let mut tail = self.begin_tail(header, bytes.len())?;
        tail.add(0, bytes);
        self.write_with(header, bytes, &tail, credit_bytes)
    }

    /// [`Self::write`] for a body whose tail has been made.
    fn write_with(
        self: &Arc<Self>,
        header: &Header,
        bytes: &[u8],
        tail: &Tail,
        credit_bytes: u64,
    ) -> Result<ExtentFile> {
        let (room_for_base, coded) = match header.label() {
            Ok(Label::Delta(link)) => (Some(self.headroom.keep_for(link.seal.len)), None),
            Ok(Label::Coded(_, coded)) => (None, Some(coded)),
            _ => (None, None),
        };
        // A spare that was used again would make an overdraft last, or keep the headroom.
        if !self.has_budget_for(self.used() + self.headroom.bytes()) {
            self.keep_spares(|_, _| false);
        }
        let spare = {
            let mut spares = self.spares.lock();
            spares.iter().rposition(|spare| spare.len == bytes.len()).map(|at| spares.remove(at))
        };
        let parts = [&header.0, &bytes[..Shape { body_len: bytes.len() }.head_len()], tail.bytes()];
        // A spare may have been deleted or have gone bad while it waited.
        let (slot, attributes) = match spare.and_then(|spare| self.fill(spare, false, parts).ok()) {
            Some(filled) => filled,
            None => {
                let (slot, _promise) = self.claim_or_make_room(bytes.len(), credit_bytes)?;
                self.fill(slot, true, parts)?
            }
        };
        let file = self.hold(Slot { _room_for_base: room_for_base, coded, ..slot });
        *file.attributes.lock() = Some(attributes);
        Ok(file)
    }

    /// Makes a spare file with its blocks already written.
    pub fn prepare(&self, len: usize) -> Result<()> {
        // Pages that are only read cost no memory.
        let zeros = Memory::private(Shape { body_len: len }.file_len() - HEADER_BYTES)?;
        let (slot, _promise) = self.claim(len, 0)?;
        let (slot, _) = self.fill(slot, true, [&Header::of_spare().0, &[], &zeros])?;
        self.spares.lock().push(slot);
        Ok(())
    }

    /// Deletes the spares that `keep` refuses, by their length and how long they have been spare.
    pub fn keep_spares(&self, mut keep: impl FnMut(usize, Duration) -> bool) {
        let refused = |spare: &mut Slot| !keep(spare.len, spare.since.elapsed());
        let unwanted: Vec<_> = self.spares.lock().extract_if(.., refused).collect();
        self.condemned.lock().extend(unwanted);
        let _turn = self.deleting.lock();
        // Each stays in the list until it is gone, so that it counts as room however long that takes.
        let paths = Vec::from_iter(self.condemned.lock().iter().map(|slot| slot.path.clone()));
        for path in paths {
            let is_gone = self.remove(&path);
            let slot = self.condemned.lock().remove(0);
            self.note_deletion(slot, is_gone);
        }
    }

    #[cfg(test)]
    pub fn is_deleting(&self) -> bool {
        self.deleting.is_locked()
    }

    /// A file whose write or sync has failed is never used again: the kernel may have dropped its pages.
    fn fill(&self, slot: Slot, new: bool, parts: [&[u8]; 3]) -> Result<(Slot, Attributes)> {
        match self.disk.write(&slot.path, new, parts).context(|| format!("writing {:?}", slot.path)) {
            Ok(attributes) => Ok((slot, attributes)),
            Err(error) => {
                self.delete(slot);
                Err(error)
            }
        }
    }

    fn claim_or_make_room(&self, len: usize, credit_bytes: u64) -> Result<(Slot, Promise<'_>)> {
        self.claim(len, 0).or_else(|_| {
            self.keep_spares(|_, _| false);
            self.claim(len, credit_bytes)
        })
    }

    fn claim(&self, len: usize, credit_bytes: u64) -> Result<(Slot, Promise<'_>)> {
        let slot = Slot::new(self.new_path(self.name_prefix.get().map_or("", String::as_str)), len, true);
        let promise = self.promise(slot.bytes(), credit_bytes)?;
        let (mut overdraft, headroom_bytes) = (self.overdraft.lock(), self.headroom.bytes());
        let needed_bytes = self.budget.used() + *overdraft + slot.bytes() + headroom_bytes;
        if credit_bytes == 0 && headroom_bytes > 0 && !self.has_budget_for(needed_bytes) {
            let refusal = self.budget.refusal(slot.bytes()).message;
            return Err(Error::full(format!(
                "{refusal}, and {headroom_bytes} must stay free for compaction"
            )));
        }
        if let Err(error) = self.budget.claim(slot.bytes()) {
            if *overdraft + slot.bytes() > credit_bytes {
                return Err(error);
            }
            *overdraft += slot.bytes();
        }
        Ok((slot, promise))
    }

    /// Nothing tells how much of a write that is under way the file system has counted already. So a file that fits only
    /// if it has counted some waits for those writes, and is neither let into the reserve nor refused for nothing.
    fn promise(&self, bytes: u64, credit_bytes: u64) -> Result<Promise<'_>> {
        let mut promised = self.promised.lock();
        let files_to_leave = if credit_bytes == 0 { RESERVE_FILES } else { RESERVE_FILES / 2 };
        loop {
            let space = self.disk.space()?;
            let bytes_to_leave = Self::bytes_to_leave(&space, credit_bytes, self.headroom.bytes());
            let usable_bytes = space.free_bytes.saturating_sub(bytes_to_leave);
            let usable_files =
                space.free_files.map_or(u64::MAX, |free| free.get().saturating_sub(files_to_leave));
            if usable_bytes < bytes {
                return Err(Error::full(format!("the disk of {:?} is full", self.disk.dir())));
            }
            if usable_files == 0 {
                return Err(Error::full(format!(
                    "the disk of {:?} has too few free inodes",
                    self.disk.dir()
                )));
            }
            if usable_bytes >= promised.bytes + bytes && usable_files > promised.files {
                promised.bytes += bytes;
                promised.files += 1;
                return Ok(Promise { files: self, bytes });
            }
            self.promise_ended.wait(&mut promised);
        }
    }

    fn delete(&self, slot: Slot) {
        let is_gone = self.remove(&slot.path);
        self.note_deletion(slot, is_gone);
    }

    fn note_deletion(&self, slot: Slot, is_gone: bool) {
        match is_gone {
            true => self.give_back(slot.bytes()),
            false => self.undeleted.lock().push(slot),
        }
    }

    /// Tries again to delete what the disk has refused to.
    pub fn retry_deletions(&self) {
        let undeleted = std::mem::take(&mut *self.undeleted.lock());
        undeleted.into_iter().for_each(|slot| self.delete(slot));
    }

    fn give_back(&self, bytes: u64) {
        let mut overdraft = self.overdraft.lock();
        let repaid = bytes.min(*overdraft);
        *overdraft -= repaid;
        self.budget.give_back(bytes - repaid);
    }

    /// Tells whether the file is gone.
    fn remove(&self, path: &Path) -> bool {
        match self.disk.remove(path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                tracing::warn!(%error, ?path, "can't delete an extent file; the file system may need a check");
                false
            }
            _ => {
                self.known.lock().as_mut().map(|known| known.remove(path));
                true
            }
        }
    }

    fn hold(self: &Arc<Self>, slot: Slot) -> ExtentFile {
        ExtentFile {
            slot: Some(slot),
            files: self.clone(),
            attributes: None.into(),
            freed: false.into(),
            reusable: true.into(),
        }
    }
}

impl Slot {
    fn new(path: PathBuf, len: usize, has_tail: bool) -> Self {
        Self { path, len, has_tail, coded: None, since: Instant::now(), _room_for_base: None }
    }

    fn shape(&self) -> Option<Shape> {
        self.has_tail.then_some(Shape { body_len: self.len })
    }

    fn file_len(&self) -> usize {
        self.shape().map_or(HEADER_BYTES + self.len, Shape::file_len)
    }

    /// A file system gives whole blocks.
    fn bytes(&self) -> u64 {
        self.file_len().next_multiple_of(BLOCK_BYTES) as u64
    }
}

impl ExtentFile {
    fn slot(&self) -> &Slot {
        self.slot.as_ref().expect("present until dropped")
    }

    pub fn path(&self) -> &Path {
        &self.slot().path
    }

    /// The length of its body, which a spare must have to take its place.
    pub fn body_len(&self) -> usize {
        self.slot().len
    }

    /// What it takes of the budget.
    pub fn bytes(&self) -> u64 {
        self.slot().bytes()
    }

    /// Gives its bytes back to the budget and leaves it on the disk, because another handle answers for the same file.
    pub fn disown(&self) {
        self.files.give_back(self.bytes());
    }

    /// Keeps the file from ever holding another extent, since its blocks may be bad or its length is odd.
    pub fn never_reuse(&self) {
        self.reusable.store(false, Relaxed);
    }

    /// Lets the file be reused. Its header stays until then, so a restart may list the extent once more,
    /// and free it again.
    pub fn free(&self) {
        self.freed.store(true, Relaxed);
    }
}

impl Drop for ExtentFile {
    fn drop(&mut self) {
        let Some(slot) = self.slot.take().filter(|_| *self.freed.get_mut()) else { return };
        match *self.reusable.get_mut() && slot.has_tail {
            true => self.files.spares.lock().push(Slot::new(slot.path, slot.len, true)),
            false => self.files.condemned.lock().push(slot),
        }
    }
}

fn reserve_bytes(space: &Space) -> u64 {
    (space.total_bytes / 32).min(MAX_RESERVE_BYTES)
}
