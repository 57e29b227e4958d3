//! Keeping a dead process from changing a model that another has taken up since. See `journal/late-requests.md`.
//!
//! A kernel goes on sending a request after its process has died, and a link that heals may deliver it minutes later.
//! So a change or an opening counts only if its sender has heard from the catalog since the last one of that model. Any other
//! is told to ask again, which only a live sender can.
//!
//! Those that are told so together form a *round*. Each was alive after all had come, so they go ahead in any order. Later
//! requests wait for them, or a busy caller would keep a distant one stale for ever.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use reshard_base::{Scope, Stamp, checksum, encode, timing::PATIENCE};
use reshard_catalog::{Catalog, Command};
use reshard_leader::{Action, Call, Event, Ticket};
use reshard_wire::{
    Time,
    change::Change,
    message::{CatalogRequest, Receipt},
};

use super::Consensus;

/// A model, or `None` for the cluster's own settings.
type Subject = Option<String>;

/// What the leader's task does with a request that has waited.
#[allow(clippy::large_enum_variant, reason = "the large variant is the usual one, and none is kept")]
pub(super) enum Turn {
    Take(Event),
    Again(Vec<Call>),
}

struct Waiter {
    call: Call,
    request: CatalogRequest,
    scope: Scope,
    /// The same in all its attempts.
    name: u64,
    /// The length of this log that its sender has heard of.
    seen: u64,
}

#[derive(Default)]
struct Round {
    /// Those that have yet to ask again.
    names: BTreeSet<u64>,
    /// The log's length when they were told to.
    entries: u64,
    until: Time,
}

/// For one term.
pub(super) struct Fences {
    /// The log's length when it began.
    began: u64,
    /// A length of the log that has the subject's last change.
    marks: BTreeMap<Subject, u64>,
    /// The same for its last rollback.
    rollbacks: BTreeMap<Subject, u64>,
    /// The groups that are being sealed, and the entries on their way through the log. Each says whether it is a rollback.
    in_flight: BTreeMap<Ticket, (Subject, bool)>,
    waiting: BTreeMap<Subject, VecDeque<Waiter>>,
    rounds: BTreeMap<Subject, Round>,
}

impl Fences {
    pub fn new(voter: &dyn Consensus) -> Self {
        let (marks, rollbacks, in_flight, waiting, rounds) = Default::default();
        Self { began: place(voter).entries, marks, rollbacks, in_flight, waiting, rounds }
    }

    /// Gives the event back, unless it is a request that [`Self::next`] must first let through.
    pub fn screen(
        &mut self,
        voter: &dyn Consensus,
        event: Event,
        seen: impl Fn(Call) -> Stamp,
    ) -> Option<Event> {
        match event {
            Event::Request(call, request, scope) => {
                // A force may have replaced the entries of another line.
                let seen =
                    || Some(seen(call)).filter(|it| it.line == place(voter).line).map_or(0, |it| it.entries);
                let Some(name) = name_of(&request) else { return Some(Event::Request(call, request, scope)) };
                let Some(subject) =
                    guarded(voter, &request).or_else(|| self.overtaken(voter, &request, seen))
                else {
                    // One that was told to ask again may need no turn now, and nobody must wait for it.
                    self.rounds.values_mut().for_each(|round| _ = round.names.remove(&name));
                    return Some(Event::Request(call, request, scope));
                };
                let seen = seen();
                self.waiting.entry(subject).or_default().push_back(Waiter {
                    call,
                    request,
                    scope,
                    name,
                    seen,
                });
                return None;
            }
            Event::Hangup(call) => {
                self.waiting.values_mut().for_each(|queue| queue.retain(|it| it.call != call))
            }
            Event::Sealed(ticket, _) => _ = self.in_flight.remove(&ticket),
            Event::Applied(ticket, _) => {
                if let Some((subject, is_rollback)) =
                    self.in_flight.remove(&ticket).filter(|it| exists(voter, &it.0))
                {
                    let entries = place(voter).entries;
                    self.rollbacks.extend(is_rollback.then(|| (subject.clone(), entries)));
                    self.marks.insert(subject, entries);
                }
            }
            _ => {}
        }
        Some(event)
    }

    /// The subject of a rank's last receipt, if that could undo a rollback which its sender hasn't heard of.
    /// Any other goes straight on, so a sync waits for nothing.
    fn overtaken(
        &self,
        voter: &dyn Consensus,
        request: &CatalogRequest,
        seen: impl Fn() -> u64,
    ) -> Option<Subject> {
        let CatalogRequest::Receipt(Receipt { publish, closing: Some(_), .. }) = request else {
            return None;
        };
        let subject =
            Some(voter.read(|catalog| Some(catalog.groups.get(&publish.group)?.sealed.model.clone()))?);
        let is_overtaken = seen() < self.rollbacks.get(&subject).copied().unwrap_or(self.began)
            || self.in_flight.values().any(|(it, is_rollback)| *is_rollback && *it == subject);
        is_overtaken.then_some(subject)
    }

