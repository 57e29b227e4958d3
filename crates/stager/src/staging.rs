//! One demand of one publish, on its way into a buffer.

use std::{
    ops::Deref,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use reshard_base::{Error, Hash, Result};
use reshard_memory::Buffer;
use reshard_plan::{Demand, Plan};
use reshard_proto::{
    HoldId, Located, Manifest, PublishId,
    message::{ParcelName, Resolved},
};
use reshard_session::Session;
use tokio::sync::{mpsc, oneshot, watch};

use crate::{
    repairs::{Progress, await_completion},
    slots::{ParcelBytes, Slots},
};

/// What the task that pulls is told.
pub(super) enum Input {
    Locate(Vec<Located>),
    /// One more, or one fewer, wants every parcel.
    Want(bool),
    ReadThrough(u32, Located, oneshot::Sender<()>),
}

/// One demand of one publish. Dropping it stops its pulls.
pub struct Staging {
    pub(super) session: Arc<Session>,
    pub(super) demand: Demand,
    pub(super) slots: Arc<Slots>,
    pub(super) inputs: mpsc::UnboundedSender<Input>,
    pub(super) progress: watch::Receiver<Progress>,
    /// How many [`Loan`]s of it are out.
    pub(super) loans: AtomicUsize,
    /// How many [`Want`]s keep it pulling.
    pub(super) wants: AtomicUsize,
}

impl Staging {
    /// The publish.
    pub fn publish(&self) -> PublishId {
        self.slots.publish
    }

    /// The hash of the publish's layout.
    pub fn layout(&self) -> Hash {
        self.slots.layout
    }

    /// The demand.
    pub fn demand(&self) -> &Demand {
        &self.demand
    }

    /// Where the demand's bytes are in the buffer.
    pub fn plan(&self) -> &Arc<Plan> {
        &self.slots.plan
    }

    /// Whether every parcel is staged.
    pub fn is_complete(&self) -> bool {
        matches!(*self.progress.borrow(), Progress::Complete) && self.slots.failure.get().is_none()
    }

    /// The buffer, which nothing writes to any more. It panics before [`Loan::fill`] has succeeded, and for
    /// a staging in a spill file, which only a node makes.
    pub fn buffer(&self) -> &Buffer {
        assert!(self.is_complete());
        self.slots.space.buffer().expect("it is staged in memory")
    }

    /// Each parcel's checksum, if the parcels are in a spill file.
    pub(crate) fn spilled_sums(&self) -> Option<Vec<u64>> {
        let sum = |parcel| self.slots.get(parcel).expect("it is complete").sum;
        self.slots.space.buffer().is_none().then(|| (0..self.slots.plan.parcel_count()).map(sum).collect())
    }

    fn locate(&self, manifest: &Manifest) {
        if !self.is_complete() {
            self.tell(Input::Locate(manifest.located().collect()));
        }
    }

    /// The task ends when the staging is complete, and then nothing needs telling.
    fn tell(&self, input: Input) {
        _ = self.inputs.send(input);
    }

    /// A parcel for another host, read through from a store if it isn't here yet.
    pub(crate) async fn relay(&self, name: ParcelName, extent: Located) -> Result<(u64, ParcelBytes<'_>)> {
        let plan = &self.slots.plan;
        check_order(plan, name.order)?;
        if name.index >= plan.parcel_count() || plan.parcel(name.index).extent != extent.index {
            return Err(Error::invalid(format!("extent {} has no parcel {}", extent.index, name.index)));
        }
        if self.slots.get(name.index).is_none() {
            let (sender, done) = oneshot::channel();
            self.tell(Input::ReadThrough(name.index, extent, sender));
            // Whatever the answer, the slot tells.
            _ = done.await;
        }
        let filled = self.slots.get(name.index).filter(|filled| filled.digest == name.digest);
        let sum = filled.ok_or_else(|| Error::not_found("no store would give this relay the parcel"))?.sum;
        if let Some(bytes) = self.slots.in_buffer(name.index) {
            return Ok((sum, ParcelBytes::InBuffer(bytes)));
        }
        let slots = self.slots.clone();
        let bytes = self.session.environment.blocking(move || slots.read_back(name.index)).await?;
        Ok((sum, ParcelBytes::Read(bytes)))
    }
}

/// Refuses to share staged bytes with a process that puts them in another order. The error is transient, so the
/// bytes then come from the stores, which cut them as they are asked to.
pub fn check_order(plan: &Plan, theirs: Hash) -> Result<()> {
    let ours = plan.order();
    if ours == theirs {
        return Ok(());
    }
    Err(Error::unavailable(format!(
        "two builds of reshard order the staged bytes differently ({ours} and {theirs}); install one build everywhere"
    )))
}

/// A staging in use by a reader or a relay. It is never evicted while a loan is out.
pub struct Loan(Arc<Staging>);

impl Loan {
    /// Only under the lock of the list that has the staging, so that no eviction comes between.
    pub(super) fn of(staging: &Arc<Staging>) -> Self {
        staging.loans.fetch_add(1, Relaxed);
        Self(staging.clone())
    }

    /// Pulls every parcel whose extent is located, for as long as the result lives.
    pub fn want(&self, manifest: &Manifest) -> Want {
        self.wants.fetch_add(1, Relaxed);
        self.tell(Input::Want(true));
        self.locate(manifest);
        Want(Arc::downgrade(&self.0))
    }

    /// Returns once every parcel is staged, from exactly the extents that the commit names.
    pub async fn fill(&self, hold: HoldId, resolved: &Resolved) -> Result<()> {
        let _want = self.want(&resolved.manifest);
        let (model, progress) = (&self.slots.model, self.progress.clone());
        await_completion(&self.session, model, hold, resolved, progress, |current| self.locate(current))
            .await?;
        if let Some(failure) = self.slots.failure.get() {
            return Err(failure.clone());
        }
        let committed = |parcel: u32| {
            let entry = resolved.manifest.extents.get(self.slots.plan.parcel(parcel).extent as usize);
            entry.zip(self.slots.get(parcel)).is_some_and(|(entry, filled)| entry.digest == filled.digest)
        };
        match (0..self.slots.plan.parcel_count()).all(committed) {
            true => Ok(()),
            false => Err(Error::unavailable("what was pulled ahead isn't what was committed")),
        }
    }
}

impl Deref for Loan {
    type Target = Staging;

    fn deref(&self) -> &Staging {
        &self.0
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.0.loans.fetch_sub(1, Relaxed);
    }
}

/// Keeps a [`Staging`] pulling, unless it has to [give way](super::Stagings::give_way).
pub struct Want(Weak<Staging>);

impl Drop for Want {
    fn drop(&mut self) {
        if let Some(staging) = self.0.upgrade() {
            staging.wants.fetch_sub(1, Relaxed);
            staging.tell(Input::Want(false));
        }
    }
}
