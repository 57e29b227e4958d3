//! One voter's life, with no knowledge of sockets, files or the type of its state.

use std::{
    fmt::Display,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::FutureExt;
use openraft::{
    Config, ReadPolicy, SnapshotPolicy,
    async_runtime::WatchReceiver,
    raft::{AppendEntriesRequest, AppendError, linearizable_read::LinearizerOption},
};
use parking_lot::Mutex;
use reshard_base::{Error, NodeId, Result, decode, encode};
use tokio::{
    sync::{Notify, mpsc, watch},
    time::timeout,
};
use tokio_util::sync::CancellationToken;

use crate::{
    Leadership,
    election::Campaign,
    machine::Applier,
    message::{Appended, Envelope, Rejection, Request, Status},
    network::Network,
    peers::Peers,
    proposals::{MAX_QUEUED_PROPOSALS, Proposal},
    recovery::Entrance,
    silence::Silence,
    storage::Storage,
    types::{Raft, Snapshot, Types, unavailable},
    upkeep::Compaction,
};

const HEARTBEAT_MS: u64 = 100;
/// openraft refuses writes once its newest answered heartbeat was sent this long ago.
const LEASE_MS: u64 = 20_000;
/// The longest that a proposal, a read barrier or a change of membership waits.
const DEADLINE: Duration = Duration::from_secs(20);
/// How long a peer's message waits for this voter to start Raft.
const START_WAIT: Duration = Duration::from_secs(1);
const HANDOVER_WAIT: Duration = Duration::from_secs(2);

pub(crate) struct Member {
    pub peers: Peers,
    pub storage: Storage,
    pub applier: Applier,
    /// True from the start until this voter is known to hold every entry that it ever acknowledged.
    pub suspect: AtomicBool,
    pub silence: Silence,
    pub campaign: Mutex<Option<Arc<Campaign>>>,
    pub changing_members: tokio::sync::Mutex<()>,
    pub proposals: mpsc::Sender<Proposal>,
    pub leadership: watch::Sender<Leadership>,
    /// A peer is waiting for this voter to start Raft.
    pub wanted: Notify,
    pub stop: CancellationToken,
    raft: OnceLock<Raft>,
    started: CancellationToken,
    ended: CancellationToken,
}

pub(crate) fn stopped() -> Error {
    Error::unavailable("this voter has stopped")
}

impl Member {
    /// `seed` spreads this voter's elections apart from the others'.
    pub fn spawn(
        peers: Peers,
        storage: Storage,
        applier: Applier,
        compaction: Compaction,
        seed: u64,
    ) -> Arc<Self> {
        let (proposals, queue) = mpsc::channel(MAX_QUEUED_PROPOSALS);
        let member = Arc::new(Self {
            peers,
            storage,
            applier,
            suspect: AtomicBool::new(true),
            silence: Silence::default(),
            campaign: Mutex::default(),
            changing_members: tokio::sync::Mutex::default(),
            proposals,
            leadership: watch::Sender::new(Leadership::Following { leader: None }),
            wanted: Notify::new(),
            stop: CancellationToken::new(),
            raft: OnceLock::new(),
            started: CancellationToken::new(),
            ended: CancellationToken::new(),
        });
        tokio::spawn(member.clone().live(queue, compaction, seed));
        member
    }

    async fn live(self: Arc<Self>, queue: mpsc::Receiver<Proposal>, compaction: Compaction, seed: u64) {
        let _ended = self.ended.clone().drop_guard();
        tokio::select! {
            biased;
            () = self.stop.cancelled() => {}
            error = self.storage.failed() => tracing::error!("this voter has failed: {error}"),
            Err(error) = self.run(queue, compaction, seed).boxed() => self.storage.fail(error.context("Raft has stopped")),
        }
        self.stop.cancel();
        self.set_leadership(Leadership::Following { leader: None });
        if let Some(raft) = self.raft.get()
            && let Err(error) = raft.shutdown().await
        {
            tracing::warn!(%error, "Raft did not stop cleanly");
        }
        self.storage.close().await;
    }

    async fn run(
        self: &Arc<Self>,
        queue: mpsc::Receiver<Proposal>,
        compaction: Compaction,
        seed: u64,
    ) -> Result<()> {
        let entrance = self.enter().await?;
        let network = Network(Arc::downgrade(self));
        let raft =
            Raft::new(self.peers.id, config(compaction), network, self.storage.clone(), self.applier.clone());
        let raft = raft.await.map_err(unavailable)?;
        let raft = self.raft.get_or_init(|| raft);
        if let Entrance::Found(voters) = entrance {
            tracing::info!(voters = ?voters.values(), "founding the cluster");
            raft.initialize(voters).await.map_err(unavailable)?;
        }
        self.started.cancel();
        let chores = async {
            futures::join!(self.run_proposals(raft, queue), self.settle(), self.finish_changes());
            Ok(())
        };
        let elections = self.run_elections(raft, fastrand::Rng::with_seed(seed));
        futures::try_join!(self.watch_raft(raft), self.run_ticks(raft, compaction), elections, chores)
            .map(drop)
    }

    pub fn raft(&self) -> Result<&Raft> {
        if self.stop.is_cancelled() {
            return Err(stopped());
        }
        let raft = self.raft.get().filter(|_| self.started.is_cancelled());
        raft.ok_or_else(|| Error::unavailable("this voter is waiting to hear from the other voters"))
    }

    /// Waits a little, so that the first election of a new cluster doesn't fail for being early.
    pub async fn raft_soon(&self) -> Result<&Raft> {
        if !self.started.is_cancelled() {
            self.wanted.notify_one();
            _ = timeout(START_WAIT, self.started.cancelled()).await;
        }
        self.raft()
    }

    pub fn status(&self) -> Status {
        // Read first, so that a voter is never called trusted along with an older log.
        let suspect = self.suspect.load(SeqCst);
        let contents = self.storage.contents();
        Status {
            id: self.peers.id,
            address: self.peers.address.clone(),
            vote: contents.vote,
            last_log_id: contents.last_log_id(),
            membership: contents.membership(),
            suspect,
            wants_election: self.started.is_cancelled() && !self.silence.leader_works(),
        }
    }

    pub fn set_leadership(&self, next: Leadership) {
        if *self.leadership.borrow() != next {
            tracing::info!(leadership = ?next, "the leadership has changed");
            self.leadership.send_replace(next);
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
            outcome = timeout(DEADLINE, work) => {
                outcome.unwrap_or_else(|_| Err(Error::timeout(format!("the voters took over {DEADLINE:?}"))))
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
        let read_index = LinearizerOption::from(ReadPolicy::ReadIndex).with_wait_timeout(DEADLINE);
        self.as_leader(self.raft()?.ensure_linearizable(read_index)).await
    }

    /// Turns an encoded [`Envelope`] into its encoded reply.
    pub async fn answer(&self, message: Vec<u8>) -> Vec<u8> {
        let envelope = decode(&message, "a voter's request");
        drop(message);
        let reply = async { self.dispatch(envelope?).await };
        let reply = self.stop.run_until_cancelled(reply).await.unwrap_or_else(|| Err(stopped()));
        reply.unwrap_or_else(|error| encode(&Err::<(), _>(error)))
    }

    async fn dispatch(&self, Envelope { from, from_address, to, request }: Envelope) -> Result<Vec<u8>> {
        fn reply<T: serde::Serialize>(value: T) -> Vec<u8> {
            encode(&Ok::<T, Error>(value))
        }
        if to != Some(self.peers.id) && !matches!(request, Request::Status) {
            let (id, address) = (NodeId(self.peers.id), &self.peers.address);
            return Err(Error::unavailable(format!("the node at {address:?} is now {id}, another voter")));
        }
        self.peers.note_address(from, &from_address);
        Ok(match request {
            Request::Status => reply(self.status()),
            Request::Join => reply(self.admit(from, from_address).await?),
            Request::Vote(request) => reply(self.answer_vote(request).await?),
            Request::Append { request, heard } => reply(self.answer_append(request, heard).await?),
            Request::Snapshot { vote, meta, data } => {
                let install =
                    self.raft_soon().await?.install_full_snapshot(vote, Snapshot { meta, snapshot: data });
                reply(self.silence.during(install).await.map_err(unavailable)?)
            }
            Request::Transfer(request) => {
                reply(self.raft()?.handle_transfer_leader(request).await.map_err(unavailable)?)
            }
        })
    }

    async fn answer_append(&self, request: AppendEntriesRequest<Types>, heard: bool) -> Result<Appended> {
        let append = self.raft_soon().await?.append_entries(request);
        let result = self.silence.during(append).await.map_err(unavailable)?;
        if heard && !matches!(result, Err(AppendError::HigherVote(_))) {
            self.silence.heard_leader();
        }
        Ok(result.map_err(Rejection))
    }

    pub async fn shutdown(&self) {
        if let Ok(Err(error)) = timeout(HANDOVER_WAIT, self.hand_over()).await {
            tracing::debug!(%error, "stopping without a handover");
        }
        self.stop.cancel();
        self.ended.cancelled().await;
    }

    async fn hand_over(&self) -> Result<()> {
        self.leading()?;
        let raft = self.raft()?;
        let metrics = raft.metrics().borrow_watched().clone();
        let progress = |id: &u64| {
            let matched = metrics.replication.as_ref().and_then(|all| *all.get(id)?);
            (matched, metrics.heartbeat.as_ref().and_then(|all| Some(*(*all.get(id)?)?)))
        };
        let others = metrics.membership_config.voter_ids().filter(|&id| id != metrics.id);
        let Some(heir) = others.max_by_key(progress) else { return Ok(()) };
        raft.trigger().transfer_leader(heir).await.map_err(unavailable)?;
        let mut leadership = self.leadership.subscribe();
        _ = leadership.wait_for(|now| matches!(now, Leadership::Following { leader: Some(_) })).await;
        Ok(())
    }
}

fn config(compaction: Compaction) -> Arc<Config> {
    let config = Config {
        cluster_name: "reshard".into(),
        heartbeat_interval: HEARTBEAT_MS,
        // `election` decides when to campaign, so these two only set the lease.
        enable_elect: false,
        election_timeout_min: LEASE_MS - 1,
        election_timeout_max: LEASE_MS,
        install_snapshot_timeout: LEASE_MS,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(compaction.entries),
        max_in_snapshot_log_to_keep: compaction.tail().entries,
        backoff: Some(format!("{HEARTBEAT_MS}ms")),
        // Followers sync an entry while the leader does.
        broadcast_submitted_on_append: Some(true),
        // Safe only because of `recovery`.
        allow_log_reversion: Some(true),
        enable_leader_restore: Some(false),
        ..Config::default()
    };
    Arc::new(config.validate().expect("the settings are constants"))
}
