//! Arrays that have several axes for each of their box's, as the shuffled weights of fast kernels do.
//!
//! Such an array has the box's elements in row-major order, so only the planner knows of it: kernels get more axes.

use reshard_base::{Error, Result};

use crate::region::{self, Dims, Region, Span};

/// The lengths of an array's axes for each axis of its box. It is empty if those are the same.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Fold(Vec<Dims>);

/// A box of a tensor that is a box of the array too.
pub(crate) struct Pane {
    /// In the tensor.
    pub region: Region,
    /// In the array.
    pub origin: Dims,
    pub size: Dims,
}

impl Fold {
    /// Both shapes must be within the limits.
    pub fn between(box_size: &[u64], array_size: &[u64]) -> Result<Self> {
        if box_size == array_size {
            return Ok(Self::default());
        }
        let mut left = array_size.iter().copied().peekable();
        let axis = |&len: &u64| {
            let mut lengths = Dims::from_elem(left.next()?, 1);
            while lengths.iter().product::<u64>() < len || (len == 0 && lengths.last() == Some(&1)) {
                lengths.push(left.next()?);
            }
            (lengths.iter().product::<u64>() == len).then_some(lengths)
        };
        let mut axes: Option<Vec<_>> = box_size.iter().map(axis).collect();
        if let Some(last) = axes.as_mut().and_then(|axes| axes.last_mut()) {
            last.extend(std::iter::from_fn(|| left.next_if_eq(&1)));
        }
        axes.filter(|_| left.next().is_none()).map(Self).ok_or_else(|| {
            Error::invalid(format!(
                "the array's shape {array_size:?} doesn't split each axis of size {box_size:?}"
            ))
        })
    }

    /// The strides of the array's axes in memory where the box's axes have these.
    pub fn strides(&self, of_box: &[u64]) -> Dims {
        if self.0.is_empty() {
            return of_box.into();
        }
        self.0.iter().zip(of_box).flat_map(|(lengths, &stride)| region::strides(lengths, stride)).collect()
    }

    /// Visits the few panes that make up a `part` of the array's box.
    pub fn for_panes(&self, array: &Region, part: Region, mut visit: impl FnMut(Pane)) {
        if self.0.is_empty() {
            return visit(Pane { origin: part.origin_in(array), size: part.size(), region: part });
        }
        let mut panes = vec![Pane { region: Region::default(), origin: Dims::new(), size: Dims::new() }];
        for ((lengths, whole), span) in self.0.iter().zip(&array.0).zip(&part.0) {
            let (outer, mut start) = (std::mem::take(&mut panes), span.start);
            region::split_range(lengths, start - whole.start..span.end - whole.start, |origin, size| {
                let span = Span { start, end: start + size.iter().product::<u64>() };
                panes.extend(outer.iter().map(|pane| Pane {
                    region: pane.region.0.iter().copied().chain([span]).collect(),
                    origin: pane.origin.iter().chain(origin).copied().collect(),
                    size: pane.size.iter().chain(size).copied().collect(),
                }));
                start = span.end;
            });
        }
        panes.into_iter().for_each(visit);
    }
}
