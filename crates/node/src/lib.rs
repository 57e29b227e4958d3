//! A reshard node: one process on each host, which stages for the host's readers and may also store
//! extents and vote in the catalog.

mod catalog;
mod clients;
mod crowd;
mod data;
mod folder;
mod heap;
mod heartbeat;
mod http;
mod level;
#[doc(hidden)]
mod needs;
pub mod parts;
mod readers;
mod recovery;
mod reserve;
mod revoked;
mod seen;
mod server;
mod socket;
mod summed;
mod voter_failure;
mod waiting;

use std::{
    ffi::OsString,
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use catalog::{CatalogServer, CurrentVoter};
use folder::{Folder, Roles};
pub use folder::{FolderId, Formatted, Order, Source, format, retire, undo_retirement};
use futures::{FutureExt, future::OptionFuture};
use heartbeat::Pulse;
pub use http::HttpConfig;
use parts::Parts;
pub use recovery::{Restoration, force_majority};
use reshard_base::{Context, Error, NodeId, Result};
use reshard_memory::Budget;
use reshard_net::{Address, Endpoint, Listener, Role, Url};
pub use reshard_raft::{LogSummary, MAX_MEMBERS as MAX_VOTERS};
use reshard_raft::{Voter, VoterConfig};
use reshard_session::Session;
use reshard_stager::{SpillFolder, Stager};
use reshard_store::Store;
use reshard_wire::{NodeStats, Peer, Usage, limits::check_name};
use server::Lanes;
use socket::LocalSocket;
pub use socket::spare_socket;
use tokio::{
    runtime::{Builder, Runtime},
    sync::oneshot,
    task::JoinSet,
};
pub use waiting::{Reached, format_at};

/// The most threads that move bytes by default. More than this don't fit through one link.
const MAX_DEFAULT_THREADS: usize = 32;
/// The threads of Raft, and again of the catalog's leader. Bulk transfers can't starve either.
const CONTROL_THREADS: usize = 2;
/// What they add to their niceness, if the process may lower it. A whole fleet waits for a leader that shares its cores with a trainer's
/// compare. See `journal/early-announcements.md`.
const CONTROL_NICENESS: i32 = -10;
/// What errors call the stager's budget.
const STAGE_MEMORY: &str = "the node's --stage-memory";

/// A node's settings.
#[derive(Clone, Debug)]
pub struct NodeConfig {
    /// Its folder, which holds its identity and all that it stores.
    pub dir: PathBuf,
    /// The cluster, with the node's credential.
    pub url: Url,
    /// The `host:port` to listen on.
    pub listen: String,
    /// The `host:port` that others connect to. The default follows `listen`.
    pub advertise: Option<String>,
    /// Its failure domain. The default names the running kernel.
    pub host_id: Option<String>,
    /// Its site and rack.
    pub place: reshard_wire::Place,
    /// The Unix socket for this host's clients. The default is where they look.
    pub socket: Option<PathBuf>,
    /// The socket's permissions, for clients that run as other users. The default is `0o600`.
    pub socket_mode: Option<u32>,
    /// Whether it votes in the catalog.
    pub voter: bool,
    /// Whether it stores extents.
    pub store: bool,
    /// Whether its store formats an empty folder by itself, since no other disk will appear there.
    pub scratch: bool,
    /// Whether its store confirms deltas without reading back what they rest on.
    pub trust_disk: bool,
    /// Whether it belongs to a job that has named no archive, and so as a leader gives no model one.
    pub refuses_archives: bool,
    /// See [`VoterConfig::trusts_log`].
    pub trusts_log: bool,
    /// Whether it shares parcels with other hosts.
    pub relay: bool,
    /// Whether it asks for deltas.
    pub delta: bool,
    /// The bytes of extents in memory. The default is a quarter of what the process may use.
    pub store_memory: Option<u64>,
    /// The bytes of staging buffers. The default is half of what is free when one is needed.
    pub stage_memory: Option<u64>,
    /// The bytes that it keeps for its site. The default is a quarter of the limit on staging buffers.
    pub keep_memory: Option<u64>,
    /// The bytes of files for versions that don't fit in those. By default they may nearly fill the disk.
    pub spill_disk: Option<u64>,
    /// The bytes of extent files. By default they may nearly fill the disk.
    pub disk: Option<u64>,
    /// The threads that move bytes.
    pub threads: Option<usize>,
    /// Where it serves health, metrics and the status page.
    pub http: Option<HttpConfig>,
}

/// Makes `dir` the folder of the voter that founds a cluster.
pub fn init(dir: &Path, cluster: u64) -> Result<()> {
    Folder::open(dir)?.found()?;
    format(dir, cluster, &Order::default()).map(drop)
}

/// Why a store with this folder would wait for an operator. `is_voter` says whether it votes too.
pub fn obstacle(dir: &Path, cluster: u64, is_voter: bool) -> Result<Option<Error>> {
    folder::obstacle(dir, cluster, Roles { voter: is_voter, store: true })
}

/// What a stopped node's folder holds.
pub struct Survey {
    /// Its id, or a new one if it has none.
    pub id: NodeId,
    /// Its log, if it has a sound one.
    pub log: Option<LogSummary>,
}

/// Reads a stopped node's folder.
pub fn survey(dir: &Path) -> Result<Survey> {
    let folder = Folder::open(dir)?;
    Ok(Survey { id: folder.id, log: folder.into_log() })
}

/// Why a node has ended without an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// It was told to stop.
    Stopped,
    /// Its folder was lost, or its log was damaged or couldn't be opened. A new process with the same settings mends that.
    NeedsRestart,
}

