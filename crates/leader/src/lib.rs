//! What the catalog's leader does between log entries: it gathers ranks into groups and receipts into
//! commits, times leases, and directs repair.
//!
//! All of this state is soft. Each term starts with a fresh [`Leader`], and clients send again what the old
//! one knew. Whatever must last is a [`Command`].
//!
//! The caller feeds [`Leader::handle`] every [`Event`] with the applied catalog, and carries out the
//! [`Action`]s. If a proposal or a barrier fails, it drops the `Leader` and all its open calls.

#![forbid(unsafe_code)]

mod absences;
mod aligning;
mod archiving;
mod arrivals;
mod census;
mod confirming;
mod crowded;
mod draining;
mod fleet;
mod holds;
mod hosts;
mod keepers;
mod levelling;
mod manifests;
mod nodes;
mod opening;
mod predecessor;
mod presence;
mod publishing;
mod reach;
mod repair;
mod reverting;
mod rollouts;
mod room;
mod saving;
mod status;
mod surplus;
mod thinning;
mod timeline;
mod twins;
mod verifying;
mod watchers;

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
pub use opening::SealJob;
use reach::Reach;
use reshard_base::{Error, ErrorKind, Hash, NodeId, Result, Scope};
pub use status::Answers;

use reshard_catalog as catalog;
use reshard_catalog::{Catalog, Command, NewGroup, Outcome};
use reshard_wire::{
    Durability, ExtentId, HoldId, Holders, Peer, PublishId, Time,
    limits::check_name,
    message::{
        ArchiveOrder, CatalogRequest, CatalogResponse, Deletions, Heartbeat, Occasion, Pass, Repeat,
        UnsavedPart, Uploaded,
    },
    placement::Racks,
    salvage::RepairOrder,
};

/// How often the catalog's size is measured.
const MEASURE_EVERY: Duration = Duration::from_secs(1);

/// A request that hasn't been answered. The caller numbers them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Call(pub u64);

/// Ties an [`Action`] to the [`Event`] that reports on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64);

/// Something that happened.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "the large variant is the usual one, and none is kept")]
pub enum Event {
    /// A request arrived, from a credential with this scope. The caller has checked all that the request names against
    /// that, and the leader leaves the rest of the cluster out of its answer.
    Request(Call, CatalogRequest, Scope),
    /// A call's status has counted on a store that then didn't answer. It is made again from those that did.
    Recount(Call, Scope, Answers),
    /// Its sender hung up. For a lifeline, that comes after the answer.
    Hangup(Call),
    /// A lifeline was reset or timed out, which a partition does too.
    Severed(Call),
    /// Time has passed.
    Tick,
    /// A proposal was applied, with this outcome.
    Applied(Ticket, Result<Outcome>),
    /// A quorum has confirmed the leadership, and the catalog has all that was committed before.
    Passed(Ticket),
    /// A [`SealJob`] has run.
    Sealed(Ticket, Result<(NewGroup, Bytes)>),
    /// A store answered a confirmation or a repair, or didn't.
    Answered(Ticket, Result<()>),
    /// A store has confirmed its extents, but must read them back before they are saved.
    Unproven(Ticket),
    /// A store has read extents back, and these have failed.
    ReadBack(Ticket, Result<Vec<ExtentId>>),
    /// A store has said how much room each round of deletions would leave it.
    Forecast(Ticket, Result<Vec<u64>>),
    /// A store has uploaded a part of a version, or hasn't.
    Uploaded(Ticket, Result<Uploaded>),
}

