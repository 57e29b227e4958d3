//! Dealing a demand's parcels to its cohort.
//!
//! Relay links are full at perfect balance, so whole parcels are too coarse to deal. They are laid end to
//! end, and each member owns an equal stretch of that line. A parcel that crosses a boundary has several
//! owners, who split its askers in proportion.

/// 2^32 over the golden ratio. Multiples of it spread any run or stride of parcels evenly along the line,
/// so the extents that are stored first already give every member some work.
const GOLDEN: u32 = 0x9e37_79b9;

/// For each parcel, whom the member at position `asker` asks first and second. If the first is the asker
/// itself, it owns part of the parcel and pulls it from a store.
///
/// Each owner's second sources walk the rest of the cohort, so that a slow owner's load spreads.
pub fn deal(lens: &[u32], members: usize, asker: usize) -> Vec<[u32; 2]> {
    let (members, asker) = (members as u128, asker as u128);
    let total: u128 = lens.iter().copied().map(u128::from).sum();
    let mut line: Vec<usize> = (0..lens.len()).collect();
    line.sort_unstable_by_key(|parcel| (*parcel as u32).wrapping_mul(GOLDEN));
    let (mut sources, mut start) = (vec![[0; 2]; lens.len()], 0);
    for (place, parcel) in (0..).zip(line) {
        let len = u128::from(lens[parcel]);
        let owners = start * members / total..(start * members + len * members).div_ceil(total);
        // The askers stand at equal distances along the parcel.
        let asked = (2 * members * start + (2 * asker + 1) * len) / (2 * total);
        let owner = if owners.contains(&asker) { asker } else { asked };
        let second = (owner + 1 + place % (members - 1).max(1)) % members;
        sources[parcel] = [owner as u32, second as u32];
        start += len;
    }
    sources
}
