//! Leaving out of a version's manifest what a host has heard while that was published. See `journal/early-announcements.md`.

use std::collections::BTreeMap;

use reshard_base::{Hash, encode};
use serde::{Deserialize, Serialize};

use crate::{Manifest, ManifestEntry, PublishId};

/// A host that lacks more extents takes the whole manifest, which its roster shares.
const MAX_LACKING: usize = 512;

/// What a host has heard of a publish.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heard {
    /// The publish.
    pub publish: PublishId,
    /// The extents that it hasn't heard of.
    pub lacking: Vec<u32>,
}

impl Heard {
    /// It gives `None` unless these announcements have most of the publish's extents, and only deltas. A whole extent may be
    /// announced before it has all its holders.
    pub fn of(publish: PublishId, extent_count: u32, announced: &[Manifest]) -> Option<Self> {
        let mut is_known = vec![false; extent_count as usize];
        for entry in announced.iter().flat_map(|part| part.extents.iter()) {
            *is_known.get_mut(entry.index as usize).filter(|_| entry.is_delta)? = true;
        }
        let lacking = Vec::from_iter((0..extent_count).filter(|index| !is_known[*index as usize]));
        (lacking.len() <= MAX_LACKING.min(is_known.len() / 2)).then_some(Self { publish, lacking })
    }
}

impl Manifest {
    /// The hash of its encoding.
    pub fn hash(&self) -> Hash {
        Hash::of(&encode(self))
    }

    /// The part of a version's manifest that has these extents.
    pub fn only(&self, extents: &[u32]) -> Self {
        Self::of_entries(extents.iter().filter_map(|index| Some((self, self.extents.get(*index as usize)?))))
    }

    /// The extents of all parts, listed as the catalog would. A later part overrides an earlier one.
    pub fn joined<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        let entries = |part: &'a Self| part.extents.iter().map(move |entry| (entry.index, (part, entry)));
        Self::of_entries(BTreeMap::from_iter(parts.into_iter().flat_map(entries)).into_values())
    }

    /// Lists the stores in the order in which the entries first name them.
    fn of_entries<'a>(entries: impl Iterator<Item = (&'a Self, &'a ManifestEntry)>) -> Self {
        let (mut stores, mut positions) = (Vec::new(), BTreeMap::new());
        let renumber = |(part, entry): (&Self, &ManifestEntry)| {
            let mut position = |at: u32| {
                let Some(store) = part.stores.get(at as usize) else { return u32::MAX };
                *positions.entry(store.id).or_insert_with(|| {
                    stores.push(store.clone());
                    stores.len() as u32 - 1
                })
            };
            let holders = entry.holders.map(&mut position);
            ManifestEntry { holders, stand_in: entry.stand_in.map(|it| it.map(position)), ..*entry }
        };
        let extents = Vec::from_iter(entries.map(renumber)).into();
        Self { stores: stores.into(), extents }
    }
}
