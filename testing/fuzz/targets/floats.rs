//! Coded blocks from a peer or a disk. Any bytes must also survive a round trip.

#![no_main]

use reshard_fuzz::seed;
use reshard_plan::floats::{self, Head};

fn coded(plain: &[u8], encode: fn(&[u8], &mut [u8]) -> usize) -> Vec<u8> {
    let mut coded = vec![0; floats::max_coded_len(plain.len())];
    let len = encode(plain, &mut coded);
    coded[..len].to_vec()
}

/// Elements of so many bytes, whose exponents of so many bits take a few values, and now and then any.
fn weights(width: usize, exponent_bits: u32) -> Vec<u8> {
    let element = |at: u32| {
        let noise = reshard_base::checksum(&at.to_le_bytes());
        let exponent = if at.is_multiple_of(50) { at } else { 13 - (noise >> 32).trailing_zeros().min(12) };
        let bits = exponent << (31 - exponent_bits) | noise as u32 >> (1 + exponent_bits);
        bits.to_le_bytes().into_iter().skip(4 - width)
    };
    (0..).flat_map(element).take(2100).collect()
}

libfuzzer_sys::fuzz_target!(
    init: seed([(2, 8), (1, 4), (4, 8), (2, 5)].into_iter().flat_map(|(width, bits)| {
        [floats::encode, floats::encode_tightly].map(|encode| coded(&weights(width, bits), encode))
    })),
    |data: &[u8]| {
        let mut plain = vec![0; data.first_chunk().and_then(Head::parse).map_or(1, |head| head.plain_len)];
        let decoded = floats::decode(data, &mut plain).map(|_| &plain[..]);
        for plain in decoded.into_iter().chain([data]) {
            for encode in [floats::encode, floats::encode_tightly] {
                let (coded, mut again) = (coded(plain, encode), vec![0; plain.len()]);
                assert!(floats::decode(&coded, &mut again) == Some(coded.len()) && again == plain);
            }
        }
    }
);
