//! The header of an extent file. It says which extent follows, so there is no index to keep in step.
//!
//! | Bytes | Contents |
//! |---|---|
//! | 0..8 | The checksum of bytes 8..4096 |
//! | 8..16 | `RSHDEXT`, or `RSHDSPR` in a spare, and the format's version, one byte |
//! | 16..4096 | The extent's [`Seal`], then zeros |
//! | 4096.. | The extent |

use reshard_base::{Error, Result, checksum, decode, encode};
use reshard_proto::Seal;

pub(super) const HEADER_BYTES: usize = 4096;
const EXTENT_MAGIC: &[u8; 7] = b"RSHDEXT";
/// A spare says that it is one, because a header of zeros may be an extent's that the disk has lost.
const SPARE_MAGIC: &[u8; 7] = b"RSHDSPR";
const FORMAT: u8 = 1;

/// Aligned, so that the disk can take it straight from memory.
#[repr(align(4096))]
pub(super) struct Header(pub [u8; HEADER_BYTES]);

/// What a header says.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Label {
    Extent(Seal),
    Spare,
    /// The header is torn or damaged. What stands in the seal's place is right only if it has a committed digest.
    Damaged(Option<Seal>),
}

impl Header {
    pub fn of_extent(seal: &Seal) -> Self {
        Self::new(EXTENT_MAGIC, &encode(seal))
    }

    pub fn of_spare() -> Self {
        Self::new(SPARE_MAGIC, &[])
    }

    fn new(magic: &[u8], body: &[u8]) -> Self {
        let (mut header, fields) = ([0; HEADER_BYTES], [magic, &[FORMAT], body].concat());
        header[8..][..fields.len()].copy_from_slice(&fields);
        let sum = checksum(&header[8..]);
        header[..8].copy_from_slice(&sum.to_le_bytes());
        Self(header)
    }

    /// Fails only for an undamaged header that a later release has written.
    pub fn label(&self) -> Result<Label> {
        let header = &self.0;
        let seal = decode(&header[16..], "an extent's header");
        let is_intact = header[..8] == checksum(&header[8..]).to_le_bytes();
        match (&header[8..15], header[15]) {
            (magic, _) if is_intact && magic == SPARE_MAGIC => Ok(Label::Spare),
            (magic, _) if !is_intact || magic != EXTENT_MAGIC => Ok(Label::Damaged(seal.ok())),
            (_, FORMAT) => seal.map(Label::Extent),
            (_, format) => {
                Err(Error::invalid(format!("it has format {format}, and this release reads {FORMAT}")))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use reshard_proto::{ExtentId, PublishId};

    use super::*;

    fn header() -> Header {
        Header::of_extent(&Seal::of(ExtentId { publish: PublishId::default(), index: 0 }, b"bytes"))
    }

    #[test]
    fn any_wrong_bit_is_damage_and_never_another_format() {
        for bit in 0..8 * HEADER_BYTES {
            let mut header = header();
            header.0[bit / 8] ^= 1 << (bit % 8);
            assert!(matches!(header.label(), Ok(Label::Damaged(_))), "bit {bit}");
        }
    }

    #[test]
    fn a_later_format_is_refused() {
        let mut header = header();
        header.0[15] = FORMAT + 1;
        let sum = checksum(&header.0[8..]);
        header.0[..8].copy_from_slice(&sum.to_le_bytes());
        assert!(header.label().unwrap_err().message.contains("format 2"));
    }
}
