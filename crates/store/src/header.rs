//! The header of an extent file. It says which extent follows, so there is no index to keep in step.
//!
//! | Bytes | Contents |
//! |---|---|
//! | 0..8 | The checksum of bytes 8..4096 |
//! | 8..16 | `RSHDEXT`, `RSHDDLT` for a delta or `RSHDSPR` in a spare, and the format's version, one byte |
//! | 16..4096 | The extent's [`SealRecord`] or the delta's [`LinkRecord`], the optional linear sum, then zeros |
//! | 4096.. | The extent, or the delta in its [`DeltaFrame`] |
//!
//! In format 2 a tail follows: see [`super::parity`]. Format 3 is the same for an extent that is [coded](super::coded), and has
//! the stride after the sum.

use std::ops::Range;

use reshard_base::{Error, Result, checksum, decode, encode};
use reshard_plan::Sum;
use reshard_wire::{
    Seal, SealRecord,
    chain::{Link, LinkRecord},
};

use crate::coded::Coded;

pub(super) const HEADER_BYTES: usize = 4096;
const EXTENT_MAGIC: &[u8; 7] = b"RSHDEXT";
const DELTA_MAGIC: &[u8; 7] = b"RSHDDLT";
/// A spare says that it is one, because a header of zeros may be an extent's that the disk has lost.
const SPARE_MAGIC: &[u8; 7] = b"RSHDSPR";
const WHAT: &str = "an extent's header";
const FORMAT: u8 = 2;
/// The latest, which only the files of coded extents have.
const FORMAT_CODED: u8 = 3;
/// Its files have no tail, and are otherwise the same.
const FORMAT_WITHOUT_TAIL: u8 = 1;
/// All of a header after this many bytes is zeros. The longest link has 410, and a sum takes 10 more.
pub(super) const HEADER_START_BYTES: usize = 512;

/// A new link's count is taken modulo this, so that it always has one byte. Two holders may count differently. If one's
/// link were longer, the blocks of its delta would end a byte sooner, and bad blocks that are neighbours would share a byte.
pub(super) const COUNT_MODULUS: u32 = 128;

/// Aligned, so that the disk can take it straight from memory.
#[repr(align(4096))]
pub(super) struct Header(pub [u8; HEADER_BYTES]);

/// What a header says.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Label {
    Extent(Seal),
    Coded(Seal, Coded),
    Delta(Link),
    Spare,
    /// The header is torn or damaged. What stands in the seal's place is right only if it has a committed digest.
    Damaged(Option<Seal>),
}

impl Header {
    pub fn of_extent(seal: &Seal) -> Self {
        Self::new(EXTENT_MAGIC, FORMAT, &[seal.record(), encode(&seal.linear_sum)].concat())
    }

    pub fn of_coded(seal: &Seal, coded: Coded) -> Self {
        Self::new(
            EXTENT_MAGIC,
            FORMAT_CODED,
            &[seal.record(), encode(&(seal.linear_sum, coded.stride))].concat(),
        )
    }

    pub fn of_delta(link: &Link) -> Self {
        Self::new(DELTA_MAGIC, FORMAT, &[link.record(), encode(&link.seal.linear_sum)].concat())
    }

    pub fn of_spare() -> Self {
        Self::new(SPARE_MAGIC, FORMAT, &[])
    }

    fn new(magic: &[u8], format: u8, body: &[u8]) -> Self {
        let (mut header, fields) = ([0; HEADER_BYTES], [magic, &[format], body].concat());
        header[8..][..fields.len()].copy_from_slice(&fields);
        let sum = checksum(&header[8..]);
        header[..8].copy_from_slice(&sum.to_le_bytes());
        Self(header)
    }

    /// All that isn't padding.
    pub fn start(&self) -> &[u8] {
        &self.0[..HEADER_START_BYTES]
    }

    /// Whether its file ends with a tail.
    pub fn has_tail(&self) -> bool {
        self.0[15] != FORMAT_WITHOUT_TAIL
    }

    /// Fails only for an undamaged header that a later release has written.
    pub fn label(&self) -> Result<Label> {
        let header = &self.0;
        let fields = &header[16..];
        let is_intact = header[..8] == checksum(&header[8..]).to_le_bytes();
        match (&header[8..15], header[15]) {
            (magic, _) if is_intact && magic == SPARE_MAGIC => Ok(Label::Spare),
            (magic, _) if !is_intact || magic != EXTENT_MAGIC && magic != DELTA_MAGIC => {
                // No digest vouches for the sum.
                Ok(Label::Damaged(decode::<SealRecord>(fields, WHAT).ok().map(Seal::from)))
            }
            (magic, FORMAT | FORMAT_WITHOUT_TAIL) if magic == DELTA_MAGIC => {
                let link = read_link(fields).zip(decode::<(LinkRecord, Option<Sum>)>(fields, WHAT).ok());
                Ok(link.map_or(Label::Damaged(None), |(link, (_, linear_sum))| {
                    Label::Delta(Link { seal: Seal { linear_sum, ..link.seal }, ..link })
                }))
            }
            (_, FORMAT | FORMAT_WITHOUT_TAIL) => {
                let (record, linear_sum): (SealRecord, _) = decode(fields, WHAT)?;
                Ok(Label::Extent(Seal { linear_sum, ..record.into() }))
            }
            (magic, FORMAT_CODED) if magic == EXTENT_MAGIC => {
                let (record, linear_sum, stride): (SealRecord, _, _) = decode(fields, WHAT)?;
                let seal = Seal { linear_sum, ..record.into() };
                Ok(Coded::new(seal.len, stride)
                    .map_or(Label::Damaged(None), |coded| Label::Coded(seal, coded)))
            }
            (_, format) => Err(Error::invalid(format!(
                "it has format {format}, and this release reads up to {FORMAT_CODED}"
            ))),
        }
    }
}

