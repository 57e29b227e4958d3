//! What the catalog's leader does between log entries: it gathers ranks into groups and receipts into
//! commits, times leases, and directs repair.
//!
//! All of this state is soft. Each term starts with a fresh [`Leader`], and clients send again what the old
//! one knew. Whatever must last is a [`Command`].
//!
//! The caller feeds [`Leader::handle`] every [`Event`] with the applied catalog, and carries out the
//! [`Action`]s. If a proposal or a barrier fails, it drops the `Leader` and all its open calls.

mod aligning;
mod cohorts;
mod holds;
mod lineage;
mod nodes;
mod opening;
mod presence;
mod publishing;
mod repair;
mod status;
mod surplus;
mod timeline;
mod watchers;

use std::collections::BTreeMap;

use bytes::Bytes;
pub use cohorts::cohort_parts;
pub use opening::SealJob;
use reshard_base::{Error, Hash, NodeId, Result};

use crate::{
    Durability, ExtentId, HoldId, Peer, PublishId, Time,
    catalog::{self, Catalog, Command, NewGroup, Outcome},
    limits::check_name,
    message::{CatalogRequest, CatalogResponse},
    salvage::RepairOrder,
};

/// A request that hasn't been answered. The caller numbers them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Call(pub u64);

/// Ties an [`Action`] to the [`Event`] that reports on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64);

/// Something that happened.
#[derive(Debug)]
pub enum Event {
    /// A request arrived.
    Request(Call, CatalogRequest),
    /// Its sender hung up.
    Hangup(Call),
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
    /// Ask exactly this store whether it has the extents, then send [`Event::Answered`].
    Confirm {
        ticket: Ticket,
        store: Peer,
        publish: PublishId,
        extents: Vec<(u32, Hash)>,
        durability: Durability,
    },
    /// Have exactly this store check or make its copy of the extent, then send [`Event::Answered`].
    Repair { ticket: Ticket, store: Peer, order: RepairOrder },
}

/// The moment of an event.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// For leases and timeouts.
    pub now: Time,
    /// The wall clock, only to stamp commits.
    pub unix_ms: u64,
}

/// What a ticket is for.
#[derive(Debug)]
enum Pending {
    Nothing,
    Read(Call, Box<CatalogRequest>),
    Reply(Call),
    Hold(Call, HoldId),
    Register(NodeId),
    RemoveNode(NodeId, Option<Call>),
    Group(opening::Forming),
    Confirm(PublishId, NodeId),
    Commit(PublishId),
    Repair(ExtentId),
    Move(ExtentId),
    Check(ExtentId),
    Surplus,
}

/// Actions on their way out, and those still to be reported on.
#[derive(Debug, Default)]
struct Outbox {
    actions: Vec<Action>,
    pending: BTreeMap<Ticket, Pending>,
    last_ticket: u64,
}

/// One event's context.
struct Step<'a> {
    now: Time,
    unix_ms: u64,
    catalog: &'a Catalog,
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

    fn propose(&mut self, pending: Pending, command: Command) {
        self.start(pending, |ticket| Action::Propose(ticket, command));
    }
}

/// The leader's soft state, for one term.
#[derive(Debug)]
pub struct Leader {
    outbox: Outbox,
    state: State,
}

#[derive(Debug)]
struct State {
    nodes: nodes::Nodes,
    openings: opening::Openings,
    presence: presence::Presence,
    publishes: publishing::Publishes,
    watchers: watchers::Watchers,
    holds: holds::Holds,
    repair: repair::Repair,
    surplus: surplus::Surplus,
    timeline: timeline::Timeline,
}

impl Leader {
    /// Starts a term. The catalog must have every entry of earlier terms.
    pub fn new(term: u64, now: Time) -> Self {
        let state = State {
            nodes: nodes::Nodes::new(now),
            openings: Default::default(),
            presence: Default::default(),
            publishes: Default::default(),
            watchers: watchers::Watchers::new(term),
            holds: Default::default(),
            repair: Default::default(),
            surplus: Default::default(),
            timeline: Default::default(),
        };
        Self { outbox: Outbox::default(), state }
    }

