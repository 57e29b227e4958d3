//! A staged version, and the ways to apply it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use reshard_base::{Error, Result};
use reshard_memory::Sharing;
use reshard_plan::{Layout, Shard};
use reshard_wire::{HoldId, VersionInfo};

use super::{
    apply::Apply,
    aside::Aside,
    base::Standing,
    jobs::Jobs,
    patches::Patches,
    prepare::{Goal, Preparation},
    reads::{HandBack, Work},
    stage::{Route, Runner, Stage},
    supply::Supply,
    task::Mailbox,
    write::Checked,
};
use crate::{
    Point,
    memory::{Pieces, ViewMemory},
};

/// The least time that a blocking call gets for pulling. A `stage` that polls for a version has a far shorter one.
const MIN_PULL_TIMEOUT: Duration = Duration::from_secs(60);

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
    jobs: Arc<Jobs>,
    mailbox: Mailbox,
    work: Work<Arc<Stage>>,
    /// See [`Self::give_way`].
    gives_way: AtomicBool,
    /// How long a blocking call may pull.
    timeout: Duration,
    /// What a blocking call that failed has left running.
    aside: Mutex<Option<Aside>>,
}

impl Staged {
    pub(super) fn new(jobs: Arc<Jobs>, mailbox: Mailbox, work: Work<Arc<Stage>>, timeout: Duration) -> Self {
        let (gives_way, aside) = Default::default();
        Self { jobs, mailbox, work, gives_way, timeout: timeout.max(MIN_PULL_TIMEOUT), aside }
    }

    pub(super) fn stage(&self) -> &Arc<Stage> {
        &self.work.stage
    }

    fn standing(&self) -> &Arc<Standing> {
        &self.jobs.standing
    }

    /// Sets how long [`Self::apply`] and [`Self::copy`] may pull what the destinations lack. The default is the
    /// timeout that `stage` was given, and at least a minute.
    pub fn set_timeout(&mut self, timeout: Duration) {
        self.timeout = timeout;
    }

    /// The version.
    pub fn version(&self) -> &VersionInfo {
        &self.work.version
    }

    /// Its tensors.
    pub fn layout(&self) -> &Arc<Layout> {
        &self.stage().hold.bound.layout
    }

    /// Whether only the changes since the reader's last version were staged.
    pub fn is_patches(&self) -> bool {
        matches!(self.stage().supply, Supply::Patches(_))
    }

    /// The bytes that have come for this version so far, by staging and by checks.
    pub fn received_bytes(&self) -> u64 {
        self.stage().meter.read().received_bytes
    }

    /// Whether it was staged whole in a file, because the host had no memory for it.
    pub fn is_spilled(&self) -> bool {
        matches!(&self.stage().supply, Supply::Whole(whole) if whole.is_spilled())
    }

    /// Has the reader keep this version for its next `stage` or `fetch` with the same selector, as it does when a call
    /// times out. It is for a replica's rank whose vote has failed because another rank was slower.
    pub fn set_aside(&self) {
        self.hand_back(HandBack::SetAside);
    }

    fn hand_back(&self, how: HandBack) {
        if !self.stage().notes().is_unreadable {
            self.mailbox.hand_back(self.work.clone(), how);
        }
    }

    /// Says whether this is a step of a fetch, whose caller doesn't know the version yet and would take another. If the
    /// arrays lack something that can't be read, a check or a write then fails, and the fetch [moves on](Self::moves_on).
    pub fn give_way(&self, gives_way: bool) {
        self.gives_way.store(gives_way, Relaxed);
    }

    /// Whether the fetch should drop this and stage again after this failure, which has left the arrays as they were.
    pub fn moves_on(&self, error: &Error) -> bool {
        let is_unreadable = self.stage().notes().is_unreadable;
        self.gives_way.load(Relaxed)
            && is_unreadable
            && !self.mailbox.is_closed()
            && self.jobs.moving_on.resolves_again(&self.stage().selector, self.version().number, error)
    }

