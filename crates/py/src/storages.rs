//! Keeping a torch storage's memory while a call uses it without the GIL.
//!
//! A reference to a storage doesn't keep its memory, which `resize_` and `share_memory_` free. So the storage lends
//! its allocation to the call, and meanwhile has the same address without owning it. torch refuses to resize such a
//! storage. See `journal/bugs/freed-storage-is-published.md`.
//!
//! A lender doesn't look shared, so sending it to another process would move it away from those that have it. A shared
//! storage therefore keeps its allocation, and is only marked as not resizable.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use pyo3::{intern, prelude::*, sync::PyOnceLock};

use crate::{error::invalid, storage_fields::Fields};

/// The loans that exist, by their storage's object, since calls that overlap must share one. It is only locked with
/// the GIL, so a fork never finds it locked.
static LOANS: Mutex<BTreeMap<usize, Weak<Loan>>> = Mutex::new(BTreeMap::new());

/// A storage's allocation. Dropping it gives that back.
pub struct Loan {
    storage: Py<PyAny>,
    torch: &'static Torch,
    terms: Terms,
    address: usize,
}

enum Terms {
    /// This storage owns the allocation meanwhile.
    Keeper(Py<PyAny>),
    /// The shared storage has kept it.
    Marked { was_resizable: bool },
}

impl Loan {
    /// Gives the addresses of `storage`, and borrows them unless it has none.
    pub fn take(storage: &Bound<'_, PyAny>) -> PyResult<(Range<usize>, Option<Arc<Self>>)> {
        let py = storage.py();
        // This may let other threads run, so it comes before the address is read.
        let torch = Torch::get(storage)?;
        let address: usize = storage.call_method0(intern!(py, "data_ptr"))?.extract()?;
        let bytes = if address == 0 { 0 } else { storage.call_method0(intern!(py, "nbytes"))?.extract()? };
        let addresses = address..address + bytes;
        if bytes == 0 {
            return Ok((addresses, None));
        }
        let key = storage.as_ptr().addr();
        let earlier = LOANS.lock().get(&key).and_then(Weak::upgrade);
        if let Some(loan) = earlier.filter(|loan| loan.address == address) {
            return Ok((addresses, Some(loan)));
        }
        let terms = if torch.stays_when_sent(storage)? {
            Terms::Marked { was_resizable: torch.fields()?.set_resizable(storage, false)? }
        } else {
            let keeper = torch.make_alias.call1(py, (address, &torch.cpu, bytes))?;
            torch.swap(storage, keeper.bind(py))?;
            Terms::Keeper(keeper)
        };
        let loan = Arc::new(Self { storage: storage.clone().unbind(), torch, terms, address });
        LOANS.lock().insert(key, Arc::downgrade(&loan));
        Ok((addresses, Some(loan)))
    }

    /// Whether the storage has been given other memory since.
    pub fn has_moved(&self, py: Python<'_>) -> PyResult<bool> {
        Ok(self.storage.call_method0(py, intern!(py, "data_ptr"))?.extract::<usize>(py)? != self.address)
    }

    /// Whether the memory may have come from elsewhere than torch's allocator.
    pub fn is_foreign(&self, py: Python<'_>) -> PyResult<bool> {
        match &self.terms {
            Terms::Keeper(keeper) => Ok(!keeper.call_method0(py, intern!(py, "resizable"))?.is_truthy(py)?),
            Terms::Marked { .. } => Ok(true),
        }
    }

    fn give_back(&self, py: Python<'_>) -> PyResult<()> {
        let (key, mut loans) = (self.storage.as_ptr().addr(), LOANS.lock());
        if loans.get(&key).is_some_and(|loan| loan.strong_count() == 0) {
            loans.remove(&key);
        }
        drop(loans);
        let storage = self.storage.bind(py);
        match &self.terms {
            _ if self.has_moved(py)? => Ok(()),
            Terms::Keeper(keeper) => self.torch.swap(storage, keeper.bind(py)),
            Terms::Marked { was_resizable } => {
                self.torch.fields()?.set_resizable(storage, *was_resizable).map(drop)
            }
        }
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        Python::attach(|py| {
            if let Err(error) = self.give_back(py) {
                if let Terms::Keeper(keeper) = &self.terms {
                    // The storage may still use the allocation.
                    std::mem::forget(keeper.clone_ref(py));
                }
                error.write_unraisable(py, None);
            }
        });
    }
}

/// The addresses of `storage`. Unless the caller `writes`, it stays on memory that it shares with a lazy clone.
pub fn addresses(storage: &Bound<'_, PyAny>, writes: bool) -> PyResult<Range<usize>> {
    let start = match Torch::get(storage)?.fields {
        Some(fields) if !writes => fields.address(storage)?,
        _ => storage.call_method0(intern!(storage.py(), "data_ptr"))?.extract()?,
    };
    Ok(start..start + storage.call_method0(intern!(storage.py(), "nbytes"))?.extract::<usize>()?)
}

/// What a loan needs of torch.
struct Torch {
    /// The function that makes a storage from an address, and the device to give it.
    make_alias: Py<PyAny>,
    cpu: Py<PyAny>,
    multiprocessing: Py<PyModule>,
    can_swap: bool,
    fields: Option<Fields>,
}

impl Torch {
    fn get(storage: &Bound<'_, PyAny>) -> PyResult<&'static Self> {
        static TORCH: PyOnceLock<Torch> = PyOnceLock::new();
        let py = storage.py();
        TORCH.get_or_try_init(py, || {
            let torch = py.import("torch")?;
            Ok(Self {
                make_alias: py.import("torch._C")?.getattr("_construct_storage_from_data_pointer")?.unbind(),
                cpu: torch.call_method1("device", ("cpu",))?.unbind(),
                multiprocessing: py.import("torch.multiprocessing")?.unbind(),
                can_swap: storage.hasattr("_swap_data_ptr_")?,
                fields: Fields::probe(&torch)?,
            })
        })
    }

    fn fields(&self) -> PyResult<Fields> {
        self.fields.ok_or_else(|| {
            invalid("this release of torch can't be kept from freeing it during the call: upgrade reshard, or pass a copy in a NumPy array")
        })
    }

    fn swap(&self, storage: &Bound<'_, PyAny>, keeper: &Bound<'_, PyAny>) -> PyResult<()> {
        match self.can_swap {
            true => storage.call_method1(intern!(storage.py(), "_swap_data_ptr_"), (keeper,)).map(drop),
            false => self.fields()?.swap_owners(storage, keeper),
        }
    }

    /// Whether it is shared in the way that torch now shares. torch moves any other storage that is sent.
    fn stays_when_sent(&self, storage: &Bound<'_, PyAny>) -> PyResult<bool> {
        let py = storage.py();
        if !storage.call_method0(intern!(py, "is_shared"))?.is_truthy()? {
            return Ok(false);
        }
        let Ok(strategy) = self.multiprocessing.bind(py).getattr(intern!(py, "_sharing_strategy")) else {
            return Ok(true);
        };
        let has_descriptor = storage.call_method0(intern!(py, "_get_shared_fd")).is_ok();
        Ok(has_descriptor == strategy.eq(intern!(py, "file_descriptor"))?)
    }
}
