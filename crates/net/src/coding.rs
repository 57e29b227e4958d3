//! Entropy coding of tensor bytes, for links between sites. See `journal/coding-on-thin-links.md`.
//!
//! A float's exponent is predictable, and its mantissa is not. So a block's bytes are dealt into four planes by their
//! offset, and each plane gets a Huffman code of its own. That suits elements of 1, 2 and 4 bytes at any alignment.
//!
//! A block is its plain length and its coded length, as little-endian `u32`s, and then one zstd frame for each plane.

use std::{cell::RefCell, io};

use zstd::{
    bulk::{Compressor, Decompressor},
    zstd_safe::CParameter,
};

use crate::stream::Stream;

/// The most plain bytes in a block. It stays in a core's cache, and takes a fraction of a millisecond.
pub const BLOCK_BYTES: usize = 256 << 10;
/// zstd stores a plane that it can't shorten, with a short header.
const MAX_CODED_BYTES: usize = BLOCK_BYTES + 1024;
const HEADER_BYTES: usize = 2 * size_of::<u32>();
const PLANES: usize = 4;

thread_local! {
    static DECOMPRESSOR: RefCell<(Decompressor<'static>, Vec<u8>)> = RefCell::default();
}

/// Makes blocks.
pub struct BlockEncoder {
    compressor: Compressor<'static>,
    plane: Vec<u8>,
    block: Vec<u8>,
}

impl BlockEncoder {
    /// Fails only without memory.
    pub fn new() -> io::Result<Self> {
        let mut compressor = Compressor::new(1)?;
        // These leave little but the Huffman coder. Short matches among exponents are chance, and cost time and bytes.
        compressor.set_parameter(CParameter::HashLog(6))?;
        compressor.set_parameter(CParameter::MinMatch(7))?;
        Ok(Self { compressor, plane: Vec::new(), block: vec![0; HEADER_BYTES + MAX_CODED_BYTES] })
    }

    /// The block for 1 to [`BLOCK_BYTES`] bytes.
    pub fn encode(&mut self, plain: &[u8]) -> io::Result<Vec<u8>> {
        assert!((1..=BLOCK_BYTES).contains(&plain.len()));
        let ((words, rest), mut end) = (plain.as_chunks::<PLANES>(), HEADER_BYTES);
        for plane in 0..PLANES {
            self.plane.clear();
            self.plane.extend(words.iter().map(|word| (u32::from_le_bytes(*word) >> (8 * plane)) as u8));
            self.plane.extend(if plane == PLANES - 1 { rest } else { &[] });
            end += self.compressor.compress_to_buffer(&self.plane, &mut self.block[end..])?;
        }
        let lengths = [plain.len(), end - HEADER_BYTES].map(|len| (len as u32).to_le_bytes());
        self.block[..HEADER_BYTES].copy_from_slice(lengths.as_flattened());
        Ok(self.block[..end].to_vec())
    }
}

/// Reads blocks, one at a time and only as their bytes are asked for.
#[derive(Default)]
pub(crate) struct BlockDecoder {
    coded: Vec<u8>,
    plain: Vec<u8>,
    taken: usize,
}

impl BlockDecoder {
    /// Whether the last block had more bytes than were asked for.
    pub fn has_more(&self) -> bool {
        self.taken < self.plain.len()
    }

    /// Shows `visit` the next `len` plain bytes, in pieces. It gives the bytes that it took from the stream.
    pub async fn visit(
        &mut self,
        stream: &mut Stream,
        mut len: usize,
        mut visit: impl FnMut(&[u8]),
    ) -> io::Result<usize> {
        let mut read = 0;
        while len > 0 {
            if !self.has_more() {
                self.read_block(stream).await?;
                read += HEADER_BYTES + self.coded.len();
            }
            let piece = &self.plain[self.taken..self.plain.len().min(self.taken + len)];
            visit(piece);
            (self.taken, len) = (self.taken + piece.len(), len - piece.len());
        }
        Ok(read)
    }

    async fn read_block(&mut self, stream: &mut Stream) -> io::Result<()> {
        let mut header = [[0; size_of::<u32>()]; 2];
        stream.read_exact(header.as_flattened_mut()).await?;
        let [plain_len, coded_len] = header.map(|len| u32::from_le_bytes(len) as usize);
        if !(1..=BLOCK_BYTES).contains(&plain_len) || coded_len > MAX_CODED_BYTES {
            return Err(io::Error::other("sent a coded block that is empty or over the limit"));
        }
        self.coded.resize(coded_len, 0);
        stream.read_exact(&mut self.coded).await?;
        self.plain.resize(plain_len, 0);
        self.taken = 0;
        DECOMPRESSOR.with_borrow_mut(|(decompressor, planes)| {
            planes.resize(plain_len, 0);
            match decompressor.decompress_to_buffer(&self.coded, &mut planes[..]) {
                Ok(len) if len == plain_len => join_planes(planes, &mut self.plain),
                _ => return Err(io::Error::other("sent a coded block that is damaged")),
            }
            Ok(())
        })
    }
}

fn join_planes(planes: &[u8], plain: &mut [u8]) {
    let (words, rest) = plain.as_chunks_mut::<PLANES>();
    let [a, b, c, d] = std::array::from_fn(|plane| &planes[plane * words.len()..][..words.len()]);
    rest.copy_from_slice(&planes[PLANES * words.len()..]);
    for ((((word, a), b), c), d) in words.iter_mut().zip(a).zip(b).zip(c).zip(d) {
        *word =
            (u32::from(*a) | u32::from(*b) << 8 | u32::from(*c) << 16 | u32::from(*d) << 24).to_le_bytes();
    }
}
