//! Writing past the page cache. The store has the bytes in memory already, so a second copy there would
//! cost a core's time and push out pages that others need.

use std::{
    fs::File,
    io::{self, IoSlice},
    os::unix::fs::FileExt,
};

use rustix::{
    fs::{OFlags, fcntl_setfl},
    io::{Errno, pwritev},
};

/// What direct writes are aligned to, in memory and in the file. Disks' sectors are no larger.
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
    fn a_write_that_fails_is_an_error() {
        let (file, memory) = (tempfile::NamedTempFile::new().unwrap(), Memory::private(BLOCK_BYTES).unwrap());
        assert!(
            write_from_start(&File::open(file.path()).unwrap(), [&memory; 3].map(|part| &part[..])).is_err()
        );
    }
}
