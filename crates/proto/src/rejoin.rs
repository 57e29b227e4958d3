//! Whether ranks that open again are at the same training step.
//!
//! The k-th publish of every rank forms a version. But a rank hears of another's failure only when it waits
//! for its commit or publishes again, so ranks can leave a group one step apart. Each rank therefore keeps a
//! [`Progress`], tells the leader its [`Past`] when it opens again, and the new group gets a [`Footing`].

use std::ops::RangeInclusive;

use reshard_base::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::PublishOptions;

/// The most publishes in a row that a rank skips to catch up. One failure leaves it one or two behind.
pub const MAX_SKIPS: u64 = 16;

/// What is known of a new group's ranks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Footing {
    /// They start together.
    #[default]
    Together,
    /// They come from a failure that all met at the same call. If they give steps, those that are behind skip.
    Reopened,
    /// They may be at different steps. They must give steps, and those that are behind skip.
    Apart,
}

impl Footing {
    /// Judges the pasts of all of a group's ranks.
    pub fn of(pasts: &[Option<&Past>]) -> Self {
        let known = || pasts.iter().flatten();
        let recovering = known().any(|past| past.failed && past.same_run);
        let has_newcomer = pasts.contains(&None);
        let one_group = known().zip(known().skip(1)).all(|(a, b)| a.group == b.group);
        let one_position =
            known().map(|past| past.position.start()).max() <= known().map(|past| past.position.end()).min();
        let parted = known().any(|past| past.failed) && !(one_group && one_position);
        if parted || (recovering && has_newcomer) || known().any(|past| past.apart) {
            Self::Apart
        } else if recovering {
            Self::Reopened
        } else {
            Self::Together
        }
    }
}

/// Where a rank stood in the last group that its process had for the model.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past {
    /// That group.
    pub group: u64,
    /// How many publishes the rank had got through, failed ones included. It is a range if that is in doubt.
    position: RangeInclusive<u64>,
    failed: bool,
    same_run: bool,
    /// Whether that group's ranks were apart, and this one never saw them meet.
    apart: bool,
}

/// One rank's calls on one writer. Publishes are numbered from 1.
#[derive(Debug)]
pub struct Progress {
    group: u64,
    /// It becomes `Together` with the first commit.
    footing: Footing,
    publishes: u64,
    skips: u64,
    /// Whether the caller gave up in place of a publish.
    abandoned: bool,
    /// The first publish that didn't return a commit. It is set during a call too, which may be cancelled.
    failed_at: Option<u64>,
    /// The publish whose commit the caller has waited for in vain.
    unconfirmed: Option<u64>,
}

impl Progress {
    /// Starts the count in a group that has just opened.
    pub fn new(group: u64, footing: Footing) -> Self {
        Self { group, footing, publishes: 0, skips: 0, abandoned: false, failed_at: None, unconfirmed: None }
    }

    /// How many publishes have begun.
    pub fn publishes(&self) -> u64 {
        self.publishes
    }

    /// Counts a publish, as a failure until [`Self::note_sent`].
    pub fn begin_publish(&mut self) -> u64 {
        self.publishes += 1;
        self.failed_at.get_or_insert(self.publishes);
        self.publishes
    }

    /// Counts publish `number` as a failure, whether or not it had begun.
    pub fn fail_publish(&mut self, number: u64) {
        self.publishes = self.publishes.max(number);
        self.failed_at.get_or_insert(number);
    }

    /// Notes that the publish has returned a commit.
    pub fn note_sent(&mut self) {
        self.failed_at = None;
    }

    /// Counts a wait for a publish's commit, as a failure until [`Self::end_wait`].
    pub fn begin_wait(&mut self, publish: u64) {
        self.unconfirmed = self.unconfirmed.max(Some(publish));
    }

    /// Notes that the wait gave a version, or a skip.
    pub fn end_wait(&mut self, publish: u64) {
        self.unconfirmed.take_if(|unconfirmed| *unconfirmed <= publish);
    }

    /// Giving up stands for the next publish, unless it only tidies up after a failure.
    pub fn abandon(&mut self) {
        if !self.has_failed() {
            self.abandoned = true;
            self.failed_at = Some(self.publishes + 1);
        }
    }

    /// Whether the caller has met a failure.
    pub fn has_failed(&self) -> bool {
        self.failed_at.is_some() || self.unconfirmed.is_some()
    }

