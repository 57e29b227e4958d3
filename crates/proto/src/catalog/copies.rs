//! How many copies each extent has, and which stores hold them.

use std::collections::BTreeSet;

use reshard_base::{Error, NodeId, Result};

use super::{Catalog, no_store};
use crate::Copies;

impl Catalog {
    /// What a model asks for.
    pub fn copies(&self, model: &str) -> Copies {
        self.models.get(model).map(|model| model.settings.copies).unwrap_or_default()
    }

    /// The most that any model asks for.
    pub fn most_copies(&self) -> Copies {
        self.models.values().map(|model| model.settings.copies).max().unwrap_or_default()
    }

    /// How many hosts have a store that takes extents, not counting the store `without`.
    pub fn open_hosts(&self, without: Option<NodeId>) -> usize {
        let open = self.stores.iter().filter(|(id, store)| Some(**id) != without && !store.draining);
        BTreeSet::from_iter(open.map(|(_, store)| &store.host)).len()
    }

    pub(super) fn check_copies(&self, model: &str, count: u32) -> Result<Copies> {
        let (copies, hosts) = (Copies::new(count)?, self.open_hosts(None));
        if copies > self.copies(model) && hosts < copies.count() {
            return Err(Error::conflict(format!(
                "{count} copies need stores on {count} hosts, and the cluster has them on {hosts}; add a store first"
            )));
        }
        Ok(copies)
    }

    /// With too few hosts left, a drain would stop publishes, and its copies would have nowhere to go.
    pub(super) fn drain_spare(&mut self, node: NodeId) -> Result<()> {
        let (other_hosts, copies) = (self.open_hosts(Some(node)), self.most_copies());
        let store = self.stores.get_mut(&node).ok_or_else(|| no_store(node))?;
        if other_hosts < copies.count() && !store.draining {
            let or_else =
                if copies > Copies::TWO { ", or configure every model with two copies" } else { "" };
            return Err(Error::conflict(format!(
                "without node {node}, fewer than {} hosts would have a store that takes extents; add a store first{or_else}",
                copies.word()
            )));
        }
        store.draining = true;
        Ok(())
    }
}
