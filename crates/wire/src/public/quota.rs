use reshard_base::Scope;
use serde::{Deserialize, Serialize};

/// A limit on the bytes that some models keep between them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    /// The models.
    pub models: Scope,
    /// The most that they may keep after a publish.
    pub limit_bytes: u64,
    /// The whole sizes of their retained, pinned and held versions.
    pub used_bytes: u64,
}
