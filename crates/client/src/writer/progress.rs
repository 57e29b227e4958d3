//! How far one rank has come in one group, and what its caller has heard of that.

use reshard_base::{Error, Result};
use reshard_wire::launch::Footing;

/// The most publishes in a row that a rank skips to catch up. One failure leaves it one or two behind.
const MAX_SKIPS: u64 = 16;

/// Publishes are numbered from 1.
#[derive(Debug, Default)]
pub(super) struct Progress {
    /// Whether the group has reopened, and has yet to commit.
    must_align: bool,
    publishes: u64,
    skips: u64,
    /// Whether a publish didn't return a commit. It is set during a call too, which may be cancelled.
    failed: bool,
    /// The publish whose commit the caller has waited for in vain.
    unconfirmed: Option<u64>,
    /// The last publish that the caller knows to have been skipped.
    told_of_skip: Option<u64>,
}

impl Progress {
    /// Starts the count in a group that has just opened.
    pub fn new(footing: Footing) -> Self {
        Self { must_align: footing != Footing::Together, ..Self::default() }
    }

    /// Counts a publish, as a failure until [`Self::note_sent`].
    pub fn begin_publish(&mut self) -> u64 {
        self.publishes += 1;
        self.failed = true;
        self.publishes
    }

    /// Notes that the publish has returned a commit.
    pub fn note_sent(&mut self) {
        self.failed = false;
    }

    /// Counts a wait for a publish's commit, as a failure until [`Self::end_wait`].
    pub fn begin_wait(&mut self, publish: u64) {
        self.unconfirmed = self.unconfirmed.max(Some(publish));
    }

    /// Notes that the wait gave a version, or a skip.
    pub fn end_wait(&mut self, publish: u64) {
        self.unconfirmed.take_if(|unconfirmed| *unconfirmed <= publish);
    }

    /// Whether the caller's last wait for this publish gave no version.
    pub fn was_awaited_in_vain(&self, publish: u64) -> bool {
        self.unconfirmed == Some(publish)
    }

    /// Notes that the caller has given up.
    pub fn abandon(&mut self) {
        self.failed = true;
    }

    /// Whether the caller has met a failure.
    pub fn has_failed(&self) -> bool {
        self.failed || self.unconfirmed.is_some()
    }

    /// Whether a publish that has a step must ask if this rank is behind, before it stores anything.
    pub fn must_align(&self) -> bool {
        self.must_align
    }

    /// Notes that the rank was behind, with `step` against `ahead`. It fails once it has been for too long.
    pub fn skip(&mut self, step: i64, ahead: i64) -> Result<()> {
        if self.skips == MAX_SKIPS {
            return Err(Error::invalid(format!(
                "this rank is at step {step} and another at step {ahead}, though {MAX_SKIPS} publishes were \
                 skipped to catch up; bring all ranks to one step, and open a new writer on every rank"
            )));
        }
        self.skips += 1;
        Ok(())
    }

    /// Notes that the caller has got an error for a skipped publish.
    pub fn tell_of_skip(&mut self, publish: u64) {
        self.told_of_skip = self.told_of_skip.max(Some(publish));
    }

    /// Whether the caller's only error is that its last publish was skipped. The other ranks have had none.
    pub fn has_only_skipped(&self) -> bool {
        self.told_of_skip == Some(self.publishes) && !self.has_failed()
    }

    /// Notes a commit, which shows that the ranks are in step.
    pub fn note_commit(&mut self) {
        self.must_align = false;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is a call: a `p`ublish, one that `f`ails, a `w`ait, one in `v`ain, or `a`bandon.
    fn after(calls: &str) -> Progress {
        let mut progress = Progress::default();
        for call in calls.chars() {
            match call {
                'p' | 'f' => _ = progress.begin_publish(),
                'w' | 'v' => progress.begin_wait(progress.publishes),
                _ => progress.abandon(),
            }
            match call {
                'p' => progress.note_sent(),
                'w' => progress.end_wait(progress.publishes),
                _ => {}
            }
        }
        progress
    }

    #[test]
    fn a_wait_that_was_in_vain_is_a_failure_until_one_succeeds() {
        let failed = ["pp", "pvw", "pf", "pa", "pv"].map(|calls| after(calls).has_failed());
        assert_eq!(failed, [false, false, true, true, true]);
    }

    #[test]
    fn skipping_ends() {
        let mut progress = Progress::new(Footing::Reopened);
        (0..MAX_SKIPS).for_each(|_| progress.skip(1, 2).unwrap());
        assert!(progress.skip(3, 900).unwrap_err().message.contains("step 3 and another at step 900"));
    }
}
