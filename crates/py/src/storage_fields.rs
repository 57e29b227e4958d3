//! What a torch storage's Python methods can't always do.
//!
//! This uses the `c10::StorageImpl` behind the Python object. Its layout is private, so it is first tried on
//! storages of our own.

use pyo3::{intern, prelude::*};

/// How a `StorageImpl` begins. More fields follow.
#[repr(C)]
pub struct Head {
    class_and_counts: [usize; 2],
    pub address: usize,
    /// The function that frees the memory, and its argument.
    pub owner: [usize; 2],
    device_and_size: [usize; 2],
    is_size_symbolic: u8,
    pub is_resizable: u8,
}

impl Head {
    /// Its address, its size and its deleter.
    pub fn mark(&self) -> [usize; 3] {
        [self.address, self.device_and_size[1], self.owner[0]]
    }
}

/// Where a `StorageImpl` is expected to have the function that frees its memory, and then that function's argument.
pub const OWNER_OFFSET: usize = std::mem::offset_of!(Head, owner);

/// Proves that this torch's storages begin with a [`Head`].
#[derive(Clone, Copy)]
pub struct Fields {
    /// The function that frees memory of torch's own host allocator.
    pub plain_deleter: usize,
}

impl Fields {
    /// Gives `None` for a torch with another layout.
    pub fn probe(torch: &Bound<'_, PyModule>) -> PyResult<Option<Self>> {
        const BYTES: usize = 321;
        let py = torch.py();
        let storage = torch.call_method1("UntypedStorage", (BYTES,))?;
        let address: usize = storage.call_method0("data_ptr")?.extract()?;
        let cpu = torch.call_method1("device", ("cpu",))?;
        let alias = py
            .import("torch._C")?
            .call_method1("_construct_storage_from_data_pointer", (address, cpu, BYTES))?;
        // SAFETY: both storages are live and only ours, any `StorageImpl` is larger than a `Head`, and all bits are
        // valid for its fields.
        let (owning, lent) = unsafe { (head(&storage)?.read(), head(&alias)?.read()) };
        let fits =
            |it: &Head| (it.address, it.device_and_size[1], it.is_size_symbolic) == (address, BYTES, 0);
        let differ =
            (owning.is_resizable, lent.is_resizable) == (1, 0) && owning.owner[1] != 0 && lent.owner[1] == 0;
        Ok((fits(&owning) && fits(&lent) && differ).then_some(Self { plain_deleter: owning.owner[0] }))
    }

    /// Unlike `data_ptr()`, it doesn't move a storage that shares its memory with a lazy clone.
    pub fn address(self, storage: &Bound<'_, PyAny>) -> PyResult<usize> {
        let head = head(storage)?;
        // SAFETY: the storage is live, and begins with a `Head`.
        Ok(unsafe { (&raw const (*head).address).read() })
    }

    /// Has torch refuse or allow to resize `storage`, and gives what it did before.
    pub fn set_resizable(self, storage: &Bound<'_, PyAny>, is_resizable: bool) -> PyResult<bool> {
        let head = head(storage)?;
        // SAFETY: the storage is live, and begins with a `Head`. torch's own `numpy()` sets this flag with no more
        // than the GIL.
        Ok(unsafe { (&raw mut (*head).is_resizable).replace(is_resizable.into()) } != 0)
    }

    /// What `_swap_data_ptr_` does to two storages with the same address and size, for a torch that lacks it.
    pub fn swap_owners(self, one: &Bound<'_, PyAny>, other: &Bound<'_, PyAny>) -> PyResult<()> {
        let (one, other) = (head(one)?, head(other)?);
        // SAFETY: both storages are live, and begin with a `Head`. The memory has one owner before and after.
        unsafe {
            std::ptr::swap(&raw mut (*one).owner, &raw mut (*other).owner);
            std::ptr::swap(&raw mut (*one).is_resizable, &raw mut (*other).is_resizable);
        }
        Ok(())
    }
}

pub fn head(storage: &Bound<'_, PyAny>) -> PyResult<*mut Head> {
    Ok(storage.getattr(intern!(storage.py(), "_cdata"))?.extract::<usize>()? as *mut Head)
}