/// Something for the caller to do.
#[derive(Debug)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum Action {
    /// Answer a call.
    Reply(Call, Result<CatalogResponse>),
    /// Append to the log, then send [`Event::Applied`].
    Propose(Ticket, Command),
    /// Confirm the leadership, then send [`Event::Passed`].
    Barrier(Ticket),
    /// Run this off the leader's thread, then send [`Event::Sealed`].
    Seal(Ticket, SealJob),
    /// Ask exactly this store whether it has the extents, then send [`Event::Answered`] or [`Event::Unproven`].
    Confirm {
        ticket: Ticket,
        store: Peer,
        publish: PublishId,
        extents: Vec<(u32, Hash)>,
        durability: Durability,
        occasion: Occasion,
    },
    /// Have exactly this store read its parts of unsaved versions back, then send [`Event::ReadBack`].
    ReadBack { ticket: Ticket, store: Peer, parts: Vec<UnsavedPart>, pass: Pass },
    /// Ask exactly this store what room the deletions would leave it, then send [`Event::Forecast`].
    Forecast { ticket: Ticket, store: Peer, deletions: Deletions },
    /// Have exactly this store upload a part of a version, then send [`Event::Uploaded`].
    Archive { ticket: Ticket, store: Peer, order: Box<ArchiveOrder> },
    /// Have exactly this store check or make its copy of the extent, then send [`Event::Answered`].
    Repair { ticket: Ticket, store: Peer, order: RepairOrder },
}

/// The moment of an event.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// For leases and timeouts.
    pub now: Time,
    /// The wall clock, to stamp commits and to tell their age.
    pub unix_ms: u64,
}

/// What a ticket is for.
#[derive(Debug)]
enum Pending {
    Nothing,
    Read(Call, Box<CatalogRequest>, Scope),
    Question(Call, fleet::Question),
    Follower(Call, Box<reshard_wire::message::FollowerReport>),
    Reply(Call),
    Answer(Call, Box<CatalogResponse>),
    Drain(Call),
    Numbers(Call, Vec<u64>),
    Hold(Call, HoldId, String),
    Keep(Call, u64),
    Register(NodeId),
    RemoveNode(NodeId, Option<Call>),
    Group(opening::Forming),
    Confirm(PublishId, NodeId),
    Commit(PublishId),
    ReadBack(String, NodeId),
    Archive(String, NodeId),
    Archived(String),
    Revert(Call, NodeId),
    Verify(verifying::Subject, NodeId),
    Verified(verifying::Subject),
    Forecast(room::Claimant, NodeId),
    Repair(ExtentId),
    Move(ExtentId),
    Check(ExtentId),
    Surplus,
}

/// Actions on their way out, and those still to be reported on.
#[derive(Debug, Default)]
struct Outbox {
    actions: Vec<Action>,
    pending: reshard_base::metered::Metered<Ticket, Pending>,
    /// The tickets of the pending reads.
    reads: BTreeMap<Call, Ticket>,
    /// That of each proposal on its way through the log.
    reaches: BTreeMap<Ticket, Reach>,
    last_ticket: u64,
}

/// One event's context.
struct Step<'a> {
    now: Time,
    unix_ms: u64,
    catalog: &'a Catalog,
    racks: &'a Racks,
    outbox: &'a mut Outbox,
}

impl Step<'_> {
    fn reply(&mut self, call: Call, response: Result<CatalogResponse>) {
        self.outbox.actions.push(Action::Reply(call, response));
    }

    fn start(&mut self, pending: Pending, action: impl FnOnce(Ticket) -> Action) -> Ticket {
        self.outbox.last_ticket += 1;
        let ticket = Ticket(self.outbox.last_ticket);
        self.outbox.pending.insert(ticket, pending);
        self.outbox.actions.push(action(ticket));
        ticket
    }

    /// Whether an extent of this model has enough holders to be saved, and they are far enough apart.
    fn is_well_placed(&self, model: &str, holders: Holders) -> bool {
        holders.len() >= self.catalog.copies(model).count()
            && self.catalog.are_apart(holders)
            && self.racks.crowded(&holders).is_none()
    }

    fn propose(&mut self, pending: Pending, command: Command) {
        let reach = Reach::of(self.catalog, &command);
        let ticket = self.start(pending, |ticket| Action::Propose(ticket, command));
        self.outbox.reaches.insert(ticket, reach);
    }
}

/// The leader's soft state, for one term.
#[derive(Debug)]
pub struct Leader {
    outbox: Outbox,
    /// As of the last tick, with the stores that repair can be expected to get a copy to.
    racks: Option<Racks>,
    state: State,
}

