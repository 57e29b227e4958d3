//! A voter's side of the catalog: it passes each request to the leader's task, and adds what only a voter knows.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod access;
mod agenda;
mod answers;
mod backlog;
mod callbacks;
mod consensus;
mod direct_reads;
mod duplicate_ids;
mod fencing;
mod health;
mod lead;
mod passing;
mod removals;
mod revocations;
mod upgrade;
mod witness;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use access::Asked;
use agenda::Input;
pub use consensus::Consensus;
pub(crate) use consensus::CurrentVoter;
use futures::FutureExt;
use reshard_base::{
    Era, Error, ErrorKind, FeatureLevels, NodeId, Result, Stamp,
    timing::{ATTEND_KEEPALIVE, KEEPALIVE, PATIENCE},
    wire::decode,
};
use reshard_catalog::{Catalog, Command, Outcome};
use reshard_leader::{Call, Event};
use reshard_net::{Access, Connection, Role};
use reshard_raft::{Frozen, Leadership, Machine, Saved};
use reshard_session::{CatalogCall, CatalogReply, Errand, Session, patience_for};
use reshard_wire::{
    NodeStats,
    change::{ArchiveChange, Change},
    message::{CatalogRequest, CatalogResponse},
};
use tokio::sync::{mpsc, oneshot};

use crate::clients::Visit;

/// How many stores a caller is told of, for the day that all voters have moved.
const STORES_NAMED: usize = 4;

/// The catalog, as Raft's state machine.
#[derive(Default)]
pub(crate) struct Replicated(Catalog);

impl Machine for Replicated {
    type Command = Logged;
    type Outcome = Result<Outcome>;

    fn apply(&mut self, Logged(command): Logged) -> Result<Outcome> {
        self.0.apply(command)
    }

    fn freeze(&self) -> Frozen {
        let catalog = self.0.clone();
        Box::new(move || catalog.to_stored())
    }

    fn note_force(&mut self, era: Era, in_doubt: Vec<Logged>) {
        self.0.force(era, in_doubt.into_iter().map(|Logged(command)| command));
    }

    fn note_restore(&mut self) {
        self.0.forget_clients();
        self.0.stop_archives();
    }

    fn reach(&self) -> u64 {
        self.0.reach()
    }

    fn witnesses(&self) -> BTreeMap<NodeId, String> {
        self.0.stores.iter().map(|(id, store)| (*id, store.address.clone())).collect()
    }
}

impl Saved for Replicated {
    fn save(&self) -> Vec<u8> {
        self.0.to_stored()
    }

    fn load(saved: &[u8]) -> Result<Self> {
        Catalog::from_stored(saved).map(Self)
    }
}

/// A command, as Raft's log keeps it.
#[derive(Clone, Debug)]
pub(crate) struct Logged(Command);

impl Saved for Logged {
    fn save(&self) -> Vec<u8> {
        self.0.to_stored()
    }

    fn load(saved: &[u8]) -> Result<Self> {
        Command::from_stored(saved).map(Self)
    }
}

pub(crate) struct CatalogServer {
    pub voter: Arc<dyn Consensus>,
    address: String,
    session: Arc<Session>,
    routes: Arc<passing::Routes>,
    /// Holds at most one request and one hang-up for each call.
    inputs: mpsc::UnboundedSender<Input>,
    backlog: backlog::Backlog,
    calls: AtomicU64,
    traffic: Arc<Traffic>,
    direct: direct_reads::DirectReaders,
    answers: answers::Answers,
    polls: Arc<removals::Polls>,
    founders: upgrade::Founders,
    credentials: revocations::VoterCredentials,
    duplicate_ids: duplicate_ids::DuplicateIds,
    callbacks: Arc<callbacks::Callbacks>,
    witness: witness::Witness,
    /// Whether it belongs to a job that has named no archive.
    pub refuses_archives: AtomicBool,
}

/// Messages to and from the catalog, heartbeats aside.
#[derive(Default)]
struct Traffic {
    messages: AtomicU64,
    bytes: AtomicU64,
}

impl Traffic {
    /// Counts one request and its answer.
    fn count(&self, bytes: u64) {
        self.messages.fetch_add(2, Relaxed);
        self.bytes.fetch_add(bytes, Relaxed);
    }
}

fn frame_bytes(traffic: reshard_net::Traffic) -> u64 {
    traffic.sent + traffic.received
}

