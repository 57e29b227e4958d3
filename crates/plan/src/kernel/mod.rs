//! All of this crate's unsafe code: vector instructions, and whatever reads or writes through pointers.
//!
//! The rest of the crate names memory as [`Boxes`], which can be made only within a slice or within the caller's arrays.
//! So a mistake in a plan is a panic, and never an access out of bounds. One thing is left to the plans: threads that
//! write at the same time must be given boxes that share no element.

mod add_layer;
mod add_list;
mod arrays;
mod boxes;
pub(crate) mod bytewise;
mod cast;
mod copy;
mod crc;
mod device;
mod fused;
mod placing;
mod scan;
mod sum;
pub(crate) mod vectors;

pub(crate) use self::{
    add_layer::Addend,
    arrays::{Forms, Held},
    boxes::{Boxes, Buffer, Packing},
    cast::cast,
    crc::extend_checksum,
    fused::Additions,
    placing::Placer,
    scan::{AHEAD_BYTES, Marks, Scanner, TILE_BYTES, Tile},
    sum::Summer,
};
pub use self::{
    arrays::{Destinations, RawArray, Sources},
    copy::copy_past_cache,
    device::{DeviceArrays, DeviceSources},
};

/// Asks for the cache lines of `len` bytes from an address on, which may be any.
#[inline(always)]
pub(crate) fn prefetch_bytes(start: *const u8, len: usize) {
    for line in 0..len.div_ceil(64) {
        prefetch(start.wrapping_add(64 * line));
    }
}

/// Asks for the cache line at an address, which may be any.
#[inline(always)]
#[allow(clippy::not_unsafe_ptr_arg_deref, reason = "nothing is read there")]
pub fn prefetch(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch never faults.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(address.cast());
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: a prefetch never faults, and changes no register or memory.
    unsafe {
        std::arch::asm!("prfm pldl2keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
    #[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
    let _ = address;
}
