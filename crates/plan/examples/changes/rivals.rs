//! The codes that ours is measured against.

use reshard_plan::changes::Changes;
use zstd::{
    bulk::{Compressor, Decompressor},
    zstd_safe::CParameter,
};

const ZSTD_LEVEL: i32 = 1;
/// Stands for this much of a number, and says that more bytes follow.
const ESCAPE: u8 = u8::MAX;

/// Gaps and steps as two byte streams, each through zstd.
pub struct TwoStreams {
    compressor: Compressor<'static>,
    decompressor: Decompressor<'static>,
    streams: [Vec<u8>; 2],
}

impl TwoStreams {
    pub fn new() -> Self {
        let mut compressor = Compressor::new(ZSTD_LEVEL).unwrap();
        // These leave little but zstd's Huffman coder.
        compressor.set_parameter(CParameter::HashLog(6)).unwrap();
        compressor.set_parameter(CParameter::MinMatch(7)).unwrap();
        Self { compressor, decompressor: Decompressor::new().unwrap(), streams: Default::default() }
    }

    pub fn encode(&mut self, list: &Changes) -> [Vec<u8>; 2] {
        self.streams.iter_mut().for_each(Vec::clear);
        let ([gaps, steps], mut next) = (&mut self.streams, 0);
        for (&index, &step) in list.indices.iter().zip(&list.steps) {
            write(u64::from(index - next), gaps);
            write(((step << 1) ^ (step >> 63)).cast_unsigned(), steps);
            next = index + 1;
        }
        self.streams.each_ref().map(|stream| self.compressor.compress(stream).unwrap())
    }

    /// It can decode only what it has encoded, since it relies on the room in its streams.
    pub fn decode(&mut self, frames: &[Vec<u8>; 2], out: &mut Changes) {
        for (frame, stream) in frames.iter().zip(&mut self.streams) {
            self.decompressor.decompress_to_buffer(frame, stream).unwrap();
        }
        out.clear();
        let (mut gaps, mut steps, mut next) = (&self.streams[0][..], &self.streams[1][..], 0);
        while !gaps.is_empty() {
            let (index, zigzag) = (next + read(&mut gaps) as u32, read(&mut steps).cast_signed());
            out.push(index, (zigzag >> 1) ^ -(zigzag & 1));
            next = index + 1;
        }
    }
}

/// A small number is one byte. Another is an escape, a length, and that many bytes.
fn write(number: u64, out: &mut Vec<u8>) {
    if number < u64::from(ESCAPE) {
        return out.push(number as u8);
    }
    let len = number.ilog2() as u8 / 8 + 1;
    out.extend([ESCAPE, len]);
    out.extend(&number.to_le_bytes()[..usize::from(len)]);
}

fn read(input: &mut &[u8]) -> u64 {
    let first = *input.split_off_first().unwrap();
    if first != ESCAPE {
        return u64::from(first);
    }
    let len = usize::from(*input.split_off_first().unwrap());
    crate::inputs::value(input.split_off(..len).unwrap()).cast_unsigned()
}

/// The XOR of the two states through zstd, a piece at a time so that the XOR stays in the cache.
pub struct XorZstd {
    compressor: Compressor<'static>,
    decompressor: Decompressor<'static>,
    xor: Vec<u8>,
}

impl XorZstd {
    pub const PIECE_BYTES: usize = 256 << 10;

    pub fn new() -> Self {
        let (compressor, decompressor) = (Compressor::new(ZSTD_LEVEL).unwrap(), Decompressor::new().unwrap());
        Self { compressor, decompressor, xor: Vec::with_capacity(Self::PIECE_BYTES) }
    }

    pub fn encode(&mut self, old: &[u8], new: &[u8]) -> Vec<u8> {
        self.xor.clear();
        self.xor.extend(old.iter().zip(new).map(|(old, new)| old ^ new));
        self.compressor.compress(&self.xor).unwrap()
    }

    pub fn patch(&mut self, frame: &[u8], bytes: &mut [u8]) {
        self.decompressor.decompress_to_buffer(frame, &mut self.xor).unwrap();
        bytes.iter_mut().zip(&self.xor).for_each(|(byte, xor)| *byte ^= xor);
    }
}
