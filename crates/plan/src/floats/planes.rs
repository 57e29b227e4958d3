//! The body of a block that isn't dense floats: zeros, pruned weights, small integers, or floats at an odd offset.
//!
//! Its bytes are dealt into four planes by their offset, and each is a zstd frame, with a Huffman code of its own. The
//! last plane also has the bytes that fill no word.

use std::{cell::RefCell, io};

use zstd::{
    bulk::{Compressor, Decompressor},
    zstd_safe::CParameter,
};

const PLANES: usize = 4;
/// The sample is so many runs of so many bytes, which are spread over the block.
const RUNS: usize = 61;
const RUN_BYTES: usize = 64;
/// Planes are tried if the sample promises to save one part in this many. It promises a fiftieth for random bytes.
const SAVES_ONE_IN: usize = 16;

thread_local! {
    static COMPRESSOR: RefCell<Option<Compressor<'static>>> = RefCell::new(compressor().ok());
    static DECOMPRESSOR: RefCell<(Decompressor<'static>, Vec<u8>)> = RefCell::default();
}

fn compressor() -> io::Result<Compressor<'static>> {
    let mut compressor = Compressor::new(1)?;
    // These leave little but the Huffman coder. Short matches among exponents are chance, and cost time and bytes.
    compressor.set_parameter(CParameter::HashLog(6))?;
    compressor.set_parameter(CParameter::MinMatch(7))?;
    Ok(compressor)
}

/// Whether the entropy of a sample says that the block's planes take clearly less than `len` bytes.
pub(super) fn may_beat(block: &[u8], len: usize) -> bool {
    let (mut counts, mut words) = ([[0u16; 256]; PLANES], 0u16);
    for run in block.chunks((block.len() / RUNS).next_multiple_of(PLANES).max(RUN_BYTES)) {
        for word in run.as_chunks::<PLANES>().0.iter().take(RUN_BYTES / PLANES) {
            counts.iter_mut().zip(word).for_each(|(counts, byte)| counts[usize::from(*byte)] += 1);
            words += 1;
        }
    }
    let shares =
        counts.as_flattened().iter().filter(|it| **it > 0).map(|it| f32::from(*it) / f32::from(words));
    let bits_per_word: f32 = shares.map(|share| -share * share.log2()).sum();
    bits_per_word * block.len() as f32 / 32.0 < (len - len / SAVES_ONE_IN) as f32
}

/// Writes the block's planes over the start of its other `body` and gives their length, if they are shorter.
pub(super) fn replace(block: &[u8], body: &mut [u8]) -> Option<usize> {
    may_beat(block, body.len()).then_some(())?;
    let ((words, rest), mut frames) = (block.as_chunks::<PLANES>(), Vec::new());
    for plane in 0..PLANES {
        let mut bytes =
            Vec::from_iter(words.iter().map(|word| (u32::from_le_bytes(*word) >> (8 * plane)) as u8));
        bytes.extend(if plane == PLANES - 1 { rest } else { &[] });
        frames.extend(COMPRESSOR.with_borrow_mut(|compressor| compressor.as_mut()?.compress(&bytes).ok())?);
    }
    (frames.len() < body.len()).then(|| body[..frames.len()].copy_from_slice(&frames))?;
    Some(frames.len())
}

/// Gives `None` unless the frames have just as many bytes as `plain`.
pub(super) fn decode(body: &[u8], plain: &mut [u8]) -> Option<()> {
    DECOMPRESSOR.with_borrow_mut(|(decompressor, planes)| {
        planes.resize(plain.len(), 0);
        (decompressor.decompress_to_buffer(body, &mut planes[..]).ok()? == plain.len()).then_some(())?;
        let (words, rest) = plain.as_chunks_mut::<PLANES>();
        let [a, b, c, d] = std::array::from_fn(|plane| &planes[plane * words.len()..][..words.len()]);
        rest.copy_from_slice(&planes[PLANES * words.len()..]);
        for ((((word, a), b), c), d) in words.iter_mut().zip(a).zip(b).zip(c).zip(d) {
            *word = (u32::from(*a) | u32::from(*b) << 8 | u32::from(*c) << 16 | u32::from(*d) << 24)
                .to_le_bytes();
        }
        Some(())
    })
}
