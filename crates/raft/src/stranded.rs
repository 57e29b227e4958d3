//! Putting on the disk what a failed sync has left only in the kernel's cache.
//!
//! The kernel keeps such pages and marks them clean. They read as if they had been written, and later syncs succeed
//! without them, also in another process. A log that was opened over them would lose them at the next reboot.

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
use rustix::fs::{Advice, fadvise};

use crate::{
    file::{DATABASE, Failure},
    tail::{self, BLOCK_BYTES},
};

/// What is compared at a time. The cache drops only whole groups of pages, and this is a multiple of their sizes.
const SPAN_BYTES: NonZeroU64 = NonZeroU64::new(8 << 20).unwrap();

/// Returns once the disk has what the log's files in `dir` read as. It writes nothing if no sync has failed.
pub(crate) fn write_again(dir: &Path) -> Result<(), Failure> {
    let open = |name| File::options().read(true).write(true).open(dir.join(name));
    let database = open(DATABASE)?;
    // The database's own lock, since a running voter's newer bytes would be overwritten.
    let lock = FileBackend::new(database.try_clone()?);
    if !lock.try_lock_range(Unbounded, Unbounded).map_err(io::Error::from)? {
        return Err(redb::Error::DatabaseAlreadyOpen.into());
    }
    let written = write_file_again(&database).and_then(|()| match open(tail::FILE) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        tail => write_file_again(&tail?),
    });
    lock.close().map_err(io::Error::from)?;
    Ok(written?)
}

fn write_file_again(file: &File) -> io::Result<()> {
    // A voter that was killed may have written without syncing, and only clean pages leave the cache.
    file.sync_data()?;
    let len = file.metadata()?.len();
    for start in (0..len).step_by(SPAN_BYTES.get() as usize) {
        let read_and_forget = || {
            let blocks = read_blocks(file, start, SPAN_BYTES.get().min(len - start) as usize);
            fadvise(file, start, Some(SPAN_BYTES), Advice::DontNeed).map(|()| blocks)
        };
        let (mut stranded, on_disk) = (read_and_forget()?, read_and_forget()?);
        stranded.retain(|at, block| on_disk.get(at) != Some(block));
        if !stranded.is_empty() {
            stranded.iter().try_for_each(|(at, block)| file.write_all_at(block, *at))?;
            file.sync_data()?;
        }
    }
    Ok(())
}

/// The blocks that can be read, by their offsets. A bad sector is left to whoever needs it.
fn read_blocks(file: &File, start: u64, len: usize) -> BTreeMap<u64, Vec<u8>> {
    let mut bytes = vec![0; len];
    let is_whole = file.read_exact_at(&mut bytes, start).is_ok();
    let blocks = (start..).step_by(BLOCK_BYTES).zip(bytes.chunks_mut(BLOCK_BYTES));
    let readable = |(at, block): (u64, &mut [u8])| {
        (is_whole || file.read_exact_at(block, at).is_ok()).then(|| (at, block.to_vec()))
    };
    blocks.filter_map(readable).collect()
}
