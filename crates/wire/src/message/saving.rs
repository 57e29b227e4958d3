//! What is said about versions between their commit and their saving.

use reshard_base::Error;
use reshard_base::Hash;
use serde::{Deserialize, Serialize};

use crate::{Durability, PublishId};

/// A version whose saving a caller waits for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SaveQuery {
    /// The model.
    pub model: String,
    /// The version's number.
    pub version: u64,
    /// A writer names its publish, and then gets an answer even if the version has been deleted since.
    pub publish: Option<PublishId>,
    /// Whether it is enough that the version has been read back, whichever racks its copies are in.
    #[serde(default, skip_serializing_if = "reshard_base::wire::is_default")]
    pub ignores_racks: bool,
    /// Whether it only has the saving begin, and is answered at once.
    #[serde(default, skip_serializing_if = "reshard_base::wire::is_default")]
    pub only_starts: bool,
}

impl SaveQuery {
    /// Asks for a version's acknowledgement.
    pub fn new(model: impl Into<String>, version: u64, publish: Option<PublishId>) -> Self {
        Self { model: model.into(), version, publish, ignores_racks: false, only_starts: false }
    }
}

/// What has become of a writer group's versions. It comes with each commit, so a rank that never waits needn't ask.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trail {
    /// The sequence of the first publish that it speaks of. An earlier one may be lost without being listed.
    #[serde(default)]
    pub from: u64,
    /// It speaks of the group's publishes before this one. Those that it doesn't list are saved.
    pub end: PublishId,
    /// The numbers of the versions that have yet to be saved.
    pub unsaved: Vec<u64>,
    /// The last versions that were lost.
    pub lost: Vec<Loss>,
}

impl Trail {
    /// Whether a version is saved or lost, or `None` if it is neither yet, or the trail can't tell.
    pub fn outcome(&self, version: u64, publish: PublishId) -> Option<Result<(), &Loss>> {
        let covered = PublishId { sequence: self.from, ..self.end }..self.end;
        match self.lost.iter().find(|loss| loss.publish == publish) {
            Some(loss) => Some(Err(loss)),
            None => (covered.contains(&publish) && !self.unsaved.contains(&version)).then_some(Ok(())),
        }
    }
}

/// How a store goes about reading versions back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    /// Whether anything waits for it. It then leaves compaction for later, unless that is overdue.
    pub is_awaited: bool,
    /// How many versions the model retains. A new base serves them all.
    pub retain: u32,
}

/// One store's part of a version that has yet to be saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnsavedPart {
    /// The version's publish.
    pub publish: PublishId,
    /// The index and the digest of each extent.
    pub extents: Vec<(u32, Hash)>,
    /// How they must be stored.
    pub durability: Durability,
}

/// A version that was committed, and will never be saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// Its number.
    pub number: u64,
    /// The publish that made it. A revert has the default, which is no writer's.
    pub publish: PublishId,
    /// Why, for people.
    pub reason: String,
}

impl Loss {
    /// What a caller that waits for the version to be saved is told.
    pub fn error(&self, model: &str) -> Error {
        let Self { number, reason, .. } = self;
        Error::lost(format!("version {number} of model {model:?} was lost before it was saved: {reason}"))
    }
}
