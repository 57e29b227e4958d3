//! An extent or a delta on its way in, from a writer or from another store, and the checks of its bytes.

use reshard_base::{Error, Result, checksum};
use reshard_memory::Buffer;
use reshard_net::Connection;
use reshard_plan::{CHUNK_BYTES, Delta};
use reshard_proto::{Durability, Seal, chain::Link};
use tokio_util::task::task_tracker::TaskTrackerToken;

use crate::parity::Tail;

/// An extent that a writer offers.
pub struct Offer {
    /// Orders the extents that wait.
    pub turn: u32,
    /// Whether the writer has no other store left, and so waits for a slow disk.
    pub insists: bool,
    /// What its bytes must be.
    pub seal: Seal,
    /// How it must be kept.
    pub durability: Durability,
}

/// The memory of an extent that isn't saved yet.
pub(super) struct Arrival {
    pub buffer: Buffer,
    /// Counts it among the arrivals whose memory others wait for.
    pub counted: TaskTrackerToken,
    /// The tail of its file, if it is a whole extent that goes to the disk.
    pub tail: Option<Tail>,
}

/// Fills the buffer, and adds each chunk to the checksums and to the tail while it is still in the cache.
pub(super) async fn read_chunks(connection: &mut Connection, arrival: &mut Arrival) -> Result<Vec<u64>> {
    let mut sums = Vec::new();
    for chunk in arrival.buffer.chunks_mut(CHUNK_BYTES) {
        connection.read_payload(chunk).await?;
        if let Some(tail) = &mut arrival.tail {
            tail.add(sums.len() * CHUNK_BYTES, chunk);
        }
        sums.push(checksum(chunk));
    }
    Ok(sums)
}

pub(super) fn check_arrival(seal: &Seal, sums: &[u64]) -> Result<()> {
    match seal.sums == sums {
        true => Ok(()),
        false => Err(Error::unavailable(format!("{} was damaged on its way", seal.id))),
    }
}

/// Checks all that can be checked without the base.
pub(super) fn check_delta(link: &Link, delta: &[u8]) -> Result<()> {
    if checksum(delta) != link.sum {
        return Err(Error::unavailable(format!("the delta of {} was damaged on its way", link.seal.id)));
    }
    if Delta::parse(delta)?.extent_len() != link.seal.len as usize {
        return Err(Error::invalid(format!("the delta of {} is for another length", link.seal.id)));
    }
    Ok(())
}
