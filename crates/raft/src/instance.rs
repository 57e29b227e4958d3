//! The instance of openraft that a voter runs at present, and whether it leads.

use std::fmt::Display;

use openraft::{ReadPolicy, async_runtime::WatchReceiver, raft::linearizable_read::LinearizerOption};
use parking_lot::Mutex;
use reshard_base::{
    Error, Result,
    timing::{RAFT_DEADLINE, RAFT_START_WAIT},
};
use tokio::{
    sync::{Notify, watch},
    time::timeout,
};
use tokio_util::sync::CancellationToken;

use crate::{
    machine::Applier,
    types::{LeaderId, Types, unavailable},
};

pub(crate) type Raft = openraft::Raft<Types, Applier>;

/// Whether a voter leads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Leadership {
    /// It has applied every earlier leader's entries, and a quorum has answered it lately.
    Leading {
        /// Larger for each new leadership, and never shared by two. A leader that loses its quorum
        /// and gets it back with no election between has the same term again.
        term: u64,
    },
    /// It doesn't lead.
    Following {
        /// The address of a leader that it has heard lately.
        leader: Option<String>,
    },
}

pub(crate) fn stopped() -> Error {
    Error::unavailable("this voter has stopped")
}

pub(crate) struct Instance {
    /// It takes calls from an entrance to the next verdict.
    raft: watch::Sender<Option<Raft>>,
    pub leadership: watch::Sender<Leadership>,
    /// The last term that this voter has won and opened.
    pub opened: Mutex<Option<LeaderId>>,
    /// What keeps it from opening a term that it has won.
    pub obstacle: Mutex<Option<Error>>,
    /// A peer is waiting for this voter to start Raft.
    pub wanted: Notify,
    /// Keeps such peers in the order of their arrival. A `watch` wakes them in one that no seed decides.
    early_callers: tokio::sync::Mutex<()>,
    pub stop: CancellationToken,
}

impl Instance {
    pub fn new(leadership: watch::Sender<Leadership>) -> Self {
        let (raft, opened, obstacle, wanted, early_callers, stop) = Default::default();
        Self { raft, leadership, opened, obstacle, wanted, early_callers, stop }
    }

    /// Lets `raft` take calls.
    pub fn begin(&self, raft: Raft) {
        self.raft.send_replace(Some(raft));
    }

    /// Takes no more calls, and follows nobody.
    pub fn end(&self) {
        self.raft.send_replace(None);
        self.set_leadership(Leadership::Following { leader: None });
    }

    pub fn raft(&self) -> Result<Raft> {
        if self.stop.is_cancelled() {
            return Err(stopped());
        }
        let raft = self.raft.borrow().clone();
        raft.ok_or_else(|| Error::unavailable("this voter is waiting to hear from the other voters"))
    }

    /// Waits a little, so that the first election of a new cluster doesn't fail for being early.
    pub async fn raft_soon(&self) -> Result<Raft> {
        if !self.runs_raft() {
            self.wanted.notify_one();
            let in_turn = async {
                let _turn = self.early_callers.lock().await;
                _ = self.raft.subscribe().wait_for(Option::is_some).await;
            };
            _ = timeout(RAFT_START_WAIT, in_turn).await;
        }
        self.raft()
    }

    pub fn runs_raft(&self) -> bool {
        self.raft.borrow().is_some()
    }

    pub fn set_leadership(&self, next: Leadership) {
        if *self.leadership.borrow() != next {
            self.leadership.send_replace(next.clone());
            tracing::info!(leadership = ?next, "the leadership has changed");
        }
    }

    /// The term in which this voter leads.
    pub fn leading(&self) -> Result<u64> {
        match *self.leadership.borrow() {
            Leadership::Leading { term } => Ok(term),
            Leadership::Following { .. } => Err(Error::unavailable("this voter is not the leader")),
        }
    }

    /// Gives up on `work` at the deadline, or when this voter stops leading in `term`.
    pub async fn while_leading<T>(&self, term: u64, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut leadership = self.leadership.subscribe();
        tokio::select! {
            biased;
            outcome = timeout(RAFT_DEADLINE, work) => {
                outcome.unwrap_or_else(|_| Err(Error::timeout(format!("the voters took over {RAFT_DEADLINE:?}"))))
            }
            _ = leadership.wait_for(|now| *now != Leadership::Leading { term }) => {
                Err(Error::unavailable("this voter lost its quorum or its leadership"))
            }
        }
    }

    /// Makes a call to openraft that only a leader may make.
    pub async fn as_leader<T, E: Display>(&self, call: impl Future<Output = Result<T, E>>) -> Result<()> {
        self.while_leading(self.leading()?, async { call.await.map(drop).map_err(unavailable) }).await
    }

    pub async fn read_barrier(&self) -> Result<()> {
        // openraft shares a round of heartbeats among the reads that began before it was sent.
        let read_index = LinearizerOption::from(ReadPolicy::ReadIndex).with_wait_timeout(RAFT_DEADLINE);
        self.as_leader(self.raft()?.ensure_linearizable(read_index)).await
    }

    /// Makes the `favourite` the leader if it votes, and else the follower that is furthest ahead.
    pub async fn hand_over(&self, favourite: Option<u64>) -> Result<()> {
        self.leading()?;
        let raft = self.raft()?;
        let metrics = raft.metrics().borrow_watched().clone();
        let progress = |id: &u64| {
            let matched = metrics.replication.as_ref().and_then(|all| *all.get(id)?);
            (
                favourite == Some(*id),
                matched,
                metrics.heartbeat.as_ref().and_then(|all| Some(*(*all.get(id)?)?)),
            )
        };
        let others = metrics.membership_config.voter_ids().filter(|&id| id != metrics.id);
        let Some(heir) = others.max_by_key(progress) else { return Ok(()) };
        raft.trigger().transfer_leader(heir).await.map_err(unavailable)?;
        let mut leadership = self.leadership.subscribe();
        _ = leadership.wait_for(|now| matches!(now, Leadership::Following { leader: Some(_) })).await;
        Ok(())
    }
}
