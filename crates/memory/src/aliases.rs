//! Refusing memory that has the same bytes of a file at two addresses, where one write would undo another.

use std::{fs, ops::Range, os::unix::fs::MetadataExt};

use reshard_base::{Error, Result};

use crate::sharing::{Reach, reaches, read_maps};

/// Fails if two of these addresses are shared mappings of one byte of a file. `spans` must be sorted and apart.
pub fn refuse_mapped_twice(spans: &[Range<usize>]) -> Result<()> {
    match read_maps().as_deref().and_then(|maps| mapped_twice(maps, spans)) {
        None => Ok(()),
        Some(path) => Err(Error::invalid(format!(
            "the arrays have bytes of the file {path:?} mapped twice, so writing one would change another; \
             map the file once and take views of that mapping, or give each array its own bytes"
        ))),
    }
}

/// The path of the first such file.
fn mapped_twice<'a>(maps: &'a str, spans: &[Range<usize>]) -> Option<&'a str> {
    let mut reached = reaches(maps, spans)?;
    // A write to a private mapping copies the page first.
    reached.retain(|it| it.is_shared);
    reached.iter().enumerate().find_map(|(at, one)| {
        let meets = |other: &&Reach<'_>| other.file == one.file && other.offsets.start < one.offsets.end;
        reached[at + 1..].iter().take_while(meets).any(|other| are_one_file(one, other)).then_some(one.path)
    })
}

/// The kernel lists both under one device and inode, as it may also do for files of two Btrfs subvolumes.
fn are_one_file(one: &Reach<'_>, other: &Reach<'_>) -> bool {
    let inode = |it: &Reach<'_>| fs::metadata(it.path).ok().map(|found| (found.dev(), found.ino()));
    is_file(one) && inode(one).zip(inode(other)).is_none_or(|(one, other)| one == other)
}

/// A device is none. Its driver may give each mapping other memory at the same offset, as a GPU's does.
fn is_file(&Reach { path, file: (_, inode), .. }: &Reach<'_>) -> bool {
    if !path.starts_with('/') || inode == "0" && !path.starts_with("/SYSV") {
        return false;
    }
    let is_memory = ["/dev/shm/", "/dev/hugepages/", "/dev/zero "].iter().any(|it| path.starts_with(it));
    fs::metadata(path).map_or(is_memory || !path.starts_with("/dev/"), |found| found.is_file())
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAPS: &str = "\
1000-3000 rw-s 00000000 00:01 7      /dev/shm/a file (deleted)
3000-5000 rw-s 00001000 00:01 7      /dev/shm/a file (deleted)
5000-6000 rw-p 00001000 00:01 7      /dev/shm/a file (deleted)
7000-8000 rw-s 00000000 00:05 3      /dev/null
8000-9000 rw-s 00000000 00:05 3      /dev/null
9000-a000 rw-s 00000000 00:05 4      /dev/nvidiactl (deleted)
a000-b000 rw-s 00000000 00:05 4      /dev/nvidiactl (deleted)
b000-c000 rw-s 00000000 00:0e 5      anon_inode:dmabuf
c000-d000 rw-s 00000000 00:0e 5      anon_inode:dmabuf
";

    #[test]
    fn only_shared_mappings_of_the_same_bytes_of_a_file_count() {
        assert_eq!(mapped_twice(MAPS, &[0x1000..0x2001, 0x3000..0x3001]), Some("/dev/shm/a file (deleted)"));
        assert_eq!(mapped_twice(MAPS, &[0x1000..0x2000, 0x3000..0xd000]), None);
    }
}
