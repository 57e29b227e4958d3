//! Which stores get an extent.

use reshard_base::{Hash, encode};
use serde::{Deserialize, Serialize};

use crate::Peer;

/// A store, as a writer sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreEntry {
    /// The node.
    pub peer: Peer,
    /// Its failure domain.
    pub host: String,
    /// Whether the leader has heard from it lately.
    pub alive: bool,
}

/// The stores that take new extents, in id order. Dead ones stay listed, so that the rest keep their
/// extents from version to version, and with them the bases of deltas.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stores(pub Vec<StoreEntry>);

impl Stores {
    /// Changes with the list.
    pub fn epoch(&self) -> Hash {
        Hash::of(&encode(self))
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
}

#[cfg(test)]
mod tests {
    use reshard_base::NodeId;

    use super::*;

    fn stores(count: u64) -> Stores {
        let entry = |id| StoreEntry {
            peer: Peer { id: NodeId(id), address: format!("a{id}") },
            host: format!("h{id}"),
            alive: true,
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

    #[test]
    fn a_dead_store_comes_last_and_moves_nothing_else() {
        let mut stores = stores(4);
        stores.0[1].alive = false;
        let ids = |turn| stores.ranked("h0", 0, turn).iter().map(|store| store.peer.id.0).collect::<Vec<_>>();
        assert_eq!([ids(0), ids(2)], [[0, 2, 3, 1], [0, 3, 2, 1]]);
    }
}
