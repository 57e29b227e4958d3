//! Counting each tensor's changed elements, between two versions of one layout.

use std::{
    mem::take,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use reshard_base::{Error, Result};

use crate::{CHUNK_BYTES, DType, Delta, Layout, changes::Changes};

/// The changed elements of each tensor, in the extents that were added so far. Threads may add them side by side.
pub struct ChangeCounts {
    layout: Arc<Layout>,
    /// In the order of their ranks and offsets.
    blocks: Vec<Block>,
    /// By class, then by member.
    counts: Vec<Box<[AtomicU64]>>,
}

/// One cell of several tensors, end to end in a rank's snapshot.
struct Block {
    rank: u32,
    bytes: Range<u64>,
    class: usize,
    first_member: u32,
    member_bytes: u64,
}

/// Bytes of an extent that belong to one tensor.
struct Span<'a> {
    bytes: Range<usize>,
    dtype: DType,
    count: &'a AtomicU64,
}

impl ChangeCounts {
    /// All are zero.
    pub fn new(layout: Arc<Layout>) -> Self {
        let mut blocks = Vec::new();
        for (number, class) in layout.classes.iter().enumerate() {
            for (block, len) in class.block_bytes().enumerate().filter(|(_, len)| *len > 0) {
                let (parts, offset) = (class.parts as usize, class.offsets[block]);
                blocks.push(Block {
                    rank: class.owners[block],
                    bytes: offset..offset + len,
                    class: number,
                    first_member: class.members_of((block % parts) as u32).start,
                    member_bytes: class.cell_bytes(block / parts),
                });
            }
        }
        blocks.sort_unstable_by_key(|block| (block.rank, block.bytes.start));
        let counts = layout.classes.iter().map(|it| (0..it.members).map(|_| 0.into()).collect()).collect();
        Self { layout, blocks, counts }
    }

    /// The count of a tensor or an alias.
    pub fn of(&self, name: &str) -> Option<u64> {
        let slot = self.layout.slots[self.layout.names.find(name)?];
        Some(self.counts[slot.class as usize][slot.member as usize].load(Relaxed))
    }

    /// Adds an extent by both its states.
    ///
    /// # Panics
    /// If either is shorter than the extent.
    pub fn add_whole(&self, extent: u32, old: &[u8], new: &[u8]) {
        for Span { bytes, dtype, count } in self.spans(extent, 0..self.layout.extent(extent).len as usize) {
            count.fetch_add(count_changed(dtype, &old[bytes.clone()], &new[bytes]), Relaxed);
        }
    }

    /// Adds an extent by the deltas between its states. An element whose steps cancel is unchanged.
    pub fn add_deltas(&self, extent: u32, deltas: &[Delta<'_>]) -> Result<()> {
        let len = self.layout.extent(extent).len as usize;
        if deltas.iter().any(|delta| delta.extent_len() != len || delta.lanes() != deltas[0].lanes()) {
            return Err(Error::unavailable(format!("the deltas that came aren't those of extent {extent}")));
        }
        let mut chunks =
            Vec::from_iter(deltas.iter().map(|it| it.changed_chunks().zip(it.by_chunk()).peekable()));
        let mut lists = Vec::from_iter(deltas.iter().map(|_| Changes::default()));
        // The lanes' net steps, by byte offset in the chunk. No lane has over 32 bits, so these are exact. Counting clears them.
        // A lone delta names only the lanes that differ, and needs none.
        let mut steps = (deltas.len() > 1).then(|| vec![0u32; CHUNK_BYTES.min(len)]);
        while let Some(start) = chunks.iter_mut().filter_map(|rest| Some(rest.peek()?.0.start)).min() {
            for (rest, list) in chunks.iter_mut().zip(&mut lists) {
                list.clear();
                rest.next_if(|(bytes, _)| bytes.start == start)
                    .map_or(Ok(()), |(_, chunk)| chunk.decode(list))?;
                let Some(steps) = &mut steps else { continue };
                for (at, step) in list.indices.iter().zip(&list.steps) {
                    let net = &mut steps[*at as usize - start];
                    *net = net.wrapping_add(*step as u32);
                }
            }
            for Span { bytes, dtype, count } in self.spans(extent, start..len.min(start + CHUNK_BYTES)) {
                for list in &lists {
                    let place = |byte| list.indices.partition_point(|at| (*at as usize) < byte);
                    let own = &list.indices[place(bytes.start)..place(bytes.end)];
                    let lanes = own.iter().map(|at| *at as usize - start);
                    // An element of 8 bytes has two lanes.
                    let changed = match (&mut steps, dtype.size()) {
                        (None, 8) => own.chunk_by(|one, next| one / 8 == next / 8).count(),
                        (None, _) => own.len(),
                        (Some(net), 8) => {
                            lanes.filter(|at| take(&mut net[at & !4]) | take(&mut net[at | 4]) != 0).count()
                        }
                        (Some(net), _) => lanes.filter(|at| take(&mut net[*at]) != 0).count(),
                    };
                    count.fetch_add(changed as u64, Relaxed);
                }
            }
        }
        Ok(())
    }

    /// Those that cover these bytes of an extent, in order.
    fn spans(&self, extent: u32, bytes: Range<usize>) -> impl Iterator<Item = Span<'_>> {
        let info = self.layout.extent(extent);
        let (start, end) = (info.offset + bytes.start as u64, info.offset + bytes.end as u64);
        let first = self.blocks.partition_point(|it| (it.rank, it.bytes.end) <= (info.rank, start));
        let blocks =
            self.blocks[first..].iter().take_while(move |it| it.rank == info.rank && it.bytes.start < end);
        blocks.flat_map(move |block| {
            let inside = |offset: u64| offset.clamp(block.bytes.start, block.bytes.end) - block.bytes.start;
            (inside(start) / block.member_bytes..inside(end).div_ceil(block.member_bytes)).map(move |place| {
                let edge = |place: u64| {
                    (block.bytes.start + place * block.member_bytes).clamp(start, end) - info.offset
                };
                Span {
                    bytes: edge(place) as usize..edge(place + 1) as usize,
                    dtype: self.layout.classes[block.class].dtype,
                    count: &self.counts[block.class][block.first_member as usize + place as usize],
                }
            })
        })
    }
}

/// How many elements have other bits in `new` than in `old`.
pub fn count_changed(dtype: DType, old: &[u8], new: &[u8]) -> u64 {
    /// A narrow count lets the compiler compare many elements at once.
    fn count<const SIZE: usize>(old: &[u8], new: &[u8]) -> u64 {
        let runs = old.as_chunks::<SIZE>().0.chunks(128).zip(new.as_chunks::<SIZE>().0.chunks(128));
        runs.map(|(old, new)| u64::from(old.iter().zip(new).map(|(a, b)| u8::from(a != b)).sum::<u8>())).sum()
    }
    match dtype.size() {
        1 => count::<1>(old, new),
        2 => count::<2>(old, new),
        4 => count::<4>(old, new),
        _ => count::<8>(old, new),
    }
}
