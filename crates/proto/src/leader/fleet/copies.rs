//! Keeping the voters' copies of the list up to date.
//!
//! A reader that is paused or cut off can't introduce itself to the next leader. So a reader learns that it is listed only
//! once a majority has it, and every voter that is in touch. A voter shows that by asking for the next revision. The same
//! goes for a reader that closes, which the next leader would wait for in vain.

use std::{collections::BTreeMap, time::Duration};

use reshard_base::{
    Error, NodeId,
    timing::{CENSUS_COPIED_WITHIN, CENSUS_EVERY, CENSUS_MAJORITY_WITHIN},
};

use super::register::Register;
use crate::{
    Time,
    leader::{Call, Step},
    limits::MAX_READERS,
    message::{CatalogResponse, Census},
};

/// A number that grows from leader to leader, and how often that one's list had changed.
pub(super) type Revision = (u64, u64);

/// Whether most of the voters pass the test. A simulated log names no voters.
pub(super) fn is_majority(voters: &[NodeId], test: impl Fn(&NodeId) -> bool) -> bool {
    voters.is_empty() || 2 * voters.iter().filter(|voter| test(voter)).count() > voters.len()
}

/// A voter that has asked this leader.
#[derive(Debug)]
struct Copy {
    known: Revision,
    /// Its call, until that is answered.
    call: Option<Call>,
    /// When that came, or was answered.
    since: Time,
}

/// The answer to a report, which waits until the voters have so many changes.
#[derive(Debug)]
struct Receipt {
    call: Call,
    changes: u64,
    response: CatalogResponse,
    since: Time,
}

#[derive(Debug, Default)]
pub(super) struct Copies {
    /// Those that have a vote now.
    pub voters: Vec<NodeId>,
    copies: BTreeMap<NodeId, Copy>,
    receipts: Vec<Receipt>,
    next_copy: Time,
}

impl Copies {
    pub fn ask(&mut self, step: &mut Step, call: Call, voter: NodeId, known: Revision) {
        let last = self.copies.insert(voter, Copy { known, call: Some(call), since: step.now });
        // An error has the caller pause, in case two processes have this id.
        if let Some(call) = last.and_then(|last| last.call) {
            step.reply(call, Err(Error::conflict("the voter has asked for the list of readers again")));
        }
    }

    pub fn reply_once_copied(&mut self, now: Time, call: Call, changes: u64, response: CatalogResponse) {
        self.receipts.push(Receipt { call, changes, response, since: now });
    }

    /// Answers the voters and the reporters whose time has come. The list has no `reign` while it may lack an earlier
    /// leader's readers.
    pub fn settle(&mut self, step: &mut Step, register: &Register, reign: Option<u64>) {
        let (now, given) = (step.now, reign.map(|reign| (reign, register.changes())));
        let may_copy = now >= self.next_copy;
        for copy in self.copies.values_mut() {
            let news = given.filter(|given| *given != copy.known);
            let is_due = if news.is_some() { may_copy } else { now >= copy.since + CENSUS_EVERY };
            let Some(call) = copy.call.take_if(|_| is_due) else { continue };
            let census = news.map(|revision| Census { revision, readers: register.census() });
            if let Some(census) = &census {
                self.next_copy = now + pause_after(census.readers.len());
            }
            let response =
                if given.is_some() { CatalogResponse::Census(census) } else { CatalogResponse::Again };
            step.reply(call, Ok(response));
            copy.since = now;
        }
        self.copies.retain(|_, copy| copy.call.is_some() || now <= copy.since + CENSUS_COPIED_WITHIN);
        let is_due = |receipt: &mut Receipt| {
            let has_it = |copy: &Copy| Some(copy.known.0) == reign && copy.known.1 >= receipt.changes;
            let most_have_it = is_majority(&self.voters, |voter| self.copies.get(voter).is_some_and(has_it));
            most_have_it && self.copies.values().all(has_it) || now > receipt.since + CENSUS_MAJORITY_WITHIN
        };
        for Receipt { call, response, .. } in self.receipts.extract_if(.., is_due) {
            step.reply(call, Ok(response));
        }
    }
}

/// A longer list is copied less often, so that readers which come and go cost the same at any size.
fn pause_after(readers: usize) -> Duration {
    CENSUS_EVERY.mul_f64(readers as f64 / MAX_READERS as f64)
}
