//! Lists of changes and deltas, as their users see them.

use fastrand::Rng;
use proptest::prelude::*;
use reshard_plan::{
    CHUNK_BYTES, Delta, Lanes, MAX_EXTENT_BYTES,
    changes::{Changes, ListCodec, encode},
};

const LIMIT: u32 = MAX_EXTENT_BYTES as u32;

/// A list whose gaps and magnitudes have up to so many bits.
fn random_list(random: &mut Rng, count: usize, gap_bits: u32, step_bits: u32) -> Changes {
    let (mut list, mut next) = (Changes::default(), 0);
    for _ in 0..count {
        let bits = random.u32(0..=gap_bits);
        next += random.u32(..1 << bits);
        if next >= LIMIT {
            break;
        }
        let bits = random.u32(1..=step_bits);
        let magnitude = if random.bool() { random.i64(1..1 << bits) } else { (1 << bits) - 1 };
        list.push(next, if random.bool() { magnitude } else { -magnitude });
        next += 1;
    }
    list
}

fn encoded(list: &Changes) -> Vec<u8> {
    let mut bytes = Vec::new();
    ListCodec::default().encode(&list.indices, &list.steps, &mut bytes);
    bytes
}

/// Two states of an extent, in which about one lane in `one_in` is redrawn.
fn states(random: &mut Rng, lanes: &Lanes, one_in: usize) -> (Vec<u8>, Vec<u8>) {
    let mut old = vec![0; lanes.runs().map(|(bytes, _)| bytes.len()).sum()];
    random.fill(&mut old);
    let mut new = old.clone();
    for (bytes, width) in lanes.runs() {
        for _ in 0..bytes.len() / width / one_in {
            let at = bytes.start + random.usize(..bytes.len() / width) * width;
            random.fill(&mut new[at..at + width]);
        }
    }
    (old, new)
}

/// The byte offsets and steps of the lanes that differ.
fn differences(lanes: &Lanes, old: &[u8], new: &[u8]) -> Changes {
    let value = |lane: &[u8]| lane.iter().rev().fold(0, |value, &byte| value << 8 | i64::from(byte));
    let mut changes = Changes::default();
    for (bytes, width) in lanes.runs() {
        for at in bytes.step_by(width).filter(|&at| old[at..at + width] != new[at..at + width]) {
            changes.push(at as u32, value(&new[at..at + width]) - value(&old[at..at + width]));
        }
    }
    changes
}

proptest! {
    #[test]
    fn a_list_comes_back_exactly(seed: u64, count in 0..700usize, gap_bits in 0..=25u32, step_bits in 1..=32u32) {
        let list = random_list(&mut Rng::with_seed(seed), count, gap_bits, step_bits);
        let bytes = [encoded(&list), vec![0xff; seed as usize % 20]].concat();
        let (mut input, mut decoded) = (&bytes[..], Changes { indices: vec![7], steps: vec![7] });
        ListCodec::default().decode(&mut input, LIMIT, &mut decoded).unwrap();
        prop_assert_eq!((&decoded, input.len()), (&list, seed as usize % 20));
        if let Some(&last) = list.indices.last() {
            prop_assert!(ListCodec::default().decode(&mut &bytes[..], last + 1, &mut decoded).is_ok());
            prop_assert!(ListCodec::default().decode(&mut &bytes[..], last, &mut decoded).is_err());
        }
    }

    #[test]
    fn a_damaged_list_is_refused_or_sound(seed: u64, gap_bits in 0..=25u32, step_bits in 1..=32u32) {
        let random = &mut Rng::with_seed(seed);
        let bytes = encoded(&random_list(random, 200, gap_bits, step_bits));
        let (mut codec, mut decoded) = (ListCodec::default(), Changes::default());
        for _ in 0..50 {
            prop_assert!(codec.decode(&mut &bytes[..random.usize(..bytes.len())], LIMIT, &mut decoded).is_err());
            let mut damaged = bytes.clone();
            damaged[random.usize(..bytes.len())] = random.u8(..);
            if codec.decode(&mut &damaged[..], LIMIT, &mut decoded).is_ok() {
                prop_assert!(decoded.indices.is_sorted_by(|a, b| a < b));
                prop_assert!(decoded.indices.iter().all(|&index| index < LIMIT));
                prop_assert!(decoded.steps.iter().all(|step| (1..1 << 32).contains(&step.abs())));
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn a_delta_gives_its_changes_and_patches_each_chunk(
        seed: u64,
        counts in prop::array::uniform3(prop_oneof![Just(0usize), 0..200usize, 0..400_000usize]),
        one_in in prop_oneof![5..60usize, 5..100_000usize],
    ) {
        let lanes = Lanes::from_runs([(4, 4 * counts[0]), (2, 2 * counts[1]), (1, counts[2])]);
        let (mut old, new) = states(&mut Rng::with_seed(seed), &lanes, one_in);
        let (bytes, expected) = (encode(&lanes, &old, &new).unwrap(), differences(&lanes, &old, &new));
        let (delta, mut decoded) = (Delta::parse(&bytes).unwrap(), Changes::default());
        prop_assert_eq!((delta.lanes(), delta.extent_len()), (&lanes, old.len()));
        delta.decode(&mut ListCodec::default(), &mut decoded).unwrap();
        prop_assert!(decoded == expected && delta.changes() == expected.len() as u64);
        for (number, chunk) in old.chunks_mut(CHUNK_BYTES).enumerate().rev() {
            delta.patch(number, chunk).unwrap();
        }
        prop_assert!(old == new);
    }
}
