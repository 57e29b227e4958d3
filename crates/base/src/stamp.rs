//! Places in the catalog's history, by which nodes and clients recognise an old or a forked catalog.
//!
//! Files hold [`Era`], [`Line`] and [`Stamp`] in the frozen encoding, so those can't gain a field.

use serde::{Deserialize, Deserializer, Serialize};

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
    /// The random name that the leader of its last entry drew. Voters that are restored together use their terms and
    /// indexes again, but never these. It is 0 if there is none, as in stamps from before release 0.4.
    pub reign: u64,
}

impl Stamp {
    /// The number of the highest era whose version numbers may have been given out.
    pub fn last_era_taken(self) -> u64 {
        self.line.era.number.max(self.reach)
    }
}

/// The newest catalog that a process has seen.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    /// Its place in the history.
    pub stamp: Stamp,
    /// The addresses of its voters.
    pub voters: Vec<String>,
}

/// A [`Sighting`] without its reign. Format 2 stored this, and later formats store the [`Reign`] at the record's end.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct BareSighting((Line, u64, bool, u64), Vec<String>);

/// A stamp's reign as the last field of a stored record. Records of format 2 end before it.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Reign(u64);

impl<'de> Deserialize<'de> for Reign {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(u64::deserialize(deserializer).unwrap_or_default()))
    }
}

impl From<Sighting> for (BareSighting, Reign) {
    fn from(Sighting { stamp: Stamp { line, entries, alone, reach, reign }, voters }: Sighting) -> Self {
        (BareSighting((line, entries, alone, reach), voters), Reign(reign))
    }
}

impl From<(BareSighting, Reign)> for Sighting {
    fn from(
        (BareSighting((line, entries, alone, reach), voters), Reign(reign)): (BareSighting, Reign),
    ) -> Self {
        Self { stamp: Stamp { line, entries, alone, reach, reign }, voters }
    }
}
