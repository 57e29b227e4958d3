//! A reader's line in the cluster's list, for targets that are filled in a further step.

use pyo3::prelude::*;
use reshard_client as client;

use crate::handle::Handle;

#[pyclass(frozen, module = "reshard._native")]
pub struct Listing {
    pub handle: Handle<client::Listing>,
    #[pyo3(get)]
    pub name: String,
}

#[pymethods]
impl Listing {
    /// It does nothing once the listing is closed, so that it can be called while an error is on its way up.
    fn set(&self, version: Option<u64>) {
        self.handle.get().iter().for_each(|listing| listing.set(version));
    }

    /// For the timeline of a target whose reader isn't traced: it has begun to stage this version, or to write it.
    fn begin(&self, version: u64, writes: bool) {
        let point = if writes { client::Point::Paused } else { client::Point::Asked };
        self.handle.get().iter().for_each(|listing| listing.tracer().pass(version, point));
    }

    fn close(&self) {
        self.handle.close();
    }
}
