//! Naming each leader's entries, so that a stamp names a history and not only its length.
//!
//! Voters that are restored from backups together are a quorum that has forgotten. They use terms and indexes again,
//! and Raft can't tell. So each leader first commits a random name, which stamps then carry. A leader that lacks what a
//! store has seen stops, since every answer that it gave could be wrong.

use std::collections::VecDeque;

use bytes::Bytes;
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use crate::types::{Batch, Entry};

/// How many leaders are remembered. A stamp from before them is judged by its line and its length.
const MAX_REIGNS: usize = 1 << 16;
/// Starts the command that names a reign. It is zero with a needless second byte, which postcard never writes, and then
/// a format number that no stored command has.
const MARK: [u8; 3] = [0x80, 0x00, 0x00];

/// The entry that gives a reign this name.
pub(crate) fn naming(name: u64) -> Batch {
    Batch(vec![Bytes::from([&MARK[..], &name.to_le_bytes()].concat())])
}

/// The name, if `command` is this crate's own and not the state machine's.
pub(crate) fn name_in(command: &[u8]) -> Option<u64> {
    Some(u64::from_le_bytes(command.strip_prefix(&MARK)?.try_into().ok()?))
}

pub(crate) fn name_of(entry: &Entry) -> Option<u64> {
    let EntryPayload::Normal(Batch(commands)) = &entry.payload else { return None };
    name_in(commands.first()?)
}

/// The index of each leader's first entry and its name, or 0 until it has one. Oldest first. This is a stored type.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Reigns(VecDeque<(u64, u64)>);

impl Reigns {
    /// Takes in an applied entry, which `is_first` of its leader or not.
    pub fn note(&mut self, entry: &Entry, is_first: bool) {
        if is_first {
            self.0.push_back((entry.log_id.index, 0));
            self.0.drain(..self.0.len().saturating_sub(MAX_REIGNS));
        }
        if let Some((_, name @ 0)) = self.0.back_mut() {
            *name = name_of(entry).unwrap_or_default();
        }
    }

    pub fn has_a_name(&self) -> bool {
        self.0.iter().any(|(_, name)| *name != 0)
    }

    /// The name for the last of the first `entries` entries, unless it is forgotten.
    pub fn name_at(&self, entries: u64) -> Option<u64> {
        let name = self.0.iter().rfind(|(first, _)| *first < entries).map(|(_, name)| *name);
        name.or((self.0.len() < MAX_REIGNS).then_some(0))
    }
}
