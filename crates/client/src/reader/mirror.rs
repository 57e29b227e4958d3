//! A private copy of the view, for readers whose arrays can't be patched.

use std::sync::Arc;

use reshard_base::{Error, Result};
use reshard_memory::Memory;
use reshard_plan::Translation;

use super::{
    patches::Patches,
    plans::Bound,
    state::{Contents, State},
    whole::{Missing, Whole},
};
use crate::memory::{Packed, Prior, ViewMemory};

/// The view's bytes in the order of its own plan. Nothing else writes them, but a bit may flip, so each version
/// that is copied from them [sums them](Self::is_sound) first.
///
/// A copy out of it may be under way on another thread. So it is changed only where it has one owner.
pub(super) struct Mirror {
    pub state: Arc<State>,
    bound: Arc<Bound>,
    memory: Memory,
}

impl Mirror {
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
        Ok(Ok(Self {
            state: Arc::new(State { contents: whole.contents.clone(), sums }),
            bound: bound.clone(),
            memory,
        }))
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
        Ok(Self { state, bound: bound.clone(), memory })
    }

    /// The same elements in a new layout, where `origin` stands for them. It has the sums that they really have there.
    pub fn translated(&self, bound: &Arc<Bound>, origin: &Contents) -> Result<Self> {
        let mut memory = Memory::private(bound.own_plan().bytes() as usize)?;
        let translation = Translation::new(self.bound.layout.clone(), bound.layout.clone());
        translation.repack((self.bound.own_plan(), &self.memory), bound.own_plan(), &mut memory)?;
        let sums = Packed::new(bound.own_plan(), &mut memory).sum(bound.mirror_pieces(), None)?.into();
        Ok(Self { state: Arc::new(State { contents: origin.clone(), sums }), bound: bound.clone(), memory })
    }

    /// Brings it to the patches' target. It must lack no piece for that.
    pub fn patch(mirror: &mut Arc<Self>, bound: &Bound, patches: &Patches) -> Result<()> {
        if Arc::get_mut(mirror).is_none() {
            let mut memory = Memory::private(mirror.memory.len())?;
            memory.copy_from_slice(&mirror.memory);
            *mirror = Arc::new(Self { state: mirror.state.clone(), bound: mirror.bound.clone(), memory });
        }
        let Self { state, memory, .. } = Arc::get_mut(mirror).expect("it has one owner");
        let mut packed = Packed::new(bound.own_plan(), memory);
        packed
            .patch(bound.mirror_pieces(), &patches.set, Prior::Summed(&state.sums))
            .map_err(|failed| failed.error)?;
        *state = patches.target.clone();
        Ok(())
    }

    /// Whether its bytes have the sums of its state.
    pub fn is_sound(&self) -> bool {
        let pieces = self.bound.mirror_pieces();
        *pieces.sum_each(None, |piece| pieces.plan.sum_in_mirror(piece, &self.memory)) == *self.state.sums
    }

    pub fn holds(&self, contents: &Contents) -> bool {
        self.state.contents == *contents
    }

    pub fn bytes(&self) -> &[u8] {
        &self.memory
    }
}
