//! Who has which version: listing this process's readers, and asking about everyone's.

mod listing;
mod reports;

use std::time::Duration;

pub use listing::{BeingWritten, Listing, ListingOptions};
use reshard_base::{Result, timing::ROLL_CALL_LASTS};
use reshard_proto::{
    Among, Fleet, ReaderState, ReaderStatus,
    message::{CatalogRequest, CatalogResponse, Shortfall, name_pattern},
};
use reshard_session::{expect, unexpected_answer};
use tokio::time::Instant;

use crate::Store;

/// The least time that the leader waits for reports which are on their way, however short the timeout is.
const MIN_WAIT: Duration = Duration::from_millis(100);
/// By how much a wait may overrun its timeout, for a last roll call and the names of those behind.
const OVERRUN: Duration = ROLL_CALL_LASTS.saturating_mul(2);

impl Store {
    /// The model's open readers. Each has confirmed its version during this call, or else is listed as silent.
    pub async fn readers(&self, model: &str, timeout: Duration) -> Result<Fleet> {
        let response = self.ask(CatalogRequest::Readers { model: model.to_owned() }, timeout).await?;
        expect!(response, CatalogResponse::Fleets(fleets) => fleets)?.pop().ok_or_else(unexpected_answer)
    }

    /// Waits until readers hold exactly `version`, and have confirmed that during this call. A timeout names those
    /// that don't, and may come up to a second late.
    pub async fn wait_applied(
        &self,
        model: &str,
        version: u64,
        among: Among,
        timeout: Duration,
    ) -> Result<()> {
        among.pattern.as_deref().map(name_pattern).transpose()?;
        let (began, mut shortfall) = (Instant::now(), None);
        let wait = async {
            while shortfall.is_none() || began.elapsed() < timeout {
                let within = timeout.saturating_sub(began.elapsed()).max(MIN_WAIT);
                let within_ms = u64::try_from(within.as_millis()).unwrap_or(u64::MAX);
                let (model, among) = (model.to_owned(), among.clone());
                match self
                    .session()
                    .call(&CatalogRequest::WaitApplied { model, version, among, within_ms })
                    .await?
                {
                    CatalogResponse::Done => return Ok(true),
                    CatalogResponse::Shortfall(now) => shortfall = Some(now),
                    _ => return Err(unexpected_answer()),
                }
            }
            Ok(false)
        };
        if tokio::time::timeout(timeout.saturating_add(OVERRUN), wait).await.unwrap_or(Ok(false))? {
            return Ok(());
        }
        let state = shortfall.map_or("the catalog hasn't answered".into(), |it| explain(&it, &among));
        let what = format!("waiting for readers of model {model:?} to apply version {version}: {state}");
        Err(self.session().timed_out(timeout, &what))
    }
}

fn explain(Shortfall { matching, applied, behind, is_settling }: &Shortfall, among: &Among) -> String {
    let mut text = match (&among.pattern, matching) {
        (None, 0) => "no reader is open".into(),
        (Some(pattern), 0) => format!("no open reader matches {pattern:?}"),
        (None, _) => format!("{applied} of {matching} have it"),
        (Some(pattern), _) => format!("{applied} of the {matching} that match {pattern:?} have it"),
    };
    if let Some(count) = among.count {
        text += &format!(", and {count} must");
    }
    if !behind.is_empty() {
        text += &format!("; {}", behind.iter().map(describe).collect::<Vec<_>>().join(", "));
    }
    if let unnamed @ 1.. = (matching - applied).saturating_sub(behind.len() as u64) {
        text += &format!(", and {unnamed} more");
    }
    if among.count.is_none() && behind.iter().any(|reader| reader.state == ReaderState::Silent) {
        text += "; if a reader's host is gone for good, `reshard release` takes it off the list";
    }
    if *is_settling {
        text += "; the catalog's leader may not have heard from every reader yet";
    }
    text
}

fn describe(ReaderStatus { name, version, state, .. }: &ReaderStatus) -> String {
    match version {
        _ if *state == ReaderState::Silent => format!("{name:?} doesn't answer"),
        Some(version) => format!("{name:?} has {version}"),
        None => format!("{name:?} has none"),
    }
}
