//! The code of up to [`BLOCK`] changes.
//!
//! A *gap* is the number of unchanged lanes before a change, and has a Rice code. A step is a sign and a
//! magnitude. A magnitude over 1 is *large*, and has an exponential Golomb code. Each block chooses the
//! parameters of both codes, so they follow the density from row to row. The parts of the codes are kept in
//! separate streams, so that no change's bits have to be parsed to find the next one's:
//!
//! 1. One byte: the gaps' `shift`, and above it the place of the magnitudes' `order` in [`ORDERS`].
//! 2. Planes, each with one bit for each change: is negative, is large, and each of the gap's low `shift` bits.
//! 3. Unary numbers, as zeros ended by a one: each gap's high part, then each large magnitude's class.
//! 4. Each large magnitude's low `order + class` bits.
//!
//! Each stream and plane is padded to whole bytes. Bits are counted from a byte's lowest.

use std::ops::Range;

use reshard_base::Result;

use super::ensure;
use crate::{
    MAX_EXTENT_BYTES,
    kernel::vectors::{GROUP, Vectors, array, array_mut},
};

/// The most changes in a block. It is part of the stored format.
pub(super) const BLOCK: usize = 128;
const GROUPS: usize = BLOCK / GROUP;

const SHIFT_BITS: u32 = 5;
const MAX_SHIFT: u32 = MAX_EXTENT_BYTES.ilog2() - 1;
/// The orders that a block chooses from. They reach from training's steps to redrawn lanes of each width.
const ORDERS: [u32; 8] = [1, 4, 6, 9, 12, 14, 22, 30];
const MIN_LARGE: u64 = 2;
/// The most bits that a magnitude has in the last stream.
const MAX_TAIL_BITS: u32 = 32;
const TAILS_BYTES: usize = BLOCK * MAX_TAIL_BITS as usize / 8;
/// So many tails are read at a time, which the compiler does with vector instructions.
const TAIL_BATCH: usize = 16;
/// The choice of `shift` keeps the gaps' unary numbers under three bits each on average.
const MAX_UNARY_BITS: usize = BLOCK * (3 + MAX_TAIL_BITS as usize);
/// The room for unary bits is a power of two, so that a mask can stand in for a bounds check.
const UNARY_ROOM: usize = MAX_UNARY_BITS.next_power_of_two();
const MAX_BLOCK_BYTES: usize =
    1 + (BLOCK * (2 + MAX_SHIFT + MAX_TAIL_BITS) as usize + MAX_UNARY_BITS).div_ceil(8);

const NEGATIVE: u8 = 1;
const LARGE: u8 = 2;

/// A byte for each change, which holds up to eight planes.
type Bytes = [u8; BLOCK];

/// The scratch memory for coding blocks.
#[repr(C, align(64))]
pub(super) struct BlockCodec {
    indices: [u32; BLOCK],
    steps: [i64; BLOCK],
    /// The large magnitudes that were last read, in order.
    magnitudes: [u64; BLOCK],
    /// A byte for each unary bit. All are zero between calls.
    unary: [u8; UNARY_ROOM],
    /// The number of unary bits up to the end of each unary number, after a first entry of zero.
    ends: [u16; 2 * (BLOCK + GROUP)],
    /// The places of the large steps in the block.
    large: [u16; BLOCK + GROUP],
    /// Whole words are written, so there is room for one past the end.
    encoded: [u8; MAX_BLOCK_BYTES + 8],
    tails: [u8; TAILS_BYTES + 8],
}

impl Default for BlockCodec {
    fn default() -> Self {
        Self {
            indices: [0; _],
            steps: [0; _],
            magnitudes: [0; _],
            unary: [0; _],
            ends: [0; _],
            large: [0; _],
            encoded: [0; _],
            tails: [0; _],
        }
    }
}

