//! The public face of a voter.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::SystemTime,
};

use openraft::{LogIdOptionExt, async_runtime::WatchReceiver};
use parking_lot::RwLock;
use reshard_base::{Context, Era, Error, NodeId, Result, Sighting, Stamp, random_u64, wire::decode};
use reshard_net::shown;
use reshard_net::{Connection, Endpoint};
use tokio::sync::watch;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{
    Saved,
    file::{DATABASE, FileDisk, Files},
    force::Force,
    instance::{Instance, Leadership},
    local::Local,
    log::Log,
    machine::{Applier, Machine},
    member::Member,
    origin,
    peers::{IsAccepted, OwnSighting, Peers},
    salvage::{LogState, inspect, stopped_contents},
    storage::{Contents, Storage, founder_mark},
    tcp::{self, Tcp},
    types::{sole_voter, unavailable},
    upkeep::Compaction,
};

/// What a voter needs to start.
#[derive(Clone)]
pub struct VoterConfig {
    /// A folder that nothing else uses.
    pub dir: PathBuf,
    /// Minted with the folder, so that a wiped voter is a new one.
    pub id: NodeId,
    /// Where the other voters reach this one.
    pub address: String,
    /// Its URL's addresses are where this voter looks for the others.
    pub endpoint: Endpoint,
    /// What the node around it has seen of the group.
    pub own_sighting: OwnSighting,
    /// Whether a leader has accepted the node around it. Until then, this voter asks for no seat that it doesn't have.
    pub is_accepted: IsAccepted,
    /// Whether its cluster is being salvaged. If the other voters stay away, it then takes its folder for no snapshot of a
    /// whole disk, and so needs no voter to spare. A copy or a lost log counts as ever.
    pub trusts_log: bool,
}

/// One member of the group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VoterInfo {
    /// Its id.
    pub id: NodeId,
    /// Its address.
    pub address: String,
    /// False while it catches up after joining.
    pub voting: bool,
    /// Whether it leads, as far as this voter knows.
    pub leader: bool,
    /// How many entries it lacks. Only the leader knows.
    pub behind: Option<u64>,
    /// Why the leader can't count on it for the next commit. It completes "the voter is ...".
    pub trouble: Option<&'static str>,
}

/// Makes `dir` the folder of the voter that founds the cluster, from the addresses in its URL. It may have a log on which no
/// voter has run, as an interrupted call leaves one.
pub fn found(dir: &Path) -> Result<()> {
    let name = shown(dir);
    let is_unused = || matches!(inspect(dir), Ok(LogState::Sound(log)) if log.author.is_none());
    if dir.join(DATABASE).try_exists().context(|| format!("cannot read {name:?}"))? && !is_unused() {
        return Err(Error::conflict(format!("{name:?} already belongs to a voter")));
    }
    Files::open(dir)?.0.commit([founder_mark()])
}

/// Makes the stopped voter `id` the only one. Commands that only the lost voters had are gone, and those voters can come
/// back only without their logs. `seen` is the last era that its node knows.
pub fn force_majority<M: Machine>(dir: &Path, id: NodeId, seen: Era, how: Force) -> Result<()> {
    let name = shown(dir);
    if !dir.join(DATABASE).try_exists().context(|| format!("cannot read {name:?}"))? {
        return Err(Error::not_found(format!("{name:?} has no Raft log")));
    }
    let (mut files, records) = Files::open(dir)?;
    let now_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
    let force = |contents: Contents| {
        contents.force(&RwLock::new(M::default()), id.0, contents.next_era(seen, now_us), how)
    };
    let changes = stopped_contents(dir, &files, records, id.0).and_then(force);
    files.commit(changes.context(|| format!("cannot force a majority in {name:?}"))?)?;
    if files.is_copy {
        origin::renew(dir).context(|| format!("cannot write in {name:?}"))?;
    }
    Ok(())
}

/// A member of the Raft group that replicates an `M`. It stops when its last clone is dropped.
pub struct Voter<M> {
    pub(crate) member: Arc<Member>,
    state: Arc<RwLock<M>>,
    /// Ends its connections. One that has failed keeps them until then, to tell the others why.
    closed: CancellationToken,
    _stop: Arc<DropGuard>,
}

