//! Heap memory for many short pieces that go at the same time. See `journal/many-extents.md`.

use bytes::BytesMut;
use parking_lot::Mutex;

use crate::HUGE_PAGE_BYTES;

/// glibc maps a block of this size by itself, so the advice touches no other, and it is given back whole.
const SLAB_BYTES: usize = 33 << 20;
/// Pieces come from the heap until there are this many bytes, beside which a half-used huge page is little.
const PLAIN_BYTES: usize = 4 * HUGE_PAGE_BYTES;

/// Hands out parts of large blocks with huge pages, which take a fifth as long to touch. A block is freed with its last part.
#[derive(Default)]
pub struct Slabs(Mutex<(usize, BytesMut)>);

impl Slabs {
    /// An empty buffer with room for `len` bytes.
    pub fn take(&self, len: usize) -> BytesMut {
        let (taken, slab) = &mut *self.0.lock();
        *taken += len;
        if *taken <= PLAIN_BYTES || len > SLAB_BYTES / 4 {
            return BytesMut::with_capacity(len);
        }
        if slab.capacity() < len {
            *slab = BytesMut::with_capacity(SLAB_BYTES);
            let spare = slab.spare_capacity_mut();
            let first = spare.as_ptr().align_offset(HUGE_PAGE_BYTES);
            let pages = &mut spare[first..][..(SLAB_BYTES - first) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES];
            // SAFETY: the pages are the slab's own, and the advice changes none of their bytes.
            unsafe { libc::madvise(pages.as_mut_ptr().cast(), pages.len(), libc::MADV_HUGEPAGE) };
        }
        let rest = slab.split_off(len);
        std::mem::replace(slab, rest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_keep_their_bytes_across_slabs() {
        let (slabs, len) = (Slabs::default(), |number: u8| 7 + usize::from(number % 10) * 1_000_000);
        let fill = |number| {
            let mut piece = slabs.take(len(number));
            assert_eq!((piece.len(), piece.capacity()), (0, len(number)));
            piece.resize(len(number), number);
            piece
        };
        let pieces = Vec::from_iter((0..20).map(fill));
        assert!(pieces.iter().zip(0..).all(|(piece, number)| piece[..] == vec![number; len(number)]));
    }
}