/// Runs a node until the future from `stop` ends. That is called inside the node's runtime.
pub fn run<Stop: Future<Output = ()>>(
    config: NodeConfig,
    stop: impl FnOnce() -> Result<Stop>,
) -> Result<Ending> {
    let needed = if config.voter || config.store { Role::Node } else { Role::Stager };
    if !config.url.access().covers(needed) {
        return Err(Error::denied(format!(
            "this node needs a {needed} credential, not a {}",
            config.url.access()
        )));
    }
    if config.scratch && (config.voter || !config.store) {
        return Err(Error::invalid("--scratch is only for a store that doesn't vote"));
    }
    reshard_net::raise_file_limit();
    reshard_memory::limit_heap_slack();
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let data = builder("data", config.threads.unwrap_or(cores.min(MAX_DEFAULT_THREADS))).build()?;
    let control = config.voter.then(|| ["raft", "catalog"].map(control_runtime));
    let control: Vec<Runtime> = control.into_iter().flatten().collect::<Result<_>>()?;
    let lane = |at: usize| control.get(at).unwrap_or(&data).handle().clone();
    let lanes = Lanes { raft: lane(0), catalog: lane(1), data: data.handle().clone() };
    let result = data.block_on(async { serve(config, lanes, stop()?).await });
    control.into_iter().chain([data]).for_each(Runtime::shutdown_background);
    result
}

fn builder(name: &str, threads: usize) -> Builder {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(threads.max(1)).thread_name(name).enable_all();
    builder
}

fn control_runtime(name: &str) -> Result<Runtime> {
    let niceness = reshard_net::thread_niceness() + CONTROL_NICENESS;
    let hurry = move || reshard_net::try_thread_niceness(niceness);
    Ok(builder(name, CONTROL_THREADS).on_thread_start(hurry).build()?)
}

