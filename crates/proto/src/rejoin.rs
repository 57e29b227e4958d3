//! Whether ranks that open again must first be brought to one training step.
//!
//! A rank hears of another's failure only when it waits for its commit or publishes again, so ranks can leave a
//! group one step apart. Each rank therefore keeps a [`Progress`], tells the leader its [`Past`] when it opens
//! again, and the new group gets a [`Footing`]. This only spares the group another failure: what keeps two steps
//! out of one version is that every rank names its step, and the leader compares them.

use reshard_base::{Error, Result};
use serde::{Deserialize, Serialize};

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
    passed: Option<Passed>,
    rounds: Rounds,
}

/// How a rank's steps begin again, as they may in each epoch.
#[derive(Clone, Copy, Debug, Default)]
struct Rounds {
    last_step: Option<i64>,
    /// How many different steps it has given since they last fell.
    current: u64,
    /// The most that it has given from one fall to the next.
    longest: u64,
    /// The size of their last fall, and of their largest rise.
    fall: u64,
    rise: u64,
}

impl Rounds {
    fn note(&mut self, step: i64) {
        match self.last_step.replace(step) {
            Some(last) if step == last => {}
            Some(last) if step < last => (self.current, self.fall) = (1, last.abs_diff(step)),
            last => {
                self.current += 1;
                self.rise = self.rise.max(last.map_or(0, |last| last.abs_diff(step)));
            }
        }
        self.longest = self.longest.max(self.current);
    }

    /// How many steps a round has. A job that was resumed has given only the end of its first, but the fall shows the rest.
    fn length(&self) -> u64 {
        self.longest.max(self.fall.checked_div(self.rise).map_or(0, |rises| rises.saturating_add(1)))
    }
}

/// The steps that a rank has given since it last knew all ranks to be level.
#[derive(Clone, Copy, Debug)]
struct Passed {
    /// Where they were level, or else its first step.
    level: i64,
    highest: i64,
    /// How often it has opened again. Each time may leave the ranks one more step apart.
    reopenings: u64,
    /// How often its step has fallen.
    falls: u64,
    /// Whether it has refused to skip, since its steps had begun again.
    has_refused: bool,
}

impl Passed {
    fn at(step: i64) -> Self {
        Self { level: step, highest: step, reopenings: 0, falls: 0, has_refused: false }
    }
}

impl Progress {
    /// Starts the count in a group that has just opened.
    pub fn new(group: u64, footing: Footing) -> Self {
        let rounds = Rounds::default();
        Self {
            group,
            footing,
            publishes: 0,
            skips: 0,
            failed: false,
            unconfirmed: None,
            passed: None,
            rounds,
        }
    }

    /// Takes over the steps that the rank gave to its last writer, unless the ranks start together.
    pub fn follow(&mut self, last: &Self) {
        if self.must_align() {
            self.passed = last.passed.map(|passed| Passed { reopenings: passed.reopenings + 1, ..passed });
            self.rounds = last.rounds;
        }
    }

    /// Notes the step of a publish, whatever becomes of it. It fails if the ranks may have drifted a whole round
    /// of steps apart, since equal steps would then prove nothing.
    pub fn note_step(&mut self, step: i64) -> Result<()> {
        let has_fallen = self.rounds.last_step.is_some_and(|last| step < last);
        self.rounds.note(step);
        let passed = self.passed.get_or_insert(Passed::at(step));
        passed.highest = passed.highest.max(step);
        passed.falls += u64::from(has_fallen);
        let (reopenings, length) = (passed.reopenings, self.rounds.length());
        // Another rank may have stayed where they were level, if it retries its step.
        let is_back = passed.falls == 1 && step >= passed.level && reopenings >= length;
        let has_gone_round = (passed.falls >= 2 || is_back) && reopenings >= 2;
        if has_gone_round || (passed.has_refused && reopenings + 1 >= length) {
            return Err(Error::invalid(
                "this rank's steps repeat too soon to show how far apart the ranks are after a failure; \
                 count `step` across epochs, and start all ranks again",
            ));
        }
        Ok(())
    }

    /// Notes that all ranks have given this step.
    pub fn note_level(&mut self, step: Option<i64>) {
        self.passed = step.map(Passed::at);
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
    ///
    /// It also fails if this rank's steps have begun again and the other's may not have. Skipping would then pair
    /// two rounds of steps, and the leader would see no difference.
    pub fn skip(&mut self, step: i64, ahead: i64) -> Result<()> {
        if let Some(passed) = self.passed.as_mut().filter(|it| step < it.highest && it.level <= ahead) {
            passed.has_refused = true;
            return Err(Error::conflict(format!(
                "this rank has gone back to step {step} and another is at step {ahead}, so it isn't known \
                 which is behind; open a new writer on every rank and go on, or bring all ranks to one step"
            )));
        }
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
    pub fn note_commit(&mut self, step: Option<i64>) {
        self.footing = Footing::Together;
        self.note_level(step);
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
    fn a_rank_whose_steps_began_again_skips_only_to_a_step_of_the_new_round() {
        let mut last = Progress::new(1, Together);
        last.note_commit(Some(7));
        last.note_step(8).unwrap();
        for (step, ahead, may_skip) in [(0, 9, false), (0, 7, false), (0, 1, true), (8, 9, true)] {
            let mut progress = Progress::new(2, Reopened);
            progress.follow(&last);
            progress.note_step(step).unwrap();
            assert_eq!(progress.skip(step, ahead).is_ok(), may_skip, "{step} against {ahead}");
        }
    }

    #[test]
    fn reopening_ends_before_the_ranks_can_be_a_round_apart() {
        for (round, may_go_on) in [(3, false), (10, true)] {
            let mut progress = Progress::new(1, Together);
            for step in 0..round {
                progress.note_step(step).unwrap();
                progress.note_commit(Some(step));
            }
            let reopen = |last: &Progress| {
                let mut next = Progress::new(2, Reopened);
                next.follow(last);
                next
            };
            progress = reopen(&progress);
            progress.note_step(0).unwrap();
            assert!(progress.skip(0, round - 1).is_err());
            assert_eq!(reopen(&progress).note_step(2).is_ok(), may_go_on);
        }
    }

    #[test]
    fn skipping_ends() {
        let mut progress = Progress::new(1, Reopened);
        (0..MAX_SKIPS).for_each(|_| progress.skip(1, 2).unwrap());
        assert!(progress.skip(3, 900).unwrap_err().message.contains("step 3 and another at step 900"));
    }
}
