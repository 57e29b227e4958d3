//! The replicated state: writer groups, layouts, versions, holds and stores. [`Catalog::apply`]
//! changes it, in the same order on every voter.
//!
//! Raft keeps commands in its log and the catalog in its snapshots. Both are stored as these types' tagged
//! fields, so the rules of [`reshard_base::wire`] apply to them. `stored` reads the formats of earlier releases.

#![forbid(unsafe_code)]

mod archive;
mod archived_pins;
mod archived_sources;
mod bids;
mod command;
mod copies;
mod descent;
mod finishing;
mod force;
mod forced_archives;
mod holds;
mod model;
mod numbering;
mod orphans;
mod owners;
mod parked;
mod past;
mod pins;
mod quotas;
mod racks;
mod requests;
mod reverts;
mod saving;
mod scopes;
mod size;
mod steps;
mod stored;

use reshard_wire::change::{Change, Warrants};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

pub use archive::Archive;
use bytes::Bytes;
pub use command::{Command, Commit, NewGroup, Outcome};
pub use holds::Hold;
pub use model::{Model, Version};
use numbering::Numbering;
pub use parked::Parked;
use reshard_base::{Error, Hash, NodeId, Result, Scope};
pub use saving::trail_share;
pub use scopes::no_layout;
use serde::{Deserialize, Serialize};
pub use size::past_its_share;

use reshard_wire::{
    ExtentId, FeatureLevel, HoldId, Manifest, ManifestEntry, ManifestStore, Place, Placed, PublishId,
    VersionState,
    launch::{ClaimId, LaunchId, Members},
    limits::{check_name, check_stored_pin},
    message::Resolved,
};

/// How many ended groups are remembered, so that a slow rank can still learn its publish's outcome.
const ENDED_GROUPS_KEPT: usize = 256;

/// A registered store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Store {
    /// Its advertised address.
    pub address: String,
    /// Its failure domain.
    pub host: String,
    /// Where it is.
    #[serde(default)]
    pub place: Place,
    /// Whether its extents are being moved away.
    pub draining: bool,
}

/// A sealed writer group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    /// What was fixed when it was sealed.
    pub sealed: NewGroup,
    /// How many of its publishes have committed, and so the sequence of the next.
    pub committed: u64,
    /// The version that the last one became. No rank can be further behind than that.
    pub last_version: u64,
    /// Why it has ended.
    pub ended: Option<Error>,
}

/// The replicated state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// What every process is known to understand.
    pub feature_level: Option<FeatureLevel>,
    /// Whether it has only its first leader's lowest level, and has yet to get the highest that all its founders support.
    #[serde(default, skip_serializing_if = "reshard_base::wire::is_default")]
    pub is_being_founded: bool,
    /// The last writer group from before the third level, which brought coded files. No store codes its extents, or those
    /// of an earlier group, since another may have them plain.
    #[serde(default, skip_serializing_if = "reshard_base::wire::is_default")]
    pub last_plain_group: u64,
    /// See [`reshard_base::pretend`].
    #[cfg(feature = "pretend")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "reshard_base::pretend::field")]
    pub pretended_count: Option<u64>,
    /// Models by name. A removed model stays, empty, so that its numbers aren't reused.
    pub models: BTreeMap<String, Model>,
    /// Open groups, and the last few that ended.
    pub groups: BTreeMap<u64, Group>,
    /// The encoded layouts of all versions and open groups.
    pub layouts: BTreeMap<Hash, Bytes>,
    /// Holds.
    pub holds: BTreeMap<HoldId, Hold>,
    /// Those whose holders are proven dead.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    orphaned_holds: BTreeSet<HoldId>,
    /// Stores.
    pub stores: BTreeMap<NodeId, Store>,
    /// The stores to whose address another, known store has moved. They may well be about to come back at another.
    pub displaced: BTreeSet<NodeId>,
    /// The stores that have stopped cleanly, and haven't been heard since.
    #[serde(default)]
    pub restarting: BTreeSet<NodeId>,
    /// The ids of revoked credentials.
    pub revoked: BTreeSet<u64>,
    /// The administrators' signatures on those. A revocation from before release 0.4 has none.
    pub warrants: Warrants,
    /// The commits that a forced majority had doubts about.
    #[serde(default)]
    pub parked: BTreeMap<PublishId, Parked>,
    /// The most bytes that each of these sets of models may keep.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    quotas: BTreeMap<Scope, u64>,
    /// By model, the claim of the trainer that has it.
    #[serde(default, rename = "newest_launches", skip_serializing_if = "BTreeMap::is_empty")]
    owners: BTreeMap<String, ClaimId>,
    /// Whether there has been a [`Change::FinishJob`].
    #[serde(default, skip_serializing_if = "reshard_base::wire::is_default")]
    is_job_finished: bool,
    /// By publish, the model and the number of the oldest version that has its extents.
    published: BTreeMap<PublishId, (String, u64)>,
    last_group: u64,
    numbering: Numbering,
    ended_groups: VecDeque<u64>,
    changes: VecDeque<(u64, Result<Outcome>)>,
    changes_forgotten: u64,
}

