//! The compressed form shared by declarations, layouts and demands.

use std::io::Read;

use reshard_base::{Error, Result};
use serde::{Serialize, de::DeserializeOwned};

use crate::MAX_RECORD_BYTES;

/// The first byte of every record.
const FORMAT: u8 = 1;
const LEVEL: i32 = 3;

/// Numbers distinct values in the order of their first appearance.
pub(crate) type Interner<T> = indexmap::IndexSet<T, foldhash::fast::RandomState>;
/// A map that iterates in the order of insertion, so that results don't depend on hashing.
pub(crate) type OrderedMap<K, V> = indexmap::IndexMap<K, V, foldhash::fast::RandomState>;

pub(crate) fn pack<T: Serialize>(value: &T, what: &str) -> Result<Vec<u8>> {
    compress(&reshard_base::encode(value), what)
}

pub(crate) fn unpack<T: DeserializeOwned>(bytes: &[u8], what: &str) -> Result<T> {
    reshard_base::decode(&decompress(bytes, what)?, what)
}

pub(crate) fn compress(plain: &[u8], what: &str) -> Result<Vec<u8>> {
    if plain.len() > MAX_RECORD_BYTES {
        return Err(too_large(what));
    }
    Ok([&[FORMAT][..], &zstd::bulk::compress(plain, LEVEL)?].concat())
}

pub(crate) fn decompress(bytes: &[u8], what: &str) -> Result<Vec<u8>> {
    let Some((&FORMAT, frame)) = bytes.split_first() else {
        return Err(damaged(what, "its format is unknown to this version of reshard"));
    };
    // The buffer grows with the real output, so a header that lies can't reserve memory.
    let mut plain = Vec::new();
    zstd::Decoder::with_buffer(frame)
        .and_then(|decoder| decoder.take(MAX_RECORD_BYTES as u64 + 1).read_to_end(&mut plain))
        .map_err(|error| damaged(what, &error.to_string()))?;
    if plain.len() > MAX_RECORD_BYTES {
        return Err(too_large(what));
    }
    Ok(plain)
}

/// Reports `what` as damaged unless it is `sound`.
pub(crate) fn ensure(sound: bool, what: &str, flaw: &str) -> Result<()> {
    if sound { Ok(()) } else { Err(damaged(what, flaw)) }
}

pub(crate) fn damaged(what: &str, flaw: &str) -> Error {
    Error::invalid(format!("cannot decode {what}: {flaw}"))
}

fn too_large(what: &str) -> Error {
    Error::invalid(format!("{what} is over the limit of {MAX_RECORD_BYTES} bytes"))
}
