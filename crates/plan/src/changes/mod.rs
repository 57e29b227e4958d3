//! What changed in an extent from one version to the next.
//!
//! An extent is a row of *lanes*: unsigned integers of 1, 2 or 4 bytes, which its [`Lanes`] describe. A *change*
//! is a lane's index and its *step*, which is the new value less the old, with no wrap-around. A [`ListCodec`]
//! turns a sorted list of changes into bytes, at a cost by the change. Many changes go in *layers* instead, at a cost
//! by the lane. A [`Delta`] has one or the other for each section of an extent. `crates/FORMATS.md` has the bytes, and
//! `journal/delta-encoding.md` and `journal/dense-deltas.md` have the reasons.

mod block;
mod delta;
mod encoder;
mod inverse;
mod ladder;
mod lanes;
mod layer;
mod list;
mod listed;
mod merged;
pub(crate) mod passes;
mod section;
#[cfg(test)]
mod tests;
mod value;

pub use delta::Delta;
pub use encoder::encode;
pub(crate) use encoder::{Encoder, Sample};
pub use lanes::Lanes;
pub(crate) use layer::{Decoded, Indexed, Layer, MAX_LAYERS};
pub use list::{Changes, ListCodec};
pub(crate) use list::{read_number, write_number};
pub(crate) use listed::Listed;
pub(crate) use section::SectionCodec;

/// A delta has a code for each this many bytes of one width. Both states of a section fit a core's own cache,
/// and a lane's index in it fits 16 bits. It is part of the stored format.
pub(crate) const SECTION_BYTES: usize = 64 << 10;

const _: () = assert!(crate::CHUNK_BYTES.is_multiple_of(SECTION_BYTES) && SECTION_BYTES <= 1 << u16::BITS);

#[inline(always)]
fn ensure(sound: bool, flaw: &str) -> reshard_base::Result<()> {
    if sound { Ok(()) } else { Err(damaged(flaw)) }
}

#[cold]
fn damaged(flaw: &str) -> reshard_base::Error {
    crate::codec::damaged("a delta", flaw)
}
