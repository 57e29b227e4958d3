//! Which reader has which version.

use reshard_base::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::{
    limits::{MAX_READERS, check_name},
    message::name_pattern,
};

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
        self.newest?.checked_sub(reader.version?)
    }

    /// The counts in words, such as "2 behind, 510 current".
    pub fn explain_counts(&self) -> String {
        let counts = ReaderState::ALL.into_iter().zip(self.counts).filter(|(_, count)| *count > 0);
        let counts: Vec<_> = counts.map(|(state, count)| format!("{count} {}", state.name())).collect();
        if counts.is_empty() { "no open readers".into() } else { counts.join(", ") }
    }
}

/// Which readers a wait is for. The caller gives `count` or `names`, since nobody can know all readers.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Among {
    /// How many are enough. Without it, the wait is for all of `names`.
    pub count: Option<u64>,
    /// Only readers count whose whole name fits this pattern, with a shell's `*`, `?` and `[...]`.
    pub pattern: Option<String>,
    /// Only readers count that have these names. A name that is given twice stands for two readers.
    pub names: Option<Vec<String>>,
    /// Only replicas count that a follower drives.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub only_followed: bool,
}

impl Among {
    /// Any `count` readers.
    pub fn count(count: u64) -> Self {
        Self { count: Some(count), pattern: None, names: None, only_followed: false }
    }

    /// One reader for each of these names.
    pub fn names(names: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self {
            count: None,
            pattern: None,
            names: Some(names.into_iter().map(Into::into).collect()),
            only_followed: false,
        }
    }

    /// How many readers must confirm.
    pub fn needed(&self) -> u64 {
        self.count.unwrap_or(self.names.as_ref().map_or(0, Vec::len) as u64)
    }

    /// Refuses a wait that doesn't say whom it is for, or that could never end.
    pub fn check(&self) -> Result<()> {
        self.pattern.as_deref().map(name_pattern).transpose()?;
        let refusal: String = match (&self.names, self.count) {
            (None, None) => {
                "wait_applied needs to know whom to wait for, since a reader that is cut off can't be \
                told from one that is gone: pass count=N, or names=[...]"
                    .into()
            }
            (None, Some(_)) => return Ok(()),
            (Some(_), _) if self.pattern.is_some() => "pass either names, or match with count".into(),
            (Some(names), _) if names.len() > MAX_READERS => {
                format!("a wait names at most {MAX_READERS} readers, not {}", names.len())
            }
            (Some(names), Some(count)) if count > names.len() as u64 => {
                format!("count is {count}, but names has only {}", names.len())
            }
            (Some(names), _) => return names.iter().try_for_each(|name| check_name("reader", name)),
        };
        Err(Error::invalid(refusal))
    }
}
