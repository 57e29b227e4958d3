//! Dealing a demand's parcels to twins, each of which relays its share to the rest.
//!
//! Relay links are full at perfect balance, so whole parcels are too coarse to deal. They are laid end to
//! end, and each member relays an equal stretch of that line. A parcel that crosses a boundary has several
//! relays, who split its askers in proportion.

/// 2^32 over the golden ratio. Multiples of it spread any run or stride of parcels evenly along the line,
/// so the extents that are stored first already give every member some work.
const GOLDEN: u32 = 0x9e37_79b9;

/// For each parcel, whom the member at position `asker` asks first and second. If the first is the asker
/// itself, it relays part of the parcel, and pulls it from an owner or a store.
///
/// Each relay's second sources walk the other twins, so that a slow relay's load spreads.
pub fn deal(lens: &[u32], members: usize, asker: usize) -> Vec<[u32; 2]> {
    deal_in_lanes(lens, members, asker, |_| 0)
}

/// The same, with the parcels of each lane side by side. If a lane has one source, few members ask that.
pub fn deal_in_lanes(
    lens: &[u32],
    members: usize,
    asker: usize,
    lane: impl Fn(usize) -> u32,
) -> Vec<[u32; 2]> {
    let (members, asker) = (members as u128, asker as u128);
    let total: u128 = lens.iter().copied().map(u128::from).sum();
    let mut line: Vec<usize> = (0..lens.len()).collect();
    line.sort_unstable_by_key(|parcel| (lane(*parcel), (*parcel as u32).wrapping_mul(GOLDEN)));
    let (mut sources, mut start) = (vec![[0; 2]; lens.len()], 0);
    for (place, parcel) in (0..).zip(line) {
        let len = u128::from(lens[parcel]);
        let relays = start * members / total..(start * members + len * members).div_ceil(total);
        // The askers stand at equal distances along the parcel.
        let asked = (2 * members * start + (2 * asker + 1) * len) / (2 * total);
        let relay = if relays.contains(&asker) { asker } else { asked };
        let second = (relay + 1 + place % (members - 1).max(1)) % members;
        sources[parcel] = [relay as u32, second as u32];
        start += len;
    }
    sources
}
