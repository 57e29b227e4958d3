//! What readers tell the leader of their updates, and how to ask for it. Nothing that is decided depends on these.

use std::time::Duration;

use reshard_base::{Error, Result, hide_credentials};
use serde::{Deserialize, Serialize};

use crate::{Absence, UpdateTrace};

/// The most updates in one report.
pub const MAX_UPDATES_REPORTED: usize = 4;
/// The longest note or trouble.
const MAX_NOTE_BYTES: usize = 240;

/// A reader's last updates. Their times count from its opening, on its own clock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Course {
    /// For how long it had been open when this was sent. Whoever passes it on adds the time that it has kept it.
    pub age_ms: u64,
    /// The last to change comes last.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub updates: Vec<UpdateTrace>,
    /// What keeps a follower from following.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trouble: Option<String>,
    /// How it has ended, in the last report of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub end: Option<Absence>,
}

impl Course {
    /// A text as a note or a trouble, which others may see.
    pub fn note(text: &str) -> String {
        let mut text = hide_credentials(text.to_owned());
        if text.len() > MAX_NOTE_BYTES {
            text.truncate(text.floor_char_boundary(MAX_NOTE_BYTES - 3));
            text += "...";
        }
        text
    }

    /// Counts the time for which it was kept.
    pub fn age_by(&mut self, kept: Duration) {
        self.age_ms = self.age_ms.saturating_add(kept.as_millis() as u64);
    }

    pub(super) fn check(&self) -> Result<()> {
        let mut notes = self.updates.iter().flat_map(|update| &update.note).chain(&self.trouble);
        if self.updates.len() > MAX_UPDATES_REPORTED || notes.any(|note| note.len() > MAX_NOTE_BYTES) {
            return Err(Error::invalid(format!(
                "a reader reports at most {MAX_UPDATES_REPORTED} updates, with notes of {MAX_NOTE_BYTES} bytes"
            )));
        }
        Ok(())
    }
}

/// What a follower keeps its replica at.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Aim {
    /// The newest version.
    Newest,
    /// A pin's.
    Pin,
}

/// Which traces are wanted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum TraceQuery {
    /// For each model that has had readers, its newest sync. Unless 95% of the replicas serve that, the last one that they
    /// do follows. Each lists its slowest replica.
    Summaries,
    /// One version, by default the newest, with up to so many replicas. With `history` the model's other last syncs
    /// come too, each with its slowest replica.
    Model { model: String, version: Option<u64>, replicas: u32, history: bool },
}
