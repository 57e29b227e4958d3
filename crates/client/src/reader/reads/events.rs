//! What [`Reads`](super::Reads) is told, and what it asks for.

use std::time::Duration;

use reshard_base::Error;
use reshard_wire::{Relapse, Selector, Tenure, VersionInfo};
use tokio::time::Instant;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CallId(pub u64);

/// Jobs are numbered in the order in which they start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct JobId(pub u64);

pub(crate) enum Event<S> {
    Called(CallId, Wish),
    Cancelled(CallId),
    /// Work that a call was given is kept for the next call with this selector.
    HandedBack(Selector, Work<S>, HandBack),
    Reported(JobId, Report<S>),
    Tick,
}

/// What a call asks for.
pub(crate) struct Wish {
    pub selector: Selector,
    /// The answer, if it can be read.
    pub preferred: Option<u64>,
    pub tenure: Tenure,
    /// The highest version that the client's user had been told of when the call began.
    pub told: u64,
    pub deadline: Option<Instant>,
    /// When the reader last found that its machine had been suspended. What it heard before is older than it seems.
    pub woke_at: Option<Instant>,
}

#[derive(Clone, Copy)]
pub(crate) enum HandBack {
    /// Its caller goes on polling.
    SetAside,
    /// Its caller has seen the version, which ended the watch, and has closed it during a pull that had this reason.
    Closed(Option<Relapse>),
}

/// A version that is staged.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Work<S> {
    pub stage: S,
    /// As the catalog last described it.
    pub version: Box<VersionInfo>,
    pub tenure: Tenure,
    /// Whether other readers may share its hold, which must then stay a lease.
    pub is_shared: bool,
    /// How long staging took, if all that it has is a buffer which the node would lend again with no pulling.
    pub loan: Option<Duration>,
    /// Present once a call has been given it.
    pub dating: Option<Dating>,
}

/// How old the news is that some work rests on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Dating {
    /// When the last request was *sent* whose answer had the version. An answer may lie unread for any time.
    pub existed_at: Instant,
    /// What the client's user had been told when staging began.
    pub told: u64,
}

/// How a job has gone. Each job ends with one report, and only [`Report::Held`] may come before that.
pub(crate) enum Report<S> {
    /// [`Job::Stage`] has a hold on this version.
    Held(u64),
    Staged(Work<S>),
    /// Any job has failed, with a hold on this version.
    Failed(Error, Option<u64>),
    /// What [`Job::Resolve`] has found.
    Resolved(Option<Box<VersionInfo>>),
    /// The answer to [`Job::Ask`], if one came.
    Exists(Option<bool>),
    Raised,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Command<S> {
    Start(JobId, Job<S>),
    Answer(CallId, Answer<S>),
}

#[derive(Debug, PartialEq)]
pub(crate) enum Job<S> {
    Stage(Order),
    /// Ask which version this selector means. It never waits.
    Resolve(Selector),
    /// Ask whether this version exists.
    Ask(u64),
    Raise(S, Tenure),
}

/// Hold a version, and bring it to this host.
#[derive(Debug, PartialEq)]
pub(crate) struct Order {
    pub selector: Selector,
    pub preferred: Option<u64>,
    pub tenure: Tenure,
    /// A reason to do without the reader's base.
    pub whole_for: Option<Relapse>,
    /// The time of an earlier job, whose bytes the node has kept.
    pub spent: Duration,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Answer<S> {
    Staged(Work<S>),
    Failed(Error),
    /// The version that was asked for by this number is gone.
    Removed(u64),
    /// The call has timed out.
    Late(Option<Setback>),
}

/// Why a call couldn't have an earlier call's work as it was.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Setback {
    Unconfirmed,
    InDoubt,
    Overtaken,
    Raising,
}

impl Setback {
    /// The end of a timeout's message.
    pub fn explanation(self) -> &'static str {
        match self {
            Self::Unconfirmed => {
                ", while checking that an earlier call's work is still the answer; if that keeps happening, give a longer \
                 timeout, use stage(wait=False), or poll with after="
            }
            Self::InDoubt => ", while asking the catalog whether the version that is staged still exists",
            Self::Overtaken => {
                ", having dropped an earlier call's work because this store has since been told of a newer version; if \
                 that keeps happening, use stage(wait=False), or give this reader a store of its own"
            }
            Self::Raising => ", while asking the catalog to hold the staged version until it is closed",
        }
    }
}
