//! A private copy of the view, for readers whose arrays can't be patched.

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::{Arc, OnceLock},
};

use reshard_base::{Error, Result};
use reshard_memory::Memory;
use reshard_plan::{ApplyPlan, Translation, chunk_checksum};

use super::{
    patches::Patches,
    plans::Bound,
    state::{Contents, State},
    whole::{Missing, Whole},
};
use crate::memory::{Packed, Prior, ViewMemory};

/// A part is checked in pages of this size, counted from the start of each piece.
const PAGE_BYTES: usize = 32 << 10;

/// The view's bytes in the order of its own plan. Nothing else writes them, but a bit may flip, so whatever is copied
/// from them is [checked](Self::is_sound) first.
///
/// A copy out of it may be under way on another thread. So it is changed only where it has one owner.
pub(super) struct Mirror {
    pub state: Arc<State>,
    bound: Arc<Bound>,
    memory: Memory,
    /// The checksums of each piece's pages, from the first part that took of it. `None` if it was damaged by then.
    pages: Vec<OnceLock<Option<Vec<u64>>>>,
}

impl Mirror {
    fn new(bound: &Arc<Bound>, state: Arc<State>, memory: Memory) -> Self {
        Self { pages: vec![OnceLock::new(); state.sums.len()], state, bound: bound.clone(), memory }
    }

    /// A mirror of a whole version, in the memory of the `old` one if that fits.
    pub fn of(bound: &Arc<Bound>, whole: &Whole, old: Option<Arc<Self>>) -> Result<Result<Self, Missing>> {
        let len = bound.own_plan().bytes() as usize;
        let reused = old.and_then(Arc::into_inner).map(|old| old.memory).filter(|memory| memory.len() == len);
        let mut memory = reused.map_or_else(|| Memory::private(len), Ok)?;
        let mut packed = Packed::new(bound.own_plan(), &mut memory);
        let missing = whole
            .copy((&bound.view, Some(&bound.all_pieces())), &whole.planned.apply, &mut packed, None)
            .map_err(|failed| failed.error)?;
        if !missing.is_empty() {
            return Ok(Err(missing));
        }
        if !packed.is_filled() {
            return Err(Error::invalid("the view is not all staged"));
        }
        let sums = packed.sum(bound.mirror_pieces(), None)?.into();
        Ok(Ok(Self::new(bound, Arc::new(State { contents: whole.contents.clone(), sums }), memory)))
    }

    /// A mirror of a state, each of whose packed pieces `bytes` gives.
    pub fn of_pieces(
        bound: &Arc<Bound>,
        state: Arc<State>,
        bytes: impl Fn(usize) -> Option<Vec<u8>>,
    ) -> Result<Self> {
        let mut memory = Memory::private(bound.own_plan().bytes() as usize)?;
        for (piece, (_, staged)) in bound.own_plan().extents().enumerate() {
            let bytes =
                bytes(piece).ok_or_else(|| Error::conflict("its arrays changed as they were read"))?;
            memory[staged.start as usize..staged.end as usize].copy_from_slice(&bytes);
        }
        Ok(Self::new(bound, state, memory))
    }

    /// The same elements in a new layout, where `origin` stands for them. It has the sums that they really have there.
    pub fn translated(&self, bound: &Arc<Bound>, origin: &Contents) -> Result<Self> {
        let mut memory = Memory::private(bound.own_plan().bytes() as usize)?;
        let translation = Translation::new(self.bound.layout.clone(), bound.layout.clone());
        translation.repack((self.bound.own_plan(), &self.memory), bound.own_plan(), &mut memory)?;
        let sums = Packed::new(bound.own_plan(), &mut memory).sum(bound.mirror_pieces(), None)?.into();
        Ok(Self::new(bound, Arc::new(State { contents: origin.clone(), sums }), memory))
    }

    /// Brings it to the patches' target. It must lack no piece for that.
    pub fn patch(mirror: &mut Arc<Self>, bound: &Bound, patches: &Patches) -> Result<()> {
        if Arc::get_mut(mirror).is_none() {
            let mut memory = Memory::private(mirror.memory.len())?;
            memory.copy_from_slice(&mirror.memory);
            *mirror = Arc::new(Self::new(&mirror.bound, mirror.state.clone(), memory));
        }
        let Self { state, memory, pages, .. } = Arc::get_mut(mirror).expect("it has one owner");
        pages.fill(OnceLock::new());
        let mut packed = Packed::new(bound.own_plan(), memory);
        packed
            .patch(bound.mirror_pieces(), &patches.set, Prior::Summed(&state.sums))
            .map_err(|failed| failed.error)?;
        *state = patches.target.clone();
        Ok(())
    }

    /// Whether its bytes are those of its state: all of them, or those that a `part` reads.
    pub fn is_sound(&self, part: Option<&ApplyPlan>) -> bool {
        if let Some(part) = part {
            return self.is_sound_in(part.reach());
        }
        let pieces = self.bound.mirror_pieces();
        *pieces.sum_each(None, |piece| pieces.plan.sum_in_mirror(piece, &self.memory)) == *self.state.sums
    }

    /// A piece may have thousands of parts, so only the first sums it, and the others check their own pages.
    fn is_sound_in(&self, ranges: &[Range<u64>]) -> bool {
        let (plan, pieces, mut pages) = (self.bound.own_plan(), self.bound.pieces(), BTreeSet::new());
        for &Range { mut start, end } in ranges {
            while start < end {
                let extent = plan.parcel(plan.parcel_at(start)).extent;
                let piece = pieces.extents().binary_search(&extent).expect("each extent has a piece");
                let staged = pieces.staged(piece);
                let page = (start - staged.start) as usize / PAGE_BYTES;
                pages.insert((piece, page));
                start = staged.end.min(staged.start + ((page + 1) * PAGE_BYTES) as u64);
            }
        }
        let pages = Vec::from_iter(pages);
        let by_piece = Vec::from_iter(pages.chunk_by(|first, second| first.0 == second.0));
        let check = |at: usize| self.has_sound_pages(by_piece[at][0].0, by_piece[at].iter().map(|it| it.1));
        !self.bound.threads.for_reading(pages.len() * PAGE_BYTES).map(by_piece.len(), check).contains(&false)
    }

    fn has_sound_pages(&self, piece: usize, mut pages: impl Iterator<Item = usize>) -> bool {
        let (plan, staged) = (self.bound.mirror_pieces().plan, self.bound.pieces().staged(piece));
        let (bytes, mut is_first) = (&self.memory[staged.start as usize..staged.end as usize], false);
        let sums = self.pages[piece].get_or_init(|| {
            is_first = true;
            // The pages' checksums come first, so that the piece's sum vouches for them.
            let sums = bytes.chunks(PAGE_BYTES).map(chunk_checksum).collect();
            (plan.sum_in_mirror(piece, &self.memory) == self.state.sums[piece]).then_some(sums)
        });
        let Some(sums) = sums else { return false };
        is_first
            || pages.all(|page| bytes.chunks(PAGE_BYTES).nth(page).map(chunk_checksum) == Some(sums[page]))
    }

    pub fn holds(&self, contents: &Contents) -> bool {
        self.state.contents == *contents
    }

    pub fn bytes(&self) -> &[u8] {
        &self.memory
    }
}
