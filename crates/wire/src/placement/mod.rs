//! Which stores get an extent.

mod racks;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

pub use racks::{Fit, Racks, share_a_rack};
use reshard_base::{Hash, NodeId, encode};
use serde::{Deserialize, Serialize};

use crate::{Copies, Peer, Place};

/// 2^32 divided by the golden ratio. Its multiples lie evenly, whatever the stride of the indices that are taken.
const GOLDEN_STEP: u32 = 0x9e37_79b9;
/// How many stores get the second copies of one store's extents. As many send it theirs. See `journal/partners.md`.
const PARTNERS_SENT_TO: usize = 4;
/// A rack seems to be down once this many of its stores have failed an extent.
const FAILURES_OF_A_RACK: usize = 2;

/// A store, as a writer sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreEntry {
    /// The node.
    pub peer: Peer,
    /// Its failure domain.
    pub host: String,
    /// Where it is.
    #[serde(default, skip_serializing_if = "Place::is_unnamed")]
    pub place: Place,
    /// Whether the leader has heard from it lately.
    pub alive: bool,
    /// Changes whenever it starts.
    pub process: u64,
}

impl StoreEntry {
    fn fails_with(&self, other: &Self) -> bool {
        self.host == other.host || share_a_rack(&self.place, &other.place)
    }
}

/// The leader's wish that one copy of a chain should change stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shift {
    /// The store that gives the chain up. If the chain only gains a holder, this is that new holder too.
    pub from: NodeId,
    /// The store that has been given the chain.
    pub to: NodeId,
}

/// The stores that take new extents, in id order. Dead ones stay listed, so that the rest keep their
/// extents from version to version, and with them the bases of deltas.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stores(pub Vec<StoreEntry>);

impl Stores {
    /// Changes with the list. A rank and the leader each compute it, so every release must hash these same fields.
    pub fn epoch(&self) -> Hash {
        let fields = self.0.iter().map(|StoreEntry { peer, host, place, alive, process, .. }| {
            (peer.id, &peer.address, host, &place.site, &place.rack, alive, process)
        });
        Hash::of(&encode(&Vec::from_iter(fields)))
    }

    /// The store with this id.
    pub fn get(&self, id: NodeId) -> Option<&StoreEntry> {
        self.0.iter().find(|store| store.peer.id == id)
    }

    /// The store on this host.
    pub fn on_host(&self, host: &str) -> Option<&StoreEntry> {
        self.0.iter().find(|store| store.host == host)
    }

    /// The stores that a whole extent goes to if all is well. `turn` counts the extents of the writer's host.
    ///
    /// The site's stores form a ring, rack by rack. The first copy stays on the writer's host if that has a store.
    pub fn dealt(&self, writer: &Sender, copies: Copies, extent: u32, turn: u32) -> Vec<NodeId> {
        let mut ring = Vec::from_iter(self.0.iter().filter(|store| store.place.site == writer.place.site));
        if ring.is_empty() {
            ring.extend(&self.0);
        }
        let firsts = BTreeMap::from_iter(ring.iter().rev().map(|store| (&store.host, store.peer.id)));
        ring.sort_by_cached_key(|store| (&store.place, firsts[&store.host]));
        let (count, copies) = (ring.len(), copies.count());
        let own = ring.iter().position(|store| store.host == writer.host);
        let (first, turn) = match own {
            _ if count == 0 => return Vec::new(),
            Some(own) => (own, turn as usize),
            None => (extent as usize % count, extent as usize / count),
        };
        let mut dealt = vec![first];
        if count >= copies && (own.is_none() || writer.hosts as usize >= count) {
            dealt.extend((1..copies).map(|copy| partner(&ring, (copy, copies), first, turn)));
        } else {
            // Few stores have first copies, so each host spreads the rest over all other racks.
            let others = (1..count).map(|step| (first + step) % count);
            let others = Vec::from_iter(others.filter(|at| !ring[*at].fails_with(ring[first])));
            dealt.extend(others.iter().cycle().skip(turn % others.len().max(1)).take(copies - 1));
        }
        dealt.into_iter().map(|at| ring[at].peer.id).collect()
    }

    /// The best of the stores that are `allowed`. Those that the writer `shuns` come after the other live ones.
    pub fn choose(
        &self,
        wish: &Wish,
        allowed: impl Fn(&StoreEntry) -> bool,
        shuns: impl Fn(NodeId) -> bool,
    ) -> Option<&StoreEntry> {
        let rank = |StoreEntry { peer, place, alive, .. }: &StoreEntry| {
            let fit = Fit::of(place, wish.near, wish.other_copies.iter().copied());
            let failures = wish.failed.iter().filter(|failed| share_a_rack(place, failed)).count();
            let preference = wish.preferred.iter().position(|id| *id == peer.id).unwrap_or(usize::MAX);
            (!alive, shuns(peer.id), fit.is_far, failures >= FAILURES_OF_A_RACK, fit, preference, failures)
        };
        let ranked = Vec::from_iter(self.0.iter().filter(|store| allowed(store)).map(|it| (rank(it), it)));
        let best = ranked.iter().map(|(rank, _)| *rank).min()?;
        let mut equals = ranked.into_iter().filter(|(rank, _)| *rank == best);
        // Equals take turns. The ring would give all that a dead store has to its neighbour.
        let turn = (u64::from(wish.extent.wrapping_mul(GOLDEN_STEP)) * equals.clone().count() as u64) >> 32;
        equals.nth(turn as usize).map(|(_, store)| store)
    }
}

/// The host that writes an extent.
#[derive(Clone, Copy, Debug)]
pub struct Sender<'a> {
    /// Its failure domain.
    pub host: &'a str,
    /// Where it is.
    pub place: &'a Place,
    /// How many hosts write the version.
    pub hosts: u32,
}

/// What decides where one more copy of an extent goes.
#[derive(Clone, Copy, Debug)]
pub struct Wish<'a> {
    /// Where the writer is.
    pub near: &'a Place,
    /// The extent's index.
    pub extent: u32,
    /// The holders of its chain, or else the stores that it was [dealt](Stores::dealt) to.
    pub preferred: &'a [NodeId],
    /// Where its other copies are, or are going.
    pub other_copies: &'a [&'a Place],
    /// Where stores have been silent or late with it.
    pub failed: &'a [&'a Place],
}

/// The place in the ring of a further `copy`. Each turn is a permutation of the stores, so all get equally many. It moves
/// further than any rack is long, so it leaves the rack, unless one rack has more than its share of the stores.
fn partner(ring: &[&StoreEntry], (copy, copies): (usize, usize), first: usize, turn: usize) -> usize {
    let racks = || ring.chunk_by(|one, other| one.fails_with(other)).map(<[_]>::len);
    let gap = racks().filter(|len| *len < ring.len()).max().unwrap_or(1).min(ring.len() / copies);
    let offsets = ring.len() - copies * gap + 1;
    let turn = if ring.len() > 2 * PARTNERS_SENT_TO + 1 { turn % PARTNERS_SENT_TO } else { turn };
    let (at, mut start) = ((first + copy * gap + turn % offsets) % ring.len(), 0);
    for len in racks() {
        if at < start + len {
            // Large racks leave few offsets, so later turns also rotate each rack.
            let rotation = if len <= gap { copy * (turn / offsets) } else { 0 };
            return start + (at - start + rotation) % len;
        }
        start += len;
    }
    unreachable!("the racks cover the ring")
}
