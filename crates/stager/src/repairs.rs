//! Waiting for a version's pulls, while following its extents as repair moves them.

use std::{convert::Infallible, sync::atomic::Ordering::Relaxed, time::Duration};

use reshard_base::{Error, ErrorCode, Result, timing::UNREADABLE_AFTER};
use reshard_session::Session;
use reshard_transfer::pull::{Progress, Pull};
use reshard_transfer::schedule::LossCheck;
use reshard_wire::{
    ExtentId, HoldId, Selector,
    message::{CatalogRequest, CatalogResponse, Resolved},
};

use crate::outage::Outage;

/// How long stuck pulls wait between asking where their extents are now.
const REFRESH_EVERY: Duration = Duration::from_millis(500);
/// How long a pull may bring nothing before the catalog is asked whether its version can be read at all.
const STALLED_AFTER: Duration = Duration::from_secs(10);

/// Returns once the pulls are complete. Whenever they are stuck, they are given the catalog's current manifest.
///
/// It fails with `NotFound` if the version is lost, or if they stay stuck and `selector` has come to mean another version.
pub(crate) async fn await_completion(
    session: &Session,
    model: &str,
    (hold, selector): (HoldId, &Selector),
    resolved: &Resolved,
    pull: &Pull,
) -> Result<()> {
    let (repairs, mut progress) =
        (follow_repairs(session, model, (hold, selector), resolved, pull), pull.progress.clone());
    let complete =
        async { progress.wait_for(|progress| matches!(progress, Progress::Complete)).await.is_ok() };
    tokio::select! {
        biased;
        true = complete => Ok(()),
        Err(error) = repairs => Err(error),
        error = Box::pin(leave_if_unreadable(session, model, (hold, selector), resolved, pull)) => Err(error),
    }
}

/// Returns once the pull has stalled, the selector means another version, and all stores of some extent are down.
/// At a far site a parcel is stuck only minutes later, since each relay and keeper on its route waits for the same stores.
async fn leave_if_unreadable(
    session: &Session,
    model: &str,
    (hold, selector): (HoldId, &Selector),
    resolved: &Resolved,
    pull: &Pull,
) -> Error {
    let number = resolved.version.number;
    loop {
        let before = pull.arrived.load(Relaxed);
        tokio::time::sleep(STALLED_AFTER).await;
        if pull.arrived.load(Relaxed) == before
            && !matches!(selector, Selector::Number(_))
            && let Ok(current) = session.resolve_same(model, &resolved.version, hold).await
            && means_another(selector, &current)
            && let Ok(CatalogResponse::Status(status)) = session.call(&CatalogRequest::Status).await
        {
            let outage = session.environment.global::<Outage>();
            outage.note(status);
            if current.manifest.located().any(|extent| outage.hides(&extent)) {
                return left(model, number);
            }
        }
    }
}

fn left(model: &str, number: u64) -> Error {
    Error::not_found(format!(
        "no store gives all of version {number} of model {model:?}, and the call no longer means that version"
    ))
    .with_code(ErrorCode::VersionLeft)
}

/// Returns once no source has given some part for a while.
pub(crate) async fn await_unreadable(pull: &Pull) {
    let is_unreadable =
        |it: &Progress| matches!(it, Progress::Stuck { lasted, .. } if *lasted >= UNREADABLE_AFTER);
    if pull.progress.clone().wait_for(is_unreadable).await.is_err() {
        std::future::pending().await
    }
}

async fn follow_repairs(
    session: &Session,
    model: &str,
    (hold, selector): (HoldId, &Selector),
    resolved: &Resolved,
    pull: &Pull,
) -> Result<Infallible> {
    let mut progress = pull.progress.clone();
    let (publish, number) = (resolved.version.publish, resolved.version.number);
    let mut loss = LossCheck::new(resolved.manifest.clone());
    loop {
        progress.changed().await.map_err(|_| Error::unavailable("staging has stopped"))?;
        let now = progress.borrow_and_update().clone();
        let (lacking, lasted) = match now {
            Progress::Pulling => continue,
            Progress::Stuck { lacking, lasted } => (lacking, lasted),
            // The caller sees this too. The task has ended, which mustn't be taken for a failure.
            Progress::Complete => std::future::pending().await,
        };
        let current = session.resolve_same(model, &resolved.version, hold).await?;
        if lasted >= UNREADABLE_AFTER && means_another(selector, &current) {
            return Err(left(model, number));
        }
        let current = current.manifest;
        let keeps_lacking = loss.next_round(&current, lacking.is_some());
        if let Some(index) = lacking.filter(|_| keeps_lacking) {
            let question = CatalogRequest::IsLost(ExtentId { publish, index });
            if session.call(&question).await? == CatalogResponse::Lost(true) {
                return Err(Error::not_found(format!(
                    "version {number} of model {model:?} is lost: no store has all of extent {index}"
                )));
            }
        }
        pull.locate(&current);
        tokio::time::sleep(REFRESH_EVERY).await;
    }
}

fn means_another(selector: &Selector, current: &Resolved) -> bool {
    match selector {
        Selector::Number(_) | Selector::Step(_) => false,
        Selector::Latest | Selector::After(_) => current.newest != current.version.number,
        Selector::Pin(pin) | Selector::Changed(pin, _) => !current.version.pins.contains(pin),
    }
}
