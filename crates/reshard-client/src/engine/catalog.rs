//! Finding the catalog's leader, and asking it until it answers.

use std::time::Duration;

use reshard_base::{Error, Result, random_u64};
use reshard_net::{Address, Lane};
use reshard_proto::message::{CatalogRequest, CatalogResponse};

use super::{Engine, PATIENCE};

/// The pause before trying again, times the failures so far.
const PAUSE_PER_FAILURE: Duration = Duration::from_millis(10);
/// The most failures that lengthen the pause.
const MAX_FAILURES: u32 = 15;
/// After this many failures in a row a voter is given longer: the machine may just be busy.
const FAILURES_PER_PATIENCE: u32 = 5;
/// How long the leader may be silent towards a rank that shows it lives.
const ATTEND_PATIENCE: Duration = Duration::from_secs(10);
/// The most voters' addresses that are remembered.
const MAX_CANDIDATES: usize = 32;

/// The voters that this process has heard of, and its guess at the leader.
pub(super) struct LeaderSearch {
    candidates: Vec<String>,
    guess: usize,
}

impl LeaderSearch {
    pub fn new(addresses: &[String]) -> Self {
        Self { candidates: addresses.to_vec(), guess: 0 }
    }

    /// Moves on from `asked`, unless another call already has.
    fn move_on(&mut self, asked: &str, hint: Option<String>) {
        if self.candidates[self.guess] != asked {
            return;
        }
        self.guess = (self.guess + 1) % self.candidates.len();
        let Some(hint) = hint.filter(|hint| hint != asked) else { return };
        self.guess = self.candidates.iter().position(|known| *known == hint).unwrap_or_else(|| {
            self.candidates.truncate(MAX_CANDIDATES - 1);
            self.candidates.push(hint);
            self.candidates.len() - 1
        });
    }
}

impl Engine {
    /// Asks the leader, again and again until it gives an answer that trying again wouldn't change. The
    /// caller sets the deadline.
    pub async fn call(&self, request: &CatalogRequest) -> Result<CatalogResponse> {
        // The leader takes a rank that hangs up for one that has died, so a rank doesn't do so lightly.
        let least = if matches!(request, CatalogRequest::Attend { .. }) { ATTEND_PATIENCE } else { PATIENCE };
        let mut failures = 0;
        loop {
            let address = {
                let leader = self.leader.lock();
                leader.candidates[leader.guess].clone()
            };
            let patience = least.max(PATIENCE * (1 + failures / FAILURES_PER_PATIENCE));
            let voter = Address::Tcp(address.clone());
            let (hint, error) = match self.round_trip(&voter, Lane::Catalog, request, patience).await {
                Ok(CatalogResponse::Elsewhere(Some(leader))) => (Some(leader), None),
                Ok(CatalogResponse::Elsewhere(None)) => (
                    None,
                    Some(Error::unavailable(format!("{address} knows no leader; most voters must be up"))),
                ),
                Err(error) if error.is_transient() => (None, Some(error)),
                answer => return answer,
            };
            error.inspect(|error| self.note(error));
            self.leader.lock().move_on(&address, hint);
            let jitter = 0.5 + (random_u64() % 1000) as f64 / 1000.0;
            tokio::time::sleep((PAUSE_PER_FAILURE * failures).mul_f64(jitter)).await;
            failures = (failures + 1).min(MAX_FAILURES);
        }
    }
}
