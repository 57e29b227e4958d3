//! The checks of a reader's arrays, for tensors that are filled through a host buffer or by their module.

use pyo3::prelude::*;
use reshard_client::{DType, Destinations, RawArray, Shard};

use crate::error::raise;

/// Refuses host memory that has one byte of a file twice. `spans` are sorted and apart.
#[pyfunction]
pub fn refuse_mapped_twice(spans: Vec<(usize, usize)>) -> PyResult<()> {
    let spans: Vec<_> = spans.into_iter().map(|(start, end)| start..end).collect();
    reshard_memory::refuse_mapped_twice(&spans).map_err(raise)
}

/// Refuses tensors of one device of which two elements share a byte. Each is a name, an address, a size and strides,
/// whose last dimension is the bytes of an element.
#[pyfunction]
pub fn refuse_overlap(tensors: Vec<(String, usize, Vec<u64>, Vec<isize>)>) -> PyResult<()> {
    let split = |(name, address, size, strides)| {
        let shard = Shard {
            name,
            dtype: DType::U8,
            size,
            box_size: None,
            offset: None,
            shape: None,
            cast: false,
            store_as: None,
        };
        (shard, RawArray { data: address as *mut u8, strides })
    };
    let (shards, arrays): (Vec<_>, Vec<_>) = tensors.into_iter().map(split).unzip();
    // SAFETY: the destinations are dropped unused, and making them only compares addresses.
    unsafe { Destinations::strided(&shards, arrays) }.map(drop).map_err(raise)
}
