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
use reshard_plan::{CellSums, Demand, Plan, Seams};
use reshard_session::Session;
use reshard_source::Parcel;
use reshard_transfer::pull::{Pull, Tally};
use reshard_wire::{
    HoldId, Located, Manifest, PublishId, Selector,
    message::{Head, ParcelName, Resolved},
};

use crate::{
    repairs::await_completion,
    slots::{Slots, Space},
};

/// One demand of one publish. Dropping it stops its pulls.
pub struct Staging {
    pub(super) session: Arc<Session>,
    pub(super) demand: Demand,
    pub(super) slots: Arc<Slots>,
    pub(super) pull: Pull,
    pub(super) tally: Tally,
    /// How many [`Loan`]s of it are out.
    pub(super) loans: AtomicUsize,
    /// How many [`Want`]s keep it pulling.
    pub(super) wants: AtomicUsize,
}

impl Staging {
    /// Where its bytes have come from so far.
    pub fn tally(&self) -> &Tally {
        &self.tally
    }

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
        self.pull.has_ended() && self.slots.failure.get().is_none()
    }

    /// The buffer, which nothing writes to any more. It panics before [`Loan::fill`] has succeeded, and for
    /// a staging in a spill file, which only a node makes.
    pub fn buffer(&self) -> &Buffer {
        assert!(self.is_complete());
        self.slots.space.buffer().expect("it is staged in memory")
    }

    /// The checksum that each parcel was cut with, if they are in memory. See [`Guard`](crate::Guard).
    pub fn sums(&self) -> Vec<u64> {
        let count = self.slots.space.buffer().map_or(0, |_| self.slots.plan.parcel_count());
        (0..count).map(|parcel| self.slots.get(parcel).expect("it is complete").sum).collect()
    }

    pub(crate) fn cell_sums(&self) -> CellSums {
        let parcels = self.slots.cells.lock().clone();
        CellSums {
            seams: if parcels.is_empty() { Seams::default() } else { self.slots.seams.clone() },
            parcels,
        }
    }

    /// What the parcels are sorted by, if they are in a spill file.
    pub(crate) fn seams(&self) -> Option<Seams> {
        if let Space::File(file) = &self.slots.space { Some(file.seams.clone()) } else { None }
    }
}

/// Refuses to share staged bytes with a process that puts them in another order. The error is transient, so the
/// bytes then come from the stores, which cut them as they are asked to.
pub fn check_order(plan: &Plan, theirs: Hash) -> Result<()> {
    check_same_order(plan.order(), theirs)
}

/// [`check_order`] for any kind of parcels.
pub(crate) fn check_same_order(ours: Hash, theirs: Hash) -> Result<()> {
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
        self.pull.want(true);
        self.pull.locate(manifest);
        Want(Arc::downgrade(&self.0))
    }

    /// Returns once every parcel is staged, from exactly the extents that the commit names. `read` is the hold, and
    /// what the reader asked for.
    pub async fn fill(&self, read: (HoldId, &Selector), resolved: &Resolved) -> Result<()> {
        let _want = self.want(&resolved.manifest);
        await_completion(&self.session, &self.slots.model, read, resolved, &self.pull).await?;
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

    /// A parcel for a twin, pulled first if it isn't here yet.
    pub(crate) async fn relay(self, name: ParcelName, extent: Arc<Located>) -> Result<Parcel> {
        check_order(&self.slots.plan, name.order)?;
        if !self.slots.plan.parcels_of(extent.index).contains(&name.index) {
            return Err(Error::invalid(format!("extent {} has no parcel {}", extent.index, name.index)));
        }
        let is_for_joiner = extent.is_delta;
        if self.slots.get(name.index).is_none() {
            self.pull.hurry(name.index, extent).await;
        }
        let filled = self.slots.get(name.index).filter(|filled| filled.digest == name.digest);
        let head = Head::Packed {
            sum: filled.ok_or_else(|| Error::not_found("this relay didn't get the parcel"))?.sum,
        };
        if self.slots.space.buffer().is_some() {
            return Ok(Parcel::pooled(head, InBuffer(self, name.index)).yielding(is_for_joiner));
        }
        let slots = self.slots.clone();
        let bytes = self.session.environment.blocking(move || slots.read_back(name)).await?;
        Ok(Parcel::new(head, vec![bytes.into()]))
    }
}

/// A parcel in its slot, which stays lent while it is sent.
struct InBuffer(Loan, u32);

impl AsRef<[u8]> for InBuffer {
    fn as_ref(&self) -> &[u8] {
        self.0.slots.in_buffer(self.1).expect("it is staged in memory")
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
            staging.pull.want(false);
        }
    }
}
