//! A voter's side of the catalog: it passes each request to the leader's task, and adds what only a voter knows.

mod access;
mod answers;
mod direct_reads;
mod lead;

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use lead::Input;
use reshard_base::{ErrorKind, Result, decode};
use reshard_client::engine::{Engine, PATIENCE};
use reshard_net::{Address, Connection, KEEPALIVE};
use reshard_proto::{
    ClusterStatus, NodeStats, Peer, VoterStatus,
    catalog::{Catalog, Change, Command, Outcome},
    leader::Call,
    message::{CatalogRequest, CatalogResponse, DataRequest, DataResponse},
};
use reshard_raft::{Leadership, Machine, Voter, VoterConfig, VoterInfo};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use crate::server::Lanes;

/// Every rank always has an `Attend` open, and is patient with it. At the usual period, their keepalives would be
/// most of the leader's packets.
const ATTEND_KEEPALIVE: Duration = Duration::from_secs(2);

/// The catalog, as Raft's state machine.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Replicated(Catalog);

impl Machine for Replicated {
    type Command = Command;
    type Outcome = Result<Outcome>;

    fn apply(&mut self, command: Command) -> Result<Outcome> {
        self.0.apply(command)
    }

    fn note_lost_commands(&mut self) {
        self.0.skip_lost_groups();
    }

    fn save_command(command: &Command) -> Vec<u8> {
        command.to_stored()
    }

    fn load_command(saved: &[u8]) -> Result<Command> {
        Command::from_stored(saved)
    }

    fn save_state(&self) -> Vec<u8> {
        self.0.to_stored()
    }

    fn load_state(saved: &[u8]) -> Result<Self> {
        Catalog::from_stored(saved).map(Self)
    }
}

pub(crate) struct CatalogServer {
    pub voter: Voter<Replicated>,
    engine: Arc<Engine>,
    /// Holds at most one request and one hang-up for each connection.
    inputs: mpsc::UnboundedSender<Input>,
    calls: AtomicU64,
    traffic: Arc<Traffic>,
    direct: direct_reads::DirectReaders,
    answers: answers::Answers,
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

fn frame_bytes(connection: &Connection) -> u64 {
    let traffic = connection.frame_bytes();
    traffic.sent + traffic.received
}

impl CatalogServer {
    pub async fn start(dir: PathBuf, peer: Peer, engine: Arc<Engine>, lanes: &Lanes) -> Result<Self> {
        let config =
            VoterConfig { dir, id: peer.id, address: peer.address, endpoint: engine.endpoint.clone() };
        let voter = lanes.raft.spawn(Voter::start(config)).await.expect("starting doesn't panic")?;
        let (inputs, receiver) = mpsc::unbounded_channel();
        let traffic = Arc::<Traffic>::default();
        lanes.catalog.spawn(lead::run(voter.clone(), engine.clone(), traffic.clone(), receiver));
        Ok(Self {
            voter,
            engine,
            inputs,
            calls: AtomicU64::new(0),
            traffic,
            direct: Default::default(),
            answers: Default::default(),
        })
    }

    pub fn report(&self, stats: &mut NodeStats) {
        let (messages, bytes) = self.voter.traffic();
        stats.leader = matches!(*self.voter.leadership().borrow(), Leadership::Leading { .. });
        stats.catalog_messages = messages + self.traffic.messages.load(Relaxed);
        stats.catalog_bytes = bytes + self.traffic.bytes.load(Relaxed);
        stats.log_entries = self.voter.log_entries();
    }

