//! Moving chains from the stores that have most to those that have least. `journal/levelling.md` has the reasons.
//!
//! A writer keeps each chain where it is, and repair moves it when a holder stays away. Left alone, that empties every
//! store that has ever been down for long, and gives a new store nothing.
//!
//! This module only decides. Repair copies the chain's versions in the background, and the writer is then told to
//! continue the chain on the new store. It has to be told, since it may be a version or more ahead of any copy.

mod candidate;
mod evictions;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use reshard_base::{Hash, NodeId};

use self::{
    candidate::{Candidate, Pass},
    evictions::Evictions,
};
use super::{Step, nodes::Nodes};
use reshard_catalog::{Catalog, Model, NewGroup, Version};
use reshard_wire::{ExtentId, Holders, PublishId, Time, message::Guidance, placement::Shift};

/// Two stores are level if they differ by at most one part in this many of the mean, or by one chain.
const LEVEL_WITHIN_ONE_IN: u64 = 8;
/// Levelling leaves one part in this many of a store's disk free, for the next publishes and for repair.
const KEPT_FREE_ONE_IN: u64 = 4;
/// A whole extent is moved only once its model has had no version for this long. The next would be placed afresh.
const AT_REST_AFTER: Duration = Duration::from_secs(60);
/// How long a writer takes at most to hear of a shift.
const WRITER_HEARS_WITHIN: Duration = Duration::from_secs(1);
/// How long a store gets no chains after a writer couldn't use it. Each time it is four times as long.
const FIRST_REST: Duration = Duration::from_secs(30);
/// The longest such rest.
const LONGEST_REST: Duration = Duration::from_secs(3600);

/// A shift that the writer hasn't been seen to follow.
#[derive(Debug)]
struct Plan {
    shift: Shift,
    /// The room that it takes on the new store.
    cost_bytes: u64,
    /// The newest version that repair has moved, and when.
    moved: Option<(u64, Time)>,
    /// When the new store first had the chain, and so the writer was told.
    told: Option<Time>,
    /// The last publish that a rank may have begun before it heard. Only later ones can pass the new store by.
    unaware_until: Option<PublishId>,
    /// Whether it is repair's, which has replaced an absent holder.
    is_adopted: bool,
}

impl Plan {
    fn new(shift: Shift, cost_bytes: u64) -> Self {
        Self { shift, cost_bytes, moved: None, told: None, unaware_until: None, is_adopted: false }
    }

    /// `next` is the publish that the model's writer group commits next. A new group has to hear of the shift anew.
    fn note_next_publish(&mut self, now: Time, next: Option<PublishId>) {
        if self.unaware_until.is_some_and(|last| Some(last.group) != next.map(|next| next.group)) {
            (self.told, self.unaware_until) = (Some(now), None);
        }
        if self.told.is_some_and(|told| now >= told + WRITER_HEARS_WITHIN) {
            self.unaware_until = self.unaware_until.or(next);
        }
    }
}

/// The chains of a model's newest layout.
#[derive(Debug)]
struct Series {
    layout: Hash,
    newest: u64,
    newest_since: Time,
    /// By the extent's index.
    plans: BTreeMap<u32, Plan>,
    evictions: Evictions,
}

/// A store that writers have passed by.
#[derive(Debug)]
struct Rest {
    /// A restart ends the rest.
    process: u64,
    length: Duration,
    until: Time,
}

/// A store that can give and take chains, as it will be when all plans are carried out.
#[derive(Debug)]
struct Scale {
    load_bytes: u64,
    /// How much more it may be given, or `None` if it must get nothing.
    room_bytes: Option<u64>,
}

impl Scale {
    fn add(&mut self, weight_bytes: u64, cost_bytes: u64) {
        self.load_bytes += weight_bytes;
        self.room_bytes = self.room_bytes.map(|room| room.saturating_sub(cost_bytes));
    }
}

/// Where an extent's writer is.
#[derive(Clone, Debug, Default)]
struct Home {
    /// The store on its host. A copy there crosses no link.
    store: Option<NodeId>,
    site: Option<Arc<str>>,
}

#[derive(Debug, Default)]
pub(super) struct Levelling {
    series: BTreeMap<String, Series>,
    rests: BTreeMap<NodeId, Rest>,
    /// By model and the extent's index.
    homes: BTreeMap<String, BTreeMap<u32, Home>>,
}