#[derive(Debug)]
struct State {
    nodes: nodes::Nodes,
    censuses: census::Censuses,
    openings: opening::Openings,
    presence: presence::Presence,
    publishes: publishing::Publishes,
    saves: saving::Saves,
    archiving: archiving::Archiving,
    reverts: reverting::Reverts,
    verifications: verifying::Verifications,
    drains: draining::Drains,
    watchers: watchers::Watchers,
    holds: holds::Holds,
    room: room::Room,
    repair: repair::Repair,
    surplus: surplus::Surplus,
    twins: twins::Twins,
    timeline: timeline::Timeline,
    arrivals: arrivals::Arrivals,
    fleets: fleet::Fleets,
    rollouts: rollouts::Rollouts,
    /// The catalog's size, and when it is measured next.
    catalog_bytes: (u64, Time),
    /// Measured with the size.
    quotas_past_their_share: Vec<Scope>,
}

impl Leader {
    /// Starts a term. The catalog must have every entry of earlier terms.
    pub fn new(term: u64, now: Time) -> Self {
        let state = State {
            nodes: nodes::Nodes::new(term, now),
            censuses: census::Censuses::new(term, now),
            openings: Default::default(),
            presence: Default::default(),
            publishes: Default::default(),
            saves: Default::default(),
            archiving: Default::default(),
            reverts: Default::default(),
            verifications: Default::default(),
            drains: Default::default(),
            watchers: watchers::Watchers::new(term),
            holds: Default::default(),
            room: Default::default(),
            repair: Default::default(),
            surplus: Default::default(),
            twins: Default::default(),
            timeline: Default::default(),
            arrivals: Default::default(),
            fleets: fleet::Fleets::new(term, now),
            rollouts: rollouts::Rollouts::new(now),
            catalog_bytes: (0, now),
            quotas_past_their_share: Vec::new(),
        };
        Self { outbox: Outbox::default(), racks: None, state }
    }

    /// Takes one event, and returns what to do.
    pub fn handle(&mut self, clock: Clock, catalog: &Catalog, event: Event) -> Vec<Action> {
        let (Clock { now, unix_ms }, outbox) = (clock, &mut self.outbox);
        self.racks.take_if(|_| matches!(event, Event::Tick));
        let survey = || self.state.racks(&Step { now, unix_ms, catalog, racks: &Racks::default(), outbox });
        let racks = self.racks.get_or_insert_with(survey);
        let step = &mut Step { now, unix_ms, catalog, racks, outbox };
        self.state.timeline.note_start(step);
        match event {
            Event::Request(call, request, scope) => {
                if let Err(error) = self.state.request(step, call, request, scope) {
                    step.reply(call, Err(error));
                }
            }
            Event::Recount(call, scope, answers) => {
                step.reply(call, Ok(CatalogResponse::Status(self.state.status(step, &scope, Some(&answers)))))
            }
            Event::Hangup(call) => self.state.hangup(step, call),
            Event::Severed(call) => {
                self.state
                    .holds
                    .close_lifeline(call)
                    .inspect(|(name, _)| self.state.fleets.forget_lifeline(*name));
            }
            Event::Tick => self.state.tick(step),
            Event::Applied(ticket, _)
            | Event::Passed(ticket)
            | Event::Sealed(ticket, _)
            | Event::Unproven(ticket)
            | Event::ReadBack(ticket, _)
            | Event::Forecast(ticket, _)
            | Event::Uploaded(ticket, _)
            | Event::Answered(ticket, _) => {
                if let Some(pending) = step.outbox.pending.remove(&ticket) {
                    if let Pending::Read(call, ..) = &pending {
                        step.outbox.reads.remove(call);
                    }
                    self.state.finish(step, pending, event);
                }
                if let Some(reach) = step.outbox.reaches.remove(&ticket) {
                    self.state.end_waits(step, reach);
                }
            }
        }
        std::mem::take(&mut self.outbox.actions)
    }
}

