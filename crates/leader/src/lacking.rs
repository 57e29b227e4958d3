//! The copies that a publish still lacks before it can be acknowledged, of extents that the stores have already.

use std::collections::BTreeMap;

use reshard_base::{Hash, NodeId};
use reshard_plan::Layout;

use super::{Step, nodes::Nodes, predecessor};
use reshard_wire::{Copies, ExtentId, Holders, Placed, PublishId, message::Unstored};

/// The extents' lengths by layout, since a large one is slow to decode.
#[derive(Debug, Default)]
pub(super) struct Lengths(BTreeMap<Hash, Vec<u32>>);

/// A version or an open publish.
pub(super) struct Stored<'a> {
    pub step: &'a Step<'a>,
    pub nodes: &'a Nodes,
    pub publish: PublishId,
    pub model: &'a str,
    pub layout: Hash,
}

impl Stored<'_> {
    /// Those of these extents that have too few copies, or all in one rack.
    pub fn lacking(
        &self,
        lengths: &mut Lengths,
        extents: impl IntoIterator<Item = (u32, Placed)>,
    ) -> Vec<Unstored> {
        let (copies, racks) = (self.step.catalog.copies(self.model), self.step.catalog.awaited_racks());
        let lacks = |(index, placed): &(u32, Placed)| {
            let holders = self.holders(*index, placed);
            holders.len() < copies.count() || racks.as_ref().is_some_and(|it| it.are_in_one(&holders))
        };
        let lacking = extents.into_iter().filter(lacks);
        lacking.filter_map(|(index, placed)| self.describe(lengths, index, &placed)).collect()
    }

    /// Only the stores know a delta's length, so it is taken to be in proportion to its version's.
    pub fn describe(&self, lengths: &mut Lengths, index: u32, placed: &Placed) -> Option<Unstored> {
        let Self { step, nodes, publish, model, layout } = *self;
        let len = *lengths.of(step, layout).get(index as usize)?;
        let delta = placed.is_delta.then(|| {
            let earlier = predecessor::earlier(step.catalog, (model, layout), ExtentId { publish, index });
            let has_chain = |id: &NodeId| {
                placed.is_absent(*id) && !nodes.is_lost(step, *id)
                    || nodes
                        .inventory(step, *id)
                        .is_some_and(|has| earlier.iter().any(|it| has.sound.contains(*it)))
            };
            let share = step.catalog.version_of(publish).map_or(0.0, |it| {
                it.info.stored_bytes().map_or(1.0, |stored| (stored as f64 / it.info.bytes as f64).min(1.0))
            });
            ((f64::from(len) * share) as u32, step.catalog.stores.keys().copied().filter(has_chain).collect())
        });
        let hosts = self.holders(index, placed).into_iter().filter_map(|id| step.catalog.stores.get(&id));
        let holders = Vec::from_iter(hosts.map(|store| store.host.clone()));
        let copies = Copies::TWO.count().saturating_sub(holders.len()) as u8;
        Some(Unstored { index, len, delta, holders, copies, is_unread: false })
    }

    /// The holders that have their copy. The inventories know nothing of a publish that is open.
    fn holders(&self, index: u32, placed: &Placed) -> Holders {
        let Self { step, nodes, publish, .. } = *self;
        let is_open = step.catalog.version_of(publish).is_none();
        let has_lost_it = |id| {
            placed.is_absent(id) || nodes.is_lost(step, id) || nodes.lacks(id, ExtentId { publish, index })
        };
        placed.holders.into_iter().filter(|id| is_open || !has_lost_it(*id)).collect()
    }
}

impl Lengths {
    fn of(&mut self, step: &Step, layout: Hash) -> &[u32] {
        let layouts = &step.catalog.layouts;
        if !self.0.contains_key(&layout) {
            self.0.retain(|hash, _| layouts.contains_key(hash));
        }
        self.0.entry(layout).or_insert_with(|| {
            let Some(Ok(layout)) = layouts.get(&layout).map(|it| Layout::decode(it)) else {
                return Vec::new();
            };
            (0..layout.extent_count()).map(|index| layout.extent(index).len as u32).collect()
        })
    }
}
