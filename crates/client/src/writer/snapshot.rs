//! What a rank's snapshot should hold, and so which of its memory's deltas can be trusted.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use futures::FutureExt;
use parking_lot::Mutex;
use reshard_base::{ErrorCode, Result};
use reshard_plan::{Checksums, NonFinite, ReplicaSums, Update, Updated};
use reshard_wire::Footprint;

use super::{
    fill::{Fill, Filled, Sluice},
    judge::{Case, Judge, Suspect},
    memory::{Compared, Inlet, WriterMemory},
    packed::{Difference, Packed},
};

impl Packed {
    /// `before` has the checksums that the extent was last given, if it had any.
    fn new(Compared { index, updated, whole }: Compared, before: Option<Checksums>, deltas: bool) -> Self {
        let Updated { sums, delta, old_sums, lanes, changed, .. } = updated;
        let difference = match (before, delta.filter(|_| deltas)) {
            (Some(from), Some(delta)) if from.chunks == old_sums => Difference::Delta { from, delta },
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
        Self { index, whole: whole.into(), sums, difference, footprint }
    }
}

/// A rank's one copy of its boxes. Each publish is compared with it, and brings it up to date.
pub(super) struct Snapshot<Memory> {
    memory: Memory,
    extents: Range<u32>,
    deltas: bool,
    /// The checksums of each extent that has been filled or compared, unless its last comparison didn't finish.
    sums: BTreeMap<u32, Checksums>,
    /// Those that were filled with gaps, and haven't been compared since.
    with_gaps: BTreeSet<u32>,
    fill: Option<Fill>,
    /// Present if it refuses a step that has diverged.
    pub judge: Option<Judge>,
    /// The extents that aren't handed on until they are judged.
    suspects: Mutex<Vec<(Packed, Suspect)>>,
    /// The last update's suspects, or why it has kept them back.
    case: Result<Option<Case>>,
}

impl<Memory: WriterMemory> Snapshot<Memory> {
    pub fn new(memory: Memory, extents: Range<u32>, deltas: bool, fill: Option<Fill>) -> Self {
        let (sums, with_gaps, judge, suspects) = Default::default();
        Self { memory, extents, deltas, sums, with_gaps, fill, judge, suspects, case: Ok(None) }
    }

    pub fn inlet(&self) -> Arc<dyn Inlet> {
        self.memory.inlet()
    }

    /// Refuses arrays that don't fit their shards.
    pub fn check(&self, arrays: &Memory::Arrays<'_>) -> Result<()> {
        self.memory.check(arrays)
    }

    /// Makes the snapshot equal to the arrays, and hands each extent to `ready` as soon as it is.
    ///
    /// The fill gets one `impatience`, and [judging](Self::judge) another.
    pub async fn update<Impatience: Future>(
        &mut self,
        arrays: &Memory::Arrays<'_>,
        impatience: impl Fn() -> Impatience,
        ready: impl Fn(Packed) + Sync,
    ) -> Result<ReplicaSums> {
        let (mut sluice, mut first) = (Sluice::new(ready), pin!(impatience().fuse()));
        let all = self.extents.clone().collect();
        let unfilled = self.compare_as_filled(arrays, all, first.as_mut(), &mut sluice).await?;
        self.compare(arrays, unfilled, &|packed| sluice.pass(packed))?;
        self.judge(impatience()).await?.into_iter().for_each(|packed| sluice.pass(packed));
        sluice.drain(first).await;
        self.memory.replica_sums(arrays)
    }

    /// Gives the suspects, unless they couldn't be judged: see [`Self::take_case`]. Their bytes then excuse nothing later.
    async fn judge(&mut self, impatience: impl Future) -> Result<Vec<Packed>> {
        let (held, suspects): (Vec<Packed>, Vec<_>) = self.suspects.get_mut().drain(..).unzip();
        let Some(judge) = &mut self.judge else { return Ok(held) };
        let judge =
            Judge { are_trained_finite: std::mem::take(&mut judge.are_trained_finite), ..judge.clone() };
        if held.is_empty() {
            return Ok(held);
        }
        let sums = Vec::from_iter(held.iter().filter_map(|packed| self.sums.remove_entry(&packed.index)));
        let mut case = Case::new(judge, suspects);
        match Box::pin(case.judge(impatience)).await {
            Ok(()) => {
                self.sums.extend(sums);
                self.case = Ok(Some(case));
                Ok(held)
            }
            Err(error) if error.code == ErrorCode::Diverged => Err(error),
            Err(error) => {
                self.case = Err(error);
                Ok(Vec::new())
            }
        }
    }

