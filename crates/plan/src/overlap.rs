//! Finds destinations that share memory.

use std::cmp::Reverse;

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
    lattices.sort_by_key(|lattice| lattice.low);
    for (index, a) in lattices.iter().enumerate() {
        let end = a.low + a.slice().reach();
        for b in lattices[index + 1..].iter().take_while(|b| b.low < end) {
            if meet(a.slice(), b.slice(), &mut steps_left)? {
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

/// Whether two slices share a byte. Along a common stride only the difference of their indices matters.
fn meet(mut a: Slice<'_>, mut b: Slice<'_>, steps_left: &mut u64) -> Result<bool> {
    *steps_left = steps_left.checked_sub(1).ok_or_else(|| {
        Error::invalid("the destinations interleave too intricately to rule out an overlap in memory")
    })?;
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
