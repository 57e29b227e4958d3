//! Sharing out a view's pieces among threads.

use std::thread;

use parking_lot::Mutex;
use reshard_plan::PatchPlan;

/// A view gets a thread for each this many bytes, which take far longer to sum than a thread takes to start.
const BYTES_PER_THREAD: u64 = 32 << 20;
/// Patches are verified on a thread for each this many of their bytes, which take about a millisecond.
const PATCH_BYTES_PER_THREAD: u64 = 256 << 10;
/// A spill file is read on a thread for each this many bytes at a time.
const READ_BYTES_PER_THREAD: usize = 2 << 20;
/// A view's pieces are shared out in about this many stretches for each thread, so that the threads finish together.
const STRETCHES_PER_THREAD: usize = 32;
/// Several readers usually share a host, and a few threads each use up its memory's bandwidth.
const USUAL_THREADS: u64 = 4;
/// A large view gets more, since its reader may have the host to itself.
const BYTES_PER_FURTHER_THREAD: u64 = 128 << 20;
const MAX_THREADS: usize = 8;

/// How many threads work on one view, the caller's included.
#[derive(Clone, Copy)]
pub(crate) struct Threads(usize);

impl Threads {
    pub fn for_view(bytes: u64, available: usize) -> Self {
        let wanted = (bytes / BYTES_PER_THREAD).min(USUAL_THREADS).max(bytes / BYTES_PER_FURTHER_THREAD);
        Self((wanted as usize).min(available).clamp(1, MAX_THREADS))
    }

    /// Those of them that are worth starting for so many bytes of patches.
    pub fn for_patches(self, bytes: u64) -> Self {
        Self(((bytes / PATCH_BYTES_PER_THREAD) as usize).clamp(1, self.0))
    }

    /// Those of them that are worth starting to read so many bytes of a file.
    pub fn for_reading(self, bytes: usize) -> Self {
        Self((bytes / READ_BYTES_PER_THREAD).clamp(1, self.0))
    }

    /// No more of them than there are items to work on.
    pub fn at_most(self, items: usize) -> Self {
        Self(items.clamp(1, self.0))
    }

    pub fn for_each<T>(self, items: impl Iterator<Item = T> + Send, work: impl Fn(T) + Sync) {
        let items = Mutex::new(items);
        let take_turns = || std::iter::from_fn(|| items.lock().next()).for_each(&work);
        thread::scope(|scope| {
            // Where a thread can't be started, the others do its share.
            (1..self.0).for_each(|_| drop(thread::Builder::new().spawn_scoped(scope, take_turns)));
            take_turns();
        });
    }

    /// Runs `work` once for each thread.
    pub fn each(self, work: impl Fn() + Sync) {
        self.for_each(0..self.0, |_| work());
    }

    /// Works on one item for each piece. A thread takes pieces that lie side by side in memory, so that what the
    /// processor fetches beyond the ends of one piece's short runs is of use to the next.
    pub fn for_each_piece<T: Send>(
        self,
        plan: &PatchPlan,
        items: &mut [T],
        work: impl Fn(usize, &mut T) + Sync,
    ) {
        let mut items: Vec<_> = items.iter_mut().map(Some).collect();
        let take = |&piece: &usize| (piece, items[piece].take().expect("each piece comes once"));
        let mut ordered: Vec<_> = plan.memory_order().iter().map(take).collect();
        let len = ordered.len() / (STRETCHES_PER_THREAD * self.0) + 1;
        self.for_each(ordered.chunks_mut(len), |stretch| {
            stretch.iter_mut().for_each(|(piece, item)| work(*piece, item))
        });
    }

    /// The results for the numbers below `count`, in order.
    pub fn map<T: Clone + Default + Send>(self, count: usize, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
        let mut results = vec![T::default(); count];
        self.for_each(results.iter_mut().enumerate(), |(number, result)| *result = work(number));
        results
    }
}
