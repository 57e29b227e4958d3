//! A staged version, and the ways to apply it.

use std::{
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use reshard_base::{Error, ErrorKind, Result};
use reshard_memory::Sharing;
use reshard_plan::{Layout, Shard};
use reshard_wire::{HoldId, VersionInfo};

use super::{
    aside::Aside,
    attempts::Attempts,
    base::Standing,
    check::{Check, Goal},
    checked::{Checked, Unfinished, Written},
    source::{PIECES_PATIENCE, Source},
    stage::{Runner, Stage},
    supply::Supply,
};
use crate::{
    Held,
    memory::{Pieces, ViewMemory},
};

/// The least time that a blocking call gets for pulling. A `stage` that polls for a version has a far shorter one.
const MIN_PULL_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a write that must be finished waits after a failure.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// What [`Staged::write`] writes.
pub enum Writing<'a> {
    /// All of the view.
    View,
    /// All of the view, into arrays that have been checked.
    Checked(Checked),
    /// Any part of the view.
    Part(&'a [Shard]),
}

/// A version that is held, and whose view, or the changes to it, are on this host and verified. Dropping it releases
/// both, unless its last call timed out: the next `stage` then continues its pull, if it is still the answer.
pub struct Staged {
    source: Arc<Source>,
    standing: Arc<Standing>,
    stage: Arc<Stage>,
    /// The hold of the call that returned it, if an earlier call staged it.
    confirmation: Option<Held>,
    attempts: Weak<Attempts>,
    /// How long a blocking call may pull.
    timeout: Duration,
    /// What a blocking call that failed has left running.
    aside: Mutex<Option<Aside>>,
}

impl Staged {
    pub(super) fn new(
        attempts: &Arc<Attempts>,
        (stage, confirmation): (Arc<Stage>, Option<Held>),
        timeout: Duration,
    ) -> Self {
        stage.gives_way.store(false, Relaxed);
        Self {
            source: attempts.source.clone(),
            standing: attempts.standing.clone(),
            stage,
            confirmation,
            attempts: Arc::downgrade(attempts),
            timeout: timeout.max(MIN_PULL_TIMEOUT),
            aside: Mutex::default(),
        }
    }

    /// Sets how long [`Self::apply`] and [`Self::copy`] may pull what the destinations lack. The default is the
    /// timeout that `stage` was given, and at least a minute.
    pub fn set_timeout(&mut self, timeout: Duration) {
        self.timeout = timeout;
    }

    /// The version.
    pub fn version(&self) -> &VersionInfo {
        self.confirmation.as_ref().map_or(&self.stage.hold.version, Held::version)
    }

    /// Its tensors.
    pub fn layout(&self) -> &Arc<Layout> {
        &self.stage.hold.bound.layout
    }

    /// Whether only the changes since the reader's last version were staged.
    pub fn is_patches(&self) -> bool {
        matches!(self.stage.supply, Supply::Patches(_))
    }

    /// Whether it was staged whole in a file, because the host had no memory for it.
    pub fn is_spilled(&self) -> bool {
        matches!(&self.stage.supply, Supply::Whole(whole) if whole.is_spilled())
    }

    /// Has the reader keep this version for its next `stage` or `fetch` with the same selector, as it does when a call
    /// times out. It is for a replica's rank whose vote has failed because another rank was slower.
    pub fn set_aside(&self) {
        self.hand_back(Attempts::set_aside);
    }

    fn hand_back(&self, keep: fn(&Attempts, Arc<Stage>)) {
        if let Some(attempts) = self.attempts.upgrade().filter(|_| !self.stage.is_unreadable.load(Relaxed)) {
            keep(&attempts, self.stage.clone());
        }
    }

    /// Says whether this is a step of a fetch, whose caller doesn't know the version yet and would take another. If the
    /// arrays lack something that can't be read, a check or a write then fails, and the fetch [moves on](Self::moves_on).
    pub fn give_way(&self, gives_way: bool) {
        self.stage.gives_way.store(gives_way, Relaxed);
    }

    /// Whether the fetch should drop this and stage again after this failure, which has left the arrays as they were.
    pub fn moves_on(&self, error: &Error) -> bool {
        let Stage { selector, gives_way, is_unreadable, hold, .. } = &*self.stage;
        let resolves_again =
            |it: Arc<Attempts>| it.moving_on().resolves_again(selector, hold.version.number, error);
        gives_way.load(Relaxed)
            && is_unreadable.load(Relaxed)
            && self.attempts.upgrade().is_some_and(resolves_again)
    }

    /// The hold under which it was staged.
    #[doc(hidden)]
    pub fn hold_id(&self) -> HoldId {
        self.stage.hold.id
    }

    /// Brings the caller's arrays to this version, and blocks meanwhile. It has the effect of [`Self::write`]. It works
    /// on any runtime, and outside of one.
    pub fn apply(&self, destinations: &mut dyn ViewMemory) -> Result<()> {
        if self.try_patch(destinations)? { Ok(()) } else { self.write_blocking(None, destinations) }
    }

    /// Applies this version if that takes only its patches, and tells whether it has. Otherwise the arrays are as they
    /// were when it returns. It needs no network, and passes over the arrays once where a check and a write do twice.
    pub fn try_patch(&self, destinations: &mut dyn ViewMemory) -> Result<bool> {
        self.patch_unchecked(destinations, &|| {})
    }

    /// Hands the patches to memory that can [take them ahead](ViewMemory::preload), so that the pause has less to do.
    /// It changes no element, and nothing needs it.
    pub fn preload(&self, destinations: &dyn ViewMemory) -> Result<()> {
        let (Supply::Patches(patches), Some(pieces)) = (self.stage.progress().supply, self.in_place()) else {
            return Ok(());
        };
        destinations.fits(&self.stage.hold.bound.view)?;
        destinations.preload(pieces, &patches.set)
    }

    /// Undoes [`Self::preload`], for a version that won't be applied.
    pub fn unload(&self, destinations: &dyn ViewMemory) {
        if let Supply::Patches(patches) = self.stage.progress().supply {
            destinations.unload(&patches.set);
        }
    }

    /// Whether the destinations hold this version, which takes a pass over them. It is `None` if the reader doesn't know
    /// what they should sum to: they cast or overlap, or its base isn't this version.
    pub fn is_in(&self, destinations: &dyn ViewMemory) -> Result<Option<bool>> {
        let hold = &self.stage.hold;
        let state = self.standing.base().filter(|it| it.contents.basis.publish == hold.version.publish);
        let (Some(state), Some(pieces)) = (state, hold.bound.array_pieces()) else { return Ok(None) };
        destinations.fits(&hold.bound.view)?;
        let _turn = self.standing.turns.to_read(destinations);
        Ok(Some(*destinations.sum(pieces, None)? == *state.sums))
    }

    /// The pieces, if the reader patches its arrays and no mirror.
    fn in_place(&self) -> Option<Pieces<'_>> {
        self.stage.hold.bound.array_pieces().filter(|_| !self.standing.has_mirror())
    }

    fn patch_unchecked(&self, destinations: &mut dyn ViewMemory, on_torn: &dyn Fn()) -> Result<bool> {
        let Supply::Patches(patches) = &self.stage.supply else { return Ok(false) };
        let _pause = self.stage.meter.pause();
        if self.in_place().is_none()
            || self.stage.is_pulling()
            || self.standing.sharing_of(destinations) != Sharing::Private
            || !patches.damaged(&self.stage.hold.bound).is_empty()
        {
            return Ok(false);
        }
        match Checked::unneeded(&self.standing, &self.stage, patches.clone()).try_write(destinations)? {
            Written::Lacking { is_torn: false } => Ok(false),
            Written::All => Ok(true),
            torn => {
                on_torn();
                if matches!(torn, Written::Lacking { .. }) {
                    Ok(false)
                } else {
                    torn.into_result().map(|()| true)
                }
            }
        }
    }

    /// Copies any part of the view. It blocks like [`Self::apply`].
    pub fn copy(&self, part: &[Shard], destinations: &mut dyn ViewMemory) -> Result<()> {
        self.write_blocking(Some(part), destinations)
    }

    /// The first step of [`Self::apply`], after which the ranks of a replica can vote. It reads the arrays, on the
    /// calling thread, and leaves them as they are. If they aren't as the reader left them, it pulls what they lack.
    pub async fn check(&self, destinations: &dyn ViewMemory, timeout: Duration) -> Result<Checked> {
        let _pause = self.stage.meter.pause();
        let check = self.run_check(|| self.begin(None, destinations), &self.source, Runner::Callers);
        self.within(&self.source, timeout, check).await.map(Checked::for_later)
    }

    /// The first step of [`Self::copy`].
    pub async fn check_part(&self, part: &[Shard], timeout: Duration) -> Result<Checked> {
        let _pause = self.stage.meter.pause();
        let begin = || Ok(Check::new(&self.standing, &self.stage, Goal::part(&self.stage.hold.bound, part)?));
        self.within(&self.source, timeout, self.run_check(begin, &self.source, Runner::Callers))
            .await
            .map(Checked::for_later)
    }

    /// Runs the check that `begin` gives, and once more if its pull lacked room that the reader could free.
    async fn run_check<'a>(
        &self,
        begin: impl Fn() -> Result<Check<'a>>,
        source: &Arc<Source>,
        runner: Runner,
    ) -> Result<Checked> {
        loop {
            match begin()?.finish(source, runner).await {
                Err(error) if self.attempts.upgrade().is_some_and(|it| it.makes_room_after(&error)) => {}
                checked => return checked,
            }
        }
    }

    /// Fills the destinations, on the calling thread, and pulls whatever they turn out to lack.
    ///
    /// If a spill file fails in mid-write, it calls `on_torn`, and then outlasts `timeout` until a store has given the rest.
    ///
    /// If it fails or is dropped they are as they were, unless it has called `on_torn`. It fails after that only if the
    /// version is gone or denied, or if another process writes something else to them and no store is in reach.
    pub async fn write(
        &self,
        writing: Writing<'_>,
        destinations: &mut dyn ViewMemory,
        timeout: Duration,
        on_torn: impl Fn() + Sync,
    ) -> Result<()> {
        let (part, checked) = match writing {
            Writing::View if self.patch_unchecked(destinations, &on_torn)? => return Ok(()),
            Writing::View => (None, None),
            Writing::Checked(checked) => (None, Some(checked)),
            Writing::Part(part) => (Some(part), None),
        };
        let _pause = self.stage.meter.pause();
        let route = (&self.source, Runner::Callers);
        let write = self.check_and_write(route, part, checked, destinations, &on_torn);
        let unfinished = self.within(&self.source, timeout, write).await?;
        self.finish(route, part, unfinished, destinations).await
    }

    fn begin<'a>(&'a self, part: Option<&'a [Shard]>, destinations: &'a dyn ViewMemory) -> Result<Check<'a>> {
        let goal = match part {
            Some(part) => Goal::part(&self.stage.hold.bound, part)?,
            None => Goal::Arrays(destinations, self.standing.sharing_of(destinations)),
        };
        Ok(Check::new(&self.standing, &self.stage, goal))
    }

    async fn within<T>(
        &self,
        source: &Source,
        timeout: Duration,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (number, model) = (self.version().number, &source.wanted.model);
        let what = || format!("pulling what the arrays lack of version {number} of model {model:?}");
        source.session().within(timeout, what, work).await
    }

    /// Gives what is left, if a spill file has failed in mid-write.
    async fn check_and_write(
        &self,
        (source, runner): (&Arc<Source>, Runner),
        part: Option<&[Shard]>,
        mut checked: Option<Checked>,
        destinations: &mut dyn ViewMemory,
        on_torn: &(dyn Fn() + Sync),
    ) -> Result<Option<Box<Unfinished>>> {
        loop {
            let checked = match checked.take() {
                Some(checked) => checked,
                None => self.run_check(|| self.begin(part, destinations), source, runner).await?,
            };
            let written = checked.try_write(destinations)?;
            if written.is_torn() {
                self.stage.gives_way.store(false, Relaxed);
                on_torn();
            }
            match written {
                // The next check may need no network, and the timeout must get its chance all the same.
                Written::Lacking { .. } => tokio::task::yield_now().await,
                Written::Unfinished(unfinished) => return Ok(Some(unfinished)),
                ended => return ended.into_result().map(|()| None),
            }
        }
    }

    /// Finishes a write whose spill file has failed. It has no time limit: the old bytes are gone, so the arrays are of
    /// no use until the rest has come, and a caller that took an error to mean "unchanged" would serve a mix.
    async fn finish(
        &self,
        route: (&Arc<Source>, Runner),
        part: Option<&[Shard]>,
        mut unfinished: Option<Box<Unfinished>>,
        destinations: &mut dyn ViewMemory,
    ) -> Result<()> {
        let (mut patience, mut has_warned) = (PIECES_PATIENCE, false);
        while let Some(left) = &mut unfinished {
            let step = match left.rest.pull(route.0, &self.stage.meter, patience).await {
                Ok(true) => Ok(Some(left.resume(&self.standing, &self.stage))),
                // The link may be slow. Or this process has no network, and its node may stage the view once more.
                Ok(false) => {
                    patience = patience.saturating_mul(2).min(crate::FOREVER);
                    Ok(None)
                }
                Err(error) => Err(error),
            };
            if !matches!(step, Ok(Some(_))) && !std::mem::replace(&mut has_warned, true) {
                let (number, model) = (self.version().number, &self.source.wanted.model);
                tracing::warn!(
                    "the arrays have part of version {number} of model {model:?}, so this read waits for a store, however long that takes"
                );
            }
            let write = async { self.check_and_write(route, part, step?, destinations, &|| {}).await };
            match write.await {
                Ok(left) => unfinished = left,
                Err(error) if error.is_transient() || error.kind == ErrorKind::Full => {
                    tokio::time::sleep(RETRY_PAUSE).await
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn write_blocking(&self, part: Option<&[Shard]>, destinations: &mut dyn ViewMemory) -> Result<()> {
        let _pause = self.stage.meter.pause();
        let mut unfinished = None;
        if let Ok(checked) = self.begin(part, destinations)?.assess()? {
            match checked.try_write(destinations)? {
                Written::Lacking { .. } => {}
                Written::Unfinished(left) => unfinished = Some(left),
                ended => return ended.into_result(),
            }
        }
        let left = self.aside.lock().take();
        let aside = left.map_or_else(|| Aside::new(&self.source), Ok)?;
        let route = (&aside.source, Runner::Aside);
        let outcome = aside.run(async {
            if unfinished.is_none() {
                let write = self.check_and_write(route, part, None, destinations, &|| {});
                unfinished = self.within(&aside.source, self.timeout, write).await?;
            }
            self.finish(route, part, unfinished, destinations).await
        });
        if outcome.is_err() {
            *self.aside.lock() = Some(aside);
        }
        outcome
    }
}

impl Drop for Staged {
    fn drop(&mut self) {
        if self.aside.get_mut().is_some() {
            // What was pulled there can't outlast its runtime.
            self.stage.forget_progress();
        } else if self.stage.is_pulling() {
            let is_a_fetchs = self.stage.gives_way.load(Relaxed);
            self.hand_back(if is_a_fetchs { Attempts::set_aside } else { Attempts::set_aside_closed });
        }
    }
}
