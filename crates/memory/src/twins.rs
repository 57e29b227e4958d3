//! Addresses of this process that are certainly the same bytes of a file.

use std::{collections::BTreeMap, fs, ops::Range, os::unix::fs::MetadataExt};

use crate::sharing::{Reach, reaches, read_maps};

/// Some addresses whose memory also lies at others. Twins are one memory where their places are the same.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Twin {
    /// The addresses.
    pub addresses: Range<usize>,
    /// That of the first address. Places count the bytes that are mapped twice, from 0.
    pub place: usize,
}

/// What tells apart files that the kernel lists alike, as it does those of two Btrfs subvolumes.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Identity<'a> {
    Inode(u64, u64),
    /// The path of a file that has been deleted or never had a name.
    Path(&'a str),
}

impl Twin {
    /// Asks the kernel about `spans`, which must be sorted and apart. The twins are too.
    pub fn among(spans: &[Range<usize>]) -> Vec<Self> {
        read_maps().and_then(|maps| Self::by_maps(&maps, spans)).unwrap_or_default()
    }

    fn by_maps(maps: &str, spans: &[Range<usize>]) -> Option<Vec<Self>> {
        let mut reached = reaches(maps, spans)?;
        // A write to a private mapping copies the page first.
        reached.retain(|it| it.is_shared);
        let mut files = BTreeMap::<_, Vec<_>>::new();
        for alike in reached.chunk_by(|a, b| a.file == b.file) {
            if !doubled(alike).is_empty() {
                for (identity, reach) in alike.iter().filter_map(|it| Some((identify(it)?, it))) {
                    files.entry((reach.file, identity)).or_default().push(reach.clone());
                }
            }
        }
        let (mut twins, mut place) = (Vec::new(), 0);
        for of_file in files.values() {
            for bytes in doubled(of_file) {
                for Reach { offsets, address, .. } in of_file {
                    let (start, end) = (offsets.start.max(bytes.start), offsets.end.min(bytes.end));
                    if start < end {
                        let addresses = address + (start - offsets.start)..address + (end - offsets.start);
                        twins.push(Self { addresses, place: place + (start - bytes.start) });
                    }
                }
                place += bytes.len();
            }
        }
        twins.sort_unstable_by_key(|twin| twin.addresses.start);
        Some(twins)
    }
}

/// The offsets that several reach, sorted and apart. `reached` is of one file, and sorted.
fn doubled(reached: &[Reach<'_>]) -> Vec<Range<usize>> {
    let (mut found, mut furthest) = (Vec::<Range<usize>>::new(), 0);
    for Reach { offsets, .. } in reached {
        let again = offsets.start..offsets.end.min(furthest);
        furthest = furthest.max(offsets.end);
        match found.last_mut() {
            _ if again.is_empty() => {}
            Some(last) if again.start <= last.end => last.end = last.end.max(again.end),
            _ => found.push(again),
        }
    }
    found
}

/// It is `None` for a device, whose driver may give each mapping other memory at the same offset, as a GPU's does.
fn identify<'a>(&Reach { path, file: (_, inode), .. }: &Reach<'a>) -> Option<Identity<'a>> {
    if !path.starts_with('/') || inode == "0" && !path.starts_with("/SYSV") {
        return None;
    }
    if let Ok(found) = fs::metadata(path) {
        return found.is_file().then(|| Identity::Inode(found.dev(), found.ino()));
    }
    let is_memory = ["/dev/shm/", "/dev/hugepages/", "/dev/zero "].iter().any(|it| path.starts_with(it));
    (is_memory || !path.starts_with("/dev/")).then_some(Identity::Path(path))
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAPS: &str = "\
1000-3000 rw-s 00000000 00:01 7      /dev/shm/a file (deleted)
3000-5000 rw-s 00001000 00:01 7      /dev/shm/a file (deleted)
5000-6000 rw-p 00001000 00:01 7      /dev/shm/a file (deleted)
6000-7000 rw-s 00001000 00:01 7      /another subvolume's (deleted)
7000-8000 rw-s 00000000 00:05 3      /dev/null
8000-9000 rw-s 00000000 00:05 3      /dev/null
9000-a000 rw-s 00000000 00:05 4      /dev/nvidiactl (deleted)
a000-b000 rw-s 00000000 00:05 4      /dev/nvidiactl (deleted)
b000-c000 rw-s 00000000 00:0e 5      anon_inode:dmabuf
c000-d000 rw-s 00000000 00:0e 5      anon_inode:dmabuf
";

    #[test]
    fn only_shared_mappings_of_one_file_are_twins() {
        let twin = |addresses, place| Twin { addresses, place };
        let found = Twin::by_maps(MAPS, &[0x1000..0x3010, 0x3020..0xd000]).unwrap();
        let expected = [(0x2000..0x2010, 0), (0x2020..0x3000, 16), (0x3000..0x3010, 0), (0x3020..0x4000, 16)];
        assert_eq!(found, expected.map(|(addresses, place)| twin(addresses, place)));
        assert_eq!(Twin::by_maps(MAPS, &[0x1000..0x2000, 0x3000..0xd000]).unwrap(), []);
    }
}