impl Levelling {
    /// Brings the plans up to date, and lists the copies that repair should move, each with the store to move it from.
    pub fn scan(&mut self, step: &Step, nodes: &Nodes) -> Vec<(ExtentId, NodeId)> {
        self.rests
            .retain(|id, rest| nodes.heard.get(id).is_some_and(|it| it.standing.process == rest.process));
        self.follow_models(step, nodes);
        for store in self.review(step) {
            self.rest(step, nodes, store);
        }
        let mut scales = self.scales(step, nodes);
        for series in self.series.values_mut() {
            series.plans.retain(|_, plan| {
                let is_resting = self.rests.get(&plan.shift.to).is_some_and(|rest| step.now < rest.until);
                // Or the chain couldn't go back before the writer's next version.
                let is_back = scales.get(&plan.shift.from).is_some_and(|from| from.room_bytes.is_some());
                let is_outdated = plan.is_adopted
                    && is_back
                    && plan.told.is_some_and(|told| step.now > told + WRITER_HEARS_WITHIN);
                scales.contains_key(&plan.shift.to) && !is_resting && !is_outdated
            });
        }
        self.weigh(step.catalog, &mut scales);
        self.plan(step, &mut scales);
        let wanted = self.series.iter().flat_map(|(name, series)| {
            series.plans.iter().flat_map(|(index, plan)| {
                let versions = unmoved(step.catalog, &step.catalog.models[name], series.layout, *index, plan);
                versions.map(|it| (ExtentId { publish: it.info.publish, index: *index }, plan.shift.from))
            })
        });
        wanted.collect()
    }

    /// The shift that is planned for an extent's chain.
    pub fn shift(&self, catalog: &Catalog, extent: ExtentId) -> Option<Shift> {
        let (model, _) = catalog.name_of(extent.publish)?;
        self.series.get(model)?.plans.get(&extent.index).map(|plan| plan.shift)
    }

    /// Repair may move a chain before any scan has seen its model, or its layout.
    pub fn follow(&mut self, step: &Step, nodes: &Nodes, extent: ExtentId) {
        if self.series_of(step.catalog, extent).is_none() {
            self.follow_models(step, nodes);
        }
    }

    /// Takes over the shift by which repair has replaced or added a holder. Until the writer is told, it goes on naming the
    /// old holders in every version.
    pub fn adopt(&mut self, step: &Step, extent: ExtentId, shift: Shift) {
        if let Some(series) = self.series_of(step.catalog, extent)
            && series.plans.get(&extent.index).is_none_or(|plan| plan.shift != shift)
        {
            series.plans.insert(extent.index, Plan { is_adopted: true, ..Plan::new(shift, 0) });
        }
    }

    /// Notes that repair has taken an extent from a store that was away.
    pub fn note_eviction(&mut self, catalog: &Catalog, extent: ExtentId, shift: Shift) {
        if let Some(series) = self.series_of(catalog, extent) {
            series.evictions.note(extent.publish, extent.index, shift);
        }
    }

    /// If the extent's chain is going back to a store that was away, since when that has been there.
    pub fn returns_since(&self, catalog: &Catalog, extent: ExtentId) -> Option<Time> {
        let series = self.series.get(catalog.model_of(extent.publish)?)?;
        series.evictions.undone_by(extent.index, series.plans.get(&extent.index)?.shift)
    }

    /// Whether one of these holders is giving the extent's chain back to a store that was away, or may be about to.
    pub fn is_claimed(&self, step: &Step, nodes: &Nodes, extent: ExtentId, holders: [NodeId; 2]) -> bool {
        let series = step.catalog.model_of(extent.publish).and_then(|model| self.series.get(model));
        let is_planned = self.returns_since(step.catalog, extent).is_some()
            && self.shift(step.catalog, extent).is_some_and(|shift| holders.contains(&shift.from));
        is_planned || series.is_some_and(|it| it.evictions.is_awaited(step, nodes, extent.index, holders))
    }

    /// Keeps a store from freeing the chains that it is about to get back, unless it needs the room.
    pub fn spare_returning(&self, step: &Step, nodes: &Nodes, store: NodeId, guidance: &mut Guidance) {
        let is_needed = |publish: PublishId| {
            let series =
                step.catalog.groups.get(&publish.group).and_then(|it| self.series.get(&it.sealed.model));
            series.is_some_and(|it| it.evictions.may_need(store, publish))
                && !nodes.is_short_of_room(step, store)
        };
        guidance.free.retain(|publish| !is_needed(*publish));
        guidance.surplus.extents.retain(|extent| !is_needed(extent.publish));
    }

    fn series_of(&mut self, catalog: &Catalog, extent: ExtentId) -> Option<&mut Series> {
        let layout = catalog.version_of(extent.publish)?.info.layout;
        self.series.get_mut(catalog.model_of(extent.publish)?).filter(|series| series.layout == layout)
    }

