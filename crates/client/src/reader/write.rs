//! The last step of a read. It never uses the network: what it finds lacking goes back to [`prepare`](super::prepare).

use std::sync::Arc;

use reshard_base::{Error, Result, checksum};
use reshard_memory::{Memory, Sharing, refuse_mapped_twice};
use reshard_plan::{ApplyPlan, Destinations, Sum, View};

use super::{
    base::{Base, Left, Standing},
    mirror::Mirror,
    patches::Patches,
    plans::Bound,
    rest::Rest,
    stage::Stage,
    state::State,
    whole::Whole,
};
use crate::{
    memory::{Patched, Prior, ViewMemory, Window, WriteError},
    turns::Watch,
};

/// The sums that arrays had when they were checked.
#[derive(Clone)]
pub(super) struct Found {
    pub sums: Arc<[Sum]>,
    /// For live weights, what the tensors that the patches from this state don't change add to those.
    pub unchanged: Option<(Arc<State>, Arc<[Sum]>)>,
    pub watch: Arc<Watch>,
}

/// How the destinations are filled.
pub(super) enum Way {
    /// They have no element.
    Nothing(Arc<View>),
    /// They are patched in place. Private memory needs no check before that.
    Patch(Arc<Patches>, Option<Found>),
    /// `pieces` are those that the view takes of, if the version is in a spill file or in damaged memory.
    FromWhole {
        whole: Arc<Whole>,
        view: Arc<View>,
        pieces: Option<Vec<usize>>,
        apply: Arc<ApplyPlan>,
    },
    FromMirror {
        mirror: Arc<Mirror>,
        view: Arc<View>,
        apply: Arc<ApplyPlan>,
    },
    /// They get some more of what a spill file has failed to give.
    Rest(Rest),
}

/// How a write ended.
pub(super) enum Written {
    All,
    /// Something is lacking after all, which another check will pull.
    Lacking {
        is_torn: bool,
    },
    /// A spill file or a staging buffer has failed in mid-write.
    Unfinished(Box<Unfinished>),
    /// The arrays now hold no version.
    Failed(Error),
}

/// A write that has left the arrays with part of the version, and what it takes to go on.
#[derive(Clone)]
pub(super) struct Unfinished {
    pub rest: Rest,
    standing: Arc<Standing>,
    stage: Arc<Stage>,
    sharing: Option<Sharing>,
    was_overwritten: bool,
}

impl Unfinished {
    /// The next step, once some of the rest has been pulled.
    pub fn resume(&self) -> Checked {
        let Self { rest, standing, stage, sharing, was_overwritten } = self.clone();
        Checked {
            standing,
            stage,
            way: Way::Rest(rest),
            sharing,
            memory_may_fail: false,
            was_overwritten,
            is_empty: false,
            has_waited: false,
        }
    }
}

const CHANGED: &str = "bits have flipped in this reader's memory, or something else has written the arrays since they were checked";
pub(super) const CONTRADICTORY: &str =
    "some arrays are one memory that is mapped twice, but the version gives them different values";
const SPILL_FAILED: &str = "the staging buffer or the spill file failed in mid-write";

impl Written {
    /// Whether the arrays were left with part of the version.
    pub fn is_torn(&self) -> bool {
        matches!(self, Self::Lacking { is_torn: true } | Self::Unfinished(_) | Self::Failed(_))
    }

    fn into_result(self) -> Result<()> {
        match self {
            Self::All => Ok(()),
            Self::Lacking { .. } => Err(Error::unavailable(format!("{CHANGED}; apply the version again"))),
            Self::Unfinished(_) => {
                Err(Error::unavailable(format!("{SPILL_FAILED}; apply the version again")))
            }
            Self::Failed(error) => Err(error),
        }
    }
}

/// All that it takes to write a version into the destinations that were checked.
#[must_use = "nothing has been written yet"]
pub struct Checked {
    pub(super) standing: Arc<Standing>,
    pub(super) stage: Arc<Stage>,
    pub(super) way: Way,
    /// Who else can reach the destinations, if they are all of the view.
    pub(super) sharing: Option<Sharing>,
    pub(super) memory_may_fail: bool,
    pub(super) was_overwritten: bool,
    /// Whether the destinations are a part with no element.
    pub(super) is_empty: bool,
    /// Whether the caller has had it since the check, for a vote that may have taken any time.
    pub(super) has_waited: bool,
}