impl CatalogServer {
    /// Gives the server, and the task that leads whenever its voter does.
    pub fn new(
        voter: Arc<dyn Consensus>,
        address: String,
        session: Arc<Session>,
    ) -> (Self, impl Future<Output = ()> + Send + use<>) {
        let (inputs, receiver) = mpsc::unbounded_channel();
        let traffic = Arc::<Traffic>::default();
        let routes = Arc::new(passing::Routes::new(session.clone(), traffic.clone()));
        let duplicate_ids = duplicate_ids::DuplicateIds::new(voter.clone(), routes.clone());
        let witness = witness::Witness::new(voter.clone(), routes.clone(), address.clone());
        let backlog = backlog::Backlog::default();
        let (environment, polls) = (session.environment.clone(), Arc::<removals::Polls>::default());
        let lead =
            lead::run(environment, voter.clone(), routes.clone(), backlog.clone(), polls.clone(), receiver);
        let callbacks = Arc::new(callbacks::Callbacks::new(routes.clone()));
        let lead = futures::future::join(lead, callbacks.clone().run()).map(drop);
        let (calls, direct, answers, credentials) = Default::default();
        (
            Self {
                voter,
                address,
                session,
                routes,
                inputs,
                backlog,
                calls,
                traffic,
                direct,
                answers,
                polls,
                founders: Default::default(),
                credentials,
                duplicate_ids,
                callbacks,
                witness,
                refuses_archives: AtomicBool::new(false),
            },
            lead,
        )
    }

    pub fn report(&self, stats: &mut NodeStats) {
        let (messages, bytes) = self.voter.traffic();
        (stats.voter, stats.leader) = (true, self.leads());
        stats.catalog_messages = messages + self.traffic.messages.load(Relaxed);
        stats.catalog_bytes = bytes + self.traffic.bytes.load(Relaxed);
        stats.log_entries = self.voter.log_entries();
    }

    pub async fn serve(&self, mut connection: Connection, visit: &Visit) -> Result<()> {
        loop {
            let before = frame_bytes(connection.frame_bytes());
            let Some(CatalogCall {
                seen,
                errand,
                wants_stores,
                may_wait,
                keepalive_ms,
                #[cfg(feature = "pretend")]
                pretended_weight,
            }) = connection.next_known_request(CatalogReply::refusal).await?
            else {
                return Ok(());
            };
            if let Err(error) = visit.check(self.voter.read(Catalog::feature_level)) {
                connection.send(&CatalogReply::refusal(error)).await?;
                continue;
            }
            let asked = match errand {
                Errand::Ask(request) => {
                    visit.note_call(&request);
                    Ok(Asked::directly(
                        &connection,
                        request.into_owned(),
                        frame_bytes(connection.frame_bytes()) - before,
                    ))
                }
                Errand::Around { leader, signed } if self.follows(&leader) => {
                    let passed = self.pass_on(&leader, connection.peer().to_string(), seen, signed);
                    let reply = connection.working(passed).await?;
                    connection.send(&reply).await?;
                    continue;
                }
                Errand::Around { signed, .. } => {
                    self.open_signed(&signed, connection.peer().to_string(), None)
                }
                Errand::PassedOn { by, from, signed } => connection
                    .peer_access()
                    .require(Role::Node)
                    .and_then(|()| self.open_signed(&signed, from, Some(by))),
                Errand::Successor { of } => {
                    let reply = connection.working(self.successor_of(&of)).await?;
                    connection.send(&reply).await?;
                    continue;
                }
                Errand::AskNode { address, request } => {
                    let response = match connection.peer_access().require(Role::Node) {
                        Ok(()) => connection.working(self.ask_for_leader(&address, &request)).await?,
                        Err(error) => Err(error),
                    };
                    connection.send(&CatalogReply::unstamped(response, Vec::new())).await?;
                    continue;
                }
            };
            let counted = !asked.as_ref().is_ok_and(|asked| is_heartbeat(&asked.request));
            let is_lifeline =
                asked.as_ref().is_ok_and(|it| matches!(it.request, CatalogRequest::Lifeline(_)));
            let call = Call(self.calls.fetch_add(1, Relaxed));
            let reply = match asked {
                Ok(_) if may_wait && self.backlog.is_too_long() => {
                    CatalogReply::unstamped(Ok(CatalogResponse::Later), Vec::new())
                }
                Ok(asked) => self.reply(&mut connection, call, seen, asked, keepalive_ms).await?,
                Err(error) => CatalogReply::unstamped(Err(error), Vec::new()),
            };
            #[cfg(feature = "pretend")]
            if let (Some(weight), Ok(CatalogResponse::Committed { .. })) = (pretended_weight, &reply.response)
            {
                _ = connection.working(self.voter.propose_at_level(Command::PretendToCount(weight))).await?;
            }
            let feature_level = self.voter.read(Catalog::feature_level);
            let is_leaders = reply.sighting.stamp != Stamp::default();
            let stores = if wants_stores && is_leaders { self.some_stores(call) } else { Vec::new() };
            connection
                .send(&CatalogReply {
                    revocations: self.take_in_revocations(),
                    stores,
                    feature_level,
                    ..reply
                })
                .await?;
            if is_lifeline {
                return self.keep_lifeline(connection, call).await;
            }
            if counted {
                self.traffic.count(frame_bytes(connection.frame_bytes()) - before);
            }
        }
    }

