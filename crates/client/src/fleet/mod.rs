//! Who has which version: listing this process's readers, and asking about everyone's.

mod course;
mod following;
mod listing;
mod reports;

use std::{collections::BTreeSet, fmt, time::Duration};

pub use course::{Point, Tracer};
pub use listing::{BeingWritten, Listing, ListingOptions};
use reshard_base::{Error, Result, timing::ROLL_CALL_LASTS};
use reshard_session::{expect, unexpected_answer};
use reshard_wire::{
    Among, Fleet, ModelTrace, ReaderState, ReaderStatus,
    message::{CatalogRequest, CatalogResponse, Shortfall, TraceQuery},
};
use tokio::time::Instant;

use crate::Store;

/// The least time that the leader waits for reports which are on their way, however short the timeout is.
const MIN_WAIT: Duration = Duration::from_millis(100);
/// By how much a wait may overrun its timeout, for a last roll call and the names of those behind.
const OVERRUN: Duration = ROLL_CALL_LASTS.saturating_mul(2);
/// The most names without a reader that a timeout gives.
const MAX_ABSENT_NAMED: usize = 32;

/// Why a wait for readers has failed, and how far it had come.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NotApplied {
    /// Usually a timeout, which names the first readers that are behind.
    pub error: Error,
    /// The names of the readers that confirmed the version at the wait's last roll call.
    pub confirmed: Vec<String>,
}

impl From<Error> for NotApplied {
    fn from(error: Error) -> Self {
        Self { error, confirmed: Vec::new() }
    }
}

impl From<NotApplied> for Error {
    fn from(failure: NotApplied) -> Self {
        failure.error
    }
}

impl fmt::Display for NotApplied {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.error.fmt(formatter)
    }
}

impl std::error::Error for NotApplied {}

impl Store {
    /// The model's readers that the leader has lately heard of, which needn't be all that are open. Each has confirmed its
    /// version during this call, or else is listed as silent.
    pub async fn readers(&self, model: &str, timeout: Duration) -> Result<Fleet> {
        let response = self.ask(CatalogRequest::Readers { model: model.to_owned() }, timeout).await?;
        expect!(response, CatalogResponse::Fleets(fleets) => fleets)?.pop().ok_or_else(unexpected_answer)
    }

    /// How a version has come to the model's replicas, with up to so many of the slowest. The default is the newest. It
    /// may have been deleted, if it is among the model's last few.
    pub async fn trace(
        &self,
        model: &str,
        version: Option<u64>,
        replicas: u32,
        timeout: Duration,
    ) -> Result<ModelTrace> {
        self.ask_for_trace(
            TraceQuery::Model { model: model.to_owned(), version, replicas, history: false },
            timeout,
        )
        .await
    }

    /// The same for each of the model's last syncs, with only its slowest replica.
    pub async fn trace_history(&self, model: &str, timeout: Duration) -> Result<ModelTrace> {
        let query = TraceQuery::Model { model: model.to_owned(), version: None, replicas: 1, history: true };
        self.ask_for_trace(query, timeout).await
    }

    async fn ask_for_trace(&self, query: TraceQuery, timeout: Duration) -> Result<ModelTrace> {
        let response = self.ask(CatalogRequest::Trace(query), timeout).await?;
        expect!(response, CatalogResponse::Traces(traces) => traces)?.pop().ok_or_else(unexpected_answer)
    }

    /// Waits until enough readers have confirmed, during this call, that they hold exactly `version`, and gives their names
    /// in order. A timeout may come up to a second late.
    pub async fn wait_applied(
        &self,
        model: &str,
        version: u64,
        among: Among,
        timeout: Duration,
    ) -> Result<Vec<String>, NotApplied> {
        among.check()?;
        let (began, mut answered, mut shortfall) = (Instant::now(), Instant::now(), None);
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
                    CatalogResponse::Names(confirmed) => return Ok(Some(confirmed)),
                    CatalogResponse::Shortfall(now) => (shortfall, answered) = (Some(now), Instant::now()),
                    _ => return Err(unexpected_answer()),
                }
            }
            Ok(None)
        };
        let outcome = tokio::time::timeout(timeout.saturating_add(OVERRUN), wait).await;
        if let Some(confirmed) = outcome.unwrap_or(Ok(None))? {
            return Ok(confirmed);
        }
        let state = shortfall.as_ref().map_or("the catalog hasn't answered".into(), |it| explain(it, &among));
        let what = format!("waiting for readers of model {model:?} to apply version {version}: {state}");
        // An answer from before the catalog fell silent may be of any age.
        let is_fresh = answered + OVERRUN.saturating_mul(2) >= Instant::now();
        let confirmed = shortfall.filter(|_| is_fresh).map(|it| it.confirmed).unwrap_or_default();
        Err(NotApplied { error: self.session().timed_out(timeout, &what), confirmed })
    }
}

fn explain(Shortfall { matching, confirmed, behind }: &Shortfall, among: &Among) -> String {
    let applied = confirmed.len() as u64;
    let mut text = match (&among.pattern, matching) {
        (None, 0) if among.names.is_none() => "no reader is listed".into(),
        (Some(pattern), 0) => format!("no listed reader matches {pattern:?}"),
        (None, _) => format!("{applied} of {matching} have it"),
        (Some(pattern), _) => format!("{applied} of the {matching} that match {pattern:?} have it"),
    };
    text += &format!(", and {} must", among.needed());
    if !behind.is_empty() {
        text += &format!("; {}", behind.iter().map(describe).collect::<Vec<_>>().join(", "));
    }
    if let unnamed @ 1.. = matching.saturating_sub(applied + behind.len() as u64) {
        return format!("{text}, and {unnamed} more");
    }
    let listed: BTreeSet<_> = confirmed.iter().chain(behind.iter().map(|reader| &reader.name)).collect();
    let absent = among.names.iter().flatten().filter(|name| !listed.contains(name));
    let absent: Vec<_> = absent.take(MAX_ABSENT_NAMED).collect();
    if !absent.is_empty() {
        text += &format!("; no reader is listed as {absent:?}");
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
