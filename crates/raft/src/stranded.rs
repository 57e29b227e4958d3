//! Putting on the disk what a failed sync has left only in the kernel's cache.
//!
//! The kernel keeps such pages and marks them clean. They read as if they had been written, and later syncs succeed
//! without them, also in another process. A log that was opened over them would lose them at the next reboot.
//! Once the kernel has evicted them, ext4 gives errors for their blocks until those are written or it is mounted again.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, ErrorKind},
    num::NonZeroU64,
    ops::Bound::Unbounded,
    os::unix::fs::FileExt,
    path::Path,
};

use redb::{StorageBackend, backends::FileBackend};
use rustix::{
    fs::{Advice, AtFlags, OFlags, StatxFlags, fadvise, fcntl_setfl, statx},
    io::Errno,
};

use crate::{
    file::{DATABASE, Failure},
    tail::{self, BLOCK_BYTES},
};

/// What is compared at a time. The cache drops only whole groups of pages, and this is a multiple of their sizes.
const SPAN_BYTES: NonZeroU64 = NonZeroU64::new(8 << 20).unwrap();

/// Returns once the disk has what the log's files in `dir` read as. It writes nothing if no sync has failed.
///
/// Blocks of the database that can't be read get zeros, if its bytes with those zeros are an image that `is_complete`.
pub(crate) fn write_again(dir: &Path, is_complete: impl FnOnce(&[u8]) -> bool) -> Result<(), Failure> {
    let open = |name| File::options().read(true).write(true).open(dir.join(name));
    let database = open(DATABASE)?;
    // The database's own lock, since a running voter's newer bytes would be overwritten.
    let lock = FileBackend::new(database.try_clone()?);
    if !lock.try_lock_range(Unbounded, Unbounded).map_err(io::Error::from)? {
        return Err(redb::Error::DatabaseAlreadyOpen.into());
    }
    let written = write_file_again(&database).and_then(|is_readable| {
        match open(tail::FILE) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            tail => _ = write_file_again(&tail?)?,
        }
        if is_readable { Ok(()) } else { blank_unreadable(&database, is_complete) }
    });
    lock.close().map_err(io::Error::from)?;
    Ok(written?)
}

/// The error may be a passing one, so nothing is written unless the log is proven not to need those blocks.
fn blank_unreadable(file: &File, is_complete: impl FnOnce(&[u8]) -> bool) -> io::Result<()> {
    let (mut image, mut blanks) = (vec![0; file.metadata()?.len() as usize], Vec::new());
    for (at, block) in (0..).step_by(BLOCK_BYTES).zip(image.chunks_mut(BLOCK_BYTES)) {
        match read_aligned(file, at, block.len()) {
            Ok(bytes) => block.copy_from_slice(&bytes),
            Err(_) => blanks.push((at, block.len())),
        }
    }
    if blanks.is_empty() || !is_complete(&image) {
        return Ok(());
    }
    blanks.iter().try_for_each(|(at, len)| file.write_all_at(&[0; BLOCK_BYTES][..*len], *at))?;
    file.sync_data()?;
    tracing::warn!(
        "{} blocks of {DATABASE} could not be read, and were cleared since no commit needs them",
        blanks.len()
    );
    Ok(())
}

/// Tells whether all of the file could be read.
fn write_file_again(file: &File) -> io::Result<bool> {
    // A voter that was killed may have written without syncing, and only clean pages leave the cache.
    file.sync_data()?;
    let (len, mut is_readable) = (file.metadata()?.len(), true);
    for start in (0..len).step_by(SPAN_BYTES.get() as usize) {
        let span_len = SPAN_BYTES.get().min(len - start) as usize;
        let mut stranded = read_blocks(file, start, span_len);
        is_readable &= stranded.len() == span_len.div_ceil(BLOCK_BYTES);
        let on_disk = read_from_the_disk(file, start, span_len)?;
        stranded.retain(|at, block| on_disk.get(at) != Some(block));
        if !stranded.is_empty() {
            stranded.iter().try_for_each(|(at, block)| file.write_all_at(block, *at))?;
            file.sync_data()?;
        }
    }
    Ok(is_readable)
}

/// Leaves the cache as it is, where the file system allows. If a stranded page left it and the process was then killed,
/// ext4 would give an error for that page until it is mounted again.
fn read_from_the_disk(file: &File, start: u64, len: usize) -> io::Result<BTreeMap<u64, Vec<u8>>> {
    if has_direct_reads(file) && fcntl_setfl(file, OFlags::DIRECT).is_ok() {
        let is_refused =
            read_aligned(file, start, 1).is_err_and(|it| Errno::from_io_error(&it) == Some(Errno::INVAL));
        let blocks = (!is_refused).then(|| read_blocks(file, start, len));
        fcntl_setfl(file, OFlags::empty())?;
        if let Some(blocks) = blocks {
            return Ok(blocks);
        }
    }
    fadvise(file, start, Some(SPAN_BYTES), Advice::DontNeed)?;
    Ok(read_blocks(file, start, len))
}

/// Taking the flag proves nothing: ext4 with `data=journal` takes it, and reads from the cache.
fn has_direct_reads(file: &File) -> bool {
    statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).is_ok_and(|it| it.stx_dio_offset_align > 0)
}

/// The blocks that can be read, by their offsets. A bad sector is left to whoever needs it.
fn read_blocks(file: &File, start: u64, len: usize) -> BTreeMap<u64, Vec<u8>> {
    let whole = read_aligned(file, start, len).ok();
    let readable = |offset: usize| {
        let (at, len) = (start + offset as u64, BLOCK_BYTES.min(len - offset));
        let block = whole.as_ref().map(|bytes| bytes[offset..][..len].to_vec());
        Some((at, block.or_else(|| read_aligned(file, at, len).ok())?))
    };
    (0..len).step_by(BLOCK_BYTES).filter_map(readable).collect()
}

/// Reads whole blocks into memory that is aligned to them, as a direct read needs, and gives the first `len` bytes.
fn read_aligned(file: &File, start: u64, len: usize) -> io::Result<Vec<u8>> {
    let padded_len = len.next_multiple_of(BLOCK_BYTES);
    let mut memory = vec![0; padded_len + BLOCK_BYTES];
    let skipped = memory.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
    let blocks = &mut memory[skipped..][..padded_len];
    match file.read_at(blocks, start)? >= len {
        true => Ok(blocks[..len].to_vec()),
        false => Err(ErrorKind::UnexpectedEof.into()),
    }
}
