//! Where one staging's parcels are kept: in memory, or in a spill file.

use std::{
    collections::BTreeMap,
    ops::Range,
    os::fd::BorrowedFd,
    sync::{Arc, OnceLock},
};

use parking_lot::Mutex;
use reshard_base::{Checksum, Error, Hash, Result};
use reshard_memory::Buffer;
use reshard_plan::{Gather, Parcel, Plan, Seams, Sum, copy_past_cache};
use reshard_session::{Environment, PeerCall, expect};
use reshard_transfer::pull::Sink;
use reshard_wire::{
    Located, PublishId,
    message::{Form, Head, ParcelName, Tier},
};

use crate::{guard::CellSummer, spill::SpillFile, spilled::Record};

/// A parcel that is in its slot, verified.
#[derive(Clone, Copy)]
pub(crate) struct Filled {
    /// The digest of the extent that it was cut from.
    pub digest: Hash,
    /// The checksum that it was given when it was cut.
    pub sum: u64,
}

pub(crate) enum Space {
    Memory(Buffer),
    File(SpillFile),
}

impl Space {
    /// The name by which readers know it.
    pub fn id(&self) -> u64 {
        match self {
            Self::Memory(buffer) => buffer.id(),
            Self::File(file) => file.id,
        }
    }

    /// The descriptor that a reader is given.
    pub fn fd(&self) -> BorrowedFd<'_> {
        match self {
            Self::Memory(buffer) => buffer.memory().fd().expect("a node's staging buffers are shared"),
            Self::File(file) => file.fd(),
        }
    }

    pub fn buffer(&self) -> Option<&Buffer> {
        match self {
            Self::Memory(buffer) => Some(buffer),
            Self::File(_) => None,
        }
    }
}

/// The space, and what is in it. Pulls in flight share it, so it can't be reused while one may write.
pub(crate) struct Slots {
    pub model: String,
    pub publish: PublishId,
    pub layout: Hash,
    pub demand: Hash,
    pub plan: Arc<Plan>,
    pub space: Space,
    pub filled: Box<[OnceLock<Filled>]>,
    /// Where the host's views begin and end, and the sums of the cells of the parcels in memory that are cut there.
    pub seams: Seams,
    pub cells: Mutex<BTreeMap<u32, Vec<Sum>>>,
    /// Set if the spill file couldn't be written.
    pub failure: OnceLock<Error>,
    pub environment: Environment,
}

impl Slots {
    /// A parcel's place in the buffer.
    fn slot(&self, buffer: &Buffer, parcel: u32) -> *mut [u8] {
        let parcel = self.plan.parcel(parcel);
        assert!(parcel.offset + u64::from(parcel.len) <= buffer.memory().len() as u64);
        let start = buffer.memory().as_ptr().wrapping_add(parcel.offset as usize);
        std::ptr::slice_from_raw_parts_mut(start, parcel.len as usize)
    }

    pub fn get(&self, parcel: u32) -> Option<Filled> {
        self.filled.get(parcel as usize)?.get().copied()
    }

    /// The bytes of a parcel that is filled, if they are in memory.
    pub fn in_buffer(&self, parcel: u32) -> Option<&[u8]> {
        assert!(self.get(parcel).is_some());
        // SAFETY: the slot is inside the buffer, and nothing writes to a slot once it is filled.
        self.space.buffer().map(|buffer| unsafe { &*self.slot(buffer, parcel) })
    }

    /// Reads a filled parcel back from the spill file, and blocks meanwhile.
    pub fn read_back(&self, name: ParcelName) -> Result<Vec<u8>> {
        let Space::File(file) = &self.space else { unreachable!("a parcel in memory isn't read back") };
        file.read_parcel(&Record::new(&self.plan, &file.seams, name))
    }

    fn name(&self, index: u32, digest: Hash) -> ParcelName {
        ParcelName { digest, demand: self.demand, order: self.plan.order(), index }
    }

