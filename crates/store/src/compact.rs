//! Keeping chains short, by writing a recent state whole. `journal/chain-length.md` has the measurements.
//!
//! Every so many deltas of a chain, one is a *mark*, and a chain is folded once a mark is among the deltas that may
//! be folded. Marks follow from what the files say, so a restart or a hand-over neither misses nor bunches them.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use parking_lot::Mutex;
use reshard_base::Error;
use reshard_proto::{
    ExtentId,
    chain::{Link, State},
};
use tokio::sync::Notify;

use super::{
    Store,
    chain::Chain,
    copy::ExtentCopy,
    fault::Fault,
    header::Header,
    index::{Index, RECENT_DELTAS},
    share::Share,
};

/// How many deltas lie between two marks, if they are short.
const CHAIN_LENGTH: u32 = 32;
/// The fewest deltas between two marks. Long deltas have marks closer together, so that they never add up to much
/// more than their base.
const MIN_CHAIN_LENGTH: u32 = 4;
/// A chain with this many deltas takes no more until it is folded.
pub(super) const MAX_CHAIN_LENGTH: usize = 2 * CHAIN_LENGTH as usize;
/// Compaction gets one part in this many of a busy store's time.
const SHARE_ONE_IN: u32 = 3;
/// The longest that it gives way to live traffic, for each extent.
const YIELDS_AT_MOST: Duration = Duration::from_secs(1);
/// 2³² over the golden ratio. Its multiples spread evenly, whichever indices a store holds.
const GOLDEN: u32 = 0x9e37_79b9;

#[derive(Default)]
pub(super) struct Compaction {
    /// The heads of the chains that have a mark.
    due: Mutex<BTreeSet<State>>,
    wake: Notify,
    /// Those that couldn't be folded. They wait for their next delta, or for something to be freed.
    stuck: Mutex<BTreeSet<State>>,
    /// One chain is folded at a time, which bounds the memory and the reserve of disk that folding takes.
    turn: tokio::sync::Mutex<()>,
}

impl Compaction {
    pub fn note_growth(&self, chain: &Chain) {
        if has_mark(&chain.deltas) {
            self.due.lock().insert(chain.head().state());
            self.wake.notify_one();
        }
    }

    pub fn note_frees(&self) {
        let mut stuck = std::mem::take(&mut *self.stuck.lock());
        if !stuck.is_empty() {
            self.due.lock().append(&mut stuck);
            self.wake.notify_one();
        }
    }
}

fn is_mark(link: &Link) -> bool {
    let deltas_per_extent = (link.seal.len / link.len.max(1)).clamp(MIN_CHAIN_LENGTH, CHAIN_LENGTH);
    let period = 1 << deltas_per_extent.ilog2();
    let phase = link.seal.id.index.wrapping_mul(GOLDEN) >> (u32::BITS - CHAIN_LENGTH.ilog2());
    link.count.wrapping_add(phase).is_multiple_of(period)
}

fn has_mark(deltas: &[Arc<ExtentCopy>]) -> bool {
    deltas.iter().filter_map(|delta| delta.link.as_ref()).any(is_mark)
}

/// The part of a chain to make a base of, and how much disk that frees.
struct Fold {
    chain: Chain,
    credit_bytes: u64,
}

impl Fold {
    /// The new base is the oldest recent state that is still listed, so that one base serves all retained versions.
    /// It is never the head, whose publish may not be committed.
    fn plan(index: &Index, head: State) -> Option<Self> {
        let mut chain = index.chain(head)?;
        let length = chain.deltas.len();
        let is_listed: Vec<_> = chain.copies().map(|copy| index.is_listed(copy.seal.id)).collect();
        let mut recent = length.saturating_sub(RECENT_DELTAS)..length;
        let folded = recent.find(|place| is_listed[*place]).or(length.checked_sub(1))?;
        chain.deltas.truncate(folded);
        let frees_old_base = !is_listed[..folded].contains(&true);
        let credit_bytes = chain.base.file.get().filter(|_| frees_old_base).map_or(0, |file| file.bytes());
        (has_mark(&chain.deltas) || length >= MAX_CHAIN_LENGTH).then_some(Self { chain, credit_bytes })
    }
}

