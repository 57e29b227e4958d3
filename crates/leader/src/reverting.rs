//! Making sure that a version has its two copies, before a revert commits it again.
//!
//! Each call is one attempt. If a holder fails it, the caller hears which, and asks again until its timeout. The next
//! attempt goes to the holders that repair has chosen by then.
//!
//! A refusal goes through the log like a commit. So a deposed leader gives none, and all attempts of a request get the
//! same answer, even if an earlier one is still on its way.

use std::{collections::BTreeMap, fmt};

use reshard_base::{Error, NodeId, Result, timing::NODE_DEAD_AFTER};

use super::{Call, Pending, Step, Ticket, confirming::Confirmation, nodes::Nodes, repair::Repair, response};
use reshard_catalog::{Command, Version};
use reshard_wire::{
    ExtentId, Placed, PublishId, Selector,
    change::RequestId,
    launch::ClaimId,
    message::{CatalogResponse, Occasion},
};

/// What a caller has asked for.
#[derive(Debug)]
pub(super) struct Wish {
    pub request: RequestId,
    pub model: String,
    pub goal: Goal,
}

/// What is to be committed again.
#[derive(Debug)]
pub(super) enum Goal {
    Version(Selector),
    Parked(PublishId),
}

/// What a goal meant when an attempt began.
#[derive(Clone, Copy, Debug)]
enum Source {
    Version(u64),
    Parked(PublishId),
}

impl fmt::Display for Source {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Version(number) => write!(formatter, "version {number}"),
            Self::Parked(publish) => write!(formatter, "parked commit {publish}"),
        }
    }
}

pub(super) const MISPLACED: &str = "repair has yet to add a copy, or to move one to another rack";

/// A revert of one version, or a promotion.
#[derive(Debug)]
struct Attempt {
    call: Call,
    request: RequestId,
    model: String,
    source: Source,
    /// Who had the model when the caller was last known to live.
    owner: Option<ClaimId>,
}

impl Attempt {
    fn version<'a>(&self, step: &Step<'a>) -> Option<&'a Version> {
        match self.source {
            Source::Version(number) => step.catalog.models.get(&self.model)?.versions.get(&number),
            Source::Parked(publish) => step.catalog.version_of(publish),
        }
    }

    /// A revert is an acknowledgement, so it waits for repair as saving does.
    fn is_misplaced(&self, step: &Step) -> bool {
        let mut extents = self.version(step).into_iter().flat_map(|version| version.extents.iter());
        extents.any(|it| step.catalog.are_apart(it.holders) && !step.is_well_placed(&self.model, it.holders))
    }

    fn put_off(&self, step: &mut Step, obstacle: &str) {
        let awaited =
            format!("{} copies of {}: {obstacle}", step.catalog.copies(&self.model).word(), self.source);
        step.reply(self.call, Ok(CatalogResponse::Unconfirmed(awaited, step.catalog.changes_made())));
    }

    /// Tells the caller to ask again, and why, unless no wait would bring the version back.
    fn fail(&self, step: &mut Step, nodes: &Nodes, repair: &Repair, obstacle: &str) {
        let Self { call, request, ref model, source, .. } = *self;
        if let Some(outcome) = step.catalog.outcome_of(request) {
            return step.reply(call, outcome.map(response));
        }
        if self.version(step).is_some_and(|version| is_lost(step, nodes, repair, version)) {
            let reason = Error::not_found(format!(
                "{source} of model {model:?} is lost: both copies of a part are gone or damaged beyond repair, \
                 so nothing was committed; revert to another version"
            ));
            return step.propose(Pending::Reply(call), Command::Refuse { request, reason });
        }
        self.put_off(step, obstacle);
    }
}

/// The attempts whose holders are being asked.
#[derive(Debug, Default)]
pub(super) struct Reverts {
    open: BTreeMap<Call, (Attempt, Confirmation)>,
}