async fn serve(config: NodeConfig, lanes: Lanes, stop: impl Future<Output = ()>) -> Result<Ending> {
    let mut stop = std::pin::pin!(stop.fuse());
    let web = OptionFuture::from(config.http.as_ref().map(http::Server::bind)).await.transpose()?;
    let (host, endpoint) = (host_id(&config)?, Endpoint::new(&config.url)?);
    check_name("host", &host)?;
    let tcp = endpoint.listen(&Address::Tcp(config.listen.clone())).await?;
    let address = config.advertise.clone().unwrap_or_else(|| advertised(&config, &tcp));
    Url::check_address(&address).context(|| format!("cannot advertise {address:?}"))?;
    let folder = tokio::select! {
        folder = waiting::for_folder(&config, &tcp, &address, web.as_ref()) => folder?,
        () = &mut stop => return Ok(Ending::Stopped),
    };
    let dir = folder.path();
    let Started { node, folder, voter, tcp, unix } =
        Node::start(config, host, address, folder, endpoint, tcp, &lanes).await?;
    let (stop_saving, saving_stopped) = oneshot::channel::<()>();
    let saving = tokio::spawn(seen::keep(dir.clone(), node.session.sighting(), saving_stopped));
    tracing::info!(id = %node.peer.id, address = node.peer.address, host = node.host, site = node.place.site.as_deref(), rack = node.place.rack.as_deref(), "the node has started");
    let folder_lost = folder.lost(node.catalog.is_some());
    let mut accepting = JoinSet::new();
    let (own, own_voter, own_lanes) = (node.clone(), voter.clone(), lanes.clone());
    let accept = move |listener| server::accept(own.clone(), own_voter.clone(), listener, own_lanes.clone());
    accepting.spawn_on(accept(tcp), &lanes.catalog);
    accepting.spawn_on(unix.serve(node.session.endpoint.clone(), accept), &lanes.catalog);
    if let Some(web) = web {
        let subject = http::Subject::Node(node.clone());
        accepting.spawn(async move { web.run(subject).await });
    }
    accepting.spawn(heap::keep_trimming(node.clone()));
    if node.store.is_some() || voter.is_some() {
        accepting.spawn(level::keep(dir.as_path().into(), node.session.feature_level()));
    }
    accepting.spawn(revoked::keep(folder.clone(), dir, node.session.clone()));
    let mut beating = JoinSet::new();
    beating.spawn_on(heartbeat::run(node.clone()), &lanes.catalog);
    let voter_failed = async {
        let config = voter_config(&folder, &node.peer, &node.session, node.pulse.clone());
        Some(voter_failure::keep_open(voter.as_ref()?, config, &lanes.raft).await)
    };
    let log_opens = OptionFuture::from(
        node.pulse
            .lacks_its_voter()
            .then(|| voter_failure::await_the_disk(folder.catalog(), node.pulse.clone())),
    );
    let result = tokio::select! {
        () = &mut stop => Ok(Ending::Stopped),
        Some(error) = voter_failed => Err(error),
        Some(()) = log_opens => Ok(Ending::NeedsRestart),
        Some(Ok(error)) = beating.join_next() => Err(error),
        path = folder_lost => {
            tracing::error!("{path:?} was deleted or replaced, so the node starts again");
            Ok(Ending::NeedsRestart)
        }
    };
    beating.shutdown().await;
    heartbeat::say_goodbye(&node).await;
    drop(stop_saving);
    _ = saving.await;
    if let Some(store) = &node.store {
        store.stop().await;
    }
    if let Some(voter) = &voter {
        voter.get().shutdown().await;
    }
    // Waited for, since that is what removes the socket's file.
    accepting.shutdown().await;
    // It comes last, since readers get no holds afterwards.
    node.session.remove_claims().await;
    let mut told_to_stop = matches!(result, Ok(Ending::Stopped));
    tracing::info!("the node has stopped");
    let result = result.or_else(|error| voter_failure::restart_if_damaged(&folder, error));
    told_to_stop |= stop.now_or_never().is_some();
    result.map(|ending| if told_to_stop { Ending::Stopped } else { ending })
}

/// The budget for whole versions in memory that the host's readers map. Where there is no such memory it is 0, so
/// that they go to spill files at once.
fn stage_budget(limit: Option<u64>) -> Arc<Budget> {
    if let Err(error) = reshard_memory::Memory::shared(1) {
        tracing::warn!(
            "whole versions will be staged on the disk, since sharing memory that readers can't write needs \
             Linux 5.1 or later: {error}"
        );
        return Budget::new(STAGE_MEMORY, 0);
    }
    match limit {
        Some(limit) => Budget::new(STAGE_MEMORY, limit),
        None => Budget::following_free_memory(STAGE_MEMORY),
    }
}

/// Names a socket by its folder's device and inode, since containers on one host may each have their own at one path.
fn place_of(socket: &Path) -> Result<(u64, u64, Option<OsString>)> {
    let folder = fs::metadata(socket.with_file_name(".")).context(|| format!("cannot find {socket:?}"))?;
    Ok((folder.dev(), folder.ino(), socket.file_name().map(Into::into)))
}

