//! One demand of one publish, on its way into a buffer.

use std::sync::{Arc, OnceLock, Weak};

use reshard_base::{Error, Hash, Result};
use reshard_memory::Buffer;
use reshard_plan::{Demand, Plan};
use reshard_proto::{
    HoldId, Located, Manifest, PublishId,
    message::{ParcelName, Resolved},
};
use reshard_session::Session;
use tokio::sync::{mpsc, oneshot, watch};

use crate::repairs::{Progress, await_completion};

/// A parcel that is in its slot, verified.
pub(super) struct Filled {
    pub digest: Hash,
    pub sum: u64,
    /// The delta as a store sent it, with its base, to relay without encoding it again.
    pub delta: Option<(PublishId, Vec<u8>)>,
}

/// The buffer, and what is in it. Pulls in flight share it, so it can't be reused while one may write.
pub(super) struct Slots {
    pub model: String,
    pub publish: PublishId,
    pub layout: Hash,
    pub demand: Hash,
    pub plan: Arc<Plan>,
    pub buffer: Buffer,
    pub filled: Box<[OnceLock<Filled>]>,
    pub tally: super::Tally,
}

impl Slots {
    /// A parcel's place in the buffer.
    pub fn slot(&self, parcel: u32) -> *mut [u8] {
        let parcel = self.plan.parcel(parcel);
        assert!(parcel.offset + u64::from(parcel.len) <= self.buffer.memory().len() as u64);
        let start = self.buffer.memory().as_ptr().wrapping_add(parcel.offset as usize);
        std::ptr::slice_from_raw_parts_mut(start, parcel.len as usize)
    }

    pub fn get(&self, parcel: u32) -> Option<(&Filled, &[u8])> {
        let filled = self.filled.get(parcel as usize)?.get()?;
        // SAFETY: the slot is inside the buffer, and nothing writes to a slot once it is filled.
        Some((filled, unsafe { &*self.slot(parcel) }))
    }
}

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
}

/// A parcel, ready to relay.
pub struct Relayed<'a> {
    /// The digest of the extent that it was cut from.
    pub digest: Hash,
    /// The checksum that the store gave it.
    pub sum: u64,
    /// Its bytes.
    pub bytes: &'a [u8],
    /// The delta in which it came from a store, with its base.
    pub delta: Option<(PublishId, &'a [u8])>,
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
        matches!(*self.progress.borrow(), Progress::Complete)
    }

    /// The buffer, which nothing writes to any more. It panics before [`Self::fill`] has succeeded.
    pub fn buffer(&self) -> &Buffer {
        assert!(self.is_complete());
        &self.slots.buffer
    }

    /// Pulls every parcel whose extent is located, for as long as the result lives.
    pub fn want(self: &Arc<Self>, manifest: &Manifest) -> Want {
        self.tell(Input::Want(true));
        self.locate(manifest);
        Want(Arc::downgrade(self))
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

    /// Returns once every parcel is staged, from exactly the extents that the commit names.
    pub async fn fill(self: &Arc<Self>, hold: HoldId, resolved: &Resolved) -> Result<()> {
        let _want = self.want(&resolved.manifest);
        let (model, progress) = (&self.slots.model, self.progress.clone());
        await_completion(&self.session, model, hold, resolved, progress, |current| self.locate(current))
            .await?;
        let committed = |parcel: u32| {
            let entry = resolved.manifest.extents.get(self.slots.plan.parcel(parcel).extent as usize);
            entry
                .zip(self.slots.get(parcel))
                .is_some_and(|(entry, (filled, _))| entry.digest == filled.digest)
        };
        match (0..self.slots.plan.parcel_count()).all(committed) {
            true => Ok(()),
            false => Err(Error::unavailable("what was pulled ahead isn't what was committed")),
        }
    }

    /// A parcel that is staged already.
    pub fn parcel(&self, index: u32) -> Option<Relayed<'_>> {
        let (filled, bytes) = self.slots.get(index)?;
        let delta = filled.delta.as_ref().map(|(base, delta)| (*base, delta.as_slice()));
        Some(Relayed { digest: filled.digest, sum: filled.sum, bytes, delta })
    }

    /// A parcel for another host, read through from a store if it isn't here yet.
    pub async fn relay(&self, name: ParcelName, extent: Located) -> Result<Relayed<'_>> {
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
        let parcel = self.parcel(name.index).filter(|parcel| parcel.digest == name.digest);
        parcel.ok_or_else(|| Error::not_found("no store would give this relay the parcel"))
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

/// Keeps a [`Staging`] pulling, unless it has to [give way](super::Stagings::give_way).
pub struct Want(Weak<Staging>);

impl Drop for Want {
    fn drop(&mut self) {
        self.0.upgrade().inspect(|staging| staging.tell(Input::Want(false)));
    }
}
