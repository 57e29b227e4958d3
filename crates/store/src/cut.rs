//! Giving extents out: as parcels, or whole for repair.

use std::{sync::Arc, time::Duration};

use reshard_base::{Hash, Result};
use reshard_memory::{Budget, Buffer, Pool};
use reshard_net::Connection;
use reshard_plan::Gather;
use reshard_proto::{
    ExtentId,
    message::{DataResponse, ParcelName},
};
use reshard_session::outlet::Payload;
use reshard_session::serve::{Served, reply, working};

use super::{Store, read::Span};

/// How long the buffers for packing outlast the last request.
const SCRATCH_KEPT_FOR: Duration = Duration::from_secs(2);

/// The buffers that parcels are packed into. [`super::CUTS_AT_ONCE`] bounds them, and not a budget.
pub(super) fn scratch_pool() -> Arc<Pool> {
    Pool::new(Budget::new("a store's scratch memory", u64::MAX), false)
}

/// A parcel's bytes.
enum Packed<'a> {
    /// One contiguous run isn't copied.
    Run(&'a [u8]),
    Scratch(Buffer, usize),
}

impl Packed<'_> {
    fn bytes(&self) -> &[u8] {
        match self {
            Self::Run(bytes) => bytes,
            Self::Scratch(buffer, len) => &buffer[..*len],
        }
    }
}

impl Store {
    /// Sends a parcel.
    pub async fn cut(
        self: &Arc<Self>,
        connection: &mut Connection,
        id: ExtentId,
        name: ParcelName,
        gather: &Gather,
    ) -> Served {
        self.traffic.note();
        let copy = self.find_readable(id, name.digest)?;
        let len = gather.check(u64::from(copy.seal.len))? as usize;
        let read = async {
            let needs_scratch = gather.as_range().is_none() || copy.memory.lock().is_none();
            let permit = if needs_scratch { self.cuts.acquire().await.ok() } else { None };
            Ok((permit, self.read(&copy, gather).await?))
        };
        let (_permit, span) = working(connection, read).await?;
        let packed = self.pack(&span, gather, len)?;
        let parcel = packed.bytes();
        let payload = match &span {
            Span::Packed(_) => Payload::Heap(parcel),
            Span::Memory(_) => Payload::Pooled(parcel),
        };
        self.outlet.send(connection, name.checksum(parcel), payload).await
    }

    fn pack<'a>(&self, span: &'a Span, gather: &Gather, len: usize) -> Result<Packed<'a>> {
        let extent = match span {
            Span::Memory(extent) => extent,
            Span::Packed(parcel) => return Ok(Packed::Run(parcel)),
        };
        if let Some(range) = gather.as_range() {
            return Ok(Packed::Run(&extent[range]));
        }
        // Few sizes, so that buffers are reused.
        let mut buffer = self.scratch.take(len.next_power_of_two())?;
        gather.pack(extent, 0, &mut buffer[..len]);
        Ok(Packed::Scratch(buffer, len))
    }

    /// Frees the buffers for packing if the store is idle.
    pub(super) fn trim_scratch(&self) {
        if self.traffic.quiet_for() > SCRATCH_KEPT_FOR {
            self.scratch.keep_spares(|_| false);
        }
    }

    /// Sends a whole extent with its seal.
    pub async fn send_extent(
        self: &Arc<Self>,
        connection: &mut Connection,
        id: ExtentId,
        digest: Hash,
    ) -> Served {
        let copy = self.find_readable(id, digest)?;
        let bytes = working(connection, async { Ok(self.read_once(&copy).await?) }).await?;
        reply(connection, DataResponse::Extent(copy.seal.clone()), &bytes).await
    }
}
