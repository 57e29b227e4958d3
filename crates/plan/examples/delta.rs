//! Compares delta encodings on 1 MiB of bf16: `cargo run --release -p reshard-plan --example delta`.

mod common;

use common::best_of;
use reshard_plan::delta;

const LEN: usize = 1 << 20;

struct Encoding {
    name: &'static str,
    encode: fn(base: &[u8], new: &[u8], out: &mut Vec<u8>),
    apply: fn(base: &[u8], delta: &[u8], out: &mut [u8]),
}

const ENCODINGS: [Encoding; 3] = [
    Encoding {
        name: "gaps",
        encode: |base, new, out| assert!(delta::encode(base, new, usize::MAX, out)),
        apply: |base, delta, out| delta::apply(base, delta, out).unwrap(),
    },
    Encoding { name: "bitmap", encode: encode_bitmap, apply: apply_bitmap },
    Encoding {
        name: "xor + zstd",
        encode: |base, new, out| {
            let changes: Vec<_> = base.iter().zip(new).map(|(a, b)| a ^ b).collect();
            *out = zstd::bulk::compress(&changes, 1).unwrap();
        },
        apply: |base, delta, out| {
            zstd::bulk::decompress_to_buffer(delta, out).unwrap();
            out.iter_mut().zip(base).for_each(|(out, base)| *out ^= base);
        },
    },
];

fn set_bits(mask: u32) -> impl Iterator<Item = usize> {
    let rest = std::iter::successors(Some(mask), |mask| Some(mask & mask.wrapping_sub(1)));
    rest.take_while(|&mask| mask != 0).map(|mask| mask.trailing_zeros() as usize)
}

/// For each 32 elements, a mask of those that changed and then their values.
fn encode_bitmap(base: &[u8], new: &[u8], out: &mut Vec<u8>) {
    out.clear();
    for (base, new) in base.as_chunks::<64>().0.iter().zip(new.as_chunks::<64>().0) {
        let (base, new) = (base.as_chunks::<2>().0, new.as_chunks::<2>().0);
        let mask = (0..32).fold(0, |mask, at| mask | u32::from(base[at] != new[at]) << at);
        out.extend(mask.to_le_bytes());
        set_bits(mask).for_each(|at| out.extend(new[at]));
    }
}

fn apply_bitmap(base: &[u8], mut delta: &[u8], out: &mut [u8]) {
    out.copy_from_slice(base);
    for line in out.as_chunks_mut::<64>().0 {
        for at in set_bits(u32::from_le_bytes(delta.split_off(..4).unwrap().try_into().unwrap())) {
            line[2 * at..][..2].copy_from_slice(delta.split_off(..2).unwrap());
        }
    }
}

fn main() {
    let mut random = fastrand::Rng::with_seed(1);
    let (mut base, mut out, mut encoded) = (vec![0; LEN], vec![0; LEN], Vec::new());
    random.fill(&mut base);
    let rate = |seconds: f64| LEN as f64 / seconds / 1e9;
    println!(
        "memcpy: {:.1} GB/s",
        rate(best_of(20, || std::hint::black_box(&mut out).copy_from_slice(&base)))
    );
    println!(
        "Size, and GB/s to encode and to apply. Last, the time to accept or refuse with a limit of half."
    );
    println!("| Changed | {} | µs |", ENCODINGS.map(|encoding| encoding.name).join(" | "));
    for percent in [0.0, 0.1, 1.0, 2.0, 3.0, 10.0, 30.0, 50.0, 100.0] {
        let mut new = base.clone();
        for element in new.chunks_mut(2) {
            if random.f64() * 100.0 < percent {
                random.fill(element);
            }
        }
        print!("| {percent}% |");
        for Encoding { encode, apply, .. } in ENCODINGS {
            let encoding = rate(best_of(20, || encode(&base, &new, &mut encoded)));
            let applying = rate(best_of(20, || apply(&base, &encoded, &mut out)));
            assert!(out == new);
            print!(" {:.2}%, {encoding:.1}, {applying:.1} |", encoded.len() as f64 * 100.0 / LEN as f64);
        }
        println!(" {:.1} |", best_of(20, || delta::encode(&base, &new, LEN / 2, &mut encoded)) * 1e6);
    }
}