impl State {
    fn request(&mut self, step: &mut Step, call: Call, request: CatalogRequest, scope: Scope) -> Result<()> {
        use CatalogRequest::*;
        self.check_growth(step, &request)?;
        match request {
            Open(opening) => {
                self.presence.note_opening(step, &opening);
                self.openings.open(step, &self.nodes, call, opening)?;
            }
            Attend { group, rank, stores, own_store, site } => {
                self.presence.attend(step, call, group, rank, stores)?;
                self.repair.levelling.note_rank(&step.catalog.groups[&group].sealed, rank, own_store, site);
            }
            Leave { group, rank, reason, ends_launch: true, .. } => {
                let reason = presence::end_of_launch(rank, &reason);
                self.openings.end_launch(step, group, reason.clone());
                step.propose(Pending::Reply(call), Command::EndGroup { group, reason })
            }
            Leave { group, rank, reason, code, lacks_room, ends_launch: false } => {
                let kind = if lacks_room { ErrorKind::Full } else { ErrorKind::Conflict };
                step.propose(
                    Pending::Reply(call),
                    presence::end_for(group, rank, Error { code, ..Error::new(kind, reason) }),
                )
            }
            Align { publish, rank, first_step, step: training_step, beginning } => {
                self.publishes.align(step, call, publish, rank, (first_step, training_step, beginning))?
            }
            Receipt(receipt) => {
                self.timeline.note_receipt(step, &receipt);
                self.saves.note_receipt(step, &receipt);
                let group = step.catalog.groups.get(&receipt.publish.group);
                self.publishes.receive(step, call, receipt)?;
                if let Some(group) = group {
                    self.watchers.answer_model(step, &self.publishes, &group.sealed.model);
                }
            }
            Resolve { .. }
            | Keep { .. }
            | Renew { .. }
            | Lifeline(_)
            | SilentHolds
            | ReleaseSilent { .. }
            | Release(_) => self.holds.request(step, call, request, scope)?,
            MakeRoom { group, lack } => {
                self.saves.start_all(step, &self.nodes);
                self.room.make(step, (&self.nodes, &self.holds, &self.archiving), (call, group, &scope), lack)
            }
            Ping => step.reply(call, Ok(CatalogResponse::Done)),
            Census => self.censuses.begin(step, call),
            Clients(list) => {
                self.censuses.hear(&self.nodes, list);
                step.reply(call, Ok(CatalogResponse::Done));
            }
            Watch { .. } | WatchPin { .. } | Upcoming { .. } | Enlist { .. } | Listen { .. } => {
                self.watchers.request(step, &self.publishes, call, request)?
            }
            Revert { request, model, selector } => {
                self.saves.start(step, &self.nodes, &model);
                let wish = reverting::Wish { request, model, goal: reverting::Goal::Version(selector) };
                self.reverts.begin(step, &self.nodes, &self.repair, call, wish);
            }
            Promote { request, model, publish } => {
                let wish = reverting::Wish { request, model, goal: reverting::Goal::Parked(publish) };
                self.reverts.begin(step, &self.nodes, &self.repair, call, wish);
            }
            Change { request, change: reshard_wire::change::Change::DrainSpare(store) } => {
                self.drains.begin(step, &self.nodes, call, request, store)
            }
            Change { request, change } => {
                self.nodes.check_change(step, &change)?;
                archiving::check_change(step, &self.nodes, &self.repair, &change)?;
                let pending = match change {
                    reshard_wire::change::Change::RemoveNode(node) => Pending::RemoveNode(node, Some(call)),
                    _ => Pending::Reply(call),
                };
                step.propose(pending, Command::Change { request, change });
            }
            Timeline { detail } => {
                step.reply(call, Ok(CatalogResponse::Timeline(self.timeline.report(detail, &scope))))
            }
            Trace(query) => step.reply(call, self.timeline.trace(step, &self.fleets, query, &scope)),
            Heartbeat(heartbeat) => self.heartbeat(step, call, heartbeat, &scope)?,
            Report(_) | AwaitRoll { .. } | Readers { .. } | WaitApplied { .. } => {
                self.fleets.request(step, &self.holds, call, request)?
            }
            Follow(report) => _ = step.start(Pending::Follower(call, Box::new(report)), Action::Barrier),
            ByHash(_) | Answer(_) | Vet { .. } | Revocations { .. } | Revoke { .. } | FinishUpgrade => {
                return Err(Error::invalid("this request can't be answered by its hash"));
            }
            // Any leader that has a version tells the truth about its saving.
            AwaitSaved(query) if query.publish.is_some_and(|it| step.catalog.name_of(it).is_some()) => {
                self.saves.wait(step, &self.nodes, call, query)
            }
            // A layout is named by its hash, so any copy is right. Only its absence needs a quorum.
            Layout(hash) if step.catalog.layouts.contains_key(&hash) => {
                step.reply(call, self.read(step, &request, &scope));
            }
            Layout(_)
            | Awaited { .. }
            | AwaitSaved(_)
            | Verify { .. }
            | Archiving { .. }
            | Latest { .. }
            | Versions { .. }
            | History { .. }
            | Owner { .. }
            | Bidders { .. }
            | NextNumber { .. }
            | ChangesMade
            | Info { .. }
            | IsLost(_)
            | Models
            | Names
            | ArchivedModels
            | Quotas
            | Fleets
            | Status => {
                let ticket = step.start(Pending::Read(call, Box::new(request), scope), Action::Barrier);
                step.outbox.reads.insert(call, ticket);
            }
        }
        Ok(())
    }

