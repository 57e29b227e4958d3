//! The caller's arrays.

use std::{marker::PhantomData, ops::Range, sync::Arc};

use reshard_base::{Checksum, Context, Error, Result};

use super::Buffer;
use crate::{DType, Shard, codec::Interner, names::Names, overlap, region::Dims};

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
pub(crate) struct Arrays {
    /// Each array's address, and the number of its kind. A model has few kinds.
    all: Vec<(*mut u8, u32)>,
    kinds: Interner<Kind>,
}

// SAFETY: the pointers stand for the borrows that `Sources` and `Destinations` carry, and nothing is
// written through them without `&mut Destinations`.
unsafe impl Send for Arrays {}
// SAFETY: as for `Send`.
unsafe impl Sync for Arrays {}

/// All that is known of an array but its address.
#[derive(Debug, PartialEq, Eq, Hash)]
enum Kind {
    /// With its length in bytes.
    Contiguous(usize),
    /// With the form that it was checked for overlaps in, if it was.
    Strided(Vec<isize>, Option<Form>),
}

/// What a plan expects of an array.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Form {
    pub dtype: DType,
    pub size: Dims,
}

impl Form {
    fn of(shard: &Shard) -> Self {
        Self { dtype: shard.dtype, size: Dims::from_slice(&shard.size) }
    }

    pub fn bytes(&self) -> u64 {
        self.size.iter().product::<u64>() * self.dtype.bytes()
    }
}

/// The form of every shard's array, and its tensor's name for errors.
#[derive(Clone, Debug)]
pub(crate) struct Forms {
    distinct: Interner<Form>,
    numbers: Vec<u32>,
    /// In the shards' order, so not for searching.
    names: Names,
}

impl Forms {
    pub fn of(shards: &[Shard]) -> Self {
        let (mut distinct, mut names) = (Interner::default(), Names::default());
        let numbers = shards.iter().map(|shard| distinct.insert_full(Form::of(shard)).0 as u32).collect();
        shards.iter().for_each(|shard| names.push(&shard.name));
        Self { distinct, numbers, names }
    }

    pub fn get(&self, shard: u32) -> &Form {
        &self.distinct[self.numbers[shard as usize] as usize]
    }

    pub fn iter(&self) -> impl Iterator<Item = &Form> {
        self.numbers.iter().map(|&number| &self.distinct[number as usize])
    }

    pub fn name(&self, shard: u32) -> &str {
        self.names.get(shard as usize)
    }

    pub fn check(&self, arrays: &Arrays) -> Result<()> {
        self.check_some(arrays, 0..self.numbers.len() as u32)
    }

    /// Checks the number of arrays, and the arrays of some shards.
    pub fn check_some(&self, arrays: &Arrays, mut shards: impl Iterator<Item = u32>) -> Result<()> {
        check_count(arrays.all.len(), self.numbers.len())?;
        shards.try_for_each(|shard| {
            arrays.check(shard as usize, self.get(shard)).context(|| format!("tensor {:?}", self.name(shard)))
        })
    }
}

impl Arrays {
    fn new(arrays: impl Iterator<Item = (*mut u8, Kind)>) -> Self {
        let (mut kinds, mut last) = (Interner::default(), 0);
        let number = |(data, kind)| {
            if kinds.get_index(last) != Some(&kind) {
                last = kinds.insert_full(kind).0;
            }
            (data, last as u32)
        };
        Self { all: arrays.map(number).collect(), kinds }
    }

    fn kind(&self, index: usize) -> &Kind {
        &self.kinds[self.all[index].1 as usize]
    }

    /// The address and length of the only array, if that is a contiguous buffer of at least this length.
    fn buffer(&self, bytes: u64) -> Result<(*mut u8, usize)> {
        match (&self.all[..], self.kinds.first()) {
            (&[(data, _)], Some(&Kind::Contiguous(len))) if len as u64 >= bytes => Ok((data, len)),
            _ => Err(Error::invalid(format!(
                "a mirror must be one contiguous buffer of {bytes} bytes or more"
            ))),
        }
    }

