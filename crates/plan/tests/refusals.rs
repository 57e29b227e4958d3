//! Bad input gets an error that names its cause, and damaged bytes cause no panic.

mod common;

use fastrand::Rng;
use reshard_base::{ErrorKind, Result, decode, encode};
use reshard_plan::{DType::*, *};

#[track_caller]
fn assert_refused<T>(result: Result<T>, phrases: &[&str]) {
    let message = result.err().expect("it should be refused").message;
    assert!(phrases.iter().all(|phrase| message.contains(phrase)), "{message:?} lacks one of {phrases:?}");
}

fn rows(start: u64, len: u64) -> Shard {
    Shard::part("w", F32, &[8, 4], &[start, 0], &[len, 4])
}

fn seal<const N: usize>(ranks: [Shard; N]) -> Result<Layout> {
    common::seal(&ranks.map(|shard| vec![shard]), &[], MAX_EXTENT_BYTES)
}

fn alias(name: &str, target: &str) -> Vec<(String, String)> {
    vec![(name.into(), target.into())]
}

#[test]
fn ranks_must_agree_and_tile() {
    assert_refused(seal([rows(0, 3), rows(4, 4)]), &["\"w\"", "gap", "[3, 0]", "rank 0"]);
    assert_refused(seal([rows(0, 0), rows(0, 0)]), &["\"w\"", "gap", "ranks [0, 1]"]);
    assert_refused(seal([rows(0, 5), rows(4, 4)]), &["\"w\"", "overlaps", "rank 0", "rank 1"]);
    assert_refused(
        seal([rows(0, 4), Shard { dtype: I32, ..rows(4, 4) }]),
        &["\"w\"", "f32", "rank 1 gives i32"],
    );
    let wider = Shard { shape: Some(vec![8, 5]), ..rows(4, 4) };
    assert_refused(seal([rows(0, 4), wider]), &["\"w\"", "rank 0", "rank 1 gives [8, 5]"]);
    let sizes = [2, 3].map(|world_size| Declaration::new(&[rows(0, 8)], &[], world_size).unwrap());
    assert_refused(Layout::seal(&sizes), &["rank 1", "world size 3"]);
    assert_refused(Layout::seal(&[]), &["world size"]);
    assert!(seal([rows(0, 8), rows(12, 0)]).is_ok());
}

#[test]
fn only_a_readers_array_may_split_its_axes_and_never_join_them() {
    let folded = |size: &[u64]| [Shard { size: size.to_vec(), box_size: Some(vec![8, 4]), ..rows(0, 8) }];
    for size in [&[2, 4, 2, 2][..], &[8, 1, 4], &[8, 4, 1]] {
        assert!(Demand::of(&folded(size)).is_ok());
    }
    for size in [&[32][..], &[2, 16], &[8, 2], &[8, 4, 2], &[8, 0, 4], &[u64::MAX, 2, 4]] {
        assert_refused(Demand::of(&folded(size)), &["\"w\"", "shape"]);
    }
    assert_refused(Declaration::new(&folded(&[2, 4, 4]), &[], 1), &["\"w\"", "only a reader"]);
}

