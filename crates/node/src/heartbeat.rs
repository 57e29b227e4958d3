//! Reporting to the leader, and doing what it answers.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::OptionFuture;
use parking_lot::Mutex;
use reshard_base::{
    Error, ErrorKind, NodeId, Release, Result,
    timing::{HEARTBEAT, NODE_READY_FOR},
};
use reshard_session::expect;
use reshard_wire::{
    Condition, DiskTrouble, Generation, Standing,
    message::{Bookmark, CatalogRequest, CatalogResponse, ClientList, Heartbeat, HostModels},
};
use tokio::time::{Instant, sleep, timeout};

use crate::Node;

/// The period while readers come and go, so that hosts that start together soon know of each other.
const QUICK_HEARTBEAT: Duration = Duration::from_millis(50);
/// How long the period stays short after a change.
const QUICK_FOR: Duration = Duration::from_millis(400);
/// A heartbeat that has found no leader for this long is out of date, and is made afresh.
const STALE_AFTER: Duration = Duration::from_secs(10);
/// How long a stopping node tries to tell the leader.
const GOODBYE_TIME: Duration = Duration::from_millis(300);

/// How the heartbeats are going.
#[derive(Default)]
pub(crate) struct Pulse {
    answered: Mutex<Option<Instant>>,
    stopping: AtomicBool,
    /// Set if the node is meant to vote, and the disk kept its log from opening.
    lacks_its_voter: AtomicBool,
}

impl Pulse {
    pub fn was_ever_answered(&self) -> bool {
        self.answered.lock().is_some()
    }

    pub fn reaches_leader(&self) -> bool {
        self.answered.lock().is_some_and(|answered| answered.elapsed() < NODE_READY_FOR)
    }

    pub fn is_stopping(&self) -> bool {
        self.stopping.load(Relaxed)
    }

    pub fn note_lack_of_voter(&self) {
        self.lacks_its_voter.store(true, Relaxed);
    }

    pub fn lacks_its_voter(&self) -> bool {
        self.lacks_its_voter.load(Relaxed)
    }
}

#[derive(Default)]
struct Sent {
    /// The generation of the inventory that the leader has.
    inventory: Option<Generation>,
    changed: Option<Instant>,
    /// What the leader last said of silent stores.
    silences: BTreeMap<NodeId, Duration>,
    /// The host's models as the leader has them, unless the last heartbeat has left that in doubt.
    models: Option<(Bookmark, HostModels)>,
}

/// Returns when the leader says that another process has this node's id.
pub(crate) async fn run(node: Arc<Node>) -> Error {
    node.session.keep_renewing();
    let mut sent = Sent::default();
    loop {
        match timeout(STALE_AFTER, beat(&node, &mut sent)).await {
            Ok(Ok(())) => {}
            Ok(Err(error)) if error.kind == ErrorKind::Conflict => return error,
            Ok(Err(error)) => tracing::warn!(%error, "a heartbeat failed"),
            Err(_) => match node.session.refusal() {
                Some(error) => tracing::warn!(%error, "the catalog's leader refuses this node"),
                None => tracing::warn!("the catalog has no leader that this node can reach"),
            },
        }
        sleep(QUICK_HEARTBEAT).await;
        let quick = sent.changed.is_some_and(|changed| changed.elapsed() < QUICK_FOR);
        // Repair and saving wait for what stores say.
        let gap = node.session.pace().heartbeat_gap();
        let gap = if node.store.is_some() { gap.min(HEARTBEAT) } else { gap };
        let rest = gap.max(if quick { QUICK_HEARTBEAT } else { HEARTBEAT }) - QUICK_HEARTBEAT;
        if !rest.is_zero() && timeout(rest, news(&node)).await.is_ok() {
            sent.changed = Some(Instant::now());
        }
    }
}

/// Resolves when something happens that the leader should hear of at once.
async fn news(node: &Node) {
    tokio::select! {
        biased;
        () = node.stager.views_changed.notified() => {}
        Some(()) = OptionFuture::from(node.store.as_ref().map(|store| store.disk_news())) => {}
    }
}

/// Without this, `reshard status --check` would pass for a few seconds after a node has stopped, and a rolling
/// restart would take the next node down too. The leader also logs that the store is expected back.
pub(crate) async fn say_goodbye(node: &Node) {
    node.pulse.stopping.store(true, Relaxed);
    _ = timeout(GOODBYE_TIME, beat(node, &mut Sent::default())).await;
}

