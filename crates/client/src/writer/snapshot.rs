//! A rank's one copy of its boxes. Each publish is compared with it, and brings it up to date.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
};

use futures::future::join_all;
use parking_lot::Mutex;
use reshard_base::Result;
use reshard_memory::Memory;
use reshard_net::Connection;
use reshard_plan::{Layout, ReplicaSums, SnapshotPlan, Sources, Updated};
use reshard_proto::{Footprint, message::Body};
use reshard_session::Environment;

/// A rank gets one thread for each so many bytes, since the ranks of a host usually share a few cores.
const BYTES_PER_THREAD: u64 = 512 << 20;
/// More threads than this only wait for memory.
const MAX_THREADS: usize = 16;

/// One extent's bytes. They never change while an upload has them.
pub(super) struct Pages {
    memory: Memory,
    /// The sends that have begun and not ended well. The kernel may still read the pages for them.
    loans: AtomicUsize,
}

impl Pages {
    fn new(memory: Memory) -> Arc<Self> {
        Arc::new(Self { memory, loans: AtomicUsize::new(0) })
    }

    pub fn len(&self) -> usize {
        self.memory.len()
    }

    /// Sends the whole extent.
    pub async fn send(&self, connection: &mut Connection) -> Result<()> {
        self.loans.fetch_add(1, Relaxed);
        connection.lend(&Body::Full, &self.memory).await?;
        self.loans.fetch_sub(1, Relaxed);
        Ok(())
    }

    /// Gives the bytes for writing. If anything may still read them, it leaves them to that and gives a copy.
    fn make_mut(pages: &mut Arc<Self>) -> Result<&mut [u8]> {
        if Arc::get_mut(pages).is_none_or(|pages| *pages.loans.get_mut() > 0) {
            let mut copy = Memory::private(pages.len())?;
            copy.copy_from_slice(&pages.memory);
            *pages = Self::new(copy);
        }
        Ok(&mut Arc::get_mut(pages).expect("nothing else has these pages").memory)
    }
}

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
    pub pages: Arc<Pages>,
    pub sums: Vec<u64>,
    pub difference: Difference,
    /// It has no stored bytes yet.
    pub footprint: Footprint,
}

/// The snapshot of one extent.
struct Slot {
    index: u32,
    pages: Arc<Pages>,
    /// The checksums of the pages. It is `None` before the first update, and after one that didn't finish.
    sums: Option<Vec<u64>>,
}

impl Slot {
    /// `write` gets the bytes, and whether to compare with them.
    fn update(
        &mut self,
        deltas: bool,
        write: impl FnOnce(&mut [u8], bool) -> Result<Updated>,
    ) -> Result<Packed> {
        let before = self.sums.take();
        let Updated { sums, delta, old_sums, lanes, changed } =
            write(Pages::make_mut(&mut self.pages)?, deltas && before.is_some())?;
        self.sums = Some(sums.clone());
        let difference = match (before, delta) {
            (Some(from), Some(delta)) if from == old_sums => Difference::Delta { from, delta },
            // That delta would lead every reader that has the true old bytes to wrong new ones.
            (Some(_), Some(_)) => {
                tracing::warn!(
                    "the snapshot of extent {} was damaged in memory, so it is sent whole",
                    self.index
                );
                Difference::Unknown
            }
            (None, _) if deltas => Difference::Unknown,
            _ => Difference::Whole,
        };
        let changed = changed.filter(|_| difference != Difference::Unknown);
        let compared = changed.map_or(0, |_| lanes);
        let footprint =
            Footprint { stored_bytes: 0, elements: lanes, compared, changed: changed.unwrap_or(0) };
        Ok(Packed { index: self.index, pages: self.pages.clone(), sums, difference, footprint })
    }
}

pub(super) struct Snapshot {
    layout: Arc<Layout>,
    plan: SnapshotPlan,
    deltas: bool,
    threads: usize,
    slots: Vec<Slot>,
}

impl Snapshot {
    /// Takes all its page faults now, so that the first publish takes none.
    pub async fn new(
        environment: &Environment,
        layout: Arc<Layout>,
        rank: u32,
        plan: SnapshotPlan,
        deltas: bool,
    ) -> Result<Self> {
        // A snapshot that can't fit is refused here, though each of its extents would.
        drop(Memory::private(plan.bytes() as usize)?);
        let slot = |index| {
            let pages = Pages::new(Memory::private(layout.extent(index).len as usize)?);
            Ok(Slot { index, pages, sums: None })
        };
        let slots = layout.extents_of(rank).map(slot).collect::<Result<Vec<_>>>()?;
        let wanted = (plan.bytes() / BYTES_PER_THREAD) as usize;
        let threads = wanted.min(environment.threads()).clamp(1, MAX_THREADS);
        let populate = |share: &[Slot]| {
            let share: Vec<_> = share.iter().map(|slot| slot.pages.clone()).collect();
            environment.blocking(move || share.into_iter().for_each(|pages| pages.memory.populate()))
        };
        join_all(slots.chunks(slots.len().div_ceil(threads).max(1)).map(populate)).await;
        Ok(Self { layout, plan, deltas, threads, slots })
    }

    /// Refuses arrays that don't fit their shards.
    pub fn check(&self, sources: &Sources<'_>) -> Result<()> {
        self.plan.check(sources)
    }