    fn heartbeat(&mut self, step: &mut Step, call: Call, mut beat: Heartbeat, scope: &Scope) -> Result<()> {
        check_name("host", &beat.host)?;
        check_name("node address", &beat.peer.address)?;
        self.timeline.note_heartbeat(step, &beat, &self.nodes.hosts, scope);
        self.arrivals.note_heartbeat(step, &beat, scope);
        let (node, is_stopping) = (beat.peer.id, beat.store && beat.standing.is_stopping);
        let repeats = std::mem::take(&mut beat.repeats);
        let bases = std::mem::take(&mut beat.standing.bases);
        let mut guidance = self.nodes.heartbeat(step, beat)?;
        guidance.twins_bases = self.twins.exchange(step.catalog, node, bases);
        guidance.surplus = self.surplus.take_order(step, &self.nodes, &self.repair, node);
        guidance.census = self.censuses.question_for(node);
        self.repair.levelling.spare_returning(step, &self.nodes, node, &mut guidance);
        // A node has one of each.
        guidance.repeated = Vec::from_iter(repeats.into_iter().take(2).map(|repeat| match repeat {
            Repeat::Report { reporter, sequence } => self.fleets.repeat(step, reporter, sequence),
            Repeat::Renewal { holder, checksum } => self.holds.repeat(step, holder, scope, checksum),
        }));
        let response = CatalogResponse::Guidance(guidance);
        match is_stopping {
            // The store may be this leader's own, which goes on stopping as soon as it has its answer.
            true => step.propose(Pending::Answer(call, response.into()), Command::AnnounceRestart(node)),
            false => step.reply(call, Ok(response)),
        }
        Ok(())
    }

    /// Saving waits until an extent's copies are in different racks, but never for a rack that can't take one.
    fn racks(&self, step: &Step) -> Racks {
        let nodes = &self.nodes;
        nodes.racks(step, |id| {
            !(nodes.has_disk_trouble(id)
                || nodes.is_short_of_room(step, id)
                || self.repair.keeps_failing(nodes, id)
                || self.saves.is_an_obstacle(step, nodes, id))
        })
    }

    /// Refuses what would add to a catalog that is past its limit. The catalog itself can't, since the entries that an
    /// earlier release has applied must give the same result again.
    fn check_growth(&mut self, step: &mut Step, request: &CatalogRequest) -> Result<()> {
        use reshard_wire::change::Change::{BidForPin, MovePin, Pin};
        let check_share = |model: &str| match self.quotas_past_their_share.iter().any(|it| it.has(model)) {
            true => Err(catalog::past_its_share(model)),
            false => Ok(()),
        };
        let check = |model: &str| {
            reshard_wire::limits::check_catalog_size(self.catalog_bytes.0).and_then(|()| check_share(model))
        };
        match request {
            // The rank hears of it as of any end of its group, which also settles that the publish never commits.
            CatalogRequest::Receipt(receipt) => {
                let group = receipt.publish.group;
                if let Some(Err(reason)) = step.catalog.groups.get(&group).map(|it| check(&it.sealed.model))
                    && step.catalog.outcome(receipt.publish) == Ok(None)
                {
                    step.propose(Pending::Nothing, Command::EndGroup { group, reason });
                }
                Ok(())
            }
            CatalogRequest::Change {
                change: Pin { model, .. } | MovePin { model, .. } | BidForPin { model, .. },
                ..
            } => check(model),
            CatalogRequest::Revert { model, .. } => check_share(model),
            _ => Ok(()),
        }
    }

