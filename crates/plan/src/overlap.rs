//! Finds destinations that share memory.

use std::{cmp::Reverse, iter, ops::Range};

use reshard_base::{Error, Result};
use smallvec::SmallVec;

use crate::{RawArray, Shard, shard};

/// The question is hard in general, though views of ordinary buffers take a few steps for each pair.
const MAX_STEPS: u64 = 1 << 28;

/// An array's bytes, with positive strides in falling order.
struct Lattice<'a> {
    name: &'a str,
    low: i128,
    element_bytes: i128,
    axes: SmallVec<[Axis; 3]>,
}

#[derive(Clone, Copy)]
struct Axis {
    count: i128,
    stride: i128,
}

/// The inner axes of a [`Lattice`], placed at an address.
#[derive(Clone, Copy)]
struct Slice<'a> {
    low: i128,
    element_bytes: i128,
    axes: &'a [Axis],
}

pub(crate) fn check(shards: &[Shard], arrays: &[RawArray]) -> Result<()> {
    let mut lattices = Vec::with_capacity(shards.len());
    let mut steps_left = MAX_STEPS;
    for (shard, array) in shards.iter().zip(arrays) {
        lattices.extend(shard.checked(|| Lattice::new(shard, array, &mut steps_left))?);
    }
    let mut crowds = vec![&mut lattices[..]];
    while let Some(crowd) = crowds.pop() {
        spend(&mut steps_left, crowd.len() as u64)?;
        let Some(lengths) = divide(crowd) else {
            check_pairs(crowd, &mut steps_left)?;
            continue;
        };
        let mut rest = crowd;
        let parts = lengths.into_iter().filter_map(|length| rest.split_off_mut(..length));
        crowds.extend(parts.filter(|part| part.len() > 1));
    }
    Ok(())
}

/// Sorts the arrays into parts that can't meet each other, and gives their lengths if there are several. Parts lie
/// at different addresses, or in different columns of rows that are as long as one of the widest array's strides.
fn divide(crowd: &mut [Lattice<'_>]) -> Option<Vec<usize>> {
    let origin = crowd.iter().map(|lattice| lattice.low).min()?;
    let axes = crowd.iter().max_by_key(|lattice| lattice.slice().reach())?.axes.clone();
    // All of memory is one row of the first length.
    let mut rows = iter::once(1 << 100).chain(axes.iter().map(|axis| axis.stride));
    rows.find_map(|row| {
        let columns = |lattice: &Lattice<'_>| lattice.columns(origin, row);
        if crowd.iter().any(|lattice| columns(lattice).end > row) {
            return None;
        }
        crowd.sort_by_cached_key(|lattice| columns(lattice).start);
        let (mut lengths, mut end) = (Vec::new(), 0);
        for columns in crowd.iter().map(columns) {
            match lengths.last_mut() {
                Some(length) if columns.start < end => *length += 1,
                _ => lengths.push(1),
            }
            end = end.max(columns.end);
        }
        (lengths.len() > 1).then_some(lengths)
    })
}

fn check_pairs(lattices: &mut [Lattice<'_>], steps_left: &mut u64) -> Result<()> {
    lattices.sort_by_key(|lattice| lattice.low);
    for (index, a) in lattices.iter().enumerate() {
        let end = a.low + a.slice().reach();
        for b in lattices[index + 1..].iter().take_while(|b| b.low < end) {
            if meet(a.slice(), b.slice(), steps_left)? {
                return Err(Error::invalid(format!(
                    "the destinations for tensor {:?} and tensor {:?} overlap in memory",
                    a.name, b.name
                )));
            }
        }
    }
    Ok(())
}

impl<'a> Lattice<'a> {
    /// Checks one array by itself. An empty one has no lattice.
    fn new(shard: &'a Shard, array: &RawArray, steps_left: &mut u64) -> Result<Option<Self>> {
        shard::check_shape(&shard.size, shard.dtype)?;
        if array.strides.len() != shard.size.len() {
            let strides = array.strides.len();
            return Err(Error::invalid(format!(
                "its array has {strides} strides for shape {:?}",
                shard.size
            )));
        }
        if shard.size.contains(&0) {
            return Ok(None);
        }
        let (low, element_bytes) = (array.data.addr() as i128, shard.dtype.size() as i128);
        let mut lattice = Self { name: &shard.name, low, element_bytes, axes: SmallVec::new() };
        for (&count, &stride) in shard.size.iter().zip(&array.strides).filter(|&(&count, _)| count > 1) {
            let (count, stride) = (i128::from(count), stride as i128);
            lattice.low += (count - 1) * stride.min(0);
            lattice.axes.push(Axis { count, stride: stride.abs() });
        }
        lattice.axes.sort_by_key(|axis| Reverse(axis.stride));
        if lattice.meets_itself(steps_left)? {
            return Err(Error::invalid(format!(
                "its destination's elements overlap in memory: shape {:?}, strides {:?}",
                shard.size, array.strides
            )));
        }
        Ok(Some(lattice))
    }

    fn slice(&self) -> Slice<'_> {
        Slice { low: self.low, element_bytes: self.element_bytes, axes: &self.axes }
    }

    /// The columns within which its bytes lie, if memory from `origin` on is rows of this length. An array that goes
    /// on in the next row ends past the last column.
    fn columns(&self, origin: i128, row: i128) -> Range<i128> {
        let start = (self.low - origin) % row;
        let width: i128 = self.axes.iter().map(|axis| (axis.count - 1) * (axis.stride % row)).sum();
        start..start + width + self.element_bytes
    }

    fn meets_itself(&self, steps_left: &mut u64) -> Result<bool> {
        for (index, axis) in self.axes.iter().enumerate().rev() {
            let inner = Slice { axes: &self.axes[index + 1..], ..self.slice() };
            for shift in (1..axis.count).map(|at| at * axis.stride).take_while(|&shift| shift < inner.reach())
            {
                if meet(inner, Slice { low: inner.low + shift, ..inner }, steps_left)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

impl Slice<'_> {
    fn reach(self) -> i128 {
        self.element_bytes + self.axes.iter().map(|axis| (axis.count - 1) * axis.stride).sum::<i128>()
    }

    /// Removes the outermost axis if it has this stride, and returns its count.
    fn peel(&mut self, stride: i128) -> i128 {
        match self.axes {
            [outer, inner @ ..] if outer.stride == stride => {
                self.axes = inner;
                outer.count
            }
            _ => 1,
        }
    }
}

fn spend(steps_left: &mut u64, steps: u64) -> Result<()> {
    *steps_left = steps_left.checked_sub(steps).ok_or_else(|| {
        Error::invalid("the destinations interleave too intricately to rule out an overlap in memory")
    })?;
    Ok(())
}

/// Whether two slices share a byte. Along a common stride only the difference of their indices matters.
fn meet(mut a: Slice<'_>, mut b: Slice<'_>, steps_left: &mut u64) -> Result<bool> {
    spend(steps_left, 1)?;
    let Some(stride) = a.axes.first().into_iter().chain(b.axes.first()).map(|axis| axis.stride).max() else {
        return Ok(a.low < b.low + b.element_bytes && b.low < a.low + a.element_bytes);
    };
    let (count_a, count_b) = (a.peel(stride), b.peel(stride));
    let first = ((b.low - a.low - a.reach()).div_euclid(stride) + 1).max(1 - count_b);
    let last = (b.low + b.reach() - a.low - 1).div_euclid(stride).min(count_a - 1);
    for difference in first..=last {
        if meet(Slice { low: a.low + difference * stride, ..a }, b, steps_left)? {
            return Ok(true);
        }
    }
    Ok(false)
}
