//! What this process has of one staged version. It outlasts the calls that time out.

use std::{
    convert::identity,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use reshard_base::Result;
use reshard_wire::{Relapse, Selector};

use super::{
    buffer::Place,
    hold::Hold,
    last_read::Meter,
    mirror::Mirror,
    patches::Patches,
    presence::Presence,
    source::{Read, Source},
    state::State,
    supply::Supply,
    whole::Whole,
};
use crate::{errands::Errands, moving_on::may_move_on};

/// What has to be pulled before anything can be written.
pub(super) enum Lack {
    /// These pieces, which the patches don't fit.
    Pieces(Arc<Patches>, Vec<usize>, Relapse),
    /// These pieces, which can't be read from the buffer.
    Damaged(Arc<Whole>, Vec<usize>),
    /// Patches from this state, to which the reader has moved since the version was staged.
    PatchesFrom(Arc<State>),
    Everything(Relapse),
}

impl Lack {
    fn reason(&self) -> Relapse {
        match self {
            Self::Pieces(.., why) | Self::Everything(why) => *why,
            Self::Damaged(..) => Relapse::SpillFailed,
            Self::PatchesFrom(_) => Relapse::MovedOn,
        }
    }
}

/// How far the checks since the last write have come.
#[derive(Clone)]
pub(super) struct Progress {
    pub supply: Supply,
    pub was_overwritten: bool,
    pub has_rebased: bool,
}

/// Which runtime a pull runs on. A call that blocks must not wait for the runtime that it may be blocking.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Runner {
    Callers,
    Aside,
}

pub(super) struct Stage {
    pub hold: Arc<Hold>,
    /// What the caller asked for.
    pub selector: Selector,
    pub presence: Arc<Presence>,
    /// Whether a pull fails once the version can't be read and the selector means another. Otherwise it goes on waiting.
    pub gives_way: AtomicBool,
    /// Whether a pull has come to that, or has found the version lost.
    pub is_unreadable: AtomicBool,
    /// The version as it was staged.
    pub supply: Supply,
    pub meter: Arc<Meter>,
    /// Shared with the reader's other staged versions, so that they can be counted.
    siblings: Arc<()>,
    /// The mirror that parts of this version are copied from, even after the reader's own has moved on.
    pub mirror: Mutex<Option<Arc<Mirror>>>,
    progress: Mutex<Option<Progress>>,
    pulls: Errands<Runner, Result<Progress>>,
    pulled_for: Mutex<Option<Relapse>>,
}

impl Stage {
    pub fn new(
        hold: Arc<Hold>,
        supply: Supply,
        selector: Selector,
        presence: Arc<Presence>,
        siblings: Arc<()>,
    ) -> Self {
        Self {
            meter: Meter::of_staging(&hold, &supply),
            hold,
            selector,
            presence,
            gives_way: AtomicBool::new(false),
            is_unreadable: AtomicBool::new(false),
            supply,
            siblings,
            mirror: Mutex::default(),
            progress: Mutex::default(),
            pulls: Errands::default(),
            pulled_for: Mutex::default(),
        }
    }

    /// Whether the reader has no other version staged.
    pub fn is_alone(&self) -> bool {
        Arc::strong_count(&self.siblings) <= 2
    }

    pub fn progress(&self) -> Progress {
        let as_staged =
            || Progress { supply: self.supply.clone(), was_overwritten: false, has_rebased: false };
        self.progress.lock().clone().unwrap_or_else(as_staged)
    }

    /// Whether a call has left a pull unfinished.
    pub fn is_pulling(&self) -> bool {
        !self.pulls.is_empty()
    }

    /// Why the last pull was needed.
    pub fn pulled_for(&self) -> Option<Relapse> {
        *self.pulled_for.lock()
    }

    /// Whether all that it has is a buffer which the node lends, and would lend again with no pulling.
    pub fn is_only_a_loan(&self) -> bool {
        let is_lent =
            matches!(&self.supply, Supply::Whole(whole) if !matches!(whole.buffer.place, Place::Own(..)));
        is_lent && !self.is_pulling() && self.progress.lock().is_none()
    }

    /// Frees what was pulled after staging.
    pub fn forget_progress(&self) {
        *self.progress.lock() = None;
        [Runner::Callers, Runner::Aside].iter().for_each(|runner| self.pulls.forget(runner));
    }

    /// Finishes the pull that an earlier call left, or else pulls what is lacking.
    pub async fn pull(
        &self,
        source: &Arc<Source>,
        runner: Runner,
        from: Progress,
        lack: Lack,
    ) -> Result<Progress> {
        let (environment, hold) = (&source.session().environment, self.hold.clone());
        let selector = match self.is_unreadable.load(Relaxed) {
            true => Selector::Number(hold.version.number),
            false => self.selector.clone(),
        };
        *self.pulled_for.lock() = Some(lack.reason());
        let pull = self.pulls.resume(environment, &runner).unwrap_or_else(|| {
            let (source, meter, selector, from) =
                (source.clone(), self.meter.clone(), selector.clone(), from.clone());
            let pull = async move {
                Ok(Progress {
                    supply: Box::pin(pull(&source, (&hold, &selector), lack, &meter)).await?,
                    ..from
                })
            };
            self.pulls.begin(environment, runner, pull, identity)
        });
        match pull.await {
            Ok(progress) => Ok(self.progress.lock().insert(progress).clone()),
            Err(error) if may_move_on(&selector, &error) => {
                self.is_unreadable.store(true, Relaxed);
                // A caller that has been given this version's number wants no other, so the next pull waits for it.
                if self.gives_way.load(Relaxed) { Err(error) } else { Ok(from) }
            }
            Err(error) => Err(error),
        }
    }
}

async fn pull(source: &Source, read @ (hold, _): Read<'_>, lack: Lack, meter: &Meter) -> Result<Supply> {
    let why = lack.reason();
    let count_pieces = |pieces: &[usize]| meter.add(hold.bound.bytes_of(pieces.iter().copied()), Some(why));
    let base = match lack {
        Lack::Pieces(patches, pieces, _) => {
            let supply = source.mend(read, patches.reopen(), &pieces, why).await?;
            match &supply {
                Supply::Patches(_) => count_pieces(&pieces),
                Supply::Whole(_) => meter.add_supply(hold, &supply, why),
            }
            return Ok(supply);
        }
        Lack::Damaged(whole, pieces) => match source.pull_damaged(read, &whole, &pieces).await? {
            Some(pulled) => {
                count_pieces(&pieces);
                return whole.mend(&pieces, pulled).map(|()| Supply::Whole(whole));
            }
            None => None,
        },
        Lack::PatchesFrom(base) => Some(base),
        Lack::Everything(_) => None,
    };
    source.stage_again(read, base, why).await.inspect(|supply| meter.add_supply(hold, supply, why))
}