/// The failure domain. A store that took a container for a machine could put both copies on one.
fn host_id(config: &NodeConfig) -> Result<String> {
    match &config.host_id {
        Some(host) => Ok(host.clone()),
        None if config.store && !reshard_net::knows_its_machine()? => Err(Error::invalid(
            "a kernel before Linux 6.1, or a sandbox such as gVisor, doesn't say which machine this is; give --host-id \
             the machine's name, on every store",
        )),
        None => reshard_net::default_host_id(),
    }
}

/// A running node's parts.
struct Node {
    peer: Peer,
    host: String,
    place: reshard_wire::Place,
    session: Arc<Session>,
    stager: Stager,
    store: Option<Arc<Store>>,
    /// Absent in the simulation.
    folder: Option<Arc<Folder>>,
    catalog: Option<CatalogServer>,
    pulse: Arc<Pulse>,
    vetted: data::Vetted,
    clients: Arc<clients::Clients>,
}

/// A node, and what its process has besides.
struct Started {
    node: Arc<Node>,
    folder: Arc<Folder>,
    voter: Option<Arc<CurrentVoter>>,
    tcp: Listener,
    unix: LocalSocket,
}

impl Node {
    async fn start(
        config: NodeConfig,
        host: String,
        address: String,
        mut folder: Folder,
        endpoint: Endpoint,
        tcp: Listener,
        lanes: &Lanes,
    ) -> Result<Started> {
        let unix = LocalSocket::open(&endpoint, &config, folder.id).await?;
        let socket = unix.path.clone();
        let mut has_voter = false;
        if config.voter {
            let seen = seen::load(&folder.path()).voters;
            // The URL may still list voters that have left, so it counts only for a node that has seen no catalog.
            let voters = if seen.is_empty() { config.url.addresses() } else { &seen };
            let is_alone = voters.iter().all(|voter| *voter == address);
            let prepared = folder.prepare_log(is_alone);
            has_voter = voter_failure::unless_the_disk_refuses(&folder, prepared)?.is_some();
        }
        revoked::recall(&folder, &folder.path(), config.url.cluster_id());
        folder.save()?;
        let (peer, folder) = (Peer { id: config.url.scope().brand(folder.id), address }, Arc::new(folder));

        let place = (&host, place_of(&socket)?);
        let session = Session::new(endpoint, config.delta, Some((peer.address.clone(), socket)));
        session.take_revocations(&folder.revoked(), &folder.warrants());
        session.hold_from(&place);
        session.recall(seen::load(&folder.path()));
        if config.voter {
            // After a move, neither the URL nor what the node has seen may name it.
            session.try_voter(peer.address.clone());
        }
        let memory = reshard_memory::memory_limit();
        let stage_budget = stage_budget(config.stage_memory);
        let spill_budget = Budget::new("the node's --spill-disk", config.spill_disk.unwrap_or(u64::MAX));
        let spill = Some(SpillFolder::open(folder.spill(), spill_budget));
        let store = folder.extents()?.map(|extents| {
            let memory = Budget::new("the store's --store-memory", config.store_memory.unwrap_or(memory / 4));
            let disk = Budget::new("the store's --disk", config.disk.unwrap_or(u64::MAX));
            Store::open(folder.id, extents, memory, disk)
        });
        let store = store.transpose()?;
        store.iter().filter(|_| config.trust_disk).for_each(|store| store.verifier.trust_disk());
        let pulse = Arc::<Pulse>::default();
        let voter = match has_voter {
            true => {
                let usual = voter_config(&folder, &peer, &session, pulse.clone());
                let started =
                    start_voter(VoterConfig { trusts_log: config.trusts_log, ..usual }, lanes).await;
                voter_failure::unless_the_disk_refuses(&folder, started)?
            }
            false => None,
        };
        if config.voter && voter.is_none() {
            pulse.note_lack_of_voter();
            store.iter().for_each(|store| store.save_everything());
        }
        let consensus = voter.clone().map(|voter| voter as _);
        let parts = Parts {
            peer,
            host,
            place: config.place.clone(),
            session,
            stage_budget,
            spill,
            keep_memory: config.keep_memory,
            relay: config.relay,
            store,
            consensus,
        };
        let (node, lead) = parts.assemble(Some(folder.clone()), pulse);
        node.catalog.iter().for_each(|it| {
            it.refuses_archives.store(config.refuses_archives, std::sync::atomic::Ordering::Relaxed)
        });
        lanes.catalog.spawn(lead);
        Ok(Started { node, folder, voter, tcp, unix })
    }

