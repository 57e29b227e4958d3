//! Lossless differences between byte strings of one length. They are bitwise, and know no dtypes.
//!
//! A delta is the length as 4 bytes, and then a record for each block of 32 KiB. Unchanged blocks at the end
//! have none. A record starts with a tag, and is one of:
//!
//! - nothing more, for an unchanged block;
//! - the new block;
//! - the *units* that changed. The tag gives their width and the offset of the first whole one. There follow
//!   the lengths of the gaps and of the values, the bytes outside whole units, the gaps, and the new values.
//!   A gap counts unchanged units in a byte. 255 means that many and more to come.

use reshard_base::{Error, Result};

const BLOCK_BYTES: usize = 32 << 10;
/// The bytes compared at a time, giving a mask with a bit for each.
const LINE_BYTES: usize = 64;
/// How many lines are compared to predict a delta's size.
const SIZE_SAMPLES: usize = 64;
/// How many changed lines are examined to choose a block's unit.
const UNIT_SAMPLES: usize = 16;
const LONG_GAP: u8 = 255;
const TAG_SAME: u8 = 0;
const TAG_RAW: u8 = 1;

type Line = [u8; LINE_BYTES];

/// A guess at how a block is divided into elements.
#[derive(Clone, Copy, PartialEq)]
struct Unit {
    width: usize,
    phase: usize,
}

impl Unit {
    fn all() -> impl Iterator<Item = Self> {
        [2, 1, 4, 8].into_iter().flat_map(|width| (0..width).map(move |phase| Self { width, phase }))
    }

    fn tag(self) -> u8 {
        (self.width << 4 | self.phase) as u8
    }

    /// The bytes that a line's changes would take.
    #[inline(always)]
    fn cost(self, mask: u64) -> usize {
        changed_units(mask.rotate_right(self.phase as u32), self.width).count_ones() as usize
            * (self.width + 1)
    }

    /// The part of a block that is whole units.
    fn body(self, len: usize) -> std::ops::Range<usize> {
        let start = self.phase.min(len);
        start..len - (len - start) % self.width
    }
}

/// Turns a mask of changed bytes into one of the first bytes of changed units.
#[inline(always)]
fn changed_units(mut mask: u64, width: usize) -> u64 {
    for shift in [1, 2, 4] {
        mask |= if shift < width { mask >> shift } else { 0 };
    }
    mask & match width {
        1 => u64::MAX,
        2 => 0x5555_5555_5555_5555,
        4 => 0x1111_1111_1111_1111,
        _ => 0x0101_0101_0101_0101,
    }
}

/// Replaces the contents of `out` with the delta that turns `base` into `new`.
///
/// Returns false, leaving `out` empty, if the lengths differ or the delta would be over `limit` bytes.
/// That is first judged from a sample, so widespread change costs only microseconds.
pub fn encode(base: &[u8], new: &[u8], limit: usize, out: &mut Vec<u8>) -> bool {
    out.clear();
    let fits = base.len() == new.len() && encode_fastest(base, new, limit, out);
    if !fits {
        out.clear();
    }
    fits
}

fn encode_fastest(base: &[u8], new: &[u8], limit: usize, out: &mut Vec<u8>) -> bool {
    #[cfg(target_arch = "x86_64")]
    if avx2::is_available() {
        // SAFETY: the processor has the features that the function is compiled for.
        return unsafe { avx2::encode(base, new, limit, out) };
    }
    encode_with(differ, base, new, limit, out)
}

#[cfg(target_arch = "x86_64")]
mod avx2 {
    use std::arch::x86_64::{__m256i, _mm256_cmpeq_epi8, _mm256_movemask_epi8};

    use super::Line;

    pub fn is_available() -> bool {
        is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("bmi1")
            && is_x86_feature_detected!("popcnt")
    }

    #[target_feature(enable = "avx2,bmi1,popcnt")]
    pub fn encode(base: &[u8], new: &[u8], limit: usize, out: &mut Vec<u8>) -> bool {
        let differ = |a: &Line, b: &Line| {
            // SAFETY: two vectors have a line's size, and any bits are valid in them.
            let [a, b] = unsafe { std::mem::transmute::<[Line; 2], [[__m256i; 2]; 2]>([*a, *b]) };
            let same =
                |half: usize| u64::from(_mm256_movemask_epi8(_mm256_cmpeq_epi8(a[half], b[half])) as u32);
            !(same(0) | same(1) << 32)
        };
        super::encode_with(differ, base, new, limit, out)
    }
}

/// A mask of the bytes that differ, on any processor.
fn differ(a: &Line, b: &Line) -> u64 {
    const LOW_BITS: u64 = 0x7f7f_7f7f_7f7f_7f7f;
    let words = a.as_chunks().0.iter().zip(b.as_chunks().0).enumerate();
    words.fold(0, |mask, (index, (a, b))| {
        let change = u64::from_le_bytes(*a) ^ u64::from_le_bytes(*b);
        let top_bits = (((change & LOW_BITS) + LOW_BITS) | change) & !LOW_BITS;
        // The product collects each byte's top bit in the highest byte.
        mask | (top_bits.wrapping_mul(0x0002_0408_1020_4081) >> 56) << (index * 8)
    })
}