impl Catalog {
    /// Applies a committed command. An error means that it was refused.
    pub fn apply(&mut self, command: Command) -> Result<Outcome> {
        let may_spread = command.may_spread_copies();
        let outcome = self.carry_out(command);
        if may_spread {
            self.review_racks();
        }
        outcome
    }

    fn carry_out(&mut self, command: Command) -> Result<Outcome> {
        match command {
            Command::RegisterStore { peer, host, place } => {
                let draining = self.stores.get(&peer.id).is_some_and(|store| store.draining);
                self.stores.insert(peer.id, Store { address: peer.address, host, place, draining });
                self.displaced.remove(&peer.id);
                self.restarting.remove(&peer.id);
            }
            Command::AnnounceRestart(id) => {
                self.restarting.extend(self.stores.contains_key(&id).then_some(id))
            }
            Command::Displace(ids) => {
                self.displaced.extend(ids.into_iter().filter(|id| self.stores.contains_key(id)))
            }
            Command::Obsolete {} => {}
            Command::OpenGroup { group, layout } => {
                return self.open_group(group, layout, false).map(Outcome::Group);
            }
            Command::OpenStandby { group, layout } => {
                return self.open_group(group, layout, true).map(Outcome::Group);
            }
            Command::RaiseLevel { to } => {
                self.is_being_founded = self.feature_level.is_none() && to >= FeatureLevel::THIRD;
                self.raise_level(to);
            }
            #[cfg(feature = "pretend")]
            Command::PretendToCount(more) => *self.pretended_count.get_or_insert(0) += more,
            Command::EndGroup { group, reason } => self.end_group(group, reason),
            Command::Commit(commit) => return self.commit(commit).map(Outcome::Version),
            Command::Save(publishes) => publishes.into_iter().for_each(|publish| self.save(publish)),
            Command::Lose { publish, reason } => self.lose(publish, &reason),
            Command::SettleMove { model, version, pin, since, loss } => {
                self.settle_move(&model, (version, pin), since, loss)?
            }
            Command::Yield(ids) => self.yield_leases(&ids),
            Command::Hold { id, model, selector, by_node, tenure, credential } => {
                let wish = Hold { model, version: 0, by_node, tenure, credential };
                return self.hold(id, &selector, wish).map(Outcome::Version);
            }
            Command::Archived { manifest, bytes } => self.note_archived(&manifest, bytes, false),
            Command::Uploaded { manifest, bytes, is_checked } => {
                self.note_archived(&manifest, bytes, is_checked)
            }
            Command::RecordedPins { manifest, changes } => self.note_recorded_pins(&manifest, changes),
            Command::MarkedRemoved(manifest) => self.note_marked_removed(&manifest),
            Command::FoundRemoved(manifest) => self.note_found_removed(&manifest),
            Command::SkipArchiving { model, version, reason } => {
                self.skip_archiving(&model, version, &reason)?
            }
            Command::YieldArchives => self.yield_archives(self.models.keys().cloned().collect()),
            Command::YieldArchivesOf(models) => self.yield_archives(models),
            Command::NoteDeaths { dead, alive } => self.note_deaths(&dead, &alive),
            Command::NoteLoss => self.numbering.note_loss(),
            Command::Release(ids) => self.release(&ids),
            Command::Move { extent, from, to } => self.move_copy(extent, from, to)?,
            Command::AddHolder { extent, store } => self.add_holder(extent, store)?,
            Command::DropHolders(copies) => {
                copies.into_iter().for_each(|(extent, store)| self.drop_holder(extent, store))
            }
            Command::Change { request, change } => {
                return self.once(request, |catalog| catalog.change(change));
            }
            Command::Revert { request, model, version, time_ms } => {
                return self.revert(request, &model, version, time_ms);
            }
            Command::Promote { request, model, publish, time_ms } => {
                return self.promote(request, &model, publish, time_ms);
            }
            Command::Refuse { request, reason } => return self.once(request, |_| Err(reason)),
            Command::Revoke { credential, warrant } => {
                self.revoke(credential);
                self.warrants.insert(credential, warrant);
            }
        }
        Ok(Outcome::Done)
    }

