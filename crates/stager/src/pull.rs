//! The task that carries out a staging's schedule, and the single pulls that it starts.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use reshard_base::{Checksum, Context, Error, ErrorKind, Result};
use reshard_net::Connection;
use reshard_plan::{Parcel, copy_past_cache, delta};
use reshard_proto::{
    ExtentId, Located,
    message::{Base, Body, Cohort, DataRequest, DataResponse, ParcelName, Relay, delta_limit},
    pull::{Ending, Kind, Order, Scheduler},
};
use reshard_session::expect;
use tokio::{
    sync::{mpsc, oneshot, watch},
    task::{self, AbortHandle, JoinError, JoinSet},
    time::Instant,
};

use super::{
    repairs::Progress,
    staging::{Filled, Input, Slots},
};
use reshard_session::{PATIENCE, Session, exchange};

/// How often pulls in flight are checked for falling behind.
const CHECK_EVERY: Duration = Duration::from_millis(50);

/// A host's place in a cohort.
pub(crate) struct Membership {
    pub me: String,
    pub cohort: watch::Receiver<Cohort>,
}

pub(super) struct Puller {
    session: Arc<Session>,
    slots: Arc<Slots>,
    /// An earlier staging of the same plan. Holding it keeps its buffer from being reused.
    base: Option<Arc<Slots>>,
    membership: Option<Membership>,
    progress: watch::Sender<Progress>,
    scheduler: Scheduler,
    began: Instant,
    extents: BTreeMap<u32, Located>,
    wants: usize,
    /// An extent has gone, as after an aborted publish. Pulling rests until extents are located again.
    halted: bool,
    pulls: JoinSet<Result<()>>,
    parcels: BTreeMap<task::Id, u32>,
    cancels: BTreeMap<u32, AbortHandle>,
    waiters: BTreeMap<u32, Vec<oneshot::Sender<()>>>,
}

impl Puller {
    pub fn new(
        session: Arc<Session>,
        slots: Arc<Slots>,
        base: Option<Arc<Slots>>,
        membership: Option<Membership>,
        progress: watch::Sender<Progress>,
    ) -> Self {
        let parcels = (0..slots.plan.parcel_count()).map(|index| slots.plan.parcel(index));
        Self {
            scheduler: Scheduler::new(
                parcels.map(|parcel| (parcel.extent, parcel.len)),
                session.environment.random_u64() as u32,
            ),
            session,
            slots,
            base,
            membership,
            progress,
            began: Instant::now(),
            extents: BTreeMap::new(),
            wants: 0,
            halted: false,
            pulls: JoinSet::new(),
            parcels: BTreeMap::new(),
            cancels: BTreeMap::new(),
            waiters: BTreeMap::new(),
        }
    }

    pub async fn run(mut self, mut inputs: mpsc::UnboundedReceiver<Input>) {
        self.update_cohort();
        let mut check = tokio::time::interval(CHECK_EVERY);
        check.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        while !self.scheduler.is_complete() {
            self.scheduler.set_eager(self.began.elapsed(), self.wants > 0 && !self.halted);
            for order in self.scheduler.poll(self.began.elapsed()) {
                self.obey(order);
            }
            let cohort_changed = async { self.membership.as_mut()?.cohort.changed().await.ok() };
            tokio::select! {
                biased;
                Some(ended) = self.pulls.join_next_with_id() => self.ended(ended),
                input = inputs.recv() => match input {
                    Some(input) => self.take(input),
                    None => return,
                },
                Some(()) = cohort_changed => self.update_cohort(),
                _ = check.tick(), if self.scheduler.is_busy() => {}
            }
        }
        // Let go of the buffers first: whoever hears of the end may want to reuse them at once.
        let progress = self.progress.clone();
        drop(self);
        progress.send_replace(Progress::Complete);
    }