impl BlockCodec {
    /// Encodes the first `count` changes, from 1 to [`BLOCK`], whose indices are at least `start`. The
    /// rest must come from [`pad`].
    #[inline(always)]
    pub fn encode(
        &mut self,
        vectors: impl Vectors,
        start: u32,
        indices: &[u32; BLOCK],
        steps: &[i64; BLOCK],
        count: usize,
    ) -> &[u8] {
        let (gaps, end) = (gaps_of(start, indices), indices[count - 1] as usize + 1);
        assert!(
            (start as usize + count..=MAX_EXTENT_BYTES).contains(&end),
            "indices must lie within an extent"
        );
        let shift = ((end as u32 - start) / count as u32 - 1).max(1).ilog2();
        let (kinds, magnitudes) = split_steps(steps);

        let mut len = 1;
        self.write_plane(vectors, &kinds, NEGATIVE, count, &mut len);
        let large = self.write_plane(vectors, &kinds, LARGE, count, &mut len);
        for lowest in (0..shift).step_by(8) {
            let mut bytes = [0; BLOCK];
            for place in 0..BLOCK {
                bytes[place] = (gaps[place] >> lowest) as u8;
            }
            for bit in 0..(shift - lowest).min(8) {
                self.write_plane(vectors, &bytes, 1 << bit, count, &mut len);
            }
        }

        let mut lasts = gaps;
        lasts.iter_mut().for_each(|gap| *gap = (*gap >> shift) + 1);
        vectors.accumulate(&mut lasts, u32::MAX);
        // The bits past the block's end are cleared below. Their fixed number lets the loop be unrolled.
        for &last in &lasts {
            self.unary[last as usize] = 1;
        }
        let mut unary_bits = lasts[count - 1] as usize + 1;
        *array_mut(&mut self.unary[unary_bits..]) = [0; BLOCK];

        let large_count = self.list_large(vectors, large);
        let order_place = choose_order(&self.large[..large_count], &magnitudes);
        let tail_bytes = self.write_large(ORDERS[order_place], large_count, &magnitudes, &mut unary_bits);
        self.encoded[0] = shift as u8 | (order_place as u8) << SHIFT_BITS;

        for (word, bits) in self.unary.as_chunks_mut().0[..unary_bits.div_ceil(GROUP)].iter_mut().enumerate()
        {
            store(&mut self.encoded, len + 8 * word, vectors.test(bits, 1));
            *bits = [0; GROUP];
        }
        len += unary_bits.div_ceil(8);
        self.encoded[len..][..tail_bytes].copy_from_slice(&self.tails[..tail_bytes]);
        &self.encoded[..len + tail_bytes]
    }

    /// Writes one bit of each byte at `len`, which it advances, and returns the plane.
    #[inline(always)]
    fn write_plane(
        &mut self,
        vectors: impl Vectors,
        bytes: &Bytes,
        bit: u8,
        count: usize,
        len: &mut usize,
    ) -> [u64; GROUPS] {
        let mut plane = [0; GROUPS];
        for group in 0..GROUPS {
            plane[group] = vectors.test(&bytes.as_chunks().0[group], bit);
            store(&mut self.encoded, *len + 8 * group, plane[group]);
        }
        *len += count.div_ceil(8);
        plane
    }

    /// Fills `large` from its plane, and returns how many there are.
    #[inline(always)]
    fn list_large(&mut self, vectors: impl Vectors, plane: [u64; GROUPS]) -> usize {
        let mut count = 0;
        for (group, word) in plane.into_iter().enumerate() {
            count += vectors.list_many(word, (group * GROUP) as u16, &mut self.large[count..]);
        }
        count
    }

