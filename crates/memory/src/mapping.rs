//! Large buffers straight from the kernel, private or shared with other processes.

use std::{
    fmt, io,
    ops::{Deref, DerefMut, Range},
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    ptr::{self, NonNull},
    slice,
    sync::atomic::{AtomicU8, Ordering::Relaxed},
};

use reshard_base::{Context, Creator, Error, Result};
use rustix::{
    fs::{self, MemfdFlags, SealFlags},
    mm::{self, MapFlags, ProtFlags},
    param::page_size,
};

use crate::memory_limit;

/// The size of a huge page, and so the unit of [`Memory::populate_page`].
pub const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Populating locks the address space against `mmap` in other threads, so it goes in steps.
const POPULATE_STEP_BYTES: usize = 16 * HUGE_PAGE_BYTES;
/// From Linux 6.1. The libc crate has it for some targets only.
const MADV_COLLAPSE: libc::c_int = 25;

/// A mapping that starts at a huge page's boundary if it is long enough to hold one.
struct Region {
    start: NonNull<u8>,
    len: usize,
    /// The addresses to unmap. Those that alignment skipped are never accessible, and cost no memory.
    reserved: Range<usize>,
    creator: Creator,
}

// SAFETY: a region is plain memory that belongs to no thread.
unsafe impl Send for Region {}
// SAFETY: through a shared reference, safe code can only read it.
unsafe impl Sync for Region {}

impl Region {
    fn map(len: usize, protection: ProtFlags, file: Option<BorrowedFd<'_>>) -> io::Result<Self> {
        let mut region =
            Self { start: NonNull::dangling(), len, reserved: 0..0, creator: Creator::current() };
        if len == 0 {
            return Ok(region);
        }
        let alignment = if len >= HUGE_PAGE_BYTES { HUGE_PAGE_BYTES } else { page_size() };
        let room = len.saturating_add(alignment - page_size());
        // SAFETY: the kernel picks unused addresses.
        let base =
            unsafe { mm::mmap_anonymous(ptr::null_mut(), room, ProtFlags::empty(), MapFlags::PRIVATE)? };
        region.reserved = base.expose_provenance()..base.addr() + room;
        let start = base.map_addr(|address| address.next_multiple_of(alignment));
        // SAFETY: `len` bytes from `start` lie in the reservation, which nothing else uses.
        let start = unsafe {
            match file {
                Some(file) => mm::mmap(start, len, protection, MapFlags::SHARED | MapFlags::FIXED, file, 0)?,
                None => mm::mmap_anonymous(start, len, protection, MapFlags::PRIVATE | MapFlags::FIXED)?,
            }
        };
        region.start = NonNull::new(start.cast()).expect("nothing is mapped at address 0");
        // A forked child, such as a data loader, would pin the pages and make our writes copy them.
        region.advise(0..len, libc::MADV_DONTFORK);
        if len >= HUGE_PAGE_BYTES {
            region.advise(0..len, libc::MADV_HUGEPAGE);
        }
        Ok(region)
    }

    /// Returns whether the kernel took the advice. Only for advice that leaves the contents as they are.
    fn advise(&self, range: Range<usize>, advice: libc::c_int) -> bool {
        assert!(range.end <= self.len);
        // SAFETY: the range is inside the mapping, and the advice changes no byte.
        unsafe { libc::madvise(self.start.as_ptr().add(range.start).cast(), range.len(), advice) == 0 }
    }

    fn bytes(&self) -> &[u8] {
        // SAFETY: the bytes are mapped and readable for as long as the region lives.
        unsafe { slice::from_raw_parts(self.start.as_ptr(), self.len) }
    }
}

impl Drop for Region {
    fn drop(&mut self) {
        // A forked child doesn't have the mapping, and may have put something else in its place.
        if !self.reserved.is_empty() && self.creator.is_current() {
            let base = ptr::with_exposed_provenance_mut(self.reserved.start);
            // SAFETY: the reservation is ours, and no borrow of it outlives the region.
            let _ = unsafe { mm::munmap(base, self.reserved.len()) };
        }
    }
}

/// A writable buffer that starts as zeros. A forked child doesn't inherit it.
pub struct Memory {
    region: Region,
    file: Option<OwnedFd>,
}

impl Memory {
    /// Memory for this process alone. Fails with `Full`.
    pub fn private(len: usize) -> Result<Self> {
        Self::allocate(len, || {
            Ok(Self { region: Region::map(len, ProtFlags::READ | ProtFlags::WRITE, None)?, file: None })
        })
    }

