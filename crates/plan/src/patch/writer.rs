//! Sums, patches and fills one piece, wherever it is.

use super::{
    PatchPlan, Piece, Scratch,
    parts::{Holder, Part},
    with_scratch,
};
use crate::{
    Sum,
    changes::Decoded,
    cut,
    kernel::{Addend, Boxes, Buffer, Held, Packing, Summer, vectors::Level},
    stencil::WIDTHS,
};

/// Where a piece's bytes are.
#[derive(Clone, Copy, Debug)]
pub(super) enum Home<'a> {
    Arrays(Held<'a>),
    /// They are packed, from this byte of the buffer on.
    Packed(Buffer<'a>, u64),
}

/// The only access to one piece's elements in the destinations.
#[derive(Debug)]
pub struct PieceWriter<'a> {
    pub(super) plan: &'a PatchPlan,
    pub(super) piece: &'a Piece,
    /// Pieces share no element, so each writer may write its own.
    pub(super) home: Home<'a>,
}

/// Those of a part's boxes that follow one another, in arrays that are alike.
pub(super) struct Stretch<'a> {
    pub part: &'a Part,
    pub holders: &'a [Holder],
    /// The first one's number in the part.
    pub first: usize,
}

impl PieceWriter<'_> {
    /// The sum of the piece as it is now.
    pub fn sum(&self) -> Sum {
        let mut sum = Sum::default();
        with_scratch(|Scratch { summer, .. }| {
            self.for_boxes(|stretch, boxes| sum += stretch.sum(&boxes, summer))
        });
        sum
    }

    /// Adds a cut's steps to the elements.
    ///
    /// # Panics
    /// If the cut can't be decoded, which [`PatchPlan::verify`] rules out. It then writes nothing.
    pub fn patch(&mut self, cut: &[u8]) {
        self.add(cut, false);
    }

    /// Undoes [`PieceWriter::patch`], whatever the elements were.
    pub fn unpatch(&mut self, cut: &[u8]) {
        self.add(cut, true);
    }

    fn add(&mut self, cut: &[u8], is_undoing: bool) {
        with_scratch(|Scratch { codec, changes, .. }| {
            let (level, stencil) = (codec.lists.level, &self.piece.stencil);
            cut::read(codec, cut, stencil, changes).expect("the cut was verified");
            if is_undoing {
                changes.list.steps.iter_mut().for_each(|step| *step = -*step);
            }
            if changes.list.is_empty() && changes.layers().is_empty() {
                return;
            }
            self.for_boxes(|stretch, boxes| self.add_decoded(level, (stretch, &boxes), changes, is_undoing));
        });
    }

    pub(super) fn add_decoded(
        &self,
        level: Level,
        (stretch, boxes): (&Stretch<'_>, &Boxes<'_>),
        changes: &Decoded,
        is_undoing: bool,
    ) {
        let (packing, width) = (stretch.packing(), stretch.lane_bytes());
        for addend in addends(changes, width, is_undoing) {
            boxes.add_layer(level, &self.in_lanes(&packing, width), addend);
        }
        if !changes.list.is_empty() {
            boxes.add_list(level, &packing, &changes.list);
        }
    }

    /// Counts a packing in the stencil's lanes, and not in its bytes.
    pub(super) fn in_lanes(&self, packing: &Packing, width: u32) -> Packing {
        let section = self.piece.stencil.sections().find(|section| section.width == width);
        let section = section.expect("a stencil has a section for every width");
        Packing {
            first: section.first_lane + (packing.first - section.first_byte) / width,
            stride: packing.stride / width,
            strides: packing.strides.iter().map(|stride| stride / width).collect(),
        }
    }

    /// Replaces the piece by its packed bytes.
    ///
    /// # Panics
    /// If they don't have the stencil's length. It then writes nothing.
    pub fn write(&mut self, packed: &[u8]) {
        assert_eq!(
            packed.len() as u64,
            self.piece.stencil.bytes(),
            "the bytes must have the stencil's length"
        );
        self.for_boxes(|stretch, boxes| boxes.fill_from(&stretch.in_buffer(Buffer::of(packed), 0), None));
    }

    /// Copies the piece's packed bytes into `copy`, and lets `work` sum and patch them there. That is the way for
    /// memory that others may write at the same time.
    pub fn with_copy<T>(&self, copy: &mut Vec<u8>, work: impl FnOnce(&mut PieceWriter<'_>) -> T) -> T {
        copy.resize(self.piece.stencil.bytes() as usize, 0);
        let copy = Buffer::of_mut(copy);
        self.for_boxes(|stretch, boxes| stretch.in_buffer(copy, 0).fill_from(&boxes, None));
        work(&mut PieceWriter { plan: self.plan, piece: self.piece, home: Home::Packed(copy, 0) })
    }

    pub(super) fn for_boxes(&self, mut visit: impl FnMut(&Stretch<'_>, Boxes<'_>)) {
        self.for_stretches(|stretch| visit(&stretch, self.boxes(&stretch)));
    }

    pub(super) fn for_stretches(&self, mut visit: impl FnMut(Stretch<'_>)) {
        for part in &self.piece.parts {
            let (holders, mut first) = (&self.plan.holders[part.holders.clone()], 0);
            match self.home {
                Home::Packed(..) => visit(Stretch { part, holders, first }),
                Home::Arrays(arrays) => {
                    for holders in holders.chunk_by(|a, b| arrays.are_alike(a.shard, b.shard)) {
                        visit(Stretch { part, holders, first });
                        first += holders.len();
                    }
                }
            }
        }
    }

    pub(super) fn boxes(&self, stretch: &Stretch<'_>) -> Boxes<'_> {
        match self.home {
            Home::Packed(buffer, start) => stretch.in_buffer(buffer, start),
            Home::Arrays(arrays) => stretch.in_arrays(arrays),
        }
    }
}

/// The layers that change lanes of this width.
pub(super) fn addends(changes: &Decoded, width: u32, is_undoing: bool) -> impl Iterator<Item = Addend<'_>> {
    // A higher digit only says that the lane has wrapped around.
    changes.layers().iter().zip(0..width).map(move |(layer, number)| {
        let unit = 1u32 << (8 * number);
        Addend { layer: layer.indexed(), factor: if is_undoing { unit.wrapping_neg() } else { unit } }
    })
}

impl Stretch<'_> {
    pub fn packing(&self) -> Packing {
        self.part.packing(self.first)
    }

    pub fn lane_bytes(&self) -> u32 {
        self.part.element_bytes.min(WIDTHS[0])
    }

    /// Each axis's stride in the extent, and where each box starts there.
    pub fn in_extent(&self) -> (impl Iterator<Item = u32>, impl Iterator<Item = u32>) {
        let starts = self.holders.iter().map(|&holder| self.part.extent_of(holder));
        (self.part.axes.iter().map(|axis| axis.extent), starts)
    }

    pub fn sum(&self, boxes: &Boxes<'_>, summer: &mut Summer) -> Sum {
        let (strides, starts) = self.in_extent();
        summer.sum(boxes, strides, starts)
    }

    fn in_arrays<'a>(&self, arrays: Held<'a>) -> Boxes<'a> {
        let (shards, axes) = (self.holders.iter().map(|holder| holder.shard), &self.part.axes);
        let (size, origin) = (axes.iter().map(|axis| axis.count.into()), axes.iter().map(|axis| axis.origin));
        Boxes::in_arrays(arrays, shards, size, [origin])
    }

    /// The piece's packed bytes begin at `start`.
    pub fn in_buffer<'a>(&self, buffer: Buffer<'a>, start: u64) -> Boxes<'a> {
        let axes = self.part.axes.iter().map(|axis| (axis.count.into(), axis.packed.into()));
        let starts =
            (self.first..self.first + self.holders.len()).map(|number| self.part.packed_of(number).into());
        Boxes::in_buffer(buffer, self.part.element_bytes as usize, axes, starts, [start])
    }
}