    /// The addresses of a few stores that don't vote. Each call gets others, so that no store is asked by everyone.
    fn some_stores(&self, Call(turn): Call) -> Vec<String> {
        let voters = self.voter.voters();
        self.voter.read(|catalog| {
            let plain = catalog.stores.iter().filter(|(id, _)| voters.iter().all(|voter| voter.id != **id));
            let count = plain.clone().count();
            let chosen = plain.cycle().skip(turn as usize % count.max(1)).take(count.min(STORES_NAMED));
            chosen.map(|(_, store)| store.address.clone()).collect()
        })
    }

    /// Only the peer's own hang-up tells the leader that it has died.
    async fn keep_lifeline(&self, mut connection: Connection, call: Call) -> Result<()> {
        let event =
            if connection.is_closed_by_peer().await { Event::Hangup(call) } else { Event::Severed(call) };
        _ = self.inputs.send(Input::new(call, event, None));
        Ok(())
    }

    /// Fails only if the connection does.
    async fn reply(
        &self,
        connection: &mut Connection,
        call: Call,
        seen: Stamp,
        mut asked: Asked,
        keepalive_ms: Option<u32>,
    ) -> Result<CatalogReply> {
        let by_hash = matches!(asked.request, CatalogRequest::ByHash(_));
        if let CatalogRequest::ByHash(request) = &asked.request {
            match decode(request, "a request") {
                Ok(request) => asked.request = request,
                Err(error) => return Ok(CatalogReply::refusal(error)),
            }
        }
        let heard =
            if let CatalogRequest::Resolve { heard, .. } = &asked.request { heard.clone() } else { None };
        let refused = |error| Ok(CatalogReply::unstamped(Err(error), Vec::new()));
        let subjects = match self.admit(&asked) {
            Ok(subjects) => subjects,
            Err(error) => return refused(error),
        };
        // A credential with a scope is refused below.
        if matches!(asked.request, CatalogRequest::ArchivedModels)
            && !asked.access.scope.is_limited()
            && let models = self.voter.read(Catalog::archived_models)
            && !models.is_empty()
        {
            return Ok(CatalogReply::unstamped(Ok(CatalogResponse::Names(models)), Vec::new()));
        }
        if let Some(refusal) = self.check_history(seen, &asked) {
            return Ok(refusal);
        }
        let Asked { request, access, from, through, .. } = asked;
        if let Err(error) = connection.working(Box::pin(self.check_scope(&access.scope, &subjects))).await? {
            return refused(error);
        }
        // The leader asks only voters and stores, and a stager could claim the address of one.
        if let CatalogRequest::Heartbeat(beat) = &request
            && access.covers(Role::Node)
        {
            if let Err(error) = connection.working(Box::pin(self.duplicate_ids.check(beat))).await? {
                return refused(error);
            }
            self.routes.note(&beat.peer.address, through.as_deref());
            self.note_credential(beat, access.credential_id);
            if let Err(error) = self.callbacks.check(beat) {
                return refused(error);
            }
            if let Err(error) = connection.working(Box::pin(self.note_founder(beat))).await? {
                return refused(error);
            }
        }
        if let CatalogRequest::Versions { model, polled: Some(version) } = &request
            && self
                .voter
                .read(|catalog| catalog.model(model).is_ok_and(|it| it.versions.contains_key(version)))
        {
            self.polls.note_question(model, *version);
        }
        let direct = self.begins_direct_read(&request);
        // After a force, a new archive may begin with a revert.
        let is_revert = sets_archive(&request)
            || matches!(request, CatalogRequest::Revert { .. } | CatalogRequest::Promote { .. });
        let keepalive = keepalive(&request).max(Duration::from_millis(keepalive_ms.unwrap_or(0).into()));
        let response = connection.working_at(keepalive, self.answer(call, seen, request, access)).await;
        let mut response = response.inspect_err(|_| self.hang_up(call))?;
        if let Ok(CatalogResponse::Watched { ended, .. }) = &mut response {
            self.answers.hash_ends(ended);
        }
        if let Ok(CatalogResponse::Elsewhere(_)) = response {
            return Ok(self.elsewhere());
        }
        if is_revert || matches!(response, Ok(CatalogResponse::Committed { .. })) {
            connection.working(Box::pin(self.witness.show())).await?;
        }
        if let (Some(model), Ok(CatalogResponse::Resolved(_))) = (direct, &response) {
            self.direct.note(&from, &model);
        }
        let mut response = response;
        if let (Some(heard), Ok(CatalogResponse::Resolved(resolved))) = (&heard, &mut response) {
            self.answers.abridge(resolved, heard);
        }
        let response = match subjects.into_iter().next().filter(|_| by_hash) {
            Some(subject) => response.map(|response| self.answers.hashed(response, subject)),
            None => response,
        };
        Ok(CatalogReply {
            sighting: self.voter.sighting(seen),
            ..CatalogReply::unstamped(response, Vec::new())
        })
    }