    /// Memory that other processes can read through [`Memory::fd`], but neither write nor resize.
    pub fn shared(len: usize) -> Result<Self> {
        Self::allocate(len, || {
            let file = fs::memfd_create("reshard", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
            fs::ftruncate(&file, len as u64)?;
            let region = Region::map(len, ProtFlags::READ | ProtFlags::WRITE, Some(file.as_fd()))?;
            // FUTURE_WRITE spares the mapping that exists already.
            fs::fcntl_add_seals(
                &file,
                SealFlags::SHRINK | SealFlags::GROW | SealFlags::FUTURE_WRITE | SealFlags::SEAL,
            )?;
            Ok(Self { region, file: Some(file) })
        })
    }

    fn allocate(len: usize, make: impl FnOnce() -> io::Result<Self>) -> Result<Self> {
        let full = |cause: String| Error::full(format!("cannot allocate {len} bytes of memory: {cause}"));
        // The kernel would promise more than there is, and kill the process when it is touched.
        if len > POPULATE_STEP_BYTES && len as u64 > memory_limit() {
            return Err(full(format!("this process may use only {}", memory_limit())));
        }
        make().map_err(|error| full(error.to_string()))
    }

    /// The descriptor of shared memory, for a peer's [`Mapping::open`].
    pub fn fd(&self) -> Option<BorrowedFd<'_>> {
        self.file.as_ref().map(AsFd::as_fd)
    }

    /// The length in bytes.
    pub fn len(&self) -> usize {
        self.region.len
    }

    /// Whether the length is 0.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The first byte, for callers that share out disjoint parts themselves.
    pub fn as_ptr(&self) -> *mut u8 {
        self.region.start.as_ptr()
    }

    /// Takes every page fault now. It changes no byte, so other threads may be writing meanwhile.
    pub fn populate(&self) {
        for start in (0..self.len()).step_by(POPULATE_STEP_BYTES) {
            self.populate_range(start..self.len().min(start + POPULATE_STEP_BYTES));
        }
    }

    /// [`Memory::populate`] for the huge page with this index.
    pub fn populate_page(&self, index: usize) {
        self.populate_range(index * HUGE_PAGE_BYTES..self.len().min((index + 1) * HUGE_PAGE_BYTES));
    }

    fn populate_range(&self, range: Range<usize>) {
        if self.file.is_some() {
            self.collapse(range.clone());
        }
        // Linux before 5.14 doesn't know this advice.
        if !self.region.advise(range.clone(), libc::MADV_POPULATE_WRITE) {
            range.step_by(page_size()).for_each(|offset| self.touch(offset));
        }
    }

    /// Asks for huge pages in the one way that works for shared memory when `shmem_enabled` is `never`.
    fn collapse(&self, step: Range<usize>) {
        let whole = step.start..step.end - step.end % HUGE_PAGE_BYTES;
        if !whole.is_empty() {
            // The kernel passes over a huge page's range if none of it exists yet.
            whole.clone().step_by(HUGE_PAGE_BYTES).for_each(|offset| self.touch(offset));
            self.region.advise(whole, MADV_COLLAPSE);
        }
    }

    /// Takes a write fault without changing the byte, even if another thread is writing it.
    fn touch(&self, offset: usize) {
        assert!(offset < self.len());
        // SAFETY: the byte is mapped and writable, and an atomic swap of 0 for 0 loses nobody's write.
        let byte = unsafe { AtomicU8::from_ptr(self.as_ptr().add(offset)) };
        let _ = byte.compare_exchange(0, 0, Relaxed, Relaxed);
    }
}

impl Deref for Memory {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.region.bytes()
    }
}

impl AsRef<[u8]> for Memory {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl DerefMut for Memory {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: the mapping is writable, and the borrow is exclusive.
        unsafe { slice::from_raw_parts_mut(self.as_ptr(), self.len()) }
    }
}

impl fmt::Debug for Memory {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Memory({} bytes)", self.len())
    }
}

/// A read-only view of another process's [`Memory::shared`]. The creator's writes show through.
pub struct Mapping(Region);

impl Mapping {
    /// Maps the whole of the memory behind `fd`.
    pub fn open(fd: OwnedFd) -> Result<Self> {
        // Reading past the end of a file that has shrunk would kill this process.
        if !fs::fcntl_get_seals(&fd).is_ok_and(|seals| seals.contains(SealFlags::SHRINK)) {
            return Err(Error::invalid(
                "the passed file is not shared memory that is sealed against shrinking",
            ));
        }
        let map = || Region::map(fs::fstat(&fd)?.st_size as usize, ProtFlags::READ, Some(fd.as_fd()));
        map().map(Self).context(|| "cannot map shared memory")
    }
}

impl Deref for Mapping {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.0.bytes()
    }
}

impl fmt::Debug for Mapping {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Mapping({} bytes)", self.len())
    }
}
