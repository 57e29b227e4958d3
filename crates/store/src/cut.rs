//! Giving extents out: as parcels, as deltas of parcels, or whole for repair.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use reshard_base::{Hash, Result};
use reshard_memory::{Budget, Buffer, Pool};
use reshard_net::Connection;
use reshard_plan::{Gather, delta};
use reshard_proto::{
    ExtentId,
    message::{Base, DataResponse, ParcelName, delta_limit},
};
use reshard_session::outlet::Payload;
use reshard_session::serve::{Served, reply, working};

use super::{ExtentCopy, Store, read::Span};

/// The most bytes of deltas that are kept for other hosts with the same demand.
const DELTA_CACHE_BYTES: usize = 16 << 20;
/// And the most deltas.
const DELTAS_CACHED: usize = 1024;
/// How long the buffers for packing outlast the last request.
const SCRATCH_KEPT_FOR: Duration = Duration::from_secs(2);

struct Delta {
    name: ParcelName,
    base: Base,
    /// Part of the key, so that one reader's wrong strides can't reach another.
    gather: Gather,
    sum: u64,
    bytes: Vec<u8>,
}

/// The deltas that were sent last.
#[derive(Default)]
pub(super) struct Deltas {
    newest_first: VecDeque<Arc<Delta>>,
    bytes: usize,
}

impl Deltas {
    fn find(&self, name: ParcelName, base: Base, gather: &Gather) -> Option<Arc<Delta>> {
        self.newest_first
            .iter()
            .find(|delta| (delta.name, delta.base, &delta.gather) == (name, base, gather))
            .cloned()
    }

    fn add(&mut self, delta: Delta) -> Arc<Delta> {
        let delta = Arc::new(delta);
        self.bytes += delta.bytes.len();
        self.newest_first.push_front(delta.clone());
        while self.bytes > DELTA_CACHE_BYTES || self.newest_first.len() > DELTAS_CACHED {
            self.bytes -= self.newest_first.pop_back().map_or(0, |oldest| oldest.bytes.len());
        }
        delta
    }
}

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
    /// Sends a parcel, as a delta if this store has the base and the delta is short.
    pub async fn cut(
        self: &Arc<Self>,
        connection: &mut Connection,
        id: ExtentId,
        name: ParcelName,
        gather: &Gather,
        base: Option<Base>,
    ) -> Served {
        self.traffic.note();
        let copy = self.find_readable(id, name.digest)?;
        let len = gather.check(u64::from(copy.seal.len))? as usize;
        if let Some(delta) = base.and_then(|base| self.deltas.lock().find(name, base, gather)) {
            return self.outlet.send(connection, delta.sum, Payload::Delta(&delta.bytes)).await;
        }
        let read = async {
            let needs_scratch = gather.as_range().is_none() || copy.memory.lock().is_none();
            let permit = if needs_scratch { self.cuts.acquire().await.ok() } else { None };
            Ok((permit, self.read(&copy, gather).await?, self.base_span(&copy, base, gather).await))
        };
        let (_permit, span, base) = working(connection, read).await?;
        let packed = self.pack(&span, gather, len)?;
        let parcel = packed.bytes();
        let (sum, mut bytes) = (name.checksum(parcel), Vec::new());
        let pays = |(_, old): &(Base, Span)| {
            self.pack(old, gather, len)
                .is_ok_and(|old| delta::encode(old.bytes(), parcel, delta_limit(len), &mut bytes))
        };
        let base = base.filter(pays).map(|(base, _)| base);
        let delta =
            base.map(|base| self.deltas.lock().add(Delta { name, base, gather: gather.clone(), sum, bytes }));
        let payload = match (&delta, &span) {
            (Some(delta), _) => Payload::Delta(&delta.bytes),
            (None, Span::Packed(_)) => Payload::Heap(parcel),
            (None, Span::Memory(_)) => Payload::Pooled(parcel),
        };
        self.outlet.send(connection, sum, payload).await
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

    async fn base_span(
        self: &Arc<Self>,
        copy: &ExtentCopy,
        base: Option<Base>,
        gather: &Gather,
    ) -> Option<(Base, Span)> {
        let base = base?;
        let old = self.find(ExtentId { publish: base.publish, index: copy.seal.id.index }, base.digest);
        let old = old.ok().filter(|old| old.seal.len == copy.seal.len)?;
        Some((base, self.read(&old, gather).await.ok()?))
    }

    /// Sends a whole extent with its seal.
    pub async fn send_extent(
        self: &Arc<Self>,
        connection: &mut Connection,
        id: ExtentId,
        digest: Hash,
    ) -> Served {
        let copy = self.find_readable(id, digest)?;
        let bytes = working(connection, async { Ok(self.read_whole(&copy).await?) }).await?;
        reply(connection, DataResponse::Extent(copy.seal.clone()), &bytes).await
    }
}
