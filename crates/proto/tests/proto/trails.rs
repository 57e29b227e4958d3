//! A search of all short histories of two ranks that fail and open again, for the two harms that levelling can do:
//! a version of two training steps, and the end of a job that could have gone on.

use std::{cmp::Ordering, collections::BTreeMap};

use reshard_base::ErrorKind;
use reshard_proto::rejoin::{Footing, Progress, Trail};

use self::Habit::*;

/// What all ranks do after an error.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Habit {
    MoveOn,
    Retry,
    /// They go to a checkpoint so many steps before the one at which the hindmost had its error.
    GoBack(usize),
    /// They go to the step after that one, which is the lowest next step of any rank.
    FollowHindmost,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// This rank's publish fails before it is sent.
    Refused(usize),
    /// This rank abandons its writer, and so gives no step.
    Abandoned(usize),
    /// This rank's training raises, and it closes its writer without giving the step.
    Closed(usize),
    /// Both do, as two of three ranks may.
    BothClosed,
    /// The group ends when both are level, and only this rank hears that they are.
    CutOff(usize),
    /// The publish commits, but this rank doesn't hear of it.
    Unheard(usize),
}

const FAULTS: &[fn(usize) -> Fault] =
    &[Fault::Abandoned, Fault::Closed, Fault::Refused, Fault::CutOff, Fault::Unheard];
/// The faults in which every rank gives its step.
const WITH_STEPS: &[fn(usize) -> Fault] = FAULTS.split_at(2).1;
const GOING_BACK: &[Habit] = &[GoBack(0), GoBack(1), GoBack(3)];
const HABITS: &[Habit] = &[MoveOn, Retry, GoBack(0), GoBack(1), GoBack(3), FollowHindmost];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum End {
    Recovered,
    Ended,
    Mixed,
}

struct Job<'a> {
    /// The `step` of each training step.
    steps: &'a [i64],
    waits: [bool; 2],
    /// Each rank's training step.
    places: [usize; 2],
    ranks: [Progress; 2],
    group: u64,
}

impl<'a> Job<'a> {
    fn new(steps: &'a [i64], waits: [bool; 2]) -> Self {
        let ranks = [(); 2].map(|()| Progress::new(1, Footing::Together));
        Self { steps, waits, places: [0; 2], ranks, group: 1 }
    }

    fn send(&mut self, rank: usize) -> Option<Trail> {
        self.ranks[rank].send_step(self.steps[self.places[rank]])
    }

    /// A rank that doesn't wait hears of a failure in its next call.
    fn hear_of_failure(&mut self, rank: usize) {
        if !self.waits[rank] {
            self.places[rank] += 1;
        }
        self.ranks[rank].note_failed_step(self.steps[self.places[rank]]);
    }

    fn reopen(&mut self, habit: Habit) {
        self.group += 1;
        self.ranks = self.ranks.each_ref().map(|last| {
            let mut next = Progress::new(self.group, Footing::Reopened);
            next.follow(last);
            next
        });
        self.places = match habit {
            MoveOn => self.places.map(|place| place + 1),
            Retry => self.places,
            GoBack(by) => [self.places[0].min(self.places[1]).saturating_sub(by); 2],
            FollowHindmost => [self.places[0].min(self.places[1]) + 1; 2],
        };
    }

    /// Skips until the leader takes the ranks to be level, or else has both hear of the error.
    fn align(&mut self) -> Result<(), ErrorKind> {
        let failure = loop {
            let (Some(first), Some(second)) = (self.send(0), self.send(1)) else { return Ok(()) };
            let order = first.compare(&second).map_err(|error| error.kind);
            assert_eq!(order, second.compare(&first).map(Ordering::reverse).map_err(|error| error.kind));
            let behind = match order {
                Ok(Ordering::Equal) => return Ok(()),
                Ok(order) => usize::from(order.is_gt()),
                Err(kind) => break kind,
            };
            if self.ranks[behind].skip(0, 0).is_err() {
                break ErrorKind::InvalidArgument;
            }
            self.places[behind] += 1;
        };
        (0..2).for_each(|rank| self.hear_of_failure(rank));
        Err(failure)
    }

