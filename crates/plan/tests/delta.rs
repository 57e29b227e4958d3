//! Deltas are lossless, small for sparse changes, and safe to apply when damaged.

use fastrand::Rng;
use proptest::prelude::{ProptestConfig, proptest};
use reshard_plan::delta;

fn random_bytes(random: &mut Rng, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    random.fill(&mut bytes);
    bytes
}

fn change(random: &mut Rng, bytes: &mut [u8], width: usize, fraction: f64) {
    for element in bytes.chunks_mut(width) {
        if random.f64() < fraction {
            random.fill(element);
        }
    }
}

fn round_trip(base: &[u8], new: &[u8]) -> Vec<u8> {
    let (mut encoded, mut out) = (vec![1, 2, 3], vec![0xaa; new.len()]);
    assert!(delta::encode(base, new, usize::MAX, &mut encoded));
    delta::apply(base, &encoded, &mut out).unwrap();
    assert!(out == new);
    encoded
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, max_shrink_iters: 0, ..Default::default() })]

    #[test]
    fn any_change_survives_and_any_damage_is_contained(seed: u64) {
        let random = &mut Rng::with_seed(seed);
        let len = [0, 1, 60, 32_760, 65_530, 150_000][random.usize(..6)] + random.usize(..16);
        let base = random_bytes(random, len);
        let mut new = base.clone();
        for _ in 0..random.usize(..4) {
            let (a, b, width) = (random.usize(..=len), random.usize(..=len), 1 << random.u8(..4));
            let fraction = [0.0001, 0.002, 0.02, 0.3, 1.0][random.usize(..5)];
            change(random, &mut new[a.min(b)..if a % 2 == 0 { a.max(b) } else { len }], width, fraction);
        }
        let encoded = round_trip(&base, &new);
        let mut out = Vec::new();
        assert!(!delta::encode(&base, &new, encoded.len() - 1, &mut out) && out.is_empty());
        out.resize(len, 0);
        for _ in 0..20 {
            let (mut damaged, at) = (encoded.clone(), random.usize(..encoded.len().min(64)));
            damaged[at] ^= random.u8(1..);
            damaged.truncate(if random.bool() { usize::MAX } else { random.usize(..encoded.len()) });
            assert!(delta::apply(&base, &damaged, &mut out).is_err() || at >= 4);
        }
    }
}

#[test]
fn sparse_changes_cost_their_values_and_a_byte_each() {
    let random = &mut Rng::with_seed(1);
    for (width, skew) in [(1, 0), (2, 0), (2, 1), (4, 0), (4, 3), (8, 0), (8, 5)] {
        let base = random_bytes(random, 1 << 20);
        let mut new = base.clone();
        change(random, &mut new[skew..], width, 0.02);
        let share = round_trip(&base, &new).len() as f64 / base.len() as f64;
        assert!(share < 0.022 * (width + 1) as f64 / width as f64, "width {width}, skew {skew}: {share}");
        assert!(delta::encode(&base, &new, base.len() / 10, &mut Vec::new()));
    }
}

#[test]
fn equal_dense_and_mismatched_inputs() {
    let random = &mut Rng::with_seed(1);
    let (base, other) = (random_bytes(random, 1 << 20), random_bytes(random, 1 << 20));
    assert_eq!(round_trip(&base, &base).len(), 4);
    assert!(round_trip(&base, &other).len() < base.len() + 64);
    assert!(!delta::encode(&base, &other, base.len() * 9 / 10, &mut Vec::new()));
    assert!(!delta::encode(&base, &base[1..], usize::MAX, &mut Vec::new()));
    assert!(delta::apply(&base[1..], &round_trip(&base, &base), &mut other.clone()).is_err());
}
