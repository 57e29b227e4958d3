//! Messages that carry a version's changes from the stores to a reader, cut for its view.

use bytes::Bytes;
use reshard_base::{Checksum, Hash, encode};
use reshard_plan::Stencil;
use serde::{Deserialize, Serialize};

use crate::{Located, PublishId};

/// The most packed bytes that the stencils of one [`PatchOrder`] may take. It keeps an answer within a frame.
pub const MAX_ORDER_BYTES: u64 = 128 << 20;

/// The state that a reader's arrays are believed to hold, and can be patched from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Basis {
    /// The publish that made it.
    pub publish: PublishId,
    /// The hash of its layout.
    pub layout: Hash,
}

/// What brings one view's piece of one extent from a basis to a later publish.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Patch {
    /// A cut of each delta on the way, oldest first.
    Cuts(Vec<Bytes>),
    /// The piece itself, packed, because no deltas lead there or they would be longer.
    Whole(Bytes),
}

impl Patch {
    /// The bytes that it carries.
    pub fn bytes(&self) -> u64 {
        self.parts().iter().map(|part| part.len() as u64).sum()
    }

    fn parts(&self) -> &[Bytes] {
        match self {
            Self::Cuts(cuts) => cuts,
            Self::Whole(bytes) => std::slice::from_ref(bytes),
        }
    }
}

/// Asks a store for the patches of several extents.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PatchRequest {
    /// The publish to patch to.
    pub publish: PublishId,
    /// The publish to patch from. Without one, every patch is whole.
    pub base: Option<PublishId>,
    /// The extents, of which the store may answer only the first few.
    pub orders: Vec<PatchOrder>,
}

/// What one host's views take of one extent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PatchOrder {
    /// The extent and the stencils, by name.
    pub name: BundleName,
    /// One for each view that takes any of the extent.
    pub stencils: Vec<Stencil>,
}

/// Asks a member of the cohort for patches, with all that it needs to read through to a store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PatchRelay {
    /// The model.
    pub model: String,
    /// The publish to patch to.
    pub publish: PublishId,
    /// The state to patch from, which has the same layout.
    pub basis: Basis,
    /// Names the asker's views and their byte order.
    pub views: Hash,
    /// The extents, of which the member may answer only some.
    pub extents: Vec<Located>,
}

/// Names a [`Bundle`] by what it is cut from and how.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BundleName {
    /// The extent's index in the layout.
    pub extent: u32,
    /// The extent's digest in the publish to patch to.
    pub digest: Hash,
    /// The hash of the stencils.
    pub stencils: Hash,
}

/// One extent's patches for one host. A store makes it, and relays pass it on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bundle {
    /// The extent's index in the layout.
    pub extent: u32,
    /// One for each stencil of the order.
    pub patches: Vec<Patch>,
    /// Covers the name too, so that right bytes in the wrong place fail.
    sum: u64,
}

impl Bundle {
    /// Checksums the patches from `base` that were made for `name`.
    pub fn new(name: BundleName, base: Option<PublishId>, patches: Vec<Patch>) -> Self {
        Self { extent: name.extent, sum: checksum(name, base, &patches), patches }
    }

    /// Whether it is undamaged, and is what was ordered.
    pub fn is(&self, name: BundleName, base: Option<PublishId>) -> bool {
        self.sum == checksum(name, base, &self.patches)
    }

    /// The bytes that it carries.
    pub fn bytes(&self) -> u64 {
        self.patches.iter().map(Patch::bytes).sum()
    }
}

fn checksum(name: BundleName, base: Option<PublishId>, patches: &[Patch]) -> u64 {
    let mut sum = Checksum::default();
    sum.update(&encode(&(name, base, patches.len())));
    for patch in patches {
        sum.update(&[u8::from(matches!(patch, Patch::Whole(_)))]);
        sum.update(&(patch.parts().len() as u64).to_le_bytes());
        for part in patch.parts() {
            sum.update(&(part.len() as u64).to_le_bytes());
            sum.update(part);
        }
    }
    sum.finish()
}

/// The answer to a [`PatchRequest`] or a [`PatchRelay`]. An extent that is in neither list is to be asked for again.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Bundles {
    /// The patches.
    pub found: Vec<Bundle>,
    /// The extents that this source can't give.
    pub lacking: Vec<u32>,
}
