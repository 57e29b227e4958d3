//! Conversions between f32, bf16 and f16. They round to nearest, ties to even, as torch does on a CPU.
//!
//! The bits of torch's NaNs depend on an element's place in its array. Ours are those of its strided loop.

use half::{f16, slice::HalfFloatSliceExt};

use crate::DType;

/// Elements converted at a time, through buffers that stay in registers or the first cache.
const BLOCK: usize = 64;
const BF16_NAN: u16 = 0x7fc0;

/// Converts `count` consecutive elements. The pointers need no alignment.
pub(super) type Convert = unsafe fn(from: *const u8, to: *mut u8, count: usize);

/// Fills `target` from as many elements of `source`.
pub(crate) fn cast(from: DType, source: &[u8], to: DType, target: &mut [u8]) {
    let count = target.len() / to.size();
    assert_eq!(source.len(), count * from.size());
    // SAFETY: both slices have `count` elements, and one is borrowed exclusively.
    unsafe { converter(from, to)(source.as_ptr(), target.as_mut_ptr(), count) };
}

/// The conversion for a pair that [`DType::check_cast`] accepts.
pub(super) fn converter(from: DType, to: DType) -> Convert {
    match (from, to) {
        (DType::F32, DType::BF16) => fastest::<f32, Bf16>(),
        (DType::F32, DType::F16) => fastest::<f32, f16>(),
        (DType::BF16, DType::F32) => fastest::<Bf16, f32>(),
        (DType::BF16, DType::F16) => fastest::<Bf16, f16>(),
        (DType::F16, DType::F32) => fastest::<f16, f32>(),
        (DType::F16, DType::BF16) => fastest::<f16, Bf16>(),
        _ => unreachable!("plans refuse to cast {from} to {to}"),
    }
}

fn fastest<A: Float, B: Float>() -> Convert {
    #[cfg(target_arch = "x86_64")]
    if super::vectors::Avx512::detect().is_some() {
        #[target_feature(enable = "avx512f,avx512bw,avx512vl,f16c")]
        unsafe fn widest<A: Float, B: Float>(from: *const u8, to: *mut u8, count: usize) {
            // SAFETY: the caller's promise is the same.
            unsafe { convert::<A, B>(from, to, count) }
        }
        return widest::<A, B>;
    }
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("f16c") {
        #[target_feature(enable = "avx2,f16c")]
        unsafe fn wide<A: Float, B: Float>(from: *const u8, to: *mut u8, count: usize) {
            // SAFETY: the caller's promise is the same.
            unsafe { convert::<A, B>(from, to, count) }
        }
        return wide::<A, B>;
    }
    convert::<A, B>
}

/// # Safety
/// `from` and `to` must be valid for `count` elements of their types.
#[inline(always)]
unsafe fn convert<A: Float, B: Float>(from: *const u8, to: *mut u8, count: usize) {
    let whole = count - count % BLOCK;
    // SAFETY: each block is within `count`.
    unsafe {
        for start in (0..whole / BLOCK).map(|block| block * BLOCK) {
            convert_block::<A, B>(from.add(start * size_of::<A>()), to.add(start * size_of::<B>()), BLOCK);
        }
        if whole < count {
            convert_block::<A, B>(
                from.add(whole * size_of::<A>()),
                to.add(whole * size_of::<B>()),
                count - whole,
            );
        }
    }
}

/// [`convert`] for at most a [`BLOCK`].
#[inline(always)]
unsafe fn convert_block<A: Float, B: Float>(from: *const u8, to: *mut u8, len: usize) {
    let (mut source, mut wide, mut target) = ([A::default(); BLOCK], [0.0; BLOCK], [B::default(); BLOCK]);
    // SAFETY: the caller vouches for the elements, and any bits are a valid float.
    unsafe {
        from.copy_to_nonoverlapping(source.as_mut_ptr().cast(), len * size_of::<A>());
        A::widen(&source[..len], &mut wide[..len]);
        B::narrow(&wide[..len], &mut target[..len]);
        to.copy_from_nonoverlapping(target.as_ptr().cast(), len * size_of::<B>());
    }
}

trait Float: Copy + Default {
    fn widen(from: &[Self], to: &mut [f32]);
    fn narrow(from: &[f32], to: &mut [Self]);
}

impl Float for f32 {
    #[inline(always)]
    fn widen(from: &[Self], to: &mut [f32]) {
        to.copy_from_slice(from);
    }

    #[inline(always)]
    fn narrow(from: &[f32], to: &mut [Self]) {
        to.copy_from_slice(from);
    }
}

impl Float for f16 {
    #[inline(always)]
    fn widen(from: &[Self], to: &mut [f32]) {
        from.convert_to_f32_slice(to);
    }

    #[inline(always)]
    fn narrow(from: &[f32], to: &mut [Self]) {
        to.convert_from_f32_slice(from);
    }
}

/// The `half` crate's bf16 treats NaNs otherwise than torch.
#[derive(Clone, Copy, Default)]
#[repr(transparent)]
struct Bf16(u16);

impl Float for Bf16 {
    #[inline(always)]
    fn widen(from: &[Self], to: &mut [f32]) {
        to.iter_mut().zip(from).for_each(|(to, from)| *to = f32::from_bits(u32::from(from.0) << 16));
    }

    #[inline(always)]
    fn narrow(from: &[f32], to: &mut [Self]) {
        for (to, from) in to.iter_mut().zip(from) {
            let rounded = from.to_bits().wrapping_add(0x7fff + (from.to_bits() >> 16 & 1)) >> 16;
            to.0 = if from.is_nan() { BF16_NAN } else { rounded as u16 };
        }
    }
}
