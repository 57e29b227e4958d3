//! Receiving an extent or its deltas uncut, as owners and keepers do.

use std::sync::Arc;

use bytes::Bytes;
use reshard_base::{Error, Result};
use reshard_memory::Pool;
use reshard_net::Connection;
use reshard_plan::{CHUNK_BYTES, Layout};
use reshard_proto::{Located, Seal, message::Hop};
use reshard_source::Resident;

/// The bytes that follow these hops, unless they are too many for their extent.
pub(crate) fn bytes_of_deltas(hops: &[Hop], extent_len: u64) -> Result<u64> {
    let bytes = hops.iter().map(|hop| u64::from(hop.len)).sum();
    if bytes > extent_len + CHUNK_BYTES as u64 {
        return Err(Error::unavailable("the deltas are longer than their extent"));
    }
    Ok(bytes)
}

/// Reads deltas, and checks each against its writer's checksum.
pub(crate) async fn read_deltas(
    connection: &mut Connection,
    (layout, extent): (&Layout, &Located),
    hops: Vec<Hop>,
) -> Result<Vec<(Hop, Bytes)>> {
    bytes_of_deltas(&hops, layout.extent(extent.index).len)?;
    let mut deltas = Vec::new();
    for hop in hops {
        let delta = connection.read_new(hop.len as usize).await?;
        if !hop.matches(&delta) {
            return Err(Error::unavailable("a delta is not what its writer sent"));
        }
        deltas.push((hop, delta.into()));
    }
    Ok(deltas)
}

/// Reads an extent, and checks it against its digest.
pub(crate) async fn read_whole(
    connection: &mut Connection,
    (layout, extent): (&Layout, &Located),
    seal: &Seal,
    pool: &Arc<Pool>,
) -> Result<Resident> {
    let len = layout.extent(extent.index).len as usize;
    if seal.digest() != extent.digest || seal.len as usize != len {
        return Err(Error::unavailable("another extent came than was asked for"));
    }
    // Few sizes, so that buffers are reused.
    let mut buffer = pool.take(len.next_power_of_two())?;
    for (number, chunk) in buffer[..len].chunks_mut(CHUNK_BYTES).enumerate() {
        connection.read_payload(chunk).await?;
        if !seal.matches(number, chunk) {
            return Err(Error::unavailable("the extent's checksum is wrong"));
        }
    }
    Ok(Resident::new(seal.clone(), buffer.into()))
}
