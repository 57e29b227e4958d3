//! Where one transfer's patches are kept.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use reshard_base::{Error, Hash, Result};
use reshard_memory::Pool;
use reshard_session::{PeerCall, expect};
use reshard_transfer::pull::Sink;
use reshard_wire::{
    Located, PublishId,
    message::{Form, Head, Patch, PatchesHead, Tier},
};
use tokio::sync::watch;

use super::orders::Orders;

/// Patches may have this many bytes whatever the stager's budget, or one part in this many of their views.
pub(super) const ALWAYS_FITS_BYTES: u64 = 1 << 30;
const ALWAYS_FITS_SHARE: u64 = 4;
/// A parcel of patches is longer than its stencils by at most this factor and this many bytes.
const MAX_GROWTH: u64 = 4;
const MAX_OVERHEAD_BYTES: u64 = 1 << 20;
/// Handovers look at a shelf whenever it has gained this many bytes, or one of this many equal parts of its parcels.
const NEWS_BYTES: u64 = 256 << 10;
const NEWS_PARTS: usize = 64;

/// The most bytes that patches may have for stencils of `packed_bytes`.
pub(crate) fn longest_patches(packed_bytes: u64) -> u64 {
    MAX_GROWTH * packed_bytes + MAX_OVERHEAD_BYTES
}

/// A parcel that has come, verified.
pub(super) struct Shelved {
    pub parcel: u32,
    /// The digest of the extent that it leads to.
    pub digest: Hash,
    pub head: PatchesHead,
    pub body: Bytes,
    /// Slices of the body, one for each stencil.
    pub patches: Vec<Patch>,
}

#[derive(Default)]
pub(super) struct Contents {
    /// In the order in which they came.
    pub arrivals: Vec<Shelved>,
    /// For each parcel that has come, its place among those.
    places: Vec<Option<u32>>,
    pub bytes: u64,
    /// Why a whole transfer is needed after all. The parcels have been dropped.
    pub given_up: Option<&'static str>,
}

impl Contents {
    pub fn get(&self, parcel: u32) -> Option<&Shelved> {
        Some(&self.arrivals[(*self.places.get(parcel as usize)?)? as usize])
    }
}

pub(super) struct Shelf {
    pub orders: Arc<Orders>,
    /// Without one, the pieces come whole, however large they are.
    pub base: Option<PublishId>,
    /// Its budget tells when the patches must give way to a whole transfer, which can go to a spill file.
    pub pool: Option<Arc<Pool>>,
    pub contents: watch::Sender<Contents>,
}

impl Shelf {
    fn keep(&self, shelved: Shelved) {
        self.contents.send_if_modified(|contents| {
            if contents.given_up.is_some() {
                return false;
            }
            let before = contents.bytes;
            contents.bytes += shelved.body.len() as u64;
            contents.places.resize(self.orders.parcels.len(), None);
            contents.places[shelved.parcel as usize] = Some(contents.arrivals.len() as u32);
            contents.arrivals.push(shelved);
            let is_large = contents.bytes > ALWAYS_FITS_BYTES.max(self.orders.bytes / ALWAYS_FITS_SHARE);
            if is_large && self.pool.as_ref().is_some_and(|pool| !pool.budget().could_hold(contents.bytes)) {
                *contents =
                    Contents { given_up: Some("its patches don't fit in memory"), ..Contents::default() };
            }
            contents.bytes / NEWS_BYTES != before / NEWS_BYTES
                || contents.arrivals.len().is_multiple_of(self.orders.parcels.len() / NEWS_PARTS + 1)
        });
    }
}

impl Sink for Shelf {
    fn parcels_of(&self, extent: u32) -> Range<u32> {
        self.orders.parcels_of(extent)
    }

    fn form(&self, parcel: u32, digest: Hash, tier: Tier) -> Form {
        let stencils = &self.orders.parcels[parcel as usize].stencils;
        let stencils = if tier == Tier::Relay { Arc::default() } else { stencils.clone() };
        let form = if self.orders.are_fingerprints { Form::Fingerprints } else { Form::Patches };
        form(self.orders.name(parcel, digest), stencils)
    }

    async fn receive(
        self: &Arc<Self>,
        parcel: u32,
        extent: &Located,
        head: Head,
        call: &mut PeerCall,
    ) -> Result<u64> {
        let (head, wanted) =
            (expect!(head, Head::Patches(head) => head)?, &self.orders.parcels[parcel as usize]);
        let bytes = head.bytes();
        if bytes > longest_patches(wanted.bytes) {
            return Err(Error::unavailable("the patches are far longer than their pieces"));
        }
        let body = Bytes::from(call.read_new(bytes as usize).await?);
        let patches = head.split(self.orders.name(parcel, extent.digest), self.base, &body)?;
        if patches.len() != wanted.stencils.len() {
            return Err(Error::unavailable("the patches aren't those that were asked for"));
        }
        self.keep(Shelved { parcel, digest: extent.digest, head, body, patches });
        Ok(bytes)
    }

    fn has_failed(&self) -> bool {
        self.contents.borrow().given_up.is_some()
    }
}
