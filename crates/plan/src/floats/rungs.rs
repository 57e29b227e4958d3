//! The body of a coded block. It costs by the group of 64 elements, not by the element.
//!
//! An element's *rank* is its exponent less the block's lowest, wrapping, and is then looked up if it is under 16, so that
//! common exponents have small ranks. Ranks pass through three *rungs*. A rung has two bits for each: the rank, or 3 if the
//! rank less 3 goes on to the next rung. What is left after the third takes a byte.
//!
//! 1. For each of the first 16 ranks, what it stands for.
//! 2. For each group: the bits that are no exponent's, as whole bytes and then as words of one bit of each element.
//! 3. Each rung. For each 64 of its ranks it has a word of their low bits, and one of their high bits.
//! 4. The bytes that are left of the ranks.
//! 5. The plain bytes that fill no group.

use super::Scratch;
use crate::kernel::{
    bytewise::Bytewise,
    prefetch_bytes,
    vectors::{GROUP, Group, array, array_mut},
};

/// How many exponents are put in order.
pub(super) const RANKED: usize = 16;
const RUNGS: usize = 3;
/// A rung's digit for a rank that goes on.
const GOES_ON: u8 = 3;
const WORD_BYTES: usize = size_of::<u64>();
/// What a rung has for one group.
type Digits = [u8; 2 * WORD_BYTES];
/// How far ahead the bytes that may be in memory are fetched.
const AHEAD_BYTES: usize = 4096;

/// A block's common exponents.
pub(super) struct Ranking {
    pub lowest: u8,
    /// How far each is above the lowest, the commonest first.
    pub order: [u8; RANKED],
}

/// The bits that a rank takes.
pub(super) fn bits_of(rank: usize) -> usize {
    match rank / usize::from(GOES_ON) {
        passed @ ..RUNGS => 2 * (passed + 1),
        _ => 2 * RUNGS + 8,
    }
}

/// The bits of the exponent's byte that are no part of an exponent of this many bits.
const fn other_bits(exponent_bits: usize) -> &'static [u8] {
    match exponent_bits {
        4 => &[1, 2, 4, 128],
        5 => &[1, 2, 4],
        _ => &[],
    }
}

/// The bytes of a group that are stored as they are.
const fn kept_bytes(width: usize, exponent_bits: usize) -> usize {
    (8 * width - exponent_bits) * WORD_BYTES
}

/// Gives the body's length, unless that would be no less than the plain length, which `out` has.
#[inline(always)]
pub(super) fn encode<V: Bytewise, const WIDTH: usize, const BITS: usize>(
    vectors: V,
    ranking: &Ranking,
    plain: &[u8],
    ranks: &mut [u8],
    out: &mut [u8],
) -> Option<usize> {
    let (groups, kept_len, room) = (plain.len() / (WIDTH * GROUP), kept_bytes(WIDTH, BITS), out.len());
    let (mut rest, mut by_place) = (out, [0; RANKED]);
    rest.split_off_mut(..RANKED)?.copy_from_slice(&ranking.order);
    (0..).zip(ranking.order).for_each(|(rank, place)| by_place[usize::from(place)] = rank);

    let kept = rest.split_off_mut(..groups * kept_len)?;
    let rung = rest.split_off_mut(..groups * size_of::<Digits>())?.as_chunks_mut().0;
    let (down, mut left) = (vectors.splat(ranking.lowest.wrapping_neg()), 0);
    for group in 0..groups {
        let elements = &plain[group * WIDTH * GROUP..][..WIDTH * GROUP];
        prefetch_bytes(elements.as_ptr().wrapping_add(AHEAD_BYTES), WIDTH * GROUP);
        let exponents = split::<V, WIDTH, BITS>(vectors, elements, &mut kept[group * kept_len..][..kept_len]);
        let own = vectors.swap_small(&vectors.add(&exponents, &down), &by_place);
        left += climb(vectors, &own, &mut rung[group], array_mut(&mut ranks[left..]));
    }
    for _ in 1..RUNGS {
        *array_mut(&mut ranks[left..]) = vectors.splat(0);
        let groups = std::mem::take(&mut left).div_ceil(GROUP);
        let rung = rest.split_off_mut(..groups * size_of::<Digits>())?.as_chunks_mut().0;
        for group in 0..groups {
            let own = *array(&ranks[group * GROUP..]);
            left += climb(vectors, &own, &mut rung[group], array_mut(&mut ranks[left..]));
        }
    }
    for part in [&ranks[..left], &plain[groups * WIDTH * GROUP..]] {
        rest.split_off_mut(..part.len())?.copy_from_slice(part);
    }
    (!rest.is_empty()).then(|| room - rest.len())
}

