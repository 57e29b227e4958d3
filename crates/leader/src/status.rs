//! The leader's report for `reshard status`.

use std::collections::{BTreeMap, BTreeSet};

use reshard_base::{NodeId, Scope};

use super::{State, Step};
use reshard_catalog::{Catalog, Parked};
use reshard_wire::{
    ClusterStatus, GroupPhase, GroupStatus, Holders, NodeStatus, ParkedStatus, PublishId, launch::LaunchId,
};

/// The process of each node that has just answered a question.
pub type Answers = BTreeMap<NodeId, u64>;

/// The extents, by what is known of their copies.
#[derive(Default)]
struct Copies {
    /// Those with no, one, and two or more copies within reach.
    counts: [u64; 3],
    /// Those with no known copy, and a holder that has yet to report or whose damaged files may be mended.
    unreported: u64,
    /// Those with two copies within reach, of three.
    short: u64,
    /// Those of them whose third copy no store has room for, their publishes, and the stores that could otherwise take it.
    cramped: u64,
    cramped_publishes: BTreeSet<PublishId>,
    full_stores: BTreeSet<NodeId>,
    /// Those with two copies in one rack, and none in another that could take one.
    crowded: u64,
    /// The publishes of those with no copy.
    lost: BTreeSet<PublishId>,
}

impl Copies {
    /// Every version of a lost publish. Reverts give it several.
    fn unreadable(&self, catalog: &Catalog, scope: &Scope) -> Vec<(String, u64)> {
        let models = catalog.models.iter().filter(|(name, _)| scope.has(name));
        let versions =
            models.flat_map(|(name, model)| model.versions.values().map(move |it| (name, &it.info)));
        let lost = versions.filter(|(_, info)| self.lost.contains(&info.publish));
        lost.map(|(name, info)| (name.clone(), info.number)).collect()
    }

    fn parked(&self, catalog: &Catalog, scope: &Scope) -> Vec<ParkedStatus> {
        let inside = catalog.parked.iter().filter(|(_, parked)| scope.has(&parked.model));
        let status = |(&publish, Parked { model, .. }): (&PublishId, &Parked)| ParkedStatus {
            model: model.clone(),
            publish,
            is_lost: self.lost.contains(&publish),
        };
        inside.map(status).collect()
    }
}

impl State {
    fn copies(&self, step: &Step, scope: &Scope, answers: Option<&Answers>) -> Copies {
        let (catalog, nodes, mut all) = (step.catalog, &self.nodes, Copies::default());
        let has_answered =
            |id: &&NodeId| answers.is_none_or(|it| it.get(id) == Some(&nodes.heard[id].standing.process));
        let racks = nodes.racks(step, |_| true);
        let open = Vec::from_iter(catalog.stores.iter().filter(|(_, it)| !it.draining).map(|(id, _)| *id));
        let may_be_hidden = nodes.may_hide_copies(step);
        for (extent, placed) in catalog.extents_in(scope) {
            let serves = |id: &&NodeId| nodes.serves(step, **id, extent);
            let in_reach =
                Holders::from_iter(placed.holders.iter().filter(serves).filter(has_answered).copied());
            // Two copies on one host survive no more than one does.
            let is_apart = catalog.are_apart(placed.holders);
            let copies = if is_apart { in_reach.len() } else { in_reach.len().min(1) };
            if copies >= 2 && copies < catalog.copies_of(extent.publish) {
                all.short += 1;
                let takers = || open.iter().filter(|id| catalog.can_add(in_reach, **id));
                if takers().next().is_some() && takers().all(|id| self.repair.is_full(step, nodes, *id)) {
                    all.cramped += 1;
                    all.cramped_publishes.insert(extent.publish);
                    all.full_stores.extend(takers());
                }
            }
            all.crowded += u64::from(is_apart && racks.crowded(&placed.holders).is_some());
            let is_in_doubt =
                |id| serves(&id) || nodes.is_awaited(step, *id) || nodes.may_serve(step, *id, extent);
            let may_be_mended = || self.repair.may_mend(step, nodes, extent, placed.holders);
            if copies == 0 && (may_be_hidden || placed.holders.iter().any(is_in_doubt) || may_be_mended()) {
                all.unreported += 1;
                continue;
            }
            all.counts[copies.min(2)] += 1;
            if copies == 0 {
                all.lost.insert(extent.publish);
            }
        }
        all
    }

