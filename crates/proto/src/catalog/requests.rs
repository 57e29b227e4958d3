//! Carrying each change out once, however often and however late it is sent.

use reshard_base::{Error, ErrorCode, Result};
use serde::{Deserialize, Serialize};

use super::{Catalog, Outcome};

/// How many changes are remembered, so that a retry gets the first answer. It is enough for one from every reader of
/// the design target, twice over, even if a change of leader loses all their answers.
const CHANGES_KEPT: usize = 8192;
/// What the entries from before release 0.4 were applied with.
const OLD_CHANGES_KEPT: usize = 1024;

/// Names one call that changes the catalog, in all its attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestId {
    /// Random.
    pub number: u64,
    /// [`Catalog::changes_made`] at a time when it hadn't been decided. Entries from before release 0.4 have none.
    pub after: Option<u64>,
}

impl From<u64> for RequestId {
    fn from(number: u64) -> Self {
        Self { number, after: None }
    }
}

/// The answer to an attempt that comes too late to tell whether an earlier one was carried out.
pub fn forgotten_request() -> Error {
    Error::conflict(format!(
        "the catalog made over {CHANGES_KEPT} other changes before this one was answered, so it can't tell whether it \
         made this one, and will not make it now; look before you repeat it"
    ))
    .with_code(ErrorCode::ForgottenRequest)
}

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