    fn read(&self, step: &Step, request: &CatalogRequest, scope: &Scope) -> Result<CatalogResponse> {
        use CatalogRequest::*;
        let catalog = step.catalog;
        let models = catalog.models.iter().filter(|(name, model)| !model.removed && scope.has(name));
        Ok(match request {
            Layout(hash) => {
                let gone = || catalog::no_layout(*hash);
                CatalogResponse::Layout(catalog.layouts.get(hash).ok_or_else(gone)?.clone())
            }
            Awaited { model, launch } => {
                let groups = self.groups(catalog).filter(|(of, _)| *of == Some(*launch));
                let mut groups = groups.map(|(_, group)| group).filter(|group| group.model == *model);
                let ranks = groups.find(|group| !group.waiting_for.is_empty()).map(|group| group.waiting_for);
                CatalogResponse::Numbers(ranks.into_iter().flatten().map(u64::from).collect())
            }
            Latest { model } => CatalogResponse::Numbers(catalog.latest(model).into_iter().collect()),
            Archiving { model, version } => {
                let archive = catalog.model(model)?.archive()?;
                CatalogResponse::Archive(
                    self.archiving.status_of(step, model, archive).into(),
                    archive.state(*version),
                )
            }
            ChangesMade => CatalogResponse::Numbers(vec![catalog.changes_made()]),
            NextNumber { model } => CatalogResponse::Numbers(vec![catalog.next_number(model)]),
            Owner { model } => CatalogResponse::Owner(catalog.owner(model)),
            Bidders { model } => CatalogResponse::Numbers(catalog.bidders(model)),
            History { model, pin } => CatalogResponse::History(
                catalog.models.get(model).map(|model| model.history(pin.as_deref())).unwrap_or_default(),
            ),
            Versions { model, .. } => {
                let versions = catalog.models.get(model).into_iter().flat_map(|model| model.visible());
                CatalogResponse::Numbers(versions.map(|version| version.info.number).collect())
            }
            Info { model, selector } => {
                CatalogResponse::Resolved(catalog.describe(model, catalog.model(model)?.resolve(selector)?)?)
            }
            Models => CatalogResponse::Models(
                models.map(|(name, model)| model.summary(catalog.parked_in(name))).collect(),
            ),
            Names => CatalogResponse::Names(models.map(|(name, _)| name.clone()).collect()),
            ArchivedModels => CatalogResponse::Names(catalog.archived_models()),
            Quotas => CatalogResponse::Quotas(catalog.quotas_within(scope)),
            Fleets => self.fleets.summaries(step, scope),
            IsLost(extent) => CatalogResponse::Lost(self.repair.is_beyond_repair(step, &self.nodes, *extent)),
            Status => CatalogResponse::Status(self.status(step, scope, None)),
            _ => unreachable!("not a read"),
        })
    }

