//! A launch is one start of a trainer: a fixed set of processes, whose steps only grow.
//!
//! Its ranks form one writer group after another. They may leave a group a step apart, since a rank hears of another's
//! failure only when it waits for its commit or publishes again. Within a launch, the rank with the lower step is behind.

use std::{fmt, str::FromStr};

use reshard_base::{Error, ErrorCode, Hash, Result};
use serde::{Deserialize, Serialize};

/// What an error tells the ranks of a launch that can't go on.
pub const RELAUNCH: &str = "start a new launch: draw `store.launch()` in rank 0 and give it to every rank's writer, or make \
                            a `Publisher(..., relaunch=True)` on every rank";

const PREFIX: &str = "launch-";
/// How many of its first steps a rank remembers.
const EARLY_STEPS: usize = 17;

/// A launch's random name. Rank 0 draws it, and sends it to the other ranks as text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LaunchId(Hash);

/// The token by which a trainer has a model. It is drawn as a launch is, and a launch that takes a model over is its own.
pub type ClaimId = LaunchId;

impl LaunchId {
    /// A claim that no trainer has.
    pub const NOBODY: Self = Self(Hash(*b"nobody's claim  "));

    /// Draws one from a source of random numbers.
    pub fn draw(mut random_u64: impl FnMut() -> u64) -> Self {
        Self(Hash((u128::from(random_u64()) << 64 | u128::from(random_u64())).to_be_bytes()))
    }
}

impl fmt::Display for LaunchId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{PREFIX}{}", self.0)
    }
}

impl FromStr for LaunchId {
    type Err = Error;

    /// Takes only what was drawn, since a name that a person chose would be the same after a restart.
    fn from_str(text: &str) -> Result<Self> {
        let number = text.strip_prefix(PREFIX).and_then(|digits| u128::from_str_radix(digits, 16).ok());
        let id = number.map(|number| Self(Hash(number.to_be_bytes())));
        id.filter(|id| id.to_string() == text).ok_or_else(|| {
            Error::invalid(format!(
                "{text:?} is not a launch; give every rank what `store.launch()` returned in rank 0, and put a name \
                 of your own in `run`"
            ))
        })
    }
}

/// The processes of a launch. Its first group fixes them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    /// The launch.
    pub launch: LaunchId,
    /// Each rank's [`Opening::process`](crate::message::Opening::process).
    pub processes: Vec<u64>,
}

impl Members {
    /// Refuses any process but the one that the launch has as this rank.
    pub fn check(&self, rank: u32, world_size: u32, process: u64) -> Result<()> {
        let is_member = self.processes.len() == world_size as usize
            && self.processes.get(rank as usize) == Some(&process);
        is_member.then_some(()).ok_or_else(|| newcomer(rank, world_size, self.launch))
    }
}

/// The error for a process that a launch didn't begin with.
pub fn newcomer(rank: u32, world_size: u32, launch: LaunchId) -> Error {
    Error::invalid(format!(
        "{launch} began without the process that is opening as rank {rank} of {world_size}, and a launch admits no \
         new process; {RELAUNCH}"
    ))
}

/// The error for a trainer whose claim has ended.
pub fn replaced(model: &str) -> Error {
    Error::conflict(format!(
        "a later launch has taken model {model:?} over, or a forced majority has ended all claims, so this trainer should \
         stop. To take the model back on purpose, start the job again, or call `store.claim({model:?})`, load the newest \
         state, and {RELAUNCH}"
    ))
    .with_code(ErrorCode::LaunchReplaced)
}

/// A rank's last publish, which is no version though its caller has had no error for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unanswered {
    /// The group in which it was made.
    pub group: u64,
    /// That group's size.
    pub world_size: u32,
    /// Its step, or its number among the rank's publishes if steps don't pair the ranks.
    pub position: i64,
}

/// How a rank began its launch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beginning {
    /// How many publishes it abandoned before it gave any step.
    abandoned: u32,
    /// The first few different steps that it gave.
    steps: Vec<i64>,
}

impl Beginning {
    /// Notes a publish that gave no step.
    pub fn note_abandoned(&mut self) {
        self.abandoned = self.abandoned.saturating_add(self.steps.is_empty().into());
    }

    /// Notes a publish's step.
    pub fn note_step(&mut self, step: i64) {
        if self.steps.len() < EARLY_STEPS && self.steps.last() != Some(&step) {
            self.steps.push(step);
        }
    }

    /// How many steps may have come before its first.
    pub fn unnamed_steps(&self) -> usize {
        (self.abandoned as usize).min(EARLY_STEPS - 1)
    }

    /// How many steps it gave below this one, as far as it remembers.
    pub fn steps_below(&self, step: i64) -> usize {
        self.steps.iter().filter(|it| **it < step).count()
    }
}

/// The error for two ranks, each with the first step that it gave in their launch.
pub fn unequal_first_steps((rank, step): (u32, i64), (other_rank, other_step): (u32, i64)) -> Error {
    Error::invalid(format!(
        "rank {rank} and rank {other_rank} disagree on `step`: they began their launch at step {step} and step \
         {other_step}, so nothing was committed. First steps must be equal, so bring all ranks to one step and {RELAUNCH}"
    ))
}

/// Whether a group's ranks compare their steps before they store anything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Footing {
    /// It is the launch's first group, so they start together.
    #[default]
    Together,
    /// They may be at different steps, so those that are behind skip.
    Reopened,
    /// The same as `Reopened`. Only logs of format 2 have it.
    Apart,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_drawn_launch_is_read() {
        let id = LaunchId::draw(|| 0xab);
        assert_eq!(id.to_string().parse(), Ok(id));
        for chosen in ["", "job", "launch-1", "launch-", &id.to_string()[PREFIX.len()..]] {
            assert!(chosen.parse::<LaunchId>().unwrap_err().message.contains("`store.launch()`"));
        }
    }
}