    /// Takes one event, and returns what to do.
    pub fn handle(&mut self, clock: Clock, catalog: &Catalog, event: Event) -> Vec<Action> {
        let step = &mut Step { now: clock.now, unix_ms: clock.unix_ms, catalog, outbox: &mut self.outbox };
        match event {
            Event::Request(call, request) => {
                if let Err(error) = self.state.request(step, call, request) {
                    step.reply(call, Err(error));
                }
            }
            Event::Hangup(call) => self.state.hangup(step, call),
            Event::Tick => self.state.tick(step),
            Event::Applied(ticket, _)
            | Event::Passed(ticket)
            | Event::Sealed(ticket, _)
            | Event::Answered(ticket, _) => {
                if let Some(pending) = step.outbox.pending.remove(&ticket) {
                    self.state.finish(step, pending, event);
                }
            }
        }
        std::mem::take(&mut self.outbox.actions)
    }
}

impl State {
    fn request(&mut self, step: &mut Step, call: Call, request: CatalogRequest) -> Result<()> {
        use CatalogRequest::*;
        match request {
            Open(opening) => {
                self.presence.note_opening(step, &opening);
                self.openings.open(step, &self.nodes, call, opening)?;
            }
            Attend { group, rank, stores } => self.presence.attend(step, call, group, rank, stores)?,
            Leave { group, rank, reason } => {
                step.propose(Pending::Reply(call), presence::end(group, rank, &reason))
            }
            Align { publish, rank, step: training_step } => {
                presence::end_if_commit_lost(step, publish);
                self.publishes.align(step, call, publish, rank, training_step)?
            }
            Receipt(receipt) => {
                presence::end_if_commit_lost(step, receipt.publish);
                self.timeline.note_receipt(step, &receipt);
                self.publishes.receive(step, call, receipt)?;
                self.watchers.answer(step, &self.publishes);
            }
            Resolve { model, selector, hold, by_node } => {
                check_name("model", &model)?;
                step.propose(Pending::Hold(call, hold), Command::Hold { id: hold, model, selector, by_node });
            }
            Renew(holds) => {
                let lapsed = self.holds.renew(step, &holds);
                step.reply(call, Ok(CatalogResponse::Lapsed(lapsed)));
            }
            Release(hold) => self.holds.release(step, call, hold),
            Watch { model, after, seen } => {
                check_name("model", &model)?;
                self.watchers.watch(call, model, after, seen);
                self.watchers.answer(step, &self.publishes);
            }
            Upcoming { model } => {
                check_name("model", &model)?;
                self.watchers.await_group(call, model);
                self.watchers.answer(step, &self.publishes);
            }
            Change { request, change } => {
                self.nodes.check_change(step, &change)?;
                let pending = match change {
                    catalog::Change::RemoveNode(node) => Pending::RemoveNode(node, Some(call)),
                    _ => Pending::Reply(call),
                };
                step.propose(pending, Command::Change { request, change });
            }
            Timeline { detail } => {
                step.reply(call, Ok(CatalogResponse::Timeline(self.timeline.report(detail))))
            }
            Heartbeat(heartbeat) => {
                check_name("host", &heartbeat.host)?;
                check_name("node address", &heartbeat.peer.address)?;
                self.timeline.note_heartbeat(step, &heartbeat);
                let node = heartbeat.peer.id;
                let mut guidance = self.nodes.heartbeat(step, heartbeat)?;
                guidance.surplus = self.surplus.take_order(step, &self.nodes, &self.repair, node);
                step.reply(call, Ok(CatalogResponse::Guidance(guidance)));
            }
            ByHash(_) | Answer(_) => {
                return Err(Error::invalid("this request can't be answered by its hash"));
            }
            // A layout is named by its hash, so any copy is right. Only its absence needs a quorum.
            Layout(hash) if step.catalog.layouts.contains_key(&hash) => {
                step.reply(call, self.read(step, &request));
            }
            Layout(_)
            | Awaited { .. }
            | Latest { .. }
            | Versions { .. }
            | NextNumber { .. }
            | Info { .. }
            | IsLost(_)
            | Models
            | Status => {
                step.start(Pending::Read(call, Box::new(request)), Action::Barrier);
            }
        }
        Ok(())
    }

