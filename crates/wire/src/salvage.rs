//! What repair asks of stores, and how it finds a seal, a chunk or a delta of which no sound copy has survived.
//!
//! The catalog keeps the hash of the seal, and a seal follows from the extent's name and bytes. So a guess at a
//! seal can be proved right. So can a guess at a chunk or a delta, by its checksum.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use reshard_base::Hash;
use reshard_plan::CHUNK_BYTES;
use serde::{Deserialize, Serialize};

use crate::{Durability, ExtentId, Seal};

/// The most nameless files that one store describes in its [`Remains`].
pub const MAX_OUTLINES: usize = 256;
/// The most mixtures of two files that are tried for one seal.
const MAX_GUESSES: usize = 1 << 17;
/// The most places in which both files' bytes are tried for one delta or chunk. Each doubles the work.
const MAX_OPEN_PLACES: usize = 10;
/// Bytes that differ are taken as one place if they are at most this far apart, since a lost sector has right ones too.
const PLACE_GAP_BYTES: usize = 32;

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
    /// How long ago the leader found the need for this. A file that was written or read back since isn't read again,
    /// so versions that share a chain cost one reading of it.
    pub wanted_for: Duration,
    /// Whether the extent lacks its second copy, and every store that could take that has failed to. The store then
    /// takes it even if that leaves room for only one publish.
    pub insists: bool,
    /// The extent in an archive, or an earlier state of its chain, for when the sources fall short.
    #[serde(default)]
    pub archived: Option<Box<crate::message::ArchivedExtent>>,
    /// Other places in the archive that may have one of those, best first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub more_archived: Vec<crate::message::ArchivedExtent>,
    /// Whether the store should have all but the last few deltas. Those are too short to wait for a pause between syncs.
    #[serde(default)]
    pub lacks_only_deltas: bool,
    /// The room that the store must have to take a chain that it lacks, since no version's safety depends on this copy.
    #[serde(default, skip_serializing_if = "reshard_base::wire::is_default")]
    pub min_room_bytes: u64,
    /// How long ago these same sources were tried in vain for another version of the chain. A state that they have
    /// failed to make up since then isn't tried again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hopeless_for: Option<Duration>,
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
        Some(Seal { id, len: self.len, sums, linear_sum: None }).filter(|seal| seal.digest() == digest)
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
        Seal { id, len: self.len, sums, linear_sum: None }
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

/// What a damaged file gives of a delta, or of one chunk of an extent.
#[derive(Clone, Debug)]
pub struct Scraps {
    /// The ranges that may be wrong, in order. All else has passed its block's checksum.
    pub doubtful: Vec<Range<u32>>,
    /// The delta, or the chunk as it is stored, with zeros up to the most that it could take.
    pub bytes: Vec<u8>,
}

impl Scraps {
    fn is_doubtful(&self, at: usize) -> bool {
        let next = self.doubtful.partition_point(|range| range.end as usize <= at);
        self.doubtful.get(next).is_some_and(|range| range.start as usize <= at)
    }

    /// Takes from `other` what only that has right, and tries both files where neither is sure, until the result
    /// `is_right`.
    pub fn join(&self, other: &Self, mut is_right: impl FnMut(&[u8]) -> bool) -> Option<Vec<u8>> {
        let (mut delta, mut open) = (self.bytes.clone(), Vec::<Range<usize>>::new());
        for (at, (byte, theirs)) in delta.iter_mut().zip(&other.bytes).enumerate() {
            match open.last_mut() {
                _ if byte == theirs || !self.is_doubtful(at) => {}
                _ if !other.is_doubtful(at) => *byte = *theirs,
                Some(place) if at < place.end + PLACE_GAP_BYTES => place.end = at + 1,
                _ => open.push(at..at + 1),
            }
        }
        if let Some(found) = try_mixtures(delta.clone(), &other.bytes, &open, &mut is_right) {
            return Some(found);
        }
        // Blocks that were zeroed or cut off make many places, since right bytes are often zero too. So zeros are
        // taken for the damage: first where one file has nothing else in a place, and then byte by byte.
        let is_blank = |bytes: &[u8]| bytes.iter().all(|byte| *byte == 0);
        open.retain(|place| {
            let (ours, theirs) = (&mut delta[place.clone()], &other.bytes[place.clone()]);
            let is_ours_blank = is_blank(ours);
            is_ours_blank.then(|| ours.copy_from_slice(theirs));
            !is_ours_blank && !is_blank(theirs)
        });
        try_mixtures(delta.clone(), &other.bytes, &open, &mut is_right).or_else(|| {
            open.into_iter().flatten().for_each(|at| delta[at] |= other.bytes[at]);
            is_right(&delta).then_some(delta)
        })
    }
}

