//! The two kinds of extent file, parsed without the store's code.
//!
//! A header holds its own checksum, a magic, and then fields that are varints unless they are digests. In format 2 the
//! body is followed by its parity and by a checksum for each of its blocks. Format 3 has a coded body.

use std::{fs::File, io::Read, ops::Range, path::Path};

use reshard_base::{Hash, checksum};
use reshard_plan::floats;

pub const HEADER_BYTES: usize = 4096;
pub const CHUNK_BYTES: usize = 1 << 20;
pub const BLOCK_BYTES: usize = 4096;
pub(super) const WHOLE_MAGIC: &[u8] = b"RSHDEXT\x02";
pub(super) const DELTA_MAGIC: &[u8] = b"RSHDDLT\x02";
/// The formats that releases have written. The last byte of the magic is the format.
const FORMATS: [u8; 3] = [1, 2, CODED_FORMAT];
const CODED_FORMAT: u8 = 3;
const MARK_BYTES: usize = 16;
/// In a slot, after its mark, a block's head, and the order of 16 exponents.
const FIRST_MANTISSA_AT: u64 = (MARK_BYTES + floats::HEAD_BYTES + 16) as u64;

/// The writer group, and the publish's place in it.
pub type Publish = (u64, u64);

/// One extent of one publish.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct State {
    pub publish: Publish,
    pub index: u64,
    /// The hash of its id, its length and its chunks' checksums.
    pub digest: Hash,
}

/// What a file says of itself.
pub struct Header {
    pub state: State,
    /// The length of the whole extent, and the checksum of each of its chunks.
    pub len: u64,
    pub sums: Vec<u64>,
    /// Only a delta's file has this.
    pub link: Option<Link>,
    /// Only a coded file has this: the distance of its chunks.
    stride: Option<usize>,
}

/// What a delta rests on.
pub struct Link {
    pub parent: State,
    /// How many deltas there have been since a writer sent the extent whole.
    pub count: u64,
    len: u64,
    sum: u64,
    /// The header's fields, which the body repeats.
    fields: Vec<u8>,
}

/// Opens a file, unless it is gone or its header is damaged.
pub fn open(path: &Path) -> Option<(File, Header)> {
    let (mut file, mut bytes) = (File::open(path).ok()?, [0; HEADER_BYTES]);
    file.read_exact(&mut bytes).ok()?;
    let (sum, rest) = bytes.split_first_chunk()?;
    let (magic, all) = rest.split_at(WHOLE_MAGIC.len());
    let (format, kind) = magic.split_last()?;
    let is_known =
        FORMATS.contains(format) && [WHOLE_MAGIC, DELTA_MAGIC].iter().any(|it| it.starts_with(kind));
    if u64::from_le_bytes(*sum) != checksum(rest) || !is_known {
        return None;
    }
    let left = &mut &all[..];
    let (publish, index) = id(left)?;
    let (len, chunks) = (varint(left)?, varint(left)?);
    let sums = (0..chunks).map(|_| varint(left)).collect::<Option<_>>()?;
    let state = State { publish, index, digest: Hash::of(&all[..all.len() - left.len()]) };
    let link = if DELTA_MAGIC.starts_with(kind) { Some(link(all, left)?) } else { None };
    let stride = if *format == CODED_FORMAT { Some(stride(left)?) } else { None };
    Some((file, Header { state, len, sums, link, stride }))
}

/// It follows the optional linear sum.
fn stride(left: &mut &[u8]) -> Option<usize> {
    let (_, stride): (Option<reshard_plan::Sum>, u32) = reshard_base::decode(left, "a header").ok()?;
    Some(stride as usize).filter(|stride| *stride > 2 * MARK_BYTES)
}

/// `left` is the end of `all`, from the parent on.
fn link(all: &[u8], left: &mut &[u8]) -> Option<Link> {
    let (publish, index) = id(left)?;
    let digest = Hash(left.split_off(..size_of::<Hash>())?.try_into().ok()?);
    let (count, len, sum) = (varint(left)?, varint(left)?, varint(left)?);
    let fields = all[..all.len() - left.len()].to_vec();
    Some(Link { parent: State { publish, index, digest }, count, len, sum, fields })
}

