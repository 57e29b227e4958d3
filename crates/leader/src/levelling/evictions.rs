//! The chains that repair has taken from stores that were away. See `journal/returning-stores.md`.
//!
//! Such a store comes back with nearly all of each chain. So it keeps those files for a while, and gets the chains back for
//! the price of the deltas that it lacks.

use std::{collections::BTreeMap, time::Duration};

use reshard_base::{NodeId, timing::STORE_LOST_AFTER};

use super::{Nodes, Step};
use reshard_catalog::Version;
use reshard_wire::{PublishId, Time, placement::Shift};

/// How long a store that is back keeps the files of chains that it hasn't regained.
const REGAINED_WITHIN: Duration = Duration::from_secs(60);

/// What one store has lost.
#[derive(Debug, Default)]
struct Loss {
    /// By the extent's index, the store that has taken its place.
    heirs: BTreeMap<u32, NodeId>,
    /// The newest publish that was moved.
    newest: PublishId,
    back_since: Option<Time>,
}

/// Those of one model's newest layout, by the store that has lost them.
#[derive(Debug, Default)]
pub(super) struct Evictions(BTreeMap<NodeId, Loss>);

impl Evictions {
    pub fn note(&mut self, publish: PublishId, index: u32, Shift { from, to }: Shift) {
        let loss = self.0.entry(from).or_default();
        loss.heirs.insert(index, to);
        loss.newest = loss.newest.max(publish);
    }

    /// Forgets the chains that are back, have moved on, or have begun anew.
    pub fn review(&mut self, step: &Step, nodes: &Nodes, newest: &Version) {
        self.0.retain(|&store, loss| {
            loss.heirs.retain(|&index, heir| {
                let placed = newest.extents[index as usize];
                placed.is_delta
                    && (placed.is_absent(store)
                        || placed.holders.contains(heir) && !placed.holders.contains(&store))
            });
            loss.back_since = nodes.is_storing(step, store).then(|| loss.back_since.unwrap_or(step.now));
            let is_over = loss.back_since.is_some_and(|since| step.now > since + REGAINED_WITHIN);
            !is_over && !loss.heirs.is_empty() && step.catalog.stores.contains_key(&store)
        });
    }

    pub fn is_any_back(&self) -> bool {
        self.0.values().any(|loss| loss.back_since.is_some())
    }

    /// Whether a store that has lost this chain to one of these `heirs` has just come back, or may follow one that has.
    pub fn is_awaited(&self, step: &Step, nodes: &Nodes, index: u32, heirs: [NodeId; 2]) -> bool {
        let is_just_back = |(store, loss): (&NodeId, &Loss)| {
            nodes.is_storing(step, *store)
                && loss.back_since.is_none_or(|since| step.now < since + STORE_LOST_AFTER)
        };
        self.0.values().any(|loss| loss.heirs.get(&index).is_some_and(|it| heirs.contains(it)))
            && self.0.iter().any(is_just_back)
    }

    /// If this shift gives a chain back, since when its store has been there for it.
    pub fn undone_by(&self, index: u32, Shift { from, to }: Shift) -> Option<Time> {
        self.0.get(&to).filter(|loss| loss.heirs.get(&index) == Some(&from))?.back_since
    }

    /// Whether the store's files of this publish may be part of a chain that it will get back.
    pub fn may_need(&self, store: NodeId, publish: PublishId) -> bool {
        self.0.get(&store).is_some_and(|loss| publish <= loss.newest)
    }
}
