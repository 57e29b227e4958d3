//! Reads a long range as many short ones at once.

use futures::{Stream, StreamExt, stream};
use tokio_util::task::AbortOnDropHandle;

/// The length of a request that spends its time on bytes, and not on waiting for the first.
pub const RANGE_BYTES: u64 = 8 << 20;
/// S3 gives one connection about 100 MB/s, so it takes many to fill a link.
const RANGES_IN_FLIGHT: usize = 32;

/// Runs a bounded number of reads at once, and gives their results in order. They go on while the caller is busy.
pub fn read_ahead<T: Send + 'static>(
    reads: impl Iterator<Item = impl Future<Output = T> + Send + 'static>,
) -> impl Stream<Item = T> {
    stream::iter(reads)
        .map(|read| AbortOnDropHandle::new(tokio::spawn(read)))
        .buffered(RANGES_IN_FLIGHT)
        .map(|joined| joined.expect("a read ends early only by a panic"))
}
