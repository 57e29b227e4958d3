//! Which of two ranks is further on, judged by the steps that each has given since both were level.
//!
//! Steps may begin again, as in each epoch, so a step alone doesn't say where a rank is. But all ranks run one loop:
//! their steps fall at the same places, and a rank's place is its *round*, the count of those falls, and its step.
//! The exception is a return to a checkpoint, which may be a fall on only some ranks. It shows as a group that both
//! ranks begin with one step, though no moving on or retrying could have led them there. Rounds count from there.
//! If one rank gave no step in that group, it shows later: that rank comes back at a step that the other gave meanwhile.

use std::cmp::Ordering;

use reshard_base::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::PublishId;

/// The most steps that a trail keeps. Each failure in a row adds one or two.
const MAX_STEPS: usize = 4096;

/// How many of a round's last steps a rank is taken to have passed without giving them. Each failure hides at most one.
const MAX_UNSEEN_STEPS: u64 = 3;

/// The steps that a rank has given since it last knew all ranks to be level, whatever became of those calls.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trail {
    /// The publish in which it gave the first of `steps`, if all ranks were level there.
    level: Option<PublishId>,
    steps: Vec<Given>,
    /// The most that its step has risen from one call to the next on one writer, or 0 if it never has.
    stride: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Given {
    group: u64,
    step: i64,
    /// The last of the group's publishes in which it was sent.
    sequence: Option<u64>,
    /// How many publishes the rank abandoned after it, whose steps aren't known.
    left_out: u16,
}

impl Trail {
    /// The most that its steps take up in a message, in which a number has up to ten bytes.
    pub const MAX_BYTES: u64 = MAX_STEPS as u64 * 40;

    /// The trail of a rank that remembers nothing before this step.
    pub fn at(publish: PublishId, step: i64) -> Self {
        let given = Given { group: publish.group, step, sequence: Some(publish.sequence), left_out: 0 };
        Self { level: None, steps: vec![given], stride: 0 }
    }

    /// The step that the rank is at.
    pub fn step(&self) -> Option<i64> {
        self.steps.last().map(|given| given.step)
    }

    /// Where its step last fell, if it has. A version from an earlier publish may be of another round.
    pub fn last_fall(&self) -> Option<PublishId> {
        let low = self.steps.windows(2).rfind(|pair| pair[1].step < pair[0].step)?[1];
        // A step that was never sent is the last of its group.
        Some(PublishId { group: low.group, sequence: low.sequence.unwrap_or(u64::MAX) })
    }

    pub(super) fn note(&mut self, group: u64, step: i64) {
        if self.steps.last().is_some_and(|last| (last.group, last.step) == (group, step)) {
            return;
        }
        if let Some(last) = self.steps.last().filter(|last| last.group == group && last.step < step) {
            self.stride = self.stride.max(step.abs_diff(last.step));
        }
        if self.steps.len() == MAX_STEPS {
            self.level = None;
            self.steps.remove(0);
        }
        self.steps.push(Given { group, step, sequence: None, left_out: 0 });
    }

    /// Notes that the last step is that of this publish.
    pub(super) fn note_sent(&mut self, sequence: u64) {
        if let Some(last) = self.steps.last_mut() {
            last.sequence = Some(sequence);
        }
    }

    pub(super) fn note_left_out(&mut self) {
        if let Some(last) = self.steps.last_mut() {
            last.left_out = last.left_out.saturating_add(1);
        }
    }

    /// Forgets what came before a publish in which all ranks were level.
    pub(super) fn note_level(&mut self, publish: PublishId) {
        if let Some(place) = self.place_of(publish) {
            self.steps.drain(..place);
            self.level = Some(publish);
        }
    }

    /// The steps that were skipped were sent in the same publish, before the one at which the ranks met.
    fn place_of(&self, publish: PublishId) -> Option<usize> {
        let is_it = |it: &Given| (it.group, it.sequence) == (publish.group, Some(publish.sequence));
        self.steps.iter().rposition(is_it).or((self.level == Some(publish)).then_some(0))
    }

    /// Says whether this rank is behind the other, level with it, or ahead. It fails if that can't be known.
    pub fn compare(&self, other: &Self) -> Result<Ordering> {
        let (Some(step), Some(other_step)) = (self.step(), other.step()) else {
            return Err(Error::invalid("a rank has given no step"));
        };
        if self.steps.len().max(other.steps.len()) > MAX_STEPS {
            return Err(Error::invalid(format!("a rank has given over {MAX_STEPS} steps at once")));
        }
        if let Some(order) = self.compare_rounds(other, true)? {
            return Ok(order);
        }
        // Skipping would pair two rounds if the lower steps have begun again, and the higher ones haven't.
        let (lower, low, high) =
            if step < other_step { (self, step, other_step) } else { (other, other_step, step) };
        if low < high && lower.steps[0].step <= high && lower.steps.iter().any(|given| low < given.step) {
            return Err(Error::conflict(format!(
                "a rank has gone back to step {low} and another is at step {high}, so it isn't known \
                 which is behind; open a new writer on every rank and go on, or bring all ranks to one step"
            )));
        }
        Ok(step.cmp(&other_step))
    }

