//! Finding out what some destinations need in order to hold a staged version, and getting it.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use reshard_base::Result;
use reshard_memory::Sharing;
use reshard_plan::{ApplyPlan, Demand, Plan, Shard, View};
use reshard_wire::Relapse;

use super::{
    base::{Base, Standing},
    checked::{Checked, Found, Work},
    mirror::Mirror,
    patches::Patches,
    plans::Bound,
    source::Source,
    stage::{Lack, Progress, Runner, Stage},
    state::State,
    supply::Supply,
    whole::Whole,
};
use crate::memory::{Pieces, ViewMemory, settle};

/// The arrays count as overwritten if more than one in this many of the view's bytes are in changed pieces.
const OVERWRITTEN_FROM_ONE_IN: u64 = 16;

/// What is to be filled.
pub(super) enum Goal<'a> {
    /// These arrays, with all of the view.
    Arrays(&'a dyn ViewMemory, Sharing),
    /// Any arrays, with a part of it.
    Part { view: Arc<View>, shards: &'a [Shard] },
}

impl<'a> Goal<'a> {
    pub fn part(bound: &Bound, shards: &'a [Shard]) -> Result<Self> {
        Ok(Self::Part { view: Arc::new(View::bind(&bound.layout, shards)?), shards })
    }

    fn is_empty_part(&self) -> bool {
        matches!(self, Self::Part { shards, .. } if shards.iter().all(|shard| shard.bytes() == 0))
    }
}

/// One check. It writes nothing but the reader's mirror.
pub(super) struct Check<'a> {
    standing: &'a Arc<Standing>,
    stage: &'a Arc<Stage>,
    goal: Goal<'a>,
    progress: Progress,
    /// The sums of the arrays, once they have been read.
    found: Option<Found>,
}

impl<'a> Check<'a> {
    pub fn new(standing: &'a Arc<Standing>, stage: &'a Arc<Stage>, goal: Goal<'a>) -> Self {
        Self { standing, stage, goal, progress: stage.progress(), found: None }
    }

    /// Does all that needs no network.
    pub fn assess(&mut self) -> Result<Result<Checked, Lack>> {
        let own_mirror = self.stage.mirror.lock().clone().filter(|_| matches!(self.goal, Goal::Part { .. }));
        let work = match own_mirror {
            Some(mirror) => Ok(self.copy_from(mirror)?),
            None => self.assess_supply()?,
        };
        if let Ok(Work::FromMirror { mirror, apply, .. }) = &work
            && !mirror.is_sound(matches!(self.goal, Goal::Part { .. }).then_some(apply))
        {
            tracing::warn!("bits have flipped in this reader's mirror, so it takes the version whole");
            self.forget(mirror);
            return Ok(Err(Lack::Everything(Relapse::SpillFailed)));
        }
        Ok(work.map(|work| Checked {
            standing: self.standing.clone(),
            stage: self.stage.clone(),
            work,
            sharing: if let Goal::Arrays(_, sharing) = self.goal { Some(sharing) } else { None },
            memory_may_fail: matches!(self.goal, Goal::Arrays(memory, _) if memory.may_fail()),
            was_overwritten: self.progress.was_overwritten,
            is_empty: self.goal.is_empty_part(),
            has_waited: false,
        }))
    }

    fn assess_supply(&mut self) -> Result<Result<Work, Lack>> {
        match self.progress.supply.clone() {
            Supply::Whole(whole) => self.assess_whole(whole),
            Supply::Patches(patches) => self.assess_patches(patches),
        }
    }

    /// The reader's own mirror stays if it is another.
    fn forget(&self, damaged: &Arc<Mirror>) {
        self.stage.mirror.lock().take_if(|mirror| Arc::ptr_eq(mirror, damaged));
        let mut base = self.standing.base.lock();
        if matches!(&*base, Base::Mirror(mirror) if Arc::ptr_eq(mirror, damaged)) {
            *base = Base::Nowhere;
        }
    }

    /// Pulls until nothing is lacking.
    pub async fn finish(mut self, source: &Arc<Source>, runner: Runner) -> Result<Checked> {
        loop {
            match self.assess()? {
                Ok(checked) => return Ok(checked),
                Err(lack) => {
                    self.progress = self.stage.pull(source, runner, self.progress.clone(), lack).await?
                }
            }
        }
    }

