//! Measures the store's cuts and the reader's sums and patches, in one thread's processor time.
//!
//! `cargo run --release -p reshard-plan --example patching [CASE...]`

use std::hint::black_box;

use reshard_plan::*;
use rustix::time::{ClockId, clock_gettime};

const REPEATS: usize = 5;

struct Case {
    name: &'static str,
    tensors: usize,
    shape: &'static [u64],
    dtype: DType,
    /// The writers divide the first axis.
    writers: u64,
    /// Each kind of reader's grid. The first kind's first reader is the one that is measured.
    grids: &'static [&'static [u64]],
    changed: f64,
    is_transposed: bool,
}

const REAL: Case = Case {
    name: "columns",
    tensors: 2000,
    shape: &[8192, 4272],
    dtype: DType::BF16,
    writers: 256,
    grids: &[&[1, 128], &[16, 8]],
    changed: 0.02,
    is_transposed: false,
};

const CASES: &[Case] = &[
    REAL,
    Case { name: "blocks", grids: &[&[16, 8], &[1, 128]], ..REAL },
    Case { name: "rows", grids: &[&[128, 1]], ..REAL },
    // The other design: stores cut for hosts of eight readers, and each host cuts its share again.
    Case { name: "for hosts", grids: &[&[1, 16], &[16, 1]], tensors: 234, ..REAL },
    Case { name: "on a host", shape: &[8192, 267], grids: &[&[1, 8]], ..REAL },
    Case { name: "ranks", tensors: 16, shape: &[32768, 1068], writers: 4, grids: &[&[1, 2]], ..REAL },
    Case {
        name: "10% ranks",
        changed: 0.1,
        tensors: 16,
        shape: &[32768, 1068],
        writers: 4,
        grids: &[&[1, 2]],
        ..REAL
    },
    Case { name: "0.02%", changed: 0.0002, ..REAL },
    // A replica on one host.
    Case { name: "8 columns", tensors: 200, grids: &[&[1, 8]], ..REAL },
    Case { name: "8 rows", tensors: 200, shape: &[512, 4096], writers: 2, grids: &[&[8, 1]], ..REAL },
    Case { name: "0.1%", changed: 0.001, ..REAL },
    Case { name: "3.5%", changed: 0.035, ..REAL },
    Case { name: "10%", changed: 0.1, ..REAL },
    Case { name: "10% blocks", changed: 0.1, grids: &[&[16, 8], &[1, 128]], ..REAL },
    Case { name: "10% transposed", changed: 0.1, is_transposed: true, tensors: 500, ..REAL },
    Case { name: "10% narrow 4", changed: 0.1, grids: &[&[1, 1068]], ..REAL },
    Case { name: "30%", changed: 0.3, ..REAL },
    Case { name: "60%", changed: 0.6, ..REAL },
    Case { name: "fp32", dtype: DType::F32, tensors: 1000, ..REAL },
    Case { name: "fp8", dtype: DType::F8E4M3, ..REAL },
    Case { name: "narrow 1", grids: &[&[1, 4272]], ..REAL },
    Case { name: "narrow 4", grids: &[&[1, 1068]], ..REAL },
    Case { name: "transposed", is_transposed: true, tensors: 1000, ..REAL },
    Case {
        name: "transposed ranks",
        is_transposed: true,
        tensors: 8,
        shape: &[32768, 1068],
        writers: 4,
        grids: &[&[1, 2]],
        ..REAL
    },
    Case {
        name: "experts",
        tensors: 30_000,
        shape: &[128, 256],
        writers: 4,
        grids: &[&[1, 2]],
        changed: 0.002,
        ..REAL
    },
    Case {
        name: "transposed blocks",
        tensors: 2000,
        shape: &[32, 4096],
        writers: 1,
        grids: &[&[1, 1]],
        is_transposed: true,
        ..REAL
    },
    Case { name: "tiny", tensors: 250_000, shape: &[64, 64], writers: 16, grids: &[&[1, 8]], ..REAL },
    Case { name: "4 axes", shape: &[64, 64, 32, 32], writers: 16, grids: &[&[1, 2, 2, 4]], ..REAL },
];

impl Case {
    fn shards(&self, grid: &[u64], mut rank: u64) -> Vec<Shard> {
        let (mut offset, mut size) = (vec![0; self.shape.len()], self.shape.to_vec());
        for (axis, &cuts) in grid.iter().enumerate().rev() {
            let bound = |at: u64| (self.shape[axis] * at).div_ceil(cuts);
            (offset[axis], size[axis]) = (bound(rank % cuts), bound(rank % cuts + 1) - bound(rank % cuts));
            rank /= cuts;
        }
        let shard = |index| Shard::part(format!("t.{index}"), self.dtype, self.shape, &offset, &size);
        (0..self.tensors).map(shard).collect()
    }

