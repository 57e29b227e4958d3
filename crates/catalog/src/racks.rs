//! Versions that have been read back, and aren't acknowledged until their copies are in different racks.
//!
//! Such a version is *crowded*. It counts as saved for the trail, for retention and for the archive, so a lost rack stops
//! no commit. Callers are told that it is only committed. `journal/racks.md` has the reasons.

use reshard_base::NodeId;

use super::{Catalog, Model, Version};
use reshard_wire::{
    FeatureLevel, Holders, Peer, Placed, PublishId, VersionState,
    placement::{Fit, Racks, StoreEntry, Stores},
};

impl Model {
    /// Whether a version is crowded. One that retention has deleted meanwhile stays so until a later one is acknowledged,
    /// and until its bids for pins have ended.
    pub fn awaits_racks(&self, number: u64) -> bool {
        match self.versions.contains_key(&number) {
            true => self.saving.crowded.contains(&number),
            false if self.saving.orphans.cover(number) => true,
            false => {
                self.saving.crowded.last() > Some(&number)
                    && self.acknowledged().next_back().is_none_or(|newest| newest.info.number < number)
            }
        }
    }

    /// Whether a version that exists is saved, and isn't crowded.
    pub(super) fn is_acknowledged(&self, number: u64) -> bool {
        self.check_saved(number).is_ok() && !self.awaits_racks(number)
    }

    /// The crowded versions that are still there.
    pub fn crowded(&self) -> impl Iterator<Item = &Version> {
        self.saving.crowded.iter().map(|number| &self.versions[number])
    }

    /// The saved versions that aren't crowded, oldest first.
    pub(super) fn acknowledged(&self) -> impl DoubleEndedIterator<Item = &Version> {
        self.visible().filter(|it| {
            it.info.state == VersionState::Saved && !self.saving.crowded.contains(&it.info.number)
        })
    }

    /// Whether all saved versions after this one are crowded, so that they may be lost with their rack.
    pub(super) fn is_last_acknowledged(&self, number: u64) -> bool {
        self.saving.crowded.last() > Some(&number)
            && !self.saving.crowded.contains(&number)
            && self.acknowledged().next_back().is_some_and(|newest| newest.info.number == number)
    }

    /// The versions that an acknowledgement, or the move of a pin, may have let go.
    pub(super) fn kept_for_racks(&self) -> Vec<u64> {
        let crowded = &self.saving.crowded;
        let superseded = crowded.first().and_then(|_| self.acknowledged().nth_back(1));
        crowded.iter().copied().chain(superseded.map(|version| version.info.number)).collect()
    }
}

impl Catalog {
    /// Whether this publish's version is saved, and isn't crowded.
    pub fn is_acknowledged(&self, publish: PublishId) -> bool {
        self.version_of(publish).is_some_and(|it| it.info.state == VersionState::Saved)
            && self.name_of(publish).is_none_or(|(model, number)| !self.models[model].awaits_racks(*number))
    }

    /// Whether all copies of an extent share a rack, although their site has another.
    pub fn is_crowded(&self, extents: &[Placed]) -> bool {
        self.awaited_racks().is_some_and(|racks| extents.iter().any(|it| racks.are_in_one(&it.holders)))
    }

    /// The racks, if an acknowledgement waits for them. Silent and full stores count too.
    pub fn awaited_racks(&self) -> Option<Racks> {
        if self.feature_level() < FeatureLevel::SECOND
            || self.stores.values().all(|it| it.place.rack.is_none())
        {
            return None;
        }
        let entries = self.stores.iter().map(|(id, store)| StoreEntry {
            peer: Peer { id: *id, address: String::new() },
            host: store.host.clone(),
            place: store.place.clone(),
            alive: !store.draining,
            process: 0,
        });
        Some(Racks::new(&Stores(entries.collect()), |_| true))
    }

    /// Whether all holders share a rack, and the store is in another that could take a copy.
    pub fn is_outside_the_crowd(&self, store: NodeId, holders: Holders) -> bool {
        let first = holders[0];
        holders.iter().all(|id| self.fit(*id, first, holders.without(*id)).shares_a_rack)
            && self.fit(store, first, holders) == Fit::default()
            && self.stores.get(&store).is_some_and(|it| !it.draining)
    }

    /// Whether a copy that moves to `to` would join another's rack, though a store in a rack without one is registered at its
    /// site. Silent and full stores count too.
    pub fn gives_up_a_rack(&self, holders: Holders, from: NodeId, to: NodeId) -> bool {
        let kept = holders.without(from);
        let fit = |id| self.fit(id, from, kept);
        fit(to).shares_a_rack
            && !fit(from).shares_a_rack
            && self.stores.iter().any(|(id, store)| {
                *id != from && !store.draining && fit(*id) == Fit::default() && self.can_add(kept, *id)
            })
    }

    /// Acknowledges the versions that a change of holders or of stores has left in enough racks.
    pub(super) fn review_racks(&mut self) {
        let mut spread = Vec::new();
        for (name, model) in &self.models {
            let numbers =
                model.saving.crowded.iter().filter(|it| !self.is_crowded(&model.versions[it].extents));
            spread.extend(numbers.map(|number| (name.clone(), *number)));
        }
        for (name, number) in spread {
            _ = self.edit(&name, |model| {
                model.saving.crowded.remove(&number);
                model.give_pins(number);
                Ok(Vec::from_iter(model.versions.keys().copied()))
            });
        }
    }
}
