//! Prints how short the entropy coding makes each file that is named, and how fast one core codes it.

use std::time::Instant;

use reshard_net::{BLOCK_BYTES, BlockEncoder};

fn main() -> std::io::Result<()> {
    for path in std::env::args().skip(1) {
        let (plain, mut encoder, began) = (std::fs::read(&path)?, BlockEncoder::new()?, Instant::now());
        let blocks = plain.chunks(BLOCK_BYTES).map(|block| encoder.encode(block).map(|coded| coded.len()));
        let share = blocks.sum::<Result<usize, _>>()? as f64 / plain.len() as f64;
        let rate = plain.len() as f64 / began.elapsed().as_secs_f64() / 1e9;
        println!("{path}: {share:.4} of {} bytes, at {rate:.2} GB/s", plain.len());
    }
    Ok(())
}