/// The link at the start of these bytes, if it makes sense.
pub(super) fn read_link(bytes: &[u8]) -> Option<Link> {
    decode::<LinkRecord>(bytes, WHAT).ok().map(Link::from).filter(|link| link.check().is_ok())
}

/// The body of a delta's file: the link again, the delta, and zeros that fill the last block.
///
/// A whole extent's seal follows from its bytes if the header is lost. A link doesn't, so the body repeats it.
/// It leaves out the linear sum, so that the delta lies at the same offset whether or not a holder knows that.
pub(super) struct DeltaFrame {
    link: Vec<u8>,
    delta_len: usize,
}

impl DeltaFrame {
    pub fn of(link: &Link) -> Self {
        Self { link: link.record(), delta_len: link.len as usize }
    }

    /// The body's length.
    pub fn len(&self) -> usize {
        self.delta().end.next_multiple_of(HEADER_BYTES)
    }

    /// Where the delta is in the body.
    pub fn delta(&self) -> Range<usize> {
        self.link.len()..self.link.len() + self.delta_len
    }

    /// Writes all of the body but the delta.
    pub fn surround(&self, body: &mut [u8]) {
        body[..self.link.len()].copy_from_slice(&self.link);
        body[self.delta().end..self.len()].fill(0);
    }

    /// The delta's share of a part of the body that begins at `offset`, if the rest of that part is right.
    pub fn delta_in<'a>(&self, offset: usize, part: &'a [u8]) -> Option<&'a [u8]> {
        let [start, end] =
            [self.delta().start, self.delta().end].map(|at| at.saturating_sub(offset).min(part.len()));
        let has_link = self.link.get(offset..).unwrap_or_default().starts_with(&part[..start]);
        (has_link && part[end..].iter().all(|byte| *byte == 0)).then_some(&part[start..end])
    }
}

#[cfg(test)]
mod tests {
    use reshard_plan::{CHUNK_BYTES, MAX_EXTENT_BYTES};
    use reshard_wire::{ExtentId, PublishId, chain::State};

    use super::*;

    fn header() -> Header {
        Header::of_extent(&Seal::of(ExtentId { publish: PublishId::default(), index: 0 }, b"bytes"))
    }

    #[test]
    fn golden_headers_keep_their_bytes() {
        let id = |sequence| ExtentId { publish: PublishId { group: 300, sequence }, index: 7 };
        let linear_sum = Some(decode(&[5; 64], "a sum").unwrap());
        let seal = Seal { linear_sum, ..Seal::of(id(2), b"bytes") };
        let parent = State { id: id(1), digest: reshard_base::Hash::of(b"parent") };
        let link = Link { seal: seal.clone(), parent, count: 3, len: 4, sum: 6 };
        let used =
            |header: Header| header.0[..=header.0.iter().rposition(|byte| *byte != 0).unwrap()].to_vec();
        reshard_golden::Positional::default()
            .bytes("Extent", &used(Header::of_extent(&seal)))
            .bytes("Delta", &used(Header::of_delta(&link)))
            .bytes("Spare", &used(Header::of_spare()))
            .check("frozen.txt");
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
    fn a_linear_sum_is_kept_and_changes_neither_the_digest_nor_the_body() {
        let seal =
            |sequence| Seal::of(ExtentId { publish: PublishId { group: 1, sequence }, index: 0 }, b"bytes");
        let bare = Link { seal: seal(1), parent: State::of(&seal(0)), count: 1, len: 3, sum: 9 };
        let summed = Link { seal: Seal { linear_sum: Some(Sum::from(77)), ..seal(1) }, ..bare.clone() };
        for link in [&bare, &summed] {
            assert_eq!(Header::of_delta(link).label(), Ok(Label::Delta(link.clone())));
            assert_eq!(Header::of_extent(&link.seal).label(), Ok(Label::Extent(link.seal.clone())));
        }
        assert_eq!(summed.seal.digest(), bare.seal.digest());
        assert_eq!(DeltaFrame::of(&summed).link, DeltaFrame::of(&bare).link);
        let mut damaged = Header::of_extent(&summed.seal);
        damaged.0[0] ^= 1;
        assert_eq!(damaged.label(), Ok(Label::Damaged(Some(bare.seal))));
    }

    #[test]
    fn the_longest_header_fits_its_copy() {
        let id = ExtentId { publish: PublishId { group: u64::MAX, sequence: u64::MAX }, index: u32::MAX };
        let seal = Seal {
            id,
            len: u32::MAX,
            sums: vec![u64::MAX; MAX_EXTENT_BYTES / CHUNK_BYTES],
            linear_sum: Some(Sum::from(1 << 62)),
        };
        let link = Link { parent: State::of(&seal), seal, count: u32::MAX, len: u32::MAX, sum: u64::MAX };
        assert!(Header::of_delta(&link).0[HEADER_START_BYTES..].iter().all(|byte| *byte == 0));
    }

    #[test]
    fn a_later_format_is_refused() {
        let mut header = header();
        header.0[15] = FORMAT_CODED + 1;
        let sum = checksum(&header.0[8..]);
        header.0[..8].copy_from_slice(&sum.to_le_bytes());
        assert!(header.label().unwrap_err().message.contains("format 4"));
    }
}