impl Store {
    /// Folds the chains that are due, in the pauses between syncs or else in its share of the time.
    pub(super) async fn keep_compacting(self: Arc<Self>) {
        let share = Share::new(SHARE_ONE_IN, YIELDS_AT_MOST);
        loop {
            self.compaction.wake.notified().await;
            self.traffic.lull_or(YIELDS_AT_MOST).await;
            let due = std::mem::take(&mut *self.compaction.due.lock());
            let mut failed: Option<(ExtentId, Error)> = None;
            for head in due.into_iter().rev() {
                let is_due = self.is_due(head);
                // Damage is counted and logged where it is found.
                if is_due
                    && let Err(Fault::Failed(error)) = share.run(&self.traffic, self.compact(head)).await
                {
                    self.compaction.stuck.lock().insert(head);
                    failed = Some((head.id, error));
                }
            }
            if let Some((id, error)) = failed {
                tracing::warn!(%error, "can't compact the chain of {id}, and will try again");
            }
        }
    }

    /// Once a later delta has come and this one's version is freed, the later one speaks for the chain.
    fn is_due(&self, head: State) -> bool {
        let index = self.index.lock();
        index.is_listed(head.id) && Fold::plan(&index, head).is_some()
    }

    /// Folds the chain that ends in `head`, if it is due.
    pub(super) async fn compact(self: &Arc<Self>, head: State) -> Result<(), Fault> {
        let _turn = self.compaction.turn.lock().await;
        let Some(Fold { chain, credit_bytes }) = Fold::plan(&self.index.lock(), head) else { return Ok(()) };
        let seal = chain.head().seal.clone();
        // A chain that is only in memory stays there.
        let in_memory = if chain.head().is_on_disk() { None } else { Some(self.buffer_for(&seal).await?) };
        self.blocking(move |store| {
            let base = match in_memory {
                Some(mut arrival) => {
                    chain.read(&store.index, |rebuilder| rebuilder.fill(0, &mut arrival.buffer))?;
                    ExtentCopy::of_whole(seal, arrival.buffer)
                }
                None => store.write_base(&chain, credit_bytes)?,
            };
            drop(chain);
            let mut index = store.index.lock();
            // A stopping store has listed the copies to save, and this one wouldn't be among them.
            if base.is_on_disk() || store.check_running().is_ok() {
                index.insert(base)?;
            }
            index.collect();
            Ok(())
        })
        .await
    }

    /// Writes a chain's head as a whole file, and reads it back, since the old files go on its word.
    fn write_base(&self, chain: &Chain, credit_bytes: u64) -> Result<Arc<ExtentCopy>, Fault> {
        let seal = &chain.head().seal;
        let mut buffer = self.reading.extent_buffer(seal)?;
        let bytes = &mut buffer[..seal.len as usize];
        chain.read(&self.index, |rebuilder| rebuilder.fill(0, bytes))?;
        let file = self.files.write(&Header::of_extent(seal), bytes, credit_bytes)?;
        if let Err(fault) = file.verify(seal) {
            file.never_reuse();
            file.free();
            return Err(Error::unavailable(Error::from(fault).message).into());
        }
        Ok(ExtentCopy::of_file(seal.clone(), None, file, true))
    }
}

#[cfg(test)]
mod tests {
    use reshard_base::Hash;
    use reshard_proto::Seal;

    use super::*;

    fn link(index: u32, count: u32, percent: u32) -> Link {
        let id = ExtentId { publish: Default::default(), index };
        let seal = Seal { id, len: 100 << 10, sums: Vec::new() };
        Link { seal, parent: State { id, digest: Hash::of(&[]) }, count, len: percent << 10, sum: 0 }
    }

    #[test]
    fn each_version_marks_a_small_part_of_a_stores_extents() {
        // A store holds runs of neighbours, or one extent in so many.
        for stride in [1, 2, 16, 17, 32] {
            for count in 1..=CHAIN_LENGTH {
                let marks = (0..272).filter(|place| is_mark(&link(place * stride, count, 1))).count();
                assert!(marks <= 2 * 272 / CHAIN_LENGTH as usize, "{marks} at {count}, stride {stride}");
            }
        }
    }

    #[test]
    fn long_deltas_are_folded_sooner() {
        for (percent, marks) in [(0, 2), (2, 2), (5, 4), (10, 8), (50, 16)] {
            assert_eq!((1..=64).filter(|count| is_mark(&link(7, *count, percent))).count(), marks);
        }
    }
}
