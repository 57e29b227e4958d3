//! Going past the page cache.
//!
//! Writes always do. The store has the bytes in memory already, so a second copy there would
//! cost a core's time and push out pages that others need. The same goes for a file that is read once.

use std::{
    fs::File,
    io::{self, IoSlice},
    os::unix::fs::FileExt,
};

use reshard_memory::Memory;
use rustix::{
    fs::{OFlags, fcntl_setfl},
    io::{Errno, pwritev},
};

/// What direct reads and writes are aligned to, in memory and in the file. Disks' sectors are no larger.
const BLOCK_BYTES: usize = 4096;

/// Writes a header and a body of whole blocks and then a tail, without syncing them. What can't go straight to the disk goes
/// through the page cache: the last part of a block, or everything where the file system refuses.
pub(super) fn write_from_start(file: &File, parts: [&[u8]; 3]) -> io::Result<()> {
    let [header, body, tail] = parts;
    let blocks = [header, body, &tail[..tail.len() - tail.len() % BLOCK_BYTES]].map(IoSlice::new);
    let mut written = 0;
    if fcntl_setfl(file, OFlags::DIRECT).is_ok() {
        written = match pwritev(file, &blocks, 0) {
            // It wants another alignment, or was interrupted, and has written nothing.
            Err(Errno::INVAL | Errno::INTR) => 0,
            written => written?,
        };
        fcntl_setfl(file, OFlags::empty())?;
    }
    let mut start = 0;
    for part in parts {
        let done = written.saturating_sub(start).min(part.len());
        file.write_all_at(&part[done..], (start + done) as u64)?;
        start += part.len();
    }
    Ok(())
}

/// Fills `bytes` from `offset` on, and fails only if the disk can't give one of their own blocks.
///
/// The page cache reads up to megabytes as one, and fails all of them for one bad sector, which is more than parity
/// mends. So after an error the file is read directly, for as long as it is open.
pub(super) fn read_at(file: &File, bytes: &mut [u8], offset: usize) -> io::Result<()> {
    let Err(error) = file.read_exact_at(bytes, offset as u64) else { return Ok(()) };
    // A file that is read directly already refuses what isn't aligned.
    let may_help = matches!(Errno::from_io_error(&error), Some(Errno::IO | Errno::INVAL));
    if !may_help || fcntl_setfl(file, OFlags::DIRECT).is_err() {
        return Err(error);
    }
    let (skipped, end) = (offset % BLOCK_BYTES, offset % BLOCK_BYTES + bytes.len());
    let mut blocks = Memory::private(end.next_multiple_of(BLOCK_BYTES)).map_err(|_| Errno::NOMEM)?;
    if file.read_at(&mut blocks, (offset - skipped) as u64)? < end {
        return Err(error);
    }
    bytes.copy_from_slice(&blocks[skipped..end]);
    Ok(())
}

/// [`read_at`], but the disk puts the whole blocks straight into `bytes`. What it doesn't give that way comes as usual: the
/// last part of a block, or everything where the file system refuses.
pub(super) fn read_once_at(file: &File, bytes: &mut [u8], offset: usize) -> io::Result<()> {
    let (blocks, mut read) = (bytes.len() - bytes.len() % BLOCK_BYTES, 0);
    if fcntl_setfl(file, OFlags::DIRECT).is_ok() {
        read = file.read_at(&mut bytes[..blocks], offset as u64).unwrap_or(0);
        fcntl_setfl(file, OFlags::empty())?;
    }
    read_at(file, &mut bytes[read..], offset + read)
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use reshard_memory::Memory;
    use rustix::fs::{MemfdFlags, memfd_create};

    use super::*;

    #[test]
    fn every_byte_is_written_whatever_the_alignment_and_the_file_system() {
        let mut memory = Memory::private(4 * BLOCK_BYTES).unwrap();
        memory.iter_mut().enumerate().for_each(|(at, byte)| *byte = (at % 251) as u8);
        for (skew, len) in [(0, 1), (0, BLOCK_BYTES), (0, 2 * BLOCK_BYTES + 7), (1, 2 * BLOCK_BYTES)] {
            let in_memory = File::from(memfd_create("test", MemfdFlags::CLOEXEC).unwrap());
            for mut file in [tempfile::tempfile().unwrap(), in_memory] {
                let parts =
                    [&memory[..BLOCK_BYTES], &memory[BLOCK_BYTES..], &memory[BLOCK_BYTES + skew..][..len]];
                write_from_start(&file, parts).unwrap();
                let mut read = Vec::new();
                file.read_to_end(&mut read).unwrap();
                assert!(read == parts.concat(), "{len} bytes, {skew} off alignment");
            }
        }
    }

    #[test]
    fn any_range_is_read_from_a_file_that_has_left_the_page_cache() {
        let (file, len) = (tempfile::tempfile().unwrap(), 2 * BLOCK_BYTES + 7);
        let bytes = Vec::from_iter((0..len).map(|at| (at % 251) as u8));
        file.write_all_at(&bytes, 0).unwrap();
        // A file system that refuses this is read through the cache, and must give the same.
        _ = fcntl_setfl(&file, OFlags::DIRECT);
        for range in [0..len, 1..9, BLOCK_BYTES - 1..BLOCK_BYTES + 1, len - 3..len] {
            let mut read = vec![0; range.len()];
            read_at(&file, &mut read, range.start).unwrap();
            assert_eq!(read, bytes[range]);
        }
        assert!(read_at(&file, &mut [0; 2], len - 1).is_err());
    }

    #[test]
    fn a_file_that_is_read_once_gives_any_range_whatever_the_alignment_and_the_file_system() {
        let (mut memory, len) = (Memory::private(4 * BLOCK_BYTES).unwrap(), 2 * BLOCK_BYTES + 7);
        let bytes = Vec::from_iter((0..len).map(|at| (at % 251) as u8));
        let in_memory = File::from(memfd_create("test", MemfdFlags::CLOEXEC).unwrap());
        for file in [tempfile::tempfile().unwrap(), in_memory] {
            file.write_all_at(&bytes, 0).unwrap();
            for (skew, range) in [(0, 0..len), (0, BLOCK_BYTES..len), (0, 0..9), (0, 1..len), (1, 0..len)] {
                memory.fill(0);
                let read = &mut memory[skew..][..range.len()];
                read_once_at(&file, read, range.start).unwrap();
                assert_eq!(*read, bytes[range]);
            }
            assert!(read_once_at(&file, &mut memory[..3 * BLOCK_BYTES], 0).is_err());
        }
    }

    #[test]
    fn a_write_that_fails_is_an_error() {
        let (file, memory) = (tempfile::NamedTempFile::new().unwrap(), Memory::private(BLOCK_BYTES).unwrap());
        assert!(
            write_from_start(&File::open(file.path()).unwrap(), [&memory; 3].map(|part| &part[..])).is_err()
        );
    }
}
