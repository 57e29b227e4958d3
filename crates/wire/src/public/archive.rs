//! What users set and see of a model's archive.

use std::fmt;

use reshard_base::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::limits::MAX_NAME_BYTES;

/// Where a model's versions are archived, and which.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveSettings {
    /// `s3://bucket/prefix`. It has no secret: each store takes those from its environment.
    pub url: String,
    /// One in this many saved versions is archived, besides the pinned ones. With 0, only those are.
    pub every: u32,
}

impl ArchiveSettings {
    /// Checks a URL, and gives it without its last slashes.
    pub fn parse_url(url: &str) -> Result<&str> {
        let url = url.trim_end_matches('/');
        let mut parts = url.strip_prefix("s3://").unwrap_or_default().split('/');
        let is_bucket = |name: &str| {
            !name.is_empty() && name.chars().all(|it| it.is_ascii_alphanumeric() || ".-_".contains(it))
        };
        let is_folder = |name: &str| {
            !["", ".", ".."].contains(&name) && !name.contains(|it: char| it.is_control() || it == '?')
        };
        match url.len() <= MAX_NAME_BYTES && parts.next().is_some_and(is_bucket) && parts.all(is_folder) {
            true => Ok(url),
            // What was given may have a secret in it, so it isn't repeated.
            false => Err(Error::invalid(format!(
                "an archive is s3://BUCKET/PREFIX, in at most {MAX_NAME_BYTES} bytes, with no empty folder name, no \
                 query and no credentials; the stores take those from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
            ))),
        }
    }
}

impl fmt::Display for ArchiveSettings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.every {
            0 => write!(formatter, "{} (pinned versions)", self.url),
            1 => write!(formatter, "{} (every version)", self.url),
            every => write!(formatter, "{} (pinned versions, and one in {every})", self.url),
        }
    }
}

/// How far a version has come that was due to be archived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ArchiveState {
    /// It is being uploaded, or waits for its turn.
    Waiting,
    /// The bucket has acknowledged all its extents, and then its manifest.
    Archived,
    /// The archive has gone on without it.
    Skipped,
}

impl ArchiveState {
    /// The word for it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Waiting => "waiting",
            Self::Archived => "archived",
            Self::Skipped => "skipped",
        }
    }
}

/// A version that was due, and wasn't archived.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Skipped {
    /// Its number.
    pub version: u64,
    /// Why, for people.
    pub reason: String,
}

/// How a model's archive is doing. The counts begin when its URL is set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveStatus {
    /// The model.
    pub model: String,
    /// Where it is archived.
    pub settings: ArchiveSettings,
    /// The highest number that has been archived.
    pub newest: Option<u64>,
    /// The versions that have yet to be archived, oldest first.
    pub waiting: Vec<u64>,
    /// The removed versions that have yet to be marked so in the bucket.
    #[serde(default)]
    pub removals: Vec<u64>,
    /// Whether nothing goes up until the URL is set again, as in a cluster that was forced or restored from a backup.
    #[serde(default)]
    pub is_stopped: bool,
    /// The longest that a version has waited under this leader.
    pub waited_ms: u64,
    /// Why the last upload failed, if none has succeeded since.
    pub trouble: Option<String>,
    /// How many versions have been archived.
    pub archived_count: u64,
    /// What they have added to the bucket.
    pub uploaded_bytes: u64,
    /// How many versions have been skipped.
    pub skipped_count: u64,
    /// The last of those.
    pub skipped: Vec<Skipped>,
    /// If the bucket lacks changes of the model's pins: the number of the last that it has, and of the last of all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unrecorded_pins: Option<(u64, u64)>,
    /// The versions that get a pin, and are due, once the stores have read them back.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub awaiting_pins: Vec<u64>,
    /// The series that the last force has stopped, and the last version there that the cluster has had or passed over.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub forced_at: Option<crate::message::ArchiveOrigin>,
}