    /// Adds the large magnitudes to `unary` and `tails`, and returns the bytes of the latter.
    #[inline(always)]
    fn write_large(
        &mut self,
        order: u32,
        count: usize,
        magnitudes: &[u32; BLOCK],
        unary_bits: &mut usize,
    ) -> usize {
        let (mut len, mut pending, mut pending_bits) = (0, 0u64, 0);
        for &place in &self.large[..count] {
            let biased = u64::from(magnitudes[usize::from(place) % BLOCK]) - MIN_LARGE + (1 << order);
            let tail_bits = (biased | 1).ilog2();
            *unary_bits += (tail_bits - order) as usize + 1;
            self.unary[(*unary_bits - 1) % UNARY_ROOM] = 1;
            pending |= (biased ^ 1 << tail_bits) << pending_bits;
            pending_bits += tail_bits;
            store(&mut self.tails, len, pending);
            len += pending_bits as usize / 8;
            pending >>= pending_bits & !7;
            pending_bits &= 7;
        }
        len + usize::from(pending_bits > 0)
    }

    /// Decodes from 1 to [`BLOCK`] changes, whose indices must lie `within`, and advances `input` past them.
    #[inline(always)]
    pub fn decode(
        &mut self,
        vectors: impl Vectors,
        input: &mut &[u8],
        within: Range<u32>,
        count: usize,
    ) -> Result<(&[u32], &[i64])> {
        let header = load(input, 0) as u8;
        let (shift, order) =
            (u32::from(header) % (1 << SHIFT_BITS), ORDERS[usize::from(header >> SHIFT_BITS)]);
        ensure(shift <= MAX_SHIFT, "its gaps are too wide")?;
        let planes = Planes { input, count };

        let mut signs = [0; BLOCK];
        planes.add_to(vectors, 0, u8::MAX, &mut signs);
        for place in 0..BLOCK {
            self.steps[place] = i64::from((signs[place] | 1).cast_signed());
        }
        let large_count = self.list_large(vectors, planes.without_padding(1));

        let unary_start = planes.start(2 + shift);
        let unary_bytes = self.read_unary(vectors, input, unary_start, count + large_count)?;
        let high_sum = u64::from(self.ends[count]) - count as u64;
        ensure(high_sum << shift < u64::from(within.end), "a change is out of range")?;
        self.read_indices(vectors, &planes, shift, within.start);
        ensure(self.indices[count - 1] < within.end, "a change is out of range")?;

        let len = self.read_large(input, unary_start + unary_bytes, order, count, large_count)?;
        ensure(len <= input.len(), "it is cut short")?;
        *input = &input[len..];
        Ok((&self.indices[..count], &self.steps[..count]))
    }

    /// Fills `ends` for `count` unary numbers, and returns the bytes that they take.
    #[inline(always)]
    fn read_unary(
        &mut self,
        vectors: impl Vectors,
        input: &[u8],
        start: usize,
        count: usize,
    ) -> Result<usize> {
        let (mut found, mut bits) = (0, 0);
        while found < count {
            ensure(bits < MAX_UNARY_BITS, "it is cut short, or a gap is too long")?;
            found += vectors.list_many(
                load(input, start + bits / 8),
                bits as u16 + 1,
                &mut self.ends[1 + found..],
            );
            bits += GROUP;
        }
        Ok(usize::from(self.ends[count]).div_ceil(8))
    }

    /// Fills `indices`. Those past the block's end mean nothing, and only they can wrap around.
    #[inline(always)]
    fn read_indices(&mut self, vectors: impl Vectors, planes: &Planes<'_>, shift: u32, start: u32) {
        for place in 0..BLOCK {
            let high = self.ends[place + 1].wrapping_sub(self.ends[place]).wrapping_sub(1);
            self.indices[place] = (u32::from(high) << shift).wrapping_add(1);
        }
        for lowest in (0..shift).step_by(8) {
            let mut bytes = [0; BLOCK];
            for bit in 0..(shift - lowest).min(8) {
                planes.add_to(vectors, 2 + lowest + bit, 1 << bit, &mut bytes);
            }
            for place in 0..BLOCK {
                self.indices[place] = self.indices[place].wrapping_add(u32::from(bytes[place]) << lowest);
            }
        }
        vectors.accumulate(&mut self.indices, start.wrapping_sub(1));
    }

