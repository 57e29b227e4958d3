//! Arrays in a device's memory.
//!
//! The host can't follow their addresses. So their boxes go only to `flat`, which computes with them, and to no kernel.

use std::{ops::Range, sync::Arc};

use reshard_base::{Error, Result};

use super::{Buffer, Destinations, RawArray, Sources};
use crate::{DType, MAX_EXTENT_BYTES, Shard, View, flat::MAX_WORD_BYTES};

/// A reader's arrays on one device, one for each shard, in the shards' order.
#[derive(Debug)]
pub struct DeviceArrays(pub(crate) Destinations<'static>, Range<u64>);

impl DeviceArrays {
    /// Refuses arrays of which two elements share a byte, an element that isn't aligned, and a negative stride.
    pub fn new(shards: &[Shard], arrays: Vec<RawArray>) -> Result<Self> {
        let span = span_of(shards.iter().zip(&arrays))?;
        // SAFETY: nothing is read or written through these destinations.
        Ok(Self(unsafe { Destinations::strided(shards, arrays) }?, span))
    }

    /// The addresses that the arrays reach into: sorted, and apart from each other.
    pub fn spans(&self) -> &Arc<[Range<usize>]> {
        self.0.spans()
    }

    /// From word zero to the end of the last word, for words of any length. It includes all that lies between the arrays.
    pub fn span(&self) -> Range<u64> {
        self.1.clone()
    }

    pub(crate) fn origin(&self) -> u64 {
        self.1.start
    }

    /// Checks that these are arrays for the view's shards.
    pub fn fit(&self, view: &View) -> Result<()> {
        view.check(&self.0)
    }
}

/// A writer's arrays, of which some are on one device and the rest on the host.
#[derive(Debug)]
pub struct DeviceSources {
    pub(crate) all: Sources<'static>,
    pub(crate) is_on_device: Vec<bool>,
    span: Range<u64>,
}

impl DeviceSources {
    /// On the device, it refuses an element that isn't aligned, a negative stride, and any cast but from f32 to bf16.
    ///
    /// # Safety
    /// The arrays on the host must be as [`Sources::strided`] asks.
    pub unsafe fn new(shards: &[Shard], arrays: Vec<RawArray>, is_on_device: Vec<bool>) -> Result<Self> {
        assert!(
            shards.len() == arrays.len() && arrays.len() == is_on_device.len(),
            "each shard has an array"
        );
        let on_device =
            || shards.iter().zip(&arrays).zip(&is_on_device).filter(|(_, is)| **is).map(|(it, _)| it);
        for (shard, _) in on_device() {
            let (from, to) = (shard.dtype, shard.stored_dtype());
            if from != to && (from, to) != (DType::F32, DType::BF16) {
                return Err(Error::invalid(format!(
                    "tensor {:?}: a device can't cast {from} to {to}",
                    shard.name
                )));
            }
        }
        let span = span_of(on_device())?;
        // SAFETY: the caller vouches for the arrays on the host, and the others are never read.
        Ok(Self { all: unsafe { Sources::strided(arrays) }, is_on_device, span })
    }

    /// [`DeviceArrays::span`] for those on the device.
    pub fn span(&self) -> Range<u64> {
        self.span.clone()
    }
}

impl Buffer<'static> {
    /// Stands for a device's tray, so that the addresses of its boxes are offsets there.
    pub fn tray() -> Self {
        // SAFETY: it is never read.
        unsafe { Self::from_raw(std::ptr::null_mut(), MAX_EXTENT_BYTES, false) }
    }
}

fn span_of<'a>(arrays: impl Iterator<Item = (&'a Shard, &'a RawArray)>) -> Result<Range<u64>> {
    let (mut start, mut end, word) = (u64::MAX, 0, MAX_WORD_BYTES as u64);
    for (shard, RawArray { data, strides }) in arrays.filter(|(shard, _)| shard.bytes() > 0) {
        let is_aligned = |value: usize| value.is_multiple_of(shard.dtype.size());
        if !is_aligned(data.addr()) || !strides.iter().all(|&it| it >= 0 && is_aligned(it as usize)) {
            return Err(Error::invalid(format!(
                "tensor {:?}: on a device, its elements must be aligned, and no stride may be negative",
                shard.name
            )));
        }
        let last: u64 = shard.size.iter().zip(strides).map(|(len, &stride)| (len - 1) * stride as u64).sum();
        start = start.min(data.addr() as u64 / word * word);
        end = end.max((data.addr() as u64 + last + shard.dtype.bytes()).next_multiple_of(word));
    }
    Ok(start.min(end)..end)
}