    /// The reply, unless this voter leads a catalog that descends from the one that the caller has `seen`.
    fn check_history(&self, seen: Stamp, asked: &Asked) -> Option<CatalogReply> {
        let is_in_order = match &asked.request {
            CatalogRequest::Heartbeat(beat) if asked.access.covers(Role::Node) => {
                self.voter.hear_node(&beat.peer.address, seen)
            }
            // A stager's credential isn't trusted to stop a voter.
            CatalogRequest::Heartbeat(_) => self.voter.covers(seen) || self.voter.outweighs(seen),
            _ => self.voter.covers(seen),
        };
        if !self.leads() {
            let waiting = self.voter.obstacle().map(|why| CatalogReply::waiting(&self.address, &why.message));
            return Some(waiting.unwrap_or_else(|| self.elsewhere()));
        }
        (!is_in_order).then(|| CatalogReply::older(&self.address))
    }

    /// A leader answers nothing until it has raised a new or an old cluster to a level that this release runs at.
    fn leads(&self) -> bool {
        let is_leader = matches!(*self.voter.leadership().borrow(), Leadership::Leading { .. });
        is_leader && self.voter.read(Catalog::feature_level) >= FeatureLevels::own().lowest
    }

    /// Names the leader if this voter has one, and the voters that its node last heard of, since its log may be old.
    fn elsewhere(&self) -> CatalogReply {
        let leader = match &*self.voter.leadership().borrow() {
            Leadership::Following { leader } => leader.clone(),
            Leadership::Leading { .. } => None,
        };
        let voters = self.session.sighting().borrow().voters.clone();
        CatalogReply::unstamped(Ok(CatalogResponse::Elsewhere(leader)), voters)
    }

    /// The model, if a client takes a new hold by itself.
    fn begins_direct_read(&self, request: &CatalogRequest) -> Option<String> {
        let CatalogRequest::Resolve { model, hold, by_node: false, .. } = request else { return None };
        (!self.voter.read(|catalog| catalog.holds.contains_key(hold))).then(|| model.clone())
    }

    /// Has the leader's task answer a call.
    async fn tell_leader(&self, call: Call, event: Event) -> Result<CatalogResponse> {
        self.ask_leader(call, Stamp::default(), event).await
    }

    /// The same for a caller's own request, which may count only if that has `seen` enough.
    async fn ask_leader(&self, call: Call, seen: Stamp, event: Event) -> Result<CatalogResponse> {
        let (sender, reply) = oneshot::channel();
        _ = self.inputs.send(Input::new(call, event, Some((sender, seen))).counted_in(&self.backlog));
        reply.await.unwrap_or(Ok(CatalogResponse::Elsewhere(None)))
    }

