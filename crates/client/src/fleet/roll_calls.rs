//! Checking a target that other processes can write, before each roll call is answered for it.

use std::sync::Arc;

use reshard_proto::message::Roll;

use super::listing::Target;

/// A roll call, and how often the target's version had been set by then.
type Moment = (Roll, u64);

/// How far the checks of one target have come.
#[derive(Default)]
pub(super) struct Checks {
    now: Moment,
    /// When the last check began, and when the last one that has ended did.
    began: Moment,
    answered: Moment,
    /// The version that the target was listed with when the last check began.
    checked: Option<u64>,
    /// The version that it has turned out not to hold.
    overwritten: Option<u64>,
}

impl Checks {
    /// Takes what the reader would report, and gives what it may.
    pub fn vouch(&mut self, version: Option<u64>, now: Moment) -> (Option<u64>, Roll) {
        self.now = now;
        (version.filter(|_| version != self.overwritten), self.answered.0)
    }

    /// A write may have mended the target, or have been what the last check saw.
    fn is_due(&self) -> bool {
        self.now.0 != self.answered.0 || self.overwritten.is_some() && self.now != self.answered
    }
}

/// While this lasts, its listing answers a roll call only after a check that began later. It is for one task, which
/// [waits](Self::wait), checks the target, and [answers](Self::answer), in a loop.
pub struct RollCalls(Arc<Target>);

impl RollCalls {
    pub(super) fn new(target: Arc<Target>) -> Self {
        *target.checks.lock() = Some(Checks::default());
        Self(target)
    }

    /// Returns once a check is due.
    pub async fn wait(&self) {
        loop {
            if let Some(checks) = self.0.checks.lock().as_mut().filter(|checks| checks.is_due()) {
                (checks.began, checks.checked) = (checks.now, self.0.last_set());
                return;
            }
            self.0.check_may_be_due.notified().await;
        }
    }

    /// Says what the check has found, such as by [`Reader::finds_overwritten`](crate::Reader::finds_overwritten).
    pub fn answer(&self, is_overwritten: bool) {
        if let Some(checks) = &mut *self.0.checks.lock() {
            (checks.answered, checks.overwritten) = (checks.began, checks.checked.filter(|_| is_overwritten));
        }
        self.0.changed.notify_one();
    }
}

impl Drop for RollCalls {
    fn drop(&mut self) {
        *self.0.checks.lock() = None;
        self.0.changed.notify_one();
    }
}
