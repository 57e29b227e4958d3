//! Reading a view of one version after another.
//!
//! The first version comes whole. From then on the reader has a *base*: its own arrays, or a private mirror where
//! those can't be patched. See `journal/patching-in-place.md`. A read has three steps:
//!
//! 1. *Stage.* One [`task`] owns the reader's [`reads`], and runs their [`jobs`], which hold a version, bring it to this
//!    host and verify it. A call only waits for that task.
//! 2. [*Prepare*](prepare) finds out how the arrays stand, and pulls what [`decide`] says that they lack.
//! 3. [*Write*](mod@write) uses no network, and tells which arrays have [`changed`]. If it finds something lacking after
//!    all, [`apply`] goes back to preparing.
//!
//! Its modules reach arrays only through [`ViewMemory`].

mod alone;
mod apply;
mod aside;
mod assume;
mod base;
mod buffer;
mod by_node;
mod decide;
mod hold;
mod jobs;
mod last_keepers;
mod last_read;
mod load;
mod mirror;
mod patches;
mod plans;
mod prepare;
mod reads;
mod registration;
mod rest;
mod source;
mod stage;
mod staged;
mod state;
mod supply;
mod task;
mod whole;
mod write;

use std::{sync::Arc, time::Duration};

use reshard_base::{Error, Result};
use reshard_plan::{Layout, Shard};
use reshard_session::Environment;
use reshard_wire::{Selector, Tenure, VersionInfo, limits::check_name};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use self::{
    base::Standing,
    jobs::Jobs,
    plans::Wanted,
    reads::{Answer, Setback, Wish},
    source::Source,
    task::Mailbox,
};
pub use self::{
    last_read::LastRead,
    staged::{Staged, Writing},
    write::Checked,
};
use crate::{Listing, Store, local::NodeError, memory::ViewMemory};

/// One worker's view of a model. Dropping it takes the view out of its host's demand.
pub struct Reader {
    jobs: Arc<Jobs>,
    mailbox: Mailbox,
    _task: AbortOnDropHandle<()>,
    /// Staged versions may outlive the reader, and don't keep it listed.
    listing: Option<Arc<Listing>>,
}

impl Reader {
    /// Its task and its jobs run in `environment`.
    pub(crate) async fn open(
        store: &Store,
        environment: &Environment,
        model: &str,
        shards: Vec<Shard>,
    ) -> Result<Self> {
        check_name("model", model)?;
        store.session().environment.check_running()?;
        let wanted = Wanted::new(model, shards, store.session().environment.threads())?;
        let standing = Standing::new(store.session());
        let source = Source::new(store.clone(), Arc::new(wanted));
        if let Some(node) = store.node()
            && let Err(NodeError::Refused(error)) = source.register(node).await.map_err(NodeError::from)
        {
            return Err(error);
        }
        let jobs = Arc::new(Jobs::new(source, standing));
        let (mailbox, _task) = task::start(environment, jobs.clone());
        Ok(Self { jobs, mailbox, _task, listing: None })
    }

    pub(crate) fn listed_by(self, listing: Option<Listing>) -> Self {
        listing.iter().for_each(|listing| self.trace_to(listing));
        let listing = listing.map(Arc::new);
        self.jobs.standing.notes().listing = listing.as_ref().map(Arc::downgrade).unwrap_or_default();
        Self { listing, ..self }
    }

    /// Has its stagings appear in the timeline of a listing that was made by hand.
    pub fn trace_to(&self, listing: &Listing) {
        self.jobs.standing.notes().tracer = listing.tracer();
    }

    /// The name that it is listed under.
    pub fn name(&self) -> Option<&str> {
        self.listing.as_deref().map(Listing::name)
    }

    /// The version that [`Self::fetch`] or [`Staged::apply`] wrote last. A call that fails or is dropped before it
    /// has returned leaves this as it was, like the destinations.
    pub fn version(&self) -> Option<u64> {
        self.jobs.standing.notes().version
    }

    /// Whether these arrays are shared memory that no longer holds what this reader left there, as after another process
    /// has written them, or has died while it did. That takes a pass over them.
    pub fn finds_overwritten(&self, arrays: &dyn ViewMemory) -> bool {
        self.jobs.standing.finds_overwritten(arrays)
    }

