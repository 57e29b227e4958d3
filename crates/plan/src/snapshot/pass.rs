//! The writer's one pass over an extent: pack, compare, checksum, sum, screen, encode and prove.
//!
//! Each tile is copied from the arrays once, and all else reads that copy while it is in the first-level cache. A sparse
//! section is finished there, and only its list of changes is encoded. A dense one is collected, and encoded from its
//! two states. See `journal/fused-writer.md`.

use reshard_base::Result;

use super::{Screen, packer::Packer};
use crate::{
    changes::{Encoder, Listed, SECTION_BYTES, passes::with_width},
    kernel::{Marks, Scanner, TILE_BYTES, Tile, copy_past_cache},
};

/// A shorter extent fits a core's own cache, where its upload may still find it.
const MIN_STREAMED_BYTES: usize = 1 << 20;
const LINE_BYTES: usize = 64;

pub(super) struct Pass<'a> {
    packer: Packer<'a>,
    pub scanner: Scanner,
    pub screen: Option<Screen<'a>>,
    /// There is none if no delta is wanted, or once it has failed.
    pub encoder: Option<Encoder>,
    is_streamed: bool,
    marks: Marks,
    listed: Listed,
    /// Room for a section's new bytes, from the start of a cache line on.
    buffer: Vec<u8>,
}

impl<'a> Pass<'a> {
    pub fn new(
        packer: Packer<'a>,
        encoder: Option<Encoder>,
        screen: Option<Screen<'a>>,
        extent_len: usize,
    ) -> Self {
        let (scanner, listed) = Default::default();
        let (is_streamed, buffer) =
            (extent_len >= MIN_STREAMED_BYTES, vec![0; extent_len.min(SECTION_BYTES) + LINE_BYTES]);
        Self { packer, scanner, screen, encoder, is_streamed, marks: [0; _], listed, buffer }
    }

    /// Updates the next section.
    pub fn add(&mut self, start: usize, width: usize, old: &mut [u8]) -> Result<()> {
        let mut buffer = std::mem::take(&mut self.buffer);
        let skipped = buffer.as_ptr().addr().wrapping_neg() % LINE_BYTES;
        let new = &mut buffer[skipped..][..old.len()];
        let added = with_width!(width, Self::add_section(self, start, old, new));
        self.buffer = buffer;
        added
    }

    fn add_section<const WIDTH: usize>(
        &mut self,
        start: usize,
        old: &mut [u8],
        new: &mut [u8],
    ) -> Result<()> {
        let done = match &self.encoder {
            Some(encoder) if !encoder.was_dense() => self.list::<WIDTH>(start, old, new)?,
            _ => Some(0),
        };
        let Some(done) = done else {
            self.encoder.take_if(|encoder| !encoder.add_listed_and_prove(start, &self.listed));
            return Ok(());
        };
        for at in (done..old.len()).step_by(TILE_BYTES) {
            let len = TILE_BYTES.min(old.len() - at);
            self.scan::<WIDTH>(start + at, &old[at..][..len], &mut new[at..][..len])?;
        }
        self.encoder.take_if(|encoder| !encoder.add_and_prove(start, WIDTH, old, new));
        match self.encoder {
            Some(_) => {}
            None if self.is_streamed => copy_past_cache(new, old),
            None => old.copy_from_slice(new),
        }
        Ok(())
    }

    /// Updates a section tile by tile, and lists its changes. If they turn out to be too many, it leaves `old` as it was,
    /// and tells how many bytes it has scanned and put in `new`.
    fn list<const WIDTH: usize>(
        &mut self,
        start: usize,
        old: &mut [u8],
        new: &mut [u8],
    ) -> Result<Option<usize>> {
        self.listed.begin(old.len() / WIDTH);
        for at in (0..old.len()).step_by(TILE_BYTES) {
            let len = TILE_BYTES.min(old.len() - at);
            let (old_tile, tile) = (&mut old[at..][..len], &mut new[..len]);
            self.scan::<WIDTH>(start + at, old_tile, tile)?;
            if !self.listed.take::<WIDTH>(at / WIDTH, &self.marks, old_tile, tile) {
                new.copy_within(..len, at);
                new[..at].copy_from_slice(&old[..at]);
                if !self.listed.undo::<WIDTH>(old) {
                    self.encoder = None;
                }
                return Ok(Some(at + len));
            }
        }
        Ok(None)
    }

    /// Fills `new` with the tile at this offset.
    #[inline(always)]
    fn scan<const WIDTH: usize>(&mut self, offset: usize, old: &[u8], new: &mut [u8]) -> Result<()> {
        // The tile itself stands in where there is nothing to ask for.
        let (ahead, source) = self.packer.next(offset, new);
        let ahead = ahead.unwrap_or(new.as_ptr());
        let compared = self.encoder.is_some().then_some((old, &mut self.marks));
        let is_suspect = self.scanner.add::<WIDTH>(Tile { offset, source, new, old: compared, ahead });
        match &mut self.screen {
            Some(screen) if is_suspect => screen.check(offset, Some(old), new),
            _ => Ok(()),
        }
    }
}
