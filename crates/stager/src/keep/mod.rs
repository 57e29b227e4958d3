//! This host's share of its site's copy of one model. See `journal/keepers.md`.
//!
//! It is only a cache. Everything in it is named by a digest and checked after a parcel is made of it, and an asker that
//! gets nothing here goes on to its next source.

mod chain;
mod forward;
mod intake;
mod rescue;
mod room;
mod serve;
mod trim;
mod upkeep;
mod wanted;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use chain::{Base, Chain};
use parking_lot::Mutex;
pub use rescue::Survivors;
use reshard_base::{
    Error, Hash, Result,
    timing::{KEEPERS_KNOWN_WITHIN, SOURCE_LATE_AT_LEAST},
};
use reshard_plan::Layout;
use reshard_session::Session;
use reshard_source::{Resident, Workshop};
use reshard_wire::{
    ExtentId, Located, Manifest, PublishId,
    chain::State,
    message::{Buckets, FarKeeping, Goal, KeeperNews, Keepers, Keeping},
};
pub use room::Room;
use tokio::{
    sync::{Mutex as AsyncMutex, Notify, Semaphore, watch},
    time::Instant,
};

/// How many whole extents are being fetched before anybody asks: at first, and at most. More at first would claim the buckets
/// of hosts that start a moment later, and each that has come allows one more.
const BASES_AHEAD: usize = 4;
const MAX_BASES_AHEAD: usize = 64;

/// One extent of one layout. Each kind of work on it has a lock, so that askers who come together share the work, and
/// a sync's deltas never wait behind a joiner's base.
#[derive(Default)]
struct Kept {
    chain: Mutex<Chain>,
    /// Held while deltas are fetched. It has the last base and state between which the stores gave none.
    pathless: AsyncMutex<Option<(PublishId, State)>>,
    /// Held while a base is fetched, and the second once that is from a store. Other keepers wait only for the second.
    basing: AsyncMutex<()>,
    crossing: AsyncMutex<()>,
    rebuilding: AsyncMutex<()>,
    failures: Mutex<intake::Failures>,
    /// How often something has come.
    arrivals: AtomicU64,
    /// The other host that last cut its delta.
    owner: Mutex<Option<String>>,
    asked: Mutex<Option<Instant>>,
    /// Whether its stores were all at other sites then.
    is_far: Mutex<bool>,
}

impl Kept {
    fn drop_damaged(&self, model: &str, state: State, error: &Error) {
        tracing::warn!("this host drops what it kept of {} of model {model:?}: {}", state.id, error.message);
        *self.chain.lock() = Chain::default();
    }

    /// [`Resident::check`], which drops the extent if it fails. Another asker may have replaced the base by then.
    fn check(
        self: &Arc<Self>,
        model: &str,
        base: &Resident,
        span: Range<usize>,
    ) -> impl FnOnce() -> Result<()> + Send + use<> {
        let (kept, model, base, check) = (self.clone(), model.to_owned(), base.clone(), base.check(span));
        move || {
            check().inspect_err(|error| {
                if kept.chain.lock().drop_base(&base) {
                    kept.drop_damaged(&model, State::of(base.seal()), error);
                }
            })
        }
    }
}

/// One state of one extent that is wanted, whole or from the goal's base.
struct Job {
    goal: Goal,
    layout: Arc<Layout>,
    extent: Arc<Located>,
    kept: Arc<Kept>,
}

impl Job {
    fn state(&self) -> State {
        State {
            id: ExtentId { publish: self.goal.publish, index: self.extent.index },
            digest: self.extent.digest,
        }
    }

    fn len(&self) -> u64 {
        self.layout.extent(self.extent.index).len
    }

    /// The job for another stretch of the extent's chain, which the same stores have.
    fn between(&self, base: Option<PublishId>, state: State) -> Self {
        Self {
            goal: Goal { publish: state.id.publish, base, ..self.goal.clone() },
            layout: self.layout.clone(),
            extent: Arc::new(Located { digest: state.digest, ..Located::clone(&self.extent) }),
            kept: self.kept.clone(),
        }
    }
}

