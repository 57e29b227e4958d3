//! What this process has of one staged version. It outlasts the calls that time out.

use std::{sync::Arc, time::Duration};

use parking_lot::{Mutex, MutexGuard};
use reshard_base::Result;
use reshard_wire::{Relapse, Selector};

use super::{
    buffer::Place,
    decide::Findings,
    hold::Hold,
    last_read::Meter,
    mirror::Mirror,
    patches::Patches,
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
    pub findings: Findings,
}

/// Which runtime a pull runs on. A call that blocks must not wait for the runtime that it may be blocking.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Runner {
    Callers,
    Aside,
}

/// The way that a pull takes.
#[derive(Clone, Copy)]
pub(super) struct Route<'a> {
    pub source: &'a Arc<Source>,
    pub runner: Runner,
}

pub(super) struct Stage {
    pub hold: Arc<Hold>,
    /// What the caller asked for.
    pub selector: Selector,
    /// The version as it was staged.
    pub supply: Supply,
    pub meter: Arc<Meter>,
    /// Shared with the reader's other staged versions, so that they can be counted.
    siblings: Arc<()>,
    pulls: Errands<Runner, Result<Progress>>,
    notes: Mutex<StageNotes>,
}

/// What preparing and writing a staged version have left for the next time.
#[derive(Default)]
pub(super) struct StageNotes {
    progress: Option<Progress>,
    /// The mirror that parts of this version are copied from, even after the reader's own has moved on.
    pub mirror: Option<Arc<Mirror>>,
    /// Why the last pull was needed.
    pub pulled_for: Option<Relapse>,
    /// Whether a pull has found the version lost, or unreadable while the selector means another.
    pub is_unreadable: bool,
}

impl Stage {
    pub fn new(hold: Arc<Hold>, supply: Supply, selector: Selector, siblings: Arc<()>) -> Self {
        let (meter, (pulls, notes)) = (Meter::of_staging(&hold, &supply), Default::default());
        Self { hold, selector, supply, meter, siblings, pulls, notes }
    }

    pub fn notes(&self) -> MutexGuard<'_, StageNotes> {
        self.notes.lock()
    }

    /// Whether the reader has no other version staged.
    pub fn is_alone(&self) -> bool {
        Arc::strong_count(&self.siblings) <= 2
    }

    pub fn progress(&self) -> Progress {
        let as_staged = || Progress { supply: self.supply.clone(), findings: Findings::default() };
        self.notes().progress.clone().unwrap_or_else(as_staged)
    }

    /// Whether a call has left a pull unfinished.
    pub fn is_pulling(&self) -> bool {
        !self.pulls.is_empty()
    }

    /// How long staging took, if all that it has is a buffer which the node lends, and would lend again with no pulling.
    pub fn loan(&self) -> Option<Duration> {
        let is_lent =
            matches!(&self.supply, Supply::Whole(whole) if !matches!(whole.buffer.place, Place::Own(..)));
        let is_only_a_loan = is_lent && !self.is_pulling() && self.notes().progress.is_none();
        is_only_a_loan.then(|| self.meter.read().stage)
    }

    /// Frees what was pulled after staging.
    pub fn forget_progress(&self) {
        let _freed_unlocked = self.notes().progress.take();
        [Runner::Callers, Runner::Aside].iter().for_each(|runner| self.pulls.forget(runner));
    }

    /// Finishes the pull that an earlier call left, or else pulls what is lacking. If the version can't be read and the
    /// selector means another, one that `gives_way` fails, and any other has the next pull wait for this version.
    pub async fn pull(
        &self,
        route: Route<'_>,
        from: Progress,
        lack: Lack,
        gives_way: bool,
    ) -> Result<Progress> {
        let (environment, hold) = (&route.source.session().environment, self.hold.clone());
        let selector = {
            let mut notes = self.notes();
            notes.pulled_for = Some(lack.reason());
            if notes.is_unreadable { Selector::Number(hold.version.number) } else { self.selector.clone() }
        };
        let pull = self.pulls.resume(environment, &route.runner).unwrap_or_else(|| {
            let (source, meter, selector, findings) =
                (route.source.clone(), self.meter.clone(), selector.clone(), from.findings);
            let pull = async move {
                let supply = Box::pin(pull(&source, (&hold, &selector), lack, &meter)).await?;
                Ok(Progress { supply, findings })
            };
            self.pulls.begin(environment, route.runner, pull)
        });
        match pull.await {
            Ok(progress) => Ok(self.notes().progress.insert(progress).clone()),
            Err(error) if may_move_on(&selector, &error) => {
                self.notes().is_unreadable = true;
                if gives_way { Err(error) } else { Ok(from) }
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
