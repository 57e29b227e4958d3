//! Dealing a demand's parcels to its cohort.

use std::{cmp::Reverse, collections::BinaryHeap};

/// Gives each parcel an owner and a second source, as positions in a cohort of `members` hosts.
///
/// Owners get equal bytes, in every prefix of the parcels too. Each owner's second sources walk the rest of
/// the cohort, so that a slow owner's load spreads over everyone.
pub fn deal(lens: impl Iterator<Item = u32>, members: usize) -> Vec<[u32; 2]> {
    let count = members as u32;
    let mut loads: BinaryHeap<_> = (0..count).map(|member| Reverse((0u64, member, 0u32))).collect();
    lens.map_while(|len| {
        let Reverse((bytes, owner, dealt)) = loads.pop()?;
        loads.push(Reverse((bytes + u64::from(len), owner, dealt + 1)));
        Some([owner, (owner + 1 + dealt % (count - 1).max(1)) % count])
    })
    .collect()
}
