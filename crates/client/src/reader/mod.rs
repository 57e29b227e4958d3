//! Reading a view of one version after another.
//!
//! The first version comes whole. From then on the reader has a *base*: its own arrays, or a private mirror where
//! those can't be patched. Staging brings the patches from that base and verifies them. Applying checks the arrays
//! and pulls what they lack, and leaves them as they were if it can't. See `journal/patching-in-place.md`.

mod aside;
mod base;
mod check;
mod checked;
mod mirror;
mod patches;
mod plans;
mod registration;
mod source;
mod staged;
mod threads;
mod whole;

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use reshard_base::Result;
use reshard_plan::{Destinations, Shard};
use reshard_proto::{Selector, limits::check_name};

use self::{
    base::Standing,
    plans::Wanted,
    registration::Registration,
    source::{Source, Supply},
};
pub use self::{checked::Checked, staged::Staged};
use crate::{Store, local::NodeError};

/// One worker's view of a model. Dropping it takes the view out of its host's demand.
pub struct Reader {
    source: Arc<Source>,
    standing: Arc<Standing>,
    registration: Registration,
}

impl Reader {
    pub(crate) async fn open(store: &Store, model: &str, shards: Vec<Shard>) -> Result<Self> {
        check_name("model", model)?;
        let wanted = Wanted::new(model, shards, store.session().environment.threads())?;
        let standing = Arc::new(Standing::new(store.session().delta));
        let (source, registration) = (Source::new(store.clone(), Arc::new(wanted)), Registration::default());
        if let Some(node) = store.node()
            && let Err(NodeError::Refused(error)) =
                registration.ensure(&source, node).await.map_err(NodeError::from)
        {
            return Err(error);
        }
        Ok(Self { source: Arc::new(source), standing, registration })
    }

    /// The version that [`Self::fetch`] or [`Staged::apply`] wrote last. A call that fails or is dropped before it
    /// has returned leaves this as it was, like the destinations.
    pub fn version(&self) -> Option<u64> {
        Some(self.standing.version.load(Relaxed)).filter(|number| *number > 0)
    }

    /// Keeps a mirror of the view from the next whole version on, for a caller that gives fresh arrays each time.
    /// Otherwise the reader pulls two more whole versions before it has learnt that.
    pub fn keep_mirror(&self) {
        self.standing.wants_mirror.store(true, Relaxed);
    }

    /// Whether it patches a private copy of the view, and not the arrays themselves.
    pub fn has_mirror(&self) -> bool {
        self.standing.has_mirror()
    }

    /// Brings the view of a version to this host and verifies it, without touching the caller's arrays.
    pub async fn stage(&self, selector: Selector, timeout: Duration) -> Result<Staged> {
        let what = || self.describe(&selector);
        self.source.session().within(timeout, what, self.stage_untimed(&selector, timeout)).await
    }

    /// Stages and applies, and returns the version's number. If it fails, the destinations are as they were.
    pub async fn fetch(
        &self,
        selector: Selector,
        destinations: &mut Destinations<'_>,
        timeout: Duration,
    ) -> Result<u64> {
        let began = tokio::time::Instant::now();
        let staged = self.stage(selector, timeout).await?;
        if !staged.try_patch(destinations)? {
            staged.check(destinations, timeout.saturating_sub(began.elapsed())).await?.write(destinations)?;
        }
        Ok(staged.version().number)
    }

    async fn stage_untimed(&self, selector: &Selector, timeout: Duration) -> Result<Staged> {
        let base = || self.standing.base();
        // Boxed, or every caller's future would take its many kilobytes on the stack.
        let (hold, supply) = Box::pin(self.source.stage(&self.registration, selector, &base)).await?;
        let is_dense = matches!(&supply, Supply::Whole(whole) if whole.is_dense);
        self.standing.note_staged(hold.version.publish, is_dense);
        Ok(Staged::new(&self.source, self.standing.clone(), hold, supply, timeout))
    }

    fn describe(&self, selector: &Selector) -> String {
        let model = &self.source.wanted.model;
        match selector {
            Selector::After(after) => format!("waiting for a version of model {model:?} after {after}"),
            _ => format!("staging model {model:?}"),
        }
    }
}