    fn update_cohort(&mut self) {
        if let Some(Membership { me, cohort }) = &mut self.membership {
            self.scheduler.set_cohort(self.began.elapsed(), &cohort.borrow_and_update().members, me);
        }
    }

    fn has_peers(&self) -> bool {
        self.membership.as_ref().is_some_and(|Membership { me, cohort }| {
            cohort.borrow().members.iter().any(|member| member != me)
        })
    }

    fn take(&mut self, input: Input) {
        match input {
            Input::Locate(extents) => {
                self.halted = false;
                extents.into_iter().for_each(|extent| self.locate(extent));
            }
            Input::Want(more) => self.wants = if more { self.wants + 1 } else { self.wants - 1 },
            Input::ReadThrough(parcel, extent, waiter) => {
                if !self.extents.contains_key(&extent.index) {
                    self.locate(extent);
                }
                if self.slots.get(parcel).is_none() {
                    self.waiters.entry(parcel).or_default().push(waiter);
                    self.scheduler.read_through(self.began.elapsed(), parcel);
                }
            }
        }
    }

    fn locate(&mut self, extent: Located) {
        self.scheduler.locate(self.began.elapsed(), &extent);
        self.extents.insert(extent.index, extent);
    }

    fn obey(&mut self, order: Order) {
        match order {
            Order::Pull { parcel, kind, address, round } => {
                let pull = Pull {
                    session: self.session.clone(),
                    slots: self.slots.clone(),
                    base: self.base.clone(),
                    extent: self.extents[&self.slots.plan.parcel(parcel).extent].clone(),
                    keep_delta: kind == Kind::Store && self.has_peers(),
                    patience: PATIENCE * (round + 1),
                    parcel,
                    kind,
                    address,
                };
                let handle = self.session.environment.spawn_in(&mut self.pulls, pull.run());
                self.parcels.insert(handle.id(), parcel);
                self.cancels.insert(parcel, handle);
            }
            Order::Cancel(parcel) => {
                self.session.counters.cancelled.fetch_add(1, Relaxed);
                self.cancels.get(&parcel).inspect(|handle| handle.abort());
            }
            Order::Stuck { parcel, lacking } => {
                self.waiters.remove(&parcel);
                let lacking = lacking.then(|| self.slots.plan.parcel(parcel).extent);
                if !self.halted {
                    self.progress.send_replace(Progress::Stuck { lacking });
                }
                self.halted |= lacking.is_some();
            }
        }
    }

    /// A task is only joined once its future has been dropped, so it has stopped writing to its slot.
    fn ended(&mut self, ended: Result<(task::Id, Result<()>), JoinError>) {
        let (id, ending) = match ended {
            Ok((id, Ok(()))) => (id, Ending::Staged),
            Ok((id, Err(error))) => {
                self.session.note(&error);
                (id, if error.kind == ErrorKind::NotFound { Ending::Lacking } else { Ending::Failed })
            }
            Err(error) if error.is_cancelled() => (error.id(), Ending::Cancelled),
            Err(error) => std::panic::resume_unwind(error.into_panic()),
        };
        let parcel = self.parcels.remove(&id).expect("every pull is listed");
        self.cancels.remove(&parcel);
        if ending == Ending::Staged {
            self.waiters.remove(&parcel);
        }
        self.scheduler.finished(self.began.elapsed(), parcel, ending);
    }
}

/// One try at one parcel.
struct Pull {
    session: Arc<Session>,
    slots: Arc<Slots>,
    base: Option<Arc<Slots>>,
    extent: Located,
    parcel: u32,
    kind: Kind,
    address: String,
    patience: Duration,
    /// Whether other hosts may ask for the delta. It is kept on the heap, outside any budget.
    keep_delta: bool,
}

