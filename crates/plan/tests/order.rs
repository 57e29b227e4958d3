//! The order of bytes in extents and in staging buffers is a contract: the first is on the disk, and the second is
//! shared between processes. `golden/order.txt` pins both.

mod common;

use std::fmt::Write;

use reshard_base::Hash;
use reshard_plan::*;

const GOLDEN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/order.txt");
/// Bytes are spelled out up to this length, and hashed beyond it.
const SPELLED_BYTES: usize = 256;

/// A tensor's name, dtype and shape, and into how many parts the ranks cut each axis.
type Tensor<'a> = (&'a str, DType, &'a [u64], &'a [u64]);

/// The box at `cell` in a grid of `parts`.
fn grid_box(&(name, dtype, shape, _): &Tensor<'_>, parts: &[u64], cell: &[u64]) -> Shard {
    let edge = |axis: usize, step: u64| shape[axis] * (cell[axis] + step) / parts[axis];
    let offset: Vec<u64> = (0..shape.len()).map(|axis| edge(axis, 0)).collect();
    let size: Vec<u64> = (0..shape.len()).map(|axis| edge(axis, 1) - edge(axis, 0)).collect();
    Shard::part(name, dtype, shape, &offset, &size)
}

/// Bytes that depend on the tensor and on the position in it.
fn contents(shard: &Shard) -> Vec<u8> {
    let element = |index: Vec<u64>| {
        let bytes = Hash::of(format!("{} {:?}", shard.name, common::in_tensor(shard, &index)).as_bytes()).0;
        bytes.into_iter().take(shard.dtype.size())
    };
    common::indices(&shard.size).flat_map(element).collect()
}

fn spell(bytes: &[u8]) -> String {
    match bytes.len() {
        ..=SPELLED_BYTES => bytes.iter().map(|byte| format!("{byte:02x}")).collect(),
        len => format!("{len} bytes that hash to {}", Hash::of(bytes)),
    }
}

/// The whole model, its second half along the last axis, two stripes, and every second tensor.
fn demands(tensors: &[Tensor<'_>]) -> [(&'static str, Vec<Shard>); 4] {
    let along_last = |tensor: &Tensor<'_>, count: u64, index: u64| {
        let (mut parts, mut cell) = (vec![1; tensor.2.len()], vec![0; tensor.2.len()]);
        if let Some(last) = parts.len().checked_sub(1) {
            (parts[last], cell[last]) = (count, index);
        }
        grid_box(tensor, &parts, &cell)
    };
    let stripes = |tensor| [along_last(tensor, 4, 0), along_last(tensor, 4, 2)];
    [
        ("whole", tensors.iter().map(|tensor| along_last(tensor, 1, 0)).collect()),
        ("half", tensors.iter().map(|tensor| along_last(tensor, 2, 1)).collect()),
        ("stripes", tensors.iter().flat_map(stripes).collect()),
        ("some", tensors.iter().step_by(2).map(|tensor| along_last(tensor, 1, 0)).collect()),
    ]
}

/// Deals each tensor's cells to the ranks in turn, so a tensor with fewer cells than ranks is replicated.
fn describe(title: &str, tensors: &[Tensor<'_>], world_size: usize, extent_bytes: usize) -> String {
    let shards_of = |rank: usize| {
        let own = |tensor: &Tensor<'_>| {
            let cells: Vec<_> = common::indices(tensor.3).collect();
            grid_box(tensor, tensor.3, &cells[rank % cells.len()])
        };
        tensors.iter().map(own).collect::<Vec<_>>()
    };
    let ranks: Vec<_> = (0..world_size).map(shards_of).collect();
    let layout = common::seal(&ranks, &[], extent_bytes).unwrap();
    let mut text = format!("{title}: {} extents\n", layout.extent_count());
    let mut snapshots = Vec::new();
    for (shards, rank) in ranks.iter().zip(0..) {
        let arrays: Vec<_> = shards.iter().map(contents).collect();
        let sources = Sources::contiguous(arrays.iter().map(Vec::as_slice));
        snapshots.push(common::snapshot(&layout, rank, shards, &sources));
        writeln!(text, "  rank {rank}: {}", spell(&snapshots[rank as usize])).unwrap();
    }
    for (name, shards) in demands(tensors) {
        let plan = Plan::new(&layout, &Demand::of(&shards).unwrap());
        writeln!(text, "  {name}: order {}, {} parcels", plan.order(), plan.parcel_count()).unwrap();
        writeln!(text, "    {}", spell(&common::stage(&layout, &plan, &snapshots))).unwrap();
    }
    text
}

fn describe_all() -> String {
    use DType::{BF16, F32, U8};
    let unlike: &[Tensor<'_>] =
        &[("b", U8, &[4, 8], &[2, 1]), ("a", BF16, &[2, 4], &[2, 1]), ("scale", F32, &[], &[])];
    let alike: &[Tensor<'_>] = &[
        ("layer.10", U8, &[4, 8], &[2, 2]),
        ("layer.2", U8, &[4, 8], &[2, 2]),
        ("norm.1", BF16, &[8], &[1]),
        ("norm.0", BF16, &[8], &[1]),
        ("conv", U8, &[3, 4, 5], &[1, 2, 2]),
    ];
    let large: &[Tensor<'_>] = &[
        ("embed", BF16, &[301, 512], &[3, 1]),
        ("up", F32, &[96, 1000], &[1, 3]),
        ("down", F32, &[96, 1000], &[1, 3]),
    ];
    [
        describe("unlike tensors", unlike, 2, MAX_EXTENT_BYTES),
        describe("alike and replicated tensors", alike, 4, MAX_EXTENT_BYTES),
        describe("tensors that span extents", alike, 4, 16),
        describe("extents with several parcels", large, 3, 256 << 10),
    ]
    .concat()
}

#[test]
fn extents_and_staging_buffers_keep_their_byte_order() {
    let (golden, found) = (std::fs::read_to_string(GOLDEN).unwrap(), describe_all());
    for (golden, found) in golden.lines().zip(found.lines()) {
        assert_eq!(found, golden, "see \"The byte order\" in crates/FORMATS.md before you change the file");
    }
    assert_eq!(found.lines().count(), golden.lines().count());
}

#[test]
#[ignore = "it writes the golden file"]
fn write_fixture() {
    std::fs::write(GOLDEN, describe_all()).unwrap();
}