    fn finish(&mut self, step: &mut Step, pending: Pending, event: Event) {
        match (pending, event) {
            (Pending::Nothing, _) => {}
            (Pending::Read(call, request, scope), _) => match *request {
                CatalogRequest::AwaitSaved(query) => self.saves.wait(step, &self.nodes, call, query),
                CatalogRequest::Verify { model, version, pin } => {
                    let subject = verifying::Subject { model, version, pin };
                    self.verifications.begin(step, (&self.nodes, &self.repair), call, subject)
                }
                request => step.reply(call, self.read(step, &request, &scope)),
            },
            (Pending::Answer(call, response), _) => step.reply(call, Ok(*response)),
            (Pending::Question(call, question), _) => self.fleets.ask(call, question),
            (Pending::Follower(call, report), _) => self.rollouts.hear(step, call, *report),
            (Pending::Reply(call) | Pending::Drain(call), Event::Applied(_, outcome)) => {
                step.reply(call, outcome.map(response))
            }
            (Pending::Numbers(call, numbers), _) => step.reply(call, Ok(CatalogResponse::Numbers(numbers))),
            (Pending::Hold(call, hold, model), Event::Applied(_, outcome)) => {
                self.holds.held(step, call, hold, &model, outcome)
            }
            (Pending::Keep(call, version), Event::Applied(_, outcome)) => {
                step.reply(call, outcome.and_then(|outcome| holds::kept(version, outcome)))
            }
            (Pending::RemoveNode(node, call), Event::Applied(_, outcome)) => {
                // Otherwise its last heartbeat would keep it in the status, as a stager that is down.
                if outcome.is_ok() && call.is_some()
                    || !self.nodes.is_alive(step, node) && !step.catalog.stores.contains_key(&node)
                {
                    self.nodes.forget(node);
                }
                if let Some(call) = call {
                    step.reply(call, outcome.map(|_| CatalogResponse::Done));
                }
            }
            (Pending::Register(node), _) => self.nodes.registered(node),
            (Pending::Group(forming), Event::Sealed(_, sealed)) => forming.sealed(step, sealed),
            (Pending::Group(forming), Event::Applied(_, outcome)) => {
                forming.opened(step, &self.nodes, outcome)
            }
            (Pending::Confirm(publish, store), Event::Answered(ticket, result)) => {
                // The catalog may show the commit before this leader is told of it, and no inventory has it by then.
                if let Some(asked) = self.publishes.confirming_since(publish) {
                    self.nodes.note_commit(step, publish, asked);
                }
                self.publishes.confirmed(step, publish, ticket, store, result);
            }
            (Pending::Confirm(publish, store), Event::Unproven(ticket)) => {
                self.publishes.note_unproven(publish);
                self.finish(step, Pending::Confirm(publish, store), Event::Answered(ticket, Ok(())));
            }
            (Pending::ReadBack(model, store), Event::ReadBack(ticket, failed)) => {
                self.saves.answered(step, (&self.nodes, &self.repair), (&model, store), ticket, failed)
            }
            (Pending::Archive(model, store), Event::Uploaded(ticket, result)) => {
                self.archiving.answered(step, (&model, store), ticket, result);
                self.archiving.advance(step, &self.nodes, &self.repair, &self.saves);
            }
            (Pending::Archived(model), _) => self.archiving.logged(&model),
            (Pending::Commit(publish), _) => {
                if let Some(asked) = self.publishes.confirming_since(publish) {
                    self.nodes.note_commit(step, publish, asked);
                }
                self.repair.absences.note_commit(step, publish);
                self.publishes.commit_applied(step, publish);
            }
            (Pending::Revert(call, store), Event::Answered(ticket, result)) => {
                self.reverts.confirmed(step, &self.nodes, &self.repair, call, (ticket, store, result))
            }
            (Pending::Verify(subject, store), Event::Answered(ticket, result)) => self
                .verifications
                .answered(step, (&self.nodes, &self.repair), &subject, (ticket, store, result)),
            (Pending::Verified(subject), _) => {
                self.verifications.advance(step, (&self.nodes, &self.repair), &subject)
            }
            (Pending::Forecast(claimant, store), Event::Forecast(_, room)) => {
                self.room.answered(step, &self.holds, claimant, store, room)
            }
            (Pending::Repair(extent), Event::Answered(_, result)) => {
                if let Some(store) = self.repair.last_resort(extent)
                    && result.as_ref().is_err_and(|error| error.kind == ErrorKind::Full)
                {
                    self.room.make_for_copy(step, (&self.nodes, &self.holds), extent, store);
                }
                self.repair.copied(step, &mut self.nodes, extent, result)
            }
            (Pending::Move(extent), _) => {
                self.presence.note_move(step, extent);
                self.surplus.note_move(step, extent);
                self.repair.finished(step, &self.nodes, extent);
            }
            (Pending::Check(extent), Event::Answered(_, result)) => {
                self.surplus.answered(step, &self.nodes, extent, result)
            }
            (Pending::Surplus, _) => self.surplus.approve(),
            (pending, event) => unreachable!("{event:?} doesn't report on {pending:?}"),
        }
    }

