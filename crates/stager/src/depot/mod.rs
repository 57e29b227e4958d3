//! What a host keeps as an owner: extents or their deltas, taken uncut from the stores, to be cut for whoever asks.
//!
//! It follows no plan. It takes whatever it is asked for, and the host's own pull tells it early what that will be.

mod shelves;

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use reshard_base::{Error, Result, timing::CUTS_LAST};
use reshard_memory::{Budget, Pool};
use reshard_plan::{Layout, MAX_OWNED_BYTES};
use reshard_session::Session;
use reshard_source::{Deltas, Parcel, Resident, Share, Workshop, check_stencils};
use reshard_wire::{
    Located,
    message::{Form, Goal, Order},
};
pub(crate) use shelves::Due;
use shelves::{Shelves, Stocked};

use crate::{
    keep::Keep,
    uncut::{self, Cache, Uncut, cut_whole},
};

/// A delta and its cuts are counted as this many times the delta.
const DELTA_WITH_CUTS: u64 = 3;
/// How many publishes a depot remembers. It won't take an extent of those a second time.
const INTAKES_KEPT: usize = 4;
/// How often an asker that waits for room in the depot looks again.
const ROOM_POLL: Duration = Duration::from_millis(10);

/// What one intake has brought.
pub(crate) struct Stock {
    session: Arc<Session>,
    workshop: Arc<Workshop>,
    keep: Arc<Keep>,
    goal: Goal,
    layout: Arc<Layout>,
    shelves: Mutex<Shelves>,
}

/// The uncut extents of one publish, from one base.
pub(crate) type Intake = uncut::Intake<Stock>;

/// One model's intakes.
pub(crate) struct Depot {
    session: Arc<Session>,
    workshop: Arc<Workshop>,
    budget: Arc<Budget>,
    pool: Arc<Pool>,
    keep: Arc<Keep>,
    /// Oldest first.
    intakes: Mutex<Vec<Arc<Intake>>>,
}

impl Depot {
    /// `budget` is the stager's, which only tells how much the host can spare.
    pub fn new(session: Arc<Session>, workshop: Arc<Workshop>, budget: Arc<Budget>, keep: Arc<Keep>) -> Self {
        let pool = Pool::new(Budget::new("an owner's memory", u64::MAX), false);
        Self { session, workshop, budget, pool, keep, intakes: Mutex::default() }
    }

    pub fn find(&self, goal: &Goal) -> Option<Arc<Intake>> {
        self.intakes.lock().iter().find(|intake| intake.cache.goal == *goal).cloned()
    }

    /// The intake for `goal`, begun if need be.
    pub fn open(&self, goal: &Goal, layout: &Arc<Layout>) -> Arc<Intake> {
        let mut intakes = self.intakes.lock();
        if let Some(intake) = intakes.iter().find(|intake| intake.cache.goal == *goal) {
            return intake.clone();
        }
        if intakes.len() == INTAKES_KEPT {
            intakes.remove(0);
        }
        // Hosts that still want an earlier version are few, and its memory may be needed for this one.
        let earlier = intakes.iter().filter(|intake| intake.cache.goal.publish < goal.publish);
        earlier.for_each(|intake| intake.cache.shelves.lock().drop_all());
        intakes.push_mut(Arc::new(self.begin(goal.clone(), layout.clone()))).clone()
    }

    fn begin(&self, goal: Goal, layout: Arc<Layout>) -> Intake {
        // It takes at most half of what the host can spare.
        let mut rooms = std::iter::successors(Some(MAX_OWNED_BYTES), |room| (*room > 0).then_some(room / 2));
        let room = rooms.find(|room| self.budget.could_hold(2 * room)).unwrap_or(0);
        let stock = Stock {
            session: self.session.clone(),
            workshop: self.workshop.clone(),
            keep: self.keep.clone(),
            goal: goal.clone(),
            layout: layout.clone(),
            shelves: Mutex::new(Shelves::new(room)),
        };
        let intake = Intake::start(&self.session, (&goal, &layout), Form::Uncut, &self.pool, stock);
        intake.pull.want(true);
        intake
    }

    /// Begins to take extents that others will ask this host for.
    pub fn take_ahead(&self, goal: &Goal, layout: &Arc<Layout>, owned: Vec<(Located, Due)>) {
        if owned.is_empty() {
            return;
        }
        let intake = self.open(goal, layout);
        for (extent, due) in &owned {
            intake.cache.shelves.lock().expect(extent.index, layout.extent(extent.index).len, *due);
        }
        intake.pull.locate_each(owned.into_iter().map(|(extent, _)| extent).collect());
    }

