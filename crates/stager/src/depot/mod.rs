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
use reshard_base::{Error, Hash, Result, timing::CUTS_LAST};
use reshard_memory::{Budget, Pool};
use reshard_plan::{Layout, MAX_OWNED_BYTES};
use reshard_session::{PeerCall, Session, unexpected_answer};
use reshard_source::{Deltas, Parcel, Resident, Workshop, check_stencils};
use reshard_transfer::pull::{Pull, Sink, Transfer};
use reshard_wire::{
    Located, Seal,
    message::{Form, Goal, Head, Hop, Order, Tier},
};
pub(crate) use shelves::Due;
use shelves::{Shelves, Uncut};

use crate::{
    keep::Keep,
    uncut::{read_deltas, read_whole},
};

/// A delta and its cuts are counted as this many times the delta.
const DELTA_WITH_CUTS: u64 = 3;
/// How many publishes a depot remembers. It won't take an extent of those a second time.
const INTAKES_KEPT: usize = 4;
/// How often an asker that waits for room in the depot looks again.
const ROOM_POLL: Duration = Duration::from_millis(10);

/// The sink of one intake.
struct Stock {
    session: Arc<Session>,
    workshop: Arc<Workshop>,
    pool: Arc<Pool>,
    keep: Arc<Keep>,
    goal: Goal,
    layout: Arc<Layout>,
    shelves: Mutex<Shelves>,
}

/// The uncut extents of one publish, from one base.
pub(crate) struct Intake {
    stock: Arc<Stock>,
    pull: Pull,
}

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
        self.intakes.lock().iter().find(|intake| intake.stock.goal == *goal).cloned()
    }

    /// The intake for `goal`, begun if need be.
    pub fn open(&self, goal: &Goal, layout: &Arc<Layout>) -> Arc<Intake> {
        let mut intakes = self.intakes.lock();
        if let Some(intake) = intakes.iter().find(|intake| intake.stock.goal == *goal) {
            return intake.clone();
        }
        if intakes.len() == INTAKES_KEPT {
            intakes.remove(0);
        }
        // Hosts that still want an earlier version are few, and its memory may be needed for this one.
        let earlier = intakes.iter().filter(|intake| intake.stock.goal.publish < goal.publish);
        earlier.for_each(|intake| intake.stock.shelves.lock().drop_all());
        intakes.push_mut(Arc::new(self.begin(goal.clone(), layout.clone()))).clone()
    }

    fn begin(&self, goal: Goal, layout: Arc<Layout>) -> Intake {
        // It takes at most half of what the host can spare.
        let mut rooms = std::iter::successors(Some(MAX_OWNED_BYTES), |room| (*room > 0).then_some(room / 2));
        let room = rooms.find(|room| self.budget.could_hold(2 * room)).unwrap_or(0);
        let stock = Arc::new(Stock {
            session: self.session.clone(),
            workshop: self.workshop.clone(),
            pool: self.pool.clone(),
            keep: self.keep.clone(),
            goal: goal.clone(),
            layout: layout.clone(),
            shelves: Mutex::new(Shelves::new(room)),
        });
        let pull = Pull::start(Transfer::uncut(&self.session, &goal, &layout), stock.clone());
        pull.want(true);
        Intake { stock, pull }
    }

    /// Begins to take extents that others will ask this host for.
    pub fn take_ahead(&self, goal: &Goal, layout: &Arc<Layout>, owned: Vec<(Located, Due)>) {
        if owned.is_empty() {
            return;
        }
        let intake = self.open(goal, layout);
        for (extent, due) in &owned {
            intake.stock.shelves.lock().expect(extent.index, layout.extent(extent.index).len, *due);
        }
        intake.pull.locate_each(owned.into_iter().map(|(extent, _)| extent).collect());
    }

    /// Frees what no host has asked for in a while.
    pub fn trim(&self) {
        let intakes = self.intakes.lock();
        let is_idle = |intake: &&Arc<Intake>| intake.stock.shelves.lock().idle_for() > CUTS_LAST;
        if intakes.iter().filter(is_idle).inspect(|intake| intake.stock.shelves.lock().drop_all()).count()
            == intakes.len()
        {
            self.pool.keep_spares(|_| false);
        }
    }
}

impl Intake {
    /// Cuts a parcel for this host or another, once its extent has come.
    pub async fn parcel(&self, Order { extent, form }: Order, is_for_own_host: bool) -> Result<Parcel> {
        let Stock { session, workshop, goal, layout, shelves, .. } = &*self.stock;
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
        self.pull.wake();
        match (uncut, form) {
            (Uncut::Whole(bytes), Form::Packed(name, gather)) => {
                let parcel = workshop.pack(&bytes, name, &gather).await?;
                self.stock.verify(&bytes, gather.span()).await.map(|()| parcel)
            }
            (Uncut::Whole(bytes), Form::Patches(name, stencils)) => {
                let (permit, base, packed) = (workshop.reading_turn().await, goal.base, bytes.clone());
                let pack = move || Parcel::of_pieces(name, base, &packed, &stencils);
                let parcel = session.environment.blocking(pack).await?.counted_by(permit);
                self.stock.verify(&bytes, 0..bytes.len()).await.map(|()| parcel)
            }
            (Uncut::Deltas(deltas, seals), Form::Deltas) => Ok(deltas.uncut(seals.to_vec())),
            (Uncut::Deltas(deltas, _), Form::Patches(name, stencils)) => Ok(Parcel::of_patches(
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

    async fn receive_deltas(
        &self,
        extent: &Located,
        (hops, seals): (Vec<Hop>, Vec<Seal>),
        call: &mut PeerCall,
    ) -> Result<u64> {
        let deltas = Arc::new(Deltas::new(read_deltas(call, (&self.layout, extent), hops).await?));
        let bytes = deltas.bytes();
        self.shelves.lock().keep(
            extent,
            Uncut::Deltas(deltas.clone(), seals.into()),
            DELTA_WITH_CUTS * bytes,
        );
        let (workshop, goal, index) = (self.workshop.clone(), self.goal.clone(), extent.index);
        // Whoever asks is told what fails.
        self.session
            .environment
            .spawn(async move { workshop.cut(&goal, index, &deltas, &Arc::default()).await });
        Ok(bytes)
    }

    async fn receive_whole(&self, extent: &Located, seal: Seal, call: &mut PeerCall) -> Result<u64> {
        let bytes = read_whole(call, (&self.layout, extent), &seal, &self.pool).await?;
        self.keep.offer((&self.goal, &self.layout), extent, &bytes);
        self.shelves.lock().keep(extent, Uncut::Whole(bytes), seal.len.into());
        Ok(seal.len.into())
    }
}

impl Sink for Stock {
    fn parcels_of(&self, extent: u32) -> Range<u32> {
        extent..self.layout.extent_count().min(extent.saturating_add(1))
    }

    fn form(&self, _: u32, _: Hash, _: Tier) -> Form {
        Form::Uncut
    }

    async fn receive(
        self: &Arc<Self>,
        _: u32,
        extent: &Located,
        head: Head,
        call: &mut PeerCall,
    ) -> Result<u64> {
        let bytes = match head {
            Head::Hops(hops, seals) => self.receive_deltas(extent, (hops, seals), call).await,
            Head::Extent(seal) => self.receive_whole(extent, seal, call).await,
            _ => Err(unexpected_answer()),
        }?;
        self.session.counters.owned.fetch_add(bytes, Relaxed);
        Ok(bytes)
    }

    fn is_sated(&self) -> bool {
        !self.shelves.lock().make_room_ahead()
    }
}
