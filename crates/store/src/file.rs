//! Extent files: their space, their reuse, and reading them with checks.
//!
//! Freed files of whole extents are overwritten, because a new file also needs its blocks and its name synced.
//! Deltas differ in length, and always get new files. A write that a crash
//! tears fails its checksums, and was never acknowledged. A file goes only once it is freed, however damaged it is.

use std::{
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use reshard_base::{Context, Error, Result, checksum};
use reshard_memory::{Budget, Buffer, Memory, Pool};
use reshard_plan::{CHUNK_BYTES, MAX_EXTENT_BYTES};
use reshard_proto::{Seal, chain::Link, salvage::Outline};
use reshard_session::Environment;
use tokio::time::Instant;

use super::{
    disk::{Disk, FileReader},
    fault::Fault,
    header::{DeltaFrame, HEADER_BYTES, Header, Label, read_link},
};

const SUFFIX: &str = "extent";
/// A delta is at most as long as its extent, and its frame adds less than a block.
const MAX_BODY_BYTES: usize = MAX_EXTENT_BYTES + HEADER_BYTES;
/// The most that is left free on the disk, so that the catalog's log can still be written.
const MAX_RESERVE_BYTES: u64 = 1 << 30;

/// A file on the disk, of a fixed size. Dropping it doesn't delete it.
struct Slot {
    path: PathBuf,
    len: usize,
    /// When it was made, or last freed.
    since: Instant,
}

/// A file that was on the disk at the start.
pub(super) enum Found {
    /// It is known which extent or delta it holds. Its bytes aren't checked yet, but it may have a `flaw` already.
    Named { seal: Seal, link: Option<Link>, file: ExtentFile, flaw: Option<String> },
    /// Its header is wrong or unreadable. `claim` is what stands in the seal's place.
    Nameless { claim: Option<Seal>, file: ExtentFile, why: String },
}

/// The store's files.
pub(super) struct Files {
    environment: Environment,
    disk: Box<dyn Disk>,
    budget: Arc<Budget>,
    spares: Mutex<Vec<Slot>>,
    /// Freed files that mustn't be reused. They go with the next unwanted spares, on a thread that may wait for a disk.
    condemned: Mutex<Vec<Slot>>,
    /// Buffers to read through. The allocator would keep one for every thread that has ever read.
    chunks: Arc<Pool>,
    /// Bytes that don't fit the budget: they were on the disk at the start, or they replace a damaged file.
    overdraft: Mutex<u64>,
}

/// A file that holds an extent. Once it is freed and its last reader is done, it is overwritten or deleted.
pub(super) struct ExtentFile {
    slot: Option<Slot>,
    files: Arc<Files>,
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
        let (spares, condemned, overdraft) = Default::default();
        let chunks = Pool::new(Budget::new("the buffers for reading", u64::MAX), false);
        let files = Arc::new(Self { environment, disk, budget, spares, condemned, chunks, overdraft });
        let mut found = Vec::new();
        let dir = files.disk.dir();
        let is_other = |path: &PathBuf| path.extension().is_none_or(|suffix| suffix != SUFFIX);
        for path in files.disk.list()?.into_iter().filter(|path| !path.as_ref().is_ok_and(is_other)) {
            match path.map_err(|error| Fault::of_file(format!("listing {dir:?}"), error)) {
                Ok(path) => found.extend(files.adopt(path)?),
                Err(Fault::Damaged(why)) => {
                    tracing::error!(why, "the folder is damaged, and hides some extents")
                }
                Err(fault) => return Err(fault.into()),
            }
        }
        Ok((files, found))
    }

    /// Takes charge of a file that was there at the start. A spare is deleted.
    fn adopt(self: &Arc<Self>, path: PathBuf) -> Result<Option<Found>> {
        let mut len = 0;
        let header = self.disk.read(&path).and_then(|file| {
            len = file.size()?.saturating_sub(HEADER_BYTES as u64).min(MAX_BODY_BYTES as u64) as usize;
            read_header(&*file)
        });
        let (label, why) = match header.map_err(|error| unreadable(&path, error)) {
            Ok(header) => {
                let label = header.label().context(|| format!("reading {path:?}"))?;
                (label, format!("the header of {path:?} is wrong"))
            }
            Err(Fault::Damaged(why)) => (Label::Damaged(None), why),
            Err(fault) => return Err(fault.into()),
        };
        let hold = |len| {
            let slot = Slot { path: path.clone(), len, since: Instant::now() };
            if self.budget.claim(slot.bytes()).is_err() {
                *self.overdraft.lock() += slot.bytes();
            }
            self.hold(slot)
        };
        let named = |seal: Seal, link: Option<Link>, flaw: Option<String>| {
            let full_len = link.as_ref().map_or(seal.len as usize, |link| DeltaFrame::of(link).len());
            let (file, flaw) =
                (hold(full_len), flaw.or((len < full_len).then(|| format!("{path:?} is too short"))));
            link.as_ref().inspect(|_| file.never_reuse());
            Some(Found::Named { seal, link, file, flaw })
        };
        Ok(match label {
            Label::Extent(seal) => named(seal, None, None),
            Label::Delta(link) => named(link.seal.clone(), Some(link), None),
            Label::Damaged(claim) => match self.second_link(&path, len) {
                Some(link) => named(link.seal.clone(), Some(link), Some(why)),
                None => Some(Found::Nameless { claim, file: hold(len.min(MAX_EXTENT_BYTES)), why }),
            },
            Label::Spare => {
                self.remove(&path);
                None
            }
        })
    }

    /// The link in the body of a file whose header is lost, if the file is a delta's.
    fn second_link(&self, path: &Path, len: usize) -> Option<Link> {
        let mut start = vec![0; len.min(HEADER_BYTES)];
        self.disk.read(path).and_then(|file| file.read_at(&mut start, HEADER_BYTES)).ok()?;
        // A whole extent's bytes could look like a link, but hardly like one that also gives the file's length.
        read_link(&start).filter(|link| DeltaFrame::of(link).len() == len)
    }

    /// A buffer of one chunk.
    pub fn chunk_buffer(&self) -> Result<Buffer> {
        self.chunks.take(CHUNK_BYTES)
    }

    pub fn used(&self) -> u64 {
        self.budget.used() + *self.overdraft.lock()
    }

    /// Writes a file, and returns once it would survive a loss of power. It may take `credit_bytes` more than
    /// the store may keep, for a caller that frees as much once it has written.
    pub fn write(self: &Arc<Self>, header: &Header, bytes: &[u8], credit_bytes: u64) -> Result<ExtentFile> {
        let spare = {
            let mut spares = self.spares.lock();
            spares.iter().rposition(|spare| spare.len == bytes.len()).map(|at| spares.remove(at))
        };
        let new = spare.is_none();
        let slot = spare.map_or_else(|| self.claim_or_make_room(bytes.len(), credit_bytes), Ok)?;
        self.fill(slot, new, header, bytes).map(|slot| self.hold(slot))
    }

    /// Makes a spare file with its blocks already written.
    pub fn prepare(&self, len: usize) -> Result<()> {
        // Pages that are only read cost no memory.
        let zeros = Memory::private(len)?;
        let slot = self.fill(self.claim(len, 0)?, true, &Header::of_spare(), &zeros)?;
        self.spares.lock().push(slot);
        Ok(())
    }

    /// Deletes the spares that `keep` refuses, by their length and how long they have been spare.
    pub fn keep_spares(&self, mut keep: impl FnMut(usize, Duration) -> bool) {
        let refused = |spare: &mut Slot| !keep(spare.len, spare.since.elapsed());
        let unwanted: Vec<_> = self.spares.lock().extract_if(.., refused).collect();
        let condemned = std::mem::take(&mut *self.condemned.lock());
        unwanted.into_iter().chain(condemned).for_each(|slot| self.delete(slot));
    }

    /// A file whose write or sync has failed is never used again: the kernel may have dropped its pages.
    fn fill(&self, slot: Slot, new: bool, header: &Header, bytes: &[u8]) -> Result<Slot> {
        match self
            .disk
            .write(&slot.path, new, [&header.0, bytes])
            .context(|| format!("writing {:?}", slot.path))
        {
            Ok(()) => Ok(slot),
            Err(error) => {
                self.delete(slot);
                Err(error)
            }
        }
    }

    fn claim_or_make_room(&self, len: usize, credit_bytes: u64) -> Result<Slot> {
        self.claim(len, 0).or_else(|_| {
            self.keep_spares(|_, _| false);
            self.claim(len, credit_bytes)
        })
    }

    fn claim(&self, len: usize, credit_bytes: u64) -> Result<Slot> {
        let path = self.disk.dir().join(format!("{:016x}.{SUFFIX}", self.environment.random_u64()));
        let slot = Slot { path, len, since: Instant::now() };
        let space = self.disk.space()?;
        let reserve = (space.total_bytes / 32).min(MAX_RESERVE_BYTES);
        if space.free_bytes + credit_bytes.min(reserve / 2) < slot.bytes() + reserve {
            return Err(Error::full(format!("the disk of {:?} is full", self.disk.dir())));
        }
        if let Err(error) = self.budget.claim(slot.bytes()) {
            let mut overdraft = self.overdraft.lock();
            if *overdraft + slot.bytes() > credit_bytes {
                return Err(error);
            }
            *overdraft += slot.bytes();
        }
        Ok(slot)
    }

    fn delete(&self, slot: Slot) {
        self.remove(&slot.path);
        let mut overdraft = self.overdraft.lock();
        let repaid = slot.bytes().min(*overdraft);
        *overdraft -= repaid;
        self.budget.give_back(slot.bytes() - repaid);
    }

    fn remove(&self, path: &Path) {
        match self.disk.remove(path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                tracing::warn!(%error, ?path, "can't delete an extent file; the file system may need a check");
            }
            _ => {}
        }
    }

    fn hold(self: &Arc<Self>, slot: Slot) -> ExtentFile {
        ExtentFile { slot: Some(slot), files: self.clone(), freed: false.into(), reusable: true.into() }
    }
}