    /// The hold under which it was staged.
    #[doc(hidden)]
    pub fn hold_id(&self) -> HoldId {
        self.stage().hold.id
    }

    /// Brings the caller's arrays to this version, and blocks meanwhile. It has the effect of [`Self::write`]. It works
    /// on any runtime, and outside of one.
    pub fn apply(&self, destinations: &mut dyn ViewMemory) -> Result<()> {
        if self.try_patch(destinations)? { Ok(()) } else { self.write_blocking(None, destinations) }
    }

    /// Applies this version if that takes only its patches, and tells whether it has. Otherwise the arrays are as they
    /// were when it returns. It needs no network, and passes over the arrays once where a check and a write do twice.
    pub fn try_patch(&self, destinations: &mut dyn ViewMemory) -> Result<bool> {
        let _pause = self.stage().meter.pause();
        Apply::new(self, None, &|| {}).write(self.unchecked(destinations), destinations)
    }

    /// Hands the patches to memory that can [take them ahead](ViewMemory::preload), so that the pause has less to do.
    /// It changes no element, and nothing needs it.
    pub fn preload(&self, destinations: &dyn ViewMemory) -> Result<()> {
        let Some((patches, pieces)) = self.in_place() else { return Ok(()) };
        destinations.fits(&self.stage().hold.bound.view)?;
        destinations.preload(pieces, &patches.set)
    }

    /// Undoes [`Self::preload`], for a version that won't be applied.
    pub fn unload(&self, destinations: &dyn ViewMemory) {
        if let Supply::Patches(patches) = self.stage().progress().supply {
            destinations.unload(&patches.set);
        }
    }

    /// Whether the destinations hold this version, which takes a pass over them. It is `None` if the reader doesn't know
    /// what they should sum to: they cast or overlap, or its base isn't this version.
    pub fn is_in(&self, destinations: &dyn ViewMemory) -> Result<Option<bool>> {
        let hold = &self.stage().hold;
        let state = self.standing().base().filter(|it| it.contents.basis.publish == hold.version.publish);
        let (Some(state), Some(pieces)) = (state, hold.bound.array_pieces()) else { return Ok(None) };
        destinations.fits(&hold.bound.view)?;
        let _turn = self.standing().turns.to_read(destinations);
        Ok(Some(*destinations.sum(pieces, None)? == *state.sums))
    }

    /// The patches and the pieces, if the reader adds patches to its arrays and to no mirror.
    fn in_place(&self) -> Option<(Arc<Patches>, Pieces<'_>)> {
        let Supply::Patches(patches) = self.stage().progress().supply else { return None };
        Some((patches, self.stage().hold.bound.array_pieces().filter(|_| !self.standing().has_mirror())?))
    }

    /// The write that needs no preparing, since private memory is checked as it is patched.
    fn unchecked(&self, destinations: &dyn ViewMemory) -> Option<Checked> {
        let (stage, standing) = (self.stage(), self.standing());
        let Supply::Patches(patches) = &stage.supply else { return None };
        let is_possible = self.in_place().is_some()
            && !stage.is_pulling()
            && standing.sharing_of(destinations) == Sharing::Private
            && patches.damaged(&stage.hold.bound).is_empty();
        is_possible.then(|| Checked::unneeded(standing, stage, patches.clone()))
    }

    /// Copies any part of the view. It blocks like [`Self::apply`].
    pub fn copy(&self, part: &[Shard], destinations: &mut dyn ViewMemory) -> Result<()> {
        self.write_blocking(Some(part), destinations)
    }

    /// The first step of [`Self::apply`], after which the ranks of a replica can vote. It reads the arrays, on the
    /// calling thread, and leaves them as they are. If they aren't as the reader left them, it pulls what they lack.
    pub async fn check(&self, destinations: &dyn ViewMemory, timeout: Duration) -> Result<Checked> {
        self.check_for(|| self.goal(None, destinations), timeout).await
    }

