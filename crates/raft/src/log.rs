//! A voter's own log, and how it stands to the catalogs that other nodes have seen.

use std::collections::BTreeMap;

use openraft::LogIdOptionExt;
use parking_lot::MutexGuard;
use reshard_base::{NodeId, Result, Sighting, Stamp};

use crate::{
    machine::{Applied, Applier},
    reigns::name_of,
    storage::{Contents, Storage},
    types::{Id, StoredMembership, sole_voter},
};

/// The entries that one voter has stored, and those that it has applied.
pub(crate) struct Log {
    /// Its voter.
    pub id: Id,
    pub storage: Storage,
    pub applier: Applier,
}

impl Log {
    pub fn contents(&self) -> MutexGuard<'_, Contents> {
        self.storage.contents()
    }

    pub fn applied(&self) -> MutexGuard<'_, Applied> {
        self.applier.applied.lock()
    }

    /// The membership in effect, which need not be committed.
    pub fn membership(&self) -> StoredMembership {
        self.contents().membership()
    }

    /// The witnesses that the applied entries name.
    pub fn witnesses(&self) -> BTreeMap<NodeId, String> {
        self.applier.state.witnesses()
    }

    /// The witnesses that the whole log names. Before Raft runs, only the snapshot has been applied.
    pub fn logged_witnesses(&self) -> Result<BTreeMap<NodeId, String>> {
        let state = self.applier.state.blank();
        self.contents().replay(&*state)?;
        Ok(state.witnesses())
    }

    /// The reign of the last of this log's first `entries` entries, unless it is forgotten or the log is shorter.
    pub fn reign_at(&self, entries: u64) -> Option<u64> {
        let applied = self.applied();
        let mut name = applied.reigns.name_at(entries);
        if entries <= applied.last.next_index() {
            return name;
        }
        let (contents, mut last) = (self.contents(), applied.last);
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
            let lineage = &self.contents().standing.lineage;
            (lineage.era, lineage.admits(stamp))
        };
        let is_named = stamp.reign != 0 && stamp.line.era == era;
        is_in_line && !(is_named && self.reign_at(stamp.entries).is_some_and(|own| own != stamp.reign))
    }

    /// Whether `stamp` is from a voter that led alone beside this group, and that must give way to it.
    pub fn outweighs(&self, stamp: Stamp) -> bool {
        let (era, membership) = {
            let contents = self.contents();
            (contents.standing.lineage.era, contents.membership())
        };
        stamp.alone && sole_voter(&membership).is_none() && stamp.line.era == era && !self.admits(stamp)
    }

    /// Whether this group has committed `stamp` on its present line, and this log lacks it.
    pub fn lacks(&self, stamp: Stamp) -> bool {
        let is_in_line = self.contents().standing.lineage.admits(stamp);
        is_in_line && !self.covers(stamp) && !self.outweighs(stamp)
    }

    /// Whether this voter's log has all that led up to `stamp`, or is of a later era.
    pub fn covers(&self, stamp: Stamp) -> bool {
        let is_reached = {
            let contents = self.contents();
            stamp.line.era < contents.standing.lineage.era || stamp.entries <= contents.entry_count()
        };
        is_reached && self.admits(stamp)
    }

    /// A later era bars any voter. Within an era, only a sole voter has no quorum to vouch for its log.
    pub fn is_barred_by(&self, stamp: Stamp) -> bool {
        let (era, membership) = {
            let contents = self.contents();
            (contents.standing.lineage.era, contents.membership())
        };
        let would_found = membership.log_id().is_none() && self.contents().founder;
        let is_alone = would_found || sole_voter(&membership) == Some(self.id);
        stamp.line.era > era || is_alone && !self.covers(stamp)
    }

    /// The newer catalog that keeps this voter from leading on its own log.
    pub fn bar(&self) -> Option<Sighting> {
        let (rival, is_newly_forced) = {
            let standing = &self.contents().standing;
            (standing.rival.clone()?, standing.lineage.is_newly_forced())
        };
        (is_newly_forced || self.is_barred_by(rival.stamp) || self.lacks(rival.stamp)).then_some(rival)
    }

    /// Remembers a catalog that keeps this voter from leading.
    pub fn note_rival(&self, rival: Sighting) {
        let mut standing = self.contents().standing.clone();
        standing.rival = Some(rival);
        // The write isn't awaited, since a slow disk must not leave this voter time to go on leading.
        self.storage.queue_standing(standing);
    }
}
