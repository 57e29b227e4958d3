//! Extent files. Each holds one extent behind a header that says which, so there is no index to keep in step.
//!
//! | Bytes | Contents |
//! |---|---|
//! | 0..8 | The checksum of bytes 8..4096 |
//! | 8..16 | `RSHDEXT` and the format's version, one byte |
//! | 16..4096 | The extent's [`Seal`], then zeros |
//! | 4096.. | The extent |
//!
//! Files are overwritten, because a new file also needs its blocks and its name synced. A write that a crash
//! tears fails its checksums, and was never acknowledged.

use std::{
    fs::{self, File},
    io,
    ops::Range,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use reshard_base::{Context, Error, ErrorKind, Result, checksum, decode, encode, random_u64};
use reshard_net::{Budget, Memory, Pool};
use reshard_plan::CHUNK_BYTES;
use reshard_proto::Seal;
use rustix::{
    fs::{Advice, fadvise, fstatvfs},
    io::Errno,
};

use super::direct::write_from_start;

const HEADER_BYTES: usize = 4096;
const MAGIC: &[u8; 7] = b"RSHDEXT";
const FORMAT: u8 = 1;
const SUFFIX: &str = "extent";
/// The most that is left free on the disk, so that the catalog's log can still be written.
const MAX_RESERVE_BYTES: u64 = 1 << 30;

/// A file on the disk, of a fixed size. Dropping it doesn't delete it.
struct Slot {
    path: PathBuf,
    len: usize,
    /// When it was made, or last freed.
    since: Instant,
}

/// The extents that were on the disk at the start.
type Found = Vec<(Seal, ExtentFile)>;

/// The folder of extent files.
pub(super) struct Files {
    dir: PathBuf,
    handle: File,
    budget: Arc<Budget>,
    spares: Mutex<Vec<Slot>>,
    /// Buffers to read through. The allocator would keep one for every thread that has ever read.
    chunks: Arc<Pool>,
    /// Bytes that were on the disk at the start and don't fit the budget.
    overdraft: Mutex<u64>,
}

/// A file that holds an extent. Once it is freed and its last reader is done, it is overwritten or deleted.
pub(super) struct ExtentFile {
    slot: Option<Slot>,
    files: Arc<Files>,
    freed: AtomicBool,
    damaged: AtomicBool,
}

impl Files {
    /// Opens the folder, and lists the extents in it. Their bytes aren't checked yet.
    pub fn open(dir: &Path, budget: Arc<Budget>) -> Result<(Arc<Self>, Found)> {
        crate::folder::create_dir(dir)?;
        let (handle, spares, overdraft) = (File::open(dir)?, Mutex::default(), Mutex::default());
        let chunks = Pool::new(Budget::new("the buffers for reading", u64::MAX), false);
        let files = Arc::new(Self { dir: dir.to_owned(), handle, budget, spares, chunks, overdraft });
        let mut extents = Vec::new();
        for entry in fs::read_dir(dir)? {
            let path = entry?.path();
            if path.extension().is_none_or(|suffix| suffix != SUFFIX) {
                continue;
            }
            let header = match read_header(&path) {
                // The file stays, in case the disk reads it at the next start. Repair makes another copy.
                Err(error) if is_bad_sector(&error) => {
                    tracing::warn!(%error, ?path, "an extent file can't be read, and is passed over");
                    continue;
                }
                header => header.context(|| format!("reading {path:?}"))?,
            };
            let Some(seal) = header else {
                fs::remove_file(&path)?;
                continue;
            };
            let slot = Slot { path, len: seal.len as usize, since: Instant::now() };
            if files.budget.claim(slot.bytes()).is_err() {
                *files.overdraft.lock() += slot.bytes();
            }
            extents.push((seal, files.hold(slot)));
        }
        Ok((files, extents))
    }

    pub fn used(&self) -> u64 {
        self.budget.used() + *self.overdraft.lock()
    }

    /// Writes an extent, and returns once it would survive a loss of power.
    pub fn write(self: &Arc<Self>, seal: &Seal, bytes: &[u8]) -> Result<ExtentFile> {
        let spare = {
            let mut spares = self.spares.lock();
            spares.iter().rposition(|spare| spare.len == bytes.len()).map(|at| spares.remove(at))
        };
        let new = spare.is_none();
        let slot = spare.map_or_else(|| self.claim_or_make_room(bytes.len()), Ok)?;
        let write = |file: &File| write_from_start(file, [&header(seal).0, bytes]);
        self.fill(slot, new, write).map(|slot| self.hold(slot))
    }

    /// Makes a spare file with its blocks already written.
    pub fn prepare(&self, len: usize) -> Result<()> {
        let slot = self.claim(len)?;
        // Pages that are only read cost no memory.
        let write = |file: &File| {
            let zeros = Memory::private(len).map_err(io::Error::other)?;
            write_from_start(file, [&Header([0; HEADER_BYTES]).0, &zeros])
        };
        self.fill(slot, true, write).map(|slot| self.spares.lock().push(slot))
    }

    /// Deletes the spares that `keep` refuses, by their length and how long they have been spare.
    pub fn keep_spares(&self, mut keep: impl FnMut(usize, Duration) -> bool) {
        let refused = |spare: &mut Slot| !keep(spare.len, spare.since.elapsed());
        let unwanted: Vec<_> = self.spares.lock().extract_if(.., refused).collect();
        unwanted.into_iter().for_each(|slot| self.delete(slot));
    }

    /// A file whose write or sync has failed is never used again: the kernel may have dropped its pages.
    fn fill(&self, slot: Slot, new: bool, write: impl FnOnce(&File) -> io::Result<()>) -> Result<Slot> {
        let filled =
            File::options().write(true).create_new(new).mode(0o600).open(&slot.path).and_then(|file| {
                write(&file)?;
                file.sync_data()?;
                if new { self.handle.sync_all() } else { Ok(()) }
            });
        match filled.context(|| format!("writing {:?}", slot.path)) {
            Ok(()) => Ok(slot),
            Err(error) => {
                self.delete(slot);
                Err(error)
            }
        }
    }

    fn claim_or_make_room(&self, len: usize) -> Result<Slot> {
        self.claim(len).or_else(|_| {
            self.keep_spares(|_, _| false);
            self.claim(len)
        })
    }

    fn claim(&self, len: usize) -> Result<Slot> {
        let path = self.dir.join(format!("{:016x}.{SUFFIX}", random_u64()));
        let slot = Slot { path, len, since: Instant::now() };
        let disk = fstatvfs(&self.handle).map_err(io::Error::from)?;
        let reserve = (disk.f_blocks * disk.f_frsize / 32).min(MAX_RESERVE_BYTES);
        if disk.f_bavail * disk.f_frsize < slot.bytes() + reserve {
            return Err(Error::full(format!("the disk of {:?} is full", self.dir)));
        }
        self.budget.claim(slot.bytes()).map(|()| slot)
    }

    fn delete(&self, slot: Slot) {
        if let Err(error) = fs::remove_file(&slot.path) {
            tracing::debug!(%error, path = ?slot.path, "can't delete an extent file");
        }
        let mut overdraft = self.overdraft.lock();
        let repaid = slot.bytes().min(*overdraft);
        *overdraft -= repaid;
        self.budget.give_back(slot.bytes() - repaid);
    }

    fn hold(self: &Arc<Self>, slot: Slot) -> ExtentFile {
        ExtentFile { slot: Some(slot), files: self.clone(), freed: false.into(), damaged: false.into() }
    }
}

impl Slot {
    fn bytes(&self) -> u64 {
        (HEADER_BYTES + self.len) as u64
    }
}

impl ExtentFile {
    fn path(&self) -> &Path {
        &self.slot.as_ref().expect("present until dropped").path
    }

    /// Fills `bytes` with the whole extent, checked. [`ErrorKind::NotFound`] means that the copy is damaged.
    pub fn read(&self, seal: &Seal, bytes: &mut [u8]) -> Result<()> {
        self.checked(|| read_chunks(&File::open(self.path())?, seal, 0, bytes))
    }

    /// Shows `visit` each chunk that `span` touches, checked, with its offset. It fails as [`Self::read`] does.
    pub fn scan(&self, seal: &Seal, span: Range<usize>, mut visit: impl FnMut(&[u8], usize)) -> Result<()> {
        let mut buffer = self.files.chunks.take(CHUNK_BYTES)?;
        self.checked(|| {
            let file = File::open(self.path())?;
            for index in span.start / CHUNK_BYTES..span.end.div_ceil(CHUNK_BYTES) {
                let start = index * CHUNK_BYTES;
                let chunk = &mut buffer[..CHUNK_BYTES.min(seal.len as usize - start)];
                read_chunks(&file, seal, index, chunk)?;
                visit(chunk, start);
            }
            Ok(())
        })
    }

    /// Syncs the whole file, which a process that crashed may have left unsynced, and checks it on the disk.
    pub fn verify(&self, seal: &Seal) -> Result<()> {
        self.checked(|| {
            let file = File::open(self.path())?;
            file.sync_data()?;
            self.files.handle.sync_all()?;
            fadvise(&file, 0, None, Advice::DontNeed)?;
            if read_header(self.path())?.as_ref() != Some(seal) {
                return Err(io::ErrorKind::InvalidData.into());
            }
            Ok(())
        })?;
        self.scan(seal, 0..seal.len as usize, |_, _| {})
    }

    fn checked<T>(&self, read: impl FnOnce() -> io::Result<T>) -> Result<T> {
        use io::ErrorKind::*;
        read().map_err(|error| {
            let damaged =
                is_bad_sector(&error) || matches!(error.kind(), InvalidData | UnexpectedEof | NotFound);
            self.damaged.fetch_or(damaged, Relaxed);
            let kind = if damaged { ErrorKind::NotFound } else { ErrorKind::Unavailable };
            Error { kind, message: format!("reading {:?}: {error}", self.path()) }
        })
    }

    /// Lets the file be reused. Its header stays until then, so a restart may list the extent once more,
    /// and free it again.
    pub fn free(&self) {
        self.freed.store(true, Relaxed);
    }
}

impl Drop for ExtentFile {
    fn drop(&mut self) {
        match self.slot.take() {
            Some(slot) if *self.damaged.get_mut() => self.files.delete(slot),
            Some(slot) if *self.freed.get_mut() => {
                self.files.spares.lock().push(Slot { since: Instant::now(), ..slot })
            }
            _ => {}
        }
    }
}

fn is_bad_sector(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

/// Aligned, so that the disk can take it straight from memory.
#[repr(align(4096))]
struct Header([u8; HEADER_BYTES]);

fn header(seal: &Seal) -> Header {
    let (mut header, fields) = ([0; HEADER_BYTES], [&MAGIC[..], &[FORMAT], &encode(seal)].concat());
    header[8..][..fields.len()].copy_from_slice(&fields);
    let sum = checksum(&header[8..]);
    header[..8].copy_from_slice(&sum.to_le_bytes());
    Header(header)
}

/// `None` for a spare, and for a header that is torn or damaged.
fn read_header(path: &Path) -> io::Result<Option<Seal>> {
    let mut header = [0; HEADER_BYTES];
    match File::open(path)?.read_exact_at(&mut header, 0) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
        read => read?,
    }
    if header[..8] != checksum(&header[8..]).to_le_bytes() || !header[8..].starts_with(MAGIC) {
        return Ok(None);
    }
    match header[15] {
        FORMAT => decode(&header[16..], "an extent's header").map(Some).map_err(io::Error::other),
        format => Err(io::Error::other(format!("it has format {format}, and this release reads {FORMAT}"))),
    }
}

fn read_chunks(file: &File, seal: &Seal, first: usize, bytes: &mut [u8]) -> io::Result<()> {
    file.read_exact_at(bytes, (HEADER_BYTES + first * CHUNK_BYTES) as u64)?;
    match seal.matches(first, bytes) {
        true => Ok(()),
        false => Err(io::Error::new(io::ErrorKind::InvalidData, "a chunk's checksum is wrong")),
    }
}