    /// Notes that a store has made its copy of one of a chain's versions.
    pub fn note_copy(&mut self, step: &Step, extent: ExtentId, store: NodeId) {
        // A quick writer's retention may have deleted the version meanwhile. The store has the chain all the same.
        let (catalog, publish) = (step.catalog, extent.publish);
        let model =
            catalog.model_of(publish).or_else(|| Some(&catalog.groups.get(&publish.group)?.sealed.model));
        let plan = model.and_then(|model| self.series.get_mut(model)?.plans.get_mut(&extent.index));
        if let Some(plan) = plan.filter(|plan| plan.shift.to == store) {
            plan.moved = plan.moved.or(catalog.name_of(publish).map(|(_, number)| (*number, step.now)));
            plan.told.get_or_insert(step.now);
        }
    }

    /// Notes which store, if any, is on a rank's host, and the rank's site.
    pub fn note_rank(&mut self, group: &NewGroup, rank: u32, store: Option<NodeId>, site: Option<Arc<str>>) {
        let homes = self.homes.entry(group.model.clone()).or_default();
        for index in group.extents[rank as usize].clone() {
            homes.insert(index, Home { store, site: site.clone() });
        }
    }

    /// The store on the host of the extent's writer.
    pub fn home(&self, catalog: &Catalog, extent: ExtentId) -> Option<NodeId> {
        self.homes.get(catalog.model_of(extent.publish)?)?.get(&extent.index)?.store
    }

    /// The shifts that a rank should follow, since their new stores have the chains.
    pub fn shifts_of(&self, group: &NewGroup, rank: u32) -> BTreeMap<u32, Shift> {
        let series = self.series.get(&group.model).filter(|series| series.layout == group.layout);
        let plans = series.into_iter().flat_map(|it| it.plans.range(group.extents[rank as usize].clone()));
        let begun = plans.filter(|(_, plan)| plan.told.is_some());
        begun.map(|(index, plan)| (*index, plan.shift)).collect()
    }

    fn follow_models(&mut self, step: &Step, nodes: &Nodes) {
        self.homes.retain(|name, _| step.catalog.models.get(name).is_some_and(|model| !model.removed));
        let mut before = std::mem::take(&mut self.series);
        for (name, model) in &step.catalog.models {
            let Some(version) = model.visible().next_back() else { continue };
            let (layout, newest) = (version.info.layout, version.info.number);
            let fresh = Series {
                layout,
                newest,
                newest_since: step.now,
                plans: BTreeMap::new(),
                evictions: Evictions::default(),
            };
            let mut series = before.remove(name).filter(|series| series.layout == layout).unwrap_or(fresh);
            if series.newest != newest {
                (series.newest, series.newest_since) = (newest, step.now);
            }
            series.evictions.review(step, nodes, version);
            self.series.insert(name.clone(), series);
        }
    }

    /// Ends the plans that are done or outdated, and returns the stores that writers keep passing by.
    fn review(&mut self, step: &Step) -> BTreeSet<NodeId> {
        let mut passed_by = BTreeSet::new();
        for (name, series) in &mut self.series {
            let model = &step.catalog.models[name];
            let newest = &model.versions[&series.newest];
            let next =
                model.group.map(|id| PublishId { group: id, sequence: step.catalog.groups[&id].committed });
            series.plans.retain(|index, plan| {
                let placed = newest.extents[*index as usize];
                plan.note_next_publish(step.now, next);
                let Shift { from, to } = plan.shift;
                if placed.holders.contains(&to) {
                    let may_be_passed_by =
                        model.group.is_some() && plan.moved.is_some_and(|(moved, _)| moved >= series.newest);
                    return may_be_passed_by
                        || unmoved(step.catalog, model, series.layout, *index, plan).next().is_some();
                }
                match plan.moved {
                    Some((_, when)) if step.now < when + WRITER_HEARS_WITHIN => return true,
                    // A whole extent is placed afresh, which says nothing against the store.
                    Some(_) if !placed.is_delta => return false,
                    Some(_) => plan.moved = None,
                    None => {}
                }
                if placed.is_delta && plan.unaware_until.is_some_and(|last| newest.info.publish > last) {
                    passed_by.insert(to);
                }
                can_shift(step.catalog, placed.holders, Shift { from, to })
            });
        }
        passed_by
    }

    /// Gives a store no chains for a while. Otherwise one that the leader can reach and a writer can't would delay
    /// every sync, and one that fails each copy would be sent them for ever.
    pub fn rest(&mut self, step: &Step, nodes: &Nodes, store: NodeId) {
        if self.rests.get(&store).is_some_and(|rest| step.now < rest.until) {
            return;
        }
        let length = self.rests.get(&store).map_or(FIRST_REST, |rest| LONGEST_REST.min(4 * rest.length));
        let process = nodes.heard.get(&store).map_or(0, |node| node.standing.process);
        self.rests.insert(store, Rest { process, length, until: step.now + length });
    }

