//! Which stores get an extent.

use reshard_base::{Hash, NodeId, encode};
use serde::{Deserialize, Serialize};

use crate::{Peer, Place};

/// 2^32 divided by the golden ratio. Its multiples lie evenly, whatever the stride of the indices that are taken.
const GOLDEN_STEP: u32 = 0x9e37_79b9;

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

/// The leader's wish that one copy of a chain should change stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shift {
    /// The store that has too much.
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

    /// All stores, best first, for an extent written on `host`. `turn` counts that host's extents.
    ///
    /// The host's own store leads. Each host then walks the ring from its own place, one step further
    /// for each extent, so that every store gets the same number of second copies. Dead stores come last.
    pub fn ranked(&self, host: &str, extent: u32, turn: u32) -> Vec<&StoreEntry> {
        let count = self.0.len();
        if count < 2 {
            return self.0.iter().collect();
        }
        let (first, step) = match self.0.iter().position(|store| store.host == host) {
            Some(own) => (own, turn as usize),
            None => (extent as usize % count, extent as usize / count),
        };
        let others = (0..count - 1).map(|k| (first + 1 + (step + k) % (count - 1)) % count);
        let mut ranked: Vec<_> = [first].into_iter().chain(others).map(|at| &self.0[at]).collect();
        ranked.sort_by_key(|store| !store.alive);
        ranked
    }

    /// All stores, best first, for an extent whose chain is on `holders`.
    ///
    /// The holders lead while they live. A store that replaces one must copy the chain, so the others take turns by
    /// the extent's index. The ring would give all second copies of a dead store to its neighbour.
    pub fn ranked_for_chain(&self, holders: &[NodeId], extent: u32) -> Vec<&StoreEntry> {
        let holder = |id| self.0.iter().find(|store| store.peer.id == id);
        let others = self.0.iter().filter(|store| !holders.contains(&store.peer.id));
        let (mut living, dead): (Vec<_>, Vec<_>) = others.partition(|store| store.alive);
        let first = ((u64::from(extent.wrapping_mul(GOLDEN_STEP)) * living.len() as u64) >> 32) as usize;
        living.rotate_left(first);
        let mut ranked: Vec<_> =
            holders.iter().copied().filter_map(holder).chain(living).chain(dead).collect();
        ranked.sort_by_key(|store| !store.alive);
        ranked
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stores(count: u64) -> Stores {
        let entry = |id| StoreEntry {
            peer: Peer { id: NodeId(id), address: format!("a{id}") },
            host: format!("h{id}"),
            place: Place::default(),
            alive: true,
            process: 0,
        };
        Stores((0..count).map(entry).collect())
    }

    #[test]
    fn second_copies_are_even() {
        let stores = stores(32);
        let mut second_copies = [0; 32];
        for extent in 0..256 {
            let host = format!("h{}", extent / 8);
            let ranked = stores.ranked(&host, extent, extent % 8);
            assert_eq!(ranked[0].host, host);
            second_copies[ranked[1].peer.id.0 as usize] += 1;
        }
        assert_eq!(second_copies, [8; 32]);
    }

    #[test]
    fn hosts_without_a_store_spread_both_copies() {
        let stores = stores(4);
        let mut copies = [0; 4];
        for extent in 0..256 {
            for store in &stores.ranked("elsewhere", extent, extent % 8)[..2] {
                copies[store.peer.id.0 as usize] += 1;
            }
        }
        assert_eq!(copies, [128; 4]);
    }

    /// The most chains that one store takes over when `dead` dies, in a job of 32 hosts with 136 extents each.
    fn most_taken_over(dead: usize, host: fn(u32) -> String) -> usize {
        let (before, mut after) = (stores(32), stores(32));
        after.0[dead].alive = false;
        let mut taken = [0; 32];
        for extent in 0..32 * 136 {
            let placed = before.ranked(&host(extent), extent, extent % 136);
            let holders = [placed[0].peer.id, placed[1].peer.id];
            for store in &after.ranked_for_chain(&holders, extent)[..2] {
                taken[store.peer.id.0 as usize] += usize::from(!holders.contains(&store.peer.id));
            }
        }
        let moved = taken.iter().sum::<usize>();
        assert!((264..=280).contains(&moved), "only the dead store's chains move, not {moved}");
        taken.into_iter().max().unwrap()
    }

    #[test]
    fn a_dead_stores_chains_spread_over_the_others() {
        for host in [|extent| format!("h{}", extent / 136), |_| "elsewhere".into()] {
            let most = (0..32).map(|dead| most_taken_over(dead, host)).max().unwrap();
            assert!(most < 18, "one store takes {most} chains, and the mean is 9");
        }
    }

    #[test]
    fn a_dead_store_comes_last_and_moves_nothing_else() {
        let mut stores = stores(4);
        stores.0[1].alive = false;
        let ids = |turn| stores.ranked("h0", 0, turn).iter().map(|store| store.peer.id.0).collect::<Vec<_>>();
        assert_eq!([ids(0), ids(2)], [[0, 2, 3, 1], [0, 3, 2, 1]]);
    }
}