/// Takes each of these places from either file, until the result `is_right`.
fn try_mixtures(
    mut bytes: Vec<u8>,
    other: &[u8],
    open: &[Range<usize>],
    mut is_right: impl FnMut(&[u8]) -> bool,
) -> Option<Vec<u8>> {
    let mut spare = (open.len() <= MAX_OPEN_PLACES).then(|| other.to_vec())?;
    // In the order of a Gray code, each mixture differs from the one before in one place.
    for mixture in 1..=1usize << open.len() {
        if is_right(&bytes) {
            return Some(bytes);
        }
        let place = open.get(mixture.trailing_zeros() as usize)?;
        bytes[place.clone()].swap_with_slice(&mut spare[place.clone()]);
    }
    None
}

/// Each two files of which one is new. Pairs of `tried` files aren't tried again.
pub fn pairs<'a>(tried: &'a [Scraps], files: &'a [Scraps]) -> impl Iterator<Item = [&'a Scraps; 2]> {
    let with_earlier =
        move |(place, second)| tried.iter().chain(&files[..place]).map(move |first| [first, second]);
    files.iter().enumerate().flat_map(with_earlier)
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
    fn a_delta_is_recovered_exactly_when_every_byte_survives_somewhere() {
        let delta = Vec::from_iter((0..4000).map(|at| (at % 251) as u8));
        // Each file has some wrong bytes, and doubts them and all the others in the same ranges.
        let file = |wrong: &[usize], doubtful: &[(u32, u32)]| {
            let mut bytes = delta.clone();
            wrong.iter().for_each(|at| bytes[*at] ^= 16);
            Scraps { doubtful: doubtful.iter().map(|(start, end)| *start..*end).collect(), bytes }
        };
        let (all, many) = ([(0, 4000)], Vec::from_iter((0..2000).step_by(50)));
        for (first, second, survives) in [
            (file(&many, &[(0, 2000)]), file(&[2000, 3999], &[(2000, 2001), (3000, 4000)]), true),
            (file(&[5, 900, 3000], &all), file(&[100, 2000, 2001], &all), true),
            (file(&many, &[(0, 2000)]), file(&[1999, 2500], &[(1990, 3000)]), true),
            (file(&[5, 900], &all), file(&[900], &all), false),
        ] {
            for files in [[first.clone(), second.clone()], [second, first]] {
                assert_eq!(files[0].join(&files[1], |it| it == delta).as_ref(), survives.then_some(&delta));
            }
        }
    }

    #[test]
    fn runs_of_zeros_are_mended_in_bytes_that_are_often_zero_themselves() {
        let right =
            Vec::from_iter((0..8000).map(|at| u8::from(at % 100 < 10 || at % 4000 > 3900 || at > 7000)));
        let file = |runs: &[(Range<usize>, u8)]| {
            let mut bytes = right.clone();
            runs.iter().for_each(|(run, value)| bytes[run.clone()].fill(*value));
            Scraps { doubtful: std::iter::once(0..8000).collect(), bytes }
        };
        let zeroed = file(&[(0..4000, 0)]);
        for other in [file(&[(4000..8000, 0)]), file(&[(5000..6000, 9)])] {
            for files in [[zeroed.clone(), other.clone()], [other, zeroed.clone()]] {
                assert_eq!(files[0].join(&files[1], |it| it == right).as_ref(), Some(&right));
            }
        }
    }

    #[test]
    fn a_seal_is_recovered_exactly_when_every_chunk_survives_somewhere() {
        let seal = Seal { id: ID, len: LEN, sums: vec![1, 2, 3, 4], linear_sum: None };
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
