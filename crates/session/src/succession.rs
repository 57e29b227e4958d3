//! Learning of a new leader while a call still waits for the old one. See `journal/fixed-waits.md`.
//!
//! Hanging up on a leader that is only slow would add to its work, so a call bears a long silence. But it needn't bear
//! all of that once another voter leads.

use std::time::Duration;

use reshard_base::{
    Error, Result, Stamp,
    timing::{KEEPALIVE, PATIENCE, QUIET_SHARE_OF_PATIENCE},
};
use reshard_net::{Address, Lane, Load};
use reshard_wire::message::CatalogResponse;
use tokio::time::sleep;

use crate::{CatalogCall, Errand, Session, call_voter, catalog::probe};

impl Session {
    /// Awaits one sign of life from the voter at `address`, and fails early if that is quiet and another one leads.
    pub(crate) async fn unless_succeeded<T>(
        &self,
        address: &str,
        patience: Duration,
        sign: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let succeeded = async {
            sleep(patience.mul_f64(QUIET_SHARE_OF_PATIENCE)).await;
            Box::pin(self.await_successor(address)).await;
        };
        tokio::select! {
            biased;
            outcome = sign => outcome,
            () = succeeded => Err(Error::unavailable(format!("{address} is silent, and another voter leads"))),
        }
    }

    /// One call inquires for all that wait.
    async fn await_successor(&self, quiet: &str) {
        let (_turn, search) = (self.bearings.inquiry.lock().await, &self.bearings.search);
        while !search.lock().is_led_by_another(quiet) {
            let other = search.lock().other_than(quiet, self.environment.random_u64());
            let Some(other) = other else { return std::future::pending().await };
            match self.ask_for_successor(other, quiet).await {
                Some(leader) => {
                    self.bearings.note_found(&leader);
                    search.lock().follow(leader);
                }
                None => sleep(KEEPALIVE).await,
            }
        }
    }

    /// A voter's word isn't enough, since it may be cut off itself. The successor must answer as a leader.
    async fn ask_for_successor(&self, voter: String, quiet: &str) -> Option<String> {
        let connection =
            self.endpoint.call(&Address::Tcp(voter), Lane::Catalog, Load::MESSAGES, PATIENCE).await.ok()?;
        let call = CatalogCall::new(Stamp::default(), Errand::Successor { of: quiet.to_owned() });
        let Ok(CatalogResponse::Elsewhere(Some(leader))) = call_voter(connection, &call).await.ok()?.response
        else {
            return None;
        };
        let leads = probe(&self.endpoint, &leader).await.ok()?.sighting.stamp != Stamp::default();
        leads.then_some(leader)
    }
}
