//! The step before a [write](super::write). It finds out how some destinations stand, has [`decide`](super::decide) say
//! what they need in order to hold a staged version, and pulls that.

use std::sync::Arc;

use reshard_base::Result;
use reshard_memory::Sharing;
use reshard_plan::{ApplyPlan, Demand, Plan, Shard, View};
use reshard_wire::Relapse;

use super::{
    base::{Base, Standing},
    decide::{Decision, Hop, Target},
    mirror::Mirror,
    patches::Patches,
    plans::Bound,
    stage::{Lack, Progress, Route, Stage},
    state::State,
    supply::Supply,
    whole::Whole,
    write::{Checked, Found, Way},
};
use crate::memory::{ViewMemory, settle};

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

/// It writes nothing but the reader's mirror.
pub(super) struct Preparation<'a> {
    standing: &'a Arc<Standing>,
    stage: &'a Arc<Stage>,
    goal: Goal<'a>,
    progress: Progress,
    /// The sums of the arrays, once they have been read.
    found: Option<Found>,
}

impl<'a> Preparation<'a> {
    pub fn new(standing: &'a Arc<Standing>, stage: &'a Arc<Stage>, goal: Goal<'a>) -> Self {
        Self { standing, stage, goal, progress: stage.progress(), found: None }
    }

    /// Does all that needs no network.
    pub fn assess(&mut self) -> Result<Result<Checked, Lack>> {
        let own_mirror = self.stage.notes().mirror.clone().filter(|_| matches!(self.goal, Goal::Part { .. }));
        let way = match own_mirror {
            Some(mirror) => Ok(self.copy_from(mirror)?),
            None => self.assess_supply()?,
        };
        if let Ok(Way::FromMirror { mirror, apply, .. }) = &way
            && !mirror.is_sound(matches!(self.goal, Goal::Part { .. }).then_some(apply))
        {
            tracing::warn!("bits have flipped in this reader's mirror, so it takes the version whole");
            self.forget(mirror);
            return Ok(Err(Lack::Everything(Relapse::SpillFailed)));
        }
        let is_live = self.standing.notes().is_live;
        Ok(way.map(|way| Checked {
            standing: self.standing.clone(),
            stage: self.stage.clone(),
            way,
            sharing: if let Goal::Arrays(_, sharing) = self.goal { Some(sharing) } else { None },
            memory_may_fail: is_live || matches!(self.goal, Goal::Arrays(memory, _) if memory.may_fail()),
            was_overwritten: self.progress.findings.was_overwritten,
            is_empty: self.goal.is_empty_part(),
            has_waited: false,
        }))
    }

    fn assess_supply(&mut self) -> Result<Result<Way, Lack>> {
        match self.progress.supply.clone() {
            Supply::Whole(whole) => self.assess_whole(whole),
            Supply::Patches(patches) => self.assess_patches(patches),
        }
    }

    /// The reader's own mirror stays if it is another.
    fn forget(&self, damaged: &Arc<Mirror>) {
        let _freed_unlocked = self.stage.notes().mirror.take_if(|mirror| Arc::ptr_eq(mirror, damaged));
        let mut base = self.standing.base.lock();
        if matches!(&*base, Base::Mirror(mirror) if Arc::ptr_eq(mirror, damaged)) {
            *base = Base::Nowhere;
        }
    }

    /// Pulls until nothing is lacking.
    pub async fn finish(mut self, route: Route<'_>, gives_way: bool) -> Result<Checked> {
        loop {
            match self.assess()? {
                Ok(checked) => return Ok(checked),
                Err(lack) => {
                    self.progress = self.stage.pull(route, self.progress.clone(), lack, gives_way).await?
                }
            }
        }
    }

