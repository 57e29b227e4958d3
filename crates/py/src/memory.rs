//! Where an array's elements are right now, and whether that memory still exists.

use std::ops::Range;

use numpy::{
    PyUntypedArray, PyUntypedArrayMethods,
    npyffi::{_PyArray_GET_ITEM_DATA, NPY_ARRAY_OWNDATA, NPY_ARRAY_WRITEABLE},
};
use pyo3::{
    buffer::PyUntypedBuffer,
    ffi, intern,
    prelude::*,
    types::{PyTuple, PyWeakrefReference},
};
use smallvec::SmallVec;

use crate::error::invalid;

type Dims<T> = SmallVec<[T; 4]>;

/// An array's place in memory.
pub struct Geometry {
    pub address: usize,
    pub size: Dims<usize>,
    /// In bytes.
    pub strides: Dims<isize>,
}

/// An array as it is now.
pub struct Found<'py> {
    pub geometry: Geometry,
    pub dtype: Bound<'py, PyAny>,
    pub writable: bool,
    pub owner: Owner<'py>,
}

/// Keeps an array's memory in place until it is dropped.
#[allow(dead_code, reason = "the fields do their work by existing")]
pub enum Owner<'py> {
    /// NumPy refuses to resize an array that has a weak reference, even with `refcheck=False`.
    Ndarray(Bound<'py, PyWeakrefReference>),
    /// An `mmap` or a `bytearray` can't be closed or resized while it is exported.
    Buffer(PyUntypedBuffer),
    /// A tensor's storage, or a foreign object that a NumPy array is based on.
    Object(Bound<'py, PyAny>),
}

/// `array` is a NumPy array, or else a dense torch tensor in host memory. No Python code runs.
pub fn find<'py>(array: &Bound<'py, PyAny>, element_bytes: usize) -> PyResult<Found<'py>> {
    let (found, allocation) = match array.cast::<PyUntypedArray>() {
        Ok(array) => find_ndarray(array)?,
        Err(_) => find_tensor(array, element_bytes)?,
    };
    if allocation.is_some_and(|allocation| !found.geometry.lies_in(allocation, element_bytes)) {
        return Err(invalid("its memory was freed or resized"));
    }
    Ok(found)
}

/// An array, and the addresses that its owner has, if those can be known.
type Allocated<'py> = (Found<'py>, Option<Range<usize>>);

fn find_ndarray<'py>(array: &Bound<'py, PyUntypedArray>) -> PyResult<Allocated<'py>> {
    let Header { address, flags, .. } = header(array);
    let geometry = Geometry { address, size: array.shape().into(), strides: array.strides().into() };
    let (owner, allocation) = owner_of(array.clone())?;
    let writable = flags & NPY_ARRAY_WRITEABLE != 0;
    Ok((Found { geometry, dtype: array.dtype().into_any(), writable, owner }, allocation))
}

/// A view isn't told when the array that it is based on moves.
fn owner_of(mut array: Bound<'_, PyUntypedArray>) -> PyResult<(Owner<'_>, Option<Range<usize>>)> {
    loop {
        let Header { address, flags, base } = header(&array);
        if flags & NPY_ARRAY_OWNDATA != 0 {
            let bytes = array.len() * numpy::PyArrayDescrMethods::itemsize(&array.dtype());
            return Ok((Owner::Ndarray(PyWeakrefReference::new(&array)?), Some(address..address + bytes)));
        }
        let Some(base) = base else { return Ok((Owner::Object(array.into_any()), None)) };
        if let Ok(base) = base.cast::<PyUntypedArray>() {
            array = base.clone();
            continue;
        }
        // SAFETY: `base` is a live object, and the GIL is held.
        if unsafe { ffi::PyObject_CheckBuffer(base.as_ptr()) } == 0 {
            return Ok((Owner::Object(base), None));
        }
        let buffer = PyUntypedBuffer::get(&base)?;
        let start = buffer.buf_ptr() as usize;
        let allocation = buffer.is_c_contiguous().then(|| start..start + buffer.len_bytes());
        return Ok((Owner::Buffer(buffer), allocation));
    }
}

struct Header<'py> {
    address: usize,
    flags: i32,
    base: Option<Bound<'py, PyAny>>,
}

fn header<'py>(array: &Bound<'py, PyUntypedArray>) -> Header<'py> {
    // SAFETY: `array` is a live ndarray, its base is null or a live object, and the GIL is held.
    unsafe {
        let fields = &*_PyArray_GET_ITEM_DATA(array.as_array_ptr());
        let base = Bound::from_borrowed_ptr_or_opt(array.py(), fields.base);
        Header { address: fields.data as usize, flags: fields.flags, base }
    }
}

fn find_tensor<'py>(tensor: &Bound<'py, PyAny>, element_bytes: usize) -> PyResult<Allocated<'py>> {
    let py = tensor.py();
    let number = |of: &Bound<'py, PyAny>, name| of.call_method0(name)?.extract::<usize>();
    let dims = |tuple: Bound<'py, PyAny>| -> PyResult<Dims<usize>> {
        tuple.cast::<PyTuple>()?.iter_borrowed().map(|len| len.extract()).collect()
    };
    let strides = dims(tensor.call_method0(intern!(py, "stride"))?)?;
    let geometry = Geometry {
        address: number(tensor, intern!(py, "data_ptr"))?,
        size: dims(tensor.getattr(intern!(py, "shape"))?)?,
        strides: strides.iter().map(|stride| stride.wrapping_mul(element_bytes) as isize).collect(),
    };
    let storage = tensor.call_method0(intern!(py, "untyped_storage"))?;
    let start = number(&storage, intern!(py, "data_ptr"))?;
    let bytes = if start == 0 { 0 } else { number(&storage, intern!(py, "nbytes"))? };
    let dtype = tensor.getattr(intern!(py, "dtype"))?;
    Ok((Found { geometry, dtype, writable: true, owner: Owner::Object(storage) }, Some(start..start + bytes)))
}

impl Geometry {
    pub fn is_empty(&self) -> bool {
        self.size.contains(&0)
    }

    /// From the address of the lowest byte to just past the highest, unless it has no elements.
    pub fn span(&self, element_bytes: usize) -> Option<Range<i128>> {
        let (mut start, mut end) = (self.address as i128, self.address as i128 + element_bytes as i128);
        for (&len, &stride) in self.size.iter().zip(&self.strides) {
            let reach = (len as i128 - 1) * stride as i128;
            (start, end) = (start + reach.min(0), end + reach.max(0));
        }
        (!self.is_empty()).then_some(start..end)
    }

    fn lies_in(&self, allocation: Range<usize>, element_bytes: usize) -> bool {
        let allocation = allocation.start as i128..allocation.end as i128;
        self.span(element_bytes)
            .is_none_or(|span| allocation.start <= span.start && span.end <= allocation.end)
    }
}