#[test]
fn a_writers_shards_are_checked() {
    let declare = |shards: &[Shard], world_size| Declaration::new(shards, &[], world_size);
    assert_refused(declare(&[rows(6, 4)], 2), &["\"w\"", "[6:10, 0:4]", "out of range"]);
    assert_refused(declare(&[rows(u64::MAX, 4)], 2), &["\"w\"", "out of range"]);
    assert_refused(declare(&[Shard { offset: None, ..rows(0, 4) }], 2), &["\"w\"", "whole tensor"]);
    assert_refused(declare(&[Shard { offset: None, shape: None, ..rows(0, 4) }], 2), &["several ranks"]);
    assert_refused(declare(&[Shard { shape: None, ..rows(0, 4) }], 1), &["\"w\"", "shape"]);
    assert_refused(declare(&[Shard { offset: Some(vec![0]), ..rows(0, 4) }], 1), &["dimensions"]);
    assert_refused(declare(&[Shard { store_as: Some(I8), ..rows(0, 8) }], 1), &["cannot cast f32 to i8"]);
    assert_refused(declare(&[rows(0, 8), rows(0, 8)], 1), &["\"w\"", "twice"]);
    assert_refused(declare(&[rows(0, 4), Shard { dtype: I32, ..rows(4, 4) }], 1), &["\"w\"", "i32"]);
    assert_refused(declare(&[Shard::whole("w", U8, &[1; 9])], 1), &["\"w\"", "limit of 8"]);
    assert_refused(declare(&[Shard::whole("w", U8, &[1 << 40, 1 << 40, 0])], 1), &["\"w\"", "limit"]);
    assert_refused(declare(&[Shard::whole("é".repeat(600), U8, &[])], 1), &["limit of 1024"]);
    assert_refused(declare(&[Shard::whole("", U8, &[])], 1), &["empty"]);
    assert_refused(declare(&[], MAX_RANKS + 1), &["world size"]);
    assert_refused("f33".parse::<DType>(), &["\"f33\"", "bf16"]);
}

#[test]
fn aliases_must_name_one_real_tensor() {
    let seal = |aliases: [Vec<(String, String)>; 2]| {
        let shards = [rows(0, 8), Shard::whole("v", U8, &[])];
        Layout::seal(&aliases.map(|aliases| Declaration::new(&shards, &aliases, 2).unwrap()))
    };
    assert_refused(seal([alias("a", "w"), alias("a", "v")]), &["\"a\"", "rank 0", "rank 1"]);
    assert_refused(seal([vec![], alias("v", "w")]), &["rank 1", "rank 0 gives it as a tensor"]);
    assert_refused(
        seal([alias("a", "w"), alias("b", "a")]),
        &["rank 1", "no rank gives a tensor named \"a\""],
    );
    let expected = TensorInfo { name: "a", dtype: F32, shape: &[8, 4], alias_of: Some("w") };
    assert_eq!(seal([vec![], alias("a", "w")]).unwrap().tensor("a"), Some(expected));
}

#[test]
fn shards_passed_off_as_replicas_are_caught() {
    let shards = ["a", "b"].map(|name| Shard::whole(name, U8, &[300_000])).to_vec();
    let layout = common::seal(&vec![shards.clone(); 3], &[], MAX_EXTENT_BYTES).unwrap();
    let sums = |rank: u32| {
        let (a, mut b) = (vec![1; 300_000], vec![2; 300_000]);
        b[299_999] = u8::from(rank == 2);
        let sources = Sources::contiguous([&a[..], &b]);
        let snapshot = common::snapshot(&layout, rank, &shards, &sources);
        SnapshotPlan::new(&layout, rank, &shards).unwrap().replica_sums(&sources, &[&snapshot]).unwrap()
    };
    assert!(!reshard_plan::ReplicaSums::agree([0, 1, 2].map(|rank| sums(rank).balance)));
    let sums = |rank| sums(rank).boxes;
    assert_refused(layout.check_replicas(&[0, 1, 2].map(sums)), &["\"b\"", "rank 0 and rank 2"]);
    assert_refused(layout.check_replicas(&[0, 1].map(sums)), &["rank 2", "number"]);
}

#[test]
fn a_snapshot_takes_only_what_was_declared() {
    let layout = seal([rows(0, 4), rows(4, 4)]).unwrap();
    assert_refused(SnapshotPlan::new(&layout, 0, &[rows(4, 4)]), &["\"w\"", "did not declare"]);
    assert_refused(SnapshotPlan::new(&layout, 0, &[rows(0, 3)]), &["\"w\"", "did not declare"]);
    assert_refused(SnapshotPlan::new(&layout, 0, &[]), &["lacks"]);
    assert_refused(SnapshotPlan::new(&layout, 2, &[]), &["rank 2"]);
    let plan = SnapshotPlan::new(&layout, 0, &[rows(0, 4)]).unwrap();
    assert_refused(plan.run(&Sources::contiguous([&[0; 63][..]]), &mut [0; 64]), &["\"w\"", "63 bytes"]);
    assert_refused(plan.run(&Sources::contiguous([&[0; 64][..]]), &mut [0; 63]), &["doesn't fit"]);
    assert_refused(plan.run(&Sources::contiguous([]), &mut [0; 64]), &["0 arrays for 1 shards"]);
}

