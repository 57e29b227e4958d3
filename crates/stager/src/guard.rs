//! Finding the bits that have flipped in a staging buffer since its parcels came.
//!
//! A reader may take a few bytes of a parcel at a time. So the first check of a parcel also checksums each of its pages,
//! and later checks read only the pages that are used.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use reshard_base::Hash;
use reshard_plan::{Plan, chunk_checksum};
use reshard_wire::message::ParcelName;

const PAGE_BYTES: usize = 32 << 10;

/// A reader's checksums of a staging buffer.
pub struct Guard {
    plan: Arc<Plan>,
    demand: Hash,
    digests: Arc<[Hash]>,
    parcels: Vec<Sums>,
}

struct Sums {
    /// What the parcel was given when it was cut.
    whole: u64,
    /// Those of its pages, or `None` if it was damaged before its first check.
    pages: OnceLock<Option<Vec<u64>>>,
}

impl Guard {
    /// `digests` are those of all extents, and `sums` those of the plan's parcels.
    pub fn new(plan: Arc<Plan>, demand: Hash, digests: Arc<[Hash]>, sums: Vec<u64>) -> Self {
        let parcels = sums.into_iter().map(|whole| Sums { whole, pages: OnceLock::new() }).collect();
        Self { plan, demand, digests, parcels }
    }

    /// The parcels that these sorted ranges of the buffer lie in, each with runs of its pages. No page comes twice.
    pub fn pages(&self, ranges: &[Range<u64>]) -> Vec<(u32, Vec<Range<usize>>)> {
        let mut found = Vec::<(u32, Vec<Range<usize>>)>::new();
        for &Range { mut start, end } in ranges {
            while start < end {
                let index = self.plan.parcel_at(start);
                let parcel = self.plan.parcel(index);
                let stop = end.min(parcel.offset + u64::from(parcel.len));
                let [first, last] = [start, stop - 1].map(|at| (at - parcel.offset) as usize / PAGE_BYTES);
                if found.last().is_none_or(|(other, _)| *other != index) {
                    found.push((index, Vec::new()));
                }
                let (_, runs) = found.last_mut().expect("it was just added");
                match runs.last_mut() {
                    Some(run) if run.end >= first => run.end = last + 1,
                    _ => runs.push(first..last + 1),
                }
                start = stop;
            }
        }
        found
    }

    /// Whether these pages of a parcel are as they were cut.
    pub fn is_sound(&self, buffer: &[u8], index: u32, runs: &[Range<usize>]) -> bool {
        let Some(Sums { whole, pages }) = self.parcels.get(index as usize) else { return false };
        let parcel = self.plan.parcel(index);
        let (bytes, mut is_first) = (&buffer[parcel.offset as usize..][..parcel.len as usize], false);
        let sums = pages.get_or_init(|| {
            is_first = true;
            let digest = *self.digests.get(parcel.extent as usize)?;
            let name = ParcelName { digest, demand: self.demand, order: self.plan.order(), index };
            let mut found = name.begin_checksum();
            // A page's own checksum comes first, so that the parcel's vouches for it.
            let sums = bytes.chunks(PAGE_BYTES).map(|page| (chunk_checksum(page), found.update(page)).0);
            Some(Vec::from_iter(sums)).filter(|_| found.finish() == *whole)
        });
        let Some(sums) = sums else { return false };
        let is_right = |run: &Range<usize>| {
            let pages = bytes[run.start * PAGE_BYTES..].chunks(PAGE_BYTES);
            pages.zip(&sums[run.clone()]).all(|(page, sum)| chunk_checksum(page) == *sum)
        };
        is_first || runs.iter().all(is_right)
    }
}
