//! The two kinds of extent file, parsed without the store's code.
//!
//! A header holds its own checksum, a magic, and then fields that are varints unless they are digests. In format 2 the
//! body is followed by its parity and by a checksum for each of its blocks.

use std::{fs::File, io::Read, ops::Range, path::Path};

use reshard_base::{Hash, checksum};

pub const HEADER_BYTES: usize = 4096;
pub const CHUNK_BYTES: usize = 1 << 20;
pub const BLOCK_BYTES: usize = 4096;
pub(super) const WHOLE_MAGIC: &[u8] = b"RSHDEXT\x02";
pub(super) const DELTA_MAGIC: &[u8] = b"RSHDDLT\x02";
/// The formats that releases have written. The last byte of the magic is the format.
const FORMATS: [u8; 2] = [1, 2];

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
    Some((file, Header { state, len, sums, link }))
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
        let (skipped, len) = self.link.as_ref().map_or((0, self.len), |link| (link.fields.len(), link.len));
        let start = (HEADER_BYTES + skipped) as u64;
        start..start.saturating_add(len)
    }

    /// Reads the extent or the delta that follows the header, unless it is damaged.
    pub fn read_body(&self, mut file: File) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes).ok()?;
        let bytes = bytes.get(..self.body().end as usize - HEADER_BYTES)?;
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
