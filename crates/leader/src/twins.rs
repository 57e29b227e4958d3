//! Passing on what each store says of its bases to the other holders, which bring theirs in line.

use std::collections::{BTreeMap, BTreeSet};

use reshard_base::NodeId;
use reshard_catalog::Catalog;
use reshard_wire::BaseNote;

/// The most notes that wait for one store's next heartbeat.
const MAX_NOTES: usize = 4096;

#[derive(Debug, Default)]
pub(super) struct Twins(BTreeMap<NodeId, BTreeSet<BaseNote>>);

impl Twins {
    /// Takes a store's notes, and gives it those of the others.
    pub fn exchange(&mut self, catalog: &Catalog, store: NodeId, notes: Vec<BaseNote>) -> Vec<BaseNote> {
        for note in notes {
            let Some(placed) = catalog.placed(note.extent).filter(|it| it.holders.contains(&store)) else {
                continue;
            };
            for twin in placed.holders.without(store) {
                let waiting = self.0.entry(twin).or_default();
                waiting.extend((waiting.len() < MAX_NOTES).then_some(note));
            }
        }
        self.0.remove(&store).into_iter().flatten().collect()
    }

    pub fn tick(&mut self, catalog: &Catalog) {
        self.0.retain(|id, _| catalog.stores.contains_key(id));
    }
}