    fn hang_up(&self, call: Call) {
        _ = self.inputs.send(Input::new(call, Event::Hangup(call), None));
    }

    async fn answer(
        &self,
        call: Call,
        seen: Stamp,
        request: CatalogRequest,
        access: Access,
    ) -> Result<CatalogResponse> {
        let (is_node, scope) = (access.covers(Role::Node), access.scope);
        let removed = match request {
            CatalogRequest::Answer(hash) => {
                return Ok(CatalogResponse::Answer(self.answers.get(hash)?.bytes));
            }
            CatalogRequest::Revocations { known } => return self.exchange_revocations(known, is_node).await,
            CatalogRequest::Revoke { credential, warrant } => return self.revoke(credential, warrant).await,
            CatalogRequest::Change { change: Change::Revoke(_), .. } => {
                return Err(Error::invalid("a revocation needs an administrator's warrant"));
            }
            _ if sets_archive(&request) && self.refuses_archives.load(Relaxed) => {
                return Err(Error::conflict(
                    "this job named no archive at its start, so its end wouldn't wait for one; start the next job's nodes \
                     with $RESHARD_JOB_ARCHIVE or Ray's `archive=`, and `reshard export` what this one must keep",
                ));
            }
            CatalogRequest::Census => {
                return Box::pin(self.upgrade_status(call)).await.map(CatalogResponse::Upgrade);
            }
            CatalogRequest::FinishUpgrade => {
                return Box::pin(self.finish_upgrade(call)).await.map(CatalogResponse::Upgrade);
            }
            CatalogRequest::Vet { scope, subject } => {
                return self.check_scope(&scope, &[subject]).await.map(|()| CatalogResponse::Done);
            }
            CatalogRequest::Change { change: Change::Remove { ref model, version }, .. } => {
                let removal = removals::Removal { model: model.clone(), version };
                let response = self.ask_leader(call, seen, Event::Request(call, request, scope)).await?;
                if !matches!(response, CatalogResponse::Elsewhere(_) | CatalogResponse::Again) {
                    self.polls
                        .outwait(&removal, || self.voter.read(|catalog| removal.is_held(catalog)))
                        .await;
                }
                return Ok(response);
            }
            CatalogRequest::Change { change: Change::RemoveNode(id), .. } => Some(id),
            _ => None,
        };
        let response = self.ask_leader(call, seen, Event::Request(call, request, scope.clone())).await;
        if let Ok(CatalogResponse::Elsewhere(_) | CatalogResponse::Again) = response {
            return response;
        }
        // The leader's state machine knows stores, and only Raft knows voters.
        let voter = removed.filter(|id| self.voter.voters().iter().any(|voter| voter.id == *id));
        match (response, voter) {
            (Err(error), _) if error.kind != ErrorKind::NotFound => Err(error),
            (_, Some(id)) => self.voter.remove_voter(id).await.map(|()| CatalogResponse::Done),
            (Ok(CatalogResponse::Status(status)), None) => {
                Box::pin(self.complete_status(call, scope, status)).await
            }
            (response, None) => response,
        }
    }
}

fn sets_archive(request: &CatalogRequest) -> bool {
    let CatalogRequest::Change { change: Change::Configure { archive, .. }, .. } = request else {
        return false;
    };
    matches!(archive, Some(ArchiveChange::Set { url: Some(_), .. }))
}

/// How often a caller that waits is shown that this voter lives.
fn keepalive(request: &CatalogRequest) -> Duration {
    if patience_for(request) > PATIENCE { ATTEND_KEEPALIVE } else { KEEPALIVE }
}

/// Whether the request is sent by the clock, and not because of a version.
fn is_heartbeat(request: &CatalogRequest) -> bool {
    match request {
        CatalogRequest::Heartbeat(beat) => beat.inventory.is_none(),
        CatalogRequest::Attend { .. } | CatalogRequest::Renew { .. } | CatalogRequest::Ping => true,
        CatalogRequest::Lifeline(_) | CatalogRequest::AwaitRoll { .. } | CatalogRequest::Follow(_) => true,
        CatalogRequest::Report(report) => report.changed.is_empty() && report.closed.is_empty(),
        _ => false,
    }
}