    /// Answers those for whom an entry has brought news.
    fn end_waits(&mut self, step: &mut Step, reach: Reach) {
        self.reverts.settle(step, &self.nodes, &self.repair);
        let models = match reach {
            Reach::Publish(publish, model) => {
                self.settle_publishes(step, publish..=publish);
                vec![model]
            }
            Reach::Models(models) => models,
            Reach::All | Reach::Rollback(_) => {
                self.settle_publishes(step, ..);
                self.watchers.answer(step, &self.publishes);
                return self.saves.advance(step, &self.nodes);
            }
        };
        for model in models {
            self.watchers.answer_model(step, &self.publishes, &model);
            self.saves.advance_model(step, &self.nodes, &model);
        }
    }

    fn settle_publishes(&mut self, step: &mut Step, among: impl std::ops::RangeBounds<PublishId>) {
        self.publishes
            .settle(step, among, |step, publish| self.saves.lets_answer(step, &self.nodes, publish));
    }

    fn hangup(&mut self, step: &mut Step, call: Call) {
        // A caller that has timed out asks again, so reading for it too would only lengthen the queue.
        if let Some(ticket) = step.outbox.reads.remove(&call) {
            step.outbox.pending.remove(&ticket);
        }
        self.holds.hangup(step, call);
        self.openings.hangup(call);
        self.presence.hangup(step, call);
        self.publishes.hangup(call);
        self.saves.hangup(call);
        self.reverts.hangup(call);
        self.verifications.hangup(call);
        self.room.hangup(call);
        self.drains.hangup(call);
        self.watchers.hangup(call);
    }

    fn tick(&mut self, step: &mut Step) {
        if step.now >= self.catalog_bytes.1 {
            self.catalog_bytes = (step.catalog.bytes(), step.now + MEASURE_EVERY);
            self.quotas_past_their_share = step.catalog.quotas_past_their_share();
        }
        self.nodes.tick(step);
        self.twins.tick(step.catalog);
        self.censuses.tick(step, &self.nodes);
        self.timeline.tick(step);
        self.arrivals.tick(step);
        self.openings.tick(step, &self.nodes);
        self.presence.tick(step, &self.nodes, &self.publishes, &self.repair.levelling);
        self.watchers.tick(step, &self.publishes);
        self.settle_publishes(step, ..);
        self.publishes.pass_laggards_by(step);
        self.holds.tick(step);
        self.fleets.tick(step, &self.holds);
        self.saves.tick(step, &self.nodes, &self.repair);
        self.repair.laggards = self.saves.laggards();
        self.repair.obstacles = self.saves.obstacles(step, &self.nodes);
        self.repair.obstacles.extend(self.verifications.obstacles(step, &self.nodes));
        let catalog = step.catalog;
        self.repair.tick(step, &self.nodes, |publish| self.saves.urge(catalog, publish));
        self.rollouts.tick(step);
        self.archiving.advance(step, &self.nodes, &self.repair, &self.saves);
        self.reverts.settle(step, &self.nodes, &self.repair);
        self.verifications.tick(step, (&self.nodes, &self.repair));
        self.drains.settle(step, &self.nodes);
        self.surplus.tick(step, &self.nodes, &self.publishes);
    }
}

/// What the caller hears of a change or a revert.
fn response(outcome: Outcome) -> CatalogResponse {
    match outcome {
        Outcome::Settings(settings) => CatalogResponse::Settings(settings),
        Outcome::Version(number) => CatalogResponse::Numbers(vec![number]),
        _ => CatalogResponse::Done,
    }
}

/// What a model asks of new extents.
fn durability(catalog: &Catalog, model: &str) -> Durability {
    catalog.models.get(model).map(|model| model.settings.durability).unwrap_or_default()
}
