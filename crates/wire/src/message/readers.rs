//! How readers report what they hold. `journal/who-has-what.md` has the reasons.

use reshard_base::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::{
    ReaderStatus,
    limits::{check_name, check_rank},
};

/// One of a leader's roll calls. A report that names it was made after the call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roll {
    /// The leader's term.
    pub term: u64,
    /// It grows within the term.
    pub number: u64,
}

/// What one reader, or one rank of a group, says of itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReaderReport {
    /// Random, and kept for as long as the reader is open.
    pub id: u64,
    /// Grows with each change, which orders reports that reach the leader by different ways.
    pub sequence: u64,
    /// The model.
    pub model: String,
    /// The reader's name.
    pub name: String,
    /// Its host.
    pub host: String,
    /// Its place in its group.
    pub rank: u32,
    /// The size of its group.
    pub ranks: u32,
    /// Tells its group from others that have the same name.
    #[serde(default)]
    pub group: u64,
    /// The version that its whole target holds.
    pub version: Option<u64>,
    /// The last roll call that it has heard.
    pub roll: Roll,
    /// Set by its node, once it has stopped reporting with its connection still open.
    pub is_silent: bool,
    /// Whether it is a rank of an engine that a follower drives.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_followed: bool,
    /// Present if it is a follower, which only tells how its replica's updates go, and is not listed as a reader.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub follower: Option<super::Aim>,
    /// How its last updates have gone.
    #[serde(default)]
    pub course: super::Course,
}

impl ReaderReport {
    /// Checks the names and the rank.
    pub fn check(&self) -> Result<()> {
        check_name("model", &self.model)?;
        check_name("reader", &self.name)?;
        check_name("host", &self.host)?;
        self.course.check()?;
        check_rank(self.rank, self.ranks)
    }
}

/// The news of a *reporter*: a node for its host's readers, or a process for those that have no node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Random for each reporter.
    pub reporter: u64,
    /// Counts its reports.
    pub sequence: u64,
    /// The term of the leader that has all its earlier reports. With none, `changed` has all its readers.
    pub follows: Option<u64>,
    /// The readers that have opened or changed.
    pub changed: Vec<ReaderReport>,
    /// The ids of those that it no longer reports.
    pub closed: Vec<u64>,
    /// The last reports of those of them that have ended. They are sent once, and may be lost.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ended: Vec<ReaderReport>,
    /// The lifeline whose end would show that its readers are dead. A node has none, since its readers may outlive it.
    pub lifeline: Option<u64>,
}

/// How far a wait for readers has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortfall {
    /// How many readers match.
    pub matching: u64,
    /// The names of those that have confirmed the version.
    pub confirmed: Vec<String>,
    /// The first of the others.
    pub behind: Vec<ReaderStatus>,
}

/// Parses a pattern for readers' names.
pub fn name_pattern(text: &str) -> Result<glob::Pattern> {
    check_name("reader", text)?;
    glob::Pattern::new(text).map_err(|error| {
        Error::invalid(format!("{text:?} is no pattern for names: {}; write [[] for a plain [", error.msg))
    })
}