impl Slot {
    fn bytes(&self) -> u64 {
        (HEADER_BYTES + self.len) as u64
    }
}

impl ExtentFile {
    fn slot(&self) -> &Slot {
        self.slot.as_ref().expect("present until dropped")
    }

    pub fn path(&self) -> &Path {
        &self.slot().path
    }

    /// What it takes of the budget.
    pub fn bytes(&self) -> u64 {
        self.slot().bytes()
    }

    /// Fills `bytes` with the extent's chunks from `first_chunk` on, checked.
    pub fn read(&self, seal: &Seal, first_chunk: usize, bytes: &mut [u8]) -> Result<(), Fault> {
        self.with_reader(|file| read_chunks(file, seal, first_chunk, bytes))
    }

    /// Reads a delta, unchecked.
    pub fn read_delta(&self, link: &Link) -> Result<Vec<u8>, Fault> {
        let mut delta = vec![0; link.len as usize];
        let start = HEADER_BYTES + DeltaFrame::of(link).delta().start;
        self.with_reader(|file| file.read_at(&mut delta, start)).map(|()| delta)
    }

    /// Syncs the file and its name, which a process that crashed may have left unsynced.
    pub fn sync(&self) -> Result<(), Fault> {
        self.with_reader(|file| file.sync())?;
        Ok(self.files.disk.sync_names().context(|| format!("syncing {:?}", self.files.disk.dir()))?)
    }

