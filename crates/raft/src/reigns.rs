//! Naming each leader's entries, so that a stamp names a history and not only its length.
//!
//! Voters that are restored from backups together are a quorum that has forgotten. They use terms and indexes again,
//! and Raft can't tell. So each leader first commits a random name, which stamps then carry. A leader that lacks what a
//! store has seen stops, since every answer that it gave could be wrong.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use openraft::{EntryPayload, LogIdOptionExt, ReadPolicy, ServerState, async_runtime::WatchReceiver};
use reshard_base::{Result, Sighting, Stamp};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::{
    member::Member,
    silence::TICK,
    types::{Batch, Entry, LeaderId, Raft, sole_voter, unavailable},
};

/// How many leaders are remembered. A stamp from before them is judged by its line and its length.
const MAX_REIGNS: usize = 1 << 16;
/// Starts the command that names a reign. It is zero with a needless second byte, which postcard never writes, and then
/// a format number that no stored command has.
const MARK: [u8; 3] = [0x80, 0x00, 0x00];
/// How long a leader whose electors may have forgotten waits for the stores, before it answers anything.
const WITNESS_WAIT: Duration = Duration::from_secs(1);

/// The name, if `command` is this crate's own and not the state machine's.
pub(crate) fn name_in(command: &[u8]) -> Option<u64> {
    Some(u64::from_le_bytes(command.strip_prefix(&MARK)?.try_into().ok()?))
}

fn name_of(entry: &Entry) -> Option<u64> {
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

impl Member {
    /// The reign of the last of this log's first `entries` entries, unless it is forgotten or the log is shorter.
    pub fn reign_at(&self, entries: u64) -> Option<u64> {
        let applied = self.applier.applied.lock();
        let mut name = applied.reigns.name_at(entries);
        if entries <= applied.last.next_index() {
            return name;
        }
        let (contents, mut last) = (self.storage.contents(), applied.last);
        for entry in contents.entries(last.next_index()..entries) {
            let is_same =
                last.replace(entry.log_id).is_some_and(|last| last.leader_id == entry.log_id.leader_id);
            name = name.filter(|name| is_same && *name != 0).or(name_of(entry)).or(Some(0));
        }
        name.filter(|_| last.next_index() == entries)
    }

    /// Whether `stamp` lies in this log's history as far as that goes, or in an era that it has replaced.
    pub fn admits(&self, stamp: Stamp) -> bool {
        let (era, is_in_line) = {
            let lineage = &self.storage.contents().standing.lineage;
            (lineage.era, lineage.admits(stamp))
        };
        let is_named = stamp.reign != 0 && stamp.line.era == era;
        is_in_line && !(is_named && self.reign_at(stamp.entries).is_some_and(|own| own != stamp.reign))
    }

    /// Whether `stamp` is from a voter that led alone beside this group, and that must give way to it.
    pub fn outweighs(&self, stamp: Stamp) -> bool {
        let (era, membership) = {
            let contents = self.storage.contents();
            (contents.standing.lineage.era, contents.membership())
        };
        stamp.alone && sole_voter(&membership).is_none() && stamp.line.era == era && !self.admits(stamp)
    }

    /// Whether this group has committed `stamp` on its present line, and this log lacks it.
    pub fn lacks(&self, stamp: Stamp) -> bool {
        let is_in_line = self.storage.contents().standing.lineage.admits(stamp);
        is_in_line && !self.covers(stamp) && !self.outweighs(stamp)
    }

    /// Whether this voter leads and yet lacks `stamp`, so that its quorum has forgotten commits.
    pub async fn is_disproved_by(&self, stamp: Stamp) -> bool {
        let Ok(raft) = self.raft() else { return false };
        // A deposed leader lacks its successor's entries too, but it passes no barrier.
        raft.is_leader()
            && self.lacks(stamp)
            && raft.ensure_linearizable(ReadPolicy::ReadIndex).await.is_ok()
            && self.lacks(stamp)
    }

    /// Opens each term that this voter wins. Returns with a catalog that disproves its log.
    pub async fn open_reigns(&self, raft: &Raft, mut random: fastrand::Rng) -> Result<Sighting> {
        let mut updates = raft.metrics();
        loop {
            let (leads, leader) = {
                let metrics = updates.borrow_watched();
                let has_quorum =
                    metrics.last_applied.is_some_and(|last| last.leader_id == metrics.vote.leader_id);
                (metrics.state == ServerState::Leader && has_quorum, metrics.vote.leader_id)
            };
            if leads && *self.opened.lock() != Some(leader) {
                match self.open_reign(raft, leader, random.u64(1..)).await {
                    Ok(Some(rival)) => return Ok(rival),
                    Ok(None) => self.report(&updates.borrow_watched().clone()),
                    Err(error) => {
                        tracing::debug!(%error, "this term has no name yet");
                        sleep(TICK).await;
                        continue;
                    }
                }
            }
            updates.changed().await.map_err(unavailable)?;
        }
    }

    async fn open_reign(&self, raft: &Raft, leader: LeaderId, name: u64) -> Result<Option<Sighting>> {
        let command = Bytes::from([&MARK[..], &name.to_le_bytes()].concat());
        let written = raft.client_write(Batch(vec![command])).await.map_err(unavailable)?;
        if self.campaign.lock().as_ref().is_some_and(|campaign| campaign.has_counted_a_suspect()) {
            let stores = self.applier.state.witnesses().into_values().collect();
            for (_, account) in self.ask_all(&stores, WITNESS_WAIT).await {
                if self.is_disproved_by(account.sighting.stamp).await {
                    return Ok(Some(account.sighting));
                }
            }
        }
        *self.opened.lock() = Some(leader).filter(|leader| written.log_id.leader_id == *leader);
        Ok(None)
    }
}