    fn bound(&self) -> &'a Bound {
        &self.stage.hold.bound
    }

    fn target(&self) -> Target {
        match self.goal {
            Goal::Part { .. } if self.goal.is_empty_part() => Target::Nothing,
            Goal::Part { .. } => Target::Part,
            Goal::Arrays(_, Sharing::Private | Sharing::Shared) if self.bound().array_pieces().is_some() => {
                Target::Patchable
            }
            Goal::Arrays(..) => Target::Unpatchable,
        }
    }

    fn assess_whole(&self, whole: Arc<Whole>) -> Result<Result<Way, Lack>> {
        let apply = self.way_from(&whole.planned.plan, || whole.planned.apply.clone())?;
        if !self.standing.keeps_base() {
            *self.standing.base.lock() = Base::Nowhere;
        } else if self.standing.habits().fills_mirror(self.target(), self.progress.findings) {
            let missing = self.standing.fill_mirror(&whole);
            if !missing.is_empty() {
                return Ok(Err(Lack::Damaged(whole, missing)));
            }
            let is_better = whole.is_spilled() || matches!(self.goal, Goal::Part { .. });
            if let Some(mirror) = self.standing.mirror_of(&whole.contents).filter(|_| is_better) {
                return self.copy_from(mirror).map(Ok);
            }
        }
        let will_be_summed = matches!(self.goal, Goal::Arrays(_, Sharing::Private))
            && self.target() == Target::Patchable
            && self.standing.patches_arrays_next();
        let is_suspect = whole.is_spilled() || whole.has_flips(&apply, will_be_summed)?;
        let pieces = is_suspect.then(|| self.pieces()).transpose()?;
        let missing = whole.missing(pieces.as_deref().unwrap_or_default())?;
        if !missing.is_empty() {
            return Ok(Err(Lack::Damaged(whole, missing)));
        }
        Ok(Ok(Way::FromWhole { whole, view: self.view(), pieces, apply }))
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

    fn copy_from(&self, mirror: Arc<Mirror>) -> Result<Way> {
        let apply = self.way_from(self.bound().own_plan(), || self.bound().mirror_to_arrays().clone())?;
        Ok(Way::FromMirror { mirror, view: self.view(), apply })
    }

    /// The way to the goal from a buffer with this plan. `to_arrays` gives the one for all of the view.
    fn way_from(&self, plan: &Plan, to_arrays: impl FnOnce() -> Arc<ApplyPlan>) -> Result<Arc<ApplyPlan>> {
        match &self.goal {
            Goal::Arrays(memory, _) => memory.fits(&self.bound().view).map(|()| to_arrays()),
            Goal::Part { view, .. } => ApplyPlan::new(&self.bound().layout, plan, view).map(Arc::new),
        }
    }

    fn assess_patches(&mut self, patches: Arc<Patches>) -> Result<Result<Way, Lack>> {
        let (bound, target) = (self.bound(), self.target());
        if let (Goal::Part { view, .. }, Target::Nothing) = (&self.goal, target) {
            return ApplyPlan::new(&bound.layout, bound.own_plan(), view)
                .map(|_| Ok(Way::Nothing(view.clone())));
        }
        let damaged = patches.damaged(bound);
        if !damaged.is_empty() {
            tracing::warn!("bits have flipped in this reader's patches, so those pieces are pulled whole");
            return Ok(Err(Lack::Pieces(patches, damaged, Relapse::WrongPatches)));
        }
        match self.goal {
            Goal::Arrays(memory, sharing) if self.standing.habits().patches_in_place(target) => {
                self.assess_arrays(patches, memory, sharing)
            }
            _ => self.assess_mirror(patches),
        }
    }

    fn assess_arrays(
        &mut self,
        patches: Arc<Patches>,
        memory: &dyn ViewMemory,
        sharing: Sharing,
    ) -> Result<Result<Way, Lack>> {
        let bound = self.bound();
        let pieces = bound.array_pieces().expect("the arrays can be patched");
        memory.fits(&bound.view)?;
        memory.preload(pieces, &patches.set)?;
        let found = match self.found.clone() {
            Some(found) => found,
            None => {
                let turn = self.standing.turns.to_read(memory);
                let (sums, unchanged) = match sharing {
                    Sharing::Private if self.standing.habits().is_live => {
                        memory.sum_apart(pieces, &patches.set)?
                    }
                    Sharing::Private => (memory.sum(pieces, None)?, None),
                    _ => (settle(&patches.set, |only| memory.sum(pieces, only))?, None),
                };
                let unchanged = unchanged.map(|sums| (patches.base.clone(), sums.into()));
                self.found.insert(Found { sums: sums.into(), unchanged, watch: turn.watch() }).clone()
            }
        };
        let (habits, base) = (self.standing.habits(), self.standing.base());
        let (arrays, bytes_of) = ((&*found.sums, base.as_deref()), |piece| bound.bytes_of([piece]));
        let decision = habits.for_arrays(hop(&patches), arrays, bytes_of, &mut self.progress.findings);
        Ok(lack_of(decision, &patches, base).map_or(Ok(Way::Patch(patches, Some(found))), Err))
    }

    fn assess_mirror(&mut self, patches: Arc<Patches>) -> Result<Result<Way, Lack>> {
        let (bound, habits) = (self.bound(), self.standing.habits());
        let apply = self.way_from(bound.own_plan(), || bound.mirror_to_arrays().clone())?;
        let mut base = self.standing.base.lock();
        let mirror = base.mirror_for(&self.stage.hold.bound, &patches);
        let state = mirror.as_ref().map(|mirror| mirror.state.clone());
        let decision = habits.for_mirror(hop(&patches), state.as_deref(), &mut self.progress.findings);
        if let Some(lack) = lack_of(decision, &patches, state) {
            return Ok(Err(lack));
        }
        let mirror = mirror.expect("patches are written only to a mirror that there is");
        if !mirror.holds(&patches.target.contents) {
            Mirror::patch(mirror, bound, &patches)?;
        }
        Ok(Ok(Way::FromMirror { mirror: mirror.clone(), view: self.view(), apply }))
    }
}

fn hop(patches: &Patches) -> Hop<'_> {
    Hop { from: &patches.base.contents, to: &patches.target.contents, set: &patches.set }
}

/// What to pull for a decision about these patches and this base.
fn lack_of(decision: Decision, patches: &Arc<Patches>, base: Option<Arc<State>>) -> Option<Lack> {
    match decision {
        Decision::Write => None,
        Decision::PullPieces(pieces, why) => Some(Lack::Pieces(patches.clone(), pieces, why)),
        Decision::PullPatches => Some(Lack::PatchesFrom(base.expect("patches need a base"))),
        Decision::PullEverything(why) => Some(Lack::Everything(why)),
    }
}
