//! The last step of a read, which needs no network.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use reshard_base::Result;
use reshard_plan::{ApplyPlan, Destinations, Sum, View};
use reshard_stager::SpillFailure;

use super::{
    base::{Standing, State},
    mirror::Mirror,
    patches::Patches,
    plans::Bound,
    whole::Whole,
};

/// How the destinations are filled.
pub(super) enum Work {
    /// They have no element.
    Nothing(ApplyPlan),
    /// They are patched in place. They were found to have these sums.
    Patch(Arc<Patches>, Arc<[Sum]>),
    FromWhole(Arc<Whole>, Arc<View>, Arc<ApplyPlan>),
    FromMirror(Arc<Mirror>, Arc<ApplyPlan>),
}

/// All that it takes to write a version into the destinations that were checked.
#[must_use = "nothing has been written yet"]
pub struct Checked {
    pub(super) standing: Arc<Standing>,
    pub(super) bound: Arc<Bound>,
    pub(super) work: Work,
    /// The version's number, if the destinations are all of the view.
    pub(super) applies: Option<u64>,
    pub(super) was_overwritten: bool,
}

impl Checked {
    /// Writes, and blocks meanwhile. The destinations must be those that were checked, unchanged since.
    ///
    /// It fails before it writes if they don't fit the shards. Any other failure is that of a spill file, after
    /// which they hold part of the version and [`Reader::version`](crate::Reader::version) is `None`.
    pub fn write(self, destinations: &mut Destinations<'_>) -> Result<()> {
        self.write_reporting(destinations).map_err(|failure| failure.error)
    }

    /// Whether [`Self::write`] reads a spill file, and so may fail in mid-write.
    pub fn may_fail(&self) -> bool {
        matches!(&self.work, Work::FromWhole(whole, ..) if whole.is_spilled())
    }

    /// [`Self::write`], whose failure also tells whether anything was written.
    pub fn write_reporting(self, destinations: &mut Destinations<'_>) -> Result<(), SpillFailure> {
        let unwritten = |error| SpillFailure { error, wrote: false };
        match &self.work {
            Work::Nothing(apply) => apply.check(destinations).map_err(unwritten)?,
            Work::Patch(patches, found) => {
                let plan = self.bound.in_arrays().expect("the arrays were checked by this plan");
                patches.write(&self.bound, plan, found, destinations).map_err(unwritten)?;
                self.standing.note_written(patches.target.clone(), self.was_overwritten);
            }
            Work::FromWhole(whole, view, apply) => {
                whole.copy(view, apply, destinations).inspect_err(|failure| self.note_failure(failure))?;
                self.take_as_base(whole, destinations);
            }
            Work::FromMirror(mirror, apply) => apply.run(mirror.bytes(), destinations).map_err(unwritten)?,
        }
        if let Some(number) = self.applies {
            self.standing.version.store(number, Relaxed);
        }
        Ok(())
    }

    fn note_failure(&self, failure: &SpillFailure) {
        if failure.wrote && self.applies.is_some() {
            self.standing.version.store(0, Relaxed);
        }
    }

    /// Sums the arrays that a whole version has just filled, if the next one can be patched into them.
    fn take_as_base(&self, whole: &Whole, destinations: &Destinations<'_>) {
        let is_base = self.applies.is_some() && self.standing.keeps_base() && !self.standing.has_mirror();
        if is_base && let Some(plan) = self.bound.in_arrays() {
            let state = State { contents: whole.contents.clone(), sums: self.bound.sums(plan, destinations) };
            self.standing.note_written(Arc::new(state), self.was_overwritten);
        }
    }
}
