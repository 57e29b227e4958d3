//! How a store cuts a parcel from an extent.

use std::ops::Range;

use reshard_base::{Error, Result};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    MAX_DIMS, MAX_PARCEL_BYTES,
    kernel::{Boxes, Buffer},
};

/// A tensor's axes, and one for the member.
const MAX_LOOPS: usize = MAX_DIMS + 1;

/// Nested strides over one extent's bytes. It travels to the store, so stores need no layouts.
///
/// One that came from a peer must pass [`Gather::check`] first. The other methods may panic otherwise.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Gather {
    pub(crate) pieces: Vec<Piece>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub offset: u32,
    pub run: u32,
    /// Counts and strides, innermost first.
    pub loops: SmallVec<[(u32, u32); 2]>,
}

impl Piece {
    /// A strided array of bytes, outermost axis first, that lies within one extent.
    pub fn new(offset: u64, size: &[u64], strides: &[u64]) -> Self {
        let mut piece = Self { offset: offset as u32, run: 1, loops: SmallVec::new() };
        for (&count, &stride) in size.iter().zip(strides).rev().filter(|&(&count, _)| count > 1) {
            let (count, stride) = (count as u32, stride as u32);
            match piece.loops.last_mut() {
                None if stride == piece.run => piece.run *= count,
                Some((inner, step)) if *inner * *step == stride => *inner *= count,
                _ => piece.loops.push((count, stride)),
            }
        }
        piece
    }

    pub fn len(&self) -> u64 {
        self.loops.iter().fold(self.run.into(), |len, &(count, _)| len.saturating_mul(count.into()))
    }

    pub fn end(&self) -> u64 {
        let reach = self.loops.iter().map(|&(count, stride)| u64::from(count.max(1) - 1) * u64::from(stride));
        reach.fold(u64::from(self.offset) + u64::from(self.run), u64::saturating_add)
    }

    /// The counts and strides of its loops once it is packed.
    pub fn packed_loops(&self) -> impl Iterator<Item = (u64, u64)> {
        self.loops.iter().scan(u64::from(self.run), |len, &(count, _)| {
            Some((count.into(), std::mem::replace(len, *len * u64::from(count))))
        })
    }

    /// Packs what `source` has of it, halving it until each part is all inside or all outside.
    fn pack(&self, source: &[u8], source_start: usize, to: &mut [u8]) {
        assert_eq!(to.len() as u64, self.len());
        let (start, end) = (self.offset as usize, self.end() as usize);
        let inside = start.max(source_start)..end.min(source_start + source.len());
        if inside.is_empty() {
            return;
        }
        let from = &source[inside.start - source_start..inside.end - source_start];
        match self.loops.iter().rposition(|&(count, _)| count > 1) {
            None => to[inside.start - start..inside.end - start].copy_from_slice(from),
            Some(_) if inside == (start..end) => {
                let loops = self.loops.iter().map(|&(count, stride)| (count.into(), stride.into()));
                let (run, start) = (self.run as usize, || [0].into_iter());
                let from = Boxes::in_buffer(Buffer::of(from), run, loops, start(), [0]);
                Boxes::in_buffer(Buffer::of_mut(to), run, self.packed_loops(), start(), [0])
                    .fill_one_from(&from);
            }
            Some(outermost) => {
                let ((count, stride), mut first, mut second) =
                    (self.loops[outermost], self.clone(), self.clone());
                (first.loops[outermost].0, second.loops[outermost].0) = (count / 2, count - count / 2);
                second.offset += count / 2 * stride;
                let (to_first, to_second) = to.split_at_mut(first.len() as usize);
                first.pack(source, source_start, to_first);
                second.pack(source, source_start, to_second);
            }
        }
    }
}

impl Gather {
    /// The gather for one run of an extent's bytes.
    pub fn of_range(range: Range<u32>) -> Self {
        Self { pieces: vec![Piece { offset: range.start, run: range.len() as u32, loops: SmallVec::new() }] }
    }

    pub(crate) fn push(&mut self, piece: Piece) {
        match self.pieces.last_mut() {
            Some(last)
                if last.loops.is_empty() && piece.loops.is_empty() && last.end() == piece.offset.into() =>
            {
                last.run += piece.run;
            }
            _ => self.pieces.push(piece),
        }
    }

    /// Checks it against its extent, and returns the packed length. That length bounds the work of packing.
    pub fn check(&self, extent_len: u64) -> Result<u32> {
        let len = self.len();
        if !(1..=MAX_PARCEL_BYTES as u64).contains(&len) {
            return Err(Error::invalid(format!(
                "a parcel must have 1 to {MAX_PARCEL_BYTES} bytes, not {len}"
            )));
        }
        if self.pieces.iter().any(|piece| piece.len() == 0 || piece.loops.len() > MAX_LOOPS) {
            return Err(Error::invalid("a piece of a parcel is empty or has too many dimensions"));
        }
        if self.pieces.iter().any(|piece| piece.end() > extent_len) {
            return Err(Error::invalid(format!("a parcel reaches past its extent of {extent_len} bytes")));
        }
        Ok(len as u32)
    }

    pub(crate) fn len(&self) -> u64 {
        self.pieces.iter().map(Piece::len).fold(0, u64::saturating_add)
    }

    /// From the lowest byte that it reads to just past the highest.
    pub fn span(&self) -> Range<usize> {
        let start = self.pieces.iter().map(|piece| piece.offset).min().unwrap_or(0);
        start as usize..self.pieces.iter().map(Piece::end).max().unwrap_or(0) as usize
    }

    /// The bytes that it reads, if they are one run.
    pub fn as_range(&self) -> Option<Range<usize>> {
        matches!(&self.pieces[..], [piece] if piece.loops.is_empty()).then(|| self.span())
    }

    /// Packs the parcel into `out`. `source` holds the extent's bytes from `source_start` on.
    ///
    /// # Panics
    /// If `source` lacks part of [`Gather::span`], or `out` doesn't have the packed length.
    pub fn pack(&self, source: &[u8], source_start: usize, out: &mut [u8]) {
        let span = self.span();
        assert!(span.is_empty() || (source_start <= span.start && span.end <= source_start + source.len()));
        self.pack_window(source, source_start, out);
    }

    /// Packs those of the parcel's bytes that are in `source`, and leaves the rest of `out` as it is. So an
    /// extent can pass through a small buffer.
    ///
    /// # Panics
    /// If `out` doesn't have the packed length.
    pub fn pack_window(&self, source: &[u8], source_start: usize, mut out: &mut [u8]) {
        assert_eq!(out.len() as u64, self.len(), "the output must have the parcel's length");
        for piece in self.pieces.iter().filter(|piece| piece.len() > 0) {
            let to = out.split_off_mut(..piece.len() as usize).expect("the lengths add up");
            piece.pack(source, source_start, to);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn windows_of_any_size_pack_the_whole_parcel() {
        let extent: Vec<u8> = (1..=250).collect();
        let mut gather = Gather::of_range(240..247);
        gather.push(Piece::new(3, &[3, 5, 4], &[70, 11, 1]));
        let strided =
            (0..3).flat_map(|i| (0..5).flat_map(move |j| (0..4).map(move |k| 3 + 70 * i + 11 * j + k)));
        let expected: Vec<u8> = (240..247).chain(strided).map(|at| extent[at]).collect();
        for size in 1..=extent.len() {
            let mut out = vec![0; expected.len()];
            for (index, window) in extent.chunks(size).enumerate() {
                gather.pack_window(window, index * size, &mut out);
            }
            assert_eq!(out, expected, "windows of {size}");
        }
    }
}