    /// Fails if the last update has kept back an infinity that it couldn't judge.
    pub fn take_case(&mut self) -> Result<Option<Case>> {
        std::mem::replace(&mut self.case, Ok(None))
    }

    /// While the snapshot is being filled, it compares each extent as that arrives. It stops the fill when `impatience`
    /// ends. It also stops it if a sample of the extents gives no delta, as after a trainer has started on other
    /// weights. It gives the extents that are left.
    async fn compare_as_filled(
        &mut self,
        arrays: &Memory::Arrays<'_>,
        mut left: BTreeSet<u32>,
        mut impatience: Pin<&mut impl Future>,
        sluice: &mut Sluice<impl Fn(Packed) + Sync>,
    ) -> Result<BTreeSet<u32>> {
        if let Some(mut fill) = self.fill.take() {
            let (mut compared, mut deltas) = (0, 0);
            while !left.is_empty() && (deltas > 0 || compared < fill.sample) {
                let filled = tokio::select! {
                    biased;
                    true = sluice.release_one() => continue,
                    filled = fill.next() => filled,
                    _ = &mut impatience => Vec::new(),
                };
                if filled.is_empty() {
                    break;
                }
                let extents = BTreeSet::from_iter(filled.iter().map(|filled| filled.index));
                left.retain(|index| !extents.contains(index));
                compared += self.note_filled(filled, sluice);
                deltas += self.compare(arrays, extents, &|packed| sluice.pass(packed))?;
            }
            self.note_filled(fill.stop(), sluice);
        }
        Ok(left)
    }

    /// Counts those that have got their bytes.
    fn note_filled(&mut self, filled: Vec<Filled>, sluice: &mut Sluice<impl Fn(Packed)>) -> usize {
        let before = self.sums.len();
        for Filled { index, sums, origin, has_gaps } in filled {
            self.with_gaps.extend(has_gaps.then_some(index));
            self.sums.extend(sums.map(|sums| (index, sums)));
            origin.into_iter().for_each(|storing| sluice.expect(index, storing));
        }
        self.sums.len() - before
    }

    /// Counts the deltas that it has made.
    fn compare(
        &mut self,
        arrays: &Memory::Arrays<'_>,
        extents: BTreeSet<u32>,
        ready: &(impl Fn(Packed) + Sync),
    ) -> Result<usize> {
        let (deltas, screens, count) = (self.deltas, self.judge.is_some(), AtomicUsize::new(0));
        let (known, unknown): (Vec<_>, Vec<_>) =
            extents.into_iter().partition(|index| self.sums.contains_key(index));
        let (with_gaps, known) = known.into_iter().partition(|index| self.with_gaps.remove(index));
        for (extents, has_bytes, has_old) in
            [(unknown, false, false), (with_gaps, true, false), (known, true, true)]
        {
            if extents.is_empty() {
                continue;
            }
            let sums = extents.iter().filter_map(|index| self.sums.remove_entry(index));
            let sums = Mutex::new(BTreeMap::from_iter(sums));
            let update = Update { has_old, wants_delta: has_bytes && deltas, screens };
            self.memory.compare(arrays, &extents, update, &|compared| {
                let before = sums.lock().insert(compared.index, compared.updated.sums.clone());
                let non_finite = compared.updated.non_finite;
                let excused_by = (non_finite == NonFinite::Old).then(|| before.clone()).flatten();
                let packed = Packed::new(compared, before, deltas);
                count.fetch_add(matches!(packed.difference, Difference::Delta { .. }).into(), Relaxed);
                if non_finite != NonFinite::Absent {
                    let excused_by = excused_by.filter(|_| packed.difference != Difference::Unknown);
                    let suspect = Suspect { index: packed.index, whole: packed.whole.clone(), excused_by };
                    return self.suspects.lock().push((packed, suspect));
                }
                ready(packed);
            })?;
            self.sums.extend(sums.into_inner());
        }
        Ok(count.into_inner())
    }
}

#[cfg(test)]
mod tests {
    use reshard_base::Error;
    use reshard_plan::Summed;
    use std::{
        future::pending,
        panic::{AssertUnwindSafe, catch_unwind},
    };

