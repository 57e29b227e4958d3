//! A delta from a peer, and the round trip of our own.

#![no_main]

use reshard_fuzz::seed;
use reshard_plan::delta;

const MAX_BYTES: u32 = 1 << 18;

fn sparse() -> Vec<u8> {
    let (new, mut encoded): (Vec<u8>, _) = ((0..5001).map(|at| u8::from(at % 97 == 0)).collect(), Vec::new());
    assert!(delta::encode(&vec![0; new.len()], &new, new.len(), &mut encoded));
    encoded
}

libfuzzer_sys::fuzz_target!(init: seed([sparse()]), |data: &[u8]| {
    // A delta starts with the length of its result.
    let len = data.first_chunk().map_or(0, |len| u32::from_le_bytes(*len) % MAX_BYTES) as usize;
    _ = delta::apply(&vec![7; len], data, &mut vec![0; len]);

    let (base, mut encoded, mut result) = (vec![0; data.len()], Vec::new(), vec![1; data.len()]);
    if delta::encode(&base, data, 2 * data.len() + 64, &mut encoded) {
        delta::apply(&base, &encoded, &mut result).unwrap();
        assert!(result == data);
    }
});