    pub async fn serve(&self, mut connection: Connection) -> Result<()> {
        loop {
            let before = frame_bytes(&connection);
            let Some(request) = connection.next_request().await? else { return Ok(()) };
            let (request, by_hash) = match request {
                CatalogRequest::ByHash(request) => (decode(&request, "a request")?, true),
                request => (request, false),
            };
            let counted = !is_heartbeat(&request);
            let direct = self.begins_direct_read(&request);
            let call = Call(self.calls.fetch_add(1, Relaxed));
            let size = frame_bytes(&connection) - before;
            let response = match self.admit(&connection, &request, size) {
                Ok(()) => connection.working_at(keepalive(&request), self.answer(call, request)).await,
                Err(error) => Ok(Err(error)),
            };
            let response = response.inspect_err(|_| drop(self.inputs.send(Input::Hangup(call))))?;
            if let (Some(model), Ok(CatalogResponse::Resolved(_))) = (direct, &response) {
                self.direct.note(connection.peer(), &model);
            }
            let response =
                response.map(|response| if by_hash { self.answers.hashed(response) } else { response });
            connection.send(&response).await?;
            if counted {
                self.traffic.count(frame_bytes(&connection) - before);
            }
        }
    }

    /// The model, if a client takes a new hold by itself.
    fn begins_direct_read(&self, request: &CatalogRequest) -> Option<String> {
        let CatalogRequest::Resolve { model, hold, by_node: false, .. } = request else { return None };
        (!self.voter.read(|catalog| catalog.0.holds.contains_key(hold))).then(|| model.clone())
    }

    /// A heartbeat may be from a process that has since been killed, or wiped and started again. Whoever waits
    /// for a healthy status to take the next node away would then stop the catalog or destroy a last copy. So
    /// the voters and stores are asked now.
    async fn ask_members(&self, status: &mut ClusterStatus) {
        let votes = |id| status.voters.iter().any(|voter| voter.id == id);
        let members = status.nodes.iter_mut().filter(|node| node.store || votes(node.id));
        join_all(members.filter(|node| node.alive && node.ready).map(|node| async move {
            let stats =
                self.engine.ask(&Address::Tcp(node.address.clone()), &DataRequest::Stats, PATIENCE).await;
            node.ready =
                matches!(stats, Ok(DataResponse::Stats(stats)) if stats.id == node.id && !stats.unready);
        }))
        .await;
    }

    async fn answer(&self, call: Call, request: CatalogRequest) -> Result<CatalogResponse> {
        let removed = match request {
            CatalogRequest::Answer(hash) => return self.answers.get(hash),
            CatalogRequest::Change { change: Change::RemoveNode(id), .. } => Some(id),
            _ => None,
        };
        let (sender, reply) = oneshot::channel();
        _ = self.inputs.send(Input::Request(call, Box::new(request), sender));
        let Ok(response) = reply.await else {
            return Ok(CatalogResponse::Elsewhere(match &*self.voter.leadership().borrow() {
                Leadership::Following { leader } => leader.clone(),
                Leadership::Leading { .. } => None,
            }));
        };
        // The leader's state machine knows stores, and only Raft knows voters.
        let voter = removed.filter(|id| self.voter.voters().iter().any(|voter| voter.id == *id));
        match (response, voter) {
            (Err(error), _) if error.kind != ErrorKind::NotFound => Err(error),
            (_, Some(id)) => self.voter.remove_voter(id).await.map(|()| CatalogResponse::Done),
            (Ok(CatalogResponse::Status(mut status)), None) => {
                status.voters = self.voter.voters().into_iter().map(voter_status).collect();
                status.direct_reads = self.direct.list();
                self.ask_members(&mut status).await;
                Ok(CatalogResponse::Status(status))
            }
            (response, None) => response,
        }
    }
}

fn voter_status(VoterInfo { id, address, voting, leader, behind }: VoterInfo) -> VoterStatus {
    VoterStatus { id, address, voting, leader, behind }
}

/// How often a caller that waits is shown that this voter lives.
fn keepalive(request: &CatalogRequest) -> Duration {
    if matches!(request, CatalogRequest::Attend { .. }) { ATTEND_KEEPALIVE } else { KEEPALIVE }
}

/// Whether the request is sent by the clock, and not because of a version.
fn is_heartbeat(request: &CatalogRequest) -> bool {
    match request {
        CatalogRequest::Heartbeat(beat) => beat.inventory.is_none(),
        CatalogRequest::Attend { .. } | CatalogRequest::Renew(_) => true,
        _ => false,
    }
}