    use tokio::{
        sync::mpsc,
        time::{Duration, Instant, sleep},
    };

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
            extents: &[u32],
            update: Update,
            ready: &(dyn Fn(Compared) + Sync),
        ) -> Result<()> {
            let old = std::mem::replace(&mut self.0, new);
            let (sums, old_sums, delta) =
                (sums_of(new), vec![old.into()], update.wants_delta.then(|| Summed::new(vec![old, new])));
            let updated =
                Updated { sums, delta, old_sums, lanes: 1, changed: None, non_finite: NonFinite::Absent };
            ready(Compared {
                index: extents[0],
                updated,
                whole: Box::new(Pages::new(reshard_memory::Memory::private(1)?)),
            });
            assert!(new != PANICS, "a panic on purpose");
            (new != FAILS).then_some(()).ok_or_else(|| Error::invalid("a failure on purpose"))
        }

        fn replica_sums(&self, _: &u8) -> Result<ReplicaSums> {
            Ok(ReplicaSums::default())
        }

        fn inlet(&self) -> Arc<dyn Inlet> {
            unreachable!("these tests fill nothing")
        }
    }

    fn snapshot(deltas: bool) -> Snapshot<Byte> {
        Snapshot::new(Byte(0), 0..1, deltas, None)
    }

    fn update(
        snapshot: &mut Snapshot<Byte>,
        value: u8,
        ready: impl Fn(Packed) + Sync,
    ) -> Result<ReplicaSums> {
        snapshot.update(&value, pending::<()>, ready).now_or_never().unwrap()
    }

    fn write(snapshot: &mut Snapshot<Byte>, value: u8) -> Difference {
        let difference = Mutex::new(None);
        update(snapshot, value, |packed| *difference.lock() = Some(packed.difference)).unwrap();
        difference.into_inner().unwrap()
    }

    fn sums_of(byte: u8) -> Checksums {
        Checksums::new(vec![byte.into()], u64::from(byte).into())
    }

    fn delta(old: u8, new: u8) -> Difference {
        Difference::Delta { from: sums_of(old), delta: Summed::new(vec![old, new]) }
    }

    #[test]
    fn deltas_follow_the_first_update_unless_they_are_off() {
        let [mut with, mut without] = [true, false].map(snapshot);
        assert_eq!(
            [1, 2, 3].map(|value| write(&mut with, value)),
            [Difference::Unknown, delta(1, 2), delta(2, 3)]
        );
        assert_eq!([1, 2].map(|value| write(&mut without, value)), [const { Difference::Whole }; 2]);
    }

    #[test]
    fn bytes_that_were_damaged_between_publishes_give_no_delta() {
        let mut snapshot = snapshot(true);
        write(&mut snapshot, 1);
        snapshot.memory.0 ^= 4;
        assert_eq!([2, 3].map(|value| write(&mut snapshot, value)), [Difference::Unknown, delta(2, 3)]);
    }

    /// How many of its 9 seconds a publish waits for the third extent, after two with this checksum have come in turn.
    async fn seconds_waited(sum: u8) -> u64 {
        let ((sender, filled), began) = (mpsc::unbounded_channel(), Instant::now());
        let fill = |index| _ = sender.send(Filled::new(index, Some(sums_of(sum))));
        fill(0);
        let mut snapshot =
            Snapshot { memory: Byte(1), extents: 0..3, fill: Some(Fill::of(filled)), ..snapshot(true) };
        let ready = |packed: Packed| _ = (packed.index == 0).then(|| fill(1));
        snapshot.update(&1, || sleep(Duration::from_secs(9)), ready).await.unwrap();
        assert_eq!(snapshot.sums.len(), 3);
        began.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn a_publish_waits_for_a_fill_only_if_its_sample_gives_a_delta() {
        assert_eq!([seconds_waited(1).await, seconds_waited(2).await], [9, 0]);
    }

    #[test]
    fn an_update_that_did_not_finish_leaves_no_base() {
        for value in [FAILS, PANICS] {
            let mut snapshot = snapshot(true);
            write(&mut snapshot, 1);
            assert!(!matches!(
                catch_unwind(AssertUnwindSafe(|| update(&mut snapshot, value, drop))),
                Ok(Ok(_))
            ));
            assert_eq!(write(&mut snapshot, 2), Difference::Unknown);
        }
    }
}