    fn raise_level(&mut self, to: FeatureLevel) {
        let before = self.feature_level();
        self.feature_level = Some(before.max(to));
        if before < FeatureLevel::THIRD && to >= FeatureLevel::THIRD {
            self.last_plain_group = self.last_group;
            self.note_earlier_forces();
        }
    }

    /// The cluster's feature level.
    pub fn feature_level(&self) -> FeatureLevel {
        self.feature_level.unwrap_or_default()
    }

    /// The number above which a forced majority has made every model go on, or 0.
    pub fn numbers_above(&self) -> u64 {
        self.numbering.common_floor()
    }

    /// Whether release 0.3 has forced a majority, and new models don't leap until a [`Command::NoteLoss`].
    pub fn has_yet_to_leap(&self) -> bool {
        self.numbering.is_watching()
    }

    /// The highest era whose version numbers this catalog has used, or come close to.
    pub fn reach(&self) -> u64 {
        self.numbering.reach()
    }

    /// The model with this name.
    pub fn model(&self, name: &str) -> Result<&Model> {
        self.models.get(name).ok_or_else(|| no_model(name))
    }

    /// The highest number that the model has ever committed.
    pub fn latest(&self, model: &str) -> Option<u64> {
        self.models.get(model).map(|model| model.latest).filter(|latest| *latest > 0)
    }

    /// The lowest number that the model's next version may have.
    pub fn next_number(&self, model: &str) -> u64 {
        self.numbering.floor(model).max(self.latest(model).unwrap_or(0)).saturating_add(1)
    }

    /// The model and number of the version that a publish became, or of a revert to it if only that still exists.
    pub fn name_of(&self, publish: PublishId) -> Option<&(String, u64)> {
        self.published.get(&publish)
    }

    /// That version, or else the parked commit of that publish.
    pub fn version_of(&self, publish: PublishId) -> Option<&Version> {
        self.numbered(publish).or_else(|| Some(&self.parked.get(&publish)?.version))
    }

    /// The model of [`Self::version_of`].
    pub fn model_of(&self, publish: PublishId) -> Option<&str> {
        let numbered = self.name_of(publish).map(|(model, _)| model.as_str());
        numbered.or_else(|| Some(&self.parked.get(&publish)?.model))
    }

    fn numbered(&self, publish: PublishId) -> Option<&Version> {
        let (model, number) = self.name_of(publish)?;
        self.models.get(model)?.versions.get(number)
    }

    /// Whether a publish was aborted or its version deleted. Once true it stays true, so the answer is
    /// safe to act on even if it comes from an old state.
    pub fn is_dead(&self, publish: PublishId) -> bool {
        // After the first commit an origin is only an ancestor, as a deleted version is.
        let sequence = if publish.is_origin() { 0 } else { publish.sequence };
        let may_commit = |group: &Group| group.ended.is_none() && sequence >= group.committed;
        publish.group <= self.last_group
            && !self.published.contains_key(&publish)
            && !self.parked.contains_key(&publish)
            && !self.groups.get(&publish.group).is_some_and(may_commit)
    }

    /// A version with its current manifest.
    pub fn describe(&self, model: &str, number: u64) -> Result<Resolved> {
        self.describe_with(model, number, |extents| self.manifest((0..).zip(extents.iter().copied())))
    }

