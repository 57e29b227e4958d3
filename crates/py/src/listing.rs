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

    fn close(&self) {
        self.handle.close();
    }
}
