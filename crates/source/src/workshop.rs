//! The means of cutting and packing. A store has them, and so has a stager.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use reshard_base::{Error, Result, timing::CUTS_LAST};
use reshard_memory::{Budget, Buffer, Pool};
use reshard_net::Connection;
use reshard_plan::{Cutter, Gather, Stencil};
use reshard_session::Environment;
use reshard_wire::message::{Goal, Head, MAX_STENCIL_BYTES, Notice, ParcelName, Patch};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::Instant,
};

use crate::{
    Deltas, Parcel, Resident,
    cuts::Outline,
    notices::{MAX_COVERAGE, Notices, worth_cutting},
    room::{Making, Rooms, Share},
};

/// The most deltas that are being cut at a time. Each has a cutter of some megabytes.
const MAX_CUTTERS: usize = 16;
/// Cutting an extent of up to this many bytes takes about as long as passing the work to another thread and back.
const MAX_SHORT_BYTES: u64 = 64 << 10;
/// How many whole extents are being hashed or summed at a time.
const READINGS_AT_ONCE: usize = 32;
/// How long the buffers for packing outlast the last request.
const SCRATCH_KEPT_FOR: Duration = Duration::from_secs(2);

/// Cuts deltas and packs extents.
pub struct Workshop {
    pub(crate) environment: Environment,
    pub(crate) fingerprints: crate::fingerprints::Fingerprints,
    notices: Mutex<Notices>,
    cutting_turns: Arc<Semaphore>,
    cutters: Mutex<Vec<Cutter>>,
    rooms: Rooms,
    reading_turns: Arc<Semaphore>,
    scratch: Arc<Pool>,
    used: Mutex<Instant>,
}

/// A part of a pool's buffer.
struct Part(Arc<Buffer>, std::ops::Range<usize>);

impl AsRef<[u8]> for Part {
    fn as_ref(&self) -> &[u8] {
        &self.0[self.1.clone()]
    }
}

impl Workshop {
    /// A workshop that cuts on the environment's threads.
    pub fn new(environment: &Environment) -> Arc<Self> {
        Arc::new(Self {
            environment: environment.clone(),
            fingerprints: Default::default(),
            notices: Mutex::default(),
            cutting_turns: Semaphore::new(environment.threads().min(MAX_CUTTERS)).into(),
            cutters: Mutex::default(),
            rooms: Rooms::default(),
            reading_turns: Semaphore::new(READINGS_AT_ONCE).into(),
            scratch: Pool::new(Budget::new("the memory for packing", u64::MAX), false),
            used: Mutex::new(Instant::now()),
        })
    }

    /// Notes the stencils that a host will ask for.
    pub fn expect(&self, notice: Notice) {
        self.notices.lock().note(notice);
    }

    /// Frees what no request has needed for a while.
    pub fn trim(&self) {
        self.notices.lock().expire();
        self.rooms.trim();
        let idle = self.used.lock().elapsed();
        if idle > SCRATCH_KEPT_FOR {
            self.scratch.keep_spares(|_| false);
        }
        if idle > CUTS_LAST {
            self.cutters.lock().clear();
        }
    }

    /// The memory that the parcels of this call may take.
    pub fn share(&self, asker: &Connection, goal: &Goal) -> Arc<Share> {
        self.rooms.share(asker.peer(), asker.is_loopback() || asker.is_local(), goal.model_bytes)
    }

    /// Waits until one more whole extent may be read, for an answer that is short.
    pub async fn reading_turn(&self) -> Option<OwnedSemaphorePermit> {
        self.reading_turns.clone().acquire_owned().await.ok()
    }

    /// Packs a parcel, after which the caller [checks](Resident::check) the extent. One contiguous run isn't copied.
    pub async fn pack(
        &self,
        share: &Share,
        extent: &Resident,
        name: ParcelName,
        gather: &Gather,
    ) -> Result<Parcel> {
        let packed_len = gather.check(extent.len() as u64)? as usize;
        let (part, room) = match gather.as_range() {
            Some(range) => (Part(extent.buffer.clone(), range), None),
            None => {
                // Few sizes, so that buffers are reused.
                let buffer_len = packed_len.next_power_of_two();
                let room = share.take(Making::Packed, buffer_len as u64).await;
                *self.used.lock() = Instant::now();
                let mut buffer = self.scratch.take(buffer_len)?;
                gather.pack(extent, 0, &mut buffer[..packed_len]);
                (Part(Arc::new(buffer), 0..packed_len), room)
            }
        };
        Ok(Parcel::pooled(Head::Packed { sum: name.checksum(part.as_ref()) }, part).counted_by(room))
    }

    /// The cuts of an extent's deltas for some stencils. Decoding a delta costs as much as dozens of narrow cuts, so
    /// the first call also cuts for every stencil on notice, and calls that wait together share one pass.
    pub async fn cut(
        self: &Arc<Self>,
        goal: &Goal,
        extent: u32,
        deltas: &Arc<Deltas>,
        stencils: &Arc<[Stencil]>,
    ) -> Result<Vec<Patch>> {
        let Some(&Outline { extent_len, ref only_cut }) = deltas.outline()? else {
            return Ok(vec![Patch::Cuts(Vec::new()); stencils.len()]);
        };
        check_stencils(stencils, extent_len)?;
        if let Some(cut) = only_cut {
            return Ok(vec![Patch::Cuts(vec![cut.clone()]); stencils.len()]);
        }
        if let Some(patches) = deltas.patches(stencils).filter(|_| !stencils.is_empty()) {
            return Ok(patches);
        }
        deltas.ask(stencils.clone());
        let mut has_cut_on_notice = deltas.cutting.clone().lock_owned().await;
        if let Some(patches) = deltas.patches(stencils).filter(|_| *has_cut_on_notice) {
            return Ok(patches);
        }
        let is_short = extent_len.max(deltas.bytes()) <= MAX_SHORT_BYTES
            && deltas.asked_bytes() <= MAX_COVERAGE * MAX_SHORT_BYTES;
        let turn = if is_short { None } else { self.cutting_turns.clone().acquire_owned().await.ok() };
        let on_notice = if *has_cut_on_notice { Vec::new() } else { self.notices.lock().of(goal, extent) };
        let (workshop, deltas, own) = (self.clone(), deltas.clone(), stencils.clone());
        let cut = move || {
            let (_turn, asked) = (turn, deltas.take_asked());
            *has_cut_on_notice = true;
            let others =
                asked.iter().flat_map(|list| list.iter()).chain(worth_cutting(&on_notice, extent_len));
            let mut cutter = workshop.cutters.lock().pop().unwrap_or_default();
            deltas.check()?;
            // Another host's bad stencil mustn't fail this one's request.
            deltas
                .cut(&mut cutter, own.iter().chain(others))
                .or_else(|_| deltas.cut(&mut cutter, own.iter()))?;
            workshop.cutters.lock().push(cutter);
            *workshop.used.lock() = Instant::now();
            Ok(deltas.patches(&own).expect("each was just cut"))
        };
        if is_short { cut() } else { self.environment.blocking(cut).await }
    }
}

/// Checks stencils that a peer has sent, and gives their packed bytes.
pub fn check_stencils(stencils: &[Stencil], extent_len: u64) -> Result<u64> {
    let mut bytes = 0;
    for stencil in stencils {
        bytes += u64::from(stencil.check(extent_len)?);
        if bytes > MAX_STENCIL_BYTES {
            return Err(Error::invalid(format!(
                "the stencils of one parcel take at most {MAX_STENCIL_BYTES} bytes"
            )));
        }
    }
    Ok(bytes)
}