    /// Like [`Self::describe`], with the manifest that `list` makes of the extents.
    pub fn describe_with(
        &self,
        model: &str,
        number: u64,
        list: impl FnOnce(&std::sync::Arc<[Placed]>) -> Manifest,
    ) -> Result<Resolved> {
        let model = self.model(model)?;
        let version = model.versions.get(&number).ok_or_else(|| model.no_version(number))?;
        let manifest = list(&version.extents);
        let newest = model.newest().unwrap_or(0);
        Ok(Resolved { version: model.info(version), manifest, abridged_from: None, newest })
    }

    /// Lists extents with their holders' addresses.
    pub fn manifest(&self, extents: impl Iterator<Item = (u32, Placed)>) -> Manifest {
        let mut stores = Vec::new();
        let mut positions = BTreeMap::new();
        let mut position = |id: NodeId| {
            *positions.entry(id).or_insert_with(|| {
                stores.push(self.manifest_store(id));
                stores.len() as u32 - 1
            })
        };
        let entry = |(index, placed): (u32, Placed)| ManifestEntry {
            index,
            digest: placed.digest,
            holders: placed.holders.map(&mut position),
            is_delta: placed.is_delta,
            stand_in: placed.stand_in.map(|stand_in| stand_in.map(&mut position)),
        };
        let extents = Vec::from_iter(extents.map(entry)).into();
        Manifest { stores: stores.into(), extents }
    }

    /// A store as a manifest lists it.
    pub fn manifest_store(&self, id: NodeId) -> ManifestStore {
        let place = self.stores.get(&id).map(|store| store.place.clone()).unwrap_or_default();
        ManifestStore { id, address: self.address(id), place }
    }

    /// A store's address; empty if it has been removed.
    pub fn address(&self, id: NodeId) -> String {
        self.stores.get(&id).map(|store| store.address.clone()).unwrap_or_default()
    }

    /// Every extent of every version and parked commit.
    pub fn extents(&self) -> impl Iterator<Item = (ExtentId, &Placed)> {
        self.extents_in(&Scope::ALL)
    }

    /// Every extent of the scope's models.
    pub fn extents_in(&self, scope: &Scope) -> impl Iterator<Item = (ExtentId, &Placed)> {
        self.kept_in(scope).flat_map(|version| {
            let publish = version.info.publish;
            (0..).zip(&*version.extents).map(move |(index, placed)| (ExtentId { publish, index }, placed))
        })
    }

    /// The versions of the scope's models, each model's oldest first, and then their parked commits.
    fn kept_in(&self, scope: &Scope) -> impl DoubleEndedIterator<Item = &Version> {
        let models = self.models.iter().filter(|(name, _)| scope.has(name));
        let parked = self.parked.values().filter(|parked| scope.has(&parked.model));
        models.flat_map(|(_, model)| model.versions.values()).chain(parked.map(|parked| &parked.version))
    }

    /// The group that an opening has joined.
    pub fn group_with(&self, rank: u32, token: u64) -> Option<u64> {
        let mut groups = self.groups.iter();
        groups.find(|(_, group)| group.sealed.tokens.get(rank as usize) == Some(&token)).map(|(id, _)| *id)
    }

    /// The groups of a launch that are still remembered, the newest first.
    pub fn groups_of(&self, model: &str, launch: LaunchId) -> impl Iterator<Item = (u64, &Members)> {
        let groups = self.groups.iter().rev().filter(move |(_, group)| group.sealed.model == model);
        let members = groups.filter_map(|(id, group)| Some((*id, group.sealed.members.as_ref()?)));
        members.filter(move |(_, members)| members.launch == launch)
    }

