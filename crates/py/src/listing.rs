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

    fn roll_calls(&self) -> PyResult<RollCalls> {
        RollCalls::of(&self.handle)
    }

    fn close(&self) {
        self.handle.close();
    }
}

/// It closes with its listing.
#[pyclass(frozen, module = "reshard._native")]
pub struct RollCalls(Handle<client::RollCalls>);

impl RollCalls {
    pub fn of(listing: &Handle<client::Listing>) -> PyResult<Self> {
        Ok(Self(listing.child("listing", listing.get()?.roll_calls())))
    }
}

#[pymethods]
impl RollCalls {
    fn wait(&self, py: Python<'_>) -> PyResult<()> {
        self.0.call(py, async |calls| {
            calls.wait().await;
            Ok(())
        })
    }

    fn answer(&self, is_overwritten: bool) {
        self.0.get().iter().for_each(|calls| calls.answer(is_overwritten));
    }
}