/// What this host keeps of one model. It may outlive the host's readers.
pub(crate) struct Keep {
    session: Arc<Session>,
    workshop: Arc<Workshop>,
    pub room: Arc<Room>,
    model: String,
    /// This node's address.
    me: String,
    /// Its epoch is 0 until the leader has sent one.
    pub table: watch::Sender<Arc<Keepers>>,
    /// One task may have many waiters, and a `watch` would wake them in an order that no seed replays.
    table_changed: Notify,
    /// By layout and extent.
    extents: Mutex<BTreeMap<(Hash, u32), Arc<Kept>>>,
    intakes: Mutex<Vec<Arc<intake::Intake>>>,
    bases_ahead: Semaphore,
    /// The permits that it has yet to gain.
    more_bases_ahead: Semaphore,
    forwarded: forward::Forwarded,
    wanted: Mutex<Option<wanted::Wanted>>,
    /// When the table's profiles last changed.
    profiles_since: Mutex<Instant>,
    ageing: Mutex<trim::Ageing>,
    newest: Mutex<Option<Arc<upkeep::Newest>>>,
    /// The last layout that this host, or one that asked it, has read whole. Only its bases are taken from stores unasked.
    read_whole: Mutex<Option<Hash>>,
    upkeep: watch::Sender<()>,
    /// The keepers that this host's last transfer has found sick.
    pub sick: Mutex<Vec<String>>,
    /// Those of them that the leader is told of.
    pub slow: Mutex<Vec<String>>,
    /// Whether this host has read from stores at another site.
    has_far_stores: AtomicBool,
}

impl Keep {
    pub fn start(
        session: &Arc<Session>,
        workshop: Arc<Workshop>,
        room: Arc<Room>,
        model: &str,
        me: &str,
    ) -> Arc<Self> {
        let (table, extents, intakes, forwarded, wanted, ageing, newest, read_whole, upkeep) =
            Default::default();
        let keep = Arc::new(Self {
            session: session.clone(),
            model: model.to_owned(),
            me: me.to_owned(),
            bases_ahead: Semaphore::new(BASES_AHEAD),
            more_bases_ahead: Semaphore::new(MAX_BASES_AHEAD - BASES_AHEAD),
            profiles_since: Instant::now().into(),
            table_changed: Notify::new(),
            sick: Mutex::default(),
            slow: Mutex::default(),
            has_far_stores: AtomicBool::new(false),
            workshop,
            room,
            table,
            extents,
            intakes,
            forwarded,
            wanted,
            ageing,
            newest,
            read_whole,
            upkeep,
        });
        keep.room.add(&keep);
        session.environment.spawn(upkeep::run(Arc::downgrade(&keep), keep.upkeep.subscribe()));
        keep
    }

    pub fn table(&self) -> Arc<Keepers> {
        self.table.borrow().clone()
    }

    /// Waits a moment for the first table. Without it, a host that has just come would ask the stores for everything.
    pub async fn await_table(&self, manifest: &Manifest) {
        let is_far = manifest.stores.iter().any(|store| self.session.is_far_from(&store.place));
        self.has_far_stores.fetch_or(is_far, Relaxed);
        self.await_table_for(if is_far { KEEPERS_KNOWN_WITHIN } else { SOURCE_LATE_AT_LEAST }).await;
    }

    pub async fn await_table_for(&self, longest: std::time::Duration) {
        _ = tokio::time::timeout(longest, self.table.subscribe().wait_for(|table| table.epoch != 0)).await;
    }

    /// What the leader is told. `bases` gives the publishes that this host's readers have, or are loading.
    pub fn report(&self, bases: impl FnOnce() -> BTreeSet<PublishId>) -> Keeping {
        let (mut publishes, mut extents): (BTreeSet<_>, Vec<_>) = self.forwarded.list().into_iter().unzip();
        for (extent, kept) in self.all() {
            let chain = kept.chain.lock();
            publishes.extend(chain.states().map(|state| state.id.publish));
            extents.extend((!chain.is_empty() || kept.basing.try_lock().is_err()).then_some(extent));
        }
        let far = || FarKeeping {
            spare_buckets: Buckets::of(extents.iter().copied().filter(|extent| !self.keeps(*extent))),
            bases: bases(),
            slow: self.slow.lock().clone(),
        };
        Keeping {
            far: self.has_far_stores.load(Relaxed).then(far).map(Box::new),
            has_memory: self.room.exists(),
            buckets: Buckets::of(extents),
            publishes: publishes.into_iter().collect(),
            epoch: Some(self.table().epoch).filter(|epoch| *epoch != 0),
        }
    }