    /// How many extents each store holds, or may yet come to hold. It is drained only when there are none.
    fn expected_extents(&self, catalog: &Catalog, scope: &Scope) -> BTreeMap<NodeId, u64> {
        let open = catalog.groups.iter().filter(|(_, group)| scope.has(&group.sealed.model));
        let open = open
            .filter_map(|(id, _)| self.publishes.open_in(catalog, *id))
            .flat_map(|it| it.extents.values());
        let holders =
            catalog.extents_in(scope).map(|(_, placed)| placed).chain(open).flat_map(|it| it.stores());
        let is_draining = |id: &NodeId| catalog.stores.get(id).is_some_and(|store| store.draining);
        let targets = self.repair.targets().filter(|id| is_draining(id) && !scope.is_limited());
        let mut by_store = BTreeMap::new();
        holders.chain(targets).for_each(|id| *by_store.entry(id).or_default() += 1);
        by_store
    }

    /// Everything but the voters and the clients' addresses, which only the node knows. What is listed by model is
    /// left to [`ClusterStatus::narrow`], and only what that couldn't tell apart is limited to the scope here.
    ///
    /// With `answers`, only the stores that are among them count.
    pub(super) fn status(&self, step: &Step, scope: &Scope, answers: Option<&Answers>) -> ClusterStatus {
        let catalog = step.catalog;
        let (copies, by_store) = (self.copies(step, scope, answers), self.expected_extents(catalog, scope));
        let models = || catalog.models.iter().filter(|(name, _)| scope.has(name));
        let last_copies = self.nodes.last_copies(step, scope);
        let ids: BTreeSet<_> = catalog.stores.keys().chain(self.nodes.heard.keys()).collect();
        let revocations = reshard_wire::change::fingerprint(&catalog.revoked);
        let nodes = ids.into_iter().filter_map(|id| {
            let (store, heard) = (catalog.stores.get(id), self.nodes.heard.get(id));
            let told = heard.map(|node| (&node.address, &node.host, &node.place));
            let (address, host, place) =
                told.or(store.map(|store| (&store.address, &store.host, &store.place)))?;
            let has_reported = self.nodes.is_alive(step, *id) && self.nodes.has_reported(*id);
            let credentials = heard.map(|node| node.credentials).unwrap_or_default();
            Some(NodeStatus {
                // Nobody talks to a node whose own credential is revoked.
                lacks_revocations: credentials.revoked != revocations
                    && !catalog.revoked.contains(&credentials.own),
                id: *id,
                address: address.clone(),
                host: host.clone(),
                place: place.clone(),
                feature_levels: heard.map(|node| node.feature_levels),
                version: heard.map(|node| node.version.clone()),
                store: store.is_some() && heard.is_none_or(|node| node.store),
                alive: self.nodes.is_alive(step, *id),
                awaited: heard.is_none() && self.nodes.is_awaited(step, *id),
                ready: heard.is_some_and(|node| !node.unready && (!node.store || has_reported)),
                process: heard.map_or(0, |node| node.standing.process),
                unchecked_files: heard.map_or(0, |node| node.standing.unchecked_files),
                refusal: self.nodes.refusal(step, *id, scope).or_else(|| {
                    copies.full_stores.contains(id).then(|| "has no room for third copies".into())
                }),
                room_bytes: (self.nodes.standing(step, *id))
                    .and_then(|standing| (standing.capacity_bytes > 0).then_some(standing.room_bytes)),
                freeing: self.nodes.freeing(step, *id).collect(),
                draining: store.is_some_and(|store| store.draining),
                whole_reads: self.nodes.hosts.whole_reads(*id).cloned().collect(),
                scrub_overdue: heard.is_some_and(|node| node.scrub_overdue),
                disk_trouble: heard.and_then(|node| node.disk_trouble.clone()),
                extents: by_store.get(id).copied().unwrap_or(0),
                last_copies: last_copies.get(id).copied().unwrap_or(0),
                usage: heard.map(|node| node.usage).unwrap_or_default(),
            })
        });
        ClusterStatus {
            voters: Vec::new(),
            direct_reads: Vec::new(),
            sites: self.arrivals.status(step),
            nodes: nodes.collect(),
            extents: copies.counts.iter().sum::<u64>() + copies.unreported,
            extents_with_one_copy: copies.counts[1],
            extents_with_no_copy: copies.counts[0],
            extents_without_a_third_copy: copies.short,
            third_copies_without_room: copies.cramped,
            extents_sharing_a_rack: copies.crowded,
            most_copies: models().map(|(_, model)| model.settings.copies).max().unwrap_or_default(),
            extents_unreported: copies.unreported,
            unreadable: copies.unreadable(catalog, scope),
            unsaved: self.saves.status(step, scope, &copies.cramped_publishes),
            lost: models().flat_map(|(name, model)| model.last_lost().map(|it| (name.clone(), it))).collect(),
            lost_count: models().map(|(_, model)| model.lost_count()).sum(),
            repairs_running: self.repair.running() as u64,
            repairs_overdue: self.repair.overdue(step.now) as u64,
            copies_moving: (self.repair.to_level() + self.surplus.pending()) as u64,
            has_room_for_a_loss: self.has_room_for_a_loss(step),
            catalog_bytes: self.catalog_bytes.0,
            feature_level: catalog.feature_level(),
            numbers_above: catalog.numbers_above(),
            parked: copies.parked(catalog, scope),
            archives: self.archiving.status(step, scope),
            holds: self.holds.status(step),
            groups: self.groups(catalog).map(|(_, group)| group).collect(),
            revoked: catalog.revoked.iter().copied().collect(),
        }
    }

