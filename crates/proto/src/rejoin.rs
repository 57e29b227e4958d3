//! Whether ranks that open again must first be brought to one training step.
//!
//! A rank hears of another's failure only when it waits for its commit or publishes again, so ranks can leave a
//! group one step apart. Each rank therefore keeps a [`Progress`], tells the leader its [`Past`] when it opens
//! again, and the new group gets a [`Footing`]. What keeps two steps out of one version is that every rank names its
//! step, and the leader compares them. Where steps begin again, it takes their [`Trail`]s too.

mod trail;

use reshard_base::{Error, Result};
use serde::{Deserialize, Serialize};

pub use self::trail::Trail;
use crate::PublishId;

/// The most publishes in a row that a rank skips to catch up. One failure leaves it one or two behind.
pub const MAX_SKIPS: u64 = 16;

/// What is known of a new group's ranks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Footing {
    /// They start together.
    #[default]
    Together,
    /// They may be at different steps, so those that are behind skip.
    Reopened,
    /// The same as `Reopened`. Only logs of format 2 have it.
    Apart,
}

impl Footing {
    /// Judges the pasts of all of a group's ranks.
    pub fn of(pasts: &[Option<Past>]) -> Self {
        let is_partly_restarted = pasts.contains(&None) && pasts.iter().any(Option::is_some);
        if is_partly_restarted || pasts.iter().flatten().any(|past| past.failed) {
            Self::Reopened
        } else {
            Self::Together
        }
    }
}

/// How a rank left the last group that its process had for the model.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past {
    /// That group.
    pub group: u64,
    /// Whether the rank met a failure, or the group had yet to get over one.
    pub failed: bool,
}

/// One rank's calls on one writer. Publishes are numbered from 1.
#[derive(Debug)]
pub struct Progress {
    group: u64,
    /// It becomes `Together` with the first commit.
    footing: Footing,
    publishes: u64,
    skips: u64,
    /// Whether a publish didn't return a commit. It is set during a call too, which may be cancelled.
    failed: bool,
    /// The publish whose commit the caller has waited for in vain.
    unconfirmed: Option<u64>,
    /// The group's next publish, which is how many have committed.
    sequence: u64,
    trail: Trail,
}

impl Progress {
    /// Starts the count in a group that has just opened.
    pub fn new(group: u64, footing: Footing) -> Self {
        let trail = Trail::default();
        Self { group, footing, publishes: 0, skips: 0, failed: false, unconfirmed: None, sequence: 0, trail }
    }

    /// Takes over the steps that the rank gave to its last writer, unless the ranks start together.
    pub fn follow(&mut self, last: &Self) {
        if self.must_align() {
            self.trail = last.trail.clone();
        }
    }

    /// Notes the step of a call to publish, whatever becomes of it. Noting it again changes nothing.
    pub fn note_step(&mut self, step: i64) {
        let starts_together = !self.must_align() && self.sequence == 0 && self.trail.step().is_none();
        self.trail.note(self.group, step);
        if starts_together {
            self.trail.note_sent(0);
            self.note_level();
        }
    }

    /// Notes the step of a call that has failed.
    pub fn note_failed_step(&mut self, step: i64) {
        self.note_step(step);
        self.failed = true;
    }

    /// Notes that `step` goes into the group's next publish. Gives what to show the leader first, if anything.
    pub fn send_step(&mut self, step: i64) -> Option<Trail> {
        self.note_step(step);
        self.trail.note_sent(self.sequence);
        self.must_align().then(|| self.trail.clone())
    }

    /// Notes that all ranks are level in the group's next publish.
    pub fn note_level(&mut self) {
        self.trail.note_level(PublishId { group: self.group, sequence: self.sequence });
    }

    /// How many publishes have begun.
    pub fn publishes(&self) -> u64 {
        self.publishes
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

    /// Notes that the caller has given up.
    pub fn abandon(&mut self) {
        if !self.has_failed() {
            self.trail.note_left_out();
        }
        self.failed = true;
    }

    /// Whether the caller has met a failure.
    pub fn has_failed(&self) -> bool {
        self.failed || self.unconfirmed.is_some()
    }

    /// Whether a publish that has a step must ask if this rank is behind, before it stores anything.
    pub fn must_align(&self) -> bool {
        self.footing != Footing::Together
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

    /// Notes a commit, which shows that the ranks are in step.
    pub fn note_commit(&mut self) {
        self.footing = Footing::Together;
        self.note_level();
        self.sequence += 1;
    }

    /// What to tell the leader when the rank opens again. A new run name claims a new launch, and only a failure
    /// speaks against that.
    pub fn past(&self, same_run: bool) -> Option<Past> {
        let failed = self.has_failed() || (same_run && self.must_align());
        (failed || same_run).then_some(Past { group: self.group, failed })
    }
}

#[cfg(test)]
mod tests {
    use super::{Footing::*, *};

    /// Each letter is a call: a `p`ublish, one that `f`ails, a `w`ait, one in `v`ain, or `a`bandon.
    fn after(calls: &str) -> Progress {
        let mut progress = Progress::new(1, Together);
        for call in calls.chars() {
            match call {
                'p' | 'f' => _ = progress.begin_publish(),
                'w' | 'v' => progress.begin_wait(progress.publishes()),
                _ => progress.abandon(),
            }
            match call {
                'p' => progress.note_sent(),
                'w' => progress.end_wait(progress.publishes()),
                _ => {}
            }
        }
        progress
    }

    #[test]
    fn ranks_are_levelled_if_any_has_met_a_failure() {
        for (ranks, expected) in [
            (["pp", "pp"], Together),
            (["pvw", "pw"], Together),
            (["pf", "pp"], Reopened),
            (["pa", "pp"], Reopened),
            (["pv", "pwp"], Reopened),
        ] {
            for same_run in [true, false] {
                let pasts = ranks.map(|calls| after(calls).past(same_run));
                assert_eq!(Footing::of(&pasts), expected, "{ranks:?}");
            }
        }
    }

    #[test]
    fn a_survivor_that_saw_no_error_is_levelled_with_a_restarted_rank_of_its_run() {
        let footing = |same_run| Footing::of(&[after("ppw").past(same_run), None]);
        assert_eq!([footing(true), footing(false)], [Reopened, Together]);
    }

    #[test]
    fn opening_once_more_doesnt_put_ranks_in_step() {
        assert_eq!(Footing::of(&[Progress::new(1, Reopened).past(true); 2]), Reopened);
    }

    #[test]
    fn a_rank_whose_steps_began_again_skips_to_a_restarted_one_only_in_the_new_round() {
        let mut last = Progress::new(1, Together);
        last.send_step(7);
        last.note_commit();
        last.note_step(8);
        for (step, ahead, may_skip) in [(0, 9, false), (0, 7, false), (0, 1, true), (8, 9, true)] {
            let mut progress = Progress::new(2, Reopened);
            progress.follow(&last);
            let restarted = Trail::at(PublishId { group: 2, sequence: 0 }, ahead);
            let order = progress.send_step(step).unwrap().compare(&restarted).ok();
            assert_eq!(order, may_skip.then_some(std::cmp::Ordering::Less), "{step} against {ahead}");
        }
    }

    #[test]
    fn skipping_ends() {
        let mut progress = Progress::new(1, Reopened);
        (0..MAX_SKIPS).for_each(|_| progress.skip(1, 2).unwrap());
        assert!(progress.skip(3, 900).unwrap_err().message.contains("step 3 and another at step 900"));
    }
}
