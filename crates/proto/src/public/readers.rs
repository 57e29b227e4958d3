//! Which reader has which version.

use serde::{Deserialize, Serialize};

/// An open reader. The ranks of a group are one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReaderStatus {
    /// What its owner calls it. Names needn't be unique.
    pub name: String,
    /// Its host, or that of a group's lowest rank.
    pub host: String,
    /// The version that all of its target holds. For a silent reader, that is what it last reported.
    pub version: Option<u64>,
    /// What that means for the model.
    pub state: ReaderState,
}

/// Where a reader stands. Those that need attention most come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ReaderState {
    /// It doesn't answer. It is paused, cut off, or on a host that has died.
    Silent,
    /// It holds no whole version: not yet, or because it is being written.
    Empty,
    /// It has an older version that no pin names.
    Behind,
    /// It has an older version that a pin names.
    Pinned,
    /// It has the newest version.
    Current,
}

impl ReaderState {
    /// All states, in order.
    pub const ALL: [Self; 5] = [Self::Silent, Self::Empty, Self::Behind, Self::Pinned, Self::Current];

    /// The word for it.
    pub fn name(self) -> &'static str {
        ["silent", "empty", "behind", "pinned", "current"][self as usize]
    }
}

/// A model's readers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fleet {
    /// The model.
    pub model: String,
    /// Its newest version that hasn't been removed.
    pub newest: Option<u64>,
    /// The seconds since that was committed.
    pub commit_age_s: Option<u64>,
    /// How many readers are in each of [`ReaderState::ALL`].
    pub counts: [u64; 5],
    /// The readers, by name. A summary has only those that need attention most, in that order.
    pub readers: Vec<ReaderStatus>,
}

impl Fleet {
    /// By how much the newest version's number exceeds the reader's.
    pub fn lag(&self, reader: &ReaderStatus) -> Option<u64> {
        Some(self.newest?.saturating_sub(reader.version?))
    }

    /// The counts in words, such as "2 behind, 510 current".
    pub fn explain_counts(&self) -> String {
        let counts = ReaderState::ALL.into_iter().zip(self.counts).filter(|(_, count)| *count > 0);
        let counts: Vec<_> = counts.map(|(state, count)| format!("{count} {}", state.name())).collect();
        if counts.is_empty() { "no open readers".into() } else { counts.join(", ") }
    }
}

/// Which readers a wait is for. The default is all of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Among {
    /// How many are enough. Without it the wait is for all that match, and for at least one.
    pub count: Option<u64>,
    /// A pattern for the whole name, with a shell's `*`, `?` and `[...]`.
    pub pattern: Option<String>,
}