impl Reverts {
    pub fn begin(&mut self, step: &mut Step, nodes: &Nodes, repair: &Repair, call: Call, wish: Wish) {
        let (catalog, Wish { request, model, goal }) = (step.catalog, wish);
        if let Some(outcome) = catalog.outcome_of(request) {
            return step.reply(call, outcome.map(response));
        }
        let found = match goal {
            Goal::Version(selector) => {
                catalog.revertible(&model, &selector).map(|it| (it, Source::Version(it.info.number)))
            }
            Goal::Parked(id) => catalog.promotable(&model, id).map(|it| (it, Source::Parked(id))),
        };
        let (Version { info, extents, .. }, source) = match found {
            Ok(found) => found,
            Err(reason) => return step.propose(Pending::Reply(call), Command::Refuse { request, reason }),
        };
        let attempt = Attempt { call, request, owner: catalog.owner(&model), model, source };
        if matches!(source, Source::Version(_)) && info.state != reshard_wire::VersionState::Saved {
            return attempt.fail(step, nodes, repair, "it isn't saved yet");
        }
        // The other holders are spared their work while the attempt can't succeed.
        let holders = extents.iter().flat_map(|placed| placed.holders);
        if let Some(obstacle) = silent(step, nodes, holders).or_else(|| sharing_a_host(step, extents)) {
            return attempt.fail(step, nodes, repair, &obstacle);
        }
        if attempt.is_misplaced(step) {
            return attempt.fail(step, nodes, repair, MISPLACED);
        }
        // The new version inherits this durability, which is at least the model's.
        let pending = |holder| Pending::Revert(call, holder);
        let extents = (0..).zip(extents.iter());
        let round =
            Confirmation::start(step, info.publish, extents, info.durability, Occasion::Revert, pending);
        self.commit_if_confirmed(step, attempt, round);
    }

    /// Takes a holder's answer, with the ticket and the store that it is from.
    pub fn confirmed(
        &mut self,
        step: &mut Step,
        nodes: &Nodes,
        repair: &Repair,
        call: Call,
        (ticket, store, result): (Ticket, NodeId, Result<()>),
    ) {
        let Some((attempt, mut round)) = self.open.remove(&call) else { return };
        round.note_answer(ticket, step.now);
        match result {
            Ok(()) => self.commit_if_confirmed(step, attempt, round),
            Err(error) => {
                let obstacle = format!("{} didn't confirm its own: {error}", name(step, store));
                attempt.fail(step, nodes, repair, &obstacle);
            }
        }
    }

    /// Proposes the revert, or keeps the attempt until the other holders have answered.
    fn commit_if_confirmed(&mut self, step: &mut Step, attempt: Attempt, round: Confirmation) {
        if round.is_complete() && attempt.is_misplaced(step) {
            attempt.put_off(step, MISPLACED);
        } else if round.is_complete() && attempt.owner != step.catalog.owner(&attempt.model) {
            // Its caller may have died since, and been replaced.
            step.reply(attempt.call, Ok(CatalogResponse::Again));
        } else if round.is_complete() {
            let (Attempt { call, request, model, source, .. }, time_ms) = (attempt, step.unix_ms);
            let command = match source {
                Source::Version(version) => Command::Revert { request, model, version, time_ms },
                Source::Parked(publish) => Command::Promote { request, model, publish, time_ms },
            };
            step.propose(Pending::Reply(call), command);
        } else {
            self.open.insert(attempt.call, (attempt, round));
        }
    }

    /// Ends the attempts whose request has been decided by another, and those that wait for a store that hangs.
    pub fn settle(&mut self, step: &mut Step, nodes: &Nodes, repair: &Repair) {
        self.open.retain(|call, (attempt, round)| {
            if let Some(outcome) = step.catalog.outcome_of(attempt.request) {
                step.reply(*call, outcome.map(response));
            } else if let Some(obstacle) = silent(step, nodes, round.awaited()) {
                attempt.fail(step, nodes, repair, &obstacle);
            } else {
                return true;
            }
            false
        });
    }

    pub fn hangup(&mut self, call: Call) {
        self.open.remove(&call);
    }
}

pub(super) fn is_lost(step: &Step, nodes: &Nodes, repair: &Repair, version: &Version) -> bool {
    (0..).zip(&*version.extents).any(|(index, placed)| {
        let extent = ExtentId { publish: version.info.publish, index };
        // The first question is much the cheaper, and settles nearly every extent.
        !placed.holders.iter().any(|holder| nodes.serves(step, *holder, extent))
            && repair.is_beyond_repair(step, nodes, extent)
    })
}

/// Names the first of these stores that has gone silent, or whose disk hangs.
fn silent(step: &Step, nodes: &Nodes, mut stores: impl Iterator<Item = NodeId>) -> Option<String> {
    let store = stores.find(|store| nodes.silence(step, *store) > NODE_DEAD_AFTER)?;
    Some(format!("{} is down, or its disk hangs", name(step, store)))
}

/// Names two holders of one extent that have come to be on one host.
fn sharing_a_host(step: &Step, extents: &[Placed]) -> Option<String> {
    let pair = extents.iter().find_map(|placed| step.catalog.too_close(placed.holders))?;
    let [first, second] = pair.map(|holder| name(step, holder));
    Some(format!("{first} and {second} are on one host"))
}

pub(super) fn name(step: &Step, store: NodeId) -> String {
    format!("store {store} at {}", step.catalog.address(store))
}
