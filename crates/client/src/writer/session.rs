//! A rank's background task: it shows the leader that the rank lives, takes each publish to its outcome,
//! and ends the group when the rank is done.

use std::{sync::Arc, time::Duration};

use reshard_base::{Error, ErrorKind, Result};
use reshard_session::expect;
use reshard_wire::{
    Durability, Placed, PublishId, PublishOptions, RankTimes,
    message::{CatalogRequest, CatalogResponse, Closing, Trail},
};
use tokio::{
    sync::{mpsc, oneshot},
    time::sleep,
};

use super::{
    fate::Outcome,
    inbox::{Copied, Inbox, Job, ms},
    rank::Rank,
    saves::Save,
    steps::Given,
    upload::Upload,
};

/// How often a publish may be sent back to store extents again.
const MAX_REDOS: u32 = 100;
/// The pause before storing again, times the redos so far.
const PAUSE_PER_REDO: Duration = Duration::from_millis(20);
/// A trainer is warned after this many versions in a row that equal the one before. One alone may be meant.
const UNCHANGED_VERSIONS_TO_WARN: u32 = 2;

pub(super) async fn run(rank: Arc<Rank>, jobs: mpsc::Receiver<Job>) {
    let mut attending = std::pin::pin!(rank.attend());
    let mut inbox = Inbox::new(jobs);
    let mut publish = PublishId { group: rank.group, sequence: 0 };
    loop {
        let job = tokio::select! {
            biased;
            job = inbox.next(&rank) => job,
            _ = &mut attending => {
                inbox.jobs.close();
                // This also waits for a job that is just being sent.
                drop(inbox.jobs.recv().await);
                return;
            }
        };
        // The next writer must find the publish even if its commit is dropped.
        let Some(Job { extents, options, given, replicas, unbegun, fate: _fate }) = job else { break };
        let outcome = unbegun.begin();
        let behind = tokio::select! {
            biased;
            behind = align(&rank, publish, given) => behind.unwrap_or_else(|error| Some(Outcome::Failed(error))),
            ended = &mut attending => Some(Outcome::Failed(ended)),
        };
        if let Some(behind) = behind {
            drop(extents);
            let failed = matches!(behind, Outcome::Failed(_));
            if let Outcome::Skipped(_) = behind {
                inbox.open_vacancy(&rank);
            }
            outcome.send_replace(Some(behind));
            if failed {
                break;
            }
            continue;
        }
        let mut upload = Upload::new(rank.clone(), publish, extents);
        let (result, ended) = tokio::select! {
            biased;
            result = commit(&rank, &mut upload, options, replicas) => (result, false),
            // The group may have ended just after this publish committed.
            _ = &mut attending => (final_outcome(&rank, publish).await, true),
        };
        let failed = result.is_err();
        if !failed {
            upload.note_commit();
            rank.progress.lock().note_commit();
            given.inspect(|given| rank.seat.steps.lock().note_committed(*given));
        }
        // The snapshot is let go first, since the next publish writes to it as soon as it hears.
        drop(upload);
        if ended {
            // The caller may publish again as soon as it hears.
            inbox.jobs.close();
        }
        outcome
            .send_replace(Some(result.map_err(admit_doubt).map_or_else(Outcome::Failed, Outcome::Committed)));
        if ended {
            return;
        } else if failed {
            break;
        }
        publish.sequence += 1;
    }
    drop(inbox);
    rank.try_to_leave().await;
}

/// Waits until all ranks of a group that has reopened are at this step, or gives the outcome of being behind.
async fn align(rank: &Rank, publish: PublishId, given: Option<Given>) -> Result<Option<Outcome>> {
    let Some(given) = given.filter(|_| rank.progress.lock().must_align()) else { return Ok(None) };
    let Given { step, first_step, .. } = given;
    let beginning = rank.seat.steps.lock().beginning();
    let request = CatalogRequest::Align { publish, rank: rank.rank, first_step, step, beginning };
    let response = rank.session.call(&request).await;
    let response = response.inspect_err(|error| rank.fail(error))?;
    let CatalogResponse::Behind { ahead, committed_as } = response else {
        expect!(response, CatalogResponse::Done => ())?;
        return Ok(None);
    };
    rank.progress.lock().skip(step, ahead).inspect_err(|error| rank.fail(error))?;
    if let Some((version, publish)) = committed_as {
        rank.seat.steps.lock().note_committed(given);
        return Ok(Some(Outcome::Committed(rank.saves.add(version, publish, &Trail::default()))));
    }
    let skipped = Error::conflict(format!(
        "step {step} was skipped, since another rank was at step {ahead} when the group reopened; \
         the writer is still open, so go on to the next step"
    ));
    tracing::warn!("{skipped}");
    Ok(Some(Outcome::Skipped(skipped)))
}

