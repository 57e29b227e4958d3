//! Every level of vector instructions that this processor has gives the portable level's results.

use fastrand::Rng;

use super::{
    Changes, ListCodec, SECTION_BYTES,
    lanes::WIDTHS,
    section::{Ahead, SectionCodec},
    vectors::Level,
};

fn codecs() -> Vec<SectionCodec> {
    let codec = |level| {
        let mut codec = SectionCodec::default();
        codec.lists.level = level;
        codec
    };
    Level::all().map(codec).collect()
}

#[test]
fn all_levels_encode_and_patch_sections_alike() {
    let (mut codecs, mut ahead) = (codecs(), Ahead::NOTHING);
    for seed in 0..300 {
        let random = &mut Rng::with_seed(seed);
        let width = WIDTHS[random.usize(..WIDTHS.len())];
        let len = if random.bool() { SECTION_BYTES } else { random.usize(1..3000) * width };
        let mut old = vec![0; len];
        random.fill(&mut old);
        let mut new = old.clone();
        for _ in 0..(3 * len) >> random.u32(..14) {
            new[random.usize(..len)] ^= 1 << random.u32(..8);
        }
        let expected = old.chunks(width).zip(new.chunks(width)).filter(|(old, new)| old != new).count();
        let mut portable = None;
        for codec in &mut codecs {
            let (mut list, mut patched, case) = (Vec::new(), old.clone(), (seed, codec.lists.level));
            assert_eq!(codec.encode(width, &old, &new, &mut ahead, &mut list), expected, "{case:?}");
            assert!(*portable.get_or_insert_with(|| list.clone()) == list, "{case:?}");
            assert_eq!(
                codec.patch(width, &mut &list[..], &mut patched, &mut ahead),
                Ok(expected),
                "{case:?}"
            );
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
fn the_proof_sees_a_difference_in_any_byte() {
    for codec in codecs() {
        let (old, mut new, mut ahead) = (vec![5; 777], vec![5; 777], Ahead::NOTHING);
        assert!(codec.are_equal(&old, &new, &mut ahead));
        for at in 0..new.len() {
            new[at] ^= 1 << (at % 8);
            assert!(!codec.are_equal(&old, &new, &mut ahead), "byte {at}, {:?}", codec.lists.level);
            new[at] = old[at];
        }
    }
}
