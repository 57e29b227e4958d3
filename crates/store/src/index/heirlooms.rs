//! The files that were on the disk at the start, which go only on proof that no lost file leads to them.
//!
//! A running store remembers what each delta rests on, whatever happens to its file. After a start it knows only what
//! the files say. So a file that seems to be of no use may be the base of a version whose delta is gone, empty or
//! unreadable here and sound on another store.

use std::collections::{BTreeMap, BTreeSet};

use reshard_wire::{ExtentId, PublishId};

#[derive(Clone, Default)]
pub(super) struct Heirlooms {
    found: BTreeSet<ExtentId>,
    /// What the manifests expect of this store and it lacks. `None` until the leader has said.
    lacking: Option<Vec<ExtentId>>,
}

impl Heirlooms {
    pub fn add(&mut self, id: ExtentId) {
        self.found.insert(id);
    }

    pub fn is_empty(&self) -> bool {
        self.found.is_empty()
    }

    pub fn retain(&mut self, stays: impl FnMut(&ExtentId) -> bool) {
        self.found.retain(stays);
    }

    /// Whether any file is, or may be, kept for an extent that only the leader knows of.
    pub fn awaits_the_leader(&self) -> bool {
        !self.found.is_empty() && self.lacking.as_ref().is_none_or(|lacking| !lacking.is_empty())
    }

    /// Tells whether that is news. What goes missing after the first answer has left its link in memory.
    pub fn note_lacking(&mut self, mut lacking: Vec<ExtentId>) -> bool {
        lacking.sort_unstable();
        if let Some(before) = &self.lacking {
            lacking.retain(|id| before.binary_search(id).is_ok());
        }
        let is_news = self.lacking.as_ref() != Some(&lacking);
        self.lacking = Some(lacking);
        is_news
    }

    /// The extents that one of these gaps in a chain, or one that this store lacks, may rest on. A parent has the same
    /// index as its child, and is of an earlier publish.
    pub fn below(&self, gaps: Vec<ExtentId>) -> impl Iterator<Item = ExtentId> {
        let mut newest = BTreeMap::<u32, PublishId>::new();
        for gap in gaps.iter().chain(self.lacking.iter().flatten()) {
            newest.entry(gap.index).and_modify(|it| *it = gap.publish.max(*it)).or_insert(gap.publish);
        }
        let is_below = move |id: &ExtentId| newest.get(&id.index).is_some_and(|gap| id.publish < *gap);
        self.found.iter().copied().filter(move |id| self.lacking.is_none() || is_below(id))
    }
}