    /// The groups that are opening, then those that are open, each with its launch.
    pub(super) fn groups(&self, catalog: &Catalog) -> impl Iterator<Item = (Option<LaunchId>, GroupStatus)> {
        let open = catalog.groups.iter().filter(|(_, group)| group.ended.is_none()).map(|(id, group)| {
            let world_size = group.sealed.tokens.len() as u32;
            let publish = self.publishes.open_in(catalog, *id);
            let awaited = |rank: &u32| publish.is_some_and(|publish| publish.awaits(*rank));
            let status = GroupStatus {
                model: group.sealed.model.clone(),
                run: group.sealed.run.clone(),
                world_size,
                phase: if publish.is_some() { GroupPhase::Publishing } else { GroupPhase::Idle },
                waiting_for: (0..world_size).filter(awaited).collect(),
            };
            (group.sealed.launch(), status)
        });
        self.openings.status().chain(open)
    }

    /// Whether the others could take all that the fullest store has, twice over, since hand-overs aren't even.
    fn has_room_for_a_loss(&self, step: &Step) -> bool {
        let open = step.catalog.stores.iter().filter(|(_, store)| !store.draining);
        let stores: Vec<_> = open.filter_map(|(id, _)| self.nodes.standing(step, *id)).collect();
        let room_bytes = stores.iter().fold(0, |sum: u64, store| sum.saturating_add(store.room_bytes));
        stores.iter().all(|store| {
            let kept_bytes = store.capacity_bytes.saturating_sub(store.room_bytes);
            (room_bytes - store.room_bytes) / 2 >= kept_bytes
        })
    }
}
