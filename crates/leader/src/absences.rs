//! What to do about a holder that a store has stood in for: wait for it, fill its gap, or replace it.
//!
//! Filling a gap costs a few deltas, and replacing the holder costs the whole chain. `journal/stand-ins.md` has the reasons.

use std::{collections::BTreeMap, time::Duration};

use reshard_base::{
    NodeId,
    timing::{GAP_FILLED_WITHIN, HOLDER_LATE_AT_LEAST},
};

use super::{Step, nodes::Nodes, repair::placement};
use reshard_catalog::Catalog;
use reshard_wire::{ExtentId, PublishId, Time};

/// How often the absent holders are looked at. A version's saving waits for that.
const REVIEW_EVERY: Duration = Duration::from_millis(100);

/// What waits for a version to be saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Urge {
    None,
    Caller,
    /// The next commit does, and so all readers.
    Commit,
}

impl Urge {
    /// Whether it is worth copying chains, so as not to wait for this store. A caller waits for a restart that was announced.
    pub fn outranks(self, catalog: &Catalog, store: NodeId) -> bool {
        self == Self::Commit || self == Self::Caller && !catalog.restarting.contains(&store)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Remedy {
    Fill,
    Replace,
}

#[derive(Debug, Default)]
struct Gap {
    /// Until then the writer's own put may well arrive, and a fill would fetch the delta a second time.
    fresh_until: Time,
    /// When the holder was first due to fill it.
    due_since: Option<Time>,
}

#[derive(Debug, Default)]
pub(super) struct Absences {
    /// The extents that have a stand-in.
    open: BTreeMap<ExtentId, Gap>,
    next_review: Time,
}

impl Absences {
    pub fn note(&mut self, extent: ExtentId) {
        self.open.entry(extent).or_default();
    }

    pub fn note_commit(&mut self, step: &Step, publish: PublishId) {
        let extents = step.catalog.version_of(publish).into_iter().flat_map(|it| (0..).zip(&*it.extents));
        for (index, _) in extents.filter(|(_, placed)| placed.stand_in.is_some()) {
            self.open.entry(ExtentId { publish, index }).or_default().fresh_until =
                step.now + HOLDER_LATE_AT_LEAST;
        }
    }

    pub fn is_due(&self, now: Time) -> bool {
        !self.open.is_empty() && now >= self.next_review
    }

    /// The absent holders that aren't just waited for. One that is lost or draining is left to repair's other rules.
    pub fn review(
        &mut self,
        step: &Step,
        nodes: &Nodes,
        urge: impl Fn(PublishId) -> Urge,
        has_just_failed: impl Fn(NodeId) -> bool,
    ) -> Vec<(Remedy, ExtentId, NodeId)> {
        self.next_review = step.now + REVIEW_EVERY;
        let (mut remedies, mut urges) = (Vec::new(), BTreeMap::new());
        self.open.retain(|&extent, Gap { fresh_until, due_since }| {
            let Some(stand_in) = placement(step, extent).and_then(|placed| placed.stand_in) else {
                return false;
            };
            let urge = *urges.entry(extent.publish).or_insert_with(|| urge(extent.publish));
            for holder in stand_in.absent() {
                if nodes.is_lost(step, holder)
                    || step.catalog.stores.get(&holder).is_none_or(|it| it.draining)
                {
                    continue;
                }
                let is_restarting = step.catalog.restarting.contains(&holder);
                let answers = nodes.is_storing(step, holder) && !is_restarting && !has_just_failed(holder);
                let is_pressed = urge.outranks(step.catalog, holder);
                let is_overdue = due_since.is_some_and(|since| step.now > since + GAP_FILLED_WITHIN);
                if is_overdue || is_pressed && (!answers || nodes.has_disk_trouble(holder)) {
                    remedies.push((Remedy::Replace, extent, holder));
                } else if answers && step.now >= *fresh_until {
                    due_since.get_or_insert(step.now);
                    remedies.push((Remedy::Fill, extent, holder));
                }
            }
            true
        });
        remedies
    }
}
