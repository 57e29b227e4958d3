//! What a writer says about an extent's past when it offers the extent to a store.

use bytes::Bytes;
use reshard_base::Hash;
use reshard_plan::{Lanes, Sum, Summed};
use serde::{Deserialize, Serialize};

use crate::PublishId;

/// The longest delta that travels inside its request, and so needs one round trip.
const MAX_INLINE_DELTA_BYTES: usize = 768 << 10;

/// An earlier extent with the same index and layout, against which a delta is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    /// Its publish.
    pub publish: PublishId,
    /// Its digest.
    pub digest: Hash,
}

/// What the bytes that a writer sends after `Admitted` are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    /// The whole extent.
    Full,
    /// The whole extent, coded.
    Coded,
    /// A delta of this many bytes against the base that was offered.
    Delta(u32),
}

/// How an offered extent follows from an earlier one with the same index and layout.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Descent {
    /// The earlier extent.
    pub base: Base,
    /// The addresses of the stores that have it. A store that lacks it takes its chain from one of them.
    pub holders: Vec<String>,
    /// The addresses of the stores that have stood in for a holder, and have the deltas that the holder may lack.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stand_ins: Vec<String>,
    /// Whether the store is to stand in itself, and so keep the delta without its base.
    #[serde(default)]
    pub is_for_stand_in: bool,
    /// What the writer knows of the changes.
    pub change: Change,
}

/// What a writer knows of an extent's changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    /// Nothing, as after a relaunch. It sends the whole, and a store that has the base finds the delta.
    Unknown(Lanes),
    /// It has the delta.
    Delta {
        /// The delta's length.
        len: u32,
        /// The delta's checksum.
        sum: u64,
        /// The delta, unless it is long. Then it is sent once the store asks.
        inline: Option<Bytes>,
        /// What the store checks it and the seal against.
        #[serde(default)]
        witness: Witness,
    },
}

/// What lets a store check a delta and its seal with no base, and no file of the parent's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    /// The linear sum of the parent's bytes. With the delta's value it must give the seal's.
    pub parent_sum: Sum,
    /// The [guard](reshard_plan::Checksums::guard) of the seal's checksums.
    pub guard: u64,
}

impl Change {
    /// Offers a delta.
    pub fn of_delta(Summed { bytes: delta, checksum }: &Summed, witness: Witness) -> Self {
        let inline = (delta.len() <= MAX_INLINE_DELTA_BYTES).then(|| Bytes::copy_from_slice(delta));
        Self::Delta { len: delta.len() as u32, sum: *checksum, inline, witness }
    }
}