    /// Gives the large steps their magnitudes, whose tails begin at `start`, and returns where those end.
    #[inline(always)]
    fn read_large(
        &mut self,
        input: &[u8],
        start: usize,
        order: u32,
        count: usize,
        large_count: usize,
    ) -> Result<usize> {
        if large_count == 0 {
            return Ok(start);
        }
        let rest = input.get(start..).unwrap_or_default();
        // What lies past the input's end is stale, and the caller refuses a block that reaches there.
        let tails = rest.first_chunk().unwrap_or_else(|| {
            self.tails[..rest.len()].copy_from_slice(rest);
            &self.tails
        });
        let (ends, mut all_magnitudes) = (&self.ends[count..], 0);
        for batch in 0..large_count.div_ceil(TAIL_BATCH) {
            let magnitudes = &mut self.magnitudes.as_chunks_mut().0[batch];
            all_magnitudes |= read_tails(tails, order, ends, batch * TAIL_BATCH..large_count, magnitudes);
        }
        ensure(all_magnitudes <= u64::from(u32::MAX), "a step is too large")?;
        let signed = |sign: i64, magnitude: u64| (magnitude.cast_signed() ^ sign >> 63) - (sign >> 63);
        if large_count == count {
            for place in 0..BLOCK {
                self.steps[place] = signed(self.steps[place], self.magnitudes[place]);
            }
        } else {
            for number in 0..large_count.min(BLOCK) {
                self.steps[usize::from(self.large[number]) % BLOCK] *= self.magnitudes[number].cast_signed();
            }
        }
        let bits = usize::from(ends[large_count] - ends[0]) + large_count * (order as usize - 1);
        Ok(start + bits.div_ceil(8))
    }
}

/// Reads the first of the large magnitudes with these `numbers`, and returns all their bits.
///
/// A tail has `order - 1` bits more than its class's unary number, so `ends` tells where each begins.
#[inline(always)]
fn read_tails(
    tails: &[u8; TAILS_BYTES + 8],
    order: u32,
    ends: &[u16],
    numbers: Range<usize>,
    magnitudes: &mut [u64; TAIL_BATCH],
) -> u64 {
    let (origin, ends): (_, &[_; TAIL_BATCH + 1]) = (ends[0], array(&ends[numbers.start..]));
    let (mut firsts, mut widths, mut all_magnitudes) = ([0; TAIL_BATCH], [0; TAIL_BATCH], 0);
    for at in 0..TAIL_BATCH {
        firsts[at] = u32::from(ends[at].wrapping_sub(origin)) + (numbers.start + at) as u32 * (order - 1);
        // One bit more than the most gives a magnitude that is refused.
        widths[at] = (order - 1 + u32::from(ends[at + 1].wrapping_sub(ends[at]))).min(MAX_TAIL_BITS + 1);
    }
    for at in 0..TAIL_BATCH {
        magnitudes[at] = u64::from_le_bytes(*array(&tails[firsts[at] as usize / 8 % TAILS_BYTES..]));
    }
    for at in 0..TAIL_BATCH {
        let top = 1u64 << widths[at];
        let biased = magnitudes[at] >> (firsts[at] % 8) & (top - 1) | top;
        magnitudes[at] = biased.wrapping_sub((1 << order) - MIN_LARGE);
        all_magnitudes |= if at < numbers.len() { magnitudes[at] } else { 0 };
    }
    all_magnitudes
}

/// The planes of the block at the start of `input`.
struct Planes<'a> {
    input: &'a [u8],
    count: usize,
}

impl Planes<'_> {
    #[inline(always)]
    fn start(&self, plane: u32) -> usize {
        1 + plane as usize * self.count.div_ceil(8)
    }

    /// Sets `bits` in the bytes of the changes that a plane marks, and perhaps in those past the block's end.
    #[inline(always)]
    fn add_to(&self, vectors: impl Vectors, plane: u32, bits: u8, bytes: &mut Bytes) {
        for (group, bytes) in bytes.as_chunks_mut().0.iter_mut().enumerate() {
            vectors.set(bytes, load(self.input, self.start(plane) + 8 * group), bits);
        }
    }

    #[inline(always)]
    fn without_padding(&self, plane: u32) -> [u64; GROUPS] {
        let mut words = [0; GROUPS];
        for (group, word) in words.iter_mut().enumerate() {
            let padding = ((group + 1) * GROUP).saturating_sub(self.count);
            *word = load(self.input, self.start(plane) + 8 * group) & u64::MAX.unbounded_shr(padding as u32);
        }
        words
    }
}

