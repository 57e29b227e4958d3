//! How stores name the parts of a chain: a whole extent, its base, and the deltas after it.
//!
//! A [`LinkRecord`] is stored in the files of deltas: see `crates/FORMATS.md`.

use reshard_base::{Error, Hash, Result, encode};
use reshard_plan::{CHUNK_BYTES, MAX_EXTENT_BYTES};
use serde::{Deserialize, Serialize};

use crate::{ExtentId, Seal, SealRecord};

/// A delta may be as long as its extent, or this long.
const MIN_DELTA_LIMIT_BYTES: u32 = 4096;

/// The bytes that an extent has in one publish.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct State {
    /// The extent.
    pub id: ExtentId,
    /// See [`Seal::digest`].
    pub digest: Hash,
}

impl State {
    /// The state that a seal describes.
    pub fn of(seal: &Seal) -> Self {
        Self { id: seal.id, digest: seal.digest() }
    }
}

/// Describes a delta, and the two states that it joins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    /// The whole bytes that the delta leads to.
    pub seal: Seal,
    /// The state that it is applied to.
    pub parent: State,
    /// How many deltas there have been since a writer sent the extent whole, this one included. Holders may differ
    /// in it, and take it modulo 128.
    pub count: u32,
    /// The delta's length.
    pub len: u32,
    /// The delta's checksum.
    pub sum: u64,
}

/// The frozen form of a [`Link`]: its seal, its parent's extent and digest, its count, its length and its checksum.
pub type LinkRecord = (SealRecord, (ExtentId, [u8; 16]), u32, u32, u64);

impl From<LinkRecord> for Link {
    fn from((seal, (id, digest), count, len, sum): LinkRecord) -> Self {
        Self { seal: seal.into(), parent: State { id, digest: Hash(digest) }, count, len, sum }
    }
}

impl Link {
    /// The bytes of its [`LinkRecord`].
    pub fn record(&self) -> Vec<u8> {
        let Self { seal, parent, count, len, sum } = self;
        [seal.record(), encode(&((parent.id, parent.digest.0), count, len, sum))].concat()
    }

    /// Checks a link from a peer or a file. A parent is always of an earlier publish, so no chain is a loop.
    pub fn check(&self) -> Result<()> {
        let Self { seal, parent, len, .. } = self;
        check_seal(seal)?;
        if parent.id.index != seal.id.index || parent.id.publish >= seal.id.publish {
            return Err(Error::invalid(format!("{} can't follow from {}", seal.id, parent.id)));
        }
        if *len > seal.len.max(MIN_DELTA_LIMIT_BYTES) {
            return Err(Error::invalid(format!("the delta of {} is longer than the extent", seal.id)));
        }
        Ok(())
    }
}

/// Checks a seal that a peer has sent.
pub fn check_seal(seal: &Seal) -> Result<()> {
    let len = seal.len as usize;
    if !(1..=MAX_EXTENT_BYTES).contains(&len) || seal.sums.len() != len.div_ceil(CHUNK_BYTES) {
        return Err(Error::invalid(format!(
            "an extent has 1 to {MAX_EXTENT_BYTES} bytes, and a checksum for each chunk"
        )));
    }
    Ok(())
}

/// What a store has of one state of a chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestor {
    /// The state.
    pub state: State,
    /// Its whole copy.
    pub whole: Condition,
    /// Whether that copy's file is coded, if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub is_coded: Option<bool>,
    /// Its delta.
    pub delta: Condition,
    /// Describes the delta, unless it is missing.
    pub link: Option<Link>,
    /// Whether the store can rebuild the state from copies in which it has found no damage.
    pub is_sound: bool,
}

/// How a store has a whole copy or a delta.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    /// Not at all.
    Missing,
    /// In quarantine.
    Damaged,
    /// With no damage that it knows of.
    Sound,
}
