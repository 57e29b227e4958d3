//! Gathering a launch's ranks into a group.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use reshard_base::{Error, Result};
use reshard_plan::{Declaration, Layout, MAX_EXTENT_BYTES};

use super::{Action, Call, Pending, Step, durability, nodes::Nodes, predecessor};
use reshard_catalog::{Catalog, Command, NewGroup, Outcome};
use reshard_wire::{
    GroupPhase, GroupStatus, Time,
    launch::{ClaimId, Footing, LaunchId, Members, newcomer},
    limits::{check_name, check_rank},
    message::{CatalogResponse, Opened, Opening},
    placement::Stores,
};

/// How long a group that all ranks have left is kept, so that the last to time out learns who never came.
const KEEP_DESERTED: Duration = Duration::from_secs(5);

/// Checks the ranks' boxes against each other and builds their layout. It can take seconds.
#[derive(Debug)]
pub struct SealJob(Vec<Opening>);

impl SealJob {
    /// The group's model.
    pub fn model(&self) -> &str {
        &self.0[0].model
    }

    /// Gives the group and its encoded layout.
    pub fn run(self) -> Result<(NewGroup, Bytes)> {
        self.run_with_extent_bytes(MAX_EXTENT_BYTES)
    }

    /// [`Self::run`] with a lower bound on extents' lengths. See [`Layout::seal_with_extent_bytes`].
    pub fn run_with_extent_bytes(self, extent_bytes: usize) -> Result<(NewGroup, Bytes)> {
        let declarations: Vec<Declaration> = self.0.iter().map(|rank| rank.declaration.clone()).collect();
        let layout = Layout::seal_with_extent_bytes(&declarations, extent_bytes)?;
        let extents: Vec<_> = self.0.iter().map(|opening| layout.extents_of(opening.rank)).collect();
        let mut extents_by_host = BTreeMap::<&str, u32>::new();
        let turns = self.0.iter().zip(&extents).map(|(opening, own)| {
            let count = extents_by_host.entry(&opening.host).or_default();
            std::mem::replace(count, *count + own.len() as u32)
        });
        let is_reopened = self.0.iter().any(|opening| opening.has_opened);
        let processes = self.0.iter().map(|opening| opening.process).collect();
        let group = NewGroup {
            model: self.0[0].model.clone(),
            run: self.0[0].run.clone(),
            layout: layout.hash(),
            bytes: layout.bytes(),
            tokens: self.0.iter().map(|opening| opening.token).collect(),
            turns: turns.collect(),
            extents,
            footing: if is_reopened { Footing::Reopened } else { Footing::Together },
            members: Some(Members { launch: self.0[0].launch, processes }),
            claim: None,
        };
        Ok((group, layout.encode().into()))
    }
}

#[derive(Debug)]
struct Arrival {
    opening: Opening,
    /// More than one after a retry.
    calls: Vec<Call>,
}

/// A group that isn't in the catalog yet.
#[derive(Debug, Default)]
pub(super) struct Forming {
    run: String,
    world_size: u32,
    arrivals: BTreeMap<u32, Arrival>,
    /// The ranks that have arrived, even if they gave up since.
    seen: BTreeSet<u32>,
    last_attended: Time,
}

impl Forming {
    /// Once the catalog has forgotten a launch's groups, only the ranks' own word shows that one of them is new.
    fn check_forgotten(&self, catalog: &Catalog, (model, launch): &Key) -> Result<()> {
        let openings = || self.arrivals.values().map(|arrival| &arrival.opening);
        let is_forgotten =
            openings().any(|it| it.has_opened) && catalog.groups_of(model, *launch).next().is_none();
        match openings().find(|it| !it.has_opened).filter(|_| is_forgotten) {
            Some(new) => Err(newcomer(new.rank, new.world_size, *launch)),
            None => Ok(()),
        }
    }

    /// The token of a waiting rank that the opening's sender must first show to have heard of.
    ///
    /// A kernel goes on sending a request after its process has died. Such an opening must not take a live rank's place,
    /// contradict the live ranks, or complete their group. In any other place it does no harm, since its hang-up follows.
    fn challenge(&self, opening: &Opening) -> Option<u64> {
        let is_unheard = |arrival: &Arrival| opening.has_heard_of != Some(arrival.opening.token);
        if let Some(rival) = self.arrivals.get(&opening.rank) {
            return is_unheard(rival).then_some(rival.opening.token);
        }
        let is_decisive =
            self.world_size != opening.world_size || self.arrivals.len() + 1 == self.world_size as usize;
        let first = self.arrivals.values().next()?;
        (is_decisive && self.arrivals.values().all(is_unheard)).then_some(first.opening.token)
    }

