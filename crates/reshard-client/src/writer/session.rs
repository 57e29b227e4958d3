//! A rank's background task: it shows the leader that the rank lives, takes each snapshot to its outcome,
//! and ends the group when the rank is done.

use std::{sync::Arc, time::Duration};

use reshard_base::{Error, ErrorKind, Result};
use reshard_proto::{
    PublishId, PublishOptions,
    message::{CatalogResponse, Closing},
};
use tokio::{
    sync::{mpsc, watch},
    time::{sleep, timeout},
};

use super::{rank::Rank, snapshots::Snapshot, upload::Upload};
use crate::expect;

/// How long a rank tries to tell the catalog that it has left.
const LEAVE_WITHIN: Duration = Duration::from_secs(5);
/// How often a publish may be sent back to store extents again.
const MAX_REDOS: u32 = 100;
/// The pause before storing again, times the redos so far.
const PAUSE_PER_REDO: Duration = Duration::from_millis(20);

/// One snapshot to publish.
pub(super) struct Job {
    pub snapshot: Snapshot,
    pub options: PublishOptions,
    pub replica_sums: Vec<u32>,
    pub outcome: watch::Sender<Option<Result<u64>>>,
}

pub(super) async fn run(rank: Arc<Rank>, mut jobs: mpsc::Receiver<Job>) {
    let mut attending = std::pin::pin!(rank.attend());
    let mut history = None;
    for sequence in 0.. {
        let job = tokio::select! {
            biased;
            job = jobs.recv() => job,
            ended = &mut attending => {
                jobs.close();
                jobs.recv().await.inspect(|job| _ = job.outcome.send_replace(Some(Err(ended))));
                return;
            }
        };
        let Some(Job { snapshot, options, replica_sums, outcome }) = job else { break };
        let publish = PublishId { group: rank.group, sequence };
        let mut upload = Upload::new(rank.clone(), publish, snapshot, history.take());
        let (result, ended) = tokio::select! {
            result = commit(&rank, &mut upload, options, replica_sums) => (result, false),
            // The group may have ended just after this publish committed.
            _ = &mut attending => (final_outcome(&rank, publish).await, true),
        };
        // The snapshots are let go first, since the next publish reuses one as soon as it hears.
        history = Some(upload.into_history());
        let failed = result.is_err();
        outcome.send_replace(Some(result.map_err(admit_doubt)));
        if ended {
            return;
        } else if failed {
            break;
        }
    }
    drop(jobs);
    _ = timeout(LEAVE_WITHIN, rank.leave()).await;
}

/// Stores the extents and waits for the commit. Any error but `Denied` means that it never will.
async fn commit(
    rank: &Rank,
    upload: &mut Upload,
    options: PublishOptions,
    replica_sums: Vec<u32>,
) -> Result<u64> {
    let mut closed_before = false;
    let failure = 'storing: {
        for redos in 0..MAX_REDOS {
            let (extents, durability) = match upload.store_all().await {
                Ok(stored) => stored,
                Err(error) => break 'storing error,
            };
            closed_before = true;
            let closing =
                Closing { options: options.clone(), durability, replica_sums: replica_sums.clone() };
            let response = rank.send_receipt(upload.publish(), extents, Some(closing)).await?;
            if let CatalogResponse::Committed { version, durability } = response {
                rank.outlook.lock().durability = durability;
                return Ok(version);
            }
            let (lost, durability) =
                expect!(response, CatalogResponse::Redo { lost, durability } => (lost, durability))?;
            upload.redo(lost, durability);
            sleep(PAUSE_PER_REDO * redos).await;
        }
        Error::unavailable("the catalog's leader can't reach the stores that this rank can")
    };
    rank.fail(&failure);
    if closed_before {
        // An earlier receipt may still lead to a commit. Only the log can rule that out.
        rank.leave().await?;
        let outcome = final_outcome(rank, upload.publish()).await;
        return outcome.map_err(|error| if error.kind == ErrorKind::Denied { error } else { failure });
    }
    Err(failure)
}

/// The outcome of a publish whose group has ended.
async fn final_outcome(rank: &Rank, publish: PublishId) -> Result<u64> {
    loop {
        match rank.send_receipt(publish, Vec::new(), None).await? {
            CatalogResponse::Committed { version, .. } => return Ok(version),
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