    fn open_group(&mut self, sealed: NewGroup, layout: Bytes, is_standby: bool) -> Result<u64> {
        // A leader that starts afresh gathers the ranks' retries while its first entry is still on the way.
        if let Some(id) = (0..).zip(&sealed.tokens).find_map(|(rank, token)| self.group_with(rank, *token)) {
            return match self.groups[&id].sealed.tokens == sealed.tokens {
                true => Ok(id),
                false => Err(Error::unavailable("some of these ranks have joined another group")),
            };
        }
        if let Some(Members { launch, processes }) = &sealed.members
            && let Some((_, members)) = self.groups_of(&sealed.model, *launch).next()
        {
            let world_size = processes.len() as u32;
            (0..).zip(processes).try_for_each(|(rank, process)| members.check(rank, world_size, *process))?;
        }
        self.check_unfinished(&sealed.model)?;
        self.check_quotas_at_opening(&sealed.model, sealed.bytes)?;
        self.admit_claim(&sealed)?;
        self.last_group += 1;
        let id = self.last_group;
        let model = self.models.entry(sealed.model.clone()).or_insert_with(|| Model::new(&sealed.model));
        model.removed = false;
        self.begin_past(&sealed.model);
        let waits = is_standby && !self.open_groups(&sealed.model).is_empty();
        self.layouts.insert(sealed.layout, layout);
        self.groups.insert(id, Group { sealed, committed: 0, last_version: 0, ended: None });
        if !waits {
            self.fence_older_than(id);
        }
        Ok(id)
    }

    /// The model's group, and those that stand by, the oldest first.
    pub fn open_groups(&self, model: &str) -> Vec<u64> {
        let open =
            self.groups.iter().filter(|(_, group)| group.ended.is_none() && group.sealed.model == model);
        open.map(|(id, _)| *id).collect()
    }

    /// Makes this its model's group. No older one commits after it, so versions follow the order of their groups.
    fn fence_older_than(&mut self, id: u64) {
        let NewGroup { model, run, .. } = &self.groups[&id].sealed;
        if self.models.get_mut(model).expect("an open group has a model").group.replace(id) == Some(id) {
            return;
        }
        let reason = Error::conflict(format!("a newer writer group, of run {run:?}, has fenced this one"));
        for older in self.open_groups(model).into_iter().filter(|older| *older < id) {
            self.end_group(older, reason.clone());
        }
    }

    fn end_group(&mut self, id: u64, reason: Error) {
        let Some(group) = self.groups.get_mut(&id).filter(|group| group.ended.is_none()) else { return };
        group.ended = Some(reason);
        if let Some(model) = self.models.get_mut(&group.sealed.model) {
            model.group.take_if(|group| *group == id);
        }
        let layout = group.sealed.layout;
        self.drop_unused_layout(layout);
        self.ended_groups.push_back(id);
        if self.ended_groups.len() > ENDED_GROUPS_KEPT {
            self.groups.remove(&self.ended_groups.pop_front().expect("not empty"));
        }
    }

    fn commit(&mut self, mut commit: Commit) -> Result<u64> {
        let publish = commit.publish;
        if let Some(version) = self.outcome(publish)? {
            return Ok(version);
        }
        let sealed = &self.groups[&publish.group].sealed;
        let name = sealed.model.clone();
        // The leader has checked these, but stores and settings can change while its entry is on the way.
        if commit.extents.len() != sealed.extent_count() as usize
            || !commit
                .extents
                .iter()
                .all(|placed| self.are_apart(placed.holders) && self.are_apart(placed.takers()))
            || !commit.stand_ins_rest_on.iter().all(|parent| self.models[&name].bears_stand_ins(*parent))
            || commit.durability < self.model(&name)?.settings.durability
        {
            return Err(Error::unavailable("the extents aren't stored as the model asks"));
        }
        let room = self.check_quotas(&name, sealed.bytes, &commit.options);
        let is_crowded = commit.state == VersionState::Saved && self.is_crowded(&commit.extents);
        if is_crowded {
            commit.state = VersionState::Committed;
        }
        let model = self.models.get_mut(&name).expect("an open group has a model");
        // Its ranks have compared it with their own last version, which after a revert isn't the one before.
        if let Some(footprint) = &mut commit.footprint
            && publish.sequence > 0
            && self.groups[&publish.group].last_version != model.latest
        {
            (footprint.compared, footprint.changed) = (0, 0);
        }
        let unpinned = commit.options.pin.as_ref().map(|pin| model.kept_by(pin)).unwrap_or_default();
        let kept_from = model.oldest_retained();
        let number = match room.and_then(|()| model.add(sealed, commit, self.numbering.floor(&name))) {
            Ok(number) => number,
            Err(error) => {
                self.end_group(publish.group, error.clone());
                return Err(error);
            }
        };
        let group = self.groups.get_mut(&publish.group).expect("looked up above");
        (group.committed, group.last_version) = (group.committed + 1, number);
        self.fence_older_than(publish.group);
        self.numbering.note(number);
        self.published.insert(publish, (name.clone(), number));
        self.collect(&name, self.models[&name].unretained_since(kept_from).into_iter().chain(unpinned));
        if is_crowded {
            self.save(publish);
        }
        Ok(number)
    }