    /// The steps are those of the benchmark's `steps` workload.
    fn delta(&self, layout: &Layout, extent: u32) -> Vec<u8> {
        let old = vec![0x80u8; layout.extent(extent).len as usize];
        let (mut new, mut random) = (old.clone(), fastrand::Rng::with_seed(extent.into()));
        for lane in new.iter_mut().step_by(self.dtype.size()) {
            if random.f64() < self.changed {
                let step = match random.u8(..100) {
                    ..85 => 1,
                    85..98 => random.u8(2..=7),
                    _ => random.u8(8..=127),
                };
                *lane = if random.bool() { 0x80 + step } else { 0x80 - step };
            }
        }
        changes::encode(&layout.lanes(extent), &old, &new).unwrap()
    }
}

fn milliseconds(work: impl FnOnce()) -> f64 {
    let now = || std::time::Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let start = now();
    work();
    (now() - start).as_secs_f64() * 1e3
}

fn least(mut work: impl FnMut()) -> f64 {
    (0..REPEATS).map(|_| milliseconds(&mut work)).fold(f64::INFINITY, f64::min)
}

fn plan(layout: &Layout, shards: &[Shard]) -> Plan {
    Plan::new(layout, &Demand::of(shards).unwrap())
}

/// Cuts the first extent for every view that takes of it.
fn measure_store(case: &Case, layout: &Layout) {
    let views =
        case.grids.iter().flat_map(|grid| (0..grid.iter().product()).map(|rank| case.shards(grid, rank)));
    let stencils: Vec<_> = views.filter_map(|shards| plan(layout, &shards).stencil(layout, 0)).collect();
    let (delta, mut cutter, mut out) = (case.delta(layout, 0), Cutter::default(), Vec::new());
    let (mut load, mut all) = (f64::INFINITY, f64::INFINITY);
    for _ in 0..4 * REPEATS {
        out.clear();
        let loading = milliseconds(|| cutter.load(&Delta::parse(&delta).unwrap()).unwrap());
        let cutting = milliseconds(|| drop(cutter.cut_all(&Vec::from_iter(&stencils), &mut out).unwrap()));
        (load, all) = (load.min(loading), all.min(loading + cutting));
    }
    let (views, changes) = (stencils.len(), Delta::parse(&delta).unwrap().changes());
    println!(
        "  store: {changes} changes in {} bytes, {views} cuts in {}; load {load:.2} ms, with the cuts {all:.2}",
        delta.len(),
        out.len()
    );
}

/// Every rank's extents get the same deltas, which spares making thousands.
fn cuts(case: &Case, layout: &Layout, patching: &PatchPlan) -> Vec<Vec<u8>> {
    let (per_rank, mut cutter) = (layout.extents_of(0).end, Cutter::default());
    let mut cuts = vec![Vec::new(); patching.extents().len()];
    for first in 0..per_rank {
        cutter.load(&Delta::parse(&case.delta(layout, first)).unwrap()).unwrap();
        let pieces: Vec<_> =
            (0..cuts.len()).filter(|&piece| patching.extents()[piece] % per_rank == first).collect();
        let (stencils, mut out) =
            (Vec::from_iter(pieces.iter().map(|&piece| patching.stencil(piece))), Vec::new());
        for (piece, place) in pieces.into_iter().zip(cutter.cut_all(&stencils, &mut out).unwrap()) {
            cuts[piece] = out[place].to_vec();
        }
    }
    cuts
}

