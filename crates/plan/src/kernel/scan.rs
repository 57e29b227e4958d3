//! The writer's loop over a tile. It copies each line from the arrays, compares it, takes both states' checksums and the
//! new one's sum, and meanwhile asks for the memory that comes next. See `journal/fused-writer.md`.

#[cfg(target_arch = "x86_64")]
mod summers;
#[cfg(target_arch = "x86_64")]
mod x86;

use super::{
    crc::extend_checksum,
    vectors::{GROUP, Level, Vectors, with_vectors},
};
use crate::{Sum, changes::passes};

/// A tile's two states stay in the first-level cache, even if two threads share that.
pub(crate) const TILE_BYTES: usize = 4096;

/// How far ahead memory is asked for.
pub(crate) const AHEAD_BYTES: usize = 2 * TILE_BYTES;

/// A bit for each lane of a tile.
pub(crate) type Marks = [u64; TILE_BYTES / GROUP];

/// A stretch of an extent's lanes, of at most [`TILE_BYTES`].
pub(crate) struct Tile<'a> {
    /// Where it starts in the extent.
    pub offset: usize,
    /// Its new bytes, unless they are in `new` already. Each is read once, so other threads may write to them.
    pub source: Option<&'a [u8]>,
    pub new: &'a mut [u8],
    /// Its old bytes, if it is to be compared, and the place for marks of the lanes that differ.
    pub old: Option<(&'a [u8], &'a mut Marks)>,
    /// Where a tile's length of memory is to be asked for. Any address will do.
    pub ahead: *const u8,
}

/// The checksums of a chunk's old and new state, and the sum of an extent, as far as they have been scanned.
#[derive(Default)]
pub(crate) struct Scanner {
    level: Level,
    checksums: [u64; 2],
    sum: Sum,
    /// What is still to be added to those.
    #[cfg(target_arch = "x86_64")]
    pending: x86::Pending,
}

impl Scanner {
    /// Scans a chunk's next tile. If it gives false, no float of `WIDTH` bytes in it, and no f64, is NaN or infinite.
    pub fn add<const WIDTH: usize>(&mut self, tile: Tile<'_>) -> bool {
        #[cfg(target_arch = "x86_64")]
        if tile.new.len() == TILE_BYTES && !matches!(self.level, Level::Portable(_)) {
            return x86::scan::<WIDTH>(self, tile);
        }
        self.settle();
        let Tile { offset, source, new, old, ahead } = tile;
        source.into_iter().for_each(|source| new.copy_from_slice(source));
        // This keeps the compiler from reading the source in the copy's place.
        let new = &*std::hint::black_box(new);
        super::prefetch_bytes(ahead, new.len());
        self.checksums[1] = extend_checksum(self.checksums[1], new);
        self.sum += Sum::of_bytes(new, offset);
        if let Some((old, marks)) = old {
            self.checksums[0] = extend_checksum(self.checksums[0], old);
            with_vectors!(self.level, |vectors| passes::find::<WIDTH>(vectors, old, new, marks));
        }
        true
    }

    /// Gives a chunk's two checksums, and begins the next. The old one is right only if every tile was compared.
    pub fn end_chunk(&mut self) -> [u64; 2] {
        self.settle();
        std::mem::take(&mut self.checksums)
    }

    /// The sum of the chunks that have ended.
    pub fn sum(&self) -> Sum {
        self.sum
    }

    fn settle(&mut self) {
        #[cfg(target_arch = "x86_64")]
        x86::settle(self);
    }
}

#[cfg(test)]
mod tests {
    use reshard_base::checksum;

    use super::*;
    use crate::changes::passes::with_width;

    fn scanners() -> Vec<Scanner> {
        let at_level = |level| Scanner { level, ..Scanner::default() };
        #[cfg_attr(not(target_arch = "x86_64"), expect(unused_mut, reason = "it has one way to fold"))]
        let mut all: Vec<_> = Level::all().map(at_level).collect();
        #[cfg(target_arch = "x86_64")]
        all.extend(Level::all().map(|level| Scanner { pending: x86::Pending::narrow(), ..at_level(level) }));
        all
    }

    fn add<const WIDTH: usize>(
        scanner: &mut Scanner,
        offset: usize,
        old: &[u8],
        new: &[u8],
    ) -> (Marks, bool) {
        let (mut marks, mut copy, ahead) = ([0; _], vec![0; new.len()], std::ptr::null());
        let tile = Tile { offset, source: Some(new), new: &mut copy, old: Some((old, &mut marks)), ahead };
        let is_suspect = scanner.add::<WIDTH>(tile);
        assert!(copy == new);
        (marks, is_suspect)
    }

    #[test]
    fn every_level_gives_the_checksums_the_sum_and_the_marks() {
        let (mut random, mut old) = (fastrand::Rng::with_seed(1), vec![0xff; 30 * TILE_BYTES]);
        // The first tiles have the largest words, which would overflow first.
        random.fill(&mut old[12 * TILE_BYTES..]);
        let mut new = old.clone();
        (0..900).for_each(|_| new[random.usize(12 * TILE_BYTES..old.len())] ^= 1 << random.u8(..8));
        for (width, mut scanner) in [1, 2, 4].into_iter().flat_map(|it| [it; 8].into_iter().zip(scanners())) {
            let mut start = 0;
            for chunk in [&[TILE_BYTES; 21][..], &[4096, 100, 4096, 4096, 4092, 4096], &[8]] {
                let first = start;
                for len in chunk {
                    let (old, new) = (&old[start..][..*len], &new[start..][..*len]);
                    let (marks, _) = with_width!(width, add(&mut scanner, start, old, new));
                    for (lane, (old, new)) in old.chunks(width).zip(new.chunks(width)).enumerate() {
                        assert_eq!(marks[lane / GROUP] >> (lane % GROUP) & 1 == 1, old != new);
                    }
                    start += len;
                }
                assert_eq!(scanner.end_chunk(), [&old, &new].map(|it| checksum(&it[first..start])));
                assert_eq!(scanner.sum(), Sum::of_bytes(&new[..start], 0), "{:?}", scanner.level);
            }
        }
    }

    #[test]
    fn every_level_suspects_an_infinity_in_any_lane() {
        let infinities: [&[u8]; 4] = [&[0x7c], &[0, 0xfc], &[0x80, 0x7f], &[0, 0, 0x80, 0xff]];
        for (infinity, mut scanner) in
            infinities.into_iter().flat_map(|it| [it; 8].into_iter().zip(scanners()))
        {
            for at in (0..TILE_BYTES).step_by(17 * infinity.len()) {
                let mut new = [0x3f; TILE_BYTES];
                new[at..][..infinity.len()].copy_from_slice(infinity);
                assert!(
                    with_width!(infinity.len(), add(&mut scanner, 0, &new, &new)).1,
                    "{infinity:?} at {at}"
                );
            }
        }
    }
}