/// Gives `None` unless the parts of the body add up to its length.
#[inline(always)]
pub(super) fn decode<V: Bytewise, const WIDTH: usize, const BITS: usize>(
    vectors: V,
    lowest: u8,
    mut body: &[u8],
    Scratch([ranks, higher]): &mut Scratch,
    plain: &mut [u8],
) -> Option<()> {
    let (groups, kept_len) = (plain.len() / (WIDTH * GROUP), kept_bytes(WIDTH, BITS));
    let order = *body.split_off(..RANKED)?.first_chunk()?;
    let kept = body.split_off(..groups * kept_len)?;
    let (mut rungs, mut left) = ([&[][..]; RUNGS], groups * GROUP);
    for rung in &mut rungs {
        *rung = body.split_off(..left.div_ceil(GROUP) * size_of::<Digits>())?.as_chunks().0;
        left = 0;
        for digits in *rung {
            let [low, high] = words(digits);
            left += (low & high).count_ones() as usize;
        }
    }
    ranks[..left].copy_from_slice(body.split_off(..left)?);
    let odd = &mut plain[groups * WIDTH * GROUP..];
    (odd.len() == body.len()).then(|| odd.copy_from_slice(body))?;

    let (mut ranks, mut higher) = (ranks, higher);
    for rung in rungs[1..].iter().rev() {
        std::mem::swap(&mut ranks, &mut higher);
        let mut taken = 0;
        for group in 0..rung.len() {
            *array_mut(&mut ranks[group * GROUP..]) = descend(vectors, &rung[group], higher, &mut taken);
        }
    }
    let (up, mut taken) = (vectors.splat(lowest), 0);
    for group in 0..groups {
        let own = descend(vectors, &rungs[0][group], ranks, &mut taken);
        let exponents = vectors.add(&vectors.swap_small(&own, &order), &up);
        let elements = &mut plain[group * WIDTH * GROUP..][..WIDTH * GROUP];
        join::<V, WIDTH, BITS>(vectors, &exponents, &kept[group * kept_len..][..kept_len], elements);
    }
    Some(())
}

/// Writes a group's digits, and the ranks that go on. Gives their number.
#[inline(always)]
fn climb(vectors: impl Bytewise, ranks: &Group, digits: &mut Digits, next: &mut Group) -> usize {
    let own = vectors.min(ranks, &vectors.splat(GOES_ON));
    let (low, high) = (vectors.test(&own, 1), vectors.test(&own, 2));
    *array_mut(digits) = low.to_le_bytes();
    *array_mut(&mut digits[WORD_BYTES..]) = high.to_le_bytes();
    vectors.compress(&vectors.add(ranks, &vectors.splat(GOES_ON.wrapping_neg())), low & high, next);
    (low & high).count_ones() as usize
}

/// Undoes [`climb`]. It has `taken` so many of the next rung's ranks.
#[inline(always)]
fn descend(vectors: impl Bytewise, digits: &Digits, next: &[u8], taken: &mut usize) -> Group {
    let ([low, high], mut own) = (words(digits), vectors.splat(0));
    vectors.set(&mut own, low, 1);
    vectors.set(&mut own, high, 2);
    let ranks = vectors.add(&own, &vectors.expand(array(&next[*taken..]), low & high));
    *taken += (low & high).count_ones() as usize;
    ranks
}

#[inline(always)]
fn words(digits: &Digits) -> [u64; 2] {
    [u64::from_le_bytes(*array(digits)), u64::from_le_bytes(*array(&digits[WORD_BYTES..]))]
}

/// Gives a group's exponents, and keeps all its other bits.
#[inline(always)]
fn split<V: Bytewise, const WIDTH: usize, const BITS: usize>(
    vectors: V,
    elements: &[u8],
    kept: &mut [u8],
) -> Group {
    let mut tops = [*array(elements); 2];
    for half in 0..WIDTH / 2 {
        [*array_mut(&mut kept[half * GROUP..]), tops[half]] =
            vectors.unzip::<true>(array(&elements[2 * half * GROUP..]));
    }
    if WIDTH == 4 {
        [*array_mut(&mut kept[2 * GROUP..]), tops[0]] = vectors.unzip::<false>(array(tops.as_flattened()));
    }
    for plane in 0..8 - BITS {
        *array_mut(&mut kept[(WIDTH - 1) * GROUP + plane * WORD_BYTES..]) =
            vectors.test(&tops[0], other_bits(BITS)[plane]).to_le_bytes();
    }
    if BITS == 8 { tops[0] } else { vectors.lower(&tops[0], u8::MAX >> (8 - BITS)) }
}

/// Undoes [`split`].
#[inline(always)]
fn join<V: Bytewise, const WIDTH: usize, const BITS: usize>(
    vectors: V,
    exponents: &Group,
    kept: &[u8],
    elements: &mut [u8],
) {
    let mut top = if BITS == 8 { *exponents } else { vectors.raise(exponents, u8::MAX >> (8 - BITS)) };
    for plane in 0..8 - BITS {
        let marks = u64::from_le_bytes(*array(&kept[(WIDTH - 1) * GROUP + plane * WORD_BYTES..]));
        vectors.set(&mut top, marks, other_bits(BITS)[plane]);
    }
    let mut tops = [top; 2];
    match WIDTH {
        1 => *array_mut(elements) = top,
        4 => vectors.zip::<false>(array(&kept[2 * GROUP..]), &top, array_mut(tops.as_flattened_mut())),
        _ => {}
    }
    for half in 0..WIDTH / 2 {
        let pairs = array_mut(&mut elements[2 * half * GROUP..]);
        vectors.zip::<true>(array(&kept[half * GROUP..]), &tops[half], pairs);
    }
}