    fn commit(&mut self, hearers: &[usize]) -> Result<(), End> {
        if self.places[0] != self.places[1] {
            return Err(End::Mixed);
        }
        for &rank in hearers {
            self.ranks[rank].note_commit();
            self.places[rank] += 1;
        }
        Ok(())
    }

    fn fail(&mut self, fault: Fault) -> Result<(), End> {
        let other = match fault {
            Fault::Abandoned(rank) => {
                self.ranks[rank].abandon();
                1 - rank
            }
            Fault::Closed(rank) => 1 - rank,
            Fault::BothClosed => return Ok(()),
            Fault::Refused(rank) => {
                self.ranks[rank].note_failed_step(self.steps[self.places[rank]]);
                1 - rank
            }
            Fault::CutOff(_) | Fault::Unheard(_) if self.align().is_err() => return Ok(()),
            Fault::CutOff(rank) => {
                self.ranks[rank].note_level();
                self.hear_of_failure(rank);
                1 - rank
            }
            Fault::Unheard(rank) => {
                self.commit(&[1 - rank])?;
                self.hear_of_failure(rank);
                1 - rank
            }
        };
        self.send(other);
        self.hear_of_failure(other);
        Ok(())
    }

    fn run(mut self, good_steps: usize, history: &[(Fault, Habit)]) -> Result<End, End> {
        for _ in 0..good_steps {
            assert_eq!(self.align(), Ok(()));
            self.commit(&[0, 1])?;
        }
        for &(fault, habit) in history {
            self.fail(fault)?;
            self.reopen(habit);
        }
        for _ in 0..8 {
            if self.align().is_ok() {
                return self.commit(&[0, 1]).map(|()| End::Recovered);
            }
            self.reopen(history[history.len() - 1].1);
        }
        Ok(End::Ended)
    }
}

/// Runs every sequence of up to `depth` of these failures, from each of the first steps, whichever ranks wait.
/// Gives how many came to each end, and the first of them.
fn search(steps: &[i64], failures: &[(Fault, Habit)], depth: u32) -> BTreeMap<End, (u64, String)> {
    let mut ends = BTreeMap::new();
    for length in 1..=depth {
        for number in 0..failures.len().pow(length) {
            let pick = |place| failures[number / failures.len().pow(place) % failures.len()];
            let history: Vec<_> = (0..length).map(pick).collect();
            for (good_steps, waits) in (1..13).flat_map(|steps| (0..3).map(move |n| (steps, [n > 0, n > 1])))
            {
                let (Ok(end) | Err(end)) = Job::new(steps, waits).run(good_steps, &history);
                let example =
                    || (0, format!("{:?}, waits {waits:?}, {good_steps} steps, {history:?}", &steps[..16]));
                ends.entry(end).or_insert_with(example).0 += 1;
            }
        }
    }
    ends
}

fn failures(faults: &[fn(usize) -> Fault], habits: &[Habit]) -> Vec<(Fault, Habit)> {
    let faults = faults.iter().flat_map(|fault| [fault(0), fault(1)]);
    faults.flat_map(|fault| habits.iter().map(move |habit| (fault, *habit))).collect()
}

fn steps_of(epochs: &[i64]) -> Vec<i64> {
    epochs.iter().cycle().flat_map(|length| 0..*length).take(200).collect()
}

/// Fails if a history comes to a worse end than this.
fn assert_at_worst(worst: End, epochs: &[i64], faults: &[fn(usize) -> Fault], habits: &[Habit]) {
    assert_search(worst, &steps_of(epochs), &failures(faults, habits), 3);
}

fn assert_search(worst: End, steps: &[i64], failures: &[(Fault, Habit)], depth: u32) {
    let ends = search(steps, failures, depth);
    assert!(ends.contains_key(&End::Recovered) && ends.keys().all(|end| *end <= worst), "{ends:#?}");
}

