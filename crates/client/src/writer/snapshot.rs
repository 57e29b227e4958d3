//! What a rank's snapshot should hold, and so which of its memory's deltas can be trusted.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use reshard_base::Result;
use reshard_plan::{ReplicaSums, Updated};
use reshard_proto::Footprint;

use super::memory::{Compared, WholeBytes, WriterMemory};

/// How an extent's bytes differ from those that the snapshot had before.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Difference {
    /// The snapshot had none, or they were damaged.
    Unknown,
    /// Too much has changed for a delta, or deltas are off.
    Whole,
    /// `delta` has been proved to lead here from the bytes with the checksums `from`.
    Delta { from: Vec<u64>, delta: Vec<u8> },
}

/// One extent of a publish, ready to be sent.
pub(super) struct Packed {
    pub index: u32,
    pub whole: Box<dyn WholeBytes>,
    pub sums: Vec<u64>,
    pub difference: Difference,
    /// It has no stored bytes yet.
    pub footprint: Footprint,
}

impl Packed {
    /// `before` has the checksums that the extent was last given, if it had any.
    fn new(Compared { index, updated, whole }: Compared, before: Option<Vec<u64>>, deltas: bool) -> Self {
        let Updated { sums, delta, old_sums, lanes, changed } = updated;
        let difference = match (before, delta) {
            (Some(from), Some(delta)) if from == old_sums => Difference::Delta { from, delta },
            // That delta would lead every reader that has the true old bytes to wrong new ones.
            (Some(_), Some(_)) => {
                tracing::warn!("the snapshot of extent {index} was damaged in memory, so it is sent whole");
                Difference::Unknown
            }
            (None, _) if deltas => Difference::Unknown,
            _ => Difference::Whole,
        };
        let changed = changed.filter(|_| difference != Difference::Unknown);
        let compared = changed.map_or(0, |_| lanes);
        let footprint =
            Footprint { stored_bytes: 0, elements: lanes, compared, changed: changed.unwrap_or(0) };
        Self { index, whole, sums, difference, footprint }
    }
}

/// A rank's one copy of its boxes. Each publish is compared with it, and brings it up to date.
pub(super) struct Snapshot<Memory> {
    memory: Memory,
    deltas: bool,
    /// Each extent's checksums. There are none before the first update, and after one that didn't finish.
    sums: BTreeMap<u32, Vec<u64>>,
}

impl<Memory: WriterMemory> Snapshot<Memory> {
    pub fn new(memory: Memory, deltas: bool) -> Self {
        Self { memory, deltas, sums: BTreeMap::new() }
    }

    /// Refuses arrays that don't fit their shards.
    pub fn check(&self, arrays: &Memory::Arrays<'_>) -> Result<()> {
        self.memory.check(arrays)
    }

    /// Makes the snapshot equal to the arrays, and hands each extent to `ready` as soon as it is.
    pub fn update(
        &mut self,
        arrays: &Memory::Arrays<'_>,
        ready: impl Fn(Packed) + Sync,
    ) -> Result<ReplicaSums> {
        let (deltas, wants_deltas) = (self.deltas, self.deltas && !self.sums.is_empty());
        let sums = Mutex::new(std::mem::take(&mut self.sums));
        let replicas = self.memory.compare(arrays, wants_deltas, &|compared| {
            let before = sums.lock().insert(compared.index, compared.updated.sums.clone());
            ready(Packed::new(compared, before, deltas));
        })?;
        self.sums = sums.into_inner();
        Ok(replicas)
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use reshard_base::Error;

    use super::{super::memory::pages::Pages, *};

    const FAILS: u8 = 98;
    const PANICS: u8 = 99;

    /// One byte, which stands for its checksum. A delta is the old byte and the new.
    struct Byte(u8);

    impl WriterMemory for Byte {
        type Arrays<'a> = u8;

        fn check(&self, _: &u8) -> Result<()> {
            Ok(())
        }

        fn compare(
            &mut self,
            &new: &u8,
            wants_deltas: bool,
            ready: &(dyn Fn(Compared) + Sync),
        ) -> Result<ReplicaSums> {
            let old = std::mem::replace(&mut self.0, new);
            let (sums, old_sums, delta) =
                (vec![new.into()], vec![old.into()], wants_deltas.then(|| vec![old, new]));
            let updated = Updated { sums, delta, old_sums, lanes: 1, changed: None };
            ready(Compared {
                index: 0,
                updated,
                whole: Box::new(Pages::new(reshard_memory::Memory::private(1)?)),
            });
            assert!(new != PANICS, "a panic on purpose");
            (new != FAILS).then(ReplicaSums::default).ok_or_else(|| Error::invalid("a failure on purpose"))
        }
    }

    fn write(snapshot: &mut Snapshot<Byte>, value: u8) -> Difference {
        let difference = Mutex::new(None);
        snapshot.update(&value, |packed| *difference.lock() = Some(packed.difference)).unwrap();
        difference.into_inner().unwrap()
    }

    fn delta(old: u8, new: u8) -> Difference {
        Difference::Delta { from: vec![old.into()], delta: vec![old, new] }
    }

    #[test]
    fn deltas_follow_the_first_update_unless_they_are_off() {
        let [mut with, mut without] = [true, false].map(|deltas| Snapshot::new(Byte(0), deltas));
        assert_eq!(
            [1, 2, 3].map(|value| write(&mut with, value)),
            [Difference::Unknown, delta(1, 2), delta(2, 3)]
        );
        assert_eq!([1, 2].map(|value| write(&mut without, value)), [const { Difference::Whole }; 2]);
    }

    #[test]
    fn bytes_that_were_damaged_between_publishes_give_no_delta() {
        let mut snapshot = Snapshot::new(Byte(0), true);
        write(&mut snapshot, 1);
        snapshot.memory.0 ^= 4;
        assert_eq!([2, 3].map(|value| write(&mut snapshot, value)), [Difference::Unknown, delta(2, 3)]);
    }

    #[test]
    fn an_update_that_did_not_finish_leaves_no_base() {
        for value in [FAILS, PANICS] {
            let mut snapshot = Snapshot::new(Byte(0), true);
            write(&mut snapshot, 1);
            assert!(!matches!(catch_unwind(AssertUnwindSafe(|| snapshot.update(&value, drop))), Ok(Ok(_))));
            assert_eq!(write(&mut snapshot, 2), Difference::Unknown);
        }
    }
}
