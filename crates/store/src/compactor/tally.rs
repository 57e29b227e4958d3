//! What a store's copies take, and what compaction could gain. Only the chains that have changed are counted again.

use std::collections::{BTreeMap, BTreeSet};

use super::fold::Fold;
use crate::{
    copy::ExtentCopy,
    index::{Index, Scope},
};

/// Of the copies on the disk, or of those that have no file.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Count {
    pub kept_bytes: u64,
    pub gain_bytes: u64,
    /// The last delta of each chain that may grow.
    pub last_delta_bytes: u64,
    /// The length of the longest extent that has a delta.
    pub longest_base_bytes: u64,
}

impl Count {
    fn plus(self, other: Self) -> Self {
        Self {
            kept_bytes: self.kept_bytes + other.kept_bytes,
            gain_bytes: self.gain_bytes + other.gain_bytes,
            last_delta_bytes: self.last_delta_bytes + other.last_delta_bytes,
            longest_base_bytes: self.longest_base_bytes.max(other.longest_base_bytes),
        }
    }
}

/// An index has at most one, since it tells of each change once.
#[derive(Default)]
pub(crate) struct Tally {
    open_groups: BTreeSet<u64>,
    /// By the extents' index, and by whether the copies are on the disk.
    counts: BTreeMap<(u32, bool), Count>,
}

impl Tally {
    /// The count of the disk, and that of the memory.
    pub fn update(&mut self, index: &mut Index, open_groups: BTreeSet<u64>) -> [Count; 2] {
        let changed = index.take_uncounted();
        let scope = if open_groups == self.open_groups { changed } else { Scope::All };
        self.open_groups = open_groups;
        if !scope.is_empty() {
            self.count_again(index, &scope);
        }
        [true, false].map(|on_disk| {
            let counts = self.counts.iter().filter(|((_, is_on_disk), _)| *is_on_disk == on_disk);
            counts.fold(Count::default(), |sum, (_, count)| sum.plus(*count))
        })
    }

    fn count_again(&mut self, index: &Index, scope: &Scope) {
        self.counts.retain(|(extent, _), _| !scope.contains_index(*extent));
        let mut last_deltas = BTreeMap::new();
        for copy in index.sound_in(scope) {
            let (id, count) = (copy.seal.id, self.count_of(copy));
            count.kept_bytes += copy.bytes();
            if copy.link.is_some() {
                count.longest_base_bytes = count.longest_base_bytes.max(copy.seal.len.into());
                if self.open_groups.contains(&id.publish.group) && index.is_listed(id) {
                    last_deltas.insert((id.publish.group, id.index, copy.is_on_disk()), copy);
                }
            }
        }
        for delta in last_deltas.into_values() {
            self.count_of(delta).last_delta_bytes += delta.bytes();
        }
        for fold in Fold::all_in(index, scope) {
            self.count_of(fold.chain.head()).gain_bytes += fold.gain_bytes();
        }
        for delta in index.kept_for_readers(scope) {
            self.count_of(delta).gain_bytes += delta.bytes();
        }
    }

    fn count_of(&mut self, copy: &ExtentCopy) -> &mut Count {
        self.counts.entry((copy.seal.id.index, copy.is_on_disk())).or_default()
    }
}