    /// Checks an array against its shard's form, as far as can be known.
    fn check(&self, index: usize, form: &Form) -> Result<()> {
        let found = match self.kind(index) {
            Kind::Contiguous(len) if *len as u64 != form.bytes() => format!("{len} bytes"),
            Kind::Strided(strides, _) if strides.len() != form.size.len() => {
                format!("{} dimensions", strides.len())
            }
            Kind::Strided(_, Some(own)) if own != form => {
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

/// Borrowed arrays, with the forms that a plan expects of them.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Held<'a> {
    arrays: &'a Arrays,
    pub forms: &'a Forms,
    pub(super) is_writable: bool,
}

impl<'a> Held<'a> {
    /// Whether two shards have the same form, and their arrays the same strides.
    #[inline]
    pub fn are_alike(self, a: u32, b: u32) -> bool {
        let numbers = |shard: u32| (self.arrays.all[shard as usize].1, self.forms.numbers[shard as usize]);
        numbers(a) == numbers(b)
    }

    #[inline]
    pub(super) fn address(self, shard: u32) -> *mut u8 {
        self.arrays.all[shard as usize].0
    }

    /// An array's form, and its strides unless it is contiguous.
    ///
    /// # Panics
    /// If it doesn't fit the form.
    pub(super) fn checked(self, shard: u32) -> (&'a Form, Option<&'a [isize]>) {
        let form = self.forms.get(shard);
        self.arrays.check(shard as usize, form).expect("the arrays fit the plan");
        match self.arrays.kind(shard as usize) {
            Kind::Contiguous(_) => (form, None),
            Kind::Strided(strides, _) => (form, Some(strides)),
        }
    }

    /// That of all arrays' elements, each array in row-major order.
    pub fn checksum(self) -> u64 {
        const CHUNK_BYTES: usize = 1 << 16;
        let (mut sum, mut chunk, mut filled) = (Checksum::default(), vec![0; CHUNK_BYTES], 0);
        for shard in 0..self.arrays.all.len() as u32 {
            self.for_runs(shard, |mut from, mut left| {
                while left > 0 {
                    let len = left.min(CHUNK_BYTES - filled);
                    // SAFETY: the run is of a borrowed array. It is copied, since another process may be writing it.
                    unsafe { from.copy_to_nonoverlapping(chunk[filled..][..len].as_mut_ptr(), len) };
                    (from, left, filled) = (from.wrapping_add(len), left - len, (filled + len) % CHUNK_BYTES);
                    if filled == 0 {
                        sum.update(&chunk);
                    }
                }
            });
        }
        sum.update(&chunk[..filled]);
        sum.finish()
    }

    /// Gives the address and length of each gapless run of an array, in row-major order.
    fn for_runs(self, shard: u32, mut visit: impl FnMut(*const u8, usize)) {
        let (form, strides) = self.checked(shard);
        let (Some(mut outer), 1..) = (strides, form.bytes()) else {
            return visit(self.address(shard), form.bytes() as usize);
        };
        let mut run = form.dtype.bytes();
        while let [rest @ .., last] = outer
            && *last == run as isize
        {
            (outer, run) = (rest, run * form.size[rest.len()]);
        }
        for mut index in 0..form.bytes() / run {
            let mut start = self.address(shard);
            for (&len, &stride) in form.size.iter().zip(outer).rev() {
                (start, index) = (start.wrapping_offset((index % len) as isize * stride), index / len);
            }
            visit(start, run as usize);
        }
    }

    /// The bytes of an array that is only read, if it is row-major with no gaps, and not empty.
    pub fn row_major(self, shard: u32) -> Option<&'a [u8]> {
        let (form, strides) = self.checked(shard);
        let is_row_major = |strides: &[isize]| {
            let mut expected = form.dtype.bytes();
            form.size.iter().zip(strides).rev().all(|(&len, &stride)| {
                let fits = len == 1 || stride == expected as isize;
                expected *= len;
                fits
            })
        };
        let is_slice = !self.is_writable && form.bytes() > 0 && strides.is_none_or(is_row_major);
        // SAFETY: the array has this form and no gaps, so it is these bytes, which are borrowed.
        is_slice.then(|| unsafe { std::slice::from_raw_parts(self.address(shard), form.bytes() as usize) })
    }
}

fn check_count(arrays: usize, shards: usize) -> Result<()> {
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
        let array = |bytes: &[u8]| (bytes.as_ptr().cast_mut(), Kind::Contiguous(bytes.len()));
        Self(Arrays::new(arrays.into_iter().map(array)), PhantomData)
    }

    /// Arrays with any strides.
    ///
    /// # Safety
    /// Each array must have the size and dtype of its shard in every plan that it is used with. Its elements
    /// must be readable for `'a`, and not be written during a call that takes these sources.
    pub unsafe fn strided(arrays: Vec<RawArray>) -> Self {
        let array = |array: RawArray| (array.data, Kind::Strided(array.strides, None));
        Self(Arrays::new(arrays.into_iter().map(array)), PhantomData)
    }

    pub(crate) fn held<'b>(&'b self, forms: &'b Forms) -> Held<'b> {
        Held { arrays: &self.0, forms, is_writable: false }
    }
}

/// A reader's arrays, one for each shard, in the shards' order. The count is of those that may lie in a file's mapping.
#[derive(Debug)]
pub struct Destinations<'a>(pub(crate) Arrays, Arc<[Range<usize>]>, PhantomData<&'a mut [u8]>, usize);

