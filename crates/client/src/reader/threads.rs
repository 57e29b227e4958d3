//! Sharing out a view's pieces among threads.

use std::thread;

use parking_lot::Mutex;

/// A view gets a thread for each this many bytes, which take far longer to sum than a thread takes to start.
const BYTES_PER_THREAD: u64 = 32 << 20;
/// Several readers usually share a host, and a few threads each use up its memory's bandwidth.
const MAX_THREADS: usize = 4;

/// How many threads work on one view, the caller's included.
#[derive(Clone, Copy)]
pub(super) struct Threads(usize);

impl Threads {
    pub fn for_view(bytes: u64, available: usize) -> Self {
        Self(((bytes / BYTES_PER_THREAD) as usize).min(available).clamp(1, MAX_THREADS))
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

    /// The results for the numbers below `count`, in order.
    pub fn map<T: Clone + Default + Send>(self, count: usize, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
        let mut results = vec![T::default(); count];
        self.for_each(results.iter_mut().enumerate(), |(number, result)| *result = work(number));
        results
    }
}
