//! Finding the catalog's leader, and asking it until it answers.

use std::{collections::VecDeque, time::Duration};

use reshard_base::{Error, Result, random_u64};
use reshard_net::{Address, Lane};
use reshard_proto::message::{CatalogRequest, CatalogResponse};

use super::{Engine, PATIENCE, round_trip};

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
    /// The one that has gone unasked for longest is first, so a wrong hint keeps no voter from being asked.
    candidates: VecDeque<String>,
    guess: String,
}

impl LeaderSearch {
    pub fn new(addresses: &[String]) -> Self {
        Self { candidates: addresses.iter().cloned().collect(), guess: addresses[0].clone() }
    }

    /// Moves on from `asked`, unless another call already has.
    fn move_on(&mut self, asked: &str, hint: Option<String>) {
        if self.guess != asked {
            return;
        }
        self.candidates.retain(|candidate| candidate != asked);
        self.candidates.truncate(MAX_CANDIDATES - 1);
        self.candidates.push_back(asked.to_owned());
        self.guess = hint.filter(|hint| hint != asked).unwrap_or_else(|| self.candidates[0].clone());
    }
}

impl Engine {
    /// Asks the leader, again and again until it gives an answer that trying again wouldn't change. The
    /// caller sets the deadline.
    pub async fn call(&self, request: &CatalogRequest) -> Result<CatalogResponse> {
        // The leader takes a rank that hangs up for one that has died, so a rank doesn't do so lightly.
        let least = if matches!(request, CatalogRequest::Attend { .. }) { ATTEND_PATIENCE } else { PATIENCE };
        let (mut failures, mut refusals) = (0, 0);
        loop {
            let address = self.leader.lock().guess.clone();
            let patience = least.max(PATIENCE * (1 + failures / FAILURES_PER_PATIENCE));
            let connected =
                self.endpoint.connect(&Address::Tcp(address.clone()), Lane::Catalog, patience).await;
            let answer = match connected {
                Ok(connection) => {
                    refusals = 0;
                    round_trip(connection, request).await
                }
                Err(error) if error.is_transient() => Err(error),
                // A former voter's address may now be another cluster's, so one refusal isn't final.
                Err(error) if refusals + 1 < self.leader.lock().candidates.len() => {
                    refusals += 1;
                    Err(Error::unavailable(error.message))
                }
                // Also for another protocol version: `InvalidArgument` would say that nothing has changed, but
                // an earlier try may have been carried out.
                Err(error) => return Err(Error::denied(error.message)),
            };
            let mut hint = None;
            match answer {
                Ok(CatalogResponse::Elsewhere(Some(leader))) => hint = Some(leader),
                Ok(CatalogResponse::Elsewhere(None)) => self
                    .note(&Error::unavailable(format!("{address} knows no leader; most voters must be up"))),
                Err(error) if error.is_transient() => self.note(&error),
                answer => return answer,
            }
            self.leader.lock().move_on(&address, hint);
            let jitter = 0.5 + (random_u64() % 1000) as f64 / 1000.0;
            tokio::time::sleep((PAUSE_PER_FAILURE * failures).mul_f64(jitter)).await;
            failures = (failures + 1).min(MAX_FAILURES);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The addresses that are asked in turn, if none leads and each gives this hint.
    fn asked(addresses: &[&str], hint: impl Fn(&str) -> Option<&'static str>) -> Vec<String> {
        let mut search = LeaderSearch::new(&Vec::from_iter(addresses.iter().map(|&address| address.into())));
        let ask = |_| {
            let asked = search.guess.clone();
            search.move_on(&asked, hint(&asked).map(String::from));
            asked
        };
        (0..6).map(ask).collect()
    }

    #[test]
    fn a_hint_that_leads_nowhere_keeps_no_voter_from_being_asked() {
        // The voters know the leader by a name that this process can't reach.
        let hint = |asked: &str| (asked != "alias").then_some("alias");
        assert_eq!(asked(&["a", "b", "c"], hint), ["a", "alias", "b", "alias", "c", "alias"]);
    }
}
