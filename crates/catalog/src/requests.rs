//! Carrying each change out once, however often and however late it is sent.

use reshard_base::Result;
use reshard_wire::change::{CHANGES_KEPT, RequestId, forgotten_request};

use super::{Catalog, Outcome};

/// What the entries from before release 0.4 were applied with.
const OLD_CHANGES_KEPT: usize = 1024;

impl Catalog {
    /// How many changes and reverts have been decided.
    pub fn changes_made(&self) -> u64 {
        self.changes_forgotten + self.changes.len() as u64
    }

    /// What became of a change or a revert, if it has been decided or may have been.
    pub fn outcome_of(&self, request: RequestId) -> Option<Result<Outcome>> {
        let known = self.changes.iter().find(|(number, _)| *number == request.number);
        let may_be_forgotten = request.after.is_some_and(|after| after < self.changes_forgotten);
        known.map(|(_, outcome)| outcome.clone()).or(may_be_forgotten.then(|| Err(forgotten_request())))
    }

    pub(super) fn once(
        &mut self,
        request: RequestId,
        change: impl FnOnce(&mut Self) -> Result<Outcome>,
    ) -> Result<Outcome> {
        if let Some(outcome) = self.outcome_of(request) {
            return outcome;
        }
        let outcome = change(self);
        self.changes.push_back((request.number, outcome.clone()));
        if self.changes.len() > if request.after.is_some() { CHANGES_KEPT } else { OLD_CHANGES_KEPT } {
            self.changes.pop_front();
            // Each voter replays a different share of an earlier release's entries, so those must not count.
            self.changes_forgotten += u64::from(request.after.is_some());
        }
        outcome
    }
}
