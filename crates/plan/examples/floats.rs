//! Measures the code for whole floats on a file: `cargo run --release -p reshard-plan --example floats -- FILE`.

use std::time::Instant;

use reshard_plan::floats::{BLOCK_BYTES, decode, encode, max_coded_len};

const PART_BYTES: usize = 4 * BLOCK_BYTES;

fn main() {
    let path = std::env::args_os().nth(1).expect("give a file of weights");
    let plain = std::fs::read(path).expect("cannot read the file");
    assert!(plain.len() >= PART_BYTES, "the file must have {PART_BYTES} bytes or more");
    let (mut coded, mut decoded) = (vec![0; max_coded_len(PART_BYTES)], vec![0; PART_BYTES]);
    let (mut coded_len, mut times) = (0, [Vec::new(), Vec::new()]);
    for part in plain.chunks_exact(PART_BYTES) {
        let began = Instant::now();
        coded_len += encode(part, &mut coded);
        let encoded = Instant::now();
        decode(&coded, &mut decoded).expect("what was just coded");
        times[1].push(encoded.elapsed());
        times[0].push(encoded - began);
    }
    let share = coded_len as f64 / (times[0].len() * PART_BYTES) as f64;
    let [encode, decode] = times.map(|mut times| {
        times.sort();
        PART_BYTES as f64 / times[times.len() / 2].as_secs_f64() / 1e9
    });
    println!("{share:.4} of the size, {encode:.1} GB/s in, {decode:.1} GB/s out");
}
