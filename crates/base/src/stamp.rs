//! Places in the catalog's history, by which nodes and clients recognise an old or a forked catalog.

use serde::{Deserialize, Serialize};

/// The time between two forced majorities. A later era replaces all earlier ones, and may lack their last entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Era {
    /// Greater after each force, and 0 before the first. It picks the era's version numbers.
    pub number: u64,
    /// When the last was, in Unix microseconds. It tells apart two forces that didn't know of each other.
    pub forced_at_us: u64,
}

/// A stretch of history within which an entry's index names the entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    /// Its era.
    pub era: Era,
    /// Drawn at random each time that a voter starts to lead alone, and 0 before that.
    pub branch: u64,
}

/// A state of the catalog that was committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// The line of its last entry.
    pub line: Line,
    /// How many entries lead up to it.
    pub entries: u64,
    /// Whether one voter held the catalog alone.
    pub alone: bool,
    /// The highest era into whose version numbers it has strayed. A forced majority must open a higher one.
    pub reach: u64,
}

/// The newest catalog that a process has seen.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    /// Its place in the history.
    pub stamp: Stamp,
    /// The addresses of its voters.
    pub voters: Vec<String>,
}