    /// Frees what no host has asked for in a while.
    pub fn trim(&self) {
        let intakes = self.intakes.lock();
        let is_idle = |intake: &&Arc<Intake>| intake.cache.shelves.lock().idle_for() > CUTS_LAST;
        if intakes.iter().filter(is_idle).inspect(|intake| intake.cache.shelves.lock().drop_all()).count()
            == intakes.len()
        {
            self.pool.keep_spares(|_| false);
        }
    }
}

impl Intake {
    /// Cuts a parcel for this host or another, once its extent has come.
    pub async fn parcel(
        &self,
        share: &Share,
        Order { extent, form }: Order,
        is_for_own_host: bool,
    ) -> Result<Parcel> {
        let Stock { session, workshop, goal, layout, shelves, .. } = &*self.cache;
        if extent.index >= layout.extent_count() {
            return Err(Error::invalid(format!("the layout has no extent {}", extent.index)));
        }
        while !shelves.lock().has_had(extent.index) {
            if shelves.lock().make_room() {
                self.pull.hurry(extent.index, extent.clone()).await;
                break;
            }
            tokio::time::sleep(ROOM_POLL).await;
        }
        let bytes = match &form {
            Form::Packed(_, gather) => gather.check(layout.extent(extent.index).len)?.into(),
            Form::Patches(_, stencils) => check_stencils(stencils, layout.extent(extent.index).len)?,
            Form::Uncut | Form::Deltas | Form::Fingerprints(..) => 0,
        };
        let uncut = shelves.lock().take(&extent, bytes, is_for_own_host);
        let uncut = uncut.ok_or_else(|| Error::not_found("this owner doesn't have the extent"))?;
        // That may have made room for the next extent.
        if !shelves.lock().is_roomy() {
            self.pull.wake();
        }
        match (uncut, form) {
            (Stocked::Whole(bytes), form) => {
                let (parcel, span) =
                    Box::pin(cut_whole((&session.environment, workshop, share), &bytes, goal.base, &form))
                        .await?;
                self.cache.verify(&bytes, span).await.map(|()| parcel)
            }
            (Stocked::Deltas(deltas, seals), Form::Deltas) => Ok(deltas.uncut(seals.to_vec())),
            (Stocked::Deltas(deltas, _), Form::Patches(name, stencils)) => Ok(Parcel::of_patches(
                name,
                goal.base,
                &workshop.cut(goal, extent.index, &deltas, &stencils).await?,
            )),
            _ => Err(Error::invalid("an owner gives packed bytes without a base, and patches")),
        }
    }
}

impl Stock {
    /// Checks the bytes that a parcel was made of. If they are damaged the extent goes, and its askers turn to a store.
    async fn verify(&self, bytes: &Resident, span: Range<usize>) -> Result<()> {
        bytes.verify(&self.session.environment, span).await.inspect_err(|_| {
            if self.shelves.lock().drop_extent(bytes.seal().id.index) {
                tracing::warn!("{} was damaged in this host's memory", bytes.seal().id);
            }
        })
    }
}

impl Cache for Stock {
    fn put(&self, extent: &Located, uncut: Uncut) -> Result<()> {
        let bytes = uncut.bytes();
        match uncut {
            Uncut::Deltas(deltas, seals) => {
                let deltas = Arc::new(Deltas::new(deltas));
                self.shelves.lock().keep(
                    extent,
                    Stocked::Deltas(deltas.clone(), seals.into()),
                    DELTA_WITH_CUTS * bytes,
                );
                let (workshop, goal, index) = (self.workshop.clone(), self.goal.clone(), extent.index);
                // Whoever asks is told what fails.
                self.session
                    .environment
                    .spawn(async move { workshop.cut(&goal, index, &deltas, &Arc::default()).await });
            }
            Uncut::Whole(whole) => {
                self.keep.offer((&self.goal, &self.layout), extent, &whole);
                self.shelves.lock().keep(extent, Stocked::Whole(whole), bytes);
            }
        }
        self.session.counters.owned.fetch_add(bytes, Relaxed);
        Ok(())
    }

    fn is_sated(&self) -> bool {
        !self.shelves.lock().make_room_ahead()
    }
}
