//! Staging in a file, for a demand that doesn't fit in memory.
//!
//! The file is written and read with system calls and never mapped, so a failing disk gives an error and not a signal.
//! It has no name, and goes with its last descriptor.

use std::{
    fs::{self, File},
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::fs::{FileExt, OpenOptionsExt},
    },
    path::PathBuf,
    sync::Arc,
};

use reshard_base::{Context, Error, Hash, Result};
use reshard_memory::Budget;
use reshard_plan::Plan;
use reshard_proto::message::ParcelName;
use rustix::{
    fs::{FallocateFlags, fallocate, fstatvfs},
    io::Errno,
};

/// The most that a spill file leaves free on its disk, for the catalog's log and the store's next deltas.
const MAX_RESERVE_BYTES: u64 = 1 << 30;
/// On a small disk it leaves one part in this many.
const RESERVE_SHARE: u64 = 20;

/// Where a node keeps spill files, and how much they may take.
pub struct SpillFolder {
    dir: PathBuf,
    budget: Arc<Budget>,
}

impl SpillFolder {
    /// Takes over `dir`. A crash between making a file and unlinking it may have left one there.
    pub fn open(dir: PathBuf, budget: Arc<Budget>) -> Self {
        _ = fs::remove_dir_all(&dir);
        Self { dir, budget }
    }

    /// A file of `len` bytes whose blocks are reserved. `unique` is a random number.
    pub(crate) fn create(&self, len: u64, unique: u64) -> Result<SpillFile> {
        self.budget.claim(len)?;
        let created = self.create_files(len, unique).inspect_err(|_| self.budget.give_back(len));
        let (writable, readable) =
            created.context(|| format!("cannot stage {len} bytes in {:?}", self.dir))?;
        Ok(SpillFile { id: unique, writable, readable, len, budget: self.budget.clone() })
    }

    fn create_files(&self, len: u64, unique: u64) -> Result<(File, File)> {
        reshard_net::create_dir(&self.dir)?;
        let path = self.dir.join(format!("{unique:016x}"));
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

/// The node's side of one spill file.
pub(crate) struct SpillFile {
    pub id: u64,
    writable: File,
    readable: File,
    len: u64,
    budget: Arc<Budget>,
}

impl SpillFile {
    pub fn write(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.writable.write_all_at(bytes, offset).context(|| "cannot write the spill file")
    }

    pub fn read(&self, offset: u64, bytes: &mut [u8]) -> Result<()> {
        self.readable.read_exact_at(bytes, offset).context(|| "cannot read the spill file")
    }

    /// A descriptor that can only read.
    pub fn fd(&self) -> BorrowedFd<'_> {
        self.readable.as_fd()
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        self.budget.give_back(self.len);
    }
}

/// A reader's side of one spill file.
pub struct Spilled {
    file: File,
    /// The checksum that a store gave each parcel.
    sums: Vec<u64>,
    demand: Hash,
    digests: Vec<Hash>,
    plan: Arc<Plan>,
}

impl Spilled {
    /// Takes what the node said of the file. `digests` are those of all the version's extents.
    pub fn new(file: OwnedFd, sums: Vec<u64>, demand: Hash, digests: Vec<Hash>, plan: Arc<Plan>) -> Self {
        Self { file: file.into(), sums, demand, digests, plan }
    }

    /// Reads what the file has of one extent, and checks it. `buffer` must have exactly that length.
    pub fn read(&self, extent: u32, mut buffer: &mut [u8]) -> Result<()> {
        for index in self.plan.parcels_of(extent) {
            let parcel = self.plan.parcel(index);
            let bytes = buffer.split_off_mut(..parcel.len as usize).expect("the parcels make up the buffer");
            self.file.read_exact_at(bytes, parcel.offset)?;
            let name = |&digest| ParcelName { digest, demand: self.demand, order: self.plan.order(), index };
            let found = self.digests.get(parcel.extent as usize).map(|digest| name(digest).checksum(bytes));
            if found.is_none() || found.as_ref() != self.sums.get(index as usize) {
                return Err(Error::unavailable(format!("parcel {index} is damaged")));
            }
        }
        Ok(())
    }
}