/// A leader that doesn't have this host's models, such as a new one, is told them at once.
async fn beat(node: &Node, sent: &mut Sent) -> Result<()> {
    let is_sequel = sent.models.is_some();
    beat_once(node, sent).await?;
    if is_sequel && sent.models.is_none() { beat_once(node, sent).await } else { Ok(()) }
}

async fn beat_once(node: &Node, sent: &mut Sent) -> Result<()> {
    let models = if node.pulse.is_stopping() { HostModels::default() } else { node.stager.report() };
    let (repeats, repeaters) = node.session.take_repeats();
    let inventory = node.store.as_ref().and_then(|store| store.inventory_since(sent.inventory));
    let generation = inventory.as_ref().map(|inventory| inventory.generation);
    let scrub_overdue = node.store.as_ref().is_some_and(|store| store.verifier.is_scrub_overdue());
    let standing = node.store.as_ref().map(|store| store.standing()).unwrap_or_default();
    let (unready, stagings) = (node.is_in_transit(), node.stager.waits.news());
    // The leader ignores a count from before the commit, so each staging brings its count again.
    let crossed =
        node.session.counters.crossed.lock().news(|it| stagings.iter().any(|(publish, ..)| *publish == it));
    let on_trial = node.folder.clone().filter(|folder| folder.is_on_trial());
    let Release { version, feature_levels } = Release::own();
    let mut heartbeat = Heartbeat {
        peer: node.peer.clone(),
        host: node.host.clone(),
        place: node.place.clone(),
        store: node.store.is_some(),
        inventory,
        standing: Standing {
            reported: sent.inventory.unwrap_or_default(),
            is_on_trial: on_trial.is_some(),
            is_stopping: node.pulse.is_stopping(),
            silences: sent.silences.clone(),
            bases: node.store.as_ref().map(|store| store.twins.take_notes()).unwrap_or_default(),
            ..standing
        }
        .into(),
        readings: BTreeMap::new(),
        keeping: BTreeMap::new(),
        sequel: None,
        repeats,
        usage: node.usage(),
        condition: Condition {
            version,
            feature_levels,
            unready,
            scrub_overdue,
            disk_trouble: disk_trouble(node).map(Box::new),
            whole_reads: Vec::new(),
            stagings: stagings.clone(),
            crossed: crossed.clone(),
            credentials: Some(Box::new(reshard_wire::Credentials {
                own: node.session.endpoint.url().credential_id(),
                revoked: node.session.revocations_taken(),
            })),
        },
    };
    models.tell(sent.models.take().as_ref(), &mut heartbeat);
    let response = node.session.call(&CatalogRequest::Heartbeat(heartbeat)).await?;
    let guidance = expect!(response, CatalogResponse::Guidance(guidance) => guidance)?;

    if let Some(folder) = on_trial {
        folder.end_trial_soon();
    }
    if unready {
        // So that the leader hears soon when the voter has recovered.
        sent.changed = Some(Instant::now());
    }
    *node.pulse.answered.lock() = Some(Instant::now());
    node.session.hear_of_nodes(guidance.nodes);
    node.stager.waits.told(&stagings);
    node.session.counters.crossed.lock().told(&crossed);
    sent.inventory = generation.or(sent.inventory).filter(|_| !guidance.send_inventory);
    sent.silences = guidance.silences;
    if !guidance.rosters.is_empty() {
        sent.changed = Some(Instant::now());
    }
    repeaters.answer(guidance.repeated);
    let all_fit = node.stager.follow(guidance.rosters, guidance.keepers);
    sent.models = guidance.bookmark.filter(|_| all_fit).map(|bookmark| (bookmark, models));
    if let Some(store) = &node.store {
        store.note_last_plain_group(guidance.last_plain_group);
        guidance.lacking.into_iter().for_each(|lacking| store.note_lacking(lacking));
        store.note_far_bases(guidance.far_bases, guidance.lacks_far_bases);
        store.follow(guidance.free, guidance.surplus, guidance.open_groups);
        store.twins.hear(guidance.twins_bases);
    }
    if let Some(census) = guidance.census.filter(|_| !node.pulse.is_stopping()) {
        let list = ClientList { census, node: node.peer.id, clients: node.clients.list() };
        node.session.call(&CatalogRequest::Clients(list)).await?;
    }
    Ok(())
}

/// The store's trouble, or else that of the spill files. Those may have a disk of their own, so on a store their hang is
/// told as slowness, which leaves its copies counted.
fn disk_trouble(node: &Node) -> Option<DiskTrouble> {
    node.store.as_ref().and_then(|store| store.disk_trouble()).or_else(|| {
        Some(DiskTrouble {
            folder: node.stager.hung_spill_folder()?,
            hangs: node.store.is_none(),
            failure: None,
        })
    })
}
