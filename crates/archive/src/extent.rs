//! The object of one extent: a header, and then the extent's bytes or a delta.

use reshard_base::{Hash, Result, checksum, decode, encode};
use reshard_plan::{CHUNK_BYTES, Delta, Summed};
use reshard_wire::{ExtentId, Seal};
use serde::{Deserialize, Serialize};

use crate::{FORMAT, damaged};

const MAGIC: &[u8] = b"RSHDARC";
/// The magic, the format's number, and the length of the header's record in two bytes.
const PREAMBLE_BYTES: usize = MAGIC.len() + 3;
/// More than the longest header, with its preamble.
pub(crate) const MAX_HEADER_BYTES: u64 = 4096;
/// The most deltas on one base. Together they are also no longer than the base, so a restore reads at most twice the model.
const MAX_DELTAS: usize = 128;

/// Describes an extent's object. Its fields are stored by position, so they are frozen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    len: u32,
    /// The checksum of each chunk of the whole extent.
    sums: Vec<u64>,
    /// For a delta, the objects that it rests on: a base, and the deltas since.
    ancestors: Vec<[u8; 16]>,
    /// The length of those deltas and of its own.
    chain_bytes: u32,
    /// The checksum of its own delta.
    delta_sum: u64,
}

impl Header {
    /// For an extent that is stored whole.
    pub fn of_whole(seal: &Seal) -> Self {
        Self { len: seal.len, sums: seal.sums.clone(), ancestors: Vec::new(), chain_bytes: 0, delta_sum: 0 }
    }

    /// For a delta that leads from this object to the seal's bytes, unless the chain would grow too long.
    pub fn followed_by(&self, delta: &Summed, seal: &Seal) -> Option<Self> {
        let chain_bytes = self.chain_bytes.checked_add(delta.bytes.len().try_into().ok()?)?;
        (self.ancestors.len() < MAX_DELTAS && chain_bytes <= self.len).then(|| Self {
            ancestors: self.ancestors.iter().copied().chain([self.name().0]).collect(),
            chain_bytes,
            delta_sum: delta.checksum,
            ..Self::of_whole(seal)
        })
    }

    /// Whether the object gives the bytes that this seal describes.
    pub fn gives(&self, seal: &Seal) -> bool {
        (self.len, &self.sums) == (seal.len, &seal.sums)
    }

    /// The digest that the catalog would have for these bytes.
    pub(crate) fn digest_as(self, id: ExtentId) -> Hash {
        Seal::from((id, self.len, self.sums)).digest()
    }

    /// The object's name.
    pub fn name(&self) -> Hash {
        Hash::of(&self.encode())
    }

    pub(crate) fn ancestors(&self) -> impl Iterator<Item = Hash> {
        self.ancestors.iter().copied().map(Hash)
    }

    pub(crate) fn extent_len(&self) -> usize {
        self.len as usize
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let record = encode(self);
        [MAGIC, &[FORMAT], &(record.len() as u16).to_le_bytes(), &record].concat()
    }

    /// Reads the start of the object with this name, and gives what follows the header too.
    pub(crate) fn split(name: Hash, object: &[u8]) -> Result<(Self, &[u8])> {
        let len =
            object.first_chunk::<PREAMBLE_BYTES>().map(|&[.., low, high]| u16::from_le_bytes([low, high]));
        let parts = len.and_then(|len| object.split_at_checked(PREAMBLE_BYTES + usize::from(len)));
        let (header, body) = (parts.filter(|(header, _)| Hash::of(header) == name))
            .ok_or_else(|| damaged("an object's header doesn't match its name"))?;
        let header: Self = decode(&header[PREAMBLE_BYTES..], "an archived extent")?;
        match header.extent_len() <= reshard_plan::MAX_EXTENT_BYTES {
            true => Ok((header, body)),
            false => Err(damaged("an extent is too long")),
        }
    }

    pub(crate) fn check_body(&self, body: &[u8]) -> Result<()> {
        match self.ancestors.is_empty() {
            true => self.check(body),
            false if checksum(body) == self.delta_sum => Ok(()),
            false => Err(damaged("a delta doesn't match its checksum")),
        }
    }

    /// Brings `bytes` from the state of the object's parent to its own.
    pub(crate) fn apply(&self, body: &[u8], bytes: &mut [u8]) -> Result<()> {
        match self.ancestors.is_empty() {
            true if body.len() == bytes.len() => bytes.copy_from_slice(body),
            true => return Err(damaged("an object has the wrong length")),
            false => Delta::parse(body)?.patch(0, bytes)?,
        }
        Ok(())
    }

    pub(crate) fn check(&self, bytes: &[u8]) -> Result<()> {
        match bytes.chunks(CHUNK_BYTES).map(checksum).eq(self.sums.iter().copied()) {
            true => Ok(()),
            false => Err(damaged("an extent's bytes don't match their checksums")),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter::successors;

    use reshard_plan::MAX_EXTENT_BYTES;

    use super::*;

    /// The last of the longest chain of deltas that have this length.
    fn end_of_chain(delta_bytes: usize) -> Header {
        let sums = vec![u64::MAX; MAX_EXTENT_BYTES / CHUNK_BYTES];
        let (seal, delta) = (
            Seal::from(((1, 0, 0).into(), MAX_EXTENT_BYTES as u32, sums)),
            Summed::new(vec![0; delta_bytes]),
        );
        successors(Some(Header::of_whole(&seal)), |it| it.followed_by(&delta, &seal))
            .take(1000)
            .last()
            .unwrap()
    }

    #[test]
    fn a_chain_ends_at_128_deltas_or_when_they_would_outweigh_its_base() {
        let ends = [10, MAX_EXTENT_BYTES / 10].map(end_of_chain);
        assert!(ends[0].encode().len() as u64 <= MAX_HEADER_BYTES);
        assert_eq!(ends.map(|end| end.ancestors.len()), [128, 10]);
    }
}
