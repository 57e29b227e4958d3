//! Keeping a torch storage's memory while a call uses it without the GIL.
//!
//! A reference to a storage doesn't keep its memory, which `resize_` and `share_memory_` free. So the storage lends
//! its allocation to the call, and meanwhile has the same address without owning it. torch refuses to resize such a
//! storage. See `journal/bug-freed-storage-is-published.md`.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use pyo3::{intern, prelude::*, sync::PyOnceLock};

/// The loans that exist, by their storage's object, since calls that overlap must share one. It is only locked with
/// the GIL, so a fork never finds it locked.
static LOANS: Mutex<BTreeMap<usize, Weak<Loan>>> = Mutex::new(BTreeMap::new());

/// A storage's allocation. Dropping it gives that back.
pub struct Loan {
    storage: Py<PyAny>,
    /// The storage that owns the allocation meanwhile.
    keeper: Py<PyAny>,
    address: usize,
}

impl Loan {
    /// Gives the addresses of `storage`, and borrows them unless it has none, they are shared with other processes, or
    /// this release of torch can't lend them.
    pub fn take(storage: &Bound<'_, PyAny>) -> PyResult<(Range<usize>, Option<Arc<Self>>)> {
        let py = storage.py();
        // This may let other threads run, so it comes before the address is read.
        let parts = torch_parts(storage)?;
        let address: usize = storage.call_method0(intern!(py, "data_ptr"))?.extract()?;
        let bytes = if address == 0 { 0 } else { storage.call_method0(intern!(py, "nbytes"))?.extract()? };
        let addresses = address..address + bytes;
        let Some((make_alias, cpu)) = parts.filter(|_| bytes > 0) else { return Ok((addresses, None)) };
        let key = storage.as_ptr().addr();
        let earlier = LOANS.lock().get(&key).and_then(Weak::upgrade);
        if let Some(loan) = earlier.filter(|loan| loan.address == address) {
            return Ok((addresses, Some(loan)));
        }
        // A lender doesn't look shared, so sending it to another process would move it away from those that have it.
        if storage.call_method0(intern!(py, "is_shared"))?.is_truthy()? {
            return Ok((addresses, None));
        }
        let keeper = make_alias.call1(py, (address, cpu, bytes))?;
        storage.call_method1(intern!(py, "_swap_data_ptr_"), (&keeper,))?;
        let loan = Arc::new(Self { storage: storage.clone().unbind(), keeper, address });
        LOANS.lock().insert(key, Arc::downgrade(&loan));
        Ok((addresses, Some(loan)))
    }

    /// Whether the storage has been given other memory since.
    pub fn has_moved(&self, py: Python<'_>) -> PyResult<bool> {
        Ok(self.storage.call_method0(py, intern!(py, "data_ptr"))?.extract::<usize>(py)? != self.address)
    }

    /// Whether the memory may have come from elsewhere than torch's allocator.
    pub fn is_foreign(&self, py: Python<'_>) -> PyResult<bool> {
        Ok(!self.keeper.call_method0(py, intern!(py, "resizable"))?.is_truthy(py)?)
    }

    fn give_back(&self, py: Python<'_>) -> PyResult<()> {
        let (key, mut loans) = (self.storage.as_ptr().addr(), LOANS.lock());
        if loans.get(&key).is_some_and(|loan| loan.strong_count() == 0) {
            loans.remove(&key);
        }
        drop(loans);
        if !self.has_moved(py)? {
            self.storage.call_method1(py, intern!(py, "_swap_data_ptr_"), (&self.keeper,))?;
        }
        Ok(())
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        Python::attach(|py| {
            if let Err(error) = self.give_back(py) {
                // The storage may still use the allocation.
                std::mem::forget(self.keeper.clone_ref(py));
                error.write_unraisable(py, None);
            }
        });
    }
}

/// The function that makes a storage from an address, and the device to give it.
type TorchParts = (Py<PyAny>, Py<PyAny>);

fn torch_parts(storage: &Bound<'_, PyAny>) -> PyResult<Option<&'static TorchParts>> {
    static PARTS: PyOnceLock<Option<TorchParts>> = PyOnceLock::new();
    let py = storage.py();
    let find = || {
        if !storage.hasattr("_swap_data_ptr_")? {
            return PyResult::Ok(None);
        }
        let make_alias = py.import("torch._C")?.getattr("_construct_storage_from_data_pointer")?;
        Ok(Some((make_alias.unbind(), py.import("torch")?.call_method1("device", ("cpu",))?.unbind())))
    };
    PARTS.get_or_try_init(py, find).map(Option::as_ref)
}