    /// The version that a publish became, `None` if it is the next to commit, or why it never will.
    pub fn outcome(&self, publish: PublishId) -> Result<Option<u64>> {
        if let Some(version) = self.numbered(publish) {
            return Ok(version.info.reverted_to.or(Some(version.info.number)));
        }
        let group = self.group(publish.group)?;
        match (publish.sequence.cmp(&group.committed), &group.ended) {
            (std::cmp::Ordering::Less, _) if publish.sequence + 1 == group.committed => {
                Ok(Some(group.last_version))
            }
            (std::cmp::Ordering::Less, _) => Err(Error::invalid("this publish committed long ago")),
            (_, Some(reason)) => Err(reason.clone()),
            (std::cmp::Ordering::Equal, None) => Ok(None),
            (std::cmp::Ordering::Greater, None) => {
                Err(Error::unavailable("the publish before hasn't committed"))
            }
        }
    }

    /// The group with this id.
    pub fn group(&self, id: u64) -> Result<&Group> {
        self.groups.get(&id).ok_or_else(|| match id <= self.last_group {
            true => Error::conflict(
                "this writer group ended too long ago to tell whether its last publish committed; open a new writer",
            ),
            false => Error::unavailable("this voter doesn't know the writer group yet"),
        })
    }

    fn change(&mut self, change: Change) -> Result<Outcome> {
        self.check_change_lasts(&change)?;
        let level = self.feature_level();
        match change {
            Change::Pin { model, version, name } => {
                check_stored_pin(&name)?;
                self.edit_pin(&model, name, |model, name| model.pin(version, name, level).map(|()| None))?;
            }
            Change::MovePin { model, version, name } => {
                check_stored_pin(&name)?;
                self.edit_pin(&model, name, |model, name| model.move_pin(version, name, level))?;
            }
            Change::BidForPin { model, version, name } => {
                check_stored_pin(&name)?;
                self.edit_pin(&model, name, |model, name| model.bid_for_pin(version, name).map(|()| None))?;
            }
            Change::Unpin { model, name } => self.edit_pin(&model, name, |model, name| model.unpin(&name))?,
            Change::Discard { model, publish } => self.discard(&model, publish)?,
            Change::Remove { model, version } => {
                version.map_or_else(|| self.check_none_parked(&model), |_| Ok(()))?;
                self.edit(&model, |model| model.remove(version, level))?;
                for group in self.open_groups(&model).into_iter().filter(|_| version.is_none()) {
                    self.end_group(group, Error::conflict(format!("model {model:?} was removed")));
                }
            }
            Change::Configure { model: name, retain, durability, copies, archive } => {
                check_name("model", &name)?;
                if retain == Some(0) {
                    return Err(Error::invalid("retain is at least 1"));
                }
                let copies = copies.map(|count| self.check_copies(&name, count)).transpose()?;
                archive.map(|change| self.configure_archive(&name, change)).transpose()?;
                self.end_finished_groups();
                if retain.is_some() || durability.is_some() || copies.is_some() {
                    self.models
                        .entry(name.clone())
                        .or_insert_with(|| Model::new(&name))
                        .configure(retain, durability, copies);
                    self.collect(&name, Vec::from_iter(self.models[&name].versions.keys().copied()));
                }
                return Ok(Outcome::Settings(self.model(&name)?.settings));
            }
            Change::Drain { node, draining } => {
                self.stores.get_mut(&node).ok_or_else(|| no_store(node))?.draining = draining;
            }
            Change::Claim { model, from, to } => self.claim(model, from, to)?,
            Change::Fence { model } => {
                self.model(&model)?;
                for group in self.open_groups(&model) {
                    self.end_group(group, Error::conflict("`reshard fence` has fenced this writer group"));
                }
            }
            Change::Archive { model, version } => {
                self.edit(&model, |it| it.push_to_archive(version, level).map(|()| None))?
            }
            Change::FinishJob => {
                self.is_job_finished = true;
                self.end_finished_groups();
            }
            Change::Quota { models, limit_bytes } => self.set_quota(models, limit_bytes)?,
            Change::DrainSpare(node) => self.drain_spare(node)?,
            Change::RemoveNode(node) => {
                let held = self.extents().filter(|(_, placed)| placed.stores().any(|id| id == node)).count();
                if held > 0 {
                    return Err(Error::conflict(format!(
                        "store {node} still holds {held} extents; drain it first, or wait for repair if it is down"
                    )));
                }
                self.displaced.remove(&node);
                self.restarting.remove(&node);
                self.stores.remove(&node).ok_or_else(|| no_store(node))?;
            }
            Change::Revoke(credential) => self.revoke(credential),
        }
        Ok(Outcome::Done)
    }

