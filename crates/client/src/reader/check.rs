//! Finding out what some destinations need in order to hold a staged version, and getting it.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use reshard_base::Result;
use reshard_plan::{ApplyPlan, Destinations, Plan, Shard, Sum, View};

use super::{
    base::{Base, Standing, State},
    checked::{Checked, Work},
    mirror::Mirror,
    patches::Patches,
    plans::Bound,
    source::{Hold, Source, Supply},
    whole::Whole,
};

/// The arrays count as overwritten if more than one in this many of the view's bytes are in changed pieces.
const OVERWRITTEN_FROM_ONE_IN: u64 = 16;

/// What is to be filled.
pub(super) enum Goal<'a> {
    /// These arrays, with all of the view.
    Arrays(&'a Destinations<'a>),
    /// Any arrays, with a part of it.
    Part { view: Arc<View>, is_empty: bool },
}

impl Goal<'_> {
    pub fn part(bound: &Bound, shards: &[Shard]) -> Result<Self> {
        let view = Arc::new(View::bind(&bound.layout, shards)?);
        Ok(Self::Part { view, is_empty: shards.iter().all(|shard| shard.bytes() == 0) })
    }
}

/// What has to be pulled before anything can be written.
pub(super) enum Lack {
    /// These pieces, which the patches don't fit.
    Pieces(Arc<Patches>, Vec<usize>),
    /// Patches from this state, to which the reader has moved since the version was staged.
    PatchesFrom(Arc<State>),
    Everything,
}

/// One check. It writes nothing but the reader's mirror.
pub(super) struct Check<'a> {
    standing: &'a Arc<Standing>,
    hold: &'a Arc<Hold>,
    goal: Goal<'a>,
    supply: Supply,
    /// The sums of the arrays, once they have been read.
    found: Option<Arc<[Sum]>>,
    was_overwritten: bool,
    has_rebased: bool,
}

impl<'a> Check<'a> {
    pub fn new(standing: &'a Arc<Standing>, hold: &'a Arc<Hold>, supply: Supply, goal: Goal<'a>) -> Self {
        Self { standing, hold, goal, supply, found: None, was_overwritten: false, has_rebased: false }
    }

    /// Does all that needs no network.
    pub fn assess(&mut self) -> Result<Result<Checked, Lack>> {
        let work = match self.supply.clone() {
            Supply::Whole(whole) => Ok(self.assess_whole(whole)?),
            Supply::Patches(patches) => self.assess_patches(patches)?,
        };
        Ok(work.map(|work| Checked {
            standing: self.standing.clone(),
            bound: self.hold.bound.clone(),
            work,
            applies: matches!(self.goal, Goal::Arrays(_)).then_some(self.hold.version.number),
            was_overwritten: self.was_overwritten,
        }))
    }

    /// Pulls until nothing is lacking.
    pub async fn finish(mut self, source: &Source) -> Result<Checked> {
        loop {
            let lack = match self.assess()? {
                Ok(checked) => return Ok(checked),
                Err(lack) => lack,
            };
            self.supply = match lack {
                Lack::Pieces(patches, pieces) => source.mend(self.hold, patches.reopen(), &pieces).await?,
                Lack::PatchesFrom(base) => source.stage_again(self.hold, Some(base)).await?,
                Lack::Everything => source.stage_again(self.hold, None).await?,
            };
        }
    }

