//! What a chain of each length costs: `cargo run --release -p reshard-plan --example chain_length [PERCENT]`.
//!
//! It measures the deltas' sizes and the time to rebuild an extent. The disk's figures follow from those sizes.

mod common;

use reshard_base::checksum;
use reshard_plan::{CHUNK_BYTES, Delta, Lanes, MAX_EXTENT_BYTES, changes};

const LENGTHS: [usize; 4] = [8, 16, 32, 64];
/// The deltas that follow a new base, and those that stay behind the newest for readers that skip.
const RETAINED_DELTAS: usize = 4;
const RECENT_DELTAS: usize = 8;
/// A delta's file has a header, and half a block of padding on average.
const FILE_OVERHEAD_BYTES: usize = 6 << 10;

/// Moves some bf16 weights as the benchmark's `steps` workload does.
fn train(random: &mut fastrand::Rng, weights: &mut [u8], share: f64) {
    for lane in weights.as_chunks_mut::<2>().0.iter_mut() {
        if random.f64() < share {
            let size = match random.u8(..100) {
                ..85 => 1,
                85..98 => random.i16(2..=7),
                _ => random.i16(8..=127),
            };
            *lane = (i16::from_le_bytes(*lane) + if random.bool() { size } else { -size }).to_le_bytes();
        }
    }
}

fn rebuild(base: &[u8], deltas: &[Vec<u8>], out: &mut [u8]) -> u64 {
    let deltas: Vec<_> = deltas.iter().map(|delta| Delta::parse(delta).unwrap()).collect();
    let mut sums = 0;
    for (chunk, (bytes, base)) in out.chunks_mut(CHUNK_BYTES).zip(base.chunks(CHUNK_BYTES)).enumerate() {
        bytes.copy_from_slice(base);
        sums ^= checksum(bytes);
        deltas.iter().for_each(|delta| delta.patch(chunk, bytes).unwrap());
        sums ^= checksum(bytes);
    }
    sums
}

fn main() {
    let percent: f64 = std::env::args().nth(1).map_or(2.0, |percent| percent.parse().unwrap());
    let (mut random, lanes) = (fastrand::Rng::with_seed(1), Lanes::uniform(2, MAX_EXTENT_BYTES));
    let base = 0x3c00_i16.to_le_bytes().repeat(MAX_EXTENT_BYTES / 2);
    let (mut weights, mut out, mut deltas) = (base.clone(), base.clone(), Vec::new());
    for _ in 0..LENGTHS[LENGTHS.len() - 1] {
        out.copy_from_slice(&weights);
        train(&mut random, &mut weights, percent / 100.0);
        deltas.push(changes::encode(&lanes, &out, &weights).expect("few weights change"));
    }
    let share = (deltas[0].len() + FILE_OVERHEAD_BYTES) as f64 / MAX_EXTENT_BYTES as f64;
    println!("a delta has {} bytes", deltas[0].len());
    println!("length  rebuild ms  compaction CPU-s/GB/version  written  used");
    for length in LENGTHS {
        let seconds = common::best_of(5, || rebuild(&base, &deltas[..length], &mut out));
        let cpu_per_gb = seconds / length as f64 / (MAX_EXTENT_BYTES as f64 / 1e9);
        let kept = (0..length).map(|age| (age + RETAINED_DELTAS).max(RECENT_DELTAS)).sum::<usize>();
        let (written, used) = (share + 1.0 / length as f64, 1.0 + share * kept as f64 / length as f64);
        println!(
            "{length:6}  {:10.1}  {cpu_per_gb:27.3}  {:6.1}%  {used:4.2}",
            seconds * 1e3,
            written * 100.0
        );
    }
}
