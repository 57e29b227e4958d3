//! Gathering a launch's ranks into a group.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use reshard_base::{Error, Hash, Result};
use reshard_plan::{Declaration, Layout, MAX_EXTENT_BYTES};

use super::{Action, Call, Pending, Step, durability, lineage, nodes::Nodes};
use crate::{
    GroupPhase, GroupStatus, Rendezvous, Time,
    catalog::{Command, NewGroup, Outcome},
    limits::{check_name, check_rank},
    message::{CatalogResponse, Opened, Opening},
    placement::Stores,
    rejoin::Footing,
};

/// How long a group that all ranks have left is kept, so that the last to time out learns who never came.
const KEEP_DESERTED: Duration = Duration::from_secs(5);

/// Checks the ranks' boxes against each other and builds their layout. It can take seconds.
#[derive(Debug)]
pub struct SealJob(Vec<Opening>);

impl SealJob {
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
        let pasts: Vec<_> = self.0.iter().map(|opening| opening.past).collect();
        let group = NewGroup {
            model: self.0[0].model.clone(),
            run: self.0[0].run.clone(),
            layout: layout.hash(),
            bytes: layout.bytes(),
            tokens: self.0.iter().map(|opening| opening.token).collect(),
            turns: turns.collect(),
            extents,
            footing: Footing::of(&pasts),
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
    world_size: u32,
    arrivals: BTreeMap<u32, Arrival>,
    /// The ranks that have arrived, even if they gave up since.
    seen: BTreeSet<u32>,
    last_attended: Time,
    /// The highest restart count of each of the ranks' launchers.
    restarts: BTreeMap<Hash, u64>,
    /// Each way in which a rank has named its launch's rendezvous.
    rendezvous: BTreeSet<Rendezvous>,
}

impl Forming {
    /// Refuses an opening from an earlier attempt than the ranks here, and sends away those of an earlier one.
    fn keep_newest_attempt(&mut self, step: &mut Step, opening: &Opening) -> Result<()> {
        if opening.attempt.is_older_than(&self.restarts) {
            return Err(left_over(opening));
        }
        let mut restarted = false;
        for (launcher, count) in &opening.attempt.restarts {
            restarted |= self.restarts.insert(*launcher, *count).is_some_and(|before| before < *count);
        }
        if restarted {
            let is_old =
                |_: &u32, arrival: &mut Arrival| arrival.opening.attempt.is_older_than(&self.restarts);
            for (rank, Arrival { opening, calls }) in self.arrivals.extract_if(.., is_old) {
                self.seen.remove(&rank);
                calls.into_iter().for_each(|call| step.reply(call, Err(left_over(&opening))));
            }
        }
        Ok(())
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

    pub fn sealed(self, step: &mut Step, sealed: Result<(NewGroup, Bytes)>) {
        match sealed {
            Ok((group, layout)) if self.arrivals.values().all(|arrival| arrival.opening.is_standby) => {
                step.propose(Pending::Group(self), Command::OpenStandby { group, layout })
            }
            Ok((group, layout)) => step.propose(Pending::Group(self), Command::OpenGroup { group, layout }),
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

/// A model, a run, an [`Attempt::launch`](crate::Attempt::launch), and a number that parts those whose rendezvous differ.
type Key = (String, String, Option<Hash>, u32);

#[derive(Debug, Default)]
pub(super) struct Openings {
    forming: BTreeMap<Key, Forming>,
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
        self.arrive(step, call, opening)
    }

    /// Names the waiting ranks that may be of this one's launch, or else a place where none wait.
    fn key_for(&self, Opening { model, run, attempt, .. }: &Opening) -> Key {
        let key = |number| (model.clone(), run.clone(), attempt.launch, number);
        let waiting = self.forming.range(key(0)..=key(u32::MAX)).filter(|(_, it)| !it.arrivals.is_empty());
        let mut free = 0;
        for (&(.., number), forming) in waiting {
            if forming.rendezvous.iter().all(|other| attempt.rendezvous.may_be(other)) {
                return key(number);
            }
            free += u32::from(free == number);
        }
        key(free)
    }

    fn arrive(&mut self, step: &mut Step, call: Call, opening: Opening) -> Result<()> {
        let key = self.key_for(&opening);
        let (rank, world_size) = (opening.rank, opening.world_size);
        let mut forming =
            self.forming.remove(&key).filter(|forming| !forming.arrivals.is_empty()).unwrap_or_default();
        if let Err(error) = forming.keep_newest_attempt(step, &opening) {
            self.forming.insert(key, forming);
            return Err(error);
        }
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
        forming.world_size = world_size;
        forming.seen.insert(rank);
        forming.rendezvous.insert(opening.attempt.rendezvous.clone());
        let earlier = forming.arrivals.insert(rank, Arrival { opening, calls: vec![call] });
        for call in earlier.into_iter().flat_map(|arrival| arrival.calls) {
            let message =
                format!("another writer has opened as rank {rank} of run {:?}; each rank opens once", key.1);
            step.reply(call, Err(Error::conflict(message)));
        }
        if forming.arrivals.len() == world_size as usize {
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
        }
        self.forming.retain(|_, forming| {
            if !forming.arrivals.is_empty() {
                forming.last_attended = step.now;
            }
            step.now <= forming.last_attended + KEEP_DESERTED
        });
    }

    pub fn status(&self) -> impl Iterator<Item = GroupStatus> {
        self.forming.iter().map(|((model, run, ..), forming)| {
            let ranks = 0..forming.world_size;
            let mut waiting_for: Vec<u32> =
                ranks.clone().filter(|rank| !forming.seen.contains(rank)).collect();
            if waiting_for.is_empty() {
                waiting_for = ranks.filter(|rank| !forming.arrivals.contains_key(rank)).collect();
            }
            let (model, run, world_size) = (model.clone(), run.clone(), forming.world_size);
            GroupStatus { model, run, world_size, phase: GroupPhase::Opening, waiting_for }
        })
    }
}

fn left_over(Opening { rank, run, .. }: &Opening) -> Error {
    Error::conflict(format!(
        "rank {rank} is left from an earlier attempt of its torchrun or Slurm job, whose restarted ranks are \
         opening run {run:?}; end this process"
    ))
}

fn opened(step: &Step, id: u64, rank: u32, stores: Stores) -> Result<CatalogResponse> {
    let sealed = &step.catalog.group(id)?.sealed;
    let (layout, turn) = (sealed.layout, sealed.turns[rank as usize]);
    let durability = durability(step.catalog, &sealed.model);
    Ok(CatalogResponse::Opened(Opened {
        group: id,
        layout,
        turn,
        stores,
        durability,
        footing: sealed.footing,
        lineage: lineage::of(step.catalog, sealed, rank),
    }))
}