impl Pull {
    async fn run(self) -> Result<()> {
        let Parcel { offset, len, .. } = self.slots.plan.parcel(self.parcel);
        if let Some(touch) = self.slots.buffer.touching(offset as usize..offset as usize + len as usize) {
            self.session.environment.blocking(touch).await;
        }
        // SAFETY: the slot is inside the buffer, which `self.slots` keeps alive. The scheduler gives an
        // unfilled parcel to one pull at a time, and nothing reads a slot before it is filled.
        let slot = unsafe { &mut *self.slots.slot(self.parcel) };
        let base = self.base.as_ref().and_then(|base| {
            let (filled, bytes) = base.get(self.parcel)?;
            Some((Base { publish: base.publish, digest: filled.digest }, bytes))
        });
        let what = || format!("pulling parcel {} from {}", self.parcel, self.address);
        let mut filled = self.receive(slot, base).await.context(what)?;
        if filled.is_none() && base.is_some() {
            tracing::warn!("{}: a delta gave the wrong bytes, so it is pulled in full", what());
            filled = self.receive(slot, None).await.context(what)?;
        }
        let filled = filled.ok_or_else(|| Error::unavailable("its checksum is wrong")).context(what)?;
        assert!(self.slots.filled[self.parcel as usize].set(filled).is_ok(), "a parcel is staged once");
        self.session.counters.staged_bytes.fetch_add(u64::from(len), Relaxed);
        Ok(())
    }

    /// Gives `None` if what arrived isn't the parcel.
    async fn receive(&self, slot: &mut [u8], base: Option<(Base, &[u8])>) -> Result<Option<Filled>> {
        let (demand, order) = (self.slots.demand, self.slots.plan.order());
        let name = ParcelName { digest: self.extent.digest, demand, order, index: self.parcel };
        self.slots.tally.asked(&self.address);
        let mut connection = self.session.connect(&self.address, self.patience).await?;
        let response = exchange(&mut connection, &self.request(name, base.map(|(base, _)| base))).await?;
        let (sum, body) = expect!(response, DataResponse::Parcel { sum, body } => (sum, body))?;
        let mut found = name.begin_checksum();
        let delta = match (body, base) {
            (Body::Full, _) => read_summed(&mut connection, slot, &mut found).await.map(|()| None)?,
            (Body::Delta(len), Some((base, base_bytes))) if len as usize <= delta_limit(slot.len()) => {
                let mut delta = vec![0; len as usize];
                connection.read_payload(&mut delta).await?;
                if delta::apply(base_bytes, &delta, slot).is_err() {
                    return Ok(None);
                }
                found.update(slot);
                self.keep_delta.then_some((base.publish, delta))
            }
            (Body::Delta(_), _) => return Ok(None),
        };
        connection.recycle();
        let sent = match body {
            Body::Full => slot.len() as u64,
            Body::Delta(len) => len.into(),
        };
        self.slots.tally.received(&self.address, self.kind, sent, slot.len() as u64);
        Ok((found.finish() == sum).then_some(Filled { digest: name.digest, sum, delta }))
    }

    fn request(&self, name: ParcelName, base: Option<Base>) -> DataRequest {
        let Slots { model, publish, layout, plan, .. } = &*self.slots;
        match self.kind {
            Kind::Store => {
                let id = ExtentId { publish: *publish, index: self.extent.index };
                DataRequest::Cut { id, name, gather: plan.gather(self.parcel), base }
            }
            Kind::Relay => DataRequest::Relay(Relay {
                model: model.clone(),
                layout: *layout,
                publish: *publish,
                name,
                extent: self.extent.clone(),
                base: base.map(|base| base.publish),
            }),
        }
    }
}

/// Reads a payload into a slot and adds it to `sum`, so that each byte goes to memory once, and only once.
async fn read_summed(connection: &mut Connection, mut slot: &mut [u8], sum: &mut Checksum) -> Result<()> {
    let len = slot.len();
    let keep = |piece: &[u8]| {
        sum.update(piece);
        copy_past_cache(piece, slot.split_off_mut(..piece.len()).expect("the pieces add up to the length"));
    };
    connection.visit_payload(len, keep).await
}
