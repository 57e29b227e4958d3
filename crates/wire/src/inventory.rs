//! What a store has, and the fence that makes it safe to tell a store to let go of some of it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshard_base::NodeId;
use serde::{Deserialize, Serialize};

use crate::{ExtentId, PublishId};

/// How many repairs a [`Ledger`] remembers one by one.
const REPAIRS_REMEMBERED: usize = 4096;

/// A set of extents, grouped by publish so that it is short on the wire.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExtentSet(BTreeMap<PublishId, BTreeSet<u32>>);

impl ExtentSet {
    /// Whether the extent is in the set.
    pub fn contains(&self, id: ExtentId) -> bool {
        self.0.get(&id.publish).is_some_and(|indices| indices.contains(&id.index))
    }

    /// The extents, in order.
    pub fn iter(&self) -> impl Iterator<Item = ExtentId> {
        self.0
            .iter()
            .flat_map(|(&publish, indices)| indices.iter().map(move |&index| ExtentId { publish, index }))
    }
}

impl FromIterator<ExtentId> for ExtentSet {
    fn from_iter<I: IntoIterator<Item = ExtentId>>(ids: I) -> Self {
        let mut set = Self::default();
        for id in ids {
            set.0.entry(id.publish).or_default().insert(id.index);
        }
        set
    }
}

/// A moment in the life of one store's process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    process: u64,
    changes: u64,
}

impl Generation {
    /// Names the start of the process.
    pub fn process(self) -> u64 {
        self.process
    }

    /// Whether this is an earlier moment of the same process.
    pub fn is_before(self, other: Self) -> bool {
        self.process == other.process && self.changes < other.changes
    }
}

/// What a store really has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// When the list was made.
    pub generation: Generation,
    /// The copies in which no damage has been found.
    pub sound: ExtentSet,
    /// Those of them that a loss of power would take.
    pub in_memory: ExtentSet,
    /// The extents of which it has a copy in quarantine, or a delta without its base, as a stand-in does.
    pub damaged: ExtentSet,
    /// Whether it has files in quarantine whose headers don't say which extent they hold.
    pub nameless: bool,
    /// The extents that it was told to free, and can still rebuild because later ones rest on them.
    pub unlisted: ExtentSet,
    /// Whether it waits for [`Guidance::lacking`](crate::message::Guidance::lacking) before it frees old files.
    pub asks_what_it_lacks: bool,
    /// Whether an error has kept it from listing all of its files, so that it may have any other extent too.
    pub is_partial: bool,
}

impl Inventory {
    /// Takes the copies that are only in memory for damaged ones where a file `is_due`, so that repair has them written.
    /// A store that fetches a chain for a version in memory doesn't know what the earlier versions in it ask for.
    pub fn demote(&mut self, mut is_due: impl FnMut(PublishId) -> bool) {
        for (publish, indices) in self.in_memory.0.iter().filter(|(publish, _)| is_due(**publish)) {
            self.sound.0.entry(*publish).or_default().retain(|index| !indices.contains(index));
            self.damaged.0.entry(*publish).or_default().extend(indices);
        }
    }

    /// The publishes of which it has anything.
    pub fn publishes(&self) -> BTreeSet<PublishId> {
        self.sound.0.keys().chain(self.damaged.0.keys()).copied().collect()
    }
}

/// How a store is doing. Unlike its inventory, this is in every heartbeat.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// Names the start of its process, as its [`Generation`] does.
    pub process: u64,
    /// Whether it began empty, and nobody has ruled out yet that it replaces a store with last copies.
    #[serde(default)]
    pub is_on_trial: bool,
    /// Whether it is stopping cleanly, and so is expected back.
    #[serde(default)]
    pub is_stopping: bool,
    /// The last inventory that it has given to any leader, which may have been a deposed one.
    pub reported: Generation,
    /// How many of the files that it found at that start it has yet to read back.
    pub unchecked_files: u64,
    /// How often its disk has begun to fail since then. A failure may be over before any heartbeat tells of it.
    #[serde(default, skip_serializing_if = "reshard_base::wire::is_default")]
    pub disk_failures: u64,
    /// The most that it could keep on its disk.
    pub capacity_bytes: u64,
    /// How much of that is free, or can be freed by compaction.
    pub room_bytes: u64,
    /// The same for the memory that it keeps copies in.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub memory_room_bytes: Option<u64>,
    /// Whether its disk or its memory is nearly used up.
    pub is_short: bool,
    /// The publishes that it had no room for and still has none, each with the reason that the writer was given.
    pub refusals: BTreeMap<PublishId, String>,
    /// The publishes that it has freed, in whole or in part, and whose room it doesn't count yet.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub freeing: BTreeSet<PublishId>,
    /// For the writer groups whose coded files it has lately refused, the least part of an extent's length that one took.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub shrinkage: BTreeMap<u64, Fraction>,
    /// Some of its bases, for the other holders. Each is told again later, so any may be dropped.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub bases: Vec<BaseNote>,
    /// The last [`Guidance::silences`](crate::message::Guidance::silences) that it got, for a new leader to count on from.
    pub silences: BTreeMap<NodeId, Duration>,
}