fn id(bytes: &mut &[u8]) -> Option<(Publish, u64)> {
    Some(((varint(bytes)?, varint(bytes)?), varint(bytes)?))
}

fn varint(bytes: &mut &[u8]) -> Option<u64> {
    let len = bytes.iter().take(10).position(|byte| byte & 0x80 == 0)? + 1;
    let digits = bytes.split_off(..len)?;
    Some(digits.iter().rev().fold(0, |value, byte| value << 7 | u64::from(byte & 0x7f)))
}

impl Header {
    /// Whether these are the bytes of the whole extent.
    pub fn seals(&self, bytes: &[u8]) -> bool {
        bytes.len() as u64 == self.len
            && bytes.chunks(CHUNK_BYTES).map(checksum).eq(self.sums.iter().copied())
    }

    /// Where the extent or the delta is in the file.
    pub fn body(&self) -> Range<u64> {
        let whole_len = self.stride.map_or(self.len, |stride| self.coded_len(stride) as u64);
        let (skipped, len) = self.link.as_ref().map_or((0, whole_len), |link| (link.fields.len(), link.len));
        let start = (HEADER_BYTES + skipped) as u64;
        start..start.saturating_add(len)
    }

    /// Where each chunk's bytes begin in a whole extent's file. In a coded one that is its first mantissa, whose damage
    /// only a checksum finds.
    pub fn chunk_starts(&self) -> Vec<u64> {
        let (first, step) = self.stride.map_or((0, CHUNK_BYTES), |stride| (FIRST_MANTISSA_AT, stride));
        self.body().step_by(step).map(|start| start + first).collect()
    }

    fn coded_len(&self, stride: usize) -> usize {
        let before = self.sums.len().saturating_sub(1);
        let last =
            2 * MARK_BYTES + floats::max_coded_len((self.len as usize).saturating_sub(before * CHUNK_BYTES));
        before * stride + stride.min(last.next_multiple_of(BLOCK_BYTES))
    }

    /// The extent in a coded body, if each byte of that is as it must be.
    fn decode(&self, body: &[u8], stride: usize) -> Option<Vec<u8>> {
        let numbers = [self.len as u32, stride as u32].map(u32::to_le_bytes).concat();
        let mark = [&numbers[..], &checksum(&numbers).to_le_bytes()].concat();
        let (mut bytes, mut again) =
            (vec![0; self.len as usize], vec![0; floats::max_coded_len(CHUNK_BYTES)]);
        for (slot, chunk) in body.chunks(stride).zip(bytes.chunks_mut(CHUNK_BYTES)) {
            let blocks = slot.strip_prefix(&mark[..])?.strip_suffix(&mark[..])?;
            floats::decode(blocks, chunk)?;
            let len = floats::encode(chunk, &mut again);
            blocks.strip_prefix(&again[..len])?.iter().all(|byte| *byte == 0).then_some(())?;
        }
        Some(bytes)
    }

    /// Reads the extent or the delta that follows the header, unless it is damaged.
    pub fn read_body(&self, mut file: File) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes).ok()?;
        let bytes = bytes.get(..self.body().end as usize - HEADER_BYTES)?;
        if let Some(stride) = self.stride {
            return self.decode(bytes, stride).filter(|bytes| self.seals(bytes));
        }
        let Some(link) = &self.link else { return self.seals(bytes).then(|| bytes.to_vec()) };
        let delta = bytes.strip_prefix(&link.fields[..])?;
        (checksum(delta) == link.sum).then(|| delta.to_vec())
    }
}

/// Where the parity is in a file whose extent or delta ends at `body_end`.
pub fn parity_of(body_end: u64) -> Range<usize> {
    let start = (body_end as usize).next_multiple_of(BLOCK_BYTES);
    let blocks = (start - HEADER_BYTES) / BLOCK_BYTES;
    start..start + blocks.div_ceil(32).max(2).min(blocks) * BLOCK_BYTES
}