    /// Whether it is stopping, or has a voter that doesn't count yet.
    fn is_in_transit(&self) -> bool {
        self.pulse.is_stopping()
            || self.pulse.lacks_its_voter()
            || self.catalog.as_ref().is_some_and(|catalog| !catalog.voter.has_recovered())
    }

    /// Whether it does its whole job, so that a rolling restart may go on to the next node.
    fn is_ready(&self) -> bool {
        let trouble = self.store.as_ref().and_then(|store| store.disk_trouble());
        self.pulse.reaches_leader()
            && !self.is_in_transit()
            && !trouble.is_some_and(|it| it.stops_the_store())
    }

    fn usage(&self) -> Usage {
        let (store_memory_bytes, disk_bytes) =
            self.store.as_ref().map(|store| store.usage()).unwrap_or_default();
        let (readers, stage_memory_bytes) = self.stager.usage();
        let keep_memory_bytes = self.stager.keep_room.used();
        Usage { readers, stage_memory_bytes, keep_memory_bytes, store_memory_bytes, disk_bytes }
    }

    fn stats(&self) -> NodeStats {
        let traffic = self.session.endpoint.traffic();
        let mut stats = NodeStats {
            id: self.peer.id,
            host: self.host.clone(),
            address: self.peer.address.clone(),
            place: self.place.clone(),
            unready: self.is_in_transit(),
            received_bytes: traffic.received,
            sent_bytes: traffic.sent,
            staged_bytes: self.session.counters.staged_bytes.load(Relaxed),
            owned_bytes: self.session.counters.owned.load(Relaxed),
            cancelled_pulls: self.session.counters.cancelled.load(Relaxed),
            relay_sent_bytes: self.stager.outlet.sent_bytes(),
            keep_fetched_bytes: self.stager.keep_room.fetched_bytes.load(Relaxed),
            keep_busy_us: self.stager.keep_room.busy_us.load(Relaxed),
            usage: self.usage(),
            ..Default::default()
        };
        self.store.as_ref().inspect(|store| store.report(&mut stats));
        self.catalog.as_ref().inspect(|catalog| catalog.report(&mut stats));
        stats
    }
}

fn voter_config(folder: &Folder, peer: &Peer, session: &Arc<Session>, pulse: Arc<Pulse>) -> VoterConfig {
    let (seen, own_session) = (session.sighting(), session.clone());
    let is_accepted = move |leader: &str| {
        // A wiped founder's URL may name no other node, and its voter follows no leader before it has joined.
        own_session.try_voter(leader.into());
        pulse.was_ever_answered()
    };
    VoterConfig {
        dir: folder.catalog(),
        id: peer.id,
        address: peer.address.clone(),
        endpoint: session.endpoint.clone(),
        own_sighting: Arc::new(move || seen.borrow().clone()),
        is_accepted: Arc::new(is_accepted),
        trusts_log: false,
    }
}

async fn start_voter(config: VoterConfig, lanes: &Lanes) -> Result<Arc<CurrentVoter>> {
    let voter = lanes.raft.spawn(Voter::start(config)).await.expect("starting doesn't panic")?;
    Ok(Arc::new(CurrentVoter::new(voter)))
}

/// The address that was listened on, with the machine's name in place of "every address".
fn advertised(config: &NodeConfig, listener: &Listener) -> String {
    let bound = listener.address().to_string();
    let port = bound.rsplit_once(':').map_or("", |(_, port)| port);
    match config.listen.rsplit_once(':') {
        Some(("0.0.0.0" | "[::]", _)) => {
            format!("{}:{port}", reshard_net::host_name())
        }
        Some((host, _)) => format!("{host}:{port}"),
        None => bound.clone(),
    }
}
