//! The rule for one rank's steps within a launch: a step never falls, and repeats only after its publish has failed.
//!
//! It is why the leader can tell which rank is behind by comparing two integers, and why equal steps are one state.
//! A rank that breaks it ends the launch for good. If only that call were refused, the rank would count up through
//! its next epoch until it met a rank that is still in the last one.

use reshard_base::{Error, Result};
use reshard_wire::launch::{Beginning, RELAUNCH};

/// The steps that one rank has given in one launch, whatever became of those calls.
#[derive(Debug, Default)]
pub(super) struct Steps {
    first: Option<i64>,
    beginning: Beginning,
    last: Option<Last>,
    /// How this rank broke the rule.
    breach: Option<String>,
}

/// A call to publish that gave a step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Given {
    pub step: i64,
    /// The launch's first step on this rank.
    pub first_step: i64,
    /// Tells it from a retry of the same step.
    call: u64,
}

#[derive(Debug)]
struct Last {
    given: Given,
    /// Whether the caller's latest news of it is an error. That is so during a call too, which may be cancelled.
    is_known_to_fail: bool,
    is_committed: bool,
    is_of_an_earlier_writer: bool,
}

impl Last {
    /// A caller that has heard of no error and has the same writer can't be retrying, even if the publish did fail.
    fn may_repeat(&self) -> bool {
        self.is_known_to_fail || (self.is_of_an_earlier_writer && !self.is_committed)
    }
}

impl Steps {
    /// Fails once the launch is over.
    pub fn check(&self) -> Result<()> {
        let Some(breach) = &self.breach else { return Ok(()) };
        Err(Error::invalid(format!(
            "the launch is over: this rank {breach}. Count `step` across epochs. To go back to a checkpoint, {RELAUNCH}"
        )))
    }

    /// How this rank has ended the launch, if it has. The text completes "rank N ...".
    pub fn breach(&self) -> Option<&str> {
        self.breach.as_deref()
    }

    /// Notes a call's step. The call counts as failed until [`Self::tell`] says otherwise.
    pub fn give(&mut self, step: i64) -> Result<Given> {
        self.check()?;
        self.breach = match &self.last {
            Some(Last { given, .. }) if step < given.step => Some(format!(
                "gave step {step} after step {}, and steps never fall within a launch",
                given.step
            )),
            Some(last) if step == last.given.step && !last.may_repeat() => {
                Some(format!("gave step {step} twice, and a step repeats only after its publish has failed"))
            }
            _ => None,
        };
        self.check()?;
        self.beginning.note_step(step);
        let call = self.last.as_ref().map_or(0, |last| last.given.call + 1);
        let given = Given { step, first_step: *self.first.get_or_insert(step), call };
        self.last =
            Some(Last { given, is_known_to_fail: true, is_committed: false, is_of_an_earlier_writer: false });
        Ok(given)
    }

    /// Notes what the caller has now been told of a publish.
    pub fn tell(&mut self, given: Given, has_failed: bool) {
        self.last
            .iter_mut()
            .filter(|last| last.given == given)
            .for_each(|it| it.is_known_to_fail = has_failed);
    }

    /// Notes that a publish has become a version.
    pub fn note_committed(&mut self, given: Given) {
        self.last.iter_mut().filter(|last| last.given == given).for_each(|last| last.is_committed = true);
    }

    /// Notes a publish that was abandoned, and so gave no step.
    pub fn note_abandoned(&mut self) {
        self.beginning.note_abandoned();
    }

    pub fn beginning(&self) -> Beginning {
        self.beginning.clone()
    }

    /// Notes that the rank has opened another writer.
    pub fn note_new_writer(&mut self) {
        self.last.iter_mut().for_each(|last| last.is_of_an_earlier_writer = true);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Step 5 is given. Each letter is then an event: the caller is told of an `e`rror or that all is `w`ell, the
    /// publish is `s`aved, or a `n`ew writer opens.
    fn after(events: &str) -> Steps {
        let mut steps = Steps::default();
        let given = steps.give(5).unwrap();
        for event in events.chars() {
            match event {
                'e' | 'w' => steps.tell(given, event == 'e'),
                's' => steps.note_committed(given),
                _ => steps.note_new_writer(),
            }
        }
        steps
    }

    #[test]
    fn a_step_repeats_only_after_its_publish_has_failed() {
        for events in ["", "we", "wn", "wesn"] {
            assert!(after(events).give(5).is_ok(), "{events}");
        }
        for events in ["w", "ws", "wsn", "wesw"] {
            assert!(after(events).give(5).unwrap_err().message.contains("gave step 5 twice"), "{events}");
        }
    }

    #[test]
    fn a_fall_ends_the_launch_for_good() {
        let mut steps = after("en");
        let error = steps.give(4).unwrap_err();
        assert!(error.message.contains("step 4 after step 5"));
        steps.note_new_writer();
        assert_eq!([steps.give(5), steps.give(6)], [Err(error.clone()), Err(error)]);
    }

    #[test]
    fn news_of_a_failed_publish_does_not_let_its_retry_be_repeated() {
        let mut steps = Steps::default();
        let (failed, retry) = (steps.give(5).unwrap(), steps.give(5).unwrap());
        steps.tell(retry, false);
        steps.tell(failed, true);
        assert!(steps.give(5).is_err());
    }

    #[test]
    fn the_first_step_counts_even_if_its_call_failed() {
        assert_eq!(after("n").give(9).unwrap().first_step, 5);
    }
}
