//! What repair asks of stores, and how it finds an extent's seal when no header has survived.
//!
//! The catalog keeps the hash of the seal, and a seal follows from the extent's name and bytes. So a guess at a
//! seal can be proved right.

use std::collections::BTreeSet;

use reshard_base::Hash;
use reshard_plan::CHUNK_BYTES;
use serde::{Deserialize, Serialize};

use crate::{Durability, ExtentId, Seal};

/// The most nameless files that one store describes in its [`Remains`].
pub const MAX_OUTLINES: usize = 256;
/// The most mixtures of two files that are tried for one seal.
const MAX_GUESSES: usize = 1 << 17;

/// Has a store make sure that it has a sound copy of an extent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairOrder {
    /// The extent.
    pub id: ExtentId,
    /// The digest that the catalog has committed.
    pub digest: Hash,
    /// How the copy must be kept.
    pub durability: Durability,
    /// The addresses of the stores that may have some of the extent, best first.
    pub sources: Vec<String>,
}

/// What a store knows of an extent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Remains {
    /// It knows the seal.
    Seal(Seal),
    /// It doesn't, and any of these nameless files may be the extent.
    Nameless(Vec<Outline>),
}

/// The bytes of a file as they are now, damage included.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Outline {
    /// How many bytes follow the header.
    pub len: u32,
    /// The checksum of each chunk that the disk can read.
    pub sums: Vec<Option<u64>>,
}

impl Outline {
    /// The extent's seal, if the file has all the extent's bytes.
    pub fn seal(&self, id: ExtentId, digest: Hash) -> Option<Seal> {
        let sums = self.sums.iter().copied().collect::<Option<_>>()?;
        Some(Seal { id, len: self.len, sums }).filter(|seal| seal.digest() == digest)
    }
}

/// Two files taken as damaged copies of one extent.
struct Pairing<'a> {
    files: [&'a Outline; 2],
    len: u32,
}

impl Pairing<'_> {
    /// The two checksums that each chunk may have. They are equal where only one file has the chunk.
    fn choices(&self) -> impl Iterator<Item = Option<[u64; 2]>> {
        (0..(self.len as usize).div_ceil(CHUNK_BYTES)).map(|chunk| {
            let [first, second] = self.files.map(|file| file.sums.get(chunk).copied().flatten());
            Some([first.or(second)?, second.or(first)?])
        })
    }

    /// In how many chunks the files differ, unless both lack a chunk.
    fn differences(&self) -> Option<u32> {
        self.choices().map(|choice| choice.map(|[first, second]| u32::from(first != second))).sum()
    }

    /// The seal that takes each differing chunk from the file that the next bit of `picks` names.
    fn guess(&self, id: ExtentId, mut picks: u64) -> Seal {
        let mut sums = Vec::new();
        for choice in self.choices().flatten() {
            sums.push(choice[(picks & 1) as usize]);
            if choice[0] != choice[1] {
                picks >>= 1;
            }
        }
        Seal { id, len: self.len, sums }
    }
}

/// Finds the seal of an extent whose chunks are spread over two of these files. The likeliest pairs come first.
pub fn recover_seal(id: ExtentId, digest: Hash, files: &[Outline]) -> Option<Seal> {
    let files = Vec::from_iter(BTreeSet::from_iter(files));
    let mut pairings = Vec::new();
    for (place, first) in files.iter().enumerate() {
        for second in &files[place + 1..] {
            // An extent of one chunk is whole in one file, or lost.
            for len in BTreeSet::from([first.len, second.len]).split_off(&(CHUNK_BYTES as u32 + 1)) {
                let pairing = Pairing { files: [first, second], len };
                pairings.extend(pairing.differences().map(|differences| (differences, pairing)));
            }
        }
    }
    pairings.sort_by_key(|(differences, _)| *differences);
    let guesses = pairings.iter().flat_map(|(differences, pairing)| {
        (0..2u64.saturating_pow(*differences)).map(move |picks| pairing.guess(id, picks))
    });
    guesses.take(MAX_GUESSES).find(|seal| seal.digest() == digest)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PublishId;

    const ID: ExtentId = ExtentId { publish: PublishId { group: 1, sequence: 2 }, index: 3 };
    const LEN: u32 = 3 * CHUNK_BYTES as u32 + 10;

    /// A checksum of 0 stands for a chunk that can't be read.
    fn outline(len: u32, sums: &[u64]) -> Outline {
        Outline { len, sums: sums.iter().map(|sum| Some(*sum).filter(|sum| *sum != 0)).collect() }
    }

    #[test]
    fn a_seal_is_recovered_exactly_when_every_chunk_survives_somewhere() {
        let seal = Seal { id: ID, len: LEN, sums: vec![1, 2, 3, 4] };
        for (first, second, survives) in [
            (outline(LEN, &[9, 2, 9, 4]), outline(LEN, &[1, 8, 3, 8]), true),
            (outline(LEN, &[0, 2, 3, 4]), outline(LEN, &[1, 2, 0, 8]), true),
            (outline(LEN, &[9, 2, 3, 4]), outline(CHUNK_BYTES as u32, &[1]), true),
            (outline(LEN + 7, &[1, 2, 3, 9]), outline(LEN, &[8, 2, 3, 4]), true),
            (outline(LEN, &[9, 2, 3, 4]), outline(LEN, &[8, 2, 3, 4]), false),
            (outline(LEN, &[0, 2, 3, 4]), outline(LEN, &[0, 2, 3, 4]), false),
        ] {
            let files = [outline(LEN, &[5, 6, 7, 5]), first, outline(10, &[6]), second];
            assert_eq!(recover_seal(ID, seal.digest(), &files), survives.then(|| seal.clone()), "{files:?}");
        }
    }
}
