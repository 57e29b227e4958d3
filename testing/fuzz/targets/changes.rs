//! An extent's delta from a peer or a disk, and the round trip of our own.

#![no_main]

use std::ops::Range;

use reshard_base::Hash;
use reshard_fuzz::seed;
use reshard_plan::{
    CHUNK_BYTES, Cutter, DType, Declaration, Delta, Demand, Destinations, Lanes, Layout, PatchPlan, Plan,
    Shard,
    changes::{self, Changes},
};

/// Longer extents are only decoded, since filling them would take most of the time.
const MAX_PATCHED_BYTES: usize = CHUNK_BYTES + 4096;
/// A shorter extent may have no delta even if nothing changed.
const MIN_CUT_BYTES: usize = 20;
const OLD: u8 = 0x80;

/// A delta in which one byte in `period` changes. The period decides the forms of its sections.
fn example(lanes: &[(usize, usize)], period: usize) -> Vec<u8> {
    let len = lanes.iter().map(|&(_, bytes)| bytes).sum();
    let step =
        |at: usize| [1, 1, 255, 1, 255, 3, 1, 40][at * at / 7 % 8] * u8::from(at.is_multiple_of(period));
    let new: Vec<_> = (0..len).map(|at| OLD.wrapping_add(step(at))).collect();
    changes::encode(&Lanes::from_runs(lanes.iter().copied()), &vec![OLD; len], &new).unwrap()
}

fn examples() -> [Vec<u8>; 5] {
    let mixed = [(4, 4000), (2, 9000), (1, 301)];
    let (long, short) = ([(2, CHUNK_BYTES + 100)], [(4, 600), (2, 600), (1, 300)]);
    [
        example(&mixed, 61),
        example(&long, 1 << 15),
        example(&mixed, 20),
        example(&short, 3),
        example(&short, 4),
    ]
}

/// The cutter decodes a delta in its own way, and may merge it. Its cut must do what the delta does.
fn cut(delta: &Delta<'_>, patched: Option<&[u8]>) {
    let dtype = |width| [DType::U8, DType::U16, DType::U32][width / 2];
    let shard = |(run, width): (Range<usize>, usize)| {
        Shard::whole(width.to_string(), dtype(width), &[(run.len() / width) as u64])
    };
    let shards = Vec::from_iter(delta.lanes().runs().map(shard));
    let layout = Layout::seal(&[Declaration::new(&shards, &[], 1).unwrap()]).unwrap();
    let plan = PatchPlan::in_mirror(&layout, &Plan::new(&layout, &Demand::of(&shards).unwrap()));
    let old = vec![OLD; delta.extent_len()];
    let idle = changes::encode(delta.lanes(), &old, &old).unwrap();
    let path = [delta.clone(), Delta::parse(&idle).unwrap()].map(|it| (it, Hash::default(), Hash::default()));
    for hops in 1..=2 {
        let (mut cutter, mut cut, mut mirror) = (Cutter::default(), Vec::new(), old.clone());
        let result = cutter.load_path(&path[..hops]).and_then(|()| cutter.cut(plan.stencil(0), &mut cut));
        let Some(patched) = patched else { continue };
        result.unwrap();
        assert_eq!(plan.verify(0, &cut), Ok(plan.stencil(0).sum(patched) - plan.stencil(0).sum(&old)));
        plan.writers(&mut Destinations::contiguous([&mut mirror[..]])).unwrap()[0].patch(&cut);
        assert!(mirror == patched);
    }
}

/// Patching must do just what decoding says.
fn read(delta: &Delta<'_>) {
    let mut list = Changes::default();
    let decoded = delta.decode(&mut list);
    if decoded.is_ok() {
        assert!(list.len() as u64 == delta.changes() && list.indices.is_sorted_by(|a, b| a < b));
        assert!(list.indices.last().is_none_or(|&last| (last as usize) < delta.extent_len()));
    }
    if delta.extent_len() > MAX_PATCHED_BYTES {
        return;
    }
    let mut bytes = vec![OLD; delta.extent_len()];
    let is_patched = delta.patch(0, &mut bytes).is_ok();
    if delta.extent_len() >= MIN_CUT_BYTES {
        cut(delta, is_patched.then_some(&bytes));
    }
    if !is_patched {
        return;
    }
    decoded.unwrap();
    let mut expected = vec![OLD; bytes.len()];
    for (&at, &step) in list.indices.iter().zip(&list.steps) {
        let (_, width) = delta.lanes().runs().find(|(run, _)| run.contains(&(at as usize))).unwrap();
        let new = i64::from(u32::from_le_bytes([OLD; 4]) >> (32 - 8 * width)) + step;
        expected[at as usize..][..width].copy_from_slice(&new.to_le_bytes()[..width]);
    }
    assert!(bytes == expected);
}

/// The data is the start of the new state, and the rest is unchanged, so that a delta is worth its while.
fn round_trip(data: &[u8]) {
    let width = 1 << (data.len() % 3);
    let mut old = vec![if data.len().is_multiple_of(2) { 0 } else { u8::MAX }; 4 * data.len()];
    let new = [data, &old[data.len()..]].concat();
    if let Some(delta) = changes::encode(&Lanes::uniform(width, old.len()), &old, &new) {
        Delta::parse(&delta).unwrap().patch(0, &mut old).unwrap();
        assert!(old == new);
    }
}

libfuzzer_sys::fuzz_target!(
    init: seed(examples()),
    |data: &[u8]| {
        if let Ok(delta) = Delta::parse(data) {
            read(&delta);
        }
        round_trip(data);
    }
);