    /// Whether [`Self::finds_overwritten`] has anything to compare.
    pub fn shares_arrays(&self) -> bool {
        self.jobs.standing.notes().left_in_shared.is_some()
    }

    /// What the last read that wrote anything has cost.
    pub fn last_read(&self) -> Option<LastRead> {
        let meter = self.jobs.standing.notes().last_read.clone();
        meter.map(|meter| meter.read())
    }

    /// Keeps a mirror of the view from the next whole version on, for a caller whose arrays are freed or overwritten
    /// between reads. Otherwise the reader pulls two more whole versions before it has learnt that.
    pub fn keep_mirror(&self) {
        let mut notes = self.jobs.standing.notes();
        notes.wants_mirror = !notes.is_live;
    }

    /// Says, before the first read, that the arrays are weights which an engine computes with. The reader then never
    /// makes a mirror, so shards that cast or overlap get every version whole.
    ///
    /// The engine [checks](Staged::check) them while it serves, and [writes](Checked::write_and_tell) in its pause. Since it
    /// has run in between, the write sums what it patches once more. A wrong sum there leaves the reader with no version.
    pub fn set_live(&self) {
        let mut notes = self.jobs.standing.notes();
        (notes.is_live, notes.wants_mirror) = (true, false);
    }

    /// Says that the arrays probably hold a version already, as after loading a checkpoint, and tells whether that is of
    /// use. The next read then pulls only the changes since, and the pieces that differ.
    ///
    /// It hashes the arrays on the calling thread, and compares them with the stores' hashes. If too much differs, or
    /// anything fails, it logs why, and the next read is whole. [`Self::version`] stays `None`.
    pub async fn assume(&self, selector: Selector, arrays: &dyn ViewMemory, timeout: Duration) -> bool {
        let Jobs { source, standing, .. } = &*self.jobs;
        let assume = Box::pin(assume::assume(source, standing, &selector, arrays));
        let assumed =
            source.session().within(timeout, || "comparing the arrays with it".into(), assume).await;
        let model = &source.wanted.model;
        let warn = |error: &_| {
            tracing::warn!(
                "this reader can't start from the version of model {model:?} that it assumed: {error}"
            )
        };
        assumed.inspect_err(warn).is_ok()
    }

    /// Whether it patches a private copy of the view, and not the arrays themselves.
    pub fn has_mirror(&self) -> bool {
        self.jobs.standing.has_mirror()
    }

    /// Says whether nothing but this process reaches the arrays, and only by their addresses. The reader otherwise asks
    /// the kernel, and patches more slowly where they are mapped as shared, as a GPU's pinned host memory is.
    pub fn set_arrays_private(&self, are_private: bool) {
        self.jobs.standing.notes().has_private_arrays = are_private;
    }

    /// Brings the view of a version to this host and verifies it, without touching the caller's arrays.
    ///
    /// If it times out or is dropped, staging goes on for a while, and the next call with this selector continues it.
    /// With [`Selector::After`] that call gives the staged version even if a newer one has come since, unless this
    /// client has been told of that. With that selector or a number, it waits for half of its timeout to hear whether
    /// the version has been removed, and otherwise goes by a question that is asked each second. With any other selector it
    /// needs the catalog's answer within its timeout.
    ///
    /// Unless the selector is a number, it leaves a version that can't be read for the one that the selector means by then.
    /// The version that it returns stays held until that is dropped, as by [`Store::hold`]. A call that finds the version
    /// staged outlasts a short timeout by the catalog's answer to that.
    pub async fn stage(&self, selector: Selector, timeout: Duration) -> Result<Staged> {
        self.stage_preferring(selector, None, Tenure::UntilClosed, timeout).await
    }

    /// [`Self::stage`] for a caller that can stage again. The version keeps only its [`Tenure::Lease`].
    pub async fn stage_leased(&self, selector: Selector, timeout: Duration) -> Result<Staged> {
        self.stage_preferring(selector, None, Tenure::Lease, timeout).await
    }

