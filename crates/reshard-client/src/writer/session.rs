//! A rank's background task: it shows the leader that the rank lives, takes each snapshot to its outcome,
//! and ends the group when the rank is done.

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use reshard_base::{Error, ErrorKind, NodeId, Result};
use reshard_net::{Address, Memory};
use reshard_plan::Layout;
use reshard_proto::{
    Durability, Placed, PublishId, PublishOptions,
    message::{CatalogRequest, CatalogResponse, Closing, Opened, Receipt},
    placement::Stores,
};
use tokio::{
    sync::{mpsc, watch},
    time::{sleep, timeout},
};

use super::upload::Upload;
use crate::{engine::Engine, expect};

/// How long a rank tries to tell the catalog that it has left.
const LEAVE_WITHIN: Duration = Duration::from_secs(5);
/// How often a publish may be sent back to store extents again.
const MAX_REDOS: u32 = 100;
/// The pause before storing again, times the redos so far.
const PAUSE_PER_REDO: Duration = Duration::from_millis(20);

/// One snapshot to publish.
pub(super) struct Job {
    pub snapshot: Arc<Memory>,
    /// The snapshot of the publish before.
    pub base: Option<Arc<Memory>>,
    pub options: PublishOptions,
    pub replica_sums: Vec<u32>,
    pub outcome: watch::Sender<Option<Result<u64>>>,
}

/// What a rank knows of the stores.
pub(super) struct Outlook {
    pub stores: Arc<Stores>,
    pub durability: Durability,
    /// When each store last failed this rank.
    pub failed: HashMap<NodeId, Instant>,
}

/// One rank of a sealed group.
pub(super) struct Rank {
    pub engine: Arc<Engine>,
    pub rank: u32,
    pub host: String,
    /// The host's node, and its socket.
    pub local: Option<(NodeId, Address)>,
    pub layout: Arc<Layout>,
    pub turn: u32,
    /// Shifts the model round the ring of stores, so that small models don't all land on the first.
    pub spread: u32,
    pub outlook: Mutex<Outlook>,
    group: u64,
    /// Why this rank gave up. It completes "rank N ...".
    failure: OnceLock<String>,
    /// Why the group ended, as the catalog tells it.
    ended: OnceLock<Error>,
}

impl Rank {
    pub fn new(
        engine: Arc<Engine>,
        rank: u32,
        host: String,
        local: Option<(NodeId, Address)>,
        layout: Arc<Layout>,
        opened: Opened,
        spread: u32,
    ) -> Self {
        let Opened { group, turn, stores, durability, .. } = opened;
        let outlook = Mutex::new(Outlook { stores: Arc::new(stores), durability, failed: HashMap::new() });
        Self {
            engine,
            rank,
            host,
            local,
            layout,
            turn,
            spread,
            outlook,
            group,
            failure: OnceLock::new(),
            ended: OnceLock::new(),
        }
    }

    pub fn fail(&self, reason: &str) {
        _ = self.failure.set(reason.to_owned());
    }

    /// The error for a publish after the group's end.
    pub fn ended(&self) -> Error {
        self.ended.get().cloned().unwrap_or_else(|| {
            let reason = self.failure.get().map_or("had a publish cancelled", String::as_str);
            Error::conflict(format!(
                "the writer group has ended: this rank {reason}; open a new writer on every rank"
            ))
        })
    }

    /// Returns when the group has ended.
    async fn attend(&self) -> Error {
        loop {
            let stores = self.outlook.lock().stores.epoch();
            let response = self
                .engine
                .call(&CatalogRequest::Attend { group: self.group, rank: self.rank, stores })
                .await;
            match response.and_then(
                |it| expect!(it, CatalogResponse::Attended { stores, durability } => (stores, durability)),
            ) {
                Ok((stores, durability)) => {
                    let mut outlook = self.outlook.lock();
                    outlook.durability = durability;
                    if let Some(stores) = stores {
                        outlook.stores = Arc::new(stores);
                    }
                }
                Err(error) => return self.ended.get_or_init(|| error).clone(),
            }
        }
    }

    async fn leave(&self) -> Result<()> {
        let reason = self.failure.get().map_or("has closed its writer", String::as_str).to_owned();
        self.engine
            .call(&CatalogRequest::Leave { group: self.group, rank: self.rank, reason })
            .await
            .map(drop)
    }

    pub async fn send_receipt(
        &self,
        publish: PublishId,
        extents: Vec<(u32, Placed)>,
        closing: Option<Closing>,
    ) -> Result<CatalogResponse> {
        self.engine
            .call(&CatalogRequest::Receipt(Receipt { publish, rank: self.rank, extents, closing }))
            .await
    }

    /// The outcome of a publish whose group has ended.
    async fn final_outcome(&self, publish: PublishId) -> Result<u64> {
        loop {
            match self.send_receipt(publish, Vec::new(), None).await? {
                CatalogResponse::Committed { version, .. } => return Ok(version),
                // A deposed leader that hasn't heard of the end.
                _ => sleep(PAUSE_PER_REDO).await,
            }
        }
    }

    /// Stores the extents and waits for the commit. Any error but `Denied` means that it never will.
    async fn publish(
        &self,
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
                let response = self.send_receipt(upload.publish(), extents, Some(closing)).await?;
                if let CatalogResponse::Committed { version, durability } = response {
                    self.outlook.lock().durability = durability;
                    return Ok(version);
                }
                let (lost, durability) =
                    expect!(response, CatalogResponse::Redo { lost, durability } => (lost, durability))?;
                upload.redo(lost, durability);
                sleep(PAUSE_PER_REDO * redos).await;
            }
            Error::unavailable("the catalog's leader can't reach the stores that this rank can")
        };
        self.fail(&format!("failed to publish ({failure})"));
        if closed_before {
            // An earlier receipt may still lead to a commit. Only the log can rule that out.
            self.leave().await?;
            let outcome = self.final_outcome(upload.publish()).await;
            return outcome.map_err(|error| if error.kind == ErrorKind::Denied { error } else { failure });
        }
        Err(failure)
    }
}

/// A rank whose credential is revoked can't ask what became of a receipt that it has sent.
fn admit_doubt(error: Error) -> Error {
    match error.kind {
        ErrorKind::Denied => error.context("the publish may have committed, but this rank can't find out"),
        _ => error,
    }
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
        let Some(Job { snapshot, base, options, replica_sums, outcome }) = job else { break };
        let publish = PublishId { group: rank.group, sequence };
        let mut upload = Upload::new(rank.clone(), publish, snapshot, base, history.take());
        let (result, ended) = tokio::select! {
            result = rank.publish(&mut upload, options, replica_sums) => (result, false),
            // The group may have ended just after this publish committed.
            _ = &mut attending => (rank.final_outcome(publish).await, true),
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