    /// Gives `None` if the ranks have no common past, as after a restart, or have since gone different ways.
    /// Unless the ranks `may_drift` whole rounds apart, whatever may have been a return to a checkpoint was one.
    fn compare_rounds(&self, other: &Self, may_drift: bool) -> Result<Option<Ordering>> {
        // One may have heard of a commit that the other hasn't.
        let since_level = |trail: &Self| trail.place_of(self.level.max(other.level)?);
        let (Some(own), Some(others)) = (since_level(self), since_level(other)) else { return Ok(None) };
        let stride = self.stride.max(other.stride);
        let (mut own, mut others) =
            (Walk::new(&self.steps[own..], stride), Walk::new(&other.steps[others..], stride));
        // Whether they may be level after a return to a checkpoint, or just as well whole rounds apart.
        let mut is_in_doubt = false;
        while let Some(group) = own.finish_group().into_iter().chain(others.finish_group()).min() {
            let was_one_round = own.round() == others.round();
            own.enter(group);
            others.enter(group);
            let may_be_unseen = Walk::may_have_gone_back_unseen(&own, &others);
            let (level, may_have_drifted) = if (own.group(), own.step()) == (others.group(), others.step()) {
                let is_lapped = !was_one_round && Walk::is_lapped(&own, &others);
                let may_have_drifted = Walk::may_share_habit(&own, &others)
                    && (is_in_doubt || (is_lapped && !may_be_unseen) || Walk::may_hide_round(&own, &others));
                ((own.restart(), others.restart()), may_have_drifted)
            } else if let Some(since) = others.since_step_of(&own) {
                ((own.restart(), since), is_in_doubt || !may_be_unseen)
            } else if let Some(since) = own.since_step_of(&others) {
                ((since, others.restart()), is_in_doubt || !may_be_unseen)
            } else {
                continue;
            };
            let has_leapt = own.has_leapt || others.has_leapt;
            if may_drift && may_have_drifted && !has_leapt {
                is_in_doubt = true;
            } else {
                is_in_doubt &= !has_leapt && own.round() == others.round();
                (own, others) = level;
            }
        }
        if own.round() != others.round() && !Walk::is_lapped(&own, &others) {
            // A rank has gone past the end of the short round that the doubt rests on.
            return if is_in_doubt { self.compare_rounds(other, false) } else { Ok(None) };
        }
        if is_in_doubt || Walk::may_have_leapt_unseen(&own, &others) || Walk::may_hide_round(&own, &others) {
            return Err(Error::invalid(
                "the ranks' steps repeat too soon to show how far apart they are after a failure; \
                 count `step` across epochs, and start all ranks again",
            ));
        }
        Ok(Some((own.round(), own.step()).cmp(&(others.round(), others.step()))))
    }
}

/// A place on a trail, and the way there from where the ranks were level.
struct Walk<'a> {
    steps: &'a [Given],
    place: usize,
    /// The first and the last step of each round before this one.
    rounds: Vec<(i64, i64)>,
    round_start: i64,
    stride: u64,
    /// How many groups it has been absent from since its last step: groups in which only the other gave one.
    absences: u64,
    /// Whether it has been absent, or has left out a publish.
    has_gap: bool,
    has_fallen_within_group: bool,
    /// Whether it began a group higher than it could have moved on to, and so went back to an earlier round.
    has_leapt: bool,
}

impl<'a> Walk<'a> {
    fn new(steps: &'a [Given], stride: u64) -> Self {
        Self {
            steps,
            place: 0,
            rounds: Vec::new(),
            round_start: steps[0].step,
            stride,
            absences: 0,
            has_gap: false,
            has_fallen_within_group: false,
            has_leapt: false,
        }
    }

    fn restart(&self) -> Self {
        Self::new(&self.steps[self.place..], self.stride)
    }

    fn group(&self) -> u64 {
        self.steps[self.place].group
    }

    fn step(&self) -> i64 {
        self.steps[self.place].step
    }

    fn round(&self) -> usize {
        self.rounds.len()
    }

    /// The highest step to which so many moves can lead.
    fn reach(&self, from: i64, moves: u64) -> i64 {
        from.saturating_add_unsigned(self.stride.saturating_mul(moves))
    }

    fn advance(&mut self) {
        let (last, next) = (self.steps[self.place], self.steps[self.place + 1]);
        self.place += 1;
        self.has_gap |= last.left_out > 0;
        if next.step < last.step {
            self.rounds.push((std::mem::replace(&mut self.round_start, next.step), last.step));
            self.has_fallen_within_group |= next.group == last.group;
        }
    }