    fn bound(&self) -> &'a Bound {
        &self.hold.bound
    }

    fn assess_whole(&self, whole: Arc<Whole>) -> Result<Work> {
        let apply = self.way_from(&whole.planned.plan, || whole.planned.apply.clone())?;
        if !self.standing.keeps_base() {
            *self.standing.base.lock() = Base::Nowhere;
        } else if self.needs_mirror() {
            self.fill_mirror(&whole);
        }
        let view = match &self.goal {
            Goal::Arrays(_) => &self.bound().view,
            Goal::Part { view, .. } => view,
        };
        Ok(Work::FromWhole(whole, view.clone(), apply))
    }

    /// The way to the goal from a buffer with this plan. `to_arrays` gives the one for all of the view.
    fn way_from(&self, plan: &Plan, to_arrays: impl FnOnce() -> Arc<ApplyPlan>) -> Result<Arc<ApplyPlan>> {
        match &self.goal {
            Goal::Arrays(destinations) => {
                let apply = to_arrays();
                apply.check(destinations).map(|()| apply)
            }
            Goal::Part { view, .. } => ApplyPlan::new(&self.bound().layout, plan, view).map(Arc::new),
        }
    }

    fn needs_mirror(&self) -> bool {
        match self.goal {
            Goal::Part { is_empty, .. } => !is_empty,
            Goal::Arrays(_) => {
                self.standing.has_mirror()
                    || self.standing.wants_mirror.load(Relaxed)
                    || self.bound().in_arrays().is_none()
                    || self.is_overwritten_again()
            }
        }
    }

    fn is_overwritten_again(&self) -> bool {
        self.was_overwritten && self.standing.was_overwritten_lately()
    }

    /// A reader that has no memory for a mirror goes on without.
    fn fill_mirror(&self, whole: &Whole) {
        let mut base = self.standing.base.lock();
        let (old, otherwise) = match std::mem::take(&mut *base) {
            Base::Mirror(mirror) if mirror.holds(&whole.contents) => {
                *base = Base::Mirror(mirror);
                return;
            }
            Base::Mirror(mirror) => (Some(mirror), Base::Nowhere),
            other => (None, other),
        };
        *base = match Mirror::of(self.bound(), whole, old) {
            Ok(mirror) => Base::Mirror(Arc::new(mirror)),
            Err(error) => {
                tracing::warn!(
                    "this reader can keep no mirror of its view, so it pulls whole versions: {error}"
                );
                otherwise
            }
        };
    }

    fn assess_patches(&mut self, patches: Arc<Patches>) -> Result<Result<Work, Lack>> {
        let bound = self.bound();
        match (&self.goal, bound.in_arrays()) {
            (Goal::Part { view, is_empty: true }, _) => {
                Ok(Ok(Work::Nothing(ApplyPlan::new(&bound.layout, bound.own_plan(), view)?)))
            }
            (Goal::Arrays(destinations), Some(plan)) if !self.standing.has_mirror() => {
                plan.check(destinations)?;
                let found = self.found.get_or_insert_with(|| bound.sums(plan, destinations).into()).clone();
                Ok(self.assess_arrays(patches, found))
            }
            _ => self.assess_mirror(patches),
        }
    }

    fn assess_arrays(&mut self, patches: Arc<Patches>, found: Arc<[Sum]>) -> Result<Work, Lack> {
        let lacking = patches.lacking(&found);
        if lacking.is_empty() {
            return Ok(Work::Patch(patches, found));
        }
        let Some(left_as) = self.standing.base().filter(|state| self.has_layout_of(state)) else {
            return Err(Lack::Pieces(patches, lacking));
        };
        let changed = lacking.iter().copied().filter(|&piece| found[piece] != left_as.sums[piece]);
        let view_bytes = self.bound().own_plan().bytes();
        self.was_overwritten |= self.bound().bytes_of(changed) > view_bytes / OVERWRITTEN_FROM_ONE_IN;
        match self.was_overwritten {
            // A mirror is filled from a whole version.
            true if self.is_overwritten_again() => Err(Lack::Everything),
            true => Err(Lack::Pieces(patches, lacking)),
            false => Err(self.rebase_or_mend(left_as, patches, lacking)),
        }
    }

    fn assess_mirror(&mut self, patches: Arc<Patches>) -> Result<Result<Work, Lack>> {
        let bound = self.bound();
        let apply = self.way_from(bound.own_plan(), || bound.mirror_to_arrays().clone())?;
        let mut base = self.standing.base.lock();
        let mirror = match &mut *base {
            Base::Mirror(mirror) if self.has_layout_of(&mirror.state) => mirror,
            _ => return Ok(Err(Lack::Everything)),
        };
        if !mirror.holds(&patches.target.contents) {
            let lacking = patches.lacking(&mirror.state.sums);
            if !lacking.is_empty() {
                return Ok(Err(self.rebase_or_mend(mirror.state.clone(), patches, lacking)));
            }
            Mirror::patch(mirror, bound, &patches)?;
        }
        Ok(Ok(Work::FromMirror(mirror.clone(), apply)))
    }

    fn has_layout_of(&self, state: &State) -> bool {
        state.contents.basis.layout == self.hold.version.layout
    }

    fn rebase_or_mend(&mut self, current: Arc<State>, patches: Arc<Patches>, lacking: Vec<usize>) -> Lack {
        if self.has_rebased || current.contents == patches.base.contents {
            return Lack::Pieces(patches, lacking);
        }
        self.has_rebased = true;
        Lack::PatchesFrom(current)
    }
}