fn measure_reader(case: &Case, layout: &Layout) {
    let shards = case.shards(case.grids[0], 0);
    let (plan, view) = (plan(layout, &shards), View::bind(layout, &shards).unwrap());
    let planning = least(|| drop(PatchPlan::in_arrays(layout, &plan, &view)));
    let patching = PatchPlan::in_arrays(layout, &plan, &view).unwrap();
    let cuts = cuts(case, layout, &patching);
    let mut arrays: Vec<_> = shards.iter().map(|shard| vec![0x40u8; shard.bytes() as usize]).collect();
    let add = |sum: u64, word: &[u8; 8]| sum.wrapping_add(u64::from_le_bytes(*word));
    let read =
        least(|| arrays.iter().for_each(|array| _ = black_box(array.as_chunks().0.iter().fold(0, add))));
    let raw = |(array, shard): (&mut Vec<u8>, &Shard)| {
        let (mut strides, mut stride) = (vec![0; shard.size.len()], case.dtype.size() as isize);
        for step in 0..strides.len() {
            let axis = if case.is_transposed { step } else { strides.len() - 1 - step };
            strides[axis] = stride;
            stride *= shard.size[axis] as isize;
        }
        RawArray { data: array.as_mut_ptr(), strides }
    };
    let raw = arrays.iter_mut().zip(&shards).map(raw).collect();
    // SAFETY: the arrays were made for these shards, and outlive the destinations.
    let mut destinations = unsafe { Destinations::strided(&shards, raw) }.unwrap();
    let megabytes = plan.bytes() / 1_000_000;
    println!(
        "  reader: {megabytes} MB in {} pieces; ms: plan {planning:.1}, plain read {read:.0}",
        cuts.len()
    );
    measure_passes(&patching, &cuts, &mut destinations);
    measure_mirror(layout, &plan, &view, &cuts, &mut destinations);
}

/// Each pass takes the pieces in the order of memory, as a reader does.
fn measure_passes(patching: &PatchPlan, cuts: &[Vec<u8>], destinations: &mut Destinations<'_>) {
    let verify =
        least(|| cuts.iter().enumerate().for_each(|(piece, cut)| _ = patching.verify(piece, cut).unwrap()));
    let (mut kept, none) = (Vec::new(), Default::default());
    let keep = |(piece, cut)| patching.verify_and_keep(piece, &[cut], none, none).unwrap().1;
    let keeping = least(|| kept = cuts.iter().enumerate().map(keep).collect());
    let mut writers = patching.writers(destinations).unwrap();
    type Work<'a> = &'a dyn Fn(&mut PieceWriter<'_>, &[u8], Option<&Placed>);
    let mut each = |work: Work<'_>| {
        let order = patching.memory_order();
        least(|| order.iter().for_each(|&at| work(&mut writers[at], &cuts[at], kept[at].as_ref())))
    };
    let sum = each(&|writer, _, _| _ = black_box(writer.sum()));
    let patch = each(&|writer, cut, _| writer.patch(cut));
    let in_turn = each(&|writer, cut, _| {
        black_box(writer.sum());
        writer.patch(cut);
    });
    let fused = each(&|writer, cut, _| _ = black_box(writer.sum_and_patch((cut, None), Summing::All)));
    println!(
        "  from cuts: verify {verify:.0}, sum {sum:.0}, patch {patch:.0}, both {in_turn:.0}, fused {fused:.0}"
    );
    let patch = each(&|writer, cut, list| writer.patch_from((cut, list)));
    let [fused, live] = [Summing::All, Summing::Changed]
        .map(|summing| each(&|writer, cut, list| _ = black_box(writer.sum_and_patch((cut, list), summing))));
    println!(
        "  from lists: verify {keeping:.0}, patch {patch:.0}, fused {fused:.0}, only changed boxes {live:.0}"
    );
}

/// The other way to apply: patch a private copy of the view, and copy all of that out.
fn measure_mirror(
    layout: &Layout,
    plan: &Plan,
    view: &View,
    cuts: &[Vec<u8>],
    arrays: &mut Destinations<'_>,
) {
    let (patching, apply) = (PatchPlan::in_mirror(layout, plan), ApplyPlan::new(layout, plan, view).unwrap());
    let mut mirror = Vec::new();
    let touch = milliseconds(|| mirror = vec![0x40u8; plan.bytes() as usize]);
    let copy = least(|| apply.run_on(1, &mirror, arrays).unwrap());
    let mut destination = Destinations::contiguous([&mut mirror[..]]);
    let mut writers = patching.writers(&mut destination).unwrap();
    let sum = least(|| writers.iter().for_each(|writer| _ = black_box(writer.sum())));
    let patch = least(|| writers.iter_mut().zip(cuts).for_each(|(writer, cut)| writer.patch(cut)));
    println!(
        "  mirror: ms: first touch {touch:.0}, first sum {sum:.0}, patch {patch:.0}, copy out {copy:.0}"
    );
}

fn main() {
    let wanted: Vec<_> = std::env::args().skip(1).collect();
    for case in CASES.iter().filter(|case| wanted.is_empty() || wanted.iter().any(|name| name == case.name)) {
        println!("{}", case.name);
        let declare =
            |rank| Declaration::new(&case.shards(&[case.writers], rank), &[], case.writers as u32).unwrap();
        let layout = Layout::seal(&(0..case.writers).map(declare).collect::<Vec<_>>()).unwrap();
        measure_store(case, &layout);
        measure_reader(case, &layout);
    }
}
