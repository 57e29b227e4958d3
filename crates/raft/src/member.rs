//! One voter's life, with no knowledge of sockets, files or the type of its state.

use std::{
    fmt::Display,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::FutureExt;
use openraft::{
    Config, LogIdOptionExt, ReadPolicy, SnapshotPolicy,
    async_runtime::WatchReceiver,
    raft::{AppendEntriesRequest, AppendError, linearizable_read::LinearizerOption},
};
use parking_lot::Mutex;
use reshard_base::{
    Error, ErrorKind, NodeId, Result, Sighting, Stamp,
    timing::{RAFT_DEADLINE, RAFT_HEARTBEAT, RAFT_LEASE, RAFT_START_WAIT},
    wire::{decode, encode},
};
use tokio::{
    sync::{Notify, mpsc, watch},
    time::timeout,
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    Leadership,
    election::Campaign,
    inquiry::Verdict,
    links::Links,
    machine::Applier,
    message::{Account, Appended, Envelope, Rejection, Request, Status},
    network::Network,
    peers::{Peers, on_another_line},
    proposals::{MAX_QUEUED_PROPOSALS, Proposal},
    recovery::Entrance,
    silence::Silence,
    storage::Storage,
    types::{Id, LeaderId, Raft, Snapshot, Types, sole_voter, unavailable},
    upkeep::Compaction,
};

const HEARTBEAT_MS: u64 = RAFT_HEARTBEAT.as_millis() as u64;
const LEASE_MS: u64 = RAFT_LEASE.as_millis() as u64;
const HANDOVER_WAIT: Duration = Duration::from_secs(2);

pub(crate) struct Member {
    pub peers: Peers,
    pub storage: Storage,
    pub applier: Applier,
    /// True from the start until this voter is known to hold every entry that it ever acknowledged.
    pub suspect: AtomicBool,
    /// True once a leader has said that this voter was removed.
    pub is_removed: AtomicBool,
    /// The last term that this voter has won and opened.
    pub opened: Mutex<Option<LeaderId>>,
    /// The last voter that it has agreed to follow at an address that its log doesn't list.
    pub tolerated: Mutex<Option<(Id, String)>>,
    pub silence: Silence,
    pub links: Links,
    pub campaign: Mutex<Option<Arc<Campaign>>>,
    pub changing_members: tokio::sync::Mutex<()>,
    pub proposals: mpsc::Sender<Proposal>,
    pub leadership: watch::Sender<Leadership>,
    /// A peer is waiting for this voter to start Raft.
    pub wanted: Notify,
    pub stop: CancellationToken,
    /// The instance that takes calls, from an entrance to the next verdict.
    raft: watch::Sender<Option<Raft>>,
    ended: CancellationToken,
}

/// What a voter's task keeps from one instance of Raft to the next.
struct Tenure {
    random: fastrand::Rng,
    compaction: Compaction,
    /// Set as soon as there is an instance to stop.
    raft: Option<Raft>,
    /// The instance's clones of the storage.
    users: TaskTracker,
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
        leadership: watch::Sender<Leadership>,
        seed: u64,
    ) -> Arc<Self> {
        let (proposals, queue) = mpsc::channel(MAX_QUEUED_PROPOSALS);
        peers.set_line(storage.contents().standing.lineage.tip());
        let member = Arc::new(Self {
            peers,
            storage,
            applier,
            suspect: AtomicBool::new(true),
            is_removed: AtomicBool::new(false),
            opened: Mutex::default(),
            tolerated: Mutex::default(),
            silence: Silence::default(),
            links: Links::default(),
            campaign: Mutex::default(),
            changing_members: tokio::sync::Mutex::default(),
            proposals,
            leadership,
            wanted: Notify::new(),
            stop: CancellationToken::new(),
            raft: watch::Sender::new(None),
            ended: CancellationToken::new(),
        });
        tokio::spawn(member.clone().live(queue, compaction, seed));
        member
    }

    async fn live(self: Arc<Self>, mut queue: mpsc::Receiver<Proposal>, compaction: Compaction, seed: u64) {
        let _ended = self.ended.clone().drop_guard();
        let mut tenure = Tenure {
            random: fastrand::Rng::with_seed(seed),
            compaction,
            raft: None,
            users: TaskTracker::new(),
        };
        tokio::select! {
            biased;
            () = self.stop.cancelled() => {}
            () = self.follow_rumours() => {}
            error = self.storage.failed() => tracing::error!("this voter has failed: {error}"),
            Err(error) = self.serve(&mut tenure, &mut queue).boxed() => self.storage.fail(error.context("Raft has stopped")),
        }
        self.stop.cancel();
        self.leave_raft(&mut tenure).await;
        self.storage.close().await;
    }

    /// Runs Raft, and starts over after each verdict. Returns only with an error.
    async fn serve(
        self: &Arc<Self>,
        tenure: &mut Tenure,
        queue: &mut mpsc::Receiver<Proposal>,
    ) -> Result<()> {
        loop {
            let verdict = tokio::select! {
                biased;
                verdict = self.inquire() => verdict,
                verdict = self.run(tenure, queue) => verdict?,
            };
            self.leave_raft(tenure).await;
            // Nothing of the old instance, such as a snapshot that is being saved, may reach a new log.
            tenure.users.close();
            tenure.users.wait().await;
            while queue.try_recv().is_ok() {}
            self.obey(verdict).await?;
            self.peers.set_line(self.status().lineage.tip());
        }
    }

    async fn run(
        self: &Arc<Self>,
        tenure: &mut Tenure,
        queue: &mut mpsc::Receiver<Proposal>,
    ) -> Result<Verdict> {
        let (founders, checked) = match self.enter(tenure.random.u64(1..)).await? {
            Entrance::Overruled(verdict) => return Ok(verdict),
            Entrance::Recover => (None, false),
            Entrance::Alone => (None, true),
            Entrance::Found(voters) => (Some(voters), true),
        };
        let (network, storage) = (Network(Arc::downgrade(self)), self.storage.lend(&tenure.users));
        let applier = self.applier.with_storage(storage.clone());
        let raft = Raft::new(self.peers.id, config(tenure.compaction), network, storage, applier);
        let raft = &*tenure.raft.insert(raft.await.map_err(unavailable)?);
        if let Some(voters) = founders {
            tracing::info!(voters = ?voters.values(), "founding the cluster");
            raft.initialize(voters).await.map_err(unavailable)?;
        }
        self.raft.send_replace(Some(raft.clone()));
        let chores = async {
            futures::join!(
                self.run_proposals(raft, queue),
                self.settle(),
                self.finish_changes(),
                self.run_ticks(raft),
                self.try_links(raft)
            );
            Ok(())
        };
        let upkeep = async {
            futures::try_join!(self.watch_raft(raft), self.run_compaction(raft, tenure.compaction), chores)
        };
        let names = tenure.random.fork();
        tokio::select! {
            biased;
            Err(error) = upkeep => Err(error),
            rival = self.open_reigns(raft, names) => rival.map(|rival| self.give_way_to(rival)),
            () = self.displaced() => Ok(Verdict::Reenter),
            ended = self.run_elections(raft, &mut tenure.random, checked) => ended.map(|()| Verdict::Reenter),
        }
    }

    async fn leave_raft(&self, tenure: &mut Tenure) {
        self.raft.send_replace(None);
        self.set_leadership(Leadership::Following { leader: None });
        self.suspect.store(true, SeqCst);
        if let Some(raft) = &tenure.raft
            && let Err(error) = raft.shutdown().await
        {
            tracing::warn!(%error, "Raft did not stop cleanly");
        }
        tenure.raft = None;
        self.silence.give_up();
        *self.campaign.lock() = None;
        *self.opened.lock() = None;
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
        let line = self.peers.line();
        if !self.runs_raft() {
            self.wanted.notify_one();
            _ = timeout(RAFT_START_WAIT, self.raft.subscribe().wait_for(Option::is_some)).await;
        }
        let raft = self.raft()?;
        // The caller's message was meant for the line that this voter was on.
        if self.peers.line() == line { Ok(raft) } else { Err(on_another_line(&self.peers.address)) }
    }

    fn runs_raft(&self) -> bool {
        self.raft.borrow().is_some()
    }

    pub fn status(&self) -> Status {
        // Read first, so that a voter is never called trusted along with an older log.
        let suspect = self.suspect.load(SeqCst);
        let applied = self.applier.applied.lock().last;
        let (reach, is_barred) = (self.applier.state.reach(), self.bar().is_some());
        let contents = self.storage.contents();
        let (membership, lineage) = (contents.membership(), contents.standing.lineage.clone());
        // For a moment after a log has been dropped, the state is still that of the old one.
        let applied = applied.filter(|_| applied <= contents.last_log_id());
        let entries = contents.proven_count().max(applied.next_index());
        let (vote, last_log_id) = (contents.vote, contents.last_log_id());
        let (is_copy, is_blank) = (contents.is_copy, contents.is_blank);
        drop(contents);
        Status {
            id: self.peers.id,
            address: self.peers.address.clone(),
            process: self.peers.process,
            claims: self.peers.claims(),
            vote,
            last_log_id,
            committed: Stamp {
                line: lineage.line_at(entries),
                entries,
                alone: sole_voter(&membership).is_some(),
                reach,
                reign: self.reign_at(entries).unwrap_or_default(),
            },
            membership,
            lineage,
            suspect,
            is_copy,
            is_blank,
            wants_election: self.runs_raft() && !self.silence.leader_works(),
            is_barred,
        }
    }

    /// The newer of what this voter's log and its node have seen.
    fn account(&self) -> Account {
        let (status, by_node) = (self.status(), (self.peers.own_sighting)());
        // A later era stops every voter that hears of it, so a force stays unseen until it is known to be needed.
        if status.lineage.is_newly_forced() {
            return Account { id: status.id, sighting: by_node, status: None };
        }
        let voters = status.membership.nodes().map(|(&id, listed)| self.peers.locate(id, listed)).collect();
        let is_ahead =
            by_node.stamp.line.era > status.lineage.era || status.suspect && !self.covers(by_node.stamp);
        let sighting = if is_ahead { by_node } else { Sighting { stamp: status.committed, voters } };
        let sighting = self.bar().filter(|rival| self.lacks(rival.stamp)).unwrap_or(sighting);
        Account { id: status.id, sighting, status: Some(status) }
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

    /// Turns an encoded [`Envelope`] into its encoded reply.
    pub async fn answer(&self, message: Vec<u8>) -> Vec<u8> {
        let envelope = decode(&message, "a voter's request");
        drop(message);
        let reply = async { self.dispatch(envelope?).await };
        let reply = self.stop.run_until_cancelled(reply).await.unwrap_or_else(|| Err(self.why_stopped()));
        reply.unwrap_or_else(|error| encode(&Err::<(), _>(error)))
    }

    fn why_stopped(&self) -> Error {
        match self.storage.failed().now_or_never() {
            Some(error) if error.kind == ErrorKind::Full => error,
            _ => stopped(),
        }
    }

    async fn dispatch(
        &self,
        Envelope { from, from_address, to, line, request }: Envelope,
    ) -> Result<Vec<u8>> {
        fn reply<T: serde::Serialize>(value: T) -> Vec<u8> {
            encode(&Ok::<T, Error>(value))
        }
        let (is_in_line, asks_status) = (line == self.peers.line(), request.is_question());
        // Whoever sends a sole voter more than a question believes that it is not alone.
        if !is_in_line || !asks_status && !self.runs_raft() {
            self.peers.note_contact(&from_address);
        }
        if !is_in_line && !asks_status {
            return Err(on_another_line(&self.peers.address));
        }
        if to != Some(self.peers.id) && !asks_status {
            let (id, address) = (NodeId(self.peers.id), &self.peers.address);
            return Err(Error::unavailable(format!("the node at {address:?} is now {id}, another voter")));
        }
        if !asks_status && !matches!(request, Request::Join) {
            self.check_rumour()?;
            self.recognize(from, &from_address, matches!(request, Request::Vote(_))).await?;
        }
        Ok(match request {
            Request::Status => reply(self.account()),
            Request::Claim => {
                if is_in_line {
                    self.hear_claim(from, &from_address).await;
                }
                reply(self.account())
            }
            Request::Echo(bytes) => reply(bytes),
            Request::CallBack => {
                reply(self.peers.account_at(&from_address).await.is_ok_and(|it| it.id == from))
            }
            Request::Join => reply(self.admit(from, from_address).await?),
            Request::Vote(request) => reply(self.answer_vote(request).await?),
            Request::Append { request, heard } => reply(self.answer_append(request, heard).await?),
            Request::Snapshot { vote, meta, data } => {
                let raft = self.raft_soon().await?;
                let install = raft.install_full_snapshot(vote, Snapshot { meta, snapshot: data });
                reply(self.silence.during(install).await.map_err(unavailable)?)
            }
            Request::Transfer(request) => {
                reply(self.raft()?.handle_transfer_leader(request).await.map_err(unavailable)?)
            }
        })
    }

    async fn answer_append(&self, request: AppendEntriesRequest<Types>, heard: bool) -> Result<Appended> {
        let raft = self.raft_soon().await?;
        let append = raft.append_entries(request);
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
        // `upkeep` decides when to take a snapshot.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: compaction.tail().entries,
        // The pause doesn't grow, since the log isn't purged during one.
        backoff: Some(format!("{HEARTBEAT_MS}ms ...{HEARTBEAT_MS}ms")),
        // Followers sync an entry while the leader does.
        broadcast_submitted_on_append: Some(true),
        // Safe only because of `recovery`.
        allow_log_reversion: Some(true),
        enable_leader_restore: Some(false),
        ..Config::default()
    };
    Arc::new(config.validate().expect("the settings are constants"))
}
