//! Which elements of one extent a view takes.

use std::ops::Range;

use reshard_base::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::{
    Gather, MAX_EXTENT_BYTES, Sum,
    gather::Piece,
    kernel::{
        Boxes, Buffer, Summer,
        vectors::{GROUP, MAX_MULTIPLIED},
    },
};

/// The bytes in a lane, in the order in which lanes lie in an extent.
pub(crate) const WIDTHS: [u32; 3] = [4, 2, 1];

/// The most lanes in a [`Tile`]. Their keys then stay in the first-level cache.
pub(crate) const TILE_LANES: usize = MAX_MULTIPLIED * GROUP;

/// Evenly spaced rows of an extent's lanes, which are adjacent in a stencil's packed order.
#[derive(Clone, Copy)]
pub(crate) struct Tile {
    /// The bytes in a lane.
    pub width: u32,
    /// Where the first row starts in the extent, and the bytes from there to the next.
    pub offset: u32,
    pub stride: u32,
    pub rows: usize,
    /// The lanes in a row, and the number of the first lane in the packed order.
    pub len: usize,
    pub packed: usize,
}

impl Tile {
    /// The extent's lanes from one row to the next.
    #[inline(always)]
    pub fn lane_stride(self) -> usize {
        (self.stride >> self.width.ilog2()) as usize
    }
}

/// The elements that a view takes of one extent, in their packed order. It travels to stores.
///
/// One that came from a peer must pass [`Stencil::check`] first. The other methods may panic otherwise.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stencil {
    /// One gather for each of [`WIDTHS`].
    pub(crate) gathers: [Gather; 3],
}

impl Stencil {
    /// Checks it against its extent, and returns the packed length. That length bounds the work of packing,
    /// summing and cutting, and is at most the extent's.
    pub fn check(&self, extent_len: u64) -> Result<u32> {
        let extent_len = extent_len.min(MAX_EXTENT_BYTES as u64);
        if self.pieces().any(|(_, piece)| piece.end() > extent_len) {
            return Err(Error::invalid(format!("a stencil reaches past its extent of {extent_len} bytes")));
        }
        if !self.pieces().all(|(width, piece)| piece.is_box_of(width)) {
            return Err(Error::invalid("a piece of a stencil is no box of whole elements"));
        }
        let len = self.bytes();
        if !(1..=extent_len).contains(&len) {
            return Err(Error::invalid(format!("a stencil must take 1 to {extent_len} bytes, not {len}")));
        }
        Ok(len as u32)
    }

    /// The packed length.
    pub fn bytes(&self) -> u64 {
        self.gathers.iter().map(Gather::len).fold(0, u64::saturating_add)
    }

    /// From the lowest byte that it reads to just past the highest.
    pub fn span(&self) -> Range<usize> {
        let spans = self.gathers.iter().map(Gather::span).filter(|span| !span.is_empty());
        spans.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default()
    }

    /// Packs those of its bytes that are in `source`, which holds the extent's from `source_start` on. It
    /// leaves the rest of `out` as it is.
    ///
    /// # Panics
    /// If `out` doesn't have the packed length.
    pub fn pack_window(&self, source: &[u8], source_start: usize, mut out: &mut [u8]) {
        assert_eq!(out.len() as u64, self.bytes(), "the output must have the stencil's length");
        for gather in &self.gathers {
            let to = out.split_off_mut(..gather.len() as usize).expect("the lengths add up");
            gather.pack_window(source, source_start, to);
        }
    }

    /// The sum of its packed bytes.
    ///
    /// # Panics
    /// If `packed` doesn't have the packed length.
    pub fn sum(&self, packed: &[u8]) -> Sum {
        assert_eq!(packed.len() as u64, self.bytes(), "the bytes must have the stencil's length");
        let (mut summer, mut sum, mut at) = (Summer::default(), Sum::default(), 0);
        for (_, piece) in self.pieces() {
            let (run, loops) = (piece.run as usize, piece.packed_loops());
            let boxes = Boxes::in_buffer(Buffer::of(packed), run, loops, [at].into_iter(), [0]);
            sum +=
                summer.sum(&boxes, piece.loops.iter().map(|&(_, stride)| stride), [piece.offset].into_iter());
            at += piece.len();
        }
        sum
    }

