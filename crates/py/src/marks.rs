//! Telling in a few nanoseconds that a torch tensor is as it was. See `journal/many-tensors.md`.
//!
//! This reads the `c10::TensorImpl` behind the Python object. Its layout is private, so it is first learnt from tensors
//! of our own. A mark only ever spares a second look at a tensor that has passed one. Without it, torch is asked.

use pyo3::{ffi, prelude::*, sync::PyOnceLock, types::PyList};
use reshard_plan::prefetch;

use crate::storage_fields::{Fields, Head};

/// A `TensorImpl` has room for this many sizes, and then for as many strides.
const INLINE_DIMS: usize = 5;
/// Where the pointer to it may be in a Python object, and where its [`Tail`] may be in it, in words.
const POINTER_WORDS: std::ops::Range<usize> = 2..4;
const TAIL_WORDS: std::ops::Range<usize> = 6..9;
/// Its storage comes after its class and its counts.
const STORAGE_WORD: usize = 2;
/// Looking at this many tensors takes longer than memory does to answer.
const PREFETCH_TENSORS: usize = 8;

/// Tensors that differ in all that a mark has, each with the key set by which torch dispatches on it.
const SAMPLES: &std::ffi::CStr = c"
import torch

flat = torch.empty(4000, dtype=torch.int16, device='cpu')
tensors = [flat.as_strided((3, 5, 7), (997, 101, 11), 13), flat.view(torch.float16)[6:].as_strided((2,) * 5, (89, 31, 9, 3, 1))]
tensors += [torch._neg_view(tensors[1]), torch.empty(2, dtype=torch.float16, device='meta')]
samples = [
    (it, it._cdata, it.untyped_storage()._cdata, [it.ndim, *it.shape], it.stride(), it.storage_offset(),
     torch._C._dispatch_keys(it).raw_repr())
    for it in tensors
]
";

type Sample<'py> = (Bound<'py, PyAny>, usize, usize, Vec<usize>, Vec<usize>, usize, u64);

/// How a `TensorImpl` ends.
#[derive(Clone, Copy, PartialEq)]
#[repr(C)]
struct Tail {
    dims: usize,
    sizes: [usize; INLINE_DIMS],
    strides: [usize; INLINE_DIMS],
    storage_offset: usize,
    elements: usize,
    dtype: u16,
    device: [u8; 3],
    flags: [u8; 3],
    /// It says whether the tensor is dense, negated, conjugated or wrapped.
    key_set: u64,
}

/// Equal for two tensors only if they are the same memory, owned in the same way and read in the same way.
#[derive(Clone, Copy, PartialEq)]
pub struct Mark {
    tail: Tail,
    /// Its storage's address, size and deleter.
    storage: [usize; 3],
}

impl Mark {
    /// Whether they are equal, leaving aside who frees the memory.
    pub fn is_but_for_its_owner(&self, other: &Self) -> bool {
        self.tail == other.tail && self.storage[..2] == other.storage[..2]
    }
}

/// Where this torch has what a [`Mark`] needs.
pub struct Marker {
    /// `Tensor` and `Parameter`. A subclass may answer otherwise than its fields do.
    classes: [Py<PyAny>; 2],
    pointer_word: usize,
    tail_word: usize,
    pub fields: Fields,
}

impl Marker {
    /// It is `None` for a torch with another layout. torch must have been imported.
    pub fn get(py: Python<'_>) -> PyResult<Option<&'static Self>> {
        static MARKER: PyOnceLock<Option<Marker>> = PyOnceLock::new();
        MARKER.get_or_try_init(py, || crate::origins::or_default(py, Self::probe(py))).map(Option::as_ref)
    }

    fn probe(py: Python<'_>) -> PyResult<Option<Self>> {
        let (torch, names) = (py.import("torch")?, pyo3::types::PyDict::new(py));
        py.run(SAMPLES, Some(&names), None)?;
        let samples: Vec<Sample<'_>> = names.as_any().get_item("samples")?.extract()?;
        let (first, address, _, dims_and_sizes, ..) = &samples[0];
        // SAFETY: the sample is live. Its Python object and its `TensorImpl` both go on for more words than are read.
        let word = |start: usize, at: usize| unsafe { *(start as *const usize).add(at) };
        let pointer_word =
            POINTER_WORDS.into_iter().find(|&at| word(first.as_ptr() as usize, at) == *address);
        let is_tail = |&at: &usize| (at..).zip(dims_and_sizes).all(|(at, &it)| word(*address, at) == it);
        let (Some(pointer_word), Some(tail_word), Some(fields)) =
            (pointer_word, TAIL_WORDS.into_iter().find(is_tail), Fields::probe(&torch)?)
        else {
            return Ok(None);
        };
        let classes =
            [torch.getattr("Tensor")?, torch.getattr("nn")?.getattr("Parameter")?].map(Bound::unbind);
        let marker = Self { classes, pointer_word, tail_word, fields };
        let tail_if_right = |(tensor, _, storage, sizes, strides, offset, keys): &Sample<'_>| {
            let (Mark { tail, .. }, head) = marker.read(tensor)?;
            let found = (
                head.addr(),
                &tail.sizes[..tail.dims],
                &tail.strides[..tail.dims],
                tail.storage_offset,
                tail.key_set,
            );
            (found == (*storage, &sizes[1..], &strides[..], *offset, *keys)).then_some(tail)
        };
        let tails: Option<Vec<_>> = samples.iter().map(tail_if_right).collect();
        let tells_apart = |it: Vec<Tail>| {
            it[0].dtype != it[1].dtype
                && it[1].dtype == it[3].dtype
                && it[0].device == it[1].device
                && it[1].device != it[3].device
        };
        Ok(tails.is_some_and(tells_apart).then_some(marker))
    }

