//! The code of an array of bytes that are mostly small. It costs by the group of 64 bytes, not by the byte.
//!
//! A *ladder* is a row of *rungs*. A rung stores some low bits of every byte, and flags the bytes that have higher
//! bits too. Those higher bits, less one, are the next rung's bytes. The ladder ends with a rung that flags nothing.
//!
//! 1. One byte: the number of planes, and in its upper half the form of the flags.
//! 2. That many planes, each with one bit of every byte. Eight stands for the plain bytes, which have no flags.
//! 3. The flags, one bit for each byte: not stored if all are alike, or plain, or as a ladder of their own.
//!
//! For that inner ladder, each byte of flags is replaced by its place among all bytes when they are sorted by their
//! number of ones. Few flags then give small bytes. Flags that are mostly set are inverted first.
//!
//! Each plane and the flags are padded to whole bytes. Bits are counted from a byte's lowest.

use reshard_base::Result;

use super::{block::load, damaged, ensure};
use crate::kernel::vectors::{GROUP, Group, Level, Vectors, array, array_mut, with_vectors};

/// The most bytes in a ladder. It is part of the stored format, as are the next three numbers.
pub(super) const MAX_LEN: usize = 1 << 16;
const MAX_RUNGS: u32 = 8;
/// The number of planes that stands for plain bytes.
const PLAIN_BYTES: u8 = 8;
/// Fewer flags than this never get a ladder. That bounds how deep ladders nest.
const MIN_LADDER_FLAGS: usize = 128;

/// The forms of flags.
const NONE_SET: u8 = 0x00;
const ALL_SET: u8 = 0x10;
const PLAIN: u8 = 0x20;
const FEW_SET: u8 = 0x30;
const FEW_CLEAR: u8 = 0x40;
const FORM_BITS: u8 = 0xf0;

/// Flags get a ladder if at most one in this many is set, or is clear.
const FEW_ONE_IN: usize = 3;
/// So few bytes are shorter as they are.
const MAX_PLAIN_LEN: usize = 4;
/// A rung's planes are chosen from about this many groups.
const SAMPLED_GROUPS: usize = 8;

/// All bytes, sorted by their number of ones, and each byte's place among them.
static BY_ONES: [[u8; 256]; 2] = {
    let (mut tables, mut place, mut round) = ([[0; 256]; 2], 0, 0usize);
    while round < 9 * 256 {
        let byte = round % 256;
        if byte.count_ones() as usize == round / 256 {
            (tables[0][place], tables[1][byte]) = (byte as u8, place as u8);
            place += 1;
        }
        round += 1;
    }
    tables
};

/// Room for a ladder's bytes. Whole groups are read and written, so there is one more past the end.
#[repr(align(64))]
pub(super) struct Buffer(pub [u8; MAX_LEN + GROUP]);

/// What a ladder's bytes stand for, which says how its first rung should begin.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Content {
    /// The lowest bit is a sign, which no flag could predict.
    Digits,
    /// Places of bytes of flags, of which zero is by far the most likely.
    Places,
    Rest,
}

/// Encodes and decodes ladders. It holds only scratch memory.
#[derive(Default)]
pub(crate) struct LadderCodec {
    pub level: Level,
    spare: Vec<Box<Buffer>>,
}

impl LadderCodec {
    /// Lends `work` a buffer that holds anything.
    pub(super) fn with_buffer<T>(&mut self, work: impl FnOnce(&mut Self, &mut Buffer) -> T) -> T {
        let mut buffer = self.spare.pop().unwrap_or_else(|| Box::new(Buffer([0; _])));
        let result = work(self, &mut buffer);
        self.spare.push(buffer);
        result
    }

    /// Appends the ladder of the first `len` bytes, and leaves anything in their place.
    pub(super) fn write(&mut self, bytes: &mut Buffer, mut len: usize, content: Content, out: &mut Vec<u8>) {
        for rung in 0..MAX_RUNGS {
            if len == 0 {
                return;
            }
            *array_mut(&mut bytes.0[len..]) = [0; GROUP];
            let content = if rung == 0 { content } else { Content::Rest };
            let planes = with_vectors!(self.level, |vectors| choose_planes(vectors, bytes, len, content));
            if planes + 1 >= PLAIN_BYTES || len <= MAX_PLAIN_LEN || rung + 1 == MAX_RUNGS {
                out.push(PLAIN_BYTES);
                return out.extend_from_slice(&bytes.0[..len]);
            }
            let header = out.len();
            out.push(planes);
            len = self.with_buffer(|codec, flags| {
                let set = with_vectors!(codec.level, |vectors| {
                    write_planes(vectors, bytes, len, planes, out);
                    keep_rest(vectors, bytes, len, planes, flags)
                });
                out[header] |= codec.write_flags(flags, len, set, out);
                set
            });
        }
    }

