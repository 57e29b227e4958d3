//! Which history a log belongs to.
//!
//! Raft keeps logs alike only while no quorum forgets. A sole voter is a quorum by itself, so on an old disk it would
//! write new entries under the ids of those that it has lost. So each time that it starts to lead alone it opens a
//! branch with a random name, and each forced majority opens an era. Voters run Raft together only on the same line.

use reshard_base::{Era, Line, Stamp};
use serde::{Deserialize, Serialize};

/// How many branches are remembered. A stamp from before them is judged by its reign alone.
const MAX_BRANCHES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Branch {
    name: u64,
    /// How many entries came before it.
    after: u64,
}

/// An era and its branches, oldest first. This is a stored type.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lineage {
    pub era: Era,
    branches: Vec<Branch>,
}

impl Lineage {
    pub fn of(era: Era) -> Self {
        Self { era, branches: Vec::new() }
    }

    /// The line on which new entries are written.
    pub fn tip(&self) -> Line {
        self.line_at(u64::MAX)
    }

    /// The line of the last of the first `entries` entries.
    pub fn line_at(&self, entries: u64) -> Line {
        let branch = self.branches.iter().rfind(|branch| branch.after < entries);
        Line { era: self.era, branch: branch.map_or(0, |branch| branch.name) }
    }

    /// Whether no voter has begun to lead alone in this era.
    pub fn is_unbranched(&self) -> bool {
        self.branches.is_empty()
    }

    /// Whether a majority has been forced, and its voter has yet to lead.
    pub fn is_newly_forced(&self) -> bool {
        self.era.number > 0 && self.is_unbranched()
    }

    pub fn branch(&mut self, name: u64, after: u64) {
        if self.branches.len() == MAX_BRANCHES {
            self.branches.remove(0);
        }
        self.branches.push(Branch { name, after });
    }

    /// Whether `stamp` lies in this history, at any distance ahead or behind, or in an era that it has replaced.
    pub fn admits(&self, stamp: Stamp) -> bool {
        if stamp.line.era != self.era {
            return stamp.line.era < self.era;
        }
        let is_forgotten = self.branches.len() == MAX_BRANCHES && stamp.entries <= self.branches[0].after;
        is_forgotten || stamp.line == self.line_at(stamp.entries)
    }

    /// Whether this history has gone through the tip of `other`, and on to a later branch.
    pub fn extends(&self, other: &Self) -> bool {
        let tip = other.tip();
        let has_passed =
            other.is_unbranched() || self.branches.iter().any(|branch| branch.name == tip.branch);
        self.era == other.era && self.tip() != tip && has_passed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn grown(branches: &[(u64, u64)]) -> Lineage {
        let mut lineage = Lineage::default();
        branches.iter().for_each(|&(name, after)| lineage.branch(name, after));
        lineage
    }

    fn stamp(lineage: &Lineage, entries: u64) -> Stamp {
        Stamp { line: lineage.line_at(entries), entries, alone: true, ..Stamp::default() }
    }

    #[test]
    fn two_starts_from_one_disk_share_only_that_disks_entries() {
        let (disk, first, second) = (grown(&[(7, 0)]), grown(&[(7, 0), (8, 5)]), grown(&[(7, 0), (9, 5)]));
        assert!(first.admits(stamp(&second, 5)) && !first.admits(stamp(&second, 6)));
        assert!(first.admits(stamp(&disk, 5)) && !first.admits(stamp(&disk, 6)));
        assert!(first.extends(&disk) && !disk.extends(&first) && !first.extends(&second));
    }

    #[test]
    fn a_later_era_replaces_an_earlier_one_of_any_length() {
        let (old, forced) = (grown(&[(7, 0)]), Lineage::of(Era { number: 1, forced_at_us: 1 }));
        assert!(forced.admits(stamp(&old, 1000)) && !old.admits(stamp(&forced, 1)));
    }

    #[test]
    fn a_stamp_from_before_the_remembered_branches_is_admitted() {
        let starts = Vec::from_iter((0..=MAX_BRANCHES as u64).map(|start| (start + 1, start * 10)));
        assert!(grown(&starts).admits(stamp(&grown(&starts[..1]), 10)));
    }
}
