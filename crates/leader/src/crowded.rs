//! Logging as lost the versions that lose every copy of an extent while they wait for a rack.

use std::{collections::BTreeMap, time::Duration};

use reshard_base::timing::INVENTORY_TRAILS;

use super::{Pending, Step, nodes::Nodes, repair::Repair};
use reshard_catalog::{Command, Model};
use reshard_wire::{ExtentId, Placed, Time};

const SCAN_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Crowded {
    /// Since when each of these extents has seemed beyond repair.
    doubts: BTreeMap<ExtentId, Time>,
    next_scan: Time,
}

impl Crowded {
    /// An inventory may be older than the commit, so a loss takes a later one from each holder that hasn't been replaced.
    pub fn tick(&mut self, step: &mut Step, nodes: &Nodes, repair: &Repair) {
        if step.now < self.next_scan {
            return;
        }
        self.next_scan = step.now + SCAN_EVERY;
        let earlier = std::mem::take(&mut self.doubts);
        for version in step.catalog.models.values().flat_map(Model::crowded) {
            let publish = version.info.publish;
            let seems_gone = |&(index, placed): &(u32, &Placed)| {
                let extent = ExtentId { publish, index };
                placed.holders.iter().all(|id| nodes.lacks(*id, extent) || nodes.is_replaced(step, *id))
                    && !repair.is_copying(extent)
                    && repair.is_beyond_repair(step, nodes, extent)
            };
            let Some((index, placed)) = (0..).zip(version.extents.iter()).find(seems_gone) else { continue };
            let extent = ExtentId { publish, index };
            let since = earlier.get(&extent).copied().unwrap_or(step.now);
            let is_sure = |id| {
                nodes.is_replaced(step, id) || nodes.has_stored_since(step, id, since + INVENTORY_TRAILS)
            };
            if placed.holders.into_iter().all(is_sure) {
                step.propose(Pending::Nothing, Command::Lose { publish, reason: no_copy_of(index) });
            } else {
                self.doubts.insert(extent, since);
            }
        }
    }
}

pub(super) fn no_copy_of(index: u32) -> String {
    format!("every copy of its extent {index} is gone, or damaged beyond repair")
}
