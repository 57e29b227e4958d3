//! A staged version, and the ways to apply it.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use reshard_base::Result;
use reshard_plan::{Destinations, Layout, Shard};
use reshard_proto::VersionInfo;

use super::{
    aside,
    base::Standing,
    check::{Check, Goal},
    checked::Checked,
    source::{Hold, Source, Supply},
};

/// The least time that a blocking call gets for pulling. A `stage` that polls for a version has a far shorter one.
const MIN_PULL_TIMEOUT: Duration = Duration::from_secs(60);

/// A version that is held, and whose view, or the changes to it, are on this host and verified. Dropping it releases
/// both.
pub struct Staged {
    source: Arc<Source>,
    standing: Arc<Standing>,
    hold: Arc<Hold>,
    supply: Supply,
    /// How long a blocking call may pull.
    timeout: Duration,
}

impl Staged {
    pub(super) fn new(
        source: &Arc<Source>,
        standing: Arc<Standing>,
        hold: Arc<Hold>,
        supply: Supply,
        timeout: Duration,
    ) -> Self {
        Self { source: source.clone(), standing, hold, supply, timeout: timeout.max(MIN_PULL_TIMEOUT) }
    }

    /// Sets how long [`Self::apply`] and [`Self::copy`] may pull what the destinations lack. The default is the
    /// timeout that `stage` was given, and at least a minute.
    pub fn set_timeout(&mut self, timeout: Duration) {
        self.timeout = timeout;
    }

    /// The version.
    pub fn version(&self) -> &VersionInfo {
        &self.hold.version
    }

    /// Its tensors.
    pub fn layout(&self) -> &Arc<Layout> {
        &self.hold.bound.layout
    }

    /// Whether only the changes since the reader's last version were staged.
    pub fn is_patches(&self) -> bool {
        matches!(self.supply, Supply::Patches(_))
    }

    /// Whether it was staged whole in a file, because the host had no memory for it.
    pub fn is_spilled(&self) -> bool {
        matches!(&self.supply, Supply::Whole(whole) if whole.is_spilled())
    }

    /// Brings the caller's arrays to this version, and blocks meanwhile. It has the effect of [`Self::check`] and
    /// then [`Checked::write`]. It works on any runtime, and outside of one.
    pub fn apply(&self, destinations: &mut Destinations<'_>) -> Result<()> {
        if self.try_patch(destinations)? { Ok(()) } else { self.fill(None, destinations) }
    }

    /// Applies this version if that takes only its patches, and tells whether it has. Otherwise the arrays are as they
    /// were when it returns. It needs no network, and passes over the arrays once where a check and a write do twice.
    pub fn try_patch(&self, destinations: &mut Destinations<'_>) -> Result<bool> {
        let (Supply::Patches(patches), bound) = (&self.supply, &self.hold.bound) else { return Ok(false) };
        let Some(plan) = bound.in_arrays().filter(|_| !self.standing.has_mirror()) else { return Ok(false) };
        let is_applied = patches.try_write(bound, plan, destinations)?;
        if is_applied {
            self.standing.note_written(patches.target.clone(), false);
            self.standing.version.store(self.version().number, Relaxed);
        }
        Ok(is_applied)
    }

    /// Copies any part of the view. It blocks like [`Self::apply`].
    pub fn copy(&self, part: &[Shard], destinations: &mut Destinations<'_>) -> Result<()> {
        self.fill(Some(part), destinations)
    }

    /// The first step of [`Self::apply`], after which the ranks of a replica can vote. It reads the arrays, on the
    /// calling thread, and leaves them as they are. If they aren't as the reader left them, it pulls what they lack.
    pub async fn check(&self, destinations: &Destinations<'_>, timeout: Duration) -> Result<Checked> {
        self.finish(&self.source, self.begin(None, destinations)?, timeout).await
    }

    /// The first step of [`Self::copy`].
    pub async fn check_part(&self, part: &[Shard], timeout: Duration) -> Result<Checked> {
        let goal = Goal::part(&self.hold.bound, part)?;
        let check = Check::new(&self.standing, &self.hold, self.supply.clone(), goal);
        self.finish(&self.source, check, timeout).await
    }

    fn begin<'a>(&'a self, part: Option<&[Shard]>, destinations: &'a Destinations<'_>) -> Result<Check<'a>> {
        let goal = part.map_or(Ok(Goal::Arrays(destinations)), |part| Goal::part(&self.hold.bound, part))?;
        Ok(Check::new(&self.standing, &self.hold, self.supply.clone(), goal))
    }

    async fn finish(&self, source: &Source, check: Check<'_>, timeout: Duration) -> Result<Checked> {
        let (number, model) = (self.version().number, &source.wanted.model);
        let what = || format!("pulling what the arrays lack of version {number} of model {model:?}");
        source.session().within(timeout, what, check.finish(source)).await
    }

    fn fill(&self, part: Option<&[Shard]>, destinations: &mut Destinations<'_>) -> Result<()> {
        if let Ok(checked) = self.begin(part, destinations)?.assess()? {
            return checked.write(destinations);
        }
        // The node lends a buffer for only as long as that runtime lives, so the writing happens there too.
        aside::run(&self.source.store, async |store| {
            let source = Source::new(store, self.source.wanted.clone());
            self.finish(&source, self.begin(part, destinations)?, self.timeout).await?.write(destinations)
        })
    }
}