impl<M> Clone for Voter<M> {
    fn clone(&self) -> Self {
        let Self { member, state, closed, _stop } = self;
        Self { member: member.clone(), state: state.clone(), closed: closed.clone(), _stop: _stop.clone() }
    }
}

impl<M: Machine> Voter<M> {
    /// Reads and checks the folder. Founding, joining and recovery go on in the background, and need
    /// the caller to pass connections to [`Self::serve`].
    pub async fn start(config: VoterConfig) -> Result<Self> {
        Self::open(config).await?(watch::Sender::new(Leadership::Following { leader: None }))
    }

    /// Stops the `current` voter, and puts in its place another on the same folder. That one knows only what the disk
    /// holds, as a new process would, and goes on to inform those who follow the first one's [`Self::leadership`].
    pub async fn reopen(current: &RwLock<Self>, config: VoterConfig) -> Result<()> {
        let old = current.read().clone();
        old.member.shutdown().await;
        let start = Self::open(config).await?;
        // Locked first, so that whoever hears that the new voter leads can't get the old one's state.
        let mut current = current.write();
        *current = start(old.member.local.instance.leadership.clone())?;
        old.closed.cancel();
        Ok(())
    }

    /// Reads the folder, and gives the function that starts its voter.
    async fn open(
        VoterConfig { dir, id, address, endpoint, own_sighting, is_accepted, trusts_log }: VoterConfig,
    ) -> Result<impl FnOnce(watch::Sender<Leadership>) -> Result<Self>> {
        let opened = dir.clone();
        let (files, records) =
            tokio::task::spawn_blocking(move || Files::open(&opened)).await.map_err(unavailable)??;
        let seeds = endpoint.url().addresses().to_vec();
        let mut peers = Peers::new(id.0, address, random_u64(), seeds, own_sighting, Arc::new(Tcp(endpoint)));
        (peers.is_accepted, peers.trusts_log) = (is_accepted, trusts_log);
        let storage = Storage::new(Arc::new(FileDisk::start(files)?), records, id.0);
        Ok(move |leadership| {
            storage
                .and_then(|storage| {
                    Self::assemble(peers, storage, Compaction::DEFAULT, leadership, random_u64())
                })
                .context(|| format!("cannot use the Raft log in {:?}", reshard_net::shown(&dir)))
        })
    }

    pub(crate) fn assemble(
        peers: Peers,
        storage: Storage,
        compaction: Compaction,
        leadership: watch::Sender<Leadership>,
        seed: u64,
    ) -> Result<Self> {
        let state = Arc::new(RwLock::new(M::default()));
        let applier = Applier::new(state.clone(), storage.clone())?;
        let log = Log { id: peers.id, storage, applier };
        let member = Member::spawn(Local::new(peers, log, Instance::new(leadership)), compaction, seed);
        Ok(Self {
            _stop: Arc::new(member.local.instance.stop.clone().drop_guard()),
            member,
            state,
            closed: CancellationToken::new(),
        })
    }

    /// Answers another voter on a connection of the Raft lane, until it closes.
    pub async fn serve(&self, connection: Connection) {
        let served = self.closed.run_until_cancelled(tcp::serve(&self.member, connection)).await;
        if let Some(Err(error)) = served {
            tracing::debug!(%error, "a Raft connection ended");
        }
    }

    /// Follows whether this voter leads. Only [`Self::read_barrier`] proves that it still does.
    pub fn leadership(&self) -> watch::Receiver<Leadership> {
        self.member.local.instance.leadership.subscribe()
    }

    /// Whether it has caught up since it started, and so counts towards a quorum again, or has no seat to count for.
    pub fn has_recovered(&self) -> bool {
        self.member.recovery.is_over()
    }

    /// Why it doesn't lead, if it has been elected and waits for the stores.
    pub fn obstacle(&self) -> Option<Error> {
        self.member.local.instance.obstacle.lock().clone()
    }

    /// Commits and applies `command`, on the leader. After an error it may yet be committed.
    pub async fn propose(&self, command: M::Command) -> Result<M::Outcome> {
        decode(&self.member.proposals.propose(command.save().into()).await?, "a command's outcome")
    }

    /// Returns, on the leader, once [`Self::read`] shows every command committed before this call.
    pub async fn read_barrier(&self) -> Result<()> {
        self.member.local.instance.read_barrier().await
    }

