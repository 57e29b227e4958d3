//! Measures the copy kernel: `cargo run --release -p reshard-plan --example copy [THREADS [TENSORS]]`.
//!
//! Each thread is one reader or writer. Eight readers share a staging buffer, as on a host. With `TENSORS` it
//! measures only a view of that many full-size tensors: 8.7 MB each, from a buffer eight times as large.

mod common;

use std::{sync::Barrier, thread, time::Instant};

use common::{grid_shards, row_layout};
use reshard_plan::*;

const READERS_PER_HOST: usize = 8;
const PAGE_BYTES: usize = 4096;
const ROUNDS: usize = 9;
/// Larger than the last cache, so that each round starts cold, as a real sync does.
const FLUSH_BYTES: usize = 48 << 20;

/// Prints the median time that a thread takes for its copy while all the others do theirs.
fn measure<F: FnMut()>(name: &str, threads: usize, bytes: u64, prepare: impl Fn(usize) -> F + Sync) {
    let barrier = Barrier::new(threads);
    let run = |thread| {
        let (mut copy, mut flush) = (prepare(thread), vec![1u8; FLUSH_BYTES]);
        let round = |_| {
            std::hint::black_box(&mut flush).iter_mut().step_by(64).for_each(|byte| *byte += 1);
            barrier.wait();
            let start = Instant::now();
            copy();
            let seconds = start.elapsed().as_secs_f64();
            barrier.wait();
            seconds
        };
        (0..ROUNDS).map(round).collect::<Vec<_>>()
    };
    let mut times: Vec<f64> = thread::scope(|scope| {
        let running: Vec<_> = (0..threads).map(|thread| scope.spawn(move || run(thread))).collect();
        running.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    times.sort_by(f64::total_cmp);
    let median = times[times.len() / 2];
    println!("{name:32} {:7.2} ms {:6.2} GB/s a thread", median * 1e3, bytes as f64 / median / 1e9);
}

fn arrays(shards: &[Shard]) -> Vec<Vec<u8>> {
    shards.iter().map(|shard| vec![1; shard.bytes() as usize]).collect()
}

fn apply(name: &str, threads: usize, count: usize, shape: [u64; 2], writers: u64, pieces: [u64; 2]) {
    let layout = row_layout(count, shape, writers);
    let view = |thread: usize| {
        let piece = (thread % READERS_PER_HOST) as u64;
        grid_shards(count, shape, pieces, [piece % pieces[0], piece / pieces[0]])
    };
    let demands: Vec<_> = (0..READERS_PER_HOST).map(|thread| Demand::of(&view(thread)).unwrap()).collect();
    let plan = Plan::new(&layout, &Demand::of_host(&demands));
    let staged = vec![vec![2; plan.bytes() as usize + PAGE_BYTES]; threads.div_ceil(READERS_PER_HOST)];
    measure(name, threads, view(0).iter().map(Shard::bytes).sum(), |thread| {
        let (staged, mut arrays) = (&staged[thread / READERS_PER_HOST], arrays(&view(thread)));
        let staged = &staged[staged.as_ptr().align_offset(PAGE_BYTES)..];
        let apply = ApplyPlan::new(&layout, &plan, &View::bind(&layout, &view(thread)).unwrap()).unwrap();
        move || {
            apply.run(staged, &mut Destinations::contiguous(arrays.iter_mut().map(|a| &mut a[..]))).unwrap()
        }
    });
}

fn snapshot(name: &str, threads: usize, dtype: DType) {
    let layout = row_layout(200, [2048, 2048], 16);
    let cast = |shard| Shard { dtype, store_as: Some(DType::BF16), ..shard };
    let shards: Vec<_> = grid_shards(200, [2048, 2048], [16, 1], [0, 0]).into_iter().map(cast).collect();
    let plan = &SnapshotPlan::new(&layout, 0, &shards).unwrap();
    measure(name, threads, plan.bytes(), |_| {
        let (arrays, mut snapshot) = (arrays(&shards), vec![1; plan.bytes() as usize]);
        move || plan.run(&Sources::contiguous(arrays.iter().map(|a| &a[..])), &mut snapshot).unwrap()
    });
}

fn main() {
    let argument = |at| std::env::args().nth(at).map(|text| text.parse().expect("arguments are numbers"));
    let threads = argument(1).unwrap_or(1);
    if let Some(tensors) = argument(2) {
        return apply("halvard-full, 1068 B runs", threads, tensors, [8192, 4272], 256, [1, 8]);
    }
    measure("memcpy, 100 MiB", threads, 100 << 20, |_| {
        let (from, mut to) = (vec![1u8; 100 << 20], vec![2; 100 << 20]);
        move || std::hint::black_box(&mut to).copy_from_slice(&from)
    });
    apply("columns, 64 B runs", threads, 2000, [256, 256], 256, [1, 8]);
    apply("halvard-small, 8 B runs", threads, 2000, [256, 32], 256, [1, 8]);
    apply("halvard-small blocks, 32 B runs", threads, 2000, [256, 32], 256, [8, 2]);
    apply("llama70b down, 224 B runs", threads, 400, [256, 896], 256, [1, 8]);
    apply("llama70b up, 2 KiB runs", threads, 400, [1024, 256], 256, [8, 1]);
    apply("bulk, 512 B runs", threads, 50, [2048, 2048], 16, [1, 8]);
    apply("one host, 1068 B runs", threads, 8, [8192, 4272], 8, [1, 8]);
    apply("rows, 512 KiB runs", threads, 50, [2048, 2048], 16, [8, 1]);
    snapshot("snapshot, 512 KiB runs", threads, DType::BF16);
    snapshot("snapshot, f32 to bf16", threads, DType::F32);
    snapshot("snapshot, f16 to bf16", threads, DType::F16);
}
