//! When a model's versions are saved. `journal/saving-when-it-is-due.md` has the reasons.
//!
//! A pass reads the whole model, however many versions it saves. So versions wait for each other, unless something waits
//! for them.

use std::collections::BTreeMap;

use reshard_base::timing::{NODE_DEAD_AFTER, SAVING_PUT_OFF_AT_MOST};
use reshard_catalog::{Model, Version, trail_share};
use reshard_wire::{Durability, PublishId, Time, VersionInfo};

use crate::{Step, nodes::Nodes, repair::Repair, room::known_room};

/// Versions come due once they are this share of the trail that a model may have.
pub(super) const DUE_AT_SHARE: f64 = 0.25;

/// What the stores' state means for all models, as of the last tick.
#[derive(Debug, Default)]
pub(super) struct Outlook {
    /// Whether a store is away, leaving or short of room, or a copy must be made again.
    is_troubled: bool,
    /// The least room that any store has told of, on its disk and in its memory.
    least_room_bytes: [Option<u64>; 2],
}

impl Outlook {
    pub fn of(step: &Step, nodes: &Nodes, repair: &Repair) -> Self {
        let catalog = step.catalog;
        let has_trouble = catalog.stores.iter().any(|(id, store)| {
            store.draining || nodes.silence(step, *id) > NODE_DEAD_AFTER || nodes.is_short_of_room(step, *id)
        });
        let least = |durability| {
            catalog.stores.keys().filter_map(|id| known_room(step, nodes, *id, durability)).min()
        };
        Self {
            is_troubled: has_trouble || !catalog.restarting.is_empty() || repair.has_copies_to_make(),
            least_room_bytes: [Durability::Disk, Durability::Memory].map(least),
        }
    }

    /// Whether the model's versions can't be put off. Those that wait take room, and a pass adds bases.
    pub fn presses(&self, step: &Step, model: &Model) -> bool {
        let lacks_room = |Version { info, .. }: &Version| {
            let [disk, memory] = self.least_room_bytes;
            let VersionInfo { bytes, durability, .. } = **info;
            let all_bytes = bytes.saturating_mul(model.settings.copies.count() as u64);
            let room_bytes = if durability == Durability::Disk { disk } else { memory };
            room_bytes.is_some_and(|room| room < all_bytes / step.catalog.stores.len().max(1) as u64)
        };
        self.is_troubled || model.unsaved().next_back().is_some_and(lacks_room)
    }
}

/// Since when this leader has known each of a model's unsaved versions, and since when it has been due.
#[derive(Debug, Default)]
pub(super) struct Dates(BTreeMap<PublishId, (Time, Option<Time>)>);

impl Dates {
    /// Follows the model's versions. Those that were put off come due together.
    pub fn update(&mut self, now: Time, model: &Model, is_needed: bool) {
        // A stand-in keeps its delta until the version is saved, and fewer stores have what that rests on.
        let is_exposed =
            model.unsaved().any(|it| !self.0.contains_key(&it.info.publish) && it.has_stand_ins());
        let dates = |publish| (publish, self.0.get(&publish).copied().unwrap_or((now, None)));
        self.0 = model.unsaved().map(|version| dates(version.info.publish)).collect();
        let put_off = model.unsaved().filter(|version| self.due_since(version.info.publish).is_none());
        let is_old =
            |(seen, due): &(Time, Option<Time>)| due.is_none() && now >= *seen + SAVING_PUT_OFF_AT_MOST;
        if is_needed || is_exposed || trail_share(put_off) >= DUE_AT_SHARE || self.0.values().any(is_old) {
            self.0.values_mut().for_each(|(_, due)| _ = due.get_or_insert(now));
        }
    }

    pub fn due_since(&self, publish: PublishId) -> Option<Time> {
        self.0.get(&publish)?.1
    }
}
