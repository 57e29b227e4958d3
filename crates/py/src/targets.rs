//! The checks of a reader's arrays, for tensors that are filled through a host buffer or by their module.

use pyo3::prelude::*;

use crate::error::raise;

/// Refuses host memory that has one byte of a file twice. `spans` are sorted and apart.
#[pyfunction]
pub fn refuse_mapped_twice(spans: Vec<(usize, usize)>) -> PyResult<()> {
    let spans: Vec<_> = spans.into_iter().map(|(start, end)| start..end).collect();
    reshard_memory::refuse_mapped_twice(&spans).map_err(raise)
}
