//! Writing a large snapshot as many records, so that the log's own writes get through between them.
//!
//! The pieces go to keys that nothing uses. One small write then makes them the snapshot, and the older ones are removed.

#[cfg(test)]
mod tests;

use std::{io, ops::Range};

use bytes::Bytes;
use reshard_base::{Result, decode, encode};

use crate::{
    disk::{Change, Records},
    file::damaged,
    storage::Storage,
    types::{Snapshot, SnapshotMeta},
};

/// Above the key of any entry.
pub(crate) const FIRST_PIECE_KEY: u64 = 1 << 63;
/// Just under 1 MiB, since the database rounds a record's room up to a power of two.
const PIECE_BYTES: usize = 1_040_000;

/// Keeps a snapshot that this voter has built. Only one is built at a time.
pub(crate) async fn save(storage: &Storage, snapshot: Snapshot) -> io::Result<()> {
    let (bytes, old) = (snapshot.snapshot.clone(), storage.contents().piece_keys.clone());
    let count = if bytes.len() > PIECE_BYTES { bytes.len().div_ceil(PIECE_BYTES) } else { 0 };
    let first = old.end.max(FIRST_PIECE_KEY);
    let new = first..first + count as u64;
    // The keys count as taken from now on, so that no later call writes to them, however far this one gets.
    storage.contents().piece_keys = if old.is_empty() { new.clone() } else { old.start..new.end };
    for (key, piece) in new.clone().zip(bytes.chunks(PIECE_BYTES)) {
        storage.write_synced(vec![Change::Put(key, piece.to_vec())]).await?;
    }
    // If a newer snapshot has arrived meanwhile, it is in one record, and these pieces go with the next.
    storage.save_snapshot(snapshot, Some(new.clone()).filter(|_| count > 0)).await?;
    for key in old {
        storage.write_synced(vec![Change::Remove(key..=key)]).await?;
    }
    storage.contents().piece_keys = new;
    Ok(())
}

/// The record that describes a snapshot, and has its bytes or else the keys of its pieces.
pub(crate) fn record(Snapshot { meta, snapshot }: &Snapshot, keys: Option<Range<u64>>) -> Vec<u8> {
    keys.map_or_else(|| encode(&(meta, snapshot)), |keys| encode(&(meta, Bytes::new(), keys)))
}

/// Reads what [`record`] made. No snapshot is empty.
pub(crate) fn load(record: &[u8], records: &Records) -> Result<Snapshot> {
    let (meta, snapshot): (SnapshotMeta, Bytes) = decode(record, "the snapshot").map_err(damaged)?;
    if !snapshot.is_empty() {
        return Ok(Snapshot { meta, snapshot });
    }
    let (_, _, keys): (SnapshotMeta, Bytes, Range<u64>) = decode(record, "the snapshot").map_err(damaged)?;
    let pieces: Option<Vec<_>> = keys.map(|key| records.get(&key).map(Vec::as_slice)).collect();
    let pieces = pieces.ok_or_else(|| damaged("a piece of its snapshot is missing"))?;
    Ok(Snapshot { meta, snapshot: pieces.concat().into() })
}

/// From the first piece's key to the last one's.
pub(crate) fn keys_in(records: &Records) -> Range<u64> {
    let keys = || records.range(FIRST_PIECE_KEY..).map(|(key, _)| *key);
    keys().next().zip(keys().next_back()).map_or(0..0, |(first, last)| first..last + 1)
}
