//! The task that carries out a staging's schedule, and the single pulls that it starts.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use reshard_base::{Checksum, Context, Error, ErrorKind, Result, timing::PATIENCE};
use reshard_memory::Buffer;
use reshard_net::Connection;
use reshard_plan::{Parcel, copy_past_cache};
use reshard_proto::{
    ExtentId, Located,
    message::{Cohort, DataRequest, DataResponse, ParcelName, Relay},
    pull::{Ending, Kind, Order, Scheduler},
};
use reshard_session::expect;
use tokio::{
    sync::{mpsc, oneshot, watch},
    task::{self, AbortHandle, JoinError, JoinSet},
    time::Instant,
};

use crate::{
    repairs::Progress,
    slots::{Filled, Slots, Space},
    staging::Input,
};
use reshard_session::{Session, exchange};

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
        while !self.scheduler.is_complete() && self.slots.failure.get().is_none() {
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
        // Let go of the buffer first: whoever hears of the end may want to reuse it at once.
        let progress = self.progress.clone();
        drop(self);
        progress.send_replace(Progress::Complete);
    }

    fn update_cohort(&mut self) {
        if let Some(Membership { me, cohort }) = &mut self.membership {
            self.scheduler.set_cohort(self.began.elapsed(), &cohort.borrow_and_update().members, me);
        }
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
                    extent: self.extents[&self.slots.plan.parcel(parcel).extent].clone(),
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
    extent: Located,
    parcel: u32,
    kind: Kind,
    address: String,
    patience: Duration,
}

impl Pull {
    async fn run(self) -> Result<()> {
        let filled = match &self.slots.space {
            Space::Memory(buffer) => self.pull_into_buffer(buffer).await,
            Space::File(_) => self.pull_into_file().await,
        };
        let filled = filled.context(|| format!("pulling parcel {} from {}", self.parcel, self.address))?;
        assert!(self.slots.filled[self.parcel as usize].set(filled).is_ok(), "a parcel is staged once");
        let len = self.slots.plan.parcel(self.parcel).len;
        self.session.counters.staged_bytes.fetch_add(u64::from(len), Relaxed);
        Ok(())
    }

    async fn pull_into_buffer(&self, buffer: &Buffer) -> Result<Filled> {
        let Parcel { offset, len, .. } = self.slots.plan.parcel(self.parcel);
        if let Some(touch) = buffer.touching(offset as usize..offset as usize + len as usize) {
            self.session.environment.blocking(touch).await;
        }
        // SAFETY: the slot is inside the buffer, which `self.slots` keeps alive. The scheduler gives an
        // unfilled parcel to one pull at a time, and nothing reads a slot before it is filled.
        self.receive(unsafe { &mut *self.slots.slot(buffer, self.parcel) }).await
    }

    /// A write goes on if the pull is cancelled. That does no harm, since only a checked parcel is written.
    async fn pull_into_file(&self) -> Result<Filled> {
        let Parcel { offset, len, .. } = self.slots.plan.parcel(self.parcel);
        let mut bytes = vec![0; len as usize];
        let (filled, slots) = (self.receive(&mut bytes).await?, self.slots.clone());
        let write = move || {
            let Space::File(file) = &slots.space else { unreachable!("the caller has looked") };
            file.write(offset, &bytes).inspect_err(|error| _ = slots.failure.set(error.clone()))
        };
        self.session.environment.blocking(write).await.map(|()| filled)
    }

    async fn receive(&self, slot: &mut [u8]) -> Result<Filled> {
        let (demand, order) = (self.slots.demand, self.slots.plan.order());
        let name = ParcelName { digest: self.extent.digest, demand, order, index: self.parcel };
        self.slots.tally.asked(&self.address);
        let mut connection = self.session.connect(&self.address, self.patience).await?;
        let response = exchange(&mut connection, &self.request(name)).await?;
        let sum = expect!(response, DataResponse::Parcel { sum } => sum)?;
        let mut found = name.begin_checksum();
        read_summed(&mut connection, slot, &mut found).await?;
        connection.recycle();
        self.slots.tally.received(&self.address, self.kind, slot.len() as u64, slot.len() as u64);
        if found.finish() != sum {
            return Err(Error::unavailable("its checksum is wrong"));
        }
        Ok(Filled { digest: name.digest, sum })
    }

    fn request(&self, name: ParcelName) -> DataRequest {
        let Slots { model, publish, layout, plan, .. } = &*self.slots;
        match self.kind {
            Kind::Store => {
                let id = ExtentId { publish: *publish, index: self.extent.index };
                DataRequest::Cut { id, name, gather: plan.gather(self.parcel) }
            }
            Kind::Relay => DataRequest::Relay(Relay {
                model: model.clone(),
                layout: *layout,
                publish: *publish,
                name,
                extent: self.extent.clone(),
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
