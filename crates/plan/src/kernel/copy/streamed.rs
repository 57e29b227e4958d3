//! Copies that write past the cache, so that the target's old bytes are never read from memory.

use std::{
    arch::x86_64::{_MM_HINT_T0, _mm_loadu_si128, _mm_prefetch, _mm_sfence, _mm_stream_si128},
    mem::MaybeUninit,
};

use super::{Axis, Element, Nest, Offsets, Pointers, Run};
use crate::kernel::prefetch;

const VECTOR_BYTES: usize = 16;
const LINE_BYTES: usize = 64;
/// A smaller copy fits a core's own cache, where its reader may still find it.
const MIN_COPY_BYTES: usize = 1 << 20;
/// In a run this long, the partly written cache lines at its ends don't matter.
const LONG_RUN_BYTES: usize = 4096;
/// The processor prefetches the rest of a run by itself.
const MAX_PREFETCH_BYTES: usize = 512;

/// A run of at least one vector.
#[derive(Clone, Copy)]
pub(super) struct Streamed(usize);

impl Streamed {
    /// Streaming pays only where whole cache lines are written: by long runs, or by aligned ones that adjoin.
    pub fn choose(nest: &Nest, starts: &[Pointers], places: &[Offsets]) -> Option<Self> {
        let Element::Bytes(element_bytes) = nest.element else { return None };
        let len = element_bytes * nest.run;
        if len * nest.runs() * places.len() * starts.len() < MIN_COPY_BYTES {
            return None;
        }
        let adjoin = match nest.axes.first() {
            Some(inner) => inner.to == len as isize,
            None => places.len() > 1 && places.windows(2).all(|pair| pair[1].to - pair[0].to == len as isize),
        };
        let aligned = len.is_multiple_of(VECTOR_BYTES)
            && starts.iter().all(|start| start.at(places[0]).to.addr().is_multiple_of(VECTOR_BYTES));
        (len >= LONG_RUN_BYTES || adjoin && aligned).then_some(Self(len))
    }

    /// One run on its own, if it is long enough.
    pub fn long(len: usize) -> Option<Self> {
        (len >= LONG_RUN_BYTES).then_some(Self(len))
    }

    /// Orders the streamed stores before all later ones. It must follow the copies.
    pub fn fence(self) {
        // SAFETY: every x86-64 processor has SSE.
        unsafe { _mm_sfence() }
    }
}

impl Run for Streamed {
    #[inline(always)]
    unsafe fn copy(self, Pointers { from, to }: Pointers) {
        let head = to.addr().wrapping_neg() % VECTOR_BYTES;
        let tail = self.0 - (self.0 - head) % VECTOR_BYTES;
        // SAFETY: the head, the vectors and the tail make up the run, and the vectors' targets are aligned.
        unsafe {
            if head > 0 || tail < self.0 {
                from.copy_to_nonoverlapping(to, head);
                from.add(tail).copy_to_nonoverlapping(to.add(tail), self.0 - tail);
            }
            for at in (head..tail).step_by(VECTOR_BYTES) {
                _mm_stream_si128(to.add(at).cast(), _mm_loadu_si128(from.add(at).cast()));
            }
        }
    }

    #[inline(always)]
    unsafe fn prefetch_and_copy(self, at: Pointers, soon: Pointers) {
        // SAFETY: a prefetch accepts any address, and the caller vouches for the run.
        unsafe {
            for line in (0..self.0.min(MAX_PREFETCH_BYTES)).step_by(LINE_BYTES) {
                _mm_prefetch::<_MM_HINT_T0>(soon.from.wrapping_add(line).cast());
            }
            self.copy(at);
        }
    }
}

/// Rows that adjoin in the target, but end in the middle of its cache lines. They are joined in the cache, and then streamed.
#[derive(Clone, Copy)]
pub(super) struct Joined {
    /// Of a row. It is below [`LONG_RUN_BYTES`].
    len: usize,
    rows: Axis,
}

impl Joined {
    pub fn choose(nest: &Nest, starts: &[Pointers], places: &[Offsets]) -> Option<Self> {
        let (Element::Bytes(element_bytes), &rows) = (nest.element, nest.axes.first()?) else { return None };
        let len = element_bytes * nest.run;
        let is_large = len * nest.runs() * places.len() * starts.len() >= MIN_COPY_BYTES;
        let fits = (2 * LINE_BYTES..LONG_RUN_BYTES).contains(&len) && rows.to == len as isize;
        (is_large && fits && len * rows.count >= 2 * LONG_RUN_BYTES).then_some(Self { len, rows })
    }

    /// As [`Streamed::fence`].
    pub fn fence(self) {
        Streamed(self.len).fence();
    }
}

impl Run for Joined {
    unsafe fn copy(self, at: Pointers) {
        let mut room = MaybeUninit::<[u8; 2 * LONG_RUN_BYTES]>::uninit();
        let (joined, ahead) =
            (room.as_mut_ptr().cast::<u8>(), self.rows.step(LONG_RUN_BYTES.div_ceil(self.len)));
        let (mut to, mut filled) = (at.to, 0);
        // SAFETY: the rows make up the run. Less than a long run is filled before a row is added, so that fits the room,
        // and only filled bytes are read from it.
        unsafe {
            for row in (0..self.rows.count).map(|row| at.at(self.rows.step(row))) {
                (0..self.len + LINE_BYTES)
                    .step_by(LINE_BYTES)
                    .for_each(|line| prefetch(row.at(ahead).from.wrapping_add(line)));
                row.from.copy_to_nonoverlapping(joined.add(filled), self.len);
                filled += self.len;
                if filled >= LONG_RUN_BYTES {
                    let left = (to.addr() + filled) % LINE_BYTES;
                    Streamed(filled - left).copy(Pointers { from: joined, to });
                    joined.add(filled - left).copy_to_nonoverlapping(joined, left);
                    (to, filled) = (to.add(filled - left), left);
                }
            }
            joined.copy_to_nonoverlapping(to, filled);
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::kernel::{Boxes, Buffer};

    #[test]
    fn rows_of_any_length_are_joined_at_any_address() {
        let mut from = vec![0; 3 << 20];
        fastrand::Rng::with_seed(1).fill(&mut from);
        for (len, start) in [(129, 0), (534, 7), (1068, 64), (2048, 2), (4095, 63)] {
            let (count, mut to) = ((1 << 20) / len + 1, vec![0; 2 << 20]);
            let rows = |buffer, apart: usize, start: usize| {
                let axes = [(len as u64, 1), (count as u64, apart as u64)];
                Boxes::in_buffer(buffer, 1, axes.into_iter(), [start as u64].into_iter(), [0])
            };
            rows(Buffer::of_mut(&mut to), len, start).fill_from(&rows(Buffer::of(&from), 2 * len, 5), None);
            let mut expected = vec![0; start];
            from[5..].chunks(2 * len).take(count).for_each(|row| expected.extend(&row[..len]));
            expected.resize(to.len(), 0);
            assert!(to == expected, "rows of {len} bytes from {start} on");
        }
    }
}