    /// The first step of [`Self::copy`].
    pub async fn check_part(&self, part: &[Shard], timeout: Duration) -> Result<Checked> {
        self.check_for(|| Goal::part(&self.stage().hold.bound, part), timeout).await
    }

    async fn check_for<'a>(&self, goal: impl Fn() -> Result<Goal<'a>>, timeout: Duration) -> Result<Checked> {
        let (_pause, route) = (self.stage().meter.pause(), self.route());
        let checked = tokio::time::timeout(timeout, self.prepare_for(route, goal)).await;
        checked.map_err(|_| self.timed_out(route, timeout))?.map(Checked::for_later)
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
        let _pause = self.stage().meter.pause();
        let (part, checked) = match writing {
            Writing::View => (None, self.unchecked(destinations)),
            Writing::Checked(checked) => (None, Some(checked)),
            Writing::Part(part) => (Some(part), None),
        };
        let mut apply = Apply::new(self, part, &on_torn);
        match apply.write(checked, destinations)? {
            true => Ok(()),
            false => apply.finish(self.route(), destinations, timeout).await,
        }
    }

    fn write_blocking(&self, part: Option<&[Shard]>, destinations: &mut dyn ViewMemory) -> Result<()> {
        let (_pause, mut apply) = (self.stage().meter.pause(), Apply::new(self, part, &|| {}));
        let checked =
            Preparation::new(self.standing(), self.stage(), self.goal(part, destinations)?).assess()?.ok();
        if apply.write(checked, destinations)? {
            return Ok(());
        }
        let left = self.aside.lock().take();
        let aside = left.map_or_else(|| Aside::new(&self.jobs.source), Ok)?;
        let route = Route { source: &aside.source, runner: Runner::Aside };
        let outcome = aside.run(async { apply.finish(route, destinations, self.timeout).await });
        if outcome.is_err() {
            *self.aside.lock() = Some(aside);
        }
        outcome
    }

    fn route(&self) -> Route<'_> {
        Route { source: &self.jobs.source, runner: Runner::Callers }
    }

    fn goal<'a>(&self, part: Option<&'a [Shard]>, destinations: &'a dyn ViewMemory) -> Result<Goal<'a>> {
        match part {
            Some(part) => Goal::part(&self.stage().hold.bound, part),
            None => {
                if !self.standing().notes().is_live {
                    self.standing().tracer().pass(self.version().number, Point::Paused);
                }
                Ok(Goal::Arrays(destinations, self.standing().sharing_of(destinations)))
            }
        }
    }

    /// Pulls until the destinations lack nothing for a write of `part`, or else of the view.
    pub(super) async fn prepare(
        &self,
        route: Route<'_>,
        part: Option<&[Shard]>,
        destinations: &dyn ViewMemory,
    ) -> Result<Checked> {
        self.prepare_for(route, || self.goal(part, destinations)).await
    }

    /// It begins again if a pull lacked room that the reader could free.
    async fn prepare_for<'a>(
        &self,
        route: Route<'_>,
        goal: impl Fn() -> Result<Goal<'a>>,
    ) -> Result<Checked> {
        loop {
            let preparation = Preparation::new(self.standing(), self.stage(), goal()?);
            match preparation.finish(route, self.gives_way.load(Relaxed)).await {
                Err(error) if self.mailbox.makes_room_after(&error).await => {}
                checked => return checked,
            }
        }
    }

    pub(super) fn timed_out(&self, route: Route<'_>, timeout: Duration) -> Error {
        let (number, model) = (self.version().number, &route.source.wanted.model);
        let what = format!("pulling what the arrays lack of version {number} of model {model:?}");
        route.source.session().timed_out(timeout, &what)
    }
}

impl Drop for Staged {
    fn drop(&mut self) {
        if self.aside.get_mut().is_some() {
            // What was pulled there can't outlast its runtime.
            self.stage().forget_progress();
        } else if self.stage().is_pulling() {
            let closed = HandBack::Closed(self.stage().notes().pulled_for);
            self.hand_back(if self.gives_way.load(Relaxed) { HandBack::SetAside } else { closed });
        }
    }
}