    fn bound(&self) -> &'a Bound {
        &self.stage.hold.bound
    }

    /// It is `None` if the goal can't be patched in place.
    fn in_place(&self) -> Option<Pieces<'a>> {
        let is_one_to_one = matches!(self.goal, Goal::Arrays(_, Sharing::Private | Sharing::Shared));
        is_one_to_one.then(|| self.bound().array_pieces()).flatten()
    }

    fn assess_whole(&self, whole: Arc<Whole>) -> Result<Result<Work, Lack>> {
        let apply = self.way_from(&whole.planned.plan, || whole.planned.apply.clone())?;
        if !self.standing.keeps_base() {
            *self.standing.base.lock() = Base::Nowhere;
        } else if self.needs_mirror() {
            let missing = self.standing.fill_mirror(&whole);
            if !missing.is_empty() {
                return Ok(Err(Lack::Damaged(whole, missing)));
            }
            let is_better = whole.is_spilled() || matches!(self.goal, Goal::Part { .. });
            if let Some(mirror) = self.standing.mirror_of(&whole.contents).filter(|_| is_better) {
                return self.copy_from(mirror).map(Ok);
            }
        }
        let pieces = (whole.is_spilled() || whole.has_flips(&apply)?).then(|| self.pieces()).transpose()?;
        let missing = whole.missing(pieces.as_deref().unwrap_or_default())?;
        if !missing.is_empty() {
            return Ok(Err(Lack::Damaged(whole, missing)));
        }
        Ok(Ok(Work::FromWhole { whole, view: self.view(), pieces, apply }))
    }

    fn view(&self) -> Arc<View> {
        match &self.goal {
            Goal::Arrays(..) => self.bound().view.clone(),
            Goal::Part { view, .. } => view.clone(),
        }
    }

    /// The pieces that the goal takes of.
    fn pieces(&self) -> Result<Vec<usize>> {
        let bound = self.bound();
        let Goal::Part { view, shards } = &self.goal else { return Ok(bound.all_pieces()) };
        // The buffer may have its neighbours' bytes too, but only the view's own can be pulled again.
        ApplyPlan::new(&bound.layout, bound.own_plan(), view)?;
        let plan = Plan::new(&bound.layout, &Demand::of(shards)?);
        Ok(plan
            .extents()
            .filter_map(|(extent, _)| bound.pieces().extents().binary_search(&extent).ok())
            .collect())
    }

    fn copy_from(&self, mirror: Arc<Mirror>) -> Result<Work> {
        let apply = self.way_from(self.bound().own_plan(), || self.bound().mirror_to_arrays().clone())?;
        Ok(Work::FromMirror { mirror, view: self.view(), apply })
    }

    /// The way to the goal from a buffer with this plan. `to_arrays` gives the one for all of the view.
    fn way_from(&self, plan: &Plan, to_arrays: impl FnOnce() -> Arc<ApplyPlan>) -> Result<Arc<ApplyPlan>> {
        match &self.goal {
            Goal::Arrays(memory, _) => memory.fits(&self.bound().view).map(|()| to_arrays()),
            Goal::Part { view, .. } => ApplyPlan::new(&self.bound().layout, plan, view).map(Arc::new),
        }
    }

    fn needs_mirror(&self) -> bool {
        match self.goal {
            Goal::Part { .. } => !self.goal.is_empty_part(),
            Goal::Arrays(..) => {
                self.standing.has_mirror()
                    || self.standing.wants_mirror.load(Relaxed)
                    || self.in_place().is_none()
                    || self.is_overwritten_again()
            }
        }
    }

    fn is_overwritten_again(&self) -> bool {
        self.progress.was_overwritten && self.standing.was_overwritten_lately()
    }

    fn assess_patches(&mut self, patches: Arc<Patches>) -> Result<Result<Work, Lack>> {
        let (bound, turns) = (self.bound(), &self.standing.turns);
        let damaged = if self.goal.is_empty_part() { Vec::new() } else { patches.damaged(bound) };
        if !damaged.is_empty() {
            tracing::warn!("bits have flipped in this reader's patches, so those pieces are pulled whole");
            return Ok(Err(Lack::Pieces(patches, damaged, Relapse::WrongPatches)));
        }
        match (&self.goal, self.in_place()) {
            (Goal::Part { view, .. }, _) if self.goal.is_empty_part() => {
                ApplyPlan::new(&bound.layout, bound.own_plan(), view).map(|_| Ok(Work::Nothing(view.clone())))
            }
            (&Goal::Arrays(memory, sharing), Some(pieces)) if !self.standing.has_mirror() => {
                memory.fits(&bound.view)?;
                memory.preload(pieces, &patches.set)?;
                let found = match self.found.clone() {
                    Some(found) => found,
                    None => {
                        let turn = turns.to_read(memory);
                        let sums = match sharing {
                            Sharing::Private => memory.sum(pieces, None)?,
                            _ => settle(&patches.set, |only| memory.sum(pieces, only))?,
                        };
                        self.found.insert(Found { sums: sums.into(), watch: turn.watch() }).clone()
                    }
                };
                Ok(self.assess_arrays(patches, found))
            }
            _ => self.assess_mirror(patches),
        }
    }

    fn assess_arrays(&mut self, patches: Arc<Patches>, found: Found) -> Result<Work, Lack> {
        let lacking = patches.set.lacking(&found.sums);
        if lacking.is_empty() {
            return Ok(Work::Patch(patches, Some(found)));
        }
        let Some(left_as) = self.standing.base().filter(|state| self.has_layout_of(state)) else {
            let is_bridged = patches.base.contents.basis.publish.is_origin();
            let why = if is_bridged { Relapse::Unbridged } else { Relapse::MovedOn };
            return Err(Lack::Pieces(patches, lacking, why));
        };
        let changed = lacking.iter().copied().filter(|&piece| found.sums[piece] != left_as.sums[piece]);
        let view_bytes = self.bound().own_plan().bytes();
        self.progress.was_overwritten |=
            self.bound().bytes_of(changed) > view_bytes / OVERWRITTEN_FROM_ONE_IN;
        match self.progress.was_overwritten {
            // A mirror is filled from a whole version.
            true if self.is_overwritten_again() => Err(Lack::Everything(Relapse::Overwritten)),
            true => Err(Lack::Pieces(patches, lacking, Relapse::Overwritten)),
            false => Err(self.rebase_or_mend(left_as, patches, lacking)),
        }
    }

    fn assess_mirror(&mut self, patches: Arc<Patches>) -> Result<Result<Work, Lack>> {
        let bound = self.bound();
        let apply = self.way_from(bound.own_plan(), || bound.mirror_to_arrays().clone())?;
        let mut base = self.standing.base.lock();
        let Some(mirror) = base.mirror_for(&self.stage.hold.bound, &patches) else {
            return Ok(Err(Lack::Everything(Relapse::NeedsMirror)));
        };
        if !mirror.holds(&patches.target.contents) {
            let lacking = patches.set.lacking(&mirror.state.sums);
            if !lacking.is_empty() {
                return Ok(Err(self.rebase_or_mend(mirror.state.clone(), patches, lacking)));
            }
            Mirror::patch(mirror, bound, &patches)?;
        }
        Ok(Ok(Work::FromMirror { mirror: mirror.clone(), view: self.view(), apply }))
    }

    fn has_layout_of(&self, state: &State) -> bool {
        state.contents.basis.layout == self.stage.hold.version.layout
    }

    fn rebase_or_mend(&mut self, current: Arc<State>, patches: Arc<Patches>, lacking: Vec<usize>) -> Lack {
        if current.contents == patches.base.contents {
            let was_assumed = self.standing.misassumed.lock().is_some();
            return Lack::Pieces(
                patches,
                lacking,
                if was_assumed { Relapse::Misassumed } else { Relapse::Overwritten },
            );
        }
        if self.progress.has_rebased {
            return Lack::Pieces(patches, lacking, Relapse::MovedOn);
        }
        self.progress.has_rebased = true;
        Lack::PatchesFrom(current)
    }
}