    /// Appends `len` flags, of which `set` are set, and returns their form. Their padding must be clear.
    pub(super) fn write_flags(&mut self, flags: &Buffer, len: usize, set: usize, out: &mut Vec<u8>) -> u8 {
        let (start, bytes, fewer) = (out.len(), len.div_ceil(8), set.min(len - set));
        if fewer == 0 {
            return if set == 0 { NONE_SET } else { ALL_SET };
        }
        if len >= MIN_LADDER_FLAGS && fewer * FEW_ONE_IN <= len {
            let (form, inverting) = if fewer == set { (FEW_SET, 0) } else { (FEW_CLEAR, u8::MAX) };
            self.with_buffer(|codec, places| {
                with_vectors!(codec.level, |vectors| for at in (0..bytes).step_by(GROUP) {
                    let group = map(array(&flags.0[at..]), |byte| byte ^ inverting);
                    *array_mut(&mut places.0[at..]) = vectors.translate(&group, &BY_ONES[1]);
                });
                codec.write(places, bytes, Content::Places, out);
            });
            if out.len() - start < bytes {
                return form;
            }
            out.truncate(start);
        }
        out.extend_from_slice(&flags.0[..bytes]);
        PLAIN
    }

    /// Reads a ladder of `len` bytes, distrusting it. `out` needs room for a group more, which gets anything.
    pub(super) fn read(&mut self, input: &mut &[u8], len: usize, out: &mut [u8]) -> Result<()> {
        self.read_rung(input, len, MAX_RUNGS, out)
    }

    fn read_rung(&mut self, input: &mut &[u8], len: usize, rungs: u32, out: &mut [u8]) -> Result<()> {
        if len == 0 {
            return Ok(());
        }
        let header = take(input, 1)?[0];
        if header == PLAIN_BYTES {
            out[..len].copy_from_slice(take(input, len)?);
            return Ok(());
        }
        let (planes, plane_bytes) = (header & !FORM_BITS, *input);
        ensure(planes < PLAIN_BYTES && rungs > 1, "a ladder has too many planes or rungs")?;
        take(input, usize::from(planes) * len.div_ceil(8))?;
        self.with_buffer(|codec, flags| {
            let set = codec.read_flags(header & FORM_BITS, input, len, flags)?;
            codec.with_buffer(|codec, rest| {
                codec.read_rung(input, set, rungs - 1, &mut rest.0)?;
                with_vectors!(codec.level, |_vectors| for at in (0..set).step_by(GROUP) {
                    let group = array_mut(&mut rest.0[at..]);
                    *group = map(group, |byte| byte.wrapping_add(1) << planes);
                });
                with_vectors!(codec.level, |vectors| match planes {
                    0 => join(vectors, 0, plane_bytes, flags, rest, len, out),
                    1 => join(vectors, 1, plane_bytes, flags, rest, len, out),
                    2 => join(vectors, 2, plane_bytes, flags, rest, len, out),
                    3 => join(vectors, 3, plane_bytes, flags, rest, len, out),
                    _ => join(vectors, planes, plane_bytes, flags, rest, len, out),
                });
                Ok(())
            })
        })
    }

    /// Reads `len` flags, distrusting them, clears the rest of their last word, and returns how many are set.
    pub(super) fn read_flags(
        &mut self,
        form: u8,
        input: &mut &[u8],
        len: usize,
        flags: &mut Buffer,
    ) -> Result<usize> {
        let bytes = len.div_ceil(8);
        match form {
            NONE_SET => flags.0[..bytes].fill(0),
            ALL_SET => flags.0[..bytes].fill(u8::MAX),
            PLAIN => flags.0[..bytes].copy_from_slice(take(input, bytes)?),
            FEW_SET | FEW_CLEAR if len >= MIN_LADDER_FLAGS => {
                self.read(input, bytes, &mut flags.0)?;
                let inverting = if form == FEW_SET { 0 } else { u8::MAX };
                with_vectors!(self.level, |vectors| for at in (0..bytes).step_by(GROUP) {
                    let group = array_mut(&mut flags.0[at..]);
                    *group = map(&vectors.translate(group, &BY_ONES[0]), |byte| byte ^ inverting);
                });
            }
            _ => return Err(damaged("its flags have an unknown form")),
        }
        let words = flags.0.as_chunks_mut::<8>().0;
        let last = u64::from_le_bytes(words[len / GROUP]) & ((1 << (len % GROUP)) - 1);
        words[len / GROUP] = last.to_le_bytes();
        let words = &words[..len.div_ceil(GROUP)];
        Ok(with_vectors!(self.level, |_vectors| {
            let mut set = 0;
            for word in words {
                set += u64::from_le_bytes(*word).count_ones() as usize;
            }
            set
        }))
    }
}