/// Fills a block after its first `count` changes, with changes whose planes are all zeros.
#[inline(always)]
pub(super) fn pad(indices: &mut [u32; BLOCK], steps: &mut [i64; BLOCK], count: usize) {
    let last = indices[count - 1];
    for place in count..BLOCK {
        indices[place] = last.wrapping_add((place + 1 - count) as u32);
        steps[place] = 1;
    }
}

/// The gap before each index.
#[inline(always)]
fn gaps_of(start: u32, indices: &[u32; BLOCK]) -> [u32; BLOCK] {
    let gap = |place: usize| indices[place].wrapping_sub(indices[place - 1]).wrapping_sub(1);
    let (mut gaps, mut all) = ([0; BLOCK], 0);
    // One gap is computed twice, which makes each loop a whole number of vectors.
    for place in 1..BLOCK / 2 + 1 {
        gaps[place] = gap(place);
        all |= gaps[place];
    }
    for place in BLOCK / 2..BLOCK {
        gaps[place] = gap(place);
        all |= gaps[place];
    }
    gaps[0] = indices[0].wrapping_sub(start);
    assert!(((all | gaps[0]) as usize) < MAX_EXTENT_BYTES, "indices must rise");
    gaps
}

/// Whether each step is [`NEGATIVE`] and [`LARGE`], and its magnitude.
#[inline(always)]
fn split_steps(steps: &[i64; BLOCK]) -> (Bytes, [u32; BLOCK]) {
    let (mut kinds, mut magnitudes, mut flaws) = ([0; BLOCK], [0; BLOCK], 0);
    for place in 0..BLOCK {
        // Vectors take twice as many halves as whole steps. A sound step's high half is all its sign.
        let (low, high) = (steps[place] as u32, (steps[place] >> 32) as u32);
        magnitudes[place] = (low ^ high).wrapping_sub(high);
        kinds[place] =
            (high & u32::from(NEGATIVE) | ones_if(magnitudes[place] != 1) & u32::from(LARGE)) as u8;
        flaws |= high.wrapping_add(1) >> 1 | ones_if(low == 0);
    }
    assert!(flaws == 0, "steps must be differences of two unequal lanes");
    (kinds, magnitudes)
}

#[inline(always)]
fn ones_if(condition: bool) -> u32 {
    u32::from(condition).wrapping_neg()
}

/// The place of the order that is nearest to the mean logarithm of the large magnitudes.
#[inline(always)]
fn choose_order(large: &[u16], magnitudes: &[u32; BLOCK]) -> usize {
    let mut logarithms = 0;
    for &place in large {
        logarithms += (magnitudes[usize::from(place) % BLOCK] | 1).ilog2();
    }
    let mut nearest = 0;
    for next in 1..ORDERS.len() {
        nearest += usize::from((ORDERS[next - 1] + ORDERS[next]) * (large.len() as u32) < 2 * logarithms);
    }
    nearest
}

/// The word at a byte offset, with zeros for whatever is past the end.
#[inline(always)]
pub(super) fn load(bytes: &[u8], at: usize) -> u64 {
    #[cold]
    fn load_end(bytes: &[u8], at: usize) -> u64 {
        bytes.iter().skip(at).rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
    }
    match bytes.get(at..at + 8).and_then(<[u8]>::first_chunk) {
        Some(word) => u64::from_le_bytes(*word),
        None => load_end(bytes, at),
    }
}

#[inline(always)]
fn store(bytes: &mut [u8], at: usize, word: u64) {
    *array_mut(&mut bytes[at..at + 8]) = word.to_le_bytes();
}