    /// The sum of its bytes, where they lie in the whole `extent`.
    pub fn sum_in(&self, extent: &[u8]) -> Sum {
        let mut summer = Summer::default();
        let sum = |(_, piece): (u32, &Piece)| {
            let loops = piece.loops.iter().map(|&(count, stride)| (count.into(), stride.into()));
            let start = [u64::from(piece.offset)].into_iter();
            let boxes = Boxes::in_buffer(Buffer::of(extent), piece.run as usize, loops, start, [0]);
            summer.sum(&boxes, piece.loops.iter().map(|&(_, stride)| stride), [piece.offset].into_iter())
        };
        self.pieces().map(sum).sum()
    }

    /// All of its lanes, in packed order. With `is_padded`, a row counts as whole groups.
    pub(crate) fn tiles(&self, is_padded: bool) -> impl Iterator<Item = Tile> {
        let mut packed = 0;
        let tiles = self.pieces().flat_map(move |(width, piece)| piece.tiles(width, is_padded));
        tiles.map(move |tile| {
            packed += tile.rows * tile.len;
            Tile { packed: packed - tile.rows * tile.len, ..tile }
        })
    }

    /// The number of its runs.
    pub(crate) fn runs(&self) -> u64 {
        self.pieces().map(|(_, piece)| piece.len() / u64::from(piece.run)).sum()
    }

    /// Each run's bytes with the width of its lanes, in packed order.
    pub(crate) fn each_run(&self) -> impl Iterator<Item = (u32, Range<u32>)> {
        self.pieces().flat_map(|(width, piece)| {
            (0..piece.loops.iter().map(|&(count, _)| count).product()).map(move |mut rest: u32| {
                let mut start = piece.offset;
                for &(count, stride) in &piece.loops {
                    start += rest % count * stride;
                    rest /= count;
                }
                (width, start..start + piece.run)
            })
        })
    }

    /// The number of its lanes.
    pub(crate) fn lanes(&self) -> usize {
        self.sections().map(|section| section.lanes as usize).sum()
    }

    /// Each piece with the width of its lanes, in packed order.
    pub(crate) fn pieces(&self) -> impl Iterator<Item = (u32, &Piece)> {
        let gathers = WIDTHS.into_iter().zip(&self.gathers);
        gathers.flat_map(|(width, gather)| gather.pieces.iter().map(move |piece| (width, piece)))
    }
}

impl Piece {
    /// Its tiles, which don't know their places in the packed order yet.
    fn tiles(&self, width: u32, is_padded: bool) -> impl Iterator<Item = Tile> {
        let (&(count, stride), outer) = self.loops.split_first().unwrap_or((&(1, 0), &[]));
        let (count, run) = (count as usize, (self.run / width) as usize);
        let max_rows = (TILE_LANES / if is_padded { run.next_multiple_of(GROUP) } else { run }).max(1);
        (0..outer.iter().map(|&(count, _)| count).product()).flat_map(move |mut rest: u32| {
            let (mut corner, mut row, mut first) = (self.offset, 0, 0);
            for &(count, stride) in outer {
                corner += rest % count * stride;
                rest /= count;
            }
            std::iter::from_fn(move || {
                if row == count {
                    return None;
                }
                let (rows, len) = (max_rows.min(count - row), TILE_LANES.min(run - first));
                let offset = corner + row as u32 * stride + first as u32 * width;
                (row, first) = if first + len == run { (row + rows, 0) } else { (row, first + len) };
                Some(Tile { width, offset, stride, rows, len, packed: 0 })
            })
        })
    }

    /// Whether its runs are whole lanes, and lie one after another.
    fn is_box_of(&self, width: u32) -> bool {
        let mut reach = u64::from(self.run);
        for &(count, stride) in &self.loops {
            if count < 2 || u64::from(stride) < reach || !stride.is_multiple_of(width) {
                return false;
            }
            reach += u64::from(count - 1) * u64::from(stride);
        }
        self.run > 0 && self.run.is_multiple_of(width) && self.offset.is_multiple_of(width)
    }
}
