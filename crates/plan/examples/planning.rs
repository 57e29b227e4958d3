//! Measures the size of metadata and the cost of planning: `cargo run --release -p reshard-plan --example planning`.

mod common;

use std::{
    alloc::{self, GlobalAlloc, System},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use common::{best_of, declare, grid_shards};
use reshard_plan::*;

struct Counting;

static USED: AtomicUsize = AtomicUsize::new(0);
static PEAK: AtomicUsize = AtomicUsize::new(0);

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: every call goes to the system's allocator unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: alloc::Layout) -> *mut u8 {
        PEAK.fetch_max(USED.fetch_add(layout.size(), Relaxed) + layout.size(), Relaxed);
        // SAFETY: the caller's promise is the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: alloc::Layout) {
        USED.fetch_sub(layout.size(), Relaxed);
        // SAFETY: the caller's promise is the same.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// The megabytes of heap that `work` needs at its peak, and that its result keeps.
fn heap_mb<T>(work: impl FnOnce() -> T) -> String {
    let before = USED.load(Relaxed);
    PEAK.store(before, Relaxed);
    let _result = work();
    let [peak, kept] = [&PEAK, &USED].map(|bytes| (bytes.load(Relaxed) - before) as f64 / 1e6);
    format!("{peak:.2}, {kept:.2}")
}

fn measure(name: &str, world_size: u64, writer: impl Fn(u64) -> Vec<Shard>, reader: &[Shard]) {
    let (ranks, first) = (declare(world_size, &writer), writer(0));
    let layout = Layout::seal(&ranks).unwrap();
    let plan_reader = || {
        let plan = Plan::new(&layout, &Demand::of(reader).unwrap());
        ApplyPlan::new(&layout, &plan, &View::bind(&layout, reader).unwrap()).unwrap()
    };
    println!(
        "| {name} | {} | {:.1} | {:.1} | {} | {:.2} | {} | {:.2} | {} | {:.2} | {} |",
        ranks[0].encoded_len(),
        best_of(3, || Declaration::new(&first, &[], world_size as u32)) * 1e3,
        best_of(3, || Layout::seal(&ranks)) * 1e3,
        layout.encode().len(),
        best_of(5, || Layout::decode(&layout.encode())) * 1e3,
        heap_mb(|| Layout::decode(&layout.encode())),
        best_of(5, || SnapshotPlan::new(&layout, 0, &first)) * 1e3,
        reshard_base::encode(&Demand::of(reader).unwrap()).len(),
        best_of(5, plan_reader) * 1e3,
        heap_mb(plan_reader),
    );
}

fn experts(first: u64, step: usize, rows: [u64; 2]) -> impl Iterator<Item = Shard> {
    let shard = move |index| {
        Shard::part(format!("expert.{index}"), DType::F8E4M3, &[16, 16], &[rows[0], 0], &[rows[1], 16])
    };
    (first..249_000).step_by(step).map(shard)
}

fn distinct(pieces: [u64; 2], at: [u64; 2]) -> Vec<Shard> {
    let shard = |index: u64| Shard {
        name: format!("t.{index}"),
        ..grid_shards(1, [16 * (1 + index % 200), 2 * (1 + index / 200)], pieces, at).remove(0)
    };
    (0..50_000).map(shard).collect()
}

fn main() {
    println!(
        "| Model | Declaration B | Declare ms | Seal ms | Layout B | Decode ms | Peak, kept MB | \
         Writer's plan ms | Demand B | Reader's plan ms | Peak, kept MB |"
    );
    let halvard = |pieces, at| grid_shards(2000, [8192, 4272], pieces, at);
    measure("halvard-full, columns", 256, |rank| halvard([256, 1], [rank, 0]), &halvard([1, 8], [0, 3]));
    measure("halvard-full, blocks", 256, |rank| halvard([256, 1], [rank, 0]), &halvard([8, 2], [3, 1]));
    let dense = |pieces, at| grid_shards(1000, [64, 32], pieces, at);
    let writer =
        |rank| experts(rank / 16, 64, [rank % 16, 1]).chain(dense([64, 1], [rank / 16, 0])).collect();
    measure("moe", 1024, writer, &experts(5, 16, [0, 16]).chain(dense([1, 16], [0, 5])).collect::<Vec<_>>());
    measure("50,000 shapes, 16 ranks", 16, |rank| distinct([16, 1], [rank, 0]), &distinct([1, 2], [0, 1]));
}