    /// A plain tensor's `TensorImpl`.
    #[inline]
    fn words(&self, tensor: &Bound<'_, PyAny>) -> Option<*const usize> {
        let class = tensor.get_type_ptr().cast::<ffi::PyObject>();
        let is_plain = self.classes.iter().any(|it| it.as_ptr() == class);
        // SAFETY: the tensor is live, and has the layout that the probe found.
        is_plain.then(|| unsafe { *tensor.as_ptr().cast::<*const usize>().add(self.pointer_word) })
    }

    /// Asks for what will be read of later tensors in a list. Each has its fields in two allocations of its own.
    #[inline]
    pub fn prefetch_after(&self, tensors: &Bound<'_, PyList>, at: usize) {
        if at + 2 * PREFETCH_TENSORS >= tensors.len() {
            return;
        }
        let ahead = |count| self.words(&tensors.get_item(at + count).ok()?);
        if let Some(words) = ahead(2 * PREFETCH_TENSORS) {
            [16, 80, 144, 168].into_iter().for_each(|at| prefetch(words.cast::<u8>().wrapping_add(at)));
        }
        if let Some(words) = ahead(PREFETCH_TENSORS) {
            // SAFETY: the list keeps the tensor alive, and it has the layout that the probe found.
            let head = unsafe { *words.add(STORAGE_WORD) } as *const u8;
            [8, 56, 88].into_iter().for_each(|at| prefetch(head.wrapping_add(at)));
        }
    }

    /// A plain tensor's mark and its storage, unless it has no storage or too many dimensions.
    #[inline]
    pub fn read(&self, tensor: &Bound<'_, PyAny>) -> Option<(Mark, *mut Head)> {
        let words = self.words(tensor)?;
        // SAFETY: the tensor is live, and has the layout that the probe found. All bits are valid for these fields.
        unsafe {
            let head = *words.add(STORAGE_WORD) as *mut Head;
            let mut tail = words.add(self.tail_word).cast::<Tail>().read();
            if head.is_null() || tail.dims > INLINE_DIMS {
                return None;
            }
            // The flags follow from the rest, or don't bear on the elements.
            tail.flags = [0; 3];
            for unused in tail.dims..INLINE_DIMS {
                (tail.sizes[unused], tail.strides[unused]) = (0, 0);
            }
            Some((Mark { tail, storage: (*head).mark() }, head))
        }
    }
}

/// The marks of some tensors. It keeps none of them alive.
#[pyclass(frozen, module = "reshard._native")]
pub struct Marks(Option<(&'static Marker, Vec<Mark>)>);

#[pymethods]
impl Marks {
    #[new]
    fn new(tensors: &Bound<'_, PyList>) -> PyResult<Self> {
        let read = |marker: &'static Marker| {
            Some((marker, tensors.iter().map(|it| Some(marker.read(&it)?.0)).collect::<Option<_>>()?))
        };
        Ok(Self(Marker::get(tensors.py())?.and_then(read)))
    }

    /// Whether these tensors are certain to be as those were.
    fn fit(&self, tensors: &Bound<'_, PyList>) -> bool {
        self.0.as_ref().is_some_and(|(marker, marks)| {
            let fits = |(at, (tensor, mark))| {
                marker.prefetch_after(tensors, at);
                marker.read(&tensor).is_some_and(|(found, _)| &found == mark)
            };
            tensors.len() == marks.len() && tensors.iter().zip(marks).enumerate().all(fits)
        })
    }
}