    /// Looks at the applied state. Nothing is applied meanwhile, so `look` should be quick.
    pub fn read<R>(&self, look: impl FnOnce(&M) -> R) -> R {
        look(&self.state.read())
    }

    /// The place of the applied state in the history, for a caller that has seen `seen`. The voters are listed only
    /// if they may have changed since then.
    pub fn sighting(&self, seen: Stamp) -> Sighting {
        let reach = self.read(M::reach);
        let applied = self.member.local.log.applied();
        let entries = applied.last.next_index();
        let line = self.member.local.log.contents().standing.lineage.line_at(entries);
        let (alone, reign) = (sole_voter(&applied.membership).is_some(), applied.reigns.name_at(entries));
        let is_news = line != seen.line || applied.membership.log_id().next_index() > seen.entries;
        let voters = applied.membership.nodes().filter(|_| is_news).map(|(_, address)| address.clone());
        Sighting {
            stamp: Stamp { line, entries, alone, reach, reign: reign.unwrap_or_default() },
            voters: voters.collect(),
        }
    }

    /// Whether this voter's log has all that led up to `stamp`, or has replaced it by force.
    pub fn covers(&self, stamp: Stamp) -> bool {
        self.member.local.log.covers(stamp)
    }

    /// Takes a report from the store or voter at `address`, which has seen `seen`, and says whether a leader may
    /// answer it. If it may know more than this voter, it is asked, and its word can stop this voter.
    pub fn hear_node(&self, address: &str, seen: Stamp) -> bool {
        let is_covered = self.covers(seen);
        if !is_covered || !self.has_recovered() || self.obstacle().is_some() {
            self.member.local.peers.note_contact(address);
        }
        is_covered || self.outweighs(seen)
    }

    /// Whether `stamp` is from a voter that led alone beside this group, and that must give way to it. A node can't
    /// connect afresh as a client can, so one that has followed such a voter is taken back.
    pub fn outweighs(&self, stamp: Stamp) -> bool {
        self.member.local.log.outweighs(stamp)
    }

    /// The members, by this voter's log.
    pub fn voters(&self) -> Vec<VoterInfo> {
        let membership = self.member.local.log.membership();
        let metrics =
            self.member.local.instance.raft().ok().map(|raft| raft.metrics().borrow_watched().clone());
        let metrics = metrics.as_ref();
        let leader = metrics
            .and_then(|metrics| metrics.current_leader.filter(|_| self.member.local.silence.leader_works()));
        let behind = |id| {
            let matched = metrics?.replication.as_ref()?.get(&id)?;
            Some((metrics?.last_log_index? + 1).saturating_sub(matched.next_index()))
        };
        let describe = |(&id, address): (&u64, &String)| VoterInfo {
            id: NodeId(id),
            address: address.clone(),
            voting: membership.voter_ids().any(|voter| voter == id),
            leader: leader == Some(id),
            behind: behind(id),
            trouble: metrics.and_then(|metrics| self.member.links.trouble(id, metrics)),
        };
        membership.nodes().map(describe).collect()
    }

    /// Whether a node is a member by the applied entries. Unlike [`Self::voters`], it is cheap enough for every heartbeat.
    pub fn has_member(&self, id: NodeId) -> bool {
        self.member.local.log.applied().membership.get_node(&id.0).is_some()
    }

    /// Removes a member, on the leader. Refuses if the rest would have no live quorum.
    pub async fn remove_voter(&self, id: NodeId) -> Result<()> {
        self.member.changes.remove(id.0).await
    }

    /// The messages and bytes that this voter sent as leader, with their replies. Heartbeats aren't counted.
    pub fn traffic(&self) -> (u64, u64) {
        self.member.local.peers.traffic()
    }

    /// How many entries the log holds.
    pub fn log_entries(&self) -> u64 {
        self.member.local.log.contents().measure(..).0
    }

    /// Resolves if the log can't be written or applied. The voter has then stopped.
    pub async fn failed(&self) -> Error {
        self.member.local.log.storage.failed().await
    }

    /// Hands the leadership over, stops, and lets go of the folder.
    pub async fn shutdown(&self) {
        self.member.shutdown().await;
        self.closed.cancel();
    }
}
