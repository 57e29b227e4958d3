//! Cutting boxes of any size into tiles of few shapes.

use smallvec::SmallVec;

use crate::{
    kernel::Boxes,
    region::{self, Dims},
};

/// Larger tiles would need longer tables of keys, and smaller ones more entries in the lists.
const MAX_TILE_BYTES: usize = 8 << 10;
/// So the table of one shape takes a small share of a batch.
const SCRATCH_PER_TILE_BYTE: usize = 256;

/// Where a tile's words lie, from its first.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TileShape {
    /// The bytes in a word.
    pub word_bytes: usize,
    /// The count and the stride in words of each axis, outermost first. The last stride is one.
    pub axes: SmallVec<[(u64, u64); 4]>,
}

impl TileShape {
    pub(super) fn bytes(&self) -> usize {
        self.axes.iter().map(|&(count, _)| count as usize).product::<usize>() * self.word_bytes
    }
}

/// The offset of each point of a grid, given its axes' counts and strides, outermost first.
pub(super) fn offsets(axes: &[(u64, u64)]) -> Vec<u64> {
    axes.iter().fold(vec![0], |outer, &(count, stride)| {
        outer.iter().flat_map(|start| (0..count).map(move |index| start + index * stride)).collect()
    })
}

/// Tiles of one size that lie side by side in each of some boxes. All lists have the boxes' order of axes.
pub(super) struct Grid {
    /// The axes by rising stride. A tile's bytes are taken in that order, which is memory's.
    order: SmallVec<[usize; 4]>,
    pub size: Dims,
    origin: Dims,
    repeats: Dims,
}

impl Grid {
    /// The grids that together cover each of the boxes once.
    ///
    /// A tile's lengths are powers of two, since extents cut boxes at any length. Only rows that follow one another in
    /// memory stay whole: their length is an array's own.
    pub fn all(boxes: &Boxes<'_>, scratch_bytes: usize) -> Vec<Self> {
        let (size, strides) = (boxes.size(), boxes.strides());
        let mut order: SmallVec<[usize; 4]> = (0..size.len()).filter(|&axis| size[axis] > 1).collect();
        order.sort_unstable_by_key(|&axis| strides[axis]);
        let elements = (scratch_bytes / SCRATCH_PER_TILE_BYTE).min(MAX_TILE_BYTES) / boxes.element_bytes();
        let (ones, origin) = (Dims::from_elem(1, size.len()), Dims::from_elem(0, size.len()));
        let mut grids = vec![Self { order: order.clone(), size: ones.clone(), origin, repeats: ones }];
        for (at, &axis) in order.iter().enumerate() {
            let is_row = order.get(at + 1).is_some_and(|&next| strides[next] == size[axis] * strides[axis]);
            for grid in std::mem::take(&mut grids) {
                let (room, mut done) = (elements as u64 / grid.size.iter().product::<u64>(), 0);
                while let left @ 1.. = size[axis] - done {
                    let len = if is_row && size[axis] <= room { left } else { 1 << left.min(room).ilog2() };
                    grids.push(grid.along(axis, done, len, left / len));
                    done += left / len * len;
                }
            }
        }
        grids
    }

    fn along(&self, axis: usize, start: u64, len: u64, count: u64) -> Self {
        let (mut size, mut origin, mut repeats) =
            (self.size.clone(), self.origin.clone(), self.repeats.clone());
        (size[axis], origin[axis], repeats[axis]) = (len, start, count);
        Self { order: self.order.clone(), size, origin, repeats }
    }

    /// Where each tile starts in a box, along each axis.
    pub fn origins(&self) -> impl Iterator<Item = Dims> {
        (0..self.repeats.iter().product()).map(|mut rest: u64| {
            let mut origin = self.origin.clone();
            for &axis in &self.order {
                origin[axis] += rest % self.repeats[axis] * self.size[axis];
                rest /= self.repeats[axis];
            }
            origin
        })
    }

    /// The counts and strides of a tile's bytes, outermost first, where its elements have these strides.
    pub fn byte_axes(&self, element_bytes: usize, strides: &[u64]) -> SmallVec<[(u64, u64); 4]> {
        let mut axes = SmallVec::<[_; 4]>::from_elem((element_bytes as u64, 1), 1);
        for &axis in self.order.iter().filter(|&&axis| self.size[axis] > 1) {
            match axes.last_mut() {
                Some((count, stride)) if *count * *stride == strides[axis] => *count *= self.size[axis],
                _ => axes.push((self.size[axis], strides[axis])),
            }
        }
        axes.reverse();
        axes
    }

    /// The strides with which a tile's elements are adjacent.
    pub fn dense_strides(&self, element_bytes: usize) -> Dims {
        let (mut strides, mut stride) = (Dims::from_elem(0, self.size.len()), element_bytes as u64);
        for &axis in &self.order {
            strides[axis] = stride;
            stride *= self.size[axis];
        }
        strides
    }

    /// The tiles' shape in these boxes, in the longest words that all of them are aligned to.
    pub fn shape(&self, boxes: &Boxes<'_>, max_word_bytes: usize) -> TileShape {
        let strides = boxes.strides();
        let mut axes = self.byte_axes(boxes.element_bytes(), &strides);
        let (run, _) = axes.pop().expect("an element is an axis");
        let repeated = self.order.iter().filter(|&&axis| self.repeats[axis] > 1);
        let distances = repeated.map(|&axis| self.size[axis] * strides[axis]);
        let firsts = boxes.addresses().map(|address| address + region::dot(&self.origin, &strides));
        let all = axes.iter().map(|&(_, stride)| stride).chain(distances).chain(firsts);
        let word_bytes = 1 << all.fold(run | max_word_bytes as u64, |bits, it| bits | it).trailing_zeros();
        axes.iter_mut().for_each(|(_, stride)| *stride /= word_bytes);
        axes.push((run / word_bytes, 1));
        TileShape { word_bytes: word_bytes as usize, axes }
    }
}
