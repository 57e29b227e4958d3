//! Keeping the voters' copies of the list up to date.
//!
//! A reader that is paused or cut off can't introduce itself to the next leader. So a reader learns that it is listed only
//! once every voter that is in touch has it. A voter shows that by asking for the next revision. The same goes for a
//! reader that closes, which the next leader would wait for in vain.

use std::time::Duration;

use reshard_base::timing::{CENSUS_COPIED_WITHIN, CENSUS_EVERY};

use super::register::Register;
use crate::{
    Time,
    leader::{Call, Step},
    limits::MAX_READERS,
    message::CatalogResponse,
};

/// A leader's term, and how often its list had changed.
type Revision = (u64, u64);

/// A voter that has been answered, and has yet to ask again.
#[derive(Debug)]
struct Answered {
    had: Revision,
    given: Revision,
    at: Time,
}

#[derive(Debug, Default)]
pub(super) struct Copies {
    /// The voters' calls, each with the revision that it has and the time that it came.
    waiting: Vec<(Call, Revision, Time)>,
    answered: Vec<Answered>,
    /// The answers to reports, each with the revision that the voters must have first.
    receipts: Vec<(Call, Revision, CatalogResponse)>,
    next_copy: Time,
}

impl Copies {
    pub fn ask(&mut self, now: Time, call: Call, known: Revision) {
        if let Some(at) = self.answered.iter().position(|voter| voter.given == known) {
            self.answered.remove(at);
        }
        self.waiting.push((call, known, now));
    }

    pub fn reply_once_copied(&mut self, call: Call, revision: Revision, response: CatalogResponse) {
        self.receipts.push((call, revision, response));
    }

    /// Answers the voters and the reporters whose time has come.
    pub fn settle(&mut self, step: &mut Step, register: &Register) {
        let (now, given) = (step.now, register.revision());
        let may_copy = now >= self.next_copy;
        let is_due = |(_, known, since): &mut (Call, Revision, Time)| match *known == given {
            true => now >= *since + CENSUS_EVERY,
            false => may_copy,
        };
        for (call, had, _) in self.waiting.extract_if(.., is_due) {
            let census = (had != given).then(|| register.census());
            if let Some(census) = &census {
                self.next_copy = now + pause_after(census.readers.len());
            }
            step.reply(call, Ok(CatalogResponse::Census(census)));
            self.answered.push(Answered { had, given, at: now });
        }
        self.answered.retain(|voter| now <= voter.at + CENSUS_COPIED_WITHIN);
        let known = self.waiting.iter().map(|(_, known, _)| *known);
        let known = known.chain(self.answered.iter().map(|voter| voter.had));
        let oldest = known.map(|(term, changes)| if term == given.0 { changes } else { 0 }).min();
        let is_copied =
            |(_, (_, changes), _): &mut (Call, Revision, _)| oldest.is_none_or(|it| it >= *changes);
        for (call, _, response) in self.receipts.extract_if(.., is_copied) {
            step.reply(call, Ok(response));
        }
    }
}

/// A longer list is copied less often, so that readers which come and go cost the same at any size.
fn pause_after(readers: usize) -> Duration {
    CENSUS_EVERY.mul_f64(readers as f64 / MAX_READERS as f64)
}