/// Which whole file a store's chain starts from. Only files of one state and one form mend each other block by block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BaseNote {
    /// An extent that rests on it, whose holders are to hear of it.
    pub extent: ExtentId,
    /// The publish that it is of.
    pub base: PublishId,
    /// Its form.
    pub is_coded: bool,
}

/// A part of a length, in 1,024ths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fraction(u16);

impl Fraction {
    const ALL: u64 = 1024;

    /// Rounded up, and no more than the whole.
    pub fn of(part: u64, whole: u64) -> Self {
        Self(part.saturating_mul(Self::ALL).div_ceil(whole.max(1)).min(Self::ALL) as u16)
    }

    /// This part of so many bytes.
    pub fn scale(self, bytes: u64) -> u64 {
        bytes.saturating_mul(self.0.into()).div_ceil(Self::ALL).min(bytes)
    }
}

/// Tells a store to free what no manifest needs, although the versions live on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Discard {
    /// The inventory on which the leader decided this.
    pub generation: Generation,
    /// The extents that have two checked copies on other stores.
    pub extents: Vec<ExtentId>,
    /// Whether its nameless files go too.
    pub nameless: bool,
}

/// Counts a store's changes, and refuses a [`Discard`] that a repair has overtaken.
///
/// A store becomes a holder of a committed extent only by answering a repair. So a discard is safe, however late it
/// comes and whoever leads by then, if the store was asked for no repair of that extent after the inventory.
#[derive(Debug)]
pub struct Ledger {
    now: Generation,
    /// The change at which each extent's last repair began.
    repairs: BTreeMap<ExtentId, u64>,
    /// The change up to which repairs have been forgotten.
    forgotten: u64,
}

impl Ledger {
    /// Starts the ledger of a process. `process` is random.
    pub fn new(process: u64) -> Self {
        Self { now: Generation { process, changes: 0 }, repairs: BTreeMap::new(), forgotten: 0 }
    }

    /// The generation of an inventory that is made now.
    pub fn generation(&self) -> Generation {
        self.now
    }

    /// Notes that the store's contents have changed.
    pub fn note_change(&mut self) {
        self.now.changes += 1;
    }

    /// Notes that a leader may come to rely on this copy. Call it before looking for the copy.
    pub fn note_repair(&mut self, id: ExtentId) {
        if self.repairs.len() >= REPAIRS_REMEMBERED {
            self.repairs.clear();
            self.forgotten = self.now.changes;
        }
        self.note_change();
        self.repairs.insert(id, self.now.changes);
    }

    /// The part of the order that is still safe to carry out.
    pub fn admit(&self, mut discard: Discard) -> Discard {
        let Generation { process, changes } = discard.generation;
        if process != self.now.process || changes < self.forgotten {
            return Discard::default();
        }
        discard.extents.retain(|id| self.repairs.get(id).is_none_or(|began| *began <= changes));
        discard
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(index: u32) -> ExtentId {
        ExtentId { publish: PublishId::default(), index }
    }

    fn order(ledger: &Ledger) -> Discard {
        Discard { generation: ledger.generation(), extents: vec![id(0), id(1)], nameless: true }
    }

    #[test]
    fn a_late_order_spares_the_copy_that_has_moved_back() {
        let mut ledger = Ledger::new(1);
        ledger.note_repair(id(0));
        let late = order(&ledger);
        ledger.note_repair(id(1));
        assert_eq!(ledger.admit(late).extents, [id(0)]);
        assert_eq!(ledger.admit(order(&ledger)), order(&ledger));
    }

    #[test]
    fn an_order_is_refused_where_repairs_may_have_been_forgotten() {
        let mut ledger = Ledger::new(1);
        let late = order(&ledger);
        assert_eq!(Ledger::new(2).admit(late.clone()), Discard::default());
        (0..=REPAIRS_REMEMBERED as u32).for_each(|index| ledger.note_repair(id(index)));
        assert_eq!(ledger.admit(late), Discard::default());
    }
}
