//! What users can't reach: each level of vector instructions that this processor has, and a failing proof.

use fastrand::Rng;

use super::{Changes, Encoder, Lanes, ListCodec, SECTION_BYTES, lanes::WIDTHS, section::SectionCodec};
use crate::kernel::vectors::Level;

fn codecs() -> Vec<SectionCodec> {
    Level::all().map(SectionCodec::at_level).collect()
}

#[test]
fn all_levels_encode_and_patch_sections_alike() {
    let mut codecs = codecs();
    for seed in 0..300 {
        let random = &mut Rng::with_seed(seed);
        let width = WIDTHS[random.usize(..WIDTHS.len())];
        let len = if random.bool() { SECTION_BYTES } else { random.usize(1..3000) * width };
        let mut old = vec![0; len];
        random.fill(&mut old);
        let mut new = old.clone();
        // Changes to the lowest bytes alone are steps of one digit.
        let (apart, bits) = (if random.bool() { width } else { 1 }, random.u32(1..=8));
        for _ in 0..(3 * len) >> random.u32(..14) {
            new[random.usize(..len) / apart * apart] ^= 1 << random.u32(..bits);
        }
        let expected = old.chunks(width).zip(new.chunks(width)).filter(|(old, new)| old != new).count();
        let mut portable = None;
        for codec in &mut codecs {
            let (mut list, mut patched, case) = (Vec::new(), old.clone(), (seed, codec.lists.level));
            assert_eq!(codec.encode(width, &old, &new, &mut list), expected, "{case:?}");
            assert!(*portable.get_or_insert_with(|| list.clone()) == list, "{case:?}");
            assert_eq!(codec.patch(width, &mut &list[..], &mut patched), Ok(expected), "{case:?}");
            assert!(patched == new, "{case:?}");
        }
    }
}

#[test]
fn all_levels_read_any_bytes_alike() {
    let (mut codecs, mut accepted) = (codecs(), 0);
    for seed in 0..20_000 {
        let random = &mut Rng::with_seed(seed);
        let mut bytes = vec![0; random.usize(2..1000)];
        random.fill(&mut bytes);
        // The first byte is the count, and the second has the shift in its low bits.
        bytes[0] %= 128;
        bytes[1] &= if random.bool() { 0x2f } else { 0xff };
        let read = |codec: &mut ListCodec| {
            let (mut unread, mut list, mut again) = (&bytes[..], Changes::default(), Vec::new());
            codec.decode(&mut unread, u32::MAX, &mut list).ok()?;
            codec.encode(&list.indices, &list.steps, &mut again);
            Some((unread.len(), list, again))
        };
        let results: Vec<_> = codecs.iter_mut().map(|codec| read(&mut codec.lists)).collect();
        assert!(results.iter().all(|result| *result == results[0]), "seed {seed}");
        accepted += usize::from(results[0].is_some());
    }
    assert!((1000..19_000).contains(&accepted), "{accepted} lists were accepted");
}

#[test]
fn all_levels_read_damaged_sections_alike() {
    let (mut codecs, mut accepted) = (codecs(), 0);
    for seed in 0..3000 {
        let random = &mut Rng::with_seed(seed);
        let (width, one_in) = (WIDTHS[random.usize(..WIDTHS.len())], random.u8(1..12));
        let (old, apart) = (vec![0x80; random.usize(1..3000) * width], if random.bool() { width } else { 1 });
        let (mut new, mut code) = (old.clone(), Vec::new());
        for byte in new.iter_mut().step_by(apart).filter(|_| random.u8(..one_in) == 0).collect::<Vec<_>>() {
            *byte ^= random.u8(..) >> random.u8(..8);
        }
        codecs[0].encode(width, &old, &new, &mut code);
        let at = random.usize(..code.len()) >> random.u8(..4);
        code[at] ^= 1 << random.u8(..8);
        let read = |codec: &mut SectionCodec| {
            let (mut unread, mut patched) = (&code[..], old.clone());
            codec.patch(width, &mut unread, &mut patched).ok().map(|count| (count, unread.len(), patched))
        };
        let results: Vec<_> = codecs.iter_mut().map(read).collect();
        assert!(results.iter().all(|result| *result == results[0]), "seed {seed}");
        accepted += usize::from(results[0].is_some());
    }
    assert!((300..2700).contains(&accepted), "{accepted} sections were accepted");
}

#[test]
fn masks_and_layers_that_miss_or_add_a_change_fail_their_proof() {
    let old = [5; 8000];
    for step in [[1, 0], [1, 1]] {
        let encoded: Vec<_> =
            (0..old.len()).map(|at| old[at] + step[at % 2] * u8::from(at % 6 < 4)).collect();
        for (at, byte, is_proved) in [(6, 6, true), (6, 5, false), (7, 7, false), (7996, 6, false)] {
            let (mut encoder, mut new) = (Encoder::new(&Lanes::uniform(2, old.len())), encoded.clone());
            new[at] = byte;
            let code_start = encoder.add(0, 2, &old, &encoded).unwrap();
            assert_eq!(encoder.prove(code_start, 2, &mut old.clone(), &new), is_proved);
        }
    }
}

#[test]
fn a_list_that_misses_or_adds_a_change_fails_its_proof() {
    let (old, mut encoded) = ([5; 400], [5; 400]);
    encoded[10] = 6;
    for (at, byte, is_proved) in [(10, 6, true), (10, 5, false), (10, 7, false), (399, 6, false)] {
        let (mut encoder, mut new) = (Encoder::new(&Lanes::uniform(2, old.len())), encoded);
        new[at] = byte;
        let list_start = encoder.add(0, 2, &old, &encoded).unwrap();
        assert_eq!(encoder.prove(list_start, 2, &mut old.clone(), &new), is_proved);
    }
}

#[test]
fn a_code_of_other_changes_fails_its_proof() {
    let (lanes, steps) = (Vec::from_iter((0..300).map(|at| 3 * at)), vec![-2; 300]);
    for mut codec in codecs().into_iter().map(|codec| codec.lists) {
        let mut code = Vec::new();
        codec.encode(&Vec::from_iter(lanes.iter().map(|&lane| u32::from(lane))), &steps, &mut code);
        assert!(codec.decodes_to(&code, &lanes, &steps));
        assert!(!codec.decodes_to(&code, &lanes[..256], &steps[..256]));
        assert!(!codec.decodes_to(&[&code[..], &[0]].concat(), &lanes, &steps));
        for at in [0, 127, 299] {
            let (mut other_lanes, mut other_steps) = (lanes.clone(), steps.clone());
            (other_lanes[at], other_steps[at]) = (lanes[at] + 1, 2);
            assert!(!codec.decodes_to(&code, &other_lanes, &steps));
            assert!(!codec.decodes_to(&code, &lanes, &other_steps));
        }
    }
}
