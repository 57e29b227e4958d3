//! The storage whose memory a tensor from `torch.from_dlpack` uses.
//!
//! Such a tensor has a storage of its own. That frees its memory through a C++ closure, which holds DLPack's record of
//! the export, which leads to the exported tensor. No step is promised, so the way is learnt from exports of our own,
//! and followed only where every function pointer on it is the same. All reads go through the kernel, which answers a
//! bad address with an error. Whatever is in doubt passes unchecked.

use std::{fs::File, ops::Range, os::unix::fs::FileExt};

use pyo3::{exceptions::PyException, intern, prelude::*, sync::PyOnceLock};

use crate::{dlpack, error::invalid, storage_fields::OWNER_OFFSET, storages::addresses};

const WORD: usize = size_of::<usize>();

/// A storage's address, and the storage that owned that memory when it was first seen.
type Origin<'py> = Option<(usize, Bound<'py, PyAny>)>;

/// Refuses a storage whose memory belonged to another when it was first seen, and no longer does.
///
/// The exported tensor itself can't tell, since after `tensor.data = other` its old memory may well live on. Memory that
/// the owner shares with a lazy clone is refused only if the caller `writes`, since that would change the clone.
pub fn check(storage: &Bound<'_, PyAny>, torch: &Bound<'_, PyAny>, writes: bool) -> PyResult<()> {
    let py = storage.py();
    if is_resizable(storage)? {
        return Ok(());
    }
    let attribute = intern!(py, "_reshard_origin");
    let origin: Origin<'_> = match storage.getattr_opt(attribute)? {
        Some(remembered) => remembered.extract()?,
        None => {
            let found = or_default(py, origin_of(storage, torch))?;
            storage.setattr(attribute, &found)?;
            found
        }
    };
    let Some((address, owner)) = origin else { return Ok(()) };
    let ours = addresses(storage, false)?;
    if ours.start == address && !covers(&addresses(&owner, writes)?, &ours) {
        return Err(invalid("its memory was freed or resized"));
    }
    Ok(())
}

fn origin_of<'py>(storage: &Bound<'py, PyAny>, torch: &Bound<'py, PyAny>) -> PyResult<Origin<'py>> {
    static WAYS: PyOnceLock<Vec<Way>> = PyOnceLock::new();
    let py = storage.py();
    let ways = WAYS.get_or_try_init(py, || or_default(py, learn_ways(torch)))?;
    let (memory, start) = (Memory::open()?, c_address(storage)?);
    let mut ends = ways.iter().filter_map(|way| memory.walk(start, way.context_at).filter(|it| it.0 == *way));
    let Some((_, tensor)) = ends.next() else { return Ok(None) };
    // SAFETY: the functions that free this storage are those of torch's import and torch's export, so the way leads to
    // the tensor that the export keeps alive. `storage` keeps the export.
    let tensor = unsafe { dlpack::wrap_tensor(torch, tensor) }?;
    let (owner, ours) = (tensor.call_method0("untyped_storage")?, addresses(storage, false)?);
    // The memory of a storage that torch didn't allocate may outlast its move.
    let owns = is_resizable(&owner)? && !ours.is_empty() && covers(&addresses(&owner, false)?, &ours);
    Ok(owns.then_some((ours.start, owner)))
}

/// How the storage of an imported tensor leads to the exported one.
#[derive(PartialEq)]
struct Way {
    /// The storage's deleter, the closure's two functions, and the record's deleter.
    functions: [usize; 4],
    /// The word of the record at which its context lies.
    context_at: usize,
}

/// One way for each of DLPack's records, as far as this torch's are as expected.
fn learn_ways(torch: &Bound<'_, PyAny>) -> PyResult<Vec<Way>> {
    let tensor = dlpack::own_tensor(torch)?;
    let (memory, mut ways) = (Memory::open()?, Vec::new());
    for export in [tensor.clone(), tensor.call_method0("__dlpack__")?] {
        let storage = torch.call_method1("from_dlpack", (export,))?.call_method0("untyped_storage")?;
        let (start, end) = (c_address(&storage)?, c_address(&tensor)?);
        let walks = dlpack::RECORDS.iter().filter_map(|&(_, context_at)| memory.walk(start, context_at));
        ways.extend(walks.filter(|walk| walk.1 == end).map(|walk| walk.0));
    }
    Ok(ways)
}

struct Memory(File);

impl Memory {
    fn open() -> std::io::Result<Self> {
        File::open("/proc/self/mem").map(Self)
    }

    /// Takes what is at `storage` for an imported tensor's `StorageImpl`, and gives the way and its end.
    fn walk(&self, storage: usize, context_at: usize) -> Option<(Way, usize)> {
        let [deleter, closure] = self.words(storage + OWNER_OFFSET)?;
        let [_, record, _, manager, invoker] = self.words(closure)?;
        let [context, records_deleter] = self.words(record.checked_add(context_at * WORD)?)?;
        let [tensor] = self.words(context)?;
        Some((Way { functions: [deleter, manager, invoker, records_deleter], context_at }, tensor))
    }

    fn words<const N: usize>(&self, address: usize) -> Option<[usize; N]> {
        let mut words = [[0; WORD]; N];
        self.0.read_exact_at(words.as_flattened_mut(), address as u64).ok()?;
        Some(words.map(usize::from_ne_bytes))
    }
}

/// A search that fails has found nothing. An interruption is passed on.
pub fn or_default<T: Default>(py: Python<'_>, result: PyResult<T>) -> PyResult<T> {
    result
        .or_else(|error| if error.is_instance_of::<PyException>(py) { Ok(T::default()) } else { Err(error) })
}

fn is_resizable(storage: &Bound<'_, PyAny>) -> PyResult<bool> {
    storage.call_method0(intern!(storage.py(), "resizable"))?.is_truthy()
}

fn covers(outer: &Range<usize>, inner: &Range<usize>) -> bool {
    outer.start <= inner.start && inner.end <= outer.end
}

fn c_address(object: &Bound<'_, PyAny>) -> PyResult<usize> {
    object.getattr("_cdata")?.extract()
}
