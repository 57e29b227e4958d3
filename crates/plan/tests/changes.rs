//! Lists of changes and deltas, as their users see them.

use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};

use fastrand::Rng;
use proptest::prelude::*;
use reshard_base::checksum;
use reshard_plan::{
    CHUNK_BYTES, DType, Declaration, Delta, Lanes, Layout, MAX_EXTENT_BYTES, RawArray, Shard, SnapshotPlan,
    Sources,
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
        // A delta's headers would be most of a tiny extent.
        prop_assume!(old.len() > 100);
        let (bytes, expected) = (encode(&lanes, &old, &new).unwrap(), differences(&lanes, &old, &new));
        let (delta, mut decoded) = (Delta::parse(&bytes).unwrap(), Changes::default());
        prop_assert_eq!((delta.lanes(), delta.extent_len()), (&lanes, old.len()));
        delta.decode(&mut decoded).unwrap();
        prop_assert!(decoded == expected && delta.changes() == expected.len() as u64);
        for (number, chunk) in old.chunks_mut(CHUNK_BYTES).enumerate().rev() {
            delta.patch(number, chunk).unwrap();
        }
        prop_assert!(old == new);
    }
}

/// Made by arithmetic alone, so that no library's random numbers are part of the golden file.
fn golden_states() -> (Lanes, Vec<u8>, Vec<u8>) {
    let lanes = Lanes::from_runs([(4, 70_000), (2, 2 * CHUNK_BYTES + 30_000), (1, 1001)]);
    let mix = |at: usize| ((at as u64).pow(2).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as usize;
    let old: Vec<_> = (0..2 * CHUNK_BYTES + 101_001).map(|at| mix(at) as u8).collect();
    let mut new = old.clone();
    for (bytes, width) in lanes.runs() {
        for at in bytes.step_by(width).filter(|at| at / CHUNK_BYTES != 1) {
            let (lane, draw) = (&mut new[at..at + width], mix(at + 1));
            match at {
                60_000..100_000 if draw % 50 == 0 => lane[0] ^= [1, 1, 1, 1, 1, 2, 7][draw % 7],
                200_000..200_600 => lane[0] ^= 1,
                _ if draw % (if width == 1 { 9 } else { 3001 }) == 0 => lane[draw % 11 % width] ^= 0xa5,
                _ => {}
            }
        }
    }
    (lanes, old, new)
}

/// [`golden_states`], with stretches that take masks of every form, and layers of every width.
fn dense_golden_states() -> (Lanes, Vec<u8>, Vec<u8>) {
    let (lanes, old, mut new) = golden_states();
    let mix = |at: usize| ((at as u64).pow(3).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as usize;
    let last = new.len() - 1001;
    // The bytes, the distance between those that may change, and how many in ten do.
    for (bytes, apart, tenths) in [
        (65_536..70_000, 1, 2),
        (262_144..327_680, 2, 1),
        (327_680..393_216, 2, 9),
        (393_216..458_752, 2, 5),
        (last - 30_000..last, 1, 4),
        (last..last + 1001, 1, 10),
    ] {
        for at in bytes.step_by(apart).filter(|&at| mix(at) % 10 < tenths) {
            new[at] ^= if at >= last { 0xc0 } else { [1, 1, 1, 1, 1, 1, 1, 1, 3, 6, 0x55][mix(at + 1) % 11] };
        }
    }
    (lanes, old, new)
}

/// Stores keep deltas, so these files must be read for ever. A new format gets a new file.
#[test]
fn the_stored_formats_are_as_they_were() {
    let goldens: [&[u8]; 2] = [include_bytes!("golden/delta-1.bin"), include_bytes!("golden/delta-2.bin")];
    for ((lanes, mut old, new), golden) in [golden_states(), dense_golden_states()].into_iter().zip(goldens) {
        let mut decoded = Changes::default();
        Delta::parse(golden).unwrap().decode(&mut decoded).unwrap();
        assert!(decoded == differences(&lanes, &old, &new));
        Delta::parse(golden).unwrap().patch(0, &mut old).unwrap();
        assert!(old == new);
    }
    let (lanes, old, new) = dense_golden_states();
    assert!(encode(&lanes, &old, &new).unwrap() == goldens[1]);
}

#[test]
fn a_list_has_the_documented_bytes() {
    let list = Changes { indices: vec![3, 4, 20], steps: vec![-1, 1, 6] };
    // The gaps are 3, 0 and 15, so the shift is 2. The magnitude is 6 - 2 + 2 = 0b110, of class 1.
    let (count, header, negative, large, low_bits, unary, tail) =
        (3, 2, 0b001, 0b100, 0b101, 0b1010_0011, 0b10);
    assert_eq!(encoded(&list), [count, header, negative, large, low_bits, low_bits, unary, tail]);
}

#[test]
fn an_optimisers_steps_take_under_1_3_bytes_each_even_in_short_lists() {
    let random = &mut Rng::with_seed(1);
    for (len, lists) in [(80, 300), (2600, 10)] {
        let mut bytes = 0;
        for _ in 0..lists {
            let mut list = Changes::default();
            for index in (0..).filter(|_| random.u8(..50) == 0).take(len).collect::<Vec<_>>() {
                let magnitude = match random.u8(..100) {
                    ..85 => 1,
                    85..98 => random.i64(2..=7),
                    _ => random.i64(8..=127),
                };
                list.push(index, if random.bool() { magnitude } else { -magnitude });
            }
            bytes += encoded(&list).len();
        }
        assert!(10 * bytes < 13 * len * lists, "{lists} lists of {len} took {bytes} bytes");
    }
}

#[test]
fn an_unchanged_extent_takes_a_few_bytes_and_only_a_redrawn_one_has_no_delta() {
    let (lanes, old) = (Lanes::uniform(2, 3 * CHUNK_BYTES), vec![0; 3 * CHUNK_BYTES]);
    assert_eq!(encode(&lanes, &old, &old).unwrap().len(), 7);
    let mut redrawn = old.clone();
    Rng::with_seed(1).fill(&mut redrawn);
    for (percent, has_delta) in [(24, true), (26, true), (30, true), (50, false), (100, false)] {
        let state = |changes: &dyn Fn(usize) -> bool| {
            Vec::from_iter((0..old.len()).map(|at| redrawn[at] * u8::from(changes(at))))
        };
        for new in [state(&|at| at / 2 * 37 % 100 < percent), state(&|at| at < old.len() / 100 * percent)] {
            assert_eq!(encode(&lanes, &old, &new).is_some(), has_delta, "{percent}%");
        }
    }
}

#[test]
fn a_delta_refuses_damage_and_the_wrong_bytes() {
    let (lanes, old, new) = golden_states();
    let bytes = encode(&lanes, &old, &new).unwrap();
    let refusal = |delta: &[u8], first_chunk, mut target: Vec<u8>| {
        Delta::parse(delta).and_then(|delta| delta.patch(first_chunk, &mut target)).unwrap_err().message
    };
    assert!(refusal(&[&[3], &bytes[1..]].concat(), 0, old.clone()).contains("format is unknown"));
    assert!(refusal(&bytes[..bytes.len() - 1], 0, old.clone()).contains("cut short"));
    assert!(refusal(&[&bytes[..], &[0, 0, 0]].concat(), 0, old.clone()).contains("out of order"));
    assert!(refusal(&bytes, 0, vec![0; old.len()]).contains("not made from these bytes"));
    for (first_chunk, len) in [(0, CHUNK_BYTES - 2), (2, CHUNK_BYTES), (3, 2), (usize::MAX, 2)] {
        assert!(refusal(&bytes, first_chunk, vec![0; len]).contains("not whole chunks"));
    }
    for runs in [[(2, 4), (4, 4)], [(4, 6), (2, 2)], [(8, 8), (1, 0)], [(4, 4), (2, 2)]] {
        assert!(Lanes::from_runs(runs).check(8).is_err(), "{runs:?}");
    }
}

/// One rank with a tensor of each width, in one extent of several chunks.
fn one_extent() -> (Layout, SnapshotPlan, Vec<Vec<u8>>) {
    let shard = |name, dtype, len| Shard::part(name, dtype, &[len], &[0], &[len]);
    let shards =
        [shard("a", DType::U8, 1001), shard("b", DType::BF16, 700_000), shard("c", DType::F64, 9001)];
    let layout = Layout::seal(&[Declaration::new(&shards, &[], 1).unwrap()]).unwrap();
    assert_eq!(layout.lanes(0), Lanes::from_runs([(4, 72_008), (2, 1_400_000), (1, 1001)]));
    let plan = SnapshotPlan::new(&layout, 0, &shards).unwrap();
    (layout, plan, shards.iter().map(|shard| vec![0; shard.bytes() as usize]).collect())
}

#[test]
fn an_update_leaves_the_arrays_bytes_however_much_changed() {
    let (layout, plan, mut arrays) = one_extent();
    let (mut snapshot, random) = (vec![0; plan.bytes() as usize], &mut Rng::with_seed(1));
    // The sample doesn't show that 45% is too much, so that update gives up after it has patched some sections.
    for (percent, has_delta) in [(0, true), (2, true), (27, true), (45, false), (100, false), (2, true)] {
        for pair in arrays.iter_mut().flat_map(|array| array.chunks_mut(2)) {
            if random.u8(..100) < percent {
                random.fill(pair);
            }
        }
        let (sources, mut old) = (Sources::contiguous(arrays.iter().map(Vec::as_slice)), snapshot.clone());
        let updated = plan.update(&layout, 0, &sources, &mut snapshot, reshard_plan::Update::DELTA).unwrap();
        assert!(snapshot == [&arrays[2][..], &arrays[1], &arrays[0]].concat(), "{percent}%");
        assert_eq!(updated.sums, reshard_plan::Checksums::of(&snapshot));
        assert_eq!(updated.sums.chunks, snapshot.chunks(CHUNK_BYTES).map(checksum).collect::<Vec<_>>());
        assert_eq!(updated.delta.is_some(), has_delta, "{percent}%");
        if let Some(delta) = updated.delta {
            let delta = Delta::parse(&delta.bytes).unwrap();
            assert_eq!(reshard_plan::Sum::of_bytes(&old, 0) + delta.value().unwrap(), updated.sums.linear);
            delta.patch(0, &mut old).unwrap();
            assert!(old == snapshot, "{percent}%");
        }
    }
}

/// They are what shows a snapshot that was damaged in memory. A sparse section's share of them isn't read from its bytes.
#[test]
fn an_update_gives_the_old_checksums_whichever_sections_are_sparse() {
    let (layout, plan, mut arrays) = one_extent();
    let random = &mut Rng::with_seed(1);
    arrays.iter_mut().for_each(|array| random.fill(array));
    let mut snapshot = [&arrays[2][..], &arrays[1], &arrays[0]].concat();
    for _ in 0..5 {
        for stretch in snapshot.chunks_mut(150_000) {
            for _ in 0..[0, 1, 1000, 10_000][random.usize(..4)].min(stretch.len() / 15) {
                stretch[random.usize(..stretch.len())] ^= 1 << random.u8(..8);
            }
        }
        let old_sums = Vec::from_iter(snapshot.chunks(CHUNK_BYTES).map(checksum));
        let sources = Sources::contiguous(arrays.iter().map(Vec::as_slice));
        let updated = plan.update(&layout, 0, &sources, &mut snapshot, reshard_plan::Update::DELTA).unwrap();
        assert!(updated.delta.is_some());
        assert_eq!((updated.old_sums, updated.sums), (old_sums, reshard_plan::Checksums::of(&snapshot)));
    }
}

#[test]
fn a_refused_update_writes_nothing() {
    let (layout, plan, arrays) = one_extent();
    let mut snapshot = vec![7; plan.bytes() as usize];
    let sources = Sources::contiguous(arrays.iter().map(Vec::as_slice));
    let short = Sources::contiguous([&arrays[0][1..], &arrays[1], &arrays[2]]);
    let mut refusal = |extent, sources, skipped| {
        plan.update(&layout, extent, sources, &mut snapshot[skipped..], reshard_plan::Update::COPY)
            .unwrap_err()
            .message
    };
    assert!(refusal(0, &short, 0).contains("tensor \"a\": its array has 1000 bytes"));
    assert!(refusal(1, &sources, 0).contains("not in the snapshot of rank 0"));
    assert!(refusal(0, &sources, 1).contains("has 1473009 bytes, not 1473008"));
    assert!(snapshot.iter().all(|&byte| byte == 7));
}

/// Hogwild training writes to the weights at any time, and a perturbation takes its steps back again.
#[test]
fn arrays_that_are_written_during_an_update_give_a_delta_that_fits_the_snapshot() {
    let casts = [(DType::F32, DType::BF16)];
    for (dtype, stored) in [DType::U8, DType::BF16, DType::F32].map(|it| (it, it)).into_iter().chain(casts) {
        let shards =
            [Shard { store_as: Some(stored), ..Shard::part("w", dtype, &[60_000], &[0], &[60_000]) }];
        let layout = Layout::seal(&[Declaration::new(&shards, &[], 1).unwrap()]).unwrap();
        let plan = SnapshotPlan::new(&layout, 0, &shards).unwrap();
        let array: Vec<_> = (0..shards[0].bytes()).map(|_| AtomicU8::new(0)).collect();
        let raw = RawArray { data: array.as_ptr().cast_mut().cast(), strides: vec![dtype.size() as isize] };
        // SAFETY: the array was made for this shard, and outlives the sources.
        let sources = unsafe { Sources::strided(vec![raw]) };
        let (mut snapshot, is_done) = (vec![0; plan.bytes() as usize], AtomicBool::new(false));
        let update = || {
            let mut old = snapshot.clone();
            let updated =
                plan.update(&layout, 0, &sources, &mut snapshot, reshard_plan::Update::DELTA).unwrap();
            Delta::parse(&updated.delta.unwrap().bytes).unwrap().patch(0, &mut old).unwrap();
            assert!(old == snapshot && updated.sums.chunks == [checksum(&snapshot)], "{dtype} as {stored}");
        };
        std::thread::scope(|scope| {
            scope.spawn(|| {
                for value in [1, 0].into_iter().cycle().take_while(|_| !is_done.load(Relaxed)) {
                    array.iter().step_by(149).for_each(|byte| byte.store(value, Relaxed));
                }
            });
            let all = std::panic::AssertUnwindSafe(|| std::iter::repeat_with(update).take(500).count());
            let result = std::panic::catch_unwind(all);
            is_done.store(true, Relaxed);
            assert!(result.is_ok(), "an update panicked");
        });
    }
}

/// They are longer than what is packed or asked for at a time, and end within a tile and within a square.
#[test]
fn large_transposed_and_cast_arrays_give_the_bytes_of_plain_ones() {
    let (rows, columns, random) = (503, 601, &mut Rng::with_seed(1));
    let same = [DType::U8, DType::BF16, DType::F32].map(|it| (it, it, true));
    for (dtype, stored, is_transposed) in same.into_iter().chain([(DType::F32, DType::BF16, false)]) {
        let (shape, width) = ([rows as u64, columns as u64], dtype.size());
        let shards = [Shard { store_as: Some(stored), ..Shard::part("w", dtype, &shape, &[0, 0], &shape) }];
        let layout = Layout::seal(&[Declaration::new(&shards, &[], 1).unwrap()]).unwrap();
        let plan = SnapshotPlan::new(&layout, 0, &shards).unwrap();
        let (mut array, mut snapshot) = (vec![0; rows * columns * width], vec![0; plan.bytes() as usize]);
        let strides = if is_transposed { [width, rows * width] } else { [columns * width, width] };
        for (update, one_in) in [(reshard_plan::Update::COPY, 1), (reshard_plan::Update::DELTA, 50)] {
            // A cast of such numbers keeps their upper half.
            for byte in &mut array {
                *byte = if random.u8(..one_in) == 0 { random.u8(..64) } else { *byte };
            }
            let raw = RawArray { data: array.as_mut_ptr(), strides: strides.map(|it| it as isize).to_vec() };
            // SAFETY: the array was made for this shard, and outlives the sources.
            let sources = unsafe { Sources::strided(vec![raw]) };
            let updated = plan.update(&layout, 0, &sources, &mut snapshot, update).unwrap();
            let element = |at: usize| {
                &array[at / columns * strides[0] + at % columns * strides[1]..][width - stored.size()..width]
            };
            assert!(snapshot.iter().eq((0..rows * columns).flat_map(element)), "{dtype} as {stored}");
            assert_eq!(
                (updated.sums, updated.delta.is_some()),
                (reshard_plan::Checksums::of(&snapshot), update.wants_delta)
            );
        }
    }
}

#[test]
fn a_screen_knows_the_nans_and_infinities_of_every_dtype() {
    let cases: [(DType, u64, Option<u64>, u64); 10] = [
        (DType::F64, f64::MAX.to_bits(), Some(f64::NEG_INFINITY.to_bits()), 0x7ff0_0000_0000_0001),
        (DType::C64, 0x7f7f_ffff_7f7f_ffff, Some(0xff80_0000), 0x7fc0_0000 << 32),
        (DType::F32, 0xff7f_ffff, Some(0x7f80_0000), 0xff80_0001),
        (DType::BF16, 0x7f7f, Some(0xff80), 0x7f81),
        (DType::F16, 0xfbff, Some(0x7c00), 0xfc01),
        (DType::F8E5M2, 0x7b, Some(0xfc), 0x7d),
        (DType::F8E4M3, 0xfe, None, 0xff),
        (DType::F8E4M3Fnuz, 0xff, None, 0x80),
        (DType::F8E5M2Fnuz, 0x7f, None, 0x80),
        (DType::F8E8M0, 0xfe, None, 0xff),
    ];
    for (dtype, largest, infinity, nan) in cases {
        use reshard_plan::NonFinite::*;
        let integer = [DType::U8, DType::U16, DType::U32, DType::U64][dtype.size().ilog2() as usize];
        let shards = [("a", integer), ("b", dtype)]
            .map(|(name, dtype)| Shard::part(name, dtype, &[9001], &[0], &[9001]));
        let layout = Layout::seal(&[Declaration::new(&shards, &[], 1).unwrap()]).unwrap();
        let plan = SnapshotPlan::new(&layout, 0, &shards).unwrap();
        for (at, wants_delta) in [(0, true), (5000, true), (9000, true), (5000, false)] {
            let mut snapshot = vec![0; plan.bytes() as usize];
            let mut update = |bits: u64, has_old: bool| {
                let (integers, mut floats) = (vec![0xff; 9001 * dtype.size()], vec![0; 9001 * dtype.size()]);
                floats[at * dtype.size()..][..dtype.size()]
                    .copy_from_slice(&bits.to_le_bytes()[..dtype.size()]);
                let update =
                    reshard_plan::Update { has_old, wants_delta: has_old && wants_delta, screens: true };
                let updated = plan.update(
                    &layout,
                    0,
                    &Sources::contiguous([&integers[..], &floats]),
                    &mut snapshot,
                    update,
                );
                updated.map(|it| it.non_finite).map_err(|error| error.message)
            };
            assert!(update(nan, false).unwrap_err().contains("\"b\" has a NaN"), "{dtype}");
            if let Some(infinity) = infinity {
                assert_eq!(
                    [update(infinity, false), update(infinity, true)],
                    [Ok(Unjudged), Ok(Old)],
                    "{dtype}"
                );
            }
            assert_eq!([update(largest, false), update(largest, true)], [Ok(Absent), Ok(Absent)], "{dtype}");
            assert!(
                infinity.is_none_or(|bits| update(bits, true).unwrap_err().contains("now infinite")),
                "{dtype}"
            );
            assert!(update(nan, true).unwrap_err().contains("\"b\" has a NaN"), "{dtype}");
        }
    }
}
