//! Where an array's elements are right now, and whether that memory still exists.

use std::{ops::Range, sync::Arc};

use numpy::{
    PyUntypedArray, PyUntypedArrayMethods,
    npyffi::{_PyArray_GET_ITEM_DATA, NPY_ARRAY_OWNDATA, NPY_ARRAY_WRITEABLE},
};
use pyo3::{
    buffer::PyUntypedBuffer,
    ffi, intern,
    prelude::*,
    sync::PyOnceLock,
    types::{PyDict, PyMemoryView, PyTuple, PyWeakrefReference},
};
use smallvec::SmallVec;

use crate::{
    dlpack,
    error::invalid,
    marks::Marker,
    origins,
    plain_loans::PlainLoan,
    storage_fields,
    storages::{self, Loan},
};

type Dims<T> = SmallVec<[T; 4]>;

/// An array's place in memory.
#[derive(Clone)]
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
    pub lender: Lender<'py>,
}

/// Keeps an array's memory in place until it is dropped.
#[allow(dead_code, reason = "the fields do their work by existing")]
pub enum Lender<'py> {
    /// NumPy refuses to resize an array that has a weak reference, even with `refcheck=False`.
    Ndarray(Bound<'py, PyWeakrefReference>),
    /// An `mmap` or a `bytearray` can't be closed or resized while it is exported.
    Buffer(PyUntypedBuffer),
    /// A tensor's storage.
    Storage(Bound<'py, PyAny>, Option<Arc<Loan>>),
    /// The same, if its memory is from torch's own host allocator.
    Plain(PlainLoan<'py>),
    /// An earlier array's lender has the same storage.
    Another,
    /// A foreign object that a NumPy array is based on.
    Object(Bound<'py, PyAny>),
}

impl Lender<'_> {
    /// Whether the array has been given other memory while this kept the old.
    pub fn has_moved(&self) -> PyResult<bool> {
        match self {
            Self::Storage(storage, Some(loan)) => loan.has_moved(storage.py()),
            Self::Plain(loan) => Ok(loan.has_moved()),
            _ => Ok(false),
        }
    }

    /// Whether the memory may be read-only although the array says that it isn't. torch has no such flag.
    pub fn may_be_read_only(&self) -> PyResult<bool> {
        match self {
            Self::Storage(storage, Some(loan)) => loan.is_foreign(storage.py()),
            Self::Ndarray(_) | Self::Plain(_) => Ok(false),
            _ => Ok(true),
        }
    }
}

/// `array` is a NumPy array, or else a dense torch tensor in host memory. No Python code runs, except to probe the
/// libraries once. `writes` says that it is a destination.
pub fn find<'py>(array: &Bound<'py, PyAny>, element_bytes: usize, writes: bool) -> PyResult<Found<'py>> {
    let allocated = match array.cast::<PyUntypedArray>() {
        Ok(array) => find_ndarray(array, writes)?,
        Err(_) => find_tensor(array, element_bytes, writes)?,
    };
    check_allocated(allocated, element_bytes)
}

fn check_allocated((found, allocation): Allocated<'_>, element_bytes: usize) -> PyResult<Found<'_>> {
    if allocation.is_some_and(|allocation| !found.geometry.lies_in(allocation, element_bytes)) {
        return Err(invalid("its memory was freed or resized"));
    }
    Ok(found)
}

/// An array, and the addresses that its lender has, if those can be known.
type Allocated<'py> = (Found<'py>, Option<Range<usize>>);

fn find_ndarray<'py>(array: &Bound<'py, PyUntypedArray>, writes: bool) -> PyResult<Allocated<'py>> {
    let Header { address, flags, .. } = header(array);
    let geometry = Geometry { address, size: array.shape().into(), strides: array.strides().into() };
    let (lender, allocation) = owner_of(array.clone(), writes)?;
    let writable = flags & NPY_ARRAY_WRITEABLE != 0;
    Ok((Found { geometry, dtype: array.dtype().into_any(), writable, lender }, allocation))
}

/// A view isn't told when the array that it is based on moves.
fn owner_of(
    mut array: Bound<'_, PyUntypedArray>,
    writes: bool,
) -> PyResult<(Lender<'_>, Option<Range<usize>>)> {
    loop {
        let Header { address, flags, base } = header(&array);
        if flags & NPY_ARRAY_OWNDATA != 0 {
            let bytes = array.len() * numpy::PyArrayDescrMethods::itemsize(&array.dtype());
            return Ok((Lender::Ndarray(PyWeakrefReference::new(&array)?), Some(address..address + bytes)));
        }
        let Some(base) = base else { return Ok((Lender::Object(array.into_any()), None)) };
        let torch = torch(base.py())?;
        let base = dlpack::exported(&base, torch.as_ref())?.unwrap_or(base);
        if let Some(base) = array_behind(&base) {
            array = base;
            continue;
        }
        if torch.is_some_and(|torch| is_tensor(&base, &torch)) {
            let (lender, allocation) = storage_of(&base, writes)?;
            return Ok((lender, Some(allocation)));
        }
        // SAFETY: `base` is a live object, and the GIL is held.
        if unsafe { ffi::PyObject_CheckBuffer(base.as_ptr()) } == 0 {
            return Ok((Lender::Object(base), None));
        }
        // PyO3 takes only a buffer that has a shape and strides. A scalar's has neither, and ctypes gives no strides.
        let mut view = PyMemoryView::from(&base)?.into_any();
        if view.getattr(intern!(base.py(), "ndim"))?.extract::<usize>()? == 0 {
            view = view.call_method1("cast", ("B",))?;
        }
        let buffer = PyUntypedBuffer::get(&view)?;
        let start = buffer.buf_ptr() as usize;
        let allocation = buffer.is_c_contiguous().then(|| start..start + buffer.len_bytes());
        return Ok((Lender::Buffer(buffer), allocation));
    }
}