impl<'a> Destinations<'a> {
    /// Row-major arrays.
    pub fn contiguous(arrays: impl IntoIterator<Item = &'a mut [u8]>) -> Self {
        let array = |bytes: &mut [u8]| (bytes.as_mut_ptr(), Kind::Contiguous(bytes.len()));
        Self::new(Arrays::new(arrays.into_iter().map(array)))
    }

    /// Arrays with any strides. They may interleave, but are refused if any two elements share a byte.
    ///
    /// # Safety
    /// Each array must have its shard's size and dtype. Its elements must be writable for `'a`, and not be
    /// read or written by anything else during a call that takes these destinations.
    pub unsafe fn strided(shards: &[Shard], arrays: Vec<RawArray>) -> Result<Self> {
        check_count(arrays.len(), shards.len())?;
        overlap::check(shards, &arrays)?;
        let array =
            |(array, shard): (RawArray, _)| (array.data, Kind::Strided(array.strides, Some(Form::of(shard))));
        Ok(Self::new(Arrays::new(arrays.into_iter().zip(shards).map(array))))
    }

    fn new(arrays: Arrays) -> Self {
        let spans = arrays.all.iter().map(|&(data, kind)| arrays.kinds[kind as usize].span(data.addr()));
        let mut spans: Vec<_> = spans.filter(|span| !span.is_empty()).collect();
        spans.sort_unstable_by_key(|span| span.start);
        spans.dedup_by(|next, last| {
            let touches = next.start <= last.end;
            if touches {
                last.end = last.end.max(next.end);
            }
            touches
        });
        let maybe_mapped = arrays.all.len();
        Self(arrays, spans.into(), PhantomData, maybe_mapped)
    }

    /// Says that all but so many of the arrays are from an allocator, and lie in no file's mapping.
    pub fn with_mapped_at_most(mut self, count: usize) -> Self {
        self.3 = count;
        self
    }

    /// Whether the arrays may have one byte of a file twice. Only the kernel knows more, and is slow to ask.
    pub fn may_be_mapped_twice(&self) -> bool {
        self.3 > 0
    }

    /// The addresses that the arrays reach into, gaps between their elements included: sorted, and apart from each
    /// other.
    pub fn spans(&self) -> &Arc<[Range<usize>]> {
        &self.1
    }

    pub(crate) fn held<'b>(&'b self, forms: &'b Forms) -> Held<'b> {
        Held { arrays: &self.0, forms, is_writable: false }
    }

    pub(crate) fn held_mut<'b>(&'b mut self, forms: &'b Forms) -> Held<'b> {
        Held { arrays: &self.0, forms, is_writable: true }
    }

    /// The destinations as one contiguous buffer, which must have at least this length.
    pub(crate) fn buffer(&self, bytes: u64) -> Result<Buffer<'_>> {
        // SAFETY: a contiguous array was a slice, and stays borrowed with `self`.
        self.0.buffer(bytes).map(|(data, len)| unsafe { Buffer::from_raw(data, len, false) })
    }

    pub(crate) fn buffer_mut(&mut self, bytes: u64) -> Result<Buffer<'_>> {
        // SAFETY: a contiguous array was a slice, and stays borrowed exclusively with `self`.
        self.0.buffer(bytes).map(|(data, len)| unsafe { Buffer::from_raw(data, len, true) })
    }
}

impl Kind {
    /// From a destination's lowest byte to just past its highest.
    fn span(&self, address: usize) -> Range<usize> {
        match self {
            Self::Contiguous(len) => address..address + len,
            Self::Strided(strides, Some(form)) if !form.size.contains(&0) => {
                let first = address..address.saturating_add(form.dtype.size());
                form.size.iter().zip(strides).fold(first, |span, (&len, &stride)| {
                    let reach = stride.saturating_mul(len as isize - 1);
                    span.start.saturating_add_signed(reach.min(0))
                        ..span.end.saturating_add_signed(reach.max(0))
                })
            }
            Self::Strided(..) => 0..0,
        }
    }
}