    /// Sends back the ranks of a publish that all of them have made and still expect, which this group would fence.
    fn defer_to_earlier_publish(&mut self, step: &mut Step) {
        let Some(publish) = self.arrivals.get(&0).and_then(|arrival| arrival.opening.unanswered) else {
            return;
        };
        let expects = |arrival: &Arrival| arrival.opening.unanswered == Some(publish);
        if self.arrivals.values().filter(|it| expects(it)).count() == publish.world_size as usize {
            for call in self.arrivals.extract_if(.., |_, it| expects(it)).flat_map(|(_, it)| it.calls) {
                step.reply(call, Ok(CatalogResponse::Done));
            }
        }
    }

    fn retry(&mut self, opening: &Opening) -> Option<&mut Arrival> {
        self.arrivals.get_mut(&opening.rank).filter(|arrival| arrival.opening.token == opening.token)
    }

    fn reply(self, step: &mut Step, response: impl Fn(&Step, u32) -> Result<CatalogResponse>) {
        for (rank, arrival) in self.arrivals {
            for call in arrival.calls {
                step.reply(call, response(step, rank));
            }
        }
    }

    /// The claim that any rank carries: the owner's, if one has that.
    fn carried_claim(&self, owner: Option<ClaimId>) -> Option<ClaimId> {
        let claims = self.arrivals.values().filter_map(|arrival| arrival.opening.claim);
        claims.max_by_key(|claim| Some(*claim) == owner)
    }

    pub fn sealed(self, step: &mut Step, sealed: Result<(NewGroup, Bytes)>) {
        match sealed {
            Ok((group, layout)) if self.arrivals.values().all(|arrival| arrival.opening.is_standby) => {
                step.propose(Pending::Group(self), Command::OpenStandby { group, layout })
            }
            Ok((mut group, layout)) => {
                group.claim = self.carried_claim(step.catalog.owner(&group.model)).or(group.launch());
                step.propose(Pending::Group(self), Command::OpenGroup { group, layout })
            }
            Err(error) => self.reply(step, |_, _| Err(error.clone())),
        }
    }

    pub fn opened(self, step: &mut Step, nodes: &Nodes, outcome: Result<Outcome>) {
        let id = match outcome {
            Ok(Outcome::Group(id)) => id,
            other => {
                let error = other.expect_err("opening a group gives its id");
                return self.reply(step, |_, _| Err(error.clone()));
            }
        };
        let stores = nodes.stores(step);
        self.reply(step, |step, rank| opened(step, id, rank, stores.clone()));
    }
}

/// A model and a launch.
type Key = (String, LaunchId);

#[derive(Debug, Default)]
pub(super) struct Openings {
    forming: BTreeMap<Key, Forming>,
    /// By a group's id, why a rank has ended its launch. That rank never opens again, so this only spares the others a wait.
    ended: BTreeMap<u64, Error>,
    /// The catalog's newest group at the last tick.
    newest_group: Option<u64>,
}

impl Openings {
    pub fn open(&mut self, step: &mut Step, nodes: &Nodes, call: Call, opening: Opening) -> Result<()> {
        check_name("model", &opening.model)?;
        check_name("run", &opening.run)?;
        check_rank(opening.rank, opening.world_size)?;
        let rank = opening.rank;
        if let Some(id) = step.catalog.group_with(rank, opening.token) {
            step.reply(call, opened(step, id, rank, nodes.stores(step)));
            return Ok(());
        }
        let sealing = step.outbox.pending.values_mut().filter_map(|pending| match pending {
            Pending::Group(forming) => Some(forming),
            _ => None,
        });
        if let Some(arrival) =
            sealing.chain(self.forming.values_mut()).find_map(|forming| forming.retry(&opening))
        {
            arrival.calls.push(call);
            return Ok(());
        }
        self.admit(step.catalog, &opening)?;
        self.arrive(step, call, opening)
    }

    /// Refuses an opening for a launch that is over or replaced, or that began without its process.
    fn admit(&self, catalog: &Catalog, opening: &Opening) -> Result<()> {
        for (id, members) in catalog.groups_of(&opening.model, opening.launch) {
            members.check(opening.rank, opening.world_size, opening.process)?;
            self.ended.get(&id).map_or(Ok(()), |reason| Err(reason.clone()))?;
        }
        // All ranks of a launch have its first group's claim, so this one needn't wait for the others.
        let claim = opening.claim.filter(|_| opening.has_opened);
        claim.map_or(Ok(()), |claim| catalog.check_claim(&opening.model, claim))
    }

    /// Sends away the ranks of this group's launch, now and whenever they open again.
    pub fn end_launch(&mut self, step: &mut Step, group: u64, reason: Error) {
        let Some(sealed) = step.catalog.groups.get(&group).map(|group| &group.sealed) else { return };
        let waiting = sealed.launch().and_then(|launch| self.forming.remove(&(sealed.model.clone(), launch)));
        waiting.unwrap_or_default().reply(step, |_, _| Err(reason.clone()));
        self.ended.insert(group, reason);
    }