#[test]
fn views_are_strict_and_plans_lenient() {
    let layout = seal([rows(0, 8)]).unwrap();
    let loose = |shard| Shard { shape: None, ..shard };
    for (shard, phrase, planned_bytes) in [
        (Shard::whole("x", F32, &[8, 4]), "no such tensor", 0),
        (Shard::whole("w", F32, &[32]), "expects [32]", 0),
        (loose(Shard::part("w", F32, &[32], &[0], &[2])), "dimensions", 0),
        (loose(rows(6, 4)), "out of range", 32),
        (loose(Shard::whole("w", F32, &[4, 4])), "whole tensor", 64),
        (Shard { dtype: BF16, ..rows(0, 1) }, "set `cast`", 16),
        (Shard { dtype: I32, cast: true, ..rows(0, 1) }, "cannot cast f32 to i32", 16),
    ] {
        let view = [shard];
        assert_refused(View::bind(&layout, &view), &[&format!("{:?}", view[0].name), phrase]);
        assert_eq!(Plan::new(&layout, &Demand::of(&view).unwrap()).bytes(), planned_bytes);
    }
    assert_eq!(View::bind(&layout, &[Shard::whole("x", U8, &[])]).unwrap_err().kind, ErrorKind::NotFound);
}

#[test]
fn a_refused_apply_writes_nothing() {
    let (layout, view) = (seal([rows(0, 8)]).unwrap(), [rows(0, 1), rows(1, 1)]);
    let plan = Plan::new(&layout, &Demand::of(&view).unwrap());
    let apply = ApplyPlan::new(&layout, &plan, &View::bind(&layout, &view).unwrap()).unwrap();
    let (mut first, mut second) = ([7; 16], [7; 16]);
    let mut short = Destinations::contiguous([&mut first[..], &mut second[..15]]);
    assert_refused(apply.run(&[0; 32], &mut short), &["\"w\"", "15 bytes"]);
    let mut right = Destinations::contiguous([&mut first[..], &mut second[..]]);
    assert_refused(apply.run(&[0; 31], &mut right), &["31 of 32"]);
    assert_eq!([first, second], [[7; 16]; 2]);
    let other = seal([rows(0, 4), rows(4, 4)]).unwrap();
    assert_refused(ApplyPlan::new(&other, &plan, &View::bind(&other, &view).unwrap()), &["another layout"]);
}

fn damage(random: &mut Rng, bytes: &[u8]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..random.usize(1..3) {
        let at = random.usize(..bytes.len());
        match random.u8(..8) {
            0 => bytes.truncate(at + 1),
            1 => drop(bytes.splice(at..at, vec![0xff; random.usize(1..10)])),
            2 | 3 => bytes[at] = random.u8(..),
            _ => bytes[at] = random.u8(..6),
        }
    }
    bytes
}

/// Mostly damages what is under the compression, which would otherwise catch nearly everything.
fn damage_record(random: &mut Rng, record: &[u8]) -> Vec<u8> {
    if random.u8(..8) == 0 {
        return damage(random, record);
    }
    let plain = damage(random, &zstd::decode_all(&record[1..]).unwrap());
    [&record[..1], &zstd::bulk::compress(&plain, 1).unwrap()].concat()
}

/// Uses a layout and a demand as a store and a reader would.
fn exercise(layout: &Layout, demand: &Demand) {
    let whole: Vec<_> =
        layout.tensors().map(|info| Shard::whole(info.name, info.dtype, info.shape)).collect();
    let _ = layout.check_replicas(&[vec![1; 2], vec![2; 2]]);
    if layout.bytes() < 1 << 20 {
        let bytes = |rank| layout.extents_of(rank).map(|index| layout.extent(index).len as usize).sum();
        let snapshots: Vec<_> = (0..layout.world_size()).map(|rank| vec![0; bytes(rank)]).collect();
        common::stage(layout, &Plan::new(layout, demand), &snapshots);
        let plan = Plan::new(layout, &Demand::of(&whole).unwrap());
        assert_eq!(plan.bytes(), layout.bytes());
        ApplyPlan::new(layout, &plan, &View::bind(layout, &whole).unwrap()).unwrap();
    }
}