trait Differ: Fn(&Line, &Line) -> u64 + Copy {}
impl<F: Fn(&Line, &Line) -> u64 + Copy> Differ for F {}

#[inline(always)]
fn encode_with(differ: impl Differ, base: &[u8], new: &[u8], limit: usize, out: &mut Vec<u8>) -> bool {
    if is_surely_over(differ, base, new, limit) {
        return false;
    }
    out.extend((new.len() as u32).to_le_bytes());
    let mut changes = vec![0; new.len().min(BLOCK_BYTES) + LINE_BYTES];
    let mut unchanged = 0;
    for (base, new) in base.chunks(BLOCK_BYTES).zip(new.chunks(BLOCK_BYTES)) {
        let Some(unit) = choose_unit(differ, base, new) else {
            unchanged += 1;
            continue;
        };
        out.extend(std::iter::repeat_n(TAG_SAME, std::mem::take(&mut unchanged)));
        let start = out.len();
        let written = match unit.width {
            1 => write_units::<1>(differ, unit, base, new, &mut changes, out),
            2 => write_units::<2>(differ, unit, base, new, &mut changes, out),
            4 => write_units::<4>(differ, unit, base, new, &mut changes, out),
            _ => write_units::<8>(differ, unit, base, new, &mut changes, out),
        };
        if !written || out.len() - start > new.len() {
            out.truncate(start);
            out.push(TAG_RAW);
            out.extend_from_slice(new);
        }
        if out.len() > limit {
            return false;
        }
    }
    out.len() <= limit
}

/// Whether a sample puts the size more than four standard errors over `limit`.
#[inline(always)]
fn is_surely_over(differ: impl Differ, base: &[u8], new: &[u8], limit: usize) -> bool {
    let (base, new) = (base.as_chunks().0, new.as_chunks().0);
    let stratum = new.len() / SIZE_SAMPLES;
    if stratum == 0 {
        return false;
    }
    let (mut sum, mut squares) = (0, 0);
    for sample in 0..SIZE_SAMPLES {
        // An irregular offset keeps the samples from all landing in one column of a matrix.
        let line = sample * stratum + (sample.wrapping_mul(0x9e37_79b9) >> 8) % stratum;
        let (mask, mut cost) = (differ(&base[line], &new[line]), LINE_BYTES);
        for unit in Unit::all() {
            cost = cost.min(unit.cost(mask));
        }
        (sum, squares) = (sum + cost, squares + cost * cost);
    }
    let (samples, mean) = (SIZE_SAMPLES as f64, sum as f64 / SIZE_SAMPLES as f64);
    let error = ((squares as f64 / samples - mean * mean) / samples).sqrt();
    (mean - 4.0 * error) * new.len() as f64 > limit as f64
}

/// The unit that suits the block's first changes best, or none if nothing changed.
#[inline(always)]
fn choose_unit(differ: impl Differ, base: &[u8], new: &[u8]) -> Option<Unit> {
    let ((base_lines, base_rest), (new_lines, new_rest)) = (base.as_chunks(), new.as_chunks());
    let (mut masks, mut found) = ([0; UNIT_SAMPLES], 0);
    for (base, new) in base_lines.iter().zip(new_lines) {
        masks[found] = differ(base, new);
        found += usize::from(masks[found] != 0);
        if found == UNIT_SAMPLES {
            break;
        }
    }
    if found == 0 && base_rest == new_rest {
        return None;
    }
    let mut best = (usize::MAX, None);
    for unit in Unit::all() {
        let cost = masks.iter().map(|&mask| unit.cost(mask)).sum();
        best = if cost < best.0 { (cost, Some(unit)) } else { best };
    }
    best.1
}

/// Writes a block's record as units, unless too many changed for that to pay.
#[inline(always)]
fn write_units<const WIDTH: usize>(
    differ: impl Differ,
    unit: Unit,
    base: &[u8],
    new: &[u8],
    changes: &mut [u16],
    out: &mut Vec<u8>,
) -> bool {
    let body = unit.body(new.len());
    let count = find_changes::<WIDTH>(differ, &base[body.clone()], &new[body.clone()], changes);
    if count * (WIDTH + 1) > new.len() {
        return false;
    }
    let header = out.len();
    out.extend([unit.tag(), 0, 0, 0, 0]);
    out.extend(new[..body.start].iter().chain(&new[body.end..]));
    let (start, mut next) = (out.len(), 0);
    out.resize(start + count + new.len() / usize::from(LONG_GAP), LONG_GAP);
    let (gaps, mut gap_bytes) = (&mut out[start..], 0);
    for &change in &changes[..count] {
        let gap = (usize::from(change) - next) / WIDTH;
        gap_bytes += gap / usize::from(LONG_GAP) + 1;
        gaps[gap_bytes - 1] = (gap % usize::from(LONG_GAP)) as u8;
        next = usize::from(change) + WIDTH;
    }
    out.resize(start + gap_bytes + count * WIDTH, 0);
    let new = &new[body];
    for (value, &change) in out[start + gap_bytes..].chunks_exact_mut(WIDTH).zip(&changes[..count]) {
        value.copy_from_slice(&new[usize::from(change)..][..WIDTH]);
    }
    out[header + 1..][..2].copy_from_slice(&(gap_bytes as u16).to_le_bytes());
    out[header + 3..][..2].copy_from_slice(&((count * WIDTH) as u16).to_le_bytes());
    true
}

