//! A parcel that is ready to be sent.

use bytes::Bytes;
use reshard_base::Result;
use reshard_plan::Stencil;
use reshard_wire::{
    PublishId,
    message::{Head, ParcelName, Patch, PatchesHead, Shapes},
};

use crate::room::Taken;

/// Copying a longer parcel costs more than a message of its own.
pub(crate) const MAX_SHARING_BYTES: u64 = 64 << 10;

/// A head and the bytes that follow it.
pub struct Parcel {
    pub(crate) head: Head,
    pub(crate) body: Vec<Bytes>,
    /// Whether the bytes are in a pool's buffer, whose pages the kernel may send without copying them.
    pub(crate) is_pooled: bool,
    /// Whether it goes to another site, and whether its bytes have been coded for that.
    pub(crate) is_far: bool,
    pub(crate) is_coded: bool,
    /// Whether its bytes are plain, and its asker would take them coded.
    pub(crate) may_be_coded: bool,
    /// Whether it yields the link to other parcels.
    pub(crate) is_bulk: bool,
    /// Counts its memory, if that is a copy for its asker.
    pub(crate) room: Option<Taken>,
}

impl Parcel {
    /// A parcel whose bytes are on the heap.
    pub fn new(head: Head, body: Vec<Bytes>) -> Self {
        Self {
            head,
            body,
            is_pooled: false,
            is_far: false,
            is_coded: false,
            may_be_coded: false,
            is_bulk: false,
            room: None,
        }
    }

    /// A parcel whose bytes are in a pool's buffer.
    pub fn pooled(head: Head, body: impl AsRef<[u8]> + Send + 'static) -> Self {
        Self { is_pooled: true, ..Self::new(head, vec![Bytes::from_owner(body)]) }
    }

    /// A parcel of patches. Long ones stay in the memory that all their askers share.
    pub fn of_patches(name: ParcelName, base: Option<PublishId>, patches: &[Patch]) -> Self {
        let mut body = Vec::new();
        let is_short = |part: &Bytes| part.len() as u64 <= MAX_SHARING_BYTES;
        let parts = Vec::from_iter(patches.iter().flat_map(Patch::parts).cloned());
        for run in parts.chunk_by(|one, next| is_short(one) && is_short(next)) {
            body.push(if let [only] = run { only.clone() } else { run.concat().into() });
        }
        Self::new(Head::Patches(PatchesHead::of(name, base, Shapes::of(patches), &body)), body)
    }

    /// A parcel in which each stencil's piece of `extent` comes whole. It may take some milliseconds.
    pub fn of_pieces(
        name: ParcelName,
        base: Option<PublishId>,
        extent: &[u8],
        stencils: &[Stencil],
    ) -> Result<Self> {
        crate::check_stencils(stencils, extent.len() as u64)?;
        let pack = |stencil: &Stencil| {
            let mut piece = vec![0; stencil.bytes() as usize];
            stencil.pack_window(extent, 0, &mut piece);
            Patch::Whole(piece.into())
        };
        Ok(Self::of_patches(name, base, &Vec::from_iter(stencils.iter().map(pack))))
    }

    /// Keeps `room` until the parcel has left.
    pub fn counted_by(self, room: Option<Taken>) -> Self {
        Self { room, ..self }
    }

    /// Says whether it is for a joiner, and so yields the link to a sync.
    pub fn yielding(self, is_bulk: bool) -> Self {
        Self { is_bulk, ..self }
    }

    /// Whether it has tensors' own bytes. Deltas and cuts are entropy-coded already.
    pub(crate) fn is_whole(&self) -> bool {
        matches!(self.head, Head::Packed { .. } | Head::Extent(_))
    }

    /// Whole bytes go alone, since they take turns on the link, and may be coded.
    pub(crate) fn may_share_a_message(&self) -> bool {
        matches!(self.head, Head::Lacking | Head::Patches(_) | Head::Hops(..))
            && !self.is_bulk
            && self.bytes() <= MAX_SHARING_BYTES
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.body.iter().map(|part| part.len() as u64).sum()
    }
}
