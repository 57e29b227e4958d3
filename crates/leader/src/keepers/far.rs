//! What only a far site has: keepers that are passed over, and its readers' bases. See `journal/spare-keepers.md`.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshard_base::timing::SLOW_KEEPER_RESTS;
use reshard_wire::{
    PublishId,
    message::{FarKeeping, Fitness},
};

use super::Address;

/// At most one keeper in this many is passed over, since the others must carry its share.
const KEEPERS_PER_SLOW_ONE: usize = 4;
/// Keepers that are loading are spared if at least one in this many isn't.
const KEEPERS_PER_LOADED_ONE: usize = 4;
/// The most bases of one site and model that stores are told of: the oldest.
const MAX_BASES: usize = 32;

/// What the hosts of a far site have told.
#[derive(Debug, Default)]
pub(super) struct Far {
    /// How many hosts have each base.
    bases: BTreeMap<PublishId, usize>,
    /// By the site's clock, when a host last found each keeper slow.
    slow: BTreeMap<Address, Duration>,
}

impl Far {
    pub fn bases(&self) -> impl Iterator<Item = PublishId> {
        self.bases.keys().copied().take(MAX_BASES)
    }

    /// Puts a host's `new` bases in the place of its `old` ones.
    pub fn replace_bases(&mut self, old: &FarKeeping, new: &FarKeeping) {
        new.bases.iter().for_each(|base| *self.bases.entry(*base).or_default() += 1);
        for base in &old.bases {
            if *self.bases.entry(*base).and_modify(|hosts| *hosts -= 1).or_default() == 0 {
                self.bases.remove(base);
            }
        }
    }

    /// Notes that one host has found a keeper slow, and tells whether that counts. To a slow host any keeper may seem so.
    pub fn note_slow(&mut self, clock: Duration, witness: &str, keeper: &Address) -> bool {
        let counts = !self.slow.contains_key(witness);
        self.slow.extend(counts.then(|| (keeper.clone(), clock)));
        counts
    }

    /// A new process at this address may be on another host.
    pub fn forget(&mut self, address: &str) {
        self.slow.remove(address);
    }

    /// How well each of the keepers can serve. Loading counts against some only if the others are enough to carry their shares.
    pub fn fitness(
        &mut self,
        clock: Duration,
        keepers: &[Address],
        is_loading: impl Fn(&Address) -> bool,
    ) -> Vec<Fitness> {
        let slow = self.slow_among(clock, keepers);
        let loaded = keepers.iter().filter(|keeper| !slow.contains(*keeper) && !is_loading(keeper)).count();
        let of = |keeper| match keeper {
            _ if slow.contains(keeper) => Fitness::Slow,
            _ if is_loading(keeper) && loaded * KEEPERS_PER_LOADED_ONE >= keepers.len() => Fitness::Loading,
            _ => Fitness::Fit,
        };
        keepers.iter().map(of).collect()
    }

    /// Those of the keepers that are passed over. If too many were found slow, they are the latest.
    fn slow_among(&mut self, clock: Duration, keepers: &[Address]) -> BTreeSet<Address> {
        // One that is silent stays slow, since a slow link delays heartbeats too.
        self.slow.retain(|_, since| clock < *since + SLOW_KEEPER_RESTS);
        let mut slow = Vec::from_iter(self.slow.iter().filter(|(keeper, _)| keepers.contains(keeper)));
        slow.sort_by_key(|(_, since)| Reverse(**since));
        let most = keepers.len().div_ceil(KEEPERS_PER_SLOW_ONE).min(keepers.len().saturating_sub(1));
        slow.into_iter().take(most).map(|(keeper, _)| keeper.clone()).collect()
    }
}