/// Lists the offsets of the changed units, and returns how many there are.
#[inline(always)]
fn find_changes<const WIDTH: usize>(
    differ: impl Differ,
    base: &[u8],
    new: &[u8],
    changes: &mut [u16],
) -> usize {
    let ((base_lines, base_rest), (new_lines, new_rest)) = (base.as_chunks(), new.as_chunks());
    let mut count = 0;
    for (line, (base, new)) in base_lines.iter().zip(new_lines).enumerate() {
        let mut mask = changed_units(differ(base, new), WIDTH);
        let end = count + mask.count_ones() as usize;
        // Four are written whether or not there are four, since a branch on each can't be predicted.
        loop {
            for change in &mut changes[count..count + 4] {
                *change = (line * LINE_BYTES) as u16 + mask.trailing_zeros() as u16;
                mask &= mask.wrapping_sub(1);
            }
            count += 4;
            if mask == 0 {
                break;
            }
        }
        count = end;
    }
    let rest = base_rest.chunks(WIDTH).zip(new_rest.chunks(WIDTH)).enumerate();
    for (index, _) in rest.filter(|(_, (base, new))| base != new) {
        changes[count] = (new_lines.len() * LINE_BYTES + index * WIDTH) as u16;
        count += 1;
    }
    count
}

/// Writes the result of `delta` on `base` to `out`. After an error `out` holds nothing of use.
///
/// Damage that leaves the delta well formed goes unnoticed, so check the result's checksum.
pub fn apply(base: &[u8], mut delta: &[u8], out: &mut [u8]) -> Result<()> {
    if base.len() != out.len() || delta.split_off(..4) != Some(&(out.len() as u32).to_le_bytes()) {
        return Err(Error::invalid("a delta, its base and its output differ in length"));
    }
    let mut blocks = base.chunks(BLOCK_BYTES).zip(out.chunks_mut(BLOCK_BYTES));
    if !blocks.all(|(base, out)| apply_block(base, &mut delta, out).is_some()) || !delta.is_empty() {
        return Err(Error::invalid("a delta is damaged"));
    }
    Ok(())
}

fn apply_block(base: &[u8], delta: &mut &[u8], out: &mut [u8]) -> Option<()> {
    let tag = delta.split_off_first().map_or(TAG_SAME, |&tag| tag);
    out.copy_from_slice(if tag == TAG_RAW { delta.split_off(..out.len())? } else { base });
    if tag == TAG_SAME || tag == TAG_RAW {
        return Some(());
    }
    let unit = Unit::all().find(|unit| unit.tag() == tag)?;
    let mut length = || Some(usize::from(u16::from_le_bytes(delta.split_off(..2)?.try_into().ok()?)));
    let (gap_bytes, value_bytes, body) = (length()?, length()?, unit.body(out.len()));
    for outside in [0..body.start, body.end..out.len()] {
        out[outside.clone()].copy_from_slice(delta.split_off(..outside.len())?);
    }
    let (gaps, values) = (delta.split_off(..gap_bytes)?, delta.split_off(..value_bytes)?);
    match unit.width {
        1 => patch::<1>(gaps, values, &mut out[body]),
        2 => patch::<2>(gaps, values, &mut out[body]),
        4 => patch::<4>(gaps, values, &mut out[body]),
        _ => patch::<8>(gaps, values, &mut out[body]),
    }
}

fn patch<const WIDTH: usize>(gaps: &[u8], values: &[u8], out: &mut [u8]) -> Option<()> {
    let (units, (values, rest)) = (out.as_chunks_mut::<WIDTH>().0, values.as_chunks::<WIDTH>());
    let (mut at, mut values) = (0, values.iter());
    for &gap in gaps {
        at += usize::from(gap);
        if gap != LONG_GAP {
            *units.get_mut(at)? = *values.next()?;
            at += 1;
        }
    }
    (values.len() == 0 && rest.is_empty()).then_some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_processor_writes_the_same_delta() {
        let mut random = fastrand::Rng::with_seed(1);
        let base: Vec<u8> = std::iter::repeat_with(|| random.u8(..)).take(100_003).collect();
        let new: Vec<u8> =
            base.iter().map(|&byte| if random.u8(..20) == 0 { random.u8(..) } else { byte }).collect();
        let (mut portable, mut fastest) = (Vec::new(), Vec::new());
        assert!(encode_with(differ, &base, &new, usize::MAX, &mut portable));
        assert!(encode(&base, &new, usize::MAX, &mut fastest));
        assert_eq!(portable, fastest);
    }
}