/// The next `len` bytes of the input, which it advances.
pub(super) fn take<'a>(input: &mut &'a [u8], len: usize) -> Result<&'a [u8]> {
    input.split_off(..len).ok_or_else(|| damaged("it is cut short"))
}

/// This is an array's `map`, but is always inlined.
#[inline(always)]
pub(super) fn map(bytes: &Group, change: impl Fn(u8) -> u8) -> Group {
    let mut changed = [0; GROUP];
    for place in 0..GROUP {
        changed[place] = change(bytes[place]);
    }
    changed
}

/// The fewest planes with which a good part of the bytes end, so that each flag is worth about its bit.
#[inline(always)]
fn choose_planes(vectors: impl Vectors, bytes: &Buffer, len: usize, content: Content) -> u8 {
    let stride = (len / GROUP / SAMPLED_GROUPS).max(1) * GROUP;
    for planes in u8::from(content == Content::Digits)..PLAIN_BYTES {
        let (mut sampled, mut flagged, mut at) = (0, 0, 0);
        while at < len {
            sampled += GROUP.min(len - at);
            flagged += vectors.test_any(array(&bytes.0[at..]), u8::MAX << planes).count_ones() as usize;
            at += stride;
        }
        let max_percent = if content == Content::Places && planes == 0 { 76 } else { 60 };
        if 100 * flagged <= max_percent * sampled {
            return planes;
        }
    }
    PLAIN_BYTES
}

#[inline(always)]
fn write_planes(vectors: impl Vectors, bytes: &Buffer, len: usize, planes: u8, out: &mut Vec<u8>) {
    let groups = &bytes.0.as_chunks().0[..len.div_ceil(GROUP)];
    for plane in 0..planes {
        let start = out.len();
        out.resize(start + 8 * groups.len(), 0);
        let words = &mut out[start..].as_chunks_mut().0[..groups.len()];
        for group in 0..groups.len() {
            words[group] = vectors.test(&groups[group], 1 << plane).to_le_bytes();
        }
        out.truncate(start + len.div_ceil(8));
    }
}

/// Replaces the bytes by those of the next rung, flags where they came from, and returns their number.
#[inline(always)]
fn keep_rest(vectors: impl Vectors, bytes: &mut Buffer, len: usize, planes: u8, flags: &mut Buffer) -> usize {
    let (words, mut kept) = (&mut flags.0.as_chunks_mut().0[..len.div_ceil(GROUP)], 0);
    for group in 0..words.len() {
        let own: Group = *array(&bytes.0[group * GROUP..]);
        let flagged = vectors.test_any(&own, u8::MAX << planes);
        let rest = map(&own, |byte| (byte >> planes).wrapping_sub(1));
        vectors.compress(&rest, flagged, array_mut(&mut bytes.0[kept..]));
        words[group] = flagged.to_le_bytes();
        kept += flagged.count_ones() as usize;
    }
    kept
}

/// Makes a rung's bytes from its planes, its flags and the higher bits of the flagged ones.
#[inline(always)]
fn join(
    vectors: impl Vectors,
    planes: u8,
    plane_bytes: &[u8],
    flags: &Buffer,
    high: &Buffer,
    len: usize,
    out: &mut [u8],
) {
    let (words, mut used) = (&flags.0.as_chunks().0[..len.div_ceil(GROUP)], 0);
    let out = &mut out.as_chunks_mut().0[..words.len()];
    for group in 0..words.len() {
        let flagged = u64::from_le_bytes(words[group]);
        let mut bytes = vectors.expand(array(&high.0[used..]), flagged);
        for plane in 0..planes {
            let at = usize::from(plane) * len.div_ceil(8) + 8 * group;
            vectors.set(&mut bytes, load(plane_bytes, at), 1 << plane);
        }
        out[group] = bytes;
        used += flagged.count_ones() as usize;
    }
}
