//! One voter's life, with no knowledge of sockets, files or the type of its state.

use std::{
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use futures::FutureExt;
use openraft::{
    Config, LogIdOptionExt, SnapshotPolicy,
    raft::{AppendEntriesRequest, AppendError},
};
use reshard_base::{
    Error, ErrorKind, NodeId, Result,
    timing::{RAFT_HEARTBEAT, RAFT_LEASE},
    wire::{decode, encode},
};
use tokio::{sync::mpsc, time::timeout};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    election::Elections,
    identity::Identities,
    inquiry::{Inquiry, Verdict},
    instance::{Raft, stopped},
    limping::Watch,
    links::Links,
    local::Local,
    membership::MembershipChanges,
    message::{Appended, Envelope, Rejection, Request},
    network::Network,
    opening::Opening,
    peers::on_another_line,
    proposals::{Proposal, Proposals},
    recovery::{Entrance, Recovery},
    rumours::Rumours,
    types::{Snapshot, Types, unavailable},
    upkeep::{Compaction, Upkeep},
};

const HEARTBEAT_MS: u64 = RAFT_HEARTBEAT.as_millis() as u64;
const LEASE_MS: u64 = RAFT_LEASE.as_millis() as u64;
const HANDOVER_WAIT: Duration = Duration::from_secs(2);
/// How much of that it spends on asking who should follow it. It still leads meanwhile.
const HEIRS_ANSWER_WITHIN: Duration = Duration::from_millis(300);

