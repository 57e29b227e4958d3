//! Boxes, and arithmetic on row-major arrays.

use std::{fmt, ops::Range};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// One number per axis.
pub(crate) type Dims = SmallVec<[u64; 4]>;

/// A half-open range on one axis.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Span {
    pub start: u64,
    pub end: u64,
}

impl Span {
    pub fn len(self) -> u64 {
        self.end - self.start
    }
}

/// A box. With no axes it is a scalar's one element.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Region(pub SmallVec<[Span; 3]>);

impl Region {
    pub fn whole(shape: &[u64]) -> Self {
        shape.iter().map(|&end| Span { start: 0, end }).collect()
    }

    pub fn dims(&self) -> usize {
        self.0.len()
    }

    pub fn size(&self) -> Dims {
        self.0.iter().map(|span| span.len()).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().any(|span| span.start >= span.end)
    }

    pub fn volume(&self) -> u64 {
        self.0.iter().fold(1, |volume, span| span.len().saturating_mul(volume))
    }

    /// Whether this is a box of at least one element inside a tensor of `shape`.
    pub fn fits(&self, shape: &[u64]) -> bool {
        self.dims() == shape.len()
            && self.0.iter().zip(shape).all(|(span, &len)| span.start < span.end && span.end <= len)
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.dims() == other.dims()
            && self.0.iter().zip(&other.0).all(|(a, b)| a.start.max(b.start) < a.end.min(b.end))
    }

    pub fn intersect(&self, other: &Self) -> Option<Self> {
        let common = |(a, b): (&Span, &Span)| Span { start: a.start.max(b.start), end: a.end.min(b.end) };
        self.overlaps(other).then(|| self.0.iter().zip(&other.0).map(common).collect())
    }

    /// Where this box starts, counted from the start of `outer`.
    pub fn origin_in(&self, outer: &Self) -> Dims {
        self.0.iter().zip(&outer.0).map(|(inner, outer)| inner.start - outer.start).collect()
    }
}

impl FromIterator<Span> for Region {
    fn from_iter<I: IntoIterator<Item = Span>>(spans: I) -> Self {
        Self(spans.into_iter().collect())
    }
}

impl fmt::Debug for Region {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let spans: Vec<_> = self.0.iter().map(|span| format!("{}:{}", span.start, span.end)).collect();
        write!(formatter, "[{}]", spans.join(", "))
    }
}

/// The byte strides of a row-major array.
pub(crate) fn strides(size: &[u64], element_bytes: u64) -> Dims {
    let mut strides = Dims::from_elem(element_bytes, size.len());
    for axis in (1..size.len()).rev() {
        strides[axis - 1] = strides[axis] * size[axis];
    }
    strides
}

pub(crate) fn dot(index: &[u64], strides: &[u64]) -> u64 {
    index.iter().zip(strides).map(|(index, stride)| index * stride).sum()
}

/// Visits, in order, the few boxes that make up a range of a row-major array's elements.
/// `visit` gets each box's origin and size. `size` has at least one axis.
pub(crate) fn split_range(size: &[u64], range: Range<u64>, mut visit: impl FnMut(&[u64], &[u64])) {
    let strides = strides(size, 1);
    let mut at = range.start;
    while at < range.end {
        let left = range.end - at;
        let axis = strides.iter().position(|&stride| at.is_multiple_of(stride) && stride <= left);
        let axis = axis.expect("the last axis has stride 1");
        let origin: Dims = strides.iter().zip(size).map(|(stride, len)| at / stride % len).collect();
        let mut part = Dims::from_slice(size);
        part[..axis].fill(1);
        part[axis] = (size[axis] - origin[axis]).min(left / strides[axis]);
        visit(&origin, &part);
        at += part[axis] * strides[axis];
    }
}