#[test]
fn damaged_records_are_refused_or_safe_to_use() {
    let corner = |offset: [u64; 2], size: [u64; 2]| Shard::part("irregular", F16, &[4, 4], &offset, &size);
    let shared = [Shard::whole("b.1", U8, &[3]), Shard::whole("b.2", U8, &[3]), Shard::whole("é", I64, &[])];
    let ranks = [
        [&shared[..], &[rows(0, 4), corner([0, 0], [4, 2]), corner([0, 2], [1, 2])]].concat(),
        [&shared[..], &[rows(4, 4), corner([1, 2], [3, 2])]].concat(),
    ];
    let declarations = ranks.clone().map(|shards| Declaration::new(&shards, &alias("a", "w"), 2).unwrap());
    let (layout, demand) =
        (Layout::seal_with_extent_bytes(&declarations, 24).unwrap(), Demand::of(&ranks[0]).unwrap());
    let packed_demand: Vec<u8> = decode(&encode(&demand), "bytes").unwrap();
    let (world_size, schema, holdings, no_layout): (u32, Vec<u8>, Vec<u8>, Option<Vec<u8>>) =
        decode(&encode(&declarations[1]), "parts").unwrap();
    let (random, mut accepted) = (&mut Rng::with_seed(1), [0; 3]);
    const ROUNDS: usize = 20_000;
    for _ in 0..ROUNDS {
        if let Ok(layout) = Layout::decode(&damage_record(random, &layout.encode())) {
            exercise(&layout, &demand);
            accepted[0] += 1;
        }
        if let Ok(demand) = decode::<Demand>(&encode(&damage_record(random, &packed_demand)), "a demand") {
            exercise(&layout, &Demand::union([&demand, &Demand::of(&ranks[1]).unwrap()]));
            accepted[1] += 1;
        }
        let mut parts = [schema.clone(), holdings.clone()];
        let part = &mut parts[random.usize(..2)];
        *part = damage_record(random, part);
        let damaged = decode(&encode(&(world_size, parts, &no_layout)), "a declaration").unwrap();
        if let Ok(layout) = Layout::seal(&[declarations[0].clone(), damaged]) {
            exercise(&layout, &demand);
            accepted[2] += 1;
        }
    }
    assert!(accepted.iter().all(|&count| (1..ROUNDS).contains(&count)), "accepted {accepted:?}");
}

#[test]
fn damaged_gathers_are_refused_or_stay_in_their_extent() {
    let layout = seal([Shard::whole("w", F16, &[5, 6, 7])]).unwrap();
    let view = [[0, 1, 1], [3, 0, 2]].map(|offset| Shard::part("w", F16, &[5, 6, 7], &offset, &[2, 3, 4]));
    let encoded = encode(&Plan::new(&layout, &Demand::of(&view).unwrap()).gather(0));
    let (random, extent, mut accepted) = (&mut Rng::with_seed(1), [9; 420], 0);
    for _ in 0..20_000 {
        let Ok(gather) = decode::<Gather>(&damage(random, &encoded), "a gather") else { continue };
        let Ok(len) = gather.check(420) else { continue };
        let mut out = vec![0; len as usize];
        gather.pack(&extent[gather.span()], gather.span().start, &mut out);
        assert!(out.iter().all(|&byte| byte == 9));
        accepted += 1;
    }
    assert!(accepted > 0);
    assert_refused(Gather::of_range(0..421).check(420), &["past its extent"]);
    assert_refused(Gather::of_range(0..MAX_PARCEL_BYTES as u32 + 1).check(u64::MAX), &["must have 1 to"]);
}