/// Runs the parts of a voter, and passes each message to its part. A part knows only those that are listed before it.
pub(crate) struct Member {
    pub local: Arc<Local>,
    rumours: Arc<Rumours>,
    identities: Arc<Identities>,
    pub links: Arc<Links>,
    elections: Arc<Elections>,
    inquiry: Arc<Inquiry>,
    pub recovery: Recovery,
    pub changes: MembershipChanges,
    pub proposals: Proposals,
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

impl Member {
    /// `seed` spreads this voter's elections apart from the others'.
    pub fn spawn(local: Local, compaction: Compaction, seed: u64) -> Arc<Self> {
        let local = Arc::new(local);
        let rumours = Arc::new(Rumours::new(local.clone()));
        let identities = Arc::new(Identities::new(local.clone()));
        let links = Arc::new(Links::new(local.clone()));
        let inquiry = Arc::new(Inquiry {
            local: local.clone(),
            identities: identities.clone(),
            rumours: rumours.clone(),
        });
        let (proposals, queue) = Proposals::new(local.clone());
        let member = Arc::new(Self {
            elections: Arc::new(Elections::new(local.clone(), rumours.clone(), links.clone())),
            recovery: Recovery::new(local.clone(), identities.clone(), inquiry.clone()),
            changes: MembershipChanges::new(local.clone()),
            ended: CancellationToken::new(),
            local,
            rumours,
            identities,
            links,
            inquiry,
            proposals,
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
            () = self.local.instance.stop.cancelled() => {}
            () = self.rumours.follow() => {}
            error = self.local.log.storage.failed() => tracing::error!("this voter has failed: {error}"),
            Err(error) = self.serve(&mut tenure, &mut queue).boxed() => self.local.log.storage.fail(error.context("Raft has stopped")),
        }
        self.local.instance.stop.cancel();
        self.leave_raft(&mut tenure).await;
        self.local.log.storage.close().await;
    }

    /// Runs Raft, and starts over after each verdict. Returns only with an error.
    async fn serve(&self, tenure: &mut Tenure, queue: &mut mpsc::Receiver<Proposal>) -> Result<()> {
        loop {
            let verdict = tokio::select! {
                biased;
                verdict = self.inquiry.inquire() => verdict,
                verdict = self.run(tenure, queue) => verdict?,
            };
            self.leave_raft(tenure).await;
            // Nothing of the old instance, such as a snapshot that is being saved, may reach a new log.
            tenure.users.close();
            tenure.users.wait().await;
            while queue.try_recv().is_ok() {}
            self.inquiry.obey(verdict).await?;
            self.local.peers.set_line(self.local.status().lineage.tip());
        }
    }

    async fn run(&self, tenure: &mut Tenure, queue: &mut mpsc::Receiver<Proposal>) -> Result<Verdict> {
        let (founders, checked) = match self.recovery.enter(tenure.random.u64(1..)).await? {
            Entrance::Overruled(verdict) => return Ok(verdict),
            Entrance::Recover => (None, false),
            Entrance::Alone => (None, true),
            Entrance::Found(voters) => (Some(voters), true),
        };
        let (network, storage) = (self.network(), self.local.log.storage.lend(&tenure.users));
        let applier = self.local.log.applier.with_storage(storage.clone());
        let raft = Raft::new(self.local.peers.id, config(tenure.compaction), network, storage, applier);
        let raft = &*tenure.raft.insert(raft.await.map_err(unavailable)?);
        if let Some(voters) = founders {
            tracing::info!(voters = ?voters.values(), "founding the cluster");
            raft.initialize(voters).await.map_err(unavailable)?;
        }
        self.local.instance.begin(raft.clone());
        let upkeep = Upkeep { local: &self.local, links: &self.links };
        let opening = Opening { local: &self.local, elections: &self.elections, inquiry: &self.inquiry };
        let chores = async {
            futures::join!(
                self.proposals.run(raft, queue),
                self.recovery.settle(),
                self.changes.finish_changes(),
                upkeep.run_ticks(raft),
                Watch::run(&self.local, raft),
                self.links.try_links(raft)
            );
            Ok(())
        };
        let kept_up = async {
            futures::try_join!(
                upkeep.watch_raft(raft),
                upkeep.run_compaction(raft, tenure.compaction),
                chores
            )
        };
        let names = tenure.random.fork();
        tokio::select! {
            biased;
            Err(error) = kept_up => Err(error),
            rival = opening.open_reigns(raft, names) => rival.map(|rival| self.inquiry.give_way_to(rival)),
            () = self.identities.displaced() => Ok(Verdict::Reenter),
            ended = self.elections.run_elections(raft, &mut tenure.random, checked) => ended.map(|()| Verdict::Reenter),
        }
    }

    fn network(&self) -> Network {
        Network {
            local: Arc::downgrade(&self.local),
            rumours: Arc::downgrade(&self.rumours),
            links: Arc::downgrade(&self.links),
            elections: Arc::downgrade(&self.elections),
        }
    }

    async fn leave_raft(&self, tenure: &mut Tenure) {
        self.local.instance.end();
        self.local.suspect.store(true, SeqCst);
        if let Some(raft) = &tenure.raft
            && let Err(error) = raft.shutdown().await
        {
            tracing::warn!(%error, "Raft did not stop cleanly");
        }
        tenure.raft = None;
        self.local.silence.give_up();
        self.elections.give_up();
        *self.local.instance.opened.lock() = None;
        *self.local.instance.obstacle.lock() = None;
    }

    /// Turns an encoded [`Envelope`] into its encoded reply.
    pub async fn answer(&self, message: Vec<u8>) -> Vec<u8> {
        let envelope = decode(&message, "a voter's request");
        drop(message);
        let reply = async { self.dispatch(envelope?).await };
        let reply = self
            .local
            .instance
            .stop
            .run_until_cancelled(reply)
            .await
            .unwrap_or_else(|| Err(self.why_stopped()));
        reply.unwrap_or_else(|error| encode(&Err::<(), _>(error)))
    }

    fn why_stopped(&self) -> Error {
        match self.local.log.storage.failed().now_or_never() {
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
        let (is_in_line, asks_status) = (line == self.local.peers.line(), request.is_question());
        // Whoever sends a sole voter more than a question believes that it is not alone.
        if !is_in_line || !asks_status && !self.local.instance.runs_raft() {
            self.local.peers.note_contact(&from_address);
        }
        if !is_in_line && !asks_status {
            return Err(on_another_line(&self.local.peers.address));
        }
        if to != Some(self.local.peers.id) && !asks_status {
            let (id, address) = (NodeId(self.local.peers.id), &self.local.peers.address);
            return Err(Error::unavailable(format!("the node at {address:?} is now {id}, another voter")));
        }
        if !asks_status && !matches!(request, Request::Join) {
            self.rumours.check()?;
            self.identities.recognize(from, &from_address, matches!(request, Request::Vote(_))).await?;
        }
        Ok(match request {
            Request::Status => reply(self.local.account()),
            Request::Claim => {
                if is_in_line {
                    self.identities.hear_claim(from, &from_address).await;
                }
                reply(self.local.account())
            }
            Request::Echo(bytes) => reply(bytes),
            Request::CallBack => {
                reply(self.local.peers.account_at(&from_address).await.is_ok_and(|it| it.id == from))
            }
            Request::Join => reply(self.changes.admit(from, from_address).await?),
            Request::Vote(request) => reply(self.elections.answer_vote(request).await?),
            Request::Append { request, heard } => reply(self.answer_append(request, heard).await?),
            Request::Snapshot { vote, meta, data } => {
                let raft = self.local.raft_soon().await?;
                let install = raft.install_full_snapshot(vote, Snapshot { meta, snapshot: data });
                reply(self.local.silence.during(install).await.map_err(unavailable)?)
            }
            Request::Transfer(request) => {
                reply(self.local.instance.raft()?.handle_transfer_leader(request).await.map_err(unavailable)?)
            }
        })
    }

    async fn answer_append(&self, request: AppendEntriesRequest<Types>, heard: bool) -> Result<Appended> {
        let raft = self.local.raft_soon().await?;
        let append = raft.append_entries(request);
        let result = self.local.silence.during(append).await.map_err(unavailable)?;
        if heard && !matches!(result, Err(AppendError::HigherVote(_))) {
            self.local.silence.heard_leader();
        }
        Ok(result.map_err(Rejection))
    }

    /// Prefers the voter that started last, among those that are up to date. A rolling restart is done with that one.
    async fn hand_over(&self) -> Result<()> {
        self.local.instance.leading()?;
        let (own, mut others) = (self.local.status(), Default::default());
        _ = timeout(HEIRS_ANSWER_WITHIN, self.local.peers.survey(&own.membership, &mut others, |_| false))
            .await;
        let fit = others.values().filter(|it| {
            !it.suspect && !it.is_barred && it.last_log_id.next_index() >= own.committed.entries
        });
        self.local.instance.hand_over(fit.min_by_key(|it| it.running_for).map(|it| it.id)).await
    }

    pub async fn shutdown(&self) {
        if let Ok(Err(error)) = timeout(HANDOVER_WAIT, self.hand_over()).await {
            tracing::debug!(%error, "stopping without a handover");
        }
        self.local.instance.stop.cancel();
        self.ended.cancelled().await;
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