    fn arrive(&mut self, step: &mut Step, call: Call, opening: Opening) -> Result<()> {
        let key = (opening.model.clone(), opening.launch);
        let (rank, world_size) = (opening.rank, opening.world_size);
        let mut forming =
            self.forming.remove(&key).filter(|forming| !forming.arrivals.is_empty()).unwrap_or_default();
        if let Some(token) = forming.challenge(&opening) {
            self.forming.insert(key, forming);
            step.reply(call, Ok(CatalogResponse::Waiting(token)));
            return Ok(());
        }
        if let Some(other) = forming.arrivals.keys().next().filter(|_| forming.world_size != world_size) {
            let error = Error::invalid(format!(
                "ranks disagree on the world size: rank {other} says {}, and rank {rank} says {world_size}",
                forming.world_size
            ));
            forming.reply(step, |_, _| Err(error.clone()));
            return Err(error);
        }
        (forming.run, forming.world_size) = (opening.run.clone(), world_size);
        forming.seen.insert(rank);
        let earlier = forming.arrivals.insert(rank, Arrival { opening, calls: vec![call] });
        for call in earlier.into_iter().flat_map(|arrival| arrival.calls) {
            let message =
                format!("another writer has opened as rank {rank} of {}; each rank opens once", key.1);
            step.reply(call, Err(Error::conflict(message)));
        }
        if forming.arrivals.len() == world_size as usize {
            forming.defer_to_earlier_publish(step);
        }
        if forming.arrivals.len() == world_size as usize {
            if let Err(error) = forming.check_forgotten(step.catalog, &key) {
                forming.reply(step, |_, _| Err(error.clone()));
                return Ok(());
            }
            let job = SealJob(forming.arrivals.values().map(|arrival| arrival.opening.clone()).collect());
            step.start(Pending::Group(forming), |ticket| Action::Seal(ticket, job));
        } else {
            forming.last_attended = step.now;
            self.forming.insert(key, forming);
        }
        Ok(())
    }

    pub fn hangup(&mut self, call: Call) {
        for forming in self.forming.values_mut() {
            forming.arrivals.retain(|_, arrival| {
                arrival.calls.retain(|open| *open != call);
                !arrival.calls.is_empty()
            });
        }
    }

    /// Answers the ranks that an earlier leader's entry has put in a group since they arrived here. The others
    /// were told of that group when they came, so they would never join these.
    fn answer_joined(&mut self, step: &mut Step, nodes: &Nodes) {
        for forming in self.forming.values_mut() {
            forming.arrivals.retain(|rank, arrival| {
                let Some(id) = step.catalog.group_with(*rank, arrival.opening.token) else { return true };
                for call in &arrival.calls {
                    step.reply(*call, opened(step, id, *rank, nodes.stores(step)));
                }
                false
            });
        }
    }

    pub fn tick(&mut self, step: &mut Step, nodes: &Nodes) {
        let newest = step.catalog.groups.keys().next_back().copied();
        if std::mem::replace(&mut self.newest_group, newest) != newest {
            self.answer_joined(step, nodes);
            self.ended.retain(|id, _| step.catalog.groups.contains_key(id));
        }
        self.forming.retain(|_, forming| {
            if !forming.arrivals.is_empty() {
                forming.last_attended = step.now;
            }
            step.now <= forming.last_attended + KEEP_DESERTED
        });
    }

    pub fn status(&self) -> impl Iterator<Item = (Option<LaunchId>, GroupStatus)> {
        self.forming.iter().map(|((model, launch), forming)| {
            let ranks = 0..forming.world_size;
            let mut waiting_for: Vec<u32> =
                ranks.clone().filter(|rank| !forming.seen.contains(rank)).collect();
            if waiting_for.is_empty() {
                waiting_for = ranks.filter(|rank| !forming.arrivals.contains_key(rank)).collect();
            }
            let (model, run, world_size) = (model.clone(), forming.run.clone(), forming.world_size);
            (Some(*launch), GroupStatus { model, run, world_size, phase: GroupPhase::Opening, waiting_for })
        })
    }
}

fn opened(step: &Step, id: u64, rank: u32, stores: Stores) -> Result<CatalogResponse> {
    let sealed = &step.catalog.group(id)?.sealed;
    let (layout, turn) = (sealed.layout, sealed.turns[rank as usize]);
    let durability = durability(step.catalog, &sealed.model);
    let firsts =
        sealed.turns.iter().zip(&sealed.extents).filter(|(turn, own)| **turn == 0 && !own.is_empty());
    Ok(CatalogResponse::Opened(Opened {
        group: id,
        layout,
        turn,
        hosts: firsts.count() as u32,
        stores,
        durability,
        copies: step.catalog.copies(&sealed.model),
        footing: sealed.footing,
        predecessor: predecessor::of(step.catalog, sealed, rank),
        in_other_layout: predecessor::in_other_layout(step.catalog, sealed),
        claim: sealed.claim,
    }))
}