    /// [`Self::stage`], with the `preferred` version as the answer if that can be read. It is for a replica's rank that
    /// catches up with another, to which the selector has meant that version.
    pub async fn stage_preferring(
        &self,
        selector: Selector,
        preferred: Option<u64>,
        tenure: Tenure,
        timeout: Duration,
    ) -> Result<Staged> {
        let (session, model) = (self.jobs.source.session(), &self.jobs.source.wanted.model);
        session.environment.check_running()?;
        let (told, deadline) = (session.marks.lock().of(model).told(), Instant::now().checked_add(timeout));
        let wish = Wish { selector: selector.clone(), preferred, tenure, told, deadline, woke_at: None };
        match self.mailbox.call(wish).await {
            Some(Answer::Staged(work)) => {
                session.marks.lock().note_returned(model, work.version.number);
                Ok(Staged::new(self.jobs.clone(), self.mailbox.clone(), work, timeout))
            }
            Some(Answer::Failed(error)) => Err(error),
            Some(Answer::Removed(number)) => {
                Err(Error::not_found(format!("version {number} of model {model:?} no longer exists")))
            }
            Some(Answer::Late(setback)) => Err(session
                .timed_out(timeout, &(self.describe(&selector) + setback.map_or("", Setback::explanation)))),
            None => {
                Err(Error::invalid("the Tokio runtime that this reader works on has ended; connect again"))
            }
        }
    }

    /// The version whose tensors the view didn't fit, if that is how the last staging failed.
    pub fn misfit(&self) -> Option<(VersionInfo, Arc<Layout>)> {
        self.jobs.source.wanted.misfit.lock().clone()
    }

    /// Stages and applies, and returns the version's number. It fails like [`Self::stage`] and [`Staged::write`].
    pub async fn fetch(
        &self,
        selector: Selector,
        destinations: &mut dyn ViewMemory,
        timeout: Duration,
    ) -> Result<u64> {
        let began = Instant::now();
        let left = || timeout.saturating_sub(began.elapsed());
        let mut staged = self.stage_leased(selector.clone(), timeout).await?;
        loop {
            staged.give_way(true);
            match staged.write(Writing::View, destinations, left(), || {}).await {
                Err(error) if staged.moves_on(&error) => drop(staged),
                written => return written.map(|_| staged.version().number),
            }
            staged = self.stage_leased(selector.clone(), left()).await?;
        }
    }

    /// [`Self::fetch`] with no staging buffer or spill file, for a reader that [starts cold](Self::is_cold). Each few pieces
    /// go from the stores or keepers straight into the destinations, and not through the host's node.
    ///
    /// If it fails or is dropped after it has called `on_torn`, they have part of the version. The next call begins anew.
    /// Any other reader fetches as usual, and so does one that casts or has overlapping boxes in shared memory.
    pub async fn load(
        &self,
        selector: Selector,
        destinations: &mut dyn ViewMemory,
        timeout: Duration,
        on_torn: impl FnOnce(),
    ) -> Result<u64> {
        if !self.is_cold() {
            return self.fetch(selector, destinations, timeout).await;
        }
        let (source, model, began) = (&self.jobs.source, &self.jobs.source.wanted.model, Instant::now());
        source.session().environment.check_running()?;
        *source.wanted.misfit.lock() = None;
        let load = Box::pin(load::load(&self.jobs, &selector, destinations, on_torn));
        let loaded = source.session().within(timeout, || format!("loading model {model:?}"), load).await?;
        let Some(number) = loaded else {
            return self.fetch(selector, destinations, timeout.saturating_sub(began.elapsed())).await;
        };
        source.session().marks.lock().note_returned(model, number);
        Ok(number)
    }

    /// Whether it has no version, nothing to patch one from, and no wish for a mirror.
    pub fn is_cold(&self) -> bool {
        let standing = &self.jobs.standing;
        self.version().is_none() && standing.base().is_none() && !standing.habits().wants_mirror
    }

    fn describe(&self, selector: &Selector) -> String {
        let model = &self.jobs.source.wanted.model;
        match selector {
            Selector::After(after) => format!("waiting for a version of model {model:?} after {after}"),
            Selector::Changed(pin, from) => {
                format!("waiting for pin {pin:?} of model {model:?} to name another version than {from}")
            }
            _ => format!("staging model {model:?}"),
        }
    }
}