    async fn read_into_buffer(
        &self,
        buffer: &Buffer,
        name: ParcelName,
        sum: u64,
        call: &mut PeerCall,
    ) -> Result<()> {
        let Parcel { offset, len, .. } = self.plan.parcel(name.index);
        if let Some(touch) = buffer.touching(offset as usize..offset as usize + len as usize) {
            self.environment.blocking(touch).await;
        }
        // SAFETY: the slot is inside the buffer, which `self` keeps alive. The scheduler gives an unfilled parcel to
        // one request at a time, and nothing reads a slot before it is filled.
        let slot = unsafe { &mut *self.slot(buffer, name.index) };
        let mut cells = CellSummer::new(&self.plan, &self.seams, name);
        read_checked(call, slot, (name.begin_checksum(), sum), cells.as_mut()).await?;
        if let Some(sums) = cells.map(|cells| cells.finish(slot)) {
            self.cells.lock().insert(name.index, sums);
        }
        Ok(())
    }

    /// A write goes on if the request is cancelled. That does no harm, since only a checked parcel is written.
    async fn read_into_file(
        self: &Arc<Self>,
        file: &SpillFile,
        name: ParcelName,
        sum: u64,
        call: &mut PeerCall,
    ) -> Result<()> {
        let (plan, len) = (self.plan.clone(), self.plan.parcel(name.index).len as usize);
        let mut bytes = file.spares.take();
        read_checked(call, &mut bytes[..len], (name.begin_checksum(), sum), None).await?;
        let write = move |file: &SpillFile| {
            let written = file.write_parcel(&Record::new(&plan, &file.seams, name), &bytes[..len]);
            written.map(|()| file.spares.give_back(bytes))
        };
        self.on_disk(write).await
    }

    /// Runs `work` on the spill file, if there is one. The staging fails with it, and if the disk hangs.
    pub async fn on_disk(
        self: &Arc<Self>,
        work: impl FnOnce(&SpillFile) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let (Space::File(file), slots) = (&self.space, self.clone()) else { return Ok(()) };
        let work = move || {
            let Space::File(file) = &slots.space else { unreachable!("the caller has looked") };
            work(file).inspect_err(|error| _ = slots.failure.set(error.clone()))
        };
        let outcome = file.folder().watch(&self.environment, work).await;
        outcome.inspect_err(|error| {
            if self.failure.set(error.clone()).is_ok() {
                tracing::warn!("readers of model {:?} must do without this node: {error}", self.model);
            }
        })
    }
}

impl Sink for Slots {
    fn parcels_of(&self, extent: u32) -> Range<u32> {
        self.plan.parcels_of(extent)
    }

    fn form(&self, parcel: u32, digest: Hash, tier: Tier) -> Form {
        let gather = if tier == Tier::Relay { Gather::default() } else { self.plan.gather(parcel) };
        Form::Packed(self.name(parcel, digest), gather)
    }

    async fn receive(
        self: &Arc<Self>,
        parcel: u32,
        extent: &Located,
        head: Head,
        call: &mut PeerCall,
    ) -> Result<u64> {
        let (name, sum) = (self.name(parcel, extent.digest), expect!(head, Head::Packed { sum } => sum)?);
        match &self.space {
            Space::Memory(buffer) => self.read_into_buffer(buffer, name, sum, call).await?,
            Space::File(file) => self.read_into_file(file, name, sum, call).await?,
        }
        let filled = Filled { digest: extent.digest, sum };
        assert!(self.filled[parcel as usize].set(filled).is_ok(), "a parcel is staged once");
        Ok(self.plan.parcel(parcel).len.into())
    }

    fn has_failed(&self) -> bool {
        self.failure.get().is_some()
    }
}

/// Reads a payload into a slot while it adds it to `found`, so that each byte goes to memory once, and only once.
async fn read_checked(
    call: &mut PeerCall,
    mut slot: &mut [u8],
    (mut found, sum): (Checksum, u64),
    mut cells: Option<&mut CellSummer<'_>>,
) -> Result<()> {
    let len = slot.len();
    let keep = |piece: &[u8]| {
        found.update(piece);
        cells.iter_mut().for_each(|cells| cells.add(piece));
        copy_past_cache(piece, slot.split_off_mut(..piece.len()).expect("the pieces add up to the length"));
    };
    call.visit_payload(len, keep).await?;
    if found.finish() != sum {
        return Err(Error::unavailable("its checksum is wrong"));
    }
    Ok(())
}