    /// Takes the leader's news, if there is any. It tells whether a new table has fitted this host's.
    pub fn follow(&self, mut news: Option<KeeperNews>) -> bool {
        let table = news.as_mut().and_then(|news| news.table.take()).map(|it| it.applied_to(&self.table()));
        let fits = !matches!(table, Some(None));
        if let Some(table) = table.flatten() {
            if table.profiles != self.table().profiles {
                *self.profiles_since.lock() = Instant::now();
            }
            self.table.send_replace(Arc::new(table));
            self.table_changed.notify_waiters();
            self.upkeep.send_replace(());
        }
        self.trim(news);
        fits
    }

    /// Notes a version that a reader of this host has staged.
    pub fn note_staged(&self, publish: PublishId, layout: &Arc<Layout>, manifest: &Manifest) {
        let mut newest = self.newest.lock();
        if newest.as_ref().is_none_or(|newest| newest.goal.publish < publish) {
            let goal = Goal {
                model: self.model.clone(),
                layout: layout.hash(),
                publish,
                base: None,
                model_bytes: layout.bytes(),
            };
            *newest =
                Some(Arc::new(upkeep::Newest { goal, layout: layout.clone(), manifest: manifest.clone() }));
            self.upkeep.send_replace(());
        }
    }

    /// Notes that this host, or one that asks it, reads a version of this layout whole.
    pub fn note_whole_read(&self, layout: Hash) {
        if self.read_whole.lock().replace(layout) != Some(layout) {
            self.upkeep.send_replace(());
        }
    }

    /// Notes the other host that cuts the delta of an extent that this one keeps.
    pub fn note_owner(&self, layout: Hash, extent: u32, owner: &str) {
        if let Some(kept) = self.extents.lock().get(&(layout, extent)) {
            *kept.owner.lock() = Some(owner.to_owned());
        }
    }

    /// Keeps an extent that this host has taken and checked as its owner, if it is its keeper too.
    pub fn offer(&self, (goal, layout): (&Goal, &Arc<Layout>), extent: &Located, bytes: &Resident) {
        if self.should_have(&self.table(), extent.index, false) {
            let job = self.job(goal, layout, Arc::new(extent.clone()));
            if self.reserve_base(&job).is_some() {
                job.kept.chain.lock().add_base(Base::new(&self.room, bytes.clone()), 0);
            }
        }
    }

    /// Flips one bit of what is kept, for tests, and tells whether there was any.
    pub fn damage(&self, random: u64) -> bool {
        let filled = Vec::from_iter(self.all().into_iter().filter(|(_, kept)| !kept.chain.lock().is_empty()));
        let place = (random as usize).checked_rem(filled.len());
        place
            .and_then(|at| filled[at].1.chain.lock().damage(&self.room, random as usize / filled.len()))
            .is_some()
    }

    fn job(&self, goal: &Goal, layout: &Arc<Layout>, extent: Arc<Located>) -> Job {
        let kept = self.extents.lock().entry((goal.layout, extent.index)).or_default().clone();
        *kept.asked.lock() = Some(Instant::now());
        *kept.is_far.lock() = self.is_far(&extent);
        Job { goal: goal.clone(), layout: layout.clone(), extent, kept }
    }

    /// Each with its index.
    fn all(&self) -> Vec<(u32, Arc<Kept>)> {
        self.extents.lock().iter().map(|((_, extent), kept)| (*extent, kept.clone())).collect()
    }

    fn is_far(&self, extent: &Located) -> bool {
        self.session.place().is_some_and(|place| extent.is_far_from(place))
    }

    fn keeps(&self, extent: u32) -> bool {
        self.table().first(extent) == Some(&self.me)
    }

    /// Whether this host is an extent's keeper, or one of its spares.
    fn should_have(&self, table: &Keepers, extent: u32, is_far: bool) -> bool {
        let is_spare = || is_far && table.spares(extent).any(|spare| spare == self.me);
        table.serve(is_far) && (table.first(extent) == Some(&self.me) || is_spare())
    }

    /// The other hosts that may have an extent which this one lacks. Its keeper isn't among them, since a spare is asked
    /// because the keeper has failed. Spares have a version only some time after its keeper, so never one that is being synced.
    fn neighbours<'a>(&self, table: &'a Keepers, extent: &Located) -> Vec<&'a str> {
        let former = table.former(extent.index);
        let spares = table.spares(extent.index).filter(|spare| extent.is_delta && Some(*spare) != former);
        former.into_iter().chain(spares).filter(|host| *host != self.me).collect()
    }

    fn drop_damaged(&self, job: &Job, error: &Error) {
        job.kept.drop_damaged(&self.model, job.state(), error);
    }
}
