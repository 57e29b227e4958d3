//! Staging in a file, for a demand that doesn't fit in memory.
//!
//! The file is written and read with system calls and never mapped, so a failing disk gives an error and not a signal.
//! It has no name, and goes with its last descriptor.

use std::{
    fs::{self, File},
    os::{
        fd::{AsFd, BorrowedFd},
        unix::fs::{FileExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
    pin::pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use reshard_base::{Context, Error, Result};
use reshard_memory::Budget;
use reshard_plan::{Plan, Seams};
use reshard_session::Environment;
use rustix::{
    fs::{FallocateFlags, fallocate, fstatvfs},
    io::Errno,
};
use tokio::time::{Instant, timeout};

use crate::spilled::{Record, Spares, file_len};

/// The most that a spill file leaves free on its disk, for the catalog's log and the store's next deltas.
const MAX_RESERVE_BYTES: u64 = 1 << 30;
/// On a small disk it leaves one part in this many.
const RESERVE_SHARE: u64 = 20;
/// How long the disk may leave all its calls unanswered. Readers then pull from the stores, into their own memory.
const HUNG_AFTER: Duration = Duration::from_secs(15);
/// A file's name is a random number, in this many hexadecimal digits.
const NAME_DIGITS: usize = 16;

/// Where a node keeps spill files, and how much they may take.
pub struct SpillFolder {
    dir: PathBuf,
    budget: Arc<Budget>,
    /// How many calls are on the disk, and since when none has ended.
    calls: Mutex<(usize, Instant)>,
}

impl SpillFolder {
    /// Takes over `dir`, which may be a link or a mount. A crash between making a file and unlinking it may have left
    /// one there.
    pub fn open(dir: PathBuf, budget: Arc<Budget>) -> Self {
        let is_ours = |name: &[u8]| name.len() == NAME_DIGITS && name.iter().all(u8::is_ascii_hexdigit);
        for entry in fs::read_dir(&dir).into_iter().flatten().flatten() {
            if is_ours(entry.file_name().as_encoded_bytes()) {
                _ = fs::remove_file(entry.path());
            }
        }
        Self { dir, budget, calls: Mutex::new((0, Instant::now())) }
    }

    /// Claims room for a plan's file, which is made at its first use, so this never waits for the disk. `unique` is a
    /// random number, and `no_memory` says why a file is needed.
    pub(crate) fn claim(
        self: &Arc<Self>,
        plan: &Plan,
        seams: Seams,
        unique: u64,
        no_memory: Error,
    ) -> Result<SpillFile> {
        let len = file_len(plan);
        self.time_left()?;
        self.budget.claim(len).map_err(|error| no_room(&no_memory, &error))?;
        let room = Room {
            folder: self.clone(),
            len,
            no_memory,
            files: OnceLock::new(),
            refuses_writes: false.into(),
        };
        Ok(SpillFile { id: unique, seams, spares: Spares::default(), room: Arc::new(room) })
    }

    /// The folder, if its disk counts as hung.
    pub(crate) fn hung_dir(&self) -> Option<&Path> {
        self.time_left().is_err().then_some(&self.dir)
    }

    /// How long until the disk could count as hung. It fails if that is so already.
    fn time_left(&self) -> Result<Duration> {
        let (calls, since) = *self.calls.lock();
        let left = if calls == 0 { HUNG_AFTER } else { HUNG_AFTER.saturating_sub(since.elapsed()) };
        if left.is_zero() {
            let seconds = since.elapsed().as_secs();
            return Err(Error::unavailable(format!("the disk of {:?} has hung for {seconds} s", self.dir)));
        }
        Ok(left)
    }

    /// Runs `work`, which uses the disk, and stops waiting for it once the disk counts as hung.
    pub(crate) async fn watch<T: Send + 'static>(
        self: &Arc<Self>,
        environment: &Environment,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.time_left()?;
        let call = Call::begin(self.clone());
        let mut work = pin!(environment.blocking(move || {
            let _call = call;
            work()
        }));
        loop {
            if let Ok(outcome) = timeout(self.time_left()?, &mut work).await {
                return outcome;
            }
        }
    }

    /// Makes a file whose blocks are reserved, and opens it for writing and for reading.
    fn create(&self, len: u64, unique: u64) -> Result<(File, File)> {
        reshard_net::create_dir(&self.dir)?;
        let path = self.dir.join(format!("{unique:0NAME_DIGITS$x}"));
        let writable = File::options().read(true).write(true).create_new(true).mode(0o600).open(&path)?;
        let readable = File::open(&path);
        fs::remove_file(&path)?;
        let disk = fstatvfs(&writable).map_err(std::io::Error::from)?;
        let reserve = (disk.f_blocks * disk.f_frsize / RESERVE_SHARE).min(MAX_RESERVE_BYTES);
        let free = (disk.f_bavail * disk.f_frsize).saturating_sub(reserve);
        if len > free {
            return Err(Error::full(format!("its disk has {free} to spare")));
        }
        match fallocate(&writable, FallocateFlags::empty(), 0, len) {
            // Such a file system takes blocks as they are written.
            Ok(()) | Err(Errno::OPNOTSUPP) => Ok((writable, readable?)),
            Err(errno) => Err(std::io::Error::from(errno).into()),
        }
    }
}

fn no_room(no_memory: &Error, no_file: &Error) -> Error {
    Error::full(format!("{}, and {}", no_memory.message, no_file.message))
}

/// A call that is on the disk until this is dropped.
struct Call(Arc<SpillFolder>);

impl Call {
    fn begin(folder: Arc<SpillFolder>) -> Self {
        let mut calls = folder.calls.lock();
        *calls = (calls.0 + 1, if calls.0 == 0 { Instant::now() } else { calls.1 });
        drop(calls);
        Self(folder)
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        let mut calls = self.0.calls.lock();
        *calls = (calls.0 - 1, Instant::now());
    }
}

/// The node's side of one spill file. Its calls block.
pub(crate) struct SpillFile {
    pub id: u64,
    pub seams: Seams,
    pub spares: Spares,
    room: Arc<Room>,
}

/// A file on the disk, and its share of the budget.
struct Room {
    folder: Arc<SpillFolder>,
    refuses_writes: AtomicBool,
    len: u64,
    no_memory: Error,
    /// For writing, and for reading.
    files: OnceLock<Result<(File, File)>>,
}

impl SpillFile {
    /// The same file under a new id, to be filled once more with the same bytes. Its readers may go on reading meanwhile.
    pub fn again(&self, id: u64) -> Option<Self> {
        let again =
            || Self { id, seams: self.seams.clone(), spares: Spares::default(), room: self.room.clone() };
        (!self.room.refuses_writes.load(Relaxed)).then(again)
    }

    pub fn folder(&self) -> &Arc<SpillFolder> {
        &self.room.folder
    }

    /// Makes the file, unless that has been tried.
    pub fn files(&self) -> Result<&(File, File)> {
        let Room { folder, len, no_memory, files, .. } = &*self.room;
        let create = || {
            let files = folder.create(*len, self.id);
            let files = files.context(|| format!("cannot stage {len} bytes in {:?}", folder.dir));
            files.map_err(|error| no_room(no_memory, &error))
        };
        files.get_or_init(create).as_ref().map_err(Clone::clone)
    }

    pub fn write(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let written = self.files()?.0.write_all_at(bytes, offset);
        self.room.refuses_writes.fetch_or(written.is_err(), Relaxed);
        written.context(|| "cannot write the spill file")
    }

    pub fn write_parcel(&self, record: &Record, parcel: &[u8]) -> Result<()> {
        record.write(&self.spares, parcel, |offset, bytes| self.write(offset, bytes))
    }

    pub fn read_parcel(&self, record: &Record) -> Result<Vec<u8>> {
        record.read_back(&self.spares, |offset, bytes| {
            self.files()?.1.read_exact_at(bytes, offset).context(|| "cannot read the spill file")
        })
    }

    /// A descriptor that can only read.
    pub fn fd(&self) -> BorrowedFd<'_> {
        self.files().expect("only a file that has been filled is lent").1.as_fd()
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        self.folder.budget.give_back(self.len);
    }
}