    /// Takes note of what the leader has begun.
    pub fn note(&mut self, action: &Action) {
        use Change::{BidForPin, MovePin, Remove};
        let (ticket, model, is_rollback) = match action {
            Action::Seal(ticket, job) => (ticket, Some(job.model()), false),
            Action::Propose(ticket, command) => match command {
                Command::OpenGroup { group, .. } | Command::OpenStandby { group, .. } => {
                    (ticket, Some(&*group.model), false)
                }
                Command::Revert { model, .. } | Command::Promote { model, .. } => {
                    (ticket, Some(&**model), true)
                }
                Command::Change { change, .. } => (
                    ticket,
                    change.model(),
                    matches!(change, Remove { .. } | MovePin { .. } | BidForPin { .. }),
                ),
                _ => return,
            },
            _ => return,
        };
        self.in_flight.insert(*ticket, (model.map(str::to_owned), is_rollback));
    }

    /// The leader's actions for one turn must be noted before the next is taken.
    pub fn next(&mut self, voter: &dyn Consensus, now: Time) -> Option<Turn> {
        self.rounds.retain(|_, round| !round.names.is_empty() && now < round.until);
        self.waiting.retain(|_, queue| !queue.is_empty());
        for (subject, queue) in &mut self.waiting {
            let position = if let Some(round) = self.rounds.get_mut(subject) {
                queue.iter().position(|it| it.seen >= round.entries && round.names.remove(&it.name))
            } else if self.in_flight.values().any(|(it, _)| it == subject) {
                None
            } else {
                let unmarked = || if exists(voter, subject) { self.began } else { 0 };
                let mark = self.marks.get(subject).copied().unwrap_or_else(unmarked);
                if queue.iter().all(|it| it.seen < mark) {
                    let (names, entries) = (queue.iter().map(|it| it.name).collect(), place(voter).entries);
                    self.rounds.insert(subject.clone(), Round { names, entries, until: now + PATIENCE });
                    return Some(Turn::Again(queue.drain(..).map(|it| it.call).collect()));
                }
                queue.iter().position(|it| it.seen >= mark)
            };
            if let Some(Waiter { call, request, scope, .. }) = position.and_then(|it| queue.remove(it)) {
                return Some(Turn::Take(Event::Request(call, request, scope)));
            }
        }
        None
    }
}

/// What all attempts have in common, of a request that may have to wait its turn.
fn name_of(request: &CatalogRequest) -> Option<u64> {
    use CatalogRequest::*;
    match request {
        Open(opening) => Some(opening.token),
        Change { request, .. } | Revert { request, .. } | Promote { request, .. } => Some(request.number),
        Receipt(receipt) => {
            receipt.closing.as_ref().map(|_| checksum(&encode(&(receipt.publish, receipt.rank))))
        }
        Heartbeat(beat) => beat.store.then_some(beat.peer.id.0),
        _ => None,
    }
}

/// The subject of a request that could harm a successor.
fn guarded(voter: &dyn Consensus, request: &CatalogRequest) -> Option<Subject> {
    match request {
        CatalogRequest::Open(opening) => {
            let is_retry = |catalog: &Catalog| catalog.group_with(opening.rank, opening.token).is_some();
            // The catalog checks the claim again, and so the owner's next writer needs no proof of life.
            let takes_nothing = |catalog: &Catalog| {
                opening.claim.is_some_and(|claim| catalog.owner(&opening.model) == Some(claim))
                    && catalog.open_groups(&opening.model).is_empty()
            };
            let is_harmless = voter.read(|catalog| is_retry(catalog) || takes_nothing(catalog));
            (!is_harmless).then(|| Some(opening.model.clone()))
        }
        CatalogRequest::Change { change, .. } => Some(change.model().map(str::to_owned)),
        CatalogRequest::Revert { model, .. } | CatalogRequest::Promote { model, .. } => {
            Some(Some(model.clone()))
        }
        // It would register the store, which an operator may have removed since.
        CatalogRequest::Heartbeat(beat) if beat.store => {
            voter.read(|catalog| !catalog.stores.contains_key(&beat.peer.id)).then_some(None)
        }
        _ => None,
    }
}

fn exists(voter: &dyn Consensus, subject: &Subject) -> bool {
    subject.as_ref().is_none_or(|model| voter.read(|catalog| catalog.models.contains_key(model)))
}

fn place(voter: &dyn Consensus) -> Stamp {
    voter.sighting(Stamp::default()).stamp
}