    /// Checks a whole extent's file on the disk.
    pub fn verify(&self, seal: &Seal) -> Result<(), Fault> {
        let (len, mut buffer) = (seal.len as usize, self.files.chunk_buffer()?);
        self.read_back(Label::Extent(seal.clone()), |file| {
            (0..len.div_ceil(CHUNK_BYTES)).try_for_each(|chunk| {
                read_chunks(file, seal, chunk, &mut buffer[..CHUNK_BYTES.min(len - chunk * CHUNK_BYTES)])
            })
        })
    }

    /// Checks a delta's file on the disk.
    pub fn verify_delta(&self, link: &Link) -> Result<(), Fault> {
        let frame = DeltaFrame::of(link);
        self.read_back(Label::Delta(link.clone()), |file| {
            let mut body = vec![0; frame.len()];
            file.read_at(&mut body, HEADER_BYTES)?;
            match frame.surrounds(&body) && checksum(&body[frame.delta()]) == link.sum {
                true => Ok(()),
                false => Err(io::Error::other("a delta's checksum is wrong")),
            }
        })
    }

    /// Reads past the page cache, and leaves nothing in it, so that checking every base takes no fresh memory.
    fn read_back(
        &self,
        label: Label,
        check_body: impl FnOnce(&dyn FileReader) -> io::Result<()>,
    ) -> Result<(), Fault> {
        self.with_reader(|file| {
            file.forget_cache()?;
            if read_header(file)?.label().ok() != Some(label) {
                return Err(io::Error::other("its header is wrong"));
            }
            check_body(file)?;
            file.forget_cache()
        })
    }

    /// Checksums the chunks as they are, for a file that has no seal to check them against.
    pub fn outline(&self) -> Result<Outline> {
        let (len, mut buffer) = (self.slot().len, self.files.chunk_buffer()?);
        let mut sums = Vec::new();
        for start in (0..len).step_by(CHUNK_BYTES) {
            let chunk = &mut buffer[..CHUNK_BYTES.min(len - start)];
            sums.push(match self.with_reader(|file| file.read_at(chunk, HEADER_BYTES + start)) {
                Ok(()) => Some(checksum(chunk)),
                Err(Fault::Damaged(_)) => None,
                Err(fault) => return Err(fault.into()),
            });
        }
        Ok(Outline { len: len as u32, sums })
    }

    fn with_reader<T>(&self, read: impl FnOnce(&dyn FileReader) -> io::Result<T>) -> Result<T, Fault> {
        let result = self.files.disk.read(self.path()).and_then(|file| read(&*file));
        result.map_err(|error| unreadable(self.path(), error))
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
        match *self.reusable.get_mut() {
            true => self.files.spares.lock().push(Slot { since: Instant::now(), ..slot }),
            false => self.files.condemned.lock().push(slot),
        }
    }
}

fn unreadable(path: &Path, error: io::Error) -> Fault {
    Fault::of_file(format!("reading {path:?}"), error)
}

/// A file that ends within its header may still have the seal, so zeros stand in for the rest.
fn read_header(file: &dyn FileReader) -> io::Result<Header> {
    let mut header = Header([0; HEADER_BYTES]);
    let len = file.size()?.min(HEADER_BYTES as u64) as usize;
    file.read_at(&mut header.0[..len], 0)?;
    Ok(header)
}

fn read_chunks(file: &dyn FileReader, seal: &Seal, first: usize, bytes: &mut [u8]) -> io::Result<()> {
    file.read_at(bytes, HEADER_BYTES + first * CHUNK_BYTES)?;
    match seal.matches(first, bytes) {
        true => Ok(()),
        false => Err(io::Error::other("a chunk's checksum is wrong")),
    }
}