#[test]
fn a_job_whose_steps_never_begin_again_gets_over_any_failures() {
    assert_at_worst(End::Recovered, &[200], WITH_STEPS, &[MoveOn, Retry, GoBack(0), GoBack(2)]);
    for habits in [&[MoveOn, Retry][..], GOING_BACK] {
        assert_at_worst(End::Recovered, &[200], FAULTS, habits);
    }
}

/// Each rank may give no step, or fail in its publish, and each failure may be met with another habit.
fn changing_habits() -> Vec<(Fault, Habit)> {
    failures(&[Fault::Closed, Fault::Refused], &[MoveOn, Retry, GoBack(1), FollowHindmost])
}

#[test]
fn a_job_whose_steps_never_begin_again_may_change_its_habit() {
    let mut every_kind = failures(FAULTS, HABITS);
    every_kind.extend(HABITS.iter().map(|habit| (Fault::BothClosed, *habit)));
    let shapes: [fn(i64) -> i64; 3] = [|it| it, |it| it.pow(3), |it| it / 3 * 100 + it % 3];
    for steps in shapes.map(|shape| Vec::from_iter((0..200).map(shape))) {
        assert_search(End::Recovered, &steps, &every_kind, 2);
        assert_search(End::Recovered, &steps, &changing_habits(), 3);
    }
}

#[test]
fn ranks_that_change_their_habit_pair_no_two_epochs() {
    for steps in [&[5][..], &[10], &[11, 8]].map(steps_of) {
        assert_search(End::Ended, &steps, &failures(FAULTS, HABITS), 2);
    }
    assert_search(End::Ended, &steps_of(&[10]), &changing_habits(), 3);
}

#[test]
fn ranks_that_go_back_into_the_last_epoch_go_on_from_there() {
    use Fault::{Closed, Refused};
    let histories: [(usize, &[(Fault, Habit)]); 4] = [
        (1, &[(Closed(0), GoBack(0))]),
        (3, &[(Refused(0), MoveOn), (Refused(0), FollowHindmost)]),
        (1, &[(Closed(0), GoBack(1)), (Closed(0), MoveOn)]),
        (1, &[(Closed(0), GoBack(1)), (Closed(0), Retry)]),
    ];
    for (epoch, (steps_left, history)) in [10, 40].into_iter().flat_map(|it| histories.map(|one| (it, one))) {
        for waits in [[false; 2], [true, false], [true; 2]] {
            let end = Job::new(&steps_of(&[epoch]), waits).run(epoch as usize - steps_left, history);
            assert_eq!(end, Ok(End::Recovered), "{epoch}, waits {waits:?}, {history:?}");
        }
    }
}

#[test]
fn a_job_gets_over_failures_that_leave_its_ranks_less_than_an_epoch_apart() {
    for epochs in [&[8][..], &[11, 8]] {
        assert_at_worst(End::Recovered, epochs, FAULTS, &[MoveOn]);
        assert_at_worst(End::Recovered, epochs, FAULTS, &[Retry]);
    }
}

#[test]
fn ranks_that_give_every_step_pair_no_two_epochs_however_short() {
    for epochs in [&[2][..], &[3], &[4], &[10, 2], &[3, 7], &[2, 5, 3]] {
        assert_at_worst(End::Ended, epochs, WITH_STEPS, &[MoveOn]);
        assert_at_worst(End::Ended, epochs, WITH_STEPS, &[Retry]);
    }
}

#[test]
fn ranks_that_go_back_to_a_checkpoint_across_epochs_go_on_from_there() {
    for epochs in [&[2][..], &[10], &[3, 7]] {
        assert_at_worst(End::Recovered, epochs, WITH_STEPS, GOING_BACK);
    }
}

#[test]
fn a_global_step_may_go_back_any_number_of_times() {
    let steps = Vec::from_iter(0..200);
    for (fault, by, times) in
        [(Fault::Refused(0), 0, 3000), (Fault::Abandoned(0), 0, 3000), (Fault::Refused(0), 2, 40)]
    {
        for waits in [[true; 2], [false; 2]] {
            let end = Job::new(&steps, waits).run(100, &vec![(fault, GoBack(by)); times]);
            assert_eq!(end, Ok(End::Recovered), "{fault:?}, back by {by}");
        }
    }
}
