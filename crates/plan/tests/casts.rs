//! Casts round to nearest, ties to even, and give the NaNs that torch gives.

mod common;

use half::{bf16, f16};
use reshard_plan::{DType::*, *};

/// Casts on publish and on read, which must agree.
fn cast(from: DType, to: DType, bits: &[u32]) -> Vec<u32> {
    let bytes: Vec<u8> =
        bits.iter().flat_map(|bits| bits.to_le_bytes().into_iter().take(from.size())).collect();
    let [source, target] = [from, to].map(|dtype| Shard::whole("w", dtype, &[bits.len() as u64]));
    let (storing, casting) =
        (Shard { store_as: Some(to), ..source.clone() }, Shard { cast: true, ..target.clone() });
    let on_read = common::round_trip(&[source], &[&bytes], &[casting]).unwrap();
    assert!(on_read == common::round_trip(&[storing], &[&bytes], &[target]).unwrap());
    let number = |bytes: &[u8]| bytes.iter().rev().fold(0, |bits, &byte| bits << 8 | u32::from(byte));
    on_read[0].chunks(to.size()).map(number).collect()
}

fn value(dtype: DType, bits: u32) -> f32 {
    match dtype {
        F16 => f16::from_bits(bits as u16).to_f32_const(),
        BF16 => bf16::from_bits(bits as u16).to_f32_const(),
        _ => f32::from_bits(bits),
    }
}

fn nearest(dtype: DType, value: f32) -> u32 {
    match dtype {
        F16 => f16::from_f32_const(value).to_bits().into(),
        BF16 => bf16::from_f32_const(value).to_bits().into(),
        _ => value.to_bits(),
    }
}

#[test]
fn numbers_round_to_nearest_even() {
    for (from, to) in [(F32, BF16), (F32, F16), (BF16, F32), (BF16, F16), (F16, F32), (F16, BF16)] {
        // Every 16-bit value, and every f32 that is on or next to a tie in either narrow type.
        let mut bits: Vec<u32> = match from {
            F32 => (0..1 << 20)
                .flat_map(|high: u32| [u32::MAX, 0, 1].map(|low| (high << 12).wrapping_add(low)))
                .collect(),
            _ => (0..1 << 16).collect(),
        };
        bits.retain(|&bits| !value(from, bits).is_nan());
        for (&bits, result) in bits.iter().zip(cast(from, to, &bits)) {
            assert_eq!(result, nearest(to, value(from, bits)), "{from} {bits:#x} to {to}");
        }
    }
}

/// The expected bits are from torch 2.13, casting a strided tensor on x86-64.
#[test]
fn nans_are_those_of_torch() {
    let nans = [0x7f80_0001, 0x7fc1_2345, 0xffc1_2345];
    assert_eq!(cast(F32, F16, &nans), [0x7e00, 0x7e09, 0xfe09]);
    assert_eq!(cast(F32, BF16, &nans), [0x7fc0; 3]);
    let nans = [0x7c01, 0x7e55, 0xfe55];
    assert_eq!(cast(F16, F32, &nans), [0x7fc0_2000, 0x7fca_a000, 0xffca_a000]);
    assert_eq!(cast(F16, BF16, &nans), [0x7fc0; 3]);
    let nans = [0x7f81, 0x7fc5, 0xffc5];
    assert_eq!(cast(BF16, F32, &nans), [0x7f81_0000, 0x7fc5_0000, 0xffc5_0000]);
    assert_eq!(cast(BF16, F16, &nans), [0x7e08, 0x7e28, 0xfe28]);
}
