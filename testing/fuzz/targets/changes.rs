//! An extent's delta from a peer or a disk, and the round trip of our own.

#![no_main]

use reshard_fuzz::seed;
use reshard_plan::{
    CHUNK_BYTES, Delta, Lanes,
    changes::{self, Changes, ListCodec},
};

/// Longer extents are only decoded, since filling them would take most of the time.
const MAX_PATCHED_BYTES: usize = CHUNK_BYTES + 4096;
const OLD: u8 = 0x80;

fn sparse(lanes: &[(usize, usize)], period: usize) -> Vec<u8> {
    let len = lanes.iter().map(|&(_, bytes)| bytes).sum();
    let new: Vec<_> = (0..len).map(|at| OLD + u8::from(at % period == 0)).collect();
    changes::encode(&Lanes::from_runs(lanes.iter().copied()), &vec![OLD; len], &new).unwrap()
}

/// Patching must do just what decoding says.
fn read(delta: &Delta<'_>) {
    let mut list = Changes::default();
    let decoded = delta.decode(&mut ListCodec::default(), &mut list);
    if decoded.is_ok() {
        assert!(list.len() as u64 == delta.changes() && list.indices.is_sorted_by(|a, b| a < b));
        assert!(list.indices.last().is_none_or(|&last| (last as usize) < delta.extent_len()));
    }
    if delta.extent_len() > MAX_PATCHED_BYTES {
        return;
    }
    let mut bytes = vec![OLD; delta.extent_len()];
    if delta.patch(0, &mut bytes).is_err() {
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

/// The data is the start of the new state, and the rest is unchanged, so that the extent is never dense.
fn round_trip(data: &[u8]) {
    let width = 1 << (data.len() % 3);
    let mut old = vec![if data.len().is_multiple_of(2) { 0 } else { u8::MAX }; 16 * data.len()];
    let new = [data, &old[data.len()..]].concat();
    if let Some(delta) = changes::encode(&Lanes::uniform(width, old.len()), &old, &new) {
        Delta::parse(&delta).unwrap().patch(0, &mut old).unwrap();
        assert!(old == new);
    }
}

libfuzzer_sys::fuzz_target!(
    init: seed([sparse(&[(4, 4000), (2, 9000), (1, 301)], 61), sparse(&[(2, CHUNK_BYTES + 100)], 1 << 15)]),
    |data: &[u8]| {
        if let Ok(delta) = Delta::parse(data) {
            read(&delta);
        }
        round_trip(data);
    }
);
