//! The caller's arrays.

use std::marker::PhantomData;

use reshard_base::{Error, Result};

use crate::{DType, Shard, overlap, region::Dims};

/// An array in memory that the caller owns.
#[derive(Clone, Debug)]
pub struct RawArray {
    /// The element whose indices are all zero. It need not be aligned.
    pub data: *mut u8,
    /// In bytes, one for each dimension. They may be negative, and a source's may be zero.
    pub strides: Vec<isize>,
}

/// One array for each shard, in the shards' order.
#[derive(Debug)]
pub(crate) struct Arrays(Vec<Array>);

// SAFETY: the pointers stand for the borrows that `Sources` and `Destinations` carry, and nothing is
// written through them without `&mut Destinations`.
unsafe impl Send for Arrays {}
// SAFETY: as for `Send`.
unsafe impl Sync for Arrays {}

#[derive(Debug)]
enum Array {
    Contiguous {
        data: *mut u8,
        len: usize,
    },
    /// With the form that it was checked for overlaps in, if it was.
    Strided(RawArray, Option<Form>),
}

/// What a plan expects of an array.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Form {
    pub dtype: DType,
    pub size: Dims,
}

impl Form {
    pub fn of(shard: &Shard) -> Self {
        Self { dtype: shard.dtype, size: Dims::from_slice(&shard.size) }
    }

    fn bytes(&self) -> u64 {
        self.size.iter().product::<u64>() * self.dtype.bytes()
    }
}

impl Arrays {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// An array's address, and its strides unless it is row-major.
    pub fn get(&self, index: u32) -> (*mut u8, Option<&[isize]>) {
        match &self.0[index as usize] {
            Array::Contiguous { data, .. } => (*data, None),
            Array::Strided(array, _) => (array.data, Some(&array.strides)),
        }
    }

    /// Whether two arrays of one form have the same strides.
    #[inline]
    pub fn have_same_strides(&self, a: u32, b: u32) -> bool {
        match (self.get(a).1, self.get(b).1) {
            // A loop is faster than a call of `memcmp` for so few.
            (Some(a), Some(b)) => a.iter().zip(b).all(|(a, b)| a == b),
            (a, b) => a.is_none() && b.is_none(),
        }
    }

    /// Checks that they are one contiguous buffer of at least this length.
    pub fn check_buffer(&self, bytes: u64) -> Result<()> {
        match self.0[..] {
            [Array::Contiguous { len, .. }] if len as u64 >= bytes => Ok(()),
            _ => Err(Error::invalid(format!(
                "a mirror must be one contiguous buffer of {bytes} bytes or more"
            ))),
        }
    }

    /// Checks an array against its shard's form, as far as can be known.
    pub fn check(&self, index: usize, form: &Form) -> Result<()> {
        let found = match &self.0[index] {
            Array::Contiguous { len, .. } if *len as u64 != form.bytes() => format!("{len} bytes"),
            Array::Strided(array, _) if array.strides.len() != form.size.len() => {
                format!("{} dimensions", array.strides.len())
            }
            Array::Strided(_, Some(own)) if own != form => {
                format!("dtype {} and shape {:?}", own.dtype, own.size)
            }
            _ => return Ok(()),
        };
        Err(Error::invalid(format!(
            "its array has {found}, but should have dtype {}, shape {:?} and {} bytes",
            form.dtype,
            form.size,
            form.bytes()
        )))
    }
}

pub(crate) fn check_count(arrays: usize, shards: usize) -> Result<()> {
    if arrays != shards {
        return Err(Error::invalid(format!("there are {arrays} arrays for {shards} shards")));
    }
    Ok(())
}

/// A writer's arrays, one for each shard, in the shards' order.
#[derive(Debug)]
pub struct Sources<'a>(pub(crate) Arrays, PhantomData<&'a [u8]>);

impl<'a> Sources<'a> {
    /// Row-major arrays.
    pub fn contiguous(arrays: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let array = |bytes: &[u8]| Array::Contiguous { data: bytes.as_ptr().cast_mut(), len: bytes.len() };
        Self(Arrays(arrays.into_iter().map(array).collect()), PhantomData)
    }

    /// Arrays with any strides.
    ///
    /// # Safety
    /// Each array must have the size and dtype of its shard in every plan that it is used with. Its elements
    /// must be readable for `'a`, and not be written during a call that takes these sources.
    pub unsafe fn strided(arrays: Vec<RawArray>) -> Self {
        Self(Arrays(arrays.into_iter().map(|array| Array::Strided(array, None)).collect()), PhantomData)
    }

    /// An array's bytes, if it is row-major with no gaps.
    ///
    /// # Safety
    /// The array must have passed [`Arrays::check`] with this form, which must not be empty.
    pub(crate) unsafe fn row_major(&self, index: u32, form: &Form) -> Option<&[u8]> {
        let (data, strides) = self.0.get(index);
        let is_row_major = |strides: &[isize]| {
            let mut expected = form.dtype.bytes();
            form.size.iter().zip(strides).rev().all(|(&len, &stride)| {
                let fits = len == 1 || stride == expected as isize;
                expected *= len;
                fits
            })
        };
        // SAFETY: the array has this form and no gaps, so it is these bytes, which the sources borrow.
        strides
            .is_none_or(is_row_major)
            .then(|| unsafe { std::slice::from_raw_parts(data, form.bytes() as usize) })
    }
}

/// A reader's arrays, one for each shard, in the shards' order.
#[derive(Debug)]
pub struct Destinations<'a>(pub(crate) Arrays, PhantomData<&'a mut [u8]>);

impl<'a> Destinations<'a> {
    /// Row-major arrays.
    pub fn contiguous(arrays: impl IntoIterator<Item = &'a mut [u8]>) -> Self {
        let array = |bytes: &mut [u8]| Array::Contiguous { data: bytes.as_mut_ptr(), len: bytes.len() };
        Self(Arrays(arrays.into_iter().map(array).collect()), PhantomData)
    }

    /// Arrays with any strides. They may interleave, but are refused if any two elements share a byte.
    ///
    /// # Safety
    /// Each array must have its shard's size and dtype. Its elements must be writable for `'a`, and not be
    /// read or written by anything else during a call that takes these destinations.
    pub unsafe fn strided(shards: &[Shard], arrays: Vec<RawArray>) -> Result<Self> {
        check_count(arrays.len(), shards.len())?;
        overlap::check(shards, &arrays)?;
        let array = |(array, shard)| Array::Strided(array, Some(Form::of(shard)));
        Ok(Self(Arrays(arrays.into_iter().zip(shards).map(array).collect()), PhantomData))
    }
}