    fn scales(&self, step: &Step, nodes: &Nodes) -> BTreeMap<NodeId, Scale> {
        let open = step.catalog.stores.iter().filter(|(_, store)| !store.draining);
        let scales = open.filter_map(|(&id, _)| {
            let standing = nodes.standing(step, id).filter(|_| !nodes.heard[&id].unready)?;
            let is_resting = self.rests.get(&id).is_some_and(|rest| step.now < rest.until);
            let is_slow = nodes.has_disk_trouble(id);
            let room_bytes =
                (!is_resting && !is_slow && !nodes.is_disputed(id) && !nodes.is_short_of_room(step, id))
                    .then(|| standing.room_bytes.saturating_sub(standing.capacity_bytes / KEPT_FREE_ONE_IN));
            Some((id, Scale { load_bytes: 0, room_bytes }))
        });
        scales.collect()
    }

    /// Counts each chain where its newest version is, or is planned to be.
    fn weigh(&self, catalog: &Catalog, scales: &mut BTreeMap<NodeId, Scale>) {
        for (name, series) in &self.series {
            let version = &catalog.models[name].versions[&series.newest];
            for (index, placed) in (0..).zip(&*version.extents) {
                for holder in placed.holders {
                    let plan = series.plans.get(&index).filter(|plan| plan.shift.from == holder);
                    let (store, cost_bytes) =
                        plan.map_or((holder, 0), |plan| (plan.shift.to, plan.cost_bytes));
                    scales.entry(store).and_modify(|scale| scale.add(weight(version), cost_bytes));
                }
            }
        }
    }

    /// Plans shifts until the stores are level. Chains go back first, to stores that still have their older versions.
    fn plan(&mut self, step: &Step, scales: &mut BTreeMap<NodeId, Scale>) {
        let loads = || scales.values().map(|scale| scale.load_bytes);
        let mean = loads().sum::<u64>() / (scales.len() as u64).max(1);
        let tolerance = mean / LEVEL_WITHIN_ONE_IN;
        let is_level = loads().max().unwrap_or(0) <= loads().min().unwrap_or(0) + tolerance;
        let has_sites = BTreeSet::from_iter(step.catalog.stores.values().map(|it| &it.place.site)).len() > 1;
        let is_any_back = self.series.values().any(|series| series.evictions.is_any_back());
        let by_load =
            [Pass::Back, Pass::Home, Pass::AcrossTheMean(mean), Pass::Any].map(|pass| (pass, !is_level));
        let passes = [(Pass::Return, is_any_back), (Pass::Site, has_sites)].into_iter().chain(by_load);
        for (pass, _) in passes.filter(|(_, is_due)| *is_due) {
            for (name, series) in &mut self.series {
                let model = &step.catalog.models[name];
                let version = &model.versions[&series.newest];
                let is_at_rest = step.now > series.newest_since + AT_REST_AFTER;
                for (index, placed) in (0..).zip(&*version.extents) {
                    if series.plans.contains_key(&index) || !(placed.is_delta || is_at_rest) {
                        continue;
                    }
                    let home = self.homes.get(name).and_then(|homes| homes.get(&index));
                    let (home, site) = home.map_or((None, None), |home| (home.store, home.site.as_ref()));
                    let chain = Candidate {
                        catalog: step.catalog,
                        model,
                        version,
                        index,
                        home,
                        site,
                        evictions: &series.evictions,
                        tolerance,
                    };
                    let Some(shift) = chain.best_shift(scales, pass) else { continue };
                    scales.entry(shift.from).and_modify(|from| from.load_bytes -= weight(version));
                    let cost_bytes = chain.cost_bytes(shift);
                    scales.entry(shift.to).and_modify(|to| to.add(weight(version), cost_bytes));
                    series.plans.insert(index, Plan::new(shift, cost_bytes));
                }
            }
        }
    }
}

/// What one of a version's chains counts for, in bytes. The catalog doesn't know each extent's length.
fn weight(version: &Version) -> u64 {
    version.info.bytes.div_ceil(version.extents.len().max(1) as u64)
}

/// Whether the shift applies to these holders, and leaves them on two hosts.
fn can_shift(catalog: &Catalog, holders: Holders, Shift { from, to }: Shift) -> bool {
    catalog.can_move(holders, from, to)
}

/// The chain's versions that repair has yet to move. Those after the first that it moved are the writer's to place.
fn unmoved<'a>(
    catalog: &'a Catalog,
    model: &'a Model,
    layout: Hash,
    index: u32,
    plan: &'a Plan,
) -> impl Iterator<Item = &'a Version> {
    let versions = model.versions.range(..=plan.moved.map_or(u64::MAX, |(moved, _)| moved));
    versions.map(|(_, version)| version).filter(move |version| {
        version.info.layout == layout
            && can_shift(catalog, version.extents[index as usize].holders, plan.shift)
    })
}