    fn read(&self, step: &Step, request: &CatalogRequest) -> Result<CatalogResponse> {
        use CatalogRequest::*;
        let catalog = step.catalog;
        Ok(match request {
            Layout(hash) => {
                let gone =
                    || Error::not_found(format!("layout {hash} went with the last version that used it"));
                CatalogResponse::Layout(catalog.layouts.get(hash).ok_or_else(gone)?.clone())
            }
            Awaited { model, run } => {
                let mut groups =
                    self.groups(catalog).filter(|group| group.model == *model && group.run == *run);
                let ranks = groups.find(|group| !group.waiting_for.is_empty()).map(|group| group.waiting_for);
                CatalogResponse::Numbers(ranks.into_iter().flatten().map(u64::from).collect())
            }
            Latest { model } => CatalogResponse::Numbers(catalog.latest(model).into_iter().collect()),
            NextNumber { model } => CatalogResponse::Numbers(vec![catalog.next_number(model)]),
            Versions { model } => {
                let versions = catalog.models.get(model).into_iter().flat_map(|model| model.visible());
                CatalogResponse::Numbers(versions.map(|version| version.info.number).collect())
            }
            Info { model, selector } => {
                CatalogResponse::Resolved(catalog.describe(model, catalog.model(model)?.resolve(selector)?)?)
            }
            Models => {
                let models = catalog.models.values().filter(|model| !model.removed);
                CatalogResponse::Models(models.map(|model| model.summary()).collect())
            }
            IsLost(extent) => CatalogResponse::Lost(self.repair.is_beyond_repair(step, &self.nodes, *extent)),
            Status => CatalogResponse::Status(self.status(step)),
            _ => unreachable!("not a read"),
        })
    }

    fn finish(&mut self, step: &mut Step, pending: Pending, event: Event) {
        let applied = matches!(event, Event::Applied(..));
        match (pending, event) {
            (Pending::Nothing, _) => {}
            (Pending::Read(call, request), _) => step.reply(call, self.read(step, &request)),
            (Pending::Reply(call), Event::Applied(_, outcome)) => {
                let response = |outcome| match outcome {
                    Outcome::Settings(settings) => CatalogResponse::Settings(settings),
                    _ => CatalogResponse::Done,
                };
                step.reply(call, outcome.map(response));
            }
            (Pending::Hold(call, hold), Event::Applied(_, outcome)) => {
                self.holds.held(step, call, hold, outcome)
            }
            (Pending::RemoveNode(node, call), Event::Applied(_, outcome)) => {
                // Otherwise its last heartbeat would keep it in the status, as a stager that is down.
                if outcome.is_ok() {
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
                self.publishes.confirmed(step, publish, ticket, store, result);
            }
            (Pending::Commit(publish), _) => {
                self.nodes.note_commit(step, publish);
                self.publishes.commit_applied(step, publish);
            }
            (Pending::Repair(extent), Event::Answered(_, result)) => {
                self.repair.copied(step, &self.nodes, extent, result)
            }
            (Pending::Move(extent), _) => {
                self.presence.note_move(step, extent);
                self.repair.finished(step, &self.nodes, extent);
            }
            (Pending::Check(extent), Event::Answered(_, result)) => {
                self.surplus.answered(step, &self.nodes, extent, result)
            }
            (Pending::Surplus, _) => self.surplus.approve(),
            (pending, event) => unreachable!("{event:?} doesn't report on {pending:?}"),
        }
        if applied {
            self.publishes.settle(step);
            self.watchers.answer(step, &self.publishes);
        }
    }

    fn hangup(&mut self, step: &mut Step, call: Call) {
        self.openings.hangup(call);
        self.presence.hangup(step, call);
        self.publishes.hangup(call);
        self.watchers.hangup(call);
    }

    fn tick(&mut self, step: &mut Step) {
        self.nodes.tick(step);
        self.timeline.tick(step);
        self.openings.tick(step, &self.nodes);
        self.presence.tick(step, &self.nodes, &self.publishes);
        self.watchers.answer(step, &self.publishes);
        self.holds.tick(step);
        self.repair.tick(step, &self.nodes);
        self.surplus.tick(step, &self.nodes, &self.publishes);
    }
}

/// What a model asks of new extents.
fn durability(catalog: &Catalog, model: &str) -> Durability {
    catalog.models.get(model).map(|model| model.settings.durability).unwrap_or_default()
}
