//! What the measuring programs share.
#![allow(dead_code, reason = "each program uses a part")]

use std::time::Instant;

use reshard_plan::{DType, Declaration, Layout, Shard};

/// The same box of `count` bf16 tensors, in the piece `at` of a grid of `pieces`.
pub fn grid_shards(count: usize, shape: [u64; 2], pieces: [u64; 2], at: [u64; 2]) -> Vec<Shard> {
    let size = [0, 1].map(|axis| shape[axis] / pieces[axis]);
    let offset = [0, 1].map(|axis| at[axis] * size[axis]);
    (0..count).map(|index| Shard::part(format!("t.{index}"), DType::BF16, &shape, &offset, &size)).collect()
}

pub fn declare(world_size: u64, shards_of: impl Fn(u64) -> Vec<Shard>) -> Vec<Declaration> {
    (0..world_size).map(|rank| Declaration::new(&shards_of(rank), &[], world_size as u32).unwrap()).collect()
}

pub fn row_layout(count: usize, shape: [u64; 2], writers: u64) -> Layout {
    Layout::seal(&declare(writers, |rank| grid_shards(count, shape, [writers, 1], [rank, 0]))).unwrap()
}

/// The least of several timings, in seconds.
pub fn best_of<T>(repeats: usize, mut work: impl FnMut() -> T) -> f64 {
    let time = |_| {
        let start = Instant::now();
        let _result = std::hint::black_box(work());
        start.elapsed().as_secs_f64()
    };
    (0..repeats).map(time).fold(f64::INFINITY, f64::min)
}