    /// Refuses a publish that could put different steps in one version.
    pub fn check(&self, options: &PublishOptions) -> Result<()> {
        if self.footing == Footing::Apart && options.step.is_none() && options.version.is_none() {
            return Err(Error::invalid(
                "the ranks may be at different steps, since they didn't all leave their last writer group at the \
                 same publish; open a new writer on every rank and give each publish `step=`, or restart all ranks",
            ));
        }
        Ok(())
    }

    /// Whether a publish that has a step must ask if this rank is behind, before it stores anything.
    pub fn must_align(&self) -> bool {
        self.footing != Footing::Together
    }

    /// Notes that the rank was behind, with `step` against `ahead`. It fails once it has been for too long.
    pub fn skip(&mut self, step: i64, ahead: i64) -> Result<()> {
        self.footing = Footing::Apart;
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
    }

    /// What to tell the leader when the rank opens again.
    ///
    /// A new run name claims a new launch. Only failures speak against that, and a rank that went on calling an
    /// ended writer gets the benefit of the doubt.
    pub fn past(&self, same_run: bool) -> Option<Past> {
        let (failed, apart) = (self.has_failed(), self.footing == Footing::Apart);
        let last = self.publishes + u64::from(self.abandoned);
        let first = self.failed_at.filter(|_| !same_run).unwrap_or(last);
        let position = first.saturating_sub(self.skips)..=last.saturating_sub(self.skips);
        (same_run || failed).then_some(Past { group: self.group, position, failed, same_run, apart })
    }
}

#[cfg(test)]
mod tests {
    use super::{Footing::*, *};

    /// Each letter is a call: a `p`ublish, one that `f`ails, a `w`ait, one in `v`ain, `a`bandon, or a `s`kip.
    fn after(calls: &str) -> Progress {
        let mut progress = Progress::new(1, Together);
        for call in calls.chars() {
            match call {
                'p' | 'f' => _ = progress.begin_publish(),
                'w' | 'v' => progress.begin_wait(progress.publishes()),
                'a' => progress.abandon(),
                _ => progress.skip(1, 2).unwrap(),
            }
            match call {
                'p' => progress.note_sent(),
                'w' => {
                    progress.note_commit();
                    progress.end_wait(progress.publishes());
                }
                _ => {}
            }
        }
        progress
    }

    #[test]
    fn ranks_are_apart_unless_they_stopped_at_the_same_call() {
        for (ranks, under_the_same_run, under_a_new_run) in [
            (["pp", "pp"], Together, Together),
            (["pp", "p"], Together, Together),
            (["pf", "ppv"], Reopened, Together),
            (["pf", "ppf"], Apart, Apart),
            (["pa", "ppv"], Reopened, Together),
            (["pa", "ppf"], Apart, Apart),
            (["pfa", "ppva"], Reopened, Together),
            (["pv", "pwpv"], Apart, Apart),
            (["pvw", "pwf"], Apart, Together),
            (["pff", "ppv"], Apart, Together),
            (["pff", "ppf"], Reopened, Together),
            (["pspwf", "pwf"], Reopened, Together),
            (["psf", "f"], Apart, Apart),
        ] {
            let footing = |same_run| {
                let [a, b] = ranks.map(|calls| after(calls).past(same_run));
                Footing::of(&[a.as_ref(), b.as_ref()])
            };
            assert_eq!([footing(true), footing(false)], [under_the_same_run, under_a_new_run], "{ranks:?}");
        }
    }

    #[test]
    fn a_survivor_and_a_restarted_rank_are_apart_under_one_run_name() {
        let footing = |same_run| Footing::of(&[after("ppf").past(same_run).as_ref(), None]);
        assert_eq!([footing(true), footing(false)], [Apart, Together]);
    }

    #[test]
    fn opening_once_more_doesnt_put_ranks_in_step() {
        let mut refused = Progress::new(2, Apart);
        refused.begin_publish();
        assert!(refused.check(&PublishOptions::default()).is_err());
        for past in [true, false].map(|same_run| refused.past(same_run)) {
            assert_eq!(Footing::of(&[past.as_ref(); 2]), Apart);
        }
    }

    #[test]
    fn skipping_ends() {
        let mut progress = after(&"ps".repeat(MAX_SKIPS as usize));
        assert!(progress.skip(3, 900).unwrap_err().message.contains("step 3 and another at step 900"));
    }
}