impl Checked {
    /// For private memory that is checked as it is patched.
    pub(super) fn unneeded(standing: &Arc<Standing>, stage: &Arc<Stage>, patches: Arc<Patches>) -> Self {
        Self {
            standing: standing.clone(),
            stage: stage.clone(),
            way: Way::Patch(patches, None),
            sharing: Some(Sharing::Private),
            memory_may_fail: false,
            was_overwritten: false,
            is_empty: false,
            has_waited: false,
        }
    }

    /// Writes, and blocks meanwhile. The destinations must be those that were checked, and only reads may have
    /// written them since.
    ///
    /// It fails before it writes if they don't fit the shards, or if another read has left something in them that the
    /// patches don't fit. If it [fails later](Self::may_fail), they hold part of the version and
    /// [`Reader::version`](crate::Reader::version) is `None`. [`Staged::write`](crate::Staged::write) instead pulls
    /// what is lacking, and finishes.
    pub fn write(self, destinations: &mut dyn ViewMemory) -> Result<()> {
        self.write_and_tell(destinations, || {})
    }

    /// [`Self::write`], which calls `on_torn` if it leaves them with no version.
    pub fn write_and_tell(self, destinations: &mut dyn ViewMemory, on_torn: impl FnOnce()) -> Result<()> {
        let _pause = self.stage.meter.pause();
        let written = self.try_write(destinations)?;
        if written.is_torn() {
            on_torn();
        }
        written.into_result()
    }

    /// Whether [`Self::write`] may fail in mid-write, because it reads a spill file, writes shared memory or live
    /// weights, or writes memory that [says so](ViewMemory::may_fail).
    pub fn may_fail(&self) -> bool {
        self.memory_may_fail
            || matches!(&self.way, Way::FromWhole { whole, .. } if whole.is_spilled())
            || matches!(self.sharing, Some(Sharing::Shared | Sharing::Aliased))
    }

    /// For a caller that writes it later.
    pub(super) fn for_later(self) -> Self {
        Self { has_waited: true, ..self }
    }

    /// Whether bits have flipped in its mirror or its patches. A buffer is checked as it is copied.
    fn has_flips(&self) -> bool {
        match &self.way {
            Way::FromMirror { mirror, apply, .. } => {
                !mirror.is_sound(self.sharing.is_none().then_some(apply))
            }
            Way::Patch(patches, _) => !patches.damaged(self.bound()).is_empty(),
            Way::Nothing(_) | Way::FromWhole { .. } | Way::Rest(_) => false,
        }
    }

    /// An error means that nothing was written.
    pub(super) fn try_write(self, memory: &mut dyn ViewMemory) -> Result<Written> {
        if self.has_waited && self.has_flips() {
            return Ok(Written::Lacking { is_torn: false });
        }
        if self.sharing.map_or(memory.may_be_mapped_twice(), |it| it == Sharing::Aliased) {
            refuse_mapped_twice(&memory.spans())?;
        }
        let turn = self.standing.turns.to_read(memory);
        let is_as_found =
            matches!(&self.way, Way::Patch(_, Some(found)) if turn.finds_unwritten(&found.watch));
        turn.begin_writing();
        let _write = self.sharing.and_then(|_| self.standing.begin_write());
        let written = match self.fill(memory, is_as_found) {
            Ok(written) => written,
            Err(WriteError { error, is_torn: true }) => Written::Failed(error),
            Err(WriteError { error, is_torn: false }) => return Err(error),
        };
        self.note(&written, memory);
        Ok(written)
    }

    /// The memory `is_as_found` if no read of this process has written it since the check.
    fn fill(&self, memory: &mut dyn ViewMemory, is_as_found: bool) -> Result<Written, WriteError> {
        match &self.way {
            Way::Nothing(view) => Ok(memory.fits(view).map(|()| Written::All)?),
            Way::Patch(patches, found) => self.patch(patches, found.as_ref(), is_as_found, memory),
            Way::FromWhole { whole, view, pieces, apply } => {
                self.copy(whole, (view, pieces.as_deref()), apply, memory)
            }
            Way::FromMirror { mirror, view, apply } => {
                memory.copy(&self.window(mirror, view, apply))?;
                self.note_left(&mirror.state.sums);
                Ok(self.compare_aliases(&mirror.state.sums, memory))
            }
            Way::Rest(rest) => Ok(self.settle(rest.write(memory)?, memory)),
        }
    }

