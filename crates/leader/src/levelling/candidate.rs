//! Finding the best shift for one chain.

use std::{collections::BTreeMap, sync::Arc};

use reshard_base::NodeId;

use super::{Evictions, Scale, can_shift, weight};
use crate::predecessor::VERSIONS_SEARCHED;
use reshard_catalog::{Catalog, Model, Version};
use reshard_wire::placement::Shift;

/// Which shifts are looked for. The earlier passes keep the later from moving more than they must.
#[derive(Clone, Copy)]
pub(super) enum Pass {
    /// To the store that repair has taken the chain from, whatever the loads.
    Return,
    /// From another site to the writer's, whatever the loads.
    Site,
    /// To a store that has an older version of the chain, and so needs only the deltas since.
    Back,
    /// To the store on the writer's host.
    Home,
    /// From a store above this mean load.
    AcrossTheMean(u64),
    Any,
}

/// A chain that may be moved.
pub(super) struct Candidate<'a> {
    pub catalog: &'a Catalog,
    pub model: &'a Model,
    pub version: &'a Version,
    pub index: u32,
    pub home: Option<NodeId>,
    pub site: Option<&'a Arc<str>>,
    pub evictions: &'a Evictions,
    pub tolerance: u64,
}

impl Candidate<'_> {
    /// From its fullest holder to the emptiest store that can take it, if that makes the two more level.
    pub fn best_shift(&self, scales: &BTreeMap<NodeId, Scale>, pass: Pass) -> Option<Shift> {
        let (holders, weight) = (self.version.extents[self.index as usize].holders, weight(self.version));
        // A chain with a holder that is down is left to its writer and to repair.
        let loads = holders.iter().map(|id| Some((scales.get(id)?.load_bytes, *id)));
        let mut loads: Vec<_> = loads.collect::<Option<_>>()?;
        loads.sort_unstable();
        // A chain leaves its writer's host only if that store is in trouble, since it would double the host's sending.
        let may_give =
            |(_, from): &(u64, NodeId)| self.home != Some(*from) || scales[from].room_bytes.is_none();
        loads.into_iter().rev().filter(may_give).find_map(|(load_bytes, from)| {
            let fit = |store| self.catalog.fit(store, from, holders.without(from));
            let is_wanted = |to: NodeId| match pass {
                Pass::Site => self.is_at_the_writers_site(to) && !self.is_at_the_writers_site(from),
                _ if fit(to) > fit(from) => false,
                Pass::Return => self.evictions.undone_by(self.index, Shift { from, to }).is_some(),
                Pass::Back => self.was_on(to),
                Pass::Home => self.home == Some(to),
                Pass::AcrossTheMean(mean) => load_bytes > mean,
                Pass::Any => true,
            };
            let takers = scales.iter().filter(|(to, scale)| {
                (matches!(pass, Pass::Return | Pass::Site)
                    || load_bytes > scale.load_bytes + weight.max(self.tolerance))
                    && is_wanted(**to)
                    && can_shift(self.catalog, holders, Shift { from, to: **to })
                    && scale.room_bytes.is_some_and(|room| self.fits(Shift { from, to: **to }, room))
            });
            takers
                .min_by_key(|(to, scale)| (fit(**to), scale.load_bytes))
                .map(|(to, _)| Shift { from, to: *to })
        })
    }

    fn is_at_the_writers_site(&self, store: NodeId) -> bool {
        self.site.is_some() && self.catalog.stores[&store].place.site.as_ref() == self.site
    }

    pub fn cost_bytes(&self, shift: Shift) -> u64 {
        self.costs(shift).sum()
    }

    /// It stops at the first version that doesn't fit, so a store that is full costs no walk over thousands of pins.
    fn fits(&self, shift: Shift, room_bytes: u64) -> bool {
        self.costs(shift).try_fold(room_bytes, u64::checked_sub).is_some()
    }

    /// What each of the versions that the shift moves takes on the new store. The oldest brings a base, unless the store
    /// has an older version of the chain.
    fn costs(&self, Shift { from, to }: Shift) -> impl Iterator<Item = u64> {
        let (index, was_there) = (
            self.index as usize,
            self.was_on(to) || self.evictions.undone_by(self.index, Shift { from, to }).is_some(),
        );
        let related = self.model.versions.values().filter(|it| it.info.layout == self.version.info.layout);
        let moved = related.filter(move |it| {
            it.extents[index].holders.contains(&from) && !it.extents[index].holders.contains(&to)
        });
        moved.enumerate().map(move |(place, version)| match version.extents[index].is_delta {
            true if was_there => 0,
            true if place > 0 => {
                version.info.footprint.map_or(0, |it| it.stored_bytes) / version.extents.len() as u64
            }
            _ => weight(version),
        })
    }

    fn was_on(&self, store: NodeId) -> bool {
        let recent = self.model.versions.values().rev().take(VERSIONS_SEARCHED);
        let mut related = recent.filter(|older| older.info.layout == self.version.info.layout);
        related.any(|older| older.extents[self.index as usize].holders.contains(&store))
    }
}
