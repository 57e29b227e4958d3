//! The objects that `gc.freeze()` has hidden from `gc.get_objects()`.
//!
//! Python can only thaw them all and freeze them again, with everything that has been made since. So this reads the
//! collector's own list.

use pyo3::{ffi, prelude::*, types::PyType};

/// The first release of CPython whose lists this hasn't been checked against.
const UNKNOWN_PYTHON: (u8, u8) = (3, 15);
/// The collector's two links lie just before an object, and have flags in their low bits.
const LINK_WORDS: usize = 2;
const LINK_FLAGS: usize = 3;

/// The instances of exactly these classes that the collector lists with `beside`, which are the frozen ones if that is
/// frozen. It gives `None` if it can't tell.
#[pyfunction]
pub fn instances_beside<'py>(
    beside: &Bound<'py, PyType>,
    classes: Vec<Bound<'py, PyType>>,
) -> Option<Vec<Bound<'py, PyAny>>> {
    let py = beside.py();
    // SAFETY: `beside` is live, and the GIL is held.
    if py.version_info() >= UNKNOWN_PYTHON || unsafe { ffi::PyObject_GC_IsTracked(beside.as_ptr()) } == 0 {
        return None;
    }
    let mut classes: Vec<_> = classes.iter().map(Bound::as_type_ptr).collect();
    classes.sort_unstable();
    let (mut object, mut found) = (beside.as_ptr(), Vec::new());
    loop {
        // SAFETY: the list is a ring, which can't change while this has the GIL and runs no Python code. One link is
        // the list's head, and has no object. It is followed by more of the collector's state, which has no class.
        unsafe {
            let next = *object.cast::<usize>().sub(LINK_WORDS) & !LINK_FLAGS;
            object = (next as *mut usize).add(LINK_WORDS).cast();
            if object == beside.as_ptr() {
                return Some(found);
            }
            if classes.binary_search(&ffi::Py_TYPE(object)).is_ok() {
                found.push(Bound::from_borrowed_ptr(py, object));
            }
        }
    }
}
