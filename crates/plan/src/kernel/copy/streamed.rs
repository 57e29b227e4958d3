//! Copies that write past the cache, so that the target's old bytes are never read from memory.

use std::arch::x86_64::{_MM_HINT_T0, _mm_loadu_si128, _mm_prefetch, _mm_sfence, _mm_stream_si128};

use super::{Element, Nest, Offsets, Pointers, Run};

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
