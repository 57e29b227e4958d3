//! Reads a long range as many short ones at once.

use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, stream, stream::BoxStream};
use reshard_base::{Error, Result};
use tokio_util::task::AbortOnDropHandle;

/// S3 gives one connection about 100 MB/s, so it takes many to fill a link. Together these bound the memory.
const RANGE_BYTES: u64 = 8 << 20;
const RANGES_IN_FLIGHT: usize = 32;

/// The bytes of `range`, in order. Each `read` is a task, so it goes on while the caller is busy.
pub fn in_parallel<F>(
    range: Range<u64>,
    read: impl Fn(Range<u64>) -> F + Send + 'static,
) -> BoxStream<'static, Result<Bytes>>
where
    F: Future<Output = Result<Bytes>> + Send + 'static,
{
    let end = range.end;
    stream::iter(range.step_by(RANGE_BYTES as usize))
        .map(move |start| AbortOnDropHandle::new(tokio::spawn(read(start..end.min(start + RANGE_BYTES)))))
        .buffered(RANGES_IN_FLIGHT)
        .map(|joined| joined.map_err(|error| Error::unavailable(error.to_string()))?)
        .boxed()
}