/// Stores the extents and waits for the commit. Any error but `Denied` means that it never will.
async fn commit(
    rank: &Rank,
    upload: &mut Upload,
    options: PublishOptions,
    replicas: oneshot::Receiver<Copied>,
) -> Result<Arc<Save>> {
    let first_round = async {
        store_all(rank, upload).await?;
        replicas.await.map_err(|_| rank.ended())
    };
    let Copied { replicas, mut case, times, at } = first_round.await.inspect_err(|error| rank.fail(error))?;
    let times = RankTimes { store_ms: ms(at.elapsed()), ..times };
    // A rank without replicas has nothing to be asked for later.
    let mut replica_sums = replicas.boxes.is_empty().then(Vec::new);
    let awaited_publishes = rank.saves.take_awaited();
    let failure = 'storing: {
        for redos in 0..MAX_REDOS {
            let (extents, durability) = match store_all(rank, upload).await {
                Ok(stored) => stored,
                Err(error) => break 'storing error,
            };
            let closing = Closing {
                options: options.clone(),
                durability,
                replica_balance: replicas.balance,
                replica_sums: replica_sums.clone(),
                footprint: upload.footprint(),
                stand_ins_rest_on: upload.stand_ins_rest_on(),
                awaited_publishes,
                times,
                judged_by: case.as_ref().and_then(|case| case.0.judged_by()),
            };
            let response = rank.send_receipt(upload.publish(), extents, Some(closing)).await?;
            if let CatalogResponse::Committed { version, durability, is_unchanged, trail } = response {
                note_sameness(rank, version, is_unchanged);
                rank.outlook.lock().durability = durability;
                return Ok(rank.saves.add(version, upload.publish(), &trail));
            }
            if response == CatalogResponse::ReplicasDiffer {
                replica_sums = Some(replicas.boxes.clone());
                continue;
            }
            if let (CatalogResponse::JudgeAgain, Some((case, patience))) = (&response, case.as_deref_mut()) {
                sleep(PAUSE_PER_REDO * redos).await;
                match Box::pin(case.judge(sleep(*patience))).await {
                    Ok(()) => continue,
                    Err(error) => break 'storing error,
                }
            }
            let (lost, durability, needs_chains) = expect!(
                response,
                CatalogResponse::Redo { lost, also_lost, durability, needs_chains } =>
                    ([lost.as_slice(), &also_lost].concat(), durability, needs_chains)
            )?;
            upload.redo(&lost, durability, needs_chains);
            sleep(PAUSE_PER_REDO * redos).await;
        }
        Error::unavailable("the catalog's leader can't reach the stores that this rank can")
    };
    rank.fail(&failure);
    // An earlier receipt may still lead to a commit. Only the log can rule that out.
    rank.leave().await?;
    let outcome = final_outcome(rank, upload.publish()).await;
    outcome.map_err(|error| if error.kind == ErrorKind::Denied { error } else { failure })
}

async fn store_all(rank: &Rank, upload: &mut Upload) -> Result<(Vec<(u32, Placed)>, Durability)> {
    match upload.store_all().await {
        Err(error) => Err(Box::pin(rank.explain(error)).await),
        stored => stored,
    }
}

/// Has the first rank warn, once, of a trainer whose versions stay equal.
fn note_sameness(rank: &Rank, version: u64, is_unchanged: bool) {
    let sameness = &mut *rank.unchanged_versions.lock();
    if *sameness < UNCHANGED_VERSIONS_TO_WARN {
        *sameness = if is_unchanged { *sameness + 1 } else { 0 };
        if *sameness == UNCHANGED_VERSIONS_TO_WARN && rank.rank == 0 {
            tracing::warn!(
                "no element has changed in version {version}, nor in the one before. If the model is training, the \
                 writer has stale copies of its weights, as from a state_dict() that was taken once: give it the module"
            );
        }
    }
}

/// The outcome of a publish whose group has ended.
async fn final_outcome(rank: &Rank, publish: PublishId) -> Result<Arc<Save>> {
    loop {
        match rank.send_receipt(publish, Vec::new(), None).await? {
            CatalogResponse::Committed { version, trail, .. } => {
                return Ok(rank.saves.add(version, publish, &trail));
            }
            // A deposed leader that hasn't heard of the end.
            _ => sleep(PAUSE_PER_REDO).await,
        }
    }
}

/// A rank that the voters refuse can't ask what became of a receipt that it has sent.
fn admit_doubt(error: Error) -> Error {
    match error.kind {
        ErrorKind::Denied => error.context("the publish may have committed, but this rank can't find out"),
        _ => error,
    }
}