    fn bound(&self) -> &Bound {
        &self.stage.hold.bound
    }

    /// Records the sums of the version that all of the view has been given.
    fn note_left(&self, sums: &[Sum]) {
        if let Some(sharing) = self.sharing {
            let left = || (self.stage.hold.bound.clone(), Left::Sums(sums.into()));
            self.standing.notes().left_in_shared = (sharing != Sharing::Private).then(left);
        }
    }

    /// The view's checksum, from a private copy, since another process may have written the arrays already.
    fn staged_checksum(&self) -> Option<u64> {
        let bound = self.bound();
        let mut room = Memory::private(bound.view.array_bytes().sum()).ok()?;
        let mut free = &mut room[..];
        let mut arrays =
            Destinations::contiguous(bound.view.array_bytes().map_while(|len| free.split_off_mut(..len)));
        let is_filled = match &self.way {
            Way::FromWhole { whole, view, pieces, apply } => whole
                .copy((view, pieces.as_deref()), apply, &mut arrays, None)
                .is_ok_and(|missing| missing.is_empty()),
            Way::FromMirror { mirror, view, apply } => arrays.copy(&self.window(mirror, view, apply)).is_ok(),
            _ => false,
        };
        is_filled.then(|| checksum(&room))
    }

    fn window<'a>(&'a self, mirror: &'a Mirror, view: &'a View, apply: &'a ApplyPlan) -> Window<'a> {
        Window::all(&self.bound().layout, (self.bound().own_plan(), mirror.bytes()), (view, apply))
    }

    fn note(&self, written: &Written, memory: &dyn ViewMemory) {
        if matches!(written, Written::All) && !self.is_empty {
            self.standing.notes().last_read = Some(self.stage.meter.clone());
        }
        match (written, self.sharing, &self.way) {
            (Written::All, Some(sharing), _) => {
                if sharing == Sharing::Private {
                    self.standing.notes().left_in_shared = None;
                } else if self.bound().array_pieces().is_none() {
                    let sum = self.staged_checksum().or_else(|| memory.checksum(&self.bound().view));
                    self.standing.notes().left_in_shared =
                        sum.map(|it| (self.stage.hold.bound.clone(), Left::Checksum(it)));
                }
                self.standing.note_taken(&self.stage.hold.version);
                self.standing.set_version(Some(self.stage.hold.version.number));
                self.stage.forget_progress();
            }
            (Written::All, None, Way::FromMirror { mirror, .. }) => {
                self.stage.notes().mirror = Some(mirror.clone());
                self.stage.forget_progress();
            }
            (_, Some(_), _) if written.is_torn() => self.standing.set_version(None),
            _ => {}
        }
    }

    fn patch(
        &self,
        patches: &Arc<Patches>,
        found: Option<&Found>,
        is_as_found: bool,
        memory: &mut dyn ViewMemory,
    ) -> Result<Written, WriteError> {
        let pieces = self.bound().array_pieces().expect("the arrays were checked by this plan");
        // Other arrays than those that were checked may be mapped in another way.
        let sharing = self.sharing.filter(|_| is_as_found || found.is_none());
        let is_live = self.standing.habits().is_live;
        // The one pass writes before it knows the sum, and arrays that have the version already should only be read.
        let is_repeated =
            found.is_none() && self.standing.base().is_some_and(|it| it.contents == patches.target.contents);
        let summed = is_repeated
            .then(|| memory.fits(&self.bound().view).and_then(|()| memory.sum(pieces, None)))
            .transpose()?;
        if summed.as_ref().is_some_and(|sums| !patches.set.lacking(sums).is_empty()) {
            return Ok(Written::Lacking { is_torn: false });
        }
        let prior = match (sharing.unwrap_or_else(|| self.standing.sharing_of(memory)), found) {
            (Sharing::Private, Some(found)) if is_as_found && is_live => {
                let unchanged = found.unchanged.as_ref().filter(|(base, _)| Arc::ptr_eq(base, &patches.base));
                Prior::Dated(&found.sums, unchanged.map(|(_, sums)| &**sums))
            }
            (Sharing::Private, Some(found)) if is_as_found => Prior::Summed(&found.sums),
            (Sharing::Private, _) if summed.is_some() => Prior::Summed(summed.as_deref().unwrap_or_default()),
            (Sharing::Private, _) => Prior::Unknown,
            _ => Prior::Shared,
        };
        if let Patched::Lacking { is_torn } = memory.patch(pieces, &patches.set, prior)? {
            // Live weights that have passed a check, and then fail one, are not those of the version that they are served as.
            return Ok(Written::Lacking { is_torn: is_torn || is_live && found.is_some() });
        }
        self.note_left(&patches.target.sums);
        self.standing.note_written(patches.target.clone(), self.was_overwritten);
        Ok(Written::All)
    }