    /// Makes the snapshot equal to the arrays, and hands each extent to `ready` as soon as it is.
    pub fn update(&mut self, sources: &Sources<'_>, ready: impl Fn(Packed) + Sync) -> Result<ReplicaSums> {
        let (layout, plan, deltas) = (&*self.layout, &self.plan, self.deltas);
        for_each_on_threads(self.threads, self.slots.iter_mut(), |slot| {
            let index = slot.index;
            ready(slot.update(deltas, |bytes, compare| plan.update(layout, index, sources, bytes, compare))?);
            Ok(())
        })?;
        let extents: Vec<&[u8]> = self.slots.iter().map(|slot| &*slot.pages.memory).collect();
        self.plan.replica_sums(sources, &extents)
    }
}

/// Works through `items` in their order, on this thread and `threads - 1` others.
fn for_each_on_threads<T>(
    threads: usize,
    items: impl Iterator<Item = T> + Send,
    work: impl Fn(T) -> Result<()> + Sync,
) -> Result<()> {
    let items = Mutex::new(items);
    let run = || std::iter::from_fn(|| items.lock().next()).try_for_each(&work);
    thread::scope(|scope| {
        // If the system has no more threads to give, the others do their share.
        let helpers: Vec<_> =
            (1..threads).filter_map(|_| thread::Builder::new().spawn_scoped(scope, run).ok()).collect();
        run()?;
        helpers
            .into_iter()
            .try_for_each(|helper| helper.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    })
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use reshard_base::Error;

    use super::*;

    fn slot() -> Slot {
        Slot { index: 0, pages: Pages::new(Memory::private(1).unwrap()), sums: None }
    }

    /// The one byte stands for its checksum, and a delta is the old byte and the new.
    fn write(slot: &mut Slot, deltas: bool, value: u8) -> Packed {
        let write = |bytes: &mut [u8], compare: bool| {
            let old = std::mem::replace(&mut bytes[0], value);
            Ok(Updated {
                sums: vec![value.into()],
                delta: compare.then(|| vec![old, value]),
                old_sums: vec![old.into()],
                lanes: 1,
                changed: None,
            })
        };
        slot.update(deltas, write).unwrap()
    }

    fn delta(old: u8, new: u8) -> Difference {
        Difference::Delta { from: vec![old.into()], delta: vec![old, new] }
    }

    #[test]
    fn one_buffer_serves_with_deltas_and_without() {
        let (mut with, mut without) = (slot(), slot());
        let addresses = [&with, &without].map(|slot| slot.pages.memory.as_ptr());
        let differences = [1, 2, 3].map(|value| write(&mut with, true, value).difference);
        assert_eq!(differences, [Difference::Unknown, delta(1, 2), delta(2, 3)]);
        assert_eq!(
            [1, 2].map(|value| write(&mut without, false, value).difference),
            [const { Difference::Whole }; 2]
        );
        assert_eq!([&with, &without].map(|slot| slot.pages.memory.as_ptr()), addresses);
    }

    #[test]
    fn pages_that_an_upload_still_has_are_left_alone() {
        let mut slot = slot();
        let uploading = write(&mut slot, true, 1);
        let next = write(&mut slot, true, 2);
        assert_eq!((uploading.pages.memory[0], next.pages.memory[0], next.difference), (1, 2, delta(1, 2)));
    }

    #[test]
    fn pages_that_a_cancelled_send_has_lent_are_left_alone() {
        let mut slot = slot();
        write(&mut slot, true, 1).pages.loans.fetch_add(1, Relaxed);
        let lent = slot.pages.memory.as_ptr();
        assert_eq!(write(&mut slot, true, 2).difference, delta(1, 2));
        assert_ne!(slot.pages.memory.as_ptr(), lent);
    }

    #[test]
    fn bytes_that_were_damaged_between_publishes_give_no_delta() {
        let mut slot = slot();
        write(&mut slot, true, 1);
        Pages::make_mut(&mut slot.pages).unwrap()[0] ^= 4;
        assert_eq!(write(&mut slot, true, 2).difference, Difference::Unknown);
        assert_eq!(write(&mut slot, true, 3).difference, delta(2, 3));
    }

    #[test]
    fn an_update_that_did_not_finish_leaves_no_base() {
        for panics in [false, true] {
            let mut slot = slot();
            write(&mut slot, true, 1);
            let fail = |bytes: &mut [u8], _| {
                bytes[0] = 9;
                assert!(!panics, "a panic on purpose");
                Err(Error::invalid("a failure on purpose"))
            };
            assert!(!matches!(catch_unwind(AssertUnwindSafe(|| slot.update(true, fail))), Ok(Ok(_))));
            assert_eq!(write(&mut slot, true, 2).difference, Difference::Unknown);
        }
    }

    #[test]
    fn threads_do_each_item_once_and_report_a_failure() {
        let mut counts = [0; 100];
        let count = |count: &mut u8| {
            *count += 1;
            Ok(())
        };
        for_each_on_threads(4, counts.iter_mut(), count).unwrap();
        assert_eq!(counts, [1; 100]);
        let fail_one = |item| if item == 50 { Err(Error::full("no room")) } else { Ok(()) };
        assert_eq!(for_each_on_threads(4, 0..100, fail_one), Err(Error::full("no room")));
    }
}
