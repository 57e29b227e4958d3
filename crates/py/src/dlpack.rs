//! The tensor or array behind the result of `numpy.from_dlpack`.
//!
//! Such an array's base is a capsule with DLPack's record of the export. The record's deleter tells which library made
//! it, and its context is that library's own. Both are learnt from an export of our own.

use std::ffi::{CStr, c_void};

use pyo3::{exceptions::PyRuntimeError, ffi, intern, prelude::*, sync::PyOnceLock, types::PyCapsule};

use crate::error::invalid;

/// What NumPy calls its capsule for each of DLPack's two records, and the word of the record at which its context
/// lies. The deleter is the next word.
pub const RECORDS: [(&CStr, usize); 2] = [(c"numpy_dltensor_versioned", 1), (c"numpy_dltensor", 6)];

/// Has NumPy import an object in each of the two ways. An exporter without keywords gets the older.
const IMPORTS: &CStr = c"
import numpy, types

def imports(source):
    older = types.SimpleNamespace(
        __dlpack__=lambda stream=None: source.__dlpack__(), __dlpack_device__=source.__dlpack_device__
    )
    return [numpy.from_dlpack(it).base for it in (source, older)]
";

#[derive(Clone, Copy)]
struct Export {
    context: usize,
    deleter: usize,
}

impl Export {
    fn of(capsule: &Bound<'_, PyAny>) -> Option<Self> {
        RECORDS.iter().find_map(|&(name, at)| {
            // SAFETY: `capsule` is live, and the GIL is held. One with this name points to that record.
            unsafe {
                (ffi::PyCapsule_IsValid(capsule.as_ptr(), name.as_ptr()) != 0).then(|| {
                    let words = ffi::PyCapsule_GetPointer(capsule.as_ptr(), name.as_ptr()).cast::<usize>();
                    Self { context: *words.add(at), deleter: *words.add(at + 1) }
                })
            }
        })
    }

    /// The first word of a context of torch's, which is its reference to the tensor.
    ///
    /// # Safety
    ///
    /// torch must have made the export, and its capsule must be live.
    unsafe fn tensor(self) -> usize {
        // SAFETY: torch's context is the allocation that holds the record, so it is longer than a word.
        unsafe { *(self.context as *const usize) }
    }
}

/// One library's deleters, each with whether its contexts are as this module expects.
type Deleters = Vec<(usize, bool)>;

/// What was exported, if `base` is the base of an array that came through DLPack from NumPy or from `torch`.
pub fn exported<'py>(
    base: &Bound<'py, PyAny>,
    torch: Option<&Bound<'py, PyAny>>,
) -> PyResult<Option<Bound<'py, PyAny>>> {
    static OF_NUMPY: PyOnceLock<Deleters> = PyOnceLock::new();
    static OF_TORCH: PyOnceLock<Deleters> = PyOnceLock::new();
    let py = base.py();
    let Some(export) = Export::of(base) else { return Ok(None) };
    let made = |deleters: &Deleters| match deleters.iter().find(|(deleter, _)| *deleter == export.deleter) {
        Some((_, false)) => Err(invalid(
            "it came through DLPack from a release of NumPy or torch that hides whether its memory still exists: \
             pass the original, or tensor.numpy()",
        )),
        found => Ok(found.is_some()),
    };
    if made(OF_NUMPY.get_or_try_init(py, || numpys_deleters(py))?)? {
        // SAFETY: NumPy's context is the array, which the capsule keeps alive.
        return Ok(Some(unsafe { Bound::from_borrowed_ptr(py, export.context as *mut ffi::PyObject) }));
    }
    let Some(torch) = torch else { return Ok(None) };
    if !made(OF_TORCH.get_or_try_init(py, || torchs_deleters(torch))?)? {
        return Ok(None);
    }
    // SAFETY: torch made the export, and `base` keeps it alive, with its tensor.
    match unsafe { wrap_tensor(torch, export.tensor()) } {
        // torch refuses a tensor that has elements and no memory.
        Err(error) if error.is_instance_of::<PyRuntimeError>(py) => {
            Err(invalid("its memory was freed or resized"))
        }
        wrapped => wrapped.map(Some),
    }
}

/// The Python object for a `TensorImpl`.
///
/// # Safety
///
/// A live one must be at `address`.
pub unsafe fn wrap_tensor<'py>(torch: &Bound<'py, PyAny>, address: usize) -> PyResult<Bound<'py, PyAny>> {
    let py = torch.py();
    // SAFETY: the GIL is held. The capsule owns nothing, and goes before this returns.
    let tensor = unsafe {
        let capsule = ffi::PyCapsule_New(address as *mut c_void, std::ptr::null(), None);
        Bound::from_owned_ptr_or_err(py, capsule)?.cast_into::<PyCapsule>()?
    };
    torch.getattr(intern!(py, "_C"))?.getattr(intern!(py, "_wrap_tensor_impl"))?.call1((tensor,))
}

/// A tensor in host memory to try exports on, whatever torch's default device is.
pub fn own_tensor<'py>(torch: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    torch.call_method1("from_numpy", (torch.py().import("numpy")?.call_method1("zeros", (2,))?,))
}

fn numpys_deleters(py: Python<'_>) -> PyResult<Deleters> {
    let array = py.import("numpy")?.call_method1("zeros", (2,))?;
    deleters(&array, |export| export.context == array.as_ptr().addr())
}

fn torchs_deleters(torch: &Bound<'_, PyAny>) -> PyResult<Deleters> {
    let tensor = own_tensor(torch)?;
    let address: usize = tensor.getattr("_cdata")?.extract()?;
    // SAFETY: torch made the export, and `deleters` keeps its capsule.
    deleters(&tensor, |export| export.context != 0 && unsafe { export.tensor() } == address)
}

fn deleters(source: &Bound<'_, PyAny>, leads_to_source: impl Fn(Export) -> bool) -> PyResult<Deleters> {
    let (py, names) = (source.py(), pyo3::types::PyDict::new(source.py()));
    py.run(IMPORTS, Some(&names), None)?;
    let capsules: Vec<Bound<'_, PyAny>> = names.as_any().get_item("imports")?.call1((source,))?.extract()?;
    Ok(capsules
        .iter()
        .filter_map(Export::of)
        .map(|export| (export.deleter, leads_to_source(export)))
        .collect())
}
