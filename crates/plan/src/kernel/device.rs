//! Arrays in a device's memory.

use std::{ops::Range, sync::Arc};

use reshard_base::{Error, Result};

use super::{Destinations, RawArray};
use crate::{Shard, View, flat::MAX_WORD_BYTES};

/// A reader's arrays on one device, one for each shard, in the shards' order.
///
/// The host can't follow their addresses. So their boxes go only to `flat`, which computes with them, and to no kernel.
#[derive(Debug)]
pub struct DeviceArrays(pub(crate) Destinations<'static>);

impl DeviceArrays {
    /// Refuses arrays of which two elements share a byte, an element that isn't aligned, and a negative stride.
    pub fn new(shards: &[Shard], arrays: Vec<RawArray>) -> Result<Self> {
        for (shard, RawArray { data, strides }) in shards.iter().zip(&arrays) {
            let is_aligned = |value: usize| value.is_multiple_of(shard.dtype.size());
            if !is_aligned(data.addr()) || !strides.iter().all(|&it| it >= 0 && is_aligned(it as usize)) {
                return Err(Error::invalid(format!(
                    "tensor {:?}: on a device, its elements must be aligned, and no stride may be negative",
                    shard.name
                )));
            }
        }
        // SAFETY: nothing is read or written through these destinations.
        unsafe { Destinations::strided(shards, arrays) }.map(Self)
    }

    /// The addresses that the arrays reach into: sorted, and apart from each other.
    pub fn spans(&self) -> &Arc<[Range<usize>]> {
        self.0.spans()
    }

    /// The address of word zero, for words of any length.
    pub fn origin(&self) -> u64 {
        self.spans().first().map_or(0, |span| span.start - span.start % MAX_WORD_BYTES) as u64
    }

    /// The bytes from the origin to the end of the last word, which include all that lies between the arrays.
    pub fn reach(&self) -> u64 {
        self.spans().last().map_or(0, |span| span.end.next_multiple_of(MAX_WORD_BYTES)) as u64 - self.origin()
    }

    /// Checks that these are arrays for the view's shards.
    pub fn fit(&self, view: &View) -> Result<()> {
        view.check(&self.0)
    }
}