    /// `edit` returns the versions that it may have let go.
    fn edit<Numbers: IntoIterator<Item = u64>>(
        &mut self,
        name: &str,
        edit: impl FnOnce(&mut Model) -> Result<Numbers>,
    ) -> Result<()> {
        let doubtful = edit(self.models.get_mut(name).ok_or_else(|| no_model(name))?)?;
        self.collect(name, doubtful);
        Ok(())
    }

    /// [`Self::edit`], for a call that changes one pin.
    fn edit_pin<Numbers: IntoIterator<Item = u64>>(
        &mut self,
        name: &str,
        pin: String,
        edit: impl FnOnce(&mut Model, String) -> Result<Numbers>,
    ) -> Result<()> {
        self.edit(name, |model| edit(model, pin.clone()))?;
        // The edit may have begun the record.
        self.models.get_mut(name).into_iter().for_each(|model| model.note_pin_call(&pin));
        Ok(())
    }

    /// Gives a model what it keeps from feature level 2 on.
    fn begin_records(&mut self, name: &str) {
        self.begin_past(name);
        let floor = self.numbering.common_floor();
        self.models.get_mut(name).into_iter().for_each(|model| model.begin_record_of_pins(floor));
    }

    /// Deletes those of the model's `doubtful` versions that nothing keeps.
    fn collect(&mut self, name: &str, doubtful: impl IntoIterator<Item = u64>) {
        self.begin_records(name);
        let skipped = self.models.get_mut(name).map(Model::bound_archive).unwrap_or_default();
        let for_racks = self.models.get(name).map(Model::kept_for_racks).unwrap_or_default();
        let doubtful = for_racks.into_iter().chain(doubtful).chain(skipped);
        for version in self.models.get_mut(name).map(|model| model.take_unkept(doubtful)).unwrap_or_default()
        {
            let publish = version.info.publish;
            // Starting from the oldest that had the extents spares a look at every pinned version before it.
            let oldest = self.published.get(&publish).map_or(u64::MAX, |(_, number)| *number);
            match self.models.get_mut(name).and_then(|model| model.versions_of(publish, oldest).next()) {
                Some(heir) => self.published.insert(publish, (name.to_owned(), heir.info.number)),
                None => self.published.remove(&publish),
            };
            // The usual case needs no look at other models.
            let newest = self.models[name].versions.values().next_back();
            if newest.is_none_or(|newest| newest.info.layout != version.info.layout) {
                self.drop_unused_layout(version.info.layout);
            }
        }
    }

    fn drop_unused_layout(&mut self, layout: Hash) {
        if !self.uses_layout(&Scope::ALL, layout) {
            self.layouts.remove(&layout);
        }
    }
}

fn no_model(name: &str) -> Error {
    Error::not_found(format!("there is no model {name:?}; `reshard ls` lists the models"))
}

fn no_store(node: NodeId) -> Error {
    Error::not_found(format!("there is no store {node}; `reshard status` lists the nodes"))
}