/// The array that a view's base is, or stands for. `frombuffer` puts a memoryview between them, and `as_strided` an
/// object of its own.
fn array_behind<'py>(base: &Bound<'py, PyAny>) -> Option<Bound<'py, PyUntypedArray>> {
    let py = base.py();
    if let Ok(array) = base.cast::<PyUntypedArray>() {
        return Some(array.clone());
    }
    let behind = if base.is_instance_of::<PyMemoryView>() {
        base.getattr(intern!(py, "obj"))
    } else if base.get_type().name().is_ok_and(|name| name == "DummyArray") {
        base.getattr(intern!(py, "base"))
    } else {
        return None;
    };
    behind.ok()?.cast_into().ok()
}

/// The module, if it has been imported, as it has by whoever has a tensor.
fn torch(py: Python<'_>) -> PyResult<Option<Bound<'_, PyAny>>> {
    static MODULES: PyOnceLock<Py<PyDict>> = PyOnceLock::new();
    Ok(MODULES.import(py, "sys", "modules")?.get_item(intern!(py, "torch"))?.filter(|it| !it.is_none()))
}

fn is_tensor(object: &Bound<'_, PyAny>, torch: &Bound<'_, PyAny>) -> bool {
    let class = torch.getattr(intern!(object.py(), "Tensor"));
    class.is_ok_and(|class| object.get_type().mro().iter().any(|base| base.is(&class)))
}

fn storage_of<'py>(tensor: &Bound<'py, PyAny>, writes: bool) -> PyResult<(Lender<'py>, Range<usize>)> {
    let storage = tensor.call_method0(intern!(tensor.py(), "untyped_storage"))?;
    if let Some(torch) = torch(tensor.py())? {
        origins::check(&storage, &torch, writes)?;
    }
    if let Some(marker) = Marker::get(tensor.py())? {
        // This parts it from its lazy clones.
        storage.call_method0(intern!(tensor.py(), "data_ptr"))?;
        // SAFETY: the head is the storage's.
        let loan = unsafe { PlainLoan::take(marker.fields, &storage, storage_fields::head(&storage)?) };
        if let Some(loan) = loan {
            let allocation = loan.addresses();
            return Ok((Lender::Plain(loan), allocation));
        }
    }
    let (allocation, loan) = Loan::take(&storage)?;
    Ok((Lender::Storage(storage, loan), allocation))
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

fn find_tensor<'py>(
    tensor: &Bound<'py, PyAny>,
    element_bytes: usize,
    writes: bool,
) -> PyResult<Allocated<'py>> {
    let (lender, allocation) = storage_of(tensor, writes)?;
    Ok((describe_tensor(tensor, element_bytes, lender)?, Some(allocation)))
}

/// [`find`] for a tensor on a device. Its memory is not borrowed, since the host never touches it.
pub fn find_on_device<'py>(tensor: &Bound<'py, PyAny>, element_bytes: usize) -> PyResult<Found<'py>> {
    let storage = tensor.call_method0(intern!(tensor.py(), "untyped_storage"))?;
    let allocation = storages::addresses(&storage, true)?;
    let found = describe_tensor(tensor, element_bytes, Lender::Storage(storage, None))?;
    check_allocated((found, Some(allocation)), element_bytes)
}

fn describe_tensor<'py>(
    tensor: &Bound<'py, PyAny>,
    element_bytes: usize,
    lender: Lender<'py>,
) -> PyResult<Found<'py>> {
    let py = tensor.py();
    let dims = |tuple: Bound<'py, PyAny>| -> PyResult<Dims<usize>> {
        tuple.cast::<PyTuple>()?.iter_borrowed().map(|len| len.extract()).collect()
    };
    let strides = dims(tensor.call_method0(intern!(py, "stride"))?)?;
    let geometry = Geometry {
        address: tensor.call_method0(intern!(py, "data_ptr"))?.extract()?,
        size: dims(tensor.getattr(intern!(py, "shape"))?)?,
        strides: strides.iter().map(|stride| stride.wrapping_mul(element_bytes) as isize).collect(),
    };
    let dtype = tensor.getattr(intern!(py, "dtype"))?;
    Ok(Found { geometry, dtype, writable: true, lender })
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

    /// Whether its span meets any of `addresses`, which are in order.
    pub fn reaches(&self, addresses: &[Range<usize>], element_bytes: usize) -> bool {
        self.span(element_bytes).is_some_and(|span| {
            let next = addresses.partition_point(|range| range.end as i128 <= span.start);
            addresses.get(next).is_some_and(|range| (range.start as i128) < span.end)
        })
    }

    fn lies_in(&self, allocation: Range<usize>, element_bytes: usize) -> bool {
        let allocation = allocation.start as i128..allocation.end as i128;
        self.span(element_bytes)
            .is_none_or(|span| allocation.start <= span.start && span.end <= allocation.end)
    }
}