    /// Goes to the last step in this group, and names the next group.
    fn finish_group(&mut self) -> Option<u64> {
        while self.steps.get(self.place + 1)?.group == self.steps[self.place].group {
            self.advance();
        }
        Some(self.steps[self.place + 1].group)
    }

    /// Goes from the end of a group to the first step in this one, if it gave any.
    fn enter(&mut self, group: u64) {
        let Some(next) = self.steps.get(self.place + 1).filter(|next| next.group == group) else {
            self.absences += 1;
            self.has_gap = true;
            return;
        };
        // A rank that moves on may have closed its writer without giving the step at which it failed.
        let moves = 2 + std::mem::take(&mut self.absences);
        self.has_leapt |= self.stride > 0 && next.step > self.reach(self.step(), moves);
        self.advance();
    }

    /// The way here from the step at which the other has just come back, if this rank gave that step during the other's
    /// absence, and their rounds don't show it. Both may then have gone back to a checkpoint in the meantime.
    fn since_step_of(&self, other: &Self) -> Option<Self> {
        let left = other.steps[..other.place].last().filter(|_| other.absences == 0)?.group;
        let mut meanwhile = self.steps[..=self.place].iter().rev().take_while(|given| given.group > left);
        let moves = meanwhile.position(|given| given.step == other.step())?;
        let mut since = Self::new(&self.steps[self.place - moves..], self.stride);
        (0..moves).for_each(|_| since.advance());
        (since.absences, since.has_gap) = (self.absences, true);
        let is_miscounted =
            self.has_leapt || other.has_leapt || other.round() + since.round() != self.round();
        is_miscounted.then_some(since)
    }

    /// Whether one is in a later round, and has passed the other's place on its way.
    fn is_lapped(one: &Self, other: &Self) -> bool {
        let has_passed = |front: &Self, back: &Self| {
            front.rounds.get(back.round()).is_some_and(|&(first, last)| {
                // The steps that it didn't give may have been the last of that round.
                let unseen = if front.has_gap && front.step() < first { MAX_UNSEEN_STEPS } else { 0 };
                (first..=front.reach(last, unseen)).contains(&back.step())
            })
        };
        has_passed(one, other) || has_passed(other, one)
    }

    /// How often the step fell on each way from `from` to `to` that this rank took in so many moves.
    fn falls_between(&self, from: i64, to: i64, moves: usize) -> Vec<usize> {
        let mut steps: Vec<i64> = self.steps[..=self.place].iter().map(|given| given.step).collect();
        steps.dedup();
        let ways = steps.windows(moves + 1).filter(|way| (way[0], way[moves]) == (from, to));
        ways.map(|way| way.windows(2).filter(|pair| pair[1] < pair[0]).count()).collect()
    }

    /// Whether both may have got here by retrying, or both by moving on. The other's way shows what one left out.
    fn may_share_habit(one: &Self, other: &Self) -> bool {
        let habits = |own: &Self, other: &Self| match own.steps[own.place - 1] {
            Given { step, left_out: 0, .. } => [step == own.step(), step != own.step()],
            _ if own.round() > other.round() => [true; 2],
            Given { step, left_out, .. } => {
                [true, !other.falls_between(step, own.step(), 1 + usize::from(left_out)).is_empty()]
            }
        };
        habits(one, other).into_iter().zip(habits(other, one)).any(|(first, second)| first && second)
    }

    /// Whether the publishes that one left out in a row may have been a whole round.
    fn may_hide_round(one: &Self, other: &Self) -> bool {
        let may_hide = |own: &Self, other: &Self| {
            own.steps[..=own.place].windows(2).filter(|pair| pair[0].left_out > 0).any(|pair| {
                let (from, to) = (pair[0].step, pair[1].step);
                let ways = other.falls_between(from, to, 1 + usize::from(pair[0].left_out));
                ways.into_iter().any(|falls| falls > usize::from(to < from))
            })
        };
        !Self::may_have_gone_back_unseen(one, other) && (may_hide(one, other) || may_hide(other, one))
    }

    /// Whether their rounds differ after a leap that only one may show, which throws the count out.
    fn may_have_leapt_unseen(one: &Self, other: &Self) -> bool {
        (one.has_leapt || other.has_leapt)
            && (one.has_gap || other.has_gap)
            && (one.has_fallen_within_group || other.has_fallen_within_group)
            && one.round() != other.round()
    }

    /// Whether every fall may have been a return to a checkpoint, in one of which a rank gave no step.
    fn may_have_gone_back_unseen(one: &Self, other: &Self) -> bool {
        (one.has_gap || other.has_gap) && !one.has_fallen_within_group && !other.has_fallen_within_group
    }
}
