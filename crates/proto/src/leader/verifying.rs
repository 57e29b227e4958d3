//! Having a version's holders read it back as for a revert, before a pin on it is acknowledged.
//!
//! It looks for damage that nobody knows of. A store that is down, or whose disk is in trouble, is a known fault, and isn't
//! waited for. Each call is one attempt, and the caller asks again until repair has mended what was found.

use std::{collections::BTreeMap, ops::RangeBounds, time::Duration};

use reshard_base::{Error, NodeId, Result, timing::NODE_DEAD_AFTER};

use super::{
    Call, Pending, Step, Ticket,
    confirming::Confirmation,
    nodes::Nodes,
    repair::Repair,
    reverting::{is_lost, name},
};
use crate::{
    catalog::Version,
    message::{CatalogResponse, Occasion},
};

/// A new version has just been written or read back. That counts for as long after its commit as reading it at this rate
/// would take in whole seconds, so that a pin which follows each step doesn't have the model read twice.
const FRESH_AT_BYTES_PER_SECOND: u64 = 50_000_000;
const FRESH_AT_MOST: Duration = Duration::from_secs(30);

/// A model, and a version's number.
type Named = (String, u64);

#[derive(Debug, Default)]
pub(super) struct Verifications {
    open: BTreeMap<Call, (Named, Confirmation)>,
}

impl Verifications {
    pub fn begin(&mut self, step: &mut Step, nodes: &Nodes, repair: &Repair, call: Call, named: Named) {
        if let Err(loss) = check_not_lost(step, nodes, repair, &named) {
            return step.reply(call, Err(loss));
        }
        let Some(Version { info, extents, .. }) = version(step, &named).filter(|it| !is_fresh(step, it))
        else {
            return step.reply(call, Ok(CatalogResponse::Done));
        };
        let (extents, pending) = ((0..).zip(extents.iter()), |holder| Pending::Verify(call, holder));
        let round =
            Confirmation::start(step, info.publish, extents, info.durability, Occasion::Revert, pending);
        self.open.insert(call, (named, round));
        self.settle(step, nodes, call..=call);
    }

    /// Takes a holder's answer, with the ticket and the store that it is from.
    pub fn answered(
        &mut self,
        step: &mut Step,
        nodes: &Nodes,
        repair: &Repair,
        call: Call,
        (ticket, store, result): (Ticket, NodeId, Result<()>),
    ) {
        let Some((named, round)) = self.open.get_mut(&call) else { return };
        let Some(error) = result.err().filter(|_| !is_excused(step, nodes, store)) else {
            round.note_answer(ticket, step.now);
            return self.settle(step, nodes, call..=call);
        };
        let what = format!("version {} of model {:?}", named.1, named.0);
        let awaited = format!("the copies of {what}: {} didn't confirm its own: {error}", name(step, store));
        let response = check_not_lost(step, nodes, repair, named)
            .map(|()| CatalogResponse::Unconfirmed(awaited, step.catalog.changes_made()));
        self.open.remove(&call);
        step.reply(call, response);
    }

    /// Answers those of these calls that wait for no working store.
    pub fn settle(&mut self, step: &mut Step, nodes: &Nodes, among: impl RangeBounds<Call>) {
        let done = self
            .open
            .extract_if(among, |_, (_, round)| round.awaited().all(|it| is_excused(step, nodes, it)));
        for (call, _) in Vec::from_iter(done) {
            step.reply(call, Ok(CatalogResponse::Done));
        }
    }

    pub fn hangup(&mut self, call: Call) {
        self.open.remove(&call);
    }
}

fn version<'a>(step: &Step<'a>, (model, number): &Named) -> Option<&'a Version> {
    step.catalog.models.get(model)?.versions.get(number)
}

fn check_not_lost(
    step: &Step,
    nodes: &Nodes,
    repair: &Repair,
    named @ (model, number): &Named,
) -> Result<()> {
    match version(step, named).is_some_and(|it| is_lost(step, nodes, repair, it)) {
        true => Err(Error::lost(format!(
            "every copy of a part of version {number} of model {model:?} is gone or damaged beyond repair; pin another version"
        ))),
        false => Ok(()),
    }
}

fn is_fresh(step: &Step, Version { info, .. }: &Version) -> bool {
    let age = Duration::from_millis(step.unix_ms.abs_diff(info.time_ms));
    age < Duration::from_secs(info.bytes / FRESH_AT_BYTES_PER_SECOND).min(FRESH_AT_MOST)
}

fn is_excused(step: &Step, nodes: &Nodes, store: NodeId) -> bool {
    nodes.silence(step, store) > NODE_DEAD_AFTER || nodes.has_disk_trouble(store)
}