    /// Copies a whole version, and notes its sums if the next one can be patched into the arrays.
    fn copy(
        &self,
        whole: &Arc<Whole>,
        (view, pieces): (&Arc<View>, Option<&[usize]>),
        apply: &ApplyPlan,
        arrays: &mut dyn ViewMemory,
    ) -> Result<Written, WriteError> {
        let is_summed = self
            .sharing
            .is_some_and(|sharing| self.standing.patches_arrays_next() || sharing != Sharing::Private);
        let summed = is_summed.then(|| self.bound().array_pieces()).flatten();
        let is_private = self.sharing == Some(Sharing::Private);
        // Another process may write the next version to shared memory at any time, and its sums would pass for this
        // one's. So those are taken from the staged bytes.
        let mut staged_sums =
            summed.filter(|_| !is_private).map(|pieces| vec![Sum::default(); pieces.plan.extents().len()]);
        let (sums, missing) = match summed.filter(|_| is_private && pieces.is_none()) {
            Some(summed) => {
                whole.copy_and_sum(summed, arrays).map(|(sums, missing)| (Some(sums), missing))?
            }
            None => (None, whole.copy((view, pieces), apply, arrays, staged_sums.as_deref_mut())?),
        };
        if !missing.is_empty() {
            return Ok(self.settle(Rest::new(whole.clone(), view.clone(), missing, staged_sums), arrays));
        }
        let Some(summed) = summed else { return Ok(Written::All) };
        let sums =
            sums.or(staged_sums).map_or_else(|| arrays.sum(summed, None), Ok).map_err(WriteError::torn)?;
        Ok(self.conclude_copy(whole, sums, arrays))
    }

    /// Tells how a write stands that has this much left.
    fn settle(&self, rest: Rest, arrays: &dyn ViewMemory) -> Written {
        if !rest.is_empty() {
            let (sharing, was_overwritten) = (self.sharing, self.was_overwritten);
            let (standing, stage) = (self.standing.clone(), self.stage.clone());
            return Written::Unfinished(Box::new(Unfinished {
                rest,
                standing,
                stage,
                sharing,
                was_overwritten,
            }));
        }
        if let Some(sums) = rest.sums {
            return self.conclude_copy(&rest.whole, sums, arrays);
        }
        // Another read may have had a turn between the batches, so the arrays' own sums prove nothing.
        let mut base = self.standing.base.lock();
        if self.sharing.is_some() && matches!(*base, Base::Arrays(_)) {
            *base = Base::Nowhere;
        }
        Written::All
    }

    fn conclude_copy(&self, whole: &Whole, sums: Vec<Sum>, arrays: &dyn ViewMemory) -> Written {
        self.note_left(&sums);
        let written = self.compare_aliases(&sums, arrays);
        if self.standing.patches_arrays_next() {
            let state = State { contents: whole.contents.clone(), sums: sums.into() };
            self.standing.note_written(Arc::new(state), self.was_overwritten);
        }
        written
    }

    /// Where two arrays are one memory, the later write has replaced the earlier, so they must have been equal. This finds
    /// what [`refuse_mapped_twice`] can't be sure of, such as a device that is mapped twice.
    fn compare_aliases(&self, expected: &[Sum], arrays: &dyn ViewMemory) -> Written {
        let pieces = (self.sharing == Some(Sharing::Aliased)).then(|| self.bound().array_pieces()).flatten();
        match pieces.map(|pieces| arrays.sum(pieces, None)) {
            Some(Ok(found)) if found != expected => Written::Failed(Error::invalid(CONTRADICTORY)),
            Some(Err(error)) => Written::Failed(error),
            _ => Written::All,
        }
    }
}
