//! What the kernel knows of some of this process's addresses: whether they are the only way to their memory, and
//! whether they can be written.

use std::{fs, ops::Range};

/// Who else can reach some memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sharing {
    /// Only this process, and only by these addresses.
    Private,
    /// Other processes or other mappings may write it.
    Shared,
    /// Some of it is shared, and lies at two of these addresses.
    Aliased,
}

impl Sharing {
    /// Asks the kernel about `spans`, which must be sorted and apart. Memory counts as shared if it can't be asked.
    pub fn of(spans: &[Range<usize>]) -> Self {
        read_maps().and_then(|maps| Self::by_maps(&maps, spans)).unwrap_or(Self::Shared)
    }

    fn by_maps(maps: &str, spans: &[Range<usize>]) -> Option<Self> {
        let reached = reaches(maps, spans)?;
        let meet =
            |pair: &[Reach<'_>]| pair[0].file == pair[1].file && pair[1].offsets.start < pair[0].offsets.end;
        let is_aliased = reached.windows(2).any(meet);
        Some(match is_aliased {
            true => Self::Aliased,
            false if reached.is_empty() => Self::Private,
            false => Self::Shared,
        })
    }
}

/// A part of a file that some span reaches.
#[derive(Clone)]
pub(crate) struct Reach<'a> {
    /// Its device and inode.
    pub file: (&'a str, &'a str),
    pub path: &'a str,
    pub offsets: Range<usize>,
    /// Whether writes go to the file.
    pub is_shared: bool,
}

/// All that the spans reach, sorted by file and offset.
pub(crate) fn reaches<'a>(maps: &'a str, spans: &[Range<usize>]) -> Option<Vec<Reach<'a>>> {
    let mut reached = Vec::new();
    for line in maps.lines() {
        let mut fields = line.splitn(6, ' ');
        let (start, end) = fields.next()?.split_once('-')?;
        let (start, end) = (hex(start)?, hex(end)?);
        let later = &spans[spans.partition_point(|span| span.end <= start)..];
        if later.first().is_none_or(|span| span.start >= end) {
            continue;
        }
        let (is_shared, offset) = (!fields.next()?.ends_with('p'), hex(fields.next()?)?);
        let file @ (_device, inode) = (fields.next()?, fields.next()?);
        // A private mapping of a file counts, since each page follows the file until it is written.
        if !is_shared && inode == "0" {
            continue;
        }
        let path = fields.next().unwrap_or_default().trim_start();
        let in_file = |address: usize| offset.wrapping_add(address.clamp(start, end) - start);
        reached.extend(later.iter().take_while(|span| span.start < end).map(|span| {
            let offsets = in_file(span.start)..in_file(span.end);
            Reach { file, path, offsets, is_shared }
        }));
    }
    reached.sort_unstable_by_key(|it| (it.file, it.offsets.start));
    Some(reached)
}

/// The addresses that are mapped but can't be written, in order. It is empty if the kernel can't be asked.
pub fn read_only_addresses() -> Vec<Range<usize>> {
    let read_only = |line: &str| {
        let (addresses, mode) = line.split_once(' ')?;
        let (start, end) = addresses.split_once('-')?;
        (mode.get(1..2)? != "w").then_some(hex(start)?..hex(end)?)
    };
    read_maps().unwrap_or_default().lines().filter_map(read_only).collect()
}

pub(crate) fn read_maps() -> Option<String> {
    fs::read("/proc/thread-self/maps").ok().map(|maps| String::from_utf8_lossy(&maps).into_owned())
}

fn hex(text: &str) -> Option<usize> {
    usize::from_str_radix(text, 16).ok()
}

#[cfg(test)]
mod tests {
    use super::{Sharing::*, *};
    use crate::Memory;

    const MAPS: &str = "\
1000-3000 rw-p 00000000 00:00 0 [heap]
3000-5000 rw-s 00000000 00:01 7 /dev/shm/a file (deleted)
5000-7000 rw-s 00001000 00:01 7 /dev/shm/a file (deleted)
7000-8000 rw-s 00000000 00:02 7 /other
8000-9000 rw-p 00000000 08:01 9 /weights
9000-a000 rw-s 00000000 00:01 0 /SYSV00000000 (deleted)
";

    #[test]
    fn only_anonymous_private_mappings_are_private() {
        let cases: [(&[(usize, usize)], _); 8] = [
            (&[], Private),
            (&[(0x1000, 0x1800), (0x2000, 0x3000)], Private),
            (&[(0x2000, 0x3001)], Shared),
            (&[(0x8000, 0x8001)], Shared),
            (&[(0x9000, 0x9001)], Shared),
            (&[(0x3000, 0x4000), (0x5000, 0x8000)], Shared),
            (&[(0x3000, 0x4001), (0x5000, 0x5001)], Aliased),
            (&[(0x3000, 0x7000)], Aliased),
        ];
        for (spans, sharing) in cases {
            let spans: Vec<_> = spans.iter().map(|&(start, end)| start..end).collect();
            assert_eq!(Sharing::by_maps(MAPS, &spans), Some(sharing), "{spans:x?}");
        }
    }

    #[test]
    fn the_kernel_tells_them_apart() {
        for (memory, sharing) in [(Memory::private(4096), Private), (Memory::shared(4096), Shared)] {
            let memory = memory.unwrap();
            let span = memory.as_ptr().addr()..memory.as_ptr().addr() + 4096;
            assert_eq!(Sharing::of(&[span]), sharing);
        }
    }
}
