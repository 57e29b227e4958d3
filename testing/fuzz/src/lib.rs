//! What the fuzz targets share: valid inputs to start from, and a small model to use decoded values against.

use std::{path::Path, sync::LazyLock};

use reshard_base::{Hash, decode, encode};
use reshard_net::Url;
use reshard_plan::{DType, Declaration, Demand, Layout, Plan, Shard};

/// How many parcels of a plan are checked. A valid layout may have millions.
const PARCELS_CHECKED: u32 = 64;

/// The same cluster in every run, so that a saved input fails again.
pub static URL: LazyLock<Url> =
    LazyLock::new(|| Url::from_secret(vec!["127.0.0.1:1".into()], false, b"fuzz"));
/// For the targets that need a socket.
pub static RUNTIME: LazyLock<tokio::runtime::Runtime> =
    LazyLock::new(|| tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap());
/// The layout of [`declarations`].
pub static LAYOUT: LazyLock<Layout> =
    LazyLock::new(|| Layout::seal_with_extent_bytes(&declarations(), 256).unwrap());

/// Writes valid inputs into the corpus, which is the first folder on the command line.
pub fn seed(inputs: impl IntoIterator<Item = Vec<u8>>) {
    let Some(corpus) = std::env::args().skip(1).find(|arg| Path::new(arg).is_dir()) else { return };
    for input in inputs {
        std::fs::write(Path::new(&corpus).join(format!("seed-{}", Hash::of(&input))), input).unwrap();
    }
}

/// Two ranks, with a grid, an irregular cut, a replica, a scalar and an alias.
pub fn declarations() -> Vec<Declaration> {
    let rank = |rank: u64| {
        let shards = [
            Shard::part("layer.0", DType::BF16, &[8, 12], &[4 * rank, 0], &[4, 12]),
            Shard::part("layer.1", DType::BF16, &[8, 12], &[4 * rank, 0], &[4, 12]),
            Shard::part("odd", DType::U8, &[4, 6], &[0, 3 * rank], &[1 + rank, 3]),
            Shard::part("odd", DType::U8, &[4, 6], &[1 + rank, 3 * rank], &[3 - rank, 3]),
            Shard::whole("norm", DType::F32, &[5]),
            Shard::whole("step", DType::I64, &[]),
        ];
        Declaration::new(&shards, &[("tied".into(), "layer.0".into())], 2).unwrap()
    };
    vec![rank(0), rank(1)]
}

/// A reader of [`LAYOUT`].
pub fn demand() -> Demand {
    let columns = |name| Shard::part(name, DType::BF16, &[8, 12], &[0, 3], &[8, 4]);
    let corner = Shard::part("odd", DType::U8, &[4, 6], &[1, 2], &[2, 3]);
    Demand::of(&[columns("layer.0"), columns("layer.1"), corner, Shard::whole("step", DType::I64, &[])])
        .unwrap()
}

/// Compresses a record as the planner does. Mutations are made inside, or few would get past the compressor.
pub fn pack(plain: &[u8]) -> Vec<u8> {
    [&[1][..], &zstd::bulk::compress(plain, 1).unwrap()].concat()
}

/// Undoes [`pack`].
pub fn unpack(record: &[u8]) -> Vec<u8> {
    zstd::decode_all(&record[1..]).unwrap()
}

/// The uncompressed record of a demand.
pub fn unpack_demand(demand: &Demand) -> Vec<u8> {
    unpack(decode(&encode(demand), "a demand").unwrap())
}

/// Plans as a node does. Every gather must be one that a store accepts, and as long as its parcel.
pub fn check_plan(layout: &Layout, demand: &Demand) {
    let plan = Plan::new(layout, demand);
    for index in (0..plan.parcel_count()).step_by(1 + (plan.parcel_count() / PARCELS_CHECKED) as usize) {
        let parcel = plan.parcel(index);
        assert_eq!(plan.gather(index).check(layout.extent(parcel.extent).len).unwrap(), parcel.len);
    }
}

/// Uses a layout that was accepted, as clients do.
pub fn check_layout(layout: &Layout) {
    let half = |tensor: reshard_plan::TensorInfo| {
        assert_eq!(layout.tensor(tensor.name), Some(tensor));
        let size: Vec<u64> = tensor.shape.iter().map(|length| length.div_ceil(2)).collect();
        Shard::part(tensor.name, tensor.dtype, tensor.shape, &vec![0; size.len()], &size)
    };
    let shards: Vec<Shard> = layout.tensors().take(16).map(half).collect();
    check_plan(layout, &Demand::of(&shards).unwrap());
    _ = layout.check_replicas(&[vec![1], vec![2]]);
}
