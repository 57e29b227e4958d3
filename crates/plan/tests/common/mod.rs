//! Takes bytes along the whole path, checking what every step promises.
#![allow(dead_code, reason = "each test program uses a part")]

pub mod model;

use reshard_base::{Hash, Result, decode, encode};
use reshard_plan::*;

pub fn seal(ranks: &[Vec<Shard>], aliases: &[(String, String)], extent_bytes: usize) -> Result<Layout> {
    let declare = |shards: &Vec<Shard>| {
        decode(&encode(&Declaration::new(shards, aliases, ranks.len() as u32)?), "a declaration")
    };
    let declarations = ranks.iter().map(declare).collect::<Result<Vec<Declaration>>>()?;
    let sealed = Layout::seal_with_extent_bytes(&declarations, extent_bytes)?;
    assert_eq!(sealed.hash(), Hash::of(&sealed.encode()));
    Layout::decode(&sealed.encode())
}

pub fn snapshot(layout: &Layout, rank: u32, shards: &[Shard], sources: &Sources<'_>) -> Vec<u8> {
    let plan = SnapshotPlan::new(layout, rank, shards).unwrap();
    let mut snapshot = vec![0xee; plan.bytes() as usize];
    plan.run(sources, &mut snapshot).unwrap();
    let mut next = 0;
    for extent in layout.extents_of(rank).map(|index| layout.extent(index)) {
        assert_eq!((extent.rank, extent.offset), (rank, next));
        assert!((1..=MAX_EXTENT_BYTES as u64).contains(&extent.len));
        next += extent.len;
    }
    assert_eq!(next, plan.bytes());
    for extent in layout.extents_of(rank) {
        let info = layout.extent(extent);
        check_update(layout, &plan, extent, sources, &snapshot[info.offset as usize..][..info.len as usize]);
    }
    snapshot
}

/// Checks that an update gives the bytes of a whole copy, both as a copy and through a delta.
fn check_update(layout: &Layout, plan: &SnapshotPlan, extent: u32, sources: &Sources<'_>, expected: &[u8]) {
    let chunks = expected.chunks(CHUNK_BYTES).map(reshard_base::checksum).collect();
    let sums = reshard_plan::Checksums::new(chunks, reshard_plan::Sum::of_bytes(expected, 0));
    let mut bytes = vec![0xee; expected.len()];
    let copied = plan.update(layout, extent, sources, &mut bytes, reshard_plan::Update::COPY).unwrap();
    assert_eq!((&copied.sums, copied.delta), (&sums, None));
    assert!(bytes == expected);

    let changes = bytes.iter_mut().skip(19).step_by(37).map(|byte| *byte ^= 0x81).count();
    let mut old = bytes.clone();
    let updated = plan.update(layout, extent, sources, &mut bytes, reshard_plan::Update::DELTA).unwrap();
    assert!(updated.sums == sums && bytes == expected);
    // A delta's headers would be most of a tiny extent.
    let Some(delta) = updated.delta else { return assert!(expected.len() < 40, "few bytes changed") };
    assert_eq!(updated.old_sums, Vec::from_iter(old.chunks(CHUNK_BYTES).map(reshard_base::checksum)));
    let delta = Delta::parse(&delta.bytes).unwrap();
    assert_eq!(reshard_plan::Sum::of_bytes(&old, 0) + delta.value().unwrap(), sums.linear);
    assert_eq!((delta.changes(), delta.lanes()), (changes as u64, &layout.lanes(extent)));
    delta.patch(0, &mut old).unwrap();
    assert!(old == expected);
}

pub fn stage(layout: &Layout, plan: &Plan, snapshots: &[Vec<u8>]) -> Vec<u8> {
    let (mut staged, mut next) = (Vec::new(), 0);
    for extent in 0..layout.extent_count() {
        let info = layout.extent(extent);
        let bytes = &snapshots[info.rank as usize][info.offset as usize..][..info.len as usize];
        let (parcels, first) = (plan.parcels_of(extent), staged.len());
        assert_eq!(parcels.start, next);
        next = parcels.end;
        for index in parcels {
            let (parcel, start) = (plan.parcel(index), staged.len());
            assert_eq!((parcel.extent, parcel.offset, (start - first) % 8), (extent, start as u64, 0));
            let gather: Gather = decode(&encode(&plan.gather(index)), "a gather").unwrap();
            assert_eq!(gather.check(info.len), Ok(parcel.len));
            staged.resize(start + parcel.len as usize, 0xdd);
            gather.pack(&bytes[gather.span()], gather.span().start, &mut staged[start..]);
            assert!(gather.as_range().is_none_or(|range| bytes[range] == staged[start..]));
        }
    }
    assert_eq!((next, staged.len() as u64), (plan.parcel_count(), plan.bytes()));
    staged
}

/// Publishes one rank's contiguous arrays, and reads `wanted` back.
pub fn round_trip(shards: &[Shard], arrays: &[&[u8]], wanted: &[Shard]) -> Result<Vec<Vec<u8>>> {
    let layout = seal(&[shards.to_vec()], &[], MAX_EXTENT_BYTES)?;
    let snapshot = snapshot(&layout, 0, shards, &Sources::contiguous(arrays.iter().copied()));
    let plan = Plan::new(&layout, &Demand::of(wanted)?);
    let apply = ApplyPlan::new(&layout, &plan, &View::bind(&layout, wanted)?)?;
    let mut out: Vec<_> = wanted.iter().map(|shard| vec![0xcc; shard.bytes() as usize]).collect();
    let staged = stage(&layout, &plan, &[snapshot]);
    apply.run(&staged, &mut Destinations::contiguous(out.iter_mut().map(Vec::as_mut_slice)))?;
    Ok(out)
}

/// Every index of an array, in row-major order.
pub fn indices(size: &[u64]) -> impl Iterator<Item = Vec<u64>> {
    (0..size.iter().product()).map(move |mut rest: u64| {
        let mut index = vec![0; size.len()];
        for (at, len) in index.iter_mut().zip(size).rev() {
            (*at, rest) = (rest % len, rest / len);
        }
        index
    })
}

/// The tensor's index for an index of a shard's array.
pub fn in_tensor(shard: &Shard, index: &[u64]) -> Vec<u64> {
    let size = shard.box_size.as_ref().unwrap_or(&shard.size);
    let mut number = index.iter().zip(&shard.size).fold(0, |number, (at, len)| number * len + at);
    let mut index = shard.offset.clone().unwrap_or(vec![0; size.len()]);
    for (at, len) in index.iter_mut().zip(size).rev() {
        (*at, number) = (*at + number % len, number / len);
    }
    index
}
